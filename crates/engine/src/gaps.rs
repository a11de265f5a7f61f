//! Which transactions a *scope* is not given the rows of.
//!
//! Its narrowed queries want a few dozen rows each, or a count. Past some hundreds of moved rows, they find those more cheaply
//! by reading than by testing every row. So the move is not read any further, and its readers get a [gap](crate::event::Event::is_gap).
//! Live readers also get one for a move whose read is slow, since many of their queries cannot match its rows.

use sv_model::Position;
use sv_query::Plan;

use crate::ids::Map;
use crate::plan::SharedPlan;
use crate::reach::ViewKey;
use crate::routing::Router;

/// A transaction's own rows have been routed already, and groups may be empty. So this many times as many of either are allowed.
const LARGER: usize = 8;

/// The most events that a scope has for one transaction, and the most groups that one move of it reads.
pub fn most_events(plan: &SharedPlan) -> usize {
    LARGER * plan.tuning.storm_rows.floor(1)
}

/// For each transaction and each list of changed views, how many rows have been found, and how many may be.
#[derive(Default)]
pub struct Gaps(Map<(Position, usize), [usize; 2]>);

impl Gaps {
    pub fn has(&self, of: (Position, usize)) -> bool {
        self.0.get(&of).is_some_and(|[found, most]| found > most)
    }

    /// Counts some of a move's rows, and returns whether they have made it a gap.
    pub fn count(
        &mut self,
        router: Router<'_>,
        (of, views): ((Position, usize), &[ViewKey]),
        rows: usize,
    ) -> bool {
        let least = router.plan.tuning.storm_rows.get();
        let [found, most] = self.0.entry(of).or_insert([0, least]);
        let had_room = *found <= *most;
        if *found <= least && least < *found + rows {
            *most = most_rows(router, views);
        }
        *found += rows;
        router.plan.tuning.storm_rows.count(had_room && *found > *most)
    }

    /// The same for the groups that it has yet to read.
    pub fn count_groups(
        &mut self,
        router: Router<'_>,
        of: ((Position, usize), &[ViewKey]),
        groups: usize,
    ) -> bool {
        groups > most_events(router.plan) && self.count(router, of, groups.div_ceil(LARGER))
    }
}

/// Every reader of the views pays for a gap. If each has a key of its own, such as one assignee, it gets only its share of
/// the rows. And unless a row's group says whether the scope has it, a query must read all its groups to find what has moved.
fn most_rows(router @ Router { plan, subscribers, .. }: Router<'_>, views: &[ViewKey]) -> usize {
    let mut paths = plan.constant_paths().peekable();
    let readers = paths.peek().map_or(0, |_| router.all_readers(views).len());
    let shares = paths.map(|path| subscribers.keys(path).take(readers).count()).fold(1, usize::max);
    shares
        * if plan.plan.asks_only_for_keys(Plan::OUTER) {
            plan.tuning.storm_rows.get()
        } else {
            most_events(plan)
        }
}
