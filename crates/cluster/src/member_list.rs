//! The list of store nodes, which is saved beside the log.
//!
//! Only nodes that are up announce themselves. A node that has just started reads the member list to learn of those
//! that are down, so that it neither takes over their shards at once nor treats their history as lost.

use std::time::Duration;

use bytes::Bytes;
use sv_model::{DecodeError, format};
use sv_ports::{LogError, Register, ShardSet};
use tokio::time::sleep;

use crate::Roster;
use crate::wire::{Announcement, Secret, ShardStatus, WireError};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOK_AGAIN: Duration = Duration::from_millis(50);

pub(crate) struct MemberList<'a> {
    pub register: &'a dyn Register,
    pub secret: &'a Secret,
    pub roster: &'a Roster,
}

/// A store node's entry in the list. Until the node itself is heard from, it must be assumed to keep every shard.
pub(crate) fn entry(node: &Announcement) -> Announcement {
    let shards = Some(ShardStatus { kept: ShardSet::ALL, ..ShardStatus::default() });
    Announcement { leading: None, shards, leaving: false, relays: false, ..node.clone() }
}

impl MemberList<'_> {
    /// Returns once every listed node has announced itself or has been given up on. From then on, announcements are
    /// enough.
    pub async fn learn(&self) {
        while self.read().await.is_err() || !self.roster.has_met_everyone() {
            sleep(LOOK_EVERY).await;
        }
    }

    /// Keeps this node in the list and removes nodes that have gone. It never returns.
    ///
    /// A node adds other nodes only when it also has to add itself, as after the loss of the list. Otherwise two
    /// nodes that gave up on a third a moment apart would keep putting it back for each other.
    pub async fn keep(&self, own: Announcement) {
        loop {
            let soon = matches!(self.correct(&own).await, Ok(true) | Err(LogError::Superseded(_)));
            sleep(if soon { LOOK_AGAIN } else { LOOK_EVERY }).await;
        }
    }

    /// Returns whether the list had to be changed.
    async fn correct(&self, own: &Announcement) -> Result<bool, LogError> {
        let (revision, listed) = self.read().await?;
        let stays = |node: &&Announcement| node.id != own.id && self.roster.member(node.id).is_some();
        let others = if listed.iter().any(|node| node.id == own.id) {
            listed.clone()
        } else {
            self.roster.stores().iter().map(|store| entry(store)).collect()
        };
        let mut next: Vec<_> = others.iter().filter(stays).chain([own]).cloned().collect();
        next.sort_by_key(|node| node.id);
        if next == listed {
            return Ok(false);
        }
        let sealed: Vec<_> = next.iter().map(|node| self.secret.seal(node)).collect();
        self.register.swap(revision, format::encode(&sealed).into()).await.map(|()| true)
    }

    async fn read(&self) -> Result<(u64, Vec<Announcement>), LogError> {
        let (revision, value) = self.register.read().await?;
        let sealed: Vec<Bytes> = format::decode(&value).unwrap_or_default();
        let mut listed = Vec::new();
        for node in sealed {
            match self.secret.open(&node) {
                // That node may have history that no other has, so the list must be neither trusted nor rewritten.
                Err(WireError::Unreadable(error @ DecodeError::Unsupported(_))) => return Err(error.into()),
                opened => listed.extend(opened),
            }
        }
        self.roster.expect(&listed);
        Ok((revision, listed))
    }
}
