//! Splits text into tokens by the lexical rules of Postgres, which are in section 4.1 of its manual.
//!
//! The parser's own tokenizer serves many dialects, and differs from Postgres in escapes, in numbers and in where
//! an operator ends. A spelling whose meaning depends on the server's version or encoding is refused.

use std::ops::Range;

use num_bigint::BigUint;
use sqlparser::tokenizer::Token;

use super::Checked;

const OPERATOR_CHARACTERS: &str = "+-*/<>=~!@#%^&|`?";
/// Postgres refuses a longer operator. The limit also keeps a long run of signs from taking quadratic time.
const MAX_OPERATOR_BYTES: usize = 63;
/// Converting a number from another base takes quadratic time.
const MAX_NON_DECIMAL_DIGITS: usize = 256;

pub fn tokens(text: &str) -> Checked<Vec<Token>> {
    let (mut lexer, mut tokens) = (Lexer { rest: text }, Vec::new());
    while let Some(token) = lexer.token().map_err(|problem| format!("syntax error: {problem}"))? {
        tokens.push(token);
    }
    Ok(tokens)
}

/// The tokens, each with its place in the text. That of a string may include blanks and comments after it.
pub fn placed_tokens(text: &str) -> Checked<Vec<(Range<usize>, Token)>> {
    let (mut lexer, mut tokens) = (Lexer { rest: text }, Vec::new());
    let syntax_error = |problem| format!("syntax error: {problem}");
    loop {
        lexer.skip_blanks().map_err(syntax_error)?;
        let start = text.len() - lexer.rest.len();
        let Some(token) = lexer.token().map_err(syntax_error)? else { return Ok(tokens) };
        tokens.push((start..text.len() - lexer.rest.len(), token));
    }
}

struct Lexer<'a> {
    rest: &'a str,
}

impl<'a> Lexer<'a> {
    fn token(&mut self) -> Checked<Option<Token>> {
        self.skip_blanks()?;
        if let Some(text) = self.string()? {
            return Ok(Some(Token::SingleQuotedString(text)));
        }
        Ok(Some(match self.rest.as_bytes() {
            [] => return Ok(None),
            [b'u' | b'U', b'&', b'\'' | b'"', ..] => self.unicode_quoted()?,
            [b'b' | b'B' | b'x' | b'X' | b'n' | b'N', b'\'', ..] => {
                return Err(format!("a constant that starts with {} is not supported", &self.rest[..2]));
            }
            [b'"', ..] => Token::make_word(&self.quoted_name()?, Some('"')),
            [b'$', b'0'..=b'9', ..] => {
                Token::Placeholder(format!("{}{}", self.take(1), self.take_while(is_name_character)))
            }
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => Token::Number(self.number()?, false),
            [b':', b':', ..] => symbol(self.take(2)),
            _ if self.rest.starts_with(starts_name) => {
                Token::make_word(self.take_while(is_name_character), None)
            }
            _ if self.rest.starts_with(is_operator_character) => symbol(self.operator()?),
            [b'(' | b')' | b'[' | b']' | b',' | b'.' | b':' | b';', ..] => symbol(self.take(1)),
            [other, ..] => return Err(format!("unexpected {:?}", char::from(*other))),
        }))
    }

