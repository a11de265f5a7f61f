//! `sharedview top`, of a single process and of a cluster whose names are on an edge and whose costs are behind it.

use anyhow::ensure;
use jsonwebtoken::{EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};
use sv_testbed::{Cluster, Engine, Postgres, eventually};

use crate::channel::{Channel, Transport};
use crate::client::{Client, PATIENCE};
use crate::options;
use crate::program::run;

const SECRET: &str = "the-secret-of-the-engine";
const KEY: &str = "the-key-that-signs-tokens-0123456789";
const SCHEMA: &str = "
    CREATE TABLE messages (id int PRIMARY KEY, owner text, body text);
    CREATE TABLE notes (id int PRIMARY KEY, owner text);
    CREATE INDEX ON messages (owner); CREATE INDEX ON notes (owner);
    INSERT INTO messages SELECT n, 'searcher', repeat(md5(n::text), 8) FROM generate_series(1, 20000) n;
    INSERT INTO messages VALUES (0, 'reader', 'hello');
    INSERT INTO notes SELECT n, 'user ' || n FROM generate_series(1, 20000) n; ANALYZE";
const SHAPES: &str = r#"
    [shapes.inbox]
    table = "messages"
    where = "owner = $1"
    params = [{ claim = "sub" }]

    [shapes.notes]
    table = "notes"
    where = "owner = $1"
    params = [{ claim = "sub" }]
"#;
const INBOX: &str = "/v1/shapes/inbox?log=full";
const SEARCH: &str = "inbox where body ilike ? or body ilike $1";

fn token(user: &str) -> String {
    let claims = json!({ "sub": user, "exp": get_current_timestamp() + 3600 });
    jsonwebtoken::encode(&Header::default(), &claims, &EncodingKey::from_secret(KEY.as_bytes()).unwrap())
        .unwrap()
}

struct Desk {
    engine: Engine,
    postgres: Postgres,
    _shapes: tempfile::NamedTempFile,
}

impl Desk {
    async fn start(has_edge: bool) -> Desk {
        let (postgres, shapes) = (Postgres::start().await.unwrap(), tempfile::NamedTempFile::new().unwrap());
        postgres.execute(SCHEMA).await.unwrap();
        std::fs::write(&shapes, SHAPES).unwrap();
        let flags =
            options(&["--secret", SECRET, "--jwt-secret", KEY]).flag("--shapes", shapes.path().display());
        let engine = match has_edge {
            true => Cluster::start_edge(&postgres.url(), flags).await,
            false => Engine::start_with(flags.flag("--database-url", postgres.url())).await,
        };
        Desk { engine: engine.unwrap(), postgres, _shapes: shapes }
    }

    fn user(&self, name: &str) -> Client {
        Client::new(self.engine.port()).with("authorization", format!("Bearer {}", token(name)))
    }

    async fn top(&self, flags: &[&str]) -> anyhow::Result<String> {
        let (url, nats) = (self.engine.url(), self.engine.behind.as_ref().map(|it| it.nats.url()));
        let target =
            nats.as_ref().map_or(vec!["--url", &url, "--secret", SECRET], |nats| vec!["--nats", nats]);
        let all = Vec::from_iter(["top"].iter().chain(&target).chain(flags).map(|it| it.to_string()));
        let running =
            tokio::task::spawn_blocking(move || run(&Vec::from_iter(all.iter().map(String::as_str))));
        let (succeeded, said) = running.await?;
        assert!(!said.contains("needle") && !said.contains("thimble") && !said.contains("hello"), "{said}");
        ensure!(succeeded, said);
        Ok(said)
    }

    async fn await_state(&self, user: &str, state: &str, query: Value) {
        let is_said = async || {
            let waits: Vec<Value> = serde_json::from_str(&self.top(&["--user", user, "--json"]).await?)?;
            ensure!(waits.iter().any(|it| it["state"] == state && it["query"] == query), "{waits:?}");
            Ok(())
        };
        eventually(state, PATIENCE, is_said).await.unwrap();
    }
}

