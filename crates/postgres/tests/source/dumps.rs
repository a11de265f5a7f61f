//! Each kind of dump, as each release left it, through `pg_dump`, `pg_restore` and `psql`. See `sql/clean_restores.sql`.

use std::path::Path;

use anyhow::{Result, ensure};
use sv_model::Catalog;
use sv_postgres::{Config, PostgresSource, uninstall};
use sv_testbed::{Engine, EngineOptions, Postgres, PostgresOptions, earlier_engine, eventually};

use crate::follower::{Follower, LIMIT, ROLES, Role, obey_doctor, set_up, source_config, until};

/// Syncing `deferred` puts one of our triggers on it. Before Postgres 18, syncing `orders` makes the guard against `pg_upgrade`.
const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
    CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
    CREATE TABLE orders (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (n * 2) STORED); INSERT INTO orders VALUES (1, 0)";

const CLEAN: &str = "pg_restore --clean --if-exists";

struct Database {
    postgres: Postgres,
    role: Role,
    url: String,
}

impl Database {
    /// Has a release, or else this build, sync `t` and `deferred`, and dumps that to the file `dump`.
    async fn dumped(release: Option<&Path>, version: u32, role: Role) -> Result<Database> {
        let postgres = Postgres::start_with(PostgresOptions { version, ..Default::default() }).await?;
        let is_admitted = role == Role::Admitted;
        let mut url = set_up(&postgres, if is_admitted { Role::Superuser } else { role }, TABLES).await?;
        if is_admitted {
            url = postgres.create_role("engine").await?;
        }
        let database = Database { postgres, role, url };
        match release {
            Some(release) => database.sync_with(release, &["t", "deferred"]).await?,
            None => database.sync(&["deferred"]).await?,
        }
        database.run("pg_dump -Fc > dump").await?;
        Ok(database)
    }

    async fn sync_with(&self, release: &Path, tables: &[&str]) -> Result<()> {
        if self.role == Role::Admitted {
            self.postgres.follow_doctor(release, &self.url).await?;
        }
        let options = EngineOptions { binary: Some(release.into()), ..Default::default() };
        let mut engine = Engine::start_with(options.flag("--database-url", &self.url)).await?;
        for table in tables {
            let shape = format!("/v1/shape?table={table}&columns=id&offset=-1");
            eventually("a first sync", LIMIT, async || {
                let answer = engine.get(&shape).await?;
                ensure!(answer.0 == 200, "{answer:?}");
                Ok(())
            })
            .await?;
        }
        engine.stop().await.map(drop)
    }

    /// Has this build sync `t` and these tables. The SQL that the doctor prints is the only help that it gets.
    async fn sync(&self, tables: &[&str]) -> Result<()> {
        if self.role == Role::Admitted {
            obey_doctor(&self.postgres, &self.url).await?;
        }
        let source = PostgresSource::new(source_config(&self.url))?;
        let follower = eventually("a working session", LIMIT, async || {
            let mut follower = Follower::take(&source, Catalog::default()).await?;
            for table in tables.iter().chain(&["t"]) {
                follower.join(table).await?;
            }
            self.postgres.execute("UPDATE t SET n = n").await?;
            let news = follower.news().await?;
            ensure!(news == ["1|0 > 1|0"], "{news:?}");
            Ok(follower)
        });
        follower.await?.stop(&self.postgres).await.map(drop)
    }

    /// Admissions are lost with the schema, and the doctor never offers a table twice.
    async fn mend(&self) -> Result<()> {
        if self.role == Role::Admitted {
            obey_doctor(&self.postgres, &self.url).await?;
            let admit =
                "SELECT sharedview.admit_relation(it) FROM unnest('{t,deferred,orders}'::regclass[]) it";
            self.postgres.execute(admit).await?;
        }
        self.sync(&["deferred", "orders"]).await
    }

    async fn run(&self, script: &str) -> Result<()> {
        let errors = self.postgres.shell(script).await?;
        ensure!(errors.is_empty(), "{script}: {errors:#?}");
        Ok(())
    }

