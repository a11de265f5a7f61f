use std::sync::Arc;

use sv_model::*;
use sv_ports::{CatalogEvent, Ingest, Rewritten, SourceEvent};

use crate::database::*;
use crate::world::*;

/// What starts again at a transaction, given a table that is arranged by each of its three columns.
async fn restarts_of(table: Table, events: Vec<SourceEvent>) -> Vec<String> {
    let (world, _leader, reader) = World::running(config()).await;
    let setup = [
        CatalogEvent::Left(TASKS),
        CatalogEvent::Joined(table),
        CatalogEvent::Arranged(vec![by(&[0]), by(&[1]), by(&[2])]),
    ];
    world.database.commit(setup.map(SourceEvent::CatalogEvent));
    let at = world.database.commit(events);
    let Some(catalog) = reader.transaction(at).await.catalog else { return vec!["unchanged".into()] };
    let Some(table) = catalog.tables.get(&TASKS) else {
        assert!(catalog.arrangements.is_empty());
        return vec!["gone".into()];
    };
    if table.schema_version == at {
        assert!(catalog.arrangements.values().all(|(_, start)| *start == at));
        return vec!["table".into()];
    }
    let mut restarts: Vec<_> =
        table.columns.iter().filter(|it| it.schema_version == at).map(|it| it.name.clone()).collect();
    for slot in 0..3 {
        match catalog.arrangements.get(&by(&[slot]).id()) {
            None => restarts.push(format!("by c{slot} ended")),
            Some((_, start)) if *start == at => restarts.push(format!("by c{slot}")),
            Some(_) => {}
        }
    }
    restarts
}

async fn restarts(catalog_event: CatalogEvent) -> Vec<String> {
    restarts_of(tasks(), vec![SourceEvent::CatalogEvent(catalog_event)]).await
}

fn altered(rewritten: &[Slot], migrate: impl FnOnce(&mut Table)) -> CatalogEvent {
    let mut table = tasks();
    migrate(&mut table);
    CatalogEvent::Altered(table, Rewritten::Columns(rewritten.into()))
}

