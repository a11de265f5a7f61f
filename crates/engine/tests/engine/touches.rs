//! A write to a subquery's row that changes nobody's result moves no rows.

use sv_engine::Effect;

use crate::database::Database;
use crate::moves::{follow, row};
use crate::node::{LIMITS, Node};
use crate::related_rows::{commit, read_and_given};

const USERS: i64 = 60;
const TASKS: i64 = 500;

/// All the users are in the team of project 0, whose activity is 100 seconds. User `n` has `n` in place of `?`.
fn team(term: &str, condition: &str) -> Node {
    let tables: [(&str, &[&str]); 3] = [
        ("tasks", &["id", "project", "assignee"]),
        ("projects", &["id", "team", "activity"]),
        ("members", &["id", "team", "member"]),
    ];
    let mut node = Node::new(Database::new(&tables).with_times(1_000_000), LIMITS);
    let members = (0..USERS).map(|user| row(2, user, [0, user]));
    commit(&mut node, (0..TASKS).map(|id| row(0, id, [0, 0])).chain(members).chain([row(1, 0, [0, 100])]));
    let teams = "SELECT team FROM members WHERE member = ?";
    let filter = format!("{term} (SELECT id FROM projects WHERE team IN ({teams}) AND {condition})");
    (0..USERS).for_each(|user| _ = follow(&mut node, &filter.replace('?', &user.to_string())));
    node
}

#[test]
fn a_touch_of_a_project_reads_none_of_its_tasks() {
    for term in ["project IN", "assignee = 0 AND project NOT IN", "assignee = 0 AND project + 0 IN"] {
        for condition in ["at > now()", "activity > 0", "activity > ?"] {
            let node = &mut team(term, condition);
            let work = commit(node, [row(1, 0, [0, 101])]);
            let has_read = node.effects.iter().any(|it| matches!(it, Effect::Read { .. }));
            assert!(!has_read && work < TASKS as u64, "{term} {condition}: it took {work} units of work");
            commit(node, [row(1, 0, [0, -1])]);
            assert_eq!(read_and_given(node).1 as i64, USERS * TASKS, "{term} {condition}");
        }
    }
}

#[test]
fn a_write_that_is_a_touch_for_all_but_one_reader_moves_the_rows_for_that_one() {
    let node = &mut team("project IN", "activity > ?");
    for activity in (USERS - 5..USERS).rev() {
        commit(node, [row(1, 0, [0, activity])]);
        assert_eq!(read_and_given(node).1 as i64, TASKS);
    }
}
