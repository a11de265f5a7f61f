//! Only those who need a thing wait for it, or are refused because of it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use sv_fixtures::MemoryDisk;
use sv_model::Group;
use sv_ports::{Outage, Priority, Read, ShardSet, Store, StoreError, Tab, Want};
use sv_store::{Config, Disk};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::database::*;
use crate::scenarios::alone;

const SECOND: Duration = Duration::from_secs(1);

fn rows_of(cluster: &Cluster, groups: &[Group], priority: Priority) -> Read {
    Read { priority, ..cluster.request(groups, Want::Rows { at: cluster.database.head_now() }, 1 << 20) }
}

#[tokio::test(start_paused = true)]
async fn a_reader_does_not_wait_long_for_a_less_urgent_fill_that_has_its_group() {
    for priority in [Priority::Move, Priority::Resume] {
        let (cluster, _) = alone(Config::default()).await;
        cluster.database.put(0..10, 3);
        cluster.database.state.lock().fill_delay = SECOND * 10;
        let urgent = async {
            sleep(SECOND).await;
            cluster.database.state.lock().fill_delay = Duration::ZERO;
            let read = || cluster.read(&[0], rows_of(&cluster, &by_a(3..4), priority));
            timeout(SECOND, join_all((0..20).map(|_| read()))).await.expect("they waited for the first sync")
        };
        let groups = by_a(0..9);
        let (first_sync, urgent) = tokio::join!(cluster.check_rows(0, &groups), urgent);
        assert!(urgent.iter().all(|items| items.as_ref().is_ok_and(|items| items.len() == 10)));
        assert_eq!((first_sync, cluster.source_reads()), (Ok(10), 2));
        cluster.database.put(5..15, 3);
        assert_eq!(cluster.check_rows(0, &groups).await, Ok(15));
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_move_does_not_wait_for_a_large_one_but_the_readers_of_a_storm_share_their_fill() {
    let (cluster, _) = alone(Config::default()).await;
    let wide = "x".repeat(1 << 20);
    cluster.database.write((0..5).map(|id| ((TABLES[0], id), Some(row(id, 1, None, &wide)))));
    cluster.database.state.lock().fill_delay = SECOND * 10;
    let read = async |values| cluster.read(&[0], rows_of(&cluster, &by_a(values), Priority::Move)).await;
    let storm = join_all((0..3).map(async |node| {
        sleep(SECOND * node).await;
        read(0..9).await.unwrap().len()
    }));
    let small = async {
        sleep(SECOND * 4).await;
        cluster.database.state.lock().fill_delay = Duration::ZERO;
        timeout(SECOND, read(3..4)).await
    };
    assert_eq!(tokio::join!(storm, small), (vec![5; 3], Ok(Ok(Vec::new()))));
    assert_eq!(cluster.source_reads(), 2);
}

/// A window's first sync reads its team's groups, and so does the same window on another node as it goes live.
#[tokio::test(start_paused = true)]
async fn a_resume_shares_the_fill_of_a_large_team_unless_it_wants_only_a_part() {
    for (wanted, reads) in [(1010..3000, 1), (1000..2100, 1), (1000..2000, 2)] {
        let (cluster, _) = alone(Config::default()).await;
        cluster.database.put(0..10, 1500);
        cluster.database.state.lock().fill_delay = SECOND * 10;
        let resume = async {
            sleep(SECOND).await;
            cluster.read(&[0], rows_of(&cluster, &by_a(wanted), Priority::Resume)).await.unwrap().len()
        };
        let team = by_a(1000..3000);
        assert_eq!(tokio::join!(cluster.check_rows(0, &team), resume), (Ok(10), 10));
        assert_eq!(cluster.source_reads(), reads);
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_shares_the_fill_of_a_large_team_unless_it_wants_only_a_part_or_the_fill_stands_still() {
    for (wanted, rows, seconds, reads) in
        [(1010..3000, 10, 2, 1), (1000..2100, 10, 2, 2), (1010..3000, 0, 2, 2), (1010..3000, 10, 10, 2)]
    {
        let (cluster, _) = alone(Config::default()).await;
        cluster.database.put(0..10, if rows > 0 { 1500 } else { 1 });
        cluster.database.state.lock().fill_delay = SECOND * seconds;
        let moved = async {
            sleep(SECOND).await;
            cluster.read(&[0], rows_of(&cluster, &by_a(wanted), Priority::Move)).await.unwrap().len()
        };
        let team = by_a(1000..3000);
        assert_eq!(tokio::join!(cluster.check_rows(0, &team), moved), (Ok(rows), rows));
        assert_eq!(cluster.source_reads(), reads);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_team_is_not_read_again_because_the_node_that_has_it_is_slow_to_say_so() {
    let disks = [(); 2].map(|()| Arc::new(MemoryDisk::default()) as Arc<dyn Disk>);
    let (cluster, team) = (Cluster::on(&disks, Config::default()).await, by_a(0..5000));
    cluster.database.put(0..10, 1500);
    *cluster.peer_delay.lock() = SECOND * 3 / 4;
    for node in 0..2 {
        assert_eq!((cluster.check_rows(node, &team).await, cluster.source_reads()), (Ok(10), 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_is_told_of_the_lock_for_which_its_fill_queues_and_the_fill_goes_on() {
    let (cluster, _) = alone(Config::default()).await;
    cluster.database.put(0..10, 3);
    let read = |values| cluster.read(&[0], rows_of(&cluster, &by_a(values), Priority::Resume));
    for wait in [Duration::ZERO, SECOND * 2] {
        cluster.database.state.lock().lock_wait = Some(wait);
        let outcome = timeout(SECOND / 2, read(3..4)).await.expect("it waits for the lock");
        assert!(matches!(outcome, Err(StoreError::Unavailable(Outage::TableLocked(_)))));
    }
    cluster.database.state.lock().lock_wait = None;
    sleep(SECOND * 2).await;
    assert_eq!(cluster.source_reads(), 1);
    assert_eq!((read(3..4).await.unwrap().len(), cluster.source_reads()), (10, 1));
    cluster.database.state.lock().fill_delay = SECOND * 2;
    assert_eq!(read(4..5).await, Ok(Vec::new()), "a slow fill was taken for a locked one");
}

#[tokio::test(start_paused = true)]
async fn a_whole_table_is_read_once_however_many_come_to_wait_for_it() {
    for priority in [Priority::Move, Priority::Resume, Priority::FirstSync] {
        let (cluster, _) = alone(Config::default()).await;
        cluster.database.put(0..10, 3);
        cluster.database.state.lock().fill_delay = SECOND * 10;
        let table = [group(&arrangement(0, &[]), &[])];
        let readers = join_all((0..8).map(async |number| {
            sleep(SECOND * number).await;
            cluster.read(&[0], rows_of(&cluster, &table, priority)).await.unwrap().len()
        }));
        assert_eq!((readers.await, cluster.source_reads()), (vec![10; 8], 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_falls_behind_sends_its_readers_to_the_other_copy() {
    let disks = [(); 2].map(|()| Arc::new(MemoryDisk::default()) as Arc<dyn Disk>);
    let cluster = Cluster::on(&disks, Config::default()).await;
    // The log is never silent for a second, but the node gets only one batch of every few.
    let lag = async {
        loop {
            let _deaf = cluster.cut_off_from_log(0).await;
            for _ in 0..30 {
                cluster.database.put(0..1, 1);
                sleep(SECOND / 50).await;
            }
        }
    };
    let read = async {
        sleep(SECOND * 5).await;
        let read = rows_of(&cluster, &by_a(1..2), Priority::Move);
        let refusal = timeout(SECOND, cluster.read(&[0], read.clone())).await;
        assert_eq!(refusal, Ok(Err(Outage::Behind.into())));
        assert_eq!(cluster.status(0).complete, ShardSet::default());
        assert_eq!(cluster.read(&[1], read).await.unwrap().len(), 1);
        assert_eq!(cluster.status(1).complete, ShardSet::ALL);
    };
    tokio::select! { () = lag => {}, () = read => {} }
    cluster.settle(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_resume_does_not_wait_for_the_claim_of_a_node_that_does_not_hear_the_log() {
    let disks = [(); 2].map(|()| Arc::new(MemoryDisk::default()) as Arc<dyn Disk>);
    let cluster = Cluster::on(&disks, Config::default()).await;
    let read = rows_of(&cluster, &by_a(1..2), Priority::Resume);
    let _deaf = cluster.cut_off_from_log(0).await;
    cluster.database.put(0..1, 1);
    // The node has read the group, and cannot finish its fill before it hears the watermark.
    assert!(!matches!(timeout(SECOND, cluster.read(&[0], read.clone())).await, Ok(Ok(_))));
    assert_eq!(cluster.source_reads(), 1);
    timeout(SECOND, cluster.read(&[1], read)).await.expect("it waits for the claim").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_refusal_does_not_outlive_a_truncation() {
    let (cluster, _) = alone(Config { max_group_bytes: 2000, ..Config::default() }).await;
    cluster.database.put(0..100, 0);
    assert!(matches!(cluster.check_rows(0, &by_a(0..1)).await, Err(StoreError::Invalid(_))));
    cluster.database.truncate(TABLES[0]);
    assert_eq!(cluster.check_rows(0, &by_a(0..1)).await, Ok(0));
}

/// The first reader wants as many groups as are left in the fill that it shares with the second.
#[tokio::test(start_paused = true)]
async fn a_reader_does_not_get_anothers_refusal_when_a_move_has_taken_its_group() {
    let (cluster, _) = alone(Config::default()).await;
    cluster.database.state.lock().bad_key = Some(by_a(2..3)[0].key.clone());
    let read = async |a, priority| cluster.read(&[0], rows_of(&cluster, &by_a(a..a + 1), priority)).await;
    let reads =
        join_all([read(1, Priority::FirstSync), read(2, Priority::FirstSync), read(1, Priority::Move)]);
    let reads = reads.await;
    assert!(matches!(reads[..], [Ok(_), Err(StoreError::Invalid(_)), Ok(_)]), "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn a_fill_whose_read_was_given_up_is_charged_to_that_read_and_only_once() {
    let (cluster, _) = alone(Config::default()).await;
    cluster.database.put(0..100, 1);
    cluster.database.state.lock().fill_delay = SECOND;
    let read = rows_of(&cluster, &by_a(1..2), Priority::FirstSync);
    let charge = async |patience| {
        let (tab, charges) = Tab::open();
        let read = Read { tab: Some(tab), ..read.clone() };
        let page = timeout(patience, cluster.call(0, async |node| node.read(read).await)).await;
        let on_the_page = page.ok().map(|page| page.unwrap().unwrap().filled_bytes);
        (on_the_page, charges.collect::<Vec<_>>().await.iter().sum::<u64>())
    };
    let (given_up, joined) = tokio::join!(charge(SECOND / 2), async {
        sleep(SECOND / 4).await;
        charge(9 * SECOND).await
    });
    assert!(matches!(given_up, (None, 3001..)), "{given_up:?}");
    assert_eq!([joined, charge(SECOND).await], [(Some(0), 0); 2]);
}

#[tokio::test(start_paused = true)]
async fn rows_that_are_not_kept_are_charged_to_their_own_reader() {
    let (cluster, _) = alone(Config { max_group_bytes: 2000, ..Config::default() }).await;
    cluster.database.put(0..100, 1);
    let charge = async |a| {
        let (tab, mut charges) = Tab::open();
        let read = Read { tab: Some(tab), ..rows_of(&cluster, &by_a(a..a + 1), Priority::FirstSync) };
        let page = cluster.call(0, async |node| node.read(read).await).await.unwrap();
        (page.is_ok(), Tab::take_sum(&mut charges))
    };
    let charges = tokio::join!(charge(1), charge(2));
    assert!(matches!(charges, ((false, 2001..), (true, 0))), "{charges:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_fill_is_charged_as_its_rows_come_and_for_no_more_than_a_short_one() {
    let charges_of = async |fill_delay| {
        let (cluster, _) = alone(Config::default()).await;
        cluster.database.put(0..100, 1);
        cluster.database.state.lock().fill_delay = fill_delay;
        let (tab, mut charges) = Tab::open();
        let read = Read { tab: Some(tab), ..rows_of(&cluster, &by_a(1..2), Priority::FirstSync) };
        let (_, early) = tokio::join!(cluster.call(0, async |node| node.read(read).await), async {
            sleep(2 * SECOND).await;
            Tab::take_sum(&mut charges)
        });
        (early, Tab::take_sum(&mut charges))
    };
    let (short, long) = (charges_of(SECOND / 10).await, charges_of(5 * SECOND).await);
    assert!(short.0 > 3000 && long == short, "{long:?}, and not {short:?}");
}
