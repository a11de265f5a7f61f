//! Looks after the named shapes of a running node: it checks them, and puts a changed file in the log.
//!
//! A node proposes its file only when the operator has changed it, which a signal or the node's record shows. So one that
//! merely restarts with an old file undoes nothing.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sv_http::{LoadedShapes, Node, ShapesFile, ShapesInForce};
use sv_model::{FileId, ShapesVersion};
use sv_ports::IngestError;
use sv_serve::TextOrderPolicy;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep, timeout};

use super::check::{self, Rules, Verdict};
use super::schema::{Schema, Serving};
use super::typos;
use crate::arguments::ServeArguments;
use crate::cluster::Role;

const RECORD: &str = "shapes-in-force.json";
const ROUND: Duration = Duration::from_millis(500);
/// A node starts without the check if Postgres takes longer than this.
const START_PATIENCE: Duration = Duration::from_secs(5);
/// A migration can break a shape, or mend it. So the check is repeated this often while it has findings, or the catalog changes.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The text is sent to every node with each change of the catalog.
const MAX_LOGGED_BYTES: usize = 1 << 20;
const LOWER_REVISION: &str = "the file in force has a higher `revision`";
const IS_INSTALLED: &str = "SELECT to_json(EXISTS (SELECT FROM pg_namespace WHERE nspname = $1::text))";

/// What a node keeps in its data directory. One that has no shapes keeps a `null`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Record {
    /// The node's own file, when that was last known to be no news.
    own: FileId,
    in_force: Arc<ShapesVersion>,
}

fn save(data_dir: &Path, record: Option<&Record>) -> std::io::Result<()> {
    let new = data_dir.join(RECORD).with_extension("new");
    fs::write(&new, serde_json::to_vec(&record)?)?;
    fs::File::open(&new)?.sync_all()?;
    fs::rename(new, data_dir.join(RECORD))
}

fn recall(data_dir: &Path) -> Option<Option<Record>> {
    serde_json::from_slice(&fs::read(data_dir.join(RECORD)).ok()?).ok()
}

/// Records that the node has no shapes, so that it will know any to be new.
pub fn note_absence(data_dir: &Path) {
    _ = save(data_dir, None);
}

