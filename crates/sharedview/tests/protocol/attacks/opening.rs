//! The cheaper ways to begin a stream give a user just what a first sync would.

use serde_json::json;

use super::{KEY, user, world_with};
use crate::ids;

const CARDS: &str = "
    CREATE TABLE cards (id int PRIMARY KEY, team int, title text); CREATE INDEX ON cards (team);
    INSERT INTO cards SELECT n, n / 4000, md5(n::text) FROM generate_series(0, 11999) n; ANALYZE";

const SHAPES: &str = r#"
    shapes.cards = { table = "cards", where = "team = ANY($1)", params = [{ claim = "teams" }] }
    shapes.ids = { table = "cards", where = "team = ANY($1)", params = [{ claim = "teams" }], columns = "id" }
"#;

#[tokio::test]
async fn a_window_grows_by_its_new_rows_and_only_from_where_its_own_client_is() {
    let (world, _file) = world_with(SHAPES, CARDS, &["--jwt-secret", KEY]).await;
    let [me, other] = ["1", "2"].map(|sub| user(&world, json!({ "sub": sub, "teams": [0] })));
    let path = "/v1/shapes/cards?where=id%3C8&order_by=id";
    let small = me.get(&format!("{path}&limit=3&offset=-1")).await;
    world.sql("DELETE FROM cards WHERE id = 4").await;
    let grow = |limit: u32, place: &str| format!("{path}&limit={limit}&grows_from=3&{place}");

    let grown = me.get(&grow(6, &small.place())).await;
    assert_eq!(ids(&grown.messages()), [3, 4, 5], "they are those at the client's own position");
    let changes = me.get(&format!("{path}&limit=6&{}&live=true", grown.place())).await;
    assert_eq!(ids(&changes.messages()), [4, 6]);
    let whole = me.get(&format!("{path}&limit=20&offset=-1")).await;
    let nothing = me.get(&format!("{path}&limit=30&grows_from=20&{}", whole.place())).await;
    assert_eq!((nothing.status, ids(&nothing.messages())), (200, vec![]));

    assert_eq!(me.get(&grow(2, &small.place())).await.status, 400);
    assert_eq!(me.get(&grow(9, &grown.place())).await.status, 409, "its limit is not 3");
    assert_eq!(other.get(&grow(6, &small.place())).await.status, 409);
    let newcomer = other.get(&format!("{path}&limit=3&offset=-1")).await;
    let past =
        format!("handle={}&offset={}", newcomer.header("electric-handle"), small.header("electric-offset"));
    assert_eq!(other.get(&grow(6, &past)).await.status, 409, "it would show the deleted card");
}

#[tokio::test]
async fn users_share_the_encoded_rows_of_a_team_and_each_gets_only_their_own() {
    let (world, _file) = world_with(SHAPES, CARDS, &["--jwt-secret", KEY]).await;
    let sync = async |name: &str, sub: &str, teams: &[i64]| {
        let client = user(&world, json!({ "sub": sub, "teams": teams }));
        let page = client.get(&format!("/v1/shapes/{name}?offset=-1")).await;
        let mut found =
            Vec::from_iter(ids(&page.messages()).iter().map(|id| id.to_string().parse::<i64>().unwrap()));
        found.sort_unstable();
        assert!(found.into_iter().eq(teams.iter().flat_map(|team| 4000 * team..4000 * team + 4000)));
        page.text().contains("changed")
    };
    for (sub, teams) in [("1", &[0, 1][..]), ("2", &[1]), ("3", &[1, 2])] {
        sync("cards", sub, teams).await;
    }
    let shared = world.engine.metric("sharedview_first_sync_shared_rows_total").await.unwrap();
    assert!((1.0..=4000.0).contains(&shared), "{shared}");
    world.sql("UPDATE cards SET title = 'changed' WHERE id = 6000").await;
    for (name, has_title) in [("cards", true), ("cards", true), ("cards", true), ("ids", false)] {
        assert_eq!(sync(name, "4", &[1]).await, has_title);
    }
}

#[tokio::test]
async fn how_a_response_is_cut_says_nothing_of_a_hidden_column() {
    let cards = format!("{CARDS}; UPDATE cards SET title = repeat('x', 40000) WHERE id = 2");
    let (world, _file) = world_with(SHAPES, &cards, &["--jwt-secret", KEY]).await;
    let me = user(&world, json!({ "teams": [0] }));
    assert_eq!(ids(&me.get("/v1/shapes/cards?offset=-1&where=id+IN+(1,2)").await.messages()).len(), 2);
    let is_whole = async |id: u32| {
        let page = me.get(&format!("/v1/shapes/ids?offset=-1&where=id={id}")).await;
        assert_eq!(ids(&page.messages()).len(), 1);
        page.headers.contains_key("content-length")
    };
    assert_eq!([is_whole(1).await, is_whole(2).await], [true, true]);
}
