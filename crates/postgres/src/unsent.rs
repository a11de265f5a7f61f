//! Finds the tables that a transaction wrote to after the change that Postgres could not stream.
//!
//! `pgoutput` cannot go on inside a transaction, so this reads the headers of its records in the WAL. Every leader must
//! come to the same tables, whenever it asks. So whatever may have changed since the commit is not relied on, and if the
//! answer is not certain there is none.

use std::collections::BTreeSet;

use sv_model::{Clock, Position, Priority, TableId, Xid};
use sv_ports::Anchor;

use crate::client::array;
use crate::error::{Error, Result};
use crate::restarts::{RECORD_HEADER_BYTES, field, visit_records};
use crate::session::SessionState;

/// The resource managers, and the first that an extension may use.
const TRANSACTION: u8 = 1;
const HEAP2: u8 = 9;
const HEAP: u8 = 10;
const FIRST_CUSTOM: u8 = 128;
/// It holds a record's header, and all of its first reference to a block.
const HEAP_RECORD_BYTES: usize = 64;

/// Gives each file's relation, or NULL if it has none any more. Then whether that could be or have been a partition,
/// which no system catalog or TOAST table can.
const RELATIONS: &str = "SELECT to_json(ARRAY(SELECT json_build_array(c.oid::int8, \
        coalesce(c.oid >= 16384 AND relkind = 'r', false)) \
    FROM unnest($1::oid[], $2::oid[]) file(space, number) \
    LEFT JOIN pg_class c ON c.oid = pg_filenode_relation(space, number)))";
/// Whether each table is partitioned, or NULL if it has been dropped.
const ARE_PARTITIONED: &str = "SELECT to_json(ARRAY(SELECT (SELECT relkind = 'p' FROM pg_class WHERE oid = id) \
    FROM unnest($1::oid[]) WITH ORDINALITY tables(id, place) ORDER BY place))";

/// A relation's tablespace, and the number of its file.
type File = (u32, u32);

/// Those of the `followed` tables that the transaction may have written to, from its record at `first` on.
pub async fn tables(
    session: &SessionState,
    transaction: Anchor,
    first: Position,
    mut followed: Vec<TableId>,
) -> Result<BTreeSet<TableId>> {
    // Postgres has no such table, so it would seem to have been dropped.
    followed.retain(|id| *id != Clock::TABLE);
    let files = files(session, transaction, first).await?;
    let spaces = array(files.iter().map(|(space, _)| space.to_string()));
    let numbers = array(files.iter().map(|(_, number)| number.to_string()));
    let relations: Vec<(Option<TableId>, bool)> =
        session.call(Priority::Move, RELATIONS, &[&spaces, &numbers]).await?;
    let (mut tables, mut may_have_partition) = (BTreeSet::new(), false);
    for (relation, is_table) in relations {
        match relation.ok_or_else(|| unknown("a table that it wrote to has been rewritten or dropped"))? {
            id if id == session.acquired.installation.catalog_events => {
                return Err(unknown("it has a migration too"));
            }
            id if followed.contains(&id) => _ = tables.insert(id),
            _ => may_have_partition |= is_table,
        }
    }
    // It may have been attached or detached since, so the catalog cannot say whose partition it was.
    if may_have_partition {
        let ids = array(followed.iter().map(|id| id.0.to_string()));
        let answers: Vec<Option<bool>> = session.call(Priority::Move, ARE_PARTITIONED, &[&ids]).await?;
        for (id, is_partitioned) in followed.into_iter().zip(answers) {
            if is_partitioned.ok_or_else(|| unknown("a synced table has been dropped since"))? {
                tables.insert(id);
            }
        }
    }
    Ok(tables)
}

fn unknown(why: &str) -> Error {
    Error::CannotSkip(why.into())
}

fn unreadable() -> Error {
    unknown("its WAL is in an unknown format")
}

/// The files in which the transaction inserted, updated or deleted rows, even under a savepoint.
async fn files(session: &SessionState, transaction: Anchor, first: Position) -> Result<BTreeSet<File>> {
    let (primary, commit) = (&session.acquired.primary, transaction.position.0);
    let mut writers = BTreeSet::from([transaction.xid]);
    visit_records(primary, commit..=commit, usize::MAX, |_, record| {
        writers.extend(subtransactions(record).ok_or_else(unreadable)?);
        Ok(())
    })
    .await?;
    let mut files = BTreeSet::new();
    visit_records(primary, first.0..=commit, HEAP_RECORD_BYTES, |at, record| {
        let is_its = number(record, 4).is_some_and(|xid| writers.contains(&xid));
        match (record[17], record[16] & 0x70) {
            // An insert, a delete, the two kinds of update, the confirmation of an upsert, and an insert of several rows.
            // An upsert's row is sent at its confirmation, so it can be missing though it was written before `first`.
            (HEAP, 0x00 | 0x10 | 0x20 | 0x40 | 0x50) | (HEAP2, 0x50) if is_its => {
                files.insert(first_file(record).ok_or_else(unreadable)?);
            }
            (HEAP, 0x30) if is_its => return Err(unknown("it truncates a table too")),
            (FIRST_CUSTOM.., _) if is_its => return Err(unreadable()),
            _ if at == first.0 => return Err(unreadable()),
            _ => {}
        }
        Ok(())
    })
    .await?;
    Ok(files)
}

fn number(record: &[u8], offset: usize) -> Option<u32> {
    field(record, offset).map(u32::from_le_bytes)
}

/// The file of the first block that a record refers to.
fn first_file(record: &[u8]) -> Option<File> {
    const HAS_IMAGE: u8 = 0x10;
    const HAS_HOLE: u8 = 0x01;
    const IS_COMPRESSED: u8 = 0x1c;
    let [0, flags, _, _] = field(record, RECORD_HEADER_BYTES)? else { return None };
    let mut offset = RECORD_HEADER_BYTES + 4;
    if flags & HAS_IMAGE != 0 {
        let [.., image] = field::<5>(record, offset)?;
        offset += if image & HAS_HOLE != 0 && image & IS_COMPRESSED != 0 { 7 } else { 5 };
    }
    // The database comes between the two.
    Some((number(record, offset)?, number(record, offset + 8)?))
}

/// The subtransactions that a commit record lists, which are those that were not rolled back.
fn subtransactions(record: &[u8]) -> Option<Vec<Xid>> {
    const HAS_FLAGS: u8 = 0x80;
    const HAS_DATABASE: u32 = 1;
    const HAS_SUBTRANSACTIONS: u32 = 2;
    // A commit, or that of a prepared transaction.
    let [kind @ (0x00 | 0x30 | 0x80 | 0xb0), TRANSACTION] = [record[16] & 0xf0, record[17]] else {
        return None;
    };
    // The length of the data is last among the headers, after any replication origin or top-level transaction.
    let mut offset = RECORD_HEADER_BYTES;
    let length = loop {
        match record.get(offset)? {
            252 => offset += 5,
            253 => offset += 3,
            254 => break number(record, offset + 1)? as usize,
            255 => break usize::from(*record.get(offset + 1)?),
            _ => return None,
        }
    };
    // The time comes first.
    let data = record.get(record.len().checked_sub(length)? + 8..)?;
    let flags = if kind & HAS_FLAGS == 0 { 0 } else { number(data, 0)? };
    let list = if flags & HAS_DATABASE == 0 { 4 } else { 12 };
    let count = if flags & HAS_SUBTRANSACTIONS == 0 { 0 } else { number(data, list)? as usize };
    (1..=count).map(|index| number(data, list + 4 * index)).collect()
}
