//! The saved log, and the member list, each as a JetStream stream of one subject.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use async_nats::Client;
use async_nats::jetstream::context::{CreateStreamErrorKind, PublishErrorKind};
use async_nats::jetstream::message::{PublishMessage, StreamMessage};
use async_nats::jetstream::stream::{
    Config, DirectGetErrorKind, DiscardPolicy, RawMessageErrorKind, RetentionPolicy, Stream,
};
use async_nats::jetstream::{self, Context, ErrorCode};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sv_log::{Freshness, Records, Stored};
use sv_ports::{Conflict, LogError, Outage, Register};
use tokio::time::{Instant, sleep, timeout};

use crate::connection::max_message_bytes;
use crate::node_list::LogReplica;
use crate::replicas::{self, ReplicaWatch};

/// JetStream never answers a request that is sent while it elects a leader, so every request needs a timeout.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const CREATION_TIMEOUT: Duration = Duration::from_secs(10);
const RECONCILE_INTERVAL: Duration = Duration::from_secs(10);
/// A leader that steps down answers before its successor has taken over.
const HANDOVER_TIME: Duration = Duration::from_millis(500);
const REPLICAS: usize = 3;

pub struct StreamRecords {
    client: Client,
    context: Context,
    config: Config,
    subject: String,
    next_reconcile: Mutex<Instant>,
    replicas: Arc<Mutex<ReplicaWatch>>,
}

fn unavailable(error: impl Display) -> LogError {
    Outage::Log(format!("JetStream: {error}")).into()
}

async fn within<T>(limit: Duration, call: impl Future<Output = Result<T, LogError>>) -> Result<T, LogError> {
    let silent = |_| unavailable("no answer; check that most NATS servers are up, with JetStream enabled");
    timeout(limit, call).await.map_err(silent)?
}

/// Applies the stream settings that the log depends on. With other values, appends would fail for ever, or records
/// would be dropped at once. The other settings, such as
/// placement and compression, are the operator's to choose.
fn with_needed_settings(config: Config, ours: &Config) -> Config {
    Config {
        subjects: ours.subjects.clone(),
        retention: RetentionPolicy::Limits,
        discard: DiscardPolicy::Old,
        discard_new_per_subject: false,
        max_message_size: -1,
        no_ack: false,
        allow_direct: true,
        ..config
    }
}

impl StreamRecords {
    pub fn new(client: Client, prefix: &str, name: &str, max_bytes: u64) -> StreamRecords {
        let subject = format!("{prefix}.{name}.record");
        // The stream has no age limit. The writer trims it by age instead, so that its last records survive a long
        // stop.
        let config = Config {
            name: format!("{prefix}_{name}"),
            subjects: vec![subject.clone()],
            max_bytes: max_bytes.try_into().unwrap_or(i64::MAX),
            num_replicas: REPLICAS,
            allow_direct: true,
            ..Config::default()
        };
        let mut context = jetstream::new(client.clone());
        context.set_timeout(CREATION_TIMEOUT);
        let next_reconcile = Mutex::new(Instant::now());
        StreamRecords { client, context, config, subject, next_reconcile, replicas: Arc::default() }
    }

    /// Makes it a stream of the last value under each key, for use with [`StreamRecords::put`].
    pub fn keyed(self, max_age: Duration) -> StreamRecords {
        let subject = format!("{}.*", self.subject);
        let config =
            Config { subjects: vec![subject.clone()], max_messages_per_subject: 1, max_age, ..self.config };
        StreamRecords { subject, config, ..self }
    }

    pub async fn put(&self, key: &str, value: Bytes) -> Result<(), LogError> {
        let publish = async || {
            let sent = self.context.publish(self.subject.replace('*', key), value.clone()).await;
            sent.map_err(unavailable)?.await.map(drop).map_err(unavailable)
        };
        if within(REQUEST_TIMEOUT, publish()).await.is_err() {
            within(CREATION_TIMEOUT, self.create()).await?;
            within(REQUEST_TIMEOUT, publish()).await?;
        }
        self.reconcile_config();
        Ok(())
    }

