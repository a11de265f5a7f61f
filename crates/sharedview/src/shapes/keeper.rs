//! Looks after the named shapes of a running node: it checks them, and puts a changed file in the log.
//!
//! A start, a signal and a save under `dev` all go through [`Keeper::try_to_apply`]. A start differs in one way: a file that
//! has been replaced comes back only if the node's record shows that the operator put it back. So a node that merely
//! restarts with an old file undoes nothing. In a cluster, where deploys can reach the nodes in any order, a file replaces
//! another only by a higher `revision`.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use sv_http::{LoadedShapes, Node, ShapesFile, ShapesInForce, Withheld};
use sv_model::{Catalog, ShapesVersion};
use sv_ports::IngestError;
use sv_serve::TextOrderPolicy;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, timeout};

use super::check::{self, Rules, Verdict};
use super::instructions::{self, Given, Instruction, Occasion, file_at};
use super::record::{GIVEN, LastGiven, RECORD, Record, recall, save};
use super::schema::{Database, Schema, Serving};
use super::typos;
use crate::arguments::ServeArguments;
use crate::sizes::Sizes;

const ROUND: Duration = Duration::from_millis(500);
/// A node starts without the check if Postgres takes longer than this.
const START_PATIENCE: Duration = Duration::from_secs(5);
/// A migration can break a shape, or mend it. So the check is repeated this often while it has findings, or the catalog changes.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A file that was refused at the start, or under `dev`, may only be waiting for its migration.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const REPLACED: &str = "it has been replaced, and a start with it may be late or a rollback. Send SIGHUP to go back to \
    it, or bring it up to date";
const OVERTAKEN: &str =
    "a later change was made while it waited. Bring it up to date, or send SIGHUP to apply it";
const UNCHECKED: &str = "it has yet to be checked";
const WAITING: &str = "it waits for Postgres, the leader or a locked table";
const LOWER_REVISION: &str = "the file in force has a higher `revision`. Bring it up to date, or raise its `revision` to go back to it";
const SAME_REVISION: &str = "in a cluster, a changed file needs a higher `revision` than the one in force. Bring it up to \
    date, or raise its `revision`. A file with none can be followed by one that begins with `revision = 1`";
const RIVALLED: &str = "the cluster has had another file with some of these shapes' names and the same `revision`, or none. \
    Raise this file's `revision` if it replaces that one, or give it a `pool` if that one is for other nodes";
const MISNAMED: &str =
    "If it is meant to send that, change its definition, or send SIGHUP with the file unchanged";
const KEPT_SHAPES: &str = "SELECT coalesce(json_agg(version), '[]') \
    FROM @name@.facts, json_array_elements(message::json) version WHERE history = 'shapes'";
const IS_INSTALLED: &str = "SELECT to_json(EXISTS (SELECT FROM pg_namespace WHERE nspname = $1::text))";

pub fn load(path: &Path) -> Result<LoadedShapes> {
    let load = || anyhow::Ok(LoadedShapes::first(fs::read_to_string(path)?)?);
    load().with_context(|| format!("cannot read the shapes in {}", path.display()))
}

fn check_limits(file: &ShapesFile, heartbeat: Duration) -> Result<()> {
    ensure!(
        file.max_offset_age().is_none_or(|age| age >= 3 * heartbeat),
        "max_offset_age must be at least three times --heartbeat, or idle clients would keep refetching"
    );
    Ok(())
}

/// Whether the file is in force and in the log, from which the leader learns what its shapes take for granted.
fn has_arrived(file: &LoadedShapes, in_force: &LoadedShapes) -> bool {
    in_force.version.text == file.version.text && in_force.version.number > 0
}

fn is_other_pool(a: &ShapesVersion, b: &ShapesVersion) -> bool {
    a.pool.is_some() && b.pool.is_some() && a.pool != b.pool
}