async fn a_search_and_its_user_come_first(has_edge: bool) {
    let desk = Desk::start(has_edge).await;
    let (searcher, reader) = (desk.user("searcher"), desk.user("reader"));
    let round = async |number: usize| {
        let filter =
            format!("body+ILIKE+'%25needle{}%25'+OR+body+ILIKE+$1&params[1]=%25thimble%25", number % 3);
        for (client, more) in [(&searcher, format!("&where={filter}")), (&reader, String::new())] {
            let page = client.get(&format!("{INBOX}&offset=-1{more}")).await;
            assert_eq!(page.status, 200, "{page:?}");
        }
    };
    // The first reads wait for Postgres, however cheap their queries are.
    round(0).await;
    let load = async {
        for number in 1.. {
            round(number).await;
        }
    };
    let has_both = async || {
        let lists: Value = serde_json::from_str(&desk.top(&["--for", "2s", "--json"]).await?)?;
        let names =
            |list: &str| Vec::from_iter(lists[list].as_array().unwrap().iter().map(|it| it["name"].clone()));
        ensure!(names("users").len() == 2 && names("queries").contains(&json!("inbox")), "{lists}");
        Ok((names("queries"), names("users"), desk.top(&["--for", "1s"]).await?))
    };
    let (queries, users, text) = tokio::select! {
        () = load => unreachable!(),
        lists = eventually("both users' work", PATIENCE, has_both) => lists.unwrap(),
    };
    println!("{text}");
    assert_eq!(queries, [SEARCH, "inbox"], "searches that differ in a constant are one query");
    assert_eq!(users, ["searcher", "reader"]);
    assert!(text.contains("on 1 serve node:") && text.contains("QUERY") && text.contains("USER"), "{text}");
}

async fn it_says_what_a_user_waits_for(has_edge: bool) {
    let desk = Desk::start(has_edge).await;
    let client = Client::new(desk.engine.port());
    let _unread = Channel::of(&client, Transport::WebSocket, Some(&token("reader")), &[INBOX]).await;
    desk.await_state("reader", "current", json!("inbox")).await;
    let said = eventually("an answer", PATIENCE, async || desk.top(&["--user", "another"]).await).await;
    assert!(said.unwrap().starts_with("No serve node"));

    let (notes, locker) = ("/v1/shapes/notes?offset=-1", desk.postgres.connect().await.unwrap());
    assert_eq!(desk.user("user 1").get(notes).await.status, 200);
    locker.batch_execute("BEGIN; LOCK notes").await.unwrap();
    let ask = async { while desk.user("user 2").get(notes).await.status != 200 {} };
    tokio::select! {
        () = ask => panic!("a locked table was read"),
        () = desk.await_state("user 2", "waiting for the store or Postgres", json!("notes")) => {}
    }
    locker.batch_execute("ROLLBACK").await.unwrap();

    let flood =
        "INSERT INTO messages SELECT -n, 'reader', repeat(md5(n::text), 300) FROM generate_series(1, 2000) n";
    desk.postgres.execute(flood).await.unwrap();
    desk.await_state("reader", "blocked by its socket", Value::Null).await;
}

#[tokio::test]
async fn the_costs_of_a_process() {
    a_search_and_its_user_come_first(false).await;
}

#[tokio::test]
async fn the_costs_of_a_cluster() {
    a_search_and_its_user_come_first(true).await;
}

#[tokio::test]
async fn the_waits_in_a_process() {
    it_says_what_a_user_waits_for(false).await;
}

#[tokio::test]
async fn the_waits_in_a_cluster() {
    it_says_what_a_user_waits_for(true).await;
}

#[tokio::test]
async fn it_needs_the_secret() {
    let desk = Desk::start(false).await;
    let (succeeded, said) = run(&["top", "--url", &desk.engine.url()]);
    assert!(!succeeded && said.contains("--secret"), "{said}");
    assert_eq!(desk.user("reader").get("/top.json").await.status, 401);
    assert!(desk.top(&["--for", "1h"]).await.unwrap_err().to_string().contains("at most"));
}
