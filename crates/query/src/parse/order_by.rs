//! Parses the items of an `ORDER BY`.

use sqlparser::tokenizer::Token;

use super::{Checked, Converter, Node, expression_of, tokens};
use crate::HOW_TO_PAGE;

/// Postgres allows an index as many.
const MAX_ITEMS: usize = 32;
const EXPECTED: &str = "expected columns separated by commas, each as in `name [ASC | DESC] [NULLS FIRST | LAST]`: \
    to order by an expression, store it in a column";

#[derive(Debug)]
pub struct SortItem {
    /// A column, perhaps with `COLLATE`.
    pub column: Node,
    pub descending: bool,
    pub nulls_first: bool,
}

pub fn order_by(text: &str) -> Checked<Vec<SortItem>> {
    let tokens = tokens::split(text)?;
    if tokens.windows(2).any(|pair| is_word(&pair[0], "OFFSET") && matches!(pair[1], Token::Number(..))) {
        return Err(format!("OFFSET is not supported. {HOW_TO_PAGE}"));
    }
    let items = Vec::from_iter(tokens.split(|token| *token == Token::Comma));
    if items.len() > MAX_ITEMS {
        return Err(format!("order by at most {MAX_ITEMS} columns"));
    }
    items.into_iter().map(item).collect()
}

fn item(mut tokens: &[Token]) -> Checked<SortItem> {
    let nulls_first = take_suffix(&mut tokens, &["NULLS", "FIRST"]);
    let nulls_last = !nulls_first && take_suffix(&mut tokens, &["NULLS", "LAST"]);
    let descending = !take_suffix(&mut tokens, &["ASC"]) && take_suffix(&mut tokens, &["DESC"]);
    let name = tokens.split(|token| is_word(token, "COLLATE")).next().unwrap_or_default();
    if !matches!(name, [Token::Word(_)] | [Token::Word(_), Token::Period, Token::Word(_)]) {
        return Err(EXPECTED.into());
    }
    let syntax = expression_of(tokens::screened(tokens.to_vec())?)?;
    let column = Converter::new(&Default::default(), &mut Vec::new()).node(syntax)?;
    if !is_column(&column) {
        return Err(EXPECTED.into());
    }
    // As in Postgres, NULL counts as greater than every value unless the item says otherwise.
    Ok(SortItem { column, descending, nulls_first: nulls_first || (descending && !nulls_last) })
}

fn is_column(node: &Node) -> bool {
    match node {
        Node::Collate(operand, _) => is_column(operand),
        other => matches!(other, Node::Column(_)),
    }
}

/// Removes the words from the end, if they are there and something comes before them.
fn take_suffix(tokens: &mut &[Token], words: &[&str]) -> bool {
    let (rest, end) = tokens.split_at(tokens.len().saturating_sub(words.len()));
    let is_there = !rest.is_empty() && end.iter().zip(words).all(|(token, word)| is_word(token, word));
    if is_there {
        *tokens = rest;
    }
    is_there
}

pub fn is_word(token: &Token, expected: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
}
