//! One process's connection to NATS.

use std::error::Error;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_nats::connection::State;
use async_nats::{
    Client, ClientError, ConnectErrorKind, ConnectOptions, Event, ReconnectToServer, Server, ServerAddr,
};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use serde_json::Value;
use sv_log::BatchLog;
use sv_ports::Register;
use tokio::time::timeout;

use crate::network::NatsNetwork;
use crate::stream::StreamRecords;

/// The third unanswered ping in a row moves the client to another server.
const PING_INTERVAL: Duration = Duration::from_millis(400);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The size of the member list's stream, which keeps older versions too. One version may take a 32nd of it, which
/// is enough for about 1,000 store nodes.
const MEMBER_LIST_BYTES: u64 = 4 << 20;

/// This type has no `Debug`, since the URLs may hold secrets.
#[derive(Clone)]
pub struct Options {
    /// The servers, separated by commas. A URL may carry `user:password@` or `token@`, and `tls://` demands TLS.
    pub urls: String,
    /// The prefix of every subject and stream name, so that installations can share servers.
    pub prefix: String,
    /// A `.creds` file.
    pub credentials: Option<PathBuf>,
    /// The certificate authorities to trust, if not the system's.
    pub root_certificates: Option<PathBuf>,
    /// A certificate and its key, for servers that ask for one.
    pub client_certificate: Option<(PathBuf, PathBuf)>,
    /// If no server is up yet, keep trying in the background instead of failing.
    pub patient: bool,
}

impl Options {
    pub fn new(urls: impl Into<String>) -> Options {
        Options {
            urls: urls.into(),
            prefix: "sharedview".into(),
            credentials: None,
            root_certificates: None,
            client_certificate: None,
            patient: true,
        }
    }

    async fn for_client(
        &self,
        servers: &[ServerAddr],
        turn: Arc<AtomicUsize>,
        last_error: LastError,
    ) -> Result<ConnectOptions, ConnectError> {
        // Take the servers in turn, so that one that has stopped answering is not tried again first.
        let next_server = move |servers: Vec<Server>, _| {
            let index = turn.fetch_add(1, Ordering::Relaxed).checked_rem(servers.len());
            std::future::ready(
                index.map(|index| ReconnectToServer { addr: servers[index].addr.clone(), delay: None }),
            )
        };
        let mut options = ConnectOptions::new()
            .name(&self.prefix)
            .ping_interval(PING_INTERVAL)
            .connection_timeout(CONNECT_TIMEOUT)
            .reconnect_to_server_callback(next_server)
            .reconnect_delay_callback(|attempts| Duration::from_millis(10) * attempts.min(25) as u32)
            .client_capacity(256)
            .subscription_capacity(1024)
            .event_callback(move |event| {
                report(&event, &last_error);
                std::future::ready(())
            });
        let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        options = match servers.iter().find_map(|server| Some((server.username()?, server.password()))) {
            Some((user, Some(password))) => options.user_and_password(decode(user), decode(password)),
            Some((token, None)) => options.token(decode(token)),
            None => options,
        };
        if let Some(path) = &self.credentials {
            let unreadable = |error| ConnectError(format!("cannot read {}: {error}", path.display()));
            let text = std::fs::read_to_string(path).map_err(unreadable)?;
            // The parser allows nothing but a line end beside a marker.
            let text = String::from_iter(text.lines().flat_map(|line| [line.trim(), "\n"]));
            options = options.credentials(&text).map_err(unreadable)?;
        }
        if let Some(path) = &self.root_certificates {
            options = options.add_root_certificates(path.clone()).require_tls(true);
        }
        if let Some((certificate, key)) = self.client_certificate.clone() {
            options = options.add_client_certificate(certificate, key).require_tls(true);
        }
        Ok(options)
    }
}

/// Removes the credentials from an address, because the NATS client logs the addresses that it is given.
fn without_secrets(server: &ServerAddr) -> Option<ServerAddr> {
    let mut url = server.clone().into_inner();
    url.set_password(None).and(url.set_username("")).ok()?;
    ServerAddr::from_url(url).ok()
}

/// Whether waiting may cure the error. The client reports a rejected certificate as an I/O error, and that will not
/// pass.
fn is_transient(error: &async_nats::ConnectError) -> bool {
    let cause = error.source().and_then(|cause| cause.downcast_ref::<io::Error>());
    matches!(error.kind(), ConnectErrorKind::Io | ConnectErrorKind::Dns | ConnectErrorKind::TimedOut)
        && cause.is_none_or(|cause| cause.kind() != io::ErrorKind::InvalidData)
}

/// Why the client last failed to connect. It is cleared when it succeeds.
type LastError = Arc<Mutex<Option<String>>>;

