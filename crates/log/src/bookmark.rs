//! How far an ingester has broadcast, or heard another do so. When it is restarted it needs that to notice a
//! restore that undid only what was not saved, and to go on in the same incarnation.
//!
//! The file is written with each broadcast and never synced, so it outlives the process but not the machine.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{Tip, seal, unseal};

/// A length, a sealed tip with its stamp, and padding. It never grows, so that a full disk can still take it.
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
    /// Names this file on this boot of this machine, where the system can.
    stamp: Option<u64>,
}

impl Bookmark {
    /// Also returns the tip, and whether it is as good as memory: not from before a reboot, nor from a copy.
    pub fn open(directory: &Path) -> io::Result<(Bookmark, Option<(Tip, bool)>)> {
        let path = directory.join("broadcast");
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let about = file.metadata()?;
        let name = |boot| xxh3_64(&seal(&(boot, about.dev(), about.ino(), about.created().ok())));
        let stamp = std::fs::read(BOOT_ID).ok().map(name);
        // A copy over the same file that keeps the old time of writing cannot keep the time of the last change.
        let is_untouched = (about.mtime(), about.mtime_nsec()) == (about.ctime(), about.ctime_nsec());
        file.set_len(BYTES as u64)?;
        let mut bytes = [0; BYTES];
        file.read_exact_at(&mut bytes, 0)?;
        let length = u16::from_le_bytes([bytes[0], bytes[1]]);
        let found = bytes[LENGTH_BYTES..].get(..length.into()).and_then(|sealed| unseal(sealed).ok());
        let found =
            found.map(|it: BookmarkContents| (it.tip, is_untouched && stamp.is_some() && it.stamp == stamp));
        let bookmark = Bookmark { file, stamp };
        // Opening it has made it look untouched.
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
