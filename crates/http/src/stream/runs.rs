//! Long runs of an aggregate's changes, each of which is added up once for all the clients that are being sent it.
//!
//! The clients of a large transaction take turns. Each holds its latest run while it waits for its next turn, and the
//! others find the run meanwhile. So nothing is kept once they have all gone on.

use std::sync::{Arc, LazyLock, Weak};

use foldhash::HashMap;
use parking_lot::Mutex;
use sv_query::{Fold, Grouping, Plan};
use sv_serve::Event;

/// A client adds up fewer changes than this by itself, which costs less than waiting for a turn.
const FEWEST_EVENTS: usize = 256;
/// This bounds the work that is done without yielding to other tasks.
const MOST_EVENTS: usize = 4096;

/// The addresses of a plan, and of the first and the last candidate that a run was offered.
type Place = [usize; 3];

static RUNS: LazyLock<Mutex<HashMap<Place, Weak<Run>>>> = LazyLock::new(Mutex::default);

pub struct Run {
    place: Place,
    /// While it is held, no other plan can have its address.
    _plan: Arc<Plan>,
    pub events: Vec<Event>,
    pub fold: Fold,
}

impl Run {
    /// The run with which the events begin, unless they are few. It ends before the first that `add` refuses, and is
    /// `None` if that leaves it empty. What `add` adds may depend only on the plan and on its arguments.
    pub fn at_start_of(
        events: &[Event],
        plan: &Arc<Plan>,
        mut add: impl FnMut(&mut Fold, &Event) -> bool,
    ) -> Option<Arc<Run>> {
        let events = events.chunks(MOST_EVENTS).next().filter(|it| it.len() >= FEWEST_EVENTS)?;
        let address = |event: &Event| Arc::as_ptr(&event.candidate).addr();
        let place = [Arc::as_ptr(plan).addr(), address(events.first()?), address(events.last()?)];
        let is_same = |(a, b): (&Event, &Event)| (address(a), a.operation) == (address(b), b.operation);
        let known = RUNS.lock().get(&place).and_then(Weak::upgrade);
        let is_ours =
            |run: &Arc<Run>| run.events.len() <= events.len() && run.events.iter().zip(events).all(is_same);
        known.filter(is_ours).or_else(|| {
            let mut fold = Fold::new(Grouping::MAX_SPARE);
            let events = Vec::from_iter(events.iter().take_while(|event| add(&mut fold, event)).cloned());
            events.first()?;
            let run = Arc::new(Run { place, _plan: plan.clone(), events, fold });
            RUNS.lock().insert(place, Arc::downgrade(&run));
            Some(run)
        })
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let mut runs = RUNS.lock();
        // Another run may have taken its place.
        if runs.get(&self.place).is_some_and(|run| run.strong_count() == 0) {
            runs.remove(&self.place);
        }
    }
}

#[cfg(test)]
#[expect(dead_code, reason = "the engine's tests use the rest")]
#[path = "../../../engine/tests/engine/database.rs"]
mod database;

#[cfg(test)]
mod tests {
    use sv_model::{ArrangementId, Cursor, Group, Key, Position};
    use sv_query::{Query, Shape};
    use sv_serve::{Candidate, Operation, Relation};

    use super::database::{Database, row, shape};
    use super::*;
    use crate::stream::framer::{Format, Framer};

    fn board() -> Arc<Plan> {
        board_of("count(*) AS n, sum(points) AS total, max(points) AS most")
    }

    fn board_of(select: &str) -> Arc<Plan> {
        let database = Database::new(&[("tasks", &["id", "org", "status", "points"])]);
        let shape = Shape {
            grouping: Grouping::new(Some("status"), Some(select), None).unwrap(),
            ..shape("tasks", "org = 1")
        };
        Query::parse(&shape).unwrap().plan(&database.catalog, &Default::default()).unwrap().0.into()
    }

