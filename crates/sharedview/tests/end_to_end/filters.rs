//! Filters that are not one equality: composite keys, ranges, prefixes, elements, jsonb, expressions and guards.
//!
//! `SV_SEEDS=100..200` runs other seeds of the random test.

use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sv_checker::{Query, Transport};
use sv_testbed::EngineOptions;

use crate::scene::{Scene, each_seed, tiny_pages};

const TABLES: &str = r#"
    CREATE TYPE mood AS ENUM ('sad', 'ok', 'glad');
    CREATE TABLE items (id int PRIMARY KEY, tenant int, owner int, n int8, amount numeric, x float4, y float8,
        day date, at timestamptz, "na%me" varchar(30), users int[], tags varchar(9)[], moods mood[], doc jsonb);
    CREATE TABLE members (id int PRIMARY KEY, user_id int, tenant int, is_admin bool);
    CREATE INDEX ON members (user_id)"#;

const INDEXES: [&str; 15] = [
    "(tenant, owner)",
    "(owner)",
    "(n)",
    "(amount)",
    "(x, y)",
    "(day)",
    "(at)",
    r#"("na%me" varchar_pattern_ops)"#,
    r#"(lower("na%me"))"#,
    "USING gin (users)",
    "USING gin (tags)",
    "USING gin (moods)",
    "USING gin (doc)",
    "((doc ->> 'owner'))",
    "((doc #>> '{team,0}'))",
];

