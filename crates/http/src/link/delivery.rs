//! The loop that writes a link's turns to the sockets.
//!
//! A change for tens of thousands of clients takes most of a second to write. Such a *crowd* is set aside, and is written
//! a slice at a time between the later turns, so that changes for a few clients overtake it. No conversation's own
//! messages are reordered. See `journal/crowds.md`.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use foldhash::HashMap;
use futures::{FutureExt, Stream, StreamExt};
use tokio::runtime::Handle;
use tokio::task::{JoinSet, yield_now};
use tokio::time::Instant;

use super::conversation::Link;
use super::line::Turn;
use super::messages::{ConversationId, Down};

/// So many writes take about a millisecond. More of the same bytes in one turn are a crowd.
const SLICE: usize = 64;
/// It writes at most this many slices in a row.
const MOST_SLICES: usize = 64;
/// No turn is read while this many messages are set aside.
const MOST_SET_ASIDE: usize = 1 << 16;

#[derive(Default)]
struct SetAside {
    messages: VecDeque<(ConversationId, Down)>,
    counts: HashMap<ConversationId, u32>,
}

/// Returns the error with which the turns end.
pub async fn deliver<E>(link: &Arc<Link>, turns: impl Stream<Item = Result<Turn, E>>) -> E {
    let (mut turns, mut aside, mut slice) = (pin!(turns), SetAside::default(), SLICE);
    let threads = Handle::current().metrics().num_workers();
    let direct_writes = metrics::counter!("sharedview_relayed_writes_total");
    loop {
        let next = match aside.messages.len() {
            0 => Some(turns.next().await),
            1..MOST_SET_ASIDE => turns.next().now_or_never(),
            _ => None,
        };
        let mut due = match next.map(|it| it.expect("only an error ends the turns")).transpose() {
            Ok(turn) => aside.sift(turn.unwrap_or_default()),
            Err(error) => return error,
        };
        // A crowd has at least half of the time.
        aside.take(due.len().max(slice * threads), &mut due);
        direct_writes.increment(match threads.min(due.len() / SLICE) {
            0 | 1 => write(link, due, slice).await,
            threads => write_on(threads, link, due, slice).await,
        });
        slice = if aside.messages.is_empty() { SLICE } else { give_way().await };
        tokio::task::consume_budget().await;
    }
}

/// Returns how many messages went straight to a socket.
async fn write(link: &Link, messages: Turn, first_slice: usize) -> u64 {
    let mut messages = messages.into_iter();
    let mut writes = link.deliver(&mut messages, first_slice);
    while messages.len() > 0 {
        let slice = give_way().await;
        writes += link.deliver(&mut messages, slice);
    }
    writes
}

/// Only many writes are worth waking other threads for.
async fn write_on(threads: usize, link: &Arc<Link>, messages: Turn, first_slice: usize) -> u64 {
    let mut shares = Vec::from_iter((0..threads).map(|_| Turn::with_capacity(messages.len() / threads * 2)));
    messages.into_iter().for_each(|message| shares[message.0 as u32 as usize % threads].push(message));
    let writing = shares.into_iter().map(|share| {
        let link = link.clone();
        async move { write(&link, share, first_slice).await }
    });
    JoinSet::from_iter(writing).join_all().await.iter().sum()
}

/// Lets the connections' tasks run, and returns how many writes take as long as those did. A rush of handshakes or of new
/// queries would otherwise leave the clients that are here one slice for every few hundred tasks.
async fn give_way() -> usize {
    let began = Instant::now();
    yield_now().await;
    SLICE * (began.elapsed().as_millis() as usize).clamp(1, MOST_SLICES)
}

impl SetAside {
    /// Returns the messages that go at once.
    fn sift(&mut self, mut turn: Turn) -> Turn {
        if turn.len() <= SLICE && self.messages.is_empty() {
            return turn;
        }
        let mut copies = HashMap::<_, usize>::default();
        let must_wait = |(id, down): &mut (ConversationId, Down)| {
            let is_crowd = matches!(down, Down::Write(write)
                if *copies.entry(write.bytes.as_ptr().addr()).and_modify(|it| *it += 1).or_insert(1) > SLICE);
            (is_crowd || self.counts.contains_key(id))
                .then(|| *self.counts.entry(*id).or_default() += 1)
                .is_some()
        };
        self.messages.extend(turn.extract_if(.., must_wait));
        turn
    }

    fn take(&mut self, most: usize, into: &mut Turn) {
        for (id, down) in self.messages.drain(..most.min(self.messages.len())) {
            if self.counts.get_mut(&id).map(|count| std::mem::replace(count, *count - 1)) == Some(1) {
                self.counts.remove(&id);
            }
            into.push((id, down));
        }
        if self.messages.is_empty() && self.messages.capacity() > 0 {
            *self = SetAside::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::stream;
    use sv_model::Position;

    use super::*;
    use crate::link::conversation::Heard;
    use crate::link::messages::{Mark, Write};

    #[test]
    fn a_change_overtakes_a_crowd_unless_its_client_is_in_that() {
        let write = |id, bytes: &Bytes| (id, Down::Write(Write { bytes: bytes.clone(), ..Write::default() }));
        let (mut aside, [common, own]) = (SetAside::default(), ["common", "own"].map(Bytes::from));
        let mut order =
            aside.sift((0..1000).map(|id| write(id, &common)).chain([write(2000, &own)]).collect());
        order.extend(aside.sift(vec![write(3, &own), write(500, &own), write(2001, &own)]));
        aside.take(usize::MAX, &mut order);
        let expected = (0..64).chain([2000, 3, 2001]).chain(64..1000).chain([500]);
        assert!(order.iter().map(|(id, _)| *id).eq(expected) && aside.counts.is_empty());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 3)]
    async fn each_conversation_keeps_its_order_when_threads_share_the_writes() {
        let (link, common) = (Link::new(sv_ports::NodeId(0), drop), Bytes::from("common"));
        let (ids, conversations): (Vec<_>, Vec<_>) =
            (0..1000).map(|_| link.attach(0)).map(|it| (it.0.id, it)).unzip();
        let turns = (1..=40).map(move |number| {
            let bytes = || if number % 4 == 0 { common.clone() } else { vec![0].into() };
            let write =
                || Write { bytes: bytes(), mark: Mark::at(Position(number), None), notes: Vec::new() };
            Ok::<Turn, ()>(ids.iter().map(|id| (*id, Down::Write(write()))).collect())
        });
        tokio::spawn(async move { deliver(&link, stream::iter(turns).chain(stream::pending())).await });
        for (conversation, number) in
            conversations.iter().flat_map(|it| (1..=40).map(move |number| (it, number)))
        {
            assert!(
                matches!(conversation.next(None).await, Heard::Write(it) if it.mark.position.0 == number)
            );
        }
    }
}
