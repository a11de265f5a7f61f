//! An engine with a driver that does nothing by itself. A test chooses when each batch arrives, when each read is
//! answered, and how much work is done in between.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use sv_engine::{
    Effect, Engine, Fetch, FetchId, Fetched, Input, Limits, ReadId, ReadRequest, RequestId, SubscriptionId,
    Tuning,
};
use sv_model::{Batch, Item, Position, Want};
use sv_query::{Grouping, Query, Shape};

use crate::database::{Database, append, shape};

pub const LIMITS: Limits = Limits {
    page_bytes: 1 << 20,
    view_bytes: 1 << 30,
    buffer_bytes: 1 << 27,
    window_bytes: 1 << 29,
    max_subscriptions: 1_000_000,
    lease: Duration::from_secs(30),
};

pub struct Node {
    pub database: Database,
    pub engine: Engine,
    pub now: Duration,
    /// Batches that have been committed, but not given to the engine.
    pub log: VecDeque<Batch>,
    /// Reads that have had no answer.
    pub reads: Vec<(ReadId, ReadRequest)>,
    /// Effects that the test has yet to look at.
    pub effects: Vec<Effect>,
    /// How many turns of work it has taken.
    pub turns: usize,
    /// If it is set, every subscription is this aggregate of its rows.
    pub grouping: Option<Box<Grouping>>,
    requests: u64,
}

impl Node {
    pub fn new(database: Database, limits: Limits) -> Node {
        Node::tuned(database, Tuning::default().with_limits(limits))
    }

    pub fn tuned(database: Database, tuning: Tuning) -> Node {
        let (now, log, reads, effects, turns, requests) = Default::default();
        let mut node = Node {
            database,
            engine: Engine::new(tuning),
            now,
            log,
            reads,
            effects,
            turns,
            grouping: None,
            requests,
        };
        node.step(Input::Start(node.database.checkpoint()));
        node
    }

    pub fn step(&mut self, input: Input) {
        let effects = self.engine.step(self.now, input);
        self.take_effects(effects);
    }

    pub fn take_effects(&mut self, effects: Vec<Effect>) {
        for effect in effects {
            match &effect {
                Effect::Read { read, request, .. } => self.reads.push((*read, request.clone())),
                Effect::CancelRead(read) => self.reads.retain(|(other, _)| other != read),
                _ => {}
            }
            self.effects.push(effect);
        }
    }

    pub fn work_until_idle(&mut self) {
        while self.engine.has_work() {
            self.turns += 1;
            self.step(Input::Work);
        }
    }

    /// Gives the engine one batch, made of up to `count` of those that are waiting.
    pub fn follow(&mut self, count: usize) {
        let Some(mut batch) = self.log.pop_front() else { return };
        for _ in 1..count {
            let rest = self.log.pop_front().and_then(|next| append(&mut batch, next));
            rest.into_iter().for_each(|rest| self.log.push_front(rest));
        }
        self.step(Input::Batch(Arc::new(batch).into()));
    }

    pub fn follow_all(&mut self) {
        while !self.log.is_empty() {
            self.follow(usize::from(u8::MAX));
        }
    }

    /// It leaves out every item that the read's filter allows it to.
    pub fn answer(&mut self, index: usize) {
        let (read, ReadRequest { groups, want, after, limit_bytes, filter, .. }) = self.reads.remove(index);
        let columns = self.engine.columns_for(read);
        let mut page = self.database.read_columns(
            (&groups, columns.as_deref()),
            want.clone(),
            after.as_ref(),
            limit_bytes,
        );
        if let Some(filter) = filter {
            if let (Want::Ordered { range, .. }, Some(_)) = (&want, &page.more) {
                page.last_seen = page.last_row().map(|row| row.keep(&range.order.slots()));
            }
            let is_rejected =
                |it: &mut Item| it.old.iter().chain(&it.new).all(|row| filter.rejects(row, &|_| {}));
            page.filtered_out = page.items.extract_if(.., is_rejected).map(|item| item.group).collect();
        }
        self.step(Input::Page { read, page });
    }

    /// Answers every read, and those that follow from the answers.
    pub fn settle(&mut self) {
        self.work_until_idle();
        while !self.reads.is_empty() {
            self.answer(0);
            self.work_until_idle();
        }
    }

    /// A directory is valid from `since`.
    pub fn answer_fetch(&mut self, (id, fetch): (FetchId, Fetch), since: Position) {
        let fetched = match fetch {
            Fetch::Directory { arrangement, through, .. } => {
                Fetched::Directory(Ok(self.database.directory(arrangement, since, through)))
            }
            Fetch::Rows(ReadRequest { groups, want, after, limit_bytes, .. }) => {
                Fetched::Rows(Ok(self.database.read(&groups, want, after.as_ref(), limit_bytes)))
            }
        };
        self.step(Input::Fetched(id, fetched));
    }

    /// Gives a tick, and answers every fetch.
    pub fn fill_caches(&mut self) {
        self.step(Input::Tick);
        while let Some(fetch) = self.engine.next_fetch() {
            self.answer_fetch(fetch, self.engine.mark().frontier());
        }
    }

    pub fn new_request(&mut self) -> RequestId {
        self.requests += 1;
        RequestId(self.requests)
    }

    /// Begins the query's arrangements if that has not been done, which takes the engine to the end of the log.
    #[allow(dead_code, reason = "the benchmark does not use it")]
    pub fn arrange(&mut self, table: &str, filter: &str) {
        self.arrange_for(&Query::parse(&shape(table, filter)).unwrap());
    }

    fn arrange_for(&mut self, query: &Query) {
        let arrangements = query.plan(&self.database.catalog, &Default::default()).unwrap().0.arrangements();
        if arrangements.iter().any(|it| !self.database.catalog.arrangements.contains_key(&it.id())) {
            self.log.extend(self.database.arrange(arrangements));
            self.follow_all();
        }
    }

    pub fn subscribe(&mut self, table: &str, filter: &str) -> SubscriptionId {
        self.subscribe_to(&shape(table, filter))
    }

    pub fn subscribe_to(&mut self, shape: &Shape) -> SubscriptionId {
        let query = Query::parse(&Shape { grouping: self.grouping.clone(), ..shape.clone() }).unwrap();
        self.arrange_for(&query);
        let (plan, params) = query.plan(self.engine.catalog(), &Default::default()).unwrap();
        self.step(Input::Subscribe { query: query.hash(), plan: plan.into(), params });
        let Some(Effect::Subscribed { subscription, .. }) = self.effects.pop() else {
            panic!("the engine is full")
        };
        subscription
    }
}
