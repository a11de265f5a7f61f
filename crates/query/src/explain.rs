//! Describes a plan in words, for `sharedview explain`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use sv_model::{JsonStep, KeyForm, KeySpec, Slot, Table, TableName, one_line};

use crate::narrowing::{among, conjuncts};
use crate::{AccessPath, Keys, Params, Plan, RelationPlan, SelectId};

const SHOWN_KEYS: usize = 5;

/// The partitions that hold the rows of each partitioned table, as SQL names them.
pub type Partitions = BTreeMap<TableName, Vec<String>>;

/// Postgres cannot index a partitioned table concurrently, but adopts the indexes that its partitions have.
fn create_index(table: &TableName, key: &str, partitions: &Partitions) -> Vec<String> {
    let concurrently = |table: &dyn Display| format!("CREATE INDEX CONCURRENTLY ON {table} {key};");
    let Some(partitions) = partitions.get(table) else { return vec![concurrently(table)] };
    partitions.iter().map(|it| concurrently(it)).chain([format!("CREATE INDEX ON {table} {key};")]).collect()
}

impl Plan {
    /// Says how the query is routed, which views it shares, and which indexes Postgres lacks for it.
    pub fn explain(&self, params: &Params, partitions: &Partitions) -> String {
        let mut lines = vec![format!(
            "plan {}, shared by all queries that differ only in constants",
            short(&self.digest)
        )];
        for id in 0..self.selects.len() {
            lines.push(String::new());
            self.explain_select(id, params, &mut lines);
        }
        if let Some(aggregate) = &self.aggregate {
            let columns = Vec::from_iter(aggregate.columns.iter().map(|it| &*it.name));
            lines.extend([String::new(), format!("those rows are folded into {}", columns.join(", "))]);
        }
        for RelationPlan { link, parent_key, plan, looked_up, implied } in &self.relations {
            let own = names(&plan.table, &plan.selects[Plan::OUTER].paths[0].index.by);
            let parents = names(&self.of_relation(link.parent).table, parent_key);
            lines.extend([String::new(), format!("relation {}: rows of {}", link.name, plan.table.name)]);
            lines.push(format!("  by {own} = the parent's {parents}"));
            for (id, table) in plan.tables.iter().enumerate().skip(1) {
                let how = match (implied.contains(&id), looked_up.contains(&id)) {
                    (true, _) => "holds for every row that has a parent, and is not read",
                    (_, true) => "is looked up for each row",
                    _ if plan.selects[id].paths.is_empty() => continue,
                    _ => "is read as in a query of that shape",
                };
                lines.push(format!("  its subquery of {} {how}", table.name));
            }
        }
        for table in BTreeSet::from_iter(self.tables_scanned_for(params)) {
            lines.push(String::new());
            lines.push(format!("this query scans {table}, which --refuse-scans would not allow:"));
            lines.push("  the engine copies the whole table, and reads all of it for a first sync".into());
        }
        let missing =
            BTreeSet::from_iter(self.with_relations().flat_map(|it| it.missing_indexes(partitions)));
        if !missing.is_empty() {
            lines.push(String::new());
            lines.push("the first read of a group scans the source's table, unless you add:".into());
            lines.extend(missing.iter().map(|statement| format!("  {statement}")));
        }
        lines.iter().flat_map(|line| [one_line(line), "\n".into()]).collect()
    }

    /// `CREATE INDEX` for each key that the query could be read by, and for which the planner knows of no index.
    /// They are sorted, which puts the concurrent ones first.
    pub fn missing_indexes(&self, partitions: &Partitions) -> Vec<String> {
        let mut statements = BTreeSet::new();
        for (select, table) in self.selects.iter().zip(&self.tables) {
            // An access path on a derived key is chosen only if it has an index. Without one the key is just a route.
            let is_scan = select.paths.iter().any(AccessPath::is_scan);
            let routes = select.routes.iter().flatten().filter(|_| is_scan);
            for AccessPath { index, .. } in
                select.paths.iter().filter(|path| path.index.by.is_plain()).chain(routes)
            {
                let mut columns = index.by.0.iter().filter_map(|(slot, _)| table.column(*slot));
                if !index.by.is_whole_table() && (is_scan || !columns.any(|column| column.indexed)) {
                    let gin = index.by.0.iter().find(|(_, form)| form.is_multivalued());
                    let keys = gin.map_or(names(table, &index.by), |part| {
                        format!("USING gin {}", names(table, &KeySpec(vec![part.clone()])))
                    });
                    statements.extend(create_index(&table.name, &keys, partitions));
                }
            }
        }
        for column in self.selects[Plan::OUTER].time_columns().filter(|it| !it.is_indexed) {
            let key = names(&self.table, &KeySpec(vec![(column.slot, KeyForm::Verbatim)]));
            statements.extend(create_index(&self.table.name, &key, partitions));
        }
        statements.into_iter().collect()
    }

