//! The right answers: what Postgres returns for each query after each transaction.
//!
//! The history is replayed on a copy, and after a transaction every query that may read what it changed is
//! run again in full. There is one shortcut, without which a minute of load would take hours. While no table
//! that any subquery reads changes, a row's fate depends on that row alone. So for a run of such
//! transactions, each query is run once, over all the row versions that they made. A window is cut from
//! the result of its filter, in an order that Postgres gives.

mod clock;
mod copy;
mod parts;
mod window;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_postgres::{Client, Config, Statement};

pub(crate) use self::clock::AFTER_THE_END;
pub(crate) use self::copy::Row;
use self::copy::{Copy, VERSION, Version};
use self::parts::Part;
use self::window::Window;
use crate::history::{Change, History, Transaction, connect};
use crate::{Micros, Position, Query};

const LONGEST_RUN: usize = 2000;
/// After this many runs, the windows are worked out and compared with Postgres's own `ORDER BY … LIMIT`.
const RUNS_BETWEEN_SORTS: usize = 200;
const MOST_CONNECTIONS: usize = 8;
const PARTS_AT_ONCE: usize = 3;

/// How one transaction changed a query's result. The first step, at position 0, is the result at the start.
#[derive(Clone, Debug)]
pub(crate) struct Step {
    pub position: Position,
    pub xid: u32,
    pub committed_at: Micros,
    /// By key, the new row, or nothing if it left.
    pub changes: BTreeMap<String, Option<Arc<Row>>>,
    /// From here to the next step the query has no result, since it names something that does not exist.
    pub is_refused: bool,
    /// If it is a tick of `now()`, it can come at any position after this one, up to `position`.
    pub tick_after: Option<Position>,
}

/// A query, and the versions that it returns where the replay has got to.
struct Follower<'a> {
    query: &'a Query,
    database: &'a Client,
    over_table: Statement,
    over_staged: Statement,
    reads: HashSet<&'a str>,
    key: &'a [String],
    /// A window's is that of its filter.
    result: HashSet<usize>,
    window: Option<Window>,
    steps: Vec<Step>,
}

/// The versions that left a result at one position, and those that entered it.
struct Turnover {
    commit: Commit,
    left: Vec<usize>,
    entered: Vec<usize>,
}

/// A transaction's position, time and id.
type Commit = (Position, Micros, u32);

fn commit_of(transaction: &Transaction) -> Commit {
    (transaction.position, transaction.committed_at, transaction.xid)
}

impl Turnover {
    fn between(commit: Commit, old: &HashSet<usize>, new: &HashSet<usize>) -> Self {
        Self {
            commit,
            left: old.difference(new).copied().collect(),
            entered: new.difference(old).copied().collect(),
        }
    }
}

impl<'a> Follower<'a> {
    async fn new(query: &'a Query, database: &'a Client, history: &'a History) -> Result<Self> {
        let (table, condition) = (&query.table, query.condition());
        let key = history.before.iter().find(|it| it.name == *table).map_or(&[][..], |it| &it.key);
        let prepare = async |schema: &str| {
            let sql = format!("SELECT array_agg({VERSION}) FROM {schema}.{table} WHERE {condition}");
            database.prepare(&sql).await.context(sql)
        };
        let names = history.before.iter().map(|table| table.name.as_str());
        let reads = names.filter(|name| query.reads(name)).collect();
        let (over_table, over_staged) = (prepare("public").await?, prepare("staged").await?);
        Ok(Self {
            query,
            database,
            over_table,
            over_staged,
            reads,
            key,
            result: HashSet::new(),
            window: query.window.as_ref().map(|_| Window::default()),
            steps: Vec::new(),
        })
    }

    async fn run(&self, statement: &Statement) -> Result<HashSet<usize>> {
        let row =
            self.database.query_one(statement, &[]).await.with_context(|| format!("{:?}", self.query))?;
        Ok(row.get::<_, Option<Vec<i64>>>(0).into_iter().flatten().map(|number| number as usize).collect())
    }

    async fn evaluate_in_full(&mut self, transaction: &Transaction, versions: &[Version]) -> Result<()> {
        let result = self.run(&self.over_table).await?;
        self.add(Turnover::between(commit_of(transaction), &self.result, &result), versions);
        self.result = result;
        Ok(())
    }

    async fn evaluate_run(&mut self, run: &[Transaction], versions: &[Version]) -> Result<()> {
        let mut turnovers = BTreeMap::<Position, (Vec<_>, Vec<_>)>::new();
        for number in self.run(&self.over_staged).await? {
            turnovers.entry(versions[number].born).or_default().1.push(number);
            self.result.insert(number);
        }
        let end = run[run.len() - 1].position;
        for number in self.result.extract_if(|&number| versions[number].died <= end) {
            turnovers.entry(versions[number].died).or_default().0.push(number);
        }
        for (position, (left, entered)) in turnovers {
            let index = run.partition_point(|transaction| transaction.position < position);
            self.add(Turnover { commit: commit_of(&run[index]), left, entered }, versions);
        }
        Ok(())
    }

