//! Subqueries, answered for one subscription at one position by following references between views.
//!
//! A probe finds views through the values that they contain, so it cannot notice that one is missing. Every
//! view that the subscription reaches must therefore have been hydrated first.

use std::cell::Cell;
use std::sync::Arc;

use sv_model::value::TOO_MUCH_WORK;
use sv_model::{Group, Key, Position, Row, Slot, planted};
use sv_query::{
    EvalError, Filter, Keys, Params, Plan, RowMemo, SECOND_ROW, SelectId, Subqueries, might_equal,
};

use crate::budget::{Budget, filter_units};
use crate::ids::{FamilyId, Map, PathId, Set};
use crate::plan::{SharedPlan, groups_in};
use crate::progress::Span;
use crate::ticks::reading_at;
use crate::views::{LongRows, Supports, View, Views};

/// The second check, behind hydration: a view was read at a position for which it cannot answer. Giving up
/// costs one client a retry, where going on would give it a wrong answer.
pub const NOT_HYDRATED: EvalError = EvalError("a view is not hydrated at the position");

/// A [memo for a window](Memo::for_window) remembers any answer until it has this many.
const CHEAP_ANSWERS: usize = 128;
/// A probe cannot be interrupted, and may test any number of a subquery's rows. It gives up once costly rows have taken
/// this much work, which is about a second. Ordinary rows do not count.
const MOST_FILTER_WORK: usize = 1 << 25;
/// A probe that only lists groups stops testing rows after this much, and lists the rest of the values untested.
const MOST_LISTING_WORK: usize = MOST_FILTER_WORK / 8;

/// What is asked about a key and a subquery's result.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Question {
    Contains,
    MightEqual,
}

type Answers = Map<(Question, SelectId, Position, Key), Result<bool, EvalError>>;

/// Views whose values have been listed as groups, each with the place of the outer access path and the position.
pub type Listed = Set<(usize, Position, FamilyId, Key)>;

/// One subscription's answers that took long to find. In nested subqueries many ways lead to the same question,
/// and without this the work would be the product of the levels' sizes instead of their sum.
#[derive(Default)]
pub struct Memo {
    answers: Answers,
    steps: usize,
    /// The work of filters in the latest probe.
    filter_work: usize,
    cheap_answers: usize,
    saw_change: bool,
}

impl Memo {
    /// A window may test thousands of rows at one position, and those are of few groups.
    pub fn for_window(limit: usize) -> Memo {
        Memo { cheap_answers: CHEAP_ANSWERS.min(limit / 8), ..Memo::default() }
    }

    /// The work that probes have done since this was last called.
    pub fn take_steps(&mut self) -> usize {
        std::mem::take(&mut self.steps)
    }
}

/// One subscription's way into the views.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub views: &'a Views,
    pub plan: &'a SharedPlan,
    pub params: &'a Params,
}

impl<'a> Reader<'a> {
    /// The subscription must be a window.
    pub fn limit(self) -> usize {
        self.plan.plan.limit(self.params).expect("only a window has a limit")
    }

    /// What whoever reads the subscription's rows at a position can test of its client's filter.
    pub fn narrowing_filter(self, position: Position, budget: &mut Budget) -> Option<Arc<Filter>> {
        let (memo, most) = (&mut Memo::default(), self.plan.tuning.groups_per_turn.get());
        let values = &mut |select| self.at(position, memo).listing().few_values(select, most).ok().flatten();
        let filter = self.plan.outer().narrowing_filter_with(self.params, values);
        budget.charge(4 * memo.take_steps());
        filter.map(Arc::new)
    }

