//! The messages that are broadcast and the records that are saved. Each is *sealed*: it has a version number in front
//! and a checksum behind. They grow by the rules in `CONTRIBUTING.md`.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sv_model::{Batch, Clock, DecodeError, Epoch, Incarnation, Mark, Position, format, planted};
use sv_ports::{Anchor, SourceServer};
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u8 = 3;
/// Room for everything in a message or a record except its fragment of the payload.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;
/// Room for everything in an encoded envelope but its batch.
const ENVELOPE_OVERHEAD_BYTES: usize = 448;
/// The largest row that Postgres allows fits in this twice, as the old and the new row of a change.
const MAX_PAYLOAD_BYTES: usize = 3 << 30;

/// The end of a log, saved or broadcast.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tip {
    pub epoch: Epoch,
    pub to: Mark,
    /// The newest transaction that the writer knew to have been broadcast.
    pub anchor: Anchor,
}

impl Tip {
    /// The furthest mark and the newest anchor of two tips of one epoch.
    pub fn merge(self, other: Tip) -> Tip {
        let anchor = if other.anchor.position > self.anchor.position { other.anchor } else { self.anchor };
        Tip { epoch: self.epoch, to: self.to.max(other.to), anchor }
    }

    /// Once this tip is durable, the source may discard its log up to this position. It stops short of the anchor,
    /// which the next leader must be able to stream again.
    pub fn releases(self) -> Position {
        self.to.frontier().min(self.anchor.position.before())
    }
}

/// An encoded batch, with a header that lets a node tell where it belongs in the log without decoding it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub from: Mark,
    /// The last transaction at or before `from`, unless the writer began without knowing it.
    pub previous: Option<Anchor>,
    pub tip: Tip,
    /// The source's incarnation at the tip.
    pub incarnation: Incarnation,
    /// Where the source's log ended when the writer began to lead.
    #[serde(default)]
    pub source_head: Position,
    /// The server that the writer follows. An earlier build does not say.
    #[serde(default)]
    pub server: Option<SourceServer>,
    pub decoded_bytes: u32,
    pub encoded: Bytes,
}

impl Envelope {
    pub fn new(
        batch: &Batch,
        previous: Option<Anchor>,
        anchor: Anchor,
        incarnation: Incarnation,
        source_head: Position,
        server: SourceServer,
    ) -> Envelope {
        let tip = Tip { epoch: batch.epoch, to: batch.to, anchor };
        let decoded_bytes = batch.bytes().try_into().unwrap_or(u32::MAX);
        Envelope {
            from: batch.from,
            previous,
            tip,
            incarnation,
            source_head,
            server: Some(server),
            decoded_bytes,
            encoded: batch.encode(),
        }
    }

    /// Whether this batch is the next for a reader at `mark`. It may overlap what the reader has had.
    pub fn continues(&self, mark: Mark) -> bool {
        (self.from <= mark || planted!("gap-accepted")) && mark < self.tip.to
    }

    /// The last transaction at or before a mark that the batch continues from, if the writer knew it.
    pub fn last_at(&self, batch: &Batch, mark: Mark) -> Option<Anchor> {
        let behind = batch.transactions.iter().take_while(|it| it.position <= mark.position).last();
        behind.map(Anchor::of).or(self.previous)
    }

    pub fn decode(&self) -> Result<Batch, DecodeError> {
        let batch = Batch::decode(&self.encoded)?;
        let as_labelled = (batch.epoch, batch.from, batch.to) == (self.tip.epoch, self.from, self.tip.to);
        if as_labelled { Ok(batch) } else { Err(DecodeError::Damaged) }
    }

