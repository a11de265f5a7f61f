//! Refuses a date or a local time that is made of `now()` in a zone which the filter does not name. Each of the
//! application's sessions can have its own zone, so a guess could let an expiry pass hours late.

use sv_expr::{Expr, Function, Op};

use crate::parse::Checked;
use crate::value::Ty;
use crate::value::time::Field;

pub const NEEDS_ZONE: &str = "the date and the local time depend on your application's time zone, which the engine \
    cannot see. Compare now() with a timestamptz column, or name the zone: write `now() AT TIME ZONE 'UTC'` for now(), and \
    `(now() AT TIME ZONE 'UTC')::date` for current_date. For another zone add its offset, as in \
    `now() AT TIME ZONE 'UTC' + interval '9 hours'`";

/// Binding has refused the casts, which afterwards look just like `AT TIME ZONE`.
pub fn check(filter: &Expr) -> Checked<()> {
    let needs_zone = match &filter.op {
        Op::Compare(..) | Op::IsDistinct => has_local_time(filter),
        Op::Call(Function::Truncate(field)) => !matches!(field, Field::Second | Field::Minute),
        _ => false,
    };
    if needs_zone && filter.arguments.iter().any(has_bare_now) {
        return Err(NEEDS_ZONE.into());
    }
    filter.arguments.iter().try_for_each(check)
}

/// Whether its value is made of `now()` with no `AT TIME ZONE`.
pub fn has_bare_now(expr: &Expr) -> bool {
    match &expr.op {
        Op::Now(_) => true,
        Op::Compare(..) | Op::IsDistinct => false,
        op => !is_local(op) && expr.arguments.iter().any(has_bare_now),
    }
}

fn has_local_time(expr: &Expr) -> bool {
    is_local(&expr.op) || expr.arguments.iter().any(has_local_time)
}

fn is_local(op: &Op) -> bool {
    let (Op::Column { ty, .. } | Op::Literal(ty, _) | Op::Call(Function::Cast { to: ty, .. })) = op else {
        return false;
    };
    matches!(ty, Ty::Date | Ty::Timestamp)
}
