//! The data and the traffic match `docs/kestrel.md`.

use kestrel::model::crowd::{Habit, Subscription};
use kestrel::model::profile::{Profile, Size};
use kestrel::model::state::{Change, Index, State};
use kestrel::model::traffic::Storm;
use kestrel::model::world::{GIANT_TEAM, LARGE_TEAM, ORGANISATION};
use kestrel::run::Load;

use crate::{play, smoke};

#[test]
fn the_machine_profile_has_a_tenth_of_the_crowd_and_whole_views() {
    let Load { world, crowd, .. } = Load::new(Profile::of(Size::Machine), 1);
    assert!((30_000_000..31_000_000).contains(&world.row_count()));
    assert_eq!(world.members_of_team.get(GIANT_TEAM).len(), 40_000);
    assert_eq!(world.projects_of_team.get(LARGE_TEAM).len(), 50_000);
    let open = |project: &u32| world.organisation(*project) == ORGANISATION && !world.archived(*project);
    assert_eq!((0..world.project_count()).filter(open).count(), 50_000);

    let kinds = crowd.subscriptions.chunk_by(|a, b| std::mem::discriminant(a) == std::mem::discriminant(b));
    assert_eq!(kinds.map(<[_]>::len).collect::<Vec<_>>(), [19_500, 10_000, 10_000, 500]);
    let clients = |habit| crowd.clients.iter().filter(|client| client.1 == habit).count();
    assert_eq!([Habit::Ordinary, Habit::Stalls, Habit::Sleeps].map(clients), [148_500, 1_500, 1_500]);
}

#[test]
fn the_median_viewer_sees_a_thousand_rows_and_seeds_differ() {
    let rows_of_viewers = |seed| {
        let world = smoke(seed).world;
        let index = Index::new(&world);
        let state = State::new(&world, &index);
        let rows = world.users.viewers.clone().map(|user| state.evaluate(Subscription::Visible(user)).len());
        let mut rows: Vec<_> = rows.collect();
        rows.sort();
        assert!((1_000..1_010).contains(&rows[rows.len() / 2]));
        rows
    };
    assert_eq!(rows_of_viewers(1), rows_of_viewers(1));
    assert_ne!(rows_of_viewers(1), rows_of_viewers(2));
}

#[test]
fn writes_have_the_stated_mix() {
    let commits = play(&smoke(3), 123, |_, _| {});
    let share = |count: usize| count as f64 / commits.len() as f64;
    let large = commits.iter().filter(|commit| (10..=50).contains(&commit.changes.len())).count();
    let links = commits.iter().filter(|commit| matches!(commit.changes[..], [Change::Set(..)])).count();
    assert!((0.004..0.006).contains(&share(large)), "{large}");
    assert!((0.009..0.012).contains(&share(links)), "{links}");
    assert!(commits.iter().all(|commit| !commit.changes.is_empty()));
    assert_eq!(commits.iter().filter_map(Storm::of).count(), 12 + 12 + 2);
}
