//! Channels with no connection, for a client in the same process. The simulation's clients use them.

use std::net::Ipv4Addr;
use std::sync::Arc;

use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{StreamExt, future, stream};
use sv_serve::Serve;

use super::session::{Incoming, Session};
use crate::access::gate::Gate;
use crate::access::rules::Access;
use crate::admission::Admission;
use crate::config::Config;
use crate::transport::callers::Callers;

/// One node's side of such channels.
pub struct LocalChannels {
    admission: Arc<Admission>,
    callers: Arc<Callers>,
}

/// The client's side of one. Each frame is the text that a WebSocket's message would have.
pub struct LocalChannel {
    pub to_node: mpsc::UnboundedSender<String>,
    /// The session runs only while this is polled.
    pub from_node: BoxStream<'static, String>,
}

impl LocalChannels {
    pub fn new(serve: Serve, config: Config, access: Access) -> LocalChannels {
        let callers = Callers::new(config.max_connections, config.anonymous_bytes);
        let gate = Arc::new(Gate { config, access });
        LocalChannels { admission: Arc::new(Admission::new(gate, serve)), callers }
    }

    /// Returns `None` where a handshake would get a 503.
    pub fn open(&self) -> Option<LocalChannel> {
        let (caller, _) = self.callers.add(Ipv4Addr::LOCALHOST.into());
        let heartbeat = self.admission.gate.config.channel_heartbeat;
        let session = Box::new(Session::new(self.admission.clone(), caller, heartbeat).ok()?);
        let (to_node, frames) = mpsc::unbounded::<String>();
        let writes = session.run(Some(frames.map(|text| Ok(Incoming::Frame(text.into())))));
        let mut text = Vec::new();
        let from_node = writes.flat_map(stream::iter).filter_map(move |frame| {
            frame.with_text(|parts| text.extend(parts.concat()));
            let whole = frame.edges().1.then(|| std::mem::take(&mut text));
            future::ready(whole.map(|text| String::from_utf8(text).expect("a frame is JSON")))
        });
        Some(LocalChannel { to_node, from_node: from_node.boxed() })
    }
}