    /// Every task gains a point, but for those of status 4, whose changes cancel out between the two halves.
    fn bulk_update() -> Vec<Event> {
        let update = |id: i64| {
            let points = if id % 5 == 4 && id >= 5000 { [5, 4] } else { [id % 5, id % 5 + 1] };
            let [before, after] = points.map(|points| Some(row(&[id, 1, id % 5, points].map(Some))));
            let group = Group { arrangement: ArrangementId(0), key: Key::default() };
            let at = Cursor { position: Position(2), group, primary_key: Key::default() };
            let candidate = Arc::new(Candidate::changed(at, Default::default(), before, after));
            Event { operation: Operation::Update, relation: Relation::OUTER, weight: 0, candidate }
        };
        (0..10_000).map(update).collect()
    }

    /// Has clients take turns, and checks that each is sent what it would have been sent without runs. Returns how many
    /// runs there were after each round.
    fn runs_in_turns(clients: &[Vec<Event>]) -> Vec<usize> {
        let (plan, mut counts) = (board(), Vec::new());
        let mut framers =
            Vec::from_iter(clients.iter().map(|it| (Framer::new(&plan, Format::Array), &it[..])));
        // The first two changes have messages of their own.
        framers.iter_mut().for_each(|(framer, rest)| (0..2).for_each(|_| assert!(framer.next_changes(rest))));
        while framers.iter_mut().fold(false, |any, (framer, rest)| framer.next_changes(rest) | any) {
            assert!(framers.iter().all(|(framer, _)| framer.has_added_a_run()));
            counts.push(Arc::strong_count(&plan) - 1 - clients.len());
        }
        for ((framer, _), events) in framers.into_iter().zip(clients) {
            let mut alone = framer.fork();
            events.iter().for_each(|event| alone.change(event));
            let text = |framer: Framer| String::from_utf8(framer.finish(None).into()).unwrap();
            assert_eq!(text(framer), text(alone));
        }
        assert!(RUNS.lock().keys().all(|place| place[0] != Arc::as_ptr(&plan).addr()));
        counts
    }

    #[test]
    fn a_large_transaction_is_added_up_once_and_in_several_turns() {
        assert_eq!(runs_in_turns(&vec![bulk_update(); 20]), [1, 1, 1]);
    }

    #[test]
    fn a_client_with_costly_expressions_gives_way_by_their_steps_in_long_transactions_and_in_short_ones() {
        let terms = Vec::from_iter((0..40).map(|it| format!("(points * 1234567)::text LIKE '%___z{it}%'")));
        let plan = board_of(&format!("count(*) FILTER (WHERE {}) AS n", terms.join(" OR ")));
        let steps_of = |event: &Event| -> usize {
            let rows = event.candidate.before.iter().chain(&event.candidate.after);
            rows.map(|row| plan.aggregate.as_ref().unwrap().inputs(row).unwrap().1).sum()
        };
        for changes in [10_000, 100] {
            let (mut framer, mut turns) = (Framer::new(&plan, Format::Array), vec![0]);
            for mut rest in bulk_update()[..4200].chunks(changes) {
                while let (before, true) = (rest, framer.next_changes(&mut rest)) {
                    *turns.last_mut().unwrap() +=
                        before[..before.len() - rest.len()].iter().map(steps_of).sum::<usize>();
                    turns.extend(framer.has_added_a_run().then_some(0));
                }
            }
            let (all, most) = (turns.iter().sum::<usize>(), *turns.iter().max().unwrap());
            assert!(all > 1 << 20 && most < 1 << 19, "one turn took {most} of {all} steps");
        }
    }

    #[test]
    fn clients_whose_events_differ_only_in_the_middle_of_a_run_do_not_share_it() {
        let mut clients = vec![bulk_update(); 3];
        clients[0][101].operation = Operation::Insert;
        clients[2][101].candidate = bulk_update()[102].candidate.clone();
        assert_eq!(runs_in_turns(&clients), [3, 1, 1]);
    }
}
