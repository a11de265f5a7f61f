//! A running node's named shapes: how they are checked, changed and measured.

use std::fs;

use anyhow::{Context, Result, ensure};
use jsonwebtoken::{EncodingKey, Header, get_current_timestamp};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use sv_testbed::{Cluster, ClusterOptions, Engine, EngineOptions, Postgres, eventually};
use tempfile::NamedTempFile;

use crate::channel::{Channel, Transport};
use crate::client::{Client, PATIENCE};
use crate::mistakes::KEY;
use crate::{TASKS, ids, options};

pub const LOOSE: &str = r#"
subqueries.visible = { sql = "owner >= $1", params = [{ claim = "sub" }] }
shapes.mine = { table = "tasks", where = "visible()" }
shapes.kept = { table = "tasks" }
shapes.retired = { table = "tasks" }
"#;

pub fn tight() -> String {
    LOOSE.replace(">=", "=").replace("retired", "added")
}

pub fn revised(revision: u32, shapes: &str) -> String {
    format!("revision = {revision}{shapes}")
}

pub fn file_of(shapes: &str) -> Result<(NamedTempFile, EngineOptions)> {
    let file = NamedTempFile::new()?;
    fs::write(&file, shapes)?;
    let flags = options(&["--secret", "sixteen-bytes-long", "--jwt-secret", KEY])
        .flag("--shapes", file.path().display());
    Ok((file, flags.flag("--peer-secret", "the-secret-of-the-peers")))
}

fn token_of(sub: &str) -> String {
    let claims = json!({ "sub": sub, "exp": get_current_timestamp() + 3600 });
    jsonwebtoken::encode(&Header::default(), &claims, &EncodingKey::from_secret(KEY.as_bytes()).unwrap())
        .unwrap()
}

pub fn user(engine: &Engine) -> Client {
    Client::new(engine.port()).with("authorization", format!("Bearer {}", token_of("1")))
}

pub async fn rows(engine: &Engine, shape: &str) -> Result<Vec<u32>> {
    let page = user(engine).get(&format!("/v1/shapes/{shape}?offset=-1")).await;
    ensure!(page.status == 200, "{}", page.status);
    Ok(ids(&page.messages()))
}

/// Saves the file and signals the node.
pub fn change(engine: &Engine, file: &NamedTempFile, shapes: &str) -> Result<()> {
    fs::write(file, shapes)?;
    Ok(kill_process(Pid::from_raw(engine.pid().unwrap() as i32).unwrap(), Signal::HUP)?)
}

pub async fn logs(engine: &Engine, text: &str) -> Result<()> {
    eventually(text, PATIENCE, async || {
        ensure!(engine.log().contains(text));
        Ok(())
    })
    .await
}

pub async fn warns(engine: &Engine, text: &str) -> Result<()> {
    eventually(text, PATIENCE, async || {
        let (status, body) = engine.get("/v1/health").await?;
        ensure!(status == 200 && body.contains(text), "{body}");
        Ok(())
    })
    .await
}

/// Requires a 503 for each of the shapes, and for no other, and a warning that lists them.
pub async fn refuses(engine: &Engine, shapes: &str) -> Result<()> {
    assert!(!eventually("rows", PATIENCE, || rows(engine, "kept")).await?.is_empty());
    for shape in shapes.split(", ") {
        assert_eq!(rows(engine, shape).await.unwrap_err().to_string(), "503", "{shape}");
    }
    warns(engine, &format!("the shapes {shapes} are refused")).await
}