    /// The memo must have been used with no other subscription's constants.
    pub fn at(self, position: Position, memo: &'a mut Memo) -> Probe<'a> {
        assert!(position <= self.views.frontier(), "the views have not reached {position}");
        let (answers, steps) = (Cell::from_mut(&mut memo.answers), Cell::from_mut(&mut memo.steps));
        (memo.filter_work, memo.saw_change) = (0, false);
        let saw_change = Cell::from_mut(&mut memo.saw_change);
        let filter_work = Cell::from_mut(&mut memo.filter_work);
        let (cheap_answers, is_listing, shared_row) = (memo.cheap_answers, false, None);
        Probe {
            reader: self,
            position,
            answers,
            cheap_answers,
            steps,
            filter_work,
            saw_change,
            is_listing,
            shared_row,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Probe<'a> {
    reader: Reader<'a>,
    position: Position,
    answers: &'a Cell<Answers>,
    cheap_answers: usize,
    steps: &'a Cell<usize>,
    filter_work: &'a Cell<usize>,
    saw_change: &'a Cell<bool>,
    /// Whether it may find too many values. That is safe for groups, since each of their rows is tested afterwards.
    is_listing: bool,
    shared_row: Option<(&'a Row, &'a RowMemo)>,
}

type Test<'t, T> = &'t mut dyn FnMut(&T) -> Result<bool, EvalError>;

fn any<T>(
    items: impl IntoIterator<Item = T>,
    mut test: impl FnMut(T) -> Result<bool, EvalError>,
) -> Result<bool, EvalError> {
    items.into_iter().map(&mut test).find(|outcome| *outcome != Ok(false)).unwrap_or(Ok(false))
}

impl<'a> Probe<'a> {
    /// The probe for the state that the transaction at this position started from.
    pub fn before(self) -> Probe<'a> {
        Probe { position: self.position.before(), ..self }
    }

    /// Whether any of its answers so far may have been different [before](Probe::before) the transaction.
    pub fn saw_change(&self) -> bool {
        self.saw_change.get()
    }

    /// The rows behind one of a view's values, which is looked up by itself.
    fn supports(&self, view: &'a View, value: &Key) -> Option<&'a Supports> {
        let supports = view.values.get(value.encoded());
        if view.since >= self.position || supports.is_some_and(|it| it.total().changed_at(self.position)) {
            self.saw_change.set(true);
        }
        supports
    }

    /// The probe for testing a row that many of the plan's subscriptions test, with what they have found out about it.
    pub fn sharing(self, row: &'a Row, memo: &'a RowMemo) -> Probe<'a> {
        Probe { shared_row: Some((row, memo)), ..self }
    }

    /// The probe for listing groups. Once a subquery's filter has been costly, it also finds values whose rows fail it.
    pub fn listing(self) -> Probe<'a> {
        Probe { is_listing: true, ..self }
    }

    /// Whether the row is in the subscription's result.
    pub fn includes(&self, row: &Row) -> Result<bool, EvalError> {
        let outer = self.reader.plan.outer();
        self.test(Plan::OUTER, &outer.reads, row, |probe| outer.matches(row, self.reader.params, probe))
    }

    /// Fails if an uncorrelated subquery that is used as one value has two rows. Postgres fails then even if no row equals
    /// either of them, and the engine never tests such a row. Any other failure is left to the rows that ask the subquery.
    pub fn check_single_values(&self) -> Result<(), EvalError> {
        let has_second_row = self.reader.plan.plan.selects.iter().enumerate().any(|(id, select)| {
            select.needs_two_rows
                && select.output.0.is_empty()
                && self.contains(id, &Key::default()) == Ok(true)
        });
        if has_second_row { Err(SECOND_ROW) } else { Ok(()) }
    }

    /// Whether the value entered or left the subquery's result at this position.
    pub fn flipped(&self, select: SelectId, value: &Key) -> Result<bool, EvalError> {
        Ok(self.before().contains(select, value)? != self.contains(select, value)?)
    }

    /// Whether an included row is sent under this group. An `OR` or an array can put one row in several groups,
    /// and it is sent under the first of them. That rule needs no memory of what has been sent, so it
    /// holds across pages and across nodes.
    pub fn sends_under(&self, group: &Group, row: &Row) -> Result<bool, EvalError> {
        if let Some(index) = self.reader.plan.only_index() {
            return Ok(index.by.has_key(row, &group.key));
        }
        let mut first = None;
        for path in &self.reader.plan.outer().paths {
            for own in groups_in(&path.index, row) {
                if first.as_ref().is_none_or(|first| own < *first) && self.reaches(path.keys, &own.key)? {
                    first = Some(own);
                }
            }
        }
        Ok(first.as_ref() == Some(group) || planted!("row-sent-twice"))
    }

    /// The first of a row's groups, which are in order, that the subscription reaches.
    pub fn first_reached<'g>(&self, groups: &'g [Group]) -> Result<Option<&'g Group>, EvalError> {
        let mut first = groups.len();
        for path in &self.reader.plan.outer().paths {
            let start = groups.partition_point(|group| group.arrangement < path.index.arrangement);
            let end = groups.partition_point(|group| group.arrangement <= path.index.arrangement);
            if let Keys::Constant(constant) = path.keys {
                let find = |key| groups[start..end].binary_search_by(|group| group.key.cmp(key)).ok();
                let found = self.reader.params.keys(constant).iter().find_map(find);
                first = found.map_or(first, |place| first.min(start + place));
                continue;
            }
            for (place, group) in groups.iter().enumerate().take(end).skip(start) {
                if place < first && self.reaches(path.keys, &group.key)? {
                    first = place;
                }
            }
        }
        Ok(groups.get(first))
    }

    /// Visits the groups that hold the subscription's rows, some perhaps more than once, but for the groups of the views
    /// that are listed already. A view is added to those if it has the same values for every subscription, so a team's
    /// projects are visited once for all its members.
    pub fn each_new_group(&self, listed: &mut Listed, mut visit: impl FnMut(Group)) -> Result<(), EvalError> {
        let plan = self.reader.plan;
        for (place, path) in plan.outer().paths.iter().enumerate() {
            let mut visit =
                |key: &Key| visit(Group { arrangement: path.index.arrangement, key: key.clone() });
            match path.keys {
                Keys::Values(child) if plan.plan.selects[child].keyed => {
                    self.listing().any_view(child, &mut |view| {
                        if listed.insert((place, self.position, view.family, view.key.clone())) {
                            let present = view.values.iter().filter(|(value, supports)| {
                                self.step();
                                !value.has_null() && supports.total().present_at(self.position)
                            });
                            present.for_each(|(value, _)| visit(value));
                        }
                        Ok(false)
                    })?;
                }
                keys => self.each_key(keys, visit)?,
            }
        }
        Ok(())
    }

    /// Whether listing the subscription's groups would visit more than so many views and values. It visits no values
    /// of the views that name the groups.
    pub fn has_more_values_than(&self, most: usize) -> Result<bool, EvalError> {
        let mut count = 0;
        any(&self.reader.plan.outer().paths, |path| match path.keys {
            Keys::Constant(_) => Ok(false),
            Keys::Values(child) => self.listing().any_view(child, &mut |view| {
                count += 1 + view.values.len();
                Ok(count > most)
            }),
        })
    }

    /// A subquery's values that have no NULL, some perhaps twice, unless finding them would visit more than so many views and values.
    pub fn few_values(&self, select: SelectId, most: usize) -> Result<Option<Vec<Key>>, EvalError> {
        let (mut count, mut values) = (0, Vec::new());
        let mut is_too_many = |view: &View| {
            count += 1 + view.values.len();
            Ok(count > most)
        };
        if self.any_view(select, &mut is_too_many)? {
            return Ok(None);
        }
        let mut add = |value: &Key| {
            values.push(value.clone());
            Ok(false)
        };
        self.any_key(Keys::Values(select), &mut add)?;
        Ok(Some(values)
            .filter(|values| values.iter().map(|it| it.encoded().len()).sum::<usize>() <= 64 * most))
    }

    /// Visits the keys of one access path, some perhaps more than once. It [may visit others](Probe::listing).
    pub fn each_key(&self, keys: Keys, mut visit: impl FnMut(&Key)) -> Result<(), EvalError> {
        let mut visit = |key: &Key| {
            visit(key);
            Ok(false)
        };
        self.listing().any_key(keys, &mut visit).map(drop)
    }

    /// The first so many of the groups that hold the subscription's rows.
    pub fn first_groups(&self, limit: usize) -> Result<Vec<Group>, EvalError> {
        let mut groups = Vec::new();
        any(&self.reader.plan.outer().paths, |path| {
            self.any_key(path.keys, &mut |key| {
                groups.push(Group { arrangement: path.index.arrangement, key: key.clone() });
                Ok(groups.len() >= limit)
            })
        })?;
        Ok(groups)
    }

    pub fn view(&self, path: PathId, key: &Key) -> Result<&'a View, EvalError> {
        self.step();
        let view = self.reader.views.find(self.reader.plan.family(path), key);
        view.filter(|view| view.is_hydrated_at(self.position)).ok_or(NOT_HYDRATED)
    }

    /// Whether any of the views that a subquery reads passes the test. Each is tested once.
    pub fn any_view(&self, select: SelectId, test: Test<'_, View>) -> Result<bool, EvalError> {
        any(self.reader.plan.paths_of(select), |path| {
            let (keys, mut seen) = (self.reader.plan.path(path).keys, Set::default());
            self.any_key(keys, &mut |key| {
                let is_new = matches!(keys, Keys::Constant(_)) || seen.insert(key.clone());
                Ok(is_new && test(self.view(path, key)?)?)
            })
        })
    }

    fn step(&self) {
        self.steps.update(|steps| steps + 1);
    }

    fn check_work(&self) -> Result<(), EvalError> {
        if self.filter_work.get() > MOST_FILTER_WORK { Err(TOO_MUCH_WORK) } else { Ok(()) }
    }

    /// Whether a row passes the filter of a select, given that it is in a group that the subscription reaches there.
    pub fn matches(&self, select: SelectId, row: &Row) -> Result<bool, EvalError> {
        let it = &self.reader.plan.plan.selects[select];
        self.test(select, &it.reads_when_reached, row, |probe| {
            it.matches_reached(row, self.reader.params, probe)
        })
    }

    /// Runs a select's filter on a row, with what others have found out about the long arrays that it `reads`.
    fn test(
        &self,
        select: SelectId,
        reads: &[Slot],
        row: &Row,
        filter: impl FnOnce(&Probe<'_>) -> Result<bool, EvalError>,
    ) -> Result<bool, EvalError> {
        self.check_work()?;
        let plan = &self.reader.plan.plan;
        if !LongRows::suit(plan, select, reads, row) || self.row_memo(row).is_some() {
            return filter(self);
        }
        self.steps.update(|steps| steps + row.encoded().len() / 1024);
        self.reader.views.long_rows.with_memo(plan, row, |memo| match memo {
            Some(memo) => filter(&self.sharing(row, memo)),
            None => filter(self),
        })
    }

    /// Whether any of the keys passes the test.
    fn any_key(&self, keys: Keys, test: Test<'_, Key>) -> Result<bool, EvalError> {
        match keys {
            Keys::Constant(constant) => any(self.reader.params.keys(constant), test),
            Keys::Values(child) => self.any_value(child, &mut |key| Ok(!key.has_null() && test(key)?)),
        }
    }

    fn note_any_change(&self, view: &View) {
        if view.since >= self.position || view.changed_in(Span::of(self.position)) {
            self.saw_change.set(true);
        }
    }

    fn any_value(&self, select: SelectId, test: Test<'_, Key>) -> Result<bool, EvalError> {
        self.any_view(select, &mut |view| {
            self.note_any_change(view);
            any(view.values.iter(), |(value, supports)| {
                Ok(self.is_supported(select, supports)? && test(value)?)
            })
        })
    }

    /// Whether one of the rows behind a value is present and passes the subscription's part of the filter.
    pub fn is_supported(&self, select: SelectId, supports: &Supports) -> Result<bool, EvalError> {
        any(supports.around(self.position), |(rest, versions)| {
            self.step();
            let is_tested = !self.is_listing || self.filter_work.get() <= MOST_LISTING_WORK;
            let exact = Probe { is_listing: false, ..*self };
            Ok(versions.present_at(self.position)
                && rest
                    .as_deref()
                    .filter(|_| is_tested)
                    .map_or(Ok(true), |row| exact.matches(select, row))?)
        })
    }

    pub fn reaches(&self, keys: Keys, key: &Key) -> Result<bool, EvalError> {
        self.step();
        match keys {
            Keys::Constant(constant) => Ok(self.reader.params.keys(constant).binary_search(key).is_ok()),
            Keys::Values(child) => self.contains(child, key),
        }
    }

    /// Answers a question from the memo, or else finds the answer, and keeps it if that took long.
    fn remembered(
        &self,
        (kind, select, key): (Question, SelectId, &Key),
        find: impl FnOnce() -> Result<bool, EvalError>,
    ) -> Result<bool, EvalError> {
        let (answers, question) = (self.answers.take(), || (kind, select, self.position, key.clone()));
        let known = if answers.is_empty() { None } else { answers.get(&question()).copied() };
        let has_room = answers.len() < self.cheap_answers;
        self.answers.set(answers);
        if let Some(answer) = known {
            self.saw_change.set(true);
            return answer;
        }
        let began = self.steps.get();
        let answer = find();
        if has_room || self.reader.plan.tuning.few_steps.is_exceeded_by(self.steps.get() - began) {
            let mut answers = self.answers.take();
            if self.reader.plan.tuning.remembered_answers.is_reached_by(answers.len()) {
                answers.clear();
            }
            answers.insert(question(), answer);
            self.answers.set(answers);
        }
        answer
    }

    /// Whether two of the subquery's rows have the value. One row may be in several views.
    fn has_two_rows(&self, select: SelectId, value: &Key) -> Result<bool, EvalError> {
        let mut first: Option<Row> = None;
        self.any_supports(select, value, &mut |supports| {
            any(supports.around(self.position), |(rest, versions)| {
                self.step();
                let row = rest.as_deref().expect("the select is not keyed");
                Ok(versions.present_at(self.position)
                    && self.matches(select, row)?
                    && first.get_or_insert_with(|| row.clone()) != row)
            })
        })
    }

    /// Whether the rows behind a value pass the test in any of the subquery's views. One may be tested twice.
    fn any_supports(
        &self,
        select: SelectId,
        value: &Key,
        test: Test<'_, Supports>,
    ) -> Result<bool, EvalError> {
        any(self.reader.plan.paths_of(select), |path| self.any_holder(path, value, test))
    }

    /// The same for the views of one path. It works from the smaller side: the views that this subscription reaches, or
    /// those that have the value.
    fn any_holder(&self, path: PathId, value: &Key, test: Test<'_, Supports>) -> Result<bool, EvalError> {
        let mut test_key =
            |key: &Key| self.supports(self.view(path, key)?, value).map_or(Ok(false), &mut *test);
        let Reader { views, plan, params } = self.reader;
        let keys = plan.path(path).keys;
        if let Keys::Constant(constant) = keys
            && !plan.tuning.few_steps.is_exceeded_by(params.keys(constant).len())
        {
            return any(params.keys(constant), test_key);
        }
        let holders = views.holders(plan.family(path)).get(value.encoded());
        if plan.tuning.few_steps.is_exceeded_by(holders.size_hint().0) {
            let (give_up_at, mut found) = (self.steps.get() + 2 * holders.size_hint().0, false);
            let stopped = self.any_key(keys, &mut |key| {
                found = test_key(key)?;
                Ok(found || self.steps.get() > give_up_at)
            })?;
            if found || !stopped {
                return Ok(found);
            }
        }
        // The holders are the views that have had the value at any time. Most can be ruled out without recursion.
        any(holders.filter_map(|id| views.get(id)), |view| {
            self.step();
            let supports = self.supports(view, value).filter(|it| it.total().present_at(self.position));
            let is_hydrated = view.is_hydrated_at(self.position);
            if is_hydrated && supports.is_none() || !self.reaches(keys, &view.key)? {
                return Ok(false);
            }
            self.step();
            test(supports.filter(|_| is_hydrated).ok_or(NOT_HYDRATED)?)
        })
    }
}

