//! Finds the rows of the engine's keys, by the indexes that the computed database has.

use std::hash::BuildHasher;

use foldhash::HashSet;
use kestrel::model::filters::{ADMINS, step_of};
use kestrel::model::state::{By, Link, State};
use kestrel::model::task::parse_number;
use kestrel::source::SourceRead;
use sv_model::{Key, KeyForm, KeySpec, Table};

use crate::tables::Record;

/// A read by one index. It finds at least the rows of the keys, each once.
pub struct Lookup {
    /// What the `source` gate counts, as it would find it in Postgres's log.
    pub read: SourceRead,
    /// It is `None` for a scan of `admins`.
    column: Option<String>,
    values: HashSet<u32>,
}

impl Lookup {
    /// It is `None` if Postgres would have to scan a large table.
    pub fn new(table: &Table, by: &KeySpec, keys: &[Key]) -> Option<Lookup> {
        let columns = by.0.iter().map(|(slot, _)| table.column(*slot)).collect::<Option<Vec<_>>>()?;
        let mut read =
            SourceRead { at: 0, table: table.name.name.clone(), column: String::new(), keys: Vec::new() };
        if by.is_whole_table() {
            return (read.table == "admins").then(|| Lookup {
                read,
                column: None,
                values: HashSet::default(),
            });
        }
        // One organisation has half of the tasks, so the other column of that index is the one to go by.
        let is_useful = |name: &str| (read.table.as_str(), name) != ("tasks", "org_id");
        let place = columns.iter().position(|column| column.indexed && is_useful(&column.name))?;
        let (column, form) = (columns[place].name.clone(), &by.0[place].1);
        let cells = keys.iter().filter_map(|key| key.cells().nth(place)?);
        let values: HashSet<_> = cells.filter_map(|cell| values_of(form, cell)).flatten().collect();
        (read.column, read.keys) = if columns.len() == 1 && form.is_plain() {
            (column.clone(), values.iter().copied().collect())
        } else {
            let names = Vec::from_iter(columns.iter().map(|column| column.name.as_str())).join(", ");
            let hash = |key| foldhash::quality::FixedState::default().hash_one(key) as u32;
            (format!("({names})"), keys.iter().map(hash).collect())
        };
        Some(Lookup { read, column: Some(column), values })
    }

    pub fn records(&self, state: &State) -> Vec<Record> {
        let Some(column) = &self.column else { return ADMINS.map(Record::Admin).collect() };
        let mut records =
            Vec::from_iter(self.values.iter().flat_map(|it| look_up(state, &self.read.table, column, *it)));
        if column == "watcher_ids" {
            let mut ids = HashSet::default();
            records.retain(|record| matches!(record, Record::Task(task) if ids.insert(task.id)));
        }
        records
    }
}

/// The values of the computed database's index among which the rows of one part of a key are.
fn values_of(form: &KeyForm, cell: &[u8]) -> Option<std::ops::RangeInclusive<u32>> {
    let number = match form {
        KeyForm::Bucket(grid) => {
            let [low, high] = grid.bounds(str::from_utf8(cell).ok()?.parse().ok()?);
            return Some(step_of(low.as_bytes())?..=step_of(high.as_bytes())?);
        }
        KeyForm::JsonLeaves => cell.strip_prefix(br#"{"customer":"#)?.strip_suffix(b"}")?,
        _ => cell,
    };
    u32::try_from(parse_number(number)?).ok().map(|number| number..=number)
}

fn look_up(state: &State, table: &str, column: &str, key: u32) -> Vec<Record> {
    let world = state.world;
    let tasks = |by| state.tasks(by, key).into_iter().map(Record::Task).collect();
    let project = |id| Record::Project { id, archived: state.holds(Link::Archived { project: id }) };
    let each = |values: &[u32], record: &dyn Fn(u32) -> Record| values.iter().copied().map(record).collect();
    match (table, column) {
        ("tasks", "id") => state.task(key).into_iter().map(Record::Task).collect(),
        ("tasks", "project_id") => tasks(By::Project),
        ("tasks", "assignee_id") => tasks(By::Assignee),
        ("tasks", "due_at") => tasks(By::Due),
        ("tasks", "watcher_ids") => tasks(By::Watcher((key % 2) as u8)),
        ("tasks", "attributes") => tasks(By::Customer),
        ("tasks", _) => tasks(By::Label),
        ("admins", _) => ADMINS.contains(&key).then_some(Record::Admin(key)).into_iter().collect(),
        ("projects", "id") => (key < world.project_count()).then(|| project(key)).into_iter().collect(),
        ("projects", _) => {
            (0..world.project_count()).filter(|id| world.organisation(*id) == key).map(project).collect()
        }
        ("team_projects", "team_id") => {
            each(state.projects_of_team.get(key), &|project| Record::Shared { team: key, project })
        }
        ("team_projects", _) => {
            each(state.teams_of_project.get(key), &|team| Record::Shared { team, project: key })
        }
        (_, "team_id") => each(state.members_of_team.get(key), &|user| Record::Member { team: key, user }),
        _ => each(state.teams_of_user.get(key), &|team| Record::Member { team, user: key }),
    }
}

#[cfg(test)]
mod tests {
    use kestrel::model::profile::{Mix, Profile, Size};
    use kestrel::model::state::Index;
    use kestrel::run::Load;
    use sv_model::{Axis, Grid, TableName};

    use super::*;
    use crate::tables::describe;

    #[test]
    fn each_filter_of_the_rough_mix_finds_what_a_scan_would() {
        let mix = Mix { filters: true, ..Mix::default() };
        let load = Load::new(Profile { mix, rows: 1, ..Profile::of(Size::Smoke) }, 3);
        let (world, index) = (&load.world, Index::new(&load.world));
        let table = describe(&load, &TableName { schema: "public".into(), name: "tasks".into() }).unwrap();
        let rows =
            Vec::from_iter(world.tasks_in(0..world.project_count()).map(|it| Record::Task(it).row(world)));
        let grid = Grid::for_range(Axis::Timestamptz, [0.0, 1e8], None).unwrap().0;
        for by in [
            vec![(2, KeyForm::Verbatim), (8, KeyForm::Verbatim)],
            vec![(9, KeyForm::Bucket(grid))],
            vec![(10, KeyForm::Elements(Box::new(KeyForm::Verbatim)))],
            vec![(11, KeyForm::JsonLeaves)],
        ] {
            let by = KeySpec(by);
            let mut keys = Vec::from_iter(rows.iter().step_by(9_999).flat_map(|row| by.keys(row)));
            keys.retain(|key| !key.encoded().windows(4).any(|word| word == b"tier"));
            let is_wanted = |row: &&sv_model::Row| by.keys(row).iter().any(|key| keys.contains(key));
            let found = Lookup::new(&table, &by, &keys).unwrap().records(&State::new(world, &index));
            let found = Vec::from_iter(found.iter().map(|record| record.row(world)));
            let expected = rows.iter().filter(is_wanted).count();
            assert!(expected > keys.len() && found.len() < rows.len() / 4, "{by:?}");
            assert_eq!(found.iter().filter(is_wanted).count(), expected, "{by:?}");
        }
    }
}
