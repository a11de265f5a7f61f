//! Answers an edge's calls, each as it would be answered for one of the node's own clients.

use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use sv_engine::{LATEST, Progress};
use sv_model::{Position, SourceHistory};
use sv_ports::Tab;
use tokio::time::timeout;

use super::session::Session;
use crate::client::Client;
use crate::front::PATIENCE;
use crate::per_plan::PerPlan;
use crate::refusal::Refusal;
use crate::requests::{CaughtUp, Request, SyncPage};
use crate::serve::Serve;
use crate::subscription::Subscription;
use crate::tail::Found;
use crate::wire::{Answer, Call, EventWriter, Reply, Start, Subscribed};
use crate::witnesses::Purpose;

static OUTLINES: PerPlan<bytes::Bytes> = PerPlan::new(|plan| plan.outline().into());

pub(super) async fn reply(serve: &Serve, session: &Mutex<Session>, call: Call, tab: Option<Tab>) -> Reply {
    let (mut has_unreadable_group, mut source_bytes) = (false, 0);
    let is_note = matches!(call, Call::Notes(_));
    let outcome = match call {
        Call::FirstSync { key, .. }
        | Call::CatchUp { key, .. }
        | Call::Hydrate(key)
        | Call::PayForTicks(key) => {
            let Some(mut client) = session.lock().find(key) else { return Reply::NoSession };
            client.tab = tab;
            if let Call::FirstSync { user, .. } = call {
                client.user = user;
            }
            let outcome = answer_for(&client, call).await;
            has_unreadable_group = client.shared.has_unreadable_group.load(Relaxed);
            if client.tab.is_some() {
                source_bytes = client.shared.source_bytes.swap(0, Relaxed);
            }
            outcome
        }
        call => answer(serve, session, call).await,
    };
    let stands_alone = is_note || matches!(outcome, Ok(Answer::Rows(..)));
    let after_updates = if stands_alone { 0 } else { session.lock().promise_update() };
    Reply::Answer { after_updates, outcome: outcome.map_err(Into::into), has_unreadable_group, source_bytes }
}

async fn answer(serve: &Serve, session: &Mutex<Session>, mut call: Call) -> Result<Answer, Refusal> {
    let front = serve.front();
    if let Call::Subscribe { shape, .. } = &mut call {
        shape.name.iter_mut().for_each(|name| std::sync::Arc::make_mut(name).is_relayed = true);
    }
    match call {
        Call::Confirm { history, position, witness } => confirm(serve, history, position, witness).await?,
        Call::CurrentEpoch => return Ok(Answer::Epoch((front.current_epoch)().await?)),
        Call::Notes(notes) => {
            let mut session = session.lock();
            notes.into_iter().for_each(|(key, note)| session.note(key, note));
        }
        Call::Subscribe { shape, paths, seen: (epoch, position), start } => {
            front.hearing.unless_let_go(front.pass(epoch, position)).await?;
            let Some(Subscription(client)) = serve.find(&shape, paths).await? else {
                return Ok(Answer::Nothing);
            };
            let tail_end = match start {
                // The edge's first client begins no earlier, unless it resumes.
                Start::OnDemand => Some(position),
                Start::Now => {
                    let hydrated = timeout(PATIENCE, Subscription::new(client.clone()).hydrate()).await;
                    hydrated.map_err(|_| Refusal::overtaken())?.map(|()| None)?
                }
                Start::After(end) => extend_back(&client, end).await.map(|()| Some(end))?,
            };
            let (history, shared) = (client.history(), client.shared.clone());
            return Ok(Answer::Subscribed(Subscribed {
                history,
                query: shared.identity.query,
                version: shared.identity.version,
                since: shared.identity.since,
                paths: shared.paths,
                chosen_at: Position(shared.chosen_at.load(Relaxed)),
                plan: OUTLINES.get(&shared.plan),
                key: session.lock().take(client, tail_end),
            }));
        }
        _ => unreachable!("the other calls have keys"),
    }
    Ok(Answer::Nothing)
}

