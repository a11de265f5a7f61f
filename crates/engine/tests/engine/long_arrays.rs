//! One row that lists a whole team, each of whose members has a subscription.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::prelude::*;
use sv_engine::{Effect, Encoding, Input, Limits, Operation, Progress, SubscriptionId};
use sv_model::{Change, Position, Row, TableId};

use crate::database::Database;
use crate::node::{LIMITS, Node};

const TEAMS: TableId = TableId(0);

/// Postgres has an index on `members` and on `owner`, but none on `status`.
fn node(limits: Limits) -> Node {
    let mut database = Database::new(&[("teams", &["id", "owner", "status", "members"])]);
    let table = Arc::make_mut(Arc::make_mut(&mut database.catalog).tables.get_mut(&TEAMS).unwrap());
    table.columns[2].indexed = false;
    (table.columns[3].ty.dimensions, table.columns[3].hints.operators) = (1, vec!["@>".into()]);
    Node::new(database, limits)
}

struct Team {
    owner: u32,
    status: u32,
    members: Vec<u32>,
}

impl Team {
    fn row(&self) -> Row {
        let members = format!("{{{}}}", Vec::from_iter(self.members.iter().map(u32::to_string)).join(","));
        let cells = ["1".into(), self.owner.to_string(), self.status.to_string(), members];
        Row::new(cells.iter().map(|cell| Some(cell.as_bytes())))
    }
}

fn follow(node: &mut Node, filter: &str) -> SubscriptionId {
    let subscription = node.subscribe("teams", filter);
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.settle();
    subscription
}

/// Commits the change, and returns what each subscription is given live.
fn change(
    node: &mut Node,
    old: Option<&Team>,
    new: Option<&Team>,
) -> BTreeMap<SubscriptionId, Vec<Operation>> {
    let change = Change { table: TEAMS, old: old.map(Team::row), new: new.map(Team::row) };
    node.log.extend(node.database.publish(vec![change], None, usize::MAX));
    follow_log(node)
}

fn follow_log(node: &mut Node) -> BTreeMap<SubscriptionId, Vec<Operation>> {
    node.effects.clear();
    node.follow_all();
    node.step(Input::Tick);
    node.settle();
    let mut given = BTreeMap::<_, Vec<_>>::new();
    for effect in &node.effects {
        if let Effect::Deliver { subscription, events, .. } = effect {
            events.iter().for_each(|event| given.entry(*subscription).or_default().push(event.operation));
        }
    }
    given
}

#[test]
fn a_row_counts_once_among_the_buffered_bytes_however_many_members_follow_it() {
    for filter in [
        "'?' = ANY (members)",
        "'?' = ANY (members) AND status = 1",
        "'?' = ANY (members) OR owner = ?",
        "'?' = ANY (members) OR id IN (SELECT id FROM teams WHERE owner = 9999)",
    ] {
        // The row has 24 KB, and there is room for 1 KB and a little for each member.
        let node = &mut node(Limits { buffer_bytes: 400 << 10, ..LIMITS });
        (0..200).for_each(|member| _ = follow(node, &filter.replace('?', &member.to_string())));
        let given = change(node, None, Some(&Team { owner: 0, status: 1, members: (0..5000).collect() }));
        assert_eq!(given.values().filter(|it| **it == [Operation::Insert]).count(), 200, "{filter}");
    }
}

/// Once they are encoded they take far more than their own size, and the node's memory would pass its bound.
#[test]
fn wide_rows_leave_room_in_the_buffer_for_their_messages() {
    // Each row has 24 KB.
    let is_given_live = |rows: u32| {
        let node = &mut node(Limits { buffer_bytes: 1 << 20, ..LIMITS });
        let reader = follow(node, "owner = 0");
        let members = format!("{{{}}}", Vec::from_iter((0..5000).map(|it| it.to_string())).join(","));
        let insert = |id: u32| {
            let cells = [&id.to_string(), "0", "1", &members];
            Change { table: TEAMS, old: None, new: Some(Row::new(cells.map(|it| Some(it.as_bytes())))) }
        };
        node.log.extend(node.database.publish((0..rows).map(insert).collect(), None, 1));
        follow_log(node).contains_key(&reader)
    };
    assert_eq!([10, 30].map(is_given_live), [true, false]);
}

