//! Somebody with a good token wants more from it than the operator meant to give.

use serde_json::json;

use super::{KEY, user, world_with};
use crate::ids;

#[tokio::test]
async fn a_claim_is_a_list_only_if_the_issuer_wrote_a_list() {
    let filters = [
        "title = ANY($1)",
        "title = ANY($1::text[])",
        "ARRAY[title] && $1",
        "ARRAY[title] <@ $1",
        "id IN (SELECT id FROM tasks WHERE NOT title <> ALL($1))",
        "title = $1",
    ];
    let define = |(number, filter)| {
        format!(
            "shapes.{number} = {{ table = 'tasks', where = '{filter}', params = [{{ claim = 'titles' }}] }}\n"
        )
    };
    let shapes: String = filters.iter().enumerate().map(define).collect();
    let (world, _) =
        world_with(&shapes, "UPDATE tasks SET title = '{\"b\"}' WHERE id = 2", &["--jwt-secret", KEY]).await;
    for (number, filter) in filters.iter().enumerate() {
        let (right, wrong) = match *filter {
            "title = $1" => (json!("mine"), json!(["b"])),
            _ => (json!(["mine"]), json!("{mine,b}")),
        };
        let path = format!("/v1/shapes/{number}?offset=-1");
        assert_eq!(
            ids(&user(&world, json!({ "titles": right })).get(&path).await.messages()),
            [1],
            "{filter}"
        );
        let page = user(&world, json!({ "titles": wrong })).get(&path).await;
        assert!(page.status == 400 && page.text().contains("claim"), "{filter}: {page:?}");
    }
}

/// User 1 is in one project with one task. Everybody else's 20,000 tasks have ten labels between them.
const TENANTS: &str = "
    CREATE TABLE members (person int, project int, PRIMARY KEY (person, project));
    CREATE TABLE cards (id int PRIMARY KEY, project int, label int, body text);
    CREATE INDEX ON cards (project); CREATE INDEX ON cards (label);
    INSERT INTO members VALUES (1, 0);
    INSERT INTO cards SELECT n, n, n % 10, repeat('x', 100) FROM generate_series(0, 20000) n; ANALYZE";

const LABELS: &str = r#"
    [shapes.labelled]
    table = "cards"
    where = "project IN (SELECT project FROM members WHERE person = $1) AND label = $2"
    params = [{ claim = "sub" }, { request = "label" }]
"#;

#[tokio::test]
async fn a_value_that_the_client_chose_does_not_pick_the_rows_that_are_read() {
    let (world, _) = world_with(LABELS, TENANTS, &["--jwt-secret", KEY]).await;
    for label in 0..10 {
        let page = user(&world, json!({})).get(&format!("/v1/shapes/labelled?offset=-1&label={label}")).await;
        assert_eq!(ids(&page.messages()), if label == 0 { &[0][..] } else { &[] });
    }
    let filled = world.engine.metric("sharedview_store_filled_groups_total").await.unwrap();
    assert_eq!(filled, 2.0, "only the user's memberships and their one project are read");
}
