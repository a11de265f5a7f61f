//! When a filter's error ends a subscription. A client that stays, one that resumes and one that is new must agree.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::prelude::*;
use sv_engine::{Effect, Input, Limits, Operation, Progress, ReadFailure, SubscriptionId};
use sv_model::{Position, Row, TableId};

use crate::database::{Database, Write, values};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

/// The ids that a client has, or `None` if it has been refused or let go.
type Ids = Option<BTreeSet<i64>>;

struct Client {
    subscription: SubscriptionId,
    ids: Ids,
}

impl Client {
    fn sync(node: &mut Node, filter: &str) -> Client {
        let subscription = node.subscribe("tasks", filter);
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None });
        let mut client = Client { subscription, ids: Some(BTreeSet::new()) };
        client.listen(node);
        client.catch_up(node, at);
        client
    }

    fn catch_up(&mut self, node: &mut Node, from: Position) {
        let (request, subscription) = (node.new_request(), self.subscription);
        node.step(Input::CatchUp { request, subscription, from: Progress::Through(from) });
        self.listen(node);
    }

    fn listen(&mut self, node: &mut Node) {
        node.settle();
        let id = |row: &Row| values(row)[0].unwrap();
        for effect in std::mem::take(&mut node.effects) {
            match (effect, &mut self.ids) {
                (Effect::Synced { rows, .. }, Some(ids)) => ids.extend(rows.iter().map(id)),
                (Effect::Deliver { events, .. } | Effect::CaughtUp { events, .. }, Some(ids)) => {
                    for event in events.iter() {
                        let id =
                            id(event.candidate.after.iter().chain(&event.candidate.before).next().unwrap());
                        match event.operation {
                            Operation::Insert => assert!(ids.insert(id)),
                            Operation::Update => assert!(ids.contains(&id)),
                            Operation::Delete => assert!(ids.remove(&id)),
                        }
                    }
                }
                (Effect::Refused { .. } | Effect::FellBehind { .. }, _) => self.ids = None,
                _ => {}
            }
        }
    }
}

fn write(table: u32, id: i64, cells: [i64; 2]) -> Write {
    (table, id, Some(cells.map(Some).into()))
}

fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) {
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
}

#[test]
fn a_row_that_fails_the_filter_ends_a_window_exactly_if_it_comes_before_the_window_is_full() {
    const WINDOW: &str = "10 / assignee > 1 ORDER BY project, id LIMIT 3";
    let expected = |node: &Node| -> Ids {
        let mut rows = Vec::from_iter(node.database.rows.values().map(values));
        rows.sort_by_key(|row| (row[1], row[0]));
        rows.iter()
            .filter(|row| row[2] != Some(9))
            .take(3)
            .map(|row| row[0].filter(|_| row[2] != Some(0)))
            .collect()
    };
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let limits = Limits { window_bytes: [0, 1 << 20][seed as usize % 2], ..LIMITS };
        let mut node = Node::new(Database::new(&TABLES), limits);
        commit(&mut node, (0..8).map(|id| write(0, id, [id, if id == 7 { 0 } else { 1 }])));
        let mut live = Client::sync(&mut node, WINDOW);
        let (began, first) = (node.engine.mark().frontier(), live.ids.clone());
        assert_eq!(first, expected(&node));
        for _ in 0..20 {
            let writes = Vec::from_iter((0..random.random_range(1..4)).map(|_| {
                let (id, assignee) =
                    (random.random_range(0..12), [0, 1, 1, 2, 2, 9].choose(&mut random).unwrap());
                if random.random_bool(0.2) {
                    (0, id, None)
                } else {
                    write(0, id, [random.random_range(0..12), *assignee])
                }
            }));
            commit(&mut node, writes);
            live.listen(&mut node);
            assert_eq!(live.ids, expected(&node), "live, with the seed {seed}");
            let mut resumed = Client { subscription: live.subscription, ids: first.clone() };
            resumed.catch_up(&mut node, began);
            assert_eq!(resumed.ids, live.ids, "resumed, with the seed {seed}");
            if live.ids.is_none() {
                break;
            }
        }
        assert_eq!(Client::sync(&mut node, WINDOW).ids, live.ids, "new, with the seed {seed}");
    }
}

