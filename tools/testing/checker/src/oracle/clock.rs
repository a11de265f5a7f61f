//! `now()` is the time of the latest commit, rounded down to a second. In the replay it is a table of one row.
//!
//! The commit that makes it tick may be one that the checker's slot does not see, such as the engine's own. So a tick is
//! replayed just before the next commit that the history has, and the judge lets it come at any position since the last.

use super::Step;
use crate::history::{Change, History, Table, Transaction};
use crate::{Micros, Position, Query};

const TABLE: &str = "checker_clock";
const SECOND: Micros = 1_000_000;
/// The position of the ticks after a history's last commit.
pub(crate) const AFTER_THE_END: Position = Position::MAX - 1;
/// Time goes on while the clients finish. No result may change later than this after its history's end.
const RUNS_ON_FOR: Micros = 30 * SECOND;

pub(super) fn reading_the_table(query: &Query) -> Query {
    let reading = format!("(SELECT to_timestamp(seconds) FROM {TABLE})");
    Query { predicate: query.predicate.as_ref().map(|it| it.replace("now()", &reading)), ..query.clone() }
}

/// Adds the table, which at first reads `began_at`, and a transaction with the id 0 for each tick.
pub(super) fn add_ticks(history: &mut History, began_at: Micros) {
    let (mut reading, cells) =
        (began_at / SECOND, |seconds: u64| vec![Some("1".into()), Some(seconds.to_string())]);
    history.schema += &format!("; CREATE TABLE {TABLE} (id int, seconds int8)");
    let (key, columns) = (vec!["id".to_owned()], vec!["id".to_owned(), "seconds".to_owned()]);
    history.before.push(Table { name: TABLE.to_owned(), key, columns, rows: vec![cells(reading)] });
    let mut all = Vec::new();
    let mut tick_through = |all: &mut Vec<Transaction>, time: Micros, position: Position| {
        while reading < time / SECOND {
            reading += 1;
            let (table, new) = (TABLE.to_owned(), Some(cells(reading)));
            let changes = vec![Change::Row { table, old: None, new, unchanged: Vec::new() }];
            all.push(Transaction { position, committed_at: reading * SECOND, xid: 0, changes });
        }
    };
    for transaction in std::mem::take(&mut history.transactions) {
        tick_through(&mut all, transaction.committed_at, transaction.position);
        all.push(transaction);
    }
    tick_through(&mut all, history.ended_at + RUNS_ON_FOR, AFTER_THE_END);
    history.transactions = all;
}

/// Gives each step that is a tick the position of the commit that it follows.
pub(super) fn mark_ticks(steps: &mut [Step], history: &History) {
    for step in steps.iter_mut().filter(|step| step.xid == 0 && step.position > 0) {
        let earlier = history.transactions.partition_point(|it| it.position < step.position);
        step.tick_after = Some(history.transactions[..earlier].last().map_or(0, |it| it.position));
    }
}
