//! Joins JSON messages into a response body, a piece at a time.

use std::sync::Arc;

use bytes::Bytes;
use sv_model::{Position, Row, Witness};
use sv_ports::FullXids;
use sv_query::Plan;
use sv_serve::{Event, Feed, Refusal, Snapshot};

use crate::stream::differences::{self, Differences};
use crate::stream::layout::Layout;
use crate::stream::lift::Lift;
use crate::stream::schema::relations;
pub use crate::stream::text::PIECE_BYTES;
use crate::stream::text::Text;
use crate::stream::{message, offset};

/// A change of more than this is not copied, apart from its first piece and the end, which has its `lsn`.
const LONG_CHANGE_BYTES: usize = 4 * PIECE_BYTES;
const END_BYTES: usize = 128;
pub const TRANSACTION_END: &[u8] = br#","last":true}}"#;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    /// One JSON array.
    Array,
    /// One server-sent event for each message.
    Events,
}

/// How one client's changes differ from those that all others share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Dialect {
    pub lift: Lift,
    /// Whether an `up-to-date` has its witness as [padding](offset).
    pub is_padded: bool,
}

pub struct Framer {
    plan: Arc<Plan>,
    format: Format,
    dialect: Dialect,
    /// With these, `txids` also has the full id of a transaction, if that is another number.
    full_xids: Option<FullXids>,
    piece: Vec<u8>,
    /// As in [`Text`].
    shared: Vec<(usize, Bytes)>,
    /// The length of the part of `piece` that holds completed transactions.
    earlier_bytes: usize,
    /// Where in `piece` the latest message begins.
    latest_at: usize,
    started: bool,
    /// The position of the latest change, and its index in its transaction. Its message stays open until
    /// it is known whether it is the transaction's `last`.
    open: Option<(Position, u64)>,
    /// It takes the place of `open` if the plan is an aggregate's.
    differences: Differences,
}

impl Framer {
    pub fn new(plan: &Arc<Plan>, format: Format) -> Framer {
        let (piece, earlier_bytes, latest_at, started, open) = Default::default();
        Framer {
            plan: plan.clone(),
            format,
            dialect: Dialect::default(),
            full_xids: None,
            piece,
            shared: Vec::new(),
            earlier_bytes,
            latest_at,
            started,
            open,
            differences: Differences::default(),
        }
    }

    pub fn speaking(self, dialect: Dialect) -> Framer {
        Framer { dialect, ..self }
    }

    pub fn with_full_xids(self, full_xids: FullXids) -> Framer {
        Framer { full_xids: Some(full_xids), ..self }
    }

    /// A new one that begins its first piece in an empty buffer.
    pub fn writing_to(self, piece: Vec<u8>) -> Framer {
        Framer { piece, ..self }
    }

    pub fn dialect(&self) -> Dialect {
        self.dialect
    }

    /// An empty one that writes as this one does.
    pub fn fork(&self) -> Framer {
        Framer {
            dialect: self.dialect,
            full_xids: self.full_xids.clone(),
            ..Framer::new(&self.plan, self.format)
        }
    }

    pub fn row(&mut self, row: &Row) {
        self.begin_message();
        match &self.plan.aggregate {
            Some(aggregate) => differences::write_row(&mut self.piece, (&self.plan, aggregate), row),
            None if self.plan.relations.is_empty() => message::write_row(&mut self.piece, &self.plan, row),
            None => {
                let (relation, row) = Plan::unwrap_row(row);
                message::write_row(&mut self.piece, self.plan.of_relation(relation), &row);
                message::write_relation(&mut self.piece, relation);
            }
        }
        self.end_message(b"}}");
    }

    /// It is `None` unless the next piece is yet to begin, and its rows would be written as for any other client.
    pub fn next_piece_begins_array(&self) -> Option<bool> {
        (self.format == Format::Array && self.piece.is_empty()).then_some(!self.started)
    }

    /// Goes on after a piece of rows that another framer has written.
    pub fn skip_piece(&mut self) {
        self.started = true;
    }

    /// Goes on with another plan of the same query, as when an enum has gained a label. Its clients share messages, so
    /// none may be written by the earlier plan.
    pub fn use_plan(&mut self, plan: &Arc<Plan>) {
        if !Arc::ptr_eq(plan, &self.plan) {
            self.write_fold(false);
            self.plan = plan.clone();
        }
    }

