//! Decides which named shapes a node serves, and under what limits. New requests and open streams both go by it.
//!
//! The version in force follows the catalog, and never goes back. Another file *contests* it if the operator may have
//! meant that one instead: the file with which the node started, or a [possible successor](ShapesVersion::may_replace).
//! The node then serves only the shapes on which they all agree, under the lowest of their limits. Nor does it serve a shape
//! that was [imported](super::imported) from policies or rights which have changed since, or one whose
//! [names](super::used_names) a migration has given to other columns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::RwLock;
use sv_model::{Catalog, FileId, Position, ShapeName, ShapesVersion};
use sv_serve::ShapesJudge;
use tokio::time::timeout;

use super::claims;
use super::error::AccessError;
use super::named::NamedShape;
use super::quota::Limits;
use super::shapes_file::ShapesFile;
use crate::transport::problem::Problem;
use crate::upstream::Upstream;

/// How long a request for an unknown shape waits for the log, which may be about to bring it.
const NEW_SHAPE_PATIENCE: Duration = Duration::from_secs(2);

const CONTESTED: &str =
    "this node cannot tell which definition of the shape is meant: its health check says why";
const MISNAMED: &str = "a migration has given a name in the shape to another column or table: this node's health check says which";
const STALE: &str =
    "the policies or rights from which the shape was imported have changed: run import-rls again";

/// A version, with its file parsed.
pub struct LoadedShapes {
    pub version: Arc<ShapesVersion>,
    pub file: ShapesFile,
    /// Why this build cannot read the version. Its `file` then has no shapes.
    unreadable: Option<String>,
}

impl LoadedShapes {
    fn new(version: Arc<ShapesVersion>, file: ShapesFile) -> LoadedShapes {
        LoadedShapes { file, version, unreadable: None }
    }

    /// A version that some node has put in force. If this build cannot read it, it has the limits of the `known` one, and
    /// can be replaced like any other.
    pub fn stored(version: Arc<ShapesVersion>, known: &LoadedShapes) -> LoadedShapes {
        match ShapesFile::parse_accepted(&version.text) {
            Ok(file) => LoadedShapes::new(version, file),
            Err(error) => {
                let mut file = ShapesFile::parse("[shapes]").expect("a file may have no shapes");
                file.limits = known.file.limits;
                let above =
                    version.revision.map(|it| format!(" and a `revision` above {it}")).unwrap_or_default();
                let why = format!(
                    "this build cannot read the shapes in force. Replace them, with SIGHUP{above}: {error}"
                );
                LoadedShapes { version, file, unreadable: Some(why) }
            }
        }
    }

    /// A file that replaces no other.
    pub fn first(text: String) -> Result<LoadedShapes, AccessError> {
        let id = FileId::of(&text);
        let file = ShapesFile::parse(&text)?;
        let (revision, pool) = (file.revision, file.pool.clone());
        let defined_in = file.shapes.keys().map(|name| (name.clone(), id)).collect();
        let access = file.shapes.keys().map(|name| (name.clone(), file.access(name))).collect();
        let version =
            ShapesVersion { revision, pool, text, files: vec![id], defined_in, access, ..Default::default() };
        Ok(LoadedShapes::new(Arc::new(version), file))
    }

    /// The version in which this file replaces another. Its number is at least `now`, so that it also wins over changes
    /// that the node has missed.
    pub fn replacing(&self, earlier: &LoadedShapes, now: u64) -> ShapesVersion {
        let mut version =
            ShapesVersion { number: now.max(earlier.version.number + 1), ..(*self.version).clone() };
        for (name, file) in &earlier.version.defined_in {
            if self.file.defines_alike(name, &earlier.file) {
                version.defined_in.insert(name.clone(), *file);
            }
        }
        version.note_replaced(&earlier.version);
        version
    }
}

/// The version in force, as of one catalog.
pub(crate) struct Served {
    pub shapes: Arc<LoadedShapes>,
    /// See [`ShapesFile::starts`].
    starts: BTreeMap<String, Position>,
    /// The shapes that have a start, as have all that their relations lead to. A stream ends when its name changes, even if
    /// the node never saw the catalog in which it was shut out.
    names: BTreeMap<String, Arc<ShapeName>>,
}

