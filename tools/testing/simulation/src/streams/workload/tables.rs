//! Three tables with the same columns, and what is done to them.

use std::collections::BTreeMap;

use super::Dice;

/// Each value as Postgres prints it, by the column's place.
pub type Row = Vec<Option<String>>;

/// There is a type for each kind of key by which the engine finds rows.
pub const COLUMNS: [(&str, &str); 10] = [
    ("id", "int8"),
    ("part", "text"),
    ("a", "int4"),
    ("b", "int4"),
    ("c", "int8"),
    ("n", "numeric"),
    ("s", "text"),
    ("tags", "int4[]"),
    ("doc", "jsonb"),
    ("done", "bool"),
];
/// Some workloads have this column after those.
pub const AT: (&str, &str) = ("at", "timestamptz");
const ID: usize = 0;
const PART: usize = 1;
const A: usize = 2;
const N: usize = 5;

#[derive(Clone, Debug)]
pub struct Table {
    pub number: usize,
    pub columns: Vec<Column>,
    pub primary_key: Vec<usize>,
    pub rows: BTreeMap<usize, Row>,
}

/// The planner's choice of access paths, and so the order of a stream, depends on the last two.
#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub ty: &'static str,
    pub is_indexed: bool,
    pub distinct: u32,
}

#[derive(Clone, Debug)]
pub struct Change {
    pub table: usize,
    pub old: Option<Row>,
    pub new: Option<Row>,
}

#[derive(Clone, Copy, Debug)]
pub enum Migration {
    Truncate,
    DeleteShapes,
    RewriteTable,
    RewriteColumn(usize),
    /// It adds a column, or changes nothing that a client sees.
    Alter,
}

pub struct Tables {
    pub all: Vec<Table>,
    /// The integers in the columns that are joined are below this.
    pub domain: usize,
    /// Each table's ids are below its size.
    sizes: [usize; 3],
    /// One value in this many is NULL. One NULL empties a `NOT IN`, so some workloads have hardly any.
    nulls: usize,
    is_crowded: bool,
    /// If the tables have [`AT`], its values are up to a hundred times so many seconds after 1970.
    time_unit: Option<usize>,
    changes: Vec<Change>,
}

impl Tables {
    pub fn new(dice: &mut Dice, is_crowded: bool) -> Tables {
        let sizes = [dice.pick(&[8, 30, 100, 250]), dice.pick(&[4, 12, 30]), dice.pick(&[6, 20, 60])];
        let (domain, nulls) = (dice.pick(&[3, 5, 5, 9, 20]), dice.pick(&[5, 12, 200]));
        let (sizes, domain) = if is_crowded { ([300, 16, 2], 2) } else { (sizes, domain) };
        let mut table = |number| {
            let mut column = |(name, ty): (&str, _)| {
                let (is_indexed, distinct) = (!dice.one_in(4), dice.pick(&[3, 50, 50, 1000]));
                Column { name: name.into(), ty, is_indexed, distinct }
            };
            let primary_key = if number == 2 { vec![PART, ID] } else { vec![ID] };
            Table { number, columns: COLUMNS.map(&mut column).into(), primary_key, rows: BTreeMap::new() }
        };
        let mut tables = Tables {
            all: [0, 1, 2].map(&mut table).into(),
            domain,
            sizes,
            nulls,
            is_crowded,
            time_unit: None,
            changes: vec![],
        };
        (0..3).for_each(|table| tables.fill(dice, table));
        tables.changes.clear();
        tables
    }

    pub fn add_times(&mut self, dice: &mut Dice, unit: usize) {
        self.time_unit = Some(unit);
        let mut all = std::mem::take(&mut self.all);
        for table in &mut all {
            table.columns.push(Column { name: AT.0.into(), ty: AT.1, is_indexed: false, distinct: 1000 });
            table.rows.values_mut().for_each(|row| row.push(self.value(dice, COLUMNS.len())));
        }
        self.all = all;
    }

