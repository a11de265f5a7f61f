//! One relation's rows for a key, as one subscription sees them at one position.
//!
//! Unlike a [probe](crate::probe), a lookup needs no view to be hydrated beforehand. It notes those that are missing, and
//! its caller tries again when they are loaded. It also notes what its answers depend on.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::value::TOO_MUCH_WORK;
use sv_model::{Group, Key, Position, Row, planted};
use sv_query::{EvalError, Keys, Params, Plan, RelationPlan, SelectId, Subqueries};

use super::alarms::Timed;
use super::dependents::{Dependent, Edge, Question, Source};
use super::groups::Rows;
use super::orders::Pin;
use super::parties::Notice;
use super::visible::Visible;
use super::watches::Watch;
use crate::budget::filter_units;
use crate::ids::{FamilyId, Map, ViewId};
use crate::probe::{NOT_HYDRATED, Reader};
use crate::progress::Span;
use crate::ticks::{Crossings, reading_at, ticks};
use crate::views::{Supports, View, Views};

/// One transaction's lookups cannot be interrupted. They give up once costly filters have taken this much work, which is
/// about a quarter of a second. Ordinary filters do not count. A private follower, which can pause, then takes over.
const MOST_FILTER_WORK: usize = 1 << 23;

/// A lookup that is catching up looks at this many later ticks, and is repeated at the next.
const TICKS_AHEAD: usize = 128;

/// A select, and the place of one of its access paths.
type Path = (SelectId, usize);

type Answer = (bool, Arc<Question>);

/// What some lookups have read, and what they could not.
#[derive(Default)]
pub struct Trace {
    /// If there are any, the answers mean nothing.
    pub missing: Vec<(FamilyId, Key)>,
    /// The earliest position at which one of those was needed.
    pub missing_from: Option<Position>,
    /// The groups that a private follower has yet to read, each with its relation. They spoil the answers too.
    pub lacking: Vec<(Group, u8)>,
    pub views: Vec<ViewId>,
    /// What the filters' subqueries have read.
    pub watches: Vec<Watch>,
    /// What depends on each of those.
    pub edges: Vec<Edge>,
    /// For each, the first later transaction that the views already have, and that may change a subquery's answer.
    pub next_flips: Vec<Notice>,
    pub work: usize,
    filter_work: usize,
    sorting_work: usize,
    merging_work: usize,
    /// The orders that they have used.
    pub pins: Vec<Pin>,
}

impl Trace {
    /// Returns the work so far, for a caller that can pause here.
    pub fn take_work(&mut self) -> usize {
        self.filter_work = 0;
        std::mem::take(&mut self.work)
    }
}

pub struct Lookup<'a> {
    pub views: &'a Views,
    /// Where it finds the relation's groups, unless they are among those views.
    pub visible: Option<&'a Visible>,
    index: u8,
    pub relation: &'a RelationPlan,
    /// By select, and by the place of its access path.
    families: &'a [Vec<FamilyId>],
    pub params: &'a Params,
    pub position: Position,
    trace: &'a RefCell<Trace>,
    /// Whether its answers will be relied on after the position.
    is_watched: bool,
    /// Whether it also notes which rows depend on its watches.
    has_edges: bool,
    /// What the present row or question has depended on so far.
    sources: RefCell<Vec<Source>>,
    /// The group that it has last tested, with how many of its rows have depended on each source.
    tested: RefCell<(ViewId, BTreeMap<Source, usize>)>,
    /// Whether many rows may ask what the present one does.
    is_one_of_many: Cell<bool>,
    /// Those that took long to find, or that many rows may ask for.
    answers: RefCell<Map<(SelectId, Key), Answer>>,
    /// The views that each path of a subquery reads, in order.
    reached: RefCell<Vec<(Path, Rc<[ViewId]>)>>,
    /// How often it has read the clock, and for each select what the next ticks that the views already have will cross.
    readings: Cell<usize>,
    crossings: RefCell<Map<SelectId, Crossings>>,
}

impl<'a> Lookup<'a> {
    pub fn new(
        (reader, visible, trace): (Reader<'a>, Option<&'a Visible>, &'a RefCell<Trace>),
        index: u8,
        position: Position,
        is_watched: bool,
    ) -> Lookup<'a> {
        let (sources, tested, is_one_of_many, answers, reached, readings, crossings) = Default::default();
        Lookup {
            views: reader.views,
            visible,
            index,
            relation: &reader.plan.plan.relations[usize::from(index)],
            families: &reader.plan.related_families[usize::from(index)],
            params: reader.params.of_relation(index.into()),
            position,
            trace,
            is_watched,
            has_edges: false,
            sources,
            tested,
            is_one_of_many,
            answers,
            reached,
            readings,
            crossings,
        }
    }

