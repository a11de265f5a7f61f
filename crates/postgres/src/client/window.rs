//! How wide the stream's TCP window should be.
//!
//! While the receive window is open, the kernel sends a packet for each small message of the walsender. While it is
//! closed, messages collect in the sender's buffer and later go out in bulk, which is much cheaper. Each message
//! carries the time when it was sent, so we can estimate how much is waiting there, and open the window by a little
//! less. Messages then wait for about one pause between reads and a third of a round trip, whatever the rate and
//! the distance.
//!
//! That wait is worth it only while the stream is behind, so the window is otherwise [left open](Window::relax).

// Times are in seconds, and rates in bytes a second.

/// The window is this share of the bytes that will be waiting when the sender learns that it has opened.
const SHARE: f64 = 0.75;
/// The narrowest window. A stream that sends less than this between two reads is never delayed.
const NARROWEST_BYTES: f64 = 16e3;
/// Half of Linux's largest send buffer. If all of that could be in flight, nothing would wait.
pub const WIDEST_BYTES: usize = 2_000_000;
/// A slower stream is taken to be this fast, so that a burst in it waits less.
const SLOWEST: f64 = 8e6;
/// The rate is an average over about this much of the sender's time.
const MEMORY: f64 = 0.05;
/// This often the window opens wider, to see again how long a message takes that does not wait.
const PROBE_INTERVAL: f64 = 2.0;
const PROBE: f64 = 0.01;
/// How far the two clocks may part between probes.
const DRIFT: f64 = 0.001;
/// If the transit time drops by this much, the old estimate included time spent waiting, and so may the new one.
/// The window then opens fully, to measure it again.
const SURPRISE: f64 = 0.005;
/// The window alone makes a message wait for less than this and a round trip.
const LATE: f64 = 0.01;
/// The stream is behind if a commit is this old when it is read. The window is then narrowed for some time.
const BEHIND: f64 = 0.06;
const NARROW_FOR: f64 = 5.0;
/// A stream that is behind again within this long of the window's opening needs it narrow, and keeps it so for longer.
const RELAPSE: f64 = 30.0;
const NARROW_AFTER_RELAPSE: f64 = 600.0;

pub struct Window {
    /// Whether the newest message waited for longer than the window explains, so that a pause would only add to that.
    /// One cause is a sender that allows itself few packets in flight, as BBR does for 200 ms in every 10 s: the kernel
    /// acknowledges them only when they are read, so the stream would get four packets for each pause.
    pub is_late: bool,
    bytes: f64,
    rate: f64,
    last_sent: f64,
    /// The smallest age that a message has had on arrival, which is the network's delay plus the offset between the
    /// two clocks. Any greater age is time that the message spent waiting.
    transit: f64,
    transit_at_probe: f64,
    last_probe: f64,
    narrow_until: f64,
}

impl Window {
    pub fn new() -> Window {
        let unknown = f64::INFINITY;
        Window {
            is_late: false,
            bytes: 0.0,
            rate: 0.0,
            last_sent: 0.0,
            transit: unknown,
            transit_at_probe: unknown,
            last_probe: 0.0,
            narrow_until: f64::NEG_INFINITY,
        }
    }

    /// Notes a read, and when the newest message so far was sent by the source's clock. Returns the new width.
    pub fn observe(&mut self, now: f64, received: usize, sent: f64, round_trip: f64) -> usize {
        let passed = (sent - std::mem::replace(&mut self.last_sent, sent)).clamp(0.0, MEMORY);
        self.rate += (received as f64 - self.rate * passed) / MEMORY;
        self.transit = self.transit.min(now - sent);
        let mut waiting = now - sent - self.transit;
        self.is_late = waiting > LATE + round_trip;
        if self.transit < self.transit_at_probe - SURPRISE {
            (self.transit_at_probe, waiting) = (self.transit, f64::INFINITY);
        } else if now > self.last_probe + PROBE_INTERVAL {
            self.transit += DRIFT;
            (self.transit_at_probe, self.last_probe, waiting) = (self.transit, now, 3.0 * waiting + PROBE);
        }
        // TCP cannot take back a window that it has advertised, so the width shrinks only as data arrives.
        let promised = self.bytes - received as f64 / 2.0;
        let wanted = self.rate.max(SLOWEST) * (waiting + round_trip) * SHARE;
        self.bytes = wanted.max(promised).clamp(NARROWEST_BYTES, WIDEST_BYTES as f64);
        self.bytes as usize
    }

