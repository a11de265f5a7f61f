//! Random filters on random rows, against a real Postgres.
//!
//! `SV_QUERY_FILTERS`, `SV_QUERY_SEED` and `SV_QUERY_POSTGRES` (a major version) set the round, and
//! `--nocapture` shows what was counted.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use sv_model::{Catalog, Key, Row, Slot, TableId};
use sv_query::{Collations, EvalError, KnownCollations, Narrowing, Plan, Query, Shape};
use sv_testbed::{Postgres, PostgresOptions};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::generate::Generator;
use crate::model::{Model, Rows};
use crate::samples::{self, SAMPLES, TABLES, quote};
use crate::schema::{self, MOODS};
use crate::setting;

const FILTERS_PER_DATA: u64 = 500;

/// Postgres's verdict on each row, where a single one would fail a whole query.
const VERDICTS: &str = "
    CREATE FUNCTION verdicts(filter text) RETURNS SETOF text LANGUAGE plpgsql AS $$
    DECLARE row_id int; verdict text;
    BEGIN
        FOR row_id IN SELECT id FROM a ORDER BY id LOOP
            BEGIN
                EXECUTE format(E'SELECT (%s\\n) IS TRUE FROM a WHERE id = %s', filter, row_id) INTO verdict;
            EXCEPTION WHEN data_exception OR feature_not_supported OR indeterminate_collation THEN verdict := SQLERRM;
            END;
            RETURN NEXT verdict;
        END LOOP;
    END $$";

fn version() -> u32 {
    setting("SV_QUERY_POSTGRES", 18) as u32
}

pub struct Oracle {
    client: Client,
    server: Postgres,
    version: u32,
}

type Cells = Vec<Vec<Option<String>>>;

impl Oracle {
    pub async fn start() -> Oracle {
        Oracle::of_version(version()).await
    }

    pub async fn of_version(version: u32) -> Oracle {
        Oracle::with_locale(version, &["--locale=C.UTF-8"], Vec::new()).await
    }

    pub async fn with_locale(version: u32, arguments: &[&str], environment: Vec<(String, String)>) -> Oracle {
        let initdb_arguments = arguments.iter().map(|it| it.to_string()).collect();
        let options = PostgresOptions { version, initdb_arguments, environment, ..Default::default() };
        let server = Postgres::start_with(options.set("log_min_messages", "fatal")).await.unwrap();
        let oracle = Oracle { client: server.connect().await.unwrap(), server, version };
        let setup = format!(
            "SET TimeZone = UTC; SET DateStyle = ISO; SET IntervalStyle = iso_8601; SET jit = off; {VERDICTS};
             CREATE TYPE mood AS ENUM ({});
             CREATE COLLATION english (provider = icu, locale = 'en-US');
             CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
            MOODS.map(quote).join(", ")
        );
        oracle.ask(&setup).await.unwrap();
        oracle
    }

    pub fn url(&self) -> String {
        self.server.url()
    }

