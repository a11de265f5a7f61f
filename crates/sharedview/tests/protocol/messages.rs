//! What is said, byte for byte where clients depend on it.

use serde_json::{Map, Value, json};

use crate::client::Page;
use crate::{TASKS, World, ids, many_tasks, up_to_date};

#[tokio::test]
async fn rows_keys_and_schema() {
    let schema = r#"CREATE TABLE "a.b/c" (
        k2 text, k1 int, "naïve""" varchar(5) NOT NULL, price numeric(7, -2), tags int[][],
        span interval day to second(3), PRIMARY KEY (k1, k2));
        INSERT INTO "a.b/c" VALUES ('x/"y', 7, E'\n\\\001é', NULL, '{{1}}', '1 hour')"#;
    let world = World::new(schema, &[]).await;
    let page = world.shape("table=%22a.b/c%22&offset=-1").await;
    let expected = json!({
        "key": r#""public"."a..b//c"/"7"/"x//"y""#,
        "value": {"k2": "x/\"y", "k1": "7", "naïve\"": "\n\\\u{1}é", "price": null, "tags": "{{1}}", "span": "PT1H"},
        "headers": {"operation": "insert", "relation": ["public", "a.b/c"]},
    });
    assert_eq!(page.messages()[0], expected);
    let expected = json!({
        "k1": {"type": "int4", "not_null": true, "pk_index": 0},
        "k2": {"type": "text", "not_null": true, "pk_index": 1},
        "naïve\"": {"type": "varchar", "not_null": true, "max_length": 5},
        "price": {"type": "numeric", "precision": 7, "scale": -2},
        "tags": {"type": "int4", "dims": 2},
        "span": {"type": "interval", "precision": 3, "fields": "DAY TO SECOND"},
    });
    assert_eq!(serde_json::from_str::<Value>(page.header("electric-schema")).unwrap(), expected);
    assert_eq!(page.synced_through().unwrap(), up_to_date(&page.messages()).unwrap());
    assert!(
        page.headers.contains_key("electric-up-to-date") && !page.headers.contains_key("electric-cursor")
    );
}

#[tokio::test]
async fn the_schema_says_how_text_and_enums_compare() {
    let schema = r#"CREATE TYPE mood AS ENUM ('glad');
        CREATE TABLE t (id int PRIMARY KEY, place text COLLATE "POSIX", name text COLLATE "cs-x-icu", mood mood)"#;
    let page = World::new(schema, &[]).await.shape("table=t&offset=-1").await;
    let expected = json!({
        "id": {"type": "int4", "not_null": true, "pk_index": 0},
        "place": {"type": "text", "collation": "C"},
        "name": {"type": "text", "collation": "cs"},
        "mood": {"type": "mood", "enum": true},
    });
    assert_eq!(serde_json::from_str::<Value>(page.header("electric-schema")).unwrap(), expected);
}

/// Clients split a column that has `dims` at its commas.
#[tokio::test]
async fn an_array_with_another_separator_is_not_called_an_array() {
    let schema = "CREATE DOMAIN frame AS box; CREATE DOMAIN frames AS box[];
        CREATE TYPE piped;
        CREATE FUNCTION piped_in(cstring) RETURNS piped LANGUAGE internal IMMUTABLE STRICT AS 'textin';
        CREATE FUNCTION piped_out(piped) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'textout';
        CREATE TYPE piped (INPUT = piped_in, OUTPUT = piped_out, LIKE = text, DELIMITER = '|');
        CREATE TABLE t (id int PRIMARY KEY, a box[], b frame[], c frames, d frames[], e piped[], points point[]);
        INSERT INTO t (id, a, e) VALUES (1, '{(2,2),(0,0);(9,9),(3,3)}', '{a,b|c}')";
    let world = World::new(schema, &[]).await;
    let first = world.shape("table=t&offset=-1").await;
    let expected = json!({
        "id": {"type": "int4", "not_null": true, "pk_index": 0},
        "a": {"type": "_box"}, "b": {"type": "_frame"}, "c": {"type": "_box"}, "d": {"type": "_frames"},
        "e": {"type": "_piped"}, "points": {"type": "point", "dims": 1},
    });
    assert_eq!(serde_json::from_str::<Value>(first.header("electric-schema")).unwrap(), expected);
    assert_eq!(first.messages()[0]["value"]["a"], "{(2,2),(0,0);(9,9),(3,3)}");
    world.sql("UPDATE t SET e = '{x,y|z}'").await;
    assert_eq!(world.poll("table=t", &first).await.messages()[0]["value"]["e"], "{x,y|z}");
}

