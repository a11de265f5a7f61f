//! Merges what the serve nodes say of the log into one history.
//!
//! Nodes can be in different futures of the database, after a restore or a promotion. So a node is trusted only once it
//! has confirmed the edge's position and witness, as it would a client's, and only for as long as its commits and its
//! incarnations agree with the edge's. The edge is as far as the furthest trusted node. If a node that is in the current
//! history says that the edge's has been undone, the edge starts afresh, and each client is judged again.

use std::time::Duration;

use sv_engine::Ending;
use sv_model::{Batch, CommitTime, Position, Transaction};
use sv_ports::{NodeId, Priority};
use tokio::time::{Instant, sleep};

use super::link::{Link, RETRY, Trust, Upstream};
use super::{Edge, State};
use crate::outbox::Outline;
use crate::refusal::Refusal;
use crate::wire::{Call, Condition, Place};
use crate::witnesses::Purpose;

/// How long the other nodes have to bring the edge as far as a new one, before the edge skips the commits in between.
/// That ends their sessions, so they have longer while one of them is fit and advances.
const GAP_PATIENCE: Duration = Duration::from_secs(1);
const LONGER_GAP_PATIENCE: Duration = Duration::from_secs(10);
/// An overloaded node needs as long as it is behind. A node that was added to help it would otherwise get all the work.
const GAP_PATIENCE_IN_OVERLOAD: Duration = Duration::from_secs(60);

impl Edge {
    /// Returns once the node is known to be in the edge's history, or the edge has changed over to the node's.
    pub(super) async fn confirm_history(&self, link: &Link) {
        loop {
            let seen = self.change(|state| {
                let seen =
                    self.front.epoch().map(|_| (self.front.registry.read().history(), self.front.frontier()));
                if seen.is_none() {
                    state.start_from(link.node);
                }
                seen
            });
            let Some((history, position)) = seen else { return };
            // A fresh start closes the link, and so cancels all of this.
            let verdict = match self.front.witnesses.find(history, position, Purpose::Give).await {
                Ok(witness) => {
                    let witness = witness.map(|it| it.number());
                    link.call(Priority::Move, Call::Confirm { history, position, witness }, None).await.ok()
                }
                // The store refuses a dead history. A node can say as much without the witness, but no more.
                Err(_) => {
                    let call =
                        link.call(Priority::Move, Call::Confirm { history, position, witness: None }, None);
                    call.await.ok().filter(Result::is_err)
                }
            };
            match verdict {
                Some(Ok(_)) => {
                    let mut state = self.state.lock();
                    let upstream = state.upstreams.get_mut(&link.node);
                    return upstream.into_iter().for_each(|it| it.trust = Trust::Confirmed(Instant::now()));
                }
                Some(Err(Refusal::Refetch(reason))) => {
                    tracing::warn!(reason, "the history that this edge followed has ended: starting afresh");
                    return self.change(|state| state.start_from(link.node));
                }
                _ => sleep(RETRY).await,
            }
        }
    }
}

impl State {
    fn start_from(&mut self, node: NodeId) {
        let Some(upstream) = self.upstreams.get_mut(&node) else { return };
        upstream.trust = Trust::Trusted;
        let Place { epoch, mark, catalog, catalog_since } = upstream.place.clone();
        self.upstreams.retain(|other, _| *other == node);
        let ended = self.subscriptions.drain().map(|(id, _)| (id, Ending::Restarted.into()));
        self.tails.change_catalog((epoch, &catalog, catalog_since), ended);
        let commits =
            crate::witnesses::KnownCommits::after(mark.frontier(), self.front.config.recent_commits);
        self.front.start(epoch, mark.frontier(), commits);
        self.skipped_to = Position::default();
        self.judge_nodes();
    }