#[test]
fn each_member_is_given_exactly_what_happened_to_the_row() {
    type Test = fn(&Team, u32) -> bool;
    let filters: [(&str, Test); 14] = [
        (
            "id IN (SELECT id FROM teams WHERE '?' = ANY (members) OR (members && '{100?,7}' AND status = 1))",
            |team, it| {
                let other = format!("100{it}").parse().unwrap();
                team.members.contains(&it)
                    || team.status == 1 && [other, 7].iter().any(|it| team.members.contains(it))
            },
        ),
        ("? > ANY (members)", |team, it| team.members.iter().any(|other| it > *other)),
        ("'?' = ANY (members)", |team, it| team.members.contains(&it)),
        ("'?' = ANY (members) AND status = 1", |team, it| team.members.contains(&it) && team.status == 1),
        ("'?' = ANY (members) AND status < owner", |team, it| {
            team.members.contains(&it) && team.status < team.owner
        }),
        ("'?' = ANY (members) OR owner = ?", |team, it| team.members.contains(&it) || team.owner == it),
        ("'?' = ANY (members) OR id IN (SELECT id FROM teams WHERE owner = ?)", |team, it| {
            team.members.contains(&it) || team.owner == it
        }),
        (
            "status < owner AND ('?' = ANY (members) OR id IN (SELECT id FROM teams WHERE owner = ?))",
            |team, it| team.status < team.owner && (team.members.contains(&it) || team.owner == it),
        ),
        ("members @> '{?}' AND status = 1", |team, it| team.members.contains(&it) && team.status == 1),
        ("members @> '{?,3}'", |team, it| team.members.contains(&it) && team.members.contains(&3)),
        ("members @> '{?,NULL}'", |_, _| false),
        ("members && '{?,3}'", |team, it| team.members.contains(&it) || team.members.contains(&3)),
        ("id IN (SELECT id FROM teams WHERE '?' = ANY (members))", |team, it| team.members.contains(&it)),
        ("id IN (SELECT id FROM teams WHERE '?' = ANY (members) AND status = 1)", |team, it| {
            team.members.contains(&it) && team.status == 1
        }),
    ];
    // Many members follow a short row, and a few a long one.
    let cases = filters.into_iter().flat_map(|filter| [(filter, 60, 0), (filter, 5, 1200)]);
    for ((filter, admits), following, others) in cases {
        let (node, random) = (&mut node(LIMITS), &mut SmallRng::seed_from_u64(1));
        let followers = Vec::from_iter(
            (0..following).map(|it| (it, follow(node, &filter.replace('?', &it.to_string())))),
        );
        let mut old = None;
        for _ in 0..40 {
            let share = *[0.1, 0.5, 0.9].choose(random).unwrap();
            let members = (0..70).chain(1000..1000 + others).filter(|_| random.random_bool(share)).collect();
            let new = Team { owner: random.random_range(0..4), status: random.random_range(0..2), members };
            let new = Some(new).filter(|_| old.is_none() || random.random_bool(0.8));
            let expected = followers.iter().filter_map(|(member, subscription)| {
                let operation =
                    match [&old, &new].map(|team| team.as_ref().is_some_and(|it| admits(it, *member))) {
                        [false, false] => return None,
                        [false, true] => Operation::Insert,
                        [true, true] => Operation::Update,
                        [true, false] => Operation::Delete,
                    };
                Some((*subscription, vec![operation]))
            });
            assert_eq!(change(node, old.as_ref(), new.as_ref()), expected.collect(), "{filter}");
            old = new;
        }
    }
}