/// Electric's client throws on a null in such a column, or in its array, and that ends its stream.
fn said_to_have_no_nulls(page: &Page) -> Vec<String> {
    let schema: Map<_, _> = serde_json::from_str(page.header("electric-schema")).unwrap();
    schema.into_iter().filter(|(_, facts)| facts["not_null"] == true).map(|(name, _)| name).collect()
}

#[tokio::test]
async fn not_null_is_not_said_of_an_array_or_before_the_constraint_is_validated() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, tags int[] NOT NULL, unchecked int);
        INSERT INTO t VALUES (1, '{NULL}', NULL); ALTER TABLE t ADD NOT NULL unchecked NOT VALID";
    let page = World::new(schema, &[]).await.shape("table=t&offset=-1").await;
    assert_eq!(said_to_have_no_nulls(&page), ["id"]);
}

#[tokio::test]
async fn not_null_is_not_said_of_rows_from_before_the_constraint() {
    let mut world = World::new(&format!("{TASKS}; CREATE TABLE bulk (id int PRIMARY KEY)"), &[]).await;
    let first = world.shape("table=tasks&offset=-1").await;
    world.shape("table=bulk&offset=now").await;
    world.sql("INSERT INTO tasks VALUES (3, NULL)").await;
    world.poll("table=tasks", &first).await;
    // It takes many batches, and the first has the new definition.
    let migration = "INSERT INTO bulk SELECT generate_series(1, 200000);
        UPDATE tasks SET owner = 0 WHERE id = 3; ALTER TABLE tasks ALTER owner SET NOT NULL";
    world.sql(migration).await;
    for round in 0.. {
        // Each has a plan of its own, made from the newest definition.
        let terms = format!("{round:b}").replace('0', "+AND+id%3E0").replace('1', "+AND+id%3E=0");
        let page = world.shape(&format!("table=tasks&where=true{terms}&offset=-1")).await;
        if said_to_have_no_nulls(&page) == ["id", "owner"] {
            assert_eq!(page.messages()[2]["value"]["owner"], "0");
            break;
        }
    }

    world.engine.restart().await.unwrap();
    let resumed = world.shape(&format!("table=tasks&{}", first.place())).await;
    assert_eq!(resumed.messages()[0]["value"], json!({"id": "3", "owner": null, "title": null}));
    assert_eq!(said_to_have_no_nulls(&resumed), ["id"]);
}

#[tokio::test]
async fn changes_by_replica() {
    let world = World::new(TASKS, &[]).await;
    let (default, full) = ("table=tasks", "table=tasks&replica=full");
    let starts = [
        world.shape(&format!("{default}&offset=now")).await,
        world.shape(&format!("{full}&offset=-1&log=changes_only")).await,
    ];
    let controls = |start: &crate::Page| {
        Value::from_iter(start.messages().iter().map(|it| it["headers"]["control"].clone()))
    };
    assert_eq!(
        starts.each_ref().map(controls),
        [json!(["up-to-date"]), json!(["snapshot-end", "up-to-date"])]
    );
    let change = "WITH updated AS (UPDATE tasks SET title = NULL WHERE id = 1), deleted AS (DELETE FROM tasks WHERE id = 2)
                  SELECT txid_current()";
    let xid: i64 = world.postgres.connect().await.unwrap().query_one(change, &[]).await.unwrap().get(0);

    let expected = [
        json!([["update", {"id": "1", "title": null}, null], ["delete", {"id": "2"}, null]]),
        json!([
            ["update", {"id": "1", "owner": "1", "title": null}, {"title": "mine"}],
            ["delete", {"id": "2", "owner": "2", "title": "theirs"}, null],
        ]),
    ];
    for ((shape, start), expected) in [default, full].into_iter().zip(starts).zip(expected) {
        let mut messages = world.poll(shape, &start).await.messages();
        let window = up_to_date(&start.messages()).unwrap() + 1..=up_to_date(&messages).unwrap();
        messages.pop();
        for (index, headers) in messages.iter().map(|message| &message["headers"]).enumerate() {
            assert!(window.contains(&headers["lsn"].as_str().unwrap().parse().unwrap()));
            assert_eq!((&headers["txids"], &headers["op_position"]), (&json!([xid]), &json!(index)));
            assert_eq!(headers["last"] == true, index == 1);
        }
        messages.sort_by_key(|message| message["key"].to_string());
        let gist = |message: &Value| {
            json!([message["headers"]["operation"], message["value"], message["old_value"]])
        };
        assert_eq!(messages.iter().map(gist).collect::<Value>(), expected);
    }
}

