//! Damages what store nodes really say to each other. `make fuzz` runs more.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::prelude::*;
use sv_fixtures::fuzz::{mutate, mutate_value};
use sv_fixtures::golden;
use sv_ports::{ShardSet, StoreCopy, Want};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::database::*;
use crate::peers::pair;

fn inputs() -> u64 {
    std::env::var("FUZZ_INPUTS").map_or(40_000, |count| count.parse().unwrap())
}

fn damaged(random: &mut StdRng, message: &[u8]) -> Bytes {
    if random.random() {
        return [&message[..1], &mutate_value(random, &message[1..])].concat().into();
    }
    let mut message = message.to_vec();
    (0..random.random_range(1..3)).for_each(|_| mutate(random, &mut message));
    message.into()
}

/// The second node gives up every shard, and copies them again from the first.
async fn copy_again(cluster: &Cluster) {
    for shards in [ShardSet::default(), ShardSet::ALL] {
        cluster.assign(1, shards);
        sleep(Duration::from_millis(600)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_request_stops_a_node_or_changes_its_answers() {
    let ((cluster, _), requests) = (pair().await, Arc::new(Mutex::new(Vec::new())));
    let heard = requests.clone();
    *cluster.tap.lock() = Some(Box::new(move |request, reply| {
        heard.lock().push(request);
        reply
    }));
    assert_eq!(cluster.check_rows(0, &by_a(0..9)).await, Ok(80));
    copy_again(&cluster).await;
    *cluster.tap.lock() = None;
    let (requests, random, mut answered) = (requests.lock().clone(), &mut StdRng::seed_from_u64(inputs()), 0);
    for _ in 0..inputs() {
        let request = requests.choose(random).unwrap();
        let request = damaged(random, request);
        let reply = cluster.call(0, async |node| node.answer(request).await).await.unwrap();
        answered += u64::from(golden::parse(&reply[1..]).as_map().unwrap()[0].0.as_str() == Some("Ok"));
    }
    println!("{answered} of {} requests to a store were answered", inputs());
    assert!(answered > inputs() / 20 && answered < inputs() * 19 / 20);
    cluster.database.put(0..5, 8);
    assert_eq!(cluster.check_rows(0, &by_a(0..9)).await, Ok(80));
    assert_eq!(cluster.check_changes(0, &by_a(0..9), START).await, Ok(90));
}

/// A peer that lies can plant wrong rows, so all that is asked is that the node goes on following the log.
#[tokio::test(start_paused = true)]
async fn no_reply_stops_a_node() {
    let (random, count) = (&mut StdRng::seed_from_u64(inputs()), Arc::new(Mutex::new(0)));
    while *count.lock() < inputs() / 100 {
        let ((cluster, _), mut random, count) = (pair().await, StdRng::from_rng(random), count.clone());
        assert_eq!(cluster.check_rows(0, &by_a(0..9)).await, Ok(80));
        *cluster.tap.lock() = Some(Box::new(move |_, reply| {
            let tampered = random.random_ratio(1, 3);
            *count.lock() += u64::from(tampered);
            if tampered { damaged(&mut random, &reply) } else { reply }
        }));
        for _ in 0..8 {
            copy_again(&cluster).await;
            let changes = Want::Changes { after: START, through: cluster.database.head_now() };
            _ = cluster.read(&[1], cluster.request(&by_a(0..9), changes, usize::MAX)).await;
        }
        *cluster.tap.lock() = None;
        cluster.database.put(0..5, 8);
        cluster.settle(1).await;
    }
    println!("{} replies to a store were damaged", count.lock());
}
