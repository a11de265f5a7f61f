//! How the log, the calls between nodes and the disks encode their messages, so that builds of different ages
//! can read each other's. `CONTRIBUTING.md` has the rules for changing one.
//!
//! A message is MessagePack, with every struct field and enum variant named. A reader skips a field that it
//! does not know, unless the name starts with `!`. That marks a *critical* field, without which the rest would
//! be misread, and the reader refuses the message. It also refuses a variant that it does not know.

use std::collections::BTreeMap;

use serde::de::{Error as _, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};

const CRITICAL: char = '!';
/// Bounds the stack that a hostile message can take. A batch with a catalog nests 11 deep.
const MAX_DEPTH: usize = 32;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum DecodeError {
    /// The message is intact, so the reader must not treat it as lost.
    #[error(
        "another build of sharedview wrote something that this one cannot read ({0}): upgrade the older one"
    )]
    Unsupported(String),
    #[error("the message is damaged")]
    Damaged,
}

impl DecodeError {
    /// For the number in front of a message, which changes only if the encoding itself does.
    pub fn version<T: Into<u32>>(found: T, supported: T) -> DecodeError {
        DecodeError::Unsupported(format!("format {}, where this one has {}", found.into(), supported.into()))
    }
}

fn unknown_critical(field: &str) -> String {
    format!("unknown critical field `{field}`")
}

pub fn encode(message: &(impl Serialize + ?Sized)) -> Vec<u8> {
    append(Vec::with_capacity(512), message)
}

pub fn append(mut bytes: Vec<u8>, message: &(impl Serialize + ?Sized)) -> Vec<u8> {
    rmp_serde::encode::write_named(&mut bytes, message).expect("plain data encodes");
    bytes
}

/// The caller must have verified a checksum, or damage can be mistaken for another build's work.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let open = || {
        let mut input = rmp_serde::Deserializer::from_read_ref(bytes);
        input.set_max_depth(MAX_DEPTH);
        input
    };
    // serde makes up to a megabyte of room for each list that claims to be long, so the claims are checked first.
    IgnoredAny::deserialize(&mut open()).map_err(|_| DecodeError::Damaged)?;
    let mut critical = None;
    let message = serde_ignored::deserialize(&mut open(), |skipped| match skipped {
        serde_ignored::Path::Map { key, .. } if key.starts_with(CRITICAL) => critical = Some(key),
        _ => {}
    });
    match (critical, message) {
        (Some(field), _) => Err(DecodeError::Unsupported(unknown_critical(&field))),
        (None, Ok(message)) => Ok(message),
        // This is how serde reports an unknown variant or a missing field.
        (None, Err(rmp_serde::decode::Error::Syntax(what))) => Err(DecodeError::Unsupported(what)),
        (None, Err(_)) => Err(DecodeError::Damaged),
    }
}

/// [`decode`] for what a peer sends for each of its clients. Looking for critical fields takes an allocation for every name,
/// so it is done only if some text begins with the mark.
pub fn decode_trusted<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let begins_text = |at| matches!(bytes[..at], [.., 0xa1..=0xbf] | [.., 0xd9, _]);
    let may_be_critical = memchr::memchr_iter(CRITICAL as u8, bytes).any(begins_text);
    (!may_be_critical).then(|| rmp_serde::from_slice(bytes).ok()).flatten().map_or_else(|| decode(bytes), Ok)
}

/// The optional fields of a struct that a newer build wrote. A struct that one node decodes and then passes on
/// or saves keeps them in a `#[serde(flatten)]` field of this type, so that they survive the trip.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct UnknownFields(BTreeMap<String, rmpv::Value>);

impl<'de> Deserialize<'de> for UnknownFields {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<UnknownFields, D::Error> {
        let fields = BTreeMap::<String, rmpv::Value>::deserialize(input)?;
        match fields.keys().find(|name| name.starts_with(CRITICAL)) {
            Some(field) => Err(D::Error::custom(unknown_critical(field))),
            None => Ok(UnknownFields(fields)),
        }
    }
}

/// With `#[serde(with = "packed")]`, a long list is one byte string in postcard's encoding, which has no names
/// and so costs nothing for each item. The items' type can then never change. To say more about some of them,
/// add a field beside the list.
pub mod packed {
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(list: &impl Serialize, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_bytes(&postcard::to_io(list, Vec::with_capacity(2048)).expect("plain data encodes"))
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(input: D) -> Result<T, D::Error> {
        postcard::from_bytes(<&[u8]>::deserialize(input)?).map_err(D::Error::custom)
    }
}