    /// An error is its SQLSTATE and then its message.
    pub async fn ask(&self, sql: &str) -> Result<Cells, String> {
        let messages = self.client.simple_query(sql).await.map_err(|error| {
            let error = error.as_db_error().expect("the connection holds");
            format!("{} {}", error.code().code(), error.message())
        })?;
        let cells = |message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|it| row.get(it).map(String::from)).collect())
            }
            _ => None,
        };
        Ok(messages.into_iter().filter_map(cells).collect())
    }

    pub async fn ids(&self, table: &str, filter: &str) -> Result<BTreeSet<usize>, String> {
        let rows = self.ask(&format!("SELECT id FROM {table} WHERE {filter}")).await?;
        Ok(rows.iter().map(|row| row[0].as_ref().unwrap().parse().unwrap()).collect())
    }

    async fn verdicts(&self, filter: &str) -> Result<Vec<Result<bool, String>>, String> {
        if let Ok(ids) = self.ids("a", filter).await {
            return Ok((0..TABLES[0].1).map(|id| Ok(ids.contains(&id))).collect());
        }
        let rows = self.ask(&format!("SELECT verdicts({})", quote(filter))).await?;
        Ok(rows.into_iter().flatten().flatten().map(|verdict| verdict.parse().map_err(|_| verdict)).collect())
    }

    pub async fn fill(&self, random: &mut StdRng) -> Rows {
        let mut rows = Rows::new();
        for (id, (name, count)) in (1..).zip(TABLES) {
            let columns =
                SAMPLES.iter().map(|it| format!("{} {}{}", it.name, it.ty, it.suffix)).collect::<Vec<_>>();
            let values = (0..count).map(|id| {
                let cells = SAMPLES.iter().map(|sample| match random.random_ratio(15, 100) {
                    true => "NULL".into(),
                    false => quote(sample.values.choose(random).unwrap()),
                });
                format!("({id}, {})", cells.collect::<Vec<_>>().join(", "))
            });
            let (columns, values) = (columns.join(", "), values.collect::<Vec<_>>().join(", "));
            let sql = format!(
                "DROP TABLE IF EXISTS {name}; CREATE TABLE {name} (id int4 PRIMARY KEY, {columns});
                 INSERT INTO {name} VALUES {values}; SELECT * FROM {name} ORDER BY id"
            );
            let row = |cells: &Vec<Option<String>>| {
                Row::new(cells.iter().map(|it| it.as_deref().map(str::as_bytes)))
            };
            rows.insert(TableId(id), self.ask(&sql).await.unwrap().iter().map(row).collect());
        }
        rows
    }
}

/// One set of rows, and what has been found on it.
pub struct Round<'a> {
    oracle: &'a Oracle,
    pub catalog: Catalog,
    /// The same tables with no indexes or statistics.
    pub unhinted: Catalog,
    pub collations: KnownCollations,
    pub rows: Rows,
    checked_keys: BTreeSet<(TableId, Slot, Key)>,
    findings: &'a mut Findings,
}

#[derive(Default)]
pub struct Findings {
    counts: BTreeMap<String, u64>,
    failures: Vec<String>,
    pub only_we_accept: Vec<String>,
}

impl Findings {
    fn count(&mut self, what: &str) {
        *self.counts.entry(what.into()).or_default() += 1;
    }

    /// Fails if anything disagreed, or if one of `expected` never happened.
    pub fn conclude(&self, expected: &[&str]) {
        println!("{:#?}", self.counts);
        let mut failures = [&self.failures[..], &self.only_we_accept].concat();
        failures.sort_by_key(String::len);
        failures.dedup();
        assert!(
            failures.is_empty(),
            "{} failures:\n{}",
            failures.len(),
            failures[..failures.len().min(40)].join("\n")
        );
        let count = |what: &str| self.counts.get(what).copied().unwrap_or(0);
        // Each allowance is for something rare, so a bug that hid behind one would show in its share.
        for (allowance, one_in) in [
            ("rows on which only we fail", 500),
            ("rows on which only Postgres fails", 500),
            ("rows on which we have an answer that Postgres lacks", 500),
            ("rows that we refuse by name", 500),
            ("rows on which Postgres overflows", 500),
            ("rows with clashing collations", 100),
        ] {
            assert!(count(allowance) * one_in <= count("rows that agree"), "too many {allowance}");
        }
        for what in expected {
            assert!(self.counts.contains_key(*what), "never counted: {what}");
        }
    }
}

