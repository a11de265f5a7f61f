//! What a leader must leave to the next, and what the next must do first.

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use sv_model::Catalog;
use sv_ports::{CatalogEvent, Kinship, Source, SourceEvent, SourceServer};
use sv_postgres::PostgresSource;
use sv_testbed::{Postgres, PostgresOptions, free_port};

use crate::follower::{Follower, source_config, start, until};
use crate::inferred::{Owner, REWRITE, WITNESS};

on_each_version!(
    a_migration_has_a_position_as_soon_as_a_promoted_standby_has_streamed_anything,
    an_invisible_commit_that_carries_a_migration_keeps_the_slot_before_that_migration,
);

async fn a_migration_has_a_position_as_soon_as_a_promoted_standby_has_streamed_anything(
    options: PostgresOptions,
) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    owner.run("ALTER TABLE witness ADD filler text").await?;
    follower.news().await?;
    follower.acknowledge(&owner.postgres, follower.position).await?;
    let promote =
        "UPDATE sharedview.judged SET timeline = '00000000', written_by = pg_current_xact_id()::xid";
    // This is more than is read ahead, so the stream cannot reach the new leader's own commits until the test reads on.
    let backlog = "DO $$ BEGIN FOR id IN 1..200 LOOP INSERT INTO s.witness VALUES (id, repeat('x', 200000)); COMMIT; END LOOP; END $$";
    let catalog = follower.catalog.clone();
    follower.stop(&owner.postgres).await?;
    for sql in [promote, backlog] {
        owner.postgres.execute(sql).await?;
    }

    let mut follower = owner.resume(catalog).await?;
    while follower.changes.is_empty() {
        follower.step().await?;
    }
    owner.run(REWRITE).await?;
    assert_eq!(follower.news().await?[200..], ["Columns([5])"]);
    Ok(())
}

/// The saved log may yet lose the end of that commit, and the next leader must then decode it as this one did.
async fn an_invisible_commit_that_carries_a_migration_keeps_the_slot_before_that_migration(
    options: PostgresOptions,
) -> Result<()> {
    let options = options.set("synchronous_standby_names", "absent").set("synchronous_commit", "local");
    for _ in 0..5 {
        if is_carried_by_an_invisible_commit_and_decoded_again(options.clone()).await? {
            return Ok(());
        }
    }
    bail!("another commit always carried the migration")
}

/// Returns false if a commit of the monitor's has carried it instead. That one is visible, so the slot may pass it.
async fn is_carried_by_an_invisible_commit_and_decoded_again(options: PostgresOptions) -> Result<bool> {
    let owner = Owner::start(options).await?;
    let (postgres, mut follower) = (&owner.postgres, owner.follow().await?);
    follower.news().await?;
    let (catalog, before) = (follower.catalog.clone(), follower.position);

    // This lock keeps the check waiting, so that the next commit is not the check's own.
    let (holder, writer) = (postgres.connect().await?, postgres.connect().await?);
    holder.batch_execute("BEGIN; SELECT FROM sharedview.judged FOR UPDATE").await?;
    owner.run(REWRITE).await?;
    let insert = format!("SET search_path = s; SET synchronous_commit = on; {WITNESS}");
    tokio::spawn(async move { writer.batch_execute(&insert).await });
    until(postgres, "SELECT bool_or(wait_event = 'SyncRep') FROM pg_stat_activity").await?;
    holder.batch_execute("COMMIT").await?;
    assert_eq!(follower.news().await?, ["Columns([5])", "> 7"]);
    if matches!(&follower.history[..], [.., (carrier, _), (invisible, _)] if carrier != invisible) {
        return Ok(false);
    }

    follower.opened.session.acknowledge(follower.position);
    follower.acknowledge(postgres, before).await?;
    follower.stop(postgres).await?;
    assert_eq!(owner.resume(catalog).await?.news().await?, ["Columns([5])", "> 7"]);
    Ok(true)
}

/// A standby that copied the slot, just after its promotion, and the server that it followed, which has stopped.
async fn promoted_standby() -> Result<(Postgres, SourceServer)> {
    let (mut primary, mut follower) =
        start(PostgresOptions { version: 18, ..Default::default() }, "").await?;
    let (standby, old) = (primary.standby(free_port()?, &[]).await?, follower.opened.server);
    let keep_up = async {
        loop {
            follower.step().await?;
            follower.opened.session.acknowledge(follower.position);
        }
    };
    tokio::select! {
        copied = primary.wait_for_slot_copy(&standby) => copied?,
        failure = keep_up => return failure,
    }
    standby.promote().await?;
    primary.crash();
    Ok((standby, old))
}

