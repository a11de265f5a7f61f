//! The ordered reads of many groups that were made lately. They are repeated in the background.
//!
//! [Sort keys](crate::replica) are brought up to date by whoever reads them, at several microseconds for each change
//! since the last read. For one team's projects that is nothing. For 50,000 busy groups it is a second after a quiet
//! minute, which the first client to fail over would have to wait. Repeating the read does the same work as it arises.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use sv_model::Mark;
use sv_ports::{Read, Want};

use crate::replica::{ReadOutcome, Replica, ReplicaError};

/// A read of fewer groups is not repeated.
const FEWEST_GROUPS: usize = 2048;
/// Only this many of the latest are.
const MOST_READS: usize = 8;
/// A read is forgotten after this many repetitions, unless a reader has made it again.
const REPETITIONS: u32 = 1800;

#[derive(Default)]
pub struct WideReads(Mutex<VecDeque<(Arc<Read>, u32)>>);

/// A large view gains and loses values all the time, so two reads count as one if they begin with the same group.
fn is_like(one: &Read, other: &Read) -> bool {
    let order = |read: &Read| match &read.want {
        Want::Ordered { range, .. } => Some(range.order.clone()),
        Want::Rows { .. } | Want::Changes { .. } => None,
    };
    one.groups.first() == other.groups.first() && order(one) == order(other)
}

impl WideReads {
    /// Takes note of a read that has been answered.
    pub fn note(&self, read: &Arc<Read>) {
        if matches!(read.want, Want::Ordered { .. }) && read.groups.len() >= FEWEST_GROUPS {
            // The read's call stays open for as long as anybody keeps its tab.
            let read = match read.tab {
                Some(_) => Arc::new(Read { tab: None, ..Read::clone(read) }),
                None => read.clone(),
            };
            let mut reads = self.0.lock();
            reads.retain(|(other, _)| !is_like(&read, other));
            reads.push_front((read, REPETITIONS));
            reads.truncate(MOST_READS);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Repeats each read at the replica's frontier. One that can no longer be answered is forgotten.
    pub fn repeat(&self, replica: &Replica) -> Result<(), ReplicaError> {
        let reads = self.0.lock().clone();
        for (read, _) in reads {
            let (at, Want::Ordered { range, .. }) = (replica.coverage().mark.frontier(), &read.want) else {
                unreachable!("only ordered reads are noted")
            };
            if replica.rows_ready_at() > Mark::whole(at) {
                break;
            }
            let again = Read {
                want: Want::Ordered { at, range: range.clone() },
                ..read.of_groups(read.groups.clone(), 0)
            };
            let is_answered = match replica.read(&again, true) {
                Ok(outcome) => matches!(outcome, ReadOutcome::Page(_)),
                Err(ReplicaError::Request(_)) => false,
                Err(disk) => return Err(disk),
            };
            metrics::counter!("sharedview_store_repeated_reads_total").increment(1);
            self.0.lock().retain_mut(|(other, left)| {
                *left -= u32::from(Arc::ptr_eq(other, &read));
                *left > 0 && (is_answered || !Arc::ptr_eq(other, &read))
            });
        }
        Ok(())
    }
}
