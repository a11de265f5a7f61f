//! Tells a follower of the ticks that may change its related rows, and of no others.
//!
//! Every row that a lookup has tested against `now()` sets an *alarm*, which is a watch on the clock's view for the second or
//! the day that the row's time is in. A tick rings the alarms of the times that it has crossed.

use std::ops::RangeInclusive;

use sv_model::{Clock, Key, Row};
use sv_query::{Plan, SelectId, TimeColumn, TimeRange};

use super::watches::Watch;
use crate::ids::FamilyId;
use crate::plan::SharedPlan;
use crate::progress::Span;
use crate::ticks::{Crossings, Sweep, Tick, ticks};
use crate::views::{View, Views};

/// A tick that has crossed more periods than this rings for everybody.
const MOST_PERIODS: i128 = 1024;

/// A select of a relation's plan that uses `now()`.
#[derive(Clone, Copy)]
pub struct Timed<'a> {
    plan: &'a Plan,
    select: SelectId,
    /// That of its clock.
    family: FamilyId,
}

fn periods(column: &TimeColumn, times: &TimeRange) -> RangeInclusive<i128> {
    let bits = if column.is_daily { 36 } else { 20 };
    times.start() >> bits..=times.end() >> bits
}

impl<'a> Timed<'a> {
    /// `families` are those of the relation, by select.
    pub fn of(plan: &'a Plan, select: SelectId, families: &[Vec<FamilyId>]) -> Option<Timed<'a>> {
        plan.selects[select].timed.first()?;
        Some(Timed { plan, select, family: *families[plan.clock_of(select)?].first()? })
    }

    pub fn clock(self, views: &Views) -> Option<&View> {
        views.find(self.family, &Key::new([Some(Clock::ONLY_ID)]))
    }

    /// With no period, it is for the ticks that may move any row.
    pub fn alarm(self, period: Option<i128>) -> Watch {
        Watch::of_value(self.family, &(self.plan.digest, self.select, period))
    }

    /// The alarms for a row that has been tested.
    pub fn alarms(self, row: &Row) -> impl Iterator<Item = Watch> {
        let times = self.plan.selects[self.select].time_columns().filter_map(|it| Some((it, it.value(row)?)));
        let own = times.flat_map(|(column, time)| periods(column, &(time..=time)));
        own.map(Some).chain([None]).map(move |period| self.alarm(period))
    }

    fn ring(self, clock: &View, span: Span, rung: &mut Vec<(Tick, Watch)>) {
        let Crossings { of_any_row, sweeps } =
            Crossings::of(&self.plan.selects[self.select], clock, ticks(clock, span));
        rung.extend(of_any_row.into_iter().map(|tick| (tick, self.alarm(None))));
        for Sweep { column, steps } in sweeps {
            for step in steps {
                match periods(&column, &step.values) {
                    many if many.end() - many.start() > MOST_PERIODS => {
                        rung.push((step.tick, self.alarm(None)))
                    }
                    few => rung.extend(few.map(|period| (step.tick, self.alarm(Some(period))))),
                }
            }
        }
    }
}

/// The alarms that the ticks of a span ring for a plan's relations, if they read the clock through this view.
pub fn rung(plan: &SharedPlan, clock: &View, span: Span) -> Vec<(Tick, Watch)> {
    let mut rung = Vec::new();
    for (relation, families) in plan.plan.relations.iter().zip(&plan.related_families) {
        let timed = (0..families.len()).filter_map(|select| Timed::of(&relation.plan, select, families));
        timed.filter(|it| it.family == clock.family).for_each(|it| it.ring(clock, span, &mut rung));
    }
    rung
}
