//! Values whose text does not say all: equal ones that print differently, and different ones that print alike.

use anyhow::ensure;
use serde_json::{Value, json};
use sv_testbed::eventually;

use crate::client::{PATIENCE, Page};
use crate::{World, ids};

const KEY: &str = "the-key-that-signs-tokens-0123456789";
const PARENTS: &str =
    "CREATE TABLE parents (parent int PRIMARY KEY, step int); INSERT INTO parents VALUES (1, 0)";

pub fn encoded(text: &str) -> String {
    text.bytes().map(|it| format!("%{it:02X}")).collect()
}

/// The one row of `parents` has the relation `children`, whose shape has this filter.
async fn family(sql: &str, filter: &str) -> (World, tempfile::NamedTempFile) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let shapes = format!(
        "shapes.parents = {{ table = 'parents', relations.children = {{ shape = 'children', on.parent = 'parent' }} }}
        shapes.children = {{ table = 'children', where = '{filter}' }}"
    );
    std::fs::write(&file, shapes).unwrap();
    (
        World::new(
            &format!("{PARENTS}; {sql}"),
            &[
                "--secret",
                "the-secret-of-the-engine",
                "--jwt-secret",
                KEY,
                "--shapes",
                file.path().to_str().unwrap(),
            ],
        )
        .await,
        file,
    )
}

async fn with_children(world: &World, options: &Value, place: &str) -> Page {
    let include = encoded(&json!({ "children": options }).to_string());
    let claims = json!({ "sub": "1", "exp": jsonwebtoken::get_current_timestamp() + 3600 });
    let key = jsonwebtoken::EncodingKey::from_secret(KEY.as_bytes()).unwrap();
    let token = jsonwebtoken::encode(&Default::default(), &claims, &key).unwrap();
    let user = world.client.with("authorization", format!("Bearer {token}"));
    user.get(&format!("/v1/shapes/parents?include={include}&{place}")).await
}

fn column(page: &Page, operation: &str, name: &str) -> Vec<String> {
    let messages = page.messages().into_iter().filter(|it| it["headers"]["operation"] == operation);
    let mut values = Vec::from_iter(messages.filter_map(|it| Some(it["value"][name].as_str()?.to_owned())));
    values.sort();
    values
}

#[tokio::test]
async fn a_relation_with_a_limit_follows_keys_that_change_only_their_text() {
    let sizes = "CREATE TABLE children (parent int, size numeric, PRIMARY KEY (parent, size));
        INSERT INTO children SELECT 1, n + 0.0 FROM generate_series(1, 30) n";
    let ((world, _file), smallest) = (family(sizes, "true").await, json!({ "order_by": "size", "limit": 2 }));
    let (mut last, mut had) = (with_children(&world, &smallest, "offset=-1").await, ["1.0", "2.0"]);
    for (step, scale, sizes) in [(1, 0, ["1", "2"]), (2, 2, ["1.00", "2.00"]), (3, 1, ["1.0", "2.0"])] {
        world
            .sql(&format!(
                "UPDATE children SET size = round(size, {scale}); UPDATE parents SET step = {step}"
            ))
            .await;
        last = with_children(&world, &smallest, &format!("{}&live=true", last.place())).await;
        assert_eq!([column(&last, "delete", "size"), column(&last, "insert", "size")], [had, sizes]);
        assert_eq!(column(&with_children(&world, &smallest, "offset=-1").await, "insert", "size"), sizes);
        had = sizes;
    }
}

#[tokio::test]
async fn a_related_shape_ignores_the_padding_of_a_key_that_it_matches_against_a_char() {
    let sql = "CREATE TABLE children (id int PRIMARY KEY, parent int, code char(6)); CREATE INDEX ON children (parent);
        CREATE TABLE embargoes (code varchar(6) PRIMARY KEY); INSERT INTO embargoes VALUES ('BARE'), ('PAD   ');
        INSERT INTO children VALUES (1, 1, 'OPEN'), (2, 1, 'BARE'), (3, 1, 'PAD')";
    let (world, _file) =
        family(sql, "NOT EXISTS (SELECT FROM embargoes e WHERE e.code = children.code)").await;
    assert_eq!(ids(&with_children(&world, &json!({}), "offset=-1").await.messages()), [1]);
}

