//! Finds a replica of a stream that NATS cannot bring up to date, and has it made anew.
//!
//! If two servers go back to old copies of their disks, they can elect a leader that lacks records which the third has
//! committed. The third never gives those up, so it refuses all that follows. NATS has no request that empties one
//! replica. But the stream can be cut down to the other two, and the next reconciliation gives it a third again.

use std::time::Duration;

use async_nats::jetstream::response::Response;
use async_nats::jetstream::stream::{Config, Info, PeerInfo};
use async_nats::{Client, Request};
use serde_json::{Value, json};
use tokio::time::Instant;

/// How long a replica may store nothing, although it is behind and answers the leader. It doubles after each repair
/// until all replicas are current, so that a large copy which holds up its replica is not begun again for ever.
const PATIENCE: Duration = Duration::from_secs(15);
/// A server that the stream's leader has not heard for this long is down or cut off, and may catch up when it returns.
const SILENCE: Duration = Duration::from_secs(5);
/// The level of JetStream's API in NATS 2.15. An older server could drop a good replica instead, so it must refuse.
const API_LEVEL: &str = "5";

pub(crate) fn is_heard(follower: &PeerInfo) -> bool {
    !follower.offline && !follower.active.is_zero() && follower.active < SILENCE
}

/// A replica that is the only one behind.
struct Laggard {
    name: String,
    leader: String,
    /// About how many records it has. NATS counts its lag in entries of the Raft log, and each record is one.
    reached: i128,
}

impl Laggard {
    fn of(info: &Info) -> Option<Laggard> {
        let cluster = info.cluster.as_ref().filter(|_| info.config.num_replicas == 3)?;
        let behind = match &cluster.replicas[..] {
            [good, behind] | [behind, good] if good.current && !behind.current => behind,
            _ => return None,
        };
        // A follower still counts as current for 10 s after it has gone.
        if !cluster.replicas.iter().all(is_heard) {
            return None;
        }
        let lag = behind.lag.filter(|lag| *lag > 0)?;
        let reached = i128::from(info.state.last_sequence) - i128::from(lag);
        Some(Laggard { name: behind.name.clone(), leader: cluster.leader.clone()?, reached })
    }
}

#[derive(Default)]
pub(crate) struct ReplicaWatch {
    /// The laggard as it was when it last made progress.
    laggard: Option<(Laggard, Instant)>,
    repairs: u32,
    was_shrinking: bool,
}

impl ReplicaWatch {
    /// Takes the stream leader's latest report, and returns the server whose replica should be made anew.
    pub fn stuck_replica(&mut self, info: &Info, now: Instant) -> Option<String> {
        if followers(info).iter().filter(|peer| peer.current).count() >= 2 {
            self.repairs = 0;
        }
        let (before, laggard) = (self.laggard.take(), Laggard::of(info)?);
        let is_unchanged = |(before, _): &(Laggard, Instant)| {
            (&before.name, &before.leader) == (&laggard.name, &laggard.leader)
                && laggard.reached <= before.reached
        };
        let (laggard, since) = before.filter(is_unchanged).unwrap_or((laggard, now));
        if now - since < PATIENCE * (1 << self.repairs.min(10)) {
            self.laggard = Some((laggard, since));
            return None;
        }
        self.repairs += 1;
        Some(laggard.name)
    }

    /// Whether to let NATS finish taking a replica away, since to add one now would keep the old one. It gets until the
    /// next report. If the good follower was away just then, NATS has chosen that one, and waits to drop it.
    pub fn awaits_shrinking(&mut self, info: &Info) -> bool {
        let followers = followers(info);
        let is_shrinking =
            followers.len() >= info.config.num_replicas && followers.iter().any(|peer| peer.current);
        !std::mem::replace(&mut self.was_shrinking, is_shrinking) && is_shrinking
    }
}

fn followers(info: &Info) -> &[PeerInfo] {
    info.cluster.as_ref().map_or(&[], |cluster| &cluster.replicas)
}