async fn answer_for(client: &Client, call: Call) -> Result<Answer, Refusal> {
    match call {
        Call::FirstSync { at, or_later: true, .. } => {
            client.reach(at).await?;
            let SyncPage { at, rows, more } = client.first_sync(LATEST, None).await?;
            Ok(Answer::LaterRows(at, rows, more))
        }
        Call::FirstSync { at, after, .. } => {
            let SyncPage { rows, more, .. } = client.first_sync(at, after).await?;
            Ok(Answer::Rows(rows, more))
        }
        Call::CatchUp { from, earlier_pages, .. } => {
            let (events, reached) = catch_up(client, from.into(), earlier_pages).await?;
            Ok(Answer::Events(EventWriter::alone(&events), reached.into()))
        }
        Call::PayForTicks(_) => {
            client.tab.iter().for_each(|tab| Subscription::new(client.clone()).pay_for_ticks(tab));
            Ok(Answer::Nothing)
        }
        _ => Subscription::new(client.clone()).hydrate().await.map(|()| Answer::Nothing),
    }
}

/// The checks that admission makes of a client's history.
async fn confirm(
    serve: &Serve,
    history: SourceHistory,
    position: Position,
    witness: Option<u64>,
) -> Result<(), Refusal> {
    serve.retrace(history.epoch, history.incarnation, position).await.map_err(|refusal| match refusal {
        Refusal::Invalid(_) => Refusal::Refetch("restored"),
        other => other,
    })?;
    if !serve.catalog().lineage.includes(history.incarnation, position) {
        return Err(Refusal::Refetch("restored"));
    }
    let (Some(witness), own) = (witness, serve.front().registry.read().history()) else { return Ok(()) };
    match serve.front().witnesses.find(own, position, Purpose::Compare).await? {
        Some(own) if own.number() == witness => Ok(()),
        _ => Err(Refusal::Refetch("restored")),
    }
}

/// The edge's tail begins where the edge took the subscription, so the node's own often has what it lacks.
async fn catch_up(client: &Client, from: Progress, earlier_pages: u32) -> Result<CaughtUp, Refusal> {
    client.reach(from.complete()).await?;
    if let Some(page) =
        client.front.hearing.unless_let_go(async { Ok(from_tail(client, &from).await) }).await?
    {
        return Ok(page);
    }
    client.answer(&mut client.ask(|reply| Request::CatchUp { from, earlier_pages, reply })).await
}

/// The page makes progress unless `from` is the node's frontier, since the edge would otherwise ask again at once.
async fn from_tail(Client { front, shared, .. }: &Client, from: &Progress) -> Option<CaughtUp> {
    let frontier = front.frontier();
    loop {
        let changed = shared.changed.notified();
        let (found, end) = {
            let tail = shared.tail.lock();
            (tail.after(from), Progress::Through(tail.position()?))
        };
        match found {
            Found::Events(events, reached, is_newest) => {
                return Some((events, if is_newest { end } else { reached }));
            }
            Found::Nothing if end > *from => return Some((Default::default(), end)),
            Found::Nothing if matches!(from, Progress::Through(_)) => {}
            _ => return None,
        }
        if from.complete() >= frontier {
            return Some((Default::default(), from.clone()));
        }
        // The lane is held back, and the subscription itself may be much further.
        shared.await_position(frontier);
        changed.await;
    }
}

/// Makes the subscription live, with a tail that continues the edge's if one page is enough for that. Otherwise the edge's
/// clients catch up as any others do, and meet any refusal that is meant for them.
async fn extend_back(client: &Client, end: Position) -> Result<(), Refusal> {
    if client.shared.tail.lock().reaches_back_to(&Progress::Through(end)) {
        return Ok(());
    }
    match timeout(PATIENCE, catch_up(client, Progress::Through(end), 0)).await {
        Ok(Err(refusal @ Refusal::Unavailable(_))) => Err(refusal),
        _ => Ok(()),
    }
}
