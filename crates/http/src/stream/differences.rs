//! The messages of an aggregate, each of which is a difference for the client to add to one group.
//!
//! The first few changes that a client is sent at once have a message each, which all clients share. The rest are added up,
//! so that a large transaction or a catch-up takes one message for each group. Clients share the adding of [long runs](super::runs).
//! Like those of [`message`](super::message), these are left open inside their `headers`.

use std::io::Write;
use std::sync::Arc;

use base64::Engine;
use sv_model::{Cells, Key, Row, write_cell};
use sv_query::{Aggregate, Difference, Fold, Grouping, Part, Plan};
use sv_serve::{Encoding, Event, Operation, Relation};

use super::escapes::write_string;
use super::message::{ELECTRIC, ORDERED_BASE64, write_key_text};
use super::runs::Run;
use super::spare;

/// Where an event keeps the [inputs](Aggregate::inputs) of its old row and its new one. It is empty if they have none.
const INPUTS: Encoding = Encoding(1);
const UNFOLDED_CHANGES: usize = 2;
/// A fold of this size is sent, and another is begun.
const FOLD_BYTES: usize = 256 << 10;
/// The client's own expressions may take this many steps, and those of one more change, before it gives way.
const MOST_STEPS: usize = 1 << 18;
/// An expression has failed on a row. A first sync will say how, if that row is still there.
const REFETCH: &[u8] = br#"{"headers":{"control":"must-refetch""#;

/// One client's changes since it was last told a position.
#[derive(Default)]
pub struct Differences {
    changes: usize,
    fold: Option<Box<Fold>>,
    /// The run that was added last, for other clients to find.
    run: Option<Arc<Run>>,
    /// The steps that its expressions have taken since it last gave way.
    steps: usize,
}

impl Differences {
    pub fn has_changes(&self) -> bool {
        self.changes > 0
    }

    /// Returns the messages that are to be sent at once. A row that changes its group has two, and one that is folded none.
    pub fn add<'e>(
        &mut self,
        plan: (&Plan, &Aggregate),
        event: &'e Event,
    ) -> impl Iterator<Item = &'e [u8]> + use<'e> {
        Cells::of(self.messages(plan, event)).flatten()
    }

    /// Adds the run with which the events begin, if there is one. Returns how many of them it has.
    pub fn add_run(
        &mut self,
        (plan, aggregate): (&Arc<Plan>, &Aggregate),
        events: &[Event],
    ) -> Option<usize> {
        if self.must_give_way() {
            self.steps = 0;
        }
        let add = |fold: &mut Fold, event: &Event| {
            fold.bytes() < FOLD_BYTES
                && self.steps < MOST_STEPS
                && add_change(fold, aggregate, event, &mut self.steps)
        };
        self.run = (self.changes >= UNFOLDED_CHANGES).then(|| Run::at_start_of(events, plan, add)).flatten();
        let run = self.run.as_ref()?;
        self.changes += run.events.len();
        self.fold.get_or_insert_with(|| Fold::new(Grouping::MAX_SPARE).into()).merge(aggregate, &run.fold, 1);
        Some(run.events.len())
    }

    pub fn must_give_way(&self) -> bool {
        self.run.is_some() || self.steps >= MOST_STEPS
    }

    /// Each is a cell.
    fn messages<'e>(&mut self, (plan, aggregate): (&Plan, &Aggregate), event: &'e Event) -> &'e [u8] {
        self.changes += 1;
        let new_fold = || Fold::new(Grouping::MAX_SPARE);
        if self.changes > UNFOLDED_CHANGES {
            let fold = self.fold.get_or_insert_with(|| new_fold().into());
            if add_change(fold, aggregate, event, &mut self.steps) {
                return &[];
            }
        }
        event.encoded(ELECTRIC).get_or_init(|| {
            let (mut all, mut message) = (spare::take(), spare::take());
            let mut add = |write: &dyn Fn(&mut Vec<u8>)| {
                message.clear();
                write(&mut message);
                write_cell(Some(&message), |bytes| all.extend_from_slice(bytes));
            };
            if let (Relation::TOTALS, Some(difference)) = (event.relation, &event.candidate.after) {
                add(&|out| write_row(out, (plan, aggregate), difference));
            } else {
                let mut fold = new_fold();
                if !add_change(&mut fold, aggregate, event, &mut self.steps) {
                    add(&|out| out.extend_from_slice(REFETCH));
                }
                fold.differences()
                    .for_each(|difference| add(&|out| write(out, (plan, aggregate), &difference)));
            }
            spare::give(message);
            spare::finish(all)
        })
    }

    pub fn is_full(&self) -> bool {
        self.fold.as_ref().is_some_and(|fold| fold.bytes() >= FOLD_BYTES)
    }

    /// What has been folded. `is_last` says that the client is about to be told a position.
    pub fn take(&mut self, is_last: bool) -> impl Iterator<Item = Difference> + use<> {
        if is_last {
            (self.changes, self.run) = (0, None);
        }
        // One run may have undone what another did to a group.
        let is_change = |it: &Difference| it.rows != 0 || it.parts.iter().any(Option::is_some);
        self.fold.take().into_iter().flat_map(|fold| fold.differences()).filter(is_change)
    }
}

