//! The ticks of the log's [clock](sv_model::Clock), and the values that each has crossed.
//!
//! The clock is a subquery whose view has one value. So it is loaded, held and resumed as any other, and a tick is a move.

use sv_model::{Key, Position, Row, Xid, planted};
use sv_query::{Crossed, Select, TimeColumn, TimeRange};

use crate::progress::Span;
use crate::views::View;

/// A transaction with which the clock ticked.
pub type Tick = (Position, Xid);

/// What the clock's view has at a position. It can hold a night's readings, so it is not walked.
pub fn reading_at(clock: &View, position: Position) -> Option<i64> {
    let next = clock.deltas.partition_point(|delta| delta.position <= position);
    let near = clock.deltas.range(next.saturating_sub(2)..).take(4).map(|delta| &delta.value);
    let is_present =
        |value: &&Key| clock.values.get(value.encoded()).is_some_and(|it| it.total().present_at(position));
    let value = near.chain(clock.values.iter().map(|(value, _)| value)).find(is_present)?;
    str::from_utf8(value.cells().next()??).ok()?.parse().ok()
}

pub fn ticks(clock: &View, span: Span) -> impl Iterator<Item = Tick> {
    let mut last = None;
    clock
        .deltas_in(span)
        .map(|delta| (delta.position, delta.xid))
        .filter(move |tick| last.replace(*tick) != Some(*tick))
}

/// What some ticks may have changed for the conditions of one select.
#[derive(Default)]
pub struct Crossings {
    /// The ticks that may have moved any row, in order.
    pub of_any_row: Vec<Tick>,
    /// For each condition that has crossed some values.
    pub sweeps: Vec<Sweep>,
}

pub struct Sweep {
    pub column: TimeColumn,
    /// In the order of their first values.
    pub steps: Vec<Step>,
}

pub struct Step {
    pub tick: Tick,
    pub values: TimeRange,
    /// The last value of this step or of any before it.
    furthest: i128,
}

impl Crossings {
    pub fn of(select: &Select, clock: &View, ticks: impl Iterator<Item = Tick>) -> Crossings {
        let (mut of_any_row, mut steps) =
            (Vec::new(), Vec::from_iter(select.timed.iter().map(|_| Vec::new())));
        for tick in ticks {
            let readings = reading_at(clock, tick.0.before()).zip(reading_at(clock, tick.0));
            for (condition, steps) in select.timed.iter().zip(&mut steps) {
                match readings.map_or(Crossed::Any, |readings| condition.crossed(readings.into())) {
                    Crossed::Between(values) => steps.push(Step { tick, values, furthest: 0 }),
                    Crossed::Any if of_any_row.last() != Some(&tick) => of_any_row.push(tick),
                    Crossed::Any | Crossed::None => {}
                }
            }
        }
        let sweeps = select.timed.iter().zip(steps).filter_map(|(condition, mut steps)| {
            steps.sort_by_key(|step| *step.values.start());
            let mut furthest = *steps.first()?.values.end();
            for step in &mut steps {
                furthest = furthest.max(*step.values.end());
                step.furthest = furthest;
            }
            Some(Sweep { column: condition.column()?.clone(), steps })
        });
        Crossings { of_any_row, sweeps: sweeps.collect() }
    }

    /// The ticks that have crossed one of the row's values, some perhaps more than once.
    pub fn of_row(&self, row: &Row) -> impl Iterator<Item = Tick> {
        let values = self.sweeps.iter().filter_map(|sweep| Some((&sweep.steps, sweep.column.value(row)?)));
        values.flat_map(|(steps, value)| {
            let last = value - i128::from(planted!("tick-misses-its-first-instant"));
            let begun = &steps[..steps.partition_point(|step| *step.values.start() <= last)];
            let near = begun.iter().rev().take_while(move |step| value <= step.furthest);
            near.filter(move |step| step.values.contains(&value)).map(|step| step.tick)
        })
    }

    /// The ticks that have crossed any values, some perhaps more than once.
    pub fn ticks(&self) -> impl Iterator<Item = Tick> {
        self.sweeps.iter().flat_map(|sweep| &sweep.steps).map(|step| step.tick)
    }
}
