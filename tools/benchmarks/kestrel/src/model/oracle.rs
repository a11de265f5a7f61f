//! Replays the source's log, and compares what each client received with what it should have received.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::filters::Filter;
use super::state::{By, Change, Commit, Index, Link, State};
use super::subscribers::{Kind, Subscription};
use super::task::{Cells, Digest, Task, change_between};
use super::traffic::Storm;
use super::windows::Windows;
use super::world::{GIANT_TEAM, World};

/// Each thread's replay takes up to 80 bytes for each commit, so a long log is given fewer threads.
const REPLAYED_AT_ONCE: usize = 240_000_000;

/// What one client says that it received. A sampled state is a claim with `from == to`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim<Shape = Subscription> {
    pub subscription: Shape,
    pub from: u64,
    /// The client's rows at position `from`.
    pub rows: Digest,
    pub to: u64,
    /// Every change in `(from, to]`, each with its position.
    pub changes: Digest,
    /// The client was still connected well after the last write, so its subscription must have no change after
    /// `to`.
    pub complete: bool,
}

impl<Shape> Claim<Shape> {
    pub fn state(subscription: Shape, position: u64, rows: Digest) -> Self {
        Claim {
            subscription,
            from: position,
            rows,
            to: position,
            changes: Digest::default(),
            complete: false,
        }
    }
}

/// A client stopped waiting for changes, because it left, had to refetch, or the run ended. Only the oracle knows
/// whether any had been committed that it never received.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owed {
    pub subscription: Subscription,
    /// It had everything up to this position.
    pub after: u64,
    /// The time at which it stopped waiting.
    pub until: i64,
    pub client: u32,
    pub kind: Kind,
    pub node: u16,
    /// The node that it had lost, if it was not current again.
    pub lost_node: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    WrongState,
    Gap,
    Duplicate,
    WrongChange,
    MissingDelivery,
}

impl Flaw {
    pub fn of_changes(received: Digest, expected: Digest) -> Option<Flaw> {
        (received != expected).then(|| match received.count.cmp(&expected.count) {
            std::cmp::Ordering::Less => Flaw::Gap,
            std::cmp::Ordering::Greater => Flaw::Duplicate,
            std::cmp::Ordering::Equal => Flaw::WrongChange,
        })
    }
}

#[derive(Default)]
pub struct Verdict {
    /// Everything that was wrong, each with a description.
    pub flaws: Vec<(Flaw, String)>,
    /// How many subscriptions gained or lost rows in each storm, by position.
    pub storm_subscriptions: BTreeMap<u64, usize>,
    /// Each transaction that a client waited for in vain: its position, and the index of the [`Owed`].
    pub never_delivered: Vec<(u64, usize)>,
}

/// Checks every claim. `commits` is the whole log since the start, in order.
pub fn judge(world: &World, commits: &[Commit], claims: &[Claim], owed: &[Owed]) -> Verdict {
    in_shares(world, commits, |start, is_mine| {
        let mut replay = Replay::new(start);
        for (index, owed) in owed.iter().enumerate().filter(|(_, owed)| is_mine(owed.subscription)) {
            replay.watch(owed.subscription);
            replay.owed.push((index, *owed));
        }
        replay.owed.sort_unstable_by_key(|(_, owed)| std::cmp::Reverse(owed.after));
        replay.judge(commits, claims.iter().filter(|claim| is_mine(claim.subscription)).collect())
    })
}

/// Divides the subscriptions among threads, each of which is to replay the log from the state that it is given.
pub fn in_shares(
    world: &World,
    commits: &[Commit],
    judge: impl Fn(State, &dyn Fn(Subscription) -> bool) -> Verdict + Sync,
) -> Verdict {
    let index = Index::new(world);
    let most_threads = (REPLAYED_AT_ONCE / commits.len().max(1)).clamp(1, 16);
    let threads =
        std::thread::available_parallelism().map_or(1, |cores| cores.get().min(most_threads)) as u64;
    let hasher = foldhash::fast::FixedState::default();
    let judge_share = |share| judge(State::new(world, &index), &|it| hasher.hash_one(it) % threads == share);
    let mut verdict = Verdict::default();
    std::thread::scope(|scope| {
        let shares: Vec<_> = (0..threads).map(|share| scope.spawn(move || judge_share(share))).collect();
        for share in shares {
            let share = share.join().expect("the oracle does not panic");
            verdict.flaws.extend(share.flaws);
            verdict.never_delivered.extend(share.never_delivered);
            for (position, count) in share.storm_subscriptions {
                *verdict.storm_subscriptions.entry(position).or_default() += count;
            }
        }
    });
    verdict
}

#[derive(Default)]
struct Stream {
    /// Every change since the start.
    changes: Digest,
    last_change: u64,
    /// The query's rows, if it has been evaluated since its last change.
    rows: Option<Digest>,
    /// For each client that has received none of the changes from here on, its [`Owed`]'s index and `until`.
    waiting: Vec<(usize, i64)>,
}

