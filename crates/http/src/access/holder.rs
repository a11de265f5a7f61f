//! Keeps a client from reading the past of rows that it has only just been allowed to see.
//!
//! Clients write their own offsets, so an offset proves nothing. Instead each handle has a [`Seal`], which signs the
//! user, the query and the position at which that client's stream began. No earlier offset is accepted with it. The key
//! comes from the secret, so any node can check a seal. Subscriptions are shared whatever their clients' seals are.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sv_model::Position;
use sv_query::{Joined, Related, Shape};
use sv_serve::{FirstSync, Handle, Receipt, Refusal, Seal};

use super::cipher::Cipher;
use super::crossing::Crossing;
use super::term::{Lapse, StreamId, Term, Terms, seconds_since_1970};
use crate::stream::offset::Offset;

/// The [`Seal::user`] of a request whose proxy did not say whom it is for.
const NOBODY: u64 = 0;
/// Commits are aligned to this, and a [lifted](crate::stream::lift) offset is rounded down to it.
const ALIGNMENT: u64 = 8;

/// Whose stream a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    /// It depends on the secret and on the filter, so nobody can search for two filters that share it.
    key: [u8; 32],
    /// A secret hash of the whole shape. Shapes that share the key may need different permissions.
    shape: u64,
    user: u64,
    has_token: bool,
    /// It is set if access rests on a claim, a ticket or a proxy, which the user can lose and regain.
    term: Option<Term>,
    /// When its token was issued, if that is known. See [`newcomers`](super::newcomers).
    pub issued_at: Option<u32>,
}

impl Holder {
    pub fn of_token(cipher: &Cipher, shape: &Shape, user: &str) -> Holder {
        Holder { has_token: true, ..Holder::behind_proxy(cipher, shape, Some(user)) }
    }

    /// The user is known only if the proxy asks for tickets. Without one, a handle still proves that the proxy allowed
    /// this very query to somebody at its start.
    pub fn behind_proxy(cipher: &Cipher, shape: &Shape, user: Option<&str>) -> Holder {
        let key = key_of(cipher, shape);
        let user = user.map_or(NOBODY, |user| number(cipher.sign(&("user", user))) | 1);
        Holder {
            key,
            shape: number(cipher.sign(&("whole", shape))),
            user,
            has_token: false,
            term: None,
            issued_at: None,
        }
    }

    /// It is the same on every node and in every run, so that a seed of the simulation replays.
    pub fn user(&self) -> u64 {
        self.user
    }

    /// The user's [number](super::quota::User::number), or zero if nobody is named.
    pub fn number(&self) -> u32 {
        (self.user >> 32) as u32
    }

    pub fn shape(&self) -> u64 {
        self.shape
    }

    /// Refuses the handles from before the shape's present access [began](sv_model::AccessStarts).
    pub fn since(self, start: Position) -> Holder {
        let key = || blake3::keyed_hash(&self.key, &start.0.to_le_bytes()).into();
        Holder { key: if start == Position::default() { self.key } else { key() }, ..self }
    }

    pub fn during(self, term: Option<Term>) -> Holder {
        Holder { term, ..self }
    }

    pub fn issued(self, issued_at: Option<u32>) -> Holder {
        Holder { issued_at, ..self }
    }

    /// Whether they differ only in when their tokens are good.
    pub fn are_alike(one: Option<Holder>, other: Option<Holder>) -> bool {
        let [one, other] = [one, other].map(|holder| holder.map(|it| it.during(None).issued(None)));
        one == other
    }

    /// Notes that the handle's stream has shown this token, and adds the earlier ones that no handle may have recorded.
    pub fn recalling(self, terms: &Terms, handle: Option<Handle>) -> Holder {
        let is_news = |(term, handle): &(Term, Handle)| {
            handle.seal.is_some_and(|seal| seal.until < term.until) && self.start(*handle).is_ok()
        };
        match self.term.zip(handle).filter(is_news) {
            Some((term, handle)) => self.during(Some(terms.join(self.stream(handle), term))),
            None => self,
        }
    }

    /// It means nothing unless the handle is this holder's. One that is sent to another shape gives another stream's id.
    pub fn stream(&self, Handle { identity, seal, .. }: Handle) -> StreamId {
        let (start, user) = seal.map(|seal| (seal.start.0, seal.user)).unwrap_or_default();
        let numbers = [identity.epoch.nonce, identity.query, start, user, self.shape].map(u64::to_le_bytes);
        *blake3::keyed_hash(&self.key, numbers.as_flattened()).as_bytes().first_chunk().expect("32 bytes")
    }

