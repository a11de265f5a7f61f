//! Somebody with a good token for user 1, or with none, wants user 2's rows, or to keep them from user 2.

mod algorithms;
mod anonymous;
mod channels;
mod database;
mod hidden_rows;
mod hoarding;
mod lapses;
mod large_frames;
#[cfg(target_os = "linux")]
mod memory;
mod narrowing;
mod newcomers;
mod opening;
mod related_filters;
mod secrets;
mod skew;
mod slips;
mod slow_readers;
mod smuggling;
mod time_filters;
mod tokens;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::client::{Client, PATIENCE};
use crate::program::run;
use crate::{TASKS, World, ids};

const SECRET: &str = "the-secret-of-the-engine";
const KEY: &str = "the-key-that-signs-tokens-0123456789";
const MINE: &str = "/v1/shapes/mine?log=full";
const SHAPES: &str = r#"
    limits = { requests_per_user = 3, shapes_per_user = 8 }

    [shapes.mine]
    table = "tasks"
    where = "owner = $1"
    params = [{ claim = "sub" }]

    [shapes.titled]
    table = "tasks"
    where = "owner = $1 AND title = $2"
    columns = "id,title"
    params = [{ claim = "sub" }, { request = "title" }]

    [shapes.listed]
    table = "tasks"
    where = "title = ANY($1)"
    params = [{ claim = "/app/titles" }]

    [shapes.sessions]
    table = "sessions"
    where = "lower(owner) = $1"
    params = [{ claim = "sub" }]

    [shapes.all]
    table = "tasks"
    require = { roles = "admin" }
    max_requests = 1
"#;

async fn world(flags: &[&str]) -> World {
    world_with(SHAPES, "CREATE TABLE salaries (id int PRIMARY KEY)", flags).await.0
}

/// The file of shapes must be kept if the engine is to restart.
async fn world_with(shapes: &str, more_sql: &str, flags: &[&str]) -> (World, tempfile::NamedTempFile) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, shapes).unwrap();
    let shapes = ["--secret", SECRET, "--shapes", file.path().to_str().unwrap()];
    (World::new(&format!("{TASKS}; {more_sql}"), &[&shapes, flags].concat()).await, file)
}

/// Those of user 1 for the next hour, with some changed. A null takes one away.
fn claims(changes: Value) -> Value {
    let mut claims =
        json!({ "sub": "1", "exp": get_current_timestamp() + 3600 }).as_object().unwrap().clone();
    claims.extend(changes.as_object().unwrap().clone());
    claims.retain(|_, value| !value.is_null());
    claims.into()
}

fn signed(key: &[u8], changes: Value) -> String {
    jsonwebtoken::encode(&Header::default(), &claims(changes), &EncodingKey::from_secret(key).unwrap())
        .unwrap()
}

fn bearer(world: &World, token: &str) -> Client {
    world.client.with("authorization", format!("Bearer {token}"))
}

fn user(world: &World, changes: Value) -> Client {
    bearer(world, &signed(KEY.as_bytes(), changes))
}

async fn status(client: &Client) -> u16 {
    client.get(&format!("{MINE}&offset=-1")).await.status
}

/// A connection on which these bytes have been sent, as far as the node took them.
async fn send(port: u16, bytes: &[u8]) -> TcpStream {
    // Several of these tests run at once, each with hundreds of sockets.
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let mut socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
    _ = timeout(Duration::from_secs(2), socket.write_all(bytes)).await;
    socket
}

fn http1_get(path: &str, token: &str) -> Vec<u8> {
    format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\r\n").into()
}

/// Reads as far as the status of an HTTP/1.1 response.
async fn read_status(socket: &mut TcpStream) -> u16 {
    let mut start = [0; 12];
    timeout(PATIENCE, socket.read_exact(&mut start)).await.unwrap().unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

#[test]
fn a_mistake_in_the_file_stops_the_node_instead_of_opening_the_table() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (right, wrong) in
        [("where =", "were ="), ("owner = $1", "owner = = $1"), ("$2", "$3"), ("require", "requires")]
    {
        std::fs::write(&file, SHAPES.replace(right, wrong)).unwrap();
        let shapes = file.path().to_str().unwrap();
        let (succeeded, said) = run(&["serve", "--secret", SECRET, "--jwt-secret", KEY, "--shapes", shapes]);
        assert!(!succeeded && said.contains("cannot read the shapes"), "{wrong}: {said}");
    }
}

