//! The version of the named shapes that a node answers by. It follows the catalog, and never goes back.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::RwLock;
use sv_model::{FileId, ShapeName, ShapesVersion};
use sv_serve::Serve;
use tokio::time::timeout;

use super::error::AccessError;
use super::named::NamedShape;
use super::shapes_file::ShapesFile;
use crate::transport::problem::Problem;

/// How long a request for an unknown shape waits for the log, which may be about to bring it.
const NEW_SHAPE_PATIENCE: Duration = Duration::from_secs(2);

/// A version, with its file parsed.
pub struct LoadedShapes {
    pub version: Arc<ShapesVersion>,
    pub file: ShapesFile,
    names: BTreeMap<String, Arc<ShapeName>>,
}

impl LoadedShapes {
    pub fn of(version: Arc<ShapesVersion>) -> Result<LoadedShapes, AccessError> {
        let name = |(name, file): (&String, &FileId)| {
            (name.clone(), Arc::new(ShapeName { name: name.clone(), file: *file }))
        };
        let names = version.defined_in.iter().map(name).collect();
        Ok(LoadedShapes { file: ShapesFile::parse(&version.text)?, names, version })
    }

    /// A file that replaces no other.
    pub fn first(text: String) -> Result<LoadedShapes, AccessError> {
        let id = FileId::of(&text);
        let ShapesFile { shapes, revision, .. } = ShapesFile::parse(&text)?;
        let defined_in = shapes.into_keys().map(|name| (name, id)).collect();
        LoadedShapes::of(Arc::new(ShapesVersion { number: 0, revision, text, files: vec![id], defined_in }))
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

pub struct ShapesInForce {
    current: RwLock<Arc<LoadedShapes>>,
    serve: OnceLock<Serve>,
}

impl ShapesInForce {
    pub fn new(shapes: LoadedShapes) -> ShapesInForce {
        ShapesInForce { current: RwLock::new(Arc::new(shapes)), serve: OnceLock::new() }
    }

    pub fn follow(&self, serve: &Serve) {
        self.serve.get_or_init(|| serve.clone());
    }

    /// It fails only if this build cannot read the file that is in the catalog.
    pub fn current(&self) -> Result<Arc<LoadedShapes>, AccessError> {
        let catalog = self.serve.get().map(Serve::catalog);
        self.advance(|own| catalog.as_ref()?.shapes_after(own).cloned())
    }

    /// Changes over to the version, if any, that `later` gives for the one in force.
    pub fn advance(
        &self,
        later: impl Fn(&ShapesVersion) -> Option<Arc<ShapesVersion>>,
    ) -> Result<Arc<LoadedShapes>, AccessError> {
        let current = self.current.read().clone();
        if later(&current.version).is_none() {
            return Ok(current);
        }
        let mut current = self.current.write();
        if let Some(version) = later(&current.version) {
            let mut new = LoadedShapes::of(version)?;
            // A shape that has not changed keeps its count of open requests.
            let unchanged =
                current.file.shapes.iter().filter(|(it, _)| current.names.get(*it) == new.names.get(*it));
            new.file.shapes.extend(unchanged.map(|(name, shape)| (name.clone(), shape.clone())));
            tracing::info!(shapes = new.names.len(), "a new file of shapes is in force");
            *current = Arc::new(new);
        }
        Ok(current.clone())
    }

    /// Another node may already serve a shape that this one has yet to hear of, so it catches up before it says no.
    pub(crate) async fn having(&self, name: &str) -> Result<Arc<LoadedShapes>, Problem> {
        let current = || self.current().map_err(|_| Problem::Unavailable("this node cannot read the shapes"));
        let shapes = current()?;
        match self.serve.get() {
            Some(serve)
                if !shapes.names.contains_key(name)
                    && let Some(epoch) = serve.epoch() =>
            {
                _ = Box::pin(timeout(NEW_SHAPE_PATIENCE, serve.pass_source(epoch))).await;
                current()
            }
            _ => Ok(shapes),
        }
    }
}

impl LoadedShapes {
    pub(crate) fn get(&self, name: &str) -> Option<(&NamedShape, &Arc<ShapeName>)> {
        Some((self.file.shapes.get(name)?, self.names.get(name)?))
    }
}

/// Counts a request, or a query on a channel, among the clients of its shape until it is dropped.
pub(crate) struct CountedClient(metrics::Gauge);

impl CountedClient {
    pub fn of(shape: &str) -> CountedClient {
        let clients = metrics::gauge!("sharedview_shape_clients", "shape" => shape.to_owned());
        clients.increment(1);
        CountedClient(clients)
    }
}

impl Drop for CountedClient {
    fn drop(&mut self) {
        self.0.decrement(1);
    }
}