#[tokio::test]
async fn an_infinite_interval_is_counted_and_not_added_up() {
    let sql = "CREATE TABLE plans (id int PRIMARY KEY, lasts interval);
        INSERT INTO plans VALUES (1, 'infinity'), (2, 'infinity'), (3, '-infinity'), (4, '2 days')";
    let world = World::new(sql, &[]).await;
    for (call, above, below) in
        [("sum(lasts)", 2, 1), ("avg(lasts)", 2, 1), ("sum(interval '4 days' - lasts)", 1, 2)]
    {
        let page =
            world.shape(&format!("table=plans&offset=-1&select={}", encoded(&format!("{call} AS it")))).await;
        let counts = json!({ "0": 1, "infinity": above, "-infinity": below });
        assert_eq!(page.messages()[0]["add"]["it"], json!({ "sum": "0 2 0", "counts": counts }), "{call}");
    }
}

#[tokio::test]
async fn a_new_label_before_others_makes_an_aggregate_refetch_only_if_it_must_move_their_sort_keys() {
    let sql = "CREATE TYPE severity AS ENUM ('high', 'medium', 'low');
        CREATE TABLE alerts (id serial PRIMARY KEY, severity severity); INSERT INTO alerts VALUES (0, 'medium')";
    let (world, mut clients) = (World::new(sql, &[]).await, Vec::new());
    // The sort key that a response has for a label, as a group or as a value of `min` or `max`.
    let key_of = |page: &Page, label: &str| {
        page.messages().iter().find_map(|message| {
            let of_group = (message["value"]["severity"] == label).then(|| &message["headers"]["sort_key"]);
            let mut values = message["add"]["it"]["values"].as_array().into_iter().flatten();
            of_group.or(values.find(|it| it[1] == label).map(|it| &it[0]))?.as_str().map(String::from)
        })
    };
    for (parameter, text, ascends) in [
        ("select", "min(severity) AS it", Some(true)),
        ("select", "max(coalesce(severity, 'low')) AS it", Some(false)),
        ("group_by", "severity", Some(true)),
        ("select", "count(*) FILTER (WHERE severity < 'low') AS it", None),
    ] {
        let query = format!("table=alerts&{parameter}={}", encoded(text));
        let page = world.shape(&format!("{query}&offset=-1")).await;
        clients.push((key_of(&page, "medium"), page, query, ascends));
    }
    // Each label goes just before the last. The first moves all the others' places, and the 33rd finds no room.
    for number in 0..33 {
        let (label, last) =
            (format!("l{number}"), if number == 0 { "medium".into() } else { format!("l{}", number - 1) });
        world.sql(&format!("ALTER TYPE severity ADD VALUE '{label}' BEFORE '{last}'")).await;
        world.sql(&format!("INSERT INTO alerts (severity) VALUES ('{label}')")).await;
        for (last_key, page, query, ascends) in &mut clients {
            let answered = async || {
                let next = world.poll(query, page).await;
                ensure!(
                    next.status == 409 || next.status == 200 && next.text().contains("\"add\""),
                    "{next:?}"
                );
                Ok(next)
            };
            let next = eventually("an answer", PATIENCE, answered).await.unwrap();
            assert_eq!(
                next.status,
                if number == 32 && ascends.is_some() { 409 } else { 200 },
                "{query}, {label}"
            );
            if let Some(ascends) = ascends.filter(|_| next.status == 200) {
                let (new, old) = (key_of(&next, &label).unwrap(), last_key.take().unwrap());
                // Our client refetches if the name before the dot of a group's key changes.
                let is_named_alike =
                    !query.contains("group_by") || old.split('.').next() == new.split('.').next();
                assert!(new != old && (new < old) == ascends && is_named_alike, "{query}: {old} and {new}");
                *last_key = Some(new);
            }
            *page = next;
        }
    }
}

