//! Windows and subsets whose pages come from stores of two builds, which may put a text with many runs in different places.

use std::sync::Arc;

use sv_engine::{Effect, Input, Limits, ReadRequest, SubsetRead};
use sv_fixtures::ordered::{collate, many_runs, slow_over_runs};
use sv_model::collation::CollationId;
use sv_model::{Change, Collation, Page, Row, TableId, Want};
use sv_query::{CollationChoice, Collations, KeyChoice, KnownCollation, Query, Subset};

use crate::database::{Database, shape};
use crate::node::{LIMITS, Node};
use crate::stories::TABLES;

/// The stores that answer the reads, one after another.
#[derive(Clone, Copy, Debug)]
struct Stores {
    /// A bit for each, which is set if it has an earlier build.
    are_earlier: u32,
    /// Whether that build adds up runs, as those from `c850b071` on do.
    adds_up_runs: bool,
}

impl Stores {
    fn all() -> impl Iterator<Item = Stores> {
        (0..32).flat_map(|are_earlier| [false, true].map(|adds_up_runs| Stores { are_earlier, adds_up_runs }))
    }

    /// Answers as the next store and the cluster would. It is `None` if one of them refuses.
    fn read(&mut self, database: &Database, request: &ReadRequest) -> Option<Page> {
        let read = |want| database.read(&request.groups, want, request.after.as_ref(), request.limit_bytes);
        let (mut want, is_from_earlier_build) = (request.want.clone(), self.are_earlier & 1 == 1);
        let Want::Ordered { at, range } = &request.want else { return Some(read(want)) };
        self.are_earlier >>= 1;
        collate(&mut want, &slow_over_runs(self.adds_up_runs || !is_from_earlier_build));
        let page = Page { is_from_earlier_build, ..read(want) };
        let all = database.read(&request.groups, Want::Rows { at: *at }, None, usize::MAX).items;
        let has_reserved_keys = all.iter().flat_map(|it| &it.new).any(|row| range.order.check(row).is_err());
        let is_refused = !is_from_earlier_build && range.is_cautious && has_reserved_keys;
        (!is_refused && range.can_take(&page)).then_some(page)
    }
}

/// How many rows a first sync gets, of tasks with these texts. It is `None` if it fails or is refused.
fn count(texts: &[&str], filter: &str, subset: Option<(&str, u64)>, mut stores: Stores) -> Option<usize> {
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
    let known = [(choice, KnownCollation { collation, order: Ok(slow_over_runs(true)) })];
    let (collations, catalog) = (Collations::new(Arc::new(known.into())), node.database.catalog.clone());
    let query = Query::parse(&shape("tasks", filter)).unwrap();
    let (plan, params) = query.plan(&catalog, &collations).unwrap();
    let subset = subset.map(|(filter, wanted)| {
        let subset = Subset {
            filter: Some(filter.into()),
            order_by: Some("assignee".into()),
            limit: Some(10),
            ..Subset::default()
        };
        SubsetRead { plan: subset.plan(&plan, KeyChoice::Any, &catalog, &collations).unwrap().into(), wanted }
    });
    node.step(Input::Subscribe { query: query.hash(), plan: plan.into(), params });
    let Some(Effect::Subscribed { subscription, .. }) = node.effects.pop() else { unreachable!() };

    let (at, mut after, mut count) = (node.engine.mark().frontier(), None, 0);
    loop {
        let request = node.new_request();
        node.step(Input::FirstSync { request, subscription, at, after, subset: subset.clone() });
        node.work_until_idle();
        while !node.reads.is_empty() {
            let (read, request) = node.reads.remove(0);
            node.step(Input::Page { read, page: stores.read(&node.database, &request)? });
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
fn check(read: impl Fn(&[&str], &str, Stores) -> Option<usize>) {
    let disputed = many_runs();
    for filter in ["id >= 0", "assignee >= 'a'"] {
        for stores in Stores::all() {
            assert_eq!(read(&["a", "b", "c", "d"], filter, stores), Some(4), "{filter} {stores:?}");
            let count = read(&["a", &disputed, "c", "d"], filter, stores);
            assert!(count.is_none_or(|it| it == 4), "a row was skipped: {filter} {stores:?}");
        }
    }
    for stores in Stores::all() {
        let count = read(&["a", &disputed, "c", "d"], "id <> 1", stores);
        assert!(count.is_none_or(|it| it == 3), "another row was skipped or repeated: {stores:?}");
    }
    let one_build = Stores { are_earlier: 0, adds_up_runs: true };
    assert_eq!(read(&["a", &disputed, "c", "d"], "id <> 1", one_build), Some(3));
}

#[test]
fn a_window_skips_no_row() {
    check(|texts, filter, stores| {
        count(texts, &format!("project = 1 AND {filter} ORDER BY assignee LIMIT 10"), None, stores)
    });
}

#[test]
fn nor_does_a_subset_in_one_page_or_in_many() {
    for wanted in [1, 10] {
        check(|texts, filter, stores| count(texts, "project = 1", Some((filter, wanted)), stores));
    }
}

#[test]
#[should_panic(expected = "it was refused")]
fn known_issue_a_disputed_text_holds_up_a_window_that_does_not_admit_it() {
    let (texts, stores) = (["a", &many_runs(), "c", "d"], Stores { are_earlier: 1, adds_up_runs: true });
    let count = count(&texts, "project = 1 AND id <> 1 ORDER BY assignee LIMIT 10", None, stores);
    assert_eq!(count.expect("it was refused"), 3);
}
