//! Random data, predicates and transactions. Every state of every client is compared with Postgres's answer.
//!
//! `SV_SEEDS=100..200` runs other seeds. A seed fixes the data, queries and statements, but not their timing.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sv_checker::{Query, Refetches, Transport, now};
use sv_testbed::{EngineOptions, Postgres};

use crate::scene::{PATIENCE, Scene, catch_up, each_seed, tiny_pages};

const TABLES: [&str; 3] = ["red", "green", "blue"];
const COLUMNS: [&str; 7] = ["x", "y", "word", "amount", "flag", "tags", "note"];
const QUERIES: usize = 40;
const WRITERS: usize = 2;
const TRANSACTIONS_EACH: usize = 70;
const FILLERS: u64 = 50;
const LONG_NOTE: usize = 2500;

/// Values come from small ranges, so that rows often meet each other.
struct Dice {
    random: StdRng,
    null_share: f64,
}

impl Dice {
    fn below(&mut self, limit: usize) -> usize {
        self.random.random_range(0..limit)
    }

    fn one_of(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.random).expect("there are choices")
    }

    fn value(&mut self, column: &str) -> String {
        if self.random.random_bool(self.null_share) {
            return "NULL".to_owned();
        }
        match column {
            "word" => self.one_of(&["'ant'", "'Ant'", "'bee'", "''", "'it''s \"é\"'"]).to_owned(),
            "amount" => self.one_of(&["1", "1.0", "1.00", "2.5", "3", "'NaN'"]).to_owned(),
            "flag" => self.one_of(&["true", "false"]).to_owned(),
            "tags" => self.one_of(&["'{}'", "'{1}'", "'{1,2}'", "'{3,NULL}'"]).to_owned(),
            // Long enough to be stored out of line, and left out of the log while it is unchanged.
            "note" if self.below(12) == 0 => format!("repeat('{}', {LONG_NOTE})", self.below(10)),
            "note" => format!("'note {}'", self.below(1000)),
            _ => self.below(6).to_string(),
        }
    }

    fn insert(&mut self, table: &str) -> String {
        let (id, part, values) = (self.below(12), self.below(3), COLUMNS.map(|column| self.value(column)));
        format!("INSERT INTO {table} VALUES ({id}, {part}, {}) ON CONFLICT DO NOTHING", values.join(", "))
    }

    fn schema(&mut self) -> String {
        let mut statements = Vec::new();
        for (table, key) in TABLES.into_iter().zip(["id", "id, part", "part, id"]) {
            statements.push(format!(
                "CREATE TABLE {table} (id int8, part int2, x int, y int, word text, amount numeric, flag bool,
                     tags int[], note text, PRIMARY KEY ({key}));
                 ALTER TABLE {table} ALTER note SET STORAGE EXTERNAL"
            ));
            statements.extend((0..self.below(25)).map(|_| self.insert(table)));
        }
        statements
            .push("CREATE TABLE ballast AS SELECT generate_series(1, 1000) AS id, '' AS load".to_owned());
        statements.push("ALTER TABLE ballast ADD PRIMARY KEY (id)".to_owned());
        statements.push(format!(
            "CREATE TABLE filler (id int PRIMARY KEY, load text DEFAULT repeat('x', 4096));
             INSERT INTO filler SELECT generate_series(1, {FILLERS})"
        ));
        statements.join(";")
    }

    fn statement(&mut self) -> String {
        let (table, id, number) = (self.one_of(&TABLES), self.below(12), self.below(6));
        let column = if self.below(2) == 0 { self.one_of(&["x", "y"]) } else { self.one_of(&COLUMNS) };
        let update = format!("UPDATE {table} SET {column} = {}", self.value(column));
        match self.below(20) {
            0..=5 => self.insert(table),
            6..=7 => format!("DELETE FROM {table} WHERE id = {id}"),
            8 => format!("UPDATE {table} SET id = {} WHERE id = {id}", self.below(12)),
            9 => format!("{update} WHERE y = {number}"),
            10 => format!("UPDATE {table} SET x = y, y = x WHERE id % 3 = {number}"),
            11 => format!("SAVEPOINT undone; {update}; ROLLBACK TO undone"),
            12 => format!("DELETE FROM {table} WHERE id = {id}; {}", self.insert(table)),
            _ => format!("{update} WHERE id = {id}"),
        }
    }

    fn transaction(&mut self) -> String {
        let mut statements: Vec<_> = (0..=self.below(4)).map(|_| self.statement()).collect();
        if self.below(30) == 0 {
            // Too large for one batch of the log, with changes on both sides of the cut.
            statements.insert(1, "UPDATE ballast SET load = repeat(md5(random()::text), 50)".to_owned());
        }
        format!(
            "BEGIN; {}; {}",
            statements.join("; "),
            if self.below(20) == 0 { "ROLLBACK" } else { "COMMIT" }
        )
    }

    fn comparison(&mut self) -> String {
        let (column, number, other) =
            (self.one_of(&["x", "x", "y", "y", "id"]), self.below(6), self.value("x"));
        let not = self.one_of(&["", "NOT "]);
        match self.below(20) {
            0..=2 => format!("{column} = {number}"),
            3..=6 => format!("{} = $1", self.one_of(&["x", "y"])),
            7 => format!("{column} {} {number}", self.one_of(&["<", "<=", ">", ">=", "<>"])),
            8 => format!("{column} IS {not}NULL"),
            9 => format!("{column} {not}IN ({number}, {other}, 2)"),
            10 => format!("{column} {not}BETWEEN {number} AND 4"),
            11 => format!("{column} IS {not}DISTINCT FROM {}", self.one_of(&["y", "1", "NULL"])),
            12 => format!(
                "{} {} 3",
                self.one_of(&["x + y", "x * 2 - y", "coalesce(x, y, 3)"]),
                self.one_of(&["=", "<"])
            ),
            13 => {
                format!("word {not}{} {}", self.one_of(&["LIKE", "ILIKE"]), self.one_of(&["'a%'", "'_e%'"]))
            }
            14 => format!("{} = {}", self.one_of(&["word", "lower(word)"]), self.value("word")),
            15 => format!("amount {} {}", self.one_of(&["=", ">"]), self.value("amount")),
            16 => self.one_of(&["flag", "NOT flag", "flag IS NOT TRUE", "flag = false"]).to_owned(),
            17 => format!(
                "tags {} {}",
                self.one_of(&["@>", "<@", "&&", "="]),
                self.one_of(&["'{1}'", "'{2,3}'"])
            ),
            18 => format!("{} = ANY (tags)", self.one_of(&["x", "1"])),
            _ => "x = y".to_owned(),
        }
    }

    /// `outer` names the row that the subquery is about.
    fn subquery(&mut self, depth: usize, outer: &str) -> String {
        let numbers = ["x", "x", "y", "y", "id", "part"];
        let (mut left, mut right) = (self.one_of(&numbers), self.one_of(&numbers));
        let (table, not, inner) =
            (self.one_of(&TABLES), self.one_of(&["", "", "NOT "]), format!("inner{depth}"));
        let filter = if self.below(8) == 0 { "true".to_owned() } else { self.predicate(depth, &inner) };
        let from = format!("FROM {table} {inner} WHERE {filter}");
        match self.below(14) {
            0..=1 => {
                (left, right) =
                    (self.one_of(&["(x, y)", "(y, part)"]), self.one_of(&["x, y", "y, x", "id, y"]))
            }
            2 => {
                (left, right) =
                    [("word", "word"), ("amount", "amount"), ("(word, x)", "word, y")][self.below(3)]
            }
            3 => return format!("{not}EXISTS (SELECT 1 {from} AND {inner}.{right} = {outer}.{left})"),
            4 => return format!("{not}EXISTS (SELECT 1 {from})"),
            5 => {
                let join = format!("{table} one JOIN {} two ON two.x = one.y", self.one_of(&TABLES));
                return format!(
                    "{left} {not}IN (SELECT one.{right} FROM {join} WHERE two.y = $1 AND one.flag)"
                );
            }
            _ => {}
        }
        format!("{left} {not}IN (SELECT {right} {from})")
    }

    fn predicate(&mut self, depth: usize, row: &str) -> String {
        match if depth == 0 { 10 } else { self.below(12) } {
            0..=4 => self.subquery(depth - 1, row),
            5..=6 => format!("({} AND {})", self.predicate(depth - 1, row), self.subquery(depth - 1, row)),
            7..=8 => format!("({} OR {})", self.predicate(depth - 1, row), self.predicate(depth - 1, row)),
            9 => format!("NOT ({})", self.predicate(depth - 1, row)),
            _ => self.comparison(),
        }
    }

    /// One predicate, twice if it has a parameter, so that views are shared across parameters.
    fn queries(&mut self) -> Vec<Query> {
        let (table, depth) = (self.one_of(&TABLES), 1 + self.below(3));
        let mut query =
            Query { full_replica: self.below(4) == 0, ..Query::new(table, &self.predicate(depth, table)) };
        if self.below(4) == 0 {
            query = query.columns(&["id", "part", self.one_of(&COLUMNS)]);
        }
        if query.condition().contains("$1") {
            return (0..2).map(|_| query.clone().param(self.below(6))).collect();
        }
        vec![query]
    }

    /// The same as windows, which share an order and differ in their limits. The values are few, so ties are many.
    fn windows(&mut self) -> Vec<Query> {
        let sortable = ["x", "y", "word", "amount", "flag", "note", "id", "part"];
        let columns = Vec::from_iter((0..=self.below(3)).map(|_| self.one_of(&sortable)));
        let item = |column| {
            format!(
                "{column}{}{}",
                self.one_of(&["", " DESC"]),
                self.one_of(&["", " NULLS FIRST", " NULLS LAST"])
            )
        };
        let order_by = Vec::from_iter(columns.iter().map(item)).join(", ");
        // A later page begins at a key.
        let page = (self.below(4) == 0).then(|| {
            let (column, sign) = (columns[0], self.one_of(&["<", ">", ">="]));
            // A filter cannot call `repeat`, so a long note is written out.
            let value = self.value(column);
            let digit = value.strip_prefix("repeat('").map(|rest| &rest[..1]);
            let value = digit.map_or_else(|| value.clone(), |digit| format!("'{}'", digit.repeat(LONG_NOTE)));
            format!("({column}, id) {sign} ({value}, {})", self.below(12))
        });
        let mut queries = self.queries();
        for query in &mut queries {
            query.predicate =
                query.predicate.iter().chain(&page).cloned().reduce(|a, b| format!("({a}) AND {b}"));
            if let Some(listed) = &mut query.columns {
                listed.extend(columns.iter().map(|column| column.to_string()));
                listed.sort();
                listed.dedup();
            }
            query.window = Some((order_by.clone(), [1, 2, 3, 5, 8][self.below(5)]));
        }
        queries
    }
}

