//! Parses the lists of an aggregate's `GROUP BY` and `SELECT`.

use sqlparser::tokenizer::{Span, Token};

use super::order_by::is_word;
use super::{Checked, Converter, Node, expression_of, identifier, tokens};
use crate::{AggregateFunction, Grouping, QueryError};

const MAX_ITEMS: usize = 32;
const EXPECTED: &str = "expected count, sum, avg, min or max, as in `sum(price) [FILTER (WHERE …)] AS name`. List plain \
    columns in `group_by`, and compute with the results in the client";

#[derive(Debug)]
pub struct AggregateSyntax {
    /// Each item with its name.
    pub by: Vec<(String, Node)>,
    pub calls: Vec<(String, CallSyntax)>,
    pub spare: usize,
}

#[derive(Debug)]
pub struct CallSyntax {
    pub function: AggregateFunction,
    /// It is `None` in `count(*)`.
    pub argument: Option<Node>,
    pub filter: Node,
}

pub fn aggregate(Grouping { group_by, select, spare }: &Grouping) -> Result<AggregateSyntax, QueryError> {
    let by = list(group_by.as_deref(), group).map_err(QueryError::about("group_by"))?;
    let calls = list(select.as_deref(), call).map_err(QueryError::about("select"))?;
    let names = Vec::from_iter(by.iter().map(|it| &it.0).chain(calls.iter().map(|it| &it.0)));
    if let Some((place, name)) = names.iter().enumerate().find(|(place, it)| names[..*place].contains(it)) {
        let parameter = if place < by.len() { "group_by" } else { "select" };
        return Err(QueryError::about(parameter)(format!(
            "two columns are named \"{name}\": rename one with AS"
        )));
    }
    Ok(AggregateSyntax { by, calls, spare: *spare })
}

/// An item, with the name that it has without `AS`, if any.
type Unnamed<T> = Checked<(Option<String>, T)>;

fn list<T>(text: Option<&str>, item: fn(&[Token]) -> Unnamed<T>) -> Checked<Vec<(String, T)>> {
    let Some(text) = text else { return Ok(Vec::new()) };
    let (tokens, mut depth) = (tokens::split(text)?, 0);
    let items = Vec::from_iter(tokens.split(|token| is_outside(&mut depth, token) && *token == Token::Comma));
    if items.len() > MAX_ITEMS {
        return Err(format!("it may have at most {MAX_ITEMS} items"));
    }
    let named = |tokens: &[Token]| {
        let (name, item) = match tokens {
            [rest @ .., word, Token::Word(name)] if is_word(word, "AS") => {
                (Some(identifier(&name.to_ident(Span::empty()))), item(rest)?.1)
            }
            _ => item(tokens)?,
        };
        Ok((name.ok_or("an expression needs a name, as in `date(created_at) AS day`")?, item))
    };
    items.into_iter().map(named).collect()
}

/// Counts the brackets that are open after a token, and returns whether none is.
fn is_outside(depth: &mut isize, token: &Token) -> bool {
    *depth += isize::from(matches!(token, Token::LParen | Token::LBracket));
    *depth -= isize::from(matches!(token, Token::RParen | Token::RBracket));
    *depth == 0
}

fn group(tokens: &[Token]) -> Unnamed<Node> {
    let node = expression(tokens)?;
    let mut inner = &node;
    while let Node::Cast(operand, _) | Node::Collate(operand, _) = inner {
        inner = operand;
    }
    match inner {
        Node::Number(_) => Err("name the column, and not its number".into()),
        Node::Column(names) => Ok((names.last().cloned(), node)),
        _ => Ok((None, node)),
    }
}

fn call(tokens: &[Token]) -> Unnamed<CallSyntax> {
    let (name, rest) = tokens.split_first().ok_or(EXPECTED)?;
    let function = AggregateFunction::ALL.into_iter().find(|it| is_word(name, it.name())).ok_or(EXPECTED)?;
    let (argument, rest) = parenthesised(rest)?;
    let filter = match rest {
        [] => Node::Bool(true),
        [filter, rest @ ..] => match parenthesised(rest)? {
            ([word, condition @ ..], []) if is_word(filter, "FILTER") && is_word(word, "WHERE") => {
                expression(condition)?
            }
            _ => return Err(EXPECTED.into()),
        },
    };
    let argument = match argument {
        [Token::Mul] if function == AggregateFunction::Count => None,
        [] | [Token::Mul] => return Err("write count(*), or give the function a column".into()),
        [word, ..] if is_word(word, "DISTINCT") => {
            return Err("DISTINCT is not supported: add the value to `group_by`, and count the groups".into());
        }
        tokens => Some(expression(tokens)?),
    };
    Ok((Some(function.name().into()), CallSyntax { function, argument, filter }))
}

/// What is inside the parentheses with which the tokens begin, and what follows those.
fn parenthesised(tokens: &[Token]) -> Checked<(&[Token], &[Token])> {
    let mut depth = 0;
    let end = tokens.iter().position(|token| is_outside(&mut depth, token)).ok_or(EXPECTED)?;
    match tokens.split_at(end + 1) {
        ([Token::LParen, inside @ .., Token::RParen], rest) => Ok((inside, rest)),
        _ => Err(EXPECTED.into()),
    }
}

fn expression(tokens: &[Token]) -> Checked<Node> {
    if tokens.iter().any(|token| matches!(token, Token::Placeholder(_))) {
        return Err("parameters can be used only in `where`: write the value as a constant".into());
    }
    let (syntax, mut tables) = (expression_of(tokens::screened(tokens.to_vec())?)?, Vec::new());
    let shape = Default::default();
    let mut converter = Converter::new(&shape, &mut tables);
    let node = converter.node(syntax)?;
    if converter.reads_clock {
        return Err("now() can be used only in `where`: make a query of its own for this count".into());
    }
    if tables.is_empty() { Ok(node) } else { Err("it cannot have a subquery: put that in `where`".into()) }
}