/// Returns false if an expression fails on one of its rows, or if the event is a sum already.
fn add_change(fold: &mut Fold, aggregate: &Aggregate, event: &Event, steps: &mut usize) -> bool {
    if event.relation == Relation::TOTALS {
        return false;
    }
    let inputs = event.encoded(INPUTS).get_or_init(|| {
        let old = event.candidate.before.as_ref().filter(|_| event.operation != Operation::Insert);
        let new = event.candidate.after.as_ref().filter(|_| event.operation != Operation::Delete);
        match [old, new].map(|row| row.map(|row| aggregate.inputs(row)).transpose()) {
            [Ok(old), Ok(new)] => {
                *steps += old.iter().chain(&new).map(|(_, steps)| steps).sum::<usize>();
                Key::new([&old, &new].map(|it| it.as_ref().map(|it| it.0.encoded()))).encoded().into()
            }
            _ => {
                // It may have failed by running out of steps.
                *steps += MOST_STEPS;
                Box::default()
            }
        }
    });
    for (inputs, weight) in Cells::of(inputs).zip([-1, 1]) {
        inputs.into_iter().for_each(|inputs| fold.add(aggregate, inputs, weight));
    }
    !inputs.is_empty()
}

/// Writes a row of a first sync.
pub fn write_row(out: &mut Vec<u8>, plan: (&Plan, &Aggregate), row: &Row) {
    match Difference::from_row(row) {
        Some(difference) => write(out, plan, &difference),
        None => out.extend_from_slice(REFETCH),
    }
}

pub fn write(out: &mut Vec<u8>, (plan, aggregate): (&Plan, &Aggregate), difference: &Difference) {
    let Difference { group, rows, parts } = difference;
    // The plan is older than one of the group's labels.
    let Ok(sort_key) = aggregate.sort_key(group) else { return out.extend_from_slice(REFETCH) };
    let (by, measures) = aggregate.columns.split_at(aggregate.columns.len() - parts.len());
    let write_value = |out: &mut Vec<u8>, cell| match cell {
        Some(text) => write_string(out, text),
        None => out.extend_from_slice(b"null"),
    };
    let mut key = spare::take();
    write_list(&mut key, b"[]", group.cells(), write_value);
    out.extend_from_slice(br#"{"key":"#);
    write_string(out, &key);
    spare::give(key);
    out.extend_from_slice(br#","value":"#);
    write_object(out, by.iter().map(|it| &it.name).zip(group.cells()), write_value);
    for part in [r#","rows":"#, itoa::Buffer::new().format(*rows), r#","add":"#] {
        out.extend_from_slice(part.as_bytes());
    }
    let changed = measures.iter().zip(parts).filter_map(|(it, part)| Some((&it.name, part.as_ref()?)));
    write_object(out, changed, write_part);
    out.extend_from_slice(br#","headers":{"operation":"add","sort_key":"#);
    write_key_text(out, plan, &sort_key);
}

fn write_part(out: &mut Vec<u8>, part: &Part) {
    match part {
        Part::Count(count) => out.extend_from_slice(itoa::Buffer::new().format(*count).as_bytes()),
        Part::Sum { sum, counts } => {
            _ = write!(out, r#"{{"sum":"{sum}","counts":"#);
            write_object(out, counts.iter().map(|(name, it)| (name, it)), |out, it| _ = write!(out, "{it}"));
            out.push(b'}');
        }
        Part::Extremes { count, values, end } => {
            _ = write!(out, r#"{{"count":{count},"values":"#);
            write_list(out, b"[]", values, |out, (key, text, count)| {
                _ = write!(out, r#"["{}","#, ORDERED_BASE64.encode(key));
                write_string(out, text);
                _ = write!(out, ",{count}]");
            });
            end.iter().for_each(|end| _ = write!(out, r#","end":"{}""#, ORDERED_BASE64.encode(end)));
            out.push(b'}');
        }
    }
}

fn write_object<'n, T>(
    out: &mut Vec<u8>,
    fields: impl Iterator<Item = (&'n String, T)>,
    write_value: impl Fn(&mut Vec<u8>, T),
) {
    write_list(out, b"{}", fields, |out, (name, value)| {
        write_string(out, name.as_bytes());
        out.push(b':');
        write_value(out, value);
    });
}

fn write_list<T>(
    out: &mut Vec<u8>,
    [open, close]: &[u8; 2],
    items: impl IntoIterator<Item = T>,
    write_item: impl Fn(&mut Vec<u8>, T),
) {
    out.push(*open);
    for (place, item) in items.into_iter().enumerate() {
        out.extend((place > 0).then_some(b','));
        write_item(out, item);
    }
    out.push(*close);
}
