//! The text that is the same in all of a plan's messages, which is written once and kept with the plan.

use std::sync::OnceLock;

use sv_model::Slot;
use sv_query::Plan;

use super::escapes::{write_key_part, write_string};

pub struct Layout {
    /// A message up to the end of the table's name in its key.
    pub start: Vec<u8>,
    /// Each column that is sent, and where it ends in `names`.
    columns: Vec<(Slot, u32)>,
    /// Each name is quoted, and followed by a colon.
    names: Vec<u8>,
    /// What follows the name of the operation.
    pub relation: Vec<u8>,
    /// That of a first page at the head of the log.
    pub schema: OnceLock<String>,
    pub relations: OnceLock<String>,
}

pub fn sent_columns(plan: &Plan) -> impl Iterator<Item = &sv_model::Column> {
    let mut slots = plan.columns.iter().peekable();
    plan.table.columns.iter().filter(move |column| slots.next_if_eq(&&column.slot).is_some())
}

impl Layout {
    pub fn of(plan: &Plan) -> &Layout {
        plan.memo(Layout::new)
    }

    /// The key is `"schema"."table"/"first"/"second"`, with the separators doubled where they occur inside.
    fn new(plan: &Plan) -> Layout {
        let (mut start, mut relation, mut names) =
            (br#"{"key":""#.to_vec(), br#"","relation":"#.to_vec(), Vec::new());
        for (name, before) in [(&plan.table.name.schema, b'['), (&plan.table.name.name, b',')] {
            start.extend((before == b',').then_some(b'.'));
            write_key_part(&mut start, name.as_bytes(), |byte| matches!(byte, b'.' | b'/'));
            relation.push(before);
            write_string(&mut relation, name.as_bytes());
        }
        relation.push(b']');
        let columns = Vec::from_iter(sent_columns(plan).map(|column| {
            write_string(&mut names, column.name.as_bytes());
            names.push(b':');
            (column.slot, names.len() as u32)
        }));
        Layout { start, columns, names, relation, schema: OnceLock::new(), relations: OnceLock::new() }
    }

    pub fn columns(&self) -> impl Iterator<Item = (Slot, &[u8])> {
        let mut start = 0;
        let mut name = move |end| &self.names[std::mem::replace(&mut start, end)..end];
        self.columns.iter().map(move |(slot, end)| (*slot, name(*end as usize)))
    }
}