    /// Opens the window fully, unless the stream has lately been behind. Call it after [`Window::observe`], with how long
    /// after its commit the newest transaction was sent. Returns the new width.
    pub fn relax(&mut self, now: f64, unsent_for: f64) -> usize {
        if unsent_for + (now - self.last_sent - self.transit) > BEHIND {
            let is_relapse = (0.0..RELAPSE).contains(&(now - self.narrow_until));
            let time = if is_relapse { NARROW_AFTER_RELAPSE } else { NARROW_FOR };
            self.narrow_until = self.narrow_until.max(now + time);
        }
        if now >= self.narrow_until {
            self.bytes = WIDEST_BYTES as f64;
        }
        self.bytes as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A source, and a link that passes a window each cycle: a round trip or a rest.
    struct Link {
        window: Window,
        width: usize,
        now: f64,
        /// When the last message that has arrived was sent.
        sent: f64,
        clock: f64,
    }

    impl Link {
        fn new() -> Link {
            Link { window: Window::new(), width: 0, now: 0.0, sent: 0.0, clock: 8e8 }
        }

        /// Over the second half: the share of the time for which the window was closed, the longest wait, and the
        /// mean wait.
        fn run(&mut self, seconds: u32, rate: f64, cycle: f64) -> (f64, f64, f64) {
            const STEP: f64 = 0.002;
            let mut waits = Vec::new();
            for _ in 0..seconds * 500 {
                self.now += STEP;
                let bytes = (self.width as f64 * STEP / cycle).min((self.now - self.sent) * rate);
                self.sent += bytes / rate;
                self.clock -= STEP * DRIFT / PROBE_INTERVAL / 2.0;
                self.width =
                    self.window.observe(self.now, bytes as usize, self.sent + self.clock, cycle - STEP);
                waits.push(self.now - self.sent);
            }
            let waits = &waits[waits.len() / 2..];
            let closed = waits.iter().filter(|wait| **wait > 1e-6).count() as f64 / waits.len() as f64;
            (
                closed,
                waits.iter().copied().fold(0.0, f64::max),
                waits.iter().sum::<f64>() / waits.len() as f64,
            )
        }
    }

    #[test]
    fn messages_wait_a_little_whatever_the_rate_the_distance_and_the_clock() {
        for cycle in [0.002, 0.01, 0.02] {
            let mut link = Link::new();
            // The last is for an hour, in which a wait that was taken for the transit would add up.
            for (seconds, rate, farther) in
                [(10, 13e6, 1.0), (10, 45e6, 1.0), (10, 13e6, 3.0), (3600, 13e6, 1.0)]
            {
                let (closed, longest, _) = link.run(seconds, rate, cycle * farther);
                assert!(
                    closed > 0.8 && longest < 0.005 + 2.0 * cycle * farther,
                    "{cycle} {rate}: {closed} {longest}"
                );
            }
            for jump in [3600.0, -7200.0] {
                link.clock += jump;
                assert!(link.run(4, 45e6, cycle).1 < 0.005 + 2.0 * cycle, "{cycle} {jump}");
            }
        }
    }

    /// The limit above grows with the distance. This one does not, and holds at a higher rate.
    #[test]
    fn no_message_waits_30_ms_at_up_to_80_megabytes_a_second() {
        const REST: f64 = 0.003;
        for round_trip in [0.0001, 0.001, 0.01] {
            let mut link = Link::new();
            for (seconds, rate, farther) in
                [(10, 13e6, 1.0), (4, 80e6, 1.0), (10, 13e6, 3.0), (3600, 13e6, 1.0)]
            {
                let (_, longest, mean) = link.run(seconds, rate, round_trip * farther + REST);
                assert!(mean > 0.001 && longest < 0.03, "{round_trip} {rate}: {mean} {longest}");
            }
            for jump in [3600.0, -7200.0] {
                link.clock += jump;
                assert!(link.run(4, 80e6, round_trip + REST).1 < 0.03, "{round_trip} {jump}");
            }
        }
    }

    #[test]
    fn a_stream_is_late_only_while_something_else_holds_it_up() {
        for cycle in [0.003, 0.013, 0.05] {
            let mut link = Link::new();
            link.run(5, 13e6, cycle);
            assert!(!link.window.is_late, "{cycle}");
            link.now += 0.1;
            link.window.observe(link.now, 16_000, link.sent + link.clock, cycle);
            assert!(link.window.is_late, "{cycle}");
            link.run(4, 13e6, cycle);
            assert!(!link.window.is_late, "{cycle}");
        }
    }

    #[test]
    fn the_window_is_narrow_only_for_a_while_after_the_stream_was_behind() {
        let mut link = Link::new();
        let mut is_narrow_after = |seconds, unsent_for| {
            link.run(seconds, 13e6, 0.002);
            link.window.relax(link.now, unsent_for) < WIDEST_BYTES
        };
        assert!(!is_narrow_after(3, 0.001));
        assert!(is_narrow_after(2, 1.0) && is_narrow_after(4, 0.001));
        assert!(!is_narrow_after(2, 0.001));
        assert!(is_narrow_after(60, 1.0) && !is_narrow_after(6, 0.001));
        assert!(is_narrow_after(1, 1.0) && is_narrow_after(1, 1.0) && is_narrow_after(500, 0.001));
        assert!(!is_narrow_after(200, 0.001));
    }

    #[test]
    fn a_light_stream_does_not_wait() {
        for cycle in [0.002, 0.01] {
            assert_eq!(Link::new().run(60, 1e6, cycle).0, 0.0);
        }
    }

    #[test]
    fn a_long_wait_is_not_taken_for_the_transit_for_long() {
        for cycle in [0.002, 0.01, 0.02] {
            let mut link = Link::new();
            link.run(4, 13e6, cycle);
            link.window.transit += 0.3;
            link.window.transit_at_probe += 0.3;
            link.sent -= 0.3;
            let (_, longest, _) = link.run(6, 13e6, cycle);
            assert!(longest < 0.005 + 2.0 * cycle, "{cycle}: {longest}");
        }
    }
}
