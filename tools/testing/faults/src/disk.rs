//! A disk that loses, in a power cut, whatever was not synced. disk.c keeps the record. Linux only.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use sv_testbed::{EngineOptions, Scratch, install};

pub struct Disk {
    root: PathBuf,
    synced: PathBuf,
    scratch: Scratch,
}

impl Disk {
    /// Puts a node's data directory on a new disk.
    pub fn attach(options: &mut EngineOptions) -> Result<Self> {
        let scratch = Scratch::new("disk")?;
        let folder = scratch.path().canonicalize()?;
        let (root, synced) = (folder.join("root"), folder.join("synced"));
        [&root, &synced].into_iter().try_for_each(fs::create_dir)?;
        let source = [("disk.c", include_str!("disk.c"))];
        let library = install::built(&source, "cc -shared -fPIC -O2 -o disk.so disk.c -ldl -pthread")?;
        let mut libraries = library.join("disk.so").display().to_string();
        for (_, others) in options.environment.extract_if(.., |(name, _)| name == "LD_PRELOAD") {
            libraries = format!("{others}:{libraries}");
        }
        options.environment.push(("LD_PRELOAD".to_owned(), libraries));
        let folders = [("SV_DISK", &root), ("SV_SYNCED", &synced)];
        options.environment.extend(folders.map(|(name, path)| (name.to_owned(), path.display().to_string())));
        options.data_dir = Some(root.join("data"));
        Ok(Self { root, synced, scratch })
    }

    /// Nothing may be running on it. Returns how many writes were lost from the files that are left.
    pub fn cut_power(&self) -> Result<usize> {
        let (inode, left) = (fs::metadata(&self.root)?.ino().to_string(), self.scratch.join("left"));
        ensure!(self.synced.join(format!("{inode}.entries")).exists(), "the library was not loaded");
        let lost = self.rebuild(&inode, &left)?;
        [&self.root, &self.synced].into_iter().try_for_each(fs::remove_dir_all)?;
        fs::create_dir(&self.synced)?;
        fs::rename(left, &self.root)?;
        Ok(lost)
    }

    fn rebuild(&self, inode: &str, folder: &Path) -> Result<usize> {
        fs::create_dir(folder)?;
        let mut lost = 0;
        for line in fs::read_to_string(self.synced.join(format!("{inode}.entries")))?.lines() {
            lost += match line.splitn(3, ' ').collect::<Vec<_>>()[..] {
                ["d", inode, name] => self.rebuild(inode, &folder.join(name))?,
                ["f", inode, name] => {
                    self.restore(inode, &folder.join(name)).with_context(|| name.to_owned())?
                }
                _ => bail!("not an entry: {line}"),
            };
        }
        Ok(lost)
    }

    fn restore(&self, inode: &str, path: &Path) -> Result<usize> {
        fs::hard_link(self.synced.join(format!("{inode}.file")), path)?;
        let file = File::options().write(true).open(path)?;
        let record = fs::read(self.synced.join(format!("{inode}.undo"))).unwrap_or_default();
        let (mut rest, mut writes) = (&record[..], Vec::new());
        // The write of an incomplete record had not begun.
        while let Some((header, after)) = rest.split_first_chunk::<24>() {
            let [size, offset, count] =
                [0, 1, 2].map(|index| u64::from_ne_bytes(header.as_chunks().0[index]));
            let Some((bytes, after)) = after.split_at_checked(count as usize) else { break };
            writes.push((size, offset, bytes));
            rest = after;
        }
        for &(size, offset, bytes) in writes.iter().rev() {
            file.write_all_at(bytes, offset)?;
            file.set_len(size)?;
        }
        Ok(writes.len())
    }
}

#[test]
fn only_what_was_synced_is_left() -> Result<()> {
    let mut options = EngineOptions::default();
    let disk = Disk::attach(&mut options)?;
    let after = |script: &str| {
        let mut python = std::process::Command::new("python3");
        let prelude = "from os import *
def put(name, text, flags = 0): file = open(name, O_WRONLY | O_CREAT | flags); write(file, text); return file
def sync(name): fsync(open(name, O_RDONLY))";
        python.args(["-c", &format!("{prelude}\n{script}")]).current_dir(&disk.root);
        ensure!(python.envs(options.environment.clone()).status()?.success(), "{script}");
        disk.cut_power()?;
        let list =
            "find . -mindepth 1 | sort | while read name; do echo $name=$(cat $name 2>/dev/null); done";
        let listing = std::process::Command::new("sh").args(["-c", list]).current_dir(&disk.root).output()?;
        Ok(String::from_utf8(listing.stdout)?.replace("./", "").replace('\n', " "))
    };
    assert_eq!(after("fsync(put('a', b'its folder is not synced'))")?, "");
    assert_eq!(after("fsync(put('a', b'old')); put('b', b'not synced'); sync('.')")?, "a=old b= ");
    assert_eq!(after("f = put('a', b'longer'); pwrite(f, b'x', 1); ftruncate(f, 2)")?, "a=old b= ");
    assert_eq!(
        after("put('a', b'n', O_TRUNC); f = put('b', b'1'); fdatasync(f); write(f, b'2')")?,
        "a=old b=1 "
    );
    assert_eq!(after("fsync(put('c', b'new')); rename('c', 'a'); unlink('b')")?, "a=old b=1 ");
    assert_eq!(after("fsync(put('c', b'new')); rename('c', 'a'); unlink('b'); sync('.')")?, "a=new ");
    assert_eq!(after("mkdir('d'); fsync(put('d/e', b'lost')); sync('d')")?, "a=new ");
    assert_eq!(after("mkdir('d'); sync('.'); fsync(put('d/e', b'lost'))")?, "a=new d= ");
    assert_eq!(after("fsync(put('d/e', b'kept')); sync('d')")?, "a=new d= d/e=kept ");
    Ok(())
}
