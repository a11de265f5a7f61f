//! Keeps a client from reading the past of rows that it has only just been allowed to see.
//!
//! Clients write their own offsets, so an offset proves nothing. Instead each handle has a [`Seal`], which signs the
//! user, the query and the position at which that client's stream began. No earlier offset is accepted with it. The key
//! comes from the secret, so any node can check a seal. Subscriptions are shared whatever their clients' seals are.

use sv_model::Position;
use sv_query::{Related, Shape};
use sv_serve::{Handle, Refusal, Seal};

use super::cipher::Cipher;

/// The [`Seal::user`] of a request whose proxy did not say whom it is for.
const NOBODY: u64 = 0;
/// Commits are aligned to this, and a [lifted](crate::stream::lift) offset is rounded down to it.
const ALIGNMENT: u64 = 8;

/// Whose stream a request is for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Holder {
    /// It depends on the secret and on the filter, so nobody can search for two filters that share it.
    key: [u8; 32],
    user: u64,
    has_token: bool,
}

impl Holder {
    pub fn of_token(cipher: &Cipher, shape: &Shape, user: &str) -> Holder {
        Holder { has_token: true, ..Holder::behind_proxy(cipher, shape, Some(user)) }
    }

    /// The user is known only if the proxy asks for tickets. Without one, a handle still proves that the proxy allowed
    /// this very query to somebody at its start.
    pub fn behind_proxy(cipher: &Cipher, shape: &Shape, user: Option<&str>) -> Holder {
        let key = cipher.sign(&("shape", shape.filter.as_deref().map(str::trim_ascii), &shape.params));
        // A client writes part of a narrowed query, so it could make that query's short hash equal another's. Nor may a
        // window that a shape imposes pass for one that its client chose.
        let key = shape.narrowing.as_ref().map_or(key, |it| {
            cipher.sign(&("narrowed", key, &shape.table, &shape.columns, &it.filter, &it.params))
        });
        let key = shape.relations.iter().fold(key, |key, Related { link, shape }| {
            cipher.sign(&("related", key, link, &shape.table, Holder::behind_proxy(cipher, shape, None).key))
        });
        let user = user.map_or(NOBODY, |user| number(cipher.sign(&("user", user))) | 1);
        Holder { key, user, has_token: false }
    }

    /// The handle for a stream that begins at a position which the node has chosen.
    pub fn seal(&self, handle: Handle, start: Position) -> Handle {
        let signature = self.signature(handle, start, self.user);
        Handle { seal: Some(Seal { start, user: self.user, signature }), ..handle }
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
        let is_genuine = |seal: &Seal| seal.signature == self.signature(handle, seal.start, seal.user);
        let seal = handle.seal.filter(is_genuine).ok_or(Refusal::Refetch("unknown_handle"))?;
        // A proxy may name the user in only some of a stream's requests.
        let is_unnamed = !self.has_token && [seal.user, self.user].contains(&NOBODY);
        (seal.user == self.user || is_unnamed).then_some(seal.start).ok_or(Refusal::Refetch("other_query"))
    }

    /// It is short, since it can be tested only by asking a node. It leaves out what changes while a stream goes on.
    fn signature(&self, Handle { identity, .. }: Handle, start: Position, user: u64) -> u64 {
        let signed = [identity.epoch.number.into(), identity.epoch.nonce, identity.query, start.0, user];
        number(blake3::keyed_hash(&self.key, signed.map(u64::to_le_bytes).as_flattened()).into())
    }
}

/// [`Holder::seal`]. A response that shared caches may keep has no holder, since its clients must all get one handle.
pub fn sealed(holder: Option<&Holder>, handle: Handle, start: Position) -> Handle {
    holder.map_or(Handle { seal: None, ..handle }, |holder| holder.seal(handle, start))
}

fn number(hash: [u8; 32]) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("32 bytes"))
}
