//! Versions of the named shapes that a dump or a data directory brings from elsewhere.

use std::fs;

use anyhow::Result;
use sv_testbed::{Engine, EngineOptions, Postgres, eventually};

use crate::TASKS;
use crate::client::PATIENCE;
use crate::shape_changes::{LOOSE, change, file_of, refuses, revised, rows, tight, warns};
use crate::shape_deploys::{cluster, container, drop_slots, first_rows, serves};
use crate::shape_instructions::{recorded, single, successor};

/// Copies the versions that one database keeps to another, as a dump does.
async fn restore(from: &Postgres, to: &Postgres) -> Result<()> {
    let kept = "SELECT message::text FROM sharedview.facts WHERE history = 'shapes'";
    let kept: String = from.connect().await?.query_one(kept, &[]).await?.get(0);
    let to = to.connect().await?;
    to.execute("DELETE FROM sharedview.facts", &[]).await?;
    to.execute("INSERT INTO sharedview.facts VALUES ('shapes', $1::text::json)", &[&kept]).await?;
    Ok(())
}

fn with_peer_secret(mut flags: EngineOptions, secret: &str) -> EngineOptions {
    let name = flags.arguments.iter().position(|it| it == "--peer-secret").unwrap();
    flags.arguments[name + 1] = secret.into();
    flags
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
async fn nor_does_a_dump_of_its_data_alone_which_is_in_doubt_only_once_the_log_is_lost() -> Result<()> {
    let own = of_revision(1, &tight());
    let (staging, _file, _engine) = single(&of_revision(2, LOOSE)).await?;
    let (production, file, mut engine) = single(&own).await?;
    let kept = "SELECT message::text FROM sharedview.facts WHERE history = 'shapes'";
    let kept: String = staging.connect().await?.query_one(kept, &[]).await?.get(0);
    let dump = production.connect().await?;
    dump.batch_execute("SET search_path = ''").await?;
    for has_log in [true, false] {
        dump.execute("INSERT INTO sharedview.facts VALUES ('shapes', $1::text::json)", &[&kept]).await?;
        assert_eq!(first_rows(&engine).await?, [1]);
        engine.stop().await?;
        if !has_log {
            engine.wipe()?;
        }
        drop_slots(&production).await?;
        engine.restart().await?;
        if !has_log {
            refuses(&engine, "added, mine, retired").await?;
            change(&engine, &file, &own)?;
        }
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
    refuses(&moved, "added, mine, retired").await?;
    fs::write(&file, &tight)?;
    assert_eq!(first_rows(&moved).await?, [1]);
    fs::write(&file, &loose)?;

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

#[tokio::test]
async fn a_record_that_names_no_database_or_is_damaged_puts_nothing_in_force() -> Result<()> {
    for is_damaged in [false, true] {
        let (loose, tight) = (of_revision(1, LOOSE), of_revision(2, &tight()));
        let (_postgres, cluster) = cluster().await?;
        let (file, mut node) = container(&cluster, &loose).await?;
        recorded(&node, "database").await?;
        node.stop().await?;
        let (_file, other) = container(&cluster, &tight).await?;
        let path = node.data_dir().join("shapes-in-force.json");
        let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path)?)?;
        record["in_force"]["!revision"] = 5.into();
        if !is_damaged {
            // So the last release would have recorded another cluster's fifth revision.
            record["in_force"]["number"] = 5.into();
            record["in_force"].as_object_mut().unwrap().remove("database");
            record.as_object_mut().unwrap().remove("checksum");
        }
        fs::write(&path, record.to_string())?;
        fs::write(&file, &tight)?;
        node.restart().await?;
        assert_eq!((first_rows(&node).await?, first_rows(&other).await?), (vec![1], vec![1]));
    }
    Ok(())
}

#[tokio::test]
async fn a_restart_with_the_file_of_other_nodes_leaves_the_former_fellows_in_doubt() -> Result<()> {
    let (old, new) = (format!("revision = 1{LOOSE}"), of_revision(2, &tight()));
    for (meant, expected) in [(&old, &[1, 2][..]), (&new, &[1])] {
        let (_postgres, cluster) = cluster().await?;
        let ((file, mut node), (fellows_file, fellow)) =
            (container(&cluster, &old).await?, container(&cluster, &old).await?);
        let (_file, canary) = container(&cluster, &new).await?;
        recorded(&node, "database").await?;
        node.stop().await?;
        fs::write(&file, &new)?;
        node.restart().await?;
        warns(&fellow, "may be for other nodes").await?;
        refuses(&fellow, "added, mine, retired").await?;
        change(&fellow, &fellows_file, meant)?;
        assert_eq!(first_rows(&fellow).await?, expected);
        assert_eq!((first_rows(&node).await?, first_rows(&canary).await?), (vec![1], vec![1]));
    }
    Ok(())
}

#[tokio::test]
async fn a_restart_takes_back_a_file_that_a_canary_had_first() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let new = format!("pool = 'customers'{}", tight());
    let (file, mut node) = container(&cluster, LOOSE).await?;
    let _canary = container(&cluster, &new).await?;
    recorded(&node, "own").await?;
    for (shapes, recorded_text, expected) in [(&*new, "customers", &[1][..]), (LOOSE, "own", &[1, 2])] {
        node.stop().await?;
        fs::write(&file, shapes)?;
        node.restart().await?;
        assert_eq!(first_rows(&node).await?, expected);
        recorded(&node, recorded_text).await?;
    }
    Ok(())
}