/// The turns of work that 100 members take for a row that lists them, and so many others.
fn turns_for_a_team(filter: &str, others: u32) -> usize {
    let node = &mut node(LIMITS);
    (0..100).for_each(|member| _ = follow(node, &filter.replace('?', &member.to_string())));
    node.turns = 0;
    let given = change(node, None, Some(&Team { owner: 0, status: 1, members: (0..100 + others).collect() }));
    assert_eq!(given.len(), 100);
    node.turns
}

fn assert_the_array_is_read_once(filter: &str) {
    let [short, long] = [0, 20_000].map(|others| turns_for_a_team(filter, others));
    assert!(
        long <= short + 20,
        "the array is read for each member: {long} turns against {short} in {filter}"
    );
}

#[test]
fn a_long_array_is_not_searched_for_each_member_however_membership_is_spelled() {
    for filter in ["'?' = ANY (members)", "members && '{?}'", "members @> '{?}'", "members @> ARRAY[?::int8]"]
    {
        assert_the_array_is_read_once(filter);
    }
}

#[test]
fn nor_does_a_second_condition_read_it_for_each_member() {
    for second in [
        "cardinality(members) > 1",
        "members[1] < ? + 1",
        "'50000?' <> ALL (members)",
        "NOT members @> '{?,-1}'",
        "('{-?}' && members OR status = 1)",
    ] {
        assert_the_array_is_read_once(&format!("'?' = ANY (members) AND {second}"));
    }
}

/// Has members resume together from a position until they are current. Returns what each is given, and the most pages
/// that any needed.
fn resume(
    node: &mut Node,
    members: &[SubscriptionId],
    from: Position,
) -> (BTreeMap<SubscriptionId, Vec<Operation>>, usize) {
    let (mut given, mut pages) = (BTreeMap::<_, Vec<_>>::new(), 0);
    let mut behind = Vec::from_iter(members.iter().map(|it| (*it, Progress::Through(from))));
    while !behind.is_empty() {
        let mut asked = BTreeMap::new();
        node.effects.clear();
        for (subscription, from) in behind.drain(..) {
            let request = node.new_request();
            asked.insert(request, subscription);
            node.step(Input::CatchUp { request, subscription, from });
        }
        node.settle();
        for effect in &node.effects {
            if let Effect::CaughtUp { request, events, reached } = effect {
                let member = asked.remove(request).unwrap();
                events.iter().for_each(|event| given.entry(member).or_default().push(event.operation));
                behind.extend(
                    (reached.complete() < node.engine.mark().frontier()).then(|| (member, reached.clone())),
                );
            }
        }
        assert!(asked.is_empty());
        pages += 1;
    }
    (given, pages)
}

