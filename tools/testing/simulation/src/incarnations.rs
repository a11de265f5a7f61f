//! Restarts, crashes and restores of the simulated database, and the records by which ingest leaders detect them.

use rand::prelude::*;
use sv_model::{Epoch, Incarnation, Position};
use sv_ports::{IncarnationStart, RestartRecord, SavedLog};

use crate::database::{Database, Timeline};

#[derive(Clone, Copy, PartialEq)]
pub struct Noted {
    epoch: Epoch,
    start: IncarnationStart,
    /// The end of the database's log when this record was committed.
    at: Position,
}

/// What the database keeps only in memory, like Postgres's unlogged sequences.
#[derive(Clone, Copy, Default)]
pub struct BroadcastLimit {
    pub through: Option<Position>,
    is_same_run: bool,
}

#[derive(Clone)]
pub struct Backup {
    timeline: Timeline,
    identity: u32,
    slot: Position,
    broadcast_limit: BroadcastLimit,
}

impl Timeline {
    pub fn through(&self, head: Position) -> Timeline {
        let mut timeline = Timeline { head, ..self.clone() };
        timeline.commits.truncate(self.count_through(head));
        timeline.restarts.retain(|last| *last < head);
        timeline.starts.retain(|it| it.at < head);
        timeline
    }
}

impl Database {
    pub fn restart_record(&self, saved: &SavedLog) -> RestartRecord {
        let Timeline { starts, restarts, .. } = self.timeline();
        let from = starts.iter().map(|it| it.at).fold(saved.proven_through(), Position::max);
        let crash = restarts.iter().copied().find(|last| *last >= from).filter(|_| !self.hides_restarts);
        let starts = starts.iter().filter(|it| it.epoch == saved.checkpoint.epoch).map(|it| it.start);
        let BroadcastLimit { through, is_same_run } = self.broadcast_limit;
        RestartRecord { starts: starts.collect(), broadcast_limit: through.or(crash), is_same_run }
    }

    pub fn begin_incarnation(&mut self, epoch: Epoch, after: Position) -> Incarnation {
        let (incarnation, slot) = (Incarnation(self.fresh().into()), self.slot);
        let Timeline { starts, head, .. } = self.timelines.last_mut().expect("there is always one");
        starts.retain(|it| it.at >= slot && it.start.after != after);
        starts.push(Noted { epoch, start: IncarnationStart { after, incarnation }, at: *head });
        starts.sort_by_key(|it| it.start.after);
        head.0 += 1;
        self.named.push(incarnation);
        incarnation
    }

    /// Like the real source, it returns only once the synchronized standbys have all that precedes it.
    pub fn record_broadcast_limit(&mut self) {
        self.streamed = self.timeline().head;
        self.broadcast_limit = BroadcastLimit { through: Some(self.timeline().head), is_same_run: true };
        if self.exposed_through == Some(Position(u64::MAX)) {
            self.exposed_through = self.timelines.iter().map(|it| it.head).max();
        }
    }

    /// Restarts the database. One time in four the stop is clean, and otherwise it is a crash.
    pub fn crash(&mut self) {
        let is_clean = self.random.random_ratio(1, 4);
        // Once a leader has recorded a broadcast limit, a crash no longer hides an earlier restore.
        let seen = self.exposed_through.take_if(|through| through.0 != u64::MAX);
        self.restart(is_clean);
        self.exposed_through = self.exposed_through.or(seen);
    }

