//! Candidates in bulk. Routing hands a subscription a reference to a bundle, however many rows are in it, so
//! giving 30,000 rows to a team of 1,000 takes 31,000 steps and not 30 million.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use smallvec::SmallVec;
use sv_model::Group;

use crate::event::Candidate;

/// The memory that one plan's live work has in use. A [`Charge`] counts towards it for as long as it exists.
#[derive(Clone, Default)]
pub struct Meter(Arc<AtomicUsize>);

pub struct Charge(Meter, usize);

impl Meter {
    pub fn bytes(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.fetch_add(bytes, Ordering::Relaxed);
        Charge(self.clone(), bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

pub enum Bundle {
    /// Candidates of one group, in the order of the stream. There is at least one.
    Rows { rows: SmallVec<[Arc<Candidate>; 1]>, _charge: Charge },
    /// The union of other bundles.
    Union { parts: Vec<Arc<Bundle>>, rows: usize },
}

impl Bundle {
    /// Makes one bundle for each group, in the order of the groups.
    pub fn by_group(mut candidates: Vec<Arc<Candidate>>, meter: &Meter) -> Vec<Arc<Bundle>> {
        candidates.sort_unstable_by(|a, b| (&a.group, a.order()).cmp(&(&b.group, b.order())));
        let bundle = |rows: &[Arc<Candidate>]| {
            let charge = meter.charge(rows.iter().map(|row| row.bytes()).sum());
            Arc::new(Bundle::Rows { rows: rows.into(), _charge: charge })
        };
        candidates.chunk_by(|a, b| a.group == b.group).map(bundle).collect()
    }

    /// The parts may overlap, so the caller says how many different rows they can have at most.
    pub fn union(mut parts: SmallVec<[Arc<Bundle>; 1]>, most_rows: usize) -> Arc<Bundle> {
        match parts.len() {
            1 => parts.remove(0),
            _ => Arc::new(Bundle::Union {
                rows: parts.iter().map(|part| part.rows()).sum::<usize>().min(most_rows),
                parts: parts.into_vec(),
            }),
        }
    }

    pub fn is_union(&self) -> bool {
        matches!(self, Bundle::Union { .. })
    }

    pub fn rows(&self) -> usize {
        match self {
            Bundle::Rows { rows, .. } => rows.len(),
            Bundle::Union { rows, .. } => *rows,
        }
    }

    /// The group of a bundle that [`Bundle::by_group`] made.
    pub fn group(&self) -> &Group {
        let Bundle::Rows { rows, .. } = self else { panic!("a union has no single group") };
        &rows[0].group
    }
}
