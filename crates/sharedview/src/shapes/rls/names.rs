//! The names that Postgres looks up anew whenever it runs a quoted body, so that a migration can change what the function
//! does and leave its text alone.

use std::collections::BTreeSet;

use sv_query::Lexeme;

use super::super::sql::Item;
use super::reading::Reading;

/// It is empty for a policy, and for a body whose names were resolved when it was made.
#[derive(Clone, Default)]
pub struct Names {
    /// Every name in the body.
    pub all: BTreeSet<String>,
    /// Those that stand somewhere with no schema or table before them.
    pub bare: BTreeSet<String>,
    /// The bare ones that mean a parameter or a column. A new column would take them over.
    pub values: BTreeSet<String>,
    /// Postgres's own functions and operators that it uses, and the application's types that it finds by the search path.
    pub overloadable: BTreeSet<String>,
}

impl Names {
    pub fn of(written: &[Item], reading: &Reading, variables: &[String]) -> Names {
        let mut names = Names::default();
        names.note_written(written);
        names.values.extend(variables.iter().filter(|it| names.bare.contains(*it)).cloned());
        names.note_printed(&reading.select);
        // `IN`, `NULLIF` and `CASE` use it too.
        names.overloadable.insert("=".into());
        // Its operators are found only while its schema is on the path, as the type is.
        names.overloadable.extend(reading.tree.has_operator_of_extension().then(|| "citext".into()));
        names
    }

    fn note_written(&mut self, items: &[Item]) {
        for (at, item) in items.iter().enumerate() {
            if let Item::Parentheses(inner) = item {
                self.note_written(inner);
            }
            self.all.extend(item.name().map(String::from));
            if !items[..at].last().is_some_and(|it| it.is(".")) {
                self.bare.extend(item.name().map(String::from));
            }
        }
    }

    /// Postgres prints a table before each column, a schema before all that is not its own, and keywords in upper case.
    fn note_printed(&mut self, items: &[Item]) {
        for (at, item) in items.iter().enumerate() {
            let is_called = matches!(items.get(at + 1), Some(Item::Parentheses(_)));
            let bare = item.name().filter(|it| self.bare.contains(*it)).map(String::from);
            match &items[..=at] {
                [.., Item::Parentheses(inner)] => self.note_printed(inner),
                [.., Item::Token(Lexeme::Other(sign), _)]
                    if sign.chars().all(|it| "+-*/<>=~!@#%^&|?".contains(it)) =>
                {
                    self.overloadable.insert(sign.clone());
                }
                [.., cast, _, dot, _] if cast.is("::") && dot.is(".") => self.overloadable.extend(bare),
                [.., dot, _] if dot.is(".") => self.values.extend(bare.filter(|_| !is_called)),
                [.., Item::Token(Lexeme::Word(word), printed)] if is_called && word == printed => {
                    self.overloadable.extend(bare);
                }
                _ => {}
            }
        }
    }
}
