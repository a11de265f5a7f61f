//! How far a process that is alone has broadcast. It has no standby to remember that for it, and its next
//! leader needs it to notice a restore that undid only what was not saved yet.
//!
//! The file is written before each broadcast and never synced, so it outlives the process but not the machine.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::format::{Tip, seal, unseal};

/// A length, a sealed tip and padding. It never grows, so that a full disk can still take it.
const BYTES: usize = 128;

pub struct Bookmark(File);

impl Bookmark {
    pub fn open(directory: &Path) -> io::Result<(Bookmark, Option<Tip>)> {
        let path = directory.join("broadcast");
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(BYTES as u64)?;
        let mut bytes = [0; BYTES];
        file.read_exact_at(&mut bytes, 0)?;
        let tip = bytes[1..].get(..bytes[0].into()).and_then(|sealed| unseal(sealed).ok());
        Ok((Bookmark(file), tip))
    }

    pub fn write(&self, tip: Tip) {
        let sealed = seal(&tip);
        // The saved log is on the same disk, and reports its failures.
        if self.0.write_all_at(&[&[sealed.len() as u8], &sealed[..]].concat(), 0).is_err() {
            metrics::counter!("sharedview_log_append_failures_total").increment(1);
        }
    }
}
