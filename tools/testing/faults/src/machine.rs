//! A node's clock and disk. Linux only.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use rand::{Rng, seq::IndexedRandom};
use sv_testbed::{EngineOptions, Scratch, install};

pub struct Machine {
    controls: File,
    scratch: Scratch,
}

impl Machine {
    /// Also gives the options that put a node on this machine.
    pub fn new() -> Result<(Self, EngineOptions)> {
        let scratch = Scratch::new("machine")?;
        let controls = File::create(scratch.join("controls"))?;
        controls.set_len(16)?;
        let environment = [("LD_PRELOAD", library()?), ("SV_MACHINE", scratch.join("controls"))];
        let environment =
            environment.map(|(name, path)| (name.to_owned(), path.display().to_string())).into();
        Ok((Self { controls, scratch }, EngineOptions { environment, ..EngineOptions::default() }))
    }

    pub fn set_clock_offset(&self, seconds: i64) -> Result<()> {
        Ok(self.controls.write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    pub fn set_disk_full(&self, full: bool) -> Result<()> {
        Ok(self.controls.write_all_at(&i64::from(full).to_ne_bytes(), 8)?)
    }

    pub fn has_backup(&self) -> bool {
        self.scratch.join("backup").exists()
    }

    pub fn back_up(&self, data_dir: &Path) -> Result<()> {
        copy(data_dir, &self.scratch.join("backup"))
    }

    pub fn restore(&self, data_dir: &Path) -> Result<()> {
        copy(&self.scratch.join("backup"), data_dir)
    }
}

fn library() -> Result<PathBuf> {
    let source = [("machine.c", include_str!("machine.c"))];
    Ok(install::built(&source, "cc -shared -fPIC -O2 -o machine.so machine.c -ldl")?.join("machine.so"))
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    let _ = fs::remove_dir_all(to);
    ensure!(Command::new("cp").arg("-a").arg(from).arg(to).status()?.success(), "copying {from:?} failed");
    Ok(())
}

/// Damages up to three files: flips bits, zeroes a block, or cuts the end off.
pub fn corrupt(data_dir: &Path, random: &mut impl Rng) -> Result<()> {
    let listing = Command::new("find").arg(data_dir).args(["-type", "f", "-size", "+0"]).output()?;
    let listing = String::from_utf8(listing.stdout)?;
    for path in listing.lines().collect::<Vec<_>>().choose_multiple(random, 3) {
        let mut bytes = fs::read(path)?;
        // Damage to space that was only reserved would test nothing.
        let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 1;
        let at = random.random_range(0..used);
        match random.random_range(0..4) {
            0 => bytes.truncate(at),
            1 => bytes[at..used.min(at + 4096)].fill(0),
            _ => (0..8).for_each(|bit| bytes[random.random_range(0..used)] ^= 1 << bit),
        }
        fs::write(path, bytes)?;
    }
    Ok(())
}
