//! The names by which the parts of the engine refer to one another's objects.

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

/// The driver's number for a first sync or a catch-up. The engine's answer carries the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// One access path of a plan. The paths of all its selects are numbered together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PathId(pub usize);
