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
