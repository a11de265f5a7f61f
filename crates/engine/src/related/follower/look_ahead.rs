//! Notes the views that a follower's later transactions are likely to miss, so that one read has them all. Otherwise it
//! could take no more transactions in a second than it can make reads one after another.
//!
//! It takes those transactions on trial, with the views that it has, and then undoes them. So it also meets the changes to
//! groups that have yet to enter, and each read brings one more level of what they all need.

use std::cell::RefCell;
use std::collections::BTreeMap;

use sv_model::Position;

use super::{Common, Follower, OPENING_ROWS, changes_to, note, suspects};
use crate::probe::Reader;
use crate::progress::Span;
use crate::related::dependents::Dependents;
use crate::related::lookup::Trace;
use crate::related::parties::Due;
use crate::related::references::{Causes, Counts, Outcome, References};
use crate::related::watches::Watch;

/// What the transactions on trial have added.
#[derive(Default)]
struct Trial {
    due: BTreeMap<Position, Due>,
    dependents: Dependents,
    to_undo: Vec<Counts>,
}

impl Trial {
    /// Takes on the outcome of the transaction just before a span.
    fn take(
        &mut self,
        references: &mut References,
        (outcome, span): (&Outcome<'_>, Span),
        (Reader { views, plan, .. }, trace): (Reader<'_>, &RefCell<Trace>),
    ) {
        let (mut gained, mut trace) = (Vec::new(), trace.borrow_mut());
        self.to_undo.extend(references.apply(&outcome.counts, plan.plan.relations.len(), |id, is_new| {
            gained.extend(is_new.then_some(Watch::Rows(id)))
        }));
        let most = plan.tuning.related_lookahead.get();
        let changes = gained.chunks(1).flat_map(|group| changes_to(group, views, span).take(most));
        changes.chain(trace.next_flips.drain(..)).for_each(|notice| note(&mut self.due, notice));
        self.dependents.add(std::mem::take(&mut trace.edges), views);
    }
}

impl Follower {
    /// The outcome is what it could make of the transaction at the position.
    pub(super) fn look_ahead(
        &self,
        reader: Reader<'_>,
        (mut position, outcome): (Position, Option<&Outcome<'_>>),
        Common { parties, sorted, .. }: &mut Common,
        trace: &RefCell<Trace>,
    ) {
        let most = &reader.plan.tuning.related_lookahead;
        if self.is_opening() {
            let outer = self.own_changes(position, OPENING_ROWS * most.get() / 8);
            let causes = Causes { position, outer, groups: &[], suspects: Some(Vec::new()) };
            _ = parties.needs(self.id).references.work_out((reader, None), &causes, sorted, trace);
            return;
        }
        let (mut trial, later) = (Trial::default(), |after| Span { after, through: self.through });
        if let Some(outcome) = outcome {
            trial.take(parties.references_to_try(self.id), (outcome, later(position)), (reader, trace));
        }
        for count in 0.. {
            let next = trial.due.range(Position(position.0 + 1)..).next().map(|(at, _)| *at);
            match next.into_iter().chain(self.next_after(position)).min() {
                Some(next) if next <= self.through && !most.is_reached_by(count) => position = next,
                _ => break,
            }
            let mut due = self.due.get(&position).cloned().unwrap_or_default();
            if let Some(Due { groups, flips, .. }) = trial.due.remove(&position) {
                groups.into_iter().map(Watch::Rows).chain(flips).for_each(|watch| due.note(watch));
            }
            let needs = parties.needs(self.id);
            let suspects =
                suspects(&[&needs.dependents, &trial.dependents], (Some(&due), position), (reader, trace));
            let causes =
                Causes { position, outer: self.own_changes(position, 0), groups: &due.groups, suspects };
            if let Ok(outcome) = needs.references.work_out((reader, None), &causes, sorted, trace) {
                trial.take(parties.references_to_try(self.id), (&outcome, later(position)), (reader, trace));
            }
        }
        for former in trial.to_undo.iter().rev() {
            parties.references_to_try(self.id).apply(former, 0, |_, _| ());
        }
    }
}