impl<'a> Round<'a> {
    pub async fn new(oracle: &'a Oracle, seed: u64, findings: &'a mut Findings) -> Round<'a> {
        let mut random = StdRng::seed_from_u64(seed);
        let rows = oracle.fill(&mut random).await;
        Round {
            oracle,
            catalog: samples::catalog(random.random()),
            unhinted: samples::catalog(0),
            collations: schema::collations(&samples::catalog(0)),
            rows,
            checked_keys: BTreeSet::new(),
            findings,
        }
    }

    pub async fn check(&mut self, filter: &str, params: &[String]) {
        let numbered = params.iter().enumerate().rev();
        let sql = numbered.fold(filter.to_string(), |sql, (place, value)| {
            sql.replace(&format!("${}", place + 1), &quote(value))
        });
        let shape = schema::shape("a", filter, &params.iter().map(String::as_str).collect::<Vec<_>>());
        let plan = |catalog| Query::parse(&shape)?.plan(catalog, &Collations::new(self.collations.clone()));
        let (planned, unhinted) = (plan(&self.catalog), plan(&self.unhinted));
        let (plan, params) = match planned {
            Ok(planned) => planned,
            Err(refusal) => {
                let is_valid = self.oracle.ids("a", &sql).await.is_ok();
                self.findings.count(if is_valid {
                    "filters that only we refuse"
                } else {
                    "filters that both refuse"
                });
                if is_valid && setting("SV_QUERY_REFUSALS", 0) == 1 {
                    println!("refused: {refusal}\t{sql}");
                }
                return;
            }
        };
        let (unhinted, _) = unhinted.expect("statistics refuse no filter");
        assert_eq!(plan.version, unhinted.version, "a revision of statistics would make {sql} refetch");
        if plan.digest != unhinted.digest {
            self.findings.count("filters whose paths depend on statistics");
        }
        let run = std::panic::AssertUnwindSafe(|| Model::run(&plan, &params, &self.rows));
        let model = std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("the plan of {sql} is wrong"));
        match self.oracle.verdicts(&sql).await {
            Ok(verdicts) => {
                self.compare(&sql, &model.answers, &verdicts);
                self.check_narrowed(&sql, shape.clone(), &verdicts);
                if sql.contains("tz") || sql.to_lowercase().contains("time") || sql.contains("date") {
                    self.check_zone(&sql, &plan, &verdicts).await;
                }
            }
            Err(error) if error.ends_with("near \"COLLATE\"") => {
                self.findings.count("filters with COLLATE inside BETWEEN")
            }
            Err(error) if error.starts_with("42P21") => {
                self.findings.count("filters with clashing collations")
            }
            Err(error) => {
                self.findings.only_we_accept.push(format!("{sql}\n    Postgres refuses it: {error}"))
            }
        }
        self.check_keys(&sql, &plan, &model).await;
    }

    /// If Postgres answers differently in another time zone, the plan must say that it may.
    async fn check_zone(&mut self, sql: &str, plan: &Plan, in_utc: &[Result<bool, String>]) {
        self.oracle.ask("SET TimeZone = 'AAA-10:30BBB,M2.1.0,M12.1.0'").await.unwrap();
        let elsewhere = self.oracle.verdicts(sql).await.unwrap_or_default();
        self.oracle.ask("SET TimeZone = UTC").await.unwrap();
        let differs = in_utc.iter().zip(&elsewhere).any(|pair| matches!(pair, (Ok(a), Ok(b)) if a != b));
        if differs && plan.may_use_zone() {
            self.findings.count("filters that depend on the zone");
        } else if differs {
            self.findings
                .failures
                .push(format!("{sql}\n    depends on the time zone, and its plan does not say so"));
        }
    }

    /// The filter is a client's, on a shape that hides some rows. If it has a subquery, the two change places. A hidden row
    /// must be left out, even if Postgres fails on it.
    fn check_narrowed(&mut self, sql: &str, mut shape: Shape, verdicts: &[Result<bool, String>]) {
        let mut narrowing = Narrowing { filter: Some("id % 3 <> 1".into()), ..Narrowing::default() };
        let is_clients = !sql.to_uppercase().contains("SELECT");
        if is_clients {
            std::mem::swap(&mut shape.filter, &mut narrowing.filter);
            std::mem::swap(&mut shape.params, &mut narrowing.params);
        }
        shape.narrowing = Some(narrowing.into());
        let collations = Collations::new(self.collations.clone());
        let (plan, params) = match Query::parse(&shape).unwrap().plan(&self.catalog, &collations) {
            Err(error) if error.message.contains("too large") => return,
            planned => planned.unwrap_or_else(|error| panic!("{sql}: {error}")),
        };
        let answers = Model::run(&plan, &params, &self.rows).answers;
        // Whoever reads the rows tests the everyday conditions in a form of their own, and may leave out no row that passes.
        let (everyday, is_whole) = plan.everyday_narrowing(&params);
        for (row, answer) in self.rows[&TableId(1)].iter().zip(&answers) {
            let Some(verdict) = everyday.as_ref().and_then(|it| it.verdict(row.encoded(), &mut 0)) else {
                continue;
            };
            let is_right = if verdict {
                !is_whole || plan.narrowing_passes(row, &params, &0.into()) != Ok(false)
            } else {
                *answer != Ok(true)
            };
            assert!(is_right, "{sql} is prepared wrongly for {row:?}");
            self.findings.count("rows that a prepared filter decides");
        }
        let expected = verdicts.iter().enumerate().map(|(id, verdict)| match id % 3 {
            1 if is_clients || answers[id].is_ok() => Ok(false),
            _ => verdict.clone(),
        });
        self.compare(sql, &answers, &Vec::from_iter(expected));
    }

    fn compare(&mut self, sql: &str, ours: &[Result<bool, EvalError>], theirs: &[Result<bool, String>]) {
        // SQL leaves open whether an operand that cannot change the result is evaluated at all.
        let words: Vec<&str> = sql.split(|it: char| !it.is_alphanumeric()).collect();
        let lazy = ["AND", "OR", "IN", "NULL", "NULLIF", "CASE", "ANY", "ALL", "SELECT", "ROW"];
        let may_skip = words.iter().any(|word| lazy.contains(&&*word.to_uppercase()))
            || ["[", "->", "#>"].iter().any(|symbol| sql.contains(symbol));
        self.findings.count("filters compared");
        if ours.contains(&Ok(true)) && ours.contains(&Ok(false)) {
            self.findings.count("filters that split the rows");
        }
        for (row, pair) in self.rows[&TableId(1)].iter().zip(ours.iter().zip(theirs)) {
            let outcome = match pair {
                (Ok(ours), Ok(theirs)) if ours == theirs => "rows that agree",
                (Err(_), Err(_)) => "rows on which both fail",
                (Ok(_), Err(error)) if error.starts_with("could not determine which collation") => {
                    "rows with clashing collations"
                }
                (Ok(_), Err(error)) if is_lenient(error, self.oracle.version) => {
                    "rows on which we have an answer that Postgres lacks"
                }
                (Ok(_), Err(_)) if may_skip => "rows on which only Postgres fails",
                (Err(error), Ok(_)) if error.0.ends_with("not supported") => "rows that we refuse by name",
                // Version 15 does not notice that the difference of two timestamps has overflowed.
                (Err(error), Ok(_))
                    if self.oracle.version == 15
                        && error.0.contains("out of range")
                        && format!("{sql}{row:?}").contains("294276") =>
                {
                    "rows on which Postgres overflows"
                }
                (Err(_), Ok(_)) if may_skip => "rows on which only we fail",
                _ => {
                    let cells = SAMPLES.iter().zip(row.cells().skip(1));
                    let used = cells.filter(|(sample, _)| words.contains(&sample.name));
                    let used: Vec<_> =
                        used.map(|(sample, cell)| (sample.name, cell.map(String::from_utf8_lossy))).collect();
                    return self
                        .findings
                        .failures
                        .push(format!("{sql}\n    ours and theirs are {pair:?} for {used:?}"));
                }
            };
            self.findings.count(outcome);
        }
    }

    /// Postgres must take every key that a group can be asked for by, and find just the rows that have it.
    async fn check_keys(&mut self, sql: &str, plan: &Plan, model: &Model<'_>) {
        let mut lookups = Vec::new();
        for (id, select) in plan.selects.iter().enumerate() {
            lookups
                .extend(select.paths.iter().map(|path| (select.table, &path.index.by, model.keys(id, path))));
            self.findings.count(match (select.paths.len(), select.paths[0].index.by.0.len(), select.keyed) {
                (_, 0, _) => "selects that scan",
                (1, _, true) => "selects that are keyed",
                (1, _, false) => "selects with one path",
                _ => "selects with several paths",
            });
            if let Some(term) = &select.term {
                self.findings.count(if term.positive { "positive terms" } else { "negative terms" });
                let table = plan.selects[term.parent].table;
                lookups.extend(term.index.iter().map(|index| (table, &index.by, model.values_of(id))));
            }
        }
        for (id, by, keys) in lookups {
            let table = &self.catalog.tables[&id];
            for ((slot, form), text) in keys.iter().flat_map(|key| by.0.iter().zip(key.cells().flatten())) {
                // The end-to-end tests check the statements that read derived keys.
                if !form.is_plain() {
                    self.findings.count("derived keys");
                    continue;
                } else if !self.checked_keys.insert((id, *slot, Key::new([Some(text)]))) {
                    continue;
                }
                let has_key = |row: &Row| row.cell(*slot).is_some_and(|cell| form.canonical(cell) == text);
                let ours =
                    (0..).zip(&self.rows[&id]).filter(|(_, row)| has_key(row)).map(|(id, _)| id).collect();
                let filter = format!(
                    "{} = {}",
                    table.column(*slot).unwrap().name,
                    quote(str::from_utf8(text).unwrap())
                );
                match self.oracle.ids(&table.name.name, &filter).await {
                    Ok(theirs) if theirs == ours => self.findings.count("keys looked up"),
                    Err(error) if error.starts_with("22003") && ours.is_empty() => {
                        self.findings.count("keys out of range")
                    }
                    theirs => self
                        .findings
                        .failures
                        .push(format!("{sql}\n    {filter} gives {theirs:?}, not {ours:?}")),
                }
            }
        }
    }

    /// A random comparison rarely notices a wrong last digit. This asks for Postgres's own value, and
    /// requires it back.
    async fn check_value(&mut self, generator: &mut Generator) {
        let (kind, depth) = (generator.sample(None).kind, generator.random.random_range(1..=2));
        let (expression, id) =
            (generator.expression(kind, depth), generator.random.random_range(0..TABLES[0].1));
        let cells = self.oracle.ask(&format!("SELECT {expression} FROM a WHERE id = {id}")).await;
        if let Some(value) = cells.ok().and_then(|mut cells| cells[0].pop()?) {
            self.check(&format!("({expression}) = {}", quote(&value)), &[]).await;
            self.check(&format!("({expression})::text COLLATE \"C\" = {}", quote(&value)), &[]).await;
        }
    }
}

