//! What subsets of a whole table cost, in time and in reads of the source, on the real binary and a real Postgres.
//! Postgres's own statement log counts the reads. It fails if there is any for rows that are resident, or if an answer
//! is not what the table held at that answer's position.
//!
//!   cargo bench -p sharedview --bench subsets -- [ROWS]

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use sv_testbed::{Engine, EngineOptions, Postgres, PostgresOptions};

const CLIENTS: usize = 8;
const PAGE: usize = 20;
const ROWS_PER_PROJECT: u64 = 50;
const KINDS: [&str; 5] =
    ["one primary key", "20 primary keys", "an indexed column", "the same, its top 20", "a page of 20"];

enum Question {
    Keys(Vec<u64>),
    Project { project: u64, is_page: bool },
    PageBelow(u64),
}

impl Question {
    /// The question of a kind that has this number. The numbers are spread over the whole table.
    fn new(kind: usize, number: u64, rows: u64) -> Question {
        let id = |number: u64| 1 + number * 104_729 % rows;
        match kind {
            0 => Question::Keys(vec![id(number)]),
            1 => Question::Keys((0..20).map(|place| id(1_000_000 + 20 * number + place)).collect()),
            2 | 3 => {
                Question::Project { project: id(number) % (rows / ROWS_PER_PROJECT), is_page: kind == 3 }
            }
            _ => Question::PageBelow(id(number)),
        }
    }

    fn is_page(&self) -> bool {
        matches!(self, Question::Project { is_page: true, .. } | Question::PageBelow(_))
    }

    fn subset(&self) -> Value {
        let mut subset = match self {
            Question::Keys(ids) if ids.len() == 1 => json!({ "where": format!("id = {}", ids[0]) }),
            Question::Keys(ids) => {
                let list = Vec::from_iter(ids.iter().map(u64::to_string)).join(",");
                json!({ "where": "id = ANY($1)", "params": [format!("{{{list}}}")] })
            }
            Question::Project { project, .. } => json!({ "where": format!("project = {project}") }),
            Question::PageBelow(rank) => json!({ "where": format!("rank < {rank}") }),
        };
        if self.is_page() {
            (subset["order_by"], subset["limit"]) = (json!("rank DESC NULLS FIRST"), json!(PAGE));
        }
        subset
    }
}

/// A row's rank and id, which sort in the order of a page.
type Card = (Reverse<u64>, u64);

struct Answer {
    question: Question,
    position: u64,
    cards: Vec<Card>,
}

/// A row's new value, and a place in the log between the commit of the write before and its own.
struct Write {
    card: Card,
    written_at: u64,
}

/// The table, as the writes have left it so far.
struct Model {
    by_id: BTreeMap<u64, Card>,
    by_rank: BTreeSet<Card>,
}

impl Model {
    fn apply(&mut self, card: Card) -> Card {
        let old = self.by_id.insert(card.1, card).expect("the row exists");
        self.by_rank.remove(&old);
        self.by_rank.insert(card);
        old
    }

    fn agrees_with(&self, Answer { question, cards, .. }: &Answer) -> bool {
        let projects = self.by_id.len() as u64 / ROWS_PER_PROJECT;
        let found: BTreeSet<Card> = match question {
            Question::Keys(ids) => ids.iter().map(|id| self.by_id[id]).collect(),
            Question::Project { project, .. } => (0..=ROWS_PER_PROJECT)
                .filter_map(|n| self.by_id.get(&(project + n * projects)))
                .copied()
                .collect(),
            Question::PageBelow(rank) => {
                self.by_rank.range((Reverse(rank - 1), 0)..).take(PAGE).copied().collect()
            }
        };
        match question.is_page() {
            true => found.iter().take(PAGE).eq(cards),
            false => found.len() == cards.len() && found == BTreeSet::from_iter(cards.iter().copied()),
        }
    }
}

/// Checks that each answer is the table's at the answer's position. The last write before that may not have committed.
fn check(rows: u64, writes: &[Write], answers: &mut [Answer]) -> Result<()> {
    let cards = (1..=rows).map(|id| (Reverse(id * 7919 % rows), id));
    let mut model = Model { by_id: cards.clone().map(|it| (it.1, it)).collect(), by_rank: cards.collect() };
    let (mut writes, mut overwritten) = (writes.iter().peekable(), None);
    answers.sort_by_key(|answer| answer.position);
    for answer in &*answers {
        while let Some(write) = writes.next_if(|write| write.written_at <= answer.position) {
            overwritten = Some(model.apply(write.card));
        }
        if !model.agrees_with(answer) {
            let latest = model.apply(overwritten.context("an answer is wrong before any write")?);
            ensure!(model.agrees_with(answer), "the answer to {} is wrong", answer.question.subset());
            model.apply(latest);
        }
    }
    println!("{} answers are right", answers.len());
    Ok(())
}

/// Changes a row's rank every few milliseconds, until it is told to stop.
async fn write(postgres: &Postgres, rows: u64, is_done: &Cell<bool>) -> Result<Vec<Write>> {
    let (writer, mut writes) = (postgres.connect().await?, Vec::new());
    for n in (1u64..).take_while(|_| !is_done.get()) {
        let (rank, id) = (n * 31 % rows, 1 + n * 7907 % rows);
        let update = format!(
            "UPDATE cards SET rank = {rank} WHERE id = {id} RETURNING (pg_current_wal_insert_lsn() - '0/0')::int8"
        );
        let written_at = writer.query_one(&update, &[]).await?.get::<_, i64>(0) as u64;
        writes.push(Write { card: (Reverse(rank), id), written_at });
        tokio::time::sleep(Duration::from_millis(4)).await;
    }
    Ok(writes)
}

