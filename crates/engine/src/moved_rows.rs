//! The rows that a span of transactions may have moved.
//!
//! Their groups are read once, as they are at the end of the span, however many transactions moved them. The
//! span's own changes supply the earlier versions. A version is a candidate for a transaction if it was current
//! then, and the transaction did not write the row: a row that it wrote is already a candidate as a change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use sv_model::{Cursor, Group, Key, Page, Position, Row, SortKey, Xid, planted};

use crate::budget::Budget;
use crate::bundle::{Bundle, Cut};
use crate::event::Candidate;
use crate::gaps::Gaps;
use crate::ids::{Map, PlanId};
use crate::meter::Meter;
use crate::move_quotas::MoveQuotas;
use crate::moves::{Located, Need};
use crate::operator::Operator;
use crate::progress::{Progress, Span};
use crate::reach::ViewKey;
use crate::routing::{Posts, Router};
use crate::scan::Scan;
use crate::shared::Shared;
use crate::trail::Trail;

/// When each row was written during the span, by primary key. It need only know of the changes that were routed,
/// because a version that concerns somebody is in a group that they reach, and so are the changes at both its ends.
pub struct Writes(Map<Key, SmallVec<[Position; 1]>>);

impl Writes {
    pub fn of(changes: &[Arc<Candidate>]) -> Arc<Writes> {
        let mut writes = Map::<Key, SmallVec<_>>::default();
        for change in changes {
            writes.entry(change.primary_key.clone()).or_default().push(change.position);
        }
        writes.values_mut().for_each(|positions| positions.sort_unstable());
        Arc::new(Writes(writes))
    }

    /// The first write to the row at or after a position.
    fn next(&self, primary_key: &Key, position: Position) -> Option<Position> {
        let positions = self.0.get(primary_key)?;
        positions.get(positions.partition_point(|written| *written < position)).copied()
    }
}

/// Routing cannot pause, and takes each row once for each move that needs it. Past this many repeats, live readers catch up.
const MOST_REPEATS: usize = 1 << 17;
/// The same for all of a plan's reads together. With more in hand, the node would hold the log until it had delivered them.
const MOST_REPEATS_OF_PLAN: usize = 2 * MOST_REPEATS;
/// Repeats are foreseen from one row in so many, and from no more than so many rows of a page.
const ROWS_PER_SAMPLE: usize = 64;
const MOST_SAMPLES: usize = 128;

/// How many more moves than one need a page's average row: those of its own read, and those of all the plan's.
#[derive(Default)]
pub struct Overlap {
    own: f64,
    of_plan: f64,
}

/// The number of one of the [`Located`] moves that share the read.
type Cause = usize;
/// The number of one of their lists of changed views.
type Readers = usize;

pub struct MovedRows {
    start: Progress,
    /// It moves earlier if the rows do not fit in `limit_bytes`. Everything up to it is complete all the same.
    end: Progress,
    views: Vec<Vec<ViewKey>>,
    /// One for each of those lists. It is empty if the needs name their transactions.
    trails: Vec<Trail>,
    /// Which of those lists each [`Located`] has.
    readers: Vec<Range<Readers>>,
    /// In the order of their groups.
    needs: Vec<(Need, Cause)>,
    scan: Scan,
    writes: Arc<Writes>,
    found: Vec<(Arc<Candidate>, Readers)>,
    bytes: usize,
    /// How many of those are of a row that was found already.
    repeats: usize,
    /// About how often the plan's moves will repeat the rows that it has read.
    repeats_of_plan: usize,
    limit_bytes: usize,
    /// Moves have quotas, and are cut short, only for an operator with an [order](Operator::order).
    quotas: Option<MoveQuotas>,
    /// A scope's moves are cut whole, once they prove to be large.
    gaps: Option<Gaps>,
    cuts: Vec<(Vec<Cut>, Readers)>,
}

