//! The roles that RDS, Cloud SQL, Supabase and Neon give their customers, on an ordinary server.
//! `journal/design/postgres.md` says which of their rights are real here, and which are emulated.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use sv_model::Catalog;
use sv_postgres::{Config, Finding, Severity, doctor, install_sql, uninstall};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, url_as};

on_each_version!(the_administrators_role_is_enough, so_is_a_role_that_the_administrator_has_admitted);

struct Provider {
    name: &'static str,
    /// Makes the customer's role, which is called `admin` here, and whatever else a new database has.
    roles: &'static str,
}

const PROVIDERS: [Provider; 4] = [
    Provider {
        name: "RDS",
        roles: "CREATE ROLE rds_replication; CREATE ROLE rds_superuser IN ROLE pg_monitor, pg_signal_backend;
            GRANT rds_replication TO rds_superuser WITH ADMIN OPTION;
            CREATE ROLE admin LOGIN CREATEDB CREATEROLE NOREPLICATION IN ROLE rds_superuser;
            ALTER DATABASE postgres OWNER TO admin",
    },
    Provider {
        name: "Cloud SQL",
        roles: "CREATE ROLE cloudsqlsuperuser CREATEDB CREATEROLE IN ROLE pg_monitor, pg_signal_backend;
            CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE cloudsqlsuperuser;
            ALTER DATABASE postgres OWNER TO cloudsqlsuperuser",
    },
    Provider {
        name: "Supabase",
        roles: "CREATE ROLE supabase_admin SUPERUSER; CREATE ROLE supabase_auth_admin; CREATE ROLE anon;
            CREATE ROLE admin LOGIN CREATEDB CREATEROLE REPLICATION BYPASSRLS
                IN ROLE anon, pg_monitor, pg_read_all_data, pg_signal_backend;
            ALTER DATABASE postgres OWNER TO admin;
            ALTER DEFAULT PRIVILEGES FOR ROLE admin IN SCHEMA public GRANT ALL ON TABLES TO anon;
            CREATE SCHEMA auth AUTHORIZATION supabase_auth_admin; SET ROLE supabase_auth_admin;
            CREATE TABLE auth.users (id int PRIMARY KEY); CREATE TABLE auth.sessions (id int PRIMARY KEY);
            ALTER TABLE auth.users ENABLE ROW LEVEL SECURITY; RESET ROLE",
    },
    Provider {
        name: "Neon",
        roles: "CREATE ROLE neon_superuser CREATEDB CREATEROLE REPLICATION BYPASSRLS
                IN ROLE pg_monitor, pg_read_all_data, pg_write_all_data;
            CREATE ROLE admin LOGIN CREATEDB CREATEROLE REPLICATION BYPASSRLS IN ROLE neon_superuser;
            ALTER DATABASE postgres OWNER TO admin",
    },
];

const TABLES: &str =
    "CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE t (id int PRIMARY KEY, m mood, v varchar(5));
    CREATE TABLE parted (id int PRIMARY KEY, a text) PARTITION BY RANGE (id);
    CREATE TABLE leaf PARTITION OF parted FOR VALUES FROM (0) TO (10);
    INSERT INTO t VALUES (1, 'ok', 'v'); INSERT INTO parted VALUES (1, 1)";

/// In stock Postgres, membership of a role cannot give the right to replicate.
const RDS_REPLICATION: &str = "DO $$ DECLARE member name; BEGIN
    FOR member IN SELECT m.rolname FROM pg_roles m, pg_roles r
        WHERE r.rolname = 'rds_replication' AND m.rolcanlogin AND pg_has_role(m.oid, r.oid, 'USAGE') LOOP
      EXECUTE format('ALTER ROLE %I REPLICATION', member);
    END LOOP; END $$";

struct Hosted(Postgres);

impl Hosted {
    async fn start(provider: &Provider, options: PostgresOptions) -> Result<Hosted> {
        let hosted = Hosted(Postgres::start_with(options.set("autovacuum", "off")).await?);
        hosted.0.execute(&format!("{}; ALTER ROLE admin PASSWORD 'password'", provider.roles)).await?;
        hosted.administer(TABLES).await?;
        Ok(hosted)
    }

    /// Runs the script as the customer. A superuser runs only the lines that the providers allow by changing Postgres.
    async fn administer(&self, script: &str) -> Result<()> {
        let emulate = |line: &str| match line.contains(" EVENT TRIGGER ") || line.ends_with(" REPLICATION;") {
            true => format!("RESET ROLE; {line} SET ROLE admin;\n"),
            false => format!("{line}\n"),
        };
        self.0
            .execute(&format!("SET ROLE admin; {}", script.lines().map(emulate).collect::<String>()))
            .await?;
        self.0.execute(RDS_REPLICATION).await
    }

