//! Whether the promotion of a standby would cost a refetch, and what to set so that it does not.
//!
//! It costs none if the standby has a copy of the slot, and all the WAL that the engine has been sent. Postgres 17 and
//! later can ensure both. After any promotion, ingest proves for itself that the new
//! primary continues the log.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use sv_model::Position;
use sv_ports::{Outage, Priority};
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Connection, answered};
use crate::config::Target;
use crate::doctor::{Finding, Severity};
use crate::error::{Error, Result};
use crate::hosts::{ADDRESS_INTERVAL, Host, Primary};
use crate::session::SessionState;

pub const REPLICATION: &str = include_str!("../sql/replication.sql");
pub const FAILOVER_SLOTS_VERSION: u32 = 170_000;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
/// A standby that has stopped streaming may be promoted within this time.
const PROMOTION_WINDOW: Duration = Duration::from_secs(600);
/// Meanwhile new streams wait this long for a new connection to each host, which bounds the rate of those connections.
const LOOK_PAUSE: Duration = Duration::from_millis(50);
/// A host that takes longer counts as down.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);
const DROP_ORIGINAL: &str = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots \
    WHERE slot_name = $1 AND failover AND NOT synced AND pg_is_in_recovery()";
const STANDBY_SETTINGS: &str = "hot_standby_feedback = on, sync_replication_slots = on, a primary_slot_name, \
    and a dbname in primary_conninfo";

/// One server's part in physical replication: the answer to `sql/replication.sql`.
#[derive(Clone, Deserialize)]
pub struct Replication {
    version: u32,
    is_standby: bool,
    physical_slots: Vec<PhysicalSlot>,
    /// `synchronized_standby_slots`: a primary sends us only the WAL that the standbys on these slots have received.
    awaited_slots: Vec<String>,
    /// How many of those that it sends WAL to may be standbys.
    other_walsenders: u32,
    // The rest matters only on a standby.
    primary_slot_name: String,
    is_receiving: bool,
    /// The settings that keep it from copying slots, each with the value that it needs.
    wrong_settings: Vec<String>,
    slot: Option<SlotCopy>,
}

#[derive(Clone, Deserialize)]
struct PhysicalSlot {
    name: String,
    is_active: bool,
    received: Option<Position>,
}

/// The engine's slot, as a standby has it.
#[derive(Clone, Copy, PartialEq, Deserialize)]
enum SlotCopy {
    Synced,
    /// A promotion would drop it. It is finished once the primary's slot has moved past where the copy began.
    Unfinished,
    Invalidated,
    /// It is left from when this server was the primary, and keeps Postgres from copying the present one.
    Original,
}

pub struct Obstacle {
    pub problem: String,
    pub remedy: String,
}

fn obstacle(problem: impl Into<String>, remedy: impl Into<String>) -> Obstacle {
    Obstacle { problem: problem.into(), remedy: remedy.into() }
}

impl Replication {
    /// A standby for which this primary keeps the stream back, because it is gone or has yet to receive `position`.
    pub fn standby_behind(&self, position: Position) -> Option<Obstacle> {
        self.awaited_slots.iter().find_map(|name| {
            let state = match self.physical_slot(name) {
                None => "does not exist",
                Some(PhysicalSlot { is_active: false, .. }) => "has no standby connected",
                Some(slot) if slot.received < Some(position) => "has a standby that is stuck or behind",
                Some(_) => return None,
            };
            Some(obstacle(
                format!("Postgres is keeping changes from all clients, since the slot {name} in synchronized_standby_slots {state}"),
                "bring that standby back, or take its slot out of the setting and run SELECT pg_reload_conf()",
            ))
        })
    }

    fn physical_slot(&self, name: &str) -> Option<&PhysicalSlot> {
        self.physical_slots.iter().find(|slot| slot.name == name)
    }

    /// What is known of the standbys when the URL names none.
    fn unlisted_standbys(&self) -> Obstacle {
        let (mut remedy, slots) = (format!("give each standby {STANDBY_SETTINGS}"), &self.physical_slots);
        if self.awaited_slots.is_empty() {
            let names: Vec<_> = slots.iter().filter(|slot| slot.is_active).map(|slot| &*slot.name).collect();
            let names = if names.is_empty() { "<their slots>".into() } else { names.join(", ") };
            remedy += &format!(". On the primary, set synchronized_standby_slots = '{names}'");
        }
        obstacle(
            "the database URL lists no standby, so none can be checked",
            remedy + ". Add the standbys to the URL, as host:port,host:port",
        )
    }

