//! A node says within 10 s that even one subscription has stopped, and says nothing while all are served.

use std::time::Duration;

use futures::FutureExt;
use sv_serve::Config;

use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, live, pass_time, put, visible_to};
use crate::world::shape;

const HANG: Duration = Duration::from_secs(3600);

#[tokio::test(start_paused = true)]
async fn one_stalled_subscription_among_thousands_is_reported_for_as_long_as_it_has_a_client() {
    let world = kestrel();
    world.commit((0..2000).map(|user| put(MEMBERS, user, user, user)));
    let serve = world.serve(Config::default()).await;
    let mut feeds = Vec::new();
    for user in 0..2000 {
        feeds.push(live(&serve, &visible_to(user)).await);
    }
    pass_time(&world, 10).await;
    assert_eq!(serve.stall(), None);

    world.0.lock().delay = Some(Box::new(|| HANG));
    world.commit([put(TEAM_PROJECTS, 1, 1234, 7)]);
    pass_time(&world, 4).await;
    assert_eq!(serve.stall(), None, "it is too early to tell");
    pass_time(&world, 5).await;
    // This is long enough for live delivery to give up on it.
    for _ in 0..2 * Config::default().lease.as_secs() {
        let stall = serve.stall().expect("it said nothing");
        assert_eq!((stall.subscriptions, &*stall.table.name), (1, "tasks"));
        assert!(serve.health().is_ok() && serve.overload().is_none(), "the others are served");
        pass_time(&world, 1).await;
    }
    feeds.remove(1234);
    pass_time(&world, 7).await;
    assert_eq!(serve.stall(), None);
}

#[tokio::test(start_paused = true)]
async fn a_resume_that_gets_no_page_is_reported_until_it_does() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let subscription = serve.subscribe(&shape("tasks", "project = 7")).await.unwrap();
    let mut feed = subscription.follow(subscription.head());
    world.commit([put(TASKS, 70, 7, 0)]);
    pass_time(&world, 1).await;
    world.0.lock().delay = Some(Box::new(|| Duration::from_secs(10)));
    assert!(feed.next().now_or_never().is_none());
    pass_time(&world, 9).await;
    assert_eq!(serve.stall().map(|stall| stall.subscriptions), Some(1));

    world.0.lock().delay = None;
    pass_time(&world, 9).await;
    assert_eq!(feed.next().await.unwrap().events.len(), 1);
    assert_eq!(serve.stall(), None);
}