impl Served {
    fn new(shapes: Arc<LoadedShapes>, catalog: &Catalog) -> Served {
        let starts = shapes.file.starts(&shapes.version, catalog);
        let name = |name: &String| {
            let mut reached = shapes.file.reached_from(name).into_iter();
            let latest =
                reached.try_fold(Position::default(), |latest, it| Some(latest.max(*starts.get(it)?)));
            let file = shapes.version.defined_in.get(name)?.since(latest?);
            Some((name.clone(), Arc::new(ShapeName { name: name.clone(), file, is_relayed: false })))
        };
        let names = shapes.file.shapes.keys().filter_map(name).collect();
        Served { shapes, starts, names }
    }

    pub fn get(&self, name: &str) -> Option<(&NamedShape, &Arc<ShapeName>)> {
        Some((self.shapes.file.shapes.get(name)?, self.names.get(name)?))
    }

    /// Since when all these shapes have given the access that they give now.
    pub fn start_of<'a>(&self, names: impl Iterator<Item = &'a str>) -> Position {
        names.filter_map(|it| self.starts.get(it).copied()).max().unwrap_or_default()
    }
}

pub struct ShapesInForce {
    judge: Arc<Judge>,
    upstream: OnceLock<Upstream>,
}

struct Judge(RwLock<State>);

struct State {
    current: Arc<LoadedShapes>,
    served: Arc<Served>,
    /// Why this build cannot read a file that is in the catalog. It then serves no shape.
    unreadable: Option<String>,
    /// The file with which the node is to start, until that is in force or has been given up.
    own: Option<Arc<LoadedShapes>>,
    /// The date of the node's last instruction, once it has read the log up to that. A later one overrules `own`.
    caught_up: Option<u64>,
    /// The version from the data directory, until that is known to be this deployment's or another database's.
    recalled: Option<Arc<ShapesVersion>>,
    /// That version, if it is another database's but may still be meant.
    hearsay: Option<Arc<ShapesVersion>>,
    /// The pools that there were when the node started, if it had no data directory to show that its file is still wanted.
    earlier_pools: Option<BTreeSet<String>>,
    catalog: Arc<Catalog>,
    view_bytes: usize,
    /// Whether the node is one of a cluster, where a file also has [rivals](ShapesVersion::rivals).
    is_in_cluster: bool,
    limits: Limits,
    withheld: Withheld,
}

/// The shapes that a node refuses because they are contested, or no longer mean what they did.
#[derive(Clone, Default)]
pub struct Withheld {
    pub by_own_file: BTreeSet<String>,
    pub by_higher_revision: BTreeSet<String>,
    pub by_later_pool: BTreeSet<String>,
    pub by_hearsay: BTreeSet<String>,
    pub by_rival: BTreeSet<String>,
    pub by_policies: BTreeSet<String>,
    /// Each comes with the reason.
    pub by_names: BTreeMap<String, String>,
}

impl Withheld {
    fn contested(&self) -> [&BTreeSet<String>; 5] {
        [&self.by_own_file, &self.by_higher_revision, &self.by_later_pool, &self.by_hearsay, &self.by_rival]
    }

    fn is_any_contested(&self) -> bool {
        self.contested().iter().any(|it| !it.is_empty())
    }

    fn has(&self, name: &str) -> bool {
        self.by_policies.contains(name)
            || self.by_names.contains_key(name)
            || self.contested().iter().any(|it| it.contains(name))
    }
}