pub struct Keeper {
    pub in_force: Arc<ShapesInForce>,
    /// The node's own file, as it was at the start.
    own: Arc<LoadedShapes>,
    started: Given,
    /// What the data directory had at the start. An empty one cannot tell whether the file is new.
    record: Option<Option<Record>>,
    path: PathBuf,
    data_dir: PathBuf,
    rules: Rules,
    text_order: TextOrderPolicy,
    heartbeat: Duration,
    is_in_cluster: bool,
    report: Mutex<Report>,
}

#[derive(Default)]
struct Report {
    /// Why the file with which the node started is refused, if it is. It is `None` until that has been tried.
    start: Option<Result<(), String>>,
    /// Why a process that stands by would not be healthy after taking over.
    obstacle: Option<String>,
    /// Why the node's own file is not the one in force.
    file: Option<String>,
    /// The shapes in force that cannot be served.
    refused: Vec<String>,
}

/// What becomes of a file that has no fault.
enum Outcome {
    InForce,
    Outdated(&'static str),
}

impl Keeper {
    pub fn open(path: &Path, arguments: &ServeArguments) -> Result<Keeper> {
        let (own, data_dir) = (Arc::new(load(path)?), arguments.data_dir.clone());
        check_limits(&own.file, arguments.http.heartbeat)?;
        let record: Option<Option<Record>> = recall(&data_dir.join(RECORD));
        let given =
            recall::<LastGiven>(&data_dir.join(GIVEN)).filter(|it| it.file == Some(own.version.files[0]));
        let earlier = record.clone().flatten().map(|it| it.in_force);
        let earlier =
            earlier.filter(|it| !is_other_pool(it, &own.version)).map(|it| LoadedShapes::stored(it, &own));
        let (tables, max_window_rows) = (&arguments.access.tables, arguments.limits.max_window_rows);
        let in_force = Arc::new(ShapesInForce::new(
            own.clone(),
            earlier,
            Sizes::of(&arguments.limits)?.filter_basis(arguments.limits.view_bytes),
        ));
        let is_in_cluster = !arguments.is_single_process();
        if is_in_cluster {
            in_force.join_cluster();
        }
        Ok(Keeper {
            is_in_cluster,
            started: given.map_or_else(|| Given::now(&in_force), |it| it.given),
            in_force,
            own,
            record,
            path: path.into(),
            data_dir,
            rules: Rules { tables: tables.allowed_tables()?, scans: tables.scan_policy()?, max_window_rows },
            text_order: arguments.text_order.policy(),
            heartbeat: arguments.http.heartbeat,
            report: Mutex::default(),
        })
    }

    /// Whether its own file differs from the one it last ran with, and is not known to be older. An empty disk cannot tell.
    fn is_new(&self) -> Option<bool> {
        let (file, revision) = (self.own.version.files[0], self.own.version.revision);
        let is_news = |it: &Record| {
            it.own != file && !it.in_force.leads_from(it.own, file) && revision >= it.in_force.revision
        };
        self.record.as_ref().map(|it| it.as_ref().is_none_or(is_news))
    }

    /// Whether the node's own file may be a late one, which `in_force` has replaced. It is meant as a rollback only if
    /// the operator gave it to a node that had seen that version.
    fn may_be_late(&self, in_force: &ShapesVersion) -> bool {
        let (own, record) = (&self.own.version, self.record.as_ref().and_then(Option::as_ref));
        let is_old =
            in_force.files.contains(&own.files[0]) || record.is_some_and(|it| it.own == own.files[0]);
        let has_seen = record.is_some_and(|it| it.in_force.files[0] == in_force.files[0]);
        is_old && own.revision == in_force.revision && !(has_seen && self.is_new() == Some(true))
    }

    /// The version that the node last ran with, if it has since been given a new file.
    fn former(&self) -> Option<&Arc<ShapesVersion>> {
        let former = &self.record.as_ref()?.as_ref()?.in_force;
        (self.is_new() == Some(true) && !is_other_pool(former, &self.own.version)).then_some(former)
    }

