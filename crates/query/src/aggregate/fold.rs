//! The sum of some rows, each added or taken away, by group.

use std::collections::BTreeMap;

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_model::{Cells, Key, Row, planted};

use super::{Aggregate, AggregateFunction};
use crate::value::interval::Interval;
use crate::value::{Evaluated, Ty, numeric};

/// What a group takes for each of its measures, and a value of `min` or `max` besides its text.
const ITEM_BYTES: usize = 96;
const NOT_FINITE: [&str; 5] = ["NaN", "Infinity", "-Infinity", "infinity", "-infinity"];

/// What to add to one group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Difference {
    /// The values that it is grouped by.
    pub group: Key,
    /// A group exists while these add up to more than zero.
    pub rows: i64,
    /// For each measure, unless that does not change.
    pub parts: Vec<Option<Part>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    Count(i64),
    /// Of `sum` and `avg`. Postgres prints a sum with the greatest scale among its values, and one NaN decides it, so the
    /// values are counted by their scale, or by their text if they are not finite. A sum of intervals is its months,
    /// days and microseconds, separated by spaces.
    Sum {
        sum: String,
        counts: Vec<(String, i64)>,
    },
    /// Of `min` and `max`. `count` is of all values. Each that is listed has its sort key, its text and its own count. Nothing
    /// is said of those whose keys are `end` or later.
    Extremes {
        count: i64,
        values: Vec<(Vec<u8>, Vec<u8>, i64)>,
        end: Option<Vec<u8>>,
    },
}

impl Difference {
    /// A first sync's page holds its differences as rows.
    pub fn to_row(&self) -> Row {
        Row::new([Some(&postcard::to_stdvec(self).expect("plain data encodes")[..])])
    }

    pub fn from_row(row: &Row) -> Option<Difference> {
        postcard::from_bytes(row.cell(0)?).ok()
    }
}

#[derive(Clone, Debug)]
pub struct Fold {
    /// How many values of each `min` and `max` it keeps.
    spare: usize,
    groups: BTreeMap<Key, Totals>,
    bytes: usize,
}

#[derive(Clone, Debug)]
struct Totals {
    rows: i64,
    measures: Box<[Total]>,
}

#[derive(Clone, Debug)]
enum Total {
    Count(i64),
    Sum(Box<Sum>),
    Extremes(Box<Extremes>),
}

#[derive(Clone, Debug, Default)]
struct Sum {
    /// For each scale, how many values have it, and the sum of their digits.
    by_scale: BTreeMap<usize, (i64, BigInt)>,
    /// The length of the longest value that it has had.
    longest: usize,
    not_finite: [i64; 5],
    /// If the values are intervals, their months and days. Their microseconds are in `by_scale`.
    calendar: Option<[i128; 2]>,
}

#[derive(Clone, Debug, Default)]
struct Extremes {
    count: i64,
    /// By sort key and text, since 1.0 and 1.00 have one key.
    values: BTreeMap<(Vec<u8>, Vec<u8>), i64>,
    end: Option<Vec<u8>>,
    bytes: usize,
}

impl Fold {
    pub fn new(spare: usize) -> Fold {
        Fold { spare, groups: BTreeMap::new(), bytes: 0 }
    }

    /// Roughly its memory, and the length of its messages.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a row so many times. Returns the steps that its expressions took.
    pub fn add_row(&mut self, aggregate: &Aggregate, row: &Row, weight: i64) -> Evaluated<usize> {
        aggregate.with_inputs(row, |inputs| self.add(aggregate, inputs, weight)).map(|((), steps)| steps)
    }

    /// The same for a row's [inputs](Aggregate::inputs).
    pub fn add(&mut self, aggregate: &Aggregate, inputs: &[u8], weight: i64) {
        let mut cells = Cells::of(inputs);
        let mut next = || cells.next().flatten();
        let group = next().unwrap_or_default();
        let totals = match self.groups.get_mut(group) {
            Some(totals) => totals,
            None => {
                let totals = Totals::new(aggregate);
                self.bytes += totals.own_bytes(group);
                self.groups.entry(Key::from_encoded(group)).or_insert(totals)
            }
        };
        totals.rows += weight;
        for total in &mut totals.measures {
            match (total, next()) {
                (Total::Count(count), None) if planted!("count-includes-nulls") => *count += weight,
                (_, None) => {}
                (Total::Count(count), _) => *count += weight,
                (Total::Sum(sum), Some(value)) => {
                    self.bytes -= sum.bytes();
                    sum.add(value, weight);
                    self.bytes += sum.bytes();
                }
                (Total::Extremes(extremes), Some(value)) => {
                    self.bytes -= extremes.bytes;
                    extremes.add((next().unwrap_or_default(), value), weight, self.spare);
                    self.bytes += extremes.bytes;
                }
            }
        }
        if totals.rows == 0 && totals.measures.iter().all(Total::is_zero) {
            self.bytes -= totals.own_bytes(group);
            self.groups.remove(group);
        }
    }