#[tokio::test]
async fn a_table_whose_keys_can_print_alike_is_refused() {
    let types = "CREATE EXTENSION seg; CREATE DOMAIN bands AS seg[]; CREATE DOMAIN search AS tsquery;
        CREATE DOMAIN searches AS tsquery[]; CREATE TYPE pair AS (n int, bands bands); CREATE TYPE saved AS (query tsquery);
        CREATE TABLE alike (id tsquery PRIMARY KEY); INSERT INTO alike VALUES ('a & (b & c)'), ('(a & b) & c');
        DO $$ BEGIN ASSERT (SELECT count(DISTINCT id::text) FROM alike) = 1; END $$";
    let world = World::new(types, &[]).await;
    let keys = ["seg", "tsquery", "tsquery[]", "bands", "search[]", "searches", "pair", "saved"];
    let keys = keys.map(|ty| format!("{ty} PRIMARY KEY")).into_iter().chain(["seg NOT NULL UNIQUE".into()]);
    for (number, key) in keys.enumerate() {
        world.sql(&format!("CREATE TABLE t{number} (id {key})")).await;
        let page = world.shape(&format!("table=t{number}&offset=-1")).await;
        assert!(page.status == 400 && page.text().contains("print alike"), "{key}: {page:?}");
    }
    let other =
        "CREATE DOMAIN number AS int; CREATE TABLE other (id number PRIMARY KEY, band seg NOT NULL UNIQUE);
        INSERT INTO other VALUES (1, '1000001'), (2, '1000003')";
    world.sql(other).await;
    assert_eq!(ids(&world.shape("table=other&offset=-1").await.messages()), [1, 2]);
}

#[tokio::test]
async fn a_list_that_an_array_of_a_domain_would_round_or_trim_is_refused() {
    let world = World::new("", &[]).await;
    for (number, (ty, stored, equal, changed)) in [
        ("varchar(5)", "alice", "alice", "alice "),
        ("numeric(5, 0)", "1", "1.0", "1.4"),
        ("numeric(5, 2)", "1.25", "1.250", "1.251"),
        ("numeric(5, -1)", "20", "20", "21"),
        ("time(1)", "01:00:00.5", "01:00:00.50", "01:00:00.51"),
        ("interval(0)", "1 s", "1000 ms", "1001 ms"),
    ]
    .into_iter()
    .enumerate()
    {
        let table = format!(
            "CREATE DOMAIN d{number} AS {ty}; CREATE TABLE t{number} (id int PRIMARY KEY, a d{number}[]);
            INSERT INTO t{number} VALUES (1, '{{{stored}}}');
            DO $$ BEGIN ASSERT (SELECT a && '{{\"{changed}\"}}' FROM t{number}); END $$"
        );
        world.sql(&table).await;
        for filter in
            ["a && $1", "$1 <@ a", "a = $1", "a IN ($1, '{}')", "CASE id WHEN 0 THEN a ELSE $1 END = a"]
        {
            let get = async |item: &str| {
                let (filter, list) = (encoded(filter), encoded(&format!("{{\"{item}\"}}")));
                world.shape(&format!("table=t{number}&offset=-1&where={filter}&params%5B1%5D={list}")).await
            };
            assert_eq!(ids(&get(equal).await.messages()), [1], "{ty}: {filter}");
            let page = get(changed).await;
            assert!(page.status == 400 && page.text().contains("round or trim"), "{ty}: {filter}: {page:?}");
        }
    }
}