    /// Afterwards the slot is where it was last saved, so transactions are streamed again.
    pub fn restart(&mut self, is_clean: bool) {
        self.server.started_at += 1;
        let timeline = self.timelines.last_mut().expect("there is always one");
        let last = timeline.head;
        timeline.restarts.push(last);
        timeline.head.0 += 1;
        self.invisible.clear();
        self.broadcast_limit =
            BroadcastLimit { through: self.broadcast_limit.through.filter(|_| is_clean), is_same_run: false };
        (self.holder, self.slot) =
            (None, Position(self.slot.0.saturating_sub(self.random.random_range(0..40))));
        // No engine could detect a restore that this crash hides, so the slot is dropped, as `journal/design/log.md` advises.
        if !is_clean && Some(last) <= self.exposed_through {
            self.lose_slot();
            self.breaks += 1;
        } else if !is_clean && self.hides_restarts {
            // Only a client that was ahead of the saved log may refetch, and the epoch must go on. After a restore
            // the saved log may end anywhere.
            let saved = if self.timelines.len() == 1 { self.acknowledged.0 + 1 } else { 0 };
            self.undone.push(Position(saved)..=last);
        }
    }

    pub fn lose_slot(&mut self) {
        (self.holder, self.slot) = (None, self.timeline().head);
    }

    /// Loses what follows `latest` and a few commits more. Their positions will be used again.
    pub fn go_back(&mut self, latest: Position) {
        let most = *[3, 12].choose(&mut self.random).expect("there are two");
        let count = self.timeline().count_through(latest).saturating_sub(self.random.random_range(0..most));
        let head = self.timeline().commits[count.max(2) - 1].anchor.position;
        let timeline = self.timeline().through(head);
        let (identity, slot) = (self.identity, self.slot.min(head));
        self.put_back(Backup { timeline, identity, slot, broadcast_limit: BroadcastLimit::default() });
        self.restart(false);
    }

    pub fn backup(&self) -> Backup {
        let Database { identity, slot, broadcast_limit, .. } = *self;
        Backup { timeline: self.timeline().clone(), identity, slot, broadcast_limit }
    }

    /// One backup in four was taken after a clean stop.
    pub fn restore_disk(&mut self, mut backup: Backup) {
        let is_clean = self.random.random_ratio(1, 4);
        backup.broadcast_limit.through.take_if(|_| !is_clean);
        self.put_back(backup);
        self.restart(is_clean);
    }

    /// Restores a snapshot that includes RAM. The database does not restart, but its connections are dead.
    pub fn restore_memory(&mut self, backup: Backup) {
        // An incarnation with no broadcast limit yet had served nobody, so whoever is in it was served after the backup.
        let Timeline { starts, restarts, head, .. } = &backup.timeline;
        let is_unrecorded =
            |it: &&Noted| backup.broadcast_limit.through.is_none() && restarts.last() < Some(&it.at);
        self.undone
            .extend(starts.last().filter(is_unrecorded).map(|it| Position(it.start.after.0 + 1)..=*head));
        self.put_back(backup);
        self.invisible.clear();
        (self.holder, self.exposed_through) = (None, Some(Position(u64::MAX)));
    }

    /// The same, after which the database uses every undone position again, and crashes before any leader has seen it.
    pub fn restore_unseen(&mut self, backup: Backup) {
        let undone = self.timeline().head;
        self.restore_memory(backup);
        while self.timeline().head <= undone {
            self.write(2);
        }
        self.exposed_through = None;
        self.restart(false);
    }

    fn put_back(&mut self, Backup { timeline, identity, slot, broadcast_limit }: Backup) {
        self.stop_old_primary();
        (self.streamed, self.streamed_by_replaced) = (timeline.head, Position::default());
        (self.identity, self.slot, self.broadcast_limit) = (identity, slot, broadcast_limit);
        self.acknowledged = self.acknowledged.min(timeline.head);
        let is_kept = |it: &Noted| timeline.starts.contains(it) && timeline.last().anchor.position > it.at;
        // A client that is past this position was served after the backup was taken.
        let kept = broadcast_limit.through.unwrap_or(timeline.head);
        let first = if self.timeline().starts.iter().all(is_kept) { kept.0 + 1 } else { 0 };
        self.undone.push(Position(first)..=self.timeline().head);
        self.timelines.push(timeline);
    }
}