impl Subqueries for Probe<'_> {
    fn charge(&self, steps: usize) {
        self.steps.update(|own| own + 2 * filter_units(steps));
        self.filter_work.update(|work| work + filter_units(steps));
    }

    fn now(&self, select: SelectId) -> Result<i64, EvalError> {
        let mut reading = None;
        self.any_view(select, &mut |clock| {
            self.note_any_change(clock);
            reading = reading_at(clock, self.position);
            Ok(true)
        })?;
        reading.ok_or(NOT_HYDRATED)
    }

    fn row_memo(&self, row: &Row) -> Option<&RowMemo> {
        self.shared_row.filter(|(shared, _)| std::ptr::eq(*shared, row)).map(|(_, memo)| memo)
    }

    fn contains(&self, select: SelectId, value: &Key) -> Result<bool, EvalError> {
        self.remembered((Question::Contains, select, value), || {
            match self.reader.plan.plan.selects[select].needs_two_rows {
                true => self.has_two_rows(select, value),
                false => {
                    self.any_supports(select, value, &mut |supports| self.is_supported(select, supports))
                }
            }
        })
    }

    fn might_equal(&self, select: SelectId, left: &Key, listed: usize) -> Result<bool, EvalError> {
        self.remembered((Question::MightEqual, select, left), || {
            self.any(select, &mut |value| might_equal(left, value, listed))
        })
    }

    fn any(&self, select: SelectId, test: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        self.any_value(select, &mut |value| Ok(test(value)))
    }
}
