//! `make known-issues` as a test, so that it shares the pool with the others.
#![cfg(target_os = "linux")]

use std::process::Command;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

#[test]
fn each_script_that_is_not_timed_fails_for_its_own_reason() {
    let succeeds = |command: &mut Command| command.current_dir(ROOT).status().unwrap().success();
    assert!(succeeds(Command::new("make").arg("clients/typescript/dist")));
    assert!(succeeds(Command::new(env!("CARGO_BIN_EXE_known-issues")).arg("tests/known-issues")));
}
