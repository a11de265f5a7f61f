//! SQL as a list of tokens, for those who rewrite a filter's text before it is parsed. They share the parser's lexer,
//! so that they agree with it about what is a string or a comment.

use std::ops::Range;

use sqlparser::tokenizer::{Span, Token};

use super::{Checked, identifier, lexer};

#[derive(Clone, Debug, PartialEq)]
pub enum Lexeme {
    /// A keyword or a name without quotes, in lower case.
    Word(String),
    QuotedName(String),
    Text(String),
    Param(u32),
    /// A number, an operator or a punctuation mark.
    Other(String),
}

impl Lexeme {
    /// Splits SQL, and gives each token's place in it.
    pub fn split(sql: &str) -> Checked<Vec<(Range<usize>, Lexeme)>> {
        let lexeme = |token| match token {
            Token::Word(word) if word.quote_style.is_some() => Lexeme::QuotedName(word.value),
            Token::Word(word) => Lexeme::Word(identifier(&word.to_ident(Span::empty()))),
            Token::SingleQuotedString(text) => Lexeme::Text(text),
            Token::Placeholder(text) => text[1..].parse().map_or(Lexeme::Other(text), Lexeme::Param),
            other => Lexeme::Other(other.to_string()),
        };
        Ok(lexer::placed_tokens(sql)?.into_iter().map(|(place, token)| (place, lexeme(token))).collect())
    }

    /// Whether it is this symbol, or this keyword, which is given in lower case.
    pub fn is(&self, wanted: &str) -> bool {
        matches!(self, Lexeme::Word(text) | Lexeme::Other(text) if text == wanted)
    }

    pub fn name(&self) -> Option<&str> {
        if let Lexeme::Word(name) | Lexeme::QuotedName(name) = self { Some(name) } else { None }
    }
}
