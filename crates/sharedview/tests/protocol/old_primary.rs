//! A new member's stream does not begin on a primary that has been replaced, even if that shows no sign of it.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use jsonwebtoken::{EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};
use sv_testbed::{Cluster, ClusterOptions, Engine, Postgres, Proxy, eventually, free_port};

use crate::channel::{Channel, Transport};
use crate::client::{Client, PATIENCE};
use crate::mistakes::KEY;
use crate::shape_changes::{LOOSE, file_of};
use crate::{TASKS, ids};

static TOKENS: AtomicU32 = AtomicU32::new(0);

/// The first rows of a user whose token is new to the node, and has this age, in seconds.
async fn rows(engine: &Engine, age: Option<u64>) -> Result<Vec<u32>> {
    let now = get_current_timestamp();
    let mut claims = json!({ "sub": "1", "exp": now + 3600, "jti": TOKENS.fetch_add(1, Ordering::Relaxed) });
    age.inspect(|age| claims["iat"] = json!(now - age));
    rows_with(engine, &claims).await
}

fn token(claims: &Value) -> Result<String> {
    Ok(jsonwebtoken::encode(&Header::default(), claims, &EncodingKey::from_secret(KEY.as_bytes())?)?)
}

async fn rows_with(engine: &Engine, claims: &Value) -> Result<Vec<u32>> {
    let client = Client::new(engine.port()).with("authorization", format!("Bearer {}", token(claims)?));
    let page = client.get("/v1/shapes/kept?offset=-1").await;
    ensure!(page.status == 200, "{}", page.text());
    Ok(ids(&page.messages()))
}

#[tokio::test]
async fn a_new_member_is_not_sent_a_row_that_the_new_primary_has_deleted() -> Result<()> {
    for age in [Some(0), None, Some(300)] {
        let old = Postgres::start().await?;
        old.execute(TASKS).await?;
        let (new, name) = (old.standby(free_port()?, &[]).await?, Proxy::start(old.port())?);
        new.promote().await?;
        new.execute("DELETE FROM tasks WHERE id = 2").await?;
        crate::shape_deploys::drop_slots(&old).await?;
        let (_file, engine) = file_of(LOOSE)?;
        let size =
            ClusterOptions { nats_servers: 1, ingest: 1, store: 1, serve: 1, engine, ..Default::default() };
        let cluster = Cluster::start(&Postgres::url_of_ports(&[name.port()]), size).await?;
        let first_rows = || eventually("rows", PATIENCE, || rows(&cluster.serve[0], age));
        assert_eq!(first_rows().await?, [1, 2]);
        name.redirect(new.port());
        assert_eq!(first_rows().await?, [1]);
    }
    Ok(())
}

#[tokio::test]
async fn tokens_from_before_the_last_check_cost_postgres_no_connections() -> Result<()> {
    let (postgres, _file, engine) = crate::shape_instructions::single(LOOSE).await?;
    let undated = json!({ "sub": "1", "exp": u32::MAX });
    eventually("rows", PATIENCE, || rows_with(&engine, &undated)).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    rows(&engine, Some(0)).await?;
    let (client, count) = (postgres.connect().await?, "SELECT sum(sessions)::int8 FROM pg_stat_database");
    let before: i64 = client.query_one(count, &[]).await?.get(0);
    for _ in 0..60 {
        rows(&engine, Some(600)).await?;
        rows_with(&engine, &undated).await?;
    }
    let opened = client.query_one(count, &[]).await?.get::<_, i64>(0) - before;
    assert!(opened < 30, "{opened} connections");
    Ok(())
}

#[tokio::test]
async fn the_queries_of_a_new_user_share_a_check_though_they_take_turns() -> Result<()> {
    let (postgres, _file, engine) = crate::shape_instructions::single(LOOSE).await?;
    let open_screen = async |user: u32, issued_at: u64| {
        let claims = json!({ "sub": user.to_string(), "exp": u32::MAX, "iat": issued_at });
        let entry = |id: u32| json!({ "type": "add", "id": id, "url": format!("/v1/shapes/kept?where=id%3D{id}"), "offset": "-1" });
        let open =
            json!({ "type": "open", "token": token(&claims)?, "shapes": Vec::from_iter((0..30).map(entry)) });
        let mut channel = Channel::open(&Client::new(engine.port()), Transport::Post, &[open]).await;
        let mut pages = 0;
        while pages < 30 {
            let frame = channel.frame().await;
            ensure!(frame["type"] != "ended", "{frame}");
            pages += u32::from(frame["type"] == "page");
        }
        Ok(())
    };
    eventually("rows", PATIENCE, || open_screen(0, 0)).await?;
    let (client, count) = (postgres.connect().await?, "SELECT sum(sessions)::int8 FROM pg_stat_database");
    let before: i64 = client.query_one(count, &[]).await?.get(0);
    for user in 1..=10 {
        open_screen(user, get_current_timestamp()).await?;
    }
    let opened = client.query_one(count, &[]).await?.get::<_, i64>(0) - before;
    assert!(opened < 50, "{opened} connections");
    Ok(())
}