impl MovedRows {
    /// `changes` are the changed rows between `start` and `end`, from which `writes` was made.
    pub fn new(
        router: Router<'_>,
        (start, end): (Progress, Progress),
        located: Vec<Located>,
        (changes, writes): (&[Arc<Candidate>], Arc<Writes>),
        (limit_bytes, may_skim): (usize, bool),
    ) -> MovedRows {
        let span = Span { after: start.complete(), through: end.begun() };
        let (order, mut trails, mut counts) = (Operator::of(router.plan).order(), Vec::new(), Vec::new());
        let (mut views, mut readers, mut needs) = (Vec::new(), Vec::new(), Vec::new());
        for (cause, Located { views: changed, needs: own }) in located.into_iter().enumerate() {
            let is_traced = own.iter().any(|need| need.moved_by.is_none());
            let trail = |same: &Vec<ViewKey>| is_traced.then(|| trail_of(router, same, span));
            trails.extend(changed.iter().map(trail).map(Option::unwrap_or_default));
            counts.extend(order.map(|_| transactions(&trails[views.len()], &own, span).len()));
            readers.push(views.len()..views.len() + changed.len());
            views.extend(changed);
            needs.extend(own.into_iter().map(|need| (need, cause)));
        }
        let quotas = order.map(|_| MoveQuotas::new(router, &counts, may_skim));
        needs.sort_by(|(a, _), (b, _)| a.group.cmp(&b.group));
        let groups = needs.chunk_by(|(a, _), (b, _)| a.group == b.group).map(|same| same[0].0.group.clone());
        let scan = match quotas.as_ref().zip(order) {
            Some((quotas, order)) => Scan::ordered(groups.collect(), end.begun(), quotas.range(order)),
            None => Scan::new(groups.collect(), end.begun(), start.cursor().cloned(), usize::MAX),
        };
        let (found, cuts) = Default::default();
        let mut moved = MovedRows {
            start,
            end,
            views,
            trails,
            readers,
            needs,
            scan,
            writes,
            found,
            bytes: 0,
            repeats: 0,
            repeats_of_plan: 0,
            limit_bytes,
            quotas,
            gaps: router.plan.is_scope.then(Gaps::default),
            cuts,
        };
        moved.count_groups(router);
        let first_move = moved.needs.iter().map(|(need, _)| moved.earliest(need)).min();
        for change in changes.iter().filter(|change| first_move.is_some_and(|first| first < change.position))
        {
            let Some(old) = &change.before else { continue };
            let is_needed = |group: &Group| !Self::needs_of(&moved.needs, group).is_empty();
            for group in router.plan.movable_groups(old, is_needed) {
                moved.consider(router, &group, old, Some(change.position));
            }
        }
        moved.drop_gaps();
        moved.drop_groups_past_end(router);
        moved
    }

    fn count_groups(&mut self, router: Router<'_>) {
        let Some(gaps) = &mut self.gaps else { return };
        let mut groups = BTreeMap::<_, usize>::new();
        for (moved_by, cause) in self.needs.iter().filter_map(|(need, cause)| Some((need.moved_by?, *cause)))
        {
            *groups.entry((moved_by, cause)).or_default() += 1;
        }
        for (((position, xid), cause), count) in groups {
            for readers in self.readers[cause].clone() {
                if gaps.count_groups(router, ((position, readers), &self.views[readers]), count) {
                    self.cuts.push((vec![Cut::whole(position, xid)], readers));
                }
            }
        }
    }

    /// Forgets the rows of the moves that have become gaps, and stops reading for them.
    fn drop_gaps(&mut self) {
        let Some(gaps) = self.gaps.as_ref().filter(|_| !self.cuts.is_empty()) else { return };
        self.found.retain(|(candidate, readers)| !gaps.has((candidate.position, *readers)));
        let mut are_traced = Map::default();
        self.needs.retain(|(need, cause)| {
            !self.readers[*cause].clone().all(|readers| match need.moved_by {
                Some((position, _)) => gaps.has((position, readers)),
                None => *are_traced.entry(readers).or_insert_with(|| {
                    self.trails[readers].transactions().all(|(position, _)| gaps.has((position, readers)))
                }),
            })
        });
        self.scan.retain(|group| !Self::needs_of(&self.needs, group).is_empty());
        self.count_bytes();
    }