    pub fn bytes(&self) -> usize {
        ENVELOPE_OVERHEAD_BYTES + self.encoded.len()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Broadcast {
    Pulse {
        sender: u64,
    },
    /// A reader has been given two different histories in this epoch, so the epoch must end.
    Forked(Epoch),
    /// New batches. The payload is a list of envelopes.
    Envelopes {
        sender: u64,
        tip: Tip,
        part: Fragment,
    },
    /// Earlier envelopes that many followers have asked for, as a single fragment.
    Repair(Fragment),
}

/// Asks the leader for the envelopes after a mark. `index` says which fragment of that list is wanted.
#[derive(Debug, Serialize, Deserialize)]
pub struct RepairRequest {
    pub epoch: Epoch,
    pub after: Mark,
    pub index: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RepairReply {
    Lacking,
    /// A fragment of a list of envelopes.
    Part(Fragment),
    /// The envelopes have just been broadcast again, or soon will be.
    Broadcast,
}

/// Describes the whole log up to a record. Every record has one, so a new leader needs to read only the last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub tip: Tip,
    pub source: String,
    #[serde(default)]
    pub server: SourceServer,
    /// Where to find the catalog at the tip's frontier. `None` stands for the empty catalog.
    pub catalog: Option<Pointer>,
    /// See [`sv_ports::LogEnd::addresses`].
    #[serde(default)]
    pub addresses: Vec<u64>,
    /// See [`sv_ports::LogEnd::former_addresses`]. The newest come first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_addresses: Vec<u64>,
    /// See [`sv_ports::LogEnd::deployment`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deployment: Option<u64>,
    /// As it is at the tip's frontier. A leader that does not know of it would leave out its ticks.
    #[serde(rename = "!clock", default, skip_serializing_if = "Clock::is_stopped")]
    pub clock: Clock,
}

/// What a leader records of itself in each [`Summary`].
#[derive(Default)]
pub struct Claimant {
    pub addresses: Vec<u64>,
    pub deployment: Option<u64>,
}

impl Summary {
    const MAX_ADDRESSES: usize = 12;

    pub fn claimed_by(self, Claimant { addresses: newest, deployment }: &Claimant) -> Summary {
        let addresses = Vec::from_iter(newest.iter().take(Self::MAX_ADDRESSES).copied());
        let older = self.addresses.iter().chain(&self.former_addresses).filter(|it| !newest.contains(it));
        let former_addresses = older.take(Self::MAX_ADDRESSES - addresses.len()).copied().collect();
        Summary { addresses, former_addresses, deployment: *deployment, ..self }
    }
}

/// Where a payload is in the saved log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pointer {
    pub start: u64,
    pub checksum: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Payload {
    Envelopes,
    Catalog,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    /// The summary takes a payload into account only in the record that has its last fragment.
    pub summary: Summary,
    pub payload: Payload,
    /// The payload begins in the first record at or after this sequence number.
    pub start: u64,
    pub part: Fragment,
}

/// A payload may be larger than a message, so it travels in fragments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    /// The checksum of the whole payload.
    pub checksum: u64,
    pub index: u32,
    pub last: bool,
    pub piece: Bytes,
}

/// How many bytes of a payload fit in one message.
pub fn piece_bytes(message_bytes: usize) -> usize {
    message_bytes.saturating_sub(MESSAGE_OVERHEAD_BYTES).max(MESSAGE_OVERHEAD_BYTES)
}

/// Encodes a payload, and cuts it into one or more fragments.
pub fn split(payload: &impl Serialize, message_bytes: usize) -> Vec<Fragment> {
    let whole = Bytes::from(format::encode(payload));
    let checksum = xxh3_64(&whole);
    let pieces = whole.chunks(piece_bytes(message_bytes));
    let count = pieces.len();
    let part = |(index, piece)| Fragment {
        checksum,
        index: index as u32,
        last: index + 1 == count,
        piece: whole.slice_ref(piece),
    };
    pieces.enumerate().map(part).collect()
}

/// Joins fragments that arrive in order. A payload of which a fragment is missing is dropped.
#[derive(Default)]
pub struct Assembler {
    expected: (u64, u32),
    bytes: Vec<u8>,
}

impl Assembler {
    /// Returns the payload once it has its last fragment. It fails only if the payload is intact, and comes from a
    /// build that this one cannot read.
    pub fn push<T: DeserializeOwned>(&mut self, part: &Fragment) -> Result<Option<T>, DecodeError> {
        if part.index == 0 {
            self.bytes = Vec::new();
        } else if (part.checksum, part.index) != self.expected || self.bytes.len() > MAX_PAYLOAD_BYTES {
            return Ok(None);
        }
        self.expected = (part.checksum, part.index.saturating_add(1));
        self.bytes.extend_from_slice(&part.piece);
        if !part.last {
            return Ok(None);
        }
        let whole = std::mem::take(self).bytes;
        if xxh3_64(&whole) == part.checksum { unless_damaged(format::decode(&whole)) } else { Ok(None) }
    }
}

/// What is damaged counts as missing. What a newer build wrote does not: a reader that took it for lost would
/// order a refetch, and an ingester would begin a new epoch.
pub fn unless_damaged<T>(decoded: Result<T, DecodeError>) -> Result<Option<T>, DecodeError> {
    match decoded {
        Err(DecodeError::Damaged) => Ok(None),
        decoded => decoded.map(Some),
    }
}

pub fn seal(message: &impl Serialize) -> Bytes {
    let mut sealed = format::append(vec![FORMAT], message);
    sealed.extend(xxh3_64(&sealed).to_le_bytes());
    sealed.into()
}

/// The checksum covers the format number, so that damage is never mistaken for a newer build's work.
pub fn unseal<T: DeserializeOwned>(sealed: &[u8]) -> Result<T, DecodeError> {
    match sealed.split_last_chunk() {
        Some((body, checksum)) if xxh3_64(body) == u64::from_le_bytes(*checksum) => match body {
            [FORMAT, message @ ..] => format::decode(message),
            [version, ..] => Err(DecodeError::version(*version, FORMAT)),
            [] => Err(DecodeError::Damaged),
        },
        _ => Err(DecodeError::Damaged),
    }
}

#[cfg(test)]
mod tests {
    use sv_fixtures::{golden, sample};
    use sv_model::{FileId, ShapesVersion};

