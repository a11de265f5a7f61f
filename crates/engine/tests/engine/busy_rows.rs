//! A resume over many versions of one row takes work in proportion to their number.

use sv_engine::{Effect, Input, Progress};
use sv_query::{Link, Related, Shape};

use crate::bystanders::commit;
use crate::database::shape;
use crate::moves::{node_with, row};

const PERMITTED: &str = "project IN (SELECT id FROM members WHERE team = 1 AND member > 1000000)";

/// The row is in `members`, and only its last version is permitted.
fn check_resumes(shape: &Shape, events_after: impl Fn(usize) -> usize) {
    let [few, many] = [500, 2000].map(|updates| {
        let node = &mut node_with([row(0, 1, [1, 1]), row(2, 1, [1, 0])].into_iter());
        let earlier = node.subscribe_to(shape);
        node.step(Input::Unsubscribe(earlier));
        let (mut from, mut given) = (Progress::Through(node.database.position), 0);
        (1..updates).chain([2_000_000]).for_each(|it| commit(node, [row(2, 1, [1, it])]));
        let (subscription, before) = (node.subscribe_to(shape), node.engine.work_done());
        while from != Progress::Through(node.database.position) {
            let request = node.new_request();
            node.step(Input::CatchUp { request, subscription, from: from.clone() });
            node.settle();
            for effect in node.effects.drain(..) {
                assert!(!matches!(effect, Effect::Refused { .. }));
                if let Effect::CaughtUp { events, reached, .. } = effect {
                    (from, given) = (reached, given + events.len());
                }
            }
        }
        assert_eq!(given, events_after(updates as usize));
        node.engine.work_done() - before
    });
    assert!(many < 6 * few, "four times the updates took {many} units of work, and not {few}");
}

fn with_related(related: Shape) -> Shape {
    let on = vec![("id".into(), "id".into())];
    let link = Link { name: "same".into(), shape: "same".into(), parent: 0, on, is_one: false };
    Shape { relations: vec![Related { link, shape: related }], ..shape("tasks", "id = 1") }
}

#[test]
fn a_permission_is_renewed() {
    check_resumes(&shape("tasks", PERMITTED), |_| 1);
}

#[test]
fn the_permission_of_a_related_row_is_renewed() {
    check_resumes(&with_related(shape("tasks", PERMITTED)), |_| 1);
}

#[test]
fn a_related_row_is_updated() {
    check_resumes(&with_related(shape("members", "member >= 0")), |updates| updates);
}
