//! What changes look like, and that reads print the same.

use anyhow::Result;
use sv_model::value::text::Casing;
use sv_model::{ArrangementId, JsonStep, Key, KeyForm, KeySpec, TypeKind};
use sv_ports::CatalogEvent;
use sv_postgres::{Config, doctor};
use sv_testbed::PostgresOptions;

use crate::follower::{show, start, until};

on_each_version!(
    changes_carry_whole_rows,
    reads_and_the_stream_print_alike,
    generated_columns,
    the_doctor_estimates_what_whole_old_rows_add_to_the_wal,
    a_role_that_can_read_everything_cannot_forge_a_catalog_event
);

async fn changes_carry_whole_rows(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, gone int, a text);
        ALTER TABLE t DROP gone, ALTER a SET STORAGE EXTERNAL; CREATE TABLE other (id int PRIMARY KEY)";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let long = "x".repeat(100_000);
    for (sql, news) in [
        (
            "INSERT INTO t VALUES (1, 'a'), (2, NULL); INSERT INTO other VALUES (1)",
            vec!["> 1|~|a", "> 2|~|~"],
        ),
        // Both halves of a swap are there for ingest to net.
        ("UPDATE t SET id = 3 - id", vec!["1|~|a > 2|~|a", "2|~|~ > 1|~|~"]),
        (
            "BEGIN; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; DELETE FROM t WHERE id = 2; COMMIT",
            vec!["2|~|a >"],
        ),
        ("UPDATE t SET a = repeat('x', 100000)", vec![&format!("1|~|~ > 1|~|{long}")]),
        // The TOASTed value is unchanged, so the new row has only a marker.
        ("UPDATE t SET id = 9", vec![&format!("1|~|{long} > 9|~|{long}")]),
        ("TRUNCATE t, other", vec!["truncated"]),
    ] {
        postgres.execute(sql).await?;
        assert!(follower.news().await? == news, "{sql}");
    }
    follower.opened.session.emit(Some(CatalogEvent::Abandoned(vec![ArrangementId(u64::MAX)]))).await?;
    assert_eq!(follower.news().await?, [format!("Abandoned([ArrangementId({})])", u64::MAX)]);
    Ok(())
}

async fn reads_and_the_stream_print_alike(mut options: PostgresOptions) -> Result<()> {
    options.initdb_arguments.push("--encoding=LATIN1".into());
    let schema = r#"ALTER DATABASE postgres SET bytea_output = escape; ALTER DATABASE postgres SET DateStyle = German;
        ALTER ROLE postgres SET TimeZone = 'Asia/Tokyo'; ALTER ROLE postgres SET extra_float_digits = -5;
        CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE TYPE pair AS (x int, y text);
        CREATE DOMAIN short AS varchar(5) NOT NULL;
        CREATE TABLE "é""t" (id int PRIMARY KEY, b bool, y bytea, z timestamptz, d date, i interval, f float8,
            n numeric(6, 2), c char(3), m mood[], p pair, "ü" short COLLATE "POSIX", j jsonb)"#;
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("é\"t").await?;
    let values = r#"1, true, 'a', '2020-01-02 03:04+00', '2020-01-02', '1 day 2 hours', 0.1::float8 + 0.2, 1.5, 'a',
        '{ok}', (1, 'a b'), 'ß', '{"a":1}'"#;
    postgres.execute(&format!(r#"INSERT INTO "é""t" VALUES ({values})"#)).await?;
    follower.news().await?;
    let streamed = follower.changes[0].1.new.clone().unwrap();
    let expected = r#"1|t|\x61|2020-01-02 03:04:00+00|2020-01-02|P1DT2H|0.30000000000000004|1.50|a  |{ok}|(1,"a b")|ß|{"a": 1}"#;
    assert_eq!(show(&streamed), expected);
    // The second key cannot even be written in the database's encoding.
    assert_eq!(follower.read("é\"t", &[11], &["ß", "☃"]).await?.rows, [streamed]);

    let table = follower.table("é\"t");
    let field = |name: &str| KeyForm::JsonText(vec![JsonStep::Field(name.into())]);
    for (part, key, rows) in [
        ((11, KeyForm::Lower(Casing::Ascii)), "ß", 1),
        ((11, KeyForm::Upper(Casing::Ascii)), "ß", 1),
        ((11, KeyForm::Prefix(1)), "ß", 1),
        ((12, KeyForm::JsonNames), "a", 1),
        ((12, field("a")), "1", 1),
        ((12, field("☃")), "1", 0),
        // A function can have only 100 arguments.
        ((12, KeyForm::JsonText(vec![JsonStep::Field("a".into()); 120])), "1", 0),
    ] {
        let keys = [key, "☃"].map(|key| Key::new([Some(key.as_bytes())]));
        assert_eq!(
            follower.read_keys(table.clone(), KeySpec(vec![part]), keys.into()).await?.rows.len(),
            rows
        );
    }
    let [.., moods, pair, short, _] = &table.columns[..] else { panic!() };
    assert_eq!((&moods.ty.kind, moods.ty.dimensions), (&TypeKind::Enum(vec!["sad".into(), "ok".into()]), 1));
    assert_eq!(pair.ty.kind, TypeKind::Composite);
    assert_eq!((&*short.ty.name, short.ty.modifier, &*short.collation.order), ("varchar", 9, "POSIX"));
    assert_eq!((&*pair.collation.order, table.columns[0].indexed, pair.indexed), ("C", true, false));
    Ok(())
}

async fn generated_columns(options: PostgresOptions) -> Result<()> {
    let streamed = options.version >= 18;
    let schema = "CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED, a text)";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    assert_eq!(follower.table("t").columns[1].unavailable.is_none(), streamed);
    postgres.execute("INSERT INTO t (id) VALUES (1); UPDATE t SET a = 'a'").await?;
    let row = if streamed { "1|2|a" } else { "1|~|a" };
    assert!(follower.news().await?[1].ends_with(row));
    assert_eq!(follower.scan("t").await?, [row]);

    postgres.execute("ALTER TABLE t ALTER twice DROP EXPRESSION").await?;
    assert_eq!(follower.news().await?, [if streamed { "Columns([])" } else { "Columns([1])" }]);
    if streamed {
        // Postgres would fail this update if the table stayed in the publication.
        postgres
            .execute("ALTER TABLE t ADD v int GENERATED ALWAYS AS (id) VIRTUAL; UPDATE t SET a = 'b'")
            .await?;
        assert_eq!(follower.news().await?, ["left"]);
        assert!(follower.join("t").await.unwrap_err().to_string().contains("STORED"));
    }
    Ok(())
}

async fn a_role_that_can_read_everything_cannot_forge_a_catalog_event(
    options: PostgresOptions,
) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, a int); CREATE ROLE spy IN ROLE pg_read_all_data;
        GRANT CREATE ON DATABASE postgres TO spy";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let mut forged = sv_model::Table::clone(&follower.table("t"));
    forged.columns[1].name = "b".into();
    let catalog_event = format!("'{}'", serde_json::json!({ "Fact": { "Joined": forged } }));
    let spy = async |sql: &str| postgres.execute(&format!("SET ROLE spy; {sql}")).await;
    let body = format!("convert_to({catalog_event}, 'UTF8')");
    let signed = format!("sha256((secret || pg_current_xact_id()::xid)::bytea || sha256({body})) || {body}");
    for content in [&body, &signed, "''", r"'\xff00'::bytea", "repeat('{', 3000000)"] {
        for transactional in [true, false] {
            let emit = format!("pg_logical_emit_message({transactional}, 'sharedview', {content})");
            spy(&format!("SELECT {emit} FROM sharedview.settings")).await?;
        }
    }
    postgres.execute("INSERT INTO t VALUES (1, 1)").await?;
    assert_eq!(follower.news().await?, ["> 1|1"]);

    let insert =
        |table| format!("INSERT INTO {table} SELECT secret, {catalog_event} FROM sharedview.settings");
    spy("CREATE SCHEMA own; CREATE TABLE own.facts (LIKE sharedview.facts)").await?;
    postgres.execute("ALTER PUBLICATION sharedview ADD TABLE own.facts").await?;
    spy(&insert("own.facts")).await?;
    for sql in [insert("sharedview.facts"), format!("SELECT sharedview.emit({catalog_event})")] {
        assert!(format!("{:?}", spy(&sql).await.unwrap_err()).contains("permission denied"));
    }
    assert_eq!(follower.news().await?, [""; 0]);
    // The forgery lacked only the right to write.
    postgres.execute(&insert("sharedview.facts")).await?;
    assert_eq!(follower.news().await?[0], "joined");
    Ok(())
}