    use super::*;

    #[test]
    fn a_payload_needs_all_its_parts_in_order() {
        let payload = "x".repeat(3000);
        let parts = split(&payload, 2048);
        let assemble = |order: &[usize]| {
            let mut assembler = Assembler::default();
            order
                .iter()
                .filter_map(|index| assembler.push::<String>(&parts[*index]).unwrap())
                .collect::<Vec<_>>()
        };
        assert_eq!(assemble(&[0, 1, 0, 1, 1, 2, 2]), [payload]);
        assert!(assemble(&[0, 2, 1]).is_empty());
        assert!(assemble(&[1, 2]).is_empty());
    }

    #[test]
    fn a_newer_format_is_told_from_damage() {
        let mut sealed = seal(&7u8).to_vec();
        sealed[0] = 9;
        assert!(matches!(unseal::<u8>(&sealed), Err(DecodeError::Damaged)));
        sealed.truncate(2);
        sealed.extend(xxh3_64(&sealed).to_le_bytes());
        assert_eq!(unseal::<u8>(&sealed), Err(DecodeError::version(9u8, FORMAT)));
    }

    /// Every number is as long as it can be.
    fn envelope() -> Envelope {
        let anchor = Anchor { position: Position(u64::MAX - 1), xid: u32::MAX, committed_at: i64::MAX };
        let (epoch, to) = (Epoch { number: u32::MAX, ..sample::EPOCH }, Mark::whole(Position(u64::MAX)));
        let (from, incarnation) = (Mark::whole(anchor.position), Incarnation(u64::MAX));
        let (tip, encoded) = (Tip { epoch, to, anchor }, Bytes::from_static(b"a batch"));
        Envelope {
            from,
            previous: Some(anchor),
            tip,
            incarnation,
            source_head: anchor.position,
            server: Some(SERVER),
            decoded_bytes: u32::MAX,
            encoded,
        }
    }

    fn part() -> Fragment {
        Fragment { checksum: u64::MAX, index: u32::MAX, last: true, piece: Bytes::from_static(b"a piece") }
    }

