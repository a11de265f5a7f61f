//! Takes the replication slot, which is also the lock that makes an ingester the leader, and starts a session on
//! it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use sv_model::{Position, one_line};
use sv_ports::{HeldStream, IngestError, Kinship, OpenedSource, Outage, Source, SourceHealth, SourceServer};
use tokio::time::timeout;

use crate::catalog_check::Detection;
use crate::client::{Address, Connection, answered};
use crate::config::{Config, SlotPolicy, Target};
use crate::detours::{self, Options};
use crate::doctor::{Finding, Severity, examine};
use crate::error::{Error, Result, code};
use crate::hosts::{Primary, START_TIME};
use crate::installation::{Condition, Installation, SchemaState, install, repair_publication};
use crate::money::MoneyLocale;
use crate::pool::Pool;
use crate::session::{AcquiredSlot, Session, SessionState};
use crate::setup::{self, Server, Slot};
use crate::skipping::{Holder, NEVER};
use crate::spool::Spools;
use crate::stuck::{self, Stuck};
use crate::{monitor, promotion, restarts, stream};

/// The scripts have some 500 commands, and each fires every event trigger in the database, such as another engine's. An
/// attempt that is given up is undone, so the next would take as long.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(300);

/// The walsender sends a block when it holds this much, and no commit passes while it does. The default of 64 MB takes
/// about a second, and this about 10 ms. A smaller setting is left as it is.
const SMALL_BLOCKS: &str = "SELECT set_config('logical_decoding_work_mem', \
    least(pg_size_bytes(current_setting('logical_decoding_work_mem')) / 1024, 1024)::text, false)";

/// Postgres takes more stack to print some values than to read them, so a walsender needs more than the writers have.
/// Postgres allows all but 512 kB of the kernel's limit, yet the environment may have taken a quarter of that, and an
/// overflow restarts the server. So the first setting only asks whether the second is safe even then.
const DEEP_STACK: &str = "DO $$ DECLARE kb int8; BEGIN \
    FOR quarters IN REVERSE 14..5 LOOP BEGIN \
        kb := pg_size_bytes(current_setting('max_stack_depth')) * quarters / 4096; \
        PERFORM set_config('max_stack_depth', ((kb + 512) * 4 / 3 - 512)::text, false); \
        PERFORM set_config('max_stack_depth', kb::text, false); \
        RETURN; \
    EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END $$";

/// As in the first part of a session's identity. Some providers refuse this function.
const DATABASE: &str = "SELECT to_json(format('system %s database %s', \
    (system_identifier + 18446744073709551616) % 18446744073709551616, oid)) \
    FROM pg_control_system(), pg_database WHERE datname = current_database()";

/// Whether the server has received WAL from a primary since it started. One that has only tried to reports the start of
/// the segment that it would have asked for.
const HAS_STREAMED: &str = "SELECT coalesce((pg_last_wal_receive_lsn() - '0/0') \
    % pg_size_bytes(current_setting('wal_segment_size')) <> 0, false)::text";

pub struct PostgresSource {
    config: Config,
    target: Arc<Target>,
    /// An ingester that stands by keeps one connection to the primary, to ask whether the slot is free.
    waiting: Mutex<Option<(Arc<Address>, Connection)>>,
    held_slot_start: Mutex<Option<Position>>,
    held_stream: Mutex<Option<HeldStream>>,
    held_slot_database: Mutex<Option<String>>,
    /// The walsender of the last session, and whether the slot was last found to be held by it.
    own_walsender: Mutex<Option<String>>,
    is_held_slot_own: AtomicBool,
    /// The address of the last server that was asked for the slot, and whether that was an unused copy.
    reached: Mutex<Option<(Arc<Address>, bool)>>,
    stuck: Stuck,
    /// Whether the last session ended because it could not keep the transactions in progress. The next one has
    /// Postgres keep them, which is slower, until it is past them.
    has_spool_failed: Arc<AtomicBool>,
    stage: Mutex<Stage>,
}