#[tokio::test]
async fn a_change_reaches_every_node_that_has_the_file_and_ends_only_the_streams_that_it_concerns()
-> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (file, engine) = file_of(LOOSE)?;
    let size = ClusterOptions {
        nats_servers: 1,
        ingest: 1,
        store: 1,
        serve: 1,
        edge: 1,
        engine,
        ..Default::default()
    };
    let cluster = Cluster::start(&postgres.url(), size).await?;
    let (_other_file, other) = file_of(&format!("pool = 'staff'{LOOSE}"))?;
    let mut unrelated = cluster.spawn_with("edge", other)?;
    let (nodes, mut streams) = ([&cluster.serve[0], &cluster.edge[0]], Vec::new());
    for node in nodes {
        let (client, urls) = (user(node), ["/v1/shapes/mine?", "/v1/shapes/kept?", "/v1/shapes/retired?"]);
        let first = client.get("/v1/shapes/mine?offset=-1").await;
        assert_eq!(ids(&first.messages()), [1, 2]);
        let channel =
            Channel::of(&Client::new(node.port()), Transport::WebSocket, Some(&token_of("1")), &urls).await;
        streams.push((client.events(urls[0], &first).await, channel, first));
    }

    change(nodes[1], &file, &revised(1, &tight()).replace("owner", "onwer"))?;
    warns(nodes[1], r#"line 3: mine: column \"onwer\" does not exist"#).await?;
    assert_eq!(rows(nodes[1], "retired").await?, [1, 2]);

    change(nodes[1], &file, &revised(1, &tight()))?;
    logs(nodes[1], "a new file of shapes is in force").await?;
    postgres.execute("INSERT INTO tasks VALUES (3, 2, 'theirs')").await?;
    for (node, (mut events, mut channel, first)) in nodes.into_iter().zip(streams) {
        assert_eq!(events.rest().await, [0; 0]);
        for id in [0, 2] {
            assert_eq!(channel.end_of(id).await["status"], 503);
        }
        assert_eq!(user(node).get(&format!("/v1/shapes/mine?{}", first.place())).await.status, 409);
        assert_eq!(channel.changes().await.rows(), [(1, vec![3])]);
        assert_eq!((rows(node, "mine").await?, rows(node, "added").await?), (vec![1], vec![1, 2, 3]));
        assert_eq!(rows(node, "retired").await.unwrap_err().to_string(), "404");
    }
    unrelated.wait_until_healthy().await?;
    assert_eq!(rows(&unrelated, "mine").await?, [1, 2, 3]);

    let (old_file, old) = file_of(LOOSE)?;
    let mut stale = cluster.spawn_with("edge", old)?;
    stale.wait_until_healthy().await?;
    refuses(&stale, "added, mine, retired").await?;
    warns(&stale, "is not in force").await?;
    fs::write(&old_file, revised(1, &tight()))?;
    assert_eq!(eventually("rows", PATIENCE, || rows(&stale, "mine")).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn tightening_a_shape_ends_the_streams_that_include_it() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let parent = "shapes.parent = { table = 'tasks', columns = 'id', relations.details = { shape = 'mine', on.id = 'id' } }";
    let (file, flags) = file_of(&format!("{LOOSE}{parent}"))?;
    let engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    let (client, url) = (user(&engine), "/v1/shapes/parent?include=%7B%22details%22:%7B%7D%7D");
    let first = client.get(&format!("{url}&offset=-1")).await;
    assert!(first.text().contains("theirs"), "{first:?}");
    let mut events = client.events(url, &first).await;
    change(&engine, &file, &(tight() + parent))?;
    events.rest().await;
    assert_eq!(client.get(&format!("{url}&{}", first.place())).await.status, 409);
    let again = client.get(&format!("{url}&offset=-1")).await;
    assert!(again.status == 200 && !again.text().contains("theirs"), "{again:?}");
    Ok(())
}

#[tokio::test]
async fn a_typo_in_a_new_file_stops_a_start_and_nothing_else_does() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (file, flags) = file_of(&LOOSE.replacen("tasks", "tsaks", 1))?;
    let without_postgres = Engine::spawn(
        flags
            .clone()
            .flag("--database-url", format!("postgres://nobody@127.0.0.1:{}/db", sv_testbed::free_port()?)),
    )?;
    logs(&without_postgres, "listening").await?;
    let mut engine = Engine::spawn(flags.flag("--database-url", postgres.url()))?;
    assert!(engine.wait_until_healthy().await.is_err());
    logs(&engine, r#"line 3: mine: the table public.tsaks does not exist: did you mean "tasks"?"#).await?;

    fs::write(&file, format!("{LOOSE}shapes.later = {{ table = 'labels' }}"))?;
    engine.restart().await?;
    warns(&engine, "line 6: later: the table public.labels does not exist").await?;
    change(&engine, &file, &tight())?;
    logs(&engine, "a new file of shapes is in force").await?;
    assert_eq!(rows(&engine, "mine").await?, [1]);
    // A restart with another file is a change too, even back to one that has been replaced.
    for (shapes, expected) in [(LOOSE.into(), vec![1, 2]), (tight(), vec![1]), (LOOSE.into(), vec![1, 2])] {
        engine.stop().await?;
        fs::write(&file, shapes)?;
        engine.restart().await?;
        assert_eq!(eventually("rows", PATIENCE, || rows(&engine, "mine")).await?, expected);
    }

    postgres.execute("ALTER TABLE tasks DROP owner").await?;
    for wipes in [false, true] {
        if wipes {
            engine.wipe()?;
        }
        engine.restart().await?;
        warns(&engine, "line 3: mine: column").await?;
        assert_eq!(rows(&engine, "kept").await?, [1, 2]);
    }
    Ok(())
}

/// Only the engine's schema tells such a node that its file may be old, and that schema's name is not the bare `--name`.
#[tokio::test]
async fn a_node_with_a_name_and_an_empty_directory_starts_although_a_migration_broke_a_shape() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (_file, flags) = file_of(LOOSE)?;
    let mut engine =
        Engine::start_with(flags.flag("--database-url", postgres.url()).flag("--name", "app")).await?;
    postgres.execute("ALTER TABLE tasks DROP owner").await?;
    engine.wipe()?;
    engine.restart().await?;
    warns(&engine, "line 3: mine: column").await?;
    assert_eq!(rows(&engine, "kept").await?, [1, 2]);
    Ok(())
}

