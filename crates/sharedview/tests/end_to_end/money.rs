//! `lc_monetary` changes how every `money` value prints, and leaves nothing in the log.

use std::fmt::Write;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use sv_checker::Query;
use sv_testbed::{Engine, Postgres, PostgresOptions, Scratch};

use crate::mirror::{Mirror, each_version};
use crate::scene::PATIENCE;

/// A currency with no fractions. A machine may have no locale but `C`, so the test compiles its own.
const YEN: &str = "LC_MONETARY\nint_curr_symbol \"JPY \"\ncurrency_symbol \"Y\"\nmon_decimal_point \".\"
mon_thousands_sep \",\"\nmon_grouping 3\npositive_sign \"\"\nnegative_sign \"-\"\nint_frac_digits 0\nfrac_digits 0
p_cs_precedes 1\np_sep_by_space 0\nn_cs_precedes 1\nn_sep_by_space 0\np_sign_posn 1\nn_sign_posn 1\nEND LC_MONETARY\n";

fn compile_yen() -> Result<Scratch> {
    let folder = Scratch::new("locales")?;
    let mut characters = "<code_set_name> UTF-8\n<escape_char> /\nCHARMAP\n".to_owned();
    (0..128).try_for_each(|code| writeln!(characters, "<U{code:04X}> /x{code:02x}"))?;
    std::fs::write(folder.join("characters"), characters + "END CHARMAP\n")?;
    std::fs::write(folder.join("source"), YEN)?;
    // It warns of the categories that are missing, and so does not exit with zero.
    let arguments = ["-c", "-f", "./characters", "-i", "./source", "./yen"];
    let output = Command::new("localedef").args(arguments).current_dir(folder.path()).output()?;
    ensure!(folder.join("yen/LC_MONETARY").exists(), "{output:?}");
    Ok(folder)
}

async fn change_locales(mut options: PostgresOptions, locales: &Scratch) -> Result<()> {
    options.environment.push(("LOCPATH".into(), locales.path().display().to_string()));
    let postgres = Postgres::start_with(options).await?;
    let schema = "CREATE TABLE prices (id int PRIMARY KEY, price money, earlier money[]);
        INSERT INTO prices SELECT id, 1234.56, '{1}' FROM generate_series(1, 3) id";
    postgres.execute(schema).await?;
    let mut engine = Engine::start(&postgres.url()).await?;
    let mut mirror = Mirror::synced(&Query::all("prices"), &postgres, &engine).await?;
    for (sql, is_engine_away) in [
        ("ALTER DATABASE postgres SET lc_monetary = yen", false),
        ("ALTER ROLE postgres SET lc_monetary = 'C'", false),
        ("ALTER ROLE postgres RESET lc_monetary", true),
        ("ALTER DATABASE postgres RESET ALL", false),
        ("ALTER SYSTEM SET lc_monetary = yen", false),
    ] {
        let refetches = mirror.refetches;
        if is_engine_away {
            engine.kill();
        }
        for sql in [sql, "SELECT pg_reload_conf()", "UPDATE prices SET price = price * 2 WHERE id = 1"] {
            postgres.execute(sql).await?;
        }
        if is_engine_away {
            engine.restart().await?;
        }
        // Until the engine notices, it goes on in the old locale, as any session that was open would.
        let refetched = async {
            while mirror.refetches == refetches {
                _ = mirror.poll(&engine).await;
                ensure!(!(mirror.shows("$") && mirror.shows("Y")), "a state mixes two locales");
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
            Ok(())
        };
        tokio::time::timeout(PATIENCE, refetched).await.context("no refetch").flatten().context(sql)?;
        mirror.check(&postgres, &engine).await.context(sql)?;
    }
    Ok(())
}

#[tokio::test]
async fn a_change_of_the_monetary_locale_makes_clients_refetch_and_no_state_mixes_two() -> Result<()> {
    let locales = compile_yen()?;
    let versions = each_version().into_iter().map(|options| change_locales(options, &locales));
    futures::future::try_join_all(versions).await.map(drop)
}
