//! Printing names that other people chose. A name in Postgres can hold any character but zero, so it could otherwise end
//! an SQL comment, forge a line of the log, or drive the terminal.

use std::fmt::Write;

/// Returns the text with no control character in it. A name in double quotes that has one is written as `U&"…"`, which
/// Postgres reads as the same name, so SQL keeps its meaning.
pub fn one_line(text: &str) -> String {
    let mut line = String::with_capacity(text.len());
    let mut rest = text;
    while let Some(first) = rest.chars().next() {
        let (part, after) = rest.split_at(quoted_length(rest).unwrap_or(first.len_utf8()));
        rest = after;
        if !part.contains(is_control) {
            line.push_str(part);
        } else if first == '"' {
            line.push_str("U&");
            for character in part.chars() {
                match character == '\\' || is_control(character) {
                    true => write!(line, "\\{:04X}", u32::from(character)).expect("a string takes it"),
                    false => line.push(character),
                }
            }
        } else {
            line.extend(first.escape_default());
        }
    }
    line
}

/// Some editors also break a line at Unicode's separators of lines and of paragraphs.
fn is_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}' | '\u{2029}')
}

/// The length of the quoted name that the text begins with, in which a quote is doubled.
fn quoted_length(text: &str) -> Option<usize> {
    let mut length = 0;
    while let Some(end) = text[length..].strip_prefix('"').and_then(|inside| inside.find('"')) {
        length += end + 2;
    }
    Some(length).filter(|length| *length > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_with_control_characters_change() {
        let plain = r#"GRANT SELECT ON "a\b"."é""d" TO e; -- " "#;
        assert_eq!(one_line(plain), plain);
        assert_eq!(one_line("ON \"s\".\"a\\\"\"\n\" (n)"), r#"ON "s".U&"a\005C""\000A" (n)"#);
        assert_eq!(one_line("a\r\n\"b\u{1b}"), r#"a\r\n"b\u{1b}"#);
    }
}