    /// Adds another fold of the same aggregate so many times.
    pub fn merge(&mut self, aggregate: &Aggregate, other: &Fold, times: i64) {
        for (group, theirs) in &other.groups {
            let ours = self.groups.entry(group.clone()).or_insert_with(|| {
                self.bytes += theirs.own_bytes(group.encoded());
                Totals::new(aggregate)
            });
            ours.rows += times * theirs.rows;
            for pair in ours.measures.iter_mut().zip(&theirs.measures) {
                match pair {
                    (Total::Count(ours), Total::Count(theirs)) => *ours += times * theirs,
                    (Total::Sum(ours), Total::Sum(theirs)) => {
                        self.bytes -= ours.bytes();
                        ours.merge(theirs, times);
                        self.bytes += ours.bytes();
                    }
                    (Total::Extremes(ours), Total::Extremes(theirs)) => {
                        self.bytes -= ours.bytes;
                        ours.merge(theirs, times, self.spare);
                        self.bytes += ours.bytes;
                    }
                    _ => unreachable!("they are folds of one aggregate"),
                }
            }
        }
    }

    /// Removes every trace of rows that were added and taken away again, which its reader may not be allowed to see, and keeps
    /// at most so many values of each `min` and `max`. No row may have been taken away more often than it was added.
    pub fn settle(&mut self, spare: usize) {
        (self.spare, self.bytes) = (spare, 0);
        self.groups.retain(|_, totals| totals.rows != 0);
        for (group, totals) in &mut self.groups {
            self.bytes += totals.own_bytes(group.encoded());
            for total in &mut totals.measures {
                if let Total::Sum(sum) = total {
                    self.bytes += sum.bytes();
                }
                let Total::Extremes(extremes) = total else { continue };
                extremes.keep(spare);
                // No key is the start of another, so none lies between the last and this.
                let last = extremes.values.keys().next_back().map(|(key, _)| [key, &[u8::MAX][..]].concat());
                let has_all = extremes.values.values().sum::<i64>() == extremes.count;
                extremes.end = (!has_all).then(|| last.unwrap_or(vec![0]));
                self.bytes += extremes.bytes;
            }
        }
    }

    /// Whether some `min` or `max` knows fewer values than this, although there are more.
    pub fn has_fewer_values_than(&self, least: usize) -> bool {
        let mut totals = self.groups.values().flat_map(|totals| &totals.measures);
        totals
            .any(|total| matches!(total, Total::Extremes(it) if it.end.is_some() && it.values.len() < least))
    }

    pub fn differences(self) -> impl Iterator<Item = Difference> {
        self.groups.into_iter().map(|(group, Totals { rows, measures })| {
            let parts = measures.into_iter().map(|total| (!total.is_zero()).then(|| total.into_part()));
            Difference { group, rows, parts: parts.collect() }
        })
    }
}

impl Totals {
    /// Its memory, apart from digits and the values of `min` and `max`.
    fn own_bytes(&self, group: &[u8]) -> usize {
        group.len() + ITEM_BYTES * (1 + self.measures.len())
    }

    fn new(aggregate: &Aggregate) -> Totals {
        let measures = aggregate.measures.iter().map(|measure| match measure.function {
            AggregateFunction::Count => Total::Count(0),
            AggregateFunction::Sum | AggregateFunction::Avg => {
                let calendar = measure.argument.as_ref().filter(|it| it.ty == Ty::Interval).map(|_| [0; 2]);
                Total::Sum(Box::new(Sum { calendar, ..Sum::default() }))
            }
            AggregateFunction::Min | AggregateFunction::Max => Total::Extremes(Box::default()),
        });
        Totals { rows: 0, measures: measures.collect() }
    }
}

impl Total {
    fn is_zero(&self) -> bool {
        match self {
            Total::Count(count) => *count == 0,
            Total::Sum(sum) => {
                sum.by_scale.is_empty()
                    && sum.not_finite == [0; 5]
                    && sum.calendar.is_none_or(|it| it == [0; 2])
            }
            Total::Extremes(it) => it.count == 0 && it.values.is_empty() && it.end.is_none(),
        }
    }

    fn into_part(self) -> Part {
        match self {
            Total::Count(count) => Part::Count(count),
            Total::Sum(sum) => sum.part(),
            Total::Extremes(extremes) => {
                let Extremes { count, values, end, .. } = *extremes;
                let values = values.into_iter().map(|((key, text), count)| (key, text, count));
                Part::Extremes { count, values: values.collect(), end }
            }
        }
    }
}

impl Sum {
    fn bytes(&self) -> usize {
        self.by_scale.len() * self.longest
    }

