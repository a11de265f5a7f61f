//! What the threads of each role did with their time: computing, in the kernel, waiting for a core or a disk, or idle.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::{Value, json};

use super::Sample;
use super::costs::Cost;
use crate::meter::{STOLEN, Thread};

/// A thread that uses less of a core than this is left out of its role's shares.
const WORKING: f64 = 0.01;

/// One thread. Each figure is a share of the time between some samples.
#[derive(Clone, Default, Serialize)]
pub struct Spent {
    pub host: String,
    pub role: String,
    pub name: String,
    computing: f64,
    kernel: f64,
    /// It had no core.
    queued: f64,
    /// Its virtual core had no real one. The kernel gives this for the whole machine, so it is divided by CPU time.
    stolen: f64,
    disk: f64,
}

impl Spent {
    pub fn during(samples: &[Sample]) -> Vec<Spent> {
        let [first, .., last] = samples else { return Vec::new() };
        let (seconds, mut all) = ((last.at - first.at) as f64 / 1e6, BTreeMap::<_, (&Thread, Spent)>::new());
        let (new, stolen) = (Thread::default(), Vec::from_iter(hosts(samples).map(|it| it.stolen / it.busy)));
        for (number, sample) in samples.iter().enumerate() {
            for (index, host) in sample.hosts.iter().enumerate() {
                for thread in &host.threads {
                    let begin = || {
                        let (host, role, name) =
                            (host.name.clone(), thread.role.clone(), thread.name.clone());
                        (
                            if number == 0 { thread } else { &new },
                            Spent { host, role, name, ..Spent::default() },
                        )
                    };
                    let (before, spent) = all.entry((index, thread.id)).or_insert_with(begin);
                    spent.computing += (thread.user_seconds - before.user_seconds) / seconds;
                    spent.kernel += (thread.system_seconds - before.system_seconds) / seconds;
                    spent.queued += (thread.queued_seconds - before.queued_seconds) / seconds;
                    spent.disk += f64::from(thread.is_on_disk) / samples.len() as f64;
                    spent.stolen = spent.running() * stolen[index].max(0.0);
                    *before = thread;
                }
            }
        }
        all.into_values().map(|(_, spent)| spent).collect()
    }

    pub fn running(&self) -> f64 {
        self.computing + self.kernel
    }

    /// Its role, and its name without a number.
    pub fn kind(&self) -> String {
        format!("{}/{}", self.role, self.name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '-'))
    }

    /// In percent, and in the order of [`SHARES`].
    fn shares(&self) -> [f64; SHARES.len()] {
        let idle = (1.0 - self.running() - self.queued - self.stolen - self.disk).max(0.0);
        [self.computing, self.kernel, self.queued, self.stolen, self.disk, idle].map(|share| share * 100.0)
    }
}

pub const SHARES: [&str; 6] = ["computing", "kernel", "queued", "stolen", "disk", "idle"];

/// The working threads of a role.
pub struct Role {
    pub name: String,
    pub threads: usize,
    /// Their mean [`SHARES`].
    pub shares: [f64; SHARES.len()],
    /// The percentage of the time for which the busiest one ran.
    pub busiest: f64,
}

pub fn roles(threads: &[Spent]) -> Vec<Role> {
    let working = threads.iter().filter(|thread| thread.running() >= WORKING);
    let role = |(name, threads): (String, Vec<&Spent>)| Role {
        name,
        threads: threads.len(),
        shares: std::array::from_fn(|share| {
            threads.iter().map(|thread| thread.shares()[share]).sum::<f64>() / threads.len() as f64
        }),
        busiest: busiest(&threads),
    };
    grouped(working, |thread| thread.role.clone()).into_iter().map(role).collect()
}

/// A row for each kind of thread, with its part in the cost of each unit.
pub fn kinds(threads: &[Spent], costs: &[Cost]) -> Vec<Value> {
    let row = |(kind, threads): (String, Vec<&Spent>)| {
        let cores = Some(threads.iter().map(|it| it.running()).sum::<f64>()).filter(|it| *it >= WORKING)?;
        let mut row = json!({ "threads": kind, "count": threads.len(), "cores": cores, "busiest_%": busiest(&threads) });
        costs.iter().for_each(|cost| row[format!("us_per_{}", cost.unit)] = json!(cost.threads.get(&kind)));
        Some(row)
    };
    grouped(threads.iter(), Spent::kind).into_iter().filter_map(row).collect()
}

fn busiest(threads: &[&Spent]) -> f64 {
    threads.iter().map(|thread| thread.running() * 100.0).fold(0.0, f64::max)
}

fn grouped<'a>(
    threads: impl Iterator<Item = &'a Spent>,
    key: impl Fn(&Spent) -> String,
) -> BTreeMap<String, Vec<&'a Spent>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    threads.for_each(|thread| groups.entry(key(thread)).or_default().push(thread));
    groups
}

/// The cores that a machine used, and those that its hypervisor withheld.
#[derive(Serialize)]
pub struct Machine {
    host: String,
    #[serde(rename = "busy_cores")]
    busy: f64,
    #[serde(rename = "stolen_cores")]
    stolen: f64,
}

pub fn hosts(samples: &[Sample]) -> impl Iterator<Item = Machine> {
    let ends = samples.first().zip(samples.last());
    ends.into_iter().flat_map(|(first, last)| {
        first.hosts.iter().zip(&last.hosts).map(|(before, after)| {
            let cores = |is_stolen: bool| {
                let roles = after.roles.iter().filter(|(role, _)| (*role == STOLEN) == is_stolen);
                let earlier = |role| before.roles.get(role).map_or(0.0, |usage| usage.seconds());
                roles.map(|(role, usage)| usage.seconds() - earlier(role)).sum::<f64>() * 1e6
                    / (last.at - first.at) as f64
            };
            Machine { host: after.name.clone(), busy: cores(false), stolen: cores(true) }
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::meter::{Host, Usage};

    #[test]
    fn a_threads_time_is_divided_even_if_it_begins_or_ends_between_the_first_sample_and_the_last() {
        let sample = |second: u32| {
            let thread = |id, seconds: u32| Thread {
                role: "serve".into(),
                name: format!("worker-{id}"),
                id,
                user_seconds: 0.4 * f64::from(seconds),
                system_seconds: 0.1 * f64::from(seconds),
                queued_seconds: 0.2 * f64::from(seconds),
                is_on_disk: false,
            };
            let threads = vec![if second <= 2 { thread(1, 100 + second) } else { thread(2, second - 2) }];
            let used = |cores: f64| Usage { user_seconds: cores * f64::from(second), ..Usage::default() };
            let roles = [("serve".into(), used(0.5)), (STOLEN.into(), used(0.1))].into();
            let hosts = vec![Host { name: "one".into(), roles, threads }];
            Sample::new(i64::from(second) * 1_000_000, hosts, Default::default())
        };
        let threads = Spent::during(&[0, 1, 2, 3, 4].map(sample));
        assert_eq!(Vec::from_iter(threads.iter().map(Spent::kind)), ["serve/worker"; 2]);
        let [role] = &roles(&threads)[..] else { panic!() };
        assert_eq!(role.shares.map(f64::round), [20.0, 5.0, 10.0, 5.0, 0.0, 60.0]);
    }
}
