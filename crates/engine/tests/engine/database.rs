//! Postgres, the log and the store at their simplest: tables of integers, in memory. The serve role's tests
//! include this file too.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use sv_model::*;
use sv_query::{Shape, Window};

pub type Values = Vec<Option<i64>>;
/// A table, a primary key and the other columns, or `None` to delete the row.
pub type Write = (u32, i64, Option<Values>);
type Logged = (Position, Change);

#[derive(Default)]
pub struct Database {
    pub epoch: Epoch,
    pub position: Position,
    pub catalog: Arc<Catalog>,
    pub rows: BTreeMap<(TableId, i64), Row>,
    /// Leaves changes out of the store, so that a benchmark sees only the serve role's memory.
    pub forgetful: bool,
    /// Ends an ordered page after the first copy of a row that is in several groups, as the store does if they are large.
    pub cuts_copies: bool,
    /// If it is set, each table has a last column `at`, which is the one before it times so many microseconds after 1970.
    pub time_unit: Option<i64>,
    log: Vec<Logged>,
    groups: HashMap<Group, Vec<Logged>>,
}

pub fn row(values: &[Option<i64>]) -> Row {
    let texts: Vec<_> = values.iter().map(|value| value.map(|value| value.to_string())).collect();
    Row::new(texts.iter().map(|text| text.as_deref().map(str::as_bytes)))
}

pub fn values(row: &Row) -> Values {
    row.cells().map(|cell| cell.map(|text| str::from_utf8(text).unwrap().parse().unwrap())).collect()
}

/// The filter may be followed by `NARROWED BY` and a client's filter, and by `ORDER BY` and `LIMIT`.
pub fn shape(table: &str, text: &str) -> Shape {
    let (filter, window) =
        text.split_once(" ORDER BY ").map_or((text, None), |(filter, rest)| (filter, Some(rest)));
    let (order_by, limit) = window.and_then(|window| window.split_once(" LIMIT ")).unzip();
    let window = Window::new(order_by.map(String::from), limit).unwrap();
    let (filter, narrowing) = filter.split_once(" NARROWED BY ").map_or((filter, None), |(own, added)| {
        (own, Some(sv_query::Narrowing { filter: Some(added.into()), ..Default::default() }.into()))
    });
    Shape { table: table.into(), filter: Some(filter.into()), window, narrowing, ..Shape::default() }
}

fn table(id: u32, name: &str, columns: &[&str]) -> Table {
    let column = |(slot, name): (usize, &&str)| Column {
        slot: slot as Slot,
        name: name.to_string(),
        ty: Type {
            name: "int8".into(),
            qualifier: None,
            oid: 20,
            kind: TypeKind::Builtin,
            dimensions: 0,
            modifier: -1,
        },
        not_null: slot == 0,
        collation: Collation::libc("C"),
        schema_version: Position(1),
        altered_at: Position::default(),
        appended_labels: 0,
        ranks: None,
        hints: Hints {
            operators: vec![">=".into()],
            bounds: Some(["0".into(), "9".into()]),
            ..Hints::default()
        },
        revisions: Vec::new(),
        unavailable: None,
        is_omitted: false,
        indexed: true,
        distinct: None,
        unknown: Default::default(),
    };
    Table {
        id: TableId(id),
        name: TableName { schema: "public".into(), name: name.into() },
        schema_version: Position(1),
        columns: columns.iter().enumerate().map(column).collect(),
        primary_key: vec![0],
        deleted_shapes: BTreeMap::new(),
        name_changes: Default::default(),
        row_security: false,
        unknown: Default::default(),
    }
}

impl Database {
    /// Tables are numbered in order, and each one's first column is its primary key.
    pub fn new(tables: &[(&str, &[&str])]) -> Database {
        let tables =
            (0..).zip(tables).map(|(id, (name, columns))| (TableId(id), table(id, name, columns).into()));
        let catalog = Arc::new(Catalog { tables: tables.collect(), ..Catalog::default() });
        Database { position: Position(1), catalog, ..Database::default() }
    }

