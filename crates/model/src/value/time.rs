//! Dates, times and timestamps. The time zone is always UTC, so all three kinds of instant share one scale.

use std::fmt::Write;

use serde::{Deserialize, Serialize};

use super::interval::Interval;
use super::{Evaluated, INVALID, MISTYPED, OUT_OF_RANGE, Ty, Value};
use crate::EvalError;

pub const SECOND: i128 = 1_000_000;
pub const DAY: i128 = 86_400 * SECOND;

const EARLIEST: i128 = days_from(-4713, 11, 24) as i128 * DAY;
const END_OF_TIMESTAMPS: i128 = days_from(294_277, 1, 1) as i128 * DAY;
const END_OF_DATES: i128 = days_from(5_874_898, 1, 1) as i128 * DAY;
const NOT_ISO: EvalError = EvalError("write it as in 2024-12-31 or 2024-12-31T23:59:59.5+01:00");

/// Returns 1 or -1 for an infinite instant, and zero for any other.
fn infinity(micros: i128) -> i8 {
    i8::from(micros == i128::MAX) - i8::from(micros == i128::MIN)
}

pub fn is_infinite(micros: i128) -> bool {
    infinity(micros) != 0
}

/// Takes the `infinity` of two operands. Returns the sign of their sum if it is infinite, and fails if they
/// conflict.
pub fn infinite_sum(a: i8, b: i8) -> Evaluated<Option<i8>> {
    if a * b < 0 { Err(OUT_OF_RANGE) } else { Ok(Some((a + b).signum()).filter(|sign| *sign != 0)) }
}

/// Days since 1970 in the proleptic Gregorian calendar, in which year 0 is 1 BC.
const fn days_from(year: i64, month: i64, day: i64) -> i64 {
    // Counting from March puts the leap day last.
    let (year, month) = if month > 2 { (year, month - 3) } else { (year - 1, month + 9) };
    let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
    year * 365 + leap_days + (153 * month + 2) / 5 + day - 719_469
}

pub(super) fn days_in(year: i64, month: i64) -> i64 {
    days_from(year + month / 12, month % 12 + 1, 1) - days_from(year, month, 1)
}

/// The year, month and day of a finite instant.
fn calendar(micros: i128) -> (i64, i64, i64) {
    let days = micros.div_euclid(DAY) as i64;
    let mut year = 1971 + (days * 400).div_euclid(146_097);
    while days_from(year, 1, 1) > days {
        year -= 1;
    }
    let month = (2..=12).rev().find(|month| days_from(year, *month, 1) <= days).unwrap_or(1);
    (year, month, days - days_from(year, month, 1) + 1)
}

/// Adds microseconds to an instant. Infinity stays as it is, and any other result must be in the range of
/// `ty`.
pub fn add(ty: &Ty, instant: i128, micros: i128) -> Evaluated<i128> {
    if is_infinite(instant) {
        return Ok(instant);
    }
    let end = if *ty == Ty::Date { END_OF_DATES } else { END_OF_TIMESTAMPS };
    Some(instant + micros).filter(|sum| (EARLIEST..end).contains(sum)).ok_or(OUT_OF_RANGE)
}

/// Adds an interval to an instant. The months are added first, and the day is clamped to the end of the
/// month.
pub fn add_interval(instant: i128, interval: Interval) -> Evaluated<i128> {
    if let Some(sign) = infinite_sum(infinity(instant), interval.infinity())? {
        return Ok(if sign < 0 { i128::MIN } else { i128::MAX });
    }
    let (year, month, day) = calendar(instant);
    let months = year * 12 + month - 1 + i64::from(interval.months);
    let (year, month) = (months.div_euclid(12), months.rem_euclid(12) + 1);
    let date = i128::from(days_from(year, month, day.min(days_in(year, month)))) * DAY;
    let steps = [instant.rem_euclid(DAY), i128::from(interval.days) * DAY, interval.micros.into()];
    steps.into_iter().try_fold(date, |instant, step| add(&Ty::Timestamp, instant, step))
}

/// Subtracts two instants. The result is a number of days if `ty` is an integer, and otherwise an interval.
pub fn difference(ty: &Ty, a: i128, b: i128) -> Evaluated<Value<'static>> {
    match infinite_sum(infinity(a), -infinity(b))? {
        Some(_) if ty.is_integer() => return Err(EvalError("cannot subtract infinite dates")),
        // Before version 17 this was an error too.
        Some(sign) => return Ok(Value::Interval(Interval::infinite(sign))),
        None => {}
    }
    if !ty.is_integer() && i64::try_from(a - b).is_err() {
        return Err(OUT_OF_RANGE);
    }
    let (days, micros) = ((a - b) / DAY, (a - b) % DAY);
    Ok(if ty.is_integer() {
        Value::Int(days as i64)
    } else {
        Value::Interval(Interval::new(0, days, micros)?)
    })
}

