//! Finds the primary among the hosts of the database URL.
//!
//! One host is simply taken to be the primary. Of several, each is asked five times a second what it is. An old
//! primary may go on accepting writes, so the primary is the one on the latest timeline, and not the first to answer.
//! If that one cannot be reached, its standbys may still show that the others have been replaced.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use sv_ports::{Kinship, Outage, SourceServer, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use crate::client::{Address, Connection, answered};
use crate::error::{Error, Result};
use crate::promotion::{REPLICATION, Replication};
use crate::source::{first_row, number};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// A host's name can move while the machine that had it keeps its connections. Only a new connection shows that, so one
/// is made this often.
pub const ADDRESS_INTERVAL: Duration = Duration::from_secs(5);
/// At first, every host has this long to answer before one is chosen without it.
const FIRST_ANSWER: Duration = Duration::from_secs(1);
/// While no host is a primary, a caller waits this long for a promotion. Otherwise it would be in the pause between
/// its attempts when that happens.
const PROMOTION_WAIT: Duration = Duration::from_secs(2);
/// How many servers are remembered.
const MAX_SIGHTINGS: usize = 64;

pub const START_TIME: &str = "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8";
/// The name of a WAL file begins with its timeline.
const TIMELINE: &str = "CASE WHEN NOT pg_is_in_recovery() \
    THEN ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8 END";

/// The server that a session follows. All the session's connections are to it.
#[derive(Clone)]
pub struct Primary {
    pub address: Arc<Address>,
    pub server: SourceServer,
    /// As in [`History`].
    pub system: u64,
}

impl Primary {
    pub async fn connect(&self) -> Result<Connection> {
        let mut connection = Connection::open(&self.address).await?;
        self.verify(&mut connection).await.map(|()| connection)
    }

    /// A failover can make the address lead to another server, while the old one still streams.
    pub async fn verify(&self, connection: &mut Connection) -> Result<()> {
        let [started_at] = answered(first_row(connection, START_TIME)).await?;
        if self.server.started_at == number::<i64>(&started_at)? { Ok(()) } else { Err(Error::WrongServer) }
    }
}

/// A host, and what it last said.
#[derive(Clone)]
pub struct Host {
    pub address: Arc<Address>,
    /// It is `None` until the first attempt to ask has ended.
    pub answer: Option<Result<Answer, Outage>>,
    /// It is asked for only [while it may matter](is_history_wanted).
    history: Option<History>,
}

/// The WAL that a server writes or replays.
#[derive(Clone, Copy)]
struct History {
    /// The system identifier. A major upgrade or a restore from a dump gives a new one, whose timelines begin again at 1.
    system: u64,
    timeline: u32,
}

#[derive(Clone, Deserialize)]
pub struct Answer {
    /// A standby has none.
    timeline: Option<u32>,
    started_at: i64,
    pub replication: Replication,
}

impl Host {
    fn timeline(&self) -> Option<u32> {
        self.answer.as_ref()?.as_ref().ok()?.timeline
    }

    fn is_standby(&self) -> bool {
        matches!(&self.answer, Some(Ok(answer)) if answer.timeline.is_none())
    }

    /// Its history, if it is a standby that replays a later timeline than this.
    fn history_after(&self, timeline: u32) -> Option<History> {
        self.history.filter(|it| self.is_standby() && it.timeline > timeline)
    }

    pub fn is_unreachable(&self) -> bool {
        matches!(self.answer, Some(Err(_)))
    }

    /// Two addresses may lead to one server.
    fn is_same_server(&self, other: &Host) -> bool {
        matches!((&self.answer, &other.answer), (Some(Ok(one)), Some(Ok(other))) if one.started_at == other.started_at)
    }

    pub fn failure(&self) -> Option<Outage> {
        match &self.answer {
            None => Some(Error::Timeout.into_outage()),
            Some(answer) => answer.as_ref().err().cloned(),
        }
    }
}

/// The start times of the servers that have answered, with their addresses. The latest to answer is last.
#[derive(Clone, Default)]
struct Sightings(Arc<Mutex<VecDeque<Sighting>>>);

type Sighting = (i64, Arc<Address>);

impl Sightings {
    fn note(&self, started_at: i64, address: &Arc<Address>) {
        let mut sightings = self.0.lock();
        sightings.retain(|(known, at)| *known != started_at || !Arc::ptr_eq(at, address));
        sightings.push_back((started_at, address.clone()));
        if sightings.len() > MAX_SIGHTINGS {
            sightings.pop_front();
        }
    }
}

pub struct Hosts {
    sightings: Sightings,
    hosts: watch::Sender<Vec<Host>>,
    question: String,
    /// When the polling began, and its tasks. It begins on first use.
    polling: OnceLock<(Instant, JoinSet<()>)>,
}

