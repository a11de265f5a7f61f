//! One tally: the fold of some groups' rows at a recent position, and the changes to rows since then.
//!
//! A move changes nothing here when it happens. A reader is told which groups have entered or left since that position,
//! and reads those itself. Every so often the tally reads them too, and moves on to a later position.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use sv_model::{Group, Key, Page, Position, Priority, planted};
use sv_query::{Aggregate, EvalError, Fold, Params, Plan};

use super::Scope;
use super::filters::{counts, has_key, is_supported};
use crate::budget::{Budget, filter_units};
use crate::empty_groups::EmptyGroups;
use crate::event::Candidate;
use crate::interface::{FetchId, ReadFailure, ReadRequest};
use crate::listing::Listing;
use crate::plan::SharedPlan;
use crate::progress::Span;
use crate::scan::Scan;
use crate::views::{View, Views};

/// It keeps this many times the values of a `min` or a `max` that a client is given.
const DEPTH: usize = 16;

/// Why a tally cannot go on.
#[derive(PartialEq)]
pub enum Loss {
    /// A new one would probably do.
    Passing,
    Lasting,
}

impl From<EvalError> for Loss {
    fn from(_: EvalError) -> Loss {
        Loss::Lasting
    }
}

pub struct Tally {
    scope: Scope,
    /// Those of the subscription that first wanted it.
    params: Params,
    /// The position of `base`. A view must have its history from here.
    since: Position,
    /// It is `None` until the first read has ended.
    base: Option<Fold>,
    /// The rows that have come or gone after `since`, in order. Those of groups that the view did not have then may be missing.
    log: VecDeque<Logged>,
    log_bytes: usize,
    /// The position that it will move on to, and the tick at which that was the frontier.
    next: (Position, u64),
    reading: Option<Box<Reading>>,
    pub(super) used_at: u64,
}

struct Logged {
    position: Position,
    group: Key,
    inputs: Key,
    weight: i64,
}

/// The read of all its groups, or of those that have entered or left, at the position that it moves on to.
struct Reading {
    listing: Option<Listing>,
    scan: Scan,
    /// A group that is not here has entered.
    moves: BTreeMap<Key, i64>,
    fold: Fold,
    fetch: Option<(FetchId, Arc<[Group]>)>,
}

fn aggregate(plan: &SharedPlan) -> &Aggregate {
    plan.plan.aggregate.as_ref().expect("only an aggregate has tallies")
}

impl Logged {
    fn bytes(&self) -> usize {
        size_of::<Logged>() + self.group.encoded().len() + self.inputs.encoded().len()
    }
}

impl Tally {
    /// It follows the log from the views' frontier, which must be between transactions.
    pub(super) fn new(
        views: &Views,
        plan: &SharedPlan,
        (scope, params): (Scope, Params),
        tick: u64,
    ) -> Tally {
        let (since, (base, log, log_bytes, reading)) = (views.frontier(), Default::default());
        let mut tally =
            Tally { scope, params, since, base, log, log_bytes, next: (since, tick), reading, used_at: tick };
        let (mut listing, arrangement) = (Listing::new(since), plan.outer().paths[0].index.arrangement);
        match &tally.scope {
            Scope::View(id) => {
                views.get(*id).iter().for_each(|it| listing.add_view(views, it, arrangement, Plan::OUTER))
            }
            Scope::Group(key) => listing.add(Group { arrangement, key: key.clone() }),
        }
        tally.begin_reading(plan, listing, BTreeMap::new());
        tally
    }

    fn begin_reading(&mut self, plan: &SharedPlan, listing: Listing, moves: BTreeMap<Key, i64>) {
        let (scan, fold) = (Scan::new(Vec::new(), self.next.0, None, 0), Tally::empty_fold(plan));
        self.reading = Some(Box::new(Reading { listing: Some(listing), scan, moves, fold, fetch: None }));
    }

    /// One that loses nothing of a tally's that is added to it.
    pub fn empty_fold(plan: &SharedPlan) -> Fold {
        Fold::new(DEPTH * aggregate(plan).spare)
    }

    pub(super) fn bytes(&self) -> usize {
        let folds = self.base.iter().chain(self.reading.as_ref().map(|it| &it.fold));
        size_of::<Tally>() + self.params.bytes() + self.log_bytes + folds.map(Fold::bytes).sum::<usize>()
    }

