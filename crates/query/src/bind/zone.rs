//! Finds the filters that may mean something else to a session whose time zone is not UTC. Postgres uses the zone wherever
//! an instant meets a date, a local time, a number of days, a field or text.

use super::Binder;
use super::typed::Typed;
use crate::parse::{Checked, Node};
use crate::value::{Ty, Value};

/// What the operands and the result of one operation include.
#[derive(Default)]
pub struct Mixture {
    has_instant: bool,
    has_other: bool,
}

impl Mixture {
    pub fn add_operand(&mut self, operand: &Typed) {
        let is_absolute = |text: &str| match operand.ty {
            Ty::Unknown => text.ends_with("infinity") || text.ends_with("+00"),
            Ty::Interval => {
                matches!(Value::read(&operand.ty, text), Ok(Value::Interval(it)) if it.months == 0 && it.days == 0)
            }
            _ => false,
        };
        if !operand.literal().is_some_and(|text| text.is_none_or(is_absolute)) {
            self.add_type(&operand.ty);
        }
    }

    pub fn add_result(&mut self, node: &Node, ty: &Ty) {
        match node {
            Node::Call(name, _) if name == "AT TIME ZONE" || name == "timezone()" => {
                *self = Mixture::default();
            }
            _ => self.add_type(ty),
        }
    }

    fn add_type(&mut self, ty: &Ty) {
        match ty.element() {
            Ty::Bool => {}
            Ty::Timestamptz => self.has_instant = true,
            _ => self.has_other = true,
        }
    }
}

impl Binder<'_> {
    /// Binds one operation, and notes if that may use the time zone.
    pub fn noting_zone<T>(&mut self, bind: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<T> {
        let siblings = std::mem::take(&mut self.mixture);
        let bound = bind(self);
        let Mixture { has_instant, has_other } = std::mem::replace(&mut self.mixture, siblings);
        self.dependencies.on(self.tables[0].id).may_use_zone |= has_instant && has_other;
        bound
    }
}
