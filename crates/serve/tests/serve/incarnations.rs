//! A new incarnation sends every client back for a new handle, which must cost the store nothing.

use std::pin::pin;
use std::time::Duration;

use futures::poll;
use sv_model::Incarnation;
use sv_serve::{Config, Received, Refusal, Resumption, admit};
use tokio::time::{sleep, timeout};

use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, live, put, visible_to};
use crate::world::shape;

const SECOND: Duration = Duration::from_secs(1);
const NEXT: Incarnation = Incarnation(1);

#[tokio::test(start_paused = true)]
async fn clients_that_come_back_after_a_promotion_need_no_reads() {
    let world = kestrel();
    world.commit((0..20).map(|user| put(MEMBERS, user, 1, user)).chain([put(TEAM_PROJECTS, 1, 1, 7)]));
    let serve = world.serve(Config::default()).await;
    let window = |user| format!("{} ORDER BY id LIMIT 5", visible_to(user));
    let mut clients = Vec::new();
    for filter in (0..20).flat_map(|user| [visible_to(user), window(user), format!("id <> {user}")]) {
        clients.push((live(&serve, &filter).await, filter));
    }
    let left_at = world.commit([]);
    world.commit([put(TASKS, 70, 7, 0)]);
    sleep(SECOND).await;

    world.0.lock().reads = 0;
    world.0.lock().begin_incarnation(NEXT);
    world.commit([put(TASKS, 71, 7, 0)]);
    sleep(SECOND).await;
    for (mut former, filter) in clients {
        assert!(matches!(former.next().await, Err(Refusal::Unavailable(_))));
        let subscription = serve.subscribe(&shape("tasks", &filter)).await.unwrap();
        assert_eq!(subscription.incarnation(), NEXT);
        let chunk = subscription.follow(left_at).next().await.unwrap();
        assert_eq!((chunk.events.len(), chunk.current), (2, true));
    }
    assert_eq!(world.0.lock().reads, 0);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_is_growing_is_admitted_again_and_keeps_its_rows() {
    let world = kestrel();
    let at = world.commit([put(TASKS, 70, 7, 1)]);
    let serve = world.serve(Config::default()).await;
    let [smaller, larger] = [1, 5].map(|n| shape("tasks", &format!("assignee = 1 ORDER BY id LIMIT {n}")));
    let admitted = async |received, handle| {
        let client = Resumption { received, handle, expired_handle: None };
        admit(&serve, &smaller, &client, |_, handle| async move { Ok(handle) }).await.unwrap()
    };
    let former = admitted(Received::Nothing, None).await;

    world.0.lock().begin_incarnation(NEXT);
    world.commit([put(TASKS, 71, 7, 1)]);
    sleep(SECOND).await;
    let best = serve.subscribe(&larger).await.unwrap();
    assert_eq!(former.grow_into(&serve, (&larger, best.clone()), at).await.err(), Some(Refusal::overtaken()));
    let renewed = admitted(Received::Through(at), Some(former)).await;
    assert_eq!(renewed.grow_into(&serve, (&larger, best), at).await.err(), None);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_answered_under_the_former_handle() {
    let world = kestrel();
    let left_at = world.commit([]);
    world.commit([put(TASKS, 70, 7, 1)]);
    let serve = world.serve(Config::default()).await;
    let former = serve.subscribe(&shape("tasks", "assignee = 1")).await.unwrap();
    former.hydrate().await.unwrap();
    world.0.lock().delay = Some(Box::new(|| SECOND));
    let mut feed = former.follow(left_at);
    let (mut changes, mut rows) = (pin!(feed.next()), pin!(former.first_sync(former.head(), None)));
    assert!(poll!(&mut changes).is_pending() && poll!(&mut rows).is_pending());
    sleep(SECOND / 2).await;

    world.0.lock().begin_incarnation(NEXT);
    world.commit([put(TASKS, 71, 7, 1)]);
    assert!(matches!(changes.await, Err(Refusal::Unavailable(_))));
    assert!(matches!(rows.await, Err(Refusal::Unavailable(_))));
    assert!(former.hydrate().await.is_err() && former.follow(former.head()).now().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_past_the_end_of_the_incarnation_keeps_nothing() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let _feed = live(&serve, &visible_to(1)).await;
    let last = world.commit([]);
    world.commit([]);
    sleep(SECOND).await;
    world.0.lock().begin_incarnation_after(last, NEXT);
    sleep(SECOND).await;
    assert_eq!(serve.status().subscriptions, 0);
}

fn ordering_text() -> String {
    format!("{} AND 'a' COLLATE \"ucs_basic\" < 'b'", visible_to(1))
}

#[tokio::test(start_paused = true)]
async fn a_shape_that_orders_text_is_kept_if_the_new_primary_sorts_alike() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let _feed = live(&serve, &ordering_text()).await;
    world.0.lock().reads = 0;
    world.0.lock().begin_incarnation(NEXT);
    sleep(SECOND).await;
    live(&serve, &ordering_text()).await;
    assert_eq!(world.0.lock().reads, 0, "its views were loaded again");
    assert_eq!(serve.status().subscriptions, 1);
}

#[tokio::test(start_paused = true)]
async fn no_client_is_given_the_order_of_the_former_primary() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let _feed = live(&serve, &ordering_text()).await;
    world.0.lock().locale = Some("xx_XX.UTF-8");
    world.0.lock().begin_incarnation(NEXT);
    sleep(SECOND).await;
    assert!(serve.subscribe(&shape("tasks", &ordering_text())).await.is_err());
}

/// A client that is sent back for a new handle goes through the load balancer, which may choose another node.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it had to resume from the store")]
async fn known_issue_a_promotion_makes_a_client_resume_though_its_node_is_up() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
    let (own, other) = (world.serve(Config::default()).await, world.serve(Config::default()).await);
    let mut feed = live(&own, &visible_to(1)).await;
    let left_at = world.commit([]);
    sleep(SECOND).await;

    world.0.lock().reads = 0;
    world.0.lock().begin_incarnation(NEXT);
    world.commit([put(TASKS, 70, 7, 0)]);
    sleep(SECOND).await;
    let chunk = match feed.next().await {
        Err(Refusal::Unavailable(_)) => {
            other.subscribe(&shape("tasks", &visible_to(1))).await.unwrap().follow(left_at).next().await
        }
        answer => answer,
    };
    assert_eq!(chunk.unwrap().events.len(), 1);
    assert_eq!(world.0.lock().reads, 0, "it had to resume from the store");
}