    /// The former version, if the node has left it for `current` and the new file will not replace it. That happens when
    /// other nodes have the file already, or the database is another. Only the operator knows if it was meant to.
    fn left_behind(&self, current: &ShapesVersion) -> Option<&Arc<ShapesVersion>> {
        let has_started = self.report.lock().start == Some(Ok(()));
        self.former().filter(|former| {
            let is_ordered = current.number > 0 || current.pool.is_some() && former.pool.is_some();
            let is_followed = current.files.contains(&former.files[0])
                || is_ordered && current.is_related_to(former)
                || current.may_replace(former);
            !has_started && !is_followed && current.shares_a_shape_with(former)
        })
    }

    /// Refuses a file that is known to be new and has a typo. Any other must start, or a migration that broke one shape
    /// would take all the others down at the next restart.
    pub async fn check_at_start(&self, arguments: &ServeArguments) -> Result<()> {
        let Some(source) = arguments.source.config().ok().filter(|_| self.is_new() != Some(false)) else {
            return Ok(());
        };
        let find = async {
            let mut schema = Schema::open(&source, self.text_order).await?;
            let is_new = self.is_new() == Some(true)
                || !schema.database.json::<bool>(IS_INSTALLED, &[&source.schema()?]).await?;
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

    /// A deploy ends the old process once the new one stands by, so the shapes that it changes are checked before that.
    async fn check_for_takeover(self: Arc<Self>, source: sv_postgres::Config) {
        while matches!(*self.report.lock(), Report { start: None, obstacle: Some(_), .. }) {
            let check = async {
                let mut schema = Schema::open(&source, self.text_order).await?;
                if self.record.is_some() {
                    return self.check_changes(&self.own, Some(&self.in_force.current()), &mut schema).await;
                }
                let kept = KEPT_SHAPES.replace("@name@", &source.schema()?);
                let named_shapes = schema.database.json(&kept, &[]).await?;
                let (kept, own) = (Catalog { named_shapes, ..Catalog::default() }, &self.own.version);
                let mut replaced =
                    kept.named_shapes.iter().filter(|it| own.may_replace(it) || it.may_replace(own));
                match kept.shapes_for(own).or_else(|| replaced.next()) {
                    Some(old) if old.revision > own.revision => Ok(()),
                    old => {
                        let old = old.map(|it| LoadedShapes::stored(it.clone(), &self.own));
                        self.check_changes(&self.own, old.as_ref(), &mut schema).await
                    }
                }
            };
            let obstacle = check.await.err().map(|error| format!("{error:#}"));
            self.report.lock().obstacle = obstacle;
            sleep(RETRY_INTERVAL).await;
        }
        self.report.lock().obstacle = None;
    }

    pub fn obstacle(&self) -> Option<String> {
        let obstacle = self.report.lock().obstacle.clone()?;
        Some(format!("this process could not take over with {}: {obstacle}", self.path.display()))
    }

    /// Takes the changes that the directory's last owner saw while this process stood by.
    pub fn take_over(&self) {
        let (current, saved) =
            (self.in_force.current(), recall(&self.data_dir.join(RECORD)).map(|it: Record| it.in_force));
        let is_later =
            |it: &Arc<ShapesVersion>| it.is_related_to(&current.version) && it.is_after(&current.version);
        if let Some(saved) = saved.filter(is_later) {
            self.in_force.recall(saved);
            if current.version.text == self.own.version.text {
                self.in_force.confirm();
            }
        }
    }

    /// The warnings, or why the node must take no clients. A deploy then stops at the first node that has a bad file.
    pub fn health(&self) -> Result<Vec<String>, String> {
        self.in_force.check_readable()?;
        let Report { start, file, refused, .. } = &*self.report.lock();
        let start = start.clone().unwrap_or(Err(UNCHECKED.into()));
        start.map_err(|reason| self.not_in_force(&reason))?;
        let Withheld {
            by_own_file,
            by_higher_revision,
            by_later_pool,
            by_hearsay,
            by_rival,
            by_policies,
            by_names,
        } = self.in_force.withheld();
        let withheld = [
            (by_own_file, "they differ between the file in force and the one with which this node started"),
            (
                &by_higher_revision | &by_later_pool,
                "they differ in a file with a higher `revision`. Bring this node's file up to date, or give it a \
                `pool` if that file is for other nodes",
            ),
            (
                by_hearsay,
                "they differ in a later file that may be for other nodes, or for another database. Bring this node's file \
                up to date if need be, and send SIGHUP",
            ),
            (by_rival, RIVALLED),
            (by_policies, super::rls::STALE),
        ];
        let withheld = withheld.into_iter().filter(|(shapes, _)| !shapes.is_empty());
        let withheld = withheld.map(|(shapes, why)| {
            format!("the shapes {} are refused, since {why}", Vec::from_iter(shapes).join(", "))
        });
        let withheld = withheld.chain(
            by_names
                .iter()
                .map(|(shape, why)| format!("the shape {shape} is refused, since {why}. {MISNAMED}")),
        );
        let unhashed = super::rls::warning_of_missing_rights(&self.in_force.current().file);
        Ok(file.iter().cloned().chain(withheld).chain(unhashed).chain(refused.iter().cloned()).collect())
    }

    /// `dev` takes the file whenever it has changed. `serve` waits for SIGHUP, since a file that is half written can be
    /// valid, and lack a `where`.
    pub fn spawn(
        self: Arc<Self>,
        node: Arc<dyn Node>,
        arguments: &ServeArguments,
        is_standby: bool,
    ) -> Result<()> {
        let hangups =
            (!arguments.is_dev).then(|| instructions::hangups(self.path.clone(), self.in_force.clone()));
        let hangups = hangups.transpose()?;
        if !is_standby {
            self.note(&self.first_instruction(arguments.is_dev));
        }
        if arguments.is_single_process()
            && self.is_new().unwrap_or(self.own.version.revision.is_some() || self.own.version.pool.is_some())
            && let Ok(source) = arguments.source.config()
        {
            self.report.lock().obstacle = Some(UNCHECKED.into());
            tokio::spawn(self.clone().check_for_takeover(source));
        }
        tokio::spawn(async move {
            let serving = &loop {
                match node.serving() {
                    Some(serving) => break serving,
                    None => sleep(ROUND / 10).await,
                }
            };
            self.present_record(serving).await;
            tokio::join!(
                self.take_changes(serving, hangups),
                self.keep_logged(serving),
                self.keep_checked(serving)
            )
        });
        Ok(())
    }

    /// Finds out whether the version from the data directory is this deployment's. It is if the log has it, or if it
    /// names the leader's database.
    async fn present_record(&self, (serve, ingest): &Serving) {
        while let Some(version) = self.in_force.recalled().filter(|it| it.text != self.own.version.text) {
            if serve.pass_source(serve.epoch().unwrap_or_default()).await.is_ok() {
                let (catalog, own) = (serve.catalog(), self.own.version.files[0]);
                let had_file = self.record.iter().flatten().any(|it| it.own == own);
                if catalog.shapes_for(&version).is_some() && !catalog.lacks_shapes(&version) {
                    break;
                } else if version.database.is_none() {
                    return self.in_force.reject_recalled(&self.own, had_file);
                }
                match ingest.change_shapes((*version).clone()).await {
                    Ok(_) => break,
                    Err(IngestError::Invalid(_)) => {
                        return self.in_force.reject_recalled(&self.own, had_file);
                    }
                    Err(_) => {}
                }
            }
            sleep(ROUND / 5).await;
        }
        self.in_force.accept_recalled();
    }

    fn first_instruction(&self, is_dev: bool) -> Instruction {
        if is_dev {
            return Instruction::request(&self.path, Given::now(&self.in_force));
        }
        let (file, shapes) = (Some(self.own.version.files[0]), Ok(self.own.clone()));
        Instruction { occasion: Occasion::Start, given: self.started, file, shapes }
    }

    /// A restart with the same file is no new instruction, and keeps the date of this one.
    fn note(&self, instruction: &Instruction) {
        _ = save(&self.data_dir.join(GIVEN), &LastGiven { file: instruction.file, given: instruction.given });
    }

    fn not_in_force(&self, reason: &str) -> String {
        format!("{} is not in force: {reason}", self.path.display())
    }

    async fn take_changes(
        &self,
        serving: &Serving,
        mut hangups: Option<UnboundedReceiver<Instruction>>,
    ) -> Infallible {
        let (is_dev, mut own, mut saved) = (hangups.is_none(), self.own.version.files[0], None);
        let (mut last_read, mut last_tried, mut reason, mut start) = (Some(own), Some(own), None, Ok(()));
        let (mut due, mut is_noted) = (Some((self.first_instruction(is_dev), None)), false);
        // A file that was refused is tried again only while no other has taken its place on the disk.
        let is_due = |(instruction, retry): &mut (Instruction, Option<Instant>)| {
            let is_on_disk = || file_at(&self.path).is_none_or(|it| Some(it) == instruction.file);
            retry.is_none_or(|at| at <= Instant::now() && is_on_disk())
        };
        loop {
            while let Some((instruction, retry)) = due.take_if(is_due) {
                self.note(&instruction);
                if retry.is_none() && instruction.file != Some(self.in_force.current().version.files[0]) {
                    self.report.lock().file = Some(self.not_in_force(WAITING));
                }
                (last_tried, is_noted) = (instruction.file, true);
                let next_hangup = async { hangups.as_mut()?.recv().await };
                let outcome = tokio::select! {
                    biased;
                    Some(next) = next_hangup => {
                        due = Some((next, None));
                        continue;
                    }
                    outcome = self.apply(&instruction, serving) => outcome.map_err(|error| format!("{error:#}")),
                };
                let has_started = self.report.lock().start == Some(Ok(()));
                if !has_started {
                    start = outcome.as_ref().map(drop).map_err(String::clone);
                }
                reason = match outcome {
                    Ok(Outcome::InForce) => None,
                    Ok(Outcome::Outdated(why)) => Some(why.into()),
                    Err(error) => {
                        if reason.as_ref() != Some(&error) {
                            tracing::error!(%error, "the shapes stay as they were");
                        }
                        if !has_started && let Ok(shapes) = &instruction.shapes {
                            self.in_force.replace_own(shapes.clone());
                        }
                        due = (is_dev || !has_started)
                            .then(|| (instruction, Some(Instant::now() + RETRY_INTERVAL)));
                        Some(error)
                    }
                };
            }
            let on_disk = file_at(&self.path);
            let shapes = self.in_force.current();
            let is_in_force = on_disk == Some(shapes.version.files[0]);
            if is_in_force && own != shapes.version.files[0] {
                own = shapes.version.files[0];
                self.in_force.confirm();
            }
            if is_in_force && std::mem::take(&mut is_noted) {
                _ = fs::remove_file(self.data_dir.join(GIVEN));
            }
            start = if self.in_force.is_own_file_open() { start } else { Ok(()) };
            // At the next start, a file that was refused must still look new, and one that is in doubt must still be so.
            let Withheld { by_hearsay, by_later_pool, .. } = self.in_force.withheld();
            let is_settled = start.is_ok() && by_hearsay.is_empty() && by_later_pool.is_empty();
            let record = Some(Record { own, in_force: shapes.version.clone() });
            if is_settled && saved != record && save(&self.data_dir.join(RECORD), &record).is_ok() {
                saved = record;
            }
            let reason = reason.as_deref().filter(|_| on_disk == last_tried);
            let reason = reason.unwrap_or("bring it up to date, or send SIGHUP to apply it");
            {
                let mut report = self.report.lock();
                (report.start, report.file) = (
                    Some(start.clone().map_err(|_| reason.into())),
                    (!is_in_force).then(|| self.not_in_force(reason)),
                );
            }
            let has_settled = std::mem::replace(&mut last_read, on_disk) == on_disk;
            let request = match &mut hangups {
                Some(hangups) => timeout(ROUND, hangups.recv()).await.ok().flatten(),
                None if has_settled && on_disk != last_tried => {
                    Some(Instruction::request(&self.path, Given::now(&self.in_force)))
                }
                None => {
                    sleep(ROUND).await;
                    None
                }
            };
            due = request.map(|it| (it, None)).or(due);
        }
    }

    /// Puts the file in force. While Postgres is down, it waits.
    async fn apply(&self, instruction: &Instruction, serving: &Serving) -> Result<Outcome> {
        let Instruction { occasion, given, .. } = *instruction;
        let new = instruction.shapes.clone().map_err(anyhow::Error::msg)?;
        check_limits(&new.file, self.heartbeat)?;
        let mut has_warned = self.report.lock().start.is_none();
        loop {
            match self.try_to_apply(&new, given, occasion, serving).await {
                Err(error) if error.is::<IngestError>() || error.is::<sv_serve::Refusal>() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(%error, "the new shapes are not in force yet");
                    }
                    sleep(ROUND / 5).await;
                }
                outcome => return outcome,
            }
        }
    }