    /// The lookups before and after a transaction.
    pub fn around(
        context @ (_, visible, _): (Reader<'a>, Option<&'a Visible>, &'a RefCell<Trace>),
        index: u8,
        position: Position,
    ) -> [Lookup<'a>; 2] {
        let after = Lookup { has_edges: visible.is_none(), ..Lookup::new(context, index, position, true) };
        [Lookup::new(context, index, position.before(), false), after]
    }

    /// The view that has the relation's rows for a key, whether or not it is hydrated.
    pub fn id_of(&self, key: &Key) -> Option<ViewId> {
        match self.visible {
            None => self.views.id_of(self.families[Plan::OUTER][0], key),
            Some(visible) => visible.id_of(self.stored_as(key), self.index),
        }
    }

    /// That view, unless it is missing.
    pub fn group(&self, key: &Key) -> Option<(ViewId, &'a View)> {
        let Some(visible) = self.visible else { return self.view(self.families[Plan::OUTER][0], key) };
        let id = self.id_of(key);
        self.trace.borrow_mut().lacking.extend(id.is_none().then(|| (self.stored_as(key), self.index)));
        id.map(|id| (id, visible.get(id)))
    }

    /// A view that is referred to.
    pub fn group_by_id(&self, id: ViewId) -> &'a View {
        let shared = || self.views.get(id).expect("a view is kept while it is used");
        self.visible.map_or_else(shared, |visible| visible.get(id))
    }

    fn stored_as(&self, key: &Key) -> Group {
        let arrangement = self.relation.plan.selects[Plan::OUTER].paths[0].index.arrangement;
        Group { arrangement, key: key.clone() }
    }

    fn view(&self, family: FamilyId, key: &Key) -> Option<(ViewId, &'a View)> {
        let mut trace = self.trace.borrow_mut();
        trace.work += 2;
        let found = self.views.id_of(family, key).and_then(|id| Some((id, self.views.get(id)?)));
        let found = found.filter(|(_, view)| view.is_hydrated_at(self.position));
        match found {
            Some((id, _)) => trace.views.push(id),
            None => {
                trace.missing.push((family, key.clone()));
                trace.missing_from = trace.missing_from.into_iter().chain([self.position]).min();
            }
        }
        found
    }

    /// Whether the relation's shape admits the row, and then its client's filter too.
    pub fn includes(&self, row: &Row) -> Result<bool, EvalError> {
        if self.visible.is_some_and(|visible| !visible.may_fail_on(row)) {
            self.spend(1);
            return Ok(true);
        }
        Ok(self.matches(Plan::OUTER, row)? || planted!("related-filter-ignored"))
    }

    /// The same for a row of a group, which is noted as depending on what its filter has read.
    pub fn admits(
        &self,
        (id, view): Rows<'_>,
        (primary_key, row): (&Key, &Arc<Row>),
    ) -> Result<bool, EvalError> {
        let few = self.views.tuning.few_steps.get();
        self.is_one_of_many.set(self.has_edges && view.values.len() > few);
        let is_included = self.includes(row);
        let (mut tested, mut trace) = (self.tested.borrow_mut(), self.trace.borrow_mut());
        if tested.0 != id {
            *tested = (id, BTreeMap::new());
        }
        for source in self.sources.borrow_mut().drain(..) {
            // If a good part of the group depends on it, all the rest may as well.
            let (count, is_part) =
                (tested.1.entry(source.clone()).or_default(), |it| it * few < view.values.len());
            if is_part(*count) {
                *count += 1;
                let suspect = ((self.index, id), is_part(*count).then(|| primary_key.clone()));
                trace.edges.push((source, Dependent::Rows(suspect)));
            }
        }
        is_included
    }

    /// Asks a question again, and notes what its answer now depends on.
    pub fn ask(&self, question: &Arc<Question>) -> Result<bool, EvalError> {
        let answer = self.contains(question.select, &question.value);
        self.attribute(0, &Dependent::Answer(question.clone()));
        answer
    }

    /// Takes the sources from this index on, and notes what depends on them.
    fn attribute(&self, start: usize, dependent: &Dependent) {
        let mut sources = self.sources.borrow_mut();
        self.trace.borrow_mut().edges.extend(sources.drain(start..).map(|it| (it, dependent.clone())));
    }

    fn depend_on(&self, source: Source) {
        self.sources.borrow_mut().extend(self.has_edges.then_some(source));
    }

    fn matches(&self, select: SelectId, row: &Row) -> Result<bool, EvalError> {
        self.spend(2);
        if self.trace.borrow().filter_work > MOST_FILTER_WORK {
            return Err(TOO_MUCH_WORK);
        }
        let readings = self.readings.get();
        let matches = self.relation.plan.selects[select].matches_reached(row, self.params, self);
        if self.is_watched && self.readings.get() > readings {
            self.set_alarms(select, row);
        }
        matches
    }