/// The catalog says that `members.member` is unique, as it does for a while after the index has been dropped.
#[test]
fn a_subquery_that_is_one_value_fails_once_it_has_a_second_row() {
    for filter in [
        "project = (SELECT team FROM members WHERE member = 7)",
        "project <> (SELECT team FROM members WHERE member = 7)",
        "(SELECT team FROM members WHERE member = 7) > 0",
        "(SELECT team FROM members WHERE member = 7) IS NOT NULL",
        "(SELECT team FROM members WHERE member = tasks.assignee) = 1",
        "project = (SELECT team FROM members WHERE member = tasks.assignee)",
        "project IN (SELECT project FROM team_projects WHERE team = (SELECT team FROM members WHERE member = 7))",
        "project = (SELECT project FROM team_projects WHERE id IN (SELECT team FROM members WHERE member = 7))",
    ] {
        for team in [1, 2] {
            let mut database = Database::new(&TABLES);
            let members = Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(2)).unwrap();
            Arc::make_mut(members).columns[2].hints.unique_keys = vec![vec![2]];
            let mut node = Node::new(database, LIMITS);
            let tasks = [write(0, 1, [1, 7]), write(0, 2, [2, 7]), write(1, 1, [1, 1]), write(1, 2, [2, 2])];
            commit(&mut node, tasks.into_iter().chain([write(2, 1, [1, 7]), write(2, 2, [2, 8])]));
            let mut live = Client::sync(&mut node, filter);
            let before = live.ids.clone().filter(|ids| !ids.is_empty()).expect(filter);

            // One row takes the place of another, and somebody else has two.
            commit(&mut node, [(2, 1, None), write(2, 3, [1, 7]), write(2, 4, [1, 8])]);
            live.listen(&mut node);
            assert_eq!(live.ids.as_ref(), Some(&before), "{filter}");

            commit(&mut node, [write(2, 5, [team, 7])]);
            live.listen(&mut node);
            // `IN` finds one row, however often it has that row's key.
            let expected = (team == 1 && filter.contains("WHERE id IN")).then_some(before);
            assert_eq!(live.ids, expected, "{filter}");
            assert_eq!(Client::sync(&mut node, filter).ids, expected, "{filter}");
        }
    }
}

#[test]
fn an_uncorrelated_subquery_with_a_second_row_fails_even_if_no_row_equals_either() {
    const TEAM: &str = "(SELECT team FROM members WHERE member = 7)";
    for filter in [
        format!("project = {TEAM}"),
        format!("project = {TEAM} ORDER BY id LIMIT 2"),
        format!("assignee = 7 AND project = {TEAM}"),
        format!("assignee = 7 AND {TEAM} > 100"),
        format!("assignee = 7 OR project = {TEAM}"),
        format!("project IN (SELECT project FROM team_projects WHERE team = {TEAM})"),
    ] {
        let mut database = Database::new(&TABLES);
        let members = Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(2)).unwrap();
        Arc::make_mut(members).columns[2].hints.unique_keys = vec![vec![2]];
        let mut node = Node::new(database, LIMITS);
        commit(&mut node, [write(0, 1, [1, 7]), write(1, 1, [1, 1]), write(2, 1, [8, 7])]);
        let mut live = Client::sync(&mut node, &filter);
        let before = live.ids.clone().expect(&filter);

        commit(&mut node, [write(2, 2, [9, 7])]);
        live.listen(&mut node);
        assert_eq!((live.ids, Client::sync(&mut node, &filter).ids), (None, None), "{filter}");
        commit(&mut node, [(2, 1, None)]);
        assert_eq!(Client::sync(&mut node, &filter).ids, Some(before), "{filter}");
    }
}

/// Postgres fails on a second row, and the engine may notice one only if it admits a row.
#[test]
fn a_correlated_subquery_with_a_second_row_is_answered_only_if_either_row_gives_that_answer() {
    const TEAM: &str = "(SELECT team FROM members WHERE member = tasks.assignee)";
    let answer = |filter: &str, teams: &[Option<i64>]| {
        let mut database = Database::new(&TABLES);
        let members = Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(2)).unwrap();
        Arc::make_mut(members).columns[2].hints.unique_keys = vec![vec![2]];
        let mut node = Node::new(database, LIMITS);
        let member = |id, team| (2, id, Some([team, Some(8)].into()));
        commit(
            &mut node,
            [write(0, 1, [1, 7]), write(0, 2, [1, 8]), write(2, 1, [1, 7]), member(2, teams[0])],
        );
        let mut live = Client::sync(&mut node, filter);
        commit(&mut node, teams.get(1).map(|team| member(3, *team)).into_iter().chain([write(1, 1, [1, 1])]));
        live.listen(&mut node);
        [live.ids, Client::sync(&mut node, filter).ids]
    };
    let teams = [None, Some(1), Some(2), Some(3)];
    for filter in [
        "? = 1",
        "? = project",
        "? <> 1",
        "? > 1",
        "? IS NULL",
        "? IS NOT NULL",
        "NOT ? = 1",
        "? = 1 OR id = 2",
    ] {
        let filter = filter.replace('?', TEAM);
        for both in teams.into_iter().flat_map(|first| teams.map(|second| [first, second])) {
            let [first, second] = both.map(|team| answer(&filter, &[team])[1].clone().expect(&filter));
            for ids in answer(&filter, &both).into_iter().flatten() {
                assert!(ids == first && ids == second, "{filter} with {both:?} gave {ids:?}");
            }
        }
    }
    assert_eq!(answer(&format!("{TEAM} = 1"), &[Some(2), Some(3)]), [Some([1].into()), Some([1].into())]);
}