    fn explain_select(&self, id: SelectId, params: &Params, lines: &mut Vec<String>) {
        let (select, table) = (&self.selects[id], &self.tables[id]);
        if select.is_clock() {
            return lines.push(format!("subquery {id}: now(), which the log's clock gives"));
        }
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
        for paths in &select.routes {
            let same = |(a, b): (&AccessPath, &AccessPath)| (&a.index, a.keys) == (&b.index, b.keys);
            if paths.len() != select.paths.len() || !paths.iter().zip(&select.paths).all(same) {
                let ways = Vec::from_iter(paths.iter().map(|path| route(table, path, params)));
                lines.push(format!("  changes can find their subscriptions {}", ways.join(", or ")));
            }
        }
        if !select.keyed {
            lines.push("  then the rest of the filter is tested on each row, for each subscription".into());
        }
        if among(conjuncts(&select.varying)).is_some() {
            lines.push("  the client's filter is tested last, on the rows that the shape admits".into());
        }
    }
}

fn route(table: &Table, path: &AccessPath, params: &Params) -> String {
    let by = names(table, &path.index.by);
    let is_range = path.index.by.0.iter().any(|(_, form)| matches!(form, KeyForm::Bucket(_)));
    match path.keys {
        Keys::Values(select) if path.index.by.is_whole_table() => {
            format!("by the whole table, only while subquery {select} has a row")
        }
        Keys::Values(select) if let Some(list) = path.only => {
            let listed = AccessPath { keys: Keys::Constant(list), ..path.clone() };
            format!("{}, if that is among the values of subquery {select}", route(table, &listed, params))
        }
        Keys::Values(select) => format!("by {by} in the values of subquery {select}"),
        Keys::Constant(constant) => match params.keys(constant) {
            [] => "by nothing: no row can match".into(),
            _ if path.index.by.is_whole_table() => {
                "by a scan of the whole table: no indexed condition narrows it".into()
            }
            keys if is_range => format!("by {by} in {} stretches of values", keys.len()),
            keys => {
                let cells = keys.iter().take(SHOWN_KEYS).flat_map(|key| key.cells().flatten());
                let shown: Vec<_> = cells.map(String::from_utf8_lossy).collect();
                let more = if keys.len() > SHOWN_KEYS {
                    format!(" and {} more", keys.len() - SHOWN_KEYS)
                } else {
                    String::new()
                };
                format!(
                    "by {by} {} {}{more}",
                    if path.index.by.is_multivalued() { "having" } else { "=" },
                    shown.join(", ")
                )
            }
        },
    }
}

/// The key as an index on it would be written.
fn names(table: &Table, spec: &KeySpec) -> String {
    let literal = |text: &str| format!("'{}'", text.replace('\'', "''"));
    let part = |(slot, form): &(Slot, KeyForm)| {
        let name = format!("\"{}\"", table.column(*slot)?.name.replace('"', "\"\""));
        Some(match form {
            KeyForm::Lower(_) => format!("lower({name})"),
            KeyForm::Upper(_) => format!("upper({name})"),
            KeyForm::Prefix(_) => format!("{name} text_pattern_ops"),
            KeyForm::JsonText(steps) => format!("({})", JsonStep::spell(&name, steps, literal)),
            _ => name,
        })
    };
    format!("({})", Vec::from_iter(spec.0.iter().filter_map(part)).join(", "))
}

fn short(digest: &crate::Digest) -> String {
    digest[..4].iter().map(|byte| format!("{byte:02x}")).collect()
}
