//! The locales and the ICU with which a test's Postgres and engine order text. None needs to be installed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::install::{self, cached};
use crate::process::run;

pub type Environment = Vec<(String, String)>;

/// Each has `.UTF-8` after its name.
const LOCALES: [&str; 3] = ["en_US", "sv_SE", "cs_CZ"];

/// The variables with which a process finds English, Swedish and Czech for libc, and the fetched Postgres's ICU.
pub fn environment() -> Result<Environment> {
    let locales = LOCALES.map(|name| locale(name, name)).into_iter().collect::<Result<Vec<_>>>()?;
    let icu = cached("icu-of-postgres", |folder| {
        // The other libraries beside them must not take the place of this machine's.
        let libraries = install::postgres(18)?.with_file_name("lib");
        run(Command::new("sh").args(["-c", "cp -P libicu* \"$0\""]).arg(folder).current_dir(libraries))
            .map(drop)
    })?;
    let path =
        |folders: &[PathBuf]| anyhow::Ok(std::env::join_paths(folders)?.to_string_lossy().into_owned());
    Ok(vec![("LOCPATH".into(), path(&locales)?), ("LD_LIBRARY_PATH".into(), path(&[icu])?)])
}

/// An [`environment`] whose `en_US.UTF-8` has the rules of another locale, as if a distribution had patched it.
pub fn with_patched_english(rules: &str) -> Result<Environment> {
    Ok([environment()?, vec![("LOCPATH".into(), locale("en_US", rules)?.display().to_string())]].concat())
}

/// An [`environment`] in which glibc claims to be of another version.
pub fn with_glibc_version(version: &str) -> Result<Environment> {
    let source = format!("const char *gnu_get_libc_version(void) {{ return \"{version}\"; }}");
    let folder = install::built(&[("version.c", &source)], "cc -shared -fPIC -o version.so version.c")?;
    Ok([environment()?, vec![("LD_PRELOAD".into(), folder.join("version.so").display().to_string())]]
        .concat())
}

/// A folder for `LOCPATH` in which the locale `name` is compiled from `source`.
fn locale(name: &str, source: &str) -> Result<PathBuf> {
    let glibc = run(Command::new("getconf").arg("GNU_LIBC_VERSION"))?.trim().replace(' ', "-");
    let mut sources = PathBuf::from("/usr/share/i18n");
    if !sources.join("locales").join(source).exists() {
        sources = install::debian_package("locales")?.join("usr/share/i18n");
    }
    cached(&format!("locale-{glibc}-{name}-{source}"), |folder| compile(&sources, source, &folder.join(name)))
}

fn compile(sources: &Path, source: &str, name: &Path) -> Result<()> {
    let target = name.with_extension("UTF-8");
    fs::create_dir(&target)?;
    let mut localedef = Command::new("localedef");
    run(localedef.env("I18NPATH", sources).args(["-f", "UTF-8", "-i", source]).arg(target)).map(drop)
}

/// Runs the calling test again in a process that has the [`environment`], which only a new process can be given.
/// Returns whether it did, and so `false` in that process, where the test should go on.
pub fn rerun_with_libraries() -> Result<bool> {
    rerun_alone(|command| Ok(command.envs(environment()?)))
}

/// The same for any test that needs a process of its own, such as one that measures the process's memory.
pub fn rerun_alone(prepare: impl FnOnce(&mut Command) -> Result<&mut Command>) -> Result<bool> {
    const MARKER: &str = "SV_IS_ALONE";
    if std::env::var_os(MARKER).is_some() {
        return Ok(false);
    }
    let thread = std::thread::current();
    let test = thread.name().context("a test's thread has its name")?;
    let mut command = Command::new(std::env::current_exe()?);
    let output = run(prepare(command.args([test, "--exact", "--nocapture"]).env(MARKER, "1"))?)?;
    anyhow::ensure!(output.contains(" 1 passed"), "{test} did not run: {output}");
    println!("{output}");
    Ok(true)
}
