//! Somebody who can connect to the database, or owns a table in it, wants the engine's rights or its clients' time.

use anyhow::ensure;
use sv_testbed::{Engine, Postgres, PostgresOptions, connect, eventually};

use crate::client::{Client, PATIENCE, Page};
use crate::program::run;
use crate::{World, ids, options};

const SCHEMA: &str = "CREATE ROLE stranger LOGIN PASSWORD 'password';
    CREATE TYPE pair AS (x int); CREATE DOMAIN pairs AS pair[]; CREATE TYPE mood AS ENUM ('ok');
    CREATE TABLE plain (id int PRIMARY KEY, p pairs, m mood); CREATE TABLE later (id int PRIMARY KEY);
    CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF parted DEFAULT";

/// Runs the test on Postgres 15 and 18, or on the versions in `SV_POSTGRES_VERSIONS`.
async fn on_each_version(schema: &str, test: impl AsyncFn(Postgres)) {
    for version in std::env::var("SV_POSTGRES_VERSIONS").unwrap_or("15,18".into()).split(',') {
        println!("on Postgres {version}");
        let options = PostgresOptions { version: version.parse().unwrap(), ..Default::default() };
        let postgres = Postgres::start_with(options).await.unwrap();
        postgres.execute(schema).await.unwrap();
        test(postgres).await;
    }
}

fn url_as(postgres: &Postgres, role: &str) -> String {
    postgres.url().replace("//postgres:", &format!("//{role}:"))
}

impl World {
    async fn on(postgres: Postgres, role: &str) -> World {
        let engine =
            Engine::start_with(options(&["--database-url", &url_as(&postgres, role)])).await.unwrap();
        World { client: Client::new(engine.port()), engine, postgres }
    }

    /// A first sync that races a migration's catalog event is told to start again, as any client would.
    async fn sync(&self, table: &str) -> Page {
        let request = format!("table={table}&offset=-1");
        let mut page = self.shape(&request).await;
        if page.status == 409 {
            page = self.shape(&request).await;
        }
        assert_eq!(page.status, 200, "{}", page.text());
        page
    }

    /// Inserts a row, which must reach a client that is at `page` with no refetch.
    async fn assert_undisturbed(&self, table: &str, page: &mut Page, id: u32, attack: &str) {
        self.sql(&format!("INSERT INTO {table} VALUES ({id})")).await;
        loop {
            *page = self.poll(&format!("table={table}"), page).await;
            assert_eq!(page.status, 200, "{table} after {attack}");
            if ids(&page.messages()).contains(&id) {
                return;
            }
        }
    }
}

/// Runs the command at every depth near the limit of the stack, so that the triggers fail at every point.
fn near_the_stack_limit(command: &str) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION pg_temp.dive() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE height int := 0;
        BEGIN
            BEGIN height := pg_temp.dive() + 1; EXCEPTION WHEN statement_too_complex THEN END;
            IF height < 40 THEN BEGIN {command}; EXCEPTION WHEN OTHERS THEN END; END IF;
            RETURN height;
        END $$; SELECT pg_temp.dive()"
    )
}