/// Each of two pages is exactly its own query, so a row that is in neither query cannot be in either page.
#[test]
fn two_live_pages_have_every_row_exactly_if_their_queries_do() {
    for (filter, expected) in [
        ("true ORDER BY id DESC LIMIT 2", &[4, 5][..]),
        ("id >= 3 ORDER BY id DESC LIMIT 100", &[3, 4, 5]),
        ("id < 3 ORDER BY id DESC LIMIT 2", &[1, 2]),
    ] {
        let mut node = Node::new(Database::new(&TABLES), LIMITS);
        commit(&mut node, (1..=4).map(|id| write(0, id, [1, 1])));
        let mut page = Client::sync(&mut node, filter);
        commit(&mut node, [write(0, 5, [1, 1])]);
        page.listen(&mut node);
        assert_eq!(Vec::from_iter(page.ids.unwrap()), expected, "{filter}");
    }
}

#[test]
fn a_failing_row_that_a_subquery_moves_ends_a_window_exactly_if_it_comes_before_the_window_is_full() {
    let visible = VISIBLE.replace('?', "7");
    let hidden = "project NOT IN (SELECT project FROM team_projects WHERE team = 1)";
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let is_hidden = seed / 2 % 2 == 1;
        let descending = seed / 4 % 2 == 1;
        let limit = 1 + seed as usize / 8 % 4;
        let window = format!(
            "10 / assignee > 1 AND {} ORDER BY id {} LIMIT {limit}",
            if is_hidden { hidden } else { &visible },
            if descending { "DESC" } else { "" }
        );
        let expected = |node: &Node| -> Ids {
            let rows = |table| {
                Vec::from_iter(
                    node.database.rows.iter().filter(|it| it.0.0 == TableId(table)).map(|it| values(it.1)),
                )
            };
            let (mut tasks, grants, members) = (rows(0), rows(1), rows(2));
            if descending {
                tasks.reverse()
            }
            let is_member = |team| members.iter().any(|it| it[1..] == [team, Some(7)]);
            let is_admitted = |project| match is_hidden {
                true => !grants.iter().any(|it| it[1..] == [Some(1), project]),
                false => grants.iter().any(|it| it[2] == project && is_member(it[1])),
            };
            let matching = tasks.iter().filter(|row| row[2] != Some(9) && is_admitted(row[1]));
            matching.take(limit).map(|row| row[0].filter(|_| row[2] != Some(0))).collect()
        };
        let limits = Limits { window_bytes: [0, 1 << 20][seed as usize % 2], ..LIMITS };
        let mut node = Node::new(Database::new(&TABLES), limits);
        let any_write = |random: &mut StdRng| {
            let (table, ids, cells) = match random.random_range(0..6) {
                0..3 => {
                    (0, 40, [random.random_range(0..5), *[0, 1, 1, 1, 2, 2, 2, 9].choose(random).unwrap()])
                }
                3..5 => (1, 6, [random.random_range(1..3), random.random_range(0..5)]),
                _ => (2, 3, [random.random_range(1..3), 7]),
            };
            let id = random.random_range(0..ids);
            if random.random_bool(0.2) { (table, id, None) } else { write(table, id, cells) }
        };
        commit(&mut node, Vec::from_iter((0..80).map(|_| any_write(&mut random))));
        let mut live = Client::sync(&mut node, &window);
        let (began, first) = (node.engine.mark().frontier(), live.ids.clone());
        assert_eq!(first, expected(&node), "first, with the seed {seed}");
        for _ in 0..20 {
            if live.ids.is_none() {
                break;
            }
            let writes = Vec::from_iter((0..random.random_range(1..8)).map(|_| any_write(&mut random)));
            commit(&mut node, writes);
            live.listen(&mut node);
            assert_eq!(live.ids, expected(&node), "live, with the seed {seed}");
            let mut resumed = Client { subscription: live.subscription, ids: first.clone() };
            resumed.catch_up(&mut node, began);
            assert_eq!(resumed.ids, live.ids, "resumed, with the seed {seed}");
        }
        assert_eq!(Client::sync(&mut node, &window).ids, live.ids, "new, with the seed {seed}");
    }
}

/// The user joins a team, whose projects must be loaded, or the team gains a project, whose tasks must be read.
#[test]
fn on_a_late_node_a_read_that_was_slow_has_a_whole_lease_to_get_over_an_outage() {
    for change in [write(2, 2, [2, 1]), write(1, 2, [1, 2])] {
        let mut node = Node::new(Database::new(&TABLES), LIMITS);
        commit(&mut node, [write(0, 1, [2, 1]), write(1, 1, [1, 1]), write(2, 1, [1, 1])]);
        let client = Client::sync(&mut node, &VISIBLE.replace('?', "1"));
        node.step(Input::Late(true));
        commit(&mut node, [change]);
        node.work_until_idle();
        for stays_live in [true, false] {
            node.now += LIMITS.lease;
            node.step(Input::Tick);
            for (read, _) in std::mem::take(&mut node.reads) {
                node.step(Input::ReadFailed { read, failure: ReadFailure::Unavailable });
            }
            assert_eq!(node.engine.position_of(client.subscription).is_some(), stays_live);
        }
    }
}
