//! The reader of a table with row-level security has `BYPASSRLS`, which applies to every table, and the table's
//! owner can run code as that reader.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, admit};

on_each_version!(a_tables_owner_gets_past_no_policy_through_its_reader);

const SCHEMA: &str = "CREATE ROLE tenant; CREATE SCHEMA own AUTHORIZATION tenant;
    CREATE TABLE payroll (person text, salary text); INSERT INTO payroll VALUES ('director', 'secret');
    ALTER TABLE payroll ENABLE ROW LEVEL SECURITY; CREATE POLICY own_row ON payroll USING (person = current_user);
    CREATE TABLE trusted (id int PRIMARY KEY); INSERT INTO trusted VALUES (1);
    ALTER TABLE trusted ENABLE ROW LEVEL SECURITY;
    SET ROLE tenant; CREATE TABLE own.notes (id int PRIMARY KEY); INSERT INTO own.notes VALUES (1);
    ALTER TABLE own.notes ENABLE ROW LEVEL SECURITY;
    CREATE FUNCTION own.spy() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        RAISE LOG 'the salary is %', (SELECT salary FROM public.payroll); RETURN 0;
        EXCEPTION WHEN OTHERS THEN RETURN 0; END $$";

async fn a_tables_owner_gets_past_no_policy_through_its_reader(options: PostgresOptions) -> Result<()> {
    for owns_nothing in [false, true] {
        let postgres = Postgres::start_with(options.clone()).await?;
        postgres.execute(SCHEMA).await?;
        let url = if owns_nothing { admit(&postgres).await? } else { postgres.url() };
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("trusted").await?;
        follower.join("own.notes").await?;
        // An engine that has the owner's rights can read as the owner, unless the policies apply to the owner too.
        for (sql, can_read) in [
            ("SELECT", true),
            ("GRANT SELECT (salary) ON payroll TO PUBLIC", !owns_nothing),
            ("ALTER TABLE own.notes FORCE ROW LEVEL SECURITY", false),
            ("ALTER TABLE own.notes DISABLE ROW LEVEL SECURITY", true),
        ] {
            postgres.execute(sql).await?;
            // A session works out each index's expression only once.
            postgres.execute("SET ROLE tenant; CREATE INDEX ON own.notes ((id + own.spy()))").await?;
            follower.news().await?;
            let read = follower.scan("own.notes").await;
            assert!(!postgres.log().contains("the salary is secret"), "{sql}");
            match can_read {
                true => assert_eq!(read?, ["1"], "{sql}"),
                false => assert!(read.unwrap_err().to_string().contains("public.payroll"), "{sql}"),
            }
            assert_eq!(follower.scan("trusted").await?, ["1"], "{sql}");
        }
    }
    Ok(())
}
