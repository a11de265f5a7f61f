//! No fault excuses a panic. A node whose disk has failed may exit, but only by its own decision.

use std::fs;
use std::path::Path;
use std::process::ExitStatus;

use anyhow::Result;
use sv_checker::{Kind, Violation, now};

/// What a Rust program exits with when its main thread panics.
const PANICKED: i32 = 101;

pub fn is_orderly(status: ExitStatus) -> bool {
    status.code().is_some_and(|code| code != PANICKED)
}

/// The first panic in each of the nodes' logs in a round's folder. A task can panic and leave its process running.
pub fn panics_in(folder: &Path) -> Result<Vec<Violation>> {
    let mut violations = Vec::new();
    for file in fs::read_dir(folder)? {
        let file = file?;
        let name = file.file_name().to_string_lossy().into_owned();
        if name.contains("port-") {
            let log = String::from_utf8_lossy(&fs::read(file.path())?).into_owned();
            let panic = log.find("panicked at").map(|start| format!("{name}: {:.400}", &log[start..]));
            violations.extend(panic.map(|detail| Violation { kind: Kind::Crash, at: now(), detail }));
        }
    }
    Ok(violations)
}

#[test]
fn a_panic_or_a_signal_is_a_crash_whatever_else_is_wrong() -> Result<()> {
    use std::os::unix::process::ExitStatusExt;
    let [refusal, panic, abort] = [1 << 8, PANICKED << 8, 6].map(ExitStatus::from_raw);
    assert_eq!([refusal, panic, abort].map(is_orderly), [true, false, false]);

    let folder = sv_testbed::Scratch::new("logs")?;
    fs::write(folder.join("store-0-port-1.log"), "ERROR the disk is full\n")?;
    assert!(panics_in(folder.path())?.is_empty());
    fs::write(
        folder.join("store-1-port-2.log"),
        "thread 'store' panicked at a.rs:1:1:\nNo space left\nINFO on",
    )?;
    assert_eq!(Vec::from_iter(panics_in(folder.path())?.iter().map(|it| it.kind)), [Kind::Crash]);
    Ok(())
}
