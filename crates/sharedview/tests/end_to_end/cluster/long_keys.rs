//! Each page of a first sync comes from any serve node, though its cursor is too long for the offset.

use anyhow::Result;
use sv_checker::{Capture, Query, Transport};
use sv_testbed::{Cluster, Postgres};

use super::small;
use crate::scene::Scene;

const NOTES: &str = "
    CREATE TABLE notes (id text PRIMARY KEY, n int, topic text);
    INSERT INTO notes SELECT repeat('a', n % 3 * 30000) || n, n, repeat('t', n % 4 / 2 * 70000) || n % 4
        FROM generate_series(1, 36) n;
    CREATE INDEX ON notes USING hash (topic);
    CREATE TABLE follows (id serial PRIMARY KEY, reader int, topic text);
    INSERT INTO follows (reader, topic) SELECT DISTINCT 1, topic FROM notes;
    ANALYZE";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_syncs_pass_long_keys_and_long_lookup_values_under_writes() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(NOTES).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let (options, stores) = (small(), small().store);
    let cluster = Cluster::start(&postgres.url(), options).await?;
    cluster.wait_until_placed(stores).await?;
    let mut scene = Scene::around(cluster.serve_urls(), cluster, postgres, capture)?;
    let followed = Query::new("notes", "topic IN (SELECT topic FROM follows WHERE reader = 1)");
    for query in [Query::all("notes"), followed, Query::all("notes").first(30, "n DESC")] {
        for transport in [Transport::LongPoll, Transport::Sse] {
            let mut client = scene.nodes.client(&query, transport);
            for n in 1..=12 {
                client.request().await;
                scene.commit(&format!("UPDATE notes SET id = id || 'b' WHERE n = {n}")).await?;
            }
            scene.clients.add(client);
        }
    }
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}
