//! A plan run the slow way, over whole tables, while checking all that it claims about itself.

use std::collections::{BTreeMap, BTreeSet};

use sv_model::{Key, Row, TableId};
use sv_query::{AccessPath, EvalError, Keys, Params, Plan, SelectId, Subqueries};

pub type Rows = BTreeMap<TableId, Vec<Row>>;

pub struct Model<'a> {
    plan: &'a Plan,
    params: &'a Params,
    /// The result of each subquery.
    values: BTreeMap<SelectId, Result<BTreeSet<Key>, EvalError>>,
    /// Whether each row of the outer table matches.
    pub answers: Vec<Result<bool, EvalError>>,
}

impl Subqueries for Model<'_> {
    fn contains(&self, select: SelectId, value: &Key) -> Result<bool, EvalError> {
        Ok(self.values[&select].as_ref().map_err(Clone::clone)?.contains(value))
    }

    fn any(&self, select: SelectId, test: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        assert!(!self.plan.selects[select].term.as_ref().unwrap().positive, "a positive term was walked");
        Ok(self.values[&select].as_ref().map_err(Clone::clone)?.iter().any(test))
    }
}

impl<'a> Model<'a> {
    pub fn run(plan: &'a Plan, params: &'a Params, rows: &Rows) -> Model<'a> {
        let mut model = Model { plan, params, values: BTreeMap::new(), answers: Vec::new() };
        for (id, select) in plan.selects.iter().enumerate().rev() {
            assert!(select.term.as_ref().map_or(id == Plan::OUTER, |term| term.parent < id));
            assert!(!select.paths.is_empty());
            let rows = &rows[&select.table];
            model.answers = rows.iter().map(|row| model.judge(id, row)).collect();
            let values = rows.iter().zip(&model.answers).filter(|(_, answer)| **answer != Ok(false));
            let values = values.map(|(row, answer)| answer.map(|_| select.output.key(row))).collect();
            model.values.insert(id, values);
        }
        model
    }

    fn judge(&self, id: SelectId, row: &Row) -> Result<bool, EvalError> {
        let select = &self.plan.selects[id];
        let answer = select.matches(row, self.params, self);
        assert_eq!(
            answer,
            select.matches(&row.keep(&select.reads), self.params, self),
            "it reads more than it says"
        );
        if self.values.values().all(Result::is_ok) {
            let reaches = |paths: &[AccessPath]| {
                paths.iter().any(|path| self.keys(id, path).iter().any(|key| path.index.by.has_key(row, key)))
            };
            let is_candidate = reaches(&select.paths) && select.admits(row);
            assert!(
                select.routes.iter().all(|route| reaches(route)) || answer == Ok(false),
                "a route of select {id} misses {row:?}"
            );
            // An error counts too, or a row would fail a query only when it happened to be looked at.
            assert!(is_candidate || answer == Ok(false), "select {id} misses {row:?}");
            assert!(!select.keyed || answer == Ok(is_candidate), "select {id} is not keyed for {row:?}");
        }
        answer
    }

    pub fn keys(&self, id: SelectId, path: &AccessPath) -> Vec<Key> {
        match path.keys {
            Keys::Constant(constant) => {
                let keys = self.params.keys(constant);
                assert!(keys.is_sorted_by(|a, b| a < b) && !keys.iter().any(Key::has_null));
                keys.to_vec()
            }
            Keys::Values(select) => {
                let term = self.plan.selects[select].term.as_ref().unwrap();
                let is_access_path = self.plan.selects[id].paths.iter().any(|it| it.keys == path.keys);
                let is_guard =
                    self.plan.selects[select].output.is_whole_table() && path.index.by.is_whole_table();
                // A route needs no arrangement, so a guard that only routes is given no index.
                let index = (is_access_path || !is_guard).then_some(&path.index);
                assert!(term.positive && term.parent == id && term.index.as_ref() == index);
                self.values_of(select)
            }
        }
    }

    pub fn values_of(&self, select: SelectId) -> Vec<Key> {
        self.values[&select].iter().flatten().filter(|value| !value.has_null()).cloned().collect()
    }
}