impl State {
    fn take(&mut self, version: Arc<ShapesVersion>) {
        let (mut new, current) = (LoadedShapes::stored(version, &self.current), &self.current);
        // A shape that has not changed keeps its count of open requests.
        let is_kept = |name: &String| {
            new.unreadable.is_none()
                && current.version.defined_in.get(name) == new.version.defined_in.get(name)
        };
        let unchanged = Vec::from_iter(current.file.shapes.iter().filter(|(it, _)| is_kept(it)));
        new.file.shapes.extend(unchanged.into_iter().map(|(name, shape)| (name.clone(), shape.clone())));
        let ShapesVersion { number, revision, is_deliberate, .. } = *new.version;
        let is_other_file = new.version.files[0] != current.version.files[0];
        if is_other_file {
            tracing::info!(shapes = new.file.shapes.len(), "a new file of shapes is in force");
        }
        let is_instruction = is_other_file || is_deliberate && number > current.version.number;
        if let Some(date) = self.caught_up.filter(|_| is_instruction) {
            self.own.take_if(|own| (own.version.revision, date) <= (revision, number));
        }
        self.current = Arc::new(new);
    }

    fn possible_successors(&self) -> impl Iterator<Item = &Arc<ShapesVersion>> {
        let current = &self.current.version;
        let all = self.catalog.named_shapes.iter().chain(&self.hearsay);
        let came_first = |it: &ShapesVersion| {
            self.earlier_pools.iter().zip(&it.pool).any(|(all, pool)| all.contains(pool))
        };
        all.filter(move |it| {
            it.may_replace(current)
                || self.is_in_cluster && it.rivals(current)
                || it.may_have_pooled(current) && came_first(it)
        })
    }

    fn decide(&mut self) {
        let (catalog, current) = (self.catalog.clone(), self.current.version.clone());
        if let (Some(pools), Some(_)) = (&mut self.earlier_pools, &self.own) {
            pools.extend(catalog.named_shapes.iter().filter_map(|it| it.pool.clone()));
        }
        // A node that starts with the file of other nodes joins them, and does not bring its former fellows along.
        let joined = self.own.as_ref().and_then(|own| catalog.shapes_for(&own.version));
        if let Some(later) =
            joined.filter(|it| !it.is_related_to(&current)).or(catalog.shapes_after(&current))
        {
            self.take(later.clone());
        }
        self.recalled.take_if(|recalled| {
            let logged = catalog.shapes_for(recalled);
            let is_same_database =
                |it: &ShapesVersion| it.database.is_some() && it.database == recalled.database;
            logged.is_some_and(|it| is_same_database(it) || it.number == recalled.number)
        });
        let LoadedShapes { file, unreadable, .. } = &*self.current;
        self.unreadable = unreadable.clone();
        let (mut limits, mut withheld) = (file.limits.on_node_with(self.view_bytes), Withheld::default());
        withheld.by_policies = file.stale_shapes(&catalog.policies).into_keys().collect();
        withheld.by_names = file.misnamed_shapes(&catalog.meanings);
        let mut contest = |other: &ShapesFile, withheld: &mut BTreeSet<String>| {
            limits = limits.within(other.limits.on_node_with(self.view_bytes));
            let names = file.shapes.keys().chain(other.shapes.keys());
            withheld.extend(names.filter(|name| !file.defines_alike(name, other)).cloned());
        };
        if let Some(own) = &self.own {
            contest(&own.file, &mut withheld.by_own_file);
        }
        for higher in Vec::from_iter(self.possible_successors().cloned()) {
            let names = match higher.is_hearsay {
                true => &mut withheld.by_hearsay,
                false if higher.revision == self.current.version.revision => &mut withheld.by_rival,
                false if higher.may_have_pooled(&self.current.version) => &mut withheld.by_later_pool,
                false => &mut withheld.by_higher_revision,
            };
            let higher = LoadedShapes::stored(higher, &self.current);
            contest(&higher.file, names);
            self.unreadable = higher.unreadable.or(self.unreadable.take());
        }
        (self.limits, self.withheld) = (limits, withheld);
        self.served = Arc::new(Served::new(self.current.clone(), &catalog));
    }
}

impl ShapesJudge for Judge {
    fn take_catalog(&self, catalog: &Arc<Catalog>) {
        let mut state = self.0.write();
        state.catalog = catalog.clone();
        state.decide();
    }

