//! Whether an ingester that has a slot may take the saved log.
//!
//! The log names one database and one server. An ingester on any other may be following a restart, a promotion or a
//! restore. But it may also belong to a copy, such as a staging database, that was given the same name by mistake, and
//! every node would then serve that copy's rows. Nothing in the databases tells a copy from a successor, so the
//! ingester needs some sign that the operator means the two to be one: an address that the log's leaders were given,
//! and their secret.

use std::cmp::Ordering;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use sv_ports::{Kinship, LogEnd, LogWriter, OpenedSource, Outage, Source, SourceServer, database_of};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::election::{KEEPALIVE_INTERVAL, StepDown};

/// The addresses that this node has known for its database, newest first, one on each line.
const ADDRESSES_FILE: &str = "addresses";
/// Likewise, hashes of the databases for which it has led or stood by.
const DATABASES_FILE: &str = "databases";
/// Likewise, the [hashes of its secrets](Source::deployment).
const DEPLOYMENTS_FILE: &str = "deployments";
const MAX_REMEMBERED: usize = 64;
/// The database or the server that this node has seen at work beside its own. It must outlast the process, which exits
/// when it is refused, and may be restarted just as the log has no leader.
const RIVAL_FILE: &str = "rival";

const UNKNOWN_ADDRESS: &str = "the log was written from a server at another address, of which this one may be a \
    copy. Fix: give a copy a --name of its own. If this server replaces that one, add that one's host to the end of \
    the database URL, or stop every ingest node and delete the JetStream stream <name>_log";
const UNKNOWN_SECRET: &str = "the log was written by nodes with another --peer-secret, from a server of which this one may be \
    a copy. Fix: give a copy a --name of its own. If the secret has changed, let an ingest node lead once with the old one, \
    or stop every ingest node and delete the JetStream stream <name>_log";
const UNKNOWN_DATABASE: &str = "the log was written from another database at this address, which this node has never \
    served. Fix: give each database a --name of its own. If this one replaces that one, stop every ingest node and \
    delete the JetStream stream <name>_log";

pub struct Claim {
    /// They include those of earlier runs, so that an operator can move the database by changing the URL.
    addresses: Vec<u64>,
    databases: Vec<u64>,
    /// These do too, so that an operator can change the secret.
    deployments: Vec<u64>,
    directory: Option<PathBuf>,
}

pub fn old_primary(found: SourceServer, successor: SourceServer) -> StepDown {
    StepDown::Failed(Outage::Misconfigured(format!(
        "the primary that can be reached is on timeline {}, and was replaced by one on timeline {}. Fix: start that \
        one, or make it reachable. To go back to the old one on purpose, make it the only host in every ingester's \
        database URL, and every client then refetches",
        found.timeline, successor.timeline
    )))
}

/// A power cut leaves the old text or the new, and only the new once this has returned.
fn replace_durably(path: &Path, text: &str) -> io::Result<()> {
    let (draft, sync) = (path.with_extension("new"), |path: &Path| File::open(path)?.sync_all());
    fs::write(&draft, text)?;
    sync(&draft)?;
    fs::rename(&draft, path)?;
    // The data directory may be new too. Those above it that this process could not have made may be unreadable.
    let path = path.canonicalize()?;
    path.ancestors().skip(2).for_each(|ancestor| _ = sync(ancestor));
    path.parent().map_or(Ok(()), sync)
}

fn database_hash(identity: &str) -> u64 {
    xxh3_64(database_of(identity).as_bytes())
}

impl Claim {
    pub fn new(source: &dyn Source, directory: Option<&Path>) -> Claim {
        let (addresses, databases, deployments) = Default::default();
        let mut claim = Claim { addresses, databases, deployments, directory: directory.map(Path::to_owned) };
        [claim.addresses, claim.databases, claim.deployments] =
            [ADDRESSES_FILE, DATABASES_FILE, DEPLOYMENTS_FILE]
                .map(|name| claim.read(name).lines().filter_map(|line| line.parse().ok()).collect());
        claim.add_addresses(&source.addresses());
        claim.deployments =
            claim.remember(DEPLOYMENTS_FILE, source.deployment().as_slice(), &claim.deployments);
        claim
    }

    fn add_addresses(&mut self, newest: &[u64]) {
        self.addresses = self.remember(ADDRESSES_FILE, newest, &self.addresses);
    }

    /// The node serves this database for the log, and so may follow whatever replaces it at the same address.
    pub fn add_database(&mut self, identity: &str) {
        self.databases = self.remember(DATABASES_FILE, &[database_hash(identity)], &self.databases);
    }

    fn remember(&self, name: &str, newest: &[u64], known: &[u64]) -> Vec<u64> {
        let older = known.iter().filter(|it| !newest.contains(it));
        let all = Vec::from_iter(newest.iter().chain(older).take(MAX_REMEMBERED).copied());
        self.write(name, &String::from_iter(all.iter().map(|it| format!("{it}\n"))));
        all
    }

