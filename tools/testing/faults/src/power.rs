//! Power cuts. A machine falls silent without closing its connections, and starts again with only what it had synced.
//!
//! NATS and Postgres lose nothing that they had written, so this tests the engine's syncs and not theirs.

use anyhow::Result;
use sv_testbed::Engine;
use tokio::task::block_in_place;

use crate::plan::NODES;
use crate::timetable::Machines;
use crate::world::World;

/// How often these nodes' stores have started with nothing. A power cut must not make one do that. Clients would not
/// notice here, since the saved log of a round is long enough to replace all that the store had saved.
pub fn empty_starts<'a>(nodes: impl IntoIterator<Item = &'a Engine>) -> usize {
    nodes.into_iter().map(|node| node.log().matches("the store starts empty").count()).sum()
}

impl World {
    pub fn empty_starts(&self) -> usize {
        empty_starts(self.cluster.store.iter().map(|node| &**node))
    }

    pub fn cut_power(&mut self, machines: Machines) {
        NODES.into_iter().filter(|&node| machines.include(node)).for_each(|node| self.node(node).pause());
        if matches!(machines, Machines::Nats | Machines::Everything) {
            (0..3).filter_map(|server| self.cluster.nats.process(server)).for_each(|nats| nats.pause());
        }
        if matches!(machines, Machines::Postgres | Machines::Everything) {
            self.postgres.pause();
        }
    }

    pub async fn restore_power(&mut self, machines: Machines) -> Result<()> {
        let nodes: Vec<_> =
            NODES.into_iter().enumerate().filter(|&(_, node)| machines.include(node)).collect();
        for &(index, node) in &nodes {
            self.node(node).kill();
            println!("{node:?} has lost {} writes", block_in_place(|| self.disks[index].cut_power())?);
        }
        let has_postgres = matches!(machines, Machines::Postgres | Machines::Everything);
        if has_postgres {
            self.postgres.crash();
        }
        if matches!(machines, Machines::Nats | Machines::Everything) {
            self.kill_nats();
            self.start_nats().await?;
        }
        nodes.iter().try_for_each(|&(_, node)| self.node(node).respawn())?;
        if has_postgres {
            self.postgres.restart().await?;
        }
        Ok(())
    }
}

/// Clients do not notice the loss of these files, which matter only at a later mistake or failure.
#[tokio::test(flavor = "multi_thread")]
async fn a_nodes_small_files_outlast_a_power_cut() -> Result<()> {
    use sv_testbed::{Cluster, ClusterOptions, EngineOptions, Postgres};

    let postgres = Postgres::start().await?;
    let cluster = Cluster::start(&postgres.url(), ClusterOptions::default()).await?;
    let mut lost = Vec::new();
    for (role, name) in [("ingest", "addresses"), ("store", "store/format-copy")] {
        let mut options = EngineOptions::default();
        let disk = crate::disk::Disk::attach(&mut options)?;
        let mut node = cluster.spawn_with(role, options)?;
        node.wait_until_healthy().await?;
        node.kill();
        let path = node.data_dir().join(name);
        let written = std::fs::read(&path)?;
        disk.cut_power()?;
        lost.extend((std::fs::read(&path).ok() != Some(written)).then_some(name));
    }
    assert!(lost.is_empty(), "{lost:?}");
    Ok(())
}
