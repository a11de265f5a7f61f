//! Handles say which rows a client holds. Any node can read one, since it is the identity itself.

use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::{Buf, BufMut};
use sv_model::{Epoch, Incarnation, Position, TableId};
use sv_serve::{Identity, Subscription};

const FORMAT: u8 = 2;
const BYTES: usize = 53;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handle {
    pub identity: Identity,
    /// Says which history the offset is a position in. It is here because SSE clients write their own offsets.
    pub incarnation: Incarnation,
    /// So that a shape can be deleted by its handle alone.
    pub table: TableId,
    /// Means nothing to a node. A client that is told to refetch will not take the same handle again,
    /// and this gives it another without disturbing anyone else.
    pub salt: u32,
}

impl Handle {
    pub fn of(subscription: &Subscription) -> Handle {
        Handle {
            identity: subscription.identity(),
            incarnation: subscription.incarnation(),
            table: subscription.plan().table.id,
            salt: 0,
        }
    }

    /// The handle under which a client goes on. It is the same one unless a new incarnation has begun.
    /// It also changes if it has `expired`, which a refetch of another stream in the same program can cause.
    pub fn renewed(self, incarnation: Incarnation, expired: Option<Handle>) -> Handle {
        if incarnation == self.incarnation && expired != Some(self) {
            self
        } else {
            Handle { incarnation, ..self }.after([expired])
        }
    }

    /// This handle, salted to follow any of the same identity that the client has given up. Salts count
    /// up, so that clients with the same past share a cache and none goes round in a circle.
    pub fn after<const N: usize>(self, spent: [Option<Handle>; N]) -> Handle {
        let same = spent.iter().flatten().filter(|spent| spent.identity == self.identity);
        let mut next = Handle { salt: same.map(|spent| spent.salt).max().unwrap_or(self.salt), ..self };
        while spent.contains(&Some(next)) {
            next.salt = next.salt.wrapping_add(1);
        }
        next
    }

    pub fn parse(text: &str) -> Option<Handle> {
        let mut bytes = [0; BYTES];
        let length = BASE64_URL_SAFE_NO_PAD.decode_slice(text, &mut bytes).ok()?;
        let mut bytes = &bytes[..];
        if length != BYTES || bytes.get_u8() != FORMAT {
            return None;
        }
        let identity = Identity {
            epoch: Epoch { number: bytes.get_u32(), nonce: bytes.get_u64() },
            query: bytes.get_u64(),
            version: bytes.get_u64(),
            since: Position(bytes.get_u64()),
        };
        Some(Handle {
            identity,
            incarnation: Incarnation(bytes.get_u64()),
            table: TableId(bytes.get_u32()),
            salt: bytes.get_u32(),
        })
    }
}

impl fmt::Display for Handle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Identity { epoch, query, version, since } = self.identity;
        let mut bytes = Vec::with_capacity(BYTES);
        bytes.put_u8(FORMAT);
        bytes.put_u32(epoch.number);
        [epoch.nonce, query, version, since.0, self.incarnation.0]
            .into_iter()
            .for_each(|number| bytes.put_u64(number));
        bytes.put_u32(self.table.0);
        bytes.put_u32(self.salt);
        f.write_str(&BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}
