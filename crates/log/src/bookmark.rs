//! A file in which an ingester records the furthest broadcast that it has sent or received. After a restart it needs
//! that to detect a restore that undid only unsaved commits, and to continue in the same incarnation.
//!
//! The file is written with each broadcast and never synced. It survives the process, but not a reboot.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{Tip, seal, unseal};

/// The file holds a length, the sealed contents and padding. It never grows, so it can be written on a full disk.
const BYTES: usize = 512;
const LENGTH_BYTES: usize = 2;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Serialize, Deserialize)]
struct BookmarkContents {
    tip: Tip,
    stamp: Option<u64>,
}

pub struct Bookmark {
    file: File,
    /// Identifies this file on this boot of this machine. It is `None` if the system has no boot id.
    stamp: Option<u64>,
}

impl Bookmark {
    /// Also returns the recorded tip, and whether it is known to be the latest. One from before a reboot, or from a
    /// copy of the file, may be out of date.
    pub fn open(directory: &Path) -> io::Result<(Bookmark, Option<(Tip, bool)>)> {
        let path = directory.join("broadcast");
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let about = file.metadata()?;
        let name = |boot| xxh3_64(&seal(&(boot, about.dev(), about.ino(), about.created().ok())));
        let stamp = std::fs::read(BOOT_ID).ok().map(name);
        // A tool that copies over the file can preserve its modification time, but not its change time.
        let is_untouched = (about.mtime(), about.mtime_nsec()) == (about.ctime(), about.ctime_nsec());
        file.set_len(BYTES as u64)?;
        let mut bytes = [0; BYTES];
        file.read_exact_at(&mut bytes, 0)?;
        let length = u16::from_le_bytes([bytes[0], bytes[1]]);
        let found = bytes[LENGTH_BYTES..].get(..length.into()).and_then(|sealed| unseal(sealed).ok());
        let found =
            found.map(|it: BookmarkContents| (it.tip, is_untouched && stamp.is_some() && it.stamp == stamp));
        let bookmark = Bookmark { file, stamp };
        // Resizing the file has made the two times equal again, so the doubt must now be recorded in its contents.
        if let Some((tip, false)) = found {
            bookmark.write_stamped(tip, None);
        }
        Ok((bookmark, found))
    }

    pub fn write(&self, tip: Tip) {
        self.write_stamped(tip, self.stamp);
    }

    fn write_stamped(&self, tip: Tip, stamp: Option<u64>) {
        let sealed = seal(&BookmarkContents { tip, stamp });
        if self.file.write_all_at(&[&(sealed.len() as u16).to_le_bytes(), &sealed[..]].concat(), 0).is_err() {
            metrics::counter!("sharedview_log_append_failures_total").increment(1);
        }
    }
}
