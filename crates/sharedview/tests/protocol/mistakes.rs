//! A newcomer's first mistakes are named, and not passed over.

use std::fs;

use anyhow::{Result, ensure};
use jsonwebtoken::{EncodingKey, Header, get_current_timestamp};
use serde_json::json;
use sv_testbed::{Engine, PgBouncer, Postgres, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::client::{Client, PATIENCE};
use crate::program::run;
use crate::{TASKS, World, ids, options};

pub const KEY: &str = "the-key-that-signs-tokens-0123456789";

pub fn as_user_1(client: &Client) -> Result<Client> {
    let claims = json!({ "sub": "1", "exp": get_current_timestamp() + 3600 });
    let token =
        jsonwebtoken::encode(&Header::default(), &claims, &EncodingKey::from_secret(KEY.as_bytes())?)?;
    Ok(client.with("authorization", format!("Bearer {token}")))
}

#[tokio::test]
async fn near_misses_of_our_parameters_are_refused_and_other_parameters_are_ignored() {
    let world = World::new(TASKS, &["--allow-shape-deletion"]).await;
    for (meant, mistakes) in [
        ("where", "wher whre wehre wheree qhere WHERE Where where%20 where[] where[owner] amp;where ?where"),
        ("columns", "column colums columns[] Columns"),
        ("queryable_columns", "queryableColumns queryable-columns querable_column"),
        ("order_by", "orderBy orderby order-by oder_by"),
        ("limit", "limt limits _limit"),
        ("replica", "replicas replcia"),
        ("live", "Live lvie"),
        ("live_sse", "liveSse livesse"),
        ("log", "LOG"),
        ("params[1]", "param[1] parms[1] Params[1] params params1"),
        ("subset__where", "subset_where subsetWhere"),
    ] {
        for mistake in mistakes.split(' ') {
            let page = world.shape(&format!("table=tasks&offset=-1&{mistake}=x")).await;
            let is_named = page.text().contains(&format!("did you mean `{meant}`"));
            assert!(page.status == 400 && is_named, "{mistake}: {page:?}");
        }
    }
    for body in [r#"{"wher":"id = 1"}"#, r#"{"subset":{"orderBy":"id"}}"#] {
        let page = world.client.request("POST", "/v1/shape?table=tasks&offset=now", body).await;
        assert!(page.status == 400 && page.text().contains("subsets are not supported"), "{body}: {page:?}");
    }
    assert_eq!(world.client.request("DELETE", "/v1/shape?table=tasks&wher=id=1", "").await.status, 400);

    let foreign = "cache-buster source_id source_secret database_id shape_id token access_token api_key apikey user_id \
        org tenant label title like line link blog logs login lang when version path slug _ _rsc _data utm_source fbclid \
        Signature Expires Key-Pair-Id X-Amz-Date x-vercel-protection-bypass __cf_chl_tk request_id %E6%97%A5";
    let foreign: String = foreign.split_whitespace().map(|name| format!("&{name}=x")).collect();
    assert_eq!(ids(&world.shape(&format!("table=tasks&offset=-1{foreign}")).await.messages()), [1, 2]);
}

#[tokio::test]
async fn a_named_shape_may_declare_a_parameter_that_looks_like_ours() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(
        &file,
        "shapes.board = { table = 'tasks', where = 'owner = $1', params = [{ request = 'column' }] }",
    )?;
    let shapes = file.path().to_str().unwrap();
    let world =
        World::new(TASKS, &["--secret", "sixteen-bytes-long", "--shapes", shapes, "--jwt-secret", KEY]).await;
    let client = as_user_1(&world.client)?;
    assert_eq!(ids(&client.get("/v1/shapes/board?offset=-1&column=2").await.messages()), [2]);
    assert_eq!(client.get("/v1/shapes/board?offset=-1&column=2&wher=true").await.status, 400);
    Ok(())
}

#[tokio::test]
async fn a_browser_that_goes_live_over_http_1_is_warned_of_once() {
    let world = World::new(TASKS, &[]).await;
    let warnings = || world.engine.log().matches("at most six connections").count();
    let browser = world.client.with("user-agent", "Mozilla/5.0 (X11; Linux x86_64)");
    let first = browser.get("/v1/shape?table=tasks&offset=-1").await;
    let over_http2 = Client { http2: true, ..browser.clone() };
    for client in [&world.client, &over_http2, &browser.with("x-forwarded-proto", "https")] {
        client.events("/v1/shape?table=tasks", &first).await;
    }
    assert_eq!(warnings(), 0);
    for _ in 0..2 {
        browser.events("/v1/shape?table=tasks", &first).await;
    }
    assert_eq!(warnings(), 1);
}

#[tokio::test]
async fn a_browser_can_read_the_refusal_of_a_long_url() -> Result<()> {
    let world = World::new(TASKS, &[]).await;
    for (method, url, header, status, body) in [
        ("GET", 70_000, 0, "414", "under 64 KiB"),
        ("GET", 900_000, 0, "414", "under 64 KiB"),
        ("GET", 1, 200_000, "431", "96 KiB"),
        ("OPTIONS", 70_000, 0, "204", "access-control-allow-headers: authorization"),
    ] {
        let (url, header) = ("x".repeat(url), "x".repeat(header));
        let mut socket = tokio::net::TcpStream::connect(("127.0.0.1", world.client.port)).await?;
        socket
            .write_all(
                format!("{method} /v1/shape?{url} HTTP/1.1\r\nhost: a\r\nx: {header}\r\n\r\n").as_bytes(),
            )
            .await?;
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await?;
        let is_readable = answer.contains("access-control-allow-origin: *") && answer.contains(body);
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")) && is_readable, "{answer}");
    }
    Ok(())
}

#[tokio::test]
async fn pgbouncer_is_refused_by_name() -> Result<()> {
    let postgres = Postgres::start().await?;
    for mode in ["session", "transaction"] {
        let pooler = PgBouncer::start(&postgres, mode).await?;
        let has_fix =
            |said: &str| said.contains("leads to PgBouncer") && said.contains("port of Postgres itself");
        let (succeeded, said) = run(&["doctor", "--database-url", &pooler.url]);
        assert!(!succeeded && has_fix(&said), "{said}");
        let engine = Engine::spawn(options(&["--database-url", &pooler.url]))?;
        let is_advised = async || {
            let (status, body) = engine.get("/v1/health").await?;
            ensure!(status == 503 && has_fix(&body), "{body}");
            Ok(())
        };
        eventually("advice", PATIENCE, is_advised).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_refusal_that_a_deploy_may_end_says_so_unless_it_took_a_read() {
    let world = World::new(TASKS, &["--secret", "sixteen-bytes-long"]).await;
    for (query, status, may_pass) in [
        ("table=tasks&secret=the-former-secret", 401, true),
        ("table=renamed&secret=sixteen-bytes-long", 400, true),
        ("table=tasks&where=renamed=1&secret=sixteen-bytes-long", 400, true),
        ("table=tasks&where=1/(id-1)=1&secret=sixteen-bytes-long", 400, false),
    ] {
        let page = world.shape(&format!("{query}&offset=-1")).await;
        assert_eq!((page.status, page.headers.contains_key("retry-after")), (status, may_pass), "{page:?}");
    }
}