#[tokio::test]
async fn neither_a_late_deploy_nor_a_standby_undoes_a_tightening() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (file, flags) = file_of(LOOSE)?;
    let mut engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    let record = engine.data_dir().join("shapes-in-force.json");
    let record_with = async |text: &str| {
        let read =
            async || Some(fs::read_to_string(&record)?).filter(|it| it.contains(text)).context("not yet");
        eventually("the record", PATIENCE, read).await
    };
    let first_record = record_with("retired").await?;
    let mut standby = engine.twin()?;
    logs(&standby, "standing by").await?;
    let second = format!("# The second{LOOSE}");
    for (shapes, mark) in [(&second, "The second"), (&tight(), "added")] {
        change(&engine, &file, shapes)?;
        record_with(mark).await?;
    }
    standby.pause();
    engine.stop().await?;
    let drop_slots = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    eventually("a new epoch", PATIENCE, || postgres.execute(drop_slots)).await?;
    standby.resume();
    standby.wait_until_healthy().await?;
    assert_eq!(eventually("rows", PATIENCE, || rows(&standby, "mine")).await?, [1]);

    // This node was down during both changes, and comes back with the first of them.
    change(&standby, &file, &format!("# The fourth{}", tight()))?;
    record_with("The fourth").await?;
    standby.stop().await?;
    fs::write(&record, first_record)?;
    fs::write(&file, second)?;
    standby.restart().await?;
    refuses(&standby, "added, mine, retired").await?;
    warns(&standby, "is not in force").await
}