#[tokio::test]
async fn a_label_at_the_end_of_an_enum_costs_its_groups_no_refetch() {
    let sql = "CREATE TYPE severity AS ENUM ('medium'); CREATE TABLE alerts (id int PRIMARY KEY, severity severity);
        INSERT INTO alerts VALUES (1, 'medium')";
    let world = World::new(sql, &[]).await;
    let select = encoded("count(*) FILTER (WHERE severity > 'medium') AS later, max(severity) AS most");
    let query = format!("table=alerts&group_by=severity&select={select}");
    let sort_key = |page: &Page| page.messages()[0]["headers"]["sort_key"].as_str().unwrap().to_owned();
    let mut page = world.shape(&format!("{query}&offset=-1")).await;
    // The last label comes after those that the handle has, but before one that the client has.
    for (id, label, place) in [(2, "low", ""), (3, "least", ""), (4, "minor", "BEFORE 'least'")] {
        world.sql(&format!("ALTER TYPE severity ADD VALUE '{label}' {place}")).await;
        world.sql(&format!("INSERT INTO alerts VALUES ({id}, '{label}')")).await;
        let answered = async || {
            let next = world.poll(&query, &page).await;
            ensure!(next.status == 409 || next.status == 200 && next.text().contains(label), "{next:?}");
            Ok(next)
        };
        let next = eventually("an answer", PATIENCE, answered).await.unwrap();
        assert_eq!(next.status, 200, "{label}");
        // Our client refetches if the name before the dot changes.
        let [old, new] = [&page, &next].map(sort_key);
        let is_named_alike = old.split('.').next() == new.split('.').next();
        let [old, new] = [old, new].map(|key| key.split_once('.').unwrap().1.to_owned());
        assert!(if place.is_empty() { old < new && is_named_alike } else { new < old }, "{old} and {new}");
        page = next;
    }
}

#[tokio::test]
#[should_panic(expected = "low has renamed the sort keys")]
async fn known_issue_a_label_at_the_end_of_an_enum_keeps_the_name_of_a_windows_sort_keys() {
    let sql = "CREATE TYPE severity AS ENUM ('medium'); CREATE TABLE alerts (id int PRIMARY KEY, severity severity);
        CREATE INDEX ON alerts (severity, id); INSERT INTO alerts VALUES (1, 'medium')";
    let world = World::new(sql, &[]).await;
    let query = "table=alerts&order_by=severity&limit=10";
    let sort_key = |page: &Page| page.messages()[0]["headers"]["sort_key"].as_str().unwrap().to_owned();
    let mut page = world.shape(&format!("{query}&offset=-1")).await;
    for (id, label, place) in [(2, "low", ""), (3, "least", ""), (4, "minor", "BEFORE 'least'")] {
        world.sql(&format!("ALTER TYPE severity ADD VALUE '{label}' {place}")).await;
        world.sql(&format!("INSERT INTO alerts VALUES ({id}, '{label}')")).await;
        let answered = async || {
            let next = world.poll(query, &page).await;
            ensure!(next.status == 200 && next.text().contains(label), "{next:?}");
            Ok(next)
        };
        let next = eventually("an answer", PATIENCE, answered).await.unwrap();
        // Our client refetches if the name before the dot changes, as it must when ranks have moved.
        let [old, new] = [&page, &next].map(sort_key);
        let is_same = old.split('.').next() == new.split('.').next();
        if place.is_empty() {
            assert!(is_same, "{label} has renamed the sort keys");
            assert!(old < new, "{old} and {new}");
        } else {
            assert!(!is_same, "{label} has moved ranks unseen");
        }
        page = next;
    }
}

/// Requires the only row, which Postgres finds with this filter.
async fn finds_as_postgres_does(filter: &str) {
    let sql = r#"CREATE TABLE words (id int PRIMARY KEY, word text COLLATE "und-x-icu", bits int);
        INSERT INTO words VALUES (1, 'ა', 32)"#;
    let world = World::new(sql, &[]).await;
    let postgres = world.postgres.connect().await.unwrap();
    assert_eq!(postgres.query(&format!("SELECT FROM words WHERE {filter}"), &[]).await.unwrap().len(), 1);
    let page = world.shape(&format!("table=words&where={}&offset=-1", encoded(filter))).await;
    assert_eq!(page.status, 200, "{}", page.text());
    assert_eq!(ids(&page.messages()), [1]);
}

#[tokio::test]
#[should_panic(expected = "the filter fails on a row")]
async fn known_issue_a_filter_changes_the_case_of_a_georgian_letter() {
    finds_as_postgres_does("upper(word) IN ('ა', 'Ა')").await;
}

#[tokio::test]
#[should_panic(expected = "the filter fails on a row")]
async fn known_issue_a_filter_shifts_an_integer_by_its_whole_width() {
    finds_as_postgres_does("(id << bits) >= 0").await;
}
