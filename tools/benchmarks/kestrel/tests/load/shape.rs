//! The data and the traffic match `journal/design/kestrel.md`.

use kestrel::model::overload::Overload;
use kestrel::model::profile::{Mix, Profile, SECOND, Size};
use kestrel::model::random::mix;
use kestrel::model::state::{Change, Index, Link, State};
use kestrel::model::subscribers::{Habit, Subscription};
use kestrel::model::traffic::{Storm, Traffic, WARM_UP, Write};
use kestrel::model::world::{GIANT_TEAM, LARGE_TEAM, ORGANISATION};
use kestrel::run::Load;

use crate::{play, rough, smoke};

#[test]
fn the_machine_profile_has_a_tenth_of_the_subscribers_and_whole_views() {
    let Load { world, subscribers, .. } = Load::new(Profile::of(Size::Machine), 1);
    assert!((30_000_000..31_000_000).contains(&world.row_count()));
    assert_eq!(world.members_of_team.get(GIANT_TEAM).len(), 40_000);
    assert_eq!(world.projects_of_team.get(LARGE_TEAM).len(), 50_000);
    let open = |project: &u32| world.organisation(*project) == ORGANISATION && !world.archived(*project);
    assert_eq!((0..world.project_count()).filter(open).count(), 50_000);

    let kinds =
        subscribers.subscriptions.chunk_by(|a, b| std::mem::discriminant(a) == std::mem::discriminant(b));
    assert_eq!(kinds.map(<[_]>::len).collect::<Vec<_>>(), [19_500, 10_000, 10_000, 500]);
    let clients = |habit| subscribers.clients.iter().filter(|client| client.1 == habit).count();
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

#[test]
fn the_rough_mix_adds_what_it_says() {
    let load = rough(3);
    let commits = play(&load, 123, |_, _| {});
    let share = |counts: &dyn Fn(Link) -> bool| {
        let links = commits
            .iter()
            .filter(|commit| matches!(commit.changes[..], [Change::Set(link, _)] if counts(link)));
        links.count() as f64 / commits.len() as f64
    };
    let on_big_view = share(&|link| match link {
        Link::Shared { team, .. } => team == LARGE_TEAM,
        Link::Archived { project } => load.world.organisation(project) == ORGANISATION,
        Link::Member { .. } => false,
    });
    let without_tasks = share(&|link| match link {
        Link::Shared { project, .. } | Link::Archived { project } => load.world.task_ids(project).is_empty(),
        Link::Member { .. } => false,
    });
    for (share, expected) in [(share(&|_| true), 0.1), (on_big_view, 0.05), (without_tasks, 0.081)] {
        assert!((share - expected).abs() < 0.004, "{share} for {expected}");
    }
    assert!(commits.iter().all(|commit| !commit.changes.is_empty()));
}

#[test]
fn the_filters_are_five_equal_kinds_of_about_a_hundred_rows() {
    let load = rough(2);
    let index = Index::new(&load.world);
    let state = State::new(&load.world, &index);
    let kinds: Vec<_> =
        load.subscribers.subscriptions.chunk_by(Subscription::is_same_kind).skip(4).take(5).collect();
    assert_eq!(kinds.iter().map(|kind| kind.len()).collect::<Vec<_>>(), [16; 5]);
    for kind in kinds {
        let rows = kind.iter().map(|one| state.evaluate(*one).len()).sum::<usize>() / kind.len();
        assert!((70..130).contains(&rows), "{rows} rows for {:?}", kind[0]);
    }
}

#[test]
fn each_part_of_the_rough_mix_brings_its_own_storm_at_full_size() {
    let sizes_of_storms = |mix| {
        let load = Load::new(Profile { mix, views: 1.0, ..Profile::of(Size::Smoke) }, 1);
        let with_tasks = |block: &std::ops::Range<u32>| {
            block.clone().filter(|id| !load.world.task_ids(*id).is_empty()).count()
        };
        assert!(load.world.projects.blocks.iter().all(|block| with_tasks(block) == 20));
        let traffic = Traffic::new(&load.profile, &load.world, &load.subscribers, 0);
        let size = |(_, write)| match write {
            Write::ShareMany { projects, given, .. } => Some((projects.len(), given)),
            Write::EditMany(ids) => Some((ids.len(), true)),
            _ => None,
        };
        traffic.take(23 * 500).filter_map(size).collect::<Vec<_>>()
    };
    assert_eq!(
        sizes_of_storms(Mix { dependencies: true, ..Mix::default() }),
        [(2_000, true), (2_000, false)]
    );
    assert_eq!(sizes_of_storms(Mix { batches: true, ..Mix::default() }), [(5_000, true), (5_000, true)]);
}

/// Results are compared across versions, so the standard mix must never change. The digest is from `6afde86`.
#[test]
fn the_standard_mix_is_the_same_as_ever() {
    let load = smoke(6);
    let tasks: Vec<_> = load.world.tasks_in(0..load.world.project_count()).step_by(97).collect();
    let all = format!(
        "{:?}",
        (load.world.row_count(), tasks, &load.subscribers.clients, play(&load, 70, |_, _| {}))
    );
    let all = all.replace(", details: None", "");
    assert_eq!(all.bytes().fold(0, |digest, byte| mix(digest ^ u64::from(byte))), 10_284_721_810_006_929_404);
}

#[test]
fn an_overload_triples_the_commits_for_twenty_seconds() {
    let Load { profile, world, subscribers } = smoke(1);
    let (profile, mut commits) = (Profile { overload: Some(Overload::Commits), ..profile }, [0; 40]);
    let dues = Traffic::new(&profile, &world, &subscribers, -WARM_UP).map(|(due, _)| due);
    for due in dues.take_while(|due| *due < 40 * SECOND).filter(|due| *due >= 0) {
        commits[(due / SECOND) as usize] += 1;
    }
    assert_eq!(commits[..], [[500; 10], [1_500; 10], [1_500; 10], [500; 10]].concat());
}
