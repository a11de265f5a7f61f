//! Bounds how far back a token may read.
//!
//! Clients write their own offsets, so an offset cannot say when it was issued. Instead the node notes its
//! position now and then, and accepts no offset before the positions that it has had within the bound. The notes
//! are saved, so that a restart does not make clients refetch. Without them, the node only refuses more.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sv_model::{Epoch, Position};
use sv_serve::Serve;

/// How many notes cover the bound. An offset can be refused when it is younger than the bound by one interval.
const NOTES: u32 = 32;
const START_INTERVAL: Duration = Duration::from_millis(100);
/// A new file of shapes can set the bound, or shorten it.
const LONGEST_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Note {
    time: SystemTime,
    epoch: Epoch,
    position: Position,
}

pub struct OffsetAges {
    file: PathBuf,
    notes: Mutex<Vec<Note>>,
    /// The bound that came with the latest request, and when. A serve node behind edges may have none of its own.
    last_bound: Mutex<Option<(Duration, SystemTime)>>,
}

impl OffsetAges {
    pub fn open(file: PathBuf) -> OffsetAges {
        let saved = std::fs::read(&file).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        OffsetAges { file, notes: Mutex::new(saved.unwrap_or_default()), last_bound: Mutex::default() }
    }

    /// The earliest position that a token may read from. Call it before giving a client any offset of the epoch,
    /// so that there is a note at or before that offset.
    pub fn earliest(&self, max_age: Duration, epoch: Epoch, head: Position) -> Position {
        let (mut notes, now) = (self.notes.lock(), SystemTime::now());
        let age = |note: &Note| now.duration_since(note.time).unwrap_or_else(|ahead| ahead.duration());
        notes.retain(|note| age(note) <= max_age);
        if !notes.iter().any(|note| note.epoch == epoch && age(note) < max_age / NOTES) {
            notes.push(Note { time: now, epoch, position: head });
        }
        notes.iter().filter(|note| note.epoch == epoch).map(|note| note.position).fold(head, Position::min)
    }

    pub fn note_bound(&self, max_age: Duration) {
        *self.last_bound.lock() = Some((max_age, SystemTime::now()));
    }

    /// A new file of shapes may set a bound of any length, so the notes get sparser as they age.
    fn note_for_any_bound(&self, epoch: Epoch, position: Position) {
        let (mut notes, now) = (self.notes.lock(), SystemTime::now());
        let age = |note: &Note| now.duration_since(note.time).unwrap_or_default();
        let earlier = std::mem::take(&mut *notes).into_iter().filter(|note| note.epoch == epoch);
        for note in earlier.chain([Note { time: now, epoch, position }]) {
            if matches!(&notes[..], [.., kept, _] if age(kept).saturating_sub(age(&note)) <= age(&note) / NOTES)
            {
                notes.pop();
            }
            notes.push(note);
        }
    }

    /// Takes notes while no request does, and saves them.
    pub async fn track(&self, serve: &Serve, max_age: impl Fn() -> Option<Duration>) {
        // Until the node has caught up, its position is as old as its downtime was long, and no client is given it.
        while serve.health().is_err() {
            tokio::time::sleep(START_INTERVAL).await;
        }
        loop {
            let status = serve.status();
            let Some(epoch) = status.epoch else {
                tokio::time::sleep(START_INTERVAL).await;
                continue;
            };
            let is_recent = |(bound, at): &(Duration, SystemTime)| at.elapsed().is_ok_and(|it| it < *bound);
            let of_edges = self.last_bound.lock().filter(is_recent).map(|(bound, _)| bound);
            let Some(max_age) = max_age().or(of_edges) else {
                self.note_for_any_bound(epoch, status.frontier);
                tokio::time::sleep(LONGEST_INTERVAL).await;
                continue;
            };
            self.earliest(max_age, epoch, status.frontier);
            let (file, text) = (self.file.clone(), serde_json::to_vec(&*self.notes.lock()));
            let save = move || {
                let draft = file.with_extension("new");
                std::fs::write(&draft, text?).and_then(|()| std::fs::rename(draft, file))
            };
            if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
                tracing::warn!(%error, "cannot save the ages of positions, so a restart will cause refetches");
            }
            tokio::time::sleep((max_age / NOTES).min(LONGEST_INTERVAL)).await;
        }
    }
}