    fn take(&mut self, bytes: usize) -> &'a str {
        let taken;
        (taken, self.rest) = self.rest.split_at(bytes);
        taken
    }

    fn take_while(&mut self, test: impl Fn(char) -> bool) -> &'a str {
        self.take(self.rest.find(|next| !test(next)).unwrap_or(self.rest.len()))
    }

    fn next_character(&mut self) -> Option<char> {
        self.rest.chars().next().inspect(|next| _ = self.take(next.len_utf8()))
    }

    fn eat(&mut self, prefix: &str) -> bool {
        let found = self.rest.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix));
        self.take(if found { prefix.len() } else { 0 });
        found
    }

    /// Skips white space and `--` comments, and returns whether there was a line break among them.
    fn skip_spaces(&mut self) -> bool {
        let mut has_line_break = false;
        loop {
            has_line_break |= self.take_while(|next| next.is_ascii_whitespace()).contains(['\n', '\r']);
            if !self.eat("--") {
                return has_line_break;
            }
            self.take_while(|next| next != '\n' && next != '\r');
        }
    }

    /// Skips all that may lie between two tokens. Block comments nest.
    fn skip_blanks(&mut self) -> Checked<()> {
        let mut depth = 0;
        loop {
            if depth == 0 {
                self.skip_spaces();
            }
            if self.eat("/*") {
                depth += 1;
            } else if depth == 0 {
                return Ok(());
            } else if self.eat("*/") {
                depth -= 1;
            } else {
                self.next_character().ok_or("a comment has no end")?;
            }
        }
    }

    /// Reads `'…'`, `E'…'` or `$tag$…$tag$`, if one comes next.
    fn string(&mut self) -> Checked<Option<String>> {
        if self.eat("'") {
            return self.string_body(false).map(Some);
        } else if self.eat("E'") {
            return self.string_body(true).map(Some);
        }
        let tag =
            self.rest.strip_prefix('$').filter(|rest| rest.starts_with(|it| it == '$' || starts_name(it)));
        let Some((tag, _)) = tag.and_then(|rest| rest.split_once('$')) else { return Ok(None) };
        if !tag.chars().all(is_name_character) {
            return Ok(None);
        }
        let delimiter = self.take(tag.len() + 2);
        let (text, rest) = self.rest.split_once(delimiter).ok_or("a string has no end")?;
        self.rest = rest;
        Ok(Some(text.into()))
    }

    /// Reads what follows an opening quote. A string goes on if another starts on a later line.
    fn string_body(&mut self, has_escapes: bool) -> Checked<String> {
        let mut text = String::new();
        loop {
            match self.next_character().ok_or("a string has no end")? {
                '\'' if self.eat("'") => text.push('\''),
                '\'' if self.skip_spaces() && self.eat("'") => {}
                '\'' => return Ok(text),
                '\\' if has_escapes => text.push(self.backslash_escape()?),
                other => text.push(other),
            }
        }
    }

    fn backslash_escape(&mut self) -> Checked<char> {
        let byte = match self.rest.as_bytes() {
            [b'u' | b'U', ..] => {
                return code_point(self, |lexer, is_second| {
                    match (!is_second || lexer.eat("\\"), lexer.next_character()?) {
                        (true, 'u') => lexer.digits(16, 4, 4),
                        (true, 'U') => lexer.digits(16, 8, 8),
                        _ => None,
                    }
                });
            }
            [b'0'..=b'7', ..] => self.digits(8, 1, 3),
            [b'x', digit, ..] if digit.is_ascii_hexdigit() && self.eat("x") => self.digits(16, 1, 2),
            _ => {
                return match self.next_character().ok_or("a string has no end")? {
                    'b' => Ok('\x08'),
                    'f' => Ok('\x0c'),
                    'n' => Ok('\n'),
                    'r' => Ok('\r'),
                    't' => Ok('\t'),
                    'v' => Err("\\v is the letter v in older versions of Postgres: write \\x0B or v".into()),
                    other => Ok(other),
                };
            }
        };
        // Postgres keeps the low eight bits. What a byte outside ASCII means depends on the server's encoding.
        let character = byte.map(|byte| char::from(byte as u8)).filter(|it| it.is_ascii() && *it != '\0');
        Ok(character
            .ok_or("an escaped byte must be ASCII and not zero: write other characters as \\uXXXX")?)
    }

    /// Reads a number of `fewest` to `most` digits.
    fn digits(&mut self, radix: u32, fewest: usize, most: usize) -> Option<u32> {
        let count = self.rest.chars().take(most).take_while(|digit| digit.is_digit(radix)).count();
        u32::from_str_radix(self.take(count), radix).ok().filter(|_| count >= fewest)
    }

    fn quoted_name(&mut self) -> Checked<String> {
        let mut parts = Vec::new();
        while self.eat("\"") {
            let (part, rest) = self.rest.split_once('"').ok_or("a quoted name has no end")?;
            self.rest = rest;
            parts.push(part);
        }
        Ok(Some(parts.join("\"")).filter(|name| !name.is_empty()).ok_or("a quoted name is empty")?)
    }

    /// Reads `U&'…'` or `U&"…"`, and the `UESCAPE` clause that may follow it.
    fn unicode_quoted(&mut self) -> Checked<Token> {
        self.take(2);
        let is_string = self.eat("'");
        let written = if is_string { self.string_body(false)? } else { self.quoted_name()? };
        let escape = self.unicode_escape_character()?;
        let (mut inside, mut text) = (Lexer { rest: &written }, String::new());
        while let Some(next) = inside.next_character() {
            if next != escape {
                text.push(next);
            } else if inside.rest.starts_with(escape) {
                text.push_str(inside.take(1));
            } else {
                text.push(code_point(&mut inside, |lexer, is_second| {
                    let is_escape = !is_second || lexer.next_character()? == escape;
                    let count = if lexer.eat("+") { 6 } else { 4 };
                    lexer.digits(16, count, count).filter(|_| is_escape)
                })?);
            }
        }
        Ok(if is_string { Token::SingleQuotedString(text) } else { Token::make_word(&text, Some('"')) })
    }

    fn unicode_escape_character(&mut self) -> Checked<char> {
        self.skip_blanks()?;
        if !(Lexer { rest: self.rest }).take_while(is_name_character).eq_ignore_ascii_case("UESCAPE") {
            return Ok('\\');
        }
        self.eat("UESCAPE");
        self.skip_blanks()?;
        match self.string()?.unwrap_or_default().as_bytes() {
            [byte] if !byte.is_ascii_hexdigit() && !b"+'\" \t\n\r\x0b\x0c".contains(byte) => {
                Ok((*byte).into())
            }
            _ => {
                Err("UESCAPE needs one character, and not a hexadecimal digit, a plus, a quote or a space"
                    .into())
            }
        }
    }

    /// Returns the number in decimal, without underscores.
    fn number(&mut self) -> Checked<String> {
        let start = self.rest;
        let radix = [("0x", 16), ("0o", 8), ("0b", 2)].into_iter().find(|(prefix, _)| self.eat(prefix));
        let number = match radix {
            Some((_, radix)) => {
                self.eat("_");
                let digits =
                    Some(self.integer(radix)).filter(|digits| digits.len() <= MAX_NON_DECIMAL_DIGITS);
                digits
                    .and_then(|digits| BigUint::parse_bytes(digits.as_bytes(), radix))
                    .map(|it| it.to_string())
            }
            None => self.decimal(),
        };
        number.filter(|_| !self.rest.starts_with(starts_name)).ok_or_else(|| {
            let shown: String = start.chars().take_while(|next| !next.is_whitespace()).take(30).collect();
            format!("the number at {shown} is not valid")
        })
    }

    fn decimal(&mut self) -> Option<String> {
        let mut number = self.integer(10);
        if self.eat(".") {
            number = format!("{number}.{}", self.integer(10));
        }
        if self.eat("e") {
            let sign = ["-", "+"].into_iter().find(|sign| self.eat(sign)).unwrap_or_default();
            let exponent = Some(self.integer(10)).filter(|digits| !digits.is_empty())?;
            number = format!("{number}e{sign}{exponent}");
        }
        Some(number)
    }

    /// Reads any digits. One underscore may stand between two of them.
    fn integer(&mut self, radix: u32) -> String {
        let is_digit = |next: char| next.is_digit(radix);
        let mut digits = self.take_while(is_digit).to_owned();
        while !digits.is_empty() && self.rest.strip_prefix('_').is_some_and(|rest| rest.starts_with(is_digit))
        {
            self.take(1);
            digits += self.take_while(is_digit);
        }
        digits
    }

    /// An operator is the longest run of symbols before any comment. It can end in a sign only if it has a
    /// symbol that standard SQL lacks, so `a>-1` has two operators and `a!=-1` has one.
    fn operator(&mut self) -> Checked<&'a str> {
        let is_part = |place: &usize| {
            let rest = &self.rest[*place..];
            rest.starts_with(is_operator_character) && !rest.starts_with("--") && !rest.starts_with("/*")
        };
        let length =
            (0..=MAX_OPERATOR_BYTES).find(|place| !is_part(place)).ok_or("an operator is too long")?;
        let run = &self.rest[..length];
        let is_standard = run.chars().all(|symbol| "+-*/<>=".contains(symbol));
        Ok(self.take(if is_standard { run.trim_end_matches(['+', '-']).len().max(1) } else { length }))
    }
}

