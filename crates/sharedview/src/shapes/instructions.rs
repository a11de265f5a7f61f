//! Dates what the operator asks of a node at the moment of asking.
//!
//! A node that stands by, is cut off, is paused or crashes gets to apply a file only much later. It must not then undo a
//! change that was made meanwhile.

use std::collections::VecDeque;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use sv_http::{LoadedShapes, ShapesInForce};
use sv_model::{FileId, ShapesVersion};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::timeout;

const TICK: Duration = Duration::from_millis(250);
/// After a pause, a tick can come before the signal that has waited. So a signal is compared with this many.
const TICKS_KEPT: usize = 2;
/// A longer time between two ticks, in milliseconds, means that the process was paused.
const PAUSE: u64 = 750;

fn milliseconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// When the operator gave the node a file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Given {
    /// The number that its version would have had then.
    pub number: u64,
    /// The file that the node then took to be in force.
    in_force: FileId,
}

impl Given {
    pub fn now(shapes: &ShapesInForce) -> Given {
        let version = shapes.current().version.clone();
        Given { number: milliseconds(SystemTime::now()).max(version.number + 1), in_force: version.files[0] }
    }

    /// It is no change if the file that was in force has merely been logged.
    pub fn is_overtaken_by(&self, version: &ShapesVersion) -> bool {
        version.number >= self.number && (version.is_deliberate || version.files != [self.in_force])
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    Start,
    /// A signal, or a save under `dev`.
    Request,
}

#[derive(Clone)]
pub struct Instruction {
    pub occasion: Occasion,
    pub given: Given,
    /// It is `None` if there was no text to read.
    pub file: Option<FileId>,
    pub shapes: Result<Arc<LoadedShapes>, String>,
}

impl Instruction {
    /// Asks for the file as it is now.
    pub fn request(path: &Path, given: Given) -> Instruction {
        let file = file_at(path);
        let shapes = super::keeper::load(path).map(Arc::new).map_err(|error| format!("{error:#}"));
        Instruction { occasion: Occasion::Request, given, file, shapes }
    }
}

pub fn file_at(path: &Path) -> Option<FileId> {
    fs::read_to_string(path).ok().map(|text| FileId::of(&text))
}

/// Reads and dates the file at each SIGHUP. One that may have waited out a pause gets the earliest date that it can have.
pub fn hangups(path: PathBuf, shapes: Arc<ShapesInForce>) -> std::io::Result<UnboundedReceiver<Instruction>> {
    let (mut signals, (sender, receiver)) = (signal(SignalKind::hangup())?, unbounded_channel());
    let tick = move || (milliseconds(SystemTime::now()), Given::now(&shapes));
    let mut ticks = VecDeque::from([tick(); TICKS_KEPT]);
    tokio::spawn(async move {
        loop {
            let is_signalled = timeout(TICK, signals.recv()).await.is_ok();
            let (now, mut given) = tick();
            ticks.push_back((now, given));
            if is_signalled {
                if let Some(pause) = ticks.make_contiguous().windows(2).find(|it| it[1].0 > it[0].0 + PAUSE) {
                    let saved = fs::metadata(&path).and_then(|it| it.modified()).map_or(0, milliseconds);
                    given = Given { number: pause[0].1.number.max(saved.min(now)), ..pause[0].1 };
                }
                _ = sender.send(Instruction::request(&path, given));
                tracing::info!(file = %path.display(), "SIGHUP asks for the file of shapes");
            }
            ticks.pop_front();
        }
    });
    Ok(receiver)
}

/// Keeps a node that serves no named shapes alive through a reload that is sent to every node.
pub fn ignore_hangups() -> std::io::Result<()> {
    signal(SignalKind::hangup()).map(drop)
}