pub fn load(path: &Path) -> Result<LoadedShapes> {
    let load = || anyhow::Ok(LoadedShapes::first(fs::read_to_string(path)?)?);
    load().with_context(|| format!("cannot read the shapes in {}", path.display()))
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub struct Keeper {
    pub in_force: Arc<ShapesInForce>,
    /// The node's own file, as it was at the start.
    pub own: LoadedShapes,
    /// The version with which it started, before it had read the log.
    first: Arc<ShapesVersion>,
    /// Whether its own file differs from the one it last ran with, and is not known to be older. An empty disk cannot tell.
    is_new: Option<bool>,
    path: PathBuf,
    data_dir: PathBuf,
    rules: Rules,
    text_order: TextOrderPolicy,
    warnings: Mutex<Warnings>,
}

#[derive(Default)]
struct Warnings {
    /// Why the node's own file is not the one in force.
    file: Option<String>,
    /// The shapes in force that cannot be served.
    refused: Vec<String>,
}

impl Keeper {
    pub fn open(path: &Path, arguments: &ServeArguments) -> Result<Keeper> {
        let (own, data_dir, tables) = (load(path)?, arguments.data_dir.clone(), &arguments.access.tables);
        let (record, file) = (recall(&data_dir), own.version.files[0]);
        let is_news = |it: &Record| {
            it.own != file
                && !it.in_force.leads_from(it.own, file)
                && own.version.revision >= it.in_force.revision
        };
        let is_new = record.as_ref().map(|it| it.as_ref().is_none_or(is_news));
        let earlier = record.flatten().and_then(|it| LoadedShapes::of(it.in_force).ok());
        let version = match earlier {
            Some(earlier) if is_new == Some(false) => earlier.version,
            Some(earlier) if own.version.text.len() <= MAX_LOGGED_BYTES => {
                own.replacing(&earlier, now()).into()
            }
            _ => own.version.clone(),
        };
        let max_window_rows = arguments.limits.max_window_rows;
        Ok(Keeper {
            in_force: Arc::new(ShapesInForce::new(LoadedShapes::of(version.clone())?)),
            own,
            first: version,
            is_new,
            path: path.into(),
            data_dir,
            rules: Rules { tables: tables.allowed_tables()?, scans: tables.scan_policy()?, max_window_rows },
            text_order: arguments.text_order.policy(),
            warnings: Mutex::default(),
        })
    }

    /// Refuses a file that is known to be new and has a typo. Any other must start, or a migration that broke one shape
    /// would take all the others down at the next restart.
    pub async fn check_at_start(&self, arguments: &ServeArguments) -> Result<()> {
        let takes_clients = arguments.cluster.has(Role::Serve) || arguments.cluster.has(Role::Edge);
        let Some(source) =
            arguments.source.config().ok().filter(|_| takes_clients && self.is_new != Some(false))
        else {
            return Ok(());
        };
        let find = async {
            let mut schema = Schema::open(&source, self.text_order).await?;
            let is_new = self.is_new == Some(true)
                || !schema.database.json::<bool>(IS_INSTALLED, &[&source.name]).await?;
            if is_new { typos::find(&self.own.file, &mut schema).await } else { Ok(Vec::new()) }
        };
        let typos = timeout(START_PATIENCE, find).await.ok().and_then(Result::ok).unwrap_or_default();
        ensure!(
            typos.is_empty(),
            "{} does not fit the database:\n  {}",
            self.path.display(),
            typos.join("\n  ")
        );
        Ok(())
    }

    /// Takes the changes that the directory's last owner saw while this process stood by. A new epoch's log lacks them.
    pub fn take_over(&self) -> Result<()> {
        let saved = recall(&self.data_dir).flatten().map(|it| it.in_force);
        self.in_force.advance(|own| saved.clone().filter(|it| it.is_related_to(own) && it.is_after(own)))?;
        Ok(())
    }

    pub fn warnings(&self) -> Vec<String> {
        let Warnings { file, refused } = &*self.warnings.lock();
        file.iter().chain(refused).cloned().collect()
    }

    /// `dev` takes the file whenever it has changed. `serve` waits for SIGHUP, since a file that is half written can be
    /// valid, and lack a `where`.
    pub fn spawn(self: Arc<Self>, node: Arc<dyn Node>, is_dev: bool) -> Result<()> {
        let hangups = (!is_dev).then(|| signal(SignalKind::hangup())).transpose()?;
        tokio::spawn(async move {
            let serving = &loop {
                match node.serving() {
                    Some(serving) => break serving,
                    None => sleep(ROUND / 10).await,
                }
            };
            self.in_force.follow(&serving.0);
            tokio::join!(
                self.take_changes(serving, hangups),
                self.keep_logged(serving),
                self.keep_checked(serving)
            )
        });
        Ok(())
    }

    async fn take_changes(&self, serving: &Serving, mut hangups: Option<Signal>) -> Infallible {
        let read = || fs::read_to_string(&self.path).ok().map(|text| FileId::of(&text));
        let (mut own, mut saved, mut refusal) = (self.own.version.files[0], None, None);
        let (mut last_read, mut last_tried) = (Some(own), Some(own));
        loop {
            let on_disk = read();
            if let Ok(shapes) = self.in_force.current() {
                let is_in_force = on_disk == Some(shapes.version.files[0]);
                own = if is_in_force { shapes.version.files[0] } else { own };
                let record = Some(Record { own, in_force: shapes.version.clone() });
                if saved != record && save(&self.data_dir, record.as_ref()).is_ok() {
                    saved = record;
                }
                let reason = refusal.as_deref().filter(|_| on_disk == last_tried);
                let at_start = &self.own.version;
                let is_lower =
                    on_disk == Some(at_start.files[0]) && at_start.revision < shapes.version.revision;
                let reason = reason.or(is_lower.then_some(LOWER_REVISION));
                let reason = reason.unwrap_or("bring it up to date, or send SIGHUP to apply it");
                self.warnings.lock().file =
                    (!is_in_force).then(|| format!("{} is not in force: {reason}", self.path.display()));
            }
            let has_settled = std::mem::replace(&mut last_read, on_disk) == on_disk;
            let mut is_due = match &mut hangups {
                Some(hangups) => timeout(ROUND, hangups.recv()).await.is_ok(),
                None if has_settled && on_disk != last_tried => true,
                None => {
                    sleep(ROUND).await;
                    false
                }
            };
            while is_due {
                last_tried = read();
                let next_hangup = async { hangups.as_mut()?.recv().await };
                let outcome = tokio::select! {
                    outcome = self.apply_file(serving) => outcome,
                    Some(()) = next_hangup => continue,
                };
                (is_due, refusal) = (false, outcome.err().map(|error| format!("{error:#}")));
                refusal.iter().for_each(|error| tracing::error!(%error, "the shapes stay as they were"));
            }
        }
    }

    /// Puts the file in force as it is now. While Postgres is down, it waits.
    async fn apply_file(&self, serving: &Serving) -> Result<()> {
        let new = load(&self.path)?;
        ensure!(new.file.has_limits_of(&self.own.file), "a change of [limits] takes a restart");
        ensure!(
            new.version.text.len() <= MAX_LOGGED_BYTES,
            "a change to a file of over 1 MiB takes a restart"
        );
        let mut has_warned = false;
        loop {
            match self.try_to_apply(&new, serving).await {
                Err(error) if error.is::<IngestError>() || error.is::<sv_serve::Refusal>() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(%error, "the new shapes are not in force yet");
                    }
                    sleep(ROUND).await;
                }
                outcome => return outcome,
            }
        }
    }

    async fn try_to_apply(&self, new: &LoadedShapes, serving @ (serve, ingest): &Serving) -> Result<()> {
        loop {
            serve.overtake_all_nodes().await?;
            let old = self.in_force.current()?;
            if old.version.text == new.version.text {
                return Ok(());
            }
            ensure!(new.version.revision >= old.version.revision, LOWER_REVISION);
            let version = new.replacing(&old, now());
            // A shape that a migration has broken must not keep another from being tightened.
            let mut refused = self.refused(&new.file, serving).await?;
            refused.retain(|it| version.defined_in.get(&it.shape) != old.version.defined_in.get(&it.shape));
            ensure!(refused.is_empty(), Vec::from_iter(refused.into_iter().map(|it| it.message)).join("; "));
            ingest.change_shapes(version).await?;
        }
    }

    /// The log lacks the version in force if the node started with it, or if a new epoch has begun. It must also hear of a
    /// first version that has given way to a higher revision, since that ends the streams which began under it.
    async fn keep_logged(&self, (serve, ingest): &Serving) -> Infallible {
        loop {
            if let Ok(shapes) = self.in_force.current() {
                let outranked = Some(&self.first).filter(|it| it.revision < shapes.version.revision);
                let mut versions = [&shapes.version].into_iter().chain(outranked);
                if let Some(version) = versions.find(|it| it.number > 0 && serve.catalog().lacks_shapes(it)) {
                    _ = ingest.change_shapes((**version).clone()).await;
                }
            }
            sleep(ROUND).await;
        }
    }

    async fn keep_checked(&self, serving: &Serving) -> Infallible {
        let (mut checked, mut has_passed, mut due) = ((None, Weak::new()), false, Instant::now());
        loop {
            sleep(ROUND).await;
            let (Ok(shapes), Ok(())) = (self.in_force.current(), serving.0.health()) else { continue };
            let now = (Some(shapes.version.files[0]), Arc::downgrade(&serving.0.catalog()));
            if checked.0 == now.0 && (Instant::now() < due || has_passed && checked.1.ptr_eq(&now.1)) {
                continue;
            }
            let Ok(refused) = self.refused(&shapes.file, serving).await else {
                sleep(CHECK_INTERVAL / 4).await;
                continue;
            };
            (checked, has_passed, due) = (now, refused.is_empty(), Instant::now() + CHECK_INTERVAL);
            let refused =
                Vec::from_iter(refused.iter().map(|it| format!("{}, {}", self.path.display(), it.message)));
            let known = std::mem::replace(&mut self.warnings.lock().refused, refused.clone());
            for problem in refused.iter().filter(|it| !known.contains(it)) {
                tracing::warn!(%problem, "a named shape cannot be served");
            }
        }
    }

    async fn refused(&self, file: &ShapesFile, serving: &Serving) -> Result<Vec<check::Finding>> {
        let findings =
            check::check(file, &self.rules, &mut Schema::of(serving.clone(), self.text_order)).await?;
        Ok(findings.into_iter().filter(|it| it.verdict == Verdict::Refused).collect())
    }
}