/// How far the latest attempt to take the slot has come.
#[derive(Default)]
enum Stage {
    #[default]
    Connecting,
    CreatingSlot,
    Open(Weak<SessionState>),
}

impl PostgresSource {
    /// Checks the configuration, but does not connect.
    pub fn new(config: Config) -> Result<PostgresSource, IngestError> {
        let target = Arc::new(config.validate()?);
        Ok(PostgresSource {
            config,
            target,
            waiting: Mutex::default(),
            held_slot_start: Mutex::default(),
            held_stream: Mutex::default(),
            held_slot_database: Mutex::default(),
            own_walsender: Mutex::default(),
            is_held_slot_own: AtomicBool::default(),
            reached: Mutex::default(),
            stuck: Stuck::default(),
            has_spool_failed: Arc::default(),
            stage: Mutex::default(),
        })
    }

    /// An old primary may never answer again, so the attempt is given up as soon as another host takes its place.
    async fn take_primarys_slot(&self, evict: bool) -> Result<OpenedSource> {
        *self.stage.lock() = Stage::Connecting;
        loop {
            let address = self.target.hosts.primary().await?;
            tokio::select! {
                biased;
                _ = self.target.hosts.promoted(&address, self.target.hosts.timeline()) => {}
                opened = self.take_slot(&address, evict) => return opened,
            }
        }
    }

    async fn take_slot(&self, address: &Arc<Address>, evict: bool) -> Result<OpenedSource> {
        let kept = self.waiting.lock().take().filter(|(kept, _)| Arc::ptr_eq(kept, address));
        let kept = kept.and_then(|(_, mut kept)| kept.is_reusable().then_some(kept));
        let (was_waiting, judged) = (kept.is_some(), self.held_stream.lock().take());
        let mut control = match kept {
            Some(connection) => connection,
            None => Connection::open(address).await?,
        };
        let server = answered(Server::inspect(&mut control, &self.target)).await?;
        self.target.hosts.note_server(server.started_at, address);
        *self.reached.lock() = Some((address.clone(), false));
        self.stuck.observe(server.started_at, server.slot.as_ref().map(Slot::start).unwrap_or_default());
        // On a standby, the holder is the worker that copies the slot.
        if let Some(slot) = server.slot.as_ref().filter(|slot| slot.is_ours && !server.is_standby)
            && let Some(holder) = slot.holder
        {
            *self.held_slot_start.lock() = Some(slot.start());
            let is_own = *self.own_walsender.lock() == Some(holder.to_string());
            self.is_held_slot_own.store(is_own, Ordering::Relaxed);
            if !was_waiting {
                answered(self.check_standby(&mut control, &server)).await?;
            }
            // Another standby may have come to the same verdict a moment sooner.
            let evict =
                evict && judged.zip(slot.stream).is_none_or(|(then, now)| then.walsender == now.walsender);
            // Making a slot can take long, and evicting its maker would only start the wait again.
            if !(evict || slot.is_abandoned) || slot.confirmed.is_none() {
                *self.held_stream.lock() = slot.stream;
                *self.waiting.lock() = Some((address.clone(), control));
                return Err(Error::SlotTaken);
            }
            tracing::warn!(holder, "ending the walsender that holds the slot");
            answered(setup::evict(&mut control, &server.slot_name, holder)).await?;
        }
        let found = answered(Condition::inspect(&mut control, &server, &self.target)).await?;
        let preparing = self.prepare(&mut control, &server, &found);
        let installation = match found.schema {
            SchemaState::Current => answered(preparing).await?,
            _ => timeout(INSTALL_TIMEOUT, preparing).await.map_err(|_| Error::Timeout)??,
        };
        let lacks_slot = answered(Server::inspect(&mut control, &self.target)).await?.slot.is_none();
        let makes_temporary = lacks_slot && self.target.slot == SlotPolicy::Temporary;
        if lacks_slot {
            *self.stage.lock() = Stage::CreatingSlot;
            if !makes_temporary {
                setup::create_slot(&mut control, &server).await?;
            }
        }
        let (replication, holder, acquired) =
            answered(self.start(address, &mut control, &server, installation, makes_temporary)).await?;

        *self.own_walsender.lock() = Some(acquired.walsender.clone());
        let (identity, start, server) = (acquired.identity.clone(), acquired.start, acquired.primary.server);
        let session = Arc::new(SessionState::new(
            self.target.clone(),
            Pool::new(acquired.primary.clone(), &self.config),
            acquired,
        ));
        let spools = Spools::new(self.config.spool_directory.clone(), self.config.spool_bytes);
        let events = stream::spawn(
            (replication, holder),
            session.clone(),
            self.stuck.clone(),
            spools,
            self.has_spool_failed.clone(),
        );
        monitor::spawn(control, session.clone());
        promotion::spawn(session.clone());
        if session.acquired.avoids_open_transactions {
            let linger = self.stuck.is_only_in_doubt().then_some(self.config.linger_after_doubt);
            detours::outlast_open_transactions(session.clone(), linger.unwrap_or_default());
        }
        let probed = session.clone();
        tokio::spawn(async move { probed.during(probed.pool.probe()).await });
        *self.stage.lock() = Stage::Open(Arc::downgrade(&session));
        Ok(OpenedSource { identity, server, start, events, session: Arc::new(Session(session)) })
    }

