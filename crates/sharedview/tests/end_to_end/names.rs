//! What the names in a query mean, and migrations that change that and then change it back.

use anyhow::{Context, Result};
use sv_checker::Query;
use sv_testbed::{Engine, Postgres, PostgresOptions};

use crate::mirror::{Mirror, each_version};

const SCHEMA: &str = "SET ROLE app;
    CREATE SCHEMA one; CREATE SCHEMA two;
    CREATE TYPE one.mood AS ENUM ('a', 'b'); CREATE TYPE two.mood AS ENUM ('b', 'a');
    CREATE TYPE up AS ENUM ('a', 'b'); CREATE TYPE down AS ENUM ('b', 'a'); CREATE TYPE name AS ENUM ('b', 'a');
    CREATE TABLE t (id int PRIMARY KEY, a int, b int, m one.mood, w two.mood, u up, d down, n public.name);
    CREATE TABLE twin (LIKE t INCLUDING ALL); CREATE TABLE one.t (LIKE t INCLUDING ALL); CREATE TABLE two.t (LIKE t INCLUDING ALL);
    CREATE TABLE members (id int PRIMARY KEY, team int, spare int, role up);
    INSERT INTO t VALUES (1, 1, 2, 'a', 'a', 'a', 'a', 'a'), (2, 2, 1, 'b', 'b', 'b', 'b', 'b');
    INSERT INTO members VALUES (1, 1, 2, 'a')";

async fn start(options: PostgresOptions, role: &str) -> Result<(Postgres, Engine)> {
    println!("on Postgres {} as {role}", options.version);
    let postgres = Postgres::start_with(options).await?;
    let app = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app";
    postgres.execute(&format!("{app}; {SCHEMA}")).await?;
    let engine = Engine::start(&postgres.url().replace("//postgres:", &format!("//{role}:"))).await?;
    Ok((postgres, engine))
}

/// `rename` is a command with `{}` for the old name, and the new name follows it.
fn swap(rename: &str, first: &str, second: &str) -> [String; 2] {
    let steps = [(first, "passing"), (second, first), ("passing", second)];
    let swap = steps.map(|(old, new)| format!("{} {new}", rename.replace("{}", old))).join("; ");
    [swap.clone(), swap]
}

#[tokio::test]
async fn a_migration_that_is_undone_while_a_client_is_away_makes_it_refetch_and_no_other() -> Result<()> {
    let ids = |filter: &str| Query::new("t", filter).columns(&["id"]);
    let pair = |change: &str, undo: &str| [change.to_owned(), undo.to_owned()];
    let correlated = |outer: &str| ids(&format!("EXISTS (SELECT FROM members WHERE team = {outer})"));
    let joined = |output: &str| {
        ids(&format!("id IN (SELECT {output} FROM members JOIN twin ON twin.id = members.id)"))
    };
    let columns =
        |table: &str, first, second| swap(&format!("ALTER TABLE {table} RENAME {{}} TO"), first, second);
    // The migration and its undoing, the shapes whose meaning it changes, and one whose meaning it does not.
    let cases = [
        (
            columns("t", "a", "b"),
            vec![Query::all("t"), ids("a = 1"), Query::all("t").columns(&["id", "b"])],
            ids("u = 'a'"),
        ),
        (
            columns("members", "team", "spare"),
            vec![ids("a IN (SELECT team FROM members)")],
            ids("id IN (SELECT id FROM members)"),
        ),
        (columns("members", "id", "spare"), vec![ids("a IN (SELECT id FROM members)")], correlated("a")),
        (pair("ALTER TABLE t ADD c int", "ALTER TABLE t DROP c"), vec![Query::all("t")], ids("a = 1")),
        (
            pair("ALTER TABLE members ADD a int", "ALTER TABLE members DROP a"),
            vec![correlated("a")],
            correlated("t.a"),
        ),
        (
            pair("ALTER TABLE members RENAME spare TO b", "ALTER TABLE members RENAME b TO spare"),
            vec![correlated("b"), joined("b")],
            joined("twin.b"),
        ),
        (swap("ALTER TABLE {} RENAME TO", "t", "twin"), vec![ids("true")], Query::all("members")),
        (
            swap("ALTER SCHEMA {} RENAME TO", "one", "two"),
            vec![Query::all("one.t"), ids("'a'::one.mood < 'b'")],
            ids("m = 'a'"),
        ),
        (
            swap("ALTER TYPE {} RENAME TO", "up", "down"),
            vec![ids("'a'::up < 'b'"), ids("u = 'a'::up")],
            ids("u = 'a'"),
        ),
        (
            swap("ALTER TYPE up RENAME VALUE '{}' TO", "a", "b")
                .map(|sql| sql.replace("TO ", "TO '").replace(';', "';") + "'"),
            vec![ids("'a'::up < 'b'"), ids("a IN (SELECT team FROM members WHERE role = 'a')")],
            correlated("a"),
        ),
    ];
    for options in each_version() {
        let (postgres, engine) = start(options, "postgres").await?;
        for ([change, undo], changed, unchanged) in &cases {
            let mut mirrors = Vec::new();
            // The first to come back also waits until the engine has seen the undoing.
            for query in [unchanged].into_iter().chain(changed) {
                mirrors.push(Mirror::synced(query, &postgres, &engine).await?);
            }
            for sql in [change, "UPDATE t SET a = b, b = a", undo] {
                postgres.execute(sql).await?;
            }
            let mut refetches = Vec::new();
            for mirror in &mut mirrors {
                mirror.check(&postgres, &engine).await.context(change.clone())?;
                refetches.push(mirror.refetches);
            }
            assert_eq!(refetches, [vec![0], vec![1; changed.len()]].concat(), "{change}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_cast_means_the_enum_that_it_does_in_postgres_or_is_refused() -> Result<()> {
    for (options, role) in each_version().into_iter().flat_map(|it| [(it.clone(), "postgres"), (it, "app")]) {
        let (postgres, engine) = start(options, role).await?;
        let query = |filter: &str| Query::new("t", filter).columns(&["id"]);
        let mut mirrors = Vec::new();
        for filter in
            ["'a'::one.mood < 'b'", "'a'::two.mood < 'b'", "'a'::public.name < 'b'", "'a'::\"up\" < 'b'"]
        {
            mirrors.push(Mirror::synced(&query(filter), &postgres, &engine).await?);
        }
        Mirror::synced(&query("w > 'b'::two.mood AND m = ANY ('{a}'::one.mood[])"), &postgres, &engine)
            .await?;
        for filter in ["m = 'a'::two.mood", "m = 'a'::mood", "u = 'a'::one.up", "'a'::name < 'b'"] {
            let refusal = Mirror::new(&query(filter)).poll(&engine).await.expect_err(filter);
            assert!(refusal.to_string().starts_with("400"), "{filter}: {refusal}");
        }
        for [sql, _] in
            [swap("ALTER SCHEMA {} RENAME TO", "one", "two"), swap("ALTER TYPE {} RENAME TO", "up", "down")]
        {
            postgres.execute(&sql).await?;
            for mirror in &mut mirrors {
                mirror.check(&postgres, &engine).await.context(sql.clone())?;
            }
        }
    }
    Ok(())
}
