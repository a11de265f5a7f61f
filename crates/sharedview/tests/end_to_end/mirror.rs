//! A client that keeps its rows and compares them with a `SELECT`.
//!
//! The checker learns the history by logical decoding, so it cannot judge the cases in which logical decoding
//! itself prints a value wrongly. This client asks the live database instead.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Map, Value};
use sv_checker::Query;
use sv_testbed::{Engine, Postgres, PostgresOptions};

use crate::scene::{PATIENCE, header};

/// Postgres 15 and 18, or the versions in `SV_POSTGRES_VERSIONS`, such as `15,16,17,18`.
pub fn each_version() -> Vec<PostgresOptions> {
    let versions = std::env::var("SV_POSTGRES_VERSIONS").unwrap_or("15,18".into());
    let options = |version: &str| PostgresOptions { version: version.parse().unwrap(), ..Default::default() };
    versions.split(',').map(options).collect()
}

pub struct Mirror {
    query: Query,
    /// The handle and offset to resume from.
    place: Option<(String, String)>,
    /// By the key that the engine gave each.
    rows: BTreeMap<String, Map<String, Value>>,
    pub refetches: usize,
}

impl Mirror {
    pub fn new(query: &Query) -> Mirror {
        Mirror { query: query.clone(), place: None, rows: BTreeMap::new(), refetches: 0 }
    }

    pub async fn synced(query: &Query, postgres: &Postgres, engine: &Engine) -> Result<Mirror> {
        let mut mirror = Mirror::new(query);
        mirror.check(postgres, engine).await?;
        Ok(mirror)
    }

    /// Catches up with all that has been committed, and fails unless it then has the rows of the query.
    pub async fn check(&mut self, postgres: &Postgres, engine: &Engine) -> Result<()> {
        let source = postgres.connect().await?;
        // Committing a message also flushes the log, so the engine can reach its position.
        let marker = "SELECT (pg_logical_emit_message(true, 'test', '') - '0/0')::int8";
        let wanted = source.query_one(marker, &[]).await?.get::<_, i64>(0) as u64;
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.poll(engine).await {
                Ok(position) if position >= wanted => break,
                outcome => {
                    ensure!(Instant::now() < deadline, "{:?} did not catch up: {outcome:?}", self.query)
                }
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }

        let Query { table, columns, .. } = &self.query;
        let columns = columns.as_ref().map_or("*".into(), |columns| columns.join(", "));
        let select = format!("SELECT {columns} FROM {table} WHERE {}", self.query.condition());
        let mut expected = Vec::new();
        for message in source.simple_query(&select).await? {
            if let tokio_postgres::SimpleQueryMessage::Row(row) = message {
                let cell = |place: usize| (row.columns()[place].name().to_owned(), row.get(place).into());
                expected.push((0..row.len()).map(cell).collect());
            }
        }
        let (found, expected) = (sorted(self.rows.values()), sorted(expected.iter()));
        ensure!(found == expected, "{select}\nthe client has {found:#?}\nand Postgres has {expected:#?}");
        Ok(())
    }

    /// Makes requests until one is up to date, and returns the position of its rows.
    pub async fn poll(&mut self, engine: &Engine) -> Result<u64> {
        let http = reqwest::Client::builder().no_proxy().read_timeout(PATIENCE).build()?;
        loop {
            let request = http.get(format!("{}/v1/shape", engine.url())).query(&self.query.url_parameters());
            let request = match &self.place {
                Some((handle, offset)) => request.query(&[("handle", handle), ("offset", offset)]),
                None => request.query(&[("offset", "-1")]),
            };
            let response = request.send().await?;
            match response.status().as_u16() {
                200 => {}
                409 => {
                    *self = Mirror { refetches: self.refetches + 1, ..Mirror::new(&self.query) };
                    continue;
                }
                status => bail!("{status}: {}", response.text().await?),
            }
            let place = (header(&response, "electric-handle")?, header(&response, "electric-offset")?);
            let messages: Vec<Value> = serde_json::from_str(&response.text().await?)?;
            self.place = Some(place);
            for message in messages {
                if message["headers"]["control"] == "up-to-date" {
                    let position = message["headers"]["global_last_seen_lsn"].as_str();
                    return Ok(position.context("no position")?.parse()?);
                }
                self.apply(&message);
            }
        }
    }

    /// Whether any cell contains the text.
    pub fn shows(&self, text: &str) -> bool {
        self.rows.values().flat_map(Map::values).filter_map(Value::as_str).any(|cell| cell.contains(text))
    }

    fn apply(&mut self, message: &Value) {
        let (Some(key), Some(cells)) = (message["key"].as_str(), message["value"].as_object()) else {
            return;
        };
        match message["headers"]["operation"].as_str() {
            Some("delete") => _ = self.rows.remove(key),
            _ => self.rows.entry(key.into()).or_default().extend(cells.clone()),
        }
    }
}

fn sorted<'a>(rows: impl Iterator<Item = &'a Map<String, Value>>) -> Vec<String> {
    let show = |row: &Map<String, Value>| {
        let cells: BTreeMap<_, _> = row.iter().collect();
        cells.iter().map(|(name, value)| format!("{name}={value} ")).collect()
    };
    let mut rows: Vec<String> = rows.map(show).collect();
    rows.sort();
    rows
}
