//! An expression of an aggregate. It keeps its own constants, since all the clients of a plan are sent the same values.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use sv_expr::{Evaluator, Expr, Function, NoSubqueries, Op};
use sv_model::{Key, Row};

use crate::Params;
use crate::value::{Allowance, Evaluated, TextOrder, Ty};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Postfix", into = "Postfix")]
pub struct Formula {
    pub expr: Expr,
    pub ty: Ty,
    lists: Params,
}

/// Each operator follows its arguments, and says how many they are. A message may not be nested as deep as an expression.
#[derive(Serialize, Deserialize)]
struct Postfix(Vec<(Op, usize)>, Ty, Vec<Vec<Key>>);

/// The operators, each after its arguments and with their number.
fn operators(expr: &mut Expr) -> Vec<(&mut Op, usize)> {
    let own = (&mut expr.op, expr.arguments.len());
    expr.arguments.iter_mut().flat_map(operators).chain([own]).collect()
}

impl Formula {
    pub fn new(mut expr: Expr, ty: Ty) -> Formula {
        let mut lists = Vec::new();
        for (op, _) in operators(&mut expr) {
            if let Op::List(ty, parts, _) = op {
                lists.push(parts.drain(..).flat_map(|part| part.keys).collect());
                *op = Op::Member(ty.clone(), lists.len() - 1);
            }
        }
        Formula { expr, ty, lists: Params::new(lists) }
    }

    fn evaluator<'a>(&'a self, row: &'a Row, allowance: &'a Allowance) -> Evaluator<'a> {
        Evaluator { row, subscription: Some((&self.lists, &NoSubqueries(&drop))), memo: None, allowance }
    }

    pub fn list_bytes(&self) -> usize {
        self.lists.bytes()
    }

    pub fn is_true(&self, row: &Row, allowance: &Allowance) -> Evaluated<bool> {
        self.evaluator(row, allowance).is(&self.expr, true)
    }

    /// Its value as Postgres prints it.
    pub fn text<'r>(&self, row: &'r Row, allowance: &Allowance) -> Evaluated<Option<Cow<'r, [u8]>>> {
        if let Op::Column { slot, .. } = self.expr.op {
            return Ok(row.cell(slot).map(Cow::Borrowed));
        }
        let value = self.evaluator(row, allowance).value(&self.expr)?;
        Ok(value.print(&self.ty).map(|text| text.into_owned().into_bytes().into()))
    }

    /// Leaves out what a new label of an enum would change: the list of labels, and the rank that a constant was folded into.
    pub fn forget_ranks(&mut self) {
        if self.expr.has(&|op| matches!(op, Op::Call(Function::Rank(_)))) {
            self.expr = self.expr.unlabelled();
            for (op, _) in operators(&mut self.expr) {
                if let Op::Literal(Ty::Int4, text) = op {
                    *text = None;
                }
            }
        }
    }

    pub fn ranked_labels(&mut self) -> impl Iterator<Item = &mut Vec<String>> {
        operators(&mut self.expr).into_iter().filter_map(|(op, _)| match op {
            Op::Call(Function::Rank(labels)) => Some(labels),
            _ => None,
        })
    }

    pub fn text_orders(&mut self) -> impl Iterator<Item = &mut TextOrder> {
        operators(&mut self.expr).into_iter().filter_map(|(op, _)| match op {
            Op::Compare(_, order)
            | Op::Quantified { order, .. }
            | Op::Call(Function::Greatest(order) | Function::Least(order)) => Some(order),
            _ => None,
        })
    }
}

impl From<Formula> for Postfix {
    fn from(Formula { mut expr, ty, lists }: Formula) -> Postfix {
        let operators = operators(&mut expr).into_iter().map(|(op, count)| (op.clone(), count));
        Postfix(operators.collect(), ty, lists.all().iter().map(|keys| keys.to_vec()).collect())
    }
}

impl TryFrom<Postfix> for Formula {
    type Error = &'static str;

    fn try_from(Postfix(operators, ty, lists): Postfix) -> Result<Formula, &'static str> {
        let mut stack = Vec::new();
        for (op, count) in operators {
            let arguments = stack.split_off(stack.len().checked_sub(count).ok_or("too few arguments")?);
            stack.push(Expr::new(op, arguments));
        }
        Ok(Formula { expr: stack.pop().ok_or("an empty expression")?, ty, lists: Params::new(lists) })
    }
}
