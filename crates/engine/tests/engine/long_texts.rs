//! Windows that are ordered by texts which differ only in case, so that a comparison reads them to their ends.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rand::prelude::*;
use sv_engine::{Effect, Input, Operation};
use sv_model::collation::CollationId;
use sv_model::value::{Collator, TextOrder};
use sv_model::{Change, Collation, Order, Row, SortColumn, SortType, TableId};
use sv_query::{CollationChoice, Collations, KnownCollation, Link, Query, Related, Shape};

use crate::database::{Database, shape};
use crate::node::{LIMITS, Node};
use crate::stories::TABLES;

/// Ignores case, and counts the bytes that it reads.
struct Caseless {
    read_bytes: Arc<AtomicUsize>,
    has_keys: bool,
}

impl Caseless {
    fn read(&self, text: &str) -> Vec<u8> {
        self.read_bytes.fetch_add(text.len(), Relaxed);
        text.to_ascii_lowercase().into()
    }
}

impl Collator for Caseless {
    fn compare(&self, a: &str, b: &str) -> Ordering {
        self.read(a).cmp(&self.read(b))
    }

    fn sort_key(&self, text: &str) -> Option<Vec<u8>> {
        self.has_keys.then(|| self.read(text))
    }

    fn is_slow(&self, character: char) -> bool {
        character == '!'
    }
}

/// A window of the first tasks of project 1, by their third column.
struct Window {
    node: Node,
    collations: Collations,
    read_bytes: Arc<AtomicUsize>,
    /// The most that the collator has read in one step of the engine, and its sum over all of them.
    most_in_a_step: usize,
    in_all_steps: usize,
    table: BTreeMap<usize, Row>,
    delivered: BTreeSet<Vec<u8>>,
    /// The filter admits only the texts that come after this one.
    after: &'static str,
}

impl Window {
    fn follow(limit: usize, has_keys: bool) -> Window {
        Window::follow_after("", limit, has_keys)
    }

    fn follow_after(after: &'static str, limit: usize, has_keys: bool) -> Window {
        let (mut database, collation) = (Database::new(&TABLES), Collation::libc("en_US.UTF-8"));
        let tasks = Arc::make_mut(Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(0)).unwrap());
        let column = &mut tasks.columns[2];
        (column.ty.name, column.ty.oid, column.collation) = ("text".into(), 25, collation.clone());
        let (mut node, read_bytes) = (Node::new(database, LIMITS), Arc::<AtomicUsize>::default());
        node.arrange("tasks", "project = 1");
        let order = Ok(TextOrder::new("caseless", Caseless { read_bytes: read_bytes.clone(), has_keys }));
        let known =
            [(CollationChoice::Source(CollationId::Oid(collation.oid)), KnownCollation { collation, order })];
        let collations = Collations::new(Arc::new(known.into()));
        let (most_in_a_step, in_all_steps, table, delivered) = Default::default();
        let mut window =
            Window { node, collations, read_bytes, most_in_a_step, in_all_steps, table, delivered, after };
        window.subscribe(after, limit);
        window
    }

    fn subscribe(&mut self, after: &str, limit: usize) {
        let node = &mut self.node;
        let bound = if after.is_empty() { String::new() } else { format!("AND assignee > '{after}' ") };
        let clauses = format!("project = 1 {bound}ORDER BY assignee LIMIT {limit}");
        let query = Query::parse(&shape("tasks", &clauses)).unwrap();
        let (plan, params) = query.plan(node.engine.catalog(), &self.collations).unwrap();
        node.step(Input::Subscribe { query: query.hash(), plan: plan.into(), params });
        let Some(Effect::Subscribed { subscription, .. }) = node.effects.pop() else { unreachable!() };
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None });
        node.settle();
    }

    fn count(&mut self, step: impl FnOnce(&mut Node)) {
        self.read_bytes.store(0, Relaxed);
        step(&mut self.node);
        self.most_in_a_step = self.most_in_a_step.max(self.read_bytes.load(Relaxed));
        self.in_all_steps += self.read_bytes.load(Relaxed);
    }

    /// Gives each task a project and a text, in one transaction.
    fn commit(&mut self, tasks: BTreeMap<usize, (&str, String)>) {
        let change = |(id, (project, text)): (usize, (&str, String))| {
            let new = Row::new([&id.to_string(), project, &text].map(|cell| Some(cell.as_bytes())));
            Change { table: TableId(0), old: self.table.insert(id, new.clone()), new: Some(new) }
        };
        let changes = tasks.into_iter().map(change).filter(|it| it.old != it.new).collect();
        self.node.log.extend(self.node.database.publish(changes, None, usize::MAX));
        self.count(Node::follow_all);
        while self.node.engine.has_work() || !self.node.reads.is_empty() {
            match self.node.engine.has_work() {
                true => self.count(|node| node.step(Input::Work)),
                false => self.node.answer(0),
            }
        }
    }

    /// Does that, and checks what is delivered.
    fn write(&mut self, tasks: BTreeMap<usize, (&str, String)>, limit: usize) {
        self.commit(tasks);
        for effect in std::mem::take(&mut self.node.effects) {
            assert!(!matches!(effect, Effect::FellBehind { .. } | Effect::Ended { .. }));
            let Effect::Deliver { events, .. } = effect else { continue };
            for event in events.iter() {
                let row = event.candidate.before.iter().chain(&event.candidate.after).next().unwrap();
                let id = row.cell(0).unwrap().to_vec();
                match event.operation {
                    Operation::Insert => assert!(self.delivered.insert(id)),
                    Operation::Update => assert!(self.delivered.contains(&id)),
                    Operation::Delete => assert!(self.delivered.remove(&id)),
                }
            }
        }
        let mut rows = Vec::from_iter(self.table.values().filter(|row| row.cell(1) == Some(b"1")));
        rows.retain(|row| *row.cell(2).unwrap().to_ascii_lowercase() > *self.after.as_bytes());
        rows.sort_by_cached_key(|row| (row.cell(2).unwrap().to_ascii_lowercase(), row.cell(2)));
        let first = rows.iter().take(limit).map(|row| row.cell(0).unwrap().to_vec());
        assert_eq!(self.delivered, first.collect());
    }
}