/// The database as the log is replayed, and what each watched subscription should have been sent so far.
pub struct Replay<'a> {
    state: State<'a>,
    streams: HashMap<Subscription, Stream>,
    /// The subscribed users who have ever been in each team.
    viewers: HashMap<u32, Vec<u32>>,
    windows: Windows,
    /// Those that begin later in the log, with their indexes. The next is last.
    owed: Vec<(usize, Owed)>,
    verdict: Verdict,
}

/// A task before and after a transaction, and every subscription whose result it might enter, leave or change.
struct Candidate {
    old: Option<Task>,
    new: Option<Task>,
    subscriptions: Vec<Subscription>,
}

impl<'a> Replay<'a> {
    pub fn new(state: State<'a>) -> Self {
        Replay {
            state,
            streams: HashMap::default(),
            viewers: HashMap::default(),
            windows: Windows::default(),
            owed: Vec::new(),
            verdict: Verdict::default(),
        }
    }

    /// Checks claims against the rest of the log. They must all begin after what has been replayed.
    pub fn judge(mut self, commits: &[Commit], claims: Vec<&Claim>) -> Verdict {
        claims.iter().for_each(|claim| self.watch(claim.subscription));
        let ends = |(index, claim): (usize, &&Claim)| [(claim.from, false, index), (claim.to, true, index)];
        let mut stops: Vec<_> = claims.iter().enumerate().flat_map(ends).collect();
        stops.sort_unstable();
        let mut at_start = vec![Digest::default(); claims.len()];
        let mut commits = commits.iter().peekable();
        for (position, is_end, index) in stops {
            while let Some(commit) = commits.next_if(|commit| commit.position <= position) {
                self.commit(commit);
            }
            if is_end {
                self.check_changes(claims[index], at_start[index]);
            } else {
                self.check_rows(claims[index]);
                at_start[index] = self.streams[&claims[index].subscription].changes;
            }
        }
        commits.for_each(|commit| self.commit(commit));
        for claim in claims.into_iter().filter(|claim| claim.complete) {
            let last = self.streams[&claim.subscription].last_change;
            if last > claim.to {
                self.flaw(Flaw::MissingDelivery, claim, format!("its last change is at {last}"));
            }
        }
        self.verdict
    }

    /// The position of the last replayed commit that changed a watched subscription's rows, or zero.
    pub fn last_change(&self, subscription: Subscription) -> u64 {
        self.streams[&subscription].last_change
    }

