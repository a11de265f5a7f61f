//! The part of the engine's state that belongs to subscriptions: their positions, their fences and their tasks.

use std::time::Duration;

use crate::interface::{Counters, Effect, Limits};
use crate::margins::Windows;
use crate::reads::Reads;
use crate::scheduler::{Scheduler, Task};
use crate::subscriptions::Subscriptions;

pub struct Worker {
    /// The time that came with the current input.
    pub now: Duration,
    pub subscriptions: Subscriptions,
    pub windows: Windows,
    pub reads: Reads,
    pub scheduler: Scheduler,
    /// Tasks that can go on only when the rest of a large transaction has arrived.
    pub parked: Vec<Task>,
    pub counters: Counters,
    /// What the current step will return.
    pub effects: Vec<Effect>,
}

impl Worker {
    pub fn new(limits: &Limits) -> Worker {
        let (now, subscriptions, reads, scheduler, parked, counters, effects) = Default::default();
        let windows = Windows::new(limits.window_bytes);
        Worker { now, subscriptions, windows, reads, scheduler, parked, counters, effects }
    }
}