fn text(random: &mut StdRng, bytes: usize) -> String {
    String::from_iter((0..8).map(|_| if random.random() { 'a' } else { 'A' })) + &"a".repeat(bytes)
}

/// Returns the most texts that were read in one step, and their sum over all steps.
fn write_long_texts(has_keys: bool) -> [usize; 2] {
    const BYTES: usize = 20_000;
    let (mut window, random) = (Window::follow(100, has_keys), &mut StdRng::seed_from_u64(1));
    for _ in 0..2 {
        window.write((0..300).map(|id| (id, ("1", text(random, BYTES)))).collect(), 100);
    }
    window.write((0..150).map(|id| (id, ("2", "!".repeat(5000)))).collect(), 100);
    [window.most_in_a_step, window.in_all_steps].map(|bytes| bytes / BYTES)
}

fn check_the_reading_of_long_texts(has_keys: bool) {
    let [most, all] = write_long_texts(has_keys);
    assert!(most <= 8 && all <= 3 * 600, "{most} texts were read in one step, and {all} in all");
}

#[test]
fn a_turn_reads_only_a_few_long_texts_and_each_is_read_only_a_few_times() {
    check_the_reading_of_long_texts(true);
}

#[test]
fn without_sort_keys_a_turn_places_only_about_one_long_text() {
    let [most, _] = write_long_texts(false);
    assert!(most <= 100, "{most} texts were read in one step");
}

/// A glibc whose tables the engine cannot read has no keys.
#[test]
#[should_panic(expected = "texts were read in one step")]
fn known_issue_without_sort_keys_they_are_read_for_each_comparison() {
    check_the_reading_of_long_texts(false);
}

#[test]
fn a_window_among_short_texts_and_long_ones_stays_exact() {
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let limit = *[1, 3, 20].choose(random).unwrap();
        let mut window = Window::follow(limit, seed % 4 > 0);
        for _ in 0..30 {
            let count = *[1, 5, 200].choose(random).unwrap();
            let task = |_| {
                let bytes = *[0, 1, 300, 300, 301].choose(random).unwrap();
                let text = ["", "b"].choose(random).unwrap().to_string() + &text(random, bytes);
                (random.random_range(..200), (*["1", "1", "2"].choose(random).unwrap(), text))
            };
            window.write((0..count).map(task).collect(), limit);
        }
    }
}

const SHORT: usize = 250;