    /// Its view, if it is of one.
    fn view<'v>(&self, views: &'v Views) -> Result<Option<&'v View>, Loss> {
        let Scope::View(id) = self.scope else { return Ok(None) };
        views.get(id).filter(|view| view.is_hydrated_at(self.since)).map(Some).ok_or(Loss::Passing)
    }

    /// The groups that have entered its view by a position, with 1, and those that have left it, with -1.
    fn moves(&self, plan: &SharedPlan, view: Option<&View>, at: Position) -> BTreeMap<Key, i64> {
        let Some(view) = view else { return BTreeMap::new() };
        let values = view.deltas_in(Span { after: self.since, through: at }).map(|it| &it.value);
        let moves = values.map(|it| {
            let [was, is] = [self.since, at].map(|at| has_key((plan, &self.params), view, it, at));
            (it.clone(), i64::from(is) - i64::from(was))
        });
        moves.filter(|(_, sign)| *sign != 0).collect()
    }

    /// Adds the changes up to a position, in the groups that it had at `since`. Returns how many it has looked at.
    fn add_changes(
        &self,
        fold: &mut Fold,
        (plan, view): (&SharedPlan, Option<&View>),
        at: Position,
        times: i64,
    ) -> usize {
        let count = self.log.partition_point(|it| it.position <= at);
        for Logged { group, inputs, weight, .. } in self.log.range(..count) {
            if view.is_none_or(|view| has_key((plan, &self.params), view, group, self.since))
                || planted!("tally-counts-new-groups-twice")
            {
                fold.add(aggregate(plan), inputs.encoded(), times * weight);
            }
        }
        count
    }

    /// Adds its rows at a position so many times, or else returns `None`. The caller must add those of the groups that it
    /// returns, as many times as each says.
    pub fn add_to(
        &self,
        (fold, times): (&mut Fold, i64),
        (plan, views): (&SharedPlan, &Views),
        at: Position,
        budget: &mut Budget,
    ) -> Option<BTreeMap<Key, i64>> {
        let (base, view) = (self.base.as_ref().filter(|_| self.since <= at)?, self.view(views).ok()?);
        fold.merge(aggregate(plan), base, times);
        budget.charge(base.bytes() / 64 + 2 * self.add_changes(fold, (plan, view), at, times));
        Some(self.moves(plan, view, at))
    }

    /// Takes in a changed row, and returns the memory that this adds.
    pub(super) fn follow(
        &mut self,
        plan: &SharedPlan,
        change: &Candidate,
        budget: &mut Budget,
    ) -> Result<usize, Loss> {
        budget.spend(1).ok_or(Loss::Passing)?;
        let (outer, Candidate { position, group, before, after, .. }) = (plan.outer(), change);
        let (mut logged, bytes) = ([None, None], self.log_bytes);
        for (row, logged) in [before, after].into_iter().zip(&mut logged) {
            if let Some(row) = row.as_ref().filter(|row| outer.paths[0].index.by.has_key(row, &group.key))
                && counts(plan, &self.params, row, budget)?
            {
                let (inputs, steps) = aggregate(plan).inputs(row)?;
                budget.charge(2 + filter_units(steps));
                *logged = Some(inputs);
            }
        }
        let weights = if logged[0] == logged[1] { &[][..] } else { &[-1, 1] };
        for (inputs, &weight) in
            logged.into_iter().zip(weights).filter_map(|(it, weight)| Some((it?, weight)))
        {
            let logged = Logged { position: *position, group: group.key.clone(), inputs, weight };
            self.log_bytes += logged.bytes();
            self.log.push_back(logged);
        }
        Ok(self.log_bytes - bytes)
    }

    /// Lists more of the groups that it is to read. Returns false if there are more still.
    pub(super) fn list(&mut self, plan: &SharedPlan, views: &Views, empty: &EmptyGroups) -> bool {
        let Some(Reading { listing: place @ Some(_), scan, .. }) = self.reading.as_deref_mut() else {
            return true;
        };
        let (at, listing) = (self.next.0, place.as_mut().expect("it was just seen"));
        let is_wanted = |group: &Group| !empty.is_empty_from(group, at);
        match listing.run(
            views,
            |_, rows| Ok(is_supported(plan, &self.params, rows, at)),
            is_wanted,
            &mut Budget::unlimited(),
        ) {
            Ok(None) => return false,
            Ok(Some(groups)) => {
                let window = views.tuning.first_groups.cap(groups.len());
                (*place, *scan) = (None, Scan::new(groups, at, None, window));
            }
            // Its view has gone, as the next tick finds.
            Err(_) => {}
        }
        true
    }

    pub(super) fn next_read(&mut self, id: FetchId, views: &Views) -> Option<ReadRequest> {
        let Reading { scan, fetch, .. } = self.reading.as_deref_mut().filter(|it| it.fetch.is_none())?;
        let (groups, after) = scan.next_read()?;
        *fetch = Some((id, groups.clone()));
        let (want, limit_bytes) = (scan.want(), scan.page_bytes(&views.tuning));
        Some(ReadRequest {
            groups,
            want,
            after,
            limit_bytes,
            priority: Priority::Resume,
            asker: None,
            filter: None,
        })
    }

    pub(super) fn take_page(
        &mut self,
        id: FetchId,
        (plan, views): (&SharedPlan, &Views),
        answer: &Result<Page, ReadFailure>,
    ) -> Result<(), Loss> {
        let Some(Reading { scan, moves, fold, fetch, .. }) = self.reading.as_deref_mut() else {
            return Ok(());
        };
        let Some((_, asked)) = fetch.take_if(|(own, _)| *own == id) else { return Ok(()) };
        let page = answer
            .as_ref()
            .map_err(|it| if *it == ReadFailure::Invalid { Loss::Lasting } else { Loss::Passing })?;
        let budget = &mut Budget::new(views.tuning.summary_work.get());
        for item in &page.items {
            let row = item.new.as_ref().expect("a page of rows has only rows");
            if counts(plan, &self.params, row, budget)? {
                let sign = moves.get(&asked[item.group as usize].key);
                budget.charge(filter_units(fold.add_row(aggregate(plan), row, *sign.unwrap_or(&1))?));
            }
            budget.spend(1).ok_or(Loss::Lasting)?;
        }
        if views.tuning.tally_bytes.is_exceeded_by(fold.bytes()) {
            return Err(Loss::Lasting);
        }
        scan.advance(&asked, page, &views.tuning);
        self.move_on_if_read(plan, views)
    }

    fn move_on_if_read(&mut self, plan: &SharedPlan, views: &Views) -> Result<(), Loss> {
        let view = self.view(views)?;
        let Some(reading) = self.reading.take_if(|it| it.listing.is_none() && it.scan.is_finished()) else {
            return Ok(());
        };
        let mut base = self.base.take().unwrap_or_else(|| Tally::empty_fold(plan));
        base.merge(aggregate(plan), &reading.fold, 1);
        let count = self.add_changes(&mut base, (plan, view), self.next.0, 1);
        self.log_bytes -= self.log.drain(..count).map(|it| it.bytes()).sum::<usize>();
        self.log.shrink_to(2 * self.log.len());
        base.settle(DEPTH * aggregate(plan).spare);
        if views.tuning.tally_bytes.is_exceeded_by(base.bytes()) {
            return Err(Loss::Lasting);
        } else if base.has_fewer_values_than(aggregate(plan).spare) {
            return Err(Loss::Passing);
        }
        (self.since, self.base) = (self.next.0, Some(base));
        Ok(())
    }

    /// Begins to move on, if it is time. Returns whether it has groups to read.
    ///
    /// It stays a little behind the frontier, since a first sync is of a position that was the frontier when it was asked for.
    pub(super) fn tick(
        &mut self,
        plan: &SharedPlan,
        (views, empty): (&Views, &EmptyGroups),
        tick: u64,
    ) -> Result<bool, Loss> {
        let (view, tuning) = (self.view(views)?, &views.tuning);
        let has_moves = |view: &View| view.changed_in(Span { after: self.since, through: views.frontier() });
        if self.reading.is_none() && self.next.0 == self.since {
            if !self.log.is_empty() || view.is_some_and(has_moves) {
                self.next = (views.frontier(), tick);
            }
        } else if self.reading.is_none()
            && (tuning.tally_lag.count(tick >= self.next.1 + tuning.tally_lag.ticks())
                || tuning.summary_changes.is_exceeded_by(self.log.len()))
        {
            let (moves, mut listing) = (self.moves(plan, view, self.next.0), Listing::new(self.next.0));
            let arrangement = plan.outer().paths[0].index.arrangement;
            moves.keys().for_each(|key| listing.add(Group { arrangement, key: key.clone() }));
            self.begin_reading(plan, listing, moves);
            self.list(plan, views, empty);
        }
        self.move_on_if_read(plan, views)?;
        Ok(self.reading.is_some())
    }
}
