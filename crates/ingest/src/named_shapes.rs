//! Keeps the versions of the named shapes in the source, where they outlast the log and every data directory.
//!
//! An epoch begins with an empty catalog. Its leader answers no request until it has put the versions back, so no table
//! joins before that, and no node can serve a row under a shape that was replaced in an earlier epoch.
//!
//! Each version names its database, and comes into force in no other unless the log shows that the deployment has moved.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Catalog, Position, ShapesVersion};
use sv_ports::{CatalogEvent, IngestError, SavedLog, SourceSession, database_of};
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

fn is_of(version: &ShapesVersion, database: &str) -> bool {
    version.database.as_ref().is_none_or(|it| it == database)
}

/// Has the source keep these versions in place of `kept`, and returns them merged. All three lists have the latest first.
async fn replace(
    session: &dyn SourceSession,
    kept: &[Arc<ShapesVersion>],
    versions: Vec<ShapesVersion>,
) -> Result<Vec<Arc<ShapesVersion>>, IngestError> {
    let mut all = Catalog::default();
    for version in versions.into_iter().rev() {
        all.change_shapes(ShapesVersion { database: Some(session.database().into()), ..version });
    }
    if all.named_shapes != kept || session.were_shapes_kept_elsewhere().await? {
        session.keep_shapes(&all.named_shapes).await?;
    }
    Ok(all.named_shapes)
}

/// Decides which versions a new epoch has. It replaces the saved log, and a source that was restored has lost the latest.
pub async fn carry_over(session: &dyn SourceSession, saved: Option<&SavedLog>) -> Result<(), IngestError> {
    let (kept, here) = (session.kept_shapes().await?, session.database());
    let followed = saved.map_or(here, |it| database_of(&it.source));
    let carry = |it: &ShapesVersion, is_ours: bool| ShapesVersion {
        is_hearsay: it.is_hearsay || !is_ours,
        ..it.clone()
    };
    let is_logs_source = followed == here || kept.iter().any(|it| is_of(it, followed));
    let logged = saved.iter().flat_map(|it| &it.checkpoint.catalog.named_shapes);
    let mut versions = Vec::from_iter(logged.clone().map(|it| carry(it, is_logs_source)));
    // With no log, an upgrade of Postgres looks the same as another deployment's dump.
    let possible = kept.iter().filter(|it| saved.is_none() || is_of(it, followed) || is_of(it, here));
    // A change of address or of secret looks the same as another deployment's physical copy, unless the log has the same versions.
    let may_be_copy = session.were_shapes_kept_elsewhere().await?;
    let is_ours = |it: &ShapesVersion| is_of(it, followed) && !may_be_copy;
    // Hearsay contests only related files, so the best record that is left must still refuse lower revisions.
    let doubted = logged.filter(|_| !is_logs_source);
    let doubted = doubted.chain(kept.iter().filter(|it| saved.is_none() && !is_ours(it)));
    versions.extend(doubted.filter_map(|it| it.revision_alone()));
    versions.extend(possible.map(|it| carry(it, is_ours(it))));
    replace(session, &kept, versions).await.map(drop)
}

/// Adds versions to those that the source keeps, drops any that a dump has brought, and returns all that it then has.
async fn keep(
    session: &dyn SourceSession,
    versions: &[Arc<ShapesVersion>],
) -> Result<Vec<Arc<ShapesVersion>>, IngestError> {
    let kept = session.kept_shapes().await?;
    let ours = kept.iter().filter(|it| is_of(it, session.database()));
    let all = Vec::from_iter(versions.iter().chain(ours).map(|it| (**it).clone()));
    replace(session, &kept, all).await
}

impl Leadership {
    pub async fn change_shapes(&self, version: ShapesVersion) -> Result<Position, IngestError> {
        if !is_of(&version, self.session.database()) {
            return Err(IngestError::Invalid("these shapes were in force for another database".into()));
        }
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
                // Nodes refuse its imported shapes until the source has looked at their premises.
                self.while_leading(self.session.announce_rules()).await?;
            }
        }
        Ok(())
    }
}
