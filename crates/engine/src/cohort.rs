//! A page of catch-up for some clients of one plan, who read their stretch of history together.
//!
//! It takes the same steps as live delivery, with the same code for each. The only difference is that the changed
//! rows come from the store's history instead of from the log:
//!
//! ```text
//! hydrate ─► read the changed rows ─► locate and read the moved rows ─► sift ─► route ─► advance
//! ```

mod needs;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use sv_model::{Cursor, Group, Position, Priority, Want, planted};
use sv_query::{CommonConditions, EvalError};

use crate::budget::{Budget, Turn};
use crate::bundle::{Bundle, Cut};
use crate::changed_rows::ChangedRows;
use crate::event::{Candidate, Event};
use crate::ids::SubscriptionId;
use crate::interface::{Effect, ReadRequest, Reason};
use crate::listing::Listing;
use crate::live::Live;
use crate::loads::Asker;
use crate::member::Member;
use crate::meter::Meter;
use crate::moved_rows::{MovedRows, Writes};
use crate::moves::{Failures, Locator, Unlisted};
use crate::operator::{Advance, Operator, State, Stretch};
use crate::page_size::{self, pages_for};
use crate::progress::{Progress, Span};
use crate::reach::Reach;
use crate::reads::Answer;
use crate::routing::{Router, Subscribers};
use crate::scheduler::Task;
use crate::shared::Shared;
use crate::sifting::Sifting;
use crate::summaries::summarised_select;
use crate::summarised_span::{Ceilings, SummarisedSpan};
use crate::worker::Worker;

pub struct Cohort {
    task: Task,
    priority: Priority,
    is_far_behind: bool,
    /// Those that have not been answered, by subscription. Each list is in the order of `from`.
    members: BTreeMap<SubscriptionId, Vec<Member>>,
    /// Members that the page did not reach.
    passed_over: Vec<Member>,
    start: Progress,
    /// The page goes at least this far, unless it is full.
    target: Position,
    pages: usize,
    attempts: usize,
    /// How many members have been given a page that does not reach the frontier.
    continuing: usize,
    /// Whether the members' operator has state, and they reach many values.
    opens_together: bool,
    /// Whether the page has left out rows beyond some ceilings. A window that is then refused tries again.
    has_ceilings: bool,
    /// What the page takes from summaries.
    summarised: Option<SummarisedSpan>,
    /// The subscriptions that it has made live, and that wait for the state with which the page ends.
    unopened: BTreeSet<SubscriptionId>,
    /// It is `None` until the members' views are hydrated.
    reading: Option<Reading>,
}

struct Reading {
    began: Duration,
    held_at: u64,
    /// The node's frontier when the views were hydrated.
    frontier: Position,
    reach: Reach,
    page_bytes: usize,
    subscribers: Subscribers,
    end: Progress,
    /// If the page goes on inside a transaction that has changed a view, all the members' groups that it covers.
    in_order: Option<Arc<[Group]>>,
    stage: Stage,
}

enum Stage {
    Listing(Box<Listing>),
    ChangedRows(ChangedRows),
    MovedRows {
        changes: Vec<Arc<Candidate>>,
        moved: Box<MovedRows>,
        sifting: Sifting,
        unlisted: Unlisted,
    },
    /// The members' operators run side by side, since any of them may wait for the store.
    Advancing {
        advances: VecDeque<(SubscriptionId, Advance)>,
        previous: Arc<[Event]>,
    },
}

impl Cohort {
    /// The members must be in the order of `from`.
    pub fn new(
        shared: &Shared,
        task: Task,
        (priority, is_far_behind): (Priority, bool),
        all: Vec<Member>,
    ) -> Cohort {
        let (mut start, pages) = (all[0].from.clone(), pages_for(&all));
        if Operator::of(shared.plans.get(task.plan)).takes_cuts() {
            start = Progress::Through(start.complete());
        }
        // Inside a transaction that is larger than a page, the cohort reads nothing else.
        let target = start.cursor().map_or(shared.frontier(), |cursor| cursor.position);
        let mut members = BTreeMap::<_, Vec<_>>::new();
        all.into_iter().for_each(|member| members.entry(member.subscription).or_default().push(member));
        Cohort {
            task,
            priority,
            is_far_behind,
            members,
            passed_over: Vec::new(),
            start,
            target,
            pages,
            attempts: 0,
            continuing: 0,
            opens_together: false,
            has_ceilings: false,
            summarised: None,
            unopened: BTreeSet::new(),
            reading: None,
        }
    }

