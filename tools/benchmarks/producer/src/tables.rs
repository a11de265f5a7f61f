//! Kestrel's four tables, as Postgres would describe them and print their rows.

use kestrel::model::state::{By, Link, State};
use kestrel::model::task::{COLUMNS, DETAILS, Task};
use kestrel::model::world::World;
use sv_model::{Collation, Column, Position, Row, Table, TableId, TableName, Type, TypeKind};

const NAMES: [&str; 4] = ["tasks", "projects", "team_projects", "team_members"];

/// A row of any of the four tables.
#[derive(Clone, Copy)]
pub enum Record {
    Task(Task),
    Project { id: u32, archived: bool },
    Shared { team: u32, project: u32 },
    Member { team: u32, user: u32 },
}

impl Record {
    /// The row that says whether a link holds, if there is one.
    pub fn of(link: Link, holds: bool) -> Option<Record> {
        match link {
            Link::Archived { project } => Some(Record::Project { id: project, archived: holds }),
            Link::Shared { team, project } => holds.then_some(Record::Shared { team, project }),
            Link::Member { team, user } => holds.then_some(Record::Member { team, user }),
        }
    }

    /// The id of the row's table, which is its index in [`NAMES`].
    pub fn table(self) -> TableId {
        TableId(match self {
            Record::Task(_) => 0,
            Record::Project { .. } => 1,
            Record::Shared { .. } => 2,
            Record::Member { .. } => 3,
        })
    }

    pub fn row(self, world: &World) -> Row {
        let text = |number: u32| number.to_string().into_bytes();
        let mut cells = Vec::with_capacity(COLUMNS.len());
        match self {
            Record::Task(task) => task.print(|_, cell| cells.push(cell.to_vec())),
            Record::Project { id, archived } => {
                cells.extend([
                    text(id),
                    text(world.organisation(id)),
                    vec![if archived { b't' } else { b'f' }],
                ]);
            }
            Record::Shared { team, project: other } | Record::Member { team, user: other } => {
                cells.extend([text(team), text(other)]);
            }
        }
        Row::new(cells.iter().map(|cell| Some(&cell[..])))
    }
}

/// The rows with a value in a column, which must be one that [`describe`] calls indexed.
pub fn look_up(state: &State, table: &str, column: &str, key: u32) -> Vec<Record> {
    let world = state.world;
    let tasks = |by| state.tasks(by, key).into_iter().map(Record::Task).collect();
    let project = |id| Record::Project { id, archived: state.holds(Link::Archived { project: id }) };
    let each = |values: &[u32], record: &dyn Fn(u32) -> Record| values.iter().copied().map(record).collect();
    match (table, column) {
        ("tasks", "id") => state.task(key).into_iter().map(Record::Task).collect(),
        ("tasks", "project_id") => tasks(By::Project),
        ("tasks", "assignee_id") => tasks(By::Assignee),
        ("tasks", _) => tasks(By::Label),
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

pub fn describe(world: &World, name: &TableName) -> Option<Table> {
    let id = NAMES.iter().position(|known| name.schema == "public" && *known == name.name)?;
    let (columns, primary_key): (&[&str], _) = match id {
        0 => (&COLUMNS[..DETAILS], vec![0]),
        1 => (&["id", "org_id", "archived"], vec![0]),
        2 => (&["team_id", "project_id"], vec![0, 1]),
        _ => (&["team_id", "user_id"], vec![0, 1]),
    };
    let teams = world.owner(world.projects.cold.end - 1);
    let column = |(slot, name): (u16, &&str)| {
        let (type_name, oid, distinct) = match *name {
            "id" if id == 0 => ("int8", 20, world.task_count()),
            "id" | "project_id" => ("int4", 23, world.project_count()),
            "assignee_id" | "user_id" => ("int4", 23, world.users.cold.end),
            "label_id" => ("int4", 23, world.labels),
            "team_id" => ("int4", 23, teams),
            "org_id" => ("int4", 23, teams / 20 + 2),
            "title" => ("text", 25, world.task_count()),
            "status" => ("text", 25, 4),
            "priority" => ("int2", 21, 4),
            "archived" => ("bool", 16, 2),
            _ => ("timestamptz", 1184, world.task_count()),
        };
        Column {
            slot,
            name: name.to_string(),
            ty: Type {
                name: type_name.into(),
                qualifier: None,
                oid,
                kind: TypeKind::Builtin,
                dimensions: 0,
                modifier: -1,
            },
            not_null: true,
            collation: Collation::libc("C"),
            schema_version: Position(0),
            altered_at: Position::default(),
            hints: Default::default(),
            revisions: Vec::new(),
            unavailable: None,
            is_omitted: false,
            indexed: name.ends_with("id"),
            distinct: Some(distinct.into()),
            unknown: Default::default(),
        }
    };
    Some(Table {
        id: TableId(id as u32),
        name: name.clone(),
        schema_version: Position(0),
        columns: (0..).zip(columns).map(column).collect(),
        primary_key,
        deleted_shapes: Default::default(),
        name_changes: Default::default(),
        row_security: false,
        unknown: Default::default(),
    })
}
