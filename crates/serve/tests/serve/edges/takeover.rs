//! What a standby costs, and in which order a node takes over another's channels.

use super::*;
use crate::overload::{followers, readers_of_project_1, run_slowly};

pub const QUERIES: u32 = 12;

/// A door for the holders of tokens, who may narrow the tasks that they can see.
pub fn door_for_users(edge: &Arc<Edge>, world: &Arc<World>) -> Arc<Door> {
    let filter = visible_to(-7).replace("-7", "$1");
    let file = format!("[shapes.mine]\ntable = 'tasks'\nwhere = '{filter}'\nparams = [{{ claim = 'sub' }}]");
    Door::with_shapes(Upstream::Edge(edge.clone()), world.clone(), &file)
}

/// A channel that is polled all the time, and whose frames are kept.
pub struct Screen {
    to_node: futures::channel::mpsc::UnboundedSender<String>,
    pub frames: Arc<Mutex<Vec<Value>>>,
}

impl Screen {
    pub fn open(door: &Door, user: i64) -> Screen {
        Screen::on(door.channels.open().unwrap(), user)
    }

    fn on(LocalChannel { to_node, from_node }: LocalChannel, user: i64) -> Screen {
        let screen = Screen { to_node, frames: Arc::default() };
        screen.send(json!({ "type": "open", "token": token(user) }));
        (0..QUERIES).for_each(|id| screen.narrow(id));
        let frames = screen.frames.clone();
        let keep = move |text: String| frames.lock().push(serde_json::from_str(&text).unwrap());
        tokio::spawn(from_node.map(keep).collect::<()>());
        screen
    }

    pub fn narrow(&self, id: u32) {
        let url = format!("/v1/shapes/mine?where=assignee%2B0={id}");
        self.send(json!({ "type": "add", "id": id, "url": url, "offset": "-1" }));
    }

    fn send(&self, frame: Value) {
        self.to_node.unbounded_send(frame.to_string()).unwrap();
    }

    pub fn count(&self, kind: &str) -> usize {
        self.frames.lock().iter().filter(|it| it["type"] == kind).count()
    }

    /// A worker's first checkpoint names all the members.
    fn has_moved(&self) -> bool {
        self.frames.lock().iter().any(|it| it["joined"].as_array().is_some_and(|all| all.len() == 12))
    }
}

/// Each user has a project of their own.
pub async fn screens(rig: &Rig, users: i64) -> Vec<Screen> {
    let own =
        |user| [put(MEMBERS, user, 100 + user, user), put(TEAM_PROJECTS, 100 + user, 100 + user, 100 + user)];
    rig.world.commit((0..users).flat_map(own));
    let door = door_for_users(&rig.edge, &rig.world);
    let screens = Vec::from_iter((0..users).map(|user| Screen::open(&door, user)));
    pass_time(&rig.world, 2).await;
    assert!(screens.iter().all(|it| it.count("page") == QUERIES as usize));
    screens
}

async fn screens_on_one_node(rig: &Rig, users: i64) -> Vec<Screen> {
    rig.set([Wire::Open, Wire::Cut]);
    pass_time(&rig.world, 1).await;
    let screens = screens(rig, users).await;
    // This is long enough for their standbys to be made, and too short for any to move.
    rig.set([Wire::Open; 2]);
    pass_time(&rig.world, 2).await;
    assert_eq!(rig.counts(), [users as usize; 2]);
    screens.iter().for_each(|it| it.frames.lock().clear());
    screens
}

