//! An operator shuts a user out, by a shape's definition or by a policy, and later undoes that.

use anyhow::{Result, ensure};
use sv_testbed::{Engine, Postgres, eventually};

use crate::client::{PATIENCE, Page};
use crate::shape_changes::{change, file_of, revised, user};
use crate::shape_deploys::{cluster, container};
use crate::shape_tools::changed_policies::{database, import, redefine, serve};

const OPEN: &str = "
    shapes.mine = { table = 'tasks' }
    shapes.gone = { table = 'tasks' }
    shapes.kept = { table = 'tasks', relations.same = { shape = 'mine', on = { id = 'id' } } }";
const SHUT: &str = "
    shapes.mine = { table = 'tasks', require = { staff = true } }
    shapes.kept = { table = 'tasks', max_requests = 99, relations.same = { shape = 'mine', on = { id = 'id' } } }";
/// The last of them is open throughout.
const QUERIES: [&str; 4] = ["mine?", "gone?", "kept?include=%7B%22same%22:%7B%7D%7D", "kept?"];

/// The first answer that is not a 503.
async fn get(engine: &Engine, query: &str, place: &str) -> Result<Page> {
    eventually(query, PATIENCE, async || {
        let page = user(engine).get(&format!("/v1/shapes/{query}&{place}")).await;
        ensure!(page.status != 503, "{}", page.text());
        Ok(page)
    })
    .await
}

async fn comes_to_answer(engine: &Engine, status: u16) -> Result<()> {
    eventually("the change", PATIENCE, async || {
        let page = user(engine).get("/v1/shapes/mine?offset=-1").await;
        ensure!(page.status == status, "{page:?}");
        Ok(())
    })
    .await
}

async fn begin(engine: &Engine, queries: &[&str]) -> Result<Vec<String>> {
    let mut places = Vec::new();
    for query in queries {
        places.push(get(engine, query, "offset=-1").await?.place());
    }
    Ok(places)
}

async fn resume(engine: &Engine, queries: &[&str], places: &[String]) -> Result<Vec<u16>> {
    let mut statuses = Vec::new();
    for (query, place) in queries.iter().zip(places) {
        statuses.push(get(engine, query, place).await?.status);
    }
    Ok(statuses)
}

#[tokio::test]
async fn no_stream_resumes_across_a_definition_that_was_undone() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(crate::TASKS).await?;
    let (file, flags) = file_of(OPEN)?;
    let mut engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    let before = begin(&engine, &QUERIES).await?;
    for (shapes, status) in [(SHUT, 403), (OPEN, 200)] {
        change(&engine, &file, shapes)?;
        comes_to_answer(&engine, status).await?;
    }
    let after = begin(&engine, &QUERIES).await?;
    for _ in 0..2 {
        assert_eq!(resume(&engine, &QUERIES, &before).await?, [409, 409, 409, 200]);
        assert_eq!(resume(&engine, &QUERIES, &after).await?, [200; 4]);
        engine.stop().await?;
        engine.restart().await?;
    }
    Ok(())
}

#[tokio::test]
async fn nor_in_a_cluster_whose_deploys_keep_no_directory() -> Result<()> {
    for pool in ["", "\npool = 'all'"] {
        let (_postgres, cluster) = cluster().await?;
        let deploy = async |revision, shapes| {
            container(&cluster, &revised(revision, &format!("{pool}{shapes}"))).await
        };
        let (_file, first) = deploy(1, OPEN).await?;
        let before = begin(&first, &QUERIES).await?;
        let (_file, second) = deploy(2, SHUT).await?;
        comes_to_answer(&second, 403).await?;
        let (_file, third) = deploy(3, OPEN).await?;
        let after = begin(&third, &QUERIES).await?;
        let (_file, fourth) = deploy(4, OPEN).await?;
        let (_file, flags) = file_of(&revised(4, &format!("{pool}{OPEN}")))?;
        let mut edge = cluster.spawn_with("edge", flags)?;
        edge.wait_until_healthy().await?;
        for node in [&first, &third, &fourth, &edge] {
            comes_to_answer(node, 200).await?;
            assert_eq!(resume(node, &QUERIES, &before).await?, [409, 409, 409, 200], "{pool}");
            assert_eq!(resume(node, &QUERIES, &after).await?, [200; 4], "{pool}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn nor_across_a_policy_that_was_undone() -> Result<()> {
    let (postgres, queries) = (database().await?, ["mine?", "kept?"]);
    let (_file, mut engine) = serve(&postgres, &import(&postgres)).await?;
    let before = begin(&engine, &queries).await?;
    for (lowest, status) in [(9, 503), (0, 200)] {
        postgres.execute(&redefine(lowest)).await?;
        comes_to_answer(&engine, status).await?;
    }
    let after = begin(&engine, &queries).await?;
    for _ in 0..2 {
        assert_eq!(resume(&engine, &queries, &before).await?, [409, 200]);
        assert_eq!(resume(&engine, &queries, &after).await?, [200, 200]);
        engine.stop().await?;
        engine.restart().await?;
    }
    Ok(())
}

#[tokio::test]
async fn nor_across_row_level_security_that_refused_a_shape_with_no_claim() -> Result<()> {
    let (postgres, queries) = (Postgres::start().await?, ["mine?", "kept?"]);
    postgres.execute(crate::TASKS).await?;
    let (_file, flags) =
        file_of("shapes.mine.table = 'tasks'\nshapes.kept = { table = 'tasks', public = true }")?;
    let engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    let before = begin(&engine, &queries).await?;
    for (action, status) in [("ENABLE", 400), ("DISABLE", 200)] {
        postgres.execute(&format!("ALTER TABLE tasks {action} ROW LEVEL SECURITY")).await?;
        comes_to_answer(&engine, status).await?;
    }
    assert_eq!(resume(&engine, &queries, &before).await?, [409, 200]);
    Ok(())
}
