//! A copy of the loaded database, from which later runs on the same data start. It is made before the first write, and
//! no server ever runs on it.

use std::fs::{self, File};
use std::hash::BuildHasher;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

const PREFIX: &str = "kestrel-data-";

/// While it exists, other runs wait to use the folder.
pub struct Kept {
    folder: PathBuf,
    copy: PathBuf,
    _lock: File,
}

impl Kept {
    /// `contents` must differ whenever the data does.
    pub fn open(folder: &Path, contents: impl std::hash::Hash) -> Result<Kept> {
        fs::create_dir_all(folder).with_context(|| format!("--keep-data {}", folder.display()))?;
        let lock = File::create(folder.join("kestrel.lock"))?;
        lock.lock()?;
        let name = format!("{PREFIX}{:016x}", foldhash::quality::FixedState::default().hash_one(contents));
        Ok(Kept { folder: folder.into(), copy: folder.join(name), _lock: lock })
    }

    /// Fills a new data directory, and returns whether there was a copy to fill it from.
    pub fn restore(&self, data_dir: &Path) -> Result<bool> {
        self.copy.exists().then(|| copy(&self.copy, data_dir)).transpose().map(|done| done.is_some())
    }

    /// Keeps a stopped server's data, in place of any other copy in the folder.
    pub fn save(&self, data_dir: &Path) -> Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(PREFIX) {
                fs::remove_dir_all(entry.path())?;
            }
        }
        let partial = self.copy.with_extension("partial");
        copy(data_dir, &partial)?;
        nix::unistd::syncfs(File::open(&partial)?)?;
        Ok(fs::rename(partial, &self.copy)?)
    }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    let output = Command::new("cp").args(["-a", "--reflink=auto"]).args([from, to]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_gets_only_its_own_data_as_it_was_loaded() {
        let scratch = sv_testbed::Scratch::new("kept").unwrap();
        let (folder, rows) = (scratch.join("kept"), |run: &str| scratch.join(run).join("rows"));
        let restore =
            |seed: u32, run| Kept::open(&folder, seed).unwrap().restore(&scratch.join(run)).unwrap();
        let load = |seed: u32, run| {
            assert!(!restore(seed, run));
            fs::create_dir(scratch.join(run)).and_then(|()| fs::write(rows(run), run)).unwrap();
            Kept::open(&folder, seed).unwrap().save(&scratch.join(run)).unwrap();
        };
        load(1, "first");
        fs::write(folder.join("notes"), "").unwrap();
        for (earlier, run) in [("first", "second"), ("second", "third")] {
            fs::write(rows(earlier), "written").unwrap();
            assert!(restore(1, run));
            assert_eq!(fs::read_to_string(rows(run)).unwrap(), "first");
        }
        load(2, "fourth");
        assert!(!restore(1, "fifth") && folder.join("notes").exists());
    }
}
