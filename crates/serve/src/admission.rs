//! Decides whether a client may continue from the handle and offset that it brought, must refetch, or is
//! refused. The HTTP layer and the simulation both answer every request through [`admit`].

use sv_engine::Identity;
use sv_model::{Incarnation, Position, SourceHistory, TableId};
use sv_query::{QueryError, Shape};

use crate::asked::Asked;
use crate::refusal::Refusal;
use crate::serve::Serve;
use crate::subscription::Subscription;

/// Each set of access paths that fails has cost the source a large read.
pub(crate) const MOST_PATHS_TRIED: usize = 3;

/// Says which rows a client holds. Any node can judge a handle, since it refers to no stored state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handle {
    pub identity: Identity,
    /// The history in which the client's offset is a position. It is here, and not in the offset, because
    /// clients of server-sent events write their own offsets.
    pub incarnation: Incarnation,
    /// Lets a shape be deleted by its handle alone.
    pub table: TableId,
    /// Nodes ignore it. A client that is told to refetch will not accept the same handle again, and a new
    /// salt gives it another without disturbing anyone else.
    pub salt: u32,
    /// [`Subscription::paths`]. The client's rows do not depend on it, but the order of its messages does.
    pub paths: u64,
    /// The protocol makes and checks it. Here it is only passed on, for as long as the stream lasts.
    pub seal: Option<Seal>,
}

/// Proof that a user's stream began at a position, and so may be read from there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seal {
    pub start: Position,
    pub user: u64,
    /// When the stream's latest token expires, in seconds since 1970. It is zero if access does not rest on a claim.
    pub until: u32,
    /// The end of the last stretch of the log for which none of the stream's tokens vouches, or zero.
    pub lapse_end: Position,
    /// It is kept only if `until` is set.
    pub first_sync: FirstSync,
    pub signature: u64,
    pub receipt: Receipt,
}

/// How far a stream is through a first sync of several pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FirstSync {
    #[default]
    Over = 0,
    UnderWay = 1,
    /// This handle came with its first `up-to-date`. The client may read the pages before that long after it has fetched them.
    Ending = 2,
}

/// Proof of when a client was given an offset that was already old. The default proves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// In seconds since 1970.
    pub time: u32,
    pub signature: u32,
}

impl Handle {
    fn of(subscription: &Subscription) -> Handle {
        let (identity, incarnation) = (subscription.identity(), subscription.incarnation());
        Handle {
            identity,
            incarnation,
            table: subscription.plan().table.id,
            salt: 0,
            paths: subscription.paths(),
            seal: None,
        }
    }

    pub fn history(self) -> SourceHistory {
        SourceHistory { epoch: self.identity.epoch, incarnation: self.incarnation }
    }

    /// Seals do not count, since a handle that is chosen here may yet be given the other's.
    fn is(self, other: Option<Handle>) -> bool {
        other.is_some_and(|other| Handle { seal: self.seal, ..other } == self)
    }

    /// The subscription on which a client that has this window at a position can begin the larger `shape` there, and keep
    /// its rows. As in a resume, it stays on its own paths if the `best` were chosen or begun only later.
    pub async fn grow_into(
        self,
        serve: &Serve,
        (shape, best): (&Shape, Subscription),
        position: Position,
    ) -> Result<Subscription, Refusal> {
        // Whether the smaller window's rows are still good is for its next admission to say.
        if best.history() != self.history() {
            return Err(Refusal::overtaken());
        }
        if best.identity() != (Identity { query: best.identity().query, ..self.identity }) {
            return Err(Refusal::Refetch("shape_changed"));
        }
        let best_paths = best.paths();
        let larger = choose_paths(serve, shape, best, self.paths, Received::Through(position)).await?;
        // A 400 would stop the client for good, though the best paths may do.
        if larger.paths() != best_paths && !larger.is_usable().await? {
            return Err(Refusal::Refetch("unreadable"));
        }
        let is_chosen = larger.paths() == self.paths || position >= larger.chosen_at();
        (is_chosen && larger.has_history_from(position))
            .then_some(larger)
            .ok_or(Refusal::Refetch("retention"))
    }

    /// A hash of all that the order of a first sync depends on.
    pub fn order(self) -> u64 {
        self.identity.query ^ self.paths
    }