#[test]
fn members_who_resume_together_across_a_row_need_one_page_and_share_its_encoding() {
    // A page has room for three copies of the row.
    let node = &mut node(Limits { page_bytes: 15_000, ..LIMITS });
    let filter = |member| format!("'{member}' = ANY (members) AND cardinality(members) > 1");
    node.arrange("teams", &filter(0));
    let before = node.engine.mark().frontier();
    change(node, None, Some(&Team { owner: 0, status: 1, members: (0..5000).collect() }));
    let members = Vec::from_iter((0..100).map(|member| node.subscribe("teams", &filter(member))));
    node.turns = 0;
    let (given, pages) = resume(node, &members, before);
    assert_eq!(given.values().filter(|it| **it == [Operation::Insert]).count(), 100);
    assert!(pages == 1 && node.turns < 60, "it took {pages} pages and {} turns", node.turns);
    let encodings = node.effects.iter().filter_map(|effect| match effect {
        Effect::CaughtUp { events, .. } => Some(std::ptr::from_ref(events[0].encoded(Encoding(0)))),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(encodings).len(), 1);
}

#[test]
fn a_member_s_view_keeps_no_copy_of_the_array_by_which_it_found_the_row() {
    let node = &mut node(Limits { view_bytes: 400 << 10, ..LIMITS });
    let filter =
        |member| format!("id IN (SELECT id FROM teams WHERE '{member}' = ANY (members) AND status = 1)");
    (0..200).for_each(|member| _ = follow(node, &filter(member)));
    let given = change(node, None, Some(&Team { owner: 0, status: 1, members: (0..5000).collect() }));
    assert_eq!(given.values().filter(|it| **it == [Operation::Insert]).count(), 200);
}

#[test]
fn a_row_moves_into_every_member_s_window_though_the_store_sends_only_its_first_copy() {
    let node = &mut node(LIMITS);
    node.database.cuts_copies = true;
    let filter = |member| {
        format!(
            "'{member}' = ANY (members) AND EXISTS (SELECT 1 FROM teams WHERE owner = 7) ORDER BY id LIMIT 3"
        )
    };
    (0..20).for_each(|member| _ = follow(node, &filter(member)));
    assert!(change(node, None, Some(&Team { owner: 0, status: 1, members: (0..20).collect() })).is_empty());
    node.log.extend(node.database.commit([(0, 2, Some(vec![Some(7), None, None]))], usize::MAX));
    assert_eq!(follow_log(node).values().filter(|it| **it == [Operation::Insert]).count(), 20);
}

#[test]
fn a_row_that_is_in_many_groups_without_an_array_is_routed_as_usual() {
    let names = ["id", "status", "a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];
    let mut database = Database::new(&[("teams", &names)]);
    let table = Arc::make_mut(Arc::make_mut(&mut database.catalog).tables.get_mut(&TEAMS).unwrap());
    table.columns[1].indexed = false;
    let node = &mut Node::new(database, LIMITS);
    let any_column = Vec::from_iter(names[2..].iter().map(|name| format!("{name} = 2"))).join(" OR ");
    follow(node, &format!("status = 1 AND ({any_column})"));
    for value in [1, 2] {
        let cells = [1].into_iter().chain([value; 10]).map(Some).collect();
        node.effects.clear();
        node.log.extend(node.database.commit([(0, 1, Some(cells))], usize::MAX));
        node.follow_all();
        node.settle();
    }
    assert!(node.effects.iter().any(|it| matches!(it, Effect::Deliver { events, .. } if events.len() == 1)));
}

#[test]
fn members_who_share_what_they_read_of_long_arrays_are_each_given_their_own_answer() {
    type Test = fn(&[u32], u32) -> bool;
    let conditions: [(&str, Test); 7] = [
        ("cardinality(members) > 100 + ?", |all, it| all.len() as u32 > 100 + it),
        ("members[3] < ?", |all, it| all[2] < it),
        ("? + 50 = ANY (members)", |all, it| all.contains(&(it + 50))),
        ("? + 50 <> ALL (members)", |all, it| !all.contains(&(it + 50))),
        ("? + 150 < ANY (members)", |all, it| all.iter().any(|other| it + 150 < *other)),
        ("NOT members @> '{1?,3}'", |all, it| {
            !all.contains(&format!("1{it}").parse().unwrap()) || !all.contains(&3)
        }),
        ("NOT '{1?,3,NULL}' && members", |all, it| {
            !all.contains(&format!("1{it}").parse().unwrap()) && !all.contains(&3)
        }),
    ];
    for (page_bytes, (condition, passes)) in [100, 5000, 1 << 20].into_iter().cycle().zip(conditions) {
        let (node, random) = (&mut node(Limits { page_bytes, ..LIMITS }), &mut SmallRng::seed_from_u64(1));
        let filter =
            |member: u32| format!("'?' = ANY (members) AND {condition}").replace('?', &member.to_string());
        let members = Vec::from_iter((0..60).map(|it| follow(node, &filter(it))));
        let (before, mut old, mut all) = (node.engine.mark().frontier(), None, BTreeMap::<_, Vec<_>>::new());
        for _ in 0..12 {
            let mut listed = Vec::from_iter((0..200).filter(|_| random.random_bool(0.6)));
            listed.shuffle(random);
            let new = Some(Team { owner: 0, status: 1, members: listed });
            let expected = (0..).zip(&members).filter_map(|(it, subscription)| {
                let admits = |team: &Team| team.members.contains(&it) && passes(&team.members, it);
                let operation = match [&old, &new].map(|team| team.as_ref().is_some_and(admits)) {
                    [false, false] => return None,
                    [false, true] => Operation::Insert,
                    [true, true] => Operation::Update,
                    [true, false] => Operation::Delete,
                };
                all.entry(*subscription).or_default().push(operation);
                Some((*subscription, vec![operation]))
            });
            assert_eq!(change(node, old.as_ref(), new.as_ref()), expected.collect(), "{condition}");
            old = new;
        }
        assert_eq!(resume(node, &members, before).0, all, "{condition}");
    }
}

#[test]
fn what_members_have_worked_out_from_a_row_counts_among_the_bytes_of_their_events() {
    let [plain, searched] = ["status = 1", "'50000?' <> ALL (members)"].map(|second| {
        let node = &mut node(LIMITS);
        for member in 0..100 {
            follow(node, &format!("'?' = ANY (members) AND {second}").replace('?', &member.to_string()));
        }
        change(node, None, Some(&Team { owner: 0, status: 1, members: (0..5000).collect() }));
        let charges = node.effects.iter().filter_map(|effect| match effect {
            Effect::Deliver { events, .. } => Some(events.first()?.charge()),
            _ => None,
        });
        charges.sum::<usize>()
    });
    assert!((16 * 5000..100 * 5000).contains(&(searched - plain)), "{plain} bytes, and then {searched}");
}

#[test]
fn a_long_array_is_not_read_for_each_of_a_few_members_either() {
    for filter in ["'?' = ANY (members)", "'?' = ANY (members) AND status < ? + 100"] {
        let node = &mut node(LIMITS);
        let members = Vec::from_iter((0..12).map(|it| follow(node, &filter.replace('?', &it.to_string()))));
        let team = |status| Team { owner: 0, status, members: (0..3000).collect() };
        change(node, None, Some(&team(0)));
        let from = node.engine.mark().frontier();
        node.turns = 0;
        (0..20).for_each(|status| _ = change(node, Some(&team(status)), Some(&team(status + 1))));
        let live = std::mem::take(&mut node.turns);
        let (given, _) = resume(node, &members, from);
        assert!(members.iter().all(|member| given[member] == [Operation::Update; 20]), "{filter}");
        assert!(live <= 60 && node.turns <= 60, "{live} turns, and {} to resume, in {filter}", node.turns);
        let (given, _) = resume(node, &members[..1], from);
        assert_eq!(given[&members[0]], [Operation::Update; 20], "{filter}");
    }
}

#[test]
fn nor_for_each_member_s_own_constant_under_any_comparison() {
    for second in [
        "'?' <= ANY (members)",
        "'-1?' < ALL (members)",
        "'?' <> ANY (members)",
        "NOT '?' = ALL (members)",
        "NOT members <@ '{?,1}'",
        "?.5 > ANY (members)",
    ] {
        assert_the_array_is_read_once(&format!("'?' = ANY (members) AND {second}"));
    }
}

#[test]
#[should_panic(expected = "the array is read for each member")]
fn known_issue_an_array_that_is_made_from_it_and_a_member_s_own_constant_reads_it_for_each_member() {
    assert_the_array_is_read_once("'?' = ANY (members) AND cardinality(members || '{?}') > 1");
}

#[test]
fn a_filter_that_has_no_spread_does_not_read_it_for_each_member() {
    assert_the_array_is_read_once(
        "status < ? + 2 AND ('?' = ANY (members) OR id IN (SELECT id FROM teams WHERE owner = ?))",
    );
    assert_the_array_is_read_once("status < 2 AND '-1?' <> ALL (members)");
}

#[test]
fn a_subquery_with_several_tests_of_a_long_array_does_not_read_it_for_each_member() {
    assert_the_array_is_read_once(
        "id IN (SELECT id FROM teams WHERE '?' = ANY (members) OR (members && '{?,150}' AND status = 1))",
    );
}