async fn write(postgres: &Postgres, transactions: Vec<String>) -> Result<()> {
    let source = postgres.connect().await?;
    // Two writers make commit order differ from the order of transaction ids. They also deadlock.
    source.batch_execute("SET deadlock_timeout = '5ms'").await?;
    for transaction in transactions {
        if source.batch_execute(&transaction).await.is_err() {
            source.batch_execute("ROLLBACK").await?;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

/// Tight limits send the engine down its rare paths.
fn options(seed: u64) -> EngineOptions {
    let options = if seed.is_multiple_of(2) { tiny_pages() } else { EngineOptions::default() };
    match seed % 5 {
        1 => options.flag("--buffer-bytes", "2KiB").flag("--linger", "1ms"),
        2 => options.flag("--held-bytes", "48KiB").flag("--batch-interval", "100ms"),
        _ => options,
    }
}

async fn run(seed: u64, draw: fn(&mut Dice) -> Vec<Query>) -> Result<()> {
    let mut dice =
        Dice { random: StdRng::seed_from_u64(seed), null_share: [0.05, 0.15, 0.3][seed as usize % 3] };
    let mut scene = Scene::start_with(&dice.schema(), options(seed)).await?;
    scene.follow(&Query::new("ballast", "id = 500").columns(&["id"])).await?;
    let queries: Vec<_> = std::iter::repeat_with(|| draw(&mut dice)).flatten().take(QUERIES).collect();
    // Half the queries are live before the writes. The others, and a second client of each, arrive during them.
    for (index, query) in queries.iter().enumerate() {
        let mut first = scene.nodes.client(query, Transport::LongPoll).remembering_offsets();
        let mut delay = || Duration::from_millis(1 + dice.below(1500) as u64);
        if index.is_multiple_of(2) {
            catch_up(&mut first, 0).await.with_context(|| format!("{query:?}"))?;
            scene.clients.add(first);
        } else {
            scene.clients.add_later(first, delay());
        }
        scene.clients.add_later(scene.nodes.client(query, Transport::Sse), delay());
    }
    // `--held-bytes` must fit the largest scan, and then it may fit everything. These crowd the other rows out.
    let evicts = seed % 5 == 2;
    for id in (1..=FILLERS).filter(|_| evicts) {
        let client = scene.nodes.client(&Query::new("filler", "id = $1").param(id), Transport::Sse);
        scene.clients.add_later(client, Duration::from_millis(30 * id));
    }
    let scripts = (0..WRITERS).map(|_| (0..TRANSACTIONS_EACH).map(|_| dice.transaction()).collect());
    let writing = futures::future::try_join_all(scripts.map(|script| write(&scene.postgres, script)));
    let killing = async {
        tokio::time::sleep(Duration::from_millis(600)).await;
        if seed % 7 == 3 { scene.engine.restart().await.map(|()| true) } else { Ok(false) }
    };
    let from = now();
    if tokio::try_join!(writing, killing)?.1 {
        scene.excuse(from, Refetches::None);
    }

    let end = scene.finish_history().await?;
    let clients = std::mem::take(&mut scene.clients).finish(end, PATIENCE).await?;
    if evicts {
        assert!(scene.engine.metric("sharedview_store_evictions_total").await? > 0.0, "nothing was evicted");
    }
    // Resumes come from memory, or after a restart from the store alone.
    if seed % 4 < 2 {
        scene.engine.restart().await?;
    }
    let resumers = stream::iter(clients.iter().flat_map(|client| client.resumers()));
    resumers
        .for_each_concurrent(16, |mut resumer| async move { drop(catch_up(&mut resumer, end).await) })
        .await;
    let report = scene.judge().await?;
    assert!(report.transactions > TRANSACTIONS_EACH && report.clients > 5 * QUERIES, "too little happened");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_state_and_every_resume_is_what_postgres_says() -> Result<()> {
    each_seed(0..4, 2, async |seed| run(seed, Dice::queries).await).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_state_and_every_resume_of_a_window_is_what_postgres_says() -> Result<()> {
    each_seed(0..4, 2, async |seed| run(seed, Dice::windows).await).await
}