#[tokio::test]
async fn a_lower_revision_never_replaces_a_higher() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (loose, tight) = (|n| format!("revision = {n}{LOOSE}"), |n| format!("revision = {n}{}", tight()));
    let (file, flags) = file_of(&tight(1))?;
    let mut engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    let record = engine.data_dir().join("shapes-in-force.json");
    let record_of = async |revision: u32| {
        let text = format!("revision = {revision}");
        let read =
            async || Some(fs::read_to_string(&record)?).filter(|it| it.contains(&text)).context("not yet");
        eventually("the record", PATIENCE, read).await
    };
    let first_record = record_of(1).await?;
    for (shapes, revision) in [(loose(2), 2), (tight(5), 5)] {
        change(&engine, &file, &shapes)?;
        record_of(revision).await?;
    }
    change(&engine, &file, &loose(2))?;
    warns(&engine, "a higher `revision`").await?;

    // One that was rolled back, one with no revision, one that was never in force, and such a one on a node that was away.
    for (late, was_away) in [(loose(2), false), (LOOSE.into(), false), (loose(3), false), (loose(4), true)] {
        engine.stop().await?;
        fs::write(&file, &late)?;
        if was_away {
            fs::write(&record, &first_record)?;
        }
        engine.restart().await?;
        refuses(&engine, "added, mine, retired").await?;
        warns(&engine, "a higher `revision`").await?;
        fs::write(&file, tight(5))?;
        assert_eq!(eventually("rows", PATIENCE, || rows(&engine, "mine")).await?, [1], "{late}");
    }
    engine.stop().await?;
    fs::write(&file, loose(6))?;
    engine.restart().await?;
    assert_eq!(eventually("rows", PATIENCE, || rows(&engine, "mine")).await?, [1, 2]);
    Ok(())
}

#[tokio::test]
async fn a_file_may_have_any_character_and_a_parameter_called_select() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres
        .execute("CREATE DATABASE latin TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C' LOCALE_PROVIDER libc")
        .await?;
    let url = postgres.url_of("latin");
    sv_testbed::connect(&url).await?.batch_execute(TASKS).await?;
    let (file, flags) = file_of(LOOSE)?;
    let engine = Engine::start_with(flags.flag("--database-url", url)).await?;
    let shapes =
        "shapes.one = { table = 'tasks', where = 'id = $1', params = [{ request = 'select' }] } # 一 🙂";
    change(&engine, &file, shapes)?;
    logs(&engine, "a new file of shapes is in force").await?;
    assert_eq!(ids(&user(&engine).get("/v1/shapes/one?offset=-1&select=2").await.messages()), [2]);
    Ok(())
}

#[tokio::test]
async fn one_users_lists_leave_room_for_others_on_a_small_node() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (_file, flags) = file_of(LOOSE)?;
    let engine =
        Engine::start_with(flags.flag("--database-url", postgres.url()).flag("--view-bytes", "32MiB"))
            .await?;
    let ask = async |sub, filter: &str, from: u32, separator| {
        let list = Vec::from_iter((from..from + 5000).map(|it| it.to_string())).join(separator);
        let client = Client::new(engine.port()).with("authorization", format!("Bearer {}", token_of(sub)));
        client.get(&format!("/v1/shapes/mine?offset=-1&where={filter}&params[1]=%7B{list}%7D")).await
    };
    for (sub, filter, served) in [("1", "id=ANY($1)", 6), ("2", "id=ANY($1)+OR+owner=ANY($1)", 3)] {
        for from in 0..served {
            assert_eq!(ask(sub, filter, from, ",").await.status, 200);
        }
        let refused = ask(sub, filter, served, ",").await;
        assert!(refused.status == 429 && refused.text().contains("filter_bytes_per_user"), "{refused:?}");
        assert_eq!(ask(sub, filter, 0, ",").await.status, 200);
    }
    assert!(
        ask("3", "title=ANY(string_to_array($1,'x'))", 0, "x")
            .await
            .text()
            .contains("far more than its text")
    );
    let items = String::from_iter((0..2000).map(|it| format!("{it}x")));
    let count = format!(
        "/v1/shapes/mine?offset=-1&select=count(*)+FILTER+(WHERE+title=ANY(string_to_array('{items}','x')))"
    );
    let fourth = Client::new(engine.port()).with("authorization", format!("Bearer {}", token_of("4")));
    assert!(fourth.get(&count).await.text().contains("far more than its text"));
    assert_eq!(ask("3", "id=ANY($1)", 0, ",").await.status, 200);
    Ok(())
}

