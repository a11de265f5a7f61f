//! The reads of the store that are under way. Each task has at most one.

use std::sync::Arc;
use std::time::Duration;

use slotmap::SlotMap;
use sv_model::{Cursor, Group, Page};

use crate::ids::{Map, ReadId};
use crate::interface::{Effect, ReadFailure, ReadRequest};
use crate::scheduler::Task;
use crate::tuning::Tuning;

pub struct Read {
    pub task: Task,
    pub request: ReadRequest,
    /// When it was first asked for. Retries do not change this.
    pub began: Duration,
    /// The pause before its last retry.
    pause: Option<Duration>,
    unavailable_since: Option<Duration>,
}

/// A page that is waiting for its task's turn.
pub struct Answer {
    pub asked: Arc<[Group]>,
    pub page: Page,
}

/// What a page shows about the groups that were asked for, without its rows.
pub struct PageSummary {
    /// How many items each group has.
    pub items: Vec<u32>,
    pub more: Option<Cursor>,
}

impl PageSummary {
    pub fn of(groups: &[Group], page: &Page) -> PageSummary {
        let mut items = vec![0; groups.len()];
        page.items.iter().for_each(|item| items[item.group as usize] += 1);
        // A group is not empty merely because the filter left it no item.
        page.filtered_out.iter().for_each(|group| items[*group as usize] += 1);
        PageSummary { items, more: page.more.clone() }
    }
}

enum Outstanding {
    Asked(ReadId),
    Answered(Answer),
}

#[derive(Default)]
pub struct Reads {
    reads: SlotMap<ReadId, Read>,
    by_task: Map<Task, Outstanding>,
    /// When a read began that has failed, if the store has answered none since the failure.
    pub unanswered_since: Option<Duration>,
}

impl Reads {
    pub fn get(&self, id: ReadId) -> Option<&Read> {
        self.reads.get(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Read> {
        self.reads.values()
    }

    pub fn is_reading(&self, task: Task) -> bool {
        matches!(self.by_task.get(&task), Some(Outstanding::Asked(_)))
    }

    /// The task's read, unless it has been answered.
    pub fn of(&self, task: Task) -> Option<&Read> {
        let Outstanding::Asked(id) = self.by_task.get(&task)? else { return None };
        self.get(*id)
    }

    pub fn start(&mut self, task: Task, request: ReadRequest, now: Duration) -> Effect {
        assert!(!request.groups.is_empty(), "a read names at least one group");
        let read = Read { task, request: request.clone(), began: now, pause: None, unavailable_since: None };
        let read = self.reads.insert(read);
        let earlier = self.by_task.insert(task, Outstanding::Asked(read));
        assert!(earlier.is_none(), "a task has one read at a time");
        Effect::Read { read, request, delay: Duration::ZERO }
    }

    /// Notes a failure, and returns how much of live delivery's patience the read has used. On a late node a read can be
    /// slow for longer than a lease, and a moment's outage must not then end it.
    pub fn note_failure(&mut self, id: ReadId, failure: ReadFailure, now: Duration) -> Duration {
        let read = &mut self.reads[id];
        match failure {
            ReadFailure::Unavailable => now - *read.unavailable_since.get_or_insert(now),
            _ => now - read.began,
        }
    }

    /// Asks again after a pause, which doubles each time. This is the only place where a read is retried.
    pub fn retry(&mut self, id: ReadId, tuning: &Tuning) -> Effect {
        let read = &mut self.reads[id];
        tuning.first_pause.count(read.pause.is_none());
        let delay = read.pause.map_or(tuning.first_pause.get(), |last| tuning.longest_pause.cap(2 * last));
        read.pause = Some(delay);
        Effect::Read { read: id, request: read.request.clone(), delay }
    }

    /// Keeps the page for its task, and returns the task.
    pub fn answer(&mut self, id: ReadId, page: Page) -> Task {
        let Read { task, request, .. } = self.reads.remove(id).expect("the read is under way");
        self.by_task.insert(task, Outstanding::Answered(Answer { asked: request.groups, page }));
        task
    }

    /// Returns the task's page. The task must not be waiting for one.
    pub fn take(&mut self, task: Task) -> Option<Answer> {
        match self.by_task.remove(&task)? {
            Outstanding::Answered(answer) => Some(answer),
            Outstanding::Asked(_) => panic!("the task's read is still under way"),
        }
    }

    /// Forgets the task's read or its page.
    pub fn cancel(&mut self, task: Task) -> Option<Effect> {
        let Outstanding::Asked(id) = self.by_task.remove(&task)? else { return None };
        self.reads.remove(id);
        Some(Effect::CancelRead(id))
    }
}
