//! Windows over a text that has too many runs to be ordered, and so comes first in every page.

use std::sync::Arc;

use sv_engine::{Effect, Input, Limits, ReadRequest};
use sv_fixtures::ordered::{collate, many_runs, slow_over_runs};
use sv_model::collation::CollationId;
use sv_model::{Change, Collation, Row, TableId};
use sv_query::{CollationChoice, Collations, KnownCollation, Query};

use crate::database::{Database, shape};
use crate::node::{LIMITS, Node};
use crate::stories::TABLES;

/// How many rows a first sync gets, of tasks with these texts. It is `None` if it fails or is refused.
fn count(texts: &[&str], filter: &str) -> Option<usize> {
    let (mut database, collation) = (Database::new(&TABLES), Collation::libc("en_US.UTF-8"));
    let tasks = Arc::make_mut(Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(0)).unwrap());
    let column = &mut tasks.columns[2];
    (column.ty.name, column.ty.oid, column.collation) = ("text".into(), 25, collation.clone());
    let mut node = Node::new(database, Limits { page_bytes: 1, ..LIMITS });
    node.arrange("tasks", "project = 1");
    let rows = (0..)
        .zip(texts)
        .map(|(id, text)| Row::new([&format!("{id}"), "1", text].map(|it| Some(it.as_bytes()))));
    let changes = rows.map(|row| Change { table: TableId(0), old: None, new: Some(row) }).collect();
    node.log.extend(node.database.publish(changes, None, usize::MAX));
    node.follow_all();

    let choice = CollationChoice::Source(CollationId::Oid(collation.oid));
    let known = [(choice, KnownCollation { collation, order: Ok(slow_over_runs()) })];
    let (collations, catalog) = (Collations::new(Arc::new(known.into())), node.database.catalog.clone());
    let query = Query::parse(&shape("tasks", filter)).unwrap();
    let (plan, params) = query.plan(&catalog, &collations).unwrap();
    node.step(Input::Subscribe { query: query.hash(), plan: plan.into(), params });
    let Some(Effect::Subscribed { subscription, .. }) = node.effects.pop() else { unreachable!() };

    let (at, mut after, mut count) = (node.engine.mark().frontier(), None, 0);
    loop {
        let request = node.new_request();
        node.step(Input::FirstSync { request, subscription, at, after });
        node.work_until_idle();
        while !node.reads.is_empty() {
            let (read, request) = node.reads.remove(0);
            let ReadRequest { groups, mut want, after, limit_bytes, .. } = request;
            collate(&mut want, &slow_over_runs());
            let page = node.database.read(&groups, want, after.as_ref(), limit_bytes);
            node.step(Input::Page { read, page });
            node.work_until_idle();
        }
        let synced =
            |effect| if let Effect::Synced { rows, more, .. } = effect { Some((rows, more)) } else { None };
        let (rows, more) = node.effects.drain(..).find_map(synced)?;
        (count, after) = (count + rows.len(), more);
        if after.is_none() {
            return Some(count);
        }
    }
}

/// `read` is given a filter that admits either all the tasks, or all but the second.
fn check(read: impl Fn(&[&str], &str) -> Option<usize>) {
    let costly = many_runs();
    for filter in ["id >= 0", "assignee >= 'a'"] {
        assert_eq!(read(&["a", "b", "c", "d"], filter), Some(4), "{filter}");
        let count = read(&["a", &costly, "c", "d"], filter);
        assert!(count.is_none_or(|it| it == 4), "a row was skipped: {filter}");
    }
    assert_eq!(read(&["a", &costly, "c", "d"], "id <> 1"), Some(3));
}

#[test]
fn a_window_skips_no_row() {
    check(|texts, filter| count(texts, &format!("project = 1 AND {filter} ORDER BY assignee LIMIT 10")));
}
