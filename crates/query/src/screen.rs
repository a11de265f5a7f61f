//! A quick test of whether a row can match any of a plan's subscriptions, by conditions that have no key.
//!
//! Planning lifts every constant out of a query, but most conditions have only one or two in practice, as
//! `priority > 8` does. A change that fails such a condition for each of them need not be kept for anybody. A constant
//! with which an expression is compared [may have any number of values](crate::targets).

use sv_expr::{Evaluator, Expr, NoSubqueries, Op};
use sv_model::Row;

use crate::targets::{Targets, Test};
use crate::value::Allowance;
use crate::{AccessPath, Keys, Params, Select};

/// The test is made while the log is read, which nothing can interrupt. So it has few conditions and few steps, and it
/// lets through a row that would need more.
const MOST_CONDITIONS: usize = 8;
const MOST_OPERATORS: usize = 32;
const MOST_VARIANTS: usize = 4;
const STEPS: usize = 2048;

pub struct Screen(Vec<Condition>);

/// One of the filter's conjuncts.
struct Condition {
    expr: Expr,
    /// It is set if the conjunct compares an expression with a constant. That one is not among `constants`, and may have
    /// any number of values.
    test: Option<Test>,
    constants: Vec<usize>,
    variants: Vec<Variant>,
    /// The subscriptions that have none of those. While there are any, the condition is not used and gets no new variant.
    others: usize,
}

/// The subscriptions that give a condition's constants the same values.
struct Variant {
    params: Params,
    count: usize,
    targets: Targets,
}

impl Screen {
    pub fn new(select: &Select) -> Screen {
        let conjuncts =
            [&select.fixed, &select.varying].into_iter().flat_map(|it| it.clone().split(&Op::And));
        Screen(conjuncts.filter_map(|it| Condition::new(it, select)).take(MOST_CONDITIONS).collect())
    }

    pub fn add(&mut self, params: &Params) {
        for condition in &mut self.0 {
            let has_room = condition.others == 0 && condition.variants.len() < MOST_VARIANTS;
            if has_room && condition.variant_of(params).is_none() {
                let params = params.only(&condition.constants);
                condition.variants.push(Variant { params, count: 0, targets: Targets::default() });
            }
            condition.count(params, 1);
        }
    }

    /// The subscription must have been added.
    pub fn remove(&mut self, params: &Params) {
        for condition in &mut self.0 {
            condition.count(params, -1);
            condition.variants.retain(|variant| variant.count > 0);
        }
    }

    /// If this is true, the row matches no subscription, whatever their subqueries give.
    pub fn rejects(&self, row: &Row) -> bool {
        let (allowance, views) = (Allowance::new(STEPS), NoSubqueries(&|_| {}));
        self.0.iter().filter(|condition| condition.others == 0).any(|condition| {
            condition.variants.iter().all(|Variant { params, targets, .. }| {
                let evaluator = Evaluator {
                    row,
                    subscription: Some((params, &views)),
                    memo: None,
                    allowance: &allowance,
                };
                let passes = match &condition.test {
                    Some(test) => test.passes_any(targets, &evaluator),
                    None => evaluator.is(&condition.expr, true),
                };
                passes == Ok(false)
            })
        })
    }
}

impl Condition {
    /// It is `None` if the conjunct is large, has a subquery, or is a client's.
    fn new(expr: Expr, select: &Select) -> Option<Condition> {
        // The engine already has the subscriptions in an index by the keys with which it sifts the log.
        let is_key = |(slot, _)| {
            let has = |path: &AccessPath| path.index.by.0.iter().any(|it| it.0 == slot && it.1.is_plain());
            select.routes[0].iter().all(|path| matches!(path.keys, Keys::Constant(_)) && has(path))
        };
        let test =
            Test::of(&expr).filter(|it| !(it.is_list() && it.operand.key_column().is_some_and(is_key)));
        let (mut todo, mut operators, mut constants) =
            (vec![test.as_ref().map_or(&expr, |test| &test.operand)], 0, Vec::new());
        while let Some(Expr { op, arguments, .. }) = todo.pop() {
            match op {
                Op::In { .. } | Op::Now(_) | Op::Narrowing => return None,
                Op::Constant(_, number) | Op::Member(_, number) => constants.push(*number),
                _ => {}
            }
            operators += 1;
            todo.extend(arguments);
        }
        (operators <= MOST_OPERATORS).then_some(Condition {
            expr,
            test,
            constants,
            variants: Vec::new(),
            others: 0,
        })
    }

    /// Adds a subscription with 1, and removes it with -1.
    fn count(&mut self, params: &Params, change: isize) {
        let Some(place) = self.variant_of(params) else {
            self.others = self.others.strict_add_signed(change);
            return;
        };
        let Variant { count, targets, .. } = &mut self.variants[place];
        *count = count.strict_add_signed(change);
        self.test.iter().for_each(|test| test.count(targets, params, change));
    }

    fn variant_of(&self, params: &Params) -> Option<usize> {
        let agrees = |known: &Params| self.constants.iter().all(|it| known.list(*it) == params.list(*it));
        self.variants.iter().position(|variant| agrees(&variant.params))
    }
}