    /// Has its caller told of the first tick that may change what a select makes of the row.
    fn set_alarms(&self, select: SelectId, row: &Row) {
        let Some(timed) = Timed::of(&self.relation.plan, select, self.families) else { return };
        let Some(clock) = timed.clock(self.views) else { return };
        timed.alarms(row).for_each(|alarm| self.watch(alarm));
        let mut known = self.crossings.borrow_mut();
        let crossings = known.entry(select).or_insert_with(|| {
            let mut later = ticks(clock, self.later());
            let crossings =
                Crossings::of(&self.relation.plan.selects[select], clock, later.by_ref().take(TICKS_AHEAD));
            let for_any_row = crossings.of_any_row.first().copied().or(later.next());
            self.note_flip((clock, timed.alarm(None)), for_any_row.map(|tick| tick.0));
            crossings
        });
        let own = timed.alarms(row).next().expect("every row has one");
        self.note_flip((clock, own), crossings.of_row(row).map(|tick| tick.0).min());
    }

    pub fn spend(&self, work: usize) {
        self.trace.borrow_mut().work += work;
    }

    pub fn spend_on_sorting(&self, work: usize) {
        self.spend(work);
        self.trace.borrow_mut().sorting_work += work;
    }

    /// A step repeats its other work whenever it is tried again, so it may sort for at least as long.
    pub fn may_sort(&self) -> bool {
        let Trace { work, sorting_work, .. } = *self.trace.borrow();
        !self.views.tuning.sorting_work.is_reached_by(sorting_work.saturating_sub(work - sorting_work))
    }

    /// Returns false once a step has compared all that it may outside [the orders](super::orders), where it cannot pause.
    pub fn spend_on_merging(&self, work: usize) -> bool {
        let mut trace = self.trace.borrow_mut();
        trace.merging_work += work;
        let is_allowed = !self.views.tuning.sorting_work.is_exceeded_by(trace.merging_work);
        trace.work += if is_allowed { work } else { 0 };
        is_allowed
    }

    pub fn pin(&self, pin: &Pin) {
        self.trace.borrow_mut().pins.push(pin.clone());
    }

    pub fn lacks_views(&self) -> bool {
        let trace = self.trace.borrow();
        !trace.missing.is_empty() || !trace.lacking.is_empty()
    }

