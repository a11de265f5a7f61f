//! A round small enough for any machine. It judges everything but speed, which `make faults` does.

#[test]
#[cfg(target_os = "linux")]
fn a_short_round_of_faults_breaks_no_promise() {
    let arguments =
        "run --seed 1 --faults 12 --subscriptions 100 --commits 200 --any-load --latency-ms 15000";
    let mut faults = std::process::Command::new(env!("CARGO_BIN_EXE_faults"));
    faults.args(arguments.split(' ')).args(["--out", concat!(env!("CARGO_TARGET_TMPDIR"), "/faults")]);
    assert!(faults.status().unwrap().success());
}