    /// Each round upgrades the schema, makes the guard, and loses the row of `t`, which the restore must bring back.
    async fn restores_cleanly(&self) -> Result<()> {
        // Only an event trigger can give a restore the objects of an earlier release to drop.
        let if_exists = if self.role == Role::Owner { "--if-exists" } else { "" };
        for how in [
            "--if-exists --single-transaction -d postgres dump",
            &format!("{if_exists} -d postgres dump"),
            "--if-exists -f - dump | psql",
        ] {
            self.sync(&["deferred", "orders"]).await?;
            self.postgres.execute("DELETE FROM t").await?;
            self.run(&format!("pg_restore --clean {how}")).await?;
        }
        self.sync(&["deferred", "orders"]).await?;
        self.run("pg_dump -U app postgres > owners.sql").await?;
        self.uninstall().await
    }

    async fn uninstall(&self) -> Result<()> {
        uninstall(&Config::new(self.postgres.url())).await?;
        let is_gone = "SELECT NOT EXISTS (SELECT FROM pg_namespace WHERE nspname ~ '^sharedview'
            UNION ALL SELECT FROM pg_event_trigger UNION ALL SELECT FROM pg_publication)";
        until(&self.postgres, is_gone).await
    }
}

/// Makes a test that runs for each of the roles, on a dump of a release or of this build.
macro_rules! for_roles {
    ($test:ident, $commit:expr, $roles:expr, $version:expr, $body:expr) => {
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $test() -> Result<()> {
            let release = Option::<&str>::map($commit, earlier_engine).transpose()?;
            for role in $roles {
                let database = Database::dumped(release.as_deref(), $version, role).await?;
                $body(&database).await?;
            }
            Ok(())
        }
    };
}

const WITH_EVENT_TRIGGERS: [Role; 2] = [Role::Superuser, Role::Admitted];

for_roles!(a_clean_restore_of_this_builds_dump, None, ROLES, 17, Database::restores_cleanly);
for_roles!(a_clean_restore_on_18, None, ROLES, 18, Database::restores_cleanly);

mod of_releases {
    use super::*;

    // With `Role::Owner` this fails if a build adds anything to the engine's schema, or changes a function's arguments.
    for_roles!(a_clean_restore_of_abec9e5b, Some("abec9e5b"), ROLES, 17, Database::restores_cleanly);
    for_roles!(
        a_clean_restore_of_4bf6f264,
        Some("4bf6f264"),
        WITH_EVENT_TRIGGERS,
        17,
        Database::restores_cleanly
    );
    for_roles!(
        a_clean_restore_of_e2cbe868,
        Some("e2cbe868"),
        WITH_EVENT_TRIGGERS,
        18,
        Database::restores_cleanly
    );
    for_roles!(a_failed_restore_of_4bf6f264_is_mended, Some("4bf6f264"), ROLES, 17, is_mended_after_failures);

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_clean_restore_of_abec9e5b_with_its_guard() -> Result<()> {
        let release = earlier_engine("abec9e5b")?;
        for role in ROLES {
            let database = Database::dumped(Some(&release), 17, role).await?;
            database.sync_with(&release, &["orders"]).await?;
            database.run("pg_dump -Fc > dump").await?;
            database.restores_cleanly().await?;
        }
        Ok(())
    }
}

for_roles!(a_failed_restore_of_this_builds_dump_is_mended, None, ROLES, 17, is_mended_after_failures);