#[tokio::test]
async fn bad_requests_say_what_to_change() {
    let world = World::new(&format!("{TASKS}; {}", many_tasks(3..=100)), &["--page-bytes", "1KiB"]).await;
    let page = world.shape("table=tasks&offset=-1").await;
    let (handle, offset) = (page.header("electric-handle"), page.header("electric-offset"));
    let other = world.shape("table=tasks&where=owner=1&offset=-1").await;
    for (query, parameter) in [
        ("offset=-1", "table"),
        ("table=missing&offset=-1", "table"),
        ("table=pg_catalog.pg_authid&offset=-1", "table"),
        ("table=tasks", "offset"),
        ("table=tasks&offset=-1&where=nope=1", "where"),
        ("table=tasks&offset=-1&where=id=1;DROP+TABLE+tasks", "where"),
        ("table=tasks&offset=-1&where=id=1&where=true", "where"),
        ("table=tasks&offset=-1&columns=title", "columns"),
        ("table=tasks&offset=-1&columns=id,title&queryable_columns=id,owner", "columns"),
        ("table=tasks&offset=-1&replica=some", "replica"),
        ("table=tasks&offset=-1&live=true", "live"),
        ("table=tasks&offset=-1&subset__limit=1", "subset"),
        ("table=tasks&offset=5_0", "handle"),
        (&format!("table=tasks&handle={handle}&offset=12"), "offset"),
        (&format!("table=tasks&handle={handle}&offset={}", &offset[..offset.len() - 4]), "offset"),
        (&format!("table=tasks&handle={handle}&offset={}", other.header("electric-offset")), "offset"),
        (&format!("table=tasks&handle={handle}&offset={}_0", u64::MAX), "offset"),
    ] {
        let page = world.shape(query).await;
        assert_eq!((page.status, page.header("cache-control")), (400, "no-store"), "{query}");
        let body: Value = serde_json::from_slice(&page.body).unwrap();
        assert!(body["errors"][parameter][0].is_string(), "{query}: {body}");
    }
    let path = "/v1/shape?table=tasks&offset=-1";
    assert_eq!(world.client.request("POST", path, r#"{"limit":1}"#).await.status, 400);
    assert_eq!(world.client.request("POST", path, "").await.status, 200);
    assert_eq!(world.client.request("DELETE", path, "").await.status, 405);
    assert_eq!(world.client.request("PUT", path, "").await.status, 405);
    let narrowed = world.shape("table=tasks&offset=-1&queryable_columns=id,owner").await;
    assert!(!narrowed.text().contains("title") && narrowed.text().contains("owner"));
}

#[tokio::test]
async fn browsers_and_caches() {
    let world = World::new(&format!("{TASKS}; {}", many_tasks(3..=2000)), &[]).await;
    let path = "/v1/shape?table=tasks&offset=-1";
    let preflight = world
        .client
        .with("access-control-request-headers", "authorization")
        .request("OPTIONS", path, "")
        .await;
    assert_eq!((preflight.status, preflight.header("access-control-allow-headers")), (204, "authorization"));
    let head = world.client.request("HEAD", path, "").await;
    assert!(head.body.is_empty() && head.headers.contains_key("electric-handle"));
    let refetch = world.shape("table=tasks&offset=0_0&handle=unknown").await;
    assert!(refetch.headers.contains_key("sharedview-refetch-reason"));
    for page in [head, refetch] {
        let names = page.headers.keys().map(|name| name.as_str());
        for name in names.filter(|name| name.starts_with("electric-") || name.starts_with("sharedview-")) {
            assert!(page.header("access-control-expose-headers").contains(name), "{name}");
        }
    }

    for (filter, last) in [("true", 2000), ("id+BETWEEN+1+AND+50", 50)] {
        let page = world
            .client
            .with("accept-encoding", "br, gzip;q=0.5")
            .get(&format!("{path}&where={filter}"))
            .await;
        assert_eq!((page.header("content-encoding"), page.header("vary")), ("gzip", "accept-encoding"));
        assert!(ids(&page.messages()).into_iter().eq(1..=last));
    }
    assert!(
        !world
            .client
            .with("accept-encoding", "gzip;q=0")
            .get(path)
            .await
            .headers
            .contains_key("content-encoding")
    );
}
