//! The way round a broken link: a connection through a third node, which only copies its bytes.
//!
//! The handshake, TLS, pings and backpressure all run from end to end, so no call can tell the difference. Detours are
//! sought in the background, so a call to a node that is dead fails as soon as it would without them.

use std::collections::HashMap;
use std::io::{self, Error};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http_body_util::Empty;
use hyper::body::Incoming;
use hyper::client::conn::http2::Builder;
use hyper::{Request, upgrade};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use sv_ports::NodeId;
use tokio::io::copy_bidirectional_with_sizes;
use tokio::time::sleep;

use super::dialer::URGENT_PATIENCE;
use super::handshake::{PeerSocket, connect, within};
use super::{CALL_WINDOW_BYTES, Credentials};
use crate::Roster;
use crate::roster::MemberInfo;

/// How often a broken link is tried again.
const RETRY: Duration = Duration::from_millis(500);
/// How many third nodes are tried at once.
const CANDIDATES: usize = 3;
const COPY_BYTES: usize = 64 << 10;

pub(super) struct Detours {
    credentials: Credentials,
    roster: Arc<Roster>,
    /// The nodes whose links are in doubt, each with the third node that leads to it, if one has been found.
    doubted: Mutex<HashMap<NodeId, Option<MemberInfo>>>,
}

impl Detours {
    pub fn new(credentials: Credentials, roster: Arc<Roster>) -> Detours {
        Detours { credentials, roster, doubted: Mutex::default() }
    }

    /// It is `None` unless the node is reached by a detour.
    pub async fn dial(
        &self,
        address: &str,
        id: NodeId,
        patience: Duration,
    ) -> Option<io::Result<Box<dyn PeerSocket>>> {
        let third = self.doubted.lock().get(&id)?.clone()?;
        let failed =
            |_| Error::other(format!("the link is broken, and so is the way through {}", third.address));
        Some(self.dial_through(&third, address, id, patience).await.map_err(failed))
    }

    /// Call it when a connection has failed. It keeps a detour for as long as the node announces itself and cannot be
    /// dialled, and calls `changed` whenever the way to the node has.
    pub async fn mend(&self, id: NodeId, changed: impl Fn()) {
        match self.doubted.lock().entry(id) {
            std::collections::hash_map::Entry::Occupied(_) => return,
            vacant => _ = vacant.or_default(),
        }
        let mut current = None;
        while let Some((to, false)) = self.roster.member(id)
            && self.credentials.dial(&to.address, id, URGENT_PATIENCE).await.is_err()
        {
            let found = match self.first_to_reach(&to, current.as_slice()).await {
                None => self.first_to_reach(&to, &self.candidates(id)).await,
                same => same,
            };
            if found != current {
                if let Some(third) = &found {
                    tracing::warn!(to = to.address, through = third.address, "going round a broken link");
                }
                self.doubted.lock().insert(id, found.clone());
                current = found;
                changed();
            }
            sleep(RETRY).await;
        }
        self.doubted.lock().remove(&id);
        if current.is_some() {
            changed();
        }
    }

    /// The addresses of the nodes that are reached by a detour.
    pub fn in_use(&self) -> Vec<String> {
        let ids =
            Vec::from_iter(self.doubted.lock().iter().filter(|(_, third)| third.is_some()).map(|it| *it.0));
        ids.into_iter().filter_map(|id| Some(self.roster.member(id)?.0.address.clone())).collect()
    }

    fn candidates(&self, to: NodeId) -> Vec<MemberInfo> {
        let mut others = self.roster.awake();
        others.retain(|member| member.id != to && member.id != self.credentials.id);
        others.shuffle(&mut rand::rng());
        let doubted = self.doubted.lock();
        others.sort_by_key(|member| doubted.contains_key(&member.id));
        others.truncate(CANDIDATES);
        others
    }

    async fn first_to_reach(&self, to: &MemberInfo, thirds: &[MemberInfo]) -> Option<MemberInfo> {
        let attempt = |third: MemberInfo| async move {
            self.dial_through(&third, &to.address, to.id, URGENT_PATIENCE).await.ok().map(|_| third)
        };
        let mut attempts = FuturesUnordered::from_iter(thirds.iter().cloned().map(attempt));
        loop {
            if let Some(third) = attempts.next().await? {
                return Some(third);
            }
        }
    }

    async fn dial_through(
        &self,
        third: &MemberInfo,
        address: &str,
        id: NodeId,
        patience: Duration,
    ) -> io::Result<Box<dyn PeerSocket>> {
        let socket = self.credentials.dial(&third.address, third.id, patience).await?;
        let open = async {
            let mut builder = Builder::new(TokioExecutor::new());
            builder.initial_stream_window_size(CALL_WINDOW_BYTES);
            let (mut sender, running) = builder.handshake(TokioIo::new(socket)).await?;
            tokio::spawn(running);
            let request = Request::connect(format!("{:016x}:0", id.0)).body(Empty::<Bytes>::new());
            upgrade::on(sender.send_request(request.expect("hex digits are a host name")).await?).await
        };
        let tunnel = within(patience, async { open.await.map_err(Error::other) }).await?;
        Ok(self.credentials.introduce(TokioIo::new(tunnel), address, id, patience).await?.0)
    }
}

/// The third node's part, for a `CONNECT` from a peer. That names a node by its id, so a tunnel leads only to a member.
pub(super) async fn carry(request: Request<Incoming>, roster: Arc<Roster>) -> Option<()> {
    let (to, _) = roster.member(NodeId(u64::from_str_radix(request.uri().host()?, 16).ok()?))?;
    let mut caller = TokioIo::new(upgrade::on(request).await.ok()?);
    let mut callee = connect(&to.address, URGENT_PATIENCE).await.ok()?;
    copy_bidirectional_with_sizes(&mut caller, &mut callee, COPY_BYTES, COPY_BYTES).await.ok().map(drop)
}