    /// A deployment stops the leader once another process stands by, so that one must be able to lead.
    async fn check_standby(&self, control: &mut Connection, server: &Server) -> Result<()> {
        let found = Condition::inspect(control, server, &self.target).await?;
        refuse_errors(&examine(server, &found, &self.target))?;
        *self.held_slot_database.lock() = match control.json(DATABASE, &[]).await {
            Err(Error::Server { .. }) => None,
            database => Some(database?),
        };
        Ok(())
    }

    async fn prepare(
        &self,
        control: &mut Connection,
        server: &Server,
        found: &Condition,
    ) -> Result<Installation> {
        // The restore would fail on each object that we made before it did.
        if server.is_restoring && !found.is_complete(server) {
            return Err(Error::Restoring);
        }
        let findings = examine(server, found, &self.target);
        if let Err(refusal) = refuse_errors(&findings) {
            // A server that has just been upgraded often lacks a setting, and the application's writes must not wait for that.
            if found.can_be_called() && !server.is_standby {
                _ = repair_publication(control, &self.target).await;
            }
            return Err(refusal);
        }
        findings.iter().for_each(|warning| tracing::warn!("{}", summary(warning)));
        self.stuck.note_recovery(server.last_recovery.as_deref());
        if found.schema == SchemaState::Current
            && stuck::drop_given_up_slot(control, &server.slot_name, &self.target).await?
        {
            tracing::warn!(slot = server.slot_name, "replacing a slot that a leader has given up");
            self.stuck.forget();
        } else if self.stuck.is_stuck() || server.slot.as_ref().is_some_and(|slot| slot.is_lost) {
            tracing::warn!(slot = server.slot_name, "replacing a slot that cannot go on");
            let dropped = setup::drop_slot(control, &server.slot_name).await;
            // A standby that has just taken the slot will fail on it too, and let it go.
            if !dropped.as_ref().is_err_and(|error| error.is(code::OBJECT_IN_USE)) {
                self.stuck.forget();
            }
            dropped?;
        }
        install(control, server, found, &self.target).await
    }

