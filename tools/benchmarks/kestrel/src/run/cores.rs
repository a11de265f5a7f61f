//! Holds the engine to some of the machine's cores.

use anyhow::{Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// The cores that this run may use, divided between the engine and everything else.
pub struct Cores {
    pub all: Vec<usize>,
    engine: usize,
}

impl Cores {
    pub fn divide(engine: usize) -> Result<Cores> {
        let allowed = sched_getaffinity(Pid::from_raw(0))?;
        let all = Vec::from_iter((0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true)));
        ensure!(
            all.len() > engine,
            "the engine is to have {engine} cores and the load some more, but there are {}: lower --engine-cores",
            all.len()
        );
        Ok(Cores { all, engine })
    }

    pub fn of_engine(&self) -> &[usize] {
        &self.all[..self.engine]
    }

    pub fn of_load(&self) -> &[usize] {
        &self.all[self.engine..]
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