    /// The handle under which a client continues. It is the same one unless a new incarnation has begun, the
    /// client has moved to other access paths, or it reports the handle as `expired`, which a refetch of another
    /// stream in the same program can cause.
    pub fn renewed(self, incarnation: Incarnation, paths: u64, expired: Option<Handle>) -> Handle {
        let renewed = Handle { incarnation, paths, ..self };
        if renewed == self && !self.is(expired) { self } else { renewed.after([expired]) }
    }

    /// This handle, salted to follow any of the same identity that the client has given up. Salts count
    /// up, so that clients with the same past share a cache and none goes round in a circle.
    pub fn after<const N: usize>(self, spent: [Option<Handle>; N]) -> Handle {
        let same = spent.iter().flatten().filter(|spent| spent.identity == self.identity);
        let mut next = Handle { salt: same.map(|spent| spent.salt).max().unwrap_or(self.salt), ..self };
        while spent.iter().any(|spent| next.is(*spent)) {
            next.salt = next.salt.wrapping_add(1);
        }
        next
    }
}

/// What a client's offset says that it has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Received {
    Nothing,
    /// Some pages of a first sync. Their cursor belongs to this [`Handle::order`], and would silently skip
    /// rows in any other.
    Pages {
        at: Position,
        order: u64,
    },
    /// The first sync, and every change through this position.
    Through(Position),
    /// The offset was issued by another sync engine.
    Foreign,
    /// A part of a transaction whose rest cannot be sent, for this reason for a refetch.
    Unfinishable(&'static str),
}

impl Received {
    /// The position through which the client has everything, if there is one.
    pub fn position(self) -> Option<Position> {
        if let Received::Through(position) = self { Some(position) } else { None }
    }
}

/// Where a client says that it is. None of it is trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resumption {
    pub received: Received,
    /// `None` if the client sent no handle, or one that this engine did not issue.
    pub handle: Option<Handle>,
    /// A handle that the client has given up, and must not be given again.
    pub expired_handle: Option<Handle>,
}

/// Why a request gets no rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Rejection {
    pub refusal: Refusal,
    /// The handle to start again with. It is set exactly when the refusal is a [`Refusal::Refetch`].
    pub next_handle: Option<Handle>,
}

impl From<Refusal> for Rejection {
    fn from(refusal: Refusal) -> Rejection {
        Rejection { refusal, next_handle: None }
    }
}

/// [`Asked::admit`], for a shape that has not been looked up.
pub async fn admit<T, Response: Future<Output = Result<T, Refusal>>>(
    serve: &Serve,
    shape: &Shape,
    client: &Resumption,
    respond: impl Fn(Subscription, Handle) -> Response,
) -> Result<T, Rejection> {
    Asked::new(serve, shape).admit(client, respond).await
}

impl Asked<'_> {
    /// Finds the client's subscription and the handle under which it may continue, and has `respond` answer
    /// from them. For its clients, a subscription ends with the source's incarnation. If that happens while `respond`
    /// waits, the client is admitted again, since it usually needs nothing but a new handle.
    pub async fn admit<T, Response: Future<Output = Result<T, Refusal>>>(
        &self,
        client: &Resumption,
        respond: impl Fn(Subscription, Handle) -> Response,
    ) -> Result<T, Rejection> {
        let Asked { serve, shape, .. } = *self;
        // The rare paths are boxed, because an idle long poll keeps this future in memory.
        let (mut detour, mut has_moved_back) = (None::<Box<Detour>>, false);
        let mut diverted = None::<Box<(Subscription, Handle)>>;
        let refusal = loop {
            let (subscription, handle) = match diverted.take() {
                Some(admitted) => *admitted,
                None => match Box::pin(judge(self, client, detour.as_deref())).await {
                    Ok(admitted) => admitted,
                    Err(refusal) => break refusal,
                },
            };
            let incarnation = subscription.incarnation();
            let is_new = client.received == Received::Nothing;
            let is_moved = !has_moved_back && client.handle.is_some_and(|given| given.paths != handle.paths);
            let tried = subscription.clone();
            match respond(subscription, handle).await {
                Ok(response) => return Ok(response),
                Err(refusal @ Refusal::Invalid(_)) if is_new && tried.has_unreadable_group() => {
                    let detour =
                        detour.get_or_insert_with(|| Detour { refusal, unreadable: Vec::new() }.into());
                    detour.unreadable.push(tried.paths());
                }
                // The best paths were usable when this node tried them. The client can still go on where it was.
                Err(Refusal::Invalid(_) | Refusal::Refetch("unreadable"))
                    if !is_new && is_moved && tried.has_unreadable_group() =>
                {
                    has_moved_back = true
                }
                // A 400 would stop it for good, with the rows that it has.
                Err(refusal @ Refusal::Invalid(_))
                    if let Some(position) = client.received.position()
                        && tried.has_unreadable_group() =>
                {
                    match Box::pin(Detour { refusal, unreadable: vec![tried.paths()] }.find(serve, shape))
                        .await
                    {
                        // A node that has the rows in memory may move it to these paths again after every refetch.
                        Ok(other) if !has_moved_back && can_go_on(&other, handle, position) => {
                            let handle =
                                handle.renewed(handle.incarnation, other.paths(), client.expired_handle);
                            (diverted, has_moved_back) = (Some((other, handle).into()), true);
                        }
                        Ok(other) => return Err(refetch_on(&other, client, Refusal::Refetch("unreadable"))),
                        Err(refusal) => break refusal,
                    }
                }
                Err(Refusal::Unavailable(_)) if incarnation != serve.catalog().lineage.current() => {}
                Err(refusal) => break refusal,
            }
        };
        match refusal {
            Refusal::Refetch(_) => Err(Box::pin(with_next_handle(serve, shape, client, refusal)).await),
            _ => Err(refusal.into()),
        }
    }
}

