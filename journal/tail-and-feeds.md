# The interface between a tail and its feeds

This is an agreement, made before workers and edges are built, so that both can be written at once. Nothing in it has been measured.

## The problem

A subscription's *tail* is its last few seconds of events, and a *feed* is one client's place in it. An edge will hold the feeds in another process than the engine, and workers will fill tails from several threads.
Both need feeds that never look into the engine. At `2b732361` they do so in five places:

| a feed or a channel | how | why |
|---|---|---|
| asks how far its subscription has come | `Engine::position_of`, under the node's lock | A subscription with no events advances without telling anybody. A channel does this for every shape at every checkpoint. |
| asks to be woken when it advances | `Input::Await`, under the write lock | Its subscription waits for a move, and another shape of the channel has news. |
| asks for a page that the tail lacks | `State::catch_up`, under the write lock | |
| asks which history the node is in | the catalog's lineage, under the lock | A channel ends with an incarnation. |
| asks whether it should stay | `hearing` | |

Admission reads more: the catalog, the plan, and the start of each arrangement's history.

## The interface

The engine's side writes one ordered stream of `Down` for each worker. The feeds' side applies it to its tails, and sends `Up`. Within a process each is a call. Between two it is a message on one connection.

```rust
enum Down {
    /// The tail has every event after `since`. The subscription's position is now at least its lane's frontier.
    Live { subscription: SubscriptionId, lane: LaneId, since: Position },
    /// It may be empty, in answer to `Await`. Many subscriptions can share one list of events.
    Events { subscriptions: Vec<SubscriptionId>, through: Position, events: Arc<[Event]> },
    /// Every subscription of the lane has been sent all its events through here.
    Frontier { lane: LaneId, through: Position, witness: Witness },
    Ended { subscription: SubscriptionId, refusal: Refusal },
    /// The answer to `Admit`, `FirstSync` or `CatchUp`.
    Answer { request: RequestId, answer: Result<Answer, Rejection> },
}

enum Up {
    /// Judges a client's handle and offset, and takes the subscription if this side does not have it yet.
    Admit { request: RequestId, shape: Shape, client: Resumption },
    FirstSync { request: RequestId, subscription: SubscriptionId, at: Position, after: Option<Cursor> },
    CatchUp { request: RequestId, subscription: SubscriptionId, from: Progress },
    /// Asks for `Events` as soon as the subscription has passed a position, even if its lane has not.
    Await { subscription: SubscriptionId, position: Position },
    Release(SubscriptionId),
}
```

Four rules go with it.

1. **A subscription's position is the later of its tail's end and its lane's frontier.** Events are written before the frontier that covers them, so a reader loads the frontier first and then reads the tail. That needs an atomic number and the tail's own lock, and no other.
2. **An idle subscription costs nothing.** One `Frontier` advances a whole lane. A subscription that changes lanes gets another `Live`, and keeps its tail if `since` is not past the tail's end.
3. **The engine's side never waits for the other.** A connection has a bound in bytes. At the bound its subscriptions end with a 503, and that side resumes them from its tails' ends, as a client would.
4. **A tail may be continued by another serve node,** since a stream is a function of its query and the log. That is an `Admit` from the tail's end. Its feeds notice nothing unless the handle changes.

Tokens, quotas, the signature on a handle, framing and compression are all on the feeds' side. What crosses a connection for an event is its relation, weight, position and encoding, so an edge needs no plan to frame it.

## What else was considered

- **A position for each subscription in every batch.** It is exact, and needs no `Await`. But 40,000 subscriptions at 100 batches a second are 4 million positions a second, where the deliveries are about 30,000.
- **One frontier for the node.** One locked table would then hold up every channel's checkpoints. Lanes keep that wait to those who share it, and `Await` frees a subscription that waits only because of its lane.
- **Cutting below the tail,** with each feed's requests sent to the serve node. The serve node would again do work for each client, which is what edges are to remove.
- **Judging handles on the edge.** It would need the catalog and the planner, and so the log. The price of not doing so is a round trip for each admission. An edge may skip it for a handle that equals a live tail's own, at an offset within that tail, which covers nearly every long poll.
