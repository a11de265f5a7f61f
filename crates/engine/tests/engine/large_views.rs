//! The groups of a very large subquery are listed over many turns, while the log goes on.

use sv_engine::{Effect, Input, Progress};
use sv_model::TableId;

use crate::database::{Database, Write};
use crate::node::{LIMITS, Node};
use crate::stories::TABLES;

const PROJECTS: i64 = 110_000;

fn put(table: u32, id: i64, first: i64, second: i64) -> Write {
    (table, id, Some(vec![Some(first), Some(second)]))
}

fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) {
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
}

#[test]
fn no_turn_lists_all_the_groups_and_they_are_those_of_the_position_that_is_read() {
    let mut fresh = Node::new(Database::new(&TABLES), LIMITS);
    commit(&mut fresh, (0..PROJECTS).map(|id| put(1, id, 0, id)));
    for (round, (condition, order, resumes)) in (0..).zip([
        ("", " ORDER BY id LIMIT 5", false),
        ("", " ORDER BY id LIMIT 5", true),
        ("", "", true),
        (" AND id + 0 >= 0", " ORDER BY id LIMIT 5", false),
        ("", "", false),
    ]) {
        fresh = Node::new(fresh.database, LIMITS);
        let node = &mut fresh;
        let projects = format!("SELECT project FROM team_projects WHERE team = 0{condition}");
        let subscription = node.subscribe("tasks", &format!("project IN ({projects}){order}"));
        let before = node.engine.mark().frontier();
        commit(node, [put(0, 0, 7, round), put(0, 1, PROJECTS - 1, round), put(0, 2, PROJECTS, round)]);
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.effects.clear();
        node.step(match resumes {
            true => Input::CatchUp { request, subscription, from: Progress::Through(before) },
            false => Input::FirstSync { request, subscription, at, after: None, subset: None },
        });
        // The turns are counted from when the view is loaded. The team's projects then change in each.
        let mut turns = 0;
        while node.reads.first().is_none_or(|(_, read)| read.groups.len() < 100) {
            if let Some((_, read)) = node.reads.first() {
                let is_of_view =
                    node.database.catalog.arrangements[&read.groups[0].arrangement].0.table == TableId(1);
                turns = if is_of_view { 0 } else { turns };
                node.answer(0);
            } else if turns > 3 && turns < 30 {
                commit(node, [put(1, 7, 0, PROJECTS + turns % 2)]);
            }
            node.step(Input::Work);
            turns += 1;
        }
        assert!(turns > 10, "round {round} listed its groups in {turns} turns");
        assert!(node.reads[0].1.groups.is_sorted_by(|a, b| a < b));
        node.settle();
        let rows = node.effects.iter().find_map(|effect| match effect {
            Effect::Synced { rows, .. } => Some(rows.len()),
            Effect::CaughtUp { events, .. } => Some(events.len()),
            _ => None,
        });
        assert_eq!(rows, Some(2), "round {round}");
        commit(node, [put(1, 7, 0, 7)]);
    }
}
