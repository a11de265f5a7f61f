//! Checks every query of every screen.
//!
//! The other mixes' oracle gives each named shape's changes. A query is a function of its shape's rows, which are few,
//! so the shapes are then taken one at a time.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::query::{Form, Query};
use super::totals::{Spell, term};
use crate::model::oracle::{Claim, Flaw, Owed, Replay, Verdict, in_shares};
use crate::model::state::{Commit, State};
use crate::model::subscribers::Subscription;
use crate::model::task::{Cells, Digest, Task, change_between, status_and_priority};
use crate::model::world::World;

/// What a client received for one query, or where it was when it stopped waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Account {
    pub claim: Claim<Query>,
    pub spells: Vec<Spell>,
    /// The index of the [`Owed`] that says until when it waited for the changes after the claim's.
    pub owed: Option<u32>,
}

impl Account {
    /// The tasks that Postgres gives for a query. A count shows none.
    pub fn of_source(query: Query, position: u64, rows: Digest) -> Option<Account> {
        let claim = Claim::state(query, position, rows);
        (query.form != Form::Counts).then_some(Account { claim, spells: Vec::new(), owed: None })
    }
}

/// One version of a task.
struct Row {
    task: Task,
    cells: OnceCell<Box<Cells>>,
}

impl Row {
    fn new(task: Task) -> Rc<Row> {
        Rc::new(Row { task, cells: OnceCell::new() })
    }

    fn cells(&self) -> Cells {
        **self.cells.get_or_init(|| Box::new(self.task.cells()))
    }
}

/// A change to one row of a shape. All the shapes that have it share it.
struct Step {
    position: u64,
    at: i64,
    /// Before and after.
    rows: [Option<Rc<Row>>; 2],
}

#[derive(Default)]
struct Shape<'a> {
    accounts: Vec<&'a Account>,
    steps: Vec<Rc<Step>>,
}

/// `commits` is the whole log since the start, in order.
pub fn judge(world: &World, commits: &[Commit], accounts: &[Account], owed: &[Owed]) -> Verdict {
    let mut verdict = in_shares(world, commits, |start: State, is_mine| {
        let (mut replay, mut shapes) =
            (Replay::new(start.clone()), HashMap::<Subscription, Shape>::default());
        for account in accounts.iter().filter(|it| is_mine(it.claim.subscription.shape)) {
            shapes.entry(account.claim.subscription.shape).or_default().accounts.push(account);
        }
        shapes.keys().for_each(|shape| replay.watch(*shape));
        for commit @ &Commit { position, at, .. } in commits {
            let mut latest: Option<([Option<Task>; 2], Rc<Step>)> = None;
            replay.commit_observed(commit, |shape, tasks| {
                latest.take_if(|(known, _)| *known != tasks);
                let step = || Rc::new(Step { position, at, rows: tasks.map(|task| task.map(Row::new)) });
                let (_, step) = latest.get_or_insert_with(|| (tasks, step()));
                shapes.get_mut(&shape).expect("it is watched").steps.push(step.clone());
            });
        }
        let mut verdict = replay.judge(&[], Vec::new());
        for (subscription, shape) in shapes {
            shape.judge(start.evaluate(subscription), owed, &mut verdict);
        }
        verdict
    });
    // A transaction is one delivery, however many of a client's queries it changes.
    verdict.never_delivered.sort_unstable();
    verdict.never_delivered.dedup();
    verdict
}

impl Shape<'_> {
    fn judge(mut self, at_start: Vec<Task>, owed: &[Owed], verdict: &mut Verdict) {
        let mut rows = HashMap::from_iter(at_start.into_iter().map(|task| (task.id, Row::new(task))));
        let mut steps = &self.steps[..];
        self.accounts.sort_unstable_by_key(|account| account.claim.from);
        for account @ Account { claim, .. } in self.accounts {
            let (earlier, later) = steps.split_at(steps.partition_point(|step| step.position <= claim.from));
            for [old, new] in earlier.iter().map(|step| &step.rows) {
                old.iter().for_each(|old| _ = rows.remove(&old.task.id));
                rows.extend(new.iter().map(|new| (new.task.id, new.clone())));
            }
            steps = later;
            let answer = Answer::new(claim.subscription, rows.values());
            if let Some(flaw) = check(account, answer, steps, owed, verdict) {
                verdict.flaws.push((flaw, format!("{claim:?}")));
            }
        }
    }
}