#[tokio::test(start_paused = true)]
async fn repeated_and_irrelevant_catalog_events_change_nothing() {
    let other = Table { id: TableId(2), name: name("other"), ..tasks() };
    for catalog_event in [
        CatalogEvent::Joined(tasks()),
        CatalogEvent::Arranged(vec![by(&[1]), by(&[7]), Arrangement { table: other.id, ..by(&[1]) }]),
        CatalogEvent::Left(other.id),
        CatalogEvent::Truncated(other.id),
        CatalogEvent::Altered(other, Rewritten::Everything),
        altered(&[], |table| (table.columns[1].indexed, table.columns[1].distinct) = (true, Some(9))),
    ] {
        assert_eq!(restarts(catalog_event).await, ["unchanged"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_harmless_migration_restarts_nothing() {
    for migrate in [
        (|table| table.columns.push(column(3))) as fn(&mut Table),
        |table| table.columns[1].name = "renamed".into(),
        |table| table.columns[1].not_null = true,
        |table| table.columns[1].ty.modifier = 50,
    ] {
        assert_eq!(restarts(altered(&[], migrate)).await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_column_restarts_alone_with_its_arrangements() {
    assert_eq!(restarts(altered(&[1], |_| {})).await, ["c1", "by c1"]);
    assert_eq!(restarts(altered(&[3], |table| table.columns.push(column(3)))).await, ["c3"]);
    assert_eq!(restarts(altered(&[], |table| table.columns[1].ty.oid = 23)).await, ["c1", "by c1"]);
    assert_eq!(
        restarts(altered(&[], |it| it.columns[2].collation.order = "de".into())).await,
        ["c2", "by c2"]
    );
    assert_eq!(restarts(altered(&[], |table| _ = table.columns.pop())).await, ["by c2 ended"]);
    let mut strict = tasks();
    strict.columns[1].not_null = true;
    assert_eq!(
        restarts_of(strict, vec![SourceEvent::CatalogEvent(altered(&[], |_| {}))]).await,
        ["c1", "by c1"]
    );
}

#[tokio::test(start_paused = true)]
async fn an_enum_may_gain_labels_but_not_lose_them() {
    let labelled = |labels: &[&str]| {
        let mut table = tasks();
        table.columns[1].ty.kind = TypeKind::Enum(labels.iter().map(|label| label.to_string()).collect());
        table
    };
    let to = |labels| vec![SourceEvent::CatalogEvent(altered(&[], |table| *table = labelled(labels)))];
    assert_eq!(restarts_of(labelled(&["a", "c"]), to(&["a", "b", "c"])).await, [""; 0]);
    assert_eq!(restarts_of(labelled(&["a", "c"]), to(&["a", "b"])).await, ["c1", "by c1"]);
    assert_eq!(restarts_of(labelled(&["a", "c"]), to(&["c", "a"])).await, ["c1", "by c1"]);
}

#[tokio::test(start_paused = true)]
async fn the_table_restarts_when_its_rows_lose_their_identity() {
    for catalog_event in [
        CatalogEvent::Truncated(TASKS),
        CatalogEvent::ShapeDeleted(TASKS, None),
        CatalogEvent::Altered(tasks(), Rewritten::Everything),
        altered(&[0], |_| {}),
        altered(&[], |table| table.primary_key = vec![0, 1]),
        altered(&[], |table| table.name = name("renamed")),
    ] {
        assert_eq!(restarts(catalog_event).await, ["table"]);
    }
    let rewrite = || SourceEvent::CatalogEvent(altered(&[1], |_| {}));
    assert_eq!(restarts_of(tasks(), vec![write("", "1 a"), rewrite()]).await, ["c1", "by c1"]);
    assert_eq!(restarts_of(tasks(), vec![rewrite(), write("", "1 a")]).await, ["c1", "by c1"]);
}

#[tokio::test(start_paused = true)]
async fn a_write_from_before_a_migration_restarts_the_column_again_but_those_that_overlap_it_do_not() {
    let (world, _leader, reader) = World::running(config()).await;
    let written_at = |position| [SourceEvent::Change(change("1 a x", "1 b y"), position)];
    let versions =
        || reader.seen().catalog.tables[&TASKS].columns.iter().map(|it| it.schema_version).collect();
    let joined = reader.seen().catalog.tables[&TASKS].schema_version;
    let migrated = world.database.commit([SourceEvent::CatalogEvent(altered(&[2], |_| {}))]);
    world
        .database
        .commit([SourceEvent::CatalogEvent(altered(&[], |table| table.columns[2].not_null = true))]);

    let late = world.database.commit(written_at(migrated.before()));
    assert_eq!(reader.transaction(late).await.changes[..], [change("1 a", "1 b")]);
    let overlapping = world.database.commit(written_at(late.before()));
    assert_eq!(reader.transaction(overlapping).await.changes[..], [change("1 a x", "1 b y")]);
    assert_eq!(versions(), vec![joined, joined, late]);

    // If the column is in the primary key, the rows cannot even be told apart.
    let migrated = world.database.commit([SourceEvent::CatalogEvent(altered(&[0], |_| {}))]);
    let late = world.database.commit(written_at(migrated.before()));
    assert_eq!(reader.transaction(late).await.changes[..], []);
    reader.transaction(world.database.commit(written_at(late.before()))).await;
    let versions: Vec<_> = versions();
    assert_eq!(versions, [late; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_table_goes_when_it_leaves_or_another_takes_its_name() {
    assert_eq!(restarts(CatalogEvent::Left(TASKS)).await, ["gone"]);
    assert_eq!(restarts(CatalogEvent::Joined(Table { id: TableId(2), ..tasks() })).await, ["gone"]);
}

#[tokio::test(start_paused = true)]
async fn deleted_shapes_are_bounded_by_restarting_the_table() {
    let (world, leader, reader) = World::running(config()).await;
    let table = || Arc::clone(&reader.seen().catalog.tables[&TASKS]);
    let joined = table().schema_version;
    let position = leader.delete_shape(TASKS, Some(0)).await.unwrap();
    reader.reach(position).await;
    assert_eq!((table().schema_version, table().deleted_shapes[&0]), (joined, position));
    assert!(leader.delete_shape(TASKS, Some(0)).await.unwrap() > position);

    let delete = |query| SourceEvent::CatalogEvent(CatalogEvent::ShapeDeleted(TASKS, Some(query)));
    let position = world.database.commit((1..=1024).map(delete));
    reader.reach(position).await;
    assert_eq!((table().schema_version, table().deleted_shapes.len()), (position, 0));
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_finds_the_list_full_deletes_every_shape_and_keeps_the_table() {
    let (world, leader, reader) = World::running(config()).await;
    let table = || Arc::clone(&reader.seen().catalog.tables[&TASKS]);
    let joined = table().schema_version;
    let delete = |query| SourceEvent::CatalogEvent(CatalogEvent::ShapeDeleted(TASKS, Some(query)));
    reader.reach(world.database.commit((1..=1024).map(delete))).await;
    for query in [Some(0), None] {
        let position = leader.delete_shape(TASKS, query).await.unwrap();
        reader.reach(position).await;
        assert_eq!((table().schema_version, table().deleted_shapes.len()), (joined, 1));
        assert_eq!([0, 7, 5000].map(|query| table().deleted_at(query)), [position; 3]);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a shape that nobody deleted must refetch")]
async fn known_issue_a_deletion_that_finds_the_list_full_spares_the_other_shapes() {
    let (world, leader, reader) = World::running(config()).await;
    let deleted_at = |query| reader.seen().catalog.tables[&TASKS].deleted_at(query);
    let delete = |query| SourceEvent::CatalogEvent(CatalogEvent::ShapeDeleted(TASKS, Some(query)));
    reader.reach(world.database.commit((1..=1024).map(delete))).await;
    let before = deleted_at(5000);
    reader.reach(leader.delete_shape(TASKS, Some(0)).await.unwrap()).await;
    assert_eq!(deleted_at(5000), before, "a shape that nobody deleted must refetch");
}

#[tokio::test(start_paused = true)]
async fn deletions_that_race_for_the_last_places_keep_the_table() {
    let (world, leader, reader) = World::running(config()).await;
    let table = || Arc::clone(&reader.seen().catalog.tables[&TASKS]);
    let joined = table().schema_version;
    let delete = |query| SourceEvent::CatalogEvent(CatalogEvent::ShapeDeleted(TASKS, Some(query)));
    reader.reach(world.database.commit((1..=1020).map(delete))).await;
    let racing = (2000..2020).map(|query| leader.delete_shape(TASKS, Some(query)));
    futures::future::try_join_all(racing).await.unwrap();
    reader.reach(world.database.commit([write("", "1 a")])).await;
    assert_eq!(table().schema_version, joined);
    assert!((2000..2020).all(|query| table().deleted_at(query) > joined));
}

#[tokio::test(start_paused = true)]
async fn a_shape_that_a_full_list_has_is_deleted_again_by_itself() {
    let (world, leader, reader) = World::running(config()).await;
    let delete = |query| SourceEvent::CatalogEvent(CatalogEvent::ShapeDeleted(TASKS, Some(query)));
    let filled = world.database.commit((1..=1024).map(delete));
    reader.reach(filled).await;
    let position = leader.delete_shape(TASKS, Some(7)).await.unwrap();
    reader.reach(position).await;
    let deleted_at = [7, 8].map(|query| reader.seen().catalog.tables[&TASKS].deleted_at(query));
    assert_eq!(deleted_at, [position, filled]);
}