/// A change of the shapes waits in `pass_source`, and is tried again as soon as that fails.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it still waits for the old primary's position")]
async fn known_issue_a_promotion_ends_a_wait_for_commits_that_it_has_lost() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let last = world.commit([]);
    sleep(SECOND).await;
    world.0.lock().held_back = Some(Vec::new());
    world.0.lock().commit_after(1000);
    let mut passed = pin!(serve.pass_source(serve.epoch().unwrap()));
    assert!(timeout(SECOND / 2, &mut passed).await.is_err());
    {
        let mut source = world.0.lock();
        (source.held_back, source.database.position) = (None, last);
        source.begin_incarnation(NEXT);
    }
    sleep(SECOND / 2).await;
    timeout(SECOND, serve.pass_source(serve.epoch().unwrap())).await.unwrap().unwrap();
    assert!(timeout(SECOND, passed).await.is_ok(), "it still waits for the old primary's position");
}

#[tokio::test(start_paused = true)]
async fn a_node_has_not_passed_the_primary_while_it_is_in_another_history() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1)]);
    let serve = world.serve(Config::default()).await;
    live(&serve, &visible_to(1)).await;
    let (epoch, incarnation) = (serve.epoch().unwrap(), serve.catalog().lineage.current());
    let next_epoch = sv_model::Epoch { number: epoch.number + 1, ..epoch };
    for (of_leader, is_passed) in
        [((epoch, incarnation), true), ((epoch, NEXT), false), ((next_epoch, incarnation), false)]
    {
        world.0.lock().leaders_history =
            Some(sv_model::SourceHistory { epoch: of_leader.0, incarnation: of_leader.1 });
        assert_eq!(serve.pass_primary(epoch).await.is_ok(), is_passed);
    }
}
