//! Catalogs for tests, written by hand.

use std::sync::Arc;

use sv_model::collation::CollationId;
use sv_model::{Catalog, Collation, Column, Position, Table, TableId, TableName, Type, TypeKind};
use sv_query::{
    CollationChoice, Collations, KnownCollation, KnownCollations, Params, Plan, Query, QueryError, Shape,
};

pub const MOODS: [&str; 4] = ["sad", "ok", "Happy", "a b"];

/// A libc collation that a column has of its own.
pub fn libc(locale: &str) -> Collation {
    Collation { oid: OTHER_OID, ..Collation::libc(locale) }
}

const OTHER_OID: u32 = 16_384;

/// What a node knows if the database's default sorts by code point, and it has no library for any other collation.
pub fn collations(catalog: &Catalog) -> KnownCollations {
    let columns = catalog.tables.values().flat_map(|table| &table.columns);
    let known = columns.map(|Column { collation, .. }| {
        let order = if collation.is_default() { Ok(Default::default()) } else { Err("no library".into()) };
        (
            CollationChoice::Source(CollationId::Oid(collation.oid)),
            KnownCollation { collation: collation.clone(), order },
        )
    });
    Arc::new(known.collect())
}

/// Each column is `name type`, and the first is the primary key.
pub fn table(id: u32, name: &str, columns: &[&str]) -> Table {
    let column = |(slot, text): (u16, &&str)| {
        let (name, ty) = text.split_once(' ').unwrap();
        let element = ty.trim_end_matches("[]");
        let kind = if element == "mood" {
            TypeKind::Enum(MOODS.map(String::from).into())
        } else {
            TypeKind::Builtin
        };
        Column {
            slot,
            name: name.into(),
            ty: Type {
                name: element.into(),
                qualifier: None,
                oid: 0,
                kind,
                dimensions: (element != ty).into(),
                modifier: -1,
            },
            not_null: false,
            collation: Collation::libc("C.UTF-8"),
            schema_version: Position(1),
            altered_at: Position::default(),
            appended_labels: 0,
            ranks: None,
            hints: Default::default(),
            revisions: Vec::new(),
            unavailable: None,
            is_omitted: false,
            indexed: false,
            distinct: None,
            unknown: Default::default(),
        }
    };
    Table {
        id: TableId(id),
        name: TableName { schema: "public".into(), name: name.into() },
        schema_version: Position(1),
        columns: (0..).zip(columns).map(column).collect(),
        primary_key: vec![0],
        deleted_shapes: Default::default(),
        name_changes: Default::default(),
        row_security: false,
        unknown: Default::default(),
    }
}

pub fn catalog(tables: impl IntoIterator<Item = Table>) -> Catalog {
    let tables = tables.into_iter().map(|table| (table.id, Arc::new(table))).collect();
    Catalog { tables, ..Catalog::default() }
}

pub fn kestrel() -> Catalog {
    let tasks = [
        "id int8",
        "project_id int8",
        "assignee_id int8",
        "label_id int4",
        "title text",
        "status text",
        "done bool",
        "mood mood",
        "place point",
    ];
    catalog([
        table(1, "tasks", &tasks),
        table(2, "projects", &["id int8", "org_id int4", "archived bool"]),
        table(3, "team_projects", &["id int8", "team_id int4", "project_id int8"]),
        table(4, "team_members", &["id int8", "team_id int4", "user_id int8"]),
    ])
}

/// The catalog after a change to one table.
pub fn altered(catalog: &Catalog, table: u32, change: impl FnOnce(&mut Table)) -> Catalog {
    let mut catalog = catalog.clone();
    change(Arc::make_mut(catalog.tables.get_mut(&TableId(table)).unwrap()));
    catalog
}

pub fn shape(table: &str, filter: &str, params: &[&str]) -> Shape {
    let params = (1..).zip(params).map(|(number, value)| (number, value.to_string())).collect();
    Shape { table: table.into(), filter: Some(filter.into()), params, ..Shape::default() }
}

pub fn plan(catalog: &Catalog, shape: &Shape) -> Result<(Plan, Params), QueryError> {
    Query::parse(shape)?.plan(catalog, &Collations::new(collations(catalog)))
}