#[tokio::test]
async fn forged_tokens_are_refused() {
    let world = world(&["--jwt-secret", KEY, "--jwt-issuer", "us", "--jwt-audience", "sync"]).await;
    let good = |name: &str, value: Value| {
        let mut changes = json!({ "iss": "us", "aud": "sync" });
        changes[name] = value;
        signed(KEY.as_bytes(), changes)
    };
    let token = good("sub", json!(1));
    assert_eq!(status(&bearer(&world, &token)).await, 200);
    let [header, _, signature] = token.split('.').collect::<Vec<_>>()[..] else { panic!() };
    let theirs = json!({ "sub": "2", "iss": "us", "aud": "sync" });
    let payload = BASE64_URL_SAFE_NO_PAD.encode(claims(theirs.clone()).to_string());
    let now = get_current_timestamp();
    for forged in [
        String::new(),
        SECRET.to_owned(),
        format!("{header}.{payload}.{signature}"),
        format!("{header}.{payload}."),
        format!("{}.{payload}.", BASE64_URL_SAFE_NO_PAD.encode(r#"{"alg":"none"}"#)),
        signed(SECRET.repeat(2).as_bytes(), theirs),
        good("exp", json!(now - 1)),
        good("exp", json!("never")),
        good("exp", Value::Null),
        good("nbf", json!(now + 3000)),
        good("nbf", json!("now")),
        good("iss", json!("them")),
        good("iss", json!(["them"])),
        good("aud", json!([])),
        good("aud", json!({ "sync": true })),
        good("iss", Value::Null),
        good("aud", json!("billing")),
        good("aud", Value::Null),
        good("sub", Value::Null),
    ] {
        assert_eq!(status(&bearer(&world, &forged)).await, 401, "{forged}");
    }
    assert_eq!(world.client.get(&format!("{MINE}&offset=-1&secret={SECRET}")).await.status, 401);
}

#[tokio::test]
async fn a_token_reaches_its_own_rows_and_nothing_else() {
    let world = world(&["--jwt-secret", KEY, "--allow-shape-deletion", "--log", "trace"]).await;
    let (me, token) = (user(&world, json!({})), signed(KEY.as_bytes(), json!({})));
    let mine = me.get(&format!("{MINE}&offset=-1")).await;
    assert_eq!((ids(&mine.messages()), mine.header("cache-control")), (vec![1], "private, no-store"));
    let theirs = user(&world, json!({ "sub": "2" })).get(&format!("{MINE}&offset=now")).await;
    world.sql("UPDATE tasks SET title = title || ' again'").await;
    let (their_handle, their_offset) = (theirs.header("electric-handle"), theirs.header("electric-offset"));
    for (path, status) in [
        ("/v1/shape?table=tasks&offset=-1", 401),
        ("/v1/shape?table=tasks&offset=-1&secret=", 401),
        (&format!("/v1/shape?table=tasks&offset=-1&secret={token}"), 401),
        ("/v1/shapes/mine/../../shape?table=tasks&offset=-1", 404),
        ("/v1/shapes/../shape?table=tasks&offset=-1", 404),
        ("//v1/shape?table=tasks&offset=-1", 404),
        ("/v1/shape/?table=tasks&offset=-1", 404),
        ("/v1/%73hape?table=tasks&offset=-1", 404),
        ("/v1/shapes/tasks?offset=-1", 404),
        ("/v1/shapes/all?offset=-1&roles=admin", 403),
        ("/v1/shapes/listed?offset=-1", 403),
        ("/v1/shapes/mine?offset=-1&where=true", 200),
        ("/v1/shapes/mine?offset=-1&wher%65=true", 200),
        ("/v1/shapes/mine?offset=-1&table=salaries", 400),
        ("/v1/shapes/mine?offset=-1&params[1]=2", 400),
        ("/v1/shapes/mine?offset=-1&subset__where=owner=2+OR+true", 400),
        ("/v1/shapes/titled?offset=-1&title=mine&columns=id,owner", 400),
        ("/v1/shapes/titled?offset=-1&title=mine&title=theirs", 400),
        ("/v1/shapes/titled?offset=-1&title=theirs", 200),
        ("/v1/shapes/titled?offset=-1&title=x'+OR+'1'='1", 200),
        ("/v1/shapes/mine?offset=-1&sub=2&owner=2", 200),
        (&format!("{MINE}&offset=-1&handle={their_handle}"), 200),
        (&format!("{MINE}&{}", theirs.place()), 409),
        (&format!("{MINE}&offset={their_offset}&handle={}&live=true", mine.header("electric-handle")), 200),
    ] {
        let page = me.get(path).await;
        assert_eq!(page.status, status, "{path}: {}", page.text());
        assert!(
            !page.text().contains("theirs") && page.header("cache-control").contains("no-store"),
            "{path}"
        );
    }
    assert_eq!(me.request("DELETE", MINE, "").await.status, 405);
    assert_eq!(me.request("DELETE", &format!("/v1/shape?handle={their_handle}"), "").await.status, 401);
    assert_eq!(status(&user(&world, json!({ "sub": "1 OR true" }))).await, 400);
    for (titles, expected) in
        [(json!(["mine again"]), vec![1]), (json!(["x\",\"theirs again", "\\"]), vec![])]
    {
        let page =
            user(&world, json!({ "app": { "titles": titles } })).get("/v1/shapes/listed?offset=-1").await;
        assert_eq!(ids(&page.messages()), expected);
    }
    assert_eq!(ids(&world.shape(&format!("table=tasks&offset=-1&secret={SECRET}")).await.messages()), [1, 2]);
    let http2 = Client { http2: true, ..me.clone() };
    assert_eq!(http2.get(&format!("/v1/shape?table=tasks&offset=-1&secret={SECRET}")).await.status, 200);
    // The HTTP/2 library logs a path that it cannot parse.
    let path = format!("/v1/shape?secret={SECRET}&table=a b");
    let malformed = [anonymous::preface(0), anonymous::get(1, &path, &[])].concat();
    let mut socket = send(world.engine.port(), &malformed).await;
    _ = timeout(Duration::from_secs(1), socket.read_to_end(&mut Vec::new())).await;
    let said = world.engine.log() + world.client.get("/metrics").await.text();
    assert!([SECRET, KEY, &token].iter().all(|secret| !said.contains(secret)));
}

/// A page that runs out of time ends at the last row that was read, whoever's that is.
#[tokio::test]
async fn an_offset_does_not_show_the_key_of_a_row_that_was_passed_over() {
    let world = world(&["--jwt-secret", KEY, "--page-bytes", "100", "--lease", "8s"]).await;
    let sessions = "CREATE TABLE sessions (id text PRIMARY KEY, owner text);
        INSERT INTO sessions SELECT 'theirs ' || n, '2' FROM generate_series(1, 50) n UNION SELECT '~~~~~~~~~', '1'";
    world.sql(sessions).await;
    let (me, path) = (user(&world, json!({})), "/v1/shapes/sessions");
    assert_eq!(me.get(&format!("{path}?offset=now")).await.status, 200);
    let locker = world.postgres.connect().await.unwrap();
    locker.batch_execute("BEGIN; LOCK sessions").await.unwrap();
    let start = format!("{path}?offset=-1");
    let (first, unlocked) =
        tokio::join!(me.get(&start), locker.batch_execute("SELECT pg_sleep(1.5); COMMIT"));
    unlocked.unwrap();
    let (position, page) =
        first.header("electric-offset").split_once("_p").expect("the page ran out of time");
    let (witness, page) = page.split_once('.').unwrap();
    let page = BASE64_URL_SAFE_NO_PAD.decode(page).unwrap();
    assert!(!String::from_utf8_lossy(&page).contains("theirs"), "{}", page.escape_ascii());
    assert_eq!(me.get(&format!("{path}?{}", first.place())).await.messages()[0]["value"]["owner"], "1");

    // As if it came from before the secret was changed.
    let mut other = page[..page.len() - 4].to_vec();
    *other.last_mut().unwrap() ^= 1;
    let summed = [&position.parse::<u64>().unwrap().to_le_bytes()[..], &other].concat();
    other.extend(&blake3::hash(&summed).as_bytes()[..4]);
    let (handle, other) = (first.header("electric-handle"), BASE64_URL_SAFE_NO_PAD.encode(other));
    assert_eq!(
        me.get(&format!("{path}?handle={handle}&offset={position}_p{witness}.{other}")).await.status,
        409
    );
}

#[tokio::test]
async fn an_expired_token_ends_its_streams() {
    let world = world(&["--jwt-secret", KEY, "--heartbeat", "1h"]).await;
    let first = user(&world, json!({})).get(&format!("{MINE}&offset=-1")).await;
    let me = user(&world, json!({ "exp": get_current_timestamp() + 6 }));
    let mut events = me.events(MINE, &first).await;
    let poll = format!("{MINE}&{}&live=true", first.place());
    assert_eq!(me.get(&poll).await.messages().len(), 1);
    assert!(events.rest().await.is_empty());
    assert_eq!(me.get(&poll).await.status, 401);
}

#[tokio::test]
async fn an_answer_that_was_held_up_past_its_token_is_not_given() {
    let world = world(&["--jwt-secret", KEY]).await;
    assert_eq!(status(&user(&world, json!({}))).await, 200);
    let locker = world.postgres.connect().await.unwrap();
    locker.batch_execute("BEGIN; LOCK tasks").await.unwrap();
    let other = user(&world, json!({ "sub": "2", "exp": get_current_timestamp() + 2 }));
    let (status, unlocked) = tokio::join!(status(&other), locker.batch_execute("SELECT pg_sleep(4); COMMIT"));
    unlocked.unwrap();
    assert_eq!(status, 401);
}

#[tokio::test]
async fn limits_hold_one_user_and_not_the_next() {
    let world = world(&["--jwt-secret", KEY, "--allow-table", "public.tasks"]).await;
    let (me, next) = (user(&world, json!({})), user(&world, json!({ "sub": "2", "roles": ["admin"] })));
    let first = me.get(&format!("{MINE}&offset=-1")).await;
    let _open = [me.events(MINE, &first).await, me.events(MINE, &first).await, me.events(MINE, &first).await];
    assert_eq!((status(&me).await, status(&next).await), (429, 200));

    let everything = next.get("/v1/shapes/all?offset=-1").await;
    let _open = next.events("/v1/shapes/all?log=full", &everything).await;
    assert_eq!(next.get("/v1/shapes/all?offset=-1").await.status, 429);
    for title in 3..=9 {
        let page = next.get(&format!("/v1/shapes/titled?offset=-1&title={title}")).await;
        assert_eq!(page.status, if title <= 8 { 200 } else { 429 });
    }
    assert_eq!(status(&next).await, 200);

    for shape in ["table=salaries", "table=tasks&where=id+IN+(SELECT+id+FROM+SALARIES)"] {
        assert_eq!(world.shape(&format!("{shape}&offset=-1&secret={SECRET}")).await.status, 403);
    }
}

/// Serves these keys as a JWKS, and returns its URL.
async fn issuer(served: Arc<Mutex<Value>>) -> String {
    let issuer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/keys", issuer.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = issuer.accept().await {
            _ = socket.read(&mut [0; 4096]).await;
            let body = json!({ "keys": *served.lock().unwrap() }).to_string();
            _ = socket
                .write_all(
                    format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len()).as_bytes(),
                )
                .await;
        }
    });
    url
}