impl Hosts {
    /// `name` is the engine's, from which the name of its slot is made.
    pub fn new(addresses: Vec<Address>, name: &str) -> Hosts {
        let hosts = addresses.into_iter().map(|address| Host {
            address: Arc::new(address),
            answer: None,
            history: None,
        });
        let replication = REPLICATION.replace("@name@", name);
        Hosts {
            sightings: Sightings::default(),
            hosts: watch::Sender::new(hosts.collect()),
            question: format!(
                "SELECT json_build_object('timeline', {TIMELINE}, 'started_at', ({START_TIME}), 'replication', ({replication}))"
            ),
            polling: OnceLock::new(),
        }
    }

    pub fn are_several(&self) -> bool {
        self.hosts.borrow().len() > 1
    }

    /// See [`sv_ports::Source::addresses`].
    pub fn hashes(&self) -> Vec<u64> {
        let name = |host: &Host| format!("{}/{}", host.address, host.address.database);
        self.hosts.borrow().iter().map(|host| xxh3_64(name(host).as_bytes())).collect()
    }

    pub fn note_server(&self, started_at: i64, address: &Arc<Address>) {
        self.sightings.note(started_at, address);
    }

    /// How the server that is now at the address is related to another, by what this process has seen.
    pub fn kinship(&self, address: &Arc<Address>, other: SourceServer) -> Kinship {
        let sightings = self.sightings.0.lock();
        let places = sightings.iter().filter(|(started_at, _)| *started_at == other.started_at);
        match places.map(|(_, at)| Arc::ptr_eq(at, address)).max() {
            None => Kinship::Unknown,
            Some(true) => Kinship::SameAddress,
            Some(false) => Kinship::Replica,
        }
    }

    pub async fn primary(&self) -> Result<Arc<Address>> {
        if !self.are_several() {
            return Ok(self.hosts.borrow()[0].address.clone());
        }
        let (began, _) = self.polling.get_or_init(|| (Instant::now(), self.start_polling()));
        let have_answered = |hosts: &Vec<Host>| hosts.iter().all(|host| host.answer.is_some()).then_some(());
        _ = timeout_at(*began + FIRST_ANSWER, self.hosts.until(have_answered)).await;
        let no_promotion = async {
            sleep(PROMOTION_WAIT).await;
            self.hosts.until(have_answered).await;
        };
        tokio::select! {
            biased;
            primary = self.hosts.until(|hosts| latest(hosts)) => Ok(primary),
            () = no_promotion => Err(no_primary(&self.hosts.borrow())),
        }
    }

    /// The latest timeline that a host has reported being the primary of.
    pub fn timeline(&self) -> u32 {
        self.hosts.borrow().iter().filter_map(Host::timeline).max().unwrap_or_default()
    }

    /// Waits until some host should be followed in place of this primary, and returns it. That is the primary of a later
    /// timeline, or of the same one if it comes earlier in the URL.
    pub async fn promoted(&self, address: &Arc<Address>, timeline: u32) -> Arc<Address> {
        self.hosts.until(|hosts| successor(hosts, address, timeline)).await
    }

    /// Waits until a standby replays a later timeline than this primary's, and returns it. Its own may be out of reach.
    pub async fn overtaken(&self, primary: &Primary) -> Arc<Address> {
        let (system, timeline) = (Some(primary.system), primary.server.timeline);
        self.hosts.until(|hosts| witness(hosts, system, timeline).map(|host| host.address.clone())).await
    }

    /// The [promoted](Hosts::promoted) host, if there is one now.
    pub fn successor(&self, address: &Arc<Address>, timeline: u32) -> Option<Arc<Address>> {
        successor(&self.hosts.borrow(), address, timeline)
    }

    /// Asks each of the other hosts that is up what it is now, on a new connection.
    pub async fn ask_others_afresh(&self, address: &Arc<Address>) {
        let ask = |(index, host): (usize, Host)| async move {
            let answer = Connection::open(&host.address).await?.json(&self.question, &[]).await?;
            self.hosts.send_modify(|hosts| hosts[index].answer = Some(Ok(answer)));
            Ok::<_, Error>(())
        };
        let hosts = self.hosts.borrow().clone().into_iter().enumerate();
        let others =
            hosts.filter(|(_, host)| !Arc::ptr_eq(&host.address, address) && host.failure().is_none());
        join_all(others.map(ask)).await;
    }

    pub fn others(&self, address: &Arc<Address>) -> Vec<Host> {
        self.hosts.borrow().iter().filter(|host| !Arc::ptr_eq(&host.address, address)).cloned().collect()
    }