    pub fn task(&self) -> Task {
        self.task
    }

    pub fn count(&self) -> usize {
        self.members.values().map(Vec::len).sum()
    }

    pub fn pages(&self) -> usize {
        self.pages
    }

    /// How many members will ask for another page, and from where.
    pub fn continuing(&self) -> Option<(usize, Progress)> {
        self.reading.as_ref().map(|reading| (self.continuing, reading.end.clone()))
    }

    /// Leaves the subscriptions that it has made live to read their own states.
    pub fn let_open(&mut self, worker: &mut Worker) {
        Live::wake_openings(worker, self.task.plan, std::mem::take(&mut self.unopened));
    }

    /// Those subscriptions may have gained clients that are not behind.
    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker) {
        let is_slow = |began| shared.tuning.margin_wait.is_reached_by(worker.now - began);
        if !self.unopened.is_empty() && self.reading_since().is_none_or(is_slow) {
            self.let_open(worker);
        }
    }

    /// The members that have had no answer, in the order of `from`.
    pub fn into_unanswered(self) -> Vec<Member> {
        let mut members: Vec<_> = self.members.into_values().flatten().chain(self.passed_over).collect();
        members.sort_by(|a, b| a.from.cmp(&b.from));
        members
    }

    /// Where a member's changes are worked out from. Reading a large view's first rows at an old position looks in the
    /// history of all its groups. So members that have no state all open at the cohort's start, and share that read.
    fn start_of<'m>(&'m self, member: &'m Member) -> &'m Progress {
        let is_shared = self.opens_together && member.state.is_none() && !member.opens_alone;
        if is_shared { &self.start } else { &member.from }
    }

    fn may_have_ceilings(&self) -> bool {
        !self.members.values().flatten().any(|it| it.needs_all_rows)
    }

    fn asker(&self) -> Asker {
        let subscription = self.members.keys().next().copied().filter(|_| self.members.len() == 1);
        Asker { task: self.task, priority: self.priority, subscription }
    }

    /// Whether the page is to begin again with all the memory that a cohort can have. It has had to drop moved rows, and
    /// would have to read on to the end all the same, as would each page after it.
    fn needs_room(&self, Reading { stage, end, .. }: &Reading) -> bool {
        matches!(stage, Stage::MovedRows { moved, .. } if moved.end() < end && moved.mixes_transactions())
            && self.start.cursor().is_none()
            && page_size::can_grow(self.pages)
    }

    /// Whether its members are to try again after the store has refused its read, since their own groups may do instead.
    pub fn may_go_round_refusal(&self) -> bool {
        let stage = self.reading.as_ref().map(|reading| &reading.stage);
        matches!(stage, Some(Stage::MovedRows { moved, .. }) if moved.reads_for_everybody())
            && !self.members.values().flatten().all(|it| it.has_met_refusal)
    }

    /// Returns true once the page has been given to every member that it reaches, or they are all to try again.
    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        budget: &mut Budget,
    ) -> Result<bool, Reason> {
        if worker.reads.is_reading(self.task) {
            return Ok(false);
        }
        let mut answer = worker.reads.take(self.task);
        if self
            .reading
            .take_if(|reading| !worker.renew(shared, &reading.reach, &mut reading.held_at))
            .is_some()
        {
            (self.attempts, answer) = (self.attempts + 1, None);
        }
        let mut reading = match self.reading.take() {
            Some(reading) => reading,
            None if shared.tuning.attempts.is_reached_by(self.attempts) => return Err(Reason::TooSlow),
            None => match self.hydrate(shared, worker, live, budget) {
                Some(reading) => reading,
                None => return Ok(false),
            },
        };
        let is_routed = self.read_changes(shared, worker, &mut reading, budget).map_err(Reason::of_filter)?
            && self.advance(shared, worker, &mut reading, answer, budget);
        if self.needs_room(&reading) {
            self.members.values_mut().flatten().for_each(|it| it.needs_room = true);
            return Ok(true);
        }
        if reading.end.complete() < reading.frontier && !planted!("window-live-from-an-earlier-page") {
            self.let_open(worker);
        }
        let is_done = is_routed && self.run_operators(shared, worker, live, &mut reading, budget);
        self.reading = Some(reading);
        Ok(is_done)
    }

    fn hydrate(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        budget: &mut Budget,
    ) -> Option<Reading> {
        let (ids, span) = (
            Vec::from_iter(self.members.keys().copied()),
            Span { after: self.start.complete(), through: self.target },
        );
        let (mut reach, unopened) =
            live.hydrate_unopened(shared, worker, (self.asker(), span), (&ids, self.is_far_behind), budget)?;
        self.unopened.extend(unopened);
        if self.start.cursor().is_some() {
            reach.span = span;
        } else if self.members.values().flatten().all(|it| it.only_hydrates) {
            (self.target, reach.span.after) = (reach.span.through, reach.span.through);
            self.start = Progress::Through(self.target);
            self.members.values_mut().flatten().for_each(|it| it.from = self.start.clone());
        }
        let values = reach.values(&shared.views);
        let members = self.members.values().flatten();
        let page_bytes =
            page_size::widened(&shared.tuning, self.pages * shared.tuning.limits.page_bytes, values, members);
        reach.span = reach.with_deltas(&shared.views, page_size::most_deltas(&shared.tuning, page_bytes));
        let plan = shared.plans.get(self.task.plan);
        self.opens_together =
            Operator::of(plan).has_state() && shared.tuning.values_to_open_together.is_reached_by(values);
        let mut subscribers = Subscribers::new(plan);
        for id in ids {
            worker.subscriptions.get(id).iter().for_each(|it| subscribers.add(plan, id, &it.params));
        }
        if self.may_have_ceilings() && summarised_select(plan).is_some() {
            let router = (self.task.plan, router(shared, self.task, &subscribers, &reach));
            let bytes = page_size::candidate_bytes(&shared.tuning, page_bytes);
            reach.span = SummarisedSpan::within(shared, router, &reach, bytes);
        }
        let end = Progress::Through(reach.span.through);
        let params = self.members.keys().filter_map(|id| Some(&worker.subscriptions.get(*id)?.params));
        let is_empty = reach.span.after == reach.span.through;
        let router = (self.task.plan, router(shared, self.task, &subscribers, &reach));
        let may_summarise = !is_empty && self.may_have_ceilings();
        let (summarised, listing) =
            may_summarise.then(|| SummarisedSpan::of(shared, router, &reach, budget)).flatten().unzip();
        (self.has_ceilings, self.summarised) = (summarised.is_some(), summarised);
        let stage = match is_empty {
            true => Stage::ChangedRows(ChangedRows::default()),
            false => {
                Stage::Listing(listing.unwrap_or_else(|| reach.listing(&shared.views, plan, params)).into())
            }
        };
        let (began, held_at, frontier) = (worker.now, shared.tick, shared.frontier());
        Some(Reading { began, held_at, frontier, reach, page_bytes, subscribers, end, in_order: None, stage })
    }

    /// Returns true once the page's rows have been read and routed.
    fn advance(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        reading: &mut Reading,
        mut answer: Option<Answer>,
        budget: &mut Budget,
    ) -> bool {
        if let Stage::ChangedRows(changed) = &mut reading.stage {
            let mut changed = std::mem::take(changed);
            if let Some(mut answer) = answer.take() {
                let router = router(shared, self.task, &reading.subscribers, &reading.reach);
                changed.take_page(router, &mut answer, budget);
                if answer.page.more.is_some() && changed.has_copies_to_read(reading.page_bytes) {
                    reading.stage = Stage::ChangedRows(changed);
                    self.ask(worker, reading, answer.asked, answer.page.more);
                    return false;
                } else if let Some(cursor) = answer.page.more {
                    // Nothing is gained by ending before the transaction, unless the page has something earlier.
                    let earlier = Span { after: self.start.complete(), through: cursor.position.before() };
                    let has_earlier = changed.candidates.iter().any(|it| it.position < cursor.position)
                        || reading.reach.changed_in(&shared.views, earlier).next().is_some()
                        || Operator::of(router.plan).takes_cuts();
                    reading.end =
                        if has_earlier { self.start.cut_at(cursor) } else { Progress::Within(cursor.into()) };
                }
            }
            let mut changes = changed.candidates;
            changes.retain(|change| reading.end.includes(change.order()));
            reading.stage = self.locate(shared, worker, reading, changes, budget);
        }
        if let Stage::MovedRows { changes, moved, sifting, .. } = &mut reading.stage {
            if let Some(Answer { asked, page }) = answer {
                moved.take_page(
                    router(shared, self.task, &reading.subscribers, &reading.reach),
                    &asked,
                    page,
                    budget,
                );
            }
            if worker.read_next(shared, self.asker(), moved.scan()) {
                return false;
            }
            if !sifting.run(shared.plans.get(self.task.plan), changes, budget) {
                worker.scheduler.resume(self.task);
                return false;
            }
            self.route(shared, worker, reading, budget);
        }
        true
    }

    /// Lists the members' groups, and asks for their changes. Returns true if there is nothing more to do about that.
    fn read_changes(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        reading: &mut Reading,
        budget: &mut Budget,
    ) -> Result<bool, EvalError> {
        let (Stage::Listing(listing), span) = (&mut reading.stage, reading.reach.span) else {
            return Ok(true);
        };
        let is_wanted = |group: &Group| !shared.empty.is_empty_from(group, span.after);
        let Some(mut groups) =
            listing.run(&shared.views, |_, rows| Ok(rows.total().present_during(span)), is_wanted, budget)?
        else {
            worker.scheduler.wake(self.task);
            return Ok(false);
        };
        reading.stage = Stage::ChangedRows(ChangedRows::default());
        let has_moves = reading.reach.changed_in(&shared.views, span).next().is_some();
        if let Some(cursor) = self.start.cursor().filter(|_| has_moves) {
            reading.end = page_size::keep_groups_from(&shared.tuning, cursor, &mut groups)
                .unwrap_or(reading.end.clone());
            reading.in_order = Some(groups[..].into());
        }
        self.summarised.iter_mut().for_each(|it| it.others.clone_from(&groups));
        if groups.is_empty() {
            return Ok(true);
        }
        self.ask(worker, reading, groups.into(), self.start.cursor().cloned());
        Ok(false)
    }

    fn ask(&self, worker: &mut Worker, reading: &Reading, groups: Arc<[Group]>, after: Option<Cursor>) {
        let want = Want::Changes { after: reading.reach.span.after, through: reading.reach.span.through };
        let (limit_bytes, priority) = (reading.page_bytes, self.priority);
        worker.read(
            self.task,
            ReadRequest { groups, want, after, limit_bytes, priority, asker: None, filter: None },
        );
    }

    fn locate(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        reading: &mut Reading,
        mut changes: Vec<Arc<Candidate>>,
        budget: &mut Budget,
    ) -> Stage {
        let router = router(shared, self.task, &reading.subscribers, &reading.reach);
        let span = Span { after: self.start.complete(), through: reading.end.begun() };
        let params = |id, position| {
            let is_needed =
                self.members.get(&id).is_some_and(|it| self.start_of(&it[0]).complete() < position);
            Some(&worker.subscriptions.get(id).filter(|_| is_needed)?.params)
        };
        let in_order = reading.in_order.as_deref();
        let locator = Locator {
            router,
            empty: &shared.empty,
            sizes: &shared.sizes,
            span,
            params: &params,
            in_order,
            listed: Default::default(),
            proving_work: Default::default(),
        };
        let changed = reading.reach.changed_in(&shared.views, span);
        let changed =
            changed.filter(|view| self.summarised.is_none() || SummarisedSpan::locates(router, view));
        let (mut located, Failures { of_filters, mut unlisted }) = locator.locate(changed, budget);
        self.summarised.iter().for_each(|it| it.keep_others(&mut located));
        // The pages that go on inside that transaction each take some of the groups.
        if let Some((_, position)) = unlisted.take_for_pages(router.plan).into_iter().min_by_key(|it| it.1) {
            reading.end = self.start.cut_at(page_size::start_of_transaction(position, router.plan));
            changes.retain(|change| reading.end.includes(change.order()));
        }
        budget.charge(4 * changes.len());
        let writes = Writes::of(if located.is_empty() { &[] } else { &changes });
        let limit = page_size::candidate_bytes(&shared.tuning, reading.page_bytes);
        let moved = MovedRows::new(
            router,
            (self.start.clone(), reading.end.clone()),
            located,
            (&changes, writes),
            (limit, self.may_have_ceilings()),
        );
        of_filters.into_iter().for_each(|(id, error)| self.refuse(worker, id, Reason::of_filter(error)));
        let params =
            Vec::from_iter(self.members.keys().filter_map(|id| Some(&worker.subscriptions.get(*id)?.params)));
        let sifting = Sifting::new(CommonConditions::of(shared.plans.get(self.task.plan).outer(), &params));
        Stage::MovedRows { changes, moved: Box::new(moved), sifting, unlisted }
    }

    fn route(&mut self, shared: &Shared, worker: &mut Worker, reading: &mut Reading, budget: &mut Budget) {
        let Stage::MovedRows { changes, moved, sifting, unlisted } =
            std::mem::replace(&mut reading.stage, Stage::ChangedRows(ChangedRows::default()))
        else {
            unreachable!("the moved rows have just been read")
        };
        let is_skimmed = moved.has_skimmed();
        reading.end = moved.end().clone();
        self.has_ceilings |= is_skimmed;
        let takes_cuts = Operator::of(shared.plans.get(self.task.plan)).takes_cuts();
        // If the page ends inside a transaction, a cut stands for all of it.
        let unfinished = reading.end.cursor().filter(|_| takes_cuts).and_then(|cursor| {
            let (position, span) = (cursor.position, Span::of(cursor.position));
            let mut deltas =
                reading.reach.views().filter_map(|(_, id)| shared.views.get(id)?.deltas_in(span).next());
            let xid = changes
                .iter()
                .find(|it| it.position == position)
                .map(|it| it.xid)
                .or_else(|| Some(deltas.next()?.xid));
            Some(Cut::whole(position, xid?))
        });
        let mut changes = sifting.kept;
        changes.retain(|change| reading.end.includes(change.order()));
        let (router, meter) =
            (router(shared, self.task, &reading.subscribers, &reading.reach), Meter::default());
        let mut routed = BTreeMap::<_, Vec<_>>::new();
        let (summarised, mut ceilings) =
            self.summarised.take().map(|it| (it.posts, it.ceilings)).unwrap_or_default();
        let mut moved = moved.route(router, &meter);
        if is_skimmed {
            ceilings.take_cuts(&mut moved);
        }
        let posts = router.route(&changes, None, &meter).into_iter().chain(moved);
        for (id, bundle) in posts.chain(summarised).chain(unlisted.into_cuts(reading.end.begun())) {
            budget.charge(2);
            routed.entry(id).or_default().push(bundle);
        }
        if takes_cuts {
            reading.end = Progress::Through(reading.end.begun());
        }
        let advances =
            self.start_operators(shared, worker, (routed, ceilings), unfinished, reading.end.begun());
        reading.stage = Stage::Advancing { advances, previous: Arc::default() };
    }

    /// Each subscription advances once, from the place of its earliest member.
    fn start_operators(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (mut routed, ceilings): (BTreeMap<SubscriptionId, Vec<Arc<Bundle>>>, Ceilings),
        unfinished: Option<Cut>,
        through: Position,
    ) -> VecDeque<(SubscriptionId, Advance)> {
        let operator = Operator::of(shared.plans.get(self.task.plan));
        let unfinished = unfinished.map(|cut| Arc::new(Bundle::Cuts(vec![cut])));
        // Those that the page has not reached keep their state, and nothing is read for them.
        let ahead = self.members.extract_if(.., |_, members| members[0].from.complete() > through);
        self.passed_over.extend(ahead.flat_map(|(_, members)| members));
        let mut advances = VecDeque::with_capacity(self.members.len());
        for id in Vec::from_iter(self.members.keys().copied()) {
            let first = &mut self.members.get_mut(&id).expect("it has not been answered")[0];
            let state = first.state.take().or_else(|| State::take_at(worker, id, first.from.complete()));
            let ceiling = ceilings.of(id);
            if ceiling.is_some() {
                first.state.clone_from(&state);
            }
            let first = &self.members[&id][0];
            let from = if state.is_some() { &first.from } else { self.start_of(first) }.clone();
            let stretch = Stretch { asker: self.asker(), subscription: id, from, through, ceiling };
            let bundles = routed.remove(&id).into_iter().flatten().chain(unfinished.clone());
            match operator.advance(shared, worker, stretch, state, bundles) {
                Ok(advance) => advances.push_back((id, advance)),
                Err(reason) => self.refuse(worker, id, reason),
            }
        }
        advances
    }

    /// Gives each a turn, and answers the members of those that finish. Returns whether they all have.
    fn run_operators(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        Reading { end, stage, .. }: &mut Reading,
        budget: &mut Budget,
    ) -> bool {
        let Stage::Advancing { advances, previous } = stage else {
            unreachable!("the rows have been routed")
        };
        for _ in 0..advances.len() {
            let (id, mut advance) = advances.pop_front().expect("they were counted");
            let is_abandoned =
                |all: &Vec<Member>| all.iter().all(|it| worker.abandoned.contains(&it.request));
            if !worker.abandoned.is_empty()
                && advance.window().is_none()
                && self.members.get(&id).is_some_and(is_abandoned)
            {
                self.refuse(worker, id, Reason::TooSlow);
                continue;
            }
            match advance.run(shared, worker, budget) {
                Ok(Turn::Waiting) => advances.push_back((id, advance)),
                Ok(Turn::Paused) => {
                    advances.push_front((id, advance));
                    worker.scheduler.resume(self.task);
                    return false;
                }
                Ok(Turn::Finished) => {
                    let (events, state) = advance.finish(previous);
                    let unopened = self.unopened.take(&id);
                    match state {
                        Some(state) if unopened.is_some() => {
                            live.open_with(worker, (self.task.plan, id), (end.begun(), state))
                        }
                        Some(state) if end.begun() < shared.frontier() => {
                            state.keep_at(worker, id, end.begun())
                        }
                        _ => {}
                    }
                    Live::wake_openings(worker, self.task.plan, unopened);
                    self.answer(worker, id, &events, end);
                }
                Err(reason) => self.refuse(worker, id, reason),
            }
        }
        advances.is_empty()
    }

    /// Gives each of a subscription's members the events that it lacks.
    fn answer(&mut self, worker: &mut Worker, id: SubscriptionId, events: &Arc<[Event]>, end: &Progress) {
        for member in self.members.remove(&id).into_iter().flatten() {
            if member.from > *end {
                self.passed_over.push(member);
                continue;
            }
            let events = match events.partition_point(|event| event.is_within(&member.from)) {
                _ if planted!("cohort-repeats-events") => events.clone(),
                0 => events.clone(),
                known => events[known..].into(),
            };
            let is_short = end.complete() < self.target;
            self.continuing += usize::from(is_short);
            worker.subscriptions.get_mut(id).into_iter().for_each(|it| it.is_stranded &= is_short);
            worker.effects.push(Effect::CaughtUp { request: member.request, events, reached: end.clone() });
        }
    }

    fn refuse(&mut self, worker: &mut Worker, id: SubscriptionId, reason: Reason) {
        for member in self.members.remove(&id).into_iter().flatten() {
            let opened_early = self.start_of(&member).complete() < member.from.complete();
            if self.has_ceilings {
                self.passed_over.push(Member { needs_all_rows: true, ..member });
            } else if matches!(reason, Reason::FilterFailed(_)) && opened_early {
                // The row that failed may have gone by the member's own position.
                self.passed_over.push(Member { opens_alone: true, ..member });
            } else {
                worker.refuse(member.request, reason);
            }
        }
    }
}

fn router<'a>(shared: &'a Shared, task: Task, subscribers: &'a Subscribers, reach: &'a Reach) -> Router<'a> {
    Router { views: &shared.views, plan: shared.plans.get(task.plan), subscribers, within: Some(reach) }
}
