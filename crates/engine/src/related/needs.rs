//! What related rows depend on at one point of a stream: the groups that are referred to, and what subqueries have read.

use sv_model::Position;

use super::dependents::{Dependents, Edge};
use super::references::{Counts, Outcome, References};
use super::watches::Watch;
use crate::ids::{Set, ViewId};
use crate::interface::Reason;
use crate::probe::Reader;
use crate::progress::Span;
use crate::views::Views;

/// A result may have this many rows in all its relations together, which bounds what is counted.
pub const MOST_ROWS: usize = 100_000;

/// Looking every row up again finds out which watches are still needed. It may take this much work for each spare one.
const WORK_PER_SPARE_WATCH: usize = 64;

#[derive(Clone, Default)]
pub struct Needs {
    pub references: References,
    /// Whether they refer to a follower's own views, and not to shared ones.
    is_private: bool,
    /// At least the size of the shared views that are referred to. It only grows, and is counted afresh at its limit.
    view_bytes: usize,
    /// What the relations' subqueries have read. Some may be needed no longer.
    of_subqueries: Set<Watch>,
    pub dependents: Dependents,
    /// How many there were of both when they were all needed, and the work of finding that out.
    needed: usize,
    work_for_all: usize,
}

/// What a step has done to some needs. No watch is both gained and lost.
#[derive(Default)]
pub struct Difference {
    former: Option<Counts>,
    /// Those that it has replaced. What it has only added need not be undone.
    dependents: Option<Dependents>,
    pub gained: Vec<Watch>,
    pub lost: Vec<Watch>,
}

impl Difference {
    pub fn is_empty(&self) -> bool {
        self.former.is_none() && self.dependents.is_none() && self.gained.is_empty() && self.lost.is_empty()
    }
}

/// What the subqueries have read in one step.
pub enum Read {
    /// The step was a part of an opening, so all that earlier steps read is still needed.
    SoFar(Vec<Watch>),
    More(Vec<Watch>),
    /// Every row was looked up again.
    All(Vec<Watch>),
}

impl Needs {
    pub fn private() -> Needs {
        Needs { is_private: true, ..Needs::default() }
    }

    /// The shared views that are referred to. One may come several times.
    pub fn shared_groups(&self) -> impl ExactSizeIterator<Item = ViewId> {
        self.references.views().take(if self.is_private { 0 } else { usize::MAX })
    }

    /// At least the number of its [watches](Needs::watches).
    pub fn size(&self) -> usize {
        self.shared_groups().len() + self.of_subqueries.len()
    }

    pub fn watches(&self) -> impl Iterator<Item = Watch> {
        let groups = Set::from_iter(self.shared_groups()).into_iter().map(Watch::Rows);
        groups.chain(self.of_subqueries.iter().copied())
    }

    pub fn has_read(&self, watch: Watch) -> bool {
        self.of_subqueries.contains(&watch)
    }

    /// How many more watches and dependents its subqueries have than are worth keeping.
    pub fn spare_watches(&self) -> usize {
        let allowed = 2 * self.needed + self.work_for_all / WORK_PER_SPARE_WATCH;
        (self.of_subqueries.len() + self.dependents.count()).saturating_sub(allowed)
    }

    pub fn apply(
        &mut self,
        Reader { views, plan, .. }: Reader<'_>,
        (outcome, work): (&Outcome<'_>, usize),
        (read, edges): (Read, Vec<Edge>),
    ) -> Difference {
        let (mut gained, mut lost) = (Vec::new(), Vec::new());
        let former = self.references.apply(&outcome.counts, plan.plan.relations.len(), |id, is_new| {
            if is_new { &mut gained } else { &mut lost }
                .extend((!self.is_private).then_some(Watch::Rows(id)));
        });
        if !gained.is_empty() && !lost.is_empty() {
            // A group that has passed from one relation to another is watched throughout.
            let mut left = Set::from_iter(lost);
            gained.retain(|watch| !left.remove(watch));
            lost = Vec::from_iter(left);
        }
        let mut dependents = None;
        match read {
            Read::SoFar(_) => self.work_for_all += work,
            Read::More(_) => {}
            Read::All(_) => {
                dependents = Some(std::mem::take(&mut self.dependents)).filter(|it| !it.is_empty());
                self.work_for_all = work;
            }
        }
        self.dependents.add(edges, views);
        self.note(read, Difference { former, dependents, gained, lost })
    }

    /// Takes on what the subqueries have read, and adds that to the difference.
    pub fn note(
        &mut self,
        read: Read,
        Difference { former, dependents, mut gained, mut lost }: Difference,
    ) -> Difference {
        let (Read::SoFar(watches) | Read::More(watches) | Read::All(watches)) = &read;
        let mut unread =
            if let Read::All(_) = read { std::mem::take(&mut self.of_subqueries) } else { Set::default() };
        gained.extend(watches.iter().filter(|it| self.of_subqueries.insert(**it) && !unread.remove(it)));
        lost.extend(unread);
        if !matches!(read, Read::More(_)) {
            self.needed = self.of_subqueries.len() + self.dependents.count();
        }
        Difference { former, dependents, gained, lost }
    }

    pub fn undo(&mut self, Difference { former, dependents, gained, lost }: &Difference) {
        dependents.iter().for_each(|former| self.dependents = former.clone());
        former.iter().for_each(|counts| _ = self.references.apply(counts, 0, |_, _| ()));
        gained.iter().for_each(|watch| _ = self.of_subqueries.remove(watch));
        self.of_subqueries.extend(lost.iter().filter(|watch| !matches!(watch, Watch::Rows(_))));
    }

    /// Takes on what the subqueries of equal references have read, and returns the watches that are new.
    pub fn absorb(&mut self, other: Needs, views: &Views) -> Vec<Watch> {
        self.references.keep_common_first_rows(&other.references);
        self.dependents.absorb(other.dependents, views);
        other.of_subqueries.into_iter().filter(|watch| self.of_subqueries.insert(*watch)).collect()
    }

    /// Checks the step that has just been applied. It never counts fewer bytes than a private follower would, or a query
    /// could pass only for want of hidden rows.
    pub fn check_limits(
        &mut self,
        Reader { views, plan, .. }: Reader<'_>,
        (position, changed): (Position, &[ViewId]),
        difference: &Difference,
    ) -> Result<(), Reason> {
        let bytes = |watch: Watch| match watch {
            Watch::Rows(id) => views.get(id).map_or(0, |view| view.bytes),
            _ => 0,
        };
        let is_too_much = |bytes: usize| {
            bytes > plan.tuning.limits.related_bytes()
                || plan.tuning.shared_group_kib.is_exceeded_by(bytes >> 10)
        };
        let changed = changed.iter().filter_map(|id| views.get(*id));
        let growth = changed.flat_map(|view| view.deltas_in(Span::of(position))).map(|it| it.bytes());
        self.view_bytes += growth.chain(difference.gained.iter().copied().map(bytes)).sum::<usize>();
        if is_too_much(self.view_bytes) {
            self.view_bytes = self.watches().chain(difference.lost.iter().copied()).map(bytes).sum();
        }
        if is_too_much(self.view_bytes) {
            Err(Reason::RelatedRowsTooLarge)
        } else if self.references.rows > MOST_ROWS {
            Err(Reason::TooManyRelatedRows)
        } else {
            Ok(())
        }
    }
}
