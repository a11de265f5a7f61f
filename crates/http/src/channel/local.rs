//! Channels with no connection, for a client in the same process. The simulation's clients use them.

use std::future::poll_fn;
use std::net::Ipv4Addr;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

use super::reception::{Incoming, Reception};
use crate::access::gate::Gate;
use crate::access::rules::Access;
use crate::config::Config;
use crate::link::orders::Encoding;
use crate::transport::callers::Callers;
use crate::transport::outlet::{Framing, OUTLET, Outlet};
use crate::upstream::Upstream;

type Writes = BoxStream<'static, Bytes>;

/// One node's side of such channels.
pub struct LocalChannels {
    gate: Arc<Gate>,
    upstream: Upstream,
    callers: Arc<Callers>,
}

/// The client's side of one. Each frame is the text that a WebSocket's message would have.
pub struct LocalChannel {
    pub to_node: mpsc::UnboundedSender<String>,
    /// The channel runs only while this is polled.
    pub from_node: BoxStream<'static, String>,
}

impl LocalChannels {
    pub fn new(upstream: Upstream, config: Config, access: Access) -> LocalChannels {
        let callers = Callers::new(&config);
        LocalChannels { gate: Gate::new(config, access), upstream, callers }
    }

    /// Returns `None` where a handshake would get a 503.
    pub fn open(&self) -> Option<LocalChannel> {
        self.open_through(|writes| writes)
    }

    /// The same for a channel that runs in a task, and lends the link its connection as it would a socket.
    pub fn open_with_outlet(&self) -> Option<LocalChannel> {
        self.open_through(through_outlet)
    }

    fn open_through(&self, connection: fn(Writes) -> Writes) -> Option<LocalChannel> {
        let (caller, _) = self.callers.add(Ipv4Addr::LOCALHOST.into());
        let (node, heartbeat) = ((&self.gate, &self.upstream), self.gate.config.channel_heartbeat);
        let reception = Reception::new(node, caller, heartbeat, (Encoding::Events, false)).ok()?;
        let (to_node, frames) = mpsc::unbounded::<String>();
        let writes = reception.run(Some(frames.map(|text| Ok(Incoming::Frame(text.into())))));
        let mut unread = Vec::new();
        let from_node = connection(writes).flat_map(move |bytes| {
            unread.extend_from_slice(&bytes);
            let whole = if unread.ends_with(b"\n\n") { std::mem::take(&mut unread) } else { Vec::new() };
            let events = String::from_utf8(whole).expect("a frame is JSON");
            stream::iter(Vec::from_iter(
                events.lines().filter_map(|it| Some(it.strip_prefix("data: ")?.to_owned())),
            ))
        });
        Some(LocalChannel { to_node, from_node: from_node.boxed() })
    }
}

fn through_outlet(mut writes: Writes) -> Writes {
    const BYTES: usize = 64 << 10;
    let (near, far) = duplex(BYTES);
    let mut socket = Outlet::new(near);
    let outlet = socket.lend(Framing::None);
    tokio::spawn(async move {
        while let Some(bytes) =
            poll_fn(|context| OUTLET.sync_scope(outlet.clone(), || writes.poll_next_unpin(context))).await
        {
            socket.write_all(&bytes).await?;
            socket.flush().await?;
        }
        socket.shutdown().await
    });
    let read = |mut far: tokio::io::DuplexStream| async {
        let mut bytes = Vec::with_capacity(BYTES);
        (far.read_buf(&mut bytes).await.ok()? > 0).then(|| (bytes.into(), far))
    };
    stream::unfold(far, read).boxed()
}
