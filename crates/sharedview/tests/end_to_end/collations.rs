//! Text is ordered as the source orders it, or not at all, whatever libraries each machine has.

use anyhow::{Result, ensure};
use serde_json::Value;
use sv_checker::{Capture, Query};
use sv_testbed::libraries::{self, Environment};
use sv_testbed::{Cluster, ClusterOptions, Engine, EngineOptions, Postgres, PostgresOptions, eventually};

use crate::scene::{PATIENCE, Scene, header};

const WORDS: &str = "
    CREATE COLLATION natural_numbers (provider = icu, locale = 'en-u-kn-true');
    CREATE TABLE words (id text PRIMARY KEY, list int, word text, label text COLLATE natural_numbers);
    CREATE INDEX ON words (list);
    INSERT INTO words SELECT word, 1, word, 'item ' || n * n
      FROM unnest('{apple,Banana,cherry,Date,éclair,fig,Zebra,ångström,_under,10}'::text[]) WITH ORDINALITY w(word, n)";
const SHUFFLE: &str = "UPDATE words SET label = 'item ' || floor(random() * 100),
    word = (SELECT other.id FROM words other ORDER BY md5(random() || words.id) LIMIT 1)";

async fn source(version: u32) -> Result<Postgres> {
    let (initdb_arguments, environment) = (vec!["--locale=en_US.UTF-8".into()], libraries::environment()?);
    let options = PostgresOptions { version, initdb_arguments, environment, ..Default::default() };
    let postgres = Postgres::start_with(options).await?;
    postgres.execute(WORDS).await?;
    Ok(postgres)
}

fn having(environment: Environment) -> EngineOptions {
    EngineOptions { environment, ..Default::default() }
}

/// The handle and offset of a client that has rows.
type Place = (String, String);

struct Answer {
    status: u16,
    place: Option<Place>,
    body: String,
}

impl Answer {
    fn words(&self) -> Result<Vec<String>> {
        ensure!(self.status == 200, "{}: {}", self.status, self.body);
        let body: Value = serde_json::from_str(&self.body)?;
        let messages = body.as_array().or(body["data"].as_array()).into_iter().flatten();
        Ok(messages.filter_map(|message| Some(message["value"]["word"].as_str()?.into())).collect())
    }
}

async fn ask(node: &Engine, parameters: &[(&str, &str)], place: Option<&Place>) -> Result<Answer> {
    let (handle, offset) = place.map_or((None, "-1"), |(handle, offset)| (Some(handle), offset));
    let request =
        reqwest::Client::builder().no_proxy().build()?.get(format!("{}/v1/shape?table=words", node.url()));
    let response =
        request.query(parameters).query(&[("offset", offset)]).query(&[("handle", handle)]).send().await?;
    let place = header(&response, "electric-handle").ok().zip(header(&response, "electric-offset").ok());
    Ok(Answer { status: response.status().as_u16(), place, body: response.text().await? })
}

/// Waits for the answer to have this status and these words in its body.
async fn answers(
    node: &Engine,
    filter: &str,
    place: Option<&Place>,
    (status, words): (u16, &str),
) -> Result<Answer> {
    let expected = || async {
        let answer = ask(node, &[("where", filter)], place).await?;
        ensure!(answer.status == status && answer.body.contains(words), "{}: {}", answer.status, answer.body);
        Ok(answer)
    };
    eventually(&format!("{status} {words} for {filter}"), PATIENCE, expected).await
}

/// Checks a first sync against Postgres, and returns the client's place after it.
async fn sync(node: &Engine, postgres: &Postgres, filter: &str) -> Result<Place> {
    let answer = answers(node, filter, None, (200, "up-to-date")).await?;
    let mut words = answer.words()?;
    words.sort();
    assert_eq!(
        words,
        select(postgres, &format!("WHERE {filter} ORDER BY word COLLATE \"C\"")).await?,
        "{filter}"
    );
    Ok(answer.place.expect("a first sync has a handle"))
}