    /// The handle for a stream that begins at a position which the node has chosen.
    pub fn seal(&self, handle: Handle, start: Position) -> Handle {
        let until = self.term.map_or(0, |term| term.until);
        self.signed(handle, Seal { start, user: self.user, until, ..Seal::default() })
    }

    /// The handle for a window that grows at this offset from one whose handle has been checked. It is the same stream,
    /// so it keeps the lapses that the smaller has got over.
    pub fn seal_grown(&self, handle: Handle, start: Position, smaller: Handle) -> Handle {
        let Seal { until, lapse_end, .. } = smaller.seal.unwrap_or_default();
        self.prolong(
            self.signed(handle, Seal { start, user: self.user, until, lapse_end, ..Seal::default() }),
        )
    }

    /// The handle for a stream that has got over a [`Lapse`] from this offset. After a leap it cannot go back.
    pub fn seal_across(&self, handle: Handle, offset: Position, crossing: &Crossing) -> Handle {
        let (seal, lapse_end) = (handle.seal.unwrap_or_default(), crossing.end);
        let start = if crossing.leap.is_some() { lapse_end } else { offset };
        self.prolong(self.signed(handle, Seal { start, lapse_end, ..seal }))
    }

    /// Sets [`Seal::first_sync`] in a handle that has been checked.
    pub fn syncing(&self, handle: Handle, first_sync: FirstSync) -> Handle {
        let seal = handle.seal.filter(|seal| seal.until != 0 && seal.first_sync != first_sync);
        seal.map_or(handle, |seal| self.signed(handle, Seal { first_sync, ..seal }))
    }

    /// The time between the tokens that the handle's stream has shown and this one, if there is any. A proxy's handle
    /// from an earlier release may have no term yet, and then has none.
    pub fn lapse(&self, handle: Handle) -> Option<Lapse> {
        self.term?.lapse_after(handle.seal.filter(|seal| self.has_token || seal.until != 0)?.until)
    }

    /// Adds this token's term to a handle that has been checked, and whose stream has had no lapse since.
    pub fn prolong(&self, handle: Handle) -> Handle {
        match (handle.seal, self.term) {
            (Some(seal), Some(Term { until, .. })) if until > seal.until => {
                self.signed(handle, Seal { until, ..seal })
            }
            _ => handle,
        }
    }

    /// Whether a worker would do no more than [prolong](Holder::prolong) a handle that it has checked before. The request and
    /// the handle name no user, and the handle's term has not lapsed.
    pub fn only_renews_consent(&self, handle: Handle) -> bool {
        let is_unnamed = |seal: Seal| seal.until != 0 && [seal.user, self.user] == [NOBODY; 2];
        handle.seal.is_some_and(is_unnamed) && self.lapse(handle).is_none()
    }

    /// Notes in a sealed handle that its client is being given this offset now.
    pub fn with_receipt(&self, handle: Handle, offset: &Offset) -> Handle {
        let receipt = self.receipt(handle, offset, seconds_since_1970());
        Handle { seal: handle.seal.map(|seal| Seal { receipt, ..seal }), ..handle }
    }

    pub fn was_given_within(&self, age: Duration, handle: Handle, offset: &Offset) -> bool {
        handle.seal.is_some_and(|Seal { receipt, .. }| {
            Duration::from_secs(seconds_since_1970().abs_diff(receipt.time).into()) < age
                && receipt == self.receipt(handle, offset, receipt.time)
        })
    }

    fn receipt(&self, Handle { identity, .. }: Handle, offset: &Offset, time: u32) -> Receipt {
        let (position, page) = match offset {
            Offset::Within(position, page) => (*position, &page.after[..]),
            other => (other.received().position().unwrap_or_default(), &[][..]),
        };
        let numbers = [identity.epoch.nonce, identity.query, self.user, position.0 / ALIGNMENT, time.into()];
        let mut hasher = blake3::Hasher::new_keyed(blake3::keyed_hash(&self.key, b"receipt").as_bytes());
        hasher.update(numbers.map(u64::to_le_bytes).as_flattened()).update(page);
        Receipt { time, signature: number(hasher.finalize().into()) as u32 }
    }