    fn add(&mut self, value: &[u8], weight: i64) {
        self.longest = self.longest.max(value.len());
        if let Some(place) = NOT_FINITE.iter().position(|text| text.as_bytes() == value) {
            self.not_finite[place] += weight;
            return;
        }
        let interval = self.calendar.and_then(|_| Interval::parse(str::from_utf8(value).ok()?).ok());
        let scale =
            value.iter().rev().position(|byte| *byte == b'.').filter(|_| interval.is_none()).unwrap_or(0);
        let (count, sum) = self.by_scale.entry(scale).or_default();
        let digits = value.iter().filter(|byte| byte.is_ascii_digit()).map(|byte| byte - b'0');
        let factor = i128::from(if value.starts_with(b"-") { -weight } else { weight });
        if let (Some([months, days]), Some(interval)) = (&mut self.calendar, interval) {
            *months += i128::from(weight) * i128::from(interval.months);
            *days += i128::from(weight) * i128::from(interval.days);
            *sum += i128::from(weight) * i128::from(interval.micros);
        } else if value.len() <= 18 {
            *sum += factor * digits.fold(0, |number, digit| 10 * number + i128::from(digit));
        } else {
            let digits = SmallVec::<[u8; 64]>::from_iter(digits);
            *sum +=
                factor * BigInt::from_radix_be(num_bigint::Sign::Plus, &digits, 10).expect("they are digits");
        }
        *count += weight;
        if *count == 0 && *sum == BigInt::ZERO {
            self.by_scale.remove(&scale);
        }
    }

    fn merge(&mut self, other: &Sum, times: i64) {
        self.longest = self.longest.max(other.longest);
        for (scale, theirs) in &other.by_scale {
            let (count, sum) = self.by_scale.entry(*scale).or_default();
            *count += times * theirs.0;
            *sum += times * &theirs.1;
        }
        self.by_scale.retain(|_, (count, sum)| *count != 0 || *sum != BigInt::ZERO);
        self.not_finite.iter_mut().zip(other.not_finite).for_each(|(ours, theirs)| *ours += times * theirs);
        let calendar = self.calendar.iter_mut().flatten().zip(other.calendar.into_iter().flatten());
        calendar.for_each(|(ours, theirs)| *ours += i128::from(times) * theirs);
    }

    fn part(&self) -> Part {
        let finest = self.by_scale.last_key_value().map_or(0, |(scale, _)| *scale);
        let sums =
            self.by_scale.iter().map(|(scale, (_, sum))| sum * BigInt::from(10).pow((finest - scale) as u32));
        let finite = self.by_scale.iter().map(|(scale, (count, _))| (scale.to_string(), *count));
        let counts = finite.chain(NOT_FINITE.into_iter().map(String::from).zip(self.not_finite));
        let counts = counts.filter(|(_, count)| *count != 0).collect();
        let start = self.calendar.map_or(String::new(), |[months, days]| format!("{months} {days} "));
        Part::Sum { sum: start + &numeric::from_units(sums.sum(), finest as i32), counts }
    }
}

impl Extremes {
    fn add(&mut self, (key, text): (&[u8], &[u8]), weight: i64, spare: usize) {
        self.count += weight;
        if self.end.as_deref().is_some_and(|end| end <= key) || weight < 0 && planted!("extreme-never-leaves")
        {
            return;
        }
        let value = (key.to_vec(), text.to_vec());
        let count = weight + self.remove(&value);
        if count != 0 {
            self.bytes += Extremes::bytes_of(&value);
            self.values.insert(value, count);
            self.keep(spare);
        }
    }

    fn merge(&mut self, other: &Extremes, times: i64, spare: usize) {
        let count = self.count + times * other.count;
        self.end = self.end.take().into_iter().chain(other.end.clone()).min();
        self.keep(spare);
        other.values.iter().for_each(|((key, text), count)| self.add((key, text), times * count, spare));
        self.count = count;
    }

    fn bytes_of((key, text): &(Vec<u8>, Vec<u8>)) -> usize {
        ITEM_BYTES + key.len() + text.len()
    }

    fn remove(&mut self, value: &(Vec<u8>, Vec<u8>)) -> i64 {
        self.values.remove(value).inspect(|_| self.bytes -= Extremes::bytes_of(value)).unwrap_or(0)
    }

    /// Moves the end until there are at most so many values before it.
    fn keep(&mut self, spare: usize) {
        while let Some(((key, _), _)) = self.values.last_key_value()
            && (self.values.len() > spare || self.end.as_ref().is_some_and(|end| end <= key))
        {
            let (value, _) = self.values.pop_last().expect("it was just seen");
            self.bytes -= Extremes::bytes_of(&value);
            self.end = self.end.take().into_iter().chain([value.0]).min();
        }
    }
}