    /// Makes gaps of all a scope's moves, which leaves nothing to read. No read may be under way.
    pub fn leave_gaps(&mut self) {
        let span = Span { after: self.start.complete(), through: self.end.begun() };
        let mut needs = std::mem::take(&mut self.needs);
        needs.sort_by_key(|(_, cause)| *cause);
        for same in needs.chunk_by(|a, b| a.1 == b.1) {
            let distinct = Map::from_iter(same.iter().map(|(need, _)| (need.moved_by, need)));
            for readers in self.readers[same[0].1].clone() {
                let all = transactions(&self.trails[readers], distinct.values().copied(), span);
                self.cuts.push((
                    all.into_iter().map(|(position, xid)| Cut::whole(position, xid)).collect(),
                    readers,
                ));
            }
        }
        self.found.clear();
        self.scan.retain(|_| false);
        self.count_bytes();
    }

    /// Has the first read be [short](crate::move_quotas) for the moves that are a small part of a summarised view.
    pub fn probe_first(&mut self, shared: &Shared, plan: PlanId) {
        let (Some(quotas), router) = (&mut self.quotas, shared.router(plan)) else { return };
        let mut groups = vec![0; self.readers.len()];
        self.needs.iter().for_each(|(_, cause)| groups[*cause] += 1);
        for (cause, lists) in self.readers.iter().enumerate() {
            let summarised = |(path, key): &ViewKey| {
                let id = shared.views.id_of(router.plan.family(*path), key)?;
                let summary = shared.summaries.get(router, (plan, id), shared.frontier())?;
                Some((shared.views.get(id).filter(|_| !summary.has_all_rows())?.values.len(), summary.end()))
            };
            let all = self.views[lists.clone()].iter().flatten().map(summarised).collect::<Option<Vec<_>>>();
            if let Some((values, end)) = all.into_iter().flatten().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
            {
                quotas.expect_none_before(cause, values / groups[cause].max(1), end);
            }
        }
        self.scan.change_rows(|_| quotas.next_rows());
    }

    /// Gives half of the moves that share the read a read of their own, unless there is only one. No read may be under way.
    pub fn split_off_half(&mut self) -> Option<MovedRows> {
        let cause = Some(self.readers.len() / 2).filter(|half| *half > 0)?;
        let list = self.readers[cause].start;
        fn take_from<T>(all: &mut Vec<(T, usize)>, first: usize) -> Vec<(T, usize)> {
            let taken = all.extract_if(.., |(_, number)| *number >= first);
            taken.map(|(it, number)| (it, number - first)).collect()
        }
        let mut other = MovedRows {
            start: self.start.clone(),
            end: self.end.clone(),
            views: self.views.split_off(list),
            trails: self.trails.split_off(list),
            readers: self.readers.drain(cause..).map(|it| it.start - list..it.end - list).collect(),
            needs: take_from(&mut self.needs, cause),
            scan: self.scan.clone(),
            writes: self.writes.clone(),
            found: take_from(&mut self.found, list),
            bytes: 0,
            repeats: 0,
            repeats_of_plan: 0,
            limit_bytes: self.limit_bytes,
            quotas: self.quotas.as_mut().map(|quotas| quotas.split_off(cause)),
            gaps: self.gaps.as_ref().map(|_| Gaps::default()),
            cuts: take_from(&mut self.cuts, list),
        };
        for half in [self, &mut other] {
            half.scan.retain(|group| !Self::needs_of(&half.needs, group).is_empty());
            half.count_bytes();
        }
        Some(other)
    }

    pub fn views(&self) -> Vec<ViewKey> {
        self.views.concat()
    }