    /// The leader is last.
    pub async fn replicas(&self) -> Result<Vec<LogReplica>, LogError> {
        let stream = async { self.context.get_stream(&self.config.name).await.map_err(unavailable) };
        let cluster = within(REQUEST_TIMEOUT, stream).await?.cached_info().cluster.clone();
        let Some(cluster) = cluster.filter(|cluster| cluster.name.is_some()) else {
            return Ok(vec![LogReplica {
                server: self.client.server_info().server_name,
                is_reachable: true,
            }]);
        };
        let server = cluster.leader.ok_or_else(|| unavailable("the stream has no leader"))?;
        let followers = cluster.replicas.into_iter();
        let followers =
            followers.map(|it| LogReplica { is_reachable: replicas::is_heard(&it), server: it.name });
        Ok(followers.chain([LogReplica { server, is_reachable: true }]).collect())
    }

    /// Creates the stream unless it exists, with as many replicas as the servers can give now.
    async fn create(&self) -> Result<(), LogError> {
        let mut refusal = String::new();
        for num_replicas in (1..=REPLICAS).rev() {
            let created = self.context.create_stream(Config { num_replicas, ..self.config.clone() }).await;
            let Err(error) = created else { return Ok(()) };
            match error.kind() {
                CreateStreamErrorKind::JetStream(error) => match error.error_code() {
                    ErrorCode::STREAM_NAME_EXIST => return Ok(()),
                    ErrorCode::CLUSTER_NOT_AVAILABLE => return Err(unavailable(error)),
                    _ => refusal = error.to_string(),
                },
                _ => return Err(unavailable(error)),
            }
        }
        let Config { name, max_bytes, .. } = &self.config;
        let problem =
            format!("JetStream cannot create the stream {name}, which reserves {max_bytes} bytes: {refusal}");
        Err(Outage::Misconfigured(problem).into())
    }

    /// At most once an interval, updates the stream in the background. It gets the replicas that it could not have
    /// at first, the configured size, and the settings
    /// that the log needs, in case someone else made it or has edited it. A replica that is stuck is made anew.
    fn reconcile_config(&self) {
        let mut next_reconcile = self.next_reconcile.lock();
        if Instant::now() < *next_reconcile {
            return;
        }
        *next_reconcile = Instant::now() + RECONCILE_INTERVAL;
        let (context, wanted) = (self.context.clone(), self.config.clone());
        let replicas = if self.client.server_info().cluster.is_some() { REPLICAS } else { 1 };
        let (client, watch) = (self.client.clone(), self.replicas.clone());
        tokio::spawn(async move {
            let Ok(stream) = context.get_stream(&wanted.name).await else { return };
            let info = stream.cached_info();
            let (mut actual, stuck) = (info.config.clone(), watch.lock().stuck_replica(info, Instant::now()));
            if let Some(server) = stuck {
                let stream = wanted.name.as_str();
                match replicas::drop_replica(&client, actual.clone(), &server).await {
                    Ok(()) => return tracing::warn!(stream, server, "a replica is stuck: making it anew"),
                    Err(error) => tracing::warn!(%error, stream, server, "cannot make a stuck replica anew"),
                }
            }
            let replicas = if watch.lock().awaits_shrinking(info) { 1 } else { replicas };
            // These are separate updates, so that one which the servers refuse does not hold up the others.
            let changes: [(&str, &(dyn Fn(Config) -> Config + Sync)); 3] = [
                ("the settings that the log needs", &|config| with_needed_settings(config, &wanted)),
                ("its size", &|config| Config { max_bytes: wanted.max_bytes, ..config }),
                ("its replicas", &|config| Config {
                    num_replicas: config.num_replicas.max(replicas),
                    ..config
                }),
            ];
            for (what, change) in changes {
                let changed = change(actual.clone());
                if changed != actual {
                    match context.update_stream(&changed).await {
                        Ok(_) => {
                            tracing::info!(stream = wanted.name, "gave the stream {what}");
                            actual = changed;
                        }
                        Err(error) => {
                            tracing::warn!(%error, stream = wanted.name, "cannot give the stream {what}")
                        }
                    }
                }
            }
        });
    }

    async fn stream(&self) -> Result<Stream<()>, LogError> {
        self.context.get_stream_no_info(&self.config.name).await.map_err(unavailable)
    }

