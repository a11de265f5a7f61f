//! A small sweep runs to its end and finds no wrong answer. Whether it meets its targets depends on the machine.

use std::process::Command;

use serde_json::Value;

#[test]
fn a_small_sweep_checks_what_its_clients_receive() -> anyhow::Result<()> {
    let scratch = sv_testbed::Scratch::new("sweep")?;
    let arguments = "--quick --patience 120 --scenario churn,sizes,behind --query owner --subscriptions 20 \
        --sizes 400 --seconds 1 --values new --kind full-projects --stall clients --json";
    let mut sweep = Command::new(env!("CARGO_BIN_EXE_sweep"));
    let output = sweep.args(arguments.split_whitespace()).arg(scratch.join("json")).output()?;
    let printed = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(0 | 2)), "{printed}");

    let report: Value = serde_json::from_slice(&std::fs::read(scratch.join("json"))?)?;
    let rows = report["rows"].as_array().into_iter().flatten();
    assert_eq!(rows.filter(|row| row["behind"] == 0 && row["refetches"] == 0).count(), 4, "{printed}");
    assert!(report["checked"]["rows"].as_u64() > Some(1_500), "{printed}");
    Ok(())
}
