//! An aggregate that reads every column, and the check of its first sync. The engine's tests include this file too.

use std::collections::BTreeMap;

use sv_model::Row;
use sv_query::{Difference, Grouping, Part};

/// With few spare values, a `min` or a `max` of even a few rows leaves some out.
pub fn grouping(spare: usize) -> Box<Grouping> {
    let select = Some("count(*) FILTER (WHERE c > 1), sum(b), min(c), max(id)".into());
    Box::new(Grouping { group_by: Some("a % 3 AS rest".into()), select, spare })
}

#[derive(Debug, Default, PartialEq)]
struct Totals {
    rows: i64,
    count: i64,
    /// How many values there are, and their sum.
    sum: (i64, i64),
    /// How many values `min` and `max` have, and how often each comes. Those of `max` are negated.
    extremes: [(i64, BTreeMap<i64, i64>); 2],
}

fn number(text: &[u8]) -> i64 {
    str::from_utf8(text).ok().and_then(|text| text.parse().ok()).expect("every value is an integer")
}

/// Checks that the rows of all the pages add up to the aggregate of the query's rows, and show no trace of any other.
pub fn check<'r>(pages: &[Row], rows: impl Iterator<Item = &'r [Option<i64>]>) -> Result<(), String> {
    let mut differences = pages.iter().map(|row| Difference::from_row(row).expect("it is a difference"));
    match differences.find(|it| it.rows <= 0) {
        Some(empty) => Err(leak(&empty)),
        None => check_sum(pages, rows.map(|row| (row, 1))),
    }
}

fn leak(difference: &Difference) -> String {
    format!("Leak: {difference:?} tells of a row that the query lacks")
}

fn tells_of_more(part: &Part) -> bool {
    let Part::Extremes { values, end: Some(end), .. } = part else { return false };
    !end.starts_with(values.last().map_or(&[0], |it| &it.0))
}

/// Checks that some differences add up to the aggregate of the rows, each of which is added or taken away, and show no
/// trace of any other.
pub fn check_sum<'r>(
    pages: &[Row],
    rows: impl Iterator<Item = (&'r [Option<i64>], i64)>,
) -> Result<(), String> {
    let (mut given, mut expected) = (BTreeMap::<_, Totals>::new(), BTreeMap::<_, Totals>::new());
    // For each group's `min` and `max`, the last value of which every page tells.
    let mut known = BTreeMap::new();
    let rows = Vec::from_iter(rows);
    for difference in pages.iter().map(|row| Difference::from_row(row).expect("it is a difference")) {
        let group = difference.group.cells().next().flatten().map(number);
        if rows.iter().all(|(row, _)| row[1].map(|a| a % 3) != group)
            || difference.parts.iter().flatten().any(tells_of_more)
        {
            return Err(leak(&difference));
        }
        let totals = given.entry(group).or_default();
        totals.rows += difference.rows;
        for (place, part) in difference.parts.iter().enumerate() {
            match part {
                None => {}
                Some(Part::Count(count)) => totals.count += count,
                Some(Part::Sum { sum, counts }) => {
                    totals.sum = (
                        totals.sum.0 + counts.first().map_or(0, |it| it.1),
                        totals.sum.1 + number(sum.as_bytes()),
                    );
                }
                Some(Part::Extremes { count, values, end }) => {
                    let (ours, sign) = (&mut totals.extremes[place - 2], [1, -1][place - 2]);
                    ours.0 += count;
                    values.iter().for_each(|it| *ours.1.entry(sign * number(&it.1)).or_default() += it.2);
                    if end.is_some() {
                        let last = known.entry((group, place - 2)).or_insert(i64::MAX);
                        *last = values.last().map_or(i64::MIN, |it| sign * number(&it.1)).min(*last);
                    }
                }
            }
        }
    }
    for (row, sign) in rows {
        let totals = expected.entry(row[1].map(|a| a % 3)).or_default();
        (totals.rows, totals.count) = (totals.rows + sign, totals.count + sign * i64::from(row[3] > Some(1)));
        row[2].iter().for_each(|b| totals.sum = (totals.sum.0 + sign, totals.sum.1 + sign * b));
        for (value, (count, values)) in [row[3], row[0].map(|id| -id)].into_iter().zip(&mut totals.extremes) {
            *count += sign * i64::from(value.is_some());
            value.into_iter().for_each(|value| *values.entry(value).or_default() += sign);
        }
    }
    for (_, values) in expected.values_mut().flat_map(|totals| &mut totals.extremes) {
        values.retain(|_, count| *count != 0);
    }
    for ((group, place), last) in known {
        for totals in [&mut given, &mut expected].into_iter().filter_map(|it| it.get_mut(&group)) {
            totals.extremes[place].1.retain(|value, _| *value <= last);
        }
    }
    [&mut given, &mut expected]
        .into_iter()
        .for_each(|all| all.retain(|_, totals| *totals != Totals::default()));
    if given == expected {
        Ok(())
    } else {
        Err(format!("WrongState: it has {given:?}, and not {expected:?}"))
    }
}
