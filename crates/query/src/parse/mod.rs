//! Parses a filter into a small syntax tree that has only what the engine supports. Anything else is refused
//! here, with a message that names it.
//!
//! `lexer` splits the text, `tokens` screens the result, and the `sqlparser` library builds its own tree.
//! `expression`, `functions` and `subquery` then convert that into ours.

mod aggregate;
mod expression;
mod functions;
mod lexemes;
mod lexer;
mod order_by;
mod refusals;
mod subquery;
mod tokens;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::ops::Range;

pub use self::refusals::OWN_FUNCTION;
pub use aggregate::{AggregateSyntax, CallSyntax, aggregate};
pub use lexemes::Lexeme;
pub use order_by::{SortItem, order_by};
use sqlparser::ast::{self, ArrayElemTypeDef, DataType, Ident};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;
use sv_model::TableName;
use sv_model::collation::CollationId;

use crate::{CollationChoice, Origin, QueryError, Shape};

/// The limit on a filter's text. Its parameters, counted at each use, may have as much again.
pub const MAX_BYTES: usize = 256 << 10;
const MAX_DEPTH: usize = 64;
const MAX_TABLE_MENTIONS: usize = 16;

/// A result whose error is a message that tells the client what to change.
pub type Checked<T> = Result<T, String>;

#[derive(Debug)]
pub enum Node {
    /// A column's name, preceded by any schema and table.
    Column(Vec<String>),
    Number(String),
    /// A quoted constant, or NULL.
    Untyped(Option<String>),
    /// A parameter's number and its value, which has no type either.
    Param(u32, String, Origin),
    Bool(bool),
    And(Vec<Node>),
    Or(Vec<Node>),
    /// An operator or a function, by its name in Postgres, and its operands. Keywords such as `IS NULL` are
    /// in capitals.
    Call(String, Vec<Node>),
    Cast(Box<Node>, Box<TypeName>),
    Collate(Box<Node>, CollationChoice),
    /// `a IN (b, c)`. The first node is the left operand, and the rest are the list.
    InList(Vec<Node>),
    Quantified {
        operator: String,
        all: bool,
        operands: Box<[Node; 2]>,
    },
    Row(Vec<Node>),
    /// `IN (SELECT …)`, or `EXISTS` if there is no left side.
    Subquery(Box<SubquerySyntax>),
    /// A subquery that is used as one value. It has no left side.
    Scalar(Box<SubquerySyntax>),
    Case(Box<CaseSyntax>),
}

#[derive(Debug)]
pub struct CaseSyntax {
    /// In `CASE a WHEN 1 THEN …`, the value that each `WHEN` is compared with.
    pub operand: Option<Node>,
    /// Each `WHEN` with its `THEN`.
    pub arms: Vec<(Node, Node)>,
    pub otherwise: Node,
}

/// The type in a cast.
#[derive(Debug)]
pub struct TypeName {
    /// As it was written, for messages.
    pub text: String,
    /// The name in lower case, unless it has quotes or a schema. Only such a name can be that of a built-in type.
    pub sql: Option<String>,
    /// Any schema, and then the name. It is empty if this cannot be the name of an enum.
    pub path: Vec<String>,
    pub is_array: bool,
}

impl TypeName {
    fn of(written: &DataType) -> Box<TypeName> {
        let mut element = written;
        while let DataType::Array(ArrayElemTypeDef::SquareBracket(inner, None)) = element {
            element = inner;
        }
        let text = element.to_string();
        let sql = (!text.contains(['"', '.'])).then(|| text.to_ascii_lowercase());
        let path = match element {
            // Postgres takes these for built-in types, although none has such a name in its catalog.
            _ if matches!(sql.as_deref(), Some("dec" | "nchar" | "national")) => Vec::new(),
            DataType::Custom(name, modifiers) if modifiers.is_empty() => qualified(name).unwrap_or_default(),
            _ => Vec::new(),
        };
        Box::new(TypeName { text: written.to_string(), sql, path, is_array: element != written })
    }
}

#[derive(Debug)]
pub struct SubquerySyntax {
    pub left: Vec<Node>,
    pub output: Vec<Node>,
    /// For each table in `FROM`, its index among the query's tables and its alias.
    pub from: Vec<(usize, Option<String>)>,
    /// The conditions of `ON` and `WHERE`, each with the range of `from` that it can see. For an inner join
    /// that is the only difference between them.
    pub conditions: Vec<(Range<usize>, Node)>,
}

pub fn table(text: &str) -> Checked<TableName> {
    table_name(names(text, &Token::Period)?)
}

pub fn columns(text: &str) -> Checked<BTreeSet<String>> {
    Ok(names(text, &Token::Comma)?.into_iter().collect())
}

/// Parses a filter, and adds the tables that it names to `tables`. It also says whether it uses `now()`.
pub fn filter(text: &str, shape: &Shape, tables: &mut Vec<TableName>) -> Result<(Node, bool), QueryError> {
    let mut converter = Converter::new(shape, tables);
    let syntax = tokens::split(text).and_then(tokens::screened).and_then(expression_of);
    let node = syntax.and_then(|expr| converter.node(expr));
    Ok((node.map_err(QueryError::about(converter.at_fault))?, converter.reads_clock))
}

