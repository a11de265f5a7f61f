//! An overload must end when its cause does. `RUST_LOG=sv_simulation=info simulate --scenario burst` prints the lag.

use sv_simulation::overload::Overload;

/// Returns how often the serve node left a subscription to catch up for this reason, and what went wrong.
fn play(overload: Overload, reason: &str) -> (u64, Option<String>) {
    let outcome = overload.run(0);
    let dropped = outcome.counts.get(&format!("sharedview_pulls_forced_total {reason}"));
    (dropped.copied().unwrap_or(0), outcome.violation)
}

#[track_caller]
fn assert_recovers(overload: Overload, reason: &str) {
    let (dropped, violation) = play(overload, reason);
    assert!(violation.is_none() || dropped > 0, "it failed, though no subscription was dropped as {reason}");
    assert_eq!(violation, None);
}

#[test]
fn twice_the_base_load_is_carried_live() {
    assert_eq!(play(Overload::STEADY, "out_of_memory"), (0, None));
}

/// So the cores and the time do suffice for the next two.
#[test]
fn a_backlog_that_is_taken_in_order_goes() {
    assert_eq!(Overload::BURST.unbounded().run(0).violation, None);
    assert_eq!(Overload::SLOW_SERVE.unbounded().run(0).violation, None);
}

#[test]
fn a_burst_ends_when_its_cause_does() {
    assert_recovers(Overload::BURST, "out_of_memory");
}

#[test]
fn a_serve_node_that_was_slow_catches_up() {
    assert_recovers(Overload::SLOW_SERVE, "out_of_memory");
}

#[test]
fn the_row_cache_prolongs_neither_of_those() {
    assert_eq!(Overload::BURST.with_row_cache().run(0).violation, None);
    assert_eq!(Overload::SLOW_SERVE.with_row_cache().run(0).violation, None);
}

/// In this seed a tick is due at each of the driver's steps for over six seconds.
#[test]
fn ticks_do_not_keep_a_slow_serve_node_from_the_log() {
    assert_eq!(Overload::SLOW_SERVE.run(3).violation, None);
}

/// In this one it reads moves for over a second, and delivers nothing meanwhile.
#[test]
fn a_slow_serve_node_goes_on_holding_the_log_while_it_reads_moves() {
    let outcome = Overload::SLOW_SERVE.run(1);
    assert_eq!(
        (outcome.counts.get("sharedview_pulls_forced_total out_of_memory"), &outcome.violation),
        (None, &None)
    );
}

#[test]
fn stores_that_were_slow_leave_nobody_behind() {
    assert_recovers(Overload::SLOW_STORES, "too_slow");
}

#[test]
fn so_do_stores_that_were_slow_for_much_longer() {
    assert_eq!(
        [2, 7, 23, 51].map(|seed| Overload::LONG_SLOW_STORES.run(seed).violation),
        [None, None, None, None]
    );
}