/// Reads one Unicode escape, or two that are a UTF-16 surrogate pair. `read` is told if it is to read the second,
/// whose escape character has not been consumed yet.
fn code_point<'a>(
    lexer: &mut Lexer<'a>,
    read: impl Fn(&mut Lexer<'a>, bool) -> Option<u32>,
) -> Checked<char> {
    let code = match read(lexer, false) {
        Some(high @ 0xD800..=0xDBFF) => read(lexer, true)
            .filter(|low| (0xDC00..=0xDFFF).contains(low))
            .map(|low| 0x10000 + ((high - 0xD800) << 10) + (low - 0xDC00)),
        other => other,
    };
    Ok(code.filter(|code| *code != 0).and_then(char::from_u32).ok_or("a Unicode escape is not valid")?)
}

/// Every character outside ASCII is a letter to Postgres, even a space.
fn starts_name(character: char) -> bool {
    character.is_ascii_alphabetic() || character == '_' || !character.is_ascii()
}

fn is_name_character(character: char) -> bool {
    starts_name(character) || character.is_ascii_digit() || character == '$'
}

fn is_operator_character(character: char) -> bool {
    OPERATOR_CHARACTERS.contains(character)
}

/// The parser's token for an operator or a punctuation mark. Binding refuses any other operator by name.
fn symbol(text: &str) -> Token {
    #[rustfmt::skip]
    static KNOWN: [(&str, Token); 44] = {
        use Token::*;
        [
            ("(", LParen), (")", RParen), ("[", LBracket), ("]", RBracket), (",", Comma), (".", Period),
            (":", Colon), ("::", DoubleColon), (";", SemiColon),
            ("=", Eq), ("==", DoubleEq), ("<>", Neq), ("!=", Neq), ("<", Lt), ("<=", LtEq), (">", Gt), (">=", GtEq),
            ("+", Plus), ("-", Minus), ("*", Mul), ("/", Div), ("%", Mod), ("@", AtSign),
            ("&", Ampersand), ("|", Pipe), ("#", Sharp), ("~", Tilde), ("<<", ShiftLeft), (">>", ShiftRight),
            ("||", StringConcat), ("~~", DoubleTilde), ("~~*", DoubleTildeAsterisk),
            ("!~~", ExclamationMarkDoubleTilde), ("!~~*", ExclamationMarkDoubleTildeAsterisk),
            ("@>", AtArrow), ("<@", ArrowAt), ("&&", Overlap),
            ("->", Arrow), ("->>", LongArrow), ("#>", HashArrow), ("#>>", HashLongArrow),
            ("?", Question), ("?|", QuestionPipe), ("?&", QuestionAnd),
        ]
    };
    let known = KNOWN.iter().find(|(spelling, _)| *spelling == text);
    known.map_or_else(|| Token::CustomBinaryOperator(text.into()), |(_, token)| token.clone())
}