    /// For each move that needs any of these ascending groups, those groups and the views that changed.
    pub fn moves_that_need<'g>(&self, groups: &'g [Group]) -> Vec<(Vec<&'g Group>, Vec<ViewKey>)> {
        let mut needed = vec![Vec::new(); self.readers.len()];
        for group in groups {
            self.needs[Self::needs_of(&self.needs, group)].iter().for_each(|(_, it)| needed[*it].push(group));
        }
        needed.iter_mut().for_each(Vec::dedup);
        let moves = needed.into_iter().zip(&self.readers).filter(|(groups, _)| !groups.is_empty());
        moves.map(|(groups, lists)| (groups, self.views[lists.clone()].concat())).collect()
    }

    /// How many groups it has listed and may yet read, counting each once for each move.
    pub fn groups(&self) -> usize {
        self.needs.len()
    }

    pub fn is_of_ticks(&self) -> bool {
        self.trails.iter().all(Trail::is_of_ticks)
    }

    /// Whether some group has the moved rows of many transactions in no order, and is read to its end for any of them.
    pub fn mixes_transactions(&self) -> bool {
        self.quotas.is_none() && self.needs.iter().any(|(need, _)| need.moved_by.is_none())
    }

    /// Whether it needs a group that is named by a value or a time, whoever's rows that has.
    pub fn reads_for_everybody(&self) -> bool {
        self.needs.iter().any(|(need, _)| !need.is_access_group)
    }

    pub fn is_too_much_to_route(&self) -> bool {
        self.repeats > MOST_REPEATS || self.repeats_of_plan > MOST_REPEATS_OF_PLAN
    }

    pub fn end(&self) -> &Progress {
        &self.end
    }

    /// Whether a move may have been cut short of its whole quota.
    pub fn has_skimmed(&self) -> bool {
        !self.cuts.is_empty() && self.quotas.as_ref().is_some_and(MoveQuotas::are_skimming)
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.needs.len() * (size_of::<(Need, Cause)>() + size_of::<Group>())
    }

    pub fn scan(&self) -> &Scan {
        &self.scan
    }

    /// `reads` are all of the plan's live ones. Windows take only their first rows, however many moves need a group.
    pub fn overlap<'r>(
        &self,
        router: Router<'_>,
        reads: impl Iterator<Item = &'r MovedRows> + Clone,
        (asked, page): (&[Group], &Page),
    ) -> Overlap {
        let (mut overlap, step) = (Overlap::default(), ROWS_PER_SAMPLE.max(page.items.len() / MOST_SAMPLES));
        let samples = page.items.chunks_exact(step).map(|items| &items[0]).filter(|item| {
            let is_wanted = |row: &Row| router.plan.outer().admits(row) && router.sifts_in(row);
            !Operator::of(router.plan).takes_cuts() && item.new.as_ref().is_some_and(is_wanted)
        });
        for group in samples.map(|item| &asked[item.group as usize]) {
            let moves = |read: &MovedRows| {
                let needs = read.needs[Self::needs_of(&read.needs, group)].iter();
                needs.filter(|(need, _)| need.moved_by.is_some() && need.null_side.is_none()).count()
            };
            let share = |moves: usize| (moves.saturating_sub(1) * step) as f64 / page.items.len() as f64;
            overlap.own += share(moves(self));
            overlap.of_plan += share(reads.clone().map(moves).sum());
        }
        overlap
    }

    /// Takes a page for live delivery, unless its rows would be [too much to route](Self::is_too_much_to_route).
    pub fn take_live_page(
        &mut self,
        (router, overlap): (Router<'_>, Overlap),
        asked: &[Group],
        page: Page,
        budget: &mut Budget,
    ) {
        let (repeats, of_plan, rows) = (self.repeats, self.repeats_of_plan, page.items.len() as f64);
        self.repeats += (overlap.own * rows) as usize;
        self.repeats_of_plan += (overlap.of_plan * rows) as usize;
        if !self.is_too_much_to_route() {
            self.repeats = repeats;
            let taken = self.take_page(router, asked, page, budget);
            self.repeats_of_plan = of_plan + (overlap.of_plan * taken as f64) as usize;
        }
    }

    /// Takes the page that answers the scan's last read. Returns how many of its rows will not be read again.
    pub fn take_page(
        &mut self,
        router: Router<'_>,
        asked: &[Group],
        mut page: Page,
        budget: &mut Budget,
    ) -> usize {
        let end = self.end.clone();
        self.consider_page(router, asked, &mut page, budget);
        self.scan.advance(asked, &page, &router.plan.tuning);
        if self.quotas.is_some() && page.more.is_some() {
            self.consider_unsent_copies(router, asked, &page, budget);
            self.cut_at_quotas(router, asked, &page);
        }
        self.drop_gaps();
        if self.end != end || self.end.cursor().is_some() {
            self.drop_groups_past_end(router);
        }
        page.items.len()
    }

    /// A row is found once for each move that needs it, so the page's size is no bound on the work. The page is therefore
    /// ended early, as the store might have ended it, once a step's work is done, the quotas are due to be looked at, or a
    /// move has become a gap.
    fn consider_page(&mut self, router: Router<'_>, asked: &[Group], page: &mut Page, budget: &mut Budget) {
        let (tuning, may_be_met) = (&router.plan.tuning, self.quotas.as_ref().map(MoveQuotas::may_be_met_by));
        let (mut rows, mut repeats, cuts) = (0, 0, self.cuts.len());
        for item in &page.items {
            let (group, row) =
                (&asked[item.group as usize], item.new.as_ref().expect("a page of rows has only rows"));
            rows += 1;
            repeats += self.consider(router, group, row, None).saturating_sub(1);
            let is_enough = repeats > tuning.turn.get()
                && (repeats > tuning.values_per_step.get()
                    || may_be_met.as_ref().is_some_and(|by| by(rows, repeats)));
            if (is_enough || self.cuts.len() > cuts) && rows < page.items.len() {
                let primary_key = router.plan.plan.table.primary_key_of(row);
                page.more = Some(Cursor { position: item.position, group: group.clone(), primary_key });
                page.last_seen = None;
                break;
            }
        }
        page.items.truncate(rows);
        budget.charge(asked.len() + 4 * rows + repeats);
    }

    /// Takes one of a group's rows at the end of the span, from a caller that has them all and will not use the scan.
    pub fn take_row(&mut self, router: Router<'_>, group: &Group, row: &Row) {
        self.consider(router, group, row, None);
    }

    /// An ordered page may end among the copies of its last row, and the others are never sent. Each group's copy is
    /// wanted here, since different moves need different groups.
    fn consider_unsent_copies(
        &mut self,
        router: Router<'_>,
        asked: &[Group],
        page: &Page,
        budget: &mut Budget,
    ) {
        let row = page.items.last().and_then(|item| item.new.as_ref()).expect("the page ends with a row");
        let copies = page.items.iter().rev().take_while(|item| item.new.as_ref() == Some(row));
        let sent = BTreeSet::from_iter(copies.map(|item| &asked[item.group as usize]));
        for group in
            router.plan.movable_groups(row, |it| !sent.contains(it) && asked.binary_search(it).is_ok())
        {
            budget.charge(4);
            self.consider(router, &group, row, None);
        }
    }

    /// Stops reading for the moves that have had enough rows, and cuts them after the page's last.
    fn cut_at_quotas(&mut self, router: Router<'_>, asked: &[Group], page: &Page) {
        let (Some(quotas), Some(order)) = (&mut self.quotas, Operator::of(router.plan).order()) else {
            return;
        };
        let rows =
            page.items.iter().filter_map(|item| Some((&asked[item.group as usize], item.new.as_ref()?)));
        for (group, _) in rows.clone().filter(|(_, row)| router.plan.outer().admits(row)) {
            // Few of the rows that a tick reads have moved, and its cut would reach every window of the plan.
            self.needs[Self::needs_of(&self.needs, group)]
                .iter()
                .filter(|(_, cause)| !self.trails[self.readers[*cause].start].is_of_ticks())
                .for_each(|(_, cause)| quotas.count_row(*cause));
        }
        // If the row has no key, the windows are cut before every row, and their own reads report the error.
        let last = rows.last().and_then(|(_, row)| order.key(row).ok());
        let key = last.map_or(SortKey::all().start, SortKey::just_after);
        quotas.reach(&key);
        let doubled = if self.trails.iter().any(Trail::is_of_ticks) { 2 * page.items.len() } else { 0 };
        // Live reads all share one bound, and a cohort has its own.
        let has_room = self.bytes < self.limit_bytes / if router.within.is_some() { 4 } else { 16 };
        quotas.spend_spare(page.items.len(), self.found.len(), has_room);
        self.scan.change_rows(|rows| rows.max(doubled).max(quotas.next_rows()));
        let span = Span { after: self.start.complete(), through: self.end.begun() };
        let mut met = Vec::from_iter(self.needs.extract_if(.., |(_, cause)| quotas.is_met(*cause)));
        met.sort_by_key(|(_, cause)| *cause);
        for same in met.chunk_by(|a, b| a.1 == b.1) {
            // Only the needs' transactions matter here, and one need stands for all that have the same.
            let distinct = Map::from_iter(same.iter().map(|(need, _)| (need.moved_by, need)));
            for readers in self.readers[same[0].1].clone() {
                let all = transactions(&self.trails[readers], distinct.values().copied(), span);
                let cuts = all.into_iter().map(|(position, xid)| Cut { position, xid, key: key.clone() });
                self.cuts.push((cuts.collect(), readers));
            }
        }
        self.scan.retain(|group| !Self::needs_of(&self.needs, group).is_empty());
    }

    /// Who is to decide which of the rows. The scan must be finished.
    pub fn route(mut self, router: Router<'_>, meter: &Meter) -> Posts {
        let mut distinct = Vec::from_iter(self.found.iter().map(|(candidate, _)| candidate.clone()));
        distinct.dedup_by(|a, b| Arc::ptr_eq(a, b));
        self.found.sort_by_key(|(_, cause)| *cause);
        let route = |found: &[(Arc<Candidate>, Readers)]| {
            let candidates = Vec::from_iter(found.iter().map(|(candidate, _)| candidate.clone()));
            router.route(&candidates, Some(&self.views[found[0].1]), meter)
        };
        let mut posts = Posts::from_iter(self.found.chunk_by(|a, b| a.1 == b.1).flat_map(route));
        // Routing each cause apart keeps a row from those who cannot have seen it move. But when several levels of
        // subqueries change at once, hundreds of causes lead to the same rows and the same readers.
        if distinct.len() < self.found.len() {
            let rows_apart = posts.iter().map(|(_, bundle)| bundle.rows()).sum();
            posts = router.route_within(rows_apart, &distinct, Some(&self.views()), meter).unwrap_or(posts);
        }
        for (mut cuts, cause) in self.cuts {
            cuts.retain(|cut| cut.position <= self.end.begun());
            let bundle = Arc::new(Bundle::Cuts(cuts));
            posts.extend(router.all_readers(&self.views[cause]).into_iter().map(|id| (id, bundle.clone())));
        }
        posts
    }

    fn needs_of(needs: &[(Need, Cause)], group: &Group) -> Range<usize> {
        let first = needs.partition_point(|(need, _)| need.group < *group);
        // Nearly every group has one need, but one may have thousands.
        let is_its = |(need, _): &(Need, Cause)| need.group == *group;
        let end =
            if needs.get(first + 1).is_some_and(is_its) { needs.len() } else { needs.len().min(first + 1) };
        first..first + needs[first..end].partition_point(is_its)
    }

    fn earliest(&self, need: &Need) -> Position {
        need.moved_by.map_or(Position(self.start.complete().0 + 1), |(position, _)| position)
    }

    /// Makes the candidates for one version of a row in a group. The version lasted until a transaction replaced
    /// it, or else to the end of the span. Returns how many moves it was considered for.
    fn consider(
        &mut self,
        router: Router<'_>,
        group: &Group,
        row: &Row,
        replaced: Option<Position>,
    ) -> usize {
        let (plan, span) = (router.plan, Span { after: self.start.complete(), through: self.end.begun() });
        let needs = &self.needs[Self::needs_of(&self.needs, group)];
        if needs.is_empty() || !plan.outer().admits(row) {
            return 0;
        } else if !router.sifts_in(row) {
            plan.unwanted_rows.fetch_add(router.within.is_none().into(), Relaxed);
            return 0;
        }
        let mut moves = SmallVec::<[(Position, Xid, bool, Readers); 2]>::new();
        let is_null = |term| plan.term(term).index.as_ref().is_none_or(|index| index.by.key(row).has_null());
        let needs = needs.iter().filter(|(need, _)| need.null_side.is_none_or(is_null));
        for (Need { moved_by, is_access_group, .. }, cause) in needs {
            for readers in self.readers[*cause].clone() {
                let traced = match moved_by {
                    None => self.trails[readers].trace(router, row),
                    Some(_) => Vec::new(),
                };
                let all = moved_by.iter().chain(traced.iter().filter(|(at, _)| span.contains(*at)));
                moves.extend(all.map(|&(at, xid)| (at, xid, *is_access_group, readers)));
            }
        }
        let (considered, primary_key) = (moves.len(), plan.plan.table.primary_key_of(row));
        moves.retain(|(at, ..)| match self.writes.next(&primary_key, *at) {
            next if planted!("moved-row-of-a-later-version") => next != Some(*at) && replaced.is_none(),
            next => next == replaced && replaced != Some(*at),
        });
        moves.sort_unstable();
        moves.dedup();
        if let Some(gaps) = &mut self.gaps {
            moves.retain(|&mut (position, xid, _, readers)| {
                if gaps.count(router, ((position, readers), &self.views[readers]), 1) {
                    self.cuts.push((vec![Cut::whole(position, xid)], readers));
                }
                !gaps.has((position, readers))
            });
        }
        // The candidates for all the row's groups share one copy.
        let copy = std::cell::LazyCell::new(|| row.detached());
        let mut own_groups = router.access_groups([row].into_iter());
        own_groups.retain(|own| router.may_reach(own));
        let known = self.found.len();
        for same in moves.chunk_by(|a, b| (a.0, a.2) == (b.0, b.2)) {
            let (position, xid, is_access_group, _) = same[0];
            for own in own_groups.iter().cloned() {
                let order = (position, &own, &primary_key);
                let is_wanted = !is_access_group || own == *group;
                if is_wanted && !self.start.includes(order) && self.end.includes(order) {
                    let at = Cursor { position, group: own, primary_key: primary_key.clone() };
                    let candidate = Arc::new(Candidate::moved(at, xid, &copy));
                    self.bytes += Self::bytes_of(&candidate, same.len());
                    self.found.extend(same.iter().map(|(.., cause)| (candidate.clone(), *cause)));
                }
            }
        }
        self.repeats += (self.found.len() - known).saturating_sub(own_groups.len());
        if self.bytes > self.limit_bytes {
            self.keep_first_half();
        }
        considered
    }

    fn keep_first_half(&mut self) {
        self.found.sort_by(|(a, _), (b, _)| a.order().cmp(&b.order()));
        let Some((middle, _)) = self.found.get(self.found.len().saturating_sub(1) / 2) else { return };
        self.end = self.start.cut_at(middle.cursor());
        self.found.retain(|(candidate, _)| self.end.includes(candidate.order()));
        self.count_bytes();
    }

    fn count_bytes(&mut self) {
        let distinct = self.found.chunk_by(|(a, _), (b, _)| Arc::ptr_eq(a, b));
        self.bytes = distinct.map(|same| Self::bytes_of(&same[0].0, same.len())).sum();
    }

    fn bytes_of(candidate: &Candidate, causes: usize) -> usize {
        candidate.bytes() + causes * size_of::<(Arc<Candidate>, Readers)>()
    }

    /// Stops reading groups whose remaining rows would all come after the end.
    fn drop_groups_past_end(&mut self, router: Router<'_>) {
        let only_arrangement = router.plan.only_index().map(|index| index.arrangement);
        let (resumed, first_key) = (self.scan.resume_point(), Key::default());
        let mut needs = std::mem::take(&mut self.needs);
        needs.retain(|(need, _)| {
            let (position, group) = (self.earliest(need), &need.group);
            if !need.is_access_group && only_arrangement != Some(group.arrangement) {
                // The stream's order is by another key, so any of the group's rows may come first.
                return position <= self.end.begun();
            }
            let passed = resumed.as_ref().filter(|cursor| cursor.group == *group);
            self.end.includes((position, group, passed.map_or(&first_key, |cursor| &cursor.primary_key)))
        });
        self.scan.retain(|group| !Self::needs_of(&needs, group).is_empty());
        self.needs = needs;
    }
}

/// A cohort's page may have a hundred rows to trace among 30,000 flips. It holds its views, so it need not copy them.
fn trail_of(router: Router<'_>, same: &[ViewKey], span: Span) -> Trail {
    let is_keyed = |(path, _): &ViewKey| {
        router.plan.timed_by(*path).is_none() && router.plan.plan.selects[router.plan.select_of(*path)].keyed
    };
    let only_traces = !Operator::of(router.plan).takes_cuts();
    match same {
        [view] if router.within.is_some() && only_traces && is_keyed(view) => {
            Trail::in_place(router, view, span)
        }
        _ => Trail::of(router, &same[0], span),
    }
}

/// The transactions of the span in which a change to some views may have moved the rows of some groups.
fn transactions<'n>(
    trail: &Trail,
    needs: impl IntoIterator<Item = &'n Need>,
    span: Span,
) -> BTreeSet<(Position, Xid)> {
    let known = BTreeSet::from_iter(needs.into_iter().map(|need| need.moved_by));
    let traced = known.contains(&None).then(|| trail.transactions()).into_iter().flatten();
    known.into_iter().flatten().chain(traced.filter(|(position, _)| span.contains(*position))).collect()
}
