//! The engine as it was at an earlier commit, built from the repository's history.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::install::cached;
use crate::process::run;

/// Returns the `sharedview` of this commit. It is built once for each machine.
///
/// Most of a build is its libraries, so this shares the target folder of the test that calls it. Two things keep it
/// from replacing anything there. The program is built as an example of another name, and the engine's own crates are
/// built with other settings, which gives their files other hashes.
pub fn earlier_engine(commit: &str) -> Result<PathBuf> {
    let folder = cached(&format!("sharedview-{commit}"), |folder| {
        let test = std::env::current_exe()?;
        let target = test.ancestors().nth(3).context("a test runs from TARGET/PROFILE/deps")?;
        // Two commits have the same files there, so one is unpacked only once the other is built and copied.
        let lock = File::create(target.join("earlier.lock"))?;
        lock.lock()?;

        let (source, archive) = (folder.join("source"), folder.join("source.tar"));
        let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
        run(Command::new("git").args(["archive", commit, "--output"]).arg(&archive).current_dir(repository))
            .context("this needs a clone with its history: try `git fetch --unshallow`")?;
        fs::create_dir(&source)?;
        // With the present time on its files, Cargo cannot take another commit's build for this one's.
        run(Command::new("tar").args(["--touch", "-xf"]).arg(&archive).current_dir(&source))?;
        let manifest = source.join("crates/sharedview/Cargo.toml");
        let example = "\n[[example]]\nname = \"earlier\"\npath = \"src/main.rs\"\n";
        fs::write(&manifest, fs::read_to_string(&manifest)? + example)?;

        // Other tests are running, so the compiler gets only the cores that they leave.
        let mut cargo = Command::new("nice");
        cargo.arg(env!("CARGO"));
        // `--workspace` gives the libraries the features that they have in `make test`.
        cargo.args(["build", "--locked", "--workspace", "--example", "earlier", "--target-dir"]).arg(target);
        for package in own_packages(&source)? {
            for setting in ["codegen-units=64", "debug=false", "incremental=false"] {
                cargo.args(["--config", &format!("profile.dev.package.{package}.{setting}")]);
            }
        }
        run(cargo.current_dir(&source))?;
        fs::copy(target.join("debug/examples/earlier"), folder.join("sharedview"))?;
        fs::remove_file(archive)?;
        Ok(fs::remove_dir_all(source)?)
    })?;
    Ok(folder.join("sharedview"))
}

/// The workspace's own packages. A setting for the whole profile would have the libraries built again too.
fn own_packages(source: &Path) -> Result<Vec<String>> {
    let metadata = ["metadata", "--no-deps", "--format-version", "1"];
    let metadata: Value =
        serde_json::from_str(&run(Command::new(env!("CARGO")).args(metadata).current_dir(source))?)?;
    let packages = metadata["packages"].as_array().context("Cargo lists no packages")?;
    Ok(packages.iter().filter_map(|package| package["name"].as_str()).map(String::from).collect())
}