#[tokio::test]
async fn metrics_and_logs_name_the_shape_and_show_no_secret() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (_file, flags) = file_of(&tight())?;
    let engine =
        Engine::start_with(flags.flag("--database-url", postgres.url()).flag("--log", "debug")).await?;
    let client = user(&engine);
    let first = client.get("/v1/shapes/mine?offset=-1").await;
    let mut events = client.events("/v1/shapes/mine?", &first).await;
    for metric in ["clients", "changes_total", "work_microseconds_total", "lag_seconds"] {
        let is_counted = async || {
            postgres.execute("UPDATE tasks SET title = random()").await?;
            ensure!(engine.metric(&format!("sharedview_shape_{metric}{{shape=\"mine\"}}")).await? > 0.0);
            Ok(())
        };
        eventually(metric, PATIENCE, is_counted).await?;
    }
    events.changes().await;
    drop(events);
    let has_no_clients = async || {
        ensure!(engine.metric("sharedview_shape_clients").await? == 0.0);
        Ok(())
    };
    eventually("no clients", PATIENCE, has_no_clients).await?;

    for (path, line) in [
        (
            "/v1/shapes/mine?offset=-1&where=id=$1&params[1]=private".into(),
            "shape=mine answer=400: where: … is not a valid int4",
        ),
        (
            "/v1/shapes/mine?offset=-1&select=count(*)+FILTER+(WHERE+id='private')".into(),
            "answer=400: select: … is not a valid int4",
        ),
        ("/v1/shapes/mine?offset=-1&include=%7B%22a%22:%22private%22%7D".into(), "answer=400: include"),
        ("/v1/shape?table=tasks?secret=private".into(), "shape=tasks answer=401"),
        (format!("/v1/shapes/kept?{}", first.place()), "shape=kept answer=409"),
    ] {
        client.get(&path).await;
        logs(&engine, line).await?;
    }
    let locker = postgres.connect().await?;
    locker.batch_execute("BEGIN; LOCK tasks").await?;
    let release = async {
        let is_waiting = async || {
            ensure!(engine.metric("sharedview_shape_clients{shape=\"kept\"}").await? > 0.0);
            Ok(())
        };
        eventually("the request", PATIENCE, is_waiting).await?;
        anyhow::Ok(locker.batch_execute("SELECT pg_sleep(1.5); COMMIT").await?)
    };
    tokio::join!(client.get("/v1/shapes/kept?offset=-1"), release).1?;
    logs(&engine, "a request was slow shape=kept").await?;
    assert!(!engine.log().contains("private"));
    Ok(())
}

#[tokio::test]
async fn a_token_is_told_the_claims_that_the_shapes_in_force_use() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (file, flags) = file_of(LOOSE)?;
    let engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    let claims = async || user(&engine).get("/v1/shapes").await.text().to_owned();
    assert_eq!(claims().await, r#"{"claims":["/sub"]}"#);
    assert_eq!(Client::new(engine.port()).get("/v1/shapes").await.status, 401);

    let added = r#"
        subqueries.titled = { sql = "title = $1", params = [{ claim = "/app/org" }] }
        shapes.nested = { table = "tasks", where = "titled()", require = { "https://a/b~" = "staff" } }
        shapes.chosen = { table = "tasks", where = "id = $1", params = [{ request = "task" }] }"#;
    change(&engine, &file, &format!("{LOOSE}{added}"))?;
    logs(&engine, "a new file of shapes is in force").await?;
    assert_eq!(claims().await, r#"{"claims":["/app/org","/https:~1~1a~1b~0","/sub"]}"#);
    Ok(())
}
