//! Tests related rows against their shape's filter, and answers its subqueries from the groups that those read.
//!
//! A filter cannot wait for a read. So a subquery notes the groups that it lacks, and the row is tested again when they have
//! been read. Every group that has been read is one on which some row's answer depends.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sv_engine::filter_units;
use sv_model::{EvalError, Group, Key, Position, Row, Want, planted};
use sv_query::{Keys, Params, RelationPlan, SelectId, Subqueries};

use crate::scan::WORK_PER_STEP;
use crate::source::{GivesUp, Source};

/// The subqueries are read afresh for each transaction that needs them. The engine's views serve larger ones better.
const MOST_ROWS: usize = 2048;

/// The rows that a subquery's access paths reach, by the value that each would give.
type Reached = BTreeMap<Key, Vec<Row>>;

/// One relation's filter at one position.
pub(super) struct Permission<'a> {
    relation: &'a RelationPlan,
    params: &'a Params,
    at: Position,
    groups: BTreeMap<Group, Vec<Row>>,
    rows: usize,
    /// While there are any, the answers mean nothing.
    lacking: RefCell<BTreeSet<Group>>,
    needs_scan: Cell<bool>,
    reached: RefCell<BTreeMap<SelectId, Arc<Reached>>>,
    work: Cell<usize>,
}

/// Whether its filter has a subquery that the parents have not answered already.
pub(super) fn has_subqueries(relation: &RelationPlan) -> bool {
    relation.plan.selects[1..].iter().any(|select| !select.paths.is_empty())
}

impl<'a> Permission<'a> {
    pub fn new(relation: &'a RelationPlan, params: &'a Params, at: Position) -> Permission<'a> {
        let (groups, rows, lacking, needs_scan, reached, work) = Default::default();
        Permission { relation, params, at, groups, rows, lacking, needs_scan, reached, work }
    }

    pub fn into_asked(self) -> Vec<Group> {
        self.groups.into_keys().collect()
    }

    pub async fn sift<S: Source, T: Send + Sync>(
        &mut self,
        source: &S,
        mut rows: Vec<(T, Row)>,
    ) -> Result<Vec<(T, Row)>, S::Error> {
        let mut verdicts = Vec::with_capacity(rows.len());
        while verdicts.len() < rows.len() {
            // It goes on past a row that lacks groups, so that one read brings those of the next rows too.
            for (_, row) in rows[verdicts.len()..].iter().take_while(|_| self.work.get() < WORK_PER_STEP) {
                let verdict = self.matches(0, row);
                if self.lacking.borrow().is_empty() {
                    verdicts.push(verdict.map_err(GivesUp::from)? || planted!("lens-hidden-related-row"));
                }
            }
            source.fuel().spend(self.work.take()).await;
            self.read_lacking(source).await?;
        }
        let mut verdicts = verdicts.into_iter();
        rows.retain(|_| verdicts.next().expect("each row has a verdict"));
        Ok(rows)
    }

    async fn read_lacking<S: Source>(&mut self, source: &S) -> Result<(), S::Error> {
        let groups = Vec::from_iter(self.lacking.take());
        if self.needs_scan.get() {
            return Err(GivesUp::Scan.into());
        } else if groups.is_empty() {
            return Ok(());
        }
        self.groups.extend(groups.iter().map(|group| (group.clone(), Vec::new())));
        let (mut after, mut bytes) = (None, 0);
        while self.rows.max(self.groups.len()) <= MOST_ROWS && bytes <= 4 * source.page_bytes() {
            let page = source.read_unpaid(&groups, Want::Rows { at: self.at }, after).await?;
            self.rows += page.items.len();
            for (group, row) in
                page.items.into_iter().filter_map(|item| Some((item.group as usize, item.new?)))
            {
                bytes += row.encoded().len();
                self.groups.get_mut(&groups[group]).expect("it was just added").push(row);
            }
            after = page.more;
            if after.is_none() && self.rows <= MOST_ROWS {
                return Ok(());
            }
        }
        Err(GivesUp::TooManyRows.into())
    }

    fn matches(&self, select: SelectId, row: &Row) -> Result<bool, EvalError> {
        self.work.update(|work| work + 2);
        self.relation.plan.selects[select].matches(row, self.params, self)
    }

    /// The rows for a key along one of a subquery's access paths. There are none if they have yet to be read.
    fn rows_of(&self, (select, path): (SelectId, usize), key: &Key) -> &[Row] {
        let index = &self.relation.plan.selects[select].paths[path].index;
        let group = Group { arrangement: index.arrangement, key: key.clone() };
        self.groups.get(&group).map(Vec::as_slice).unwrap_or_else(|| {
            self.needs_scan.update(|needs_scan| needs_scan || index.by.is_whole_table());
            self.lacking.borrow_mut().insert(group);
            &[]
        })
    }

    fn reached(&self, id: SelectId) -> Result<Arc<Reached>, EvalError> {
        if let Some(known) = self.reached.borrow().get(&id) {
            return Ok(known.clone());
        }
        let (select, mut reached) = (&self.relation.plan.selects[id], Reached::new());
        for (place, path) in select.paths.iter().enumerate() {
            let mut add = |key: &Key| {
                for row in self.rows_of((id, place), key) {
                    self.work.update(|work| work + 2);
                    reached.entry(select.output.key(row)).or_default().push(row.clone());
                }
                false
            };
            match path.keys {
                Keys::Constant(list) => self.params.keys(list).iter().any(add),
                Keys::Values(inner) => self.any(inner, &mut |key| !key.has_null() && add(key))?,
            };
        }
        let reached = Arc::new(reached);
        if self.lacking.borrow().is_empty() {
            self.reached.borrow_mut().insert(id, reached.clone());
        }
        Ok(reached)
    }

    /// Whether these rows, which all have one value, put it in the subquery's result. One may come twice.
    fn give_value(&self, select: SelectId, rows: &[Row]) -> Result<bool, EvalError> {
        let (plan, mut first) = (&self.relation.plan, None);
        for row in rows {
            let is_second = |first: &mut Option<Key>| {
                let primary_key = plan.tables[select].primary_key_of(row);
                *first.get_or_insert_with(|| primary_key.clone()) != primary_key
            };
            if self.matches(select, row)? && (!plan.selects[select].needs_two_rows || is_second(&mut first)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Subqueries for Permission<'_> {
    fn charge(&self, steps: usize) {
        self.work.update(|work| work + filter_units(steps));
    }

    fn contains(&self, select: SelectId, value: &Key) -> Result<bool, EvalError> {
        if self.relation.implied.contains(&select) {
            Ok(true)
        } else if self.relation.looked_up.contains(&select) {
            Ok(!value.has_null() && self.give_value(select, self.rows_of((select, 0), value))?)
        } else {
            self.reached(select)?.get(value).map_or(Ok(false), |rows| self.give_value(select, rows))
        }
    }

    fn any(&self, select: SelectId, test: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        // Only the rules for NULL ask this of such a subquery, and where it stands unknown has the effect of false.
        if self.relation.looked_up.contains(&select) {
            return Ok(false);
        }
        for (value, rows) in &*self.reached(select)? {
            if self.give_value(select, rows)? && test(value) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
