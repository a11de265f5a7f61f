//! One row that lists a whole team, each of whose members has a subscription.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::prelude::*;
use sv_engine::{Effect, Input, Limits, Operation, Progress, SubscriptionId};
use sv_model::{Change, Row, TableId};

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
    node.step(Input::FirstSync { request, subscription, at, after: None, subset: None });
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

#[test]
fn each_member_is_given_exactly_what_happened_to_the_row() {
    type Test = fn(&Team, u32) -> bool;
    let filters: [(&str, Test); 12] = [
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
    for (filter, admits) in filters {
        let (node, random) = (&mut node(LIMITS), &mut SmallRng::seed_from_u64(1));
        let followers =
            Vec::from_iter((0..60).map(|it| (it, follow(node, &filter.replace('?', &it.to_string())))));
        let mut old = None;
        for _ in 0..40 {
            let share = *[0.1, 0.5, 0.9].choose(random).unwrap();
            let members = (0..70).filter(|_| random.random_bool(share)).collect();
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
#[should_panic(expected = "the array is read for each member")]
fn known_issue_a_second_condition_on_a_long_array_reads_it_for_each_member() {
    assert_the_array_is_read_once("'?' = ANY (members) AND cardinality(members) > 1");
}

#[test]
#[should_panic(expected = "the row is read for each member")]
fn known_issue_members_who_resume_together_across_a_row_each_have_it_read() {
    let node = &mut node(LIMITS);
    let filter = |member| format!("'{member}' = ANY (members)");
    node.arrange("teams", &filter(0));
    let before = node.engine.mark().frontier();
    change(node, None, Some(&Team { owner: 0, status: 1, members: (0..5000).collect() }));
    for member in 0..100 {
        let (subscription, request) = (node.subscribe("teams", &filter(member)), node.new_request());
        node.step(Input::CatchUp { request, subscription, from: Progress::Through(before) });
    }
    node.work_until_idle();
    let mut copies = 0;
    while let Some((_, read)) = node.reads.first() {
        let page = node.database.read(&read.groups, read.want.clone(), read.after.as_ref(), read.limit_bytes);
        copies += page.items.len();
        node.answer(0);
        node.work_until_idle();
    }
    let has_row = |it: &&Effect| matches!(it, Effect::CaughtUp { events, .. } if events.len() == 1);
    assert_eq!(node.effects.iter().filter(has_row).count(), 100);
    assert!(copies <= 10, "the row is read for each member: {copies} copies");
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
