//! What a client never received counts with its whole wait, and each delivery is held to the right limit.

use kestrel::client::timings::{Class, Committed, Failovers, Receipt, Timetable, Timings};
use kestrel::model::oracle::{Owed, judge};
use kestrel::model::profile::SECOND;
use kestrel::model::subscribers::Kind;

use crate::{START, play, smoke};

#[test]
fn a_client_is_owed_the_changes_between_its_position_and_its_leaving() {
    let mut load = smoke(5);
    (load.profile.commits_per_second, load.profile.concerned) = (150, 1.0);
    let (subscription, mut rows, mut changed) = (load.subscribers.subscriptions[0], None, Vec::new());
    let commits = play(&load, 8, |commit, state| {
        let mut now = state.evaluate(subscription);
        now.sort_by_key(|task| task.id);
        if rows.replace(now.clone()).is_some_and(|before| before != now) {
            changed.push((commit.position, commit.at));
        }
    });
    let owed = |after, until| Owed {
        subscription,
        after,
        until,
        client: 7,
        kind: Kind::Visible,
        node: 0,
        lost_node: None,
    };
    let last = changed[changed.len() - 1].0;
    let owed = [owed(changed[1].0, changed[4].1 + 1), owed(last, i64::MAX), owed(changed[2].0, changed[3].1)];
    let expected = [2, 3, 4].map(|index| (changed[index].0, 0));
    assert_eq!(judge(&load.world, &commits, &[], &owed).never_delivered, expected);
}

#[test]
fn each_delivery_is_timed_in_its_class_and_by_its_kind() {
    let classes = [Class::Ordinary, Class::Broadcast, Class::Storm];
    let commit = |(position, class)| {
        (
            position,
            Committed {
                at: START,
                sent_at: None,
                first_at: START,
                bare_read_at: None,
                class,
                revokes: false,
            },
        )
    };
    let commits = (0..).zip(classes).map(commit).collect();
    let failovers = Failovers { killed_nodes: vec![3], ..Failovers::default() };
    let mut timetable = Timetable { start: START, seconds: 1, drift: Default::default(), commits, failovers };
    let receipt = |position, client, micros: i64, lost_node| Receipt {
        position,
        at: START + micros,
        own: 100,
        asked_at: START + 20,
        asked_late: 50,
        client,
        kind: Kind::Labelled,
        node: 0,
        lost_node,
    };
    let subscription = smoke(5).subscribers.subscriptions[0];
    let until = START + 64 * SECOND;
    let owed =
        Owed { subscription, after: 0, until, client: 9, kind: Kind::Channel, node: 0, lost_node: None };
    let receipts = [
        receipt(0, 1, 128, None),
        receipt(1, 1, 256, None),
        receipt(2, 2, 2 * SECOND, None),
        // One lost a node that was killed, and the other a node that was not.
        receipt(0, 3, 3 * SECOND, Some(3)),
        receipt(0, 4, SECOND, Some(2)),
        Receipt::in_vain(0, &owed),
    ];
    let timings = Timings::new(&receipts, &timetable);
    let (ordinary, broadcasts) = (timings.ordinary.among(0..1), timings.broadcasts.among(0..1));
    assert_eq!(
        (ordinary.whole.count(), ordinary.whole.quantile(1.0).map(|ms| ms as i64 / 1_000)),
        (3, Some(64))
    );
    assert_eq!((broadcasts.whole.quantile(1.0), broadcasts.own.quantile(1.0)), (Some(0.256), Some(0.12)));
    assert_eq!(timings.storms.among(2..3).whole.count(), 1);
    let kinds = Vec::from_iter(timings.kinds.0.iter().map(|(kind, times)| (*kind, times.whole.count())));
    assert_eq!(kinds, [(Kind::Labelled, 3), (Kind::Channel, 1)]);
    assert_eq!(Vec::from_iter(timings.kept_waiting.into_keys()), [2, 4, 9]);

    // Behind edges, a serve node's kill is charged with what was under way during its failover, and with nothing else.
    for (handover, charged, ordinary) in [(START + 200..START + SECOND, 4, 1), (START - SECOND..START, 0, 3)]
    {
        timetable.failovers.handover = Some(handover);
        let timings = Timings::new(&receipts, &timetable);
        assert_eq!(
            (timings.handed_over.whole.count(), timings.ordinary.among(0..1).whole.count()),
            (charged, ordinary)
        );
    }
}