    /// Ingesters may reach one server by different addresses. So one that stands by for the log's own server takes the
    /// leaders' addresses to be its database's too. Returns false if the saved log cannot tell yet.
    pub async fn note_standing_by(&mut self, source: &dyn Source, log: &dyn LogWriter) -> bool {
        if self.directory.is_none() {
            return true;
        }
        let Ok(LogEnd { followed: Some((identity, last)), addresses, former_addresses, .. }) =
            log.tail().await
        else {
            return false;
        };
        let is_same_database = source.held_slot_database().is_none_or(|held| held == database_of(&identity));
        // A copy's nodes stand by for each other, so only one that has itself reached the log's server counts.
        if is_same_database && matches!(source.kinship(last), Kinship::SameAddress | Kinship::Replica) {
            self.add_addresses(&[addresses, former_addresses].concat());
            self.add_database(&identity);
        }
        true
    }

    fn read(&self, name: &str) -> String {
        let text =
            self.directory.as_ref().and_then(|directory| fs::read_to_string(directory.join(name)).ok());
        text.unwrap_or_default()
    }

    fn write(&self, name: &str, text: &str) {
        if let Some(directory) = &self.directory
            && self.read(name) != text
            && let Err(error) = replace_durably(&directory.join(name), text)
        {
            tracing::warn!(%error, file = name, "cannot write to the data directory");
        }
    }

    /// Fails unless the ingester may take the log as it is at `tail`.
    pub async fn check(
        &self,
        tail: &LogEnd,
        opened: &mut OpenedSource,
        source: &dyn Source,
        log: &dyn LogWriter,
    ) -> Result<(), StepDown> {
        let Some((identity, last)) = &tail.followed else { return Ok(()) };
        let is_same_database = opened.is_same_database(identity);
        let order = opened.server.timeline.cmp(&last.timeline);
        let knows_any = |addresses: &[u64]| addresses.iter().any(|it| self.addresses.contains(it));
        // An operator takes a standby out of the URL so that it can be promoted without being followed.
        let may_be_former_standby = is_same_database && order == Ordering::Greater;
        let shares_address = tail.addresses.is_empty()
            || knows_any(&tail.addresses)
            || !may_be_former_standby && knows_any(&tail.former_addresses);
        let shares_secret = tail.deployment.is_none_or(|it| self.deployments.contains(&it));
        let is_known = shares_address && shares_secret;
        let kinship = match source.kinship(*last) {
            _ if !is_same_database => Kinship::Unknown,
            Kinship::Promoted if is_known => Kinship::Replica,
            Kinship::Promoted => Kinship::Unknown,
            seen => seen,
        };
        let is_successor = matches!(
            (kinship, order),
            (Kinship::SameAddress, Ordering::Equal | Ordering::Greater)
                | (Kinship::Replica, Ordering::Greater)
        );
        if is_successor || (is_same_database && opened.server == *last) {
            self.write(RIVAL_FILE, "");
            return Ok(());
        }

        let (keepalives, batches) = (log.keepalives_heard(), log.batches_heard());
        sleep(4 * KEEPALIVE_INTERVAL).await;
        // One keepalive proves nothing, since a standby of this database sends one when it evicts.
        let has_leader = log.keepalives_heard() > keepalives + 1;
        // A server counts as a rival only until it is restarted, in case this node's is its rightful successor.
        let rival = match is_same_database {
            true => format!("server {}", last.started_at),
            false => format!("database {}", database_of(identity)),
        };
        let is_rival_at_work = has_leader && log.batches_heard() > batches + 1;
        if kinship == Kinship::Unknown && is_rival_at_work {
            self.write(RIVAL_FILE, &rival);
        }
        let is_unknown = kinship == Kinship::Unknown;
        let is_rival = is_unknown && (is_rival_at_work || self.read(RIVAL_FILE) == rival);
        if !is_rival && !has_leader && (is_known || !is_unknown) {
            // One address can lead to two databases, as through a proxy on each machine. A new one is the operator's doing.
            let is_logs = |it: &u64| tail.addresses.contains(it) || tail.former_addresses.contains(it);
            // On the log's own server, the database has been dropped and made again under its name.
            let is_stranger = !is_same_database
                && opened.server != *last
                && !tail.addresses.is_empty()
                && source.addresses().iter().all(is_logs)
                && !self.databases.contains(&database_hash(identity));
            // It does not exit, since a fellow that has kept its disk may be about to lead.
            if is_stranger {
                Err(StepDown::Failed(Outage::Misconfigured(UNKNOWN_DATABASE.into())))
            } else {
                Ok(())
            }
        } else if is_same_database && order == Ordering::Less {
            Err(old_primary(opened.server, *last))
        } else if is_rival || !is_same_database {
            Err(StepDown::NameTaken)
        } else if has_leader {
            Err(StepDown::Failed(Outage::Source("another ingester is leading on another primary".into())))
        } else {
            // It may be one of the cluster's own nodes with a new disk, which can stand by once another leads.
            let why = if shares_address { UNKNOWN_SECRET } else { UNKNOWN_ADDRESS };
            Err(StepDown::Failed(Outage::Misconfigured(why.into())))
        }
    }
}