/// Converts the library's syntax tree into ours.
struct Converter<'a> {
    params: &'a BTreeMap<u32, String>,
    origins: &'a BTreeMap<u32, Origin>,
    tables: &'a mut Vec<TableName>,
    param_bytes: usize,
    mentions: usize,
    depth: usize,
    at_fault: &'static str,
    reads_clock: bool,
}

impl<'a> Converter<'a> {
    fn new(Shape { params, origins, .. }: &'a Shape, tables: &'a mut Vec<TableName>) -> Converter<'a> {
        Converter {
            params,
            origins,
            tables,
            param_bytes: 0,
            mentions: 0,
            depth: 0,
            at_fault: "where",
            reads_clock: false,
        }
    }

    fn param(&mut self, placeholder: &str) -> Checked<Node> {
        let number = placeholder.strip_prefix('$').and_then(|number| number.parse::<u32>().ok());
        let number =
            number.ok_or_else(|| format!("write parameters as $1, $2 and so on, not {placeholder}"))?;
        self.param_bytes += self.params.get(&number).map_or(0, String::len);
        let problem = match self.params.get(&number) {
            None if let Some(origin) = self.origins.get(&number) => {
                return Ok(Node::Param(number, crate::examples::UNGIVEN.into(), *origin));
            }
            None => format!("the filter uses ${number}: give params[{number}]"),
            Some(value) if value.contains('\0') => format!("params[{number}] must not contain a zero byte"),
            Some(_) if self.param_bytes > MAX_BYTES => {
                format!("the parameters must be under {MAX_BYTES} bytes")
            }
            Some(value) => {
                return Ok(Node::Param(
                    number,
                    value.clone(),
                    self.origins.get(&number).copied().unwrap_or_default(),
                ));
            }
        };
        self.at_fault = "params";
        Err(problem)
    }
}

fn expression_of(tokens: Vec<Token>) -> Checked<ast::Expr> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).with_recursion_limit(MAX_DEPTH).with_tokens(tokens);
    let parsed = parser.parse_expr().and_then(|expr| parser.expect_token(&Token::EOF).map(|_| expr));
    parsed.map_err(|error| match error {
        ParserError::RecursionLimitExceeded => too_deep(),
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            format!("syntax error: {message}")
        }
    })
}

fn names(text: &str, separator: &Token) -> Checked<Vec<String>> {
    let tokens = tokens::split(text)?;
    let name = |tokens: &[Token]| match tokens {
        [Token::Word(word)] => Ok(identifier(&word.to_ident(sqlparser::tokenizer::Span::empty()))),
        _ => Err(format!(
            "expected names separated by \"{separator}\", in double quotes unless they are plain words"
        )),
    };
    tokens.split(|token| token == separator).map(name).collect()
}

fn identifier(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

fn qualified(name: &ast::ObjectName) -> Checked<Vec<String>> {
    name.0.iter().map(|part| part.as_ident().map(identifier).ok_or_else(|| unsupported(name))).collect()
}

/// Anybody may drop a collation of their own and make another of the same name, and nothing would tell the engine. So
/// only those that come with Postgres can be named.
fn collation_choice(name: &ast::ObjectName) -> Checked<CollationChoice> {
    let predefined = |name: &str| CollationChoice::Source(CollationId::Predefined(name.into()));
    match Vec::from_iter(qualified(name)?.iter().map(String::as_str))[..] {
        ["sharedview", "unicode"] => Ok(CollationChoice::Unicode),
        [name] | ["pg_catalog", name] if (1..64).contains(&name.len()) => Ok(predefined(name)),
        _ => Err(format!(
            "COLLATE can name only a collation of pg_catalog, so give {name} to the column instead"
        )),
    }
}

fn table_name(mut parts: Vec<String>) -> Checked<TableName> {
    let is_valid = |part: &String| (1..64).contains(&part.len());
    if parts.len() > 2 || !parts.iter().all(is_valid) {
        return Err("name a table as `table` or `schema.table`, each of 1 to 63 bytes".into());
    }
    let name = parts.pop().unwrap_or_default();
    // Postgres looks for an unqualified name in its own catalog first.
    let schema =
        parts.pop().unwrap_or_else(|| if name.starts_with("pg_") { "pg_catalog" } else { "public" }.into());
    let table = TableName { schema, name };
    if table.schema.starts_with("pg_") || ["information_schema", "sharedview"].contains(&&*table.schema) {
        return Err(format!("{table} is in a system schema, and cannot be synced"));
    }
    Ok(table)
}

fn too_deep() -> String {
    format!("the filter is nested over {MAX_DEPTH} deep")
}

fn too_many_tables() -> String {
    format!("the filter has over {MAX_TABLE_MENTIONS} subqueries and joins")
}

fn unsupported(what: &impl Display) -> String {
    let text: String = what.to_string().chars().take(100).collect();
    format!("`{text}` is not supported in a filter")
}
