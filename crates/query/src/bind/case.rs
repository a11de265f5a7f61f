//! Binds `CASE`, and `nullif`, which is a `CASE` in short.

use sv_expr::{Comparison, Expr, Op};

use super::compare::operand_type;
use super::typed::unify;
use super::{Binder, Context, Typed};
use crate::parse::{CaseSyntax, Checked, Node};
use crate::value::{Ty, Value};

impl<'a> Binder<'a> {
    pub fn case(&mut self, syntax: &'a CaseSyntax, context: Context) -> Checked<Typed> {
        let weight_before = self.weight;
        // Postgres looks at ELSE first when it chooses the result's type.
        let (mut conditions, mut results) = (Vec::new(), vec![self.bind_in(&syntax.otherwise, context)?]);
        for (when, then) in &syntax.arms {
            conditions.push(match &syntax.operand {
                None => self.filter(when)?,
                Some(operand) => {
                    let (operand, value) = (self.bind(operand)?.resolved()?, self.bind(when)?);
                    self.compare(Comparison::Equal, operand, value)?
                }
            });
            results.push(self.bind_in(then, context)?);
        }
        self.check_modifiers(&results)?;
        let (mut results, ty) = unify(results)?;
        let otherwise = results.remove(0);
        let arms = conditions.into_iter().map(Typed::boolean).zip(results).flat_map(<[_; 2]>::from);
        let case = Typed::apply(Op::Case, arms.chain([otherwise]), ty)?;
        if context == Context::Value || case.ty != Ty::Bool || case.is_constant() {
            return Ok(case);
        }
        self.weight += self.weight - weight_before;
        Ok(Typed::boolean(Expr::all([implied_by(&case.expr.arguments), case.expr])))
    }

    pub fn null_if(&mut self, value: &'a Node, other: &'a Node) -> Checked<Typed> {
        let (left, right) = (self.bind(value)?, self.bind(other)?);
        // The result has the type that the chosen `=` operator takes on its left.
        let ty = match operand_type(&left.ty, &right.ty)? {
            ty if left.ty.is_float() || left.ty.is_instant() || left.ty.is_integer() && ty.is_integer() => {
                left.ty.clone()
            }
            Ty::Varchar => Ty::Text,
            ty => ty,
        };
        let null = Typed { collation: right.collation.clone(), ..Typed::constant(&Value::Null, ty.clone()) };
        let is_equal = Typed::boolean(self.compare(Comparison::Equal, left, right)?);
        Typed::apply(Op::Case, [is_equal, null, self.bind(value)?.cast(&ty)?], ty)
    }
}

/// Returns a condition that is true whenever a boolean `CASE` is, and that is made of `AND` and `OR`, so that it
/// can have access paths: some arm that can be reached has a true condition and a true result.
fn implied_by(arguments: &[Expr]) -> Expr {
    let is_never_true = |expr: &Expr| matches!(expr.op, Op::Literal(..)) && *expr != Expr::boolean(true);
    let mut sides = Vec::new();
    for arm in arguments.chunks(2) {
        if !arm.iter().any(is_never_true) {
            sides.push(Expr::all(arm.iter().cloned()));
        }
        if arm[0] == Expr::boolean(true) {
            break;
        }
    }
    if sides.is_empty() { Expr::boolean(false) } else { Expr::any(sides) }
}
