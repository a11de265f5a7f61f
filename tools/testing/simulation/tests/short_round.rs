//! `make simulate` is the long round.

use sv_simulation::{round, run, run_with_times, run_with_users, streams};

#[test]
fn no_promise_is_broken_and_every_rare_path_is_taken() {
    // Only about one seed in fifty cuts a lease.
    let round = round(run, 0..300, 12, 1);
    assert_eq!(round.violations, [].into());
    assert_eq!(round.paths_never_taken(), [""; 0]);
}

#[test]
fn no_promise_is_broken_for_queries_that_use_the_time() {
    assert_eq!(round(run_with_times, 0..24, 12, 1).violations, [].into());
}

#[test]
fn nor_for_users_who_narrow_named_shapes() {
    let round = round(run_with_users, 0..40, 12, 1);
    assert_eq!(round.violations, [].into());
    for name in
        ["related_events_of_users", "aggregates_of_users", "screens_checked growth", "screens_checked stream"]
    {
        assert!(round.counts[&format!("simulation_{name}")].0 > 0, "{name}");
    }
    assert!(round.counts["sharedview_queue_departures_total"].0 > 0, "no client has left the queue");
}

#[test]
fn a_seed_replays_exactly() {
    let seeds = || {
        let others = (100..103).flat_map(|seed| [run_with_users(seed), streams::screens::check(seed)]);
        (100..112).map(run).chain(others).collect::<Vec<_>>()
    };
    // Another thread has other hashers, and other tasks' ids fall between its own.
    let (other, here) = (std::thread::spawn(seeds), seeds());
    assert_eq!(other.join().unwrap(), here);
    assert!(here.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}

#[test]
fn the_streams_are_those_of_the_release() {
    assert_eq!(round(streams::check, 0..100, 4, 1).violations, [].into());
}

#[test]
fn so_are_those_of_narrowed_queries_and_channels() {
    assert_eq!(round(streams::screens::check, 0..30, 4, 1).violations, [].into());
}