    fn serves(&self, shape: &ShapeName) -> bool {
        let State { served, unreadable, withheld, .. } = &*self.0.read();
        let is_in_force = served.names.get(&shape.name).is_some_and(|it| **it == *shape);
        is_in_force && unreadable.is_none() && !withheld.has(&shape.name)
    }
}

impl ShapesInForce {
    /// A node starts with its `own` file, and with the version that was in force when it last ran, if it knows that.
    pub fn new(own: Arc<LoadedShapes>, earlier: Option<LoadedShapes>, view_bytes: usize) -> ShapesInForce {
        let recalled = earlier.as_ref().map(|it| it.version.clone()).filter(|it| it.number > 0);
        let earlier_pools = earlier.is_none().then(BTreeSet::new);
        let (current, own) = (earlier.map_or(own.clone(), Arc::new), Some(own));
        let (unreadable, caught_up, hearsay, catalog, limits, withheld) = Default::default();
        let mut state = State {
            served: Arc::new(Served::new(current.clone(), &Catalog::default())),
            current,
            unreadable,
            own,
            caught_up,
            recalled,
            hearsay,
            earlier_pools,
            catalog,
            view_bytes,
            is_in_cluster: false,
            limits,
            withheld,
        };
        state.decide();
        ShapesInForce { judge: Arc::new(Judge(RwLock::new(state))), upstream: OnceLock::new() }
    }

    /// Says that other nodes share the log. Call it before [`ShapesInForce::follow`].
    pub fn join_cluster(&self) {
        self.judge.0.write().is_in_cluster = true;
    }

    /// Call it before the node takes any request.
    pub fn follow(&self, upstream: &Upstream) {
        self.upstream.get_or_init(|| upstream.clone()).judge_shapes_by(self.judge.clone());
    }

    /// Takes a version that the log may lack. It ends no stream, so call it before [`ShapesInForce::follow`].
    pub fn recall(&self, version: Arc<ShapesVersion>) {
        let mut state = self.judge.0.write();
        state.recalled = Some(version.clone()).filter(|it| it.number > 0);
        state.take(version);
        state.decide();
    }

    /// The version from the data directory, while it may be another deployment's.
    pub fn recalled(&self) -> Option<Arc<ShapesVersion>> {
        self.judge.0.read().recalled.clone()
    }

    pub fn accept_recalled(&self) {
        let mut state = self.judge.0.write();
        state.recalled = None;
        state.decide();
    }

    /// Begins again from the node's own file, since the version from the data directory is another database's.
    pub fn reject_recalled(&self, own: &LoadedShapes, may_be_meant: bool) {
        let mut state = self.judge.0.write();
        let Some(recalled) = state.recalled.take() else { return };
        state.hearsay =
            may_be_meant.then(|| Arc::new(ShapesVersion { is_hearsay: true, ..(*recalled).clone() }));
        state.take(own.version.clone());
        state.decide();
    }

    /// The hearsay versions that contest the one in force.
    pub fn hearsay(&self) -> Vec<Arc<ShapesVersion>> {
        self.judge.0.read().possible_successors().filter(|it| it.is_hearsay).cloned().collect()
    }

    /// Says that the node has read the log up to an instruction of this date. Any later one overrules its own file.
    pub fn note_caught_up(&self, date: u64) {
        self.judge.0.write().caught_up = Some(date);
    }

    /// Says that the node is to start with this file, and not with the one that it had.
    pub fn replace_own(&self, file: Arc<LoadedShapes>) {
        let mut state = self.judge.0.write();
        state.own = state.own.take().and(Some(file));
        state.decide();
    }

    /// Says that the operator means the version in force, whatever file the node started with.
    pub fn confirm(&self) {
        let mut state = self.judge.0.write();
        if state.own.take().is_some() {
            state.decide();
        }
    }

    /// Whether the file that the node started with may still be the one that is meant.
    pub fn is_own_file_open(&self) -> bool {
        self.judge.0.read().own.is_some()
    }

    pub fn current(&self) -> Arc<LoadedShapes> {
        self.judge.0.read().current.clone()
    }

