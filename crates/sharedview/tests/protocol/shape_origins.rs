//! Versions of the named shapes that a dump or a data directory brings from another database.

use anyhow::Result;
use sv_testbed::{Engine, Postgres};

use crate::TASKS;
use crate::shape_changes::{LOOSE, change, file_of, refuses, tight, warns};
use crate::shape_deploys::{cluster, container, drop_slots, first_rows, serves};
use crate::shape_instructions::{recorded, single, successor};

/// Copies the versions that one database keeps to another, as a dump does.
async fn restore(from: &Postgres, to: &Postgres) -> Result<()> {
    let kept: String =
        from.connect().await?.query_one("SELECT message::text FROM sharedview.facts", &[]).await?.get(0);
    let to = to.connect().await?;
    to.execute("DELETE FROM sharedview.facts", &[]).await?;
    to.execute("INSERT INTO sharedview.facts VALUES ('shapes', $1::text::json)", &[&kept]).await?;
    Ok(())
}

fn of_revision(revision: u32, shapes: &str) -> String {
    format!("pool = 'customers'\nrevision = {revision}{shapes}")
}

#[tokio::test]
async fn another_deployments_dump_does_not_change_the_shapes() -> Result<()> {
    let (staging, _file, _engine) = single(&of_revision(2, LOOSE)).await?;
    let (production, _file, mut engine) = single(&of_revision(1, &tight())).await?;
    for begins_epoch in [false, true] {
        engine.stop().await?;
        restore(&staging, &production).await?;
        if begins_epoch {
            drop_slots(&production).await?;
        }
        engine.restart().await?;
        assert_eq!(first_rows(&engine).await?, [1]);
    }
    Ok(())
}

#[tokio::test]
async fn a_move_to_a_new_database_does_not_bring_back_a_replaced_file() -> Result<()> {
    let (loose, tight) = (of_revision(1, LOOSE), of_revision(2, &tight()));
    let (old, file, mut engine) = single(&loose).await?;
    change(&engine, &file, &tight)?;
    recorded(&engine, "revision = 2").await?;
    engine.stop().await?;
    let new = Postgres::start().await?;
    new.execute(TASKS).await?;
    Engine::start(&new.url()).await?.stop().await?;

    restore(&old, &new).await?;
    drop_slots(&new).await?;
    let (file, mut moved) = successor(&new, &engine, &loose)?;
    moved.wait_until_healthy().await?;
    assert_eq!(first_rows(&moved).await?, [1]);

    // With no log, nothing shows whose dump it is.
    for (meant, expected) in [(&loose, &[1, 2][..]), (&tight, &[1])] {
        moved.wipe()?;
        restore(&old, &new).await?;
        drop_slots(&new).await?;
        moved.restart().await?;
        refuses(&moved, "added, mine, retired").await?;
        warns(&moved, "another database").await?;
        change(&moved, &file, meant)?;
        serves(&moved, expected).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_node_from_another_cluster_does_not_bring_its_shapes_along() -> Result<()> {
    let ((_postgres, staging), (_other_postgres, production)) = (cluster().await?, cluster().await?);
    let (_file, resident) = container(&production, &of_revision(1, &tight())).await?;
    let (_file, mut trial) = container(&staging, &of_revision(2, LOOSE)).await?;
    recorded(&trial, "revision = 2").await?;
    trial.stop().await?;
    let (_file, mut flags) = file_of(&of_revision(1, &tight()))?;
    flags.data_dir = Some(trial.data_dir());
    let mut moved = production.spawn_with("serve", flags)?;
    moved.wait_until_healthy().await?;
    assert_eq!((first_rows(&moved).await?, first_rows(&resident).await?), (vec![1], vec![1]));
    Ok(())
}
