//! The two limits that serving code is written on: one account of memory, and one budget of work.
//!
//! - Whatever grows with the data holds a [`Charge`] on the process's [`Account`]. [`Charged`] keeps the two together.
//! - Whatever takes time in proportion to the data spends [`Fuel`], which only a [`Scheduler`] hands out.
//!
//! The crate has no clock, task or runtime. The owner of a scheduler decides when its turns are given.

mod account;
mod charged;
mod scheduler;

pub use account::{Account, Charge, Class, Full};
pub use charged::{Charged, Weigh};
pub use scheduler::{Fuel, Scheduler};