/// A part of an instant, as `extract` and `date_trunc` name it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Field {
    Year,
    Quarter,
    Month,
    /// The week of ISO 8601, which starts on a Monday and belongs to the year of its Thursday.
    Week,
    Day,
    Hour,
    Minute,
    Second,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    Epoch,
}

impl Field {
    pub fn named(name: &str) -> Option<Field> {
        Some(match &*name.to_ascii_lowercase() {
            "year" | "years" => Field::Year,
            "quarter" => Field::Quarter,
            "month" | "months" => Field::Month,
            "week" | "weeks" => Field::Week,
            "day" | "days" => Field::Day,
            "hour" | "hours" => Field::Hour,
            "minute" | "minutes" => Field::Minute,
            "second" | "seconds" => Field::Second,
            "dow" => Field::DayOfWeek,
            "isodow" => Field::IsoDayOfWeek,
            "doy" => Field::DayOfYear,
            "epoch" => Field::Epoch,
            _ => return None,
        })
    }

    /// Returns this part of an instant of type `ty`, as a `numeric`.
    pub fn extract(self, ty: &Ty, instant: i128) -> Evaluated<Value<'static>> {
        let numeric = |text: String| Ok(Value::Numeric(text.into()));
        let seconds = |micros: i128| {
            let sign = if micros < 0 { "-" } else { "" };
            numeric(format!("{sign}{}.{:06}", micros.abs() / SECOND, micros.abs() % SECOND))
        };
        match (self, infinity(instant)) {
            (_, 0) => {}
            (Field::Year | Field::Epoch, 1) => return numeric("Infinity".into()),
            (Field::Year | Field::Epoch, _) => return numeric("-Infinity".into()),
            _ => return Ok(Value::Null),
        }
        let day_of_year = |day: i128| day - i128::from(days_from(calendar(day * DAY).0, 1, 1)) + 1;
        let ((year, month, day), days, time) =
            (calendar(instant), instant.div_euclid(DAY), instant.rem_euclid(DAY));
        let whole: i128 = match self {
            Field::Year => if year > 0 { year } else { year - 1 }.into(),
            Field::Quarter => ((month + 2) / 3).into(),
            Field::Month => month.into(),
            Field::Week => (day_of_year(days - days_since_monday(days) + 3) + 6) / 7,
            Field::Day => day.into(),
            Field::Hour => time / (3600 * SECOND),
            Field::Minute => time / (60 * SECOND) % 60,
            Field::Second => return seconds(time % (60 * SECOND)),
            Field::DayOfWeek => (days_since_monday(days) + 1) % 7,
            Field::IsoDayOfWeek => days_since_monday(days) + 1,
            Field::DayOfYear => day_of_year(days),
            Field::Epoch if *ty == Ty::Date => instant / SECOND,
            Field::Epoch if instant < i64::MAX.into() => return seconds(instant),
            // Postgres loses digits here.
            Field::Epoch => {
                return Err(EvalError("the epoch of a timestamp after the year 294,246 is not supported"));
            }
        };
        numeric(whole.to_string())
    }

    /// Returns the start of the year, the quarter and so on that has the timestamp.
    pub fn truncate(self, instant: i128) -> Evaluated<i128> {
        if is_infinite(instant) {
            return Ok(instant);
        }
        let ((year, month, _), days) = (calendar(instant), instant.div_euclid(DAY));
        let first_of = |month| i128::from(days_from(year, month, 1)) * DAY;
        let multiple_of = |step| instant - instant.rem_euclid(step);
        let start = match self {
            Field::Year => first_of(1),
            Field::Quarter => first_of(month - (month - 1) % 3),
            Field::Month => first_of(month),
            Field::Week => (days - days_since_monday(days)) * DAY,
            Field::Day => days * DAY,
            Field::Hour => multiple_of(3600 * SECOND),
            Field::Minute => multiple_of(60 * SECOND),
            Field::Second => multiple_of(SECOND),
            Field::DayOfWeek | Field::IsoDayOfWeek | Field::DayOfYear | Field::Epoch => return Err(MISTYPED),
        };
        add(&Ty::Timestamp, start, 0)
    }
}