    /// Adds the clock, at zero, and the columns of [`Database::time_unit`]. There must be no rows yet.
    #[allow(dead_code, reason = "the serve role's tests do not use it")]
    pub fn with_times(mut self, unit: i64) -> Database {
        let tables = &mut Arc::make_mut(&mut self.catalog).tables;
        for Table { columns, .. } in tables.values_mut().map(Arc::make_mut) {
            let ty = Type { name: "timestamptz".into(), oid: 1184, ..columns[1].ty.clone() };
            columns.push(Column { slot: columns.len() as Slot, name: "at".into(), ty, ..columns[1].clone() });
        }
        tables.insert(Clock::TABLE, Clock::table().into());
        self.rows.extend(Clock(Some(0)).row().map(|row| ((Clock::TABLE, 1), row)));
        self.log.push((self.position, Change { table: Clock::TABLE, old: None, new: Clock(Some(0)).row() }));
        Database { time_unit: Some(unit), ..self }
    }

    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { epoch: self.epoch, position: self.position, catalog: self.catalog.clone() }
    }

    /// Returns the transaction's batches, which have at most `part` changes each. They are in the order of
    /// their tables and primary keys.
    pub fn commit(&mut self, writes: impl IntoIterator<Item = Write>, part: usize) -> Vec<Batch> {
        let netted: BTreeMap<_, _> =
            writes.into_iter().map(|(table, id, rest)| ((TableId(table), id), rest)).collect();
        let changes = netted.into_iter().filter_map(|(key, rest)| {
            let new = rest.map(|rest| {
                let plain = row(&[&[Some(key.1)], &rest[..]].concat());
                let Some(unit) = self.time_unit.filter(|_| key.0 != Clock::TABLE) else { return plain };
                let at = rest[rest.len() - 1]
                    .map(|it| value::time::print(&value::Ty::Timestamptz, (it * unit).into()));
                Row::new(plain.cells().chain([at.as_deref().map(str::as_bytes)]))
            });
            let old = match &new {
                Some(new) => self.rows.insert(key, new.clone()),
                None => self.rows.remove(&key),
            };
            (old != new).then_some(Change { table: key.0, old, new })
        });
        let changes = changes.collect();
        self.publish(changes, None, part)
    }

    /// Begins those that have not begun, with all their history.
    pub fn arrange(&mut self, arrangements: Vec<Arrangement>) -> Vec<Batch> {
        for arrangement in arrangements {
            if !self.catalog.arrangements.contains_key(&arrangement.id()) {
                self.log.iter().for_each(|logged| file(&mut self.groups, &arrangement, logged));
                Arc::make_mut(&mut self.catalog)
                    .arrangements
                    .insert(arrangement.id(), (arrangement, Position(1)));
            }
        }
        self.publish(Vec::new(), Some(self.catalog.clone()), 1)
    }

    /// Deletes one shape, or with `None` gives the table a new schema version.
    pub fn delete_shape(&mut self, table: TableId, query: Option<u64>) -> Vec<Batch> {
        let position = Position(self.position.0 + 1);
        let table = Arc::make_mut(Arc::make_mut(&mut self.catalog).tables.get_mut(&table).unwrap());
        match query {
            Some(query) => drop(table.deleted_shapes.insert(query, position)),
            None => table.schema_version = position,
        }
        self.publish(Vec::new(), Some(self.catalog.clone()), 1)
    }

    pub fn publish(
        &mut self,
        changes: Vec<Change>,
        catalog: Option<Arc<Catalog>>,
        part: usize,
    ) -> Vec<Batch> {
        let mut from = Mark::whole(self.position);
        // Both neighbouring positions and gaps occur.
        let position = Position(self.position.0 + 1 + changes.len() as u64 % 2);
        self.position = position;
        for change in changes.iter().filter(|_| !self.forgetful) {
            self.log.push((position, change.clone()));
            for (arrangement, _) in self.catalog.arrangements.values() {
                file(&mut self.groups, arrangement, &(position, change.clone()));
            }
        }
        let parts: Vec<&[Change]> =
            if changes.is_empty() { vec![&[]] } else { changes.chunks(part).collect() };
        let batch = |(done, changes): (usize, &&[Change])| {
            let to = if done == parts.len() {
                Mark::whole(position)
            } else {
                Mark { position, changes: (done * part) as u32 }
            };
            let (xid, catalog, changes) = (position.0 as Xid, catalog.clone(), (*changes).into());
            let transactions = vec![Transaction { position, xid, committed_at: 0, catalog, changes }];
            Batch { epoch: self.epoch, from: std::mem::replace(&mut from, to), to, transactions }
        };
        (1..).zip(&parts).map(batch).collect()
    }

    /// Answers as the store would.
    pub fn read(&self, groups: &[Group], want: Want, after: Option<&Cursor>, limit_bytes: usize) -> Page {
        self.read_columns((groups, None), want, after, limit_bytes)
    }

    pub fn read_columns(
        &self,
        (groups, columns): (&[Group], Option<&[Slot]>),
        want: Want,
        after: Option<&Cursor>,
        limit_bytes: usize,
    ) -> Page {
        assert!(groups.is_sorted_by(|a, b| a < b) && !groups.iter().any(|group| group.key.has_null()));
        let mut all = BTreeMap::new();
        for (index, group) in (0..).zip(groups) {
            for (position, primary_key, old, new) in self.items(group, &want) {
                let xid = if matches!(want, Want::Changes { .. }) { position.0 as Xid } else { 0 };
                let cursor = Cursor { position, group: group.clone(), primary_key };
                let narrow = |row: Row| columns.map(|columns| row.keep(columns)).unwrap_or(row);
                let [old, new] = [old, new].map(|row| row.map(narrow));
                all.insert(cursor, Item { position, group: index, xid, old, new });
            }
        }
        if let Want::Ordered { range, .. } = &want {
            let mut page =
                sv_fixtures::ordered::page(all.into_values().collect(), groups, range, limit_bytes);
            if self.cuts_copies {
                sv_fixtures::ordered::cut_copies(&mut page, groups);
            }
            return page;
        }
        let (mut page, mut bytes) = (Page::default(), 0);
        for (cursor, item) in all.into_iter().filter(|(cursor, _)| Some(cursor) > after) {
            bytes += item.old.iter().chain(&item.new).map(|row| row.encoded().len()).sum::<usize>();
            page.items.push(item);
            if bytes > limit_bytes {
                page.more = Some(cursor);
                break;
            }
        }
        page
    }

    /// The least directory that the store may give: the groups that had a row from one position to another.
    #[allow(dead_code, reason = "the serve role's tests do not use it")]
    pub fn directory(&self, arrangement: ArrangementId, since: Position, through: Position) -> Directory {
        let had_rows = |(group, history): &(&Group, &Vec<Logged>)| {
            let has_changed = history.iter().any(|(at, _)| since < *at && *at <= through);
            has_changed || !self.items(group, &Want::Rows { at: since }).is_empty()
        };
        let groups = self.groups.iter().filter(|(group, _)| group.arrangement == arrangement);
        let hashes = Vec::from_iter(groups.filter(had_rows).map(|(it, _)| KeyFilter::hash(it.key.encoded())));
        let mut keys = KeyFilter::for_keys(hashes.len());
        hashes.into_iter().for_each(|hash| keys.insert(hash));
        Directory { since, keys }
    }

    fn items(&self, group: &Group, want: &Want) -> Vec<(Position, Key, Option<Row>, Option<Row>)> {
        let arrangement = &self.catalog.arrangements[&group.arrangement].0;
        let key = |change: &Change| {
            self.catalog.tables[&change.table].primary_key_of(change.rows().next().unwrap())
        };
        let (history, (after, at)) = (self.groups.get(group).into_iter().flatten(), want.span());
        if let Want::Changes { .. } = want {
            let within = history.filter(|(position, _)| after < *position && *position <= at);
            return within
                .map(|(position, it)| (*position, key(it), it.old.clone(), it.new.clone()))
                .collect();
        }
        let last: BTreeMap<Key, &Change> =
            history.filter(|(position, _)| *position <= at).map(|(_, it)| (key(it), it)).collect();
        let is_in_group =
            |change: &Change| change.new.as_ref().is_some_and(|row| arrangement.by.has_key(row, &group.key));
        last.into_iter()
            .filter(|(_, it)| is_in_group(it))
            .map(|(key, it)| (at, key, None, it.new.clone()))
            .collect()
    }
}

/// Adds the next batch to this one if it can, as ingest does when it is busy. Otherwise it gives it back.
pub fn append(batch: &mut Batch, next: Batch) -> Option<Batch> {
    if !batch.to.is_whole() {
        return Some(next);
    }
    batch.to = next.to;
    batch.transactions.extend(next.transactions);
    None
}

fn file(groups: &mut HashMap<Group, Vec<Logged>>, arrangement: &Arrangement, logged: &Logged) {
    let rows = logged.1.rows().filter(|_| logged.1.table == arrangement.table);
    let mut keys: Vec<Key> = rows.flat_map(|row| arrangement.by.keys(row)).collect();
    keys.sort();
    keys.dedup();
    for key in keys {
        groups.entry(Group { arrangement: arrangement.id(), key }).or_default().push(logged.clone());
    }
}