/// Writes short texts with a common prefix. Returns the most comparisons in one step, and their sum over all steps.
fn write_short_texts(window: &mut Window, limit: usize, (prefix, count): (&str, usize)) -> [usize; 2] {
    let task = |id: usize| (id, ("1", format!("{}{:06}", prefix.repeat(SHORT - 6), id * 7919 % 100_003)));
    (window.most_in_a_step, window.in_all_steps) = (0, 0);
    window.write((0..count).map(task).collect(), limit);
    [window.most_in_a_step, window.in_all_steps].map(|bytes| bytes / (2 * SHORT))
}

#[test]
fn a_large_transaction_of_short_texts_is_sorted_in_turns_and_only_as_far_as_a_window_needs() {
    const ROWS: usize = 20_000;
    let [most, all] = write_short_texts(&mut Window::follow(10, true), 10, ("a", ROWS));
    assert!(most <= 2500 && all <= 2 * ROWS, "{most} comparisons in one step, and {all} in all");
}

#[test]
fn so_is_one_that_lies_beyond_the_fence() {
    const ROWS: usize = 20_000;
    let mut window = Window::follow(10, true);
    window.write((ROWS..ROWS + 100).map(|id| (id, ("1", format!("a{id}")))).collect(), 10);
    let [most, all] = write_short_texts(&mut window, 10, ("b", ROWS));
    assert!(most <= 2500 && all <= ROWS + 100, "{most} comparisons in one step, and {all} in all");
}

#[test]
fn a_large_window_takes_in_short_texts_in_turns() {
    let mut window = Window::follow(1000, true);
    for prefix in ["b", "a"] {
        let [most, _] = write_short_texts(&mut window, 1000, (prefix, 1500));
        assert!(most <= 2500, "{most} comparisons in one step");
    }
}

#[test]
fn a_window_that_begins_among_short_texts_stays_exact() {
    for seed in 0..30 {
        let random = &mut StdRng::seed_from_u64(seed);
        let limit = *[1, 3, 20, 150].choose(random).unwrap();
        let mut window = Window::follow_after(["", "b", "c"].choose(random).unwrap(), limit, true);
        for _ in 0..15 {
            let count = *[1, 2, 3, 40, 65, 700].choose(random).unwrap();
            let task = |_| {
                let (start, bytes) = (["a", "b", "c"].choose(random).unwrap(), random.random_range(..240));
                let text = start.to_string() + &text(random, bytes);
                (random.random_range(..700), (*["1", "1", "2"].choose(random).unwrap(), text))
            };
            window.write((0..count).map(task).collect(), limit);
        }
    }
}

#[test]
fn thousands_of_windows_among_short_texts_are_sorted_over_many_changes() {
    const WINDOWS: usize = 3000;
    let text = |number: usize| format!("{}{number:06}", "a".repeat(SHORT - 6));
    let mut window = Window::follow_after("b", 100, true);
    (0..WINDOWS).for_each(|number| window.subscribe(&text(number * 7919 % WINDOWS), 100));
    let mut spared = 0;
    for id in 1..=30 {
        let before = window.node.engine.statistics().counters.windows_spared;
        window.node.effects.clear();
        // The windows that begin before this row are to have it.
        window.commit([(id, ("1", text(3 * id)))].into());
        let is_delivery = |effect: &&Effect| matches!(effect, Effect::Deliver { .. });
        assert_eq!(window.node.effects.iter().filter(is_delivery).count(), 3 * id);
        spared = window.node.engine.statistics().counters.windows_spared - before;
    }
    let most = window.most_in_a_step / (2 * SHORT);
    assert!(most <= 10_000, "{most} comparisons in one step");
    assert!(spared as usize > WINDOWS / 2, "the index spared only {spared} windows in the end");
}

const TOO_LONG: usize = (1 << 20) + 1;

#[test]
fn a_text_that_is_too_long_does_not_end_a_window_that_it_lies_beyond() {
    for seed in 0..10 {
        let random = &mut StdRng::seed_from_u64(seed);
        let limit = *[1, 3].choose(random).unwrap();
        let mut window = Window::follow(limit, true);
        window.write((20..23).map(|id| (id, ("1", format!("b{id}")))).collect(), limit);
        for _ in 0..30 {
            let count = random.random_range(1..4);
            let task = |_| {
                let kinds = [("1", "a", 0), ("1", "d", 300), ("1", "c", TOO_LONG), ("2", "a", TOO_LONG)];
                let (project, start, bytes) = *kinds.choose(random).unwrap();
                (random.random_range(..8), (project, start.to_string() + &text(random, bytes)))
            };
            window.write((0..count).map(task).collect(), limit);
        }
        assert_eq!(window.most_in_a_step / TOO_LONG, 0, "the engine has compared such a text");
    }
}