fn report(event: &Event, last_error: &LastError) {
    match event {
        Event::Connected => {
            *last_error.lock() = None;
            tracing::info!("connected to NATS");
        }
        Event::Disconnected => {
            metrics::counter!("sharedview_nats_disconnections_total").increment(1);
            tracing::warn!("lost the connection to NATS");
        }
        // The client tries several times a second, so health reports this and the log does not.
        Event::ClientError(ClientError::Other(error)) => *last_error.lock() = Some(error.clone()),
        Event::ServerError(_) | Event::SlowConsumer(_) => tracing::warn!(%event, "trouble with NATS"),
        _ => tracing::debug!(%event, "NATS"),
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConnectError(String);

#[derive(Clone)]
pub struct Nats {
    client: Client,
    options: Arc<Options>,
    /// The servers that were named, with their credentials.
    servers: Arc<[ServerAddr]>,
    /// Which of the known servers the client tries next.
    turn: Arc<AtomicUsize>,
    last_error: LastError,
}

impl Nats {
    pub async fn connect(options: Options) -> Result<Nats, ConnectError> {
        let allowed = |character: char| character.is_ascii_alphanumeric() || "-_".contains(character);
        if options.prefix.is_empty() || !options.prefix.chars().all(allowed) {
            return Err(ConnectError("the NATS prefix must be letters, digits, '-' and '_'".into()));
        }
        let servers: Result<Vec<ServerAddr>, _> =
            options.urls.split(',').map(|url| url.trim().parse()).collect();
        // The parser's own message could quote a password.
        let malformed = |_| ConnectError("NATS URLs look like nats://host:4222, with commas between".into());
        let servers = servers.map_err(malformed)?;
        let addresses: Vec<_> = servers.iter().filter_map(without_secrets).collect();
        let last_error = LastError::default();
        let turn = Arc::new(AtomicUsize::new(rand::random::<u16>().into()));
        let for_client = || options.for_client(&servers, turn.clone(), last_error.clone());
        // Each attempt tries only one server.
        let mut connected = for_client().await?.connect(&addresses).await;
        for _ in 1..addresses.len() {
            if connected.as_ref().is_err_and(is_transient) && !options.patient {
                connected = for_client().await?.connect(&addresses).await;
            }
        }
        if let Err(error) = &connected
            && is_transient(error)
            && options.patient
        {
            tracing::warn!(%error, "cannot reach NATS yet");
            connected = for_client().await?.retry_on_initial_connect().connect(&addresses).await;
        }
        let client = connected.map_err(|error| ConnectError(format!("cannot connect to NATS: {error}")))?;
        Ok(Nats { client, options: options.into(), servers: servers.into(), turn, last_error })
    }

    /// Why the client cannot connect at the moment, such as a password or a certificate that is no longer accepted.
    pub fn connection_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    /// Whether the server that leads the saved log answers. It is `None` if even the client's own server does not, or if
    /// there is no other.
    pub async fn reaches_log(&self) -> Option<bool> {
        if self.client.connection_state() != State::Connected || self.client.server_info().cluster.is_none() {
            return None;
        }
        let echo = async {
            let inbox = self.client.new_inbox();
            let mut echoes = self.client.subscribe(inbox.clone()).await.ok()?;
            self.client.publish(inbox, Bytes::new()).await.ok()?;
            echoes.next().await
        };
        let ask =
            self.client.request(format!("$JS.API.STREAM.INFO.{}_log", self.options.prefix), Bytes::new());
        let info = timeout(PROBE_TIMEOUT, ask).await;
        let info = info.ok().and_then(|reply| serde_json::from_slice::<Value>(&reply.ok()?.payload).ok());
        // A replica that has lost its leader answers too, but names none.
        let is_led = info.is_some_and(|info| info["cluster"]["leader"].is_string());
        (is_led || matches!(timeout(PROBE_TIMEOUT / 4, echo).await, Ok(Some(_)))).then_some(is_led)
    }

    /// Moves the client to the next server that reaches the saved log, if there is one. It tries them on connections of
    /// their own, since the node would hear nothing while it waited for one that is gone.
    pub async fn change_server(&self) {
        let pool = self.client.server_pool().await.unwrap_or_default();
        let first = self.turn.load(Ordering::Relaxed);
        let trials = (first..first + pool.len()).map(|turn| {
            let server = &pool[turn % pool.len()].addr;
            async move { self.is_alternative(server).await?.then_some(turn) }
        });
        let found = FuturesOrdered::from_iter(trials).filter_map(std::future::ready).next().await;
        if let Some(turn) = found {
            self.turn.store(turn, Ordering::Relaxed);
            _ = self.client.force_reconnect().await;
        }
    }

    /// Whether that is another server than the client's, and reaches the saved log. It is `None` if it does not answer.
    async fn is_alternative(&self, server: &ServerAddr) -> Option<bool> {
        let options =
            self.options.for_client(&self.servers, Arc::default(), LastError::default()).await.ok()?;
        let quiet = options.event_callback(|_| std::future::ready(())).max_reconnects(1);
        let client = timeout(CONNECT_TIMEOUT, quiet.connect(server.clone())).await.ok()?.ok()?;
        let is_other = client.server_info().server_id != self.client.server_info().server_id;
        Some(is_other && Nats { client, ..self.clone() }.reaches_log().await?)
    }

    pub fn client(&self) -> Client {
        self.client.clone()
    }

    /// The log uses the subjects under `<prefix>.log`.
    pub fn prefix(&self) -> &str {
        &self.options.prefix
    }

    pub fn member_list(&self) -> Arc<dyn Register> {
        Arc::new(StreamRecords::new(self.client(), &self.options.prefix, "census", MEMBER_LIST_BYTES))
    }

    /// Opens the log. Call this once and share the result, since each call makes its own subscription.
    pub fn log(&self, config: sv_log::Config) -> Arc<BatchLog> {
        self.open_log(Some(Arc::new(NatsNetwork::new(self.client(), &self.options.prefix))), config)
    }

    /// The same for a process that does not follow the log, and so need not be sent its broadcasts.
    pub fn saved_log(&self, config: sv_log::Config) -> Arc<BatchLog> {
        self.open_log(None, config)
    }

    fn open_log(&self, network: Option<Arc<dyn sv_log::Network>>, config: sv_log::Config) -> Arc<BatchLog> {
        let records = StreamRecords::new(self.client(), &self.options.prefix, "log", config.max_bytes);
        BatchLog::new(Arc::new(records), network, config)
    }
}

/// The largest message that we send. It is half the server's limit, because JetStream's own replies carry a message
/// in base64.
pub(crate) fn max_message_bytes(client: &Client) -> usize {
    client.max_payload().min(1 << 20) / 2
}