    async fn try_to_apply(
        &self,
        new: &LoadedShapes,
        given: Given,
        occasion: Occasion,
        serving: &Serving,
    ) -> Result<Outcome> {
        let (serve, ingest) = serving;
        loop {
            serve.health()?;
            serve.pass_source(serve.epoch().unwrap_or_default()).await?;
            self.in_force.note_caught_up(given.number);
            let (old, catalog) = (self.in_force.current(), serve.catalog());
            let is_first = old.version.text == new.version.text;
            ensure!(!is_first || self.in_force.withheld().by_rival.is_empty(), RIVALLED);
            if let Some(former) = self.left_behind(&old.version)
                && let hearsay = new.version.as_hearsay_against(former, given.number)
                && catalog.lacks_shapes(&hearsay)
            {
                let former = LoadedShapes::stored(former.clone(), new);
                self.check_changes(new, Some(&former), &mut Schema::of(serving.clone(), self.text_order))
                    .await?;
                ingest.change_shapes(hearsay).await?;
            }
            let mut version = new.replacing(&old, given.number);
            // A single process has no fellows, so its new file replaces those that it had with other directories.
            if !self.is_in_cluster {
                catalog
                    .named_shapes
                    .iter()
                    .filter(|it| it.rivals(&old.version) && old.version.number == 0)
                    .for_each(|it| version.note_replaced(it));
            }
            let is_request = occasion == Occasion::Request;
            // A node that has come back from the hearsay's own file says that it is no longer meant.
            let is_taken_back = |it: &ShapesVersion| {
                is_first
                    && it.number <= given.number
                    && self.former().is_some_and(|left| left.text == it.text)
            };
            let mut overruled = self.in_force.hearsay();
            overruled.retain(|it| is_request || is_taken_back(it));
            for hearsay in &overruled {
                version.number = version.number.max(hearsay.number);
                if hearsay.is_for_same_nodes(&old.version) {
                    version.note_replaced(hearsay);
                }
            }
            let goes_back = self.former().is_some_and(|it| it.files[1..].contains(&new.version.files[0]));
            version.is_deliberate = is_request || goes_back;
            if has_arrived(new, &old) || is_first && !catalog.lacks_shapes(&version) {
                // A request is logged even if it changes nothing, since an earlier one may still be on its way.
                let is_news = is_request && old.version.number < given.number || !overruled.is_empty();
                if is_news && catalog.lacks_shapes(&version) {
                    ingest.change_shapes(version).await?;
                    continue;
                }
                self.in_force.confirm();
                return Ok(Outcome::InForce);
            } else if is_other_pool(&new.version, &old.version) {
                bail!("a change of `pool` takes a restart");
            } else if new.version.revision < old.version.revision {
                return Ok(Outcome::Outdated(LOWER_REVISION));
            } else if self.is_in_cluster && !is_first && new.version.revision == old.version.revision {
                // A node that merely restarts with a replaced file stays healthy.
                ensure!(old.version.files.contains(&new.version.files[0]), SAME_REVISION);
                return Ok(Outcome::Outdated(SAME_REVISION));
            } else if occasion == Occasion::Start
                && !is_first
                && (!self.in_force.is_own_file_open() || self.may_be_late(&old.version))
            {
                return Ok(Outcome::Outdated(REPLACED));
            } else if !is_first
                && new.version.revision == old.version.revision
                && given.is_overtaken_by(&old.version)
            {
                return Ok(Outcome::Outdated(OVERTAKEN));
            }
            // Only what changes is checked: a shape that a migration has broken must not keep another from being tightened,
            // and an engine often starts before the migration that makes its tables.
            let lower = catalog.named_shapes.iter().find(|it| is_first && version.may_replace(it));
            let lower = lower.map(|it| LoadedShapes::stored(it.clone(), new));
            let replaced = if is_first { lower.as_ref() } else { Some(&*old) };
            // A first revision stops the nodes whose files have none, and the log does not have those files.
            let may_replace_unknown = (version.revision.is_some() && version.pool.is_none())
                && self.is_new() != Some(false)
                && !catalog.tables.is_empty();
            if replaced.is_some() || may_replace_unknown {
                self.check_changes(new, replaced, &mut Schema::of(serving.clone(), self.text_order)).await?;
            }
            ingest.change_shapes(version).await?;
        }
    }

