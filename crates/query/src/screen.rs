//! A quick test of whether a row can match any of a plan's subscriptions, by conditions that have no key.
//!
//! Planning lifts every constant out of a query, but most conditions have only one or two in practice, as
//! `priority > 8` does. A change that fails such a condition for each of them need not be kept for anybody.

use sv_model::Row;

use crate::eval::{Evaluator, NoSubqueries};
use crate::expr::{Expr, Op};
use crate::value::Allowance;
use crate::{Params, Select};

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
    constants: Vec<usize>,
    /// The values that subscriptions give those constants, each with how many do.
    variants: Vec<(Params, usize)>,
    /// The subscriptions that have none of those. While there are any, the condition is not used and gets no new variant.
    others: usize,
}

impl Screen {
    pub fn new(select: &Select) -> Screen {
        let conjuncts =
            [&select.fixed, &select.varying].into_iter().flat_map(|it| it.clone().split(&Op::And));
        Screen(conjuncts.filter_map(Condition::new).take(MOST_CONDITIONS).collect())
    }

    pub fn add(&mut self, params: &Params) {
        for condition in &mut self.0 {
            match condition.variant_of(params) {
                Some(variant) => condition.variants[variant].1 += 1,
                None if condition.others > 0 || condition.variants.len() == MOST_VARIANTS => {
                    condition.others += 1
                }
                None => condition.variants.push((params.only(&condition.constants), 1)),
            }
        }
    }

    /// The subscription must have been added.
    pub fn remove(&mut self, params: &Params) {
        for condition in &mut self.0 {
            match condition.variant_of(params) {
                Some(variant) => condition.variants[variant].1 -= 1,
                None => condition.others -= 1,
            }
            condition.variants.retain(|(_, count)| *count > 0);
        }
    }

    /// If this is true, the row matches no subscription, whatever their subqueries give.
    pub fn rejects(&self, row: &Row) -> bool {
        let (allowance, views) = (Allowance::new(STEPS), NoSubqueries(&|_| {}));
        self.0.iter().filter(|condition| condition.others == 0).any(|Condition { expr, variants, .. }| {
            variants.iter().all(|(params, _)| {
                let evaluator = Evaluator {
                    row,
                    subscription: Some((params, &views)),
                    memo: None,
                    allowance: &allowance,
                };
                evaluator.is(expr, true) == Ok(false)
            })
        })
    }
}

impl Condition {
    /// It is `None` if the conjunct is large, or has a subquery.
    fn new(expr: Expr) -> Option<Condition> {
        let (mut todo, mut operators, mut constants) = (vec![&expr], 0, Vec::new());
        while let Some(Expr { op, arguments, .. }) = todo.pop() {
            match op {
                Op::In { .. } => return None,
                Op::Constant(_, number) | Op::Member(_, number) => constants.push(*number),
                _ => {}
            }
            operators += 1;
            todo.extend(arguments);
        }
        (operators <= MOST_OPERATORS).then_some(Condition {
            expr,
            constants,
            variants: Vec::new(),
            others: 0,
        })
    }

    fn variant_of(&self, params: &Params) -> Option<usize> {
        let agrees = |known: &Params| self.constants.iter().all(|it| known.list(*it) == params.list(*it));
        self.variants.iter().position(|(known, _)| agrees(known))
    }
}
