//! A short form of `make faults ARGS=--power-cuts`. It is a program of its own, so that it does not take the machine
//! from the short rounds.
#![cfg(target_os = "linux")]

#[test]
fn a_cluster_and_a_single_process_need_nothing_that_they_had_not_synced() {
    let cuts = "run --seed 8 --power-cuts --handovers 1 --only Stores,Everything,Handover";
    let load = "--subscriptions 50 --commits 100 --any-load --latency-ms 15000";
    let mut faults = std::process::Command::new(env!("CARGO_BIN_EXE_faults"));
    faults.args(cuts.split(' ')).args(load.split(' '));
    assert!(
        faults.args(["--out", concat!(env!("CARGO_TARGET_TMPDIR"), "/faults")]).status().unwrap().success()
    );
}