    pub fn state(&self) -> &State<'a> {
        &self.state
    }

    /// Starts to track a subscription's changes from here on.
    pub fn watch(&mut self, subscription: Subscription) {
        match (self.streams.insert(subscription, Stream::default()), subscription) {
            (None, Subscription::Visible(user)) => {
                let teams = self.state.teams_of_user.get(user);
                teams.iter().for_each(|team| self.viewers.entry(*team).or_default().push(user));
            }
            (None, Subscription::Window(window)) => self.windows.watch(&self.state, window),
            _ => {}
        }
    }

    fn flaw(&mut self, flaw: Flaw, claim: &Claim, detail: String) {
        let Claim { subscription, from, to, .. } = claim;
        self.verdict.flaws.push((flaw, format!("{subscription:?} from {from} to {to}: {detail}")));
    }

    fn check_rows(&mut self, claim: &Claim) {
        let stream = self.streams.get_mut(&claim.subscription).expect("every claim is watched");
        let evaluate = || Digest::of_rows(self.state.evaluate(claim.subscription).iter().map(Task::cells));
        let expected = *stream.rows.get_or_insert_with(evaluate);
        if expected != claim.rows {
            let detail = format!("it has {} rows, and the query {}", claim.rows.count, expected.count);
            self.flaw(Flaw::WrongState, claim, detail);
        }
    }

    fn check_changes(&mut self, claim: &Claim, at_start: Digest) {
        let expected = self.streams[&claim.subscription].changes.since(at_start);
        if let Some(flaw) = Flaw::of_changes(claim.changes, expected) {
            self.flaw(flaw, claim, format!("it got {} changes of {}", claim.changes.count, expected.count));
        }
    }

    pub fn commit(&mut self, commit: &Commit) {
        self.commit_observed(commit, |_, _| {});
    }

    /// Shows `observe` each row that changes in a subscription, as that had it before and has it after.
    pub fn commit_observed(
        &mut self,
        commit: &Commit,
        mut observe: impl FnMut(Subscription, [Option<Task>; 2]),
    ) {
        while let Some((index, owed)) = self.owed.pop_if(|(_, owed)| owed.after < commit.position) {
            self.streams.entry(owed.subscription).or_default().waiting.push((index, owed.until));
        }
        let mut candidates: Vec<_> =
            commit.changes.iter().flat_map(|change| self.candidates(*change)).collect();
        for candidate in &mut candidates {
            candidate.subscriptions.retain(|subscription| self.streams.contains_key(subscription));
            candidate.subscriptions.sort_unstable();
            candidate.subscriptions.dedup();
        }
        candidates.retain(|candidate| !candidate.subscriptions.is_empty());
        let admitted = |state: &State, task: Option<Task>, subscription| {
            task.is_some_and(|task| state.admits(subscription, &task))
        };
        let was = candidates.iter().flat_map(|candidate| {
            candidate
                .subscriptions
                .iter()
                .map(|subscription| admitted(&self.state, candidate.old, *subscription))
        });
        let mut was = was.collect::<Vec<_>>().into_iter();
        let windows = self.windows.concerned(&self.state, commit);
        commit.changes.iter().for_each(|change| self.state.apply(*change));

        let mut reached = 0;
        let mut record = |subscription, before: Option<Cells>, after: Option<Cells>| {
            let Some((operation, cells)) = change_between(before, after) else { return };
            let stream = self.streams.get_mut(&subscription).expect("the subscription is watched");
            stream.changes.add(cells.change_hash(operation, commit.position));
            if stream.last_change != commit.position {
                reached += 1;
                stream.waiting.retain(|(_, until)| *until > commit.at);
                self.verdict.never_delivered.extend(stream.waiting.iter().map(|it| (commit.position, it.0)));
            }
            (stream.last_change, stream.rows) = (commit.position, None);
        };
        for Candidate { old, new, subscriptions } in candidates {
            let [before, after] = [old, new].map(|task| task.map(|task| task.cells()));
            for (subscription, was) in subscriptions.into_iter().zip(&mut was) {
                let is = admitted(&self.state, new, subscription);
                record(subscription, before.filter(|_| was), after.filter(|_| is));
                if old.filter(|_| was) != new.filter(|_| is) {
                    observe(subscription, [old.filter(|_| was), new.filter(|_| is)]);
                }
            }
        }
        for (window, ids) in windows {
            for (old, new) in self.windows.advance(&self.state, window, ids) {
                observe(Subscription::Window(window), [old, new]);
                record(
                    Subscription::Window(window),
                    old.map(|task| task.cells()),
                    new.map(|task| task.cells()),
                );
            }
        }
        if Storm::of(commit).is_some() {
            self.verdict.storm_subscriptions.insert(commit.position, reached);
        }
    }

    /// Changes are taken one by one. That is right as long as no two changes in a transaction concern the same
    /// task, and no load mixes links with tasks or changes two links of one project.
    fn candidates(&mut self, change: Change) -> Vec<Candidate> {
        let (old, new) = match change {
            Change::Put(task) => (self.state.task(task.id), Some(task)),
            Change::Remove(id) => (self.state.task(id), None),
            Change::Set(link, _) => return self.moved(link),
        };
        let mut subscriptions = Vec::new();
        for task in old.iter().chain(&new) {
            subscriptions.extend(by_own_columns(task));
            let teams = self.state.teams_of_project.get(task.project);
            subscriptions.extend(teams.iter().flat_map(|team| self.viewers_of(*team)));
        }
        vec![Candidate { old, new, subscriptions }]
    }

    fn viewers_of(&self, team: u32) -> impl Iterator<Item = Subscription> {
        self.viewers.get(&team).into_iter().flatten().copied().map(Subscription::Visible)
    }

    fn moved(&mut self, link: Link) -> Vec<Candidate> {
        let unchanged = |task, subscriptions| Candidate { old: Some(task), new: Some(task), subscriptions };
        let tasks = |by, key| self.state.tasks(by, key).into_iter();
        let own = |task| unchanged(task, by_own_columns(&task).collect());
        match link {
            Link::Archived { project } => tasks(By::Project, project).map(own).collect(),
            Link::Shared { team, project } => tasks(By::Project, project)
                .map(|task| unchanged(task, self.viewers_of(team).chain(by_own_columns(&task)).collect()))
                .collect(),
            Link::Member { team, user } => {
                let mut candidates = Vec::new();
                if team == GIANT_TEAM || self.streams.contains_key(&Subscription::Assigned(user)) {
                    candidates.extend(tasks(By::Assignee, user).map(own));
                }
                if self.streams.contains_key(&Subscription::Visible(user)) {
                    let projects = self.state.projects_of_team.get(team).iter();
                    let visible = projects.flat_map(|project| tasks(By::Project, *project));
                    candidates.extend(visible.map(|task| unchanged(task, vec![Subscription::Visible(user)])));
                    self.viewers.entry(team).or_default().push(user);
                }
                candidates
            }
        }
    }
}

fn by_own_columns(task: &Task) -> impl Iterator<Item = Subscription> + use<> {
    let user = task.assignee;
    let both = |filter| [Subscription::Filtered(filter), Subscription::FilteredInTeam(filter)];
    [Subscription::InOrganisation(user), Subscription::Assigned(user), Subscription::Labelled(task.label)]
        .into_iter()
        .chain(Filter::candidates(task).flat_map(both))
}
