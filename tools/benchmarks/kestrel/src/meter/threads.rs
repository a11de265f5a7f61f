//! What each thread of a process has done with its time.

use std::fs;

use serde::{Deserialize, Serialize};

use super::Stat;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Thread {
    pub role: String,
    pub name: String,
    pub id: u32,
    pub user_seconds: f64,
    pub system_seconds: f64,
    /// The time for which it could have run, and had no core.
    pub queued_seconds: f64,
    /// Whether it was in an uninterruptible sleep, which is nearly always a wait for a disk. The kernel adds that time
    /// up only if it was started with `delayacct`, so the report counts these samples instead.
    pub is_on_disk: bool,
}

/// The threads that have used any CPU.
pub fn threads_of(role: &str, pid: u32) -> impl Iterator<Item = Thread> {
    let thread = move |entry: fs::DirEntry| {
        let stat = Stat::read(&entry.path())?;
        let (user_seconds, system_seconds) = stat.seconds().filter(|(user, system)| user + system > 0.0)?;
        let schedule = fs::read_to_string(entry.path().join("schedstat")).unwrap_or_default();
        let queued_nanos: f64 = schedule.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0.0);
        Some(Thread {
            role: role.to_owned(),
            name: stat.name()?.to_owned(),
            id: entry.file_name().to_str()?.parse().ok()?,
            user_seconds,
            system_seconds,
            queued_seconds: queued_nanos / 1e9,
            is_on_disk: stat.field(3)? == "D",
        })
    };
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().filter_map(thread)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_computes_is_listed_by_its_name() {
        let spin = || {
            while !threads_of("test", std::process::id()).any(|thread| thread.name == "a) (spinner") {}
        };
        std::thread::Builder::new().name("a) (spinner".into()).spawn(spin).unwrap().join().unwrap();
    }
}
