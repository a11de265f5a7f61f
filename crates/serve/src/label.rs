//! How a query is shown to an operator: its named shape or its table, and its text with no values.

use sv_model::one_line;
use sv_query::{Lexeme, Shape};

const MOST_BYTES: usize = 400;
const VALUE: &str = "?";

pub(crate) fn label(shape: &Shape) -> String {
    let (mut label, filter) = match &shape.name {
        Some(name) => (name.name.clone(), shape.narrowing.as_ref().and_then(|it| it.filter.as_deref())),
        None => (format!("table {}", without_values(&shape.table)), shape.filter.as_deref()),
    };
    let parts = [
        ("select", shape.grouping.as_ref().and_then(|it| it.select.as_deref())),
        ("where", filter),
        ("group by", shape.grouping.as_ref().and_then(|it| it.group_by.as_deref())),
        ("order by", shape.window.as_ref().map(|it| it.order_by.as_str())),
    ];
    for (keyword, sql) in parts {
        label.extend(sql.map(|sql| format!(" {keyword} {}", without_values(sql))));
    }
    label.extend(shape.relations.iter().map(|it| format!(" include {}", it.link.name)));
    let mut label = one_line(&label);
    if label.len() > MOST_BYTES {
        label.truncate(label.floor_char_boundary(MOST_BYTES));
        label.push('…');
    }
    label
}

/// Keeps only names, keywords, parameters and symbols, so that no spelling of a constant gets through. A list of constants
/// becomes one. A filter that is [all a value](Shape::take_values) has been emptied.
fn without_values(sql: &str) -> String {
    let (mut text, mut end) = (String::new(), 0);
    for (place, lexeme) in Lexeme::split(sql).unwrap_or_default() {
        let is_symbol = |it: char| it.is_ascii_punctuation() && !"'\"$".contains(it);
        let piece = match lexeme {
            Lexeme::Word(word) if word != "true" && word != "false" => word,
            Lexeme::QuotedName(name) if name.chars().all(|it| it.is_alphanumeric() || it == '_') => {
                format!("\"{name}\"")
            }
            Lexeme::Param(number) => format!("${number}"),
            Lexeme::Other(symbol) if symbol.chars().all(is_symbol) => symbol,
            _ => VALUE.into(),
        };
        if piece == VALUE && text.ends_with("?,") {
            text.pop();
        } else {
            text += if place.start > end && !text.is_empty() { " " } else { "" };
            text += &piece;
        }
        // A string's place includes the space after it.
        end = place.start + sql.get(place).map_or(0, |it| it.trim_end().len());
    }
    if text.is_empty() { VALUE.into() } else { text }
}

#[test]
fn no_spelling_of_a_constant_shows() {
    for (sql, expected) in [
        ("body ILIKE '%x%' AND \"Team\" = $2", "body ilike ? and \"Team\" = $2"),
        ("id IN (1, 2.5,3e9, 'x') OR done = TRUE", "id in (?) or done = ?"),
        ("a = E'x\\'y' /* x */ AND b = 'x'::date -- x", "a = ? and b = ?::date"),
        ("a = \"x@y\"", "a = ?"),
        ("a = 'unfinished", "?"),
        ("", "?"),
    ] {
        assert_eq!(without_values(sql), expected);
    }
    for constant in
        ["$$77$$", "$q$77$q$", "U&'77'", "X'77'", "B'77'", "N'77'", "0x77", "7_7", ".77", "'7'\n'7'"]
    {
        let text = without_values(&format!("a = {constant}"));
        assert!(!text.contains('7'), "{constant}: {text}");
    }
}
