//! Encodes one row as a JSON message. The message is left open in the middle of its `headers` object. The
//! remaining headers depend on its place in one client's stream, and everything before them is shared by all
//! clients.

use std::borrow::Cow;

use base64::engine::{GeneralPurpose, general_purpose::NO_PAD};
use base64::{Engine, alphabet};
use smallvec::SmallVec;
use sv_model::{Cell, Row, Slot};
use sv_query::{Plan, ReplicaMode};
use sv_serve::{Encoding, Event, Operation};

use super::escapes::{write_key_part, write_string};
use super::layout::Layout;
use super::spare;

/// Where an event keeps its message in Electric's format.
pub const ELECTRIC: Encoding = Encoding(0);
const LSN: &[u8] = br#","lsn":""#;

/// Its alphabet is in the order of ASCII, so texts compare as the bytes that they encode do.
pub const ORDERED_BASE64: GeneralPurpose = GeneralPurpose::new(&alphabet::CRYPT, NO_PAD);

struct Cells<'a>(SmallVec<[Cell<'a>; 32]>);

impl<'a> Cells<'a> {
    fn of(row: Option<&'a Row>) -> Cells<'a> {
        Cells(row.map(|row| row.cells().collect()).unwrap_or_default())
    }

    fn get(&self, slot: Slot) -> Cell<'a> {
        self.0.get(usize::from(slot)).copied().flatten()
    }
}

/// Writes a row of a first sync, as an insert.
pub fn write_row(out: &mut Vec<u8>, plan: &Plan, row: &Row) {
    write_key_and_value(out, plan, &Cells::of(Some(row)), |_| true);
    write_headers(out, plan, "insert");
    write_sort_key(out, plan, Some(row));
}

/// Adds the header of a related row. The query's own rows, which are relation 0, have none.
pub fn write_relation(out: &mut Vec<u8>, relation: usize) {
    if relation > 0 {
        out.extend_from_slice(br#","related":"#);
        write_number(out, relation as u64);
    }
}

/// The message for a change. The first client that needs it encodes it, and the others reuse that.
pub fn change<'a>(plan: &Plan, event: &'a Event) -> &'a [u8] {
    event.encoded(ELECTRIC).get_or_init(|| {
        let mut text = spare::take();
        write_change(&mut text, plan, event);
        spare::finish(text)
    })
}

/// Appends a message of [`change`], with another number as its `lsn`.
pub fn write_with_lsn(out: &mut Vec<u8>, change: &[u8], lsn: u64) {
    let start =
        change.windows(LSN.len()).rposition(|text| text == LSN).expect("a change has one") + LSN.len();
    let digits = change[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    out.extend_from_slice(&change[..start]);
    write_number(out, lsn);
    out.extend_from_slice(&change[start + digits..]);
}

/// Adds an id to the `txids` with which a message of [`change`] ends.
pub fn add_txid(out: &mut Vec<u8>, txid: u64) {
    out.pop();
    out.push(b',');
    write_number(out, txid);
    out.push(b']');
}

fn write_change(out: &mut Vec<u8>, plan: &Plan, Event { operation, candidate, .. }: &Event) {
    let (before, after) = (Cells::of(candidate.before.as_ref()), Cells::of(candidate.after.as_ref()));
    let full = plan.replica == ReplicaMode::Full;
    let always = |slot| full || plan.table.primary_key.contains(&slot);
    let changed = |slot| before.get(slot) != after.get(slot);
    match operation {
        Operation::Insert => {
            write_key_and_value(out, plan, &after, |_| true);
            write_headers(out, plan, "insert");
            write_sort_key(out, plan, candidate.after.as_ref());
        }
        Operation::Update => {
            write_key_and_value(out, plan, &after, |slot| always(slot) || changed(slot));
            if full {
                out.extend_from_slice(br#","old_value":"#);
                write_object(out, plan, &before, changed);
            }
            write_headers(out, plan, "update");
            if plan.window.iter().flat_map(|order| &order.columns).any(|column| changed(column.slot)) {
                write_sort_key(out, plan, candidate.after.as_ref());
            }
        }
        Operation::Delete => {
            write_key_and_value(out, plan, &before, always);
            write_headers(out, plan, "delete");
        }
    }
    out.extend_from_slice(LSN);
    write_number(out, candidate.position.0);
    out.extend_from_slice(br#"","txids":["#);
    write_number(out, candidate.xid.into());
    out.push(b']');
}

fn write_key_and_value(out: &mut Vec<u8>, plan: &Plan, row: &Cells, wanted: impl Fn(Slot) -> bool) {
    out.extend_from_slice(&Layout::of(plan).start);
    for slot in &plan.table.primary_key {
        out.push(b'/');
        match row.get(*slot) {
            Some(text) => write_key_part(out, text, |byte| byte == b'/'),
            None => out.push(b'_'),
        }
    }
    out.extend_from_slice(br#"","value":"#);
    write_object(out, plan, row, wanted);
}

fn write_object(out: &mut Vec<u8>, plan: &Plan, row: &Cells, wanted: impl Fn(Slot) -> bool) {
    out.push(b'{');
    let start = out.len();
    for (slot, name) in Layout::of(plan).columns().filter(|(slot, _)| wanted(*slot)) {
        if out.len() > start {
            out.push(b',');
        }
        out.extend_from_slice(name);
        match row.get(slot) {
            Some(text) => write_string(out, text),
            None => out.extend_from_slice(b"null"),
        }
    }
    out.push(b'}');
}

fn write_headers(out: &mut Vec<u8>, plan: &Plan, operation: &str) {
    out.extend_from_slice(br#","headers":{"operation":""#);
    out.extend_from_slice(operation.as_bytes());
    out.extend_from_slice(&Layout::of(plan).relation);
}

/// Gives a window's row a text by which a client can sort it, whatever the order's types and collations. The part before
/// the first dot names the order, and changes with the meaning of the rest, as when an enum gains a label.
fn write_sort_key(out: &mut Vec<u8>, plan: &Plan, row: Option<&Row>) {
    let (Some(order), Some(row)) = (&plan.window, row) else { return };
    out.extend_from_slice(br#","sort_key":"#);
    match order.key(row) {
        Ok(key) => match key.plain().map(Cow::Borrowed).or_else(|| key.to_bytes().map(Cow::Owned)) {
            Some(bytes) => write_key_text(out, plan, &bytes),
            None => out.extend_from_slice(b"null"),
        },
        // The plan is older than one of the row's labels. No order has this name, so the client refetches.
        Err(_) => out.extend_from_slice(br#"".""#),
    }
}

/// Writes a sort key as a JSON string.
pub fn write_key_text(out: &mut Vec<u8>, plan: &Plan, bytes: &[u8]) {
    let name = u32::from_be_bytes(*plan.format.first_chunk().expect("a digest is longer"));
    let digits = (0..=name.checked_ilog2().unwrap_or(0) / 4).rev();
    out.push(b'"');
    out.extend(digits.map(|place| b"0123456789abcdef"[(name >> (4 * place)) as usize % 16]));
    out.push(b'.');
    let start = out.len();
    out.resize(start + base64::encoded_len(bytes.len(), false).expect("it is in memory"), 0);
    ORDERED_BASE64.encode_slice(bytes, &mut out[start..]).expect("there is room");
    out.push(b'"');
}

pub fn write_number(out: &mut Vec<u8>, number: u64) {
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}