    /// Returns the handle to go on with, if its client may read from the offset.
    pub fn check(&self, handle: Handle, offset: Position) -> Result<Handle, Refusal> {
        match offset.0 / ALIGNMENT < self.start(handle)?.0 / ALIGNMENT {
            true => Err(Refusal::Refetch("too_old")),
            false => Ok(handle),
        }
    }

    /// Where the handle's stream began, if it is this holder's.
    pub fn start(&self, handle: Handle) -> Result<Position, Refusal> {
        let is_genuine = |seal: &Seal| seal.signature == self.signature(handle, *seal);
        let seal = handle.seal.filter(is_genuine).ok_or(Refusal::Refetch("unknown_handle"))?;
        // A proxy may name the user in only some of a stream's requests.
        let is_unnamed = !self.has_token && [seal.user, self.user].contains(&NOBODY);
        (seal.user == self.user || is_unnamed).then_some(seal.start).ok_or(Refusal::Refetch("other_query"))
    }

    fn signed(&self, handle: Handle, seal: Seal) -> Handle {
        Handle { seal: Some(Seal { signature: self.signature(handle, seal), ..seal }), ..handle }
    }

    /// It is short, since it can be tested only by asking a node. It leaves out what changes while a stream goes on.
    fn signature(&self, Handle { identity, .. }: Handle, seal: Seal) -> u64 {
        let Seal { start, user, until, lapse_end, first_sync, .. } = seal;
        let (epoch, term) = (identity.epoch, u64::from(until) << 2 | first_sync as u64);
        let all = [epoch.number.into(), epoch.nonce, identity.query, start.0, user, term, lapse_end.0];
        let signed = &all.map(u64::to_le_bytes)[..if (term, lapse_end.0) == (0, 0) { 5 } else { 7 }];
        number(blake3::keyed_hash(&self.key, signed.as_flattened()).into())
    }
}

/// [`Holder::seal`]. A response that shared caches may keep has no holder, since its clients must all get one handle.
pub fn sealed(holder: Option<&Holder>, handle: Handle, start: Position) -> Handle {
    holder.map_or(Handle { seal: None, ..handle }, |holder| holder.seal(handle, start))
}

fn key_of(cipher: &Cipher, shape: &Shape) -> [u8; 32] {
    let key = cipher.sign(&("shape", shape.filter.as_deref().map(str::trim_ascii), &shape.params));
    // A client writes part of a narrowed query, so it could make that query's short hash equal another's. Nor may a
    // window that a shape imposes pass for one that its client chose.
    let key = shape.narrowing.as_ref().map_or(key, |it| {
        cipher.sign(&("narrowed", key, &shape.table, &shape.columns, &it.filter, &it.params))
    });
    let key = shape.joined().fold(key, |key, (name, Joined { shape, .. })| {
        cipher.sign(&("joined", key, name, &shape.table, key_of(cipher, shape)))
    });
    shape.relations.iter().fold(key, |key, Related { link, shape }| {
        cipher.sign(&("related", key, link, &shape.table, key_of(cipher, shape)))
    })
}

fn number(hash: [u8; 32]) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("32 bytes"))
}

#[test]
fn only_an_unnamed_streams_consent_is_renewed_without_a_worker_and_never_across_a_lapse() {
    let time = |seconds| std::time::UNIX_EPOCH + Duration::from_secs(seconds);
    let term = |since: u64| Some(Term::between(time(since), time(since + 300)));
    let holder = |user| Holder::behind_proxy(&Cipher::new("secret"), &Shape::default(), user);
    let (epoch, since, incarnation) = Default::default();
    let identity = sv_serve::Identity { epoch, query: 1, version: 1, since };
    let bare = Handle { identity, incarnation, table: sv_model::TableId(1), salt: 0, paths: 0, seal: None };
    for (first, next, renews) in [
        ((None, term(1000)), (None, term(1030)), true),
        ((None, term(1000)), (None, term(1400)), false),
        ((None, None), (None, term(1030)), false),
        ((Some("ada"), term(1000)), (None, term(1030)), false),
        ((None, term(1000)), (Some("ada"), term(1030)), false),
    ] {
        let handle = holder(first.0).during(first.1).seal(bare, since);
        assert_eq!(holder(next.0).during(next.1).only_renews_consent(handle), renews);
    }
}
