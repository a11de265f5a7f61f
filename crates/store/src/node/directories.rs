//! Gets directories, one at a time and in the background: from a peer if one has it, and otherwise by a scan of the source.
//!
//! A serve node's call leads to a scan, and all of those go to one node. So does [reading ahead](super::read_ahead).
//! The others copy its directory when they
//! have groups of that arrangement to fill.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_model::{ArrangementId, Directory, DirectoryRead, KeyScan, Mark};
use sv_ports::{Outage, Priority, Shard, StoreError};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::fill::SOURCE_TIMEOUT;
use super::peer::{PeerRequest, ask};
use super::session::StoreSession;
use crate::replica::{Collecting, Directories};

/// Postgres streams a commit a moment before snapshots see it. A scan waits this long, so as not to be in vain.
const VISIBILITY_DELAY: Duration = Duration::from_millis(250);
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
/// After an attempt, the next waits this many times as long as it took. That bounds the load on the source.
const PAUSE_FACTOR: u32 = 20;
const REFUSAL_MEMORY: Duration = Duration::from_secs(24 * 60 * 60);
const KEY_BYTES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Means {
    Peers,
    PeersOrScan,
    /// A scan in any case, after which its groups are [filled](super::read_ahead).
    ScanAndFill,
}

enum Wish {
    Open,
    /// It is not tried again before this time. The text is the reason for a refusal.
    Resting(Instant, Option<String>),
}

#[derive(Default)]
pub struct DirectoryWishes {
    wishes: Mutex<BTreeMap<(Means, ArrangementId), Wish>>,
    added: Notify,
}

impl DirectoryWishes {
    /// Returns the error for a reader, who has no directory for now.
    pub fn add(&self, means: Means, id: ArrangementId) -> StoreError {
        let (mut wishes, now) = (self.wishes.lock(), Instant::now());
        wishes.retain(|_, wish| !matches!(wish, Wish::Resting(until, _) if *until <= now));
        match wishes.entry((means, id)).or_insert(Wish::Open) {
            Wish::Resting(_, Some(refusal)) => return StoreError::Invalid(refusal.clone()),
            Wish::Resting(_, None) => {}
            Wish::Open => self.added.notify_one(),
        }
        Outage::NotResident.into()
    }

    fn next(&self) -> Option<(Means, ArrangementId)> {
        self.wishes.lock().iter().rev().find_map(|(key, wish)| matches!(wish, Wish::Open).then_some(*key))
    }
}

/// It is `None` if the node has no directory, or one that is due to be replaced.
pub async fn read(session: &StoreSession, read: DirectoryRead) -> Result<Option<Directory>, StoreError> {
    session.wait_for(Mark::whole(read.through), session.context.config.position_timeout).await?;
    let copy = |it: &Directory| (!it.keys.is_crowded()).then(|| it.clone());
    let directory = session.replica.directories.with(read.arrangement, copy);
    session.replica.check_source_history(read.history)?;
    if directory.as_ref().is_some_and(|it| it.keys.bytes() > read.limit_bytes) {
        return Err(StoreError::Invalid("the directory is too large".into()));
    }
    Ok(directory)
}

pub async fn run(session: &Arc<StoreSession>) -> Infallible {
    let wishes = &session.directory_wishes;
    loop {
        while let Some((means, id)) = wishes.next() {
            let (began, mut refusal) = (Instant::now(), None);
            if let Err(error) = obtain(session, means, id).await {
                session.replica.directories.forget(|other| *other == id);
                if let StoreError::Invalid(why) = error {
                    tracing::info!(%why, "an arrangement gets no directory, so its empty groups are read from Postgres");
                    refusal = Some(why);
                }
            }
            let pause = if refusal.is_some() { REFUSAL_MEMORY } else { PAUSE_FACTOR * began.elapsed() };
            let resting = Wish::Resting(Instant::now() + pause.max(SHORTEST_PAUSE), refusal);
            wishes.wishes.lock().insert((means, id), resting);
        }
        wishes.added.notified().await;
    }
}

async fn obtain(session: &Arc<StoreSession>, means: Means, id: ArrangementId) -> Result<(), StoreError> {
    let (replica, history) = (&session.replica, session.replica.source_history());
    let needs_scan = means == Means::ScanAndFill;
    if !needs_scan && replica.directories.with(id, |it| Some(it.keys.is_crowded())) == Some(false) {
        return Ok(());
    }
    // No directory takes over half of the room that is left.
    let limit_bytes =
        session.context.config.directory_bytes.saturating_sub(replica.directories.bytes_without(Some(id)))
            / 2;
    let most_keys = limit_bytes / KEY_BYTES;
    let Collecting { arrangement, since, missed } =
        session.work(move |replica| Directories::begin(replica, id, most_keys)).await?;
    let read = DirectoryRead { history, arrangement: id, through: since, limit_bytes };
    let complete = |directory| {
        replica.check_source_history(history).and_then(|()| replica.directories.complete(id, directory))
    };
    for node in
        session.context.peers.holders(Shard::of_directory(id)).filter(|_| !needs_scan).unwrap_or_default()
    {
        if let Ok(Some(directory)) =
            ask(session, node, Priority::Background, PeerRequest::Directory(read)).await
        {
            return complete(directory);
        }
    }
    if means == Means::Peers {
        return Err(Outage::NotResident.into());
    }
    sleep(VISIBILITY_DELAY).await;
    let scan = session.context.ingest.scan_keys(KeyScan { history, arrangement, most_keys });
    let scanned = timeout(SOURCE_TIMEOUT, scan).await.map_err(|_| Outage::Abandoned)??;
    if scanned.visible_through < missed {
        return Err(Outage::Stale.into());
    }
    session.wait_for(Mark::whole(scanned.watermark), SOURCE_TIMEOUT).await?;
    tracing::info!(bytes = scanned.keys.bytes(), "the store has scanned an arrangement's keys");
    complete(Directory { since, keys: scanned.keys })?;
    if needs_scan && let Err(error) = super::read_ahead::fill_all(session, id, scanned.listed).await {
        tracing::debug!(%error, "an arrangement could not be read ahead");
    }
    Ok(())
}