    fn add(&mut self, turnover: Turnover, versions: &[Version]) {
        match &mut self.window {
            Some(window) => window.pending.push(turnover),
            None => self.add_step(turnover, versions),
        }
    }

    /// The table, and the whole of the `ORDER BY`, if it is a window.
    fn order(&self) -> Option<(&'a str, String)> {
        let (order_by, _) = self.query.window.as_ref()?;
        Some((&self.query.table, format!("{order_by}, {}", self.key.join(", "))))
    }

    async fn settle_window(&mut self, ranks: &window::Ranks, versions: &[Version]) -> Result<()> {
        let (Some(window), Some((_, limit))) = (&mut self.window, &self.query.window) else { return Ok(()) };
        let (turnovers, shown) = (window.settle(ranks, *limit), window.shown.clone());
        turnovers.into_iter().for_each(|turnover| self.add_step(turnover, versions));
        let (table, condition, clause) =
            (&self.query.table, self.query.condition(), self.query.window_clause(self.key));
        let sql = format!("SELECT ARRAY(SELECT {VERSION} FROM {table} WHERE {condition} {clause})");
        let agrees = self.run(&self.database.prepare(&sql).await?).await? == shown;
        ensure!(agrees, "the checker is wrong: it lost track of the window {:?}", self.query);
        Ok(())
    }

    fn add_step(&mut self, turnover: Turnover, versions: &[Version]) {
        let rows = |numbers: Vec<usize>| numbers.into_iter().map(|number| &versions[number].row);
        let mut changes: BTreeMap<_, _> =
            rows(turnover.entered).map(|row| (row.key.clone(), Some(row.clone()))).collect();
        for old in rows(turnover.left) {
            let new = changes.entry(old.key.clone()).or_default();
            if new.as_ref().is_some_and(|new| new.returned_by(self.query).eq(old.returned_by(self.query))) {
                changes.remove(&old.key);
            }
        }
        let (position, committed_at, xid) = turnover.commit;
        if !changes.is_empty() {
            self.steps.push(Step {
                position,
                xid,
                committed_at,
                changes,
                is_refused: false,
                tick_after: None,
            });
        }
    }
}