/// The search for access paths that can be read. Statistics are of averages, so they can choose a key whose
/// group is too large where another's is not.
struct Detour {
    /// What the first paths gave, which is the answer if no others do better.
    refusal: Refusal,
    unreadable: Vec<u64>,
}

impl Detour {
    async fn subscribe(&self, serve: &Serve, shape: &Shape) -> Result<Subscription, Refusal> {
        if self.unreadable.len() == MOST_PATHS_TRIED {
            return Err(self.refusal.clone());
        }
        match serve.subscribe_except(&self.unreadable, shape).await {
            Err(Refusal::Invalid(_)) => Err(self.refusal.clone()),
            outcome => outcome,
        }
    }

    /// The first paths on which a client could begin at the head.
    async fn find(mut self, serve: &Serve, shape: &Shape) -> Result<Subscription, Refusal> {
        loop {
            let subscription = self.subscribe(serve, shape).await?;
            match subscription.0.try_start().await {
                Err(Refusal::Invalid(_)) if subscription.has_unreadable_group() => {
                    self.unreadable.push(subscription.paths())
                }
                outcome => return outcome.map(|()| subscription),
            }
        }
    }
}

/// Whether a client that was admitted under the handle can change over to a subscription on other paths.
fn can_go_on(other: &Subscription, handle: Handle, position: Position) -> bool {
    (other.identity(), other.incarnation()) == (handle.identity, handle.incarnation)
        && other.has_history_from(position)
        && position >= other.chosen_at()
}

async fn judge(
    asked @ Asked { serve, shape, .. }: &Asked<'_>,
    client: &Resumption,
    detour: Option<&Detour>,
) -> Result<(Subscription, Handle), Refusal> {
    serve.health()?;
    let (handle, position) = match (client.received, client.handle) {
        (Received::Nothing, _) => return start_afresh(asked, client, detour).await,
        (_, None) => return Err(Refusal::Refetch("unknown_handle")),
        (Received::Unfinishable(reason), _) => return Err(Refusal::Refetch(reason)),
        (Received::Foreign, _) => return Err(foreign_offset("engine")),
        (Received::Pages { at: position, .. } | Received::Through(position), Some(handle)) => {
            (handle, position)
        }
    };
    serve.retrace(handle.identity.epoch, handle.incarnation, position.max(handle.identity.since)).await?;
    let subscription = asked.subscribe().await.map_err(|refusal| match refusal {
        // Some node has served this client, and a 400 would stop it for good.
        Refusal::UnprovenOrder(_) => Refusal::Unavailable("this node cannot order text as the database does"),
        other => other,
    })?;
    let identity = subscription.identity();
    let incarnation = match client.received {
        _ if identity.query != handle.identity.query => Err(Refusal::Refetch("other_query")),
        // An epoch can end after the client's position has been checked.
        _ if identity.epoch != handle.identity.epoch => Err(Refusal::Refetch("epoch")),
        _ if !subscription.continues(handle.incarnation, position) => Err(Refusal::Refetch("restored")),
        _ if identity != handle.identity => Err(Refusal::Refetch("shape_changed")),
        _ if position < identity.since => Err(Refusal::Refetch("too_old")),
        Received::Pages { order, .. } if order != handle.order() => Err(foreign_offset("query")),
        // The next page is at the same position. It is therefore the same in every incarnation that includes
        // that position, and keeping the handle keeps the page valid in caches.
        Received::Pages { .. } => Ok(handle.incarnation),
        _ => Ok(subscription.incarnation()),
    }?;
    let subscription = choose_paths(serve, shape, subscription, handle.paths, client.received).await?;
    let handle = handle.renewed(incarnation, subscription.paths(), client.expired_handle);
    Ok((subscription, handle))
}