    fn value(&self, dice: &mut Dice, column: usize) -> Option<String> {
        let [x, y] = [(); 2].map(|()| dice.below(self.domain));
        let value = match COLUMNS.get(column).map_or("added", |it| it.0) {
            "part" => return Some(dice.pick(&["p", "q", "é"]).into()),
            "n" => format!("{}{}", dice.below(200), dice.pick(&["", ".0", ".50"])),
            "s" => format!("{}{x}{}", dice.pick(&["k", "k", "K"]), dice.pick(&["", "", "z", " \"ü\"\n"])),
            "tags" => [format!("{{{x},{y}}}"), format!("{{{x}}}"), "{}".into()][dice.below(3)].clone(),
            "doc" => format!(r#"{{"o": {x}, "k{y}": [true]}}"#),
            "done" => dice.pick(&["t", "f", "f"]).into(),
            _ if let Some(unit) = self.time_unit.filter(|_| column == COLUMNS.len()) => {
                let seconds = unit * dice.below(100);
                let (hours, minutes, fraction) =
                    (seconds / 3600, seconds / 60 % 60, dice.pick(&["", "", ".5"]));
                format!("1970-01-01 {hours:02}:{minutes:02}:{:02}{fraction}+00", seconds % 60)
            }
            _ => x.to_string(),
        };
        Some(value).filter(|_| !dice.one_in(self.nulls))
    }

    fn insert(&mut self, dice: &mut Dice, table: usize, id: usize) {
        let rest = (1..self.all[table].columns.len()).map(|column| self.value(dice, column));
        self.write(table, None, Some((id, [Some(id.to_string())].into_iter().chain(rest).collect())));
    }

    /// Inserts most of the rows that the table lacks.
    fn fill(&mut self, dice: &mut Dice, table: usize) {
        for id in 0..self.sizes[table] {
            if !self.all[table].rows.contains_key(&id) && !dice.one_in(4) {
                self.insert(dice, table, id);
            }
        }
    }

    fn write(&mut self, table: usize, old: Option<usize>, new: Option<(usize, Row)>) {
        let rows = &mut self.all[table].rows;
        let old = old.and_then(|id| rows.remove(&id));
        rows.extend(new.clone());
        self.changes.push(Change { table, old, new: new.map(|(_, row)| row) });
    }

    fn set(&mut self, table: usize, id: usize, column: usize, value: Option<String>) {
        let mut row = self.all[table].rows[&id].clone();
        row[column] = value;
        self.write(table, Some(id), Some((id, row)));
    }

    fn rename(&mut self, table: usize, id: usize, to: usize) {
        let mut row = self.all[table].rows[&id].clone();
        row[ID] = Some(to.to_string());
        self.write(table, Some(id), Some((to, row)));
    }

    /// Most writes are to the columns that are joined and sorted by.
    fn column(&self, dice: &mut Dice, table: usize) -> usize {
        if dice.one_in(3) { 1 + dice.below(self.all[table].columns.len() - 1) } else { A + dice.below(4) }
    }

    /// It may write a row many times, and change primary keys or swap them.
    pub fn transaction(&mut self, dice: &mut Dice) -> Vec<Change> {
        if self.is_crowded && !dice.one_in(4) {
            self.reorder(dice);
            return std::mem::take(&mut self.changes);
        }
        for _ in 0..dice.pick(&[1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 8, 8, 40]) {
            let table = dice.below(3);
            if dice.one_in(60) { self.write_many(dice, table) } else { self.write_one(dice, table) }
        }
        std::mem::take(&mut self.changes)
    }

    /// Sends a few tasks to any place in the order of `n`, or all of the first to its end.
    fn reorder(&mut self, dice: &mut Dice) {
        let place = |row: &Row| row[N].as_ref()?.split('.').next()?.parse::<usize>().ok();
        let mut tasks =
            Vec::from_iter(self.all[0].rows.iter().filter_map(|(id, row)| Some((place(row)?, *id))));
        tasks.sort_unstable();
        let (Some(&(first, _)), Some(&(last, _))) = (tasks.first(), tasks.last()) else {
            return self.fill(dice, 0);
        };
        if dice.one_in(6) {
            tasks.truncate(dice.pick(&[20, 70, 100, 140]));
            tasks
                .into_iter()
                .for_each(|(_, id)| self.set(0, id, N, Some((last + dice.below(100)).to_string())));
        } else {
            for _ in 0..=dice.below(4) {
                let (id, place) = (dice.pick(&tasks).1, first + dice.below(last - first + 1));
                self.set(0, id, N, Some(place.to_string()));
            }
        }
    }

    fn write_one(&mut self, dice: &mut Dice, table: usize) {
        let [id, other] = [(); 2].map(|()| dice.below(self.sizes[table]));
        let [exists, other_exists] = [id, other].map(|id| self.all[table].rows.contains_key(&id));
        match dice.below(8) {
            _ if !exists => self.insert(dice, table, id),
            0..2 => self.write(table, Some(id), None),
            2 if !other_exists => self.rename(table, id, other),
            2 if id != other => {
                let spare = self.sizes[table];
                [(id, spare), (other, id), (spare, other)]
                    .into_iter()
                    .for_each(|it| self.rename(table, it.0, it.1));
            }
            _ => {
                let column = self.column(dice, table);
                self.set(table, id, column, self.value(dice, column));
            }
        }
    }

    fn write_many(&mut self, dice: &mut Dice, table: usize) {
        let (group, is_all) = (self.value(dice, A), dice.one_in(3));
        let rows = self.all[table].rows.iter().filter(|(_, row)| is_all || row[A] == group);
        let (ids, column) = (Vec::from_iter(rows.map(|(id, _)| *id)), self.column(dice, table));
        let value = self.value(dice, column);
        match dice.below(5) {
            0 => ids.into_iter().for_each(|id| self.write(table, Some(id), None)),
            1 => ids.into_iter().for_each(|id| self.set(table, id, column, value.clone())),
            2 => ids.into_iter().for_each(|id| self.set(table, id, column, self.value(dice, column))),
            _ => self.fill(dice, table),
        }
    }

    /// Returns it with the table that it leaves.
    pub fn migrate(&mut self, dice: &mut Dice) -> (Migration, Table) {
        let number = dice.below(3);
        let (mut table, column) = (self.all[number].clone(), A + dice.below(COLUMNS.len() - A));
        let kinds = [Migration::Truncate, Migration::DeleteShapes, Migration::RewriteTable, Migration::Alter];
        let migration = if dice.one_in(3) { Migration::RewriteColumn(column) } else { dice.pick(&kinds) };
        match migration {
            Migration::Truncate => table.rows.clear(),
            Migration::RewriteTable | Migration::RewriteColumn(_) => {
                table.rows.values_mut().for_each(|row| row[column] = self.value(dice, column))
            }
            Migration::Alter if !dice.one_in(3) => {
                let name = format!("added{}", table.columns.len());
                table.columns.push(Column { name, ty: "int4", is_indexed: false, distinct: 3 });
                table.rows.values_mut().for_each(|row| row.push(None));
            }
            Migration::Alter | Migration::DeleteShapes => {}
        }
        self.all[number] = table.clone();
        (migration, table)
    }
}