/// Has Postgres sort every version that has been in a window's filter, and works out the windows' steps so far.
async fn settle_windows(followers: &mut [Follower<'_>], copy: &Copy) -> Result<()> {
    let mut orders = HashMap::<_, (BTreeSet<_>, Vec<_>)>::new();
    for follower in followers {
        if let Some(order) = follower.order() {
            let (numbers, users) = orders.entry(order).or_default();
            numbers.extend(follower.window.iter().flat_map(Window::versions));
            users.push(follower);
        }
    }
    for ((table, order_by), (numbers, users)) in orders {
        let ranks =
            copy.sort(table, &Vec::from_iter(numbers), &order_by).await?.into_iter().zip(0..).collect();
        try_join_all(users.into_iter().map(|follower| follower.settle_window(&ranks, &copy.versions)))
            .await?;
    }
    Ok(())
}

/// For each history, each query's steps. Copies are made in new databases on the server at `url`, and dropped.
pub(crate) async fn answers(
    url: &str,
    histories: &[History],
    queries: &[&Query],
) -> Result<Vec<Vec<Vec<Step>>>> {
    let (indexes, noted): (Vec<usize>, Vec<&Query>) =
        queries.iter().enumerate().filter(|(_, query)| query.is_noted()).unzip();
    let notes = histories.iter().map(|history| history.notes.steps(&noted)).collect::<Result<_>>()?;
    let parts = parts::parts(histories, queries);
    let replays = Vec::from_iter(parts.iter().map(|part| replay_part(url, histories, part, queries)));
    let replayed: Vec<_> = stream::iter(replays).buffered(PARTS_AT_ONCE).try_collect().await?;
    let mut all = vec![vec![Vec::new(); queries.len()]; histories.len()];
    for (indexes, answers) in parts.iter().map(|part| &part.queries).zip(replayed).chain([(&indexes, notes)])
    {
        for (of_history, answers) in all.iter_mut().zip(answers) {
            indexes.iter().zip(answers).for_each(|(&index, steps)| of_history[index] = steps);
        }
    }
    Ok(all)
}

async fn replay_part(
    url: &str,
    whole: &[History],
    part: &Part<'_>,
    queries: &[&Query],
) -> Result<Vec<Vec<Vec<Step>>>> {
    let mut histories: Vec<_> = whole.iter().map(|history| part.of(history)).collect();
    if part.queries.iter().any(|&index| queries[index].is_timed()) {
        histories.iter_mut().for_each(|history| clock::add_ticks(history, whole[0].began_at));
    }
    let queries: Vec<_> =
        part.queries.iter().map(|&index| clock::reading_the_table(queries[index])).collect();
    let mut all = replay_each(url, &histories, &Vec::from_iter(&queries)).await?;
    for (answers, history) in all.iter_mut().zip(&histories) {
        answers.iter_mut().for_each(|steps| clock::mark_ticks(steps, history));
    }
    Ok(all)
}

async fn replay_each(url: &str, histories: &[History], queries: &[&Query]) -> Result<Vec<Vec<Vec<Step>>>> {
    let mut all: Vec<Vec<Vec<Step>>> = Vec::new();
    for (index, history) in histories.iter().enumerate() {
        // After a restore the beginning is the previous history's, whose answers are known.
        let previous = histories[..index].last().map_or(&[][..], |previous| &previous.transactions);
        let pairs = previous.iter().zip(&history.transactions);
        let alike = pairs.take_while(|(one, other)| one.identity() == other.identity()).count();
        // A tick has the position of a later commit, which need not be shared.
        let known = previous[..alike].iter().rposition(|it| it.xid != 0).map_or(0, |last| last + 1);
        let mut answers = replay_on_a_copy(url, history, known, queries).await?;
        if let Some(fork) = previous[..known].last() {
            for (steps, earlier) in answers.iter_mut().zip(&all[index - 1]) {
                let shared = earlier.iter().take_while(|step| step.position <= fork.position).cloned();
                *steps = shared.chain(steps.drain(..).filter(|step| step.position > 0)).collect();
            }
        }
        all.push(answers);
    }
    Ok(all)
}

/// The steps start from the state after the first `known` transactions.
async fn replay_on_a_copy(
    url: &str,
    history: &History,
    known: usize,
    queries: &[&Query],
) -> Result<Vec<Vec<Step>>> {
    let mut config: Config = url.parse()?;
    let (server, name) = (connect(&config).await?, format!("checker_{:x}", rand::random::<u64>()));
    server.batch_execute(&format!("CREATE DATABASE {name} TEMPLATE template0")).await?;
    let steps = replay(config.dbname(&name), history, known, queries).await;
    server.batch_execute(&format!("DROP DATABASE {name} WITH (FORCE)")).await?;
    steps
}

async fn replay(
    config: &Config,
    history: &History,
    known: usize,
    queries: &[&Query],
) -> Result<Vec<Vec<Step>>> {
    let mut copy = Copy::create(connect(config).await?, history).await?;
    let count = queries.len().div_ceil(50).min(MOST_CONNECTIONS);
    let databases = try_join_all((0..count).map(|_| connect(config))).await?;
    let assigned = queries.iter().zip(databases.iter().cycle());
    let mut followers =
        try_join_all(assigned.map(|(query, database)| Follower::new(query, database, history))).await?;

    for run in history.transactions[..known].chunks(LONGEST_RUN) {
        copy.apply(run).await?;
    }
    let start = Transaction { position: 0, committed_at: history.began_at, xid: 0, changes: Vec::new() };
    try_join_all(followers.iter_mut().map(|follower| follower.evaluate_in_full(&start, &copy.versions)))
        .await?;

    let names = history.before.iter().map(|table| table.name.as_str());
    let only_outer: HashSet<_> =
        names.filter(|name| !queries.iter().any(|query| query.mentions(name))).collect();
    let is_plain = |transaction: &Transaction| {
        transaction.changes.iter().all(|change| change.table().is_some_and(|name| only_outer.contains(name)))
    };
    let runs = history.transactions[known..].chunk_by(|one, next| is_plain(one) && is_plain(next));
    for (index, run) in runs.flat_map(|run| run.chunks(LONGEST_RUN)).enumerate() {
        // A migration may change the order, or the columns of the versions that are to be sorted.
        let is_migration = run[0].changes.iter().any(|change| matches!(change, Change::Migration(_)));
        if is_migration || index % RUNS_BETWEEN_SORTS == 0 {
            settle_windows(&mut followers, &copy).await?;
        }
        copy.apply(run).await?;
        let touched: HashSet<_> =
            run.iter().flat_map(|one| &one.changes).map(|change| change.table()).collect();
        let concerned = followers.iter_mut().filter(|follower| {
            touched.iter().any(|table| table.is_none_or(|name| follower.reads.contains(name)))
        });
        if run.len() == 1 {
            try_join_all(concerned.map(|follower| follower.evaluate_in_full(&run[0], &copy.versions)))
                .await?;
        } else {
            try_join_all(concerned.map(|follower| follower.evaluate_run(run, &copy.versions))).await?;
        }
    }

    settle_windows(&mut followers, &copy).await?;
    copy.ensure_equal_to(&history.after).await?;
    for follower in &followers {
        let agrees = follower.run(&follower.over_table).await? == follower.result;
        ensure!(agrees, "the checker is wrong: it lost track of {:?}", follower.query);
    }
    Ok(followers.into_iter().map(|follower| follower.steps).collect())
}