/// Cuts the stream down to the two replicas that are not on this server, or else leaves it with three.
///
/// NATS first chooses by itself, and would drop a follower that has just been shut down. So the server is named
/// straight after. NATS refuses that if it has made the same choice, or if it has chosen a follower that is away.
pub async fn drop_replica(client: &Client, config: Config, server: &str) -> Result<(), async_nats::Error> {
    let name = config.name.clone();
    let update = format!("UPDATE.{name}");
    let cut = ask(client, &update, json!(Config { num_replicas: 2, ..config.clone() })).await;
    // A request that got no answer may have been carried out.
    if ask(client, &format!("PEER.EVACUATE.{name}"), json!({ "peer": server })).await.is_err() {
        let info = serde_json::from_value(ask(client, &format!("INFO.{name}"), json!({})).await?)?;
        if followers(&info).iter().any(|peer| peer.offline && peer.name != server) {
            ask(client, &update, json!(config)).await?;
            return Err("the other follower has gone".into());
        }
    }
    cut.map(drop)
}

async fn ask(client: &Client, operation: &str, body: Value) -> Result<Value, async_nats::Error> {
    let mut headers = async_nats::HeaderMap::new();
    headers.insert("Nats-Required-Api-Level", API_LEVEL);
    let request = Request::new().headers(headers).payload(body.to_string().into());
    let reply = client.send_request(format!("$JS.API.STREAM.{operation}"), request).await?;
    match serde_json::from_slice(&reply.payload)? {
        Response::Ok(answer) => Ok(answer),
        Response::Err { error } => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A follower is its lag, and the seconds since the leader heard from it.
    fn report(leader: &str, records: u64, followers: [(u64, u64); 2]) -> Info {
        let replicas = followers.iter().zip(["b", "c"]).map(|((lag, silence), name)| {
            let active = silence * 1_000_000_000 + 1;
            json!({ "name": name, "current": *lag == 0 && *silence < 10, "lag": lag, "active": active })
        });
        let time = "2000-01-01T00:00:00Z";
        let info = json!({
            "config": Config { num_replicas: 3, ..Config::default() },
            "created": time,
            "state": {
                "messages": records, "bytes": 0, "consumer_count": 0,
                "first_seq": 1, "first_ts": time, "last_seq": records, "last_ts": time,
            },
            "cluster": { "leader": leader, "replicas": Vec::from_iter(replicas) },
        });
        serde_json::from_value(info).unwrap()
    }

    /// The seconds at which a replica is made anew, if there is a report every ten.
    fn repairs(report_at: impl Fn(u64) -> Info) -> Vec<u64> {
        let (mut watch, start) = (ReplicaWatch::default(), Instant::now());
        let is_repaired =
            |time: &u64| watch.stuck_replica(&report_at(*time), start + Duration::from_secs(*time)).is_some();
        (0..200).step_by(10).filter(is_repaired).collect()
    }

    #[test]
    fn a_replica_that_answers_and_stores_nothing_is_made_anew_ever_more_rarely() {
        assert_eq!(repairs(|time| report("a", 100 + time, [(0, 0), (5 + time, 1)])), [20, 60, 130]);
        assert_eq!(repairs(|_| report("a", 100, [(5, 1), (0, 0)])), [20, 60, 130]);
        let recurring = |time| report("a", 100, [(0, 0), (if time % 50 < 30 { 5 } else { 0 }, 1)]);
        assert_eq!(repairs(recurring), [20, 70, 120, 170]);
    }

    #[test]
    fn no_replica_is_dropped_that_is_slow_or_away_or_that_may_be_needed() {
        let harmless: [fn(u64) -> Info; 6] = [
            |_| report("a", 100, [(0, 7), (5, 1)]),
            |time| report("a", 100 + 10 * time, [(0, 0), (5 + 9 * time, 1)]),
            |time| report("a", 100 + time, [(0, 0), (5 + time, time)]),
            |_| report("a", 100, [(0, 20), (5, 1)]),
            |_| report("a", 100, [(1, 0), (5, 1)]),
            |time| report(&time.to_string(), 100, [(0, 0), (5, 1)]),
        ];
        assert!(harmless.into_iter().all(|report_at| repairs(report_at).is_empty()));
    }
}