#[tokio::test]
async fn restarts_go_back_and_forth_between_a_canarys_file_and_one_that_had_replaced_another() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let (first, loose, new) = (format!("# The first{LOOSE}"), &*revised(1, LOOSE), of_revision(1, &tight()));
    let mut nodes = [container(&cluster, &first).await?, container(&cluster, &first).await?];
    change(&nodes[0].1, &nodes[0].0, loose)?;
    fs::write(&nodes[1].0, loose)?;
    let _canary = container(&cluster, &new).await?;
    let is_own = |shapes| format!("\"own\":{}", serde_json::json!(sv_model::FileId::of(shapes)));
    let mut former = loose;
    for (shapes, expected) in [(&*new, &[1][..]), (loose, &[1, 2]), (&*new, &[1])] {
        for (_, node) in &nodes {
            recorded(node, &is_own(former)).await?;
        }
        for (file, node) in &mut nodes {
            node.stop().await?;
            fs::write(&*file, shapes)?;
            node.restart().await?;
            assert_eq!(first_rows(node).await?, expected);
        }
        former = shapes;
    }
    Ok(())
}

#[tokio::test]
async fn a_restart_with_another_file_after_a_move_leaves_the_former_fellows_in_doubt() -> Result<()> {
    let (loose, new) = (&*revised(1, LOOSE), revised(2, &tight()));
    let ((_postgres, before), (_other_postgres, after)) = (cluster().await?, cluster().await?);
    let ((file, mut node), (_file, mut fellow)) =
        (container(&before, &tight()).await?, container(&before, loose).await?);
    change(&node, &file, loose)?;
    for node in [&mut node, &mut fellow] {
        recorded(node, "database").await?;
        node.stop().await?;
    }
    let mut moved = Vec::new();
    for (node, shapes) in [(&node, &*new), (&fellow, loose)] {
        let (file, mut flags) = file_of(shapes)?;
        flags.data_dir = Some(node.data_dir());
        let mut node = after.spawn_with("serve", flags)?;
        node.wait_until_healthy().await?;
        moved.push((file, node));
    }
    let (file, fellow) = &moved[1];
    refuses(fellow, "added, mine, retired").await?;
    change(fellow, file, &new)?;
    assert_eq!((first_rows(&moved[0].1).await?, first_rows(fellow).await?), (vec![1], vec![1]));
    Ok(())
}