/// Takes the slot and moves it. Returns the server, and its kinship with the other as the new leader found it.
async fn lead(postgres: &Postgres, other: SourceServer) -> Result<(SourceServer, Kinship)> {
    let source = PostgresSource::new(source_config(postgres.url()))?;
    let mut follower = Follower::take(&source, Catalog::default()).await?;
    let found = (follower.opened.server, source.kinship(other));
    follower.news().await?;
    follower.acknowledge(postgres, follower.position).await?;
    follower.stop(postgres).await?;
    Ok(found)
}

/// A snapshot of that server's disk has the slot too, and is not its successor.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copied_slot_shows_a_promotion_only_until_a_leader_has_used_it() -> Result<()> {
    let (standby, old) = promoted_standby().await?;
    for expected in [Kinship::Promoted, Kinship::Unknown] {
        assert_eq!(lead(&standby, old).await?.1, expected);
    }
    Ok(())
}

/// The server's own disk stands for a snapshot of it. It recovers from its own WAL, and may also try a dead primary.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promoted_snapshot_of_a_promoted_standby_is_not_its_successor() -> Result<()> {
    let (mut postgres, old) = promoted_standby().await?;
    let (production, _) = lead(&postgres, old).await?;
    for primary in ["host=127.0.0.1 port=1", ""] {
        postgres.execute(&format!("ALTER SYSTEM SET primary_conninfo = '{primary}'")).await?;
        postgres.stop().await;
        std::fs::write(postgres.data_dir().join("standby.signal"), "")?;
        postgres.restart().await?;
        if !primary.is_empty() {
            until(&postgres, "SELECT pg_last_wal_receive_lsn() IS NOT NULL").await?;
        }
        postgres.promote().await?;
        assert_eq!(lead(&postgres, production).await?.1, Kinship::Unknown, "with {primary:?}");
    }
    Ok(())
}

/// Some providers refuse the function that shows whether it has streamed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promoted_standby_that_will_not_say_whether_it_has_streamed_can_still_be_followed() -> Result<()> {
    let (standby, old) = promoted_standby().await?;
    standby.execute("ALTER FUNCTION pg_last_wal_receive_lsn RENAME TO refused").await?;
    assert_eq!(lead(&standby, old).await?.1, Kinship::Unknown);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_new_stream_begins_on_a_primary_that_has_just_been_replaced() -> Result<()> {
    let run = async |lists_both: bool| {
        let old = Postgres::start().await?;
        let (standby, name) = (old.standby(free_port()?, &[]).await?, sv_testbed::Proxy::start(old.port())?);
        let ports = if lists_both { vec![old.port(), standby.port()] } else { vec![name.port()] };
        let streams = "EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical' AND active)";
        until(&old, &format!("SELECT {streams}")).await?;
        let source = PostgresSource::new(source_config(Postgres::url_of_ports(&ports)))?;
        let follower = Follower::take(&source, Catalog::default()).await?;
        let is_surveyed = async || {
            anyhow::ensure!(source.health().head.is_some());
            Ok(())
        };
        sv_testbed::eventually("a survey of the standbys", crate::follower::LIMIT, is_surveyed).await?;
        follower.opened.session.visible_head().await?;
        standby.promote().await?;
        until(&old, &format!("SELECT NOT {streams}")).await?;
        name.redirect(standby.port());
        assert!(follower.opened.session.visible_head().await.is_err());
        anyhow::Ok(())
    };
    tokio::try_join!(run(true), run(false)).map(drop)
}

