//! Encodes and compresses the rows of first syncs once for all the clients that are sent them.
//!
//! A page is cut into runs at places that depend only on the rows there. So two users who share a team are sent the same
//! runs of its rows, whatever other rows they have. A run is found by its rows' bytes, so none can be stale, or reach a
//! client that has not just read those very rows.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use foldhash::HashMap;
use foldhash::quality::RandomState;
use parking_lot::RwLock;
use sv_limits::{Account, Charge, Class};
use sv_model::Row;
use sv_query::{Digest, Plan};

use crate::stream::framer::{Framer, PIECE_BYTES};
use crate::transport::gzip::KeptText;

/// The least and the usual size of a run's text. None is much larger than a piece.
const LEAST_BYTES: usize = PIECE_BYTES / 8;
const USUAL_BYTES: usize = PIECE_BYTES / 2;
/// When the runs take this much, or one part in this many of the account, all are forgotten.
const MOST_BYTES: usize = 64 << 20;
const ACCOUNT_SHARE: usize = 16;
const SEEN_RUNS: usize = 1 << 14;

pub struct SharedRows {
    hasher: RandomState,
    /// Hashes of runs. One is kept only when it is seen again, so a large table that is synced once pushes nothing out.
    seen: Box<[AtomicU32]>,
    kept: RwLock<Kept>,
    account: Account,
}

struct Kept {
    runs: HashMap<u64, Run>,
    charge: Charge,
}

struct Run {
    /// [`Plan::format`], and whether the text begins an array.
    form: (Digest, bool),
    /// Each row is a cell of this one.
    rows: Row,
    text: KeptText,
}

/// About how long the row's message is.
fn weight(plan: &Plan, row: &Row) -> usize {
    row.encoded().len() + 100 + 16 * plan.columns.len()
}

/// Whether the rows are enough for a run or two.
pub fn are_worth_sharing(plan: &Plan, rows: &[Row]) -> bool {
    rows.iter().map(|row| weight(plan, row)).sum::<usize>() >= USUAL_BYTES
}

impl SharedRows {
    pub fn new(account: &Account) -> SharedRows {
        let kept = RwLock::new(Kept { runs: HashMap::default(), charge: account.open(Class::Cache) });
        let seen = (0..SEEN_RUNS).map(|_| AtomicU32::new(0)).collect();
        SharedRows { hasher: RandomState::default(), seen, kept, account: account.clone() }
    }

    /// The text of the first run of the rows, and how many it has. It is `None` if the framer is in the middle of a piece,
    /// or the first row is large.
    pub fn encode(&self, plan: &Plan, rows: &[Row], framer: &mut Framer) -> Option<(Bytes, usize)> {
        let form = (plan.format, framer.next_piece_begins_array()?);
        let (mut hash, mut bytes, mut count) = (self.hasher.hash_one(form), 0, 0);
        for row in rows.iter().take_while(|row| weight(plan, row) <= USUAL_BYTES) {
            let (own, weight) = (self.hasher.hash_one(row.encoded()), weight(plan, row));
            (hash, bytes, count) = (self.hasher.hash_one((hash, own)), bytes + weight, count + 1);
            if bytes >= PIECE_BYTES || bytes >= LEAST_BYTES && own as usize % USUAL_BYTES < weight {
                break;
            }
        }
        (count > 0).then(|| (self.text((hash, form), &rows[..count], framer), count))
    }

    fn text(&self, (hash, form): (u64, (Digest, bool)), rows: &[Row], framer: &mut Framer) -> Bytes {
        let cells = || rows.iter().map(|row| Some(row.encoded()));
        let is_same = |it: &&Run| {
            it.form == form
                && it.rows.cells().count() == rows.len()
                && it.rows.cells().zip(cells()).all(|(kept, own)| kept == own)
        };
        let known = self.kept.read().runs.get(&hash).filter(is_same).map(|run| run.text.bytes());
        if let Some(text) = known {
            metrics::counter!("sharedview_first_sync_shared_rows_total").increment(rows.len() as u64);
            framer.skip_piece();
            return text;
        }
        rows.iter().for_each(|row| framer.row(row));
        let (text, mark) = (framer.take(), (hash >> 32) as u32);
        if self.seen[hash as usize % SEEN_RUNS].swap(mark, Relaxed) != mark {
            return text;
        }
        let run = Run { form, rows: Row::new(cells()), text: KeptText::new(&text) };
        // Its compressed form is seldom over half as long.
        let (text, bytes) = (run.text.bytes(), run.rows.encoded().len() + text.len() * 3 / 2);
        let mut kept = self.kept.write();
        let held = kept.charge.bytes();
        let most = MOST_BYTES.min(self.account.limit() / ACCOUNT_SHARE).min(self.account.allowance(held));
        let forgotten = (held + bytes > most).then(|| std::mem::take(&mut kept.runs));
        kept.charge.record(if forgotten.is_some() { bytes } else { held + bytes });
        kept.runs.insert(hash, run);
        drop(kept);
        text
    }
}