    fn write_fold(&mut self, is_last: bool) {
        for difference in self.differences.take(is_last) {
            self.begin_message();
            let aggregate = self.plan.aggregate.as_ref().expect("only an aggregate has a fold");
            differences::write(&mut self.piece, (&self.plan, aggregate), &difference);
            self.end_message(b"}}");
        }
    }

    /// Takes the first of the events, or a [run](super::runs) of an aggregate's. Returns false if there was none.
    pub fn next_changes(&mut self, events: &mut &[Event]) -> bool {
        if let Some(aggregate) = &self.plan.aggregate
            && let Some(taken) = self.differences.add_run((&self.plan, aggregate), events)
        {
            *events = &events[taken..];
            if self.differences.is_full() {
                self.write_fold(false);
            }
            return true;
        }
        events.split_off_first().inspect(|event| self.change(event)).is_some()
    }

    /// Whether it has just taken a run, or single changes that cost as much. The caller must then give way even if the
    /// piece is not full.
    pub fn has_added_a_run(&self) -> bool {
        self.differences.must_give_way()
    }

    pub fn change(&mut self, event: &Event) {
        if let Some(aggregate) = &self.plan.aggregate {
            for message in self.differences.add((&self.plan, aggregate), event) {
                self.begin_message();
                self.piece.extend_from_slice(message);
                self.end_message(b"}}");
            }
            if self.differences.is_full() {
                self.write_fold(false);
            }
            return;
        }
        let position = event.candidate.position;
        let index = match self.open {
            Some((open, index)) if open == position => {
                self.end_message(b"}}");
                index + 1
            }
            _ => {
                self.end_transaction();
                0
            }
        };
        self.begin_message();
        let mut change = message::change(self.plan.of_relation(event.relation.0.into()), event);
        if change.len() > LONG_CHANGE_BYTES {
            let end = change.len() - END_BYTES;
            self.piece.extend_from_slice(&change[..PIECE_BYTES]);
            self.shared
                .push((self.piece.len(), Bytes::from_owner(Encoded(event.clone())).slice(PIECE_BYTES..end)));
            change = &change[end..];
        }
        match self.dialect.lift {
            lift if lift.is_none() => self.piece.extend_from_slice(change),
            lift => message::write_with_lsn(&mut self.piece, change, lift.shown(position).0),
        }
        let xid = event.candidate.xid;
        if let Some(full) =
            self.full_xids.as_ref().and_then(|it| it.of(xid)).filter(|it| *it != u64::from(xid))
        {
            message::add_txid(&mut self.piece, full);
        }
        message::write_relation(&mut self.piece, event.relation.0.into());
        self.piece.extend_from_slice(br#","op_position":"#);
        message::write_number(&mut self.piece, index);
        self.open = Some((position, index));
    }

    /// Says that the client's rows are now exactly the query's at `position`, and gives the offset to resume from.
    fn up_to_date(&mut self, position: Position, witness: Option<Witness>) {
        let position = self.dialect.lift.shown(position).0;
        self.end_transaction();
        self.begin_message();
        self.piece.extend_from_slice(br#"{"headers":{"control":"up-to-date","global_last_seen_lsn":""#);
        message::write_number(&mut self.piece, position);
        if let Some(witness) = witness.filter(|_| self.dialect.is_padded) {
            offset::write_padding(&mut self.piece, witness);
        }
        self.piece.extend_from_slice(br#"","offset":""#);
        message::write_number(&mut self.piece, position);
        self.piece.push(b'_');
        message::write_number(&mut self.piece, witness.map_or(0, Witness::number));
        self.end_message(b"\"}}");
    }

    /// The same on an event stream of this feed.
    pub async fn up_to_date_with(
        &mut self,
        feed: &Feed,
        position: Position,
    ) -> Result<Option<Witness>, Refusal> {
        let witness = Box::pin(feed.witness(position)).await?;
        self.up_to_date(position, witness);
        Ok(witness)
    }

    /// Writes the transaction ids that the first sync includes. A client uses them to confirm its own writes,
    /// since first-sync rows carry no `txids`.
    pub fn snapshot_end(&mut self, snapshot: &Snapshot) {
        self.begin_message();
        self.piece.extend_from_slice(br#"{"headers":{"control":"snapshot-end","#);
        self.piece.extend_from_slice(transaction_ids(snapshot).as_bytes());
        self.end_message(b"}}");
    }

    /// Says how the plan's relations are linked, and what their columns are. A header would be too long for some proxies.
    pub fn describe_relations(&mut self) {
        if !self.plan.relations.is_empty() {
            self.begin_message();
            self.piece.extend_from_slice(br#"{"headers":{"control":"relations","relations":"#);
            self.piece.extend_from_slice(
                Layout::of(&self.plan).relations.get_or_init(|| relations(&self.plan)).as_bytes(),
            );
            self.end_message(b"}}");
        }
    }

    /// Whether there are changes that no [`Framer::up_to_date`] has followed yet.
    pub fn is_open(&self) -> bool {
        self.open.is_some() || self.differences.has_changes()
    }

    /// Whether the piece should be sent now. A large transaction is cut at the same places for all its clients,
    /// whatever each was sent before it, so that they can share its compressed pieces.
    pub fn is_full(&self) -> bool {
        self.earlier_bytes.max(self.piece.len() - self.earlier_bytes) >= PIECE_BYTES
    }

    /// Takes the current piece. No buffer is kept, since most connections are idle most of the time.
    pub fn take(&mut self) -> Bytes {
        assert!(self.shared.is_empty(), "a long change fills the piece, which is then taken as text");
        self.take_text().own
    }

    /// The same for a piece that changes have filled.
    pub fn take_text(&mut self) -> Text {
        self.earlier_bytes = 0;
        Text { own: std::mem::take(&mut self.piece).into(), shared: std::mem::take(&mut self.shared) }
    }

    /// Closes the JSON array, and returns the last piece.
    pub fn finish(mut self, up_to_date: Option<(Position, Option<Witness>)>) -> Bytes {
        match up_to_date {
            Some((position, witness)) => self.up_to_date(position, witness),
            None => self.end_transaction(),
        }
        self.piece.extend_from_slice(if self.started { b"]" } else { b"[]" });
        self.take()
    }

    /// Takes the finished messages as a JSON array of their own, in the parts of a [`Text`]. That is empty if there are none. An
    /// open message stays behind.
    pub fn take_array(&mut self) -> (Vec<u8>, Vec<(usize, Bytes)>) {
        let end = if self.open.is_some() { self.latest_at } else { self.piece.len() };
        let open = self.piece[end..].to_vec();
        let mut array = std::mem::replace(&mut self.piece, open);
        array.truncate(end);
        let shared = self.shared.extract_if(.., |(place, _)| *place < end).collect();
        self.shared.iter_mut().for_each(|(place, _)| *place -= end);
        (self.earlier_bytes, self.latest_at) = (0, 0);
        if let Some(first) = array.first_mut() {
            *first = b'[';
            array.push(b']');
        }
        (array, shared)
    }

    /// Marks the open message as the last of its transaction.
    pub fn end_transaction(&mut self) {
        if self.open.take().is_some() {
            self.end_message(TRANSACTION_END);
            self.earlier_bytes = self.piece.len();
        } else if self.differences.has_changes() {
            self.write_fold(true);
        }
    }

    fn begin_message(&mut self) {
        // This is enough for the usual piece, one change and an `up-to-date`, to need only one allocation.
        self.piece.reserve(1024usize.saturating_sub(self.piece.len()));
        self.latest_at = self.piece.len();
        match self.format {
            Format::Events => self.piece.extend_from_slice(b"data: "),
            Format::Array => self.piece.push(if self.started { b',' } else { b'[' }),
        }
        self.started = true;
    }

    fn end_message(&mut self, end: &[u8]) {
        self.piece.extend_from_slice(end);
        if self.format == Format::Events {
            self.piece.extend_from_slice(b"\n\n");
        }
    }
}

/// An event that has been encoded.
struct Encoded(Event);

impl AsRef<[u8]> for Encoded {
    fn as_ref(&self) -> &[u8] {
        self.0.encoded(message::ELECTRIC).get().expect("it has been encoded")
    }
}

fn transaction_ids(Snapshot { next, running }: &Snapshot) -> String {
    let oldest = running.iter().min().unwrap_or(next);
    let running = running.iter().map(|xid| format!(r#""{xid}""#)).collect::<Vec<_>>().join(",");
    format!(r#""xmin":"{oldest}","xmax":"{next}","xip_list":[{running}]"#)
}