    /// Reads the first record at or after a sequence number, or with `None` the last record.
    async fn get(&self, from: Option<u64>, freshness: Freshness) -> Result<Option<Stored>, LogError> {
        let (stream, subject) = (self.stream().await?, self.subject.as_str());
        let stored =
            |message: StreamMessage| Some(Stored { sequence: message.sequence, bytes: message.payload });
        if freshness == Freshness::Any {
            let got = match from {
                Some(sequence) => stream.direct_get_next_for_subject(subject, Some(sequence)).await,
                None => stream.direct_get_last_for_subject(subject).await,
            };
            return got.map(stored).or_else(|error| match error.kind() {
                DirectGetErrorKind::NotFound => Ok(None),
                _ => Err(unavailable(error)),
            });
        }
        let got = match from {
            Some(sequence) => stream.get_first_raw_message_by_subject(subject, sequence).await,
            None => stream.get_last_raw_message_by_subject(subject).await,
        };
        got.map(stored).or_else(|error| match error.kind() {
            RawMessageErrorKind::NoMessageFound => Ok(None),
            RawMessageErrorKind::JetStream(error) if error.error_code() == ErrorCode::STREAM_NOT_FOUND => {
                Ok(None)
            }
            _ => Err(unavailable(error)),
        })
    }
}

#[async_trait]
impl Records for StreamRecords {
    fn max_record_bytes(&self) -> usize {
        max_message_bytes(&self.client).min(self.config.max_bytes as usize / 32)
    }

    async fn append(&self, after: u64, record: Bytes) -> Result<u64, LogError> {
        if after == 0 {
            within(CREATION_TIMEOUT, self.create()).await?;
            // The other servers take a moment to learn the route to a new stream.
            sleep(Duration::from_millis(100)).await;
        }
        self.reconcile_config();
        let message = PublishMessage::build().payload(record).expected_last_subject_sequence(after);
        let append = async {
            let sent = self.context.send_publish(self.subject.clone(), message).await.map_err(unavailable)?;
            sent.await.map_err(|error| match error.kind() {
                PublishErrorKind::WrongLastSequence => LogError::Superseded(Conflict::LostRace),
                _ => unavailable(error),
            })
        };
        Ok(within(REQUEST_TIMEOUT, append).await?.sequence)
    }

    async fn last(&self, freshness: Freshness) -> Result<Option<Stored>, LogError> {
        within(REQUEST_TIMEOUT, self.get(None, freshness)).await
    }

    async fn first_from(&self, sequence: u64, freshness: Freshness) -> Result<Option<Stored>, LogError> {
        within(REQUEST_TIMEOUT, self.get(Some(sequence), freshness)).await
    }

    async fn trim(&self, sequence: u64) -> Result<(), LogError> {
        // To JetStream, a purge up to zero is a purge of everything.
        let purge =
            async { self.stream().await?.purge().sequence(sequence.max(1)).await.map_err(unavailable) };
        within(REQUEST_TIMEOUT, purge).await.map(drop)
    }

    async fn replaceable_leader(&self) -> Result<Option<String>, LogError> {
        let mut replicas = self.replicas().await?;
        let leader = replicas.pop().map(|leader| leader.server);
        Ok(leader.filter(|_| replicas.iter().any(|follower| follower.is_reachable)))
    }

    async fn replace_leader(&self) -> Result<(), LogError> {
        let subject = format!("$JS.API.STREAM.LEADER.STEPDOWN.{}", self.config.name);
        let step_down = async { self.client.request(subject, Bytes::new()).await.map_err(unavailable) };
        within(REQUEST_TIMEOUT, step_down).await?;
        sleep(HANDOVER_TIME).await;
        Ok(())
    }
}

/// A register's value is the stream's last record, and its revision is that record's sequence number.
#[async_trait]
impl Register for StreamRecords {
    async fn read(&self) -> Result<(u64, Bytes), LogError> {
        let last = self.last(Freshness::Latest).await?;
        // A register is written too rarely for its writes alone to keep the stream's settings right.
        self.reconcile_config();
        Ok(last.map(|last| (last.sequence, last.bytes)).unwrap_or_default())
    }

    async fn swap(&self, revision: u64, value: Bytes) -> Result<(), LogError> {
        self.append(revision, value).await.map(drop)
    }
}