#[test]
fn it_ends_one_that_needs_it() {
    let mut window = Window::follow(1, true);
    window.write([(0, ("1", "b".into()))].into(), 1);
    window.commit([(1, ("1", "a".repeat(TOO_LONG)))].into());
    let has_failed = |effect: &Effect| matches!(effect, Effect::FellBehind { cause: "filter_failed", .. });
    assert!(window.node.effects.iter().any(has_failed));
}

/// Sorts the texts as a store does, and returns how many bytes the collator has read.
fn sort_as_a_store(texts: &mut [String]) -> usize {
    let read_bytes = Arc::<AtomicUsize>::default();
    let order = TextOrder::new("caseless", Caseless { read_bytes: read_bytes.clone(), has_keys: true });
    let ty = SortType::Collated { order, is_padded: false };
    let by = Order { columns: vec![SortColumn { slot: 0, ty, descending: false, nulls_first: false }] };
    texts.sort_by_cached_key(|text| by.key_or_reserved(&Row::new([Some(text.as_bytes())])).unwrap());
    read_bytes.load(Relaxed)
}

/// A read that took pages from two builds would otherwise skip rows.
#[test]
fn a_store_puts_such_a_text_where_earlier_builds_do() {
    let mut texts = ["c".into(), "B".repeat(TOO_LONG), "a".repeat(300), "b".repeat(300)];
    sort_as_a_store(&mut texts);
    assert_eq!(texts.map(|text| text.len()), [300, 300, TOO_LONG, 1]);
}

#[test]
#[should_panic(expected = "times each")]
fn known_issue_a_store_reads_such_texts_for_each_comparison() {
    let random = &mut StdRng::seed_from_u64(1);
    let reads = sort_as_a_store(&mut [(); 16].map(|()| text(random, TOO_LONG))) / TOO_LONG / 16;
    assert!(reads <= 2, "they were read {reads} times each");
}

#[test]
#[should_panic(expected = "times each")]
fn known_issue_so_it_does_with_short_texts() {
    let random = &mut StdRng::seed_from_u64(1);
    let reads = sort_as_a_store(&mut [(); 200].map(|()| text(random, SHORT - 8))) / SHORT / 200;
    assert!(reads <= 2, "they were read {reads} times each");
}

#[test]
fn related_rows_are_sorted_in_turns_in_one_large_group_or_in_many_small_ones() {
    const BYTES: usize = 20_000;
    for groups in [1, 60] {
        let (mut window, random) = (Window::follow(1, true), &mut StdRng::seed_from_u64(1));
        let projects = Vec::from_iter((0..groups).map(|it| (2 + it).to_string()));
        window.commit((0..600).map(|id| (id, (&*projects[id % groups], text(random, BYTES)))).collect());
        let (on, tasks) = (vec![("project".into(), "project".into())], format!("id < {groups}"));
        let link = Link { name: "first".into(), shape: "tasks".into(), parent: 0, on, is_one: false };
        let relations = vec![Related { link, shape: shape("tasks", "id >= 0 ORDER BY assignee LIMIT 3") }];
        let (node, query) = (&mut window.node, Query::parse(&Shape { relations, ..shape("tasks", &tasks) }));
        node.arrange("tasks", &tasks);
        let (plan, params) = query.unwrap().plan(node.engine.catalog(), &window.collations).unwrap();
        node.step(Input::Subscribe { query: 1, plan: plan.into(), params });
        let Some(Effect::Subscribed { subscription, .. }) = node.effects.pop() else { unreachable!() };
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.effects.clear();
        node.step(Input::FirstSync { request, subscription, at, after: None });
        window.commit(BTreeMap::new());
        let is_answer = |it: &Effect| matches!(it, Effect::Synced { rows, .. } if rows.len() >= 4);
        assert!(window.node.effects.iter().any(is_answer));
        let most = window.most_in_a_step / BYTES;
        assert!(most <= 60, "{most} texts of {groups} groups were read in one step");
    }
}