async fn the_doctor_estimates_what_whole_old_rows_add_to_the_wal(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE wide (id int PRIMARY KEY, n int, body text); CREATE TABLE narrow (LIKE wide INCLUDING ALL);
        INSERT INTO wide SELECT id, 0, (SELECT string_agg(md5(id || ' ' || part), '') FROM generate_series(1, 3000) part)
        FROM generate_series(1, 50) id;
        INSERT INTO narrow SELECT id, 0, repeat(md5(id::text), 15) FROM generate_series(1, 500) id;
        UPDATE narrow SET n = 1 WHERE id = 1";
    let (postgres, mut follower) =
        start(options.set("full_page_writes", "off").set("autovacuum", "off"), schema).await?;
    let client = postgres.connect().await?;
    until(&postgres, "SELECT pg_stat_get_tuples_updated('narrow'::regclass) > 0").await?;
    client.batch_execute("VACUUM ANALYZE").await?;
    let findings = doctor(&Config::new(postgres.url())).await?;
    let report: String = findings.iter().map(|found| format!("{} {} ", found.problem, found.fix)).collect();
    for (table, rows, unit, scale) in [("wide", 50.0, "kB", 1e3), ("narrow", 500.0, "bytes", 1.0)] {
        let (before, _) = report
            .split_once(&format!(" {unit} for each update or delete of public.{table},"))
            .expect(&report);
        let estimate = before.rsplit(' ').next().unwrap().parse::<f64>()? * scale;
        let wal_bytes = async || {
            let explain = format!("EXPLAIN (ANALYZE, WAL) UPDATE {table} SET n = n + 1");
            let plan: String =
                client.query(&explain, &[]).await?.iter().map(|row| row.get::<_, String>(0) + " ").collect();
            anyhow::Ok(plan.split_once("bytes=").unwrap().1.split(' ').next().unwrap().parse::<f64>()?)
        };
        let plain = wal_bytes().await?;
        client.batch_execute(&format!("VACUUM FULL {table}")).await?;
        follower.join(table).await?;
        let added = (wal_bytes().await? - plain) / rows;
        assert!((0.8..1.25).contains(&(estimate / added)), "{table}: {estimate} for {added}");
    }
    Ok(())
}
