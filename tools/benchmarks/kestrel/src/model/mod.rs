//! The load as pure functions of a profile and a seed, and the truth that answers are held to. No I/O.

pub mod crowd;
pub mod lists;
pub mod oracle;
pub mod profile;
pub mod random;
pub mod state;
pub mod task;
pub mod traffic;
pub mod world;