/// Errors that newer versions no longer raise, and one for a date that we need not convert to compute with.
pub fn is_lenient(error: &str, version: u32) -> bool {
    let older = [
        "cannot cast jsonb null",
        "invalid input syntax for type interval: \"-inf",
        "invalid input syntax for type interval: \"inf",
        "cannot subtract infinite timestamps",
    ];
    error.starts_with("date out of range for timestamp")
        || version < 18 && older.iter().any(|known| error.starts_with(known))
}

#[tokio::test]
async fn accepted_filters_agree_with_postgres_row_for_row() {
    let (oracle, mut findings) = (Oracle::start().await, Findings::default());
    let first = setting("SV_QUERY_SEED", 0) << 32;
    for start in (first..first + setting("SV_QUERY_FILTERS", 6000)).step_by(FILTERS_PER_DATA as usize) {
        let mut round = Round::new(&oracle, start, &mut findings).await;
        for seed in start..start + FILTERS_PER_DATA {
            let mut generator = Generator::new(seed);
            if seed % 3 == 0 {
                round.check_value(&mut generator).await;
            } else {
                round.check(&generator.filter(), &generator.params).await;
            }
        }
    }
    findings.conclude(&[
        "filters that split the rows",
        "rows on which both fail",
        "selects that are keyed",
        "selects with several paths",
        "negative terms",
        "filters that depend on the zone",
        "filters whose paths depend on statistics",
        "keys looked up",
    ]);
}

