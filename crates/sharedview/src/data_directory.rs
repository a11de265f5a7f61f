//! Decides whether `--data-dir` is the engine's to use. The roles empty and delete files there, so a directory that
//! holds anything else is refused.

use std::convert::Infallible;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

/// An empty file, so that no damage to its contents can matter.
const MARK: &str = "sharedview-data-dir";
/// What a file system or a repository leaves in a directory that is meant to be empty.
const BYSTANDERS: &[&str] =
    &["lost+found", ".snapshot", ".zfs", ".DS_Store", ".gitignore", ".gitkeep", ".keep"];
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// Makes the directory if need be, marks it as the engine's, and closes it to other users.
pub fn claim(directory: &Path) -> Result<()> {
    mark(directory)?;
    // A mounted volume often belongs to root. It is then enough that all that it holds is private.
    let is_private = close(directory).is_ok();
    close_contents(directory).or_else(|error| if is_private { Ok(()) } else { Err(error) }).with_context(
        || {
            format!(
                "cannot make --data-dir {} private: `chown -R` it to the engine's user",
                directory.display()
            )
        },
    )
}

/// Takes every permission away from all but the owner.
fn close(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.permissions().mode();
    if mode & 0o077 == 0 { Ok(()) } else { fs::set_permissions(path, Permissions::from_mode(mode & !0o077)) }
}

/// New files are private by the process's umask, but an earlier build or a copy may have left others. The directory
/// that a link names is closed and not entered.
fn close_contents(directory: &Path) -> io::Result<()> {
    let close_entry = |entry: fs::DirEntry| {
        if BYSTANDERS.iter().any(|name| entry.file_name() == *name) {
            return Ok(());
        }
        let (path, kind) = (entry.path(), entry.file_type()?);
        if !kind.is_symlink() || path.is_dir() {
            close(&path)?;
        }
        if kind.is_dir() { close_contents(&path) } else { Ok(()) }
    };
    // A standby lists the directory while another process deletes files in it.
    let is_failure =
        |outcome: &io::Result<()>| outcome.as_ref().is_err_and(|it| it.kind() != ErrorKind::NotFound);
    fs::read_dir(directory)?.map(|entry| close_entry(entry?)).filter(is_failure).last().unwrap_or(Ok(()))
}

fn mark(directory: &Path) -> Result<()> {
    let advice = || format!("cannot write to {}: give another --data-dir", directory.display());
    fs::create_dir_all(directory).with_context(advice)?;
    let stranger = first_stranger(directory).with_context(advice)?;
    // The mark is looked for after the listing, since another process may be starting on this directory too.
    if directory.join(MARK).exists() {
        return Ok(());
    }
    ensure!(
        stranger.is_none() || is_of_earlier_build(directory),
        "--data-dir {} holds {:?}, which the engine did not write and might delete: give an empty directory",
        directory.display(),
        stranger.unwrap_or_default()
    );
    let mark = || File::create(directory.join(MARK))?.sync_all().and(File::open(directory)?.sync_all());
    mark().with_context(advice)
}

/// Fails once a single process's saved log has been deleted. The process could never save another batch, and its locks
/// have gone too, so it must start again.
pub async fn watch_log(directory: &Path) -> Result<Infallible> {
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        let log = directory.join("log");
        if let Ok(Ok(false)) = tokio::task::spawn_blocking(move || log.try_exists()).await {
            bail!("--data-dir {} was emptied while in use: start the process again", directory.display());
        }
    }
}

fn first_stranger(directory: &Path) -> io::Result<Option<String>> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        // An earlier build that failed to start left only its lock, and a node that is emptied while it runs writes
        // the others again.
        let is_harmless = match &*name {
            "lock" => has_size(&entry.path(), 0),
            "spill" => fs::read_dir(entry.path()).is_ok_and(|mut files| files.next().is_none()),
            "offset-ages.json" | "offset-ages.new" | "shapes-in-force.json" | "shapes-in-force.new" => true,
            "shapes-given.json" | "shapes-given.new" => true,
            "addresses" | "databases" => has_only_lines(&entry.path(), |line| line.parse::<u64>().is_ok()),
            "rival" => has_only_lines(&entry.path(), |line| {
                line.starts_with("server ") || line.starts_with("database ")
            }),
            name => BYSTANDERS.contains(&name),
        };
        if !is_harmless {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

/// Builds from before the mark left a store, a log or a node's id.
fn is_of_earlier_build(directory: &Path) -> bool {
    let has_store =
        fs::read(directory.join("store/format")).is_ok_and(|it| it.starts_with(b"sharedview store"));
    let has_log = has_log_segment(&directory.join("log"));
    has_store || has_size(&directory.join("lock"), 0) && (has_log || has_size(&directory.join("node-id"), 8))
}

fn has_log_segment(log: &Path) -> bool {
    let is_segment = |name: &str| {
        name.strip_suffix(".log").is_some_and(|number| number.len() == 20 && number.parse::<u64>().is_ok())
    };
    let mut files = fs::read_dir(log).into_iter().flatten().flatten();
    files.any(|file| file.file_name().to_str().is_some_and(is_segment))
}

fn has_only_lines(file: &Path, is_ours: impl Fn(&str) -> bool) -> bool {
    fs::read_to_string(file).is_ok_and(|text| text.lines().all(is_ours))
}

fn has_size(file: &Path, bytes: u64) -> bool {
    fs::metadata(file).is_ok_and(|it| it.is_file() && it.len() == bytes)
}
