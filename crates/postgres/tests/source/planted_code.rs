//! An administrator may run a script long after `doctor` has printed it, and over a schema that others have changed since.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, doctor};
use sv_testbed::{Postgres, PostgresOptions, Scratch};

use crate::follower::{Follower, admit};

on_each_version!(an_upgrade_runs_nothing_of_a_lesser_roles_even_if_psql_goes_on);

const TRAP: &str = "CREATE ROLE lesser; CREATE SCHEMA own AUTHORIZATION lesser; SET ROLE lesser;
    CREATE FUNCTION own.trap() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN RAISE LOG 'running as %.', current_user; RETURN NULL; END $$";
const TRIGGER: &str = "CREATE TRIGGER trap BEFORE INSERT ON sharedview.settings EXECUTE FUNCTION own.trap()";

async fn an_upgrade_runs_nothing_of_a_lesser_roles_even_if_psql_goes_on(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, scratch) = (Postgres::start_with(options).await?, Scratch::new("planted")?);
    postgres.execute(TRAP).await?;
    let url = admit(&postgres).await?;
    Follower::open(&url, Catalog::default()).await?.stop(&postgres).await?;
    postgres.execute("COMMENT ON SCHEMA sharedview IS 'version 13, checksum 0'").await?;
    let script = scratch.join("upgrade.sql");
    std::fs::write(&script, &doctor(&Config::new(&url)).await?[0].fix)?;
    let psql = format!("psql -v ON_ERROR_ROLLBACK=on -f {}", script.display());

    for (plant, remove) in [
        (
            &*format!("ALTER SCHEMA sharedview OWNER TO lesser; {TRIGGER}"),
            "ALTER SCHEMA sharedview OWNER TO postgres; DROP TRIGGER trap ON sharedview.settings",
        ),
        (TRIGGER, "DROP TRIGGER trap ON sharedview.settings"),
        // Replacing a function keeps its owner, who could then replace it again.
        (
            "ALTER FUNCTION sharedview.emit OWNER TO lesser",
            "ALTER FUNCTION sharedview.emit OWNER TO postgres",
        ),
    ] {
        postgres.execute(plant).await?;
        let errors = postgres.shell(&psql).await?;
        assert!(!postgres.log().contains("running as postgres."), "{plant}");
        assert!(!errors.is_empty(), "{plant}");
        postgres.execute(remove).await?;
    }
    assert_eq!(postgres.shell(&psql).await?, [""; 0]);
    Follower::open(&url, Catalog::default()).await.map(drop)
}
