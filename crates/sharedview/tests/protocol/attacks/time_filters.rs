//! A client's own filter uses `now()`, and so makes the engine read at every tick.

use anyhow::ensure;
use serde_json::json;
use sv_testbed::eventually;

use super::{KEY, signed, user, world_with};
use crate::channel::{Channel, Transport};
use crate::client::PATIENCE;

const SHAPES: &str = "limits = { source_bytes_per_user = '100KB' }
    shapes.cards = { table = 'cards', where = 'project = $1', params = [{ claim = 'sub' }] }";
/// Each project has one card. All are due soon but the first, so that its user is sent no change while the others are read.
const CARDS: &str = "CREATE TABLE cards (id int PRIMARY KEY, project int, due timestamptz, body text);
    INSERT INTO cards SELECT n, n, now() + '15s', repeat('x', 1000) FROM generate_series(1, 3000) n;
    UPDATE cards SET due = now() + '1 day' WHERE id = 1;
    CREATE INDEX ON cards (project); CREATE INDEX ON cards (due); ANALYZE cards";

#[tokio::test]
async fn everybodys_rows_near_the_time_are_charged_to_its_user_whose_time_filters_then_end() {
    let (world, _file) = world_with(SHAPES, CARDS, &["--jwt-secret", KEY]).await;
    let (me, other) = (user(&world, json!({})), user(&world, json!({ "sub": "2" })));
    let (timed, token) = ("/v1/shapes/cards?where=due%3Enow()", signed(KEY.as_bytes(), json!({})));
    let first = me.get(&format!("{timed}&offset=-1")).await;
    let mut channel =
        Channel::of(&world.client, Transport::WebSocket, Some(&token), &[timed, "/v1/shapes/cards?"]).await;
    channel.send(json!({ "type": "token", "token": token })).await;

    let is_refused = async || {
        ensure!(me.get(&format!("{timed}&{}", first.place())).await.status == 429);
        Ok(())
    };
    eventually("the budget to be spent", PATIENCE, is_refused).await.unwrap();
    assert_eq!(me.get("/v1/shapes/cards?where=id=1&offset=-1").await.status, 429);
    assert_eq!(channel.end_of(0).await["status"], 429);
    assert!(channel.members.contains(&1));
    assert_eq!(other.get("/v1/shapes/cards?where=id=2&offset=-1").await.status, 200);
}

#[tokio::test]
async fn a_user_can_have_only_so_many_that_differ_in_more_than_their_other_values() {
    let shapes = SHAPES.replace("100KB", "1GB");
    let (world, _file) = world_with(&shapes, CARDS, &["--jwt-secret", KEY]).await;
    let status = async |name: &str, filter: String| {
        let path = format!("/v1/shapes/cards?offset=-1&where={filter}");
        user(&world, json!({ "sub": name })).get(&path).await.status
    };
    for search in 0..80 {
        assert_eq!(status("1", format!("due%3Enow()+AND+body!='{search}'")).await, 200);
    }
    let mut statuses = Vec::new();
    for hours in 1..=80 {
        statuses.push(status("2", format!("due%3Enow()-interval'{hours}h'")).await);
    }
    assert_eq!((&statuses[..60], &statuses[65..]), (&[200; 60][..], &[429; 15][..]));
    assert_eq!(status("3", "due%3Enow()-interval'80h'".into()).await, 200);
}
