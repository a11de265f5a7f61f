//! The load, as pure functions of a profile and a seed, and the oracle that checks clients' answers. Nothing
//! here does I/O.

pub mod filters;
pub mod lists;
pub mod maintenance;
pub mod oracle;
pub mod overload;
pub mod phases;
pub mod profile;
pub mod random;
pub mod screens;
pub mod state;
pub mod subscribers;
pub mod task;
pub mod traffic;
pub mod windows;
pub mod world;
