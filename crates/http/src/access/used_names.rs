//! Tells whether a [reused name](sv_model::Reuse) of a table or a column could make a shape reveal more than it did.

use std::collections::BTreeSet;

use sv_model::Reuse;
use sv_query::Lexeme;

/// Every word of some SQL, or of a list of columns, that could be a name.
pub fn names_in(sql: &str) -> impl Iterator<Item = String> {
    let words = Lexeme::split(sql).unwrap_or_default().into_iter();
    words.filter_map(|(_, word)| word.name().map(String::from))
}

/// The names by which a shape may mean the columns of one of its tables.
#[derive(Default)]
pub struct UsedNames {
    /// Those that decide which rows a user gets.
    pub deciding: BTreeSet<String>,
    /// Those whose values a user can learn, if the shape lists them.
    pub revealing: BTreeSet<String>,
    /// Those that every user is sent, unless that is all of them.
    pub sent: Option<BTreeSet<String>>,
}

impl UsedNames {
    /// What a column in a relation's `on` may stand for.
    pub fn spellings(column: &str) -> impl Iterator<Item = String> {
        names_in(column).chain([column.into()])
    }

    pub fn are_affected_by(&self, reuse: &Reuse) -> bool {
        let Some((name, former_name)) = &reuse.column else { return true };
        let was_hidden = self.sent.as_ref().is_some_and(|sent| !sent.contains(former_name));
        self.deciding.contains(name) || self.revealing.contains(name) && was_hidden
    }
}