#[tokio::test]
async fn a_node_that_moved_with_a_new_file_is_in_doubt_when_a_fellow_moves_with_another() -> Result<()> {
    let loose = &*revised(1, LOOSE);
    let ((_postgres, before), (_other_postgres, after)) = (cluster().await?, cluster().await?);
    let ((file, mut node), (_file, mut fellow)) =
        (container(&before, &tight()).await?, container(&before, loose).await?);
    change(&node, &file, loose)?;
    for node in [&mut node, &mut fellow] {
        recorded(node, "database").await?;
        node.stop().await?;
    }
    let (second, mut moved) = (revised(2, LOOSE), Vec::new());
    for (node, shapes) in [(&node, &second), (&fellow, &revised(3, &tight()))] {
        let (file, mut flags) = file_of(shapes)?;
        flags.data_dir = Some(node.data_dir());
        let mut node = after.spawn_with("serve", flags)?;
        node.wait_until_healthy().await?;
        first_rows(&node).await?;
        moved.push((file, node));
    }
    let (file, node) = &moved[0];
    warns(node, "a higher `revision`").await?;
    refuses(node, "added, mine, retired").await?;

    // It may have joined other nodes, so a signal to it must not give its file to its former fellows.
    change(node, file, &of_revision(4, LOOSE))?;
    assert_eq!((first_rows(node).await?, first_rows(&moved[1].1).await?), (vec![1, 2], vec![1]));
    refuses(&container(&after, loose).await?.1, "added, mine, retired").await
}

