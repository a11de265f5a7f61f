//! How wide the stream's TCP window should be.
//!
//! Each of the walsender's sends is a packet, unless the window is closed, when it only appends to a buffer.
//! Each message says when it was sent, so we can tell how much is waiting there, and open the window by just
//! that much. Messages then wait about one round trip or one rest, whatever the rate and the distance.

// Times are in seconds, and rates in bytes a second.

/// A stream that fits in this is never held up.
const NARROWEST_BYTES: f64 = 16e3;
pub const WIDEST_BYTES: usize = 4_000_000;
/// A slower stream is taken to be this fast, so that a burst in it waits less.
const SLOWEST: f64 = 8e6;
/// The rate is an average over about this much of the sender's time.
const MEMORY: f64 = 0.05;
/// This often the window opens wider, to see again how long a message takes that does not wait.
const PROBE_INTERVAL: f64 = 2.0;
const PROBE: f64 = 0.01;
/// How far the two clocks may part between probes.
const DRIFT: f64 = 0.001;

pub struct Window {
    bytes: f64,
    rate: f64,
    last_sent: f64,
    /// The least that our clock has been ahead of a message's. If a clock jumps, the window can only open.
    transit: f64,
    last_probe: f64,
}

impl Window {
    /// It begins wide, so that some messages are seen that have not waited.
    pub fn new() -> Window {
        Window {
            bytes: WIDEST_BYTES as f64,
            rate: 0.0,
            last_sent: 0.0,
            transit: f64::INFINITY,
            last_probe: 0.0,
        }
    }

    /// Notes a read, and when the newest message so far was sent by the source's clock. Returns the new width.
    pub fn observe(&mut self, now: f64, received: usize, sent: f64) -> usize {
        let passed = (sent - std::mem::replace(&mut self.last_sent, sent)).clamp(0.0, MEMORY);
        self.rate += (received as f64 - self.rate * passed) / MEMORY;
        // Then what we took for the transit was partly a wait, and there may be more of it.
        let is_quicker = now - sent < self.transit - 2.0 * DRIFT;
        self.transit = self.transit.min(now - sent);
        let mut waiting = now - sent - self.transit;
        if is_quicker || now > self.last_probe + PROBE_INTERVAL {
            (self.last_probe, self.transit, waiting) = (now, self.transit + DRIFT, 3.0 * waiting + PROBE);
        }
        // Room that was promised cannot be taken back until it is used.
        let promised = self.bytes - received as f64 / 2.0;
        let wanted = self.rate.max(SLOWEST) * waiting * super::buffer::knob("GAIN", 1.0);
        self.bytes = wanted.max(promised).clamp(NARROWEST_BYTES, WIDEST_BYTES as f64);
        if super::buffer::knob("TRACE", 0.0) > 0.0 {
            eprintln!(
                "{:.1} got {received} age {:.1} rate {:.1} size {:.0}",
                now * 1e3,
                waiting * 1e3,
                self.rate / 1e6,
                self.bytes
            );
        }
        self.bytes as usize
    }
}