    const SERVER: SourceServer = SourceServer { timeline: u32::MAX, started_at: i64::MAX };

    fn record(payload: Payload, server: SourceServer) -> Record {
        let catalog = Some(Pointer { start: u64::MAX - 1, checksum: u64::MAX });
        let source = "7312345678901234567/16384,1".into();
        let summary = Summary {
            tip: envelope().tip,
            source,
            server,
            catalog,
            addresses: Vec::new(),
            former_addresses: Vec::new(),
            deployment: None,
            clock: Clock(None),
        };
        Record { summary, payload, start: u64::MAX, part: part() }
    }

    fn record_with_addresses() -> Record {
        let record = record(Payload::Catalog, SERVER);
        claimed(record, &[u64::MAX; 100], None)
    }

    fn record_with_former_addresses() -> Record {
        let record = record_with_addresses();
        claimed(record, &[u64::MAX - 1], None)
    }

    fn record_with_deployment() -> Record {
        claimed(record_with_addresses(), &[u64::MAX - 1], Some(u64::MAX))
    }

    fn claimed(record: Record, addresses: &[u64], deployment: Option<u64>) -> Record {
        let claimant = Claimant { addresses: addresses.into(), deployment };
        Record { summary: record.summary.claimed_by(&claimant), ..record }
    }

    #[test]
    fn other_builds_can_read_and_extend_every_message() {
        let Tip { epoch, to: after, .. } = envelope().tip;
        let envelopes = Broadcast::Envelopes { sender: 1, tip: envelope().tip, part: part() };
        let others = (Broadcast::Pulse { sender: 1 }, Broadcast::Forked(epoch), Broadcast::Repair(part()));
        golden::check("log-broadcasts", &(envelopes, others));
        golden::check("log-envelopes", &vec![Envelope { server: None, ..envelope() }]);
        golden::check("log-envelope-with-server", &envelope());
        golden::check("log-question", &RepairRequest { epoch, after, index: 2 });
        golden::check(
            "log-answers",
            &[RepairReply::Lacking, RepairReply::Part(part()), RepairReply::Broadcast],
        );
        let records = [Payload::Envelopes, Payload::Catalog].map(|it| record(it, SourceServer::default()));
        golden::check("log-records", &records);
        golden::check("log-record-with-server", &record(Payload::Envelopes, SERVER));
        golden::check("log-record-with-addresses", &record_with_addresses());
        golden::check("log-record-with-former-addresses", &record_with_former_addresses());
        golden::check("log-record-with-deployment", &record_with_deployment());
        let mut with_clock = record(Payload::Envelopes, SERVER);
        with_clock.summary.clock = Clock(Some(i64::MAX));
        golden::check("log-record-with-clock", &with_clock);
        let file = FileId::of("text");
        let (files, defined_in) = (vec![file], [("tasks".into(), file)].into());
        let shapes = ShapesVersion {
            number: 1,
            revision: Some(2),
            text: "text".into(),
            files,
            defined_in,
            ..ShapesVersion::default()
        };
        // `check` would take the map of shapes for a struct, and add a field to it.
        let recorded = golden::bytes("shapes-with-a-revision", &format::encode(&shapes));
        assert_eq!(format::decode(&recorded), Ok(shapes));
        assert_eq!(unseal(&golden::bytes("log-seal", &seal(&7u8))), Ok(7u8));
    }

    #[test]
    fn the_envelopes_fit_in_the_room_that_is_left_for_them() {
        assert!(format::encode(&envelope()).len() <= envelope().bytes());
        assert!(seal(&record(Payload::Catalog, SERVER)).len() <= MESSAGE_OVERHEAD_BYTES / 2);
        assert!(seal(&record_with_addresses()).len() <= MESSAGE_OVERHEAD_BYTES * 2 / 3);
        assert!(seal(&record_with_former_addresses()).len() <= MESSAGE_OVERHEAD_BYTES * 2 / 3);
        assert!(seal(&record_with_deployment()).len() <= MESSAGE_OVERHEAD_BYTES * 3 / 4);
    }
}