    async fn start(
        &self,
        address: &Arc<Address>,
        control: &mut Connection,
        inspected: &Server,
        installation: Installation,
        makes_temporary: bool,
    ) -> Result<(Connection, Option<Holder>, AcquiredSlot)> {
        let mut replication = Connection::open_for_replication(address).await?;
        let [system, timeline] = first_row(&mut replication, "IDENTIFY_SYSTEM").await?;
        let [started_at] = first_row(&mut replication, START_TIME).await?;
        let server = SourceServer { timeline: number(&timeline)?, started_at: number(&started_at)? };
        let is_unused = is_unused_copy(&mut replication, inspected.slot.as_ref(), server.timeline).await?;
        *self.reached.lock() = Some((address.clone(), is_unused));
        // With another secret the catalog events in the log do not count, so that is another history too.
        let about = "SELECT pg_backend_pid(), (SELECT oid FROM pg_database WHERE datname = current_database()), \
            left(md5(secret), 16) FROM @name@.settings";
        let [walsender, database, secret_hash] = first_row(&mut replication, &self.target.sql(about)).await?;
        let money = MoneyLocale::pin(&mut replication).await?;
        deepen_stack(&mut replication).await?;
        let wanted = Options { streaming: !self.has_spool_failed.load(Ordering::Relaxed), skipping: false };
        let Options { streaming, skipping } = self.stuck.choose(wanted);
        if streaming {
            let [_] = first_row(&mut replication, SMALL_BLOCKS).await?;
        }
        let detection = Detection::choose(&mut replication, control, &self.target).await?;
        // Logical messages are not asked for, since any role can write one that the walsender fails on.
        let options = self.target.sql(&format!(
            "proto_version '2', streaming '{streaming}', publication_names '@name@,@name@_facts'"
        ));
        let slot = inspected.slot_name.clone();
        if makes_temporary {
            // This comes last, since Postgres drops such a slot at any error of its connection.
            let create =
                format!("CREATE_REPLICATION_SLOT \"{slot}\" TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')");
            replication.script(&create).await?;
        } else if inspected.has_failover_slots()
            && inspected.slot.as_ref().is_some_and(|slot| !slot.is_failover)
        {
            // A slot that came through `pg_upgrade` is not yet copied to standbys.
            replication.script(&format!("ALTER_REPLICATION_SLOT \"{slot}\" (FAILOVER true)")).await?;
        }
        if skipping {
            replication.script("SET client_min_messages = error").await?;
        }
        let from = if skipping { NEVER } else { "0/0" };
        replication
            .send_command(&format!("START_REPLICATION SLOT \"{slot}\" LOGICAL {from} ({options})"))
            .await?;
        replication.finish().await?;

        // The slot's position is read only now that we hold it, since nobody else can move it any more.
        let taken = Server::inspect(control, &self.target).await?.slot;
        let start = taken.as_ref().map(Slot::start).unwrap_or_default();
        let taken = taken.filter(|slot| slot.holder.is_some_and(|holder| holder.to_string() == walsender));
        // Somebody may have made it again since it was inspected. The next attempt replaces it.
        if taken.as_ref().is_some_and(|slot| slot.is_lost) {
            return Err(Error::SetupChanged);
        }
        if taken.is_none_or(|slot| slot.confirmed.is_none()) {
            let error = replication.finish().await.err().unwrap_or(Error::SlotTaken);
            self.stuck.note(&error, server.started_at, start);
            return Err(error);
        }
        // Without failover slots, a slot on a promoted standby is a new one, or a copy that may have missed changes.
        let timeline =
            if inspected.has_failover_slots() { String::new() } else { format!("timeline {timeline} ") };
        let identity = format!("system {system} database {database}, {timeline}schema {secret_hash}")
            + &money.identity();
        let primary = Primary { address: address.clone(), server, system: number(&system)? };
        let acquired = AcquiredSlot {
            primary,
            slot,
            walsender,
            identity,
            start,
            installation,
            money,
            detection,
            avoids_open_transactions: !streaming,
        };
        if !skipping {
            return Ok((replication, None, acquired));
        }
        let holder = Holder::new(replication, options);
        let copy = holder
            .open_copy(&acquired, start)
            .await
            .inspect_err(|error| self.stuck.note(error, server.started_at, start))?;
        Ok((copy, Some(holder), acquired))
    }
}

#[async_trait]
impl Source for PostgresSource {
    async fn open(&self, evict: bool) -> Result<OpenedSource, IngestError> {
        self.take_primarys_slot(evict).await.map_err(|error| {
            let lost_race = error.is(code::OBJECT_IN_USE) || error.is(code::DUPLICATE_OBJECT);
            if lost_race { IngestError::NotLeader } else { error.into() }
        })
    }

    fn held_slot_start(&self) -> Option<Position> {
        *self.held_slot_start.lock()
    }

