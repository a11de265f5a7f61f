//! Workers on real threads. Only these tests can see a race, since the others run the workers one after another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Barrier};

use sv_engine::{Effect, Engine, Input, Operation, ReadRequest, Share, Threads, Threshold, Tuning};
use sv_fixtures::ordered::{collate, slow_over_runs};
use sv_model::collation::CollationId;
use sv_model::{Change, Collation, Row, TableId};
use sv_query::{CollationChoice, Collations, KnownCollation, Query};

use crate::database::{Database, shape};
use crate::node::{LIMITS, Node};
use crate::stories::TABLES;

/// Gives each share a thread, and starts them all at once.
#[derive(Debug)]
struct RealThreads;

impl Threads for RealThreads {
    fn run(&self, mut shares: Vec<Share<'_>>) {
        let start = &Barrier::new(shares.len());
        let run = move |share: Share<'_>| {
            start.wait();
            share();
        };
        let Some(own) = shares.pop() else { return };
        std::thread::scope(|scope| {
            shares.into_iter().for_each(|share| _ = scope.spawn(move || run(share)));
            run(own);
        });
    }
}

/// Deals the subscriptions to four workers, which are posted even a single row on their own threads.
pub fn restart_on_threads(node: &mut Node, mut tuning: Tuning) {
    tuning.workers = 4;
    (tuning.subscriptions_per_run, tuning.parallel_posts) = (Threshold::new(1), Threshold::new(0));
    node.engine = Engine::with_threads(tuning, Arc::new(RealThreads));
    node.step(Input::Start(node.database.checkpoint()));
}

fn settle_together(node: &mut Node) {
    while node.engine.has_work() || !node.reads.is_empty() {
        node.step(Input::WorkOfWriter);
        let effects = node.engine.work_together(node.now, |mut worker| {
            while worker.has_work() {
                worker.take_one();
            }
        });
        node.take_effects(effects);
        while let Some((read, ReadRequest { groups, mut want, after, limit_bytes, .. })) = node.reads.pop() {
            collate(&mut want, &slow_over_runs());
            let page = node.database.read(&groups, want, after.as_ref(), limit_bytes);
            node.step(Input::Page { read, page });
        }
    }
}

/// Collated keys are sorted in place, by whichever window looks first. Two threads must never do that to one bundle.
#[test]
fn windows_on_different_threads_agree_on_the_order_of_collated_texts() {
    const ROWS: usize = 4000;
    let (mut database, collation) = (Database::new(&TABLES), Collation::libc("en_US.UTF-8"));
    let tasks = Arc::make_mut(Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(0)).unwrap());
    let column = &mut tasks.columns[2];
    (column.ty.name, column.ty.oid, column.collation) = ("text".into(), 25, collation.clone());
    let mut node = Node::new(database, LIMITS);
    restart_on_threads(&mut node, Tuning::default().with_limits(LIMITS));
    node.arrange("tasks", "project = 1");

    let choice = CollationChoice::Source(CollationId::Oid(collation.oid));
    let known = [(choice, KnownCollation { collation, order: Ok(slow_over_runs()) })];
    let (collations, mut windows) = (Collations::new(Arc::new(known.into())), BTreeMap::new());
    for limit in 993..=1000 {
        let filter = format!("project = 1 ORDER BY assignee LIMIT {limit}");
        let query = Query::parse(&shape("tasks", &filter)).unwrap();
        let (plan, params) = query.plan(&node.database.catalog, &collations).unwrap();
        node.step(Input::Subscribe { query: query.hash(), plan: plan.into(), params });
        let Some(Effect::Subscribed { subscription, .. }) = node.effects.pop() else { unreachable!() };
        let request = node.new_request();
        node.step(Input::Hydrate { request, subscription });
        windows.insert(subscription, (limit, BTreeSet::new()));
    }
    settle_together(&mut node);

    let text_of = |row: &Option<Row>| row.as_ref().unwrap().cell(2).unwrap().to_vec();
    for round in 0..10 {
        // Each round's texts are shuffled, and come before all the earlier ones.
        let insert = |number: usize| {
            let (id, text) = (round * ROWS + number, format!("{}{:04}", 9 - round, number * 1237 % ROWS));
            let row = Row::new([&id.to_string(), "1", &text].map(|it| Some(it.as_bytes())));
            Change { table: TableId(0), old: None, new: Some(row) }
        };
        let changes = Vec::from_iter((0..ROWS).map(insert));
        let texts = BTreeSet::from_iter(changes.iter().map(|it| text_of(&it.new)));
        node.log.extend(node.database.publish(changes, None, usize::MAX));
        node.follow_all();
        settle_together(&mut node);
        for effect in node.effects.drain(..) {
            let Effect::Deliver { subscription, events, .. } = effect else { continue };
            let (_, rows) = windows.get_mut(&subscription).unwrap();
            assert!(events.iter().all(|event| match event.operation {
                Operation::Insert => rows.insert(text_of(&event.candidate.after)),
                _ => rows.remove(&text_of(&event.candidate.before)),
            }));
        }
        for (limit, rows) in windows.values() {
            assert!(rows.iter().eq(texts.iter().take(*limit)), "the first {limit} in round {round}");
        }
    }
}