struct Bench {
    postgres: Postgres,
    engine: Engine,
    http: reqwest::Client,
    rows: u64,
    answers: RefCell<Vec<Answer>>,
}

impl Bench {
    fn shape(&self) -> String {
        format!("{}/v1/shape?table=cards&log=changes_only", self.engine.url())
    }

    /// Asks as TanStack DB does: first for the stream's present offset, and then for the subset at that offset.
    async fn ask(&self, question: Question) -> Result<Duration> {
        let now = self.http.get(format!("{}&offset=now", self.shape())).send().await?.error_for_status()?;
        let header =
            |name| now.headers().get(name).and_then(|it| it.to_str().ok()).context("a header is missing");
        let url = format!(
            "{}&handle={}&offset={}",
            self.shape(),
            header("electric-handle")?,
            header("electric-offset")?
        );
        let began = Instant::now();
        loop {
            let reply = self.http.post(&url).body(question.subset().to_string()).send().await?;
            if reply.status() != 503 {
                let (body, took) = (reply.error_for_status()?.bytes().await?, began.elapsed());
                let body: Value = serde_json::from_slice(&body)?;
                let number = |text: &Value| text.as_str()?.parse().ok();
                let card = |row: &Value| {
                    Some((Reverse(number(&row["value"]["rank"])?), number(&row["value"]["id"])?))
                };
                let cards = body["data"].as_array().and_then(|rows| rows.iter().map(card).collect());
                let (position, cards) =
                    number(&body["metadata"]["position"]).zip(cards).context("the reply is malformed")?;
                self.answers.borrow_mut().push(Answer { question, position, cards });
                return Ok(took);
            }
        }
    }

    fn source_reads(&self) -> usize {
        self.postgres
            .log()
            .lines()
            .filter(|line| line.contains("begin_read(") && line.contains("cards"))
            .count()
    }

    /// Prints one line of the table, and returns how often the source was read.
    async fn run(&self, what: &str, questions: impl Iterator<Item = Question>) -> Result<usize> {
        let (reads, began) = (self.source_reads(), Instant::now());
        let mut times: Vec<_> =
            stream::iter(questions).map(|it| self.ask(it)).buffer_unordered(CLIENTS).try_collect().await?;
        let (rate, reads) = (times.len() as f64 / began.elapsed().as_secs_f64(), self.source_reads() - reads);
        times.sort();
        let ms = |share: f64| times[(share * (times.len() - 1) as f64) as usize].as_secs_f64() * 1000.0;
        println!("| {what} | {} | {:.1} | {:.1} | {rate:.0} | {reads} |", times.len(), ms(0.5), ms(0.99));
        Ok(reads)
    }

    async fn run_kind(&self, what: &str, kind: usize, numbers: std::ops::Range<u64>) -> Result<usize> {
        self.run(
            &format!("{what}: {}", KINDS[kind]),
            numbers.map(|number| Question::new(kind, number, self.rows)),
        )
        .await
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let rows = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(1_000_000u64);
    let options = PostgresOptions::default().set("log_statement", "all").set("log_parameter_max_length", 0);
    let postgres = Postgres::start_with(options).await?;
    let create = format!(
        "CREATE TABLE cards AS SELECT n AS id, n % {} AS project, n * 7919 % {rows} AS rank, repeat(md5(n::text), 3) AS title
            FROM generate_series(1::int8, {rows}) n;
         ALTER TABLE cards ADD PRIMARY KEY (id); CREATE INDEX ON cards (project); CREATE INDEX ON cards (rank); ANALYZE",
        rows / ROWS_PER_PROJECT
    );
    postgres.execute(&create).await?;
    let engine =
        Engine::start_with(EngineOptions::default().with_subsets().flag("--database-url", postgres.url()))
            .await?;
    let bench = Bench { postgres, engine, http: reqwest::Client::new(), rows, answers: RefCell::default() };
    let is_done = Cell::new(false);
    let measured = measure(&bench).inspect(|_| is_done.set(true));
    let ((), writes) = tokio::try_join!(measured, write(&bench.postgres, rows, &is_done))?;
    println!("{} writes went on meanwhile", writes.len());
    check(rows, &writes, &mut bench.answers.take())
}

async fn measure(bench: &Bench) -> Result<()> {
    let rows = bench.rows;
    println!(
        "| {rows} rows | requests | median, ms | p99, ms | a second | reads of the source |\n|---|--:|--:|--:|--:|--:|"
    );
    let mut resident_reads = 0;
    for kind in 0..KINDS.len() {
        let first = 1000 * kind as u64;
        bench.run_kind("first", kind, first..first + 1).await?;
        bench.run_kind("new", kind, first + 1..first + 501).await?;
        resident_reads += bench.run_kind("again", kind, first + 1..first + 501).await?;
    }
    // The pages have made the whole table resident, so keys that nobody has asked for are resident rows too.
    let mixed = |numbers: std::ops::Range<u64>| {
        numbers.map(|number| Question::new(number as usize % KINDS.len(), number, rows))
    };
    bench.run("whole table resident: first of each kind", mixed(9000..9005)).await?;
    resident_reads += bench.run("whole table resident: new, of all kinds", mixed(10_000..20_000)).await?;
    println!("\npeak memory: {} MiB", bench.engine.peak_memory_bytes()? >> 20);
    ensure!(bench.source_reads() > 0, "the statement log does not show reads");
    ensure!(resident_reads == 0, "the source was read for resident rows");
    Ok(())
}
