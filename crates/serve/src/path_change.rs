//! Moves a client that stays connected to better access paths after a revision of the statistics, or from a lens to its own
//! subscription when its team has grown large.
//!
//! A client that long-polls moves when it is next admitted. An event stream or a channel makes no more requests, so
//! its shape is planned again in the background. Its feed changes over between two transactions, and only once the new
//! subscription is live and has every event from there on. The client thus waits for nothing, and loses nothing if the
//! store is away.

use std::time::Duration;

use futures::FutureExt;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::Handle;
use crate::feed::Feed;
use crate::refusal::Refusal;
use crate::serve::Serve;
use crate::subscription::Subscription;

/// Each of the few preparations that may run at once takes at least this long.
const PACE: Duration = Duration::from_millis(20);

/// How far one client's move has come.
#[derive(Default)]
pub struct PathChange(Option<Box<Stage>>);

enum Stage {
    Preparing(AbortOnDropHandle<Result<Subscription, Refusal>>),
    /// The feed has yet to come as far as this subscription's first events.
    Ready(Subscription),
    /// The shape would be refused if it were new, so it keeps the paths that it has.
    Impossible,
}

impl PathChange {
    pub(crate) fn is_idle(&self) -> bool {
        self.0.is_none()
    }

    /// Takes the next step without waiting, and so should be called at every heartbeat. Returns true if it has given
    /// the feed other paths, which it has then written into the handle. That is never the one that the client has
    /// named as `expired`.
    pub fn advance(
        &mut self,
        serve: &Serve,
        feed: &mut Feed,
        handle: &mut Handle,
        expired: Option<Handle>,
    ) -> bool {
        let Some(mut stage) = self.0.take() else {
            let current = feed.client();
            if current.is_outdated() {
                let prepare = prepare(serve.clone(), Subscription::new(current.clone()));
                self.0 = Some(Stage::Preparing(AbortOnDropHandle::new(tokio::spawn(prepare))).into());
            }
            return false;
        };
        if let Stage::Preparing(task) = &mut *stage
            && let Some(outcome) = task.now_or_never()
        {
            *stage = match outcome {
                Ok(Ok(best)) if !best.vouch_for(feed) => Stage::Ready(best),
                Ok(Err(Refusal::Invalid(_))) => Stage::Impossible,
                _ => return false,
            };
        }
        match &*stage {
            Stage::Ready(best) if best.take_over(feed) => {
                metrics::counter!("sharedview_revised_path_requests_total", "outcome" => "moved")
                    .increment(1);
                *handle = handle.renewed(handle.incarnation, best.paths(), expired);
                return true;
            }
            Stage::Ready(best) if !best.is_live() => {}
            _ => self.0 = Some(stage),
        }
        false
    }
}

/// Returns the live subscription on the shape's best paths, which may be the present ones.
async fn prepare(serve: Serve, current: Subscription) -> Result<Subscription, Refusal> {
    let _turn = serve.front().path_changes.acquire().await;
    tokio::time::sleep(PACE).await;
    let shape = current.kept_shape();
    let best = serve.subscribe(&shape).await?;
    best.keep_shape(&shape);
    if (best.identity(), best.incarnation()) != (current.identity(), current.incarnation()) {
        return Err(Refusal::overtaken());
    }
    if best.paths() != current.paths() && !best.is_usable().await? {
        return Err(Refusal::invalid("where", "the best access paths cannot be read"));
    }
    best.hydrate().await?;
    Ok(best)
}
