//! Keeps the stream's TCP window just too narrow, across a network.
//!
//! Each of the walsender's sends is a packet, unless the window is closed, when it only appends to a buffer.
//! But a fixed window caps the rate at a window a round trip. Each message says when it was sent, so the
//! receive buffer is steered to keep a few milliseconds of them waiting, whatever the rate and the distance.
//!
//! That adds latency, and now and then a dropped packet, so it is done only for a walsender that has been behind.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::Instant;

// Times are in seconds, and rates in bytes a second.

/// A walsender that takes this long over a commit is behind, and is helped for the time below.
const BEHIND: f64 = 0.15;
const HELP: f64 = 300.0;
/// How long messages should wait, or half a round trip if that is longer.
const WAIT: f64 = 0.006;
/// What the reader's rests add to a round trip.
const REST: f64 = 0.003;
/// A slower stream is not worth delaying.
const SLOWEST: f64 = 2e6;
/// Unless the system allows a buffer for this rate, the window is left to the kernel.
const FAST_ENOUGH: f64 = 45e6;
/// The widest window is for this rate, so that the round trip may grow a lot.
const FASTEST: f64 = 300e6;
const WIDEST_BYTES: f64 = 8e6;
const NARROWEST_BYTES: f64 = 16e3;
/// A window smaller than a segment reopens only on a timer, and some networks have very large segments.
const SEGMENT_BYTES: u32 = 4 << 10;
/// How fast the two clocks may part.
const DRIFT: f64 = 0.0005;
const SHORTEST_STEP: f64 = 0.01;
/// Once in this many steps the window opens, to see again how long a message takes that does not wait.
const STEPS_PER_PROBE: u32 = 64;

/// When a message was sent by the source's clock, and how long after its commit.
#[derive(Clone, Copy)]
pub struct Sent {
    pub at: f64,
    pub lag: f64,
}

pub struct Window {
    /// The size that `Paced` is to give the buffer, or 0 once it has.
    pub wanted: Arc<AtomicUsize>,
    origin: Instant,
    steering: Steering,
}

impl Window {
    /// Takes over the window of a socket that has yet to connect. The most that it can open to is fixed by then,
    /// so the round trip is timed on another connection.
    pub async fn steer(socket: &TcpSocket, address: SocketAddr) -> io::Result<Option<Window>> {
        let origin = Instant::now();
        let trial = TcpStream::connect(address).await?;
        let round_trip = origin.elapsed().as_secs_f64();
        let trial = SockRef::from(&trial);
        trial.set_recv_buffer_size((FASTEST * (round_trip + REST)).min(WIDEST_BYTES) as usize)?;
        // Linux reports twice what it has granted.
        let widest = trial.recv_buffer_size()? / 2;
        let Some(steering) = Steering::new(round_trip, widest as f64) else { return Ok(None) };
        let socket = SockRef::from(socket);
        socket.set_recv_buffer_size(widest)?;
        socket.set_tcp_mss(SEGMENT_BYTES)?;
        Ok(Some(Window { wanted: Arc::default(), origin, steering }))
    }

    /// Notes a read, and its last message.
    pub fn observe(&mut self, bytes: usize, sent: Sent) {
        let now = self.origin.elapsed().as_secs_f64();
        if let Some(size) = self.steering.observe(now, bytes as f64, sent) {
            self.wanted.store(size as usize, Ordering::Relaxed);
        }
    }
}

struct Steering {
    bytes: f64,
    narrowest: f64,
    widest: f64,
    aim: f64,
    /// From opening the window to opening it again.
    cycle: f64,
    steps: u32,
    step: Step,
    /// The least that our clock has been ahead of a message's. If a clock jumps, the window can only open.
    transit: f64,
    earlier_wait: f64,
    helped_until: f64,
}

struct Step {
    began: f64,
    least_transit: f64,
    received: f64,
}

impl Step {
    fn new(began: f64) -> Step {
        Step { began, least_transit: f64::INFINITY, received: 0.0 }
    }
}

impl Steering {
    fn new(round_trip: f64, widest: f64) -> Option<Steering> {
        let cycle = round_trip + REST;
        (widest >= FAST_ENOUGH * cycle).then(|| Steering {
            bytes: widest,
            narrowest: (SLOWEST * cycle).max(NARROWEST_BYTES),
            widest,
            aim: WAIT.max(round_trip / 2.0),
            cycle,
            steps: 0,
            step: Step::new(0.0),
            transit: f64::INFINITY,
            earlier_wait: 0.0,
            helped_until: 0.0,
        })
    }

