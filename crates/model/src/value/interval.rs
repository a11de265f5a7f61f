//! Intervals. Rows have them in ISO 8601, and people also write `1 day 02:00`.

use std::fmt;

use super::time::{DAY, SECOND, Scanner, infinite_sum};
use super::{Evaluated, OUT_OF_RANGE};
use crate::EvalError;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

const INFINITY: Interval = Interval { months: i32::MAX, days: i32::MAX, micros: i64::MAX };
const MINUS_INFINITY: Interval = Interval { months: i32::MIN, days: i32::MIN, micros: i64::MIN };

/// Months, days and microseconds.
type Parts = [i128; 3];

/// Each unit's names, which of the [`Parts`] it adds to, and how much.
const UNITS: [(&[&str], usize, i128); 9] = [
    (&["y", "yr", "yrs", "year", "years"], 0, 12),
    (&["mon", "mons", "month", "months"], 0, 1),
    (&["w", "week", "weeks"], 1, 7),
    (&["d", "day", "days"], 1, 1),
    (&["h", "hr", "hrs", "hour", "hours"], 2, 3600 * SECOND),
    (&["m", "min", "mins", "minute", "minutes"], 2, 60 * SECOND),
    (&["s", "sec", "secs", "second", "seconds"], 2, SECOND),
    (&["ms", "millisecond", "milliseconds"], 2, 1000),
    (&["us", "microsecond", "microseconds"], 2, 1),
];

impl Interval {
    pub fn new(months: i128, days: i128, micros: i128) -> Evaluated<Interval> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Interval { months, days, micros }),
            _ => Err(OUT_OF_RANGE),
        }
    }

    pub fn parse(text: &str) -> Evaluated<Interval> {
        let parts = match text {
            "infinity" => return Ok(INFINITY),
            "-infinity" => return Ok(MINUS_INFINITY),
            _ => text.strip_prefix('P').map_or_else(|| parse_words(&text.to_ascii_lowercase()), parse_iso),
        };
        let [months, days, micros] = parts
            .ok_or(EvalError("write it in whole units, as in '1 day 2 hours', '02:30:00' or 'P1DT2H'"))?;
        Interval::new(months, days, micros)
    }

    /// The length in microseconds by which Postgres compares intervals: a month is 30 days, and a day 24
    /// hours.
    pub fn span(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * DAY + i128::from(self.micros)
    }

    pub fn infinite(sign: i8) -> Interval {
        if sign < 0 { MINUS_INFINITY } else { INFINITY }
    }

    /// Returns 1 or -1 for an infinite interval, and zero for any other.
    pub fn infinity(self) -> i8 {
        i8::from(self == INFINITY) - i8::from(self == MINUS_INFINITY)
    }

    pub fn negated(self) -> Evaluated<Interval> {
        let [months, days, micros] = self.parts();
        match self.infinity() {
            0 => Interval::new(-months, -days, -micros),
            sign => Ok(Interval::infinite(-sign)),
        }
    }

    pub fn plus(self, other: Interval) -> Evaluated<Interval> {
        let (a, b) = (self.parts(), other.parts());
        match infinite_sum(self.infinity(), other.infinity())? {
            None => Interval::new(a[0] + b[0], a[1] + b[1], a[2] + b[2]),
            Some(sign) => Ok(Interval::infinite(sign)),
        }
    }

    /// Carries hours into days, or days into months, or both, so that the parts all have one sign.
    pub fn justified(self, hours: bool, days: bool) -> Evaluated<Interval> {
        let ([months, whole_days, micros], span) = (self.parts(), self.span());
        match (hours, days) {
            _ if self.infinity() != 0 => Ok(self),
            (true, true) => Interval::new(span / (30 * DAY), span / DAY % 30, span % DAY),
            (true, false) => {
                Interval::new(months, (whole_days * DAY + micros) / DAY, (whole_days * DAY + micros) % DAY)
            }
            _ => Interval::new((months * 30 + whole_days) / 30, (months * 30 + whole_days) % 30, micros),
        }
    }

    fn parts(self) -> Parts {
        [self.months.into(), self.days.into(), self.micros.into()]
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.infinity() != 0 {
            return f.write_str(if self.infinity() < 0 { "-infinity" } else { "infinity" });
        }
        let (sign, micros) = (if self.micros < 0 { "-" } else { "" }, self.micros.unsigned_abs());
        write!(f, "P{}M{}DT{sign}{}.{:06}S", self.months, self.days, micros / 1_000_000, micros % 1_000_000)
    }
}

/// Reads a number, and returns its sign, its whole part and its fraction in millionths.
fn quantity(scanner: &mut Scanner<'_>) -> Option<(i128, i128, i128)> {
    let sign = if scanner.eat("-") { -1 } else { 1 };
    Some((sign, scanner.number(1, 15)?.into(), scanner.fraction()?))
}

/// Adds a quantity of a unit to the parts, and returns the unit's index in [`UNITS`]. Only seconds may have a
/// fraction.
fn add(parts: &mut Parts, (sign, whole, fraction): (i128, i128, i128), unit: &str) -> Option<usize> {
    let place = UNITS.iter().position(|(names, ..)| names.contains(&unit))?;
    let (_, part, size) = UNITS[place];
    parts[part] += sign * (whole * size + fraction);
    (fraction == 0 || size == SECOND).then_some(place)
}

fn parse_iso(text: &str) -> Option<Parts> {
    let (mut scanner, mut parts, mut in_time) = (Scanner(text), Parts::default(), false);
    loop {
        in_time |= scanner.eat("T");
        let quantity = quantity(&mut scanner)?;
        let units: &[_] = match in_time {
            false => &[("Y", "y"), ("M", "mon"), ("W", "w"), ("D", "d")],
            true => &[("H", "h"), ("M", "m"), ("S", "s")],
        };
        add(&mut parts, quantity, units.iter().find(|(letter, _)| scanner.eat(letter))?.1)?;
        if scanner.0.is_empty() {
            return Some(parts);
        }
    }
}

fn parse_words(text: &str) -> Option<Parts> {
    let ago = text.trim_ascii().strip_suffix(" ago");
    let (mut scanner, mut parts, mut seen) = (Scanner(ago.unwrap_or(text).trim_ascii()), Parts::default(), 0);
    loop {
        let is_clock =
            scanner.0.trim_start_matches(|next: char| next == '-' || next.is_ascii_digit()).starts_with(':');
        let quantity @ (sign, hours, _) = quantity(&mut scanner)?;
        let units = if is_clock {
            parts[2] += sign * (hours * 3600 * SECOND + scanner.minutes_and_seconds()?);
            0b1_1111_0000
        } else {
            scanner.eat(" ");
            1 << add(&mut parts, quantity, scanner.take_while(|next| next.is_ascii_alphabetic()))?
        };
        // Postgres refuses a unit that is given twice.
        if seen & units != 0 {
            return None;
        }
        seen |= units;
        if scanner.take_while(|next| next == ' ').is_empty() {
            return scanner.0.is_empty().then(|| parts.map(|part| if ago.is_some() { -part } else { part }));
        }
    }
}
