//! A slip in the configuration, or a migration, must not open more than was meant.

use anyhow::ensure;
use serde_json::json;
use sv_testbed::{Engine, Postgres, eventually};

use super::{KEY, SECRET, bearer, signed, user, world_with};
use crate::channel::{Channel, Transport};
use crate::client::{Client, PATIENCE};
use crate::program::run;
use crate::{TASKS, World, ids, options};

#[test]
fn a_named_shape_that_drops_its_claim_or_has_an_empty_key_stops_the_node() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (keys, advice) in [
        ("params = [{ claim = 'sub' }]", "`sub` restricts nothing"),
        (
            "where = 'owner = $1 -- AND id = $2'\nparams = [{ claim = 'sub' }, { claim = 'id' }]",
            "does not use $2",
        ),
        ("where = \"title = '$1'\"\nparams = [{ claim = 'sub' }]", "does not use $1"),
        ("where = ' '", "`where` is empty"),
        ("columns = ''", "`columns` is empty"),
        ("queryable_columns = ''", "`queryable_columns` is empty"),
    ] {
        std::fs::write(&file, format!("[shapes.mine]\ntable = 'tasks'\n{keys}")).unwrap();
        let shapes = file.path().to_str().unwrap();
        let (succeeded, said) = run(&["serve", "--secret", SECRET, "--jwt-secret", KEY, "--shapes", shapes]);
        assert!(!succeeded && said.contains("mine: ") && said.contains(advice), "{keys}: {said}");
    }
}

#[tokio::test]
async fn an_empty_parameter_is_not_taken_for_none() {
    let world = World::new(TASKS, &[]).await;
    for (query, parameter) in [
        ("where=", "where"),
        ("where", "where"),
        ("where=+%0A", "where"),
        ("params[1]=1", "where"),
        ("columns=", "columns"),
        ("queryable_columns=", "queryable_columns"),
        ("order_by=&limit=", "order_by"),
    ] {
        let page = world.shape(&format!("table=tasks&offset=-1&{query}")).await;
        assert!(
            page.status == 400 && page.text().contains(&format!("\"{parameter}\":")),
            "{query}: {page:?}"
        );
    }
}

#[tokio::test]
async fn a_restriction_under_another_name_is_refused_unless_the_real_one_is_there_too() {
    let world = World::new(TASKS, &[]).await;
    for (others, real, meant) in [
        ("filter filters $filter filter[owner] whereClause condition", "where=true", "where"),
        ("fields fields[tasks] cols allowedColumns", "columns=id", "columns"),
        ("take $top maxRows", "order_by=id&limit=9", "limit"),
    ] {
        for other in others.split(' ') {
            let query = format!("table=tasks&offset=-1&{other}=x");
            let page = world.shape(&query).await;
            assert!(
                page.status == 400 && page.text().contains(&format!("mean `{meant}`")),
                "{other}: {page:?}"
            );
            assert_eq!(world.shape(&format!("{query}&{real}")).await.status, 200, "{other}");
        }
    }
}

#[tokio::test]
async fn a_parameter_that_only_resembles_such_a_name_is_ignored() {
    let world = World::new(TASKS, &[]).await;
    for own in ["project_id", "projectIds", "production", "attribute_id"] {
        assert_eq!(world.shape(&format!("table=tasks&offset=-1&{own}=7")).await.status, 200, "{own}");
    }
}

const WITH_AND_WITHOUT_CLAIMS: &str = r#"
    shapes.all = { table = "tasks" }
    shapes.titled = { table = "tasks", where = "title = $1", params = [{ request = "title" }] }
    shapes.public = { table = "tasks", public = true }
    shapes.mine = { table = "tasks", where = "owner = $1", params = [{ claim = "sub" }] }
    shapes.admin = { table = "tasks", require = { sub = "1" } }"#;

#[tokio::test]
async fn row_security_ends_a_shape_with_no_claim_and_disturbs_no_other() {
    let owner =
        "CREATE ROLE app LOGIN REPLICATION BYPASSRLS PASSWORD 'password'; ALTER TABLE tasks OWNER TO app;
        DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO app', current_database()); END $$";
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, WITH_AND_WITHOUT_CLAIMS).unwrap();
    // The second role cannot make event triggers.
    for role in ["postgres", "app"] {
        let postgres = Postgres::start().await.unwrap();
        postgres.execute(&format!("{TASKS}; {owner}")).await.unwrap();
        let flags =
            options(&["--secret", SECRET, "--jwt-secret", KEY, "--shapes", file.path().to_str().unwrap()]);
        let url = postgres.url().replacen("//postgres", &format!("//{role}"), 1);
        let engine = Engine::start_with(flags.flag("--database-url", url)).await.unwrap();
        let mut world = World { client: Client::new(engine.port()), engine, postgres };

        let urls =
            ["all?", "titled?title=mine", "public?", "mine?", "admin?"].map(|it| format!("/v1/shapes/{it}"));
        let (urls, token) = (urls.each_ref().map(String::as_str), signed(KEY.as_bytes(), json!({})));
        let mut channel = Channel::of(&world.client, Transport::WebSocket, Some(&token), &urls).await;
        world.sql("ALTER TABLE tasks ENABLE ROW LEVEL SECURITY").await;
        for id in [0, 1] {
            let ended = channel.end_of(id).await;
            assert!(ended["status"] == 400 && ended.to_string().contains("public = true"), "{role}: {ended}");
        }
        world.sql("UPDATE tasks SET title = 'new' WHERE id = 1").await;
        assert_eq!(channel.changes().await.rows(), [2, 3, 4].map(|id| (id, vec![1])), "{role}");

        world.engine.wipe().unwrap();
        world.engine.restart().await.unwrap();
        assert_eq!(bearer(&world, &token).get("/v1/shapes/all?offset=-1").await.status, 400, "{role}");
    }
}

