//! SQL as tokens that are nested by their parentheses, which is all the structure that these commands need.

use anyhow::{Context, Result, anyhow, ensure};
use sv_query::{Lexeme, Shape};

#[derive(Clone, Debug)]
pub enum Item {
    /// A token, and how it was written.
    Token(Lexeme, String),
    Parentheses(Vec<Item>),
}

impl Item {
    pub fn is(&self, wanted: &str) -> bool {
        matches!(self, Item::Token(token, _) if token.is(wanted))
    }

    pub fn is_any(&self, wanted: &str) -> bool {
        wanted.split(' ').any(|it| self.is(it))
    }

    pub fn name(&self) -> Option<&str> {
        if let Item::Token(token, _) = self { token.name() } else { None }
    }

    pub fn text(&self) -> Option<&str> {
        if let Item::Token(Lexeme::Text(text), _) = self { Some(text) } else { None }
    }

    pub fn named(name: &str) -> Item {
        Item::Token(Lexeme::QuotedName(name.into()), quoted(name))
    }
}

pub fn parse(sql: &str) -> Result<Vec<Item>> {
    let (mut outer, mut items) = (Vec::new(), Vec::new());
    for (place, token) in Lexeme::split(sql).map_err(|error| anyhow!(error))? {
        if token.is("(") {
            outer.push(std::mem::take(&mut items));
        } else if token.is(")") {
            let inner = std::mem::replace(&mut items, outer.pop().context("a parenthesis is not opened")?);
            items.push(Item::Parentheses(inner));
        } else {
            let written = if let Lexeme::Text(text) = &token { literal(text) } else { sql[place].into() };
            items.push(Item::Token(token, written));
        }
    }
    ensure!(outer.is_empty(), "a parenthesis is not closed");
    Ok(items)
}

pub fn print(items: &[Item]) -> String {
    let mut sql = String::new();
    for (at, item) in items.iter().enumerate() {
        let follows_closely = |before: &Item| {
            let is_function = matches!(before, Item::Token(Lexeme::Word(word), written) if word == written);
            let is_call = matches!(item, Item::Parentheses(_))
                && is_function
                && !before.is_any("and or not in where exists");
            is_call || before.is_any(". :: [") || item.is_any(". :: [ ] ,")
        };
        if !items[..at].last().is_none_or(follows_closely) {
            sql.push(' ');
        }
        match item {
            Item::Token(_, written) => sql += written,
            Item::Parentheses(inner) => sql += &format!("({})", print(inner)),
        }
    }
    sql
}

pub fn is_select(items: &[Item]) -> bool {
    items.first().is_some_and(|it| it.is("select")) || items.iter().any(|it| it.is("union"))
}

/// An expression without the parentheses around it. A subquery keeps its own.
pub fn bare(items: &[Item]) -> &[Item] {
    match items {
        [Item::Parentheses(inner)] if !is_select(inner) => bare(inner),
        _ => items,
    }
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub fn literal(text: &str) -> String {
    let escapes = if text.contains('\\') { "E" } else { "" };
    format!("{escapes}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

/// Parses a filter or an order for Postgres to evaluate, which has another name for the engine's own collation.
pub fn parse_for_postgres(sql: &str) -> Result<Vec<Item>> {
    fn rename(items: &mut Vec<Item>) {
        let is_ours = |it: &[Item]| {
            it[0].is("collate")
                && it[2].is(".")
                && [&it[1], &it[3]].map(Item::name) == [Some("sharedview"), Some("unicode")]
        };
        while let Some(at) = items.windows(4).position(is_ours) {
            items.splice(at + 1..at + 4, [Item::named("und-x-icu")]);
        }
        for item in items {
            if let Item::Parentheses(inner) = item {
                rename(inner);
            }
        }
    }
    let mut items = parse(sql)?;
    rename(&mut items);
    Ok(items)
}

/// A shape's filter and then its client's, with the values in them as constants.
pub fn filters(shape: &Shape) -> Result<Vec<Vec<Item>>> {
    fn fill(items: &mut [Item], values: &std::collections::BTreeMap<u32, String>) {
        for item in items {
            match item {
                Item::Token(Lexeme::Param(number), written) => *written = literal(&values[number]),
                Item::Parentheses(inner) => fill(inner, values),
                Item::Token(..) => {}
            }
        }
    }
    if let Some((name, _)) = shape.joined().next() {
        anyhow::bail!(
            "Postgres cannot test a subquery of the shape `{name}`: ask about that shape's row by itself"
        );
    }
    let of_client = shape.narrowing.iter().map(|it| (&it.filter, &it.params));
    let given = [(&shape.filter, &shape.params)].into_iter().chain(of_client);
    let filled = |(filter, values): (&Option<String>, _)| {
        let mut items = parse_for_postgres(filter.as_ref()?);
        items.iter_mut().for_each(|items| fill(items, values));
        Some(items)
    };
    given.filter_map(filled).collect()
}

/// All of [`filters`] as one condition.
pub fn condition(shape: &Shape) -> Result<String> {
    Ok(filters(shape)?.iter().fold("true".into(), |all, filter| format!("{all} AND ({})", print(filter))))
}