    fn start_polling(&self) -> JoinSet<()> {
        let count = self.hosts.borrow().len();
        let mut tasks = JoinSet::new();
        for index in 0..count {
            tasks.spawn(poll(self.hosts.clone(), self.sightings.clone(), index, self.question.clone()));
            tasks.spawn(poll_history(self.hosts.clone(), index));
        }
        tasks
    }
}

fn successor(hosts: &[Host], address: &Arc<Address>, timeline: u32) -> Option<Arc<Address>> {
    let own = hosts.iter().position(|host| Arc::ptr_eq(&host.address, address))?;
    let is_twin = |host: &Host| host.timeline() == Some(timeline) && !host.is_same_server(&hosts[own]);
    let later = hosts.iter().find(|host| host.timeline() > Some(timeline));
    later.or(hosts[..own].iter().find(|host| is_twin(host))).map(|host| host.address.clone())
}

/// A standby that shows a primary to have been replaced. One of any system counts until the primary's is known.
fn witness(hosts: &[Host], system: Option<u64>, timeline: u32) -> Option<&Host> {
    let is_of_system = |history: History| system.is_none_or(|it| it == history.system);
    hosts.iter().find(|host| host.history_after(timeline).is_some_and(is_of_system))
}

/// The primary on the latest timeline. If two standbys were promoted to the same one, it is the first in the URL.
fn latest(hosts: &[Host]) -> Option<Arc<Address>> {
    let primaries = hosts.iter().filter(|host| {
        let system = host.history.map(|it| it.system);
        host.timeline().is_some_and(|timeline| witness(hosts, system, timeline).is_none())
    });
    primaries.rev().max_by_key(|host| host.timeline()).map(|host| host.address.clone())
}

fn no_primary(hosts: &[Host]) -> Error {
    let state = |host: &Host| match host.failure() {
        Some(failure) => format!("{}: {failure}", host.address),
        None if host.is_standby() => format!("{} is a standby", host.address),
        None => format!("{} has been replaced, since a standby is on a later timeline", host.address),
    };
    let states: Vec<_> = hosts.iter().map(state).collect();
    let problem = format!("no host in the database URL is a primary ({})", states.join("; "));
    let needs_operator = hosts.iter().any(|host| matches!(host.failure(), Some(Outage::Misconfigured(_))));
    Error::Outage(if needs_operator { Outage::Misconfigured(problem) } else { Outage::Source(problem) })
}

async fn poll(hosts: watch::Sender<Vec<Host>>, sightings: Sightings, index: usize, question: String) {
    let (address, mut kept) = (hosts.borrow()[index].address.clone(), None);
    loop {
        let ask = async {
            let (mut connection, expiry) = match kept.take() {
                Some((connection, expiry)) if Instant::now() < expiry => (connection, expiry),
                old => {
                    // A standby that takes no new connection can still be promoted.
                    let opened = Connection::open(&address).await;
                    (
                        opened.or_else(|error| old.map(|(old, _)| old).ok_or(error))?,
                        Instant::now() + ADDRESS_INTERVAL,
                    )
                }
            };
            let answer = timeout(POLL_TIMEOUT, connection.json(&question, &[])).await;
            let answer: Answer = answer.map_err(|_| Error::Timeout)??;
            sightings.note(answer.started_at, &address);
            kept = Some((connection, expiry));
            Ok(answer)
        };
        let answer = ask.await.map_err(Error::into_outage);
        hosts.send_modify(|hosts| hosts[index].answer = Some(answer));
        sleep(POLL_INTERVAL).await;
    }
}

/// A standby's history matters while some host cannot be reached, and a primary's if a standby seems to be ahead of it.
fn is_history_wanted(hosts: &[Host], index: usize) -> bool {
    match hosts[index].timeline() {
        Some(timeline) => witness(hosts, None, timeline).is_some(),
        None => hosts[index].is_standby() && hosts.iter().any(Host::is_unreachable),
    }
}

/// Only a replication connection tells every role a server's history. It is asked apart, so that it delays no other answer.
async fn poll_history(hosts: watch::Sender<Vec<Host>>, index: usize) {
    let address = hosts.borrow()[index].address.clone();
    loop {
        hosts.until(|hosts| is_history_wanted(hosts, index).then_some(())).await;
        let ask = async {
            let mut connection = Connection::open_for_replication(&address).await?;
            let [system, timeline] = first_row(&mut connection, "IDENTIFY_SYSTEM").await?;
            Ok(History { system: number(&system)?, timeline: number(&timeline)? })
        };
        let history = answered(ask).await.ok();
        hosts.send_modify(|hosts| hosts[index].history = history.or(hosts[index].history));
        sleep(ADDRESS_INTERVAL).await;
        hosts.send_modify(|hosts| {
            hosts[index].history = hosts[index].history.filter(|_| is_history_wanted(hosts, index));
        });
    }
}