    fn held_stream(&self) -> Option<HeldStream> {
        *self.held_stream.lock()
    }

    fn held_slot_database(&self) -> Option<String> {
        self.held_slot_database.lock().clone()
    }

    fn is_held_slot_own(&self) -> bool {
        self.is_held_slot_own.load(Ordering::Relaxed)
    }

    fn kinship(&self, other: SourceServer) -> Kinship {
        let Some((address, has_copied_slot)) = &*self.reached.lock() else { return Kinship::Unknown };
        match self.target.hosts.kinship(address, other) {
            Kinship::Unknown if *has_copied_slot => Kinship::Promoted,
            seen => seen,
        }
    }

    fn deployment(&self) -> Option<u64> {
        self.target.deployment
    }

    fn addresses(&self) -> Vec<u64> {
        self.target.hosts.hashes()
    }

    fn has_several_servers(&self) -> bool {
        self.target.hosts.are_several()
    }

    fn health(&self) -> SourceHealth {
        let delay = match &*self.stage.lock() {
            Stage::Open(session) if let Some(session) = session.upgrade() => return session.health(),
            Stage::CreatingSlot => {
                "Postgres creates the replication slot only once every write transaction that \
                is now open has ended: look for an old one in pg_stat_activity"
            }
            _ => "connecting to Postgres",
        };
        SourceHealth { delay: Some(Outage::Source(delay.into())), ..SourceHealth::default() }
    }
}

/// Whether the server copied the slot as a standby, and no leader has moved it since the promotion. Postgres marks a copy
/// for ever, so the mark alone is also on every later snapshot of the server's disk, even one that is promoted in turn.
/// What a snapshot lacks is in the server's memory: it has never streamed from a primary.
async fn is_unused_copy(replication: &mut Connection, slot: Option<&Slot>, timeline: u32) -> Result<bool> {
    let Some(slot) = slot.filter(|slot| slot.is_copy) else { return Ok(false) };
    let has_streamed = match first_row(replication, HAS_STREAMED).await {
        Err(Error::Server { .. }) => false,
        answer => answer? == ["true"],
    };
    if !has_streamed {
        return Ok(false);
    }
    match restarts::ended_timelines(replication, timeline).await {
        Err(Error::Server { .. }) => Ok(true),
        ended => Ok(ended?.last().is_some_and(|(_, fork)| slot.start().0 <= *fork)),
    }
}

fn refuse_errors(findings: &[Finding]) -> Result<()> {
    let errors: Vec<_> =
        findings.iter().filter(|found| found.severity == Severity::Error).map(summary).collect();
    if errors.is_empty() { Ok(()) } else { Err(Error::Misconfigured(errors.join("\n"))) }
}

fn summary(finding: &Finding) -> String {
    let fix =
        if finding.fix.lines().count() > 2 { "`sharedview doctor` prints the SQL" } else { &finding.fix };
    format!("{}. Fix: {}", one_line(&finding.problem), fix.trim_start_matches("-- ").replace('\n', " "))
}

/// Gives a walsender as much of [`DEEP_STACK`] as its role may have, which is none if it may not use PL/pgSQL.
pub async fn deepen_stack(walsender: &mut Connection) -> Result<()> {
    match walsender.script(DEEP_STACK).await {
        Err(error) if error.is(code::INSUFFICIENT_PRIVILEGE) => Ok(()),
        deepened => deepened,
    }
}

pub async fn first_row<const N: usize>(connection: &mut Connection, command: &str) -> Result<[String; N]> {
    connection.send_command(command).await?;
    let mut row =
        connection.next_row().await?.ok_or_else(|| Error::Protocol(format!("no row from {command}")))?;
    let mut cells = [const { String::new() }; N];
    for cell in &mut cells {
        *cell = String::from_utf8_lossy(row.cell()?.unwrap_or_default()).into_owned();
    }
    connection.finish().await?;
    Ok(cells)
}

pub fn number<T: std::str::FromStr>(cell: &str) -> Result<T> {
    cell.parse().map_err(|_| Error::Protocol(format!("{cell:?} in place of a number")))
}