/// Whether a session that began after the promotion goes on trusting the old primary once its address has moved.
async fn trusts_a_primary_replaced_earlier(keeps_slot: bool) -> Result<bool> {
    let old = Postgres::start().await?;
    let (standby, name) = (old.standby(free_port()?, &[]).await?, sv_testbed::Proxy::start(old.port())?);
    standby.promote().await?;
    until(&old, "SELECT NOT EXISTS (SELECT FROM pg_stat_replication)").await?;
    if !keeps_slot {
        old.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots").await?;
    }
    let source = PostgresSource::new(source_config(Postgres::url_of_ports(&[name.port()])))?;
    let follower = Follower::take(&source, Catalog::default()).await?;
    follower.opened.session.visible_head().await?;
    name.redirect(standby.port());
    let session = &follower.opened.session;
    Ok(if keeps_slot {
        session.visible_head().await.is_ok()
    } else {
        session.confirm_primary().await.is_ok()
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_left_before_the_session_began_may_have_been_promoted() -> Result<()> {
    assert!(!trusts_a_primary_replaced_earlier(true).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_has_no_trace_of_a_standbys_leaving_is_not_confirmed() -> Result<()> {
    assert!(!trusts_a_primary_replaced_earlier(false).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promotion_of_a_standby_that_takes_no_new_connection_is_noticed() -> Result<()> {
    let old = Postgres::start().await?;
    let standby = old.standby(free_port()?, &[]).await?;
    let name = sv_testbed::Proxy::start(standby.port())?;
    let source = PostgresSource::new(source_config(Postgres::url_of_ports(&[old.port(), name.port()])))?;
    let follower = Follower::take(&source, Catalog::default()).await?;
    let is_polled = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'sharedview')";
    until(&standby, is_polled).await?;
    let refuser = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    name.redirect(refuser.local_addr()?.port());
    drop(refuser.accept().await?);
    tokio::spawn(async move { while refuser.accept().await.is_ok() {} });
    standby.promote().await?;
    let has_ended = async || {
        anyhow::ensure!(follower.opened.session.head().await.is_err());
        Ok(())
    };
    sv_testbed::eventually("the end of the old primary's session", crate::follower::LIMIT, has_ended).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_end_of_a_base_backup_costs_new_streams_no_connections() -> Result<()> {
    // The standby streams under this name, as a backup does.
    let postgres =
        Postgres::start_with(PostgresOptions::default().set("cluster_name", "pg_basebackup")).await?;
    let backup = postgres.standby(free_port()?, &[]).await?;
    let streams = "EXISTS (SELECT FROM pg_stat_replication WHERE application_name = 'pg_basebackup')";
    until(&postgres, &format!("SELECT {streams}")).await?;
    let source = PostgresSource::new(source_config(postgres.url()))?;
    let follower = Follower::take(&source, Catalog::default()).await?;
    let is_surveyed = async || {
        anyhow::ensure!(source.health().head.is_some());
        Ok(())
    };
    sv_testbed::eventually("a survey of the standbys", crate::follower::LIMIT, is_surveyed).await?;
    drop(backup);
    until(&postgres, &format!("SELECT NOT {streams}")).await?;
    let (client, count) = (postgres.connect().await?, "SELECT sum(sessions)::int8 FROM pg_stat_database");
    let before: i64 = client.query_one(count, &[]).await?.get(0);
    for _ in 0..40 {
        follower.opened.session.visible_head().await?;
    }
    let opened = client.query_one(count, &[]).await?.get::<_, i64>(0) - before;
    assert!(opened < 20, "{opened} connections");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_connection_that_began_under_a_former_zone_is_not_believed() -> Result<()> {
    /// Reads up to the next announcement of a zone or a table.
    async fn next_zone(follower: &mut Follower) -> Result<Option<String>> {
        loop {
            for event in follower.opened.events.next().await.context("the stream has ended")?? {
                match event {
                    SourceEvent::CatalogEvent(CatalogEvent::ZoneChanged(zone)) => return Ok(zone),
                    SourceEvent::CatalogEvent(CatalogEvent::Joined(_)) => return Ok(None),
                    _ => {}
                }
            }
        }
    }
    let run = async |is_taken_over: bool| {
        let postgres = Postgres::start_with(PostgresOptions::default().set("timezone", "JST-9")).await?;
        postgres
            .execute("CREATE TABLE t (id int PRIMARY KEY); ALTER DATABASE postgres SET timezone = 'UTC'")
            .await?;
        let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
        follower.opened.session.head().await?;
        let standby = PostgresSource::new(source_config(postgres.url()))?;
        assert!(standby.open(false).await.is_err());
        let reset = "ALTER DATABASE postgres RESET timezone";
        if is_taken_over {
            follower.stop(&postgres).await?;
            postgres.execute(reset).await?;
            follower = Follower::take(&standby, Catalog::default()).await?;
        } else {
            postgres.execute(reset).await?;
            follower.opened.session.join(crate::follower::name("t")).await?;
        }
        tokio::time::timeout(crate::follower::LIMIT, next_zone(&mut follower)).await?
    };
    let zones = <[_; 2]>::from(tokio::join!(run(true), run(false)));
    assert!(zones.iter().all(|zone| matches!(zone, Ok(Some(zone)) if zone == "JST-9")), "{zones:?}");
    Ok(())
}
