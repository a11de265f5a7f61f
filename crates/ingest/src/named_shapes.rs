//! Keeps the versions of the named shapes in the source, where they outlast the log and every data directory.
//!
//! An epoch begins with an empty catalog. Its leader answers no request until it has put the versions back, so no table
//! joins before that, and no node can serve a row under a shape that was replaced in an earlier epoch.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Catalog, Position, ShapesVersion};
use sv_ports::{CatalogEvent, IngestError, SourceSession};
use tokio::sync::{Mutex, OnceCell};
use tokio::time::sleep;

use crate::leadership::Leadership;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct KeptShapes {
    /// It is set once the catalog has all that the source had kept.
    restored: OnceCell<()>,
    changing: Mutex<()>,
}

/// Adds versions to those that the source keeps, and returns all that it then has, the latest first.
pub async fn keep(
    session: &dyn SourceSession,
    versions: &[Arc<ShapesVersion>],
) -> Result<Vec<Arc<ShapesVersion>>, IngestError> {
    let kept = session.kept_shapes().await?;
    let mut all = Catalog { named_shapes: kept.clone(), ..Catalog::default() };
    versions.iter().rev().for_each(|version| all.change_shapes((**version).clone()));
    if all.named_shapes != kept {
        session.keep_shapes(&all.named_shapes).await?;
    }
    Ok(all.named_shapes)
}

impl Leadership {
    pub async fn change_shapes(&self, version: ShapesVersion) -> Result<Position, IngestError> {
        self.merge_shapes(Some(version.into())).await?;
        self.until(|_| true).await
    }

    /// Waits for the versions of earlier epochs. A catalog with a table has them already.
    pub async fn await_shapes(&self) -> Result<(), IngestError> {
        if self.catalog().tables.is_empty() { self.try_to_restore_shapes().await } else { Ok(()) }
    }

    /// It also gives the source any versions that only the log has, as after a restore of the source.
    pub async fn restore_shapes(self: Arc<Self>) {
        while self.try_to_restore_shapes().await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn try_to_restore_shapes(&self) -> Result<(), IngestError> {
        self.shapes.restored.get_or_try_init(|| self.merge_shapes(None)).await.copied()
    }

    /// Gives the source, and then the catalog, every version that either has.
    async fn merge_shapes(&self, new: Option<Arc<ShapesVersion>>) -> Result<(), IngestError> {
        let _turn = self.shapes.changing.lock().await;
        let known = Vec::from_iter(new.into_iter().chain(self.catalog().named_shapes.clone()));
        for version in self.while_leading(keep(&*self.session, &known)).await?.iter().rev() {
            if self.catalog().lacks_shapes(version) {
                let event = CatalogEvent::ShapesChanged((**version).clone());
                self.while_leading(self.session.emit(Some(event))).await?;
                self.until(|published| !published.catalog.lacks_shapes(version)).await?;
            }
        }
        Ok(())
    }
}
