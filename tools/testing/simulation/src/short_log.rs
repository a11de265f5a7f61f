//! The log as store nodes see it. A simulated one never fills up, so it would make good any history that they
//! lose by mistake. In half of the seeds it therefore keeps nothing for them, once their copies should do.

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future};
use sv_log::BatchLog;
use sv_model::{Batch, Epoch};
use sv_ports::{Log, LogError, LogEvent, ResumePoint};

use crate::world::World;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Salvage {
    #[default]
    Allowed,
    UntilCopied,
    Withheld,
}

pub struct ShortLog(pub Arc<BatchLog>, pub Arc<World>);

#[async_trait]
impl Log for ShortLog {
    fn follow(&self, from: Option<ResumePoint>) -> BoxStream<'static, LogEvent> {
        self.0.follow(from)
    }

    fn before(&self, place: ResumePoint) -> BoxStream<'static, Result<Batch, LogError>> {
        let is_kept = *self.1.salvage.lock() != Salvage::Withheld;
        self.0.before(place).try_filter(move |_| future::ready(is_kept)).boxed()
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        self.0.current_epoch().await
    }
}
