//! Kestrel's tables, as Postgres would describe them and print their rows.

use kestrel::model::filters::{ADMINS, ROWS, print_due};
use kestrel::model::state::Link;
use kestrel::model::task::{COLUMNS, DETAILS, Task};
use kestrel::model::world::World;
use kestrel::run::Load;
use sv_model::{Collation, Column, Hints, Position, Row, Table, TableId, TableName, Type, TypeKind};

const NAMES: [&str; 5] = ["tasks", "projects", "team_projects", "team_members", "admins"];

/// A row of any table.
#[derive(Clone, Copy)]
pub enum Record {
    Task(Task),
    Project { id: u32, archived: bool },
    Shared { team: u32, project: u32 },
    Member { team: u32, user: u32 },
    Admin(u32),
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
            Record::Admin(_) => 4,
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
            Record::Admin(user) => cells.push(text(user)),
        }
        Row::new(cells.iter().map(|cell| Some(&cell[..])))
    }
}

/// A column's type, the type's oid, and about how many values the column has.
fn type_and_values(world: &World, table: &str, column: &str) -> (&'static str, u32, u32) {
    let teams = world.owner(world.projects.cold.end - 1);
    match (table, column) {
        ("tasks", "id") => ("int8", 20, world.task_count()),
        ("tasks", "org_id") => ("int4", 23, 999),
        ("admins", _) => ("int4", 23, ADMINS.len() as u32),
        (_, "id" | "project_id") => ("int4", 23, world.project_count()),
        (_, "assignee_id" | "user_id") => ("int4", 23, world.users.cold.end),
        (_, "label_id") => ("int4", 23, world.labels),
        (_, "team_id") => ("int4", 23, teams),
        (_, "org_id") => ("int4", 23, teams / 20 + 2),
        (_, "title") => ("text", 25, world.task_count()),
        (_, "status") => ("text", 25, 4),
        (_, "priority") => ("int2", 21, 4),
        (_, "archived") => ("bool", 16, 2),
        (_, "watcher_ids") => ("int4", 23, world.task_count()),
        (_, "attributes") => ("jsonb", 3802, world.task_count() / ROWS),
        _ => ("timestamptz", 1184, world.task_count()),
    }
}

/// What the indexes that Kestrel makes in Postgres, and its statistics, would say about a column.
fn hints(Load { world, profile, .. }: &Load, table: &str, column: &str) -> Hints {
    let is_detail = table == "tasks" && COLUMNS[DETAILS..].contains(&column);
    let operators: &[&str] = match column {
        _ if is_detail && !profile.mix.filters => &[],
        "watcher_ids" => &["=", "@>"],
        "attributes" => &["?", "@>"],
        _ if is_detail || column.ends_with("id") => &["=", ">="],
        _ => &[],
    };
    Hints {
        operators: operators.iter().map(|operator| operator.to_string()).collect(),
        bounds: (column == "due_at").then(|| [0, world.active_task_count()].map(print_due)),
        ..Hints::default()
    }
}

pub fn describe(load @ Load { world, .. }: &Load, name: &TableName) -> Option<Table> {
    let id = NAMES.iter().position(|known| name.schema == "public" && *known == name.name)?;
    let (columns, primary_key): (&[&str], _) = match id {
        0 if world.has_details => (&COLUMNS, vec![0]),
        0 => (&COLUMNS[..DETAILS], vec![0]),
        1 => (&["id", "org_id", "archived"], vec![0]),
        2 => (&["team_id", "project_id"], vec![0, 1]),
        3 => (&["team_id", "user_id"], vec![0, 1]),
        _ => (&["user_id"], vec![0]),
    };
    let column = |(slot, name): (u16, &&str)| {
        let ((type_name, oid, distinct), hints) =
            (type_and_values(world, NAMES[id], name), hints(load, NAMES[id], name));
        Column {
            slot,
            name: name.to_string(),
            ty: Type {
                name: type_name.into(),
                qualifier: None,
                oid,
                kind: TypeKind::Builtin,
                dimensions: (*name == "watcher_ids").into(),
                modifier: -1,
            },
            not_null: true,
            collation: Collation::libc("C"),
            schema_version: Position(0),
            altered_at: Position::default(),
            appended_labels: 0,
            ranks: None,
            revisions: Vec::new(),
            unavailable: None,
            is_omitted: false,
            indexed: !hints.operators.is_empty(),
            hints,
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
