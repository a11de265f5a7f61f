//! The one refetch that needs no fault: a client has been away for so long that starting again is cheaper.
//!
//! The conditions are those of docs/guarantees.md, with the flags at their defaults.

use std::collections::HashMap;

use crate::Micros;
use crate::oracle::Step;
use crate::record::Exchange;

const GRACE: Micros = 30_000_000;
const FREE_BYTES: usize = 8 << 20;
const TIMES_THE_ROWS: usize = 8;
/// The node counts the rows at a position of its own, which may be this much older than the request.
const NODE_LAG: Micros = 2_000_000;

/// Whether a client that had the first `received` steps could be given this 409, which arrived at `at`.
pub(super) fn allows(steps: &[Step], received: usize, refusal: &Exchange, at: Micros) -> bool {
    let says_so = refusal.headers.get("sharedview-refetch-reason").is_some_and(|it| it == "too_far_behind");
    if refusal.live || !says_so || steps.get(received).is_none_or(|first| first.committed_at + GRACE > at) {
        return false;
    }
    let asked_at = refusal.sent_at.unwrap_or(at).saturating_sub(NODE_LAG);
    let (mut weights, mut rows, mut missed, mut fewest_rows) = (HashMap::new(), 0, 0, usize::MAX);
    for (index, step) in steps.iter().take_while(|step| step.committed_at <= at).enumerate() {
        if step.committed_at >= asked_at {
            fewest_rows = fewest_rows.min(rows);
        }
        for (key, row) in &step.changes {
            let new = row.as_ref().map(|row| row.weight());
            let old = weights.insert(key, new).flatten();
            rows = rows + new.unwrap_or(0) - old.unwrap_or(0);
            missed += new.or(old).filter(|_| index >= received).unwrap_or(0);
        }
    }
    // The engine's stored size of a row is a few bytes off ours, so it gets the benefit of a tenth.
    missed * 11 / 10 > FREE_BYTES + TIMES_THE_ROWS * fewest_rows.min(rows)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::oracle::Row;

    #[test]
    fn every_condition_is_needed() {
        let step = |position: u64| {
            let row = Row::new("t", &[], ["text".to_owned()].into(), vec![Some("x".repeat(100_000))]);
            let changes = [("key".to_owned(), Some(row.into()))].into();
            Step { position, xid: 0, committed_at: position, changes, is_refused: false, tick_after: None }
        };
        let steps: Vec<_> = (0..100).map(step).collect();
        let refusal = |live: bool, reason: &str| {
            let exchange = json!({
                "node": "", "handle": null, "offset": "", "live": live, "sse": false, "gzip": false, "status": 409,
                "refusal": "", "headers": {"sharedview-refetch-reason": reason},
            });
            serde_json::from_value::<Exchange>(exchange).unwrap()
        };
        assert!(allows(&steps, 1, &refusal(false, "too_far_behind"), GRACE + 1));
        assert!(!allows(&steps, 1, &refusal(false, "too_far_behind"), GRACE));
        assert!(!allows(&steps, 20, &refusal(false, "too_far_behind"), 2 * GRACE));
        assert!(!allows(&steps, 1, &refusal(true, "too_far_behind"), GRACE + 1));
        assert!(!allows(&steps, 1, &refusal(false, "retention"), GRACE + 1));
    }
}