    /// Takes in a node's next stretch of the log. It fails if the node has left the edge's history.
    pub(super) fn follow_log(&mut self, node: NodeId, log: Option<Outline>) -> Result<(), String> {
        let others = self.upstreams.values().filter(|it| it.link.node != node && it.is_trusted());
        let patience_with = |it: &Upstream| match it.condition {
            Condition::Fit if it.advanced.elapsed() < GAP_PATIENCE => LONGER_GAP_PATIENCE,
            Condition::Busy if it.advanced.elapsed() < LONGER_GAP_PATIENCE => GAP_PATIENCE_IN_OVERLOAD,
            _ => GAP_PATIENCE,
        };
        let patience = others.map(patience_with).max();
        let upstream = self.upstreams.get_mut(&node).ok_or("the edge has started afresh")?;
        let from = upstream.place.mark;
        let log = upstream.beyond_gap.take().into_iter().chain(log).reduce(Outline::followed_by);
        // A new node is idle, and so is ahead of the others at every moment. They need only reach where it was.
        if matches!(upstream.trust, Trust::Confirmed(at) if Some(at.elapsed()) < patience)
            && from.frontier() > self.front.frontier()
        {
            upstream.beyond_gap = log;
            return Ok(());
        }
        let batch = log.map(|Outline { from, to, commits, catalog }| {
            if std::mem::replace(&mut upstream.place.mark, to) < to {
                upstream.advanced = Instant::now();
            }
            if let Some(new) = catalog {
                (upstream.place.catalog_since, upstream.place.catalog) = new;
            }
            let bare = |(position, xid, committed_at)| Transaction {
                position,
                xid,
                committed_at,
                catalog: None,
                changes: Default::default(),
            };
            Batch {
                epoch: upstream.place.epoch,
                from,
                to,
                transactions: commits.into_iter().map(bare).collect(),
            }
        });
        let former_commit = upstream.last_commit;
        let newest = batch.as_ref().and_then(|it| it.transactions.last());
        upstream.last_commit = newest.map(CommitTime::of).or(former_commit);
        let Some((_, mark)) = self.front.progress.get() else { return Ok(()) };
        let (has_gap, is_new) = (from.frontier() > mark.frontier(), !upstream.is_trusted());
        if upstream.trust == Trust::Unknown {
            return Ok(());
        }
        if from.frontier() < self.skipped_to {
            return Err("its commits cannot be compared, since the edge has skipped them".into());
        }
        let place = upstream.place.clone();
        let commits = batch.iter().flat_map(|it| &it.transactions).map(CommitTime::of);
        if !self.agrees_with(&place, from.frontier(), former_commit.into_iter().chain(commits)) {
            return Err("it is in another history of the database".into());
        }
        if place.catalog_since > self.front.registry.read().catalog_since {
            if place.catalog.lineage.current() != self.front.catalog().lineage.current() {
                // Another node may go on in the former incarnation, and must answer for nothing in this one.
                for id in Vec::from_iter(self.subscriptions.keys()) {
                    self.detach(id);
                    self.drop_spare(id);
                }
            }
            self.tails.change_catalog((place.epoch, &place.catalog, place.catalog_since), []);
        }
        match batch {
            _ if has_gap => {
                self.skipped_to = place.mark.frontier();
                self.front.skip_to(place.epoch, place.mark)
            }
            Some(mut batch) if batch.to >= mark => {
                batch.transactions.retain(|it| it.position > mark.frontier());
                self.front.witnesses.known().note(&batch);
                self.front.advance(&Batch { from: mark, ..batch });
            }
            _ => {}
        }
        if is_new {
            self.upstreams.get_mut(&node).expect("it was just found").trust = Trust::Trusted;
            self.judge_nodes();
        }
        Ok(())
    }

    /// Whether one of the two histories is the start of the other, as far as the edge can tell.
    ///
    /// `commits` are the node's latest, and include all that it has after `from`.
    fn agrees_with(
        &self,
        place: &Place,
        from: Position,
        mut commits: impl DoubleEndedIterator<Item = CommitTime>,
    ) -> bool {
        let (registry, frontier) = (self.front.registry.read(), self.front.frontier());
        let (ours, theirs) = (&registry.catalog.lineage, &place.catalog.lineage);
        let common = frontier.min(place.mark.frontier());
        let has_our_commit = |own: CommitTime| match commits.rfind(|it| it.position <= common) {
            Some(commit) => commit.witness() == own.witness(),
            None => own.position <= from,
        };
        place.epoch == registry.epoch
            && (ours.includes(theirs.current(), place.mark.frontier())
                || theirs.includes(ours.current(), frontier))
            && self.front.witnesses.last_commit(common).is_none_or(has_our_commit)
    }
}