    /// Why the promotion of this standby, which is at `host`, might not be free.
    fn obstacles(&self, host: &str, primary: &Replication) -> Vec<Obstacle> {
        let (mut found, slot) = (Vec::new(), &self.primary_slot_name);
        if !self.wrong_settings.is_empty() {
            let remedy = format!("on {host}, set {}", self.wrong_settings.join(", "));
            found.push(obstacle(format!("{host} is not set to copy slots"), remedy));
        }
        if slot.is_empty() {
            let remedy = format!(
                "run SELECT pg_create_physical_replication_slot('<name>') on the primary, and add the name to its \
                synchronized_standby_slots. On {host}, set primary_slot_name to it"
            );
            found.push(obstacle(format!("{host} replicates without a slot"), remedy));
        } else if !primary.awaited_slots.contains(slot) {
            let slots = [&primary.awaited_slots[..], std::slice::from_ref(slot)].concat().join(", ");
            found.push(obstacle(
                format!("clients can get changes that {host} has not received"),
                format!("on the primary, set synchronized_standby_slots = '{slots}'. Changes then stop while {host} is down"),
            ));
        }
        if !self.is_receiving {
            found.push(obstacle(format!("{host} is not streaming from the primary"), "read its log"));
        }
        if found.is_empty() && self.slot != Some(SlotCopy::Synced) {
            found.push(obstacle(
                format!("{host} has no usable copy of the engine's slot yet"),
                "run the engine for a minute. If that is not enough, check that the standby's primary_conninfo has a \
                dbname, and read its log",
            ));
        }
        if let Some(missing) = self.awaited_slots.iter().find(|name| self.physical_slot(name).is_none()) {
            found.push(obstacle(
                format!("once promoted, {host} would wait for the slot {missing}, which it does not have"),
                format!("on {host}, take {missing} out of synchronized_standby_slots"),
            ));
        }
        found
    }
}

/// Why a promotion now might make clients refetch, or wait. It is empty if any of the `others` could be promoted.
pub fn obstacles(primary: &Replication, others: &[Host]) -> Vec<Obstacle> {
    if primary.version < FAILOVER_SLOTS_VERSION {
        return vec![obstacle("a standby cannot copy the slot before Postgres 17", "upgrade Postgres")];
    }
    if others.is_empty() {
        return vec![primary.unlisted_standbys()];
    }
    let of_host = |Host { address, answer, .. }: &Host| match answer {
        Some(Ok(answer)) if answer.replication.is_standby => {
            answer.replication.obstacles(&address.to_string(), primary)
        }
        Some(Ok(_)) => vec![obstacle(format!("{address} is a primary too"), "stop it, or make it a standby")],
        Some(Err(failure)) => {
            vec![obstacle(
                format!("{address} cannot be asked: {failure}"),
                "start it, or take it out of the URL",
            )]
        }
        None => vec![obstacle(format!("{address} has not answered"), "start it, or take it out of the URL")],
    };
    others.iter().flat_map(of_host).collect()
}

/// The doctor's findings. A database that shows no sign of a standby has none. The fixes are all comments, since
/// some are for another server, and the rest trade availability for fewer refetches.
pub async fn examine(primary: &mut Connection, target: &Target) -> Result<Vec<Finding>> {
    let replication: Replication = primary.json(&target.sql(REPLICATION), &[]).await?;
    let others = target.hosts.others(&target.hosts.primary().await?);
    let finding = |severity, context: &str, Obstacle { problem, remedy }| Finding {
        severity,
        problem: format!("{context}{problem}"),
        fix: format!("-- {remedy}"),
    };
    let awaited = replication.standby_behind(Position::default()).filter(|_| !replication.is_standby);
    let mut findings = Vec::from_iter(awaited.map(|found| finding(Severity::Warning, "", found)));
    if !others.is_empty() || replication.other_walsenders > 0 || !replication.awaited_slots.is_empty() {
        let is_wanted = !others.is_empty() && replication.version >= FAILOVER_SLOTS_VERSION;
        let severity = if is_wanted { Severity::Warning } else { Severity::Note };
        let context = "a promotion may make every client refetch: ";
        findings
            .extend(obstacles(&replication, &others).into_iter().map(|it| finding(severity, context, it)));
    }
    Ok(findings)
}

/// A warning for each listed host that cannot be reached. One that has died looks the same as one that has been promoted
/// behind a broken network, so the engine goes on. See `journal/bugs/unreachable-new-primary.md`.
pub fn unwatched_hosts(session: &SessionState) -> impl Iterator<Item = Outage> {
    let primary = &session.acquired.primary.address;
    session.target.hosts.others(primary).into_iter().filter(Host::is_unreachable).map(move |host| {
        Outage::Source(format!(
            "{} cannot be reached. If it has been promoted, stop {primary}, whose rows clients are still sent. \
            Otherwise start it, or take it out of the URL",
            host.address
        ))
    })
}