/// Takes days since 1970, which began on a Thursday.
fn days_since_monday(days: i128) -> i128 {
    (days + 3).rem_euclid(7)
}

pub fn parse_instant(ty: &Ty, text: &str) -> Evaluated<i128> {
    match parse_printed(text.as_bytes()) {
        Some(instant) if *ty != Ty::Date => Ok(instant.into()),
        _ => parse_written(ty, text),
    }
}

/// Reads a timestamp of the years 1 to 9999 as Postgres prints it. Most windows do that for every row that they sort.
fn parse_printed(text: &[u8]) -> Option<i64> {
    let number = |digits: &[u8]| {
        digits
            .iter()
            .try_fold(0, |sum, digit| digit.is_ascii_digit().then(|| 10 * sum + i64::from(digit - b'0')))
    };
    let (head, fraction) = text.strip_suffix(b"+00").unwrap_or(text).split_first_chunk::<19>()?;
    let micros = match fraction {
        [] => 0,
        [b'.', digits @ ..] if (1..=6).contains(&digits.len()) => {
            number(digits)? * 10_i64.pow(6 - digits.len() as u32)
        }
        _ => return None,
    };
    let after = |place: usize, mark| number(&head[place + 1..place + 3]).filter(|_| head[place] == mark);
    let (year, month, day) = (number(&head[..4])?, after(4, b'-')?, after(7, b'-')?);
    let (hours, minutes, seconds) = (after(10, b' ')?, after(13, b':')?, after(16, b':')?);
    let is_date =
        year > 0 && (1..=12).contains(&month) && day > 0 && (day <= 28 || day <= days_in(year, month));
    (is_date && hours < 24 && minutes < 60 && seconds < 60).then(|| {
        (((days_from(year, month, day) * 24 + hours) * 60 + minutes) * 60 + seconds) * 1_000_000 + micros
    })
}

fn parse_written(ty: &Ty, text: &str) -> Evaluated<i128> {
    let text = text.trim_ascii();
    let words = [("infinity", i128::MAX), ("-infinity", i128::MIN), ("epoch", 0)];
    if let Some((_, instant)) = words.iter().find(|(word, _)| text.eq_ignore_ascii_case(word)) {
        return Ok(*instant);
    }
    let before_christ = text.strip_suffix(" BC").or(text.strip_suffix(" bc"));
    let mut scanner = Scanner(before_christ.unwrap_or(text));
    let date = scanner.date(before_christ.is_some()).ok_or(NOT_ISO)?;
    let has_time = scanner.eat("T") || scanner.eat(" ");
    let (time, offset) = if has_time { scanner.time().zip(scanner.offset()).ok_or(NOT_ISO)? } else { (0, 0) };
    match ty {
        _ if !scanner.0.is_empty() => Err(NOT_ISO),
        Ty::Date => add(ty, date, 0),
        Ty::Timestamp => add(ty, date, time),
        _ => add(ty, date, time - offset),
    }
}

/// Whether valid input for a `timestamptz` has an offset, or is a word such as `infinity` that needs none.
pub fn is_absolute(text: &str) -> bool {
    let text = text.trim_ascii();
    let time = text.split_once(['T', ' ']).map_or("", |(_, time)| time);
    !text.contains(|it: char| it.is_ascii_digit()) || time.contains(['+', '-', 'Z', 'U', 'G'])
}

pub fn parse_time(text: &str) -> Evaluated<i128> {
    let mut scanner = Scanner(text.trim_ascii());
    let (time, _) = scanner.time().zip(scanner.offset()).ok_or(INVALID)?;
    if scanner.0.is_empty() { Ok(time) } else { Err(INVALID) }
}

pub fn print(ty: &Ty, micros: i128) -> String {
    if is_infinite(micros) {
        return if micros < 0 { "-infinity" } else { "infinity" }.into();
    }
    if *ty == Ty::Time {
        return print_time(micros);
    }
    let (year, month, day) = calendar(micros);
    let mut text = format!("{:04}-{month:02}-{day:02}", if year > 0 { year } else { 1 - year });
    if *ty != Ty::Date {
        let zone = if *ty == Ty::Timestamptz { "+00" } else { "" };
        let _ = write!(text, " {}{zone}", print_time(micros.rem_euclid(DAY)));
    }
    text + if year > 0 { "" } else { " BC" }
}

fn print_time(micros: i128) -> String {
    let seconds = micros / SECOND;
    let text =
        format!("{:02}:{:02}:{:02}.{:06}", seconds / 3600, seconds / 60 % 60, seconds % 60, micros % SECOND);
    text.trim_end_matches('0').trim_end_matches('.').into()
}

