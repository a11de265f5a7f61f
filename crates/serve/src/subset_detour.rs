//! Finds other access paths for a subset that has met a group that is too large.

use std::sync::atomic::Ordering::Relaxed;

use sv_model::Position;
use sv_query::{KeyChoice, Shape, Subset};

use crate::admission::MOST_PATHS_TRIED;
use crate::refusal::Refusal;
use crate::serve::Serve;
use crate::subset::{Planned, SubsetReader};

impl SubsetReader {
    /// After a 400 for a group that is too large, plans the subset on the next access paths on which a first sync would
    /// be tried, if there are any. Those may have less history, so the subset may have to be read at a later position.
    /// They are of no use if it must be read `at` an earlier one.
    pub async fn divert(
        &self,
        serve: &Serve,
        shape: &Shape,
        subset: &Subset,
        at: Option<Position>,
    ) -> Result<Option<SubsetReader>, Refusal> {
        if let Planned::Remote(remote) = &self.plan {
            return remote.divert(&self.client, shape, subset, at).await;
        }
        let (former, mut unreadable) = (self.subscription(), self.unreadable.clone());
        unreadable.extend((!self.chooses_groups()).then(|| former.paths()));
        if !former.0.shared.has_unreadable_group.load(Relaxed) || unreadable.len() == MOST_PATHS_TRIED {
            return Ok(None);
        }
        let other = match self.chooses_groups() {
            true => former,
            false => match serve.subscribe_except(&unreadable, shape).await {
                Err(Refusal::Invalid(_)) => return Ok(None),
                other => other?,
            },
        };
        let start = other.history_start().ok_or_else(Refusal::overtaken)?;
        if at.is_some_and(|at| at < start) {
            return Ok(None);
        }
        let plan =
            serve.planner().expect("it was planned here").bind_subset(&other.0, subset, KeyChoice::Any);
        let plan = serve.front().hearing.unless_let_go(plan).await?;
        let mut reader = SubsetReader::new(other.0, plan, start);
        reader.unreadable = unreadable;
        Ok(Some(reader))
    }
}
