//! Which ingesters may take a log that names another server or another database.

use std::path::Path;
use std::sync::Arc;

use sv_ingest::{Config, Ingester};
use sv_ports::{Kinship, SourceServer};
use tokio::time::{sleep, timeout};

use crate::database::*;
use crate::world::*;

const PRODUCTION: u64 = 1;
const ELSEWHERE: u64 = 2;

async fn production() -> (World, Arc<Ingester>, Reader) {
    let world = World::new(config());
    world.database.set(|state| (state.addresses, state.server.timeline) = (vec![PRODUCTION], 2));
    world.database.set(|state| state.deployment = Some(PRODUCTION));
    let (leader, reader) = (world.ingester(), world.reader());
    until_leading(&leader).await;
    reader.reach(world.database.commit([])).await;
    (world, leader, reader)
}

fn copy_of(world: &World, timeline: u32, kinship: Kinship, address: u64) -> Database {
    let (copy, server) = (Database::default(), SourceServer { timeline, started_at: 7 });
    let state = world.database.state().clone();
    copy.restore(State { server, kinship: Some(kinship), addresses: vec![address], ..state });
    copy
}

/// Copies on a later timeline, the same and an earlier one, and another database.
fn strangers(world: &World, address: u64) -> [Database; 4] {
    let strangers = [3, 2, 1, 2].map(|timeline| copy_of(world, timeline, Kinship::Unknown, address));
    strangers[3].set(|state| state.identity = "other".into());
    strangers
}

fn start(world: &World, database: &Database, directory: Option<&Path>) -> Arc<Ingester> {
    let (log, data_directory) = (world.chain(), directory.map(Path::to_owned));
    Ingester::start(Config { data_directory, ..config() }, database.connection(world.last_process()), log)
}

