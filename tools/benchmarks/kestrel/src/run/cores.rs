//! Divides the machine's cores between the clients, the engine and its source.

use anyhow::{Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::model::profile::{Mix, Profile};

/// A smaller machine cannot spare cores for the clients alone.
const FEWEST_TO_DIVIDE: usize = 16;
/// One core holds so many clients within the limits on its own delay, even when an edge is killed.
const CLIENTS_ON_A_CORE: u32 = 9_500;

/// The cores that this run may use, and those of each of its parts, which may be the same ones.
#[derive(Clone, Debug, PartialEq)]
pub struct Cores {
    pub all: Vec<usize>,
    pub clients: Vec<usize>,
    pub engine: Vec<usize>,
    /// For Postgres and the writers, or the log producer.
    pub source: Vec<usize>,
}

impl Cores {
    pub fn divide(
        engine: Option<usize>,
        clients: Option<usize>,
        profile: &Profile,
        has_postgres: bool,
    ) -> Result<Cores> {
        let allowed = sched_getaffinity(Pid::from_raw(0))?;
        let all = Vec::from_iter((0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true)));
        Cores::among(all, engine, clients, profile, has_postgres)
    }

    /// Real clients have processors of their own. These would otherwise queue behind hundreds of Postgres's backends.
    fn among(
        all: Vec<usize>,
        engine: Option<usize>,
        clients: Option<usize>,
        profile: &Profile,
        has_postgres: bool,
    ) -> Result<Cores> {
        // Under the rough mix, the engine and Postgres use two thirds of the `machine` profile's cores on average.
        // The people of `screens` need three times the CPU of the other mixes' clients.
        let needs_many = profile.mix == Mix::default() || profile.mix.screens;
        let share = if needs_many { all.len().div_ceil(3) } else { all.len() / 5 };
        let wanted = (profile.clients.div_ceil(CLIENTS_ON_A_CORE) as usize).min(all.len() / 2);
        let share = if has_postgres { share } else { share.max(wanted) };
        let for_clients = clients.unwrap_or(if all.len() >= FEWEST_TO_DIVIDE { share } else { 0 });
        let for_engine = engine.unwrap_or(0);
        ensure!(
            all.len() > for_engine + for_clients,
            "{} cores leave none beside {for_engine} for the engine and {for_clients} for the clients: \
             lower --engine-cores or --client-cores",
            all.len()
        );
        let source = all[for_engine..all.len() - for_clients].to_vec();
        let or_shared = |own: &[usize]| if own.is_empty() { source.clone() } else { own.to_vec() };
        let (engine, clients) = (or_shared(&all[..for_engine]), or_shared(&all[all.len() - for_clients..]));
        Ok(Cores { all, clients, engine, source })
    }

    /// Divides the engine's cores into those of one of its serve nodes, which has only a third of its part, and the rest.
    pub fn with_a_slow_node(&self, serve_nodes: usize) -> (&[usize], &[usize]) {
        let part = self.engine.len().div_ceil(serve_nodes);
        let (slow, rest) = self.engine.split_at(part.div_ceil(3));
        (slow, if rest.is_empty() { slow } else { rest })
    }

    /// The kernel may leave two busy workers on one core while another is idle, so each has its own if there are enough.
    pub fn of_worker(&self, index: usize, workers: usize) -> &[usize] {
        if workers <= self.clients.len() && self.clients != self.source {
            &self.clients[index..=index]
        } else {
            &self.clients
        }
    }
}

/// Moves every thread of some processes to these cores. The threads and children that they start later inherit them.
pub fn confine(processes: impl IntoIterator<Item = u32>, cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|core| set.set(*core))?;
    let threads = |pid| std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    for thread in processes.into_iter().flat_map(threads) {
        match sched_setaffinity(Pid::from_raw(thread.file_name().to_string_lossy().parse()?), &set) {
            Err(nix::Error::ESRCH) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::profile::Size;

    #[test]
    fn a_part_without_cores_of_its_own_shares_the_sources() {
        let divided = |count, engine, clients| {
            let cores =
                Cores::among((0..count).collect(), engine, clients, &Profile::of(Size::Machine), true)
                    .ok()?;
            Some([cores.engine, cores.source, cores.clients].map(|part| part[0]..part[part.len() - 1] + 1))
        };
        assert_eq!(divided(32, None, None), Some([0..21, 0..21, 21..32]));
        assert_eq!(divided(32, Some(7), None), Some([0..7, 7..21, 21..32]));
        assert_eq!(divided(8, Some(7), None), Some([0..7, 7..8, 7..8]));
        assert_eq!(divided(7, Some(7), None), None);
    }

    #[test]
    fn without_postgres_the_clients_have_up_to_half_the_cores_and_each_worker_its_own() {
        let divided = |size| Cores::among((0..32).collect(), None, None, &Profile::of(size), false).unwrap();
        assert_eq!(
            [Size::Smoke, Size::Machine, Size::Fleet].map(|size| divided(size).clients.len()),
            [11, 16, 16]
        );
        assert_eq!(divided(Size::Machine).of_worker(3, 16), [19]);
        assert_eq!(divided(Size::Machine).of_worker(3, 17).len(), 16);
    }
}
