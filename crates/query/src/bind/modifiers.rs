//! Refuses a list that Postgres might round or trim.
//!
//! In `tags && $1`, the parameter takes the column's type. If that is an array of a domain over `numeric(5, 0)`, Postgres
//! rounds each item as it reads it. If it is a plain `numeric(5, 0)[]`, Postgres does not. The catalog describes both alike.

use std::collections::BTreeSet;

use sv_model::Column;

use super::{Binder, Typed};
use crate::parse::Checked;
use crate::value::{Ty, Value, time};

/// The modifiers of `varchar` and `numeric` include the length of a value's header.
const HEADER: i32 = 4;
/// The upper half of an interval's modifier, unless it names fields as in `DAY TO HOUR`.
const ALL_FIELDS: i32 = 0x7fff;

impl Binder<'_> {
    /// Checks the constants that have no type yet against the arrays among the same operands.
    pub fn check_modifiers<'t>(&self, operands: impl IntoIterator<Item = &'t Typed> + Copy) -> Checked<()> {
        let arrays = operands.into_iter().filter(|it| it.ty.is_array()).flat_map(|it| it.expr.columns());
        let columns = BTreeSet::from_iter(arrays).into_iter();
        let columns = columns.filter_map(|(relation, slot)| self.relations[relation].table.column(slot));
        for Column { name, ty, .. } in columns.filter(|it| it.ty.dimensions > 0 && it.ty.modifier >= 0) {
            let (modifier, ty) = (ty.modifier, Ty::of(ty));
            for operand in operands.into_iter().filter(|it| it.ty == Ty::Unknown) {
                let ty = ty.clone();
                let may_be_changed = operand.test(move |text, allowance| {
                    matches!(Value::input(&ty, text, allowance), Ok(Value::Array(list))
                        if list.items.iter().any(|item| may_change(item, ty.element(), modifier)))
                });
                if may_be_changed == Some(true) {
                    return Err(format!(
                        "a list has more digits or trailing spaces than \"{name}\" can hold, and Postgres may drop \
                        them: round or trim its items"
                    ));
                }
            }
        }
        Ok(())
    }
}

/// Whether Postgres may make another value of this one, to store it under the modifier.
fn may_change(item: &Value<'_>, ty: &Ty, modifier: i32) -> bool {
    let is_finer = |micros: i128, digits: i32| micros % 10_i128.pow((6 - digits).max(0) as u32) != 0;
    match item {
        Value::Text(text) if *ty == Ty::Varchar => {
            let mut excess = text.chars().skip((modifier - HEADER).max(0) as usize).peekable();
            excess.peek().is_some() && excess.all(|it| it == ' ')
        }
        Value::Numeric(text) => {
            // The scale is a signed number of 11 bits.
            let (scale, point) = (((modifier - HEADER) << 21) >> 21, text.find('.').unwrap_or(text.len()));
            let last = text.rfind(|digit| matches!(digit, '1'..='9'));
            last.is_some_and(|last| last as i32 - point as i32 + i32::from(last < point) > scale)
        }
        Value::Micros(micros) => !time::is_infinite(*micros) && is_finer(*micros, modifier),
        Value::Interval(it) => modifier >> 16 != ALL_FIELDS || is_finer(it.micros.into(), modifier & 0xffff),
        _ => false,
    }
}
