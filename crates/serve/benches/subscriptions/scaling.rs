//! Kestrel's four kinds of subscription, up to the whole fleet's on one node, under writes that concern none of
//! them. Each line is a point for `make plots`: its plot, its series, x and y.

use std::sync::Arc;
use std::time::Duration;

use sv_serve::{Feed, Serve};

use crate::world::World;
use crate::{MEMBERS, TASKS, TEAM_PROJECTS, heap, identical, live, per_user, put, start, visible};

const COUNTS: [i64; 6] = [1_000, 4_000, 10_000, 40_000, 100_000, 400_000];
const LARGE_TEAM: i64 = 0;
const GIANT_TEAM: i64 = 1;
/// The large team and organisation 1 have the projects below this.
const LARGE: i64 = 50_000;
/// No subscription reaches a project, user or label from here on.
const COLD: i64 = 10_000_000;
/// The kinds repeat after so many users, in Kestrel's proportions.
const CYCLE: i64 = 80;

fn filter(user: i64) -> String {
    let members = format!("SELECT user_id FROM team_members WHERE team_id = {GIANT_TEAM}");
    match user % CYCLE {
        0..39 => visible(user),
        39 => format!("label_id = {user} AND assignee_id IN ({members})"),
        40..60 => identical(user),
        _ => per_user(user),
    }
}

/// Twenty users share a team of five projects. A tenth are also in the giant team, and a quarter in the large one.
fn world(users: i64) -> Arc<World> {
    let world = crate::kestrel(0, LARGE);
    let team = |user: i64| 2 + user / 20;
    world.commit((0..team(users) * 5).skip(5).map(|n| put(TEAM_PROJECTS, LARGE + n, n / 5, LARGE + n)));
    world.commit((0..users).map(|user| put(MEMBERS, user, team(user), user)));
    world.commit((0..users).filter_map(|user| match user % CYCLE {
        0..8 => Some(put(MEMBERS, users + user, GIANT_TEAM, user)),
        60.. => Some(put(MEMBERS, users + user, LARGE_TEAM, user)),
        _ => None,
    }));
    world
}

fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

/// The median of fifteen rounds, in nanoseconds a write. `commit` returns how many it made, and is not timed.
async fn cost(world: &World, serve: &Serve, commit: impl Fn(i64) -> i64) -> u128 {
    let mut rounds = Vec::new();
    for round in 0..15 {
        let writes = commit(round);
        let (started, last) = (thread_time(), world.0.lock().database.position);
        serve.reach(Default::default(), last).await.unwrap();
        // Time is paused, so this ends once moves have nothing left to do either.
        tokio::time::sleep(Duration::from_millis(1)).await;
        rounds.push((thread_time() - started).as_nanos() / writes as u128);
    }
    rounds.sort();
    rounds[7]
}

/// Inserts and deletes tasks, each with an assignee and a label of its own.
fn write_tasks(world: &World, round: i64, first_project: i64) -> i64 {
    const WRITES: i64 = 20_000;
    for first in (round * WRITES / 2..).step_by(100).take(WRITES as usize / 200) {
        let task = |id| [first_project + id * 7_919 % LARGE, COLD + id, COLD + id].map(Some).into();
        world.commit((first..first + 100).map(|id| (TASKS, id, Some(task(id)))));
        world.commit((first..first + 100).map(|id| (TASKS, id, None)));
    }
    WRITES
}

/// Gives the large team a project with no tasks, or takes it away again.
fn flip(world: &World, round: i64) -> i64 {
    world.commit([(TEAM_PROJECTS, COLD, (round % 2 == 0).then(|| vec![Some(LARGE_TEAM), Some(COLD)]))]);
    1
}

/// Fails unless this user's next event is one written for them now: so they are live, and were sent nothing else.
async fn prove_live(world: &World, user: i64, feed: &mut Feed) {
    world.commit([(TASKS, COLD + user, Some(vec![Some(0), Some(user), Some(COLD)]))]);
    loop {
        match feed.next().await.unwrap().events.len() {
            0 => {}
            events => return assert_eq!(events, 1),
        }
    }
}

pub async fn measure() {
    let world = world(COUNTS[COUNTS.len() - 1]);
    let serve = start(&world).await;
    let (mut feeds, mut before) = (Vec::new(), 0.0);
    for count in COUNTS {
        for user in feeds.len() as i64..count {
            feeds.push(live(&serve, filter(user)).await);
            // By now the big views are loaded, and the stand-in store has made its arrangements.
            if user == CYCLE {
                before = heap();
                world.0.lock().database.forgetful = true;
            }
        }
        println!("memory\tKestrel's mix\t{count}\t{:.2}", (heap() - before) / f64::from(1 << 20));
        let cold = cost(&world, &serve, |round| write_tasks(&world, round, COLD)).await;
        println!("write\ta task that nobody sees\t{count}\t{cold}");
        let large = cost(&world, &serve, |round| write_tasks(&world, round, 0)).await;
        println!("write\ta task of the large team\t{count}\t{large}");
        let flipped = cost(&world, &serve, |round| flip(&world, round)).await;
        println!("write\ta project joins or leaves that team\t{count}\t{flipped}");
        flip(&world, 1);
        let user = count / CYCLE * CYCLE - 1;
        prove_live(&world, user, &mut feeds[user as usize]).await;
    }
}
