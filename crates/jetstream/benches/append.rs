//! What saving before broadcasting would add to every change: one acknowledged append to three servers that
//! sync each write, and the wait when their leader is killed. `cargo bench -p sv-jetstream --bench append`

use std::time::Duration;

use anyhow::Result;
use sv_jetstream::{Nats, Options};
use tokio::time::{Instant, sleep};

/// About a batch at Kestrel's rate.
const RECORD_BYTES: usize = 20_000;
const APPENDS: usize = 1500;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let mut servers = sv_testbed::Nats::start(3).await?;
    let context = async_nats::jetstream::new(Nats::connect(Options::new(servers.url())).await?.client());
    let config =
        async_nats::jetstream::stream::Config { name: "log".into(), num_replicas: 3, ..Default::default() };
    sv_testbed::eventually("the stream", Duration::from_secs(60), || async {
        Ok(context.create_stream(&config).await?)
    })
    .await?;
    let append = async || {
        let started = Instant::now();
        let once =
            || async { anyhow::Ok(context.publish("log", vec![7; RECORD_BYTES].into()).await?.await?) };
        while !matches!(tokio::time::timeout(Duration::from_millis(500), once()).await, Ok(Ok(_))) {
            sleep(Duration::from_millis(50)).await;
        }
        started.elapsed()
    };
    let mut times = Vec::new();
    for _ in 0..APPENDS {
        times.push(append().await);
        sleep(Duration::from_millis(10)).await;
    }
    times.sort();
    println!(
        "p50 {:?}, p99 {:?}, worst {:?}",
        times[APPENDS / 2],
        times[APPENDS * 99 / 100],
        times[APPENDS - 1]
    );
    for _ in 0..3 {
        let leader = servers.stream_leader().await?;
        servers.kill(leader);
        println!("with the leader killed: {:?}", append().await);
        servers.restart(leader).await?;
        servers.wait_until_ready().await?;
    }
    Ok(())
}
