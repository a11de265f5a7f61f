//! Screens tokens before the `sqlparser` library sees them.
//!
//! The library knows the grammars of a dozen databases, and not all of their rules respect its recursion
//! limit. A stack overflow would end the process, so every keyword that we have no use for is turned into a
//! plain name.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::{Checked, MAX_BYTES, MAX_DEPTH, MAX_TABLE_MENTIONS, lexer, refusals, too_deep, too_many_tables};

/// The parser builds `a + b + c …` in a loop but frees it by recursion, so this bounds the stack.
const MAX_OPERATORS: usize = 4000;

const KEYWORDS: &str = "ALL AND ANY AS AT BETWEEN CAST CHARACTER COLLATE DISTINCT DOUBLE ESCAPE EXISTS FALSE FROM \
    ILIKE IN INNER IS JOIN LIKE NOT NULL ON OR PRECISION SELECT SOME TIME TIMESTAMP TRUE UNKNOWN VARYING WHERE \
    WITH WITHOUT ZONE";
/// These are keywords only before a quoted constant, as in `DATE '2024-12-31'`.
const TYPES: &str = "BOOLEAN DATE INTERVAL JSONB NUMERIC TEXT TIMESTAMPTZ UUID";
/// These are keywords only before a parenthesis, since their arguments are not separated by commas.
const FUNCTIONS: &str = "EXTRACT POSITION SUBSTRING TRIM";

pub fn split(text: &str) -> Checked<Vec<Token>> {
    if text.len() > MAX_BYTES || text.contains('\0') {
        return Err(format!("it must be under {MAX_BYTES} bytes, none of them zero"));
    }
    lexer::tokens(text)
}

pub fn screened(mut tokens: Vec<Token>) -> Checked<Vec<Token>> {
    check_type_names(&tokens)?;
    check_size(&tokens)?;
    // For each parenthesis or `CASE` that is open, the word that it began with.
    let mut enclosing: Vec<Keyword> = Vec::new();
    for place in 0..tokens.len() {
        if !is_keyword(&tokens, place, enclosing.last().copied())?
            && let Token::Word(word) = &mut tokens[place]
        {
            word.keyword = Keyword::NoKeyword;
        }
        match &tokens[..=place] {
            [.., Token::Word(word), Token::LParen] if word.keyword != Keyword::CASE => {
                enclosing.push(word.keyword)
            }
            [.., Token::LParen] => enclosing.push(Keyword::NoKeyword),
            [.., Token::Word(word)] if word.keyword == Keyword::CASE => enclosing.push(word.keyword),
            [.., Token::Word(word)] if word.keyword == Keyword::END => _ = enclosing.pop(),
            [.., Token::RParen] => _ = enclosing.pop(),
            _ => {}
        }
        if enclosing.len() > MAX_DEPTH {
            return Err(too_deep());
        }
    }
    if enclosing.contains(&Keyword::CASE) {
        return Err("syntax error: CASE has no END; if it is a name, put it in double quotes".into());
    }
    Ok(tokens)
}

/// The parser would take `1::int()` and `int[] '{1}'` for casts, but Postgres does not.
fn check_type_names(tokens: &[Token]) -> Checked<()> {
    (1..=tokens.len()).try_for_each(|end| match &tokens[..end] {
        [.., Token::Word(word), Token::LParen, Token::RParen] if word.keyword != Keyword::IN => {
            let name = word.value.to_ascii_lowercase();
            if super::functions::is_now(&name) && !matches!(tokens[..end], [.., Token::DoubleColon, _, _, _])
            {
                return Ok(());
            }
            Err(refusals::of_function(&name)
                .unwrap_or(format!("{word}() is not supported in a filter: {}", refusals::OWN_FUNCTION)))
        }
        [.., Token::RBracket, Token::SingleQuotedString(_)] => {
            Err("syntax error: write an array as in '{1,2}'::int[]".into())
        }
        _ => Ok(()),
    })
}

fn is_keyword(tokens: &[Token], place: usize, enclosing: Option<Keyword>) -> Checked<bool> {
    let word = match &tokens[..=place] {
        [.., Token::Period, _] => return Ok(false),
        [.., Token::Word(word)] if word.quote_style.is_none() => word.value.to_ascii_uppercase(),
        _ => return Ok(false),
    };
    let is_among = |words: &str| refusals::is_among(&word, words);
    let is_syntax = match enclosing {
        Some(Keyword::CASE) => is_among("WHEN THEN ELSE END"),
        Some(Keyword::SUBSTRING) => word == "FOR",
        Some(Keyword::TRIM) => is_among("BOTH LEADING TRAILING") && tokens[place - 1] == Token::LParen,
        _ => false,
    };
    match tokens.get(place + 1) {
        _ if is_syntax || is_among("CASE CURRENT_DATE CURRENT_TIMESTAMP LOCALTIMESTAMP") => Ok(true),
        Some(Token::LParen) if is_among(FUNCTIONS) => Ok(true),
        Some(Token::LParen) if is_among("LEFT RIGHT") => Ok(false),
        Some(Token::Number(..)) if word == "LIMIT" && tokens.get(place + 2) == Some(&Token::RParen) => {
            Ok(true)
        }
        Some(Token::LBracket) if word == "ARRAY" => Ok(true),
        Some(Token::SingleQuotedString(_)) if is_among(TYPES) => Ok(true),
        Some(Token::Word(_) | Token::LParen) if word == "UNION" => Ok(true),
        _ if refusals::is_reserved(&word) => Err(refusals::of_word_before(&word, tokens.get(place + 1))),
        Some(Token::Word(_))
            if word == "WITH" && tokens[..place].last().is_none_or(|it| *it == Token::LParen) =>
        {
            Err(refusals::of_word(&word))
        }
        _ => Ok(is_among(KEYWORDS)),
    }
}

fn check_size(tokens: &[Token]) -> Checked<()> {
    let is_constant = |token: &Token| {
        matches!(token, Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_))
    };
    let (mut operators, mut joins) = (0, 0);
    for place in 0..tokens.len() {
        match &tokens[..=place] {
            [.., Token::LParen | Token::RParen] => {}
            [.., Token::Word(word)] if matches!(word.keyword, Keyword::JOIN | Keyword::UNION) => joins += 1,
            // The items of a list such as `(0, -1, '2'::int)` cannot make the tree deeper.
            [.., Token::Comma] | [.., Token::Comma, Token::Minus] => {}
            [.., Token::Comma, item, Token::DoubleColon]
            | [.., Token::Comma, item, Token::DoubleColon, Token::Word(_)]
            | [.., item]
                if is_constant(item) => {}
            _ => operators += 1,
        }
    }
    if operators > MAX_OPERATORS {
        return Err(format!(
            "the filter has over {MAX_OPERATORS} names and operators: use IN lists instead of OR"
        ));
    }
    if joins > MAX_TABLE_MENTIONS { Err(too_many_tables()) } else { Ok(()) }
}
