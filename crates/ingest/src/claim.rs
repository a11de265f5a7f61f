//! Whether an ingester that has a slot may take the saved log.
//!
//! The log names one database and one server. An ingester on any other may be following a restart, a promotion or a
//! restore. But it may also belong to a copy, such as a staging database, that was given the same name by mistake, and
//! every node would then serve that copy's rows. Nothing in the databases tells a copy from a successor, so the
//! ingester needs some sign that the operator means the two to be one.

use std::cmp::Ordering;
use std::fs;
use std::path::{Path, PathBuf};

use sv_ports::{Kinship, LogEnd, LogWriter, OpenedSource, Outage, Source, SourceServer, database_of};
use tokio::time::sleep;

use crate::election::{KEEPALIVE_INTERVAL, StepDown};

/// The addresses that this node has been given, newest first, one on each line.
const ADDRESSES_FILE: &str = "addresses";
const MAX_ADDRESSES: usize = 64;
/// The database or the server that this node has seen at work beside its own. It must outlast the process, which exits
/// when it is refused, and may be restarted just as the log has no leader.
const RIVAL_FILE: &str = "rival";

pub struct Claim {
    /// They include those of earlier runs, so that an operator can move the database by changing the URL.
    addresses: Vec<u64>,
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

fn other_primary() -> StepDown {
    StepDown::Failed(Outage::Source("another ingester is leading on another primary".into()))
}

impl Claim {
    pub fn new(given: Vec<u64>, directory: Option<&Path>) -> Claim {
        let mut claim = Claim { addresses: given.clone(), directory: directory.map(Path::to_owned) };
        let noted = claim.read(ADDRESSES_FILE);
        let former = noted.lines().filter_map(|line| line.parse().ok()).filter(|it| !given.contains(it));
        claim.addresses.extend(former.take(MAX_ADDRESSES));
        claim.write(ADDRESSES_FILE, &String::from_iter(claim.addresses.iter().map(|it| format!("{it}\n"))));
        claim
    }

    fn read(&self, name: &str) -> String {
        let text =
            self.directory.as_ref().and_then(|directory| fs::read_to_string(directory.join(name)).ok());
        text.unwrap_or_default()
    }

    fn write(&self, name: &str, text: &str) {
        if let Some(directory) = &self.directory
            && self.read(name) != text
            && let Err(error) = fs::write(directory.join(name), text)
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
        let kinship = if is_same_database { source.kinship(*last) } else { Kinship::Unknown };
        let order = opened.server.timeline.cmp(&last.timeline);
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
        let shares_address =
            tail.addresses.is_empty() || tail.addresses.iter().any(|it| self.addresses.contains(it));
        let is_stranger = kinship == Kinship::Unknown
            && (is_rival_at_work || !shares_address || self.read(RIVAL_FILE) == rival);
        match (is_stranger, has_leader) {
            (false, false) => Ok(()),
            _ if is_same_database && order == Ordering::Less => Err(old_primary(opened.server, *last)),
            (false, true) if is_same_database => Err(other_primary()),
            _ => Err(StepDown::NameTaken),
        }
    }
}