/// Follows a query from the start of its claim for as long as its client did.
fn check<'a>(
    Account { claim, spells, owed: index }: &Account,
    mut answer: Answer<'a>,
    steps: &'a [Rc<Step>],
    owed: &[Owed],
    verdict: &mut Verdict,
) -> Option<Flaw> {
    if answer.digest() != claim.rows {
        return Some(Flaw::WrongState);
    }
    let (received, rest) = steps.split_at(steps.partition_point(|step| step.position <= claim.to));
    let transactions = |steps: &'a [Rc<Step>]| steps.chunk_by(|one, next| one.position == next.position);
    let (mut expected, mut missing) = (Digest::default(), false);
    let mut shown = spells.iter().flat_map(|spell| spell.ends.map(|end| (end, spell.sum))).peekable();
    for steps in transactions(received).chain([&[][..]]) {
        while let Some((_, sum)) = shown.next_if(|(at, _)| steps.first().is_none_or(|it| *at < it.position)) {
            if sum != answer.total {
                return Some(Flaw::WrongState);
            }
        }
        answer.apply(steps, &mut expected);
    }
    for steps in transactions(rest) {
        let awaited = index.map(|index| index as usize).filter(|index| steps[0].at < owed[*index].until);
        if awaited.is_none() && !claim.complete {
            break;
        }
        let (mut changes, total) = (Digest::default(), answer.total);
        answer.apply(steps, &mut changes);
        if changes.count > 0 || answer.total != total {
            missing = claim.complete;
            verdict.never_delivered.extend(awaited.map(|index| (steps[0].position, index)));
        }
    }
    Flaw::of_changes(claim.changes, expected).or(missing.then_some(Flaw::MissingDelivery))
}

/// A query's result, as transactions are applied to it.
struct Answer<'a> {
    query: Query,
    /// Every row that passes the filter, with its rank, in order.
    rows: Vec<((i64, u32), &'a Row)>,
    /// Its [totals](super::totals).
    total: u64,
}

fn rank(query: &Query, row: &Row) -> (i64, u32) {
    query.form.order().map_or((0, row.task.id), |order| order.rank(&row.task))
}

fn counted<'a>(rows: impl Iterator<Item = &'a Row>) -> u64 {
    rows.map(|row| term(status_and_priority(row.task.updated_at).0.into())).fold(0, u64::wrapping_add)
}

impl<'a> Answer<'a> {
    fn new(query: Query, rows: impl Iterator<Item = &'a Rc<Row>>) -> Self {
        let admitted = rows.filter(|row| query.admits(&row.task));
        let mut rows = Vec::from_iter(admitted.map(|row| (rank(&query, row), &**row)));
        rows.sort_unstable_by_key(|(rank, _)| *rank);
        let mut answer = Answer { query, rows, total: 0 };
        answer.update_total(|answer| counted(answer.rows.iter().map(|(_, row)| *row)));
        answer
    }

    fn update_total(&mut self, more_counted: impl Fn(&Self) -> u64) {
        self.total = match self.query.form {
            Form::Counts => self.total.wrapping_add(more_counted(self)),
            Form::Related(_) => {
                let projects = BTreeSet::from_iter(self.shown().map(|row| row.task.project));
                projects.into_iter().map(term).fold(0, u64::wrapping_add)
            }
            _ => 0,
        };
    }

    fn shown(&self) -> impl Iterator<Item = &'a Row> {
        self.rows.iter().take(self.query.form.limit()).map(|(_, row)| *row)
    }

    fn digest(&self) -> Digest {
        Digest::of_rows(self.shown().map(Row::cells))
    }

    /// Applies one transaction, and adds the messages that the client is due.
    fn apply(&mut self, steps: &'a [Rc<Step>], changes: &mut Digest) {
        let query = self.query;
        let admitted = |side: usize| {
            steps
                .iter()
                .filter_map(move |step| step.rows[side].as_deref())
                .filter(move |it| query.admits(&it.task))
        };
        if admitted(0).chain(admitted(1)).next().is_none() {
            return;
        }
        let mut sides = Vec::from_iter(self.shown().map(|row| (row.task.id, 0, row)));
        for (side, row) in [0, 1].into_iter().flat_map(|side| admitted(side).map(move |row| (side, row))) {
            let rank = rank(&query, row);
            match (side, self.rows.binary_search_by_key(&rank, |(rank, _)| *rank)) {
                (0, Ok(index)) => _ = self.rows.remove(index),
                (1, Err(index)) => self.rows.insert(index, (rank, row)),
                _ => unreachable!("a shape's changes follow from its rows"),
            }
        }
        self.update_total(|_| counted(admitted(1)).wrapping_sub(counted(admitted(0))));
        sides.extend(self.shown().map(|row| (row.task.id, 1, row)));
        sides.sort_unstable_by_key(|(id, ..)| *id);
        for versions in sides.chunk_by(|one, next| one.0 == next.0) {
            if !matches!(versions, [one, other] if one.2.task == other.2.task) {
                let [before, after] =
                    [0, 1].map(|side| versions.iter().find(|it| it.1 == side).map(|it| it.2.cells()));
                let (operation, cells) = change_between(before, after).expect("they differ");
                changes.add(cells.change_hash(operation, steps[0].position));
            }
        }
    }
}