#[tokio::test(start_paused = true)]
async fn a_standby_is_sent_a_users_scope_once_and_nothing_of_their_queries_until_it_takes_over() {
    let rig = Rig::new().await;
    let screen = screens_on_one_node(&rig, 1).await.remove(0);
    *rig.nodes.sent_bytes.lock() = [0; 2];
    for id in 0..5 {
        screen.send(json!({ "type": "remove", "id": id }));
        screen.narrow(QUERIES + id);
        sleep(MOMENT).await;
    }
    assert_eq!((screen.count("page"), rig.nodes.sent_bytes.lock()[1], rig.counts()), (5, 0, [1, 1]));

    rig.set([Wire::Cut, Wire::Open]);
    pass_time(&rig.world, 2).await;
    let bytes = rig.nodes.sent_bytes.lock()[1];
    assert!(screen.has_moved() && bytes < 1024 * QUERIES as usize, "a takeover sent {bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn queries_whose_pages_the_link_has_written_by_itself_have_standbys_and_are_taken_over() {
    let rig = Rig::new().await;
    rig.set([Wire::Open, Wire::Cut]);
    rig.world.commit([put(MEMBERS, 0, 100, 0), put(TEAM_PROJECTS, 100, 100, 100)]);
    pass_time(&rig.world, 1).await;
    let door = door_for_users(&rig.edge, &rig.world);
    let screen = Screen::on(door.channels.open_with_outlet().unwrap(), 0);
    pass_time(&rig.world, 2).await;
    rig.set([Wire::Open; 2]);
    pass_time(&rig.world, 2).await;
    assert_eq!(rig.counts(), [1, 1]);

    // The standby hears of another scope although the client sends nothing more.
    let url = "/v1/shapes/mine?replica=full&where=assignee%2B0=50";
    screen.send(json!({ "type": "add", "id": 50, "url": url, "offset": "-1" }));
    sleep(2 * MOMENT).await;
    assert_eq!(rig.counts(), [2, 2]);
    screen.narrow(QUERIES);
    sleep(MOMENT).await;
    assert_eq!(screen.count("page"), QUERIES as usize + 2);

    screen.frames.lock().clear();
    rig.set([Wire::Cut, Wire::Open]);
    rig.world.commit([put(TASKS, 1000, 100, QUERIES.into())]);
    pass_time(&rig.world, 2).await;
    assert_eq!(["changes", "page", "ended", "closed"].map(|kind| screen.count(kind)), [1, 0, 0, 0]);
    let members = |frame: &Value| frame["joined"].as_array().map(Vec::len);
    assert_eq!(screen.frames.lock().iter().find_map(members), Some(QUERIES as usize + 2));
}

#[tokio::test(start_paused = true)]
async fn a_lost_nodes_channels_are_taken_over_first_if_they_lack_a_change_or_ask_for_a_query() {
    let rig = Rig::new().await;
    let screens = screens(&rig, 600).await;
    pass_time(&rig.world, 6).await;
    screens.iter().for_each(|it| it.frames.lock().clear());
    rig.set([Wire::Cut, Wire::Slow]);
    sleep(2 * MOMENT).await;
    rig.world.commit((560..580).map(|user| put(TASKS, user, 100 + user, 3)));
    screens[580..].iter().for_each(|it| it.narrow(QUERIES));
    sleep(6 * MOMENT).await;
    assert!(screens[560..580].iter().all(|it| it.count("changes") == 1));
    assert!(screens[580..].iter().all(|it| it.count("page") == 1));
    let moved = || screens.iter().filter(|it| it.has_moved()).count();
    assert!(moved() < 180, "{}", moved());

    pass_time(&rig.world, 5).await;
    assert!(moved() > 240 && screens.iter().all(|it| it.count("ended") + it.count("closed") == 0));
    assert_eq!(screens.iter().map(|it| it.count("changes")).sum::<usize>(), 20);
}

#[tokio::test(start_paused = true)]
async fn a_lost_nodes_channels_that_have_lost_access_pass_those_that_lack_other_changes() {
    let rig = Rig::with(true, || Config { arriving_queries: 96, ..Config::default() }).await;
    let screens = screens(&rig, 200).await;
    rig.world.commit((0..200).map(|user| put(TASKS, user, 100 + user, 3)));
    pass_time(&rig.world, 10).await;
    screens.iter().for_each(|it| it.frames.lock().clear());
    rig.set([Wire::Cut, Wire::Slow]);
    rig.world.commit((0..200).map(|user| put(TASKS, 1000 + user, 100 + user, 3)));
    sleep(MOMENT).await;
    rig.world.commit((0..200).step_by(13).map(|user| (MEMBERS, user, None)));
    let has_delete = |it: &Screen| it.frames.lock().iter().any(|frame| frame.to_string().contains("delete"));
    let revocations = async {
        while !screens.iter().step_by(13).all(has_delete) {
            sleep(MOMENT / 5).await;
        }
    };
    timeout(Duration::from_secs(10), revocations).await.unwrap();
    let waiting = screens.iter().filter(|it| it.count("changes") == 0).count();
    assert!(waiting > 25, "{waiting}");
}

#[tokio::test(start_paused = true)]
async fn a_channel_stays_with_a_node_that_is_stopping_until_the_next_has_room() {
    let rig = Rig::new().await;
    let screens = screens_on_one_node(&rig, 200).await;
    rig.set([Wire::Open, Wire::Slow]);
    rig.nodes.relays.lock()[0].give_notice();
    for round in 1..=30 {
        rig.world.commit((0..200).map(|user| put(TASKS, 1000 * round + user, 100 + user, 3)));
        sleep(2 * MOMENT).await;
        let late = screens.iter().filter(|it| it.count("changes") + 2 < round as usize).count();
        assert_eq!(late, 0, "in round {round}");
    }
    assert!(screens.iter().all(Screen::has_moved));
}

/// It fails with `BUG=handover-with-changes-aside`, and with `BUG=member-taken-for-a-newcomer`.
#[tokio::test(start_paused = true)]
async fn a_channel_is_not_handed_over_while_its_client_has_changes_kept_aside() {
    #[cfg(debug_assertions)]
    sv_model::planted::switch_on(std::env::var("BUG").ok().as_deref());
    let mut closed = 0;
    for wires in [[Wire::Cut, Wire::Open], [Wire::Open, Wire::Cut]] {
        let rig = Rig::new().await;
        let mut channel = open_channel(&rig, 0).await;
        frames_during(&mut channel, &rig.world, 3).await;
        // The worker stops for want of credit, between two writes of the transaction.
        rig.world.commit((0..5000).map(|id| put(TASKS, id, 1, 0)));
        sleep(MOMENT).await;
        rig.set(wires);
        sleep(MOMENT).await;
        let all = frames_during(&mut channel, &rig.world, 2).await;
        let messages: usize = all.iter().filter_map(|it| it["messages"].as_array()).map(Vec::len).sum();
        match all.iter().any(|it| it["type"] == "checkpoint") {
            true => assert_eq!(messages, 5000),
            false => closed += usize::from(all.last().unwrap()["code"] == 1013 && messages > 0),
        }
    }
    assert_eq!(closed, 1);
}

#[tokio::test(start_paused = true)]
async fn a_channels_new_queries_wait_for_a_node_that_is_late_and_are_not_refused() {
    let (world, serve, _feeds) = followers(readers_of_project_1(1000)).await;
    let file = "[shapes.mine]\ntable = 'tasks'\nwhere = 'project = $1'\nparams = [{ claim = 'sub' }]";
    let door = Door::with_shapes(
        Upstream::Workers(Workers::start(serve.clone(), &http_config())),
        world.clone(),
        file,
    );
    let screen = Screen::open(&door, 2);
    pass_time(&world, 1).await;
    world.commit((1..6000).map(|task| put(TASKS, task, 1, 0)));
    run_slowly(&world, &serve, 200, Duration::from_millis(40)).await;
    // These are not narrowed, so the engine reads their rows.
    (100..120).for_each(|id| {
        screen.send(json!({ "type": "add", "id": id, "url": "/v1/shapes/mine", "offset": "-1" }))
    });
    run_slowly(&world, &serve, 100, Duration::from_millis(40)).await;
    assert!(serve.overload().is_some());
    pass_time(&world, 5).await;
    assert_eq!((screen.count("page"), screen.count("ended")), (32, 0));
}

#[tokio::test(start_paused = true)]
async fn a_shape_that_is_catching_up_when_its_node_is_lost_ends_and_the_channel_goes_on() {
    let mut ended = 0;
    for wires in [[Wire::Cut, Wire::Open], [Wire::Open, Wire::Cut]] {
        let rig = Rig::new().await;
        let (mut channel, url) = (open_channel(&rig, 0).await, url("project = 7"));
        let start = rig.door.get(&format!("{url}&offset=now"), "identity").await;
        let [handle, offset] =
            ["electric-handle", "electric-offset"].map(|it| start.headers()[it].to_str().unwrap());
        rig.world.commit_each((0..3000).map(|id| put(TASKS, id, 7, 0)));
        frames_during(&mut channel, &rig.world, 3).await;
        let frame = json!({ "type": "add", "id": 1, "url": url, "handle": handle, "offset": offset });
        channel.to_node.unbounded_send(frame.to_string()).unwrap();
        while !channel.from_node.next().await.unwrap().contains("changes") {}
        sleep(MOMENT).await;
        rig.set(wires);
        rig.world.commit([put(TASKS, 9000, 1, 0)]);
        let all = frames_during(&mut channel, &rig.world, 2).await;
        let count =
            |kind: &str, id: u32| all.iter().filter(|it| it["type"] == kind && it["id"] == id).count();
        assert!(count("changes", 0) == 1 && all.iter().all(|it| it["type"] != "closed"),);
        assert_eq!(count("ended", 1) + all.iter().filter(|it| it["joined"][0]["id"] == 1).count(), 1);
        ended += count("ended", 1);
    }
    assert_eq!(ended, 1);
}

#[tokio::test(start_paused = true)]
async fn a_channel_that_waits_to_be_taken_over_is_not_silent_for_longer_than_promised() {
    for wires in [[Wire::Cut, Wire::Held], [Wire::Held, Wire::Cut]] {
        let rig = Rig::new().await;
        let (mut channel, heartbeat) = (open_channel(&rig, 0).await, http_config().channel_heartbeat);
        frames_during(&mut channel, &rig.world, 3).await;
        channel.from_node.next().await;
        let fail = async {
            sleep(heartbeat / 2).await;
            rig.set(wires);
        };
        let (frame, ()) = tokio::join!(timeout(heartbeat * 3 / 2, channel.from_node.next()), fail);
        assert!(frame.unwrap().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_starts_workers_for_the_narrowed_queries_that_it_has_or_stands_by_for() {
    let rig = Rig::with(true, || Config { workers: 2, worker_queries: 20, ..Config::default() }).await;
    let _screens = screens_on_one_node(&rig, 10).await;
    assert_eq!(rig.serves.each_ref().map(|serve| serve.place(1234).worker()), [1, 1]);
}