    /// The buffer's new size, if a step has ended.
    fn observe(&mut self, now: f64, bytes: f64, sent: Sent) -> Option<f64> {
        if sent.lag > BEHIND {
            self.helped_until = now + HELP;
        }
        self.step.least_transit = self.step.least_transit.min(now - sent.at);
        self.step.received += bytes;
        let elapsed = now - self.step.began;
        // A change takes a cycle to show.
        if elapsed < (2.0 * self.cycle).max(SHORTEST_STEP) {
            return None;
        }
        let Step { least_transit, received, .. } = std::mem::replace(&mut self.step, Step::new(now));
        self.transit = (self.transit + DRIFT * elapsed).min(least_transit);
        let wait = least_transit - self.transit;
        let change = wait - std::mem::replace(&mut self.earlier_wait, wait);
        self.steps = (self.steps + 1) % STEPS_PER_PROBE;
        let growth = if now > self.helped_until {
            1.0
        } else if wait < self.aim / 4.0 && self.bytes > 1.25 * received / elapsed * self.cycle {
            -0.25
        } else {
            // Half of what would stop the wait from changing, and a little of what would put it right.
            let probe = if self.steps == 0 { self.aim } else { 0.0 };
            ((0.5 * change + 0.15 * (wait - self.aim) + probe) / elapsed).clamp(-0.25, 1.0)
        };
        // Room that was promised cannot be taken back until it is used, or what fills it would be dropped.
        let promised = self.bytes - received / 4.0;
        self.bytes = (self.bytes * (1.0 + growth)).max(promised).clamp(self.narrowest, self.widest);
        Some(self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A source and a link that passes a window each cycle.
    struct Link {
        steering: Steering,
        now: f64,
        /// When the last message that has arrived was sent.
        sent: f64,
        clock: f64,
        lag: f64,
    }

    impl Link {
        /// The mean and the longest wait over the second half.
        fn run(&mut self, seconds: u32, rate: f64, round_trip: f64) -> (f64, f64) {
            let mut waits = Vec::new();
            for _ in 0..seconds * 1000 {
                self.now += 0.001;
                let bytes =
                    (self.steering.bytes * 0.001 / (round_trip + REST)).min((self.now - self.sent) * rate);
                self.sent += bytes / rate;
                self.clock -= 0.001 * DRIFT / 2.0;
                self.steering.observe(self.now, bytes, Sent { at: self.sent + self.clock, lag: self.lag });
                waits.push(self.now - self.sent);
            }
            let waits = &waits[waits.len() / 2..];
            (waits.iter().sum::<f64>() / waits.len() as f64, waits.iter().copied().fold(0.0, f64::max))
        }
    }

    #[test]
    fn messages_wait_a_little_whatever_the_rate_the_distance_and_the_clock() {
        for round_trip in [0.0001, 0.001, 0.01] {
            let steering = Steering::new(round_trip, 4e6).unwrap();
            let mut link = Link { steering, now: 0.0, sent: 0.0, clock: 8e8, lag: 1.0 };
            // The last is for an hour, in which a wait that was taken for the transit would add up.
            for (seconds, rate, farther) in
                [(10, 13e6, 1.0), (4, 80e6, 1.0), (10, 13e6, 3.0), (3600, 13e6, 1.0)]
            {
                let (mean, longest) = link.run(seconds, rate, round_trip * farther);
                assert!(mean > 0.001 && longest < 0.03, "{round_trip} {rate}: {mean} {longest}");
            }
            for jump in [3600.0, -7200.0] {
                link.clock += jump;
                assert!(link.run(4, 80e6, round_trip).1 < 0.03, "{round_trip} {jump}");
            }
            (link.lag, link.clock) = (0.0, link.clock + 7200.0);
            assert!(link.run(200, 13e6, round_trip).0 > 0.001);
            assert!(link.run(400, 13e6, round_trip).1 < 1e-6, "a source that keeps up is left alone");
        }
        assert!(Steering::new(0.01, 212_992.0).is_none());
    }
}
