//! Describes a plan in words, for `sharedview explain`.

use std::collections::BTreeSet;

use sv_model::{KeySpec, Table};

use crate::{AccessPath, Keys, Params, Plan, SelectId};

const SHOWN_KEYS: usize = 5;

impl Plan {
    /// Says how the query is routed, which views it shares, and which indexes Postgres lacks for it.
    pub fn explain(&self, params: &Params) -> String {
        let mut lines = vec![format!(
            "plan {}, shared by all queries that differ only in constants",
            short(&self.digest)
        )];
        for id in 0..self.selects.len() {
            lines.push(String::new());
            self.explain_select(id, params, &mut lines);
        }
        let missing = self.missing_indexes();
        if !missing.is_empty() {
            lines.push("\nthe first read of a group scans the source's table, unless you add:".into());
            lines.extend(missing.iter().map(|statement| format!("  {statement}")));
        }
        lines.join("\n") + "\n"
    }

    /// Returns a `CREATE INDEX` statement for each key that groups are read by, and that had no index when
    /// its table joined.
    pub fn missing_indexes(&self) -> Vec<String> {
        let mut statements = BTreeSet::new();
        for (select, table) in self.selects.iter().zip(&self.tables) {
            for AccessPath { index, .. } in &select.paths {
                let mut columns = index.by.0.iter().filter_map(|(slot, _)| table.column(*slot));
                if !index.by.is_whole_table() && !columns.any(|column| column.indexed) {
                    statements.insert(format!(
                        "CREATE INDEX CONCURRENTLY ON {} {};",
                        table.name,
                        names(table, &index.by)
                    ));
                }
            }
        }
        statements.into_iter().collect()
    }

    fn explain_select(&self, id: SelectId, params: &Params, lines: &mut Vec<String>) {
        let (select, table) = (&self.selects[id], &self.tables[id]);
        lines.push(match &select.term {
            None => format!("rows of {}", table.name),
            Some(term) => {
                let user = if term.parent == Plan::OUTER {
                    "the rows".into()
                } else {
                    format!("subquery {}", term.parent)
                };
                let negation = if term.positive { "" } else { ", under a negation" };
                format!(
                    "subquery {id}: {} of {}, for {user}{negation}",
                    names(table, &select.output),
                    table.name
                )
            }
        });
        for path in &select.paths {
            lines.push(format!("  {}", route(table, path, params)));
            if select.term.is_some() {
                lines.push(format!("    through view {}, stored once for each key", short(&path.view)));
            }
        }
        if !select.keyed {
            lines.push("  then the rest of the filter is tested on each row, for each subscription".into());
        }
    }
}

fn route(table: &Table, path: &AccessPath, params: &Params) -> String {
    let by = names(table, &path.index.by);
    match path.keys {
        Keys::Values(select) => format!("by {by} in the values of subquery {select}"),
        Keys::Constant(constant) => match params.keys(constant) {
            [] => "by nothing: no row can match".into(),
            _ if path.index.by.is_whole_table() => {
                "by a scan of the whole table: no equality narrows it".into()
            }
            keys => {
                let cells = keys.iter().take(SHOWN_KEYS).flat_map(|key| key.cells().flatten());
                let shown: Vec<_> = cells.map(String::from_utf8_lossy).collect();
                let more = if keys.len() > SHOWN_KEYS {
                    format!(" and {} more", keys.len() - SHOWN_KEYS)
                } else {
                    String::new()
                };
                format!("by {by} = {}{more}", shown.join(", "))
            }
        },
    }
}

fn names(table: &Table, spec: &KeySpec) -> String {
    let columns = spec.0.iter().filter_map(|(slot, _)| table.column(*slot));
    let quoted: Vec<_> = columns.map(|column| format!("\"{}\"", column.name.replace('"', "\"\""))).collect();
    format!("({})", quoted.join(", "))
}

fn short(digest: &crate::Digest) -> String {
    digest[..4].iter().map(|byte| format!("{byte:02x}")).collect()
}
