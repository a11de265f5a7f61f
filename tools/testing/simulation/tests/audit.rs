//! Every page and event of a lens is compared with its query's own subscription. That is on for the whole process, so this file
//! has only one test.

use sv_serve::Subscription;
use sv_simulation::planted::switch_on;
use sv_simulation::{round, run_with_users, streams};

#[test]
fn a_lens_gives_the_messages_of_its_own_subscription() {
    Subscription::audit_lenses();
    let seeds = |least| 0..std::env::var("SEEDS").map_or(least, |count| count.parse().unwrap());
    assert_eq!(round(streams::screens::check, seeds(8), 4, 1).violations, [].into());
    assert_eq!(round(run_with_users, seeds(16), 4, 1).violations, [].into());

    switch_on(Some("scope-has-rival-keys"));
    let is_caught = |seed| run_with_users(seed).violation.is_some_and(|it| it.contains("a lens differs"));
    assert!((0..300).any(is_caught));
}