/// Waits until every standby in `synchronized_standby_slots` has received the position.
pub async fn wait_for_standbys(session: &SessionState, position: Position) -> Result<()> {
    let mut pause = Duration::from_millis(2);
    while session
        .call::<Replication>(Priority::Move, REPLICATION, &[])
        .await?
        .standby_behind(position)
        .is_some()
    {
        sleep(pause).await;
        pause = (pause * 2).min(Duration::from_millis(200));
    }
    Ok(())
}

/// The most standbys that the primary has lately had, and when it last had them all. It is `None` until the primary answers.
#[derive(Default)]
pub struct StandbyCount(Option<(u32, Instant)>);

impl StandbyCount {
    /// Takes the primary's latest answer, and returns whether a standby has lately gone. One whose slot is idle when the
    /// session begins may have gone just before.
    pub fn note(
        &mut self,
        Replication { other_walsenders: count, physical_slots, .. }: &Replication,
    ) -> bool {
        let idle = physical_slots.iter().filter(|slot| !slot.is_active && slot.received.is_some());
        let (most, at) = self.0.get_or_insert_with(|| (count + idle.count() as u32, Instant::now()));
        let has_gone = count < most && at.elapsed() < PROMOTION_WINDOW;
        if !has_gone {
            (*most, *at) = (*count, Instant::now());
        }
        has_gone
    }
}

/// [`confirm_primary`] if a standby has lately stopped streaming, as one does before it is promoted.
pub async fn confirm_primary_if_in_doubt(session: &SessionState) -> Result<()> {
    if matches!(session.standbys.lock().0, Some((0, _))) {
        return Ok(());
    }
    let replication = session.call(Priority::Move, REPLICATION, &[]).await?;
    if !session.standbys.lock().note(&replication) {
        return Ok(());
    }
    sleep(LOOK_PAUSE).await;
    confirm_primary(session).await
}

/// Ends the session if its primary has just been replaced. A new stream must not begin before what the application has
/// committed on the new one, so it cannot wait for [`spawn`] to notice. It makes a new connection to each host.
pub async fn confirm_primary(session: &SessionState) -> Result<()> {
    let (hosts, primary) = (&session.target.hosts, &session.acquired.primary);
    let others = timeout(LOOK_TIMEOUT, hosts.ask_others_afresh(&primary.address));
    let error = match tokio::join!(timeout(LOOK_TIMEOUT, primary.connect()), others).0 {
        Ok(Err(Error::WrongServer)) => Error::WrongServer,
        _ => match hosts.successor(&primary.address, primary.server.timeline) {
            Some(successor) => Error::NewPrimary(successor.to_string()),
            None => return Ok(()),
        },
    };
    session.end(error);
    Err(Error::SessionEnded(session.reason_ended()))
}

/// Ends the session when another host becomes the primary, since the old one may fall silent, or go on streaming.
pub fn spawn(session: Arc<SessionState>) {
    tokio::spawn(async move {
        let primary = &session.acquired.primary;
        let watch = async {
            tokio::select! {
                successor = session.target.hosts.promoted(&primary.address, primary.server.timeline) => {
                    Err::<Infallible, _>(Error::NewPrimary(successor.to_string()))
                }
                standby = session.target.hosts.overtaken(primary) => {
                    Err(Error::NewPrimary(format!("the server that {standby} follows")))
                }
                () = address_moves(primary) => Err(Error::WrongServer),
                never = drop_originals(&session) => match never {},
            }
        };
        let Err(error) = session.during(watch).await;
        session.end(error);
    });
}

/// Returns once the primary's address leads to another server. The connections that are open would never show that.
async fn address_moves(primary: &Primary) {
    loop {
        sleep(ADDRESS_INTERVAL).await;
        if let Ok(Err(Error::WrongServer)) = timeout(ADDRESS_INTERVAL, primary.connect()).await {
            return;
        }
    }
}

/// Drops the slot that the engine made on a former primary, once that is a standby of the present one. The slot would
/// keep WAL there and catalog rows on the primary for ever, and Postgres copies no slot while it exists.
async fn drop_originals(session: &SessionState) -> Infallible {
    let SessionState { target, acquired, .. } = session;
    loop {
        sleep(CLEANUP_INTERVAL).await;
        for Host { address, answer, .. } in target.hosts.others(&acquired.primary.address) {
            let Some(Ok(answer)) = answer else { continue };
            if !answer.replication.is_receiving || answer.replication.slot != Some(SlotCopy::Original) {
                continue;
            }
            let drop =
                async { Connection::open(&address).await?.execute(DROP_ORIGINAL, &[&acquired.slot]).await };
            match answered(drop).await {
                Ok(()) => tracing::info!(%address, "dropped the slot that was left on a former primary"),
                Err(error) => tracing::warn!(%address, %error, "cannot drop the slot on a former primary"),
            }
        }
    }
}
