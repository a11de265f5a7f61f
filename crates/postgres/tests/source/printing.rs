//! Types of an extension, whose text depends on code that the extension can replace.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::PostgresOptions;

use crate::follower::{Follower, name, refusal, start};
use crate::inferred::Owner;
use crate::switched_off::World;

on_each_version!(
    a_new_output_function_or_version_rewrites_the_column,
    a_new_output_function_is_noticed_with_the_triggers_off,
    a_column_is_refused_unless_the_code_that_prints_it_is_known,
    the_types_of_common_extensions_are_not_refused,
);

/// The type is stored as an `int4`. It belongs to an extension that every server has.
const SCHEMA: &str = "CREATE TYPE public.code;
    CREATE FUNCTION public.code_in(cstring) RETURNS public.code LANGUAGE internal IMMUTABLE STRICT AS 'int4in';
    CREATE FUNCTION public.code_out(public.code) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'int4out';
    CREATE TYPE public.code (INPUT = public.code_in, OUTPUT = public.code_out, LIKE = int4);
    CREATE EXTENSION hstore SCHEMA public VERSION '1.7';
    CREATE TABLE public.coded (id int PRIMARY KEY, codes public.code[], tags public.hstore);
    INSERT INTO public.coded VALUES (1, '{-1}')";
const REPLACE: &str = "CREATE OR REPLACE FUNCTION public.code_out(public.code) RETURNS cstring
    LANGUAGE internal IMMUTABLE STRICT AS 'oidout'";

async fn a_new_output_function_or_version_rewrites_the_column(options: PostgresOptions) -> Result<()> {
    for has_triggers in [true, false] {
        let owner = Owner::start(options.clone()).await?;
        let postgres = &owner.postgres;
        postgres.execute(&format!("{SCHEMA}; ALTER TABLE coded OWNER TO app")).await?;
        let url = if has_triggers { postgres.url() } else { owner.url.clone() };
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("coded").await?;
        assert_eq!(follower.scan("coded").await?, ["1|{-1}|~"]);
        for (sql, expected) in [
            ("COMMENT ON FUNCTION code_out IS ''; COMMENT ON EXTENSION hstore IS ''", None),
            (REPLACE, Some("Columns([1])")),
            ("ALTER EXTENSION hstore UPDATE", Some("Columns([2])")),
        ] {
            postgres.execute(sql).await?;
            let mut news = follower.news().await?;
            news.dedup();
            assert_eq!(news, Vec::from_iter(expected), "{sql}");
        }
        assert_eq!(follower.scan("coded").await?, ["1|{4294967295}|~"]);
    }
    Ok(())
}

async fn a_new_output_function_is_noticed_with_the_triggers_off(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(SCHEMA).await?;
    let mut follower = world.follow().await?;
    follower.join("coded").await?;
    world.postgres.execute(&world.switched_off(REPLACE)).await?;
    world.postgres.execute("UPDATE coded SET id = 2").await?;
    world.assert_starts_over(follower, REPLACE).await
}

/// This output function reads a table's name, as an unknown library's might read a setting.
async fn a_column_is_refused_unless_the_code_that_prints_it_is_known(options: PostgresOptions) -> Result<()> {
    let more =
        "CREATE EXTENSION citext; CREATE EXTENSION ltree; CREATE EXTENSION isn; CREATE TYPE pair AS (x isbn);
        ALTER TABLE coded ADD word citext, ADD path ltree, ADD book isbn, ADD pairs pair[];
        CREATE TABLE keyed (id isbn PRIMARY KEY)";
    let (postgres, mut follower) = start(options, &format!("{SCHEMA}; {more}")).await?;
    let refused = |follower: &Follower| {
        let table = follower.table("coded");
        Vec::from_iter(table.columns.iter().filter(|it| it.refusal().is_some()).map(|it| it.name.clone()))
    };
    follower.join("coded").await?;
    assert_eq!(refused(&follower), ["book", "pairs"]);
    assert!(refusal(follower.opened.session.join(name("keyed")).await).contains("can change unseen"));

    postgres.execute(&REPLACE.replace("oidout", "regclassout")).await?;
    assert_eq!(follower.news().await?, ["Columns([1])"]);
    assert_eq!(refused(&follower), ["codes", "book", "pairs"]);
    assert_eq!(follower.scan("coded").await?, ["1|~|~|~|~|~|~"]);
    Ok(())
}

async fn the_types_of_common_extensions_are_not_refused(options: PostgresOptions) -> Result<()> {
    let schema =
        "CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION cube;
        CREATE EXTENSION earthdistance; CREATE DOMAIN email AS citext; CREATE DOMAIN bags AS hstore[];
        CREATE TABLE t (id email PRIMARY KEY, a hstore, b bags, c email[], d ltree[], e lquery, f earth)";
    let (_postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    assert!(follower.table("t").columns.iter().all(|column| column.refusal().is_none()));
    Ok(())
}