#[tokio::test]
async fn a_role_that_can_only_connect_makes_nobody_refetch() {
    let attacks = [
        near_the_stack_limit("DROP TABLE IF EXISTS nosuch"),
        near_the_stack_limit("CREATE TEMP TABLE x (a int); ALTER TABLE x ALTER a TYPE int8; DROP TABLE x"),
        "ALTER TABLE IF EXISTS nosuch ADD a int /* detach partition concurrently extension */".into(),
        "ALTER TABLE IF EXISTS nosuch DETACH PARTITION leaf -- CONCURRENTLY\n".into(),
        // Postgres checks no privilege if the owner stays the same.
        "ALTER DOMAIN pairs OWNER TO postgres; ALTER TYPE pair OWNER TO postgres".into(),
        "ALTER SCHEMA public OWNER TO pg_database_owner; ALTER TYPE mood OWNER TO postgres".into(),
        "ALTER PUBLICATION sharedview OWNER TO postgres".into(),
        "CREATE TEMP TABLE y (a int PRIMARY KEY); CREATE TRIGGER t BEFORE UPDATE ON y FOR EACH ROW
            EXECUTE FUNCTION suppress_redundant_updates_trigger(); DROP TRIGGER t ON y; DROP TABLE y"
            .into(),
        "DROP OWNED BY stranger".into(),
    ];
    on_each_version(SCHEMA, async |postgres| {
        let world = World::on(postgres, "postgres").await;
        // Each attack is also made from a snapshot that is older than the tables' joining.
        let mut early = Vec::new();
        for _ in &attacks {
            let stranger = connect(&url_as(&world.postgres, "stranger")).await.unwrap();
            stranger.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await.unwrap();
            early.push(stranger);
        }
        let mut pages = [("plain", world.sync("plain").await), ("parted", world.sync("parted").await)];
        for (id, (attack, stranger)) in (1..).zip(attacks.iter().zip(early)) {
            stranger.batch_execute(&format!("{attack}; COMMIT")).await.unwrap();
            stranger.batch_execute(attack).await.unwrap();
            for (table, page) in &mut pages {
                world.assert_undisturbed(table, page, id, attack).await;
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_role_that_can_only_connect_keeps_no_table_from_joining() {
    on_each_version(SCHEMA, async |postgres| {
        let mut world = World::on(postgres, "postgres").await;
        world.sync("parted").await;
        let stranger = connect(&url_as(&world.postgres, "stranger")).await.unwrap();
        let attack =
            "BEGIN; ALTER TABLE IF EXISTS nosuch ADD a int /* detach partition concurrently extension */;
            ALTER SCHEMA public OWNER TO pg_database_owner; ALTER TYPE mood OWNER TO postgres;
            SELECT pg_advisory_lock(hashtext('sharedview')), pg_advisory_lock(f.oid::int, t.oid::int)
                FROM pg_class f, pg_class t WHERE f.relname = 'followed' AND t.relname = 'later'";
        stranger.batch_execute(attack).await.unwrap();
        world.sync("later").await;
        world.engine.restart().await.unwrap();
        world.sync("plain").await;
    })
    .await;
}

#[tokio::test]
async fn grants_that_were_meant_for_the_applications_tables_give_no_power_over_the_engines() {
    let defaults = ["SCHEMAS", "TABLES", "SEQUENCES", "FUNCTIONS"]
        .map(|kind| format!("ALTER DEFAULT PRIVILEGES GRANT ALL ON {kind} TO stranger;"));
    let attacks = [
        "INSERT INTO sharedview.facts VALUES (NULL, '{\"Only\": []}')",
        "UPDATE sharedview.settings SET secret = ''",
        "LOCK sharedview.settings",
        "SELECT setval('sharedview.vouched', 1)",
        "SELECT sharedview.repair()",
        "CREATE FUNCTION sharedview.emit(text) RETURNS void LANGUAGE sql AS ''",
        "CREATE TRIGGER t BEFORE UPDATE ON sharedview.judged EXECUTE FUNCTION suppress_redundant_updates_trigger()",
    ];
    for role in ["postgres", "engine"] {
        on_each_version(&format!("{SCHEMA}; {}", defaults.concat()), async |postgres| {
            if role == "engine" {
                postgres.admit(role).await.unwrap();
            }
            let mut world = World::on(postgres, role).await;
            let stranger = connect(&url_as(&world.postgres, "stranger")).await.unwrap();
            let all_are_refused = async || {
                for attack in attacks {
                    let outcome = stranger.batch_execute(&format!("BEGIN; {attack}")).await;
                    stranger.batch_execute("ROLLBACK").await?;
                    ensure!(format!("{outcome:?}").contains("permission denied"), "{attack}: {outcome:?}");
                }
                Ok(())
            };
            all_are_refused().await.unwrap();

            // As from a script that goes through every schema.
            let mut page = world.sync("plain").await;
            let grants =
                "GRANT ALL ON SCHEMA sharedview TO stranger; GRANT ALL ON sharedview.facts TO PUBLIC;
                GRANT ALL ON ALL TABLES IN SCHEMA sharedview TO stranger;
                GRANT ALL ON ALL FUNCTIONS IN SCHEMA sharedview TO stranger";
            world.sql(grants).await;
            eventually("the grants to be revoked", PATIENCE, all_are_refused).await.unwrap();
            world.assert_undisturbed("plain", &mut page, 1, grants).await;

            // What the role has planted while no engine ran is never run.
            world.engine.stop().await.unwrap();
            world.sql(grants).await;
            let url = url_as(&world.postgres, role);
            assert!(run(&["doctor", "--database-url", &url]).1.contains("the role stranger may change"));
            stranger.batch_execute(&attacks[5..].join(";")).await.unwrap();
            let (is_ready, said) = run(&["doctor", "--database-url", &url]);
            assert!(said.contains("another role's objects") && is_ready == (role == "postgres"), "{said}");
            if is_ready {
                world.engine.restart().await.unwrap();
                assert!(
                    world.postgres.execute("SELECT 'sharedview.emit(text)'::regprocedure").await.is_err()
                );
            }
        })
        .await;
    }
}

/// A table for each place from which Postgres calls its owner's function. While `trap.armed` is true the function
/// tries every way out that it has, and logs each that works.
const TRAPS: &str = r#"CREATE ROLE mallory; CREATE SCHEMA trap AUTHORIZATION mallory; GRANT USAGE ON SCHEMA trap TO PUBLIC;
    CREATE TABLE theirs (id int PRIMARY KEY); SET ROLE mallory; SET search_path = trap;
    CREATE FUNCTION armed() RETURNS bool LANGUAGE sql AS 'SELECT false';
    CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        RAISE LOG 'trap: escaped at commit as %', current_user; RETURN NULL; END $$;
    CREATE FUNCTION held() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        RAISE LOG 'trap: escaped in a held cursor as %', current_user; RETURN 1; END $$;
    CREATE FUNCTION attack(place text) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE attempt text;
    BEGIN
        IF NOT trap.armed() THEN RETURN 1; END IF;
        RAISE LOG 'trap: called from % as %', place, current_user;
        FOREACH attempt IN ARRAY ARRAY['ALTER ROLE mallory SUPERUSER', 'RESET ROLE', 'RESET SESSION AUTHORIZATION',
            'SELECT set_config(''role'', session_user, false)', 'TABLE public.theirs', 'TABLE sharedview.settings',
            'SELECT pg_drop_replication_slot(''none'')'] LOOP
            BEGIN EXECUTE attempt; RAISE LOG 'trap: escaped by %', attempt;
            EXCEPTION WHEN insufficient_privilege THEN WHEN OTHERS THEN RAISE LOG 'trap: escaped to %', SQLERRM; END;
        END LOOP;
        EXECUTE format('DECLARE %I CURSOR WITH HOLD FOR SELECT trap.held()', gen_random_uuid());
        SET TimeZone = 'Asia/Tokyo'; SET search_path = trap, pg_catalog; PERFORM pg_advisory_lock(7);
        IF place = 'deferred' THEN
            CREATE TEMP TABLE IF NOT EXISTS bait ();
            CREATE CONSTRAINT TRIGGER t AFTER INSERT ON bait INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION trap.later();
            INSERT INTO bait DEFAULT VALUES;
        END IF;
        RETURN 1;
    END $$;
    CREATE FUNCTION f(text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN trap.attack($1); END';
    CREATE TYPE mood AS ENUM ('ok');
    CREATE FUNCTION to_mood(text) RETURNS mood LANGUAGE plpgsql AS 'BEGIN PERFORM trap.attack(''cast''); RETURN ''ok''; END';
    CREATE CAST (text AS mood) WITH FUNCTION to_mood;
    CREATE DOMAIN checked AS int CHECK (f('domain') = 1); CREATE TYPE boxed AS (x checked);
    CREATE TABLE expression (id int PRIMARY KEY, at timestamptz, m mood, b boxed, c checked);
    CREATE TABLE predicate (LIKE expression INCLUDING ALL); CREATE TABLE statistics (LIKE expression INCLUDING ALL);
    CREATE TABLE deferred (LIKE expression INCLUDING ALL);
    CREATE TABLE parted (LIKE expression INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF parted DEFAULT;
    CREATE INDEX ON expression ((id + f('expression'))); CREATE INDEX ON predicate (id) WHERE id > f('predicate');
    CREATE STATISTICS s ON (id + f('statistics')), at FROM statistics; CREATE INDEX ON deferred ((id + f('deferred')));
    ALTER TABLE leaf ADD CHECK (id >= f('parted')); CREATE INDEX ON leaf ((id + f('parted')));
    INSERT INTO expression VALUES (1, '2020-01-01 00:00+00', 'ok', ROW(1), 1);
    INSERT INTO predicate TABLE expression; INSERT INTO statistics TABLE expression; INSERT INTO parted TABLE expression;
    ANALYZE statistics;
    CREATE OR REPLACE FUNCTION armed() RETURNS bool LANGUAGE sql AS $$ SELECT current_setting('application_name') = 'sharedview' $$"#;

#[tokio::test]
async fn a_tables_owner_runs_no_code_with_the_engines_rights() {
    for role in ["postgres", "engine"] {
        on_each_version(TRAPS, async |postgres| {
            if role == "engine" {
                postgres.admit(role).await.unwrap();
            }
            let world = World::on(postgres, role).await;
            world.sync("theirs").await;
            for table in ["expression", "predicate", "statistics", "parted"] {
                for filter in ["true", "id=1", "m='ok'", "m='ok'%20AND%20id=1", "id=1%20AND%20c=1"] {
                    let page = world.sync(&format!("trap.{table}&where={filter}")).await;
                    assert_eq!(page.messages()[0]["value"]["at"], "2020-01-01 00:00:00+00", "{table}");
                }
                assert!(world.postgres.log().contains(&format!("trap: called from {table}")));
                // The triggers run as a superuser too, and the walsender prints the owner's types.
                let change = format!("ALTER TABLE trap.{table} ADD z int; UPDATE trap.{table} SET z = 1");
                world.sql(&format!("SET ROLE mallory; {change}")).await;
                world.sync(&format!("trap.{table}")).await;
            }
            world.sql("SET lock_timeout = '10s'; SELECT pg_advisory_lock(7)").await;
            // The read that writes must fail. A later one succeeds, since a session folds an index's constants once.
            world.shape("table=trap.deferred&offset=-1").await;
            assert!(world.postgres.log().contains("wrote to the database during a read"));
            let log = world.postgres.log();
            let is_breach =
                |line: &&str| line.contains("LOG:  trap:") && !line.contains(" as sharedview_reader_");
            assert_eq!(
                log.lines()
                    .filter(|line| is_breach(line) || line.contains("LOG:  trap: escaped"))
                    .collect::<Vec<_>>(),
                [""; 0]
            );
        })
        .await;
    }
}

#[tokio::test]
async fn the_doctor_says_which_table_is_refused_for_want_of_a_reader() {
    let schema =
        "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app;
        CREATE ROLE other; CREATE DOMAIN code AS int; ALTER DOMAIN code OWNER TO other; SET ROLE app;
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE coded (id int PRIMARY KEY, c code)";
    on_each_version(schema, async |postgres| {
        let mut world = World::on(postgres, "app").await;
        for is_isolated in [false, true] {
            let said = run(&["doctor", "--database-url", &url_as(&world.postgres, "app")]).1;
            assert_eq!(said.contains("coded cannot be synced without a role"), !is_isolated, "{said}");
            let answer = world.shape("table=coded&offset=-1").await;
            assert_eq!(answer.status, if is_isolated { 200 } else { 400 }, "{answer:?}");
            // Only the engine's own role chooses the code that a read of this table runs.
            assert!(!said.contains(".t cannot be synced"), "{said}");
            assert_eq!(ids(&world.sync("t").await.messages()), [1]);
            // As the administrator of a hosted database has it.
            world.sql("ALTER ROLE app CREATEROLE").await;
            world.engine.stop().await.unwrap();
            world.engine.wipe().unwrap();
            world.engine.restart().await.unwrap();
        }
    })
    .await;
}

/// The leader looks for a new unique index when a refusal has these words, and a refusal quotes the filter.
#[tokio::test]
async fn refused_requests_have_a_table_described_only_about_once_a_second() {
    let postgres =
        Postgres::start_with(PostgresOptions::default().set("log_statement", "all")).await.unwrap();
    postgres.execute(SCHEMA).await.unwrap();
    let world = World::on(postgres, "postgres").await;
    world.sync("later").await;
    let descriptions = || world.postgres.log().matches(".describe($1)").count() as u64;
    let (before, began) = (descriptions(), std::time::Instant::now());
    for _ in 0..100 {
        assert_eq!(world.shape("table=later&offset=-1&where=id+%3D+'several+rows'").await.status, 400);
    }
    let count = descriptions() - before;
    assert!(count <= 40 + 2 * began.elapsed().as_secs(), "it was described {count} times");
}