async fn comes_to_lead(ingester: &Ingester) -> bool {
    timeout(seconds(30), until_leading(ingester)).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_copy_takes_no_log_that_is_in_use_nor_that_log_later_when_it_has_no_leader() {
    for index in 0..4 {
        let ((world, leader, reader), directory) = (production().await, tempfile::tempdir().unwrap());
        // Each database is behind a proxy on its ingester's own machine, so they have one address.
        let stranger = &strangers(&world, PRODUCTION)[index];
        let first = start(&world, stranger, Some(directory.path()));
        assert!(!comes_to_lead(&first).await && leader.is_leader(), "stranger {index}");
        // One on an earlier timeline may be an old primary, whose node has other work to do.
        assert_eq!(timeout(seconds(1), first.misplaced()).await.is_ok(), index != 2);

        drop((first, leader));
        assert!(!comes_to_lead(&start(&world, stranger, Some(directory.path()))).await, "stranger {index}");
        let _leader = world.ingester();
        reader.transaction(world.database.commit([])).await;
        assert_eq!(reader.epochs(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_with_no_leader_goes_only_to_a_node_that_has_been_given_its_databases_address() {
    for index in 0..4 {
        let ((world, leader, _reader), directory) = (production().await, tempfile::tempdir().unwrap());
        drop((start(&world, &world.database, Some(directory.path())), leader));
        let stranger = &strangers(&world, ELSEWHERE)[index];
        assert!(!comes_to_lead(&start(&world, stranger, None)).await, "stranger {index}");
        // The operator has changed the URL of one of the cluster's own nodes.
        assert!(comes_to_lead(&start(&world, stranger, Some(directory.path()))).await, "stranger {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_an_address_of_its_own_leads_after_a_restart_of_everything_if_it_has_stood_by() {
    let ((world, leader, _reader), directory) = (production().await, tempfile::tempdir().unwrap());
    world.database.set(|state| state.addresses = vec![ELSEWHERE]);
    let standby = start(&world, &world.database, Some(directory.path()));
    sleep(seconds(5)).await;
    drop((standby, leader));
    let restarted = copy_of(&world, 2, Kinship::Unknown, ELSEWHERE);

    let with_new_disk = start(&world, &restarted, None);
    assert!(!comes_to_lead(&with_new_disk).await);
    assert!(timeout(seconds(1), with_new_disk.misplaced()).await.is_err(), "its process would exit");
    assert!(comes_to_lead(&start(&world, &restarted, Some(directory.path()))).await);
}

#[tokio::test(start_paused = true)]
async fn a_promoted_standby_takes_the_log_from_a_leader_and_a_second_one_waits() {
    let (world, leader, _reader) = production().await;
    let [east, west] = [(); 2].map(|()| copy_of(&world, 3, Kinship::Replica, ELSEWHERE));
    west.set(|state| state.server.started_at = 8);
    let first = start(&world, &east, None);
    assert!(comes_to_lead(&first).await);
    sleep(seconds(2)).await;
    assert!(!leader.is_leader());
    drop(leader);

    let second = start(&world, &west, None);
    assert!(!comes_to_lead(&second).await && first.is_leader());
    assert!(timeout(seconds(1), second.misplaced()).await.is_err());
    drop(first);
    assert!(comes_to_lead(&second).await);
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_is_promoted_at_an_address_that_no_leader_was_given_is_a_copy() {
    let (world, leader, reader) = production().await;
    let staging = copy_of(&world, 3, Kinship::Promoted, ELSEWHERE);
    assert!(!comes_to_lead(&start(&world, &staging, None)).await && leader.is_leader());
    drop(leader);
    assert!(!comes_to_lead(&start(&world, &staging, None)).await);
    let _leader = world.ingester();
    reader.transaction(world.database.commit([])).await;
    assert_eq!(reader.epochs(), 1);

    let successor = copy_of(&world, 3, Kinship::Promoted, PRODUCTION);
    assert!(comes_to_lead(&start(&world, &successor, None)).await);
}

#[tokio::test(start_paused = true)]
async fn a_node_of_a_promoted_copy_gains_nothing_by_standing_by_for_another() {
    let ((world, leader, _reader), directory) = (production().await, tempfile::tempdir().unwrap());
    let staging = copy_of(&world, 3, Kinship::Promoted, ELSEWHERE);
    let slot = staging.connection(world.last_process()).open(false).await.unwrap();
    let second = start(&world, &staging, Some(directory.path()));
    sleep(seconds(5)).await;
    drop(slot);
    assert!(!comes_to_lead(&second).await && leader.is_leader());
    assert!(timeout(seconds(1), second.misplaced()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_was_taken_out_of_the_url_before_its_promotion_is_a_copy() {
    let (world, mut leader, reader) = production().await;
    for addresses in [vec![PRODUCTION, ELSEWHERE], vec![PRODUCTION]] {
        drop(leader);
        world.database.set(|state| state.addresses = addresses);
        leader = world.ingester();
        reader.reach(world.database.commit([])).await;
        sleep(seconds(5)).await;
    }
    let staging = |kinship| start(&world, &copy_of(&world, 3, kinship, ELSEWHERE), None);
    assert!(!comes_to_lead(&staging(Kinship::Promoted)).await && leader.is_leader());
    drop(leader);
    for kinship in [Kinship::Promoted, Kinship::Unknown] {
        assert!(!comes_to_lead(&staging(kinship)).await);
    }
    // An earlier leader may have had an address of its own for a primary that has only been restarted.
    assert!(comes_to_lead(&start(&world, &copy_of(&world, 2, Kinship::Unknown, ELSEWHERE), None)).await);
}

/// Each database is behind a proxy on its ingester's own machine, and production's ingester is being restarted.
#[tokio::test(start_paused = true)]
async fn another_database_at_the_same_address_takes_no_log_that_has_no_leader() {
    let ((world, leader, reader), directory) = (production().await, tempfile::tempdir().unwrap());
    let [.., other] = strangers(&world, PRODUCTION);
    drop(leader);
    for directory in [None, Some(directory.path()), Some(directory.path())] {
        assert!(
            !comes_to_lead(&start(&world, &other, directory)).await,
            "the other database has taken the log"
        );
    }
    let _leader = world.ingester();
    reader.transaction(world.database.commit([])).await;
    assert_eq!(reader.epochs(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_database_that_is_replaced_in_place_is_followed_by_a_node_that_has_led_or_stood_by() {
    for has_led in [true, false] {
        let ((world, leader, _reader), directory) = (production().await, tempfile::tempdir().unwrap());
        let leader = (!has_led).then_some(leader);
        let node = start(&world, &world.database, Some(directory.path()));
        assert_eq!(comes_to_lead(&node).await, has_led);
        drop((node, leader));

        let [.., replacement] = strangers(&world, PRODUCTION);
        let with_new_disk = start(&world, &replacement, None);
        assert!(!comes_to_lead(&with_new_disk).await);
        let node = start(&world, &replacement, Some(directory.path()));
        assert!(comes_to_lead(&node).await);
        drop(node);
        assert!(comes_to_lead(&with_new_disk).await);
    }
}

/// It has been dropped and made again, as for restoring a dump, while every node was stopped and lost its disk.
#[tokio::test(start_paused = true)]
async fn a_database_that_is_made_again_on_the_running_server_is_followed_by_a_node_with_a_new_disk() {
    let (world, leader, _reader) = production().await;
    let [.., replacement] = strangers(&world, PRODUCTION);
    let server = world.database.state().server;
    replacement.set(|state| state.server = server);
    drop(leader);
    assert!(comes_to_lead(&start(&world, &replacement, None)).await);
}

/// To the ingester this is staging's database behind production's address.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "nobody follows the restored database")]
async fn known_issue_a_dump_that_is_restored_on_a_new_server_is_followed_by_a_node_with_a_new_disk() {
    let (world, leader, _reader) = production().await;
    let [.., restored] = strangers(&world, PRODUCTION);
    drop(leader);
    assert!(comes_to_lead(&start(&world, &restored, None)).await, "nobody follows the restored database");
}

fn with_other_secret(database: Database) -> Database {
    database.set(|state| state.deployment = Some(ELSEWHERE));
    database
}

#[tokio::test(start_paused = true)]
async fn a_physical_copy_at_the_same_address_takes_no_log_of_nodes_with_another_secret() {
    for (timeline, kinship) in [(2, Kinship::Unknown), (3, Kinship::Unknown), (3, Kinship::Promoted)] {
        let ((world, leader, reader), directory) = (production().await, tempfile::tempdir().unwrap());
        let copy = with_other_secret(copy_of(&world, timeline, kinship, PRODUCTION));
        assert!(!comes_to_lead(&start(&world, &copy, None)).await && leader.is_leader());
        drop(leader);
        for directory in [None, Some(directory.path()), Some(directory.path())] {
            assert!(!comes_to_lead(&start(&world, &copy, directory)).await, "the copy has taken the log");
        }
        let _leader = world.ingester();
        reader.transaction(world.database.commit([])).await;
        assert_eq!(reader.epochs(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_secret_can_change_if_the_server_has_run_all_along_or_the_node_has_kept_its_disk() {
    for is_restarted in [false, true] {
        let ((world, leader, _reader), directory) = (production().await, tempfile::tempdir().unwrap());
        drop((start(&world, &world.database, Some(directory.path())), leader));
        let database = with_other_secret(copy_of(&world, 2, Kinship::Unknown, PRODUCTION));
        if !is_restarted {
            let server = world.database.state().server;
            database.set(|state| state.server = server);
        }
        let first = start(&world, &database, is_restarted.then(|| directory.path()));
        assert!(comes_to_lead(&first).await);
        sleep(seconds(15)).await;
        drop(first);
        database.set(|state| state.server.started_at += 1);
        assert!(comes_to_lead(&start(&world, &database, None)).await, "the log lacks the new secret");
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_names_no_secret_goes_to_a_node_with_any() {
    let (world, leader, _reader) = World::running(config()).await;
    drop(leader);
    let restarted = with_other_secret(copy_of(&world, 2, Kinship::Unknown, PRODUCTION));
    assert!(comes_to_lead(&start(&world, &restarted, None)).await);
}