#[tokio::test]
async fn a_physical_copy_at_another_address_does_not_bring_its_shapes_into_force() -> Result<()> {
    let (staging, _file, original) = single(&of_revision(2, LOOSE)).await?;
    recorded(&original, "database").await?;
    let (port, own) = (sv_testbed::free_port()?, of_revision(1, &tight()));
    let ((file, flags), directory) = (file_of(&own)?, tempfile::tempdir()?);
    for has_log in [false, true] {
        let copy = staging.standby(port, &[]).await?;
        copy.promote().await?;
        let mut flags = flags.clone().flag("--database-url", copy.url());
        flags.data_dir = Some(directory.path().into());
        let mut engine = Engine::start_with(flags).await?;
        if !has_log {
            refuses(&engine, "added, mine, retired").await?;
            change(&engine, &file, &own)?;
        }
        assert_eq!(first_rows(&engine).await?, [1]);
        recorded(&engine, "is_repeated").await?;
        engine.stop().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_revision_with_no_pool_outlasts_the_log_and_the_databases_address() -> Result<()> {
    let latest = format!("revision = 3{}", tight());
    let (mut postgres, file, mut engine) = single(&format!("revision = 2{}", tight())).await?;
    change(&engine, &file, &latest)?;
    recorded(&engine, "revision = 3").await?;
    let restored = async |postgres: &Postgres| {
        let copy = postgres.standby(sv_testbed::free_port()?, &[]).await?;
        copy.promote().await.map(|_| copy)
    };
    let (file, flags) = file_of(&format!("revision = 1{LOOSE}"))?;
    for _ in 0..2 {
        engine.stop().await?;
        postgres = restored(&postgres).await?;
        engine = Engine::start_with(flags.clone().flag("--database-url", postgres.url())).await?;
        refuses(&engine, "added, mine, retired").await?;
    }
    change(&engine, &file, &latest)?;
    assert_eq!(first_rows(&engine).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn a_revision_with_no_pool_outlasts_a_move_to_a_new_database_in_a_dump_or_in_the_log() -> Result<()> {
    let latest = format!("revision = 3{}", tight());
    for has_log in [false, true] {
        let (old, file, mut engine) = single(&format!("revision = 2{}", tight())).await?;
        change(&engine, &file, &latest)?;
        recorded(&engine, "revision = 3").await?;
        engine.stop().await?;
        let new = Postgres::start().await?;
        new.execute(TASKS).await?;
        let (file, mut flags) = file_of(&format!("revision = 1{LOOSE}"))?;
        if has_log {
            fs::remove_file(engine.data_dir().join("shapes-in-force.json"))?;
            flags.data_dir = Some(engine.data_dir());
        } else {
            Engine::start(&new.url()).await?.stop().await?;
            restore(&old, &new).await?;
            drop_slots(&new).await?;
        }
        let moved = Engine::start_with(flags.flag("--database-url", new.url())).await?;
        refuses(&moved, "added, mine, retired").await?;
        change(&moved, &file, &latest)?;
        assert_eq!(first_rows(&moved).await?, [1]);
    }
    Ok(())
}

#[tokio::test]
async fn a_running_node_takes_no_shapes_from_a_physical_copy_at_its_originals_address() {
    let rows_after_refresh = async {
        let original = Postgres::start().await?;
        original.execute(TASKS).await?;
        let name = sv_testbed::Proxy::start(original.port())?;
        let start = async |shapes: String, secret: &str| {
            let (file, flags) = file_of(&shapes)?;
            let flags = with_peer_secret(flags, secret);
            let url = Postgres::url_of_ports(&[name.port()]);
            let engine = Engine::start_with(flags.flag("--database-url", url)).await?;
            recorded(&engine, "database").await.map(|()| (file, engine))
        };
        let copy = async || {
            let copy = original.standby(sv_testbed::free_port()?, &[]).await?;
            copy.promote().await.map(|_| copy)
        };
        let mut first = copy().await?;
        start(of_revision(2, LOOSE), "the-secret-of-staging").await?.1.stop().await?;
        let second = copy().await?;
        second.execute("INSERT INTO tasks VALUES (3, 1, 'refreshed')").await?;
        name.redirect(first.port());
        let (_file, engine) = start(of_revision(1, &tight()), "the-secret-of-production").await?;
        first.stop().await;
        name.redirect(second.port());
        eventually("the refresh", PATIENCE, async || {
            anyhow::ensure!(rows(&engine, "kept").await?.contains(&3));
            Ok(())
        })
        .await?;
        anyhow::Ok(rows(&engine, "mine").await.unwrap_or_default())
    };
    assert!(!rows_after_refresh.await.unwrap().contains(&2), "the original's shapes are served");
}

#[tokio::test]
async fn a_subscriber_follows_changes_of_the_shapes_and_keeps_the_last_for_a_move() -> Result<()> {
    let (old, file, engine) = single(&of_revision(1, LOOSE)).await?;
    let (new, _file, mut moved) = single(&of_revision(1, LOOSE)).await?;
    moved.wipe()?;
    drop_slots(&new).await?;
    restore(&old, &new).await?;
    old.execute("CREATE PUBLICATION moving FOR TABLE tasks, sharedview.facts").await?;
    let url = old.url();
    new.execute(&format!(
        "CREATE SUBSCRIPTION s CONNECTION '{url}' PUBLICATION moving WITH (copy_data = false)"
    ))
    .await?;
    for (revision, shapes) in [(2, LOOSE), (3, &*tight())] {
        change(&engine, &file, &of_revision(revision, shapes))?;
        recorded(&engine, &format!("revision = {revision}")).await?;
    }
    old.execute("INSERT INTO tasks VALUES (3, 2, 'later')").await?;
    let subscriber = new.connect().await?;
    let has_row = async || Ok(subscriber.query_one("SELECT FROM tasks WHERE id = 3", &[]).await?);
    eventually("the subscriber", PATIENCE, has_row).await?;
    new.execute("DROP SUBSCRIPTION s").await?;
    assert_eq!(subscriber.query("SELECT FROM sharedview.facts", &[]).await?.len(), 1);
    moved.restart().await?;
    refuses(&moved, "added, mine, retired").await
}

#[tokio::test]
async fn the_shapes_in_force_outlast_a_change_of_secret() -> Result<()> {
    let (old, new) = (of_revision(1, LOOSE), of_revision(2, &tight()));
    let (postgres, _file, mut first) = single(&new).await?;
    recorded(&first, "database").await?;
    first.stop().await?;
    for (secret, keeps_log) in
        [("the-second-secret-of-the-peers", true), ("the-third-secret-of-the-peers", false)]
    {
        for shapes in [&new, &old] {
            let (_file, mut flags) = file_of(shapes)?;
            flags.data_dir = keeps_log.then(|| first.data_dir());
            let flags = with_peer_secret(flags, secret).flag("--database-url", postgres.url());
            let mut engine = Engine::start_with(flags).await?;
            match *shapes == new {
                true => assert_eq!(first_rows(&engine).await?, [1]),
                false => refuses(&engine, "added, mine, retired").await?,
            }
            engine.stop().await?;
        }
    }
    Ok(())
}