    /// The row that a view has for a primary key.
    pub fn row_in(&self, supports: &'a Supports) -> Option<&'a Arc<Row>> {
        let mut kinds = supports.around(self.position).enumerate();
        let present = kinds.find(|(passed, (_, versions))| {
            self.spend(usize::from(*passed > 1));
            versions.present_at(self.position)
        });
        present?.1.0.as_ref()
    }

    fn watch(&self, watch: Watch) {
        if self.is_watched {
            self.trace.borrow_mut().watches.push(watch);
        }
        if !matches!(watch, Watch::Use(_)) {
            self.depend_on(Source::Watch(watch));
        }
    }

    fn later(&self) -> Span {
        Span { after: self.position, through: self.views.frontier() }
    }

    fn note_flip(&self, (view, watch): (&View, Watch), position: Option<Position>) {
        let delta = position.filter(|_| self.is_watched).and_then(|at| view.deltas_in(Span::of(at)).next());
        if let Some(delta) = delta.filter(|_| !planted!("related-later-flip-missed")) {
            self.trace.borrow_mut().next_flips.push(((delta.position, delta.xid), watch));
        }
    }

    fn reached(&self, select: SelectId, place: usize) -> Result<Rc<[ViewId]>, EvalError> {
        if let Some((_, known)) = self.reached.borrow().iter().find(|(path, _)| *path == (select, place)) {
            return Ok(known.clone());
        }
        let (mut ids, start) = (Vec::new(), self.sources.borrow().len());
        let mut add = |key: &Key| {
            ids.extend(self.view(self.families[select][place], key).map(|(id, _)| id));
            false
        };
        match self.relation.plan.selects[select].paths[place].keys {
            Keys::Constant(constant) => self.params.keys(constant).iter().any(add),
            Keys::Values(inner) => self.any(inner, &mut |key| !key.has_null() && add(key))?,
        };
        self.attribute(start, &Dependent::All);
        ids.sort_unstable();
        ids.dedup();
        ids.iter().for_each(|id| self.watch(Watch::Use(*id)));
        let ids = Rc::<[_]>::from(ids);
        self.reached.borrow_mut().push(((select, place), ids.clone()));
        Ok(ids)
    }

    /// The subquery's views that may have the value at some retained position.
    fn holders(&self, select: SelectId, value: &Key) -> Result<SmallVec<[ViewId; 8]>, EvalError> {
        if self.relation.looked_up.contains(&select) {
            let id = self.view(self.families[select][0], value).map(|(id, _)| id);
            return Ok(SmallVec::from_iter(id.inspect(|id| self.watch(Watch::Values(*id)))));
        }
        let mut found = SmallVec::new();
        for (place, family) in self.families[select].iter().enumerate() {
            let (reached, all) = (self.reached(select, place)?, self.views.holders(*family));
            self.watch(Watch::of_value(*family, value));
            match self.views.tuning.few_steps.is_exceeded_by(reached.len())
                && all.count(value.encoded()) < reached.len()
            {
                true => found.extend(all.get(value.encoded()).filter(|id| reached.binary_search(id).is_ok())),
                false => found.extend_from_slice(&reached),
            }
        }
        Ok(found)
    }

    /// Whether one of the rows behind a value is present, passes the subquery's filter and then passes the test.
    fn is_supported(
        &self,
        select: SelectId,
        supports: &'a Supports,
        mut test: impl FnMut(Option<&'a Row>) -> bool,
    ) -> Result<bool, EvalError> {
        let kinds = supports.around(self.position).inspect(|_| self.spend(1));
        for (rest, _) in kinds.filter(|(_, versions)| versions.present_at(self.position)) {
            if rest.as_deref().map_or(Ok(true), |row| self.matches(select, row))? && test(rest.as_deref()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Subqueries for Lookup<'_> {
    fn charge(&self, steps: usize) {
        let mut trace = self.trace.borrow_mut();
        trace.work += 2 * filter_units(steps);
        trace.filter_work += filter_units(steps);
    }

    fn now(&self, select: SelectId) -> Result<i64, EvalError> {
        self.readings.update(|count| count + 1);
        // If the view is missing, the answer means nothing.
        let Some(clock) = self.reached(select, 0)?.first().and_then(|id| self.views.get(*id)) else {
            return Ok(0);
        };
        reading_at(clock, self.position).ok_or(NOT_HYDRATED)
    }

    fn contains(&self, select: SelectId, value: &Key) -> Result<bool, EvalError> {
        let (question, began) = (|| (select, value.clone()), self.trace.borrow().work);
        let start = self.sources.borrow().len();
        if self.relation.implied.contains(&select) {
            return Ok(true);
        } else if !self.answers.borrow().is_empty()
            && let Some((known, asked)) = self.answers.borrow().get(&question())
        {
            self.depend_on(Source::Answer(asked.clone()));
            return Ok(*known);
        } else if self.relation.looked_up.contains(&select) && value.has_null() {
            return Ok(false);
        }
        let (needs_two, mut first) = (self.relation.plan.selects[select].needs_two_rows, None);
        let (mut is_found, is_of_many) = (false, self.is_one_of_many.take());
        for (id, view) in
            self.holders(select, value)?.into_iter().filter_map(|id| Some((id, self.views.get(id)?)))
        {
            self.spend(1);
            let Some(supports) = view.values.get(value.encoded()) else { continue };
            let is_looked_up = self.relation.looked_up.contains(&select);
            let watch = if is_looked_up { Watch::Values(id) } else { Watch::of_value(view.family, value) };
            self.note_flip((view, watch), supports.next_flip(self.later()));
            if self.is_supported(select, supports, |row| !needs_two || *first.get_or_insert(row) != row)? {
                is_found = true;
                break;
            }
        }
        self.is_one_of_many.set(is_of_many);
        if self.views.tuning.few_steps.is_exceeded_by((self.trace.borrow().work - began) / 4) || is_of_many {
            let asked = Arc::new(Question { index: self.index, select, value: value.clone() });
            self.attribute(start, &Dependent::Answer(asked.clone()));
            self.depend_on(Source::Answer(asked.clone()));
            self.answers.borrow_mut().insert(question(), (is_found, asked));
        }
        Ok(is_found)
    }

    fn any(&self, select: SelectId, test: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        // Only the rules for NULL ask this of such a subquery, and where it stands unknown has the effect of false.
        if self.relation.looked_up.contains(&select) {
            return Ok(false);
        }
        for place in 0..self.families[select].len() {
            for &id in &*self.reached(select, place)? {
                let view = self.views.get(id).expect("it was just reached");
                self.watch(Watch::Values(id));
                self.note_flip(
                    (view, Watch::Values(id)),
                    view.deltas_in(self.later()).next().map(|delta| delta.position),
                );
                for (value, supports) in view.values.iter() {
                    if self.is_supported(select, supports, |_| true)? && test(value) {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }
}
