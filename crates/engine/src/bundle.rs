//! Candidates in bulk. Routing hands a subscription a reference to a bundle, however many rows are in it, so
//! giving 30,000 rows to a team of 1,000 takes 31,000 steps and not 30 million.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use smallvec::SmallVec;
use sv_model::{Key, Position, SortKey, Xid};

use crate::budget::Budget;
use crate::event::{Candidate, Event};
use crate::ids::Set;
use crate::meter::{HeldRows, Meter};
use crate::plan::SharedPlan;
use crate::sorted_candidates::SortedCandidates;

/// It is set when a window first needs it.
type Sorted = OnceLock<Option<Box<SortedCandidates>>>;

/// The events that the bundle is for every subscription that has been posted it. It is `None` if each must decide for
/// itself, and is unset until the first needs it. A part of a union says nothing about those who are posted the union.
pub type Decided = OnceLock<Option<Arc<[Event]>>>;

pub enum Bundle {
    /// Candidates with one routing key, in the order of the stream. There is at least one.
    Rows { rows: HeldRows, sorted: Sorted, decided: Decided },
    /// The union of other bundles.
    Union { parts: Vec<Arc<Bundle>>, rows: usize, sorted: Sorted, decided: Decided },
    /// Only a window or a scope is given these.
    Cuts(Vec<Cut>),
}

/// Says that a transaction may have done anything to the rows from some key on, though they are not listed.
#[derive(Clone)]
pub struct Cut {
    pub position: Position,
    pub xid: Xid,
    pub key: SortKey,
}

impl Cut {
    pub fn whole(position: Position, xid: Xid) -> Cut {
        Cut { position, xid, key: SortKey::all().start }
    }
}

fn undecided(is_certain: bool) -> Decided {
    if is_certain { Decided::new() } else { None.into() }
}

impl Bundle {
    /// Makes one bundle for each key, in the order of the keys. They must not be made [certain](Bundle::is_certain)
    /// unless they are routed along the access path.
    pub fn by_key(
        mut keyed: Vec<(Key, &Arc<Candidate>)>,
        is_certain: bool,
        meter: &Meter,
    ) -> Vec<(Key, Arc<Bundle>)> {
        // Each key's rows are usually in order already, and comparing two of them means waiting for memory.
        keyed.sort_by(|(a, _), (b, _)| a.cmp(b));
        for same in keyed.chunk_by_mut(|a, b| a.0 == b.0) {
            same.sort_by(|(_, a), (_, b)| a.order().cmp(&b.order()));
        }
        let bundle = |same: &[(Key, &Arc<Candidate>)]| {
            let rows = meter.hold(same.iter().map(|(_, row)| Arc::clone(row)));
            (
                same[0].0.clone(),
                Arc::new(Bundle::Rows { rows, sorted: Sorted::new(), decided: undecided(is_certain) }),
            )
        };
        keyed.chunk_by(|a, b| a.0 == b.0).map(bundle).collect()
    }

    /// The parts may overlap, so the caller says how many different rows they can have at most.
    pub fn union(mut parts: SmallVec<[Arc<Bundle>; 1]>, most_rows: usize) -> Arc<Bundle> {
        match parts.len() {
            1 => parts.remove(0),
            _ => Arc::new(Bundle::Union {
                rows: parts.iter().map(|part| part.rows()).sum::<usize>().min(most_rows),
                decided: undecided(parts.iter().all(|part| part.is_certain())),
                parts: parts.into_vec(),
                sorted: Sorted::new(),
            }),
        }
    }

    /// Whether whoever is posted it reaches the groups of all its rows, both before and after their transactions.
    pub fn is_certain(&self) -> bool {
        matches!(self, Bundle::Rows { decided, .. } | Bundle::Union { decided, .. } if !matches!(decided.get(), Some(None)))
    }