#[tokio::test]
async fn a_new_column_does_not_capture_a_name_in_a_named_shape_or_a_proxys() {
    let filter = "EXISTS (SELECT FROM shares WHERE shared_by = owner AND reader = $1)";
    let shapes =
        format!("shapes.shared = {{ table = 'tasks', where = '{filter}', params = [{{ claim = 'sub' }}] }}");
    let shares = "CREATE TABLE shares (reader int, shared_by int, PRIMARY KEY (reader, shared_by));
        INSERT INTO shares VALUES (1, 1)";
    let (mut world, _file) = world_with(&shapes, shares, &["--jwt-secret", KEY]).await;
    let proxied = format!("table=tasks&secret={SECRET}&params[1]=1&where={}", filter.replace(' ', "+"));
    let named = async |world: &World| user(world, json!({})).get("/v1/shapes/shared?offset=-1").await;
    assert!(named(&world).await.text().contains("qualify"));
    let first = world.shape(&format!("{proxied}&offset=-1")).await;
    assert_eq!(ids(&first.messages()), [1]);

    world.sql("ALTER TABLE shares ADD owner int; UPDATE shares SET owner = shared_by").await;
    let refused = async || {
        let page = world.poll(&proxied, &first).await;
        assert!(!page.text().contains("theirs"));
        ensure!(page.status == 400 && page.text().contains("qualify"), "{page:?}");
        Ok(())
    };
    eventually("a refusal", PATIENCE, refused).await.unwrap();
    world.engine.wipe().unwrap();
    world.engine.restart().await.unwrap();
    for page in [named(&world).await, world.shape(&format!("{proxied}&offset=-1")).await] {
        assert!(page.status == 400 && page.text().contains("qualify"), "{page:?}");
    }
}

#[tokio::test]
async fn secrets_work_with_or_without_the_line_end_of_their_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, WITH_AND_WITHOUT_CLAIMS).unwrap();
    let (secret, key) = (format!("{SECRET}\r\n"), format!("{KEY}\n"));
    let flags = ["--secret", &secret, "--jwt-secret", &key, "--jwt-audience", "web, app", "--shapes"];
    let world = World::new(TASKS, &[&flags[..], &[file.path().to_str().unwrap()]].concat()).await;
    for (ending, status) in [("", 200), ("%0D%0A", 200), ("x", 401)] {
        assert_eq!(
            world.shape(&format!("table=tasks&offset=-1&secret={SECRET}{ending}")).await.status,
            status
        );
    }
    for (key, audience, status) in [(KEY, "web", 200), (&key, "app", 200), (KEY, "other", 401)] {
        let client = bearer(&world, &signed(key.as_bytes(), json!({ "aud": audience })));
        assert_eq!(client.get("/v1/shapes/mine?offset=-1").await.status, status);
    }
}

#[test]
fn a_certificate_or_a_key_that_is_not_in_pem_is_named_with_its_cure() {
    let (folder, made) = (tempfile::tempdir().unwrap(), rcgen::generate_simple_self_signed([]).unwrap());
    let file = |name: &str, bytes: &[u8]| {
        std::fs::write(folder.path().join(name), bytes).unwrap();
        folder.path().join(name).display().to_string()
    };
    let (pem, der) = (file("cert.pem", made.cert.pem().as_bytes()), file("cert.der", made.cert.der()));
    let (succeeded, said) =
        run(&["doctor", "--database-url", &format!("postgres://me@127.0.0.1:1/db?sslrootcert={der}")]);
    assert!(!succeeded && said.contains("cert.der") && said.contains("openssl x509"), "{said}");
    for (certificate, cure) in [(&der, "openssl x509"), (&pem, "openssl pkey")] {
        let (succeeded, said) =
            run(&["serve", "--insecure", "--tls-certificate", certificate, "--tls-key", &der]);
        assert!(!succeeded && said.contains("cert.der") && said.contains(cure), "{said}");
    }
}