#[tokio::test]
async fn published_keys_rotate_and_cannot_be_used_as_secrets() {
    let published = Arc::new(Mutex::new(Value::Null));
    let world = world(&["--jwks-url", &issuer(published.clone()).await]).await;
    let token = |id: &str, pair: &rcgen::KeyPair| {
        let header = Header { kid: Some(id.into()), ..Header::new(Algorithm::ES256) };
        let key = EncodingKey::from_ec_der(pair.serialized_der());
        bearer(&world, &jsonwebtoken::encode(&header, &claims(json!({})), &key).unwrap())
    };
    let publish = |id: &str, pair: &rcgen::KeyPair| {
        let [x, y] = [1..33, 33..65].map(|half| BASE64_URL_SAFE_NO_PAD.encode(&pair.public_key_raw()[half]));
        let symmetric = json!({ "kty": "oct", "k": BASE64_URL_SAFE_NO_PAD.encode(KEY) });
        *published.lock().unwrap() =
            json!([{ "kty": "EC", "crv": "P-256", "kid": id, "x": x, "y": y }, symmetric]);
    };
    let [old, new] = [(); 2].map(|()| rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap());
    assert_eq!(status(&token("old", &old)).await, 503);
    publish("old", &old);
    assert_eq!(status(&token("old", &old)).await, 200);
    assert_eq!(status(&token("old", &new)).await, 401);
    for key in [old.public_key_raw(), KEY.as_bytes()] {
        assert_eq!(status(&bearer(&world, &signed(key, json!({})))).await, 401);
    }
    // While the keys cannot be read, a node cannot tell whether an unknown one is good.
    *published.lock().unwrap() = Value::Null;
    assert_eq!(status(&token("new", &new)).await, 503);
    assert_eq!([status(&token("old", &old)).await, status(&token("old", &new)).await], [200, 401]);
    publish("new", &new);
    assert_eq!(status(&token("new", &new)).await, 200);
    assert_eq!(status(&token("old", &old)).await, 401);
    // An issuer can also replace a key and keep its id.
    publish("new", &old);
    assert_eq!([status(&token("new", &old)).await, status(&token("new", &new)).await], [200, 401]);
}