    /// The log and Postgres can both have lost the version in force, as when a dump is restored beside a new log. A node
    /// that has run all along knows that it is this deployment's, whatever the database is now.
    async fn keep_logged(&self, (serve, ingest): &Serving) -> Infallible {
        loop {
            let version = self.in_force.current().version.clone();
            if version.number > 0 && serve.catalog().lacks_shapes(&version) {
                _ = ingest.change_shapes(ShapesVersion { database: None, ..(*version).clone() }).await;
            }
            sleep(ROUND).await;
        }
    }

    async fn keep_checked(&self, serving: &Serving) -> Infallible {
        let (mut checked, mut has_passed, mut due) = ((None, Weak::new()), false, Instant::now());
        loop {
            sleep(ROUND).await;
            let (shapes, Ok(())) = (self.in_force.current(), serving.0.health()) else { continue };
            let now = (Some(shapes.version.files[0]), Arc::downgrade(&serving.0.catalog()));
            if checked.0 == now.0 && (Instant::now() < due || has_passed && checked.1.ptr_eq(&now.1)) {
                continue;
            }
            let Ok(refused) =
                self.refused(&shapes.file, None, &mut Schema::of(serving.clone(), self.text_order)).await
            else {
                sleep(CHECK_INTERVAL / 4).await;
                continue;
            };
            (checked, has_passed, due) = (now, refused.is_empty(), Instant::now() + CHECK_INTERVAL);
            let refused =
                Vec::from_iter(refused.iter().map(|it| format!("{}, {}", self.path.display(), it.message)));
            let known = std::mem::replace(&mut self.report.lock().refused, refused.clone());
            for problem in refused.iter().filter(|it| !known.contains(it)) {
                tracing::warn!(%problem, "a named shape cannot be served");
            }
        }
    }

    async fn check_changes(
        &self,
        new: &LoadedShapes,
        old: Option<&LoadedShapes>,
        schema: &mut Schema<impl Database>,
    ) -> Result<()> {
        let refused = self.refused(&new.file, old, schema).await?;
        ensure!(refused.is_empty(), Vec::from_iter(refused.into_iter().map(|it| it.message)).join("; "));
        Ok(())
    }

    /// It leaves out the shapes that `old` defines alike, whose tables may be locked.
    async fn refused(
        &self,
        file: &ShapesFile,
        old: Option<&LoadedShapes>,
        schema: &mut Schema<impl Database>,
    ) -> Result<Vec<check::Finding>> {
        let changed =
            file.shapes.keys().filter(|name| old.is_none_or(|old| !file.defines_alike(name, &old.file)));
        let findings = check::check_some(file, changed.collect(), &self.rules, schema).await?;
        Ok(findings.into_iter().filter(|it| it.verdict == Verdict::Refused).collect())
    }
}
