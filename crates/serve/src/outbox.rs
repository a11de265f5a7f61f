//! What a relay has yet to tell its edge. It has no events, only the numbers of the tails that have changed.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sv_model::{Batch, Catalog, Mark, Position, Xid, format};
use tokio::sync::Notify;

use crate::lane::Frontier;

/// An edge that is this many commits behind is cut loose.
const MOST_COMMITS: usize = 1 << 18;

/// A relay's number for a subscription that its edge has taken. It is never used again in the session.
pub(crate) type Key = u64;

/// A stretch of the log without its rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outline {
    pub from: Mark,
    pub to: Mark,
    /// Each with its time. The last may be unfinished.
    #[serde(with = "differences")]
    pub commits: Vec<(Position, Xid, i64)>,
    /// The last catalog in the stretch, with its position.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub catalog: Option<(Position, Arc<Catalog>)>,
}

/// Every edge hears of every commit from every node. Written as differences, a commit takes 4 bytes and not 18.
mod differences {
    use serde::{Deserializer, Serializer};

    use super::{Position, Xid, format};

    type Commit = (Position, Xid, i64);

    pub fn serialize<S: Serializer>(commits: &[Commit], output: S) -> Result<S::Ok, S::Error> {
        let mut last = Commit::default();
        let differences = commits.iter().map(|&(position, xid, time)| {
            let former = std::mem::replace(&mut last, (position, xid, time));
            (
                position.0.wrapping_sub(former.0.0),
                xid.wrapping_sub(former.1) as i32,
                time.wrapping_sub(former.2),
            )
        });
        format::packed::serialize(&Vec::from_iter(differences), output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Commit>, D::Error> {
        let differences: Vec<(u64, i32, i64)> = format::packed::deserialize(input)?;
        let mut last = Commit::default();
        let next = |(position, xid, time)| {
            last = (
                Position(last.0.0.wrapping_add(position)),
                last.1.wrapping_add_signed(xid),
                last.2.wrapping_add(time),
            );
            last
        };
        Ok(differences.into_iter().map(next).collect())
    }
}

impl Outline {
    pub fn followed_by(mut self, next: Outline) -> Outline {
        let last = self.commits.last().map(|(position, ..)| *position);
        self.commits.extend(next.commits.into_iter().filter(|(position, ..)| Some(*position) > last));
        Outline { to: next.to, catalog: next.catalog.or(self.catalog), ..self }
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub changed: Mutex<BTreeSet<Key>>,
    pub log: Mutex<Unsent>,
    pub has_news: Notify,
    /// The relay is about to look by itself, so only a tail's change is worth waking it for.
    pub looks_soon: AtomicBool,
}

#[derive(Default)]
pub(crate) struct Unsent {
    pub outline: Option<Outline>,
    /// The edge has missed some of the log, or the node has started afresh, so the session must end.
    pub is_broken: bool,
}

impl Unsent {
    fn add(&mut self, batch: &Batch) {
        let new = || Outline { from: batch.from, to: batch.to, commits: Vec::new(), catalog: None };
        let outline = self.outline.get_or_insert_with(new);
        outline.to = batch.to;
        for it in &batch.transactions {
            if outline.commits.last().is_none_or(|(last, ..)| *last < it.position) {
                outline.commits.push((it.position, it.xid, it.committed_at));
            }
            if let Some(catalog) = &it.catalog {
                outline.catalog = Some((it.position, catalog.clone()));
            }
        }
        if self.is_broken || outline.commits.len() > MOST_COMMITS {
            *self = Unsent { outline: None, is_broken: true };
        }
    }
}

/// Those of all the edges that follow a node.
#[derive(Default)]
pub(crate) struct Outboxes {
    all: Mutex<Vec<Weak<Outbox>>>,
    /// The node's frontier when its lanes were last published.
    pub published: Frontier,
}

impl Outboxes {
    pub fn open(&self) -> Arc<Outbox> {
        let outbox = Arc::default();
        self.all.lock().push(Arc::downgrade(&outbox));
        outbox
    }

    pub fn note(&self, batch: &Batch) {
        self.each(|outbox| outbox.log.lock().add(batch));
    }

    pub fn break_all(&self) {
        self.published.set(Position::default());
        self.each(|outbox| outbox.log.lock().is_broken = true);
    }

    pub fn publish(&self, frontier: Position) {
        self.published.set(frontier);
        self.each(|outbox| {
            if !outbox.looks_soon.load(SeqCst) || !outbox.changed.lock().is_empty() {
                outbox.has_news.notify_one();
            }
        });
    }

    fn each(&self, visit: impl Fn(&Outbox)) {
        self.all.lock().retain(|outbox| outbox.upgrade().inspect(|outbox| visit(outbox)).is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_survive_the_trip_when_ids_wrap_and_clocks_go_back() {
        let commits = vec![
            (Position(7), Xid::MAX, i64::MAX),
            (Position(9), 3, i64::MIN),
            (Position(u64::MAX), 1 << 31, 0),
        ];
        let outline =
            Outline { from: Mark::whole(Position(1)), to: Mark::whole(Position(1)), commits, catalog: None };
        assert_eq!(format::decode::<Outline>(&format::encode(&outline)).unwrap().commits, outline.commits);
    }
}