    /// The same rows, for subscriptions that may not reach them.
    pub fn uncertain(self: Arc<Bundle>) -> Arc<Bundle> {
        let (rows, sorted, decided) = (self.rows(), Sorted::new(), undecided(false));
        Arc::new(Bundle::Union { parts: vec![self], rows, sorted, decided })
    }

    /// Its candidates in the order of its plan, which must be a window's. It is `None` for cuts, and for a union that is
    /// better taken a part at a time.
    pub fn sorted(&self, plan: &SharedPlan) -> Option<&SortedCandidates> {
        fn own_rows(bundle: &Bundle) -> Option<&[Arc<Candidate>]> {
            if let Bundle::Rows { rows, .. } = bundle { Some(rows) } else { None }
        }
        let sorted = match self {
            Bundle::Rows { rows, sorted, .. } => {
                sorted.get_or_init(|| Some(SortedCandidates::new(plan, rows.iter()).into()))
            }
            Bundle::Union { parts, rows, sorted, .. } => sorted.get_or_init(|| {
                let parts = parts.iter().map(|part| own_rows(part)).collect::<Option<Vec<_>>>()?;
                (!plan.tuning.small_part.count(*rows > plan.tuning.small_part.get() * parts.len()))
                    .then(|| SortedCandidates::new(plan, parts.into_iter().flatten()).into())
            }),
            Bundle::Cuts(_) => return None,
        };
        sorted.as_deref()
    }

    /// Divides it into cuts and [sorted](Bundle::sorted) bundles, and tests those until one passes. Nested subqueries
    /// can lead to a part in many ways, and `opened` has the addresses of those that need not be tested again.
    pub fn any_sorted_part(
        self: &Arc<Bundle>,
        plan: &SharedPlan,
        opened: &mut Set<usize>,
        test: &mut dyn FnMut(&Arc<Bundle>) -> bool,
    ) -> bool {
        match &**self {
            Bundle::Union { parts, .. } if self.sorted(plan).is_none() => (parts.iter()).any(|part| {
                opened.insert(Arc::as_ptr(part).addr()) && part.any_sorted_part(plan, opened, test)
            }),
            _ => test(self),
        }
    }

    /// Whether it may concern a window that watches these keys. It is true if the budget runs out.
    pub fn is_watched(
        self: &Arc<Bundle>,
        plan: &SharedPlan,
        watched: Range<&SortKey>,
        budget: &mut Budget,
    ) -> bool {
        self.any_sorted_part(plan, &mut Set::default(), &mut |part| match &**part {
            Bundle::Cuts(cuts) => cuts.iter().any(|cut| cut.key < *watched.end),
            part => part.sorted(plan).is_some_and(|it| it.is_watched(&watched, budget)),
        })
    }

    /// About how many rows it makes, for all the subscriptions that have been given it or a union like it.
    pub fn rows_for_all(self: &Arc<Bundle>) -> usize {
        fn first_part<'b>(bundle: &&'b Arc<Bundle>) -> Option<&'b Arc<Bundle>> {
            if let Bundle::Union { parts, .. } = &***bundle { parts.first() } else { None }
        }
        let holders = std::iter::successors(Some(self), first_part).map(Arc::strong_count).max();
        self.rows().saturating_mul(holders.unwrap_or(1))
    }

    /// Adds its candidates to a list, until that has so many. Some may come more than once.
    pub fn list<'a>(&'a self, into: &mut Vec<&'a Candidate>, most: usize) {
        match self {
            _ if into.len() >= most => {}
            Bundle::Rows { rows, .. } => into.extend(rows.iter().take(most - into.len()).map(|it| &**it)),
            Bundle::Union { parts, .. } => parts.iter().for_each(|part| part.list(into, most)),
            Bundle::Cuts(_) => {}
        }
    }

    pub fn rows(&self) -> usize {
        match self {
            Bundle::Rows { rows, .. } => rows.len(),
            Bundle::Union { rows, .. } => *rows,
            Bundle::Cuts(cuts) => cuts.len(),
        }
    }
}