#[tokio::test]
async fn the_spellings_that_people_use_are_accepted() {
    let (oracle, mut findings) = (Oracle::start().await, Findings::default());
    let mut round = Round::new(&oracle, 0, &mut findings).await;
    for filter in [
        "i4<-1",
        "i4>-1",
        "i4<=-1",
        "i4>=-1",
        "i4<>-1",
        "i4=-1",
        "i4*-1<0",
        "i4%2=1",
        "i4=+1",
        "i4>+1",
        "i4<+1",
        "i4<=+1",
        "j->>'a'='1'",
        "j?'a'",
        "ia@>'{1}'",
        "j->-1='1'",
        "\"a\".\"i4\" = 1 /* one */ AND public.a.B -- true",
        "a.ia[1] = 1",
        "t = $$a$$",
        "U&\"\\0074\" = U&'\\00e9' OR d = DATE E'2024-02-\\x329'",
        "b IS NOT TRUE AND NOT i4 IS NULL",
        "i4 IS DISTINCT FROM 1 AND b",
        "NOT i4 = 1 OR b",
        "NOT i4 IN (1, 2)",
        "i4 BETWEEN 0 AND 1 + 1 AND b",
        "-i2 * 2 < 0",
        "-1::numeric < n",
        "t || 'b' LIKE 'a%' OR b",
        "t = 'a' COLLATE \"C\"",
        "icu COLLATE \"C\" < 'b'",
        "i4 = ANY (ia) AND b",
        "i4 = SOME (ARRAY[1, 2])",
        "tz > TIMESTAMPTZ '2024-01-01' - INTERVAL '1 day' AND b",
        "tz > timestamp with time zone '2024-01-01 00:00Z'",
        "tm < TIME '12:00'",
        "d < '2024-01-01'::date + 1",
        "m = 'ok'::public.mood",
        "m = ANY ('{ok}'::\"mood\"[])",
        "u = UUID '00000000000000000000000000000001'",
        "v::character varying = 'a'",
        "i4::BIGINT = 1",
        "(j ->> 'ab')::int > 1",
        "f4 IN (0.1, 1)",
        "f4 IN (0.1)",
        "i4 IN (SELECT DISTINCT i2 AS other FROM public.x AS z WHERE z.b)",
        "i4 IN (SELECT i4 FROM a WHERE b)",
        "NOT EXISTS (SELECT FROM x WHERE x.m = a.m) AND b",
        "i4 IN (SELECT x.i4 FROM x, y WHERE x.m = y.m AND y.b)",
        "i4 IN (SELECT x.i4 FROM x INNER JOIN y ON (x.m = y.m AND x.b = y.b))",
        "'1' IN (SELECT i4 FROM x)",
        "ch IN (SELECT v FROM x)",
        "ch NOT IN (SELECT v FROM x WHERE v IS NOT NULL)",
        "EXISTS (SELECT 1 FROM x WHERE x.v = a.ch LIMIT 1)",
        "v IN (SELECT ch FROM x)",
        "i4 = (SELECT i4 FROM x WHERE id = 1 LIMIT 1)",
        "NOT i4 = (SELECT i4 FROM x WHERE id = 99)",
        "i2 = 1 OR (SELECT lower(t) FROM x WHERE id = 2) = 'a'",
        "coalesce((SELECT x.b FROM x WHERE x.id = a.i2), false)",
        "(tz, id) < ('2024-01-01', 7)",
        "(i2, i4, id) >= (1, 1, 20)",
        "CASE WHEN i4 <> 0 THEN 10 / i4 > 1 ELSE b END",
        "case m when 'ok' then 1 when 'sad' then 2 else 3 end < 3",
        "CASE (i2) WHEN (1) THEN (b) END",
        "CASE WHEN b THEN CASE WHEN i2 = 1 THEN t END ELSE v END = 'a'",
        "CONCAT(ch, '-', b, i4, m, tz) LIKE 'a   -t%'",
        "SUBSTRING(t FROM 2) = 'b' OR pg_catalog.substr(t, 1, 1) = 'a' OR substring(t, 1, '1') = 'b'",
        "split_part(t, '_', -1) = 'b'",
        "LEFT(t, 1) = RIGHT(t, 1)",
        "trim(BOTH 'a' FROM t) = '' OR trim(t, 'b') = 'a'",
        "position('b' in t) = 2",
        "EXTRACT(YEAR FROM tz) = 2024 AND extract('month' from d) = 2",
        "t = ANY (string_to_array('a,b', ','))",
        "nullif(t, '') IS NULL",
        "EXISTS (SELECT 1 FROM x WHERE x.i2 = a.i2 AND EXISTS (SELECT 1 FROM y WHERE y.b = x.b))",
    ] {
        if let Err(refusal) = schema::plan(&round.catalog, &schema::shape("a", filter, &[])) {
            round.findings.failures.push(format!("{filter}: {refusal}"));
        }
        round.check(filter, &[]).await;
    }
    findings.conclude(&[]);
}
