//! What a client is sent, in a form in which a lens's stream can be compared with that of its query's own subscription.

use std::collections::BTreeMap;

use sv_engine::{Event, Operation, Relation};
use sv_model::{Key, Position, Row, Xid};
use sv_query::{Difference, Fold, Part, Plan, ReplicaMode};

/// Totals are added up modulo this prime, so that a sum of any length and scale is one number.
const PRIME: i64 = 1_000_000_009;
const TENTH: i64 = (PRIME + 1) / 10;

/// Two are equal if their rows give the same messages in the same order, wherever their pages and chunks end. An aggregate's
/// messages depend on those ends, so only what they add up to is kept.
#[derive(Debug, Default, PartialEq)]
pub struct Transcript {
    messages: Vec<Message>,
    /// By transaction, group, measure, and what is added up of that measure. None is zero.
    totals: BTreeMap<(Position, Key, usize, String), i64>,
}

/// All that the bytes of a message are made from.
#[derive(Debug, PartialEq)]
struct Message {
    /// It is `None` in a first sync.
    change: Option<(Position, Xid, Operation, Key)>,
    relation: usize,
    rows: [Option<Vec<Option<String>>>; 2],
}

impl Transcript {
    pub fn add_page(&mut self, plan: &Plan, rows: &[Row]) {
        for row in rows {
            if plan.aggregate.is_some() {
                self.add_difference(Position::default(), Difference::from_row(row).expect("it is one"));
                continue;
            }
            let (relation, row) =
                if plan.relations.is_empty() { (0, row.clone()) } else { Plan::unwrap_row(row) };
            let rows = [None, Some(sent(plan.of_relation(relation), &row))];
            self.messages.push(Message { change: None, relation, rows });
        }
    }

    pub fn add_events(&mut self, plan: &Plan, events: &[Event]) {
        for Event { operation, relation, candidate, .. } in events {
            let before = candidate.before.as_ref().filter(|_| *operation != Operation::Insert);
            let after = candidate.after.as_ref().filter(|_| *operation != Operation::Delete);
            match &plan.aggregate {
                Some(_) if *relation == Relation::TOTALS => {
                    let difference = after.and_then(Difference::from_row).expect("it is one");
                    self.add_difference(candidate.position, difference);
                }
                Some(aggregate) => {
                    let mut fold = Fold::new(aggregate.spare);
                    for (row, weight) in before.map(|it| (it, -1)).into_iter().chain(after.map(|it| (it, 1)))
                    {
                        // A row on which the aggregate fails ends both streams.
                        _ = fold.add_row(aggregate, row, weight);
                    }
                    fold.differences().for_each(|it| self.add_difference(candidate.position, it));
                }
                None => {
                    let (relation, key) = (relation.0.into(), candidate.primary_key.clone());
                    let plan = plan.of_relation(relation);
                    let before = before.filter(|_| after.is_some() || plan.replica == ReplicaMode::Full);
                    let rows = [before, after].map(|row| row.map(|row| sent(plan, row)));
                    let change = Some((candidate.position, candidate.xid, *operation, key));
                    self.messages.push(Message { change, relation, rows });
                }
            }
        }
    }

    fn add_difference(&mut self, at: Position, Difference { group, rows, parts }: Difference) {
        let mut add = |measure: usize, name: &str, amount: i64| {
            let key = (at, group.clone(), measure, name.to_owned());
            let total = (self.totals.remove(&key).unwrap_or(0) + amount).rem_euclid(PRIME);
            self.totals.extend((total != 0).then_some((key, total)));
        };
        add(0, "rows", rows);
        for (measure, part) in parts.into_iter().enumerate() {
            match part {
                None => {}
                // How many of the first values are listed depends on the path that the rows took.
                Some(Part::Count(count) | Part::Extremes { count, .. }) => add(measure, "count", count),
                Some(Part::Sum { sum, counts }) => {
                    counts.iter().for_each(|(scale, count)| add(measure, scale, *count));
                    for (place, number) in sum.split(' ').enumerate() {
                        add(measure, &format!("sum {place}"), residue(number));
                    }
                }
            }
        }
    }
}

fn sent(plan: &Plan, row: &Row) -> Vec<Option<String>> {
    plan.columns.iter().map(|slot| row.cell(*slot).map(|it| it.escape_ascii().to_string())).collect()
}

/// A decimal number modulo [`PRIME`].
fn residue(number: &str) -> i64 {
    let digits = number.bytes().filter(u8::is_ascii_digit);
    let units = digits.fold(0, |all, digit| (10 * all + i64::from(digit - b'0')) % PRIME);
    let scale = number.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let size = (0..scale).fold(units, |all, _| all * TENTH % PRIME);
    if number.starts_with('-') { -size } else { size }
}
