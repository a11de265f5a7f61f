//! Starves a process of CPU, as a quota or a noisy neighbour does.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

const RUNS: Duration = Duration::from_millis(1);
const WAITS: Duration = Duration::from_millis(200);

/// The process runs freely again once this is dropped.
pub struct Throttle {
    _until_dropped: Sender<()>,
}

impl Throttle {
    pub fn start(pid: u32) -> Throttle {
        let ((sender, dropped), pid) = (channel(), Pid::from_raw(pid as i32).expect("a process id"));
        std::thread::spawn(move || {
            while dropped.recv_timeout(RUNS) == Err(RecvTimeoutError::Timeout)
                && kill_process(pid, Signal::STOP).is_ok()
            {
                _ = dropped.recv_timeout(WAITS);
                _ = kill_process(pid, Signal::CONT);
            }
        });
        Throttle { _until_dropped: sender }
    }
}
