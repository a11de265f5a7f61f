//! The names by which the parts of the engine refer to one another's objects.

use slotmap::{Key, KeyData};

/// Hashing has a fixed seed, so that a simulation replays exactly.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
pub type Set<T> = std::collections::HashSet<T, foldhash::fast::FixedState>;

slotmap::new_key_type! {
    pub struct SubscriptionId;
    pub struct PlanId;
    pub struct FamilyId;
    pub struct ViewId;
    /// A read of the store that the engine has asked for.
    pub struct ReadId;
    pub struct LoadId;
    pub struct MoveId;
    pub struct CohortId;
    pub struct PageId;
}

/// One of the workers, or the writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WorkerId(u8);

impl WorkerId {
    pub const WRITER: WorkerId = WorkerId(0);

    pub fn new(number: usize) -> WorkerId {
        WorkerId(u8::try_from(number + 1).expect("there are at most 255 workers"))
    }

    /// It must not be the writer.
    pub fn number(self) -> usize {
        usize::from(self.0) - 1
    }
}

/// Each worker numbers its own reads. Outside it, a read's id has the worker in the top byte of its slot's index.
impl ReadId {
    const WORKER_SHIFT: u32 = 24;

    /// Adds the worker to an id that is its own, or takes it out of one that has it.
    pub(crate) fn toggle(self, WorkerId(worker): WorkerId) -> ReadId {
        KeyData::from_ffi(self.data().as_ffi() ^ u64::from(worker) << ReadId::WORKER_SHIFT).into()
    }

    pub(crate) fn worker(self) -> WorkerId {
        WorkerId((self.data().as_ffi() >> ReadId::WORKER_SHIFT) as u8)
    }
}

/// The driver's number for a first sync or a catch-up. The engine's answer carries the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// One access path of a plan. The paths of all its selects are numbered together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PathId(pub usize);