    /// It fails while the node serves no shape, because this build cannot read a file that is in the catalog.
    pub fn check_readable(&self) -> Result<(), String> {
        self.judge.0.read().unreadable.clone().map_or(Ok(()), Err)
    }

    pub fn withheld(&self) -> Withheld {
        self.judge.0.read().withheld.clone()
    }

    pub(crate) fn limits(&self) -> Limits {
        self.judge.0.read().limits
    }

    /// The claims that the shapes use, as JSON pointers. A contested shape may use others, so there is then no answer.
    pub(crate) fn claims(&self) -> Result<BTreeSet<String>, Problem> {
        let State { current, unreadable, withheld, .. } = &*self.judge.0.read();
        if unreadable.is_some() || withheld.is_any_contested() {
            return Err(Problem::Unavailable("this node cannot tell which shapes are in force"));
        }
        Ok(current.file.shapes.values().flat_map(|shape| shape.claims()).map(claims::pointer).collect())
    }

    /// Another node may already serve a shape that this one has yet to hear of, so it catches up before it says no.
    pub(crate) async fn having(&self, name: &str) -> Result<Arc<Served>, Problem> {
        let current = || match &*self.judge.0.read() {
            State { unreadable: Some(_), .. } => {
                Err(Problem::Unavailable("this node cannot read the shapes"))
            }
            State { withheld, .. } if withheld.by_policies.contains(name) => Err(Problem::Unavailable(STALE)),
            State { withheld, .. } if withheld.by_names.contains_key(name) => {
                Err(Problem::Unavailable(MISNAMED))
            }
            State { withheld, .. } if withheld.has(name) => Err(Problem::Unavailable(CONTESTED)),
            State { current, served, .. }
                if current.file.shapes.contains_key(name) && served.get(name).is_none() =>
            {
                Err(Problem::Unavailable("the shape's new definition is not in force yet"))
            }
            State { served, .. } => Ok(served.clone()),
        };
        let shapes = current()?;
        match self.upstream.get() {
            Some(upstream)
                if !shapes.names.contains_key(name)
                    && let Some(epoch) = upstream.epoch() =>
            {
                _ = Box::pin(timeout(NEW_SHAPE_PATIENCE, upstream.pass_source(epoch))).await;
                current()
            }
            _ => Ok(shapes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(revision: u64, rest: &str) -> LoadedShapes {
        LoadedShapes::first(format!("revision = {revision}\nshapes.tasks.table = 'tasks'\n{rest}")).unwrap()
    }

    fn apply(shapes: &ShapesInForce, catalog: &mut Arc<Catalog>, new: &LoadedShapes) {
        Arc::make_mut(catalog).change_shapes(new.replacing(&shapes.current(), 0));
        shapes.judge.take_catalog(catalog);
    }

    #[test]
    fn a_shape_is_withdrawn_however_many_files_it_has_outlasted() {
        let (shapes, mut catalog) = (ShapesInForce::new(file(0, "").into(), None, 0), Arc::default());
        let name = shapes.judge.0.read().served.names["tasks"].clone();
        for revision in 1..1100 {
            apply(&shapes, &mut catalog, &file(revision, ""));
            assert!(shapes.judge.serves(&name));
        }
        let sleeper = ShapesInForce::new(file(0, "").into(), None, 0);
        apply(&shapes, &mut catalog, &file(1100, "shapes.tasks.where = 'id = 1'"));
        sleeper.judge.take_catalog(&catalog);
        assert!(!shapes.judge.serves(&name) && !sleeper.judge.serves(&name));
    }

    #[test]
    fn a_node_in_doubt_applies_the_shorter_offset_age() {
        let (strict, lax) =
            (file(1, "limits.max_offset_age = '3s'"), file(1, "limits.max_offset_age = '9s'"));
        let (shapes, mut catalog) = (ShapesInForce::new(strict.into(), None, 0), Arc::default());
        apply(&shapes, &mut catalog, &lax);
        assert_eq!(shapes.limits().max_offset_age, Some(Duration::from_secs(3)));
        shapes.confirm();
        assert_eq!(shapes.limits().max_offset_age, Some(Duration::from_secs(9)));
    }
}
