//! Notes each operation whose result in Postgres depends on the session's time zone. The engine does them all in UTC, so
//! a query that has one is refused if the database has another zone.

use std::cell::Cell;

use super::typed::Typed;
use crate::local_time::has_bare_now;
use crate::value::array::Array;
use crate::value::time::{Field, is_absolute};
use crate::value::{Ty, Value};

/// A way in which a query depends on the zone. Of several, the last in this order is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ZoneUse {
    /// It depends on a parameter that has no value yet.
    Ungiven,
    Constant,
    Text,
    LocalTime,
    TruncatedDate,
    Days,
}

impl ZoneUse {
    /// What the query does and what to write instead, unless it may not depend on the zone after all.
    pub fn advice(self) -> Option<&'static str> {
        Some(match self {
            ZoneUse::Ungiven => return None,
            ZoneUse::Constant => {
                "a timestamptz is written without an offset. Add one, as in '2027-01-05 00:00+11'"
            }
            ZoneUse::Text => {
                "text is cast to timestamptz, and may have no offset. If it is in UTC, write \
                (data ->> 'at')::timestamp AT TIME ZONE 'UTC'"
            }
            ZoneUse::LocalTime => {
                "a timestamptz is converted to or from a date, a local time, a field or text. Compare it with times that \
                have an offset, or write `at AT TIME ZONE 'UTC'` and add any offset, as in `+ interval '11 hours'`"
            }
            ZoneUse::TruncatedDate => {
                "date_trunc() makes a timestamptz of a date. Cast the date first, as in date_trunc('month', day::timestamp)"
            }
            ZoneUse::Days => {
                "an interval that may have days or months is added to a timestamptz. Write it in hours, as in \
                interval '168 hours', or write (at AT TIME ZONE 'UTC' + interval '1 month') AT TIME ZONE 'UTC'"
            }
        })
    }
}

impl Typed {
    pub(super) fn note(&self, zone_use: ZoneUse) {
        if let Some(binding) = self.binding.as_ref().filter(|_| !self.is_null()) {
            binding.zone_use.update(|noted| noted.max(Some(zone_use)));
        }
    }

    /// Must be called wherever a value is cast to another type, or is compared as one.
    pub(super) fn note_conversion(&self, to: &Ty) {
        match (self.ty.element(), to.element()) {
            (Ty::Timestamptz, Ty::Timestamptz) => {}
            (Ty::Timestamptz, _) | (Ty::Date | Ty::Timestamp, Ty::Timestamptz) => {
                self.note(ZoneUse::LocalTime)
            }
            (_, Ty::Timestamptz) if self.is_ungiven() => self.note(ZoneUse::Ungiven),
            (_, Ty::Timestamptz) => {
                let is_array = to.is_array();
                match self.test(move |text, _| has_offsets(text, is_array)) {
                    None => self.note(ZoneUse::Text),
                    Some(false) => self.note(ZoneUse::Constant),
                    Some(true) => {}
                }
            }
            (_, Ty::Interval) if self.is_ungiven() => {
                self.binding.iter().for_each(|it| it.has_example_interval.set(true))
            }
            _ => {}
        }
    }

    /// Must be called for an interval that is added to a `timestamptz`. A day has 23 or 25 hours when the clocks change.
    pub(super) fn note_shift(&self) {
        let is_time = self.test(|text, _| {
            matches!(Value::read(&Ty::Interval, text), Ok(Value::Interval(it)) if (it.months, it.days) == (0, 0))
        });
        if is_time != Some(true) {
            let has_example = self.binding.as_ref().is_some_and(|it| it.has_example_interval.get());
            self.note(if has_example && is_time.is_some() { ZoneUse::Ungiven } else { ZoneUse::Days });
        }
    }

    /// Must be called for an instant that is truncated to the field, or from which the field is extracted. Until 1972
    /// some zones' offsets had seconds.
    pub(super) fn note_field(&self, field: Field, truncates: bool) {
        let is_same_everywhere = match field {
            Field::Epoch => true,
            Field::Second => truncates,
            Field::Minute => truncates && has_bare_now(&self.expr) && self.expr.columns().is_empty(),
            _ => false,
        };
        if self.ty == Ty::Timestamptz && !is_same_everywhere {
            self.note(ZoneUse::LocalTime);
        }
    }
}

/// Whether the text of a `timestamptz`, or of an array of them, means the same in every zone.
fn has_offsets(text: &str, is_array: bool) -> bool {
    if !is_array {
        return is_absolute(text);
    }
    let lacks_one = Cell::new(false);
    _ = Array::parse(text, |item| {
        lacks_one.update(|it| it || !is_absolute(item));
        Ok(Value::Null)
    });
    !lacks_one.get()
}