/// A cursor for parsing dates, intervals and arrays. It holds the text that is still to be read.
pub struct Scanner<'a>(pub &'a str);

impl<'a> Scanner<'a> {
    pub fn eat(&mut self, prefix: &str) -> bool {
        self.0.strip_prefix(prefix).map(|rest| self.0 = rest).is_some()
    }

    pub fn take_while(&mut self, test: impl Fn(char) -> bool) -> &'a str {
        let (taken, rest) = self.0.split_at(self.0.find(|next| !test(next)).unwrap_or(self.0.len()));
        self.0 = rest;
        taken
    }

    pub fn number(&mut self, fewest_digits: usize, most_digits: usize) -> Option<i64> {
        let digits = self.take_while(|next| next.is_ascii_digit());
        (fewest_digits..=most_digits).contains(&digits.len()).then(|| digits.parse().ok())?
    }

    /// Reads an optional fraction of a second, rounded to microseconds through a float as Postgres does.
    pub fn fraction(&mut self) -> Option<i128> {
        let start = self.0;
        if !self.eat(".") {
            return Some(0);
        }
        let digits = self.take_while(|next| next.is_ascii_digit()).len();
        let fraction: f64 = start[..=digits].parse().ok().filter(|_| digits <= 30)?;
        Some((fraction * 1e6).round_ties_even() as i128)
    }

    /// Reads `:MM` and an optional `:SS.F`, and returns them in microseconds.
    pub fn minutes_and_seconds(&mut self) -> Option<i128> {
        let minutes = self.eat(":").then(|| self.number(1, 2))??;
        let (seconds, fraction) = if self.eat(":") { (self.number(1, 2)?, self.fraction()?) } else { (0, 0) };
        (minutes < 60 && seconds < 60).then(|| i128::from(minutes * 60 + seconds) * SECOND + fraction)
    }

    fn date(&mut self, before_christ: bool) -> Option<i128> {
        let year = self.number(4, 7).filter(|year| *year > 0)?;
        let year = if before_christ { 1 - year } else { year };
        let month = self.eat("-").then(|| self.number(1, 2))?.filter(|month| (1..=12).contains(month))?;
        let day = self.eat("-").then(|| self.number(1, 2))??;
        (1..=days_in(year, month)).contains(&day).then(|| i128::from(days_from(year, month, day)) * DAY)
    }

    fn time(&mut self) -> Option<i128> {
        let hours = i128::from(self.number(1, 2)?);
        Some(hours * 3600 * SECOND + self.minutes_and_seconds()?).filter(|time| *time <= DAY)
    }

    /// Reads an optional offset from UTC: `Z`, `UTC`, `+HH`, `+HHMM` or `+HH:MM`.
    fn offset(&mut self) -> Option<i128> {
        self.eat(" ");
        let sign = if self.eat("-") { -1 } else { i128::from(self.eat("+")) };
        if sign == 0 {
            let _ = self.eat("Z") || self.eat("UTC") || self.eat("GMT");
            return Some(0);
        }
        let digits = self.take_while(|next| next.is_ascii_digit());
        let (hours, minutes): (i128, i128) = match digits.len() {
            1 | 2 => (digits.parse().ok()?, if self.eat(":") { self.number(2, 2)?.into() } else { 0 }),
            4 => (digits[..2].parse().ok()?, digits[2..].parse().ok()?),
            _ => return None,
        };
        (hours < 16 && minutes < 60).then_some(sign * (hours * 60 + minutes) * 60 * SECOND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_printed_form_is_read_as_any_other_even_with_two_characters_changed() {
        for text in ["2024-02-29 23:59:59.999999+00", "0001-01-01 00:00:00", "1900-12-31 20:50:50.000001"] {
            assert!(parse_printed(text.as_bytes()).is_some());
            let edits = || (0..text.len()).flat_map(|place| b"0123469-+:. T".map(|new| (place, new)));
            for (first, second) in edits().flat_map(|first| edits().map(move |second| (first, second))) {
                let mut text = text.as_bytes().to_vec();
                (text[first.0], text[second.0]) = (first.1, second.1);
                for text in [&text[..], &text[..=second.0]].map(|text| str::from_utf8(text).unwrap()) {
                    for ty in [Ty::Date, Ty::Timestamp, Ty::Timestamptz] {
                        assert_eq!(parse_instant(&ty, text), parse_written(&ty, text), "{text}");
                    }
                }
            }
        }
    }
}