async fn select(postgres: &Postgres, clauses: &str) -> Result<Vec<String>> {
    let rows = postgres.connect().await?.query(&format!("SELECT word FROM words {clauses}"), &[]).await?;
    Ok(rows.iter().map(|row| row.get(0)).collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn live_filters_and_windows_order_text_as_postgres_does() -> Result<()> {
    for version in [15, 18] {
        let postgres = source(version).await?;
        let capture = Capture::begin(&postgres.url()).await?;
        let options =
            having(libraries::environment()?).flag("--database-url", postgres.admit("engine").await?);
        let engine = Engine::start_with(options).await?;
        let mut scene = Scene::around(vec![engine.url()], engine, postgres, capture)?;
        for filter in [
            "word < 'd'",
            "list = 1 AND word BETWEEN 'B' AND 'f'",
            "(word, id) > ('cherry', 'Date')",
            "label >= 'item 30'",
            "word COLLATE \"sv-x-icu\" > 'f' OR greatest(word, id) = 'fig'",
            "id IN (SELECT word FROM words WHERE list = 1 AND word > id)",
        ] {
            scene.follow(&Query::new("words", filter)).await?;
        }
        // The last has only ties, which the text of the primary key breaks.
        for order in ["word DESC", "label, word COLLATE \"sv-x-icu\"", "list"] {
            scene.follow(&Query::new("words", "word > 'B'").first(3, order)).await?;
        }
        for _ in 0..20 {
            scene.commit(SHUFFLE).await?;
        }
        assert_eq!(scene.judge().await?.refetches, 0);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_with_different_libraries_never_give_one_handle_different_answers() -> Result<()> {
    const ORDERED: &str = "word < 'd'";
    let mut postgres = source(18).await?;
    // In Czech, `ch` comes after `h`.
    let patched = libraries::with_patched_english("cs_CZ")?;
    let engine = having(libraries::environment()?);
    let options =
        ClusterOptions { nats_servers: 1, ingest: 1, store: 1, serve: 1, engine, ..Default::default() };
    let cluster = Cluster::start(&postgres.url(), options).await?;
    let mut others = [
        cluster.spawn_with("serve", having(patched.clone()))?,
        cluster.spawn_with("serve", having(libraries::with_glibc_version("9.99")?))?,
        cluster.spawn_with("serve", having(patched.clone()).flag("--text-order", "unicode"))?,
    ];
    for node in &mut others {
        node.wait_until_healthy().await?;
    }
    let (same, [patched_node, newer, unicode]) = (&cluster.serve[0], &others);
    let ordered = sync(same, &postgres, ORDERED).await?;
    let bystander = sync(patched_node, &postgres, "word <> 'fig' AND word COLLATE \"C\" > 'B'").await?;
    let cannot = (503, "cannot order text");
    for (node, advice) in [(patched_node, "sorts differently"), (newer, "this node has 9.99")] {
        answers(node, ORDERED, None, (400, advice)).await?;
        answers(node, ORDERED, None, (400, "--text-order unicode")).await?;
        answers(node, ORDERED, Some(&ordered), cannot).await?;
    }

    // The engine's own order needs no library, and its handles are its own.
    answers(unicode, ORDERED, Some(&ordered), (409, "must-refetch")).await?;
    for (node, filter) in [(unicode, ORDERED), (newer, "word COLLATE sharedview.unicode < 'd'")] {
        let mut words = answers(node, filter, None, (200, "")).await?.words()?;
        words.sort();
        assert_eq!(words, ["10", "Banana", "_under", "apple", "cherry", "ångström"]);
    }

    postgres.restart().await?;
    postgres.execute("INSERT INTO words VALUES ('first', 1, 'Avocado')").await?;
    answers(same, ORDERED, Some(&ordered), (200, "Avocado")).await?;

    // A new version is a refetch even if it sorts the sample alike, and so is a new order under the same version.
    for (environment, node, word) in
        [(libraries::with_glibc_version("9.99")?, newer, "Beet"), (patched, patched_node, "Carrot")]
    {
        postgres.set_environment(environment);
        postgres.restart().await?;
        postgres.execute(&format!("INSERT INTO words VALUES ('{word}', 1, '{word}')")).await?;
        answers(same, ORDERED, Some(&ordered), cannot).await?;
        answers(node, ORDERED, Some(&ordered), (409, "must-refetch")).await?;
        sync(node, &postgres, ORDERED).await?;
        answers(same, "word <> 'fig' AND word COLLATE \"C\" > 'B'", Some(&bystander), (200, word)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_sorts_by_text_and_breaks_ties_by_a_text_key() -> Result<()> {
    let postgres = source(18).await?;
    let engine = having(libraries::environment()?);
    let options =
        ClusterOptions { nats_servers: 1, ingest: 1, store: 2, serve: 1, engine, ..Default::default() };
    let cluster = Cluster::start(&postgres.url(), options).await?;
    let by_word =
        ["word", "label DESC", "list", "word COLLATE \"sv-x-icu\" DESC"].map(|order| (order, "word > 'B'"));
    for (order, filter) in
        by_word.into_iter().chain([("word DESC", "word < 'e'"), ("list", "id > 'B'"), ("label", "true")])
    {
        let window = [("where", filter), ("order_by", order), ("limit", "3")];
        let mut words = ask(&cluster.serve[0], &window, None).await?.words()?;
        let mut expected = select(&postgres, &format!("WHERE {filter} ORDER BY {order}, id LIMIT 3")).await?;
        words.sort();
        expected.sort();
        assert_eq!(words, expected, "{order}");
    }
    for (filter, advice) in [
        ("word COLLATE nonesuch < 'a'", "has no collation"),
        ("word COLLATE natural_numbers < 'a'", "give it to the column"),
        ("word COLLATE \"C\" < label COLLATE \"und-x-icu\"", "choose one with COLLATE"),
    ] {
        answers(&cluster.serve[0], filter, None, (400, advice)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_text_that_cannot_be_ordered_fails_only_the_shapes_that_admit_its_row() -> Result<()> {
    const PUBLIC: &str = "list IN (1, 2, 3, 4) AND label <> 'private'";
    const ALL: &str = "list IN (1, 2, 3, 4)";
    let postgres = source(18).await?;
    let hide = |ids: &str| {
        format!(
            "INSERT INTO words SELECT n, n % 4 + 1, repeat('1', 5000), 'private' FROM generate_series({ids}) n"
        )
    };
    postgres.execute(&hide("100, 199")).await?;
    let engine = having(libraries::environment()?);
    let options =
        ClusterOptions { nats_servers: 1, ingest: 1, store: 2, serve: 1, engine, ..Default::default() };
    let cluster = Cluster::start(&postgres.url(), options).await?;
    let node = &cluster.serve[0];
    // The second round's rows reach the store's keys through the log.
    for (limit, next_ids) in [("3", "200, 209"), ("4", "210, 219")] {
        // A bound on the order must not skip a row whose place is unknown.
        for (order, bound) in [("word", "true"), ("word DESC", "word < 'e'"), ("list, word", "list >= 1")] {
            let clauses = format!("WHERE label <> 'private' AND {bound} ORDER BY {order}, id LIMIT {limit}");
            let mut expected = select(&postgres, &clauses).await?;
            let mut answers = Vec::new();
            for shape in [PUBLIC, ALL] {
                let window =
                    [("where", &*format!("{shape} AND {bound}")), ("order_by", order), ("limit", limit)];
                answers.push(ask(node, &window, None).await?);
            }
            let mut words = answers[0].words()?;
            words.sort();
            expected.sort();
            assert_eq!(words, expected, "{clauses}");
            let Answer { status, body, .. } = &answers[1];
            assert_eq!(*status, 400, "{clauses}: {body}");
        }
        postgres.execute(&hide(next_ids)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn live_windows_move_past_hidden_texts_that_cannot_be_ordered() -> Result<()> {
    const VISIBLE: &str = "list IN (SELECT id FROM lists) AND label <> 'private'";
    let postgres = source(18).await?;
    let more = "CREATE TABLE lists (id int PRIMARY KEY); INSERT INTO lists VALUES (1);
        INSERT INTO words SELECT n, 2, md5(n::text), 'public' FROM generate_series(100, 199) n;
        INSERT INTO words SELECT n, 2, repeat('1', 5000), 'private' FROM generate_series(200, 399) n";
    postgres.execute(more).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let options = having(libraries::environment()?).flag("--database-url", postgres.admit("engine").await?);
    let engine = Engine::start_with(options).await?;
    let mut scene = Scene::around(vec![engine.url()], engine, postgres, capture)?;
    for (bound, order) in [("true", "word"), ("word < 'e'", "word DESC")] {
        scene.follow(&Query::new("words", &format!("{VISIBLE} AND {bound}")).first(3, order)).await?;
    }
    for change in [
        "INSERT INTO lists VALUES (2)",
        "UPDATE words SET word = repeat('2', 5000), label = 'private' WHERE word < '5'",
        "UPDATE words SET word = 'd' || id, label = 'public' WHERE id LIKE '20_'",
        "DELETE FROM lists WHERE id = 2",
        "INSERT INTO lists VALUES (2)",
        "DELETE FROM words WHERE list = 2 AND label = 'public'",
    ] {
        scene.commit(change).await?;
    }
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

/// Enough clients share each plan for it to keep a memo of each row, and for its screen to look their constants up.
#[tokio::test]
async fn what_many_clients_share_of_a_filter_gives_each_the_answers_of_postgres() -> Result<()> {
    let postgres = source(18).await?;
    let types = [
        ("text COLLATE natural_numbers", ["a9", "a10", "B", "é", "b", "A9"]),
        ("numeric", ["1.0", "1.00", "NaN", "-Infinity", "0.0", "-1.5"]),
        ("float8", ["0", "-0", "NaN", "Infinity", "1.5", "-1e300"]),
        ("char(3)", ["a", "a ", "B", "b", "", "ab"]),
        ("interval", ["1 day", "24:00:00", "1 mon", "30 days", "00:00:00", "-1 days"]),
    ];
    for (number, (ty, _)) in types.iter().enumerate() {
        let items = ty.replace(" C", "[] C") + if ty.contains(" C") { "" } else { "[]" };
        postgres
            .execute(&format!("CREATE TABLE t{number} (id int PRIMARY KEY, one {ty}, items {items})"))
            .await?;
    }
    let capture = Capture::begin(&postgres.url()).await?;
    let options = having(libraries::environment()?).flag("--database-url", postgres.admit("engine").await?);
    let engine = Engine::start_with(options).await?;
    let mut scene = Scene::around(vec![engine.url()], engine, postgres, capture)?;
    let filters = [
        "'#' < ANY (items)",
        "NOT '#' <= ALL (items)",
        "'#' > ALL (items)",
        "nullif(one, NULL) = '#'",
        "'#' < nullif(one, NULL)",
    ];
    for (number, (_, values)) in types.iter().enumerate() {
        for filter in filters.iter().flat_map(|filter| values[..5].iter().map(|it| filter.replace('#', it))) {
            scene.follow(&Query::new(&format!("t{number}"), &filter)).await?;
        }
    }
    for round in 0..7 {
        for (number, (_, values)) in types.iter().enumerate() {
            let value =
                |place: usize| values.get((place + round) % 7).map_or("NULL".into(), |it| format!("'{it}'"));
            let row = |id: usize| {
                let items = [value(id), value(2 * id)].join(",").replace('\'', "\"");
                format!("({id}, {}, '{{{}}}')", value(id), vec![items; 600].join(","))
            };
            let rows = Vec::from_iter((0..3).map(row)).join(",");
            let upsert = "ON CONFLICT (id) DO UPDATE SET one = excluded.one, items = excluded.items";
            scene.commit(&format!("INSERT INTO t{number} VALUES {rows} {upsert}")).await?;
        }
    }
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test]
async fn groups_are_ordered_by_their_collation_where_the_node_has_it() -> Result<()> {
    let postgres = source(18).await?;
    let engine =
        Engine::start_with(having(libraries::environment()?).flag("--database-url", postgres.url())).await?;
    let check_order = async |order: &str| {
        let answer = ask(&engine, &[("group_by", &format!("{order} AS word"))], None).await?;
        let mut groups: Vec<Value> = serde_json::from_str(&answer.body)?;
        groups.sort_by_key(|it| it["headers"]["sort_key"].as_str().map(String::from));
        let words = Vec::from_iter(groups.iter().filter_map(|it| it["value"]["word"].as_str()));
        assert_eq!(words, select(&postgres, &format!("ORDER BY {order}")).await?, "{order}");
        anyhow::Ok(())
    };
    for order in ["word", "word COLLATE \"sv-x-icu\"", "word COLLATE \"C\""] {
        check_order(order).await?;
    }
    let without_keys = "CREATE COLLATION identic (provider = icu, locale = 'en-u-ks-identic');
        ALTER TABLE words ADD other text COLLATE identic DEFAULT 'a'; INSERT INTO words VALUES ('long', 1, repeat('😀', 1000))";
    postgres.execute(without_keys).await?;
    answers(&engine, "id = 'long'", None, (200, "😀")).await?;
    assert_eq!(ask(&engine, &[("group_by", "other AS word")], None).await?.words()?, ["a"]);
    check_order("word").await
}

#[tokio::test]
async fn groups_are_ordered_by_code_point_where_the_node_lacks_their_collation() -> Result<()> {
    let postgres = source(18).await?;
    let options = having(libraries::with_patched_english("cs_CZ")?);
    let engine = Engine::start_with(options.flag("--database-url", postgres.url())).await?;
    answers(&engine, "word < 'd'", None, (400, "cannot be ordered")).await?;
    let mut groups: Vec<Value> =
        serde_json::from_str(&ask(&engine, &[("group_by", "word")], None).await?.body)?;
    groups.sort_by_key(|it| it["headers"]["sort_key"].as_str().map(String::from));
    let words = Vec::from_iter(groups.iter().filter_map(|it| it["value"]["word"].as_str()));
    assert_eq!(words, select(&postgres, "ORDER BY word COLLATE \"C\"").await?);
    assert_ne!(words, select(&postgres, "ORDER BY word").await?);
    Ok(())
}