    /// Runs what the doctor prints, and returns the statements.
    async fn follow_advice(&self, findings: Vec<Finding>) -> Result<Vec<String>> {
        let script = findings.into_iter().map(|finding| finding.fix + "\n").collect::<String>();
        self.administer(&script).await?;
        Ok(script.lines().filter(|line| !line.starts_with("--")).map(Into::into).collect())
    }

    /// Joins, reads, writes and migrates, and checks that each migration costs only its own columns.
    async fn exercise(&self, url: &str) -> Result<()> {
        let mut follower = Follower::open(url, Catalog::default()).await?;
        for table in ["t", "parted"] {
            follower.join(table).await?;
            assert_eq!(follower.scan(table).await?.len(), 1);
        }
        for (sql, expected) in [
            ("ALTER TABLE t ALTER v TYPE varchar(9)", "Columns([])"),
            ("ALTER TYPE mood ADD VALUE 'new'", "Columns([])"),
            ("ALTER TABLE t ALTER v TYPE varchar(9) USING 'w'", "Columns([2])"),
            ("UPDATE t SET m = 'new'", "1|ok|w > 1|new|w"),
            ("ALTER TABLE parted ADD b int DEFAULT 2", "Columns([2])"),
            ("UPDATE parted SET a = 3", "1|1|2 > 1|3|2"),
            ("TRUNCATE leaf", "truncated"),
        ] {
            self.administer(sql).await?;
            assert_eq!(follower.news().await?, [expected], "{sql}");
        }
        let readers = "SELECT count(*) FROM pg_roles WHERE rolname LIKE 'sharedview_reader%'";
        assert_eq!(self.0.connect().await?.query_one(readers, &[]).await?.get::<_, i64>(0), 2);
        follower.stop(&self.0).await.map(drop)
    }
}

async fn the_administrators_role_is_enough(options: PostgresOptions) -> Result<()> {
    let on = async |provider: &Provider| {
        let hosted = Hosted::start(provider, options.clone()).await?;
        // Some tables belong to a role that the administrator has made for the application.
        let app = "CREATE ROLE app; GRANT app TO admin; GRANT CREATE ON SCHEMA public TO app;
            CREATE TABLE apps (id int PRIMARY KEY); ALTER TABLE apps OWNER TO app; REVOKE app FROM admin";
        hosted.administer(app).await?;
        let config = Config::new(url_as(&hosted.0, "admin"));
        let findings = doctor(&config).await?;
        assert!(findings.len() <= 5, "{findings:#?}");
        let mut expected = vec!["GRANT app TO admin;"];
        if provider.name == "Cloud SQL" {
            expected.insert(0, "ALTER ROLE admin REPLICATION;");
        }
        assert_eq!(hosted.follow_advice(findings).await?, expected);
        for Finding { severity, problem, fix } in doctor(&config).await? {
            assert!(severity == Severity::Note || fix.contains("console"), "{problem}");
        }

        // Stock Postgres refuses this role event triggers, so the engine first does without them.
        hosted.exercise(&config.url).await?;
        uninstall(&config).await?;
        hosted.administer(&format!("DROP TABLE t, parted; DROP TYPE mood; {TABLES}")).await?;
        hosted.administer(&install_sql(&config).await?).await?;
        assert!(!format!("{:?}", doctor(&config).await?).contains("event triggers"));
        hosted.exercise(&config.url).await
    };
    try_join_all(PROVIDERS.iter().map(async |it| on(it).await.context(it.name))).await.map(drop)
}

async fn so_is_a_role_that_the_administrator_has_admitted(options: PostgresOptions) -> Result<()> {
    let on = async |provider: &Provider| {
        let hosted = Hosted::start(provider, options.clone()).await?;
        hosted.administer("CREATE ROLE engine LOGIN PASSWORD 'password'").await?;
        let config = Config::new(url_as(&hosted.0, "engine"));
        hosted.follow_advice(doctor(&config).await?).await?;
        assert_eq!(hosted.follow_advice(doctor(&config).await?).await?, [""; 0]);
        hosted.exercise(&config.url).await
    };
    try_join_all(PROVIDERS.iter().map(async |it| on(it).await.context(it.name))).await.map(drop)
}
