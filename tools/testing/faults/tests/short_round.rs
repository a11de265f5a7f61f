//! Rounds small enough for any machine. They judge everything but speed, which `make faults` does.
#![cfg(target_os = "linux")]

fn round(choice: &str) {
    let load = "--subscriptions 100 --commits 200 --any-load --latency-ms 15000";
    let mut faults = std::process::Command::new(env!("CARGO_BIN_EXE_faults"));
    faults.arg("run").args(choice.split(' ')).args(load.split(' '));
    assert!(
        faults.args(["--out", concat!(env!("CARGO_TARGET_TMPDIR"), "/faults")]).status().unwrap().success()
    );
}

#[test]
fn a_short_round_of_faults_breaks_no_promise() {
    round(
        "--seed 1 --faults 12 --without Restore,Unannounced,Outage,Everyday,Promote,Handover,MigrationStorm,Awkward",
    );
}

#[test]
fn nor_do_restores_or_a_migration_with_the_triggers_off() {
    round("--seed 2 --faults 4 --only Restore,Unannounced");
}

#[test]
fn nor_do_everyday_operations_with_a_role_that_owns_nothing() {
    let operations =
        "enum_value_of_a,swap_columns,drop_attribute,move_primary_key,detach_and,password_expires";
    round(&format!("--seed 3 --faults 6 --only {operations}"));
}

#[test]
fn nor_do_promotions_or_the_replacement_of_a_single_process() {
    round("--seed 4 --faults 2 --handovers 1 --only Promote,Handover");
}
