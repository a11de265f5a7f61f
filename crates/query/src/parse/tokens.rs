//! Screens tokens before the `sqlparser` library sees them.
//!
//! The library knows the grammars of a dozen databases, and not all of their rules respect its recursion
//! limit. A stack overflow would end the process, so every keyword that we have no use for is turned into a
//! plain name.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::{Checked, MAX_BYTES, MAX_DEPTH, MAX_TABLE_MENTIONS, lexer, too_deep, too_many_tables};

/// The parser builds `a + b + c …` in a loop but frees it by recursion, so this bounds the stack.
const MAX_OPERATORS: usize = 4000;

const KEYWORDS: &str = "ALL AND ANY AS AT BETWEEN CAST CHARACTER COLLATE DISTINCT DOUBLE ESCAPE EXISTS FALSE FROM \
    ILIKE IN INNER IS JOIN LIKE NOT NULL ON OR PRECISION SELECT SOME TIME TIMESTAMP TRUE UNKNOWN VARYING WHERE \
    WITH WITHOUT ZONE";
/// These are keywords only before a quoted constant, as in `DATE '2024-12-31'`.
const TYPES: &str = "BOOLEAN DATE INTERVAL JSONB NUMERIC TEXT TIMESTAMPTZ UUID";
/// The rest of the words that cannot be a column or an alias in Postgres. Hiding one would make it a name,
/// and `a LEFT JOIN b` an inner join.
const RESERVED: &str = "ANALYSE ANALYZE ARRAY ASC ASYMMETRIC AUTHORIZATION BINARY BOTH CASE CHECK COLLATION COLUMN \
    CONCURRENTLY CONSTRAINT CREATE CROSS CURRENT_CATALOG CURRENT_DATE CURRENT_ROLE CURRENT_SCHEMA CURRENT_TIME \
    CURRENT_TIMESTAMP CURRENT_USER DEFAULT DEFERRABLE DESC DO ELSE END EXCEPT FETCH FOR FOREIGN FREEZE FULL GRANT \
    GROUP HAVING INITIALLY INTERSECT INTO ISNULL LATERAL LEADING LEFT LIMIT LOCALTIME LOCALTIMESTAMP NATURAL NOTNULL \
    OFFSET ONLY ORDER OUTER OVERLAPS PLACING PRIMARY REFERENCES RETURNING RIGHT SESSION_USER SIMILAR SYMMETRIC \
    SYSTEM_USER TABLE TABLESAMPLE THEN TO TRAILING UNION UNIQUE USER USING VARIADIC VERBOSE WHEN WINDOW";

pub fn split(text: &str) -> Checked<Vec<Token>> {
    if text.len() > MAX_BYTES || text.contains('\0') {
        return Err(format!("it must be under {MAX_BYTES} bytes, none of them zero"));
    }
    lexer::tokens(text)
}

pub fn of_filter(text: &str) -> Checked<Vec<Token>> {
    let mut tokens = split(text)?;
    check_type_names(&tokens)?;
    check_size(&tokens)?;
    for place in 0..tokens.len() {
        if !is_keyword(&tokens, place)?
            && let Token::Word(word) = &mut tokens[place]
        {
            word.keyword = Keyword::NoKeyword;
        }
    }
    Ok(tokens)
}

/// The parser would take `1::int()` and `int[] '{1}'` for casts, but Postgres does not.
fn check_type_names(tokens: &[Token]) -> Checked<()> {
    (1..=tokens.len()).try_for_each(|end| match &tokens[..end] {
        [.., Token::Word(word), Token::LParen, Token::RParen] if word.keyword != Keyword::IN => {
            Err(format!("{word}() is not supported in a filter"))
        }
        [.., Token::RBracket, Token::SingleQuotedString(_)] => {
            Err("syntax error: write an array as in '{1,2}'::int[]".into())
        }
        _ => Ok(()),
    })
}

fn is_keyword(tokens: &[Token], place: usize) -> Checked<bool> {
    let word = match &tokens[..=place] {
        [.., Token::Period, _] => return Ok(false),
        [.., Token::Word(word)] if word.quote_style.is_none() => word.value.to_ascii_uppercase(),
        _ => return Ok(false),
    };
    let is_among = |words: &str| words.split(' ').any(|other| other == word);
    match tokens.get(place + 1) {
        Some(Token::LBracket) if word == "ARRAY" => Ok(true),
        Some(Token::SingleQuotedString(_)) if is_among(TYPES) => Ok(true),
        _ if word == "UNION" => Err("UNION is not supported: write it as IN (…) OR IN (…)".into()),
        _ if is_among(RESERVED) => {
            Err(format!("{word} is not supported in a filter; if it is a name, put it in double quotes"))
        }
        _ => Ok(is_among(KEYWORDS)),
    }
}

fn check_size(tokens: &[Token]) -> Checked<()> {
    let is_constant = |token: &Token| {
        matches!(token, Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_))
    };
    let (mut operators, mut depth, mut joins) = (0, 0_usize, 0);
    for place in 0..tokens.len() {
        match &tokens[..=place] {
            [.., Token::LParen] => depth += 1,
            [.., Token::RParen] => depth = depth.saturating_sub(1),
            [.., Token::Word(word)] if word.keyword == Keyword::JOIN => joins += 1,
            // The items of a list such as `(0, -1, '2'::int)` cannot make the tree deeper.
            [.., Token::Comma] | [.., Token::Comma, Token::Minus] => {}
            [.., Token::Comma, item, Token::DoubleColon]
            | [.., Token::Comma, item, Token::DoubleColon, Token::Word(_)]
            | [.., item]
                if is_constant(item) => {}
            _ => operators += 1,
        }
        if depth > MAX_DEPTH {
            return Err(too_deep());
        }
    }
    if operators > MAX_OPERATORS {
        return Err(format!(
            "the filter has over {MAX_OPERATORS} names and operators: use IN lists instead of OR"
        ));
    }
    if joins > MAX_TABLE_MENTIONS { Err(too_many_tables()) } else { Ok(()) }
}