fn with_indexes(indexes: impl IntoIterator<Item = &'static str>, rows: &str) -> String {
    let indexes: String =
        indexes.into_iter().map(|index| format!("CREATE INDEX ON items {index};")).collect();
    format!("{TABLES}; {rows}; {indexes} ANALYZE")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_sync_reads_about_the_rows_that_it_returns() -> Result<()> {
    let rows = "INSERT INTO items SELECT i, i % 2, i % 2001, i, i / 100.0, i % 200, i / 200, date '2000-01-01' + i / 10,
            timestamptz '2020-01-01 00:00Z' + i * interval '1 minute', 'Name' || i % 2000, ARRAY[i % 2000, -i],
            ARRAY['t' || i % 2000], '{}', jsonb_build_object('owner', i % 2000, 'team', ARRAY[i % 1999], 'k' || i % 2000, 1)
        FROM generate_series(1, 40000) i";
    let scene = Scene::start(&with_indexes(INDEXES, rows)).await?;
    for filter in [
        "tenant = 1 AND owner = 7",
        "n BETWEEN 1000 AND 1020",
        "n > 39980",
        "amount >= 12.5 AND amount < 12.7",
        "x BETWEEN 10 AND 14 AND y BETWEEN 100 AND 104",
        "day BETWEEN '2001-01-01' AND '2001-01-02'",
        "at >= '2020-01-03 00:00Z' AND at < '2020-01-03 00:20Z'",
        r#""na%me" LIKE 'Name1234%'"#,
        r#"lower("na%me") = 'name77'"#,
        "7 = ANY (users)",
        "tags && '{t5,t6}'",
        r#"doc @> '{"owner": 7}'"#,
        "doc ? 'k7'",
        "doc ->> 'owner' = '8'",
        "doc #>> '{team,0}' = '9'",
        "owner = 9 OR EXISTS (SELECT 1 FROM members WHERE user_id = 9 AND is_admin)",
    ] {
        let resident = || scene.engine.metric("sharedview_store_resident_bytes");
        let before = resident().await?;
        scene.synced(&Query::new("items", filter), Transport::LongPoll).await?;
        // Each returns 20 to 40 rows of about 150 bytes, and the table has 6 MB.
        assert!(resident().await? - before < 100_000.0, "{filter}");
    }
    // A session reports its counts at the latest when it ends.
    let source = scene.postgres.connect().await?;
    let end = "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity \
        WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()";
    source.batch_execute(end).await?;
    let unused = "SELECT ARRAY(SELECT indexrelname::text FROM pg_stat_user_indexes WHERE relname = 'items' AND idx_scan = 0 ORDER BY 1)";
    assert_eq!(
        source.query_one(unused, &[]).await?.get::<_, Vec<String>>(0),
        ["items_moods_idx", "items_pkey"]
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn types_that_are_read_as_text_are_filtered_as_in_postgres() -> Result<()> {
    let schema = "CREATE EXTENSION citext; CREATE EXTENSION ltree;
        CREATE TABLE t (id serial PRIMARY KEY, email citext, other citext, name text, short varchar, ip inet, net cidr, mac macaddr, path ltree);
        CREATE INDEX ON t (email); CREATE INDEX ON t (lower(email)); CREATE INDEX ON t (ip); CREATE INDEX ON t (path)";
    let rows = "INSERT INTO t (email, other, name, short, ip, net, mac, path) VALUES
        ('Ann@X.test', 'ANN@x.test', 'ann@x.test', 'ann@x.test', '10.0.0.1', '10/8', '0800.2b01.0203', 'a.b'),
        ('ann@x.test', 'bob', 'ann@x.test', 'ann@x.test', '10.0.0.1/24', '10.0.0.1', NULL, 'A.b'),
        ('Ünal', 'üNAL', 'Ünal', 'ünal', '2001:DB8:0:0:1::1', '2001:db8::/32', NULL, ''),
        (NULL, NULL, NULL, NULL, '::102:304', NULL, NULL, NULL), ('', NULL, '', '', '::ffff:1.2.3.4/100', NULL, NULL, NULL),
        ('q\"\\', NULL, NULL, NULL, NULL, NULL, NULL, NULL)";
    let mut scene = Scene::start(&format!("{schema}; {rows}")).await?;
    for filter in [
        "email = 'ANN@x.test'",
        "email <> 'üNAL'",
        "email IN ('ANN@x.test', 'nobody') AND other NOT IN ('BOB', 'x')",
        r#"email = ANY ('{ANN@x.test,NULL,"Q\"\\"}')"#,
        "email = other",
        "email = 'ANN@x.test'::citext AND name = 'ann@x.test'::public.citext OR ip = '::102:304/128'::inet",
        "email = name OR email = 'ÜNAL'::text",
        "short = email",
        "email = ANY (ARRAY['Ann@X.test'])",
        "email IS DISTINCT FROM 'ann@X.test'",
        "email::text = 'ann@x.test'",
        "lower(email) = 'ann@x.test' AND starts_with(email, 'A')",
        "email LIKE 'aNN%' AND other NOT LIKE 'B%'",
        "ip = '10.0.0.1/32' OR ip IN ('2001:db8::1:0:0:1', '::1.2.3.4')",
        "ip::text IN ('10.0.0.1/32', '10.0.0.1/24', '::1.2.3.4/128', '::ffff:1.2.3.4/100', 'junk')",
        "net = '10.0.0.1' OR net::text = '2001:db8::/32' OR ip = '::FFFF:102:304/100'",
        "mac = '08-00-2B-01-02-03'",
        "path = 'a.b' OR path::text = 'not a path'",
    ] {
        let client = scene.synced(&Query::new("t", filter), Transport::LongPoll).await?;
        scene.clients.add(client);
    }
    for filter in [
        "email > 'a'",
        "replace(email, 'A', '') = ''",
        "email IN ('a', 'b'::text)",
        "ip = '10/8'",
        "email IN (SELECT other FROM t)",
    ] {
        assert_eq!(
            scene.ask("GET", &Query::new("t", filter), &[("offset", "-1")]).await?.status(),
            400,
            "{filter}"
        );
    }
    scene.commit(&format!("{rows}; UPDATE t SET email = upper(email) WHERE id < 3")).await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_union_follows_each_of_its_branches() -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int, name text); INSERT INTO t SELECT i, nullif(i, 5), i FROM generate_series(1, 5) i;
        CREATE TABLE a (id int PRIMARY KEY, n int, name varchar, code char(3)); CREATE TABLE b (id int PRIMARY KEY, n int8, name text)";
    let mut scene = Scene::start(schema).await?;
    for filter in [
        "n IN (SELECT n FROM a UNION SELECT n FROM b)",
        "n NOT IN (SELECT n FROM a UNION ALL SELECT n FROM b WHERE id > 0 UNION DISTINCT SELECT id FROM b)",
        "(n, name) IN ((SELECT n, name FROM a) UNION (SELECT n, name FROM b WHERE b.id = t.id))",
        "id = ANY (SELECT id FROM a WHERE n IN (SELECT n FROM b UNION SELECT id FROM b) UNION SELECT id FROM b)",
    ] {
        let client = scene.synced(&Query::new("t", filter), Transport::LongPoll).await?;
        scene.clients.add(client);
    }
    for padded in [
        Query::new("t", "name IN (SELECT code FROM a UNION SELECT name FROM a)"),
        Query::new("a", "code IN (SELECT name FROM b UNION SELECT name FROM a)"),
    ] {
        assert_eq!(scene.ask("GET", &padded, &[("offset", "-1")]).await?.status(), 400);
    }
    for sql in [
        "INSERT INTO a VALUES (1, 1, '1'), (2, 2, 'x')",
        "INSERT INTO b VALUES (1, 1, '1'), (3, 3, '3')",
        "DELETE FROM a WHERE id = 1",
        "INSERT INTO b VALUES (9, NULL)",
        "DELETE FROM b",
    ] {
        scene.commit(sql).await?;
    }
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

/// Seven columns make 127 composite keys, and a table may have 64 arrangements.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn filters_on_every_combination_of_columns_are_all_served() -> Result<()> {
    let add = |column| format!("ALTER TABLE t ADD c{column} int; CREATE INDEX ON t (c{column});");
    let columns: String = (0..7).map(add).collect();
    let schema = format!(
        "CREATE TABLE t (id int PRIMARY KEY); {columns} INSERT INTO t VALUES (1, 1, 1, 1, 1, 1, 1, 1)"
    );
    let mut scene = Scene::start_with(&schema, tiny_pages()).await?;
    let mut clients = Vec::new();
    for chosen in (1..128).rev() {
        let terms = (0..7).filter(|column| chosen >> column & 1 == 1).map(|column| format!("c{column} = 1"));
        clients.push(
            scene.synced(&Query::new("t", &Vec::from_iter(terms).join(" AND ")), Transport::LongPoll).await?,
        );
    }
    scene.commit("INSERT INTO t SELECT i, 1, 1, 1, 1, 1, 1, i % 2 FROM generate_series(2, 9) i").await?;
    scene.engine.restart().await?;
    clients.into_iter().for_each(|client| scene.clients.add(client));
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

struct Dice(StdRng);

impl Dice {
    fn below(&mut self, limit: u32) -> u32 {
        self.0.random_range(0..limit)
    }

    fn one_of(&mut self, choices: &str) -> String {
        choices.split('|').collect::<Vec<_>>().choose(&mut self.0).expect("there are choices").to_string()
    }

    /// The values lie on and beside the edges of buckets, and at the ends of their types.
    fn value(&mut self, column: &str) -> String {
        let text = self.one_of(match column {
            "n" => "0|1|7|8|9|-1|-8|63|64|4096|9007199254740993|9223372036854775807|-9223372036854775808",
            "amount" => "0|0.125|0.12499999999999999999999|1.0|1|8|-8|1e30|NaN|Infinity|-Infinity",
            "x" | "y" => "0|-0|0.1|0.125|1|7.9999995|8|-8|1e30|NaN|Infinity|-Infinity",
            "day" => "2000-01-01|1999-12-31|2000-01-02|2000-03-01|0044-03-15 BC|infinity|-infinity",
            "at" => "2000-01-01 00:00Z|1999-12-31 23:59:59.999999Z|2000-01-01 00:00:01Z|2030-01-01 00:00Z|infinity|-infinity",
            r#""na%me""# => r"|a|ab|Ab|abc|ABC|a%c|a_c|a\c|a''c|é|éa",
            "users" => "{}|{1}|{1,2}|{2,2,NULL}|{{1,3},{2,0}}|[0:1]={0,3}",
            "tags" => r#"{}|{a}|{a,b}|{"a b",NULL}|{"NULL",""}|{"a,b","%"}"#,
            "moods" => "{}|{ok}|{sad,glad}|{ok,glad}",
            "doc" => {
                r#"{}|[]|1|"owner"|["owner", 1]|{"owner": 1}|{"owner": 1.0}|{"owner": "1"}|{"owner": null}|{"team": [1, 2]}|{"team": [2], "owner": 2}|{"team": [{"a": true}]}|{"team": []}"#
            }
            _ => "0|1|2|3",
        });
        format!("'{text}'")
    }

    fn cell(&mut self, column: &str) -> String {
        if self.below(12) == 0 { "NULL".to_owned() } else { self.value(column) }
    }

    fn condition(&mut self) -> String {
        let (ordered, name, user) = (self.one_of("n|amount|x|y|day|at"), r#""na%me""#, self.below(4));
        let members = format!("FROM members WHERE user_id = {user}");
        match self.below(16) {
            0 => format!("{} = {user}", self.one_of("tenant|owner")),
            1..=3 => format!("{ordered} BETWEEN {} AND {}", self.value(&ordered), self.value(&ordered)),
            4 => format!("{ordered} {} {}", self.one_of("<|<=|>|>="), self.value(&ordered)),
            5 => format!("{name} LIKE '{}'", self.one_of(r"a%|ab%|a\%%|a\_%|a_c|a\\%|a''%|é%|abc")),
            6 => format!("lower({name}) = lower({})", self.value(name)),
            7 => format!("{} = ANY (users)", self.one_of("1|2|3|1.5|9999999999")),
            8..=9 => {
                let column = self.one_of("users|tags|moods");
                format!("{column} {} {}", self.one_of("&&|@>"), self.value(&column))
            }
            10 => format!("doc @> {}", self.value("doc")),
            11 => format!("doc {}", self.one_of("? 'owner'|?& '{team,owner}'|? '1'")),
            12 => format!(
                "doc {} IN ('{user}', '1')",
                self.one_of("->> 'owner'|#>> '{team,0}'|-> 'team' ->> -1")
            ),
            13 => format!("tenant {}IN (SELECT tenant {members})", self.one_of("|||NOT ")),
            14 => format!("owner IN (SELECT owner FROM items WHERE {})", self.condition()),
            _ => format!("EXISTS (SELECT 1 {members} AND is_admin)"),
        }
    }

    fn filter(&mut self, depth: u32) -> String {
        match self.below(3) {
            joint @ (0 | 1) if depth > 0 => {
                format!(
                    "({} {} {})",
                    self.filter(depth - 1),
                    ["AND", "OR"][joint as usize],
                    self.filter(depth - 1)
                )
            }
            _ => self.condition(),
        }
    }

    fn statement(&mut self) -> String {
        const COLUMNS: &str = r#"tenant|owner|n|amount|x|y|day|at|"na%me"|users|tags|moods|doc"#;
        let (id, column) = (self.below(60), self.one_of(COLUMNS));
        match self.below(10) {
            0..=2 => {
                let cells = Vec::from_iter(COLUMNS.split('|').map(|column| self.cell(column))).join(", ");
                format!("INSERT INTO items VALUES ({id}, {cells}) ON CONFLICT DO NOTHING")
            }
            3 => format!("DELETE FROM items WHERE id = {id}"),
            4..=5 => format!(
                "INSERT INTO members VALUES ({id} % 6, {}, {}, {id} > 30) ON CONFLICT (id) \
                DO UPDATE SET user_id = excluded.user_id, tenant = excluded.tenant, is_admin = excluded.is_admin",
                self.below(4),
                self.below(4)
            ),
            _ => format!("UPDATE items SET {column} = {} WHERE id % 20 = {id} % 20", self.cell(&column)),
        }
    }

    fn statements(&mut self, count: u32) -> String {
        Vec::from_iter((0..count).map(|_| self.statement())).join("; ")
    }
}

async fn run(seed: u64) -> Result<()> {
    let mut dice = Dice(StdRng::seed_from_u64(seed));
    // A condition with no index is still used for routing.
    let indexes = Vec::from_iter(INDEXES.into_iter().filter(|_| dice.below(5) > 0));
    let options = if seed.is_multiple_of(2) { tiny_pages() } else { EngineOptions::default() };
    let mut scene = Scene::start_with(&with_indexes(indexes, &dice.statements(150)), options).await?;
    for _ in 0..80 {
        let query = Query::new("items", &dice.filter(2));
        scene.clients.add(scene.synced(&query, Transport::Sse).await?);
        let late = Duration::from_millis(dice.below(3000).into());
        scene.clients.add_later(scene.synced(&query, Transport::LongPoll).await?, late);
        scene.clients.add_later(scene.nodes.client(&query, Transport::LongPoll), late);
        let count = 1 + dice.below(4);
        scene.commit(&dice.statements(count)).await?;
    }
    assert!(scene.judge().await?.changes > 1000, "too little happened");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_filters_of_every_kind_stay_exact() -> Result<()> {
    each_seed(0..2, 4, run).await
}

/// In one statement they would take time in proportion to the keys times the rows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thousand_tags_are_read_a_few_at_a_time_while_rows_move_between_them() -> Result<()> {
    let schema =
        "CREATE TABLE posts (id int PRIMARY KEY, tags int[]); CREATE INDEX ON posts USING gin (tags);
        INSERT INTO posts SELECT n, ARRAY[n, n * 7 % 2000] FROM generate_series(0, 1999) n; ANALYZE";
    let mut scene = Scene::start(schema).await?;
    scene.synced(&Query::new("posts", "tags && '{-1}'"), Transport::LongPoll).await?;
    let before = scene.engine.metric("sharedview_source_reads_total").await?;
    let groups_before = scene.engine.metric("sharedview_source_groups_read_total").await?;
    let tags = Vec::from_iter((0..1000).map(|tag| tag.to_string())).join(",");
    let query = Query::new("posts", "tags && $1").param(format!("{{{tags}}}"));
    scene.clients.add(scene.nodes.client(&query, Transport::LongPoll));
    for step in 0..20 {
        scene
            .commit(&format!("UPDATE posts SET tags[1] = tags[1] * 3 % 2000 WHERE id % 20 = {step}"))
            .await?;
    }
    scene.follow(&query).await?;
    let reads = scene.engine.metric("sharedview_source_reads_total").await? - before;
    assert_eq!(scene.engine.metric("sharedview_source_groups_read_total").await? - groups_before, 1000.0);
    // A statement has 32 tags at most. The two clients' pages overlap, so each page can end with a short one.
    assert!((32.0..=40.0).contains(&reads), "{reads} reads");
    let tags = Vec::from_iter((1000..2000).map(|tag| tag.to_string())).join(",");
    scene
        .synced(&Query::new("posts", "tags && $1").param(format!("{{{tags}}}")), Transport::LongPoll)
        .await?;
    let of_one_client = scene.engine.metric("sharedview_source_reads_total").await? - before - reads;
    assert_eq!(of_one_client, 32.0);
    scene.judge().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_citext_is_a_key_even_if_its_extension_has_a_private_schema() -> Result<()> {
    let schema = "CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
        CREATE DOMAIN address AS extensions.citext;
        CREATE TABLE t (id int PRIMARY KEY, email extensions.citext, other address);
        CREATE INDEX ON t (lower(email::text)); CREATE INDEX ON t (lower(other::text));
        INSERT INTO t VALUES (1, 'Ann@X.test', 'Ann@X.test'), (2, 'Bob@X.test', 'Bob@X.test')";
    let scene = Scene::start(schema).await?;
    for filter in ["email = 'ANN@x.test'", "email = ANY ('{ann@x.test,nobody}')", "other = 'ann@X.test'"] {
        let response = scene.ask("GET", &Query::new("t", filter), &[("offset", "-1")]).await?;
        assert_eq!(response.status(), 200, "{filter}");
        let rows = response.text().await?;
        assert!(rows.contains("Ann@X.test") && !rows.contains("Bob"), "{filter}: {rows}");
    }
    Ok(())
}