async fn is_mended_after_failures(database: &Database) -> Result<()> {
    let mixed = "psql -c 'DROP FUNCTION IF EXISTS sharedview.drop_unlisted CASCADE'";
    let script = format!("{CLEAN} -f - dump");
    // The application's own objects are then put back, so that only ours are left damaged.
    let application = format!("{CLEAN} --schema public -d postgres dump");
    for failure in [
        format!("{mixed}; {CLEAN} -d postgres dump"),
        format!("{mixed}; {CLEAN} --no-comments -d postgres dump"),
        "pg_restore -d postgres dump".into(),
        format!("{script} | awk '/^DROP FUNCTION/ && ++n > 100 {{ exit }} 1' | psql; {application}"),
        format!("{script} | awk '/^CREATE FUNCTION/ && ++n > 100 {{ exit }} 1' | psql; {application}"),
        format!("{script} | awk '/^COPY/ {{ exit }} 1' | psql; {application}"),
    ] {
        println!("{failure}");
        for then_uninstall in [true, false] {
            database.mend().await?;
            database.postgres.shell(&failure).await?;
            if then_uninstall {
                database.uninstall().await?;
            }
        }
    }
    database.mend().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_application_can_update_any_copy_on_18() -> Result<()> {
    let database = Database::dumped(None, 17, Role::Superuser).await?;
    let shared =
        "CREATE TABLE shared (LIKE orders INCLUDING ALL); CREATE PUBLICATION theirs FOR TABLE shared";
    database.postgres.execute(shared).await?;
    database.sync(&["orders", "shared"]).await?;
    let new = Postgres::start_with(PostgresOptions { version: 18, ..Default::default() }).await?;
    let (flags, port) = ("--no-owner --no-privileges", new.port());
    let copy = |part: &str| format!("pg_dump {flags} {part} | psql -p {port} -d copy");
    let restore = |how: &str| format!("pg_dump -Fc > dump; pg_restore {flags} {how} -p {port} -d copy dump");
    for script in [
        copy(""),
        copy("--schema-only"),
        format!("{}; {}", copy("--schema-only"), copy("--data-only")),
        copy("--exclude-table-data='sharedview*.*'"),
        restore("--schema-only --single-transaction"),
        restore("--schema-only --jobs 4"),
        // A dump of the copy has nothing that was left for its first restore.
        format!(
            "{}; pg_dump -p {port} -d copy -Fc > dump; {CLEAN} -p {port} -d copy dump",
            copy("--schema-only")
        ),
    ] {
        new.execute("CREATE DATABASE copy").await?;
        database.run(&script).await?;
        let updates = "INSERT INTO orders VALUES (2, 0); UPDATE orders SET n = 1; UPDATE shared SET n = 1";
        let errors = new.shell(&format!("psql -d copy -c '{updates}'")).await?;
        assert_eq!(errors, [""; 0], "{script}");
        new.execute("DROP DATABASE copy WITH (FORCE)").await?;
    }
    Ok(())
}

/// Syncs tables that the dump lacks, and which the restore therefore leaves, though not the functions of our triggers on them.
async fn restores_beside_later_tables(database: &Database) -> Result<()> {
    for (table, definition) in [
        ("later", "(id int PRIMARY KEY DEFERRABLE)"),
        (
            "parts",
            "(id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parts DEFAULT",
        ),
    ] {
        let create = format!(
            "SET ROLE app; CREATE TABLE {table} {definition}; RESET ROLE; SELECT sharedview.admit(NULL::{table})"
        );
        database.postgres.execute(&create).await?;
        if database.role == Role::Admitted {
            database.postgres.execute(&format!("GRANT SELECT ON {table} TO engine")).await?;
        }
        database.sync(&[table]).await?;
        database.run(&format!("{CLEAN} --single-transaction -d postgres dump")).await?;
    }
    database.sync(&[]).await
}

for_roles!(a_clean_restore_beside_later_tables, None, WITH_EVENT_TRIGGERS, 18, restores_beside_later_tables);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "cannot drop function sharedview.on_unchecked_write()")]
async fn known_issue_without_event_triggers_a_later_table_fails_a_clean_restore() {
    let database = Database::dumped(None, 18, Role::Owner).await.unwrap();
    restores_beside_later_tables(&database).await.unwrap();
}

/// The dump lists the event trigger by its present name, so the restore drops that before it meets our trigger on the table.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "cannot drop function sharedview.on_unchecked_write()")]
async fn known_issue_a_table_that_the_dump_excludes_fails_a_clean_restore() {
    let database = Database::dumped(None, 18, Role::Superuser).await.unwrap();
    database.run("pg_dump -Fc --exclude-table=deferred > dump").await.unwrap();
    database.run(&format!("{CLEAN} --single-transaction -d postgres dump")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dump_that_excludes_a_table_restores_cleanly_once_our_triggers_are_dropped() -> Result<()> {
    let database = Database::dumped(None, 18, Role::Superuser).await?;
    database.run("pg_dump -Fc --exclude-table=deferred > dump").await?;
    let remedy = "DROP FUNCTION sharedview.truncated, sharedview.on_unchecked_write CASCADE";
    database.postgres.execute(remedy).await?;
    database.run(&format!("{CLEAN} --single-transaction -d postgres dump")).await?;
    database.sync(&["deferred"]).await
}