/// Chooses between the best access paths and those that the client has been on, which differ after a revision of
/// the statistics. Both give the same rows, so a client can change over between any two transactions.
async fn choose_paths(
    serve: &Serve,
    shape: &Shape,
    best: Subscription,
    former: u64,
    received: Received,
) -> Result<Subscription, Refusal> {
    if best.paths() == former {
        return Ok(best);
    }
    let count = |outcome| {
        metrics::counter!("sharedview_revised_path_requests_total", "outcome" => outcome).increment(1)
    };
    // The cursor of a first sync belongs to its paths, and new arrangements have no history before they began.
    let can_move = matches!(received, Received::Through(position) if best.has_history_from(position));
    // A client that moved before it had passed the revision could next meet a node that has not heard of it.
    let is_early = matches!(received, Received::Through(position) if position < best.chosen_at());
    if (!can_move || is_early || best.is_usable().await != Ok(true))
        && let Some(former) = serve.subscribe_on(former, shape).await?
    {
        if (former.identity(), former.incarnation()) != (best.identity(), best.incarnation()) {
            return Err(Refusal::overtaken());
        }
        count(if matches!(received, Received::Pages { .. }) { "paging" } else { "behind" });
        return Ok(former);
    }
    if !can_move {
        return Err(Refusal::Refetch("retention"));
    }
    count("moved");
    Ok(best)
}

/// A client with no rows can take any handle. It keeps the one that came with a refetch if that is still
/// valid, so this node must first be as far along the log as the node that issued it.
async fn start_afresh(
    asked @ Asked { serve, shape, .. }: &Asked<'_>,
    client: &Resumption,
    detour: Option<&Detour>,
) -> Result<(Subscription, Handle), Refusal> {
    if let Some(Handle { identity, incarnation, .. }) = client.handle
        && let Err(behind @ Refusal::Unavailable(_)) =
            serve.retrace(identity.epoch, incarnation, identity.since).await
    {
        return Err(behind);
    }
    let subscription = match detour {
        Some(detour) => detour.subscribe(serve, shape).await?,
        None => subscribe_as_given(asked, client.handle).await?,
    };
    let (current, expired) = (Handle::of(&subscription), client.expired_handle);
    let handle = match client.handle {
        Some(given) if given.identity == current.identity && !given.is(expired) => {
            given.renewed(current.incarnation, current.paths, expired)
        }
        _ => current.after([expired]),
    };
    Ok((subscription, handle))
}

/// A refetch can name other paths than the best, whose group is too large. A client that asks only for changes reads
/// nothing when it starts again, so it would otherwise be put back on those, and refetch without end.
async fn subscribe_as_given(
    asked @ Asked { serve, shape, .. }: &Asked<'_>,
    given: Option<Handle>,
) -> Result<Subscription, Refusal> {
    let best = asked.subscribe().await?;
    let Some(given) = given.filter(|it| it.identity == best.identity() && it.paths != best.paths()) else {
        return Ok(best);
    };
    let named = serve.subscribe_on(given.paths, shape).await?;
    Ok(named.filter(|it| it.has_history_from(it.head())).unwrap_or(best))
}

fn refetch_on(subscription: &Subscription, client: &Resumption, refetch: Refusal) -> Rejection {
    let next = Handle::of(subscription).after([client.handle, client.expired_handle]);
    Rejection { refusal: refetch, next_handle: Some(next) }
}

/// The shape is looked up again, since it may have changed while the request waited.
async fn with_next_handle(serve: &Serve, shape: &Shape, client: &Resumption, refetch: Refusal) -> Rejection {
    match serve.subscribe(shape).await {
        Ok(subscription) => refetch_on(&subscription, client, refetch),
        Err(Refusal::Refetch(_)) => Refusal::overtaken().into(),
        Err(refusal) => refusal.into(),
    }
}

fn foreign_offset(owner: &str) -> Refusal {
    let message = format!("it belongs to another {owner}: start again from -1");
    Refusal::Invalid(QueryError { parameter: "offset", message })
}
