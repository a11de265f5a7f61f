//! The CPU time that a node takes to open a query on a channel, and to resume one that another node has served:
//! `cargo bench -p sv-http -- USERS [lenses]`. The log and the store are the tests' stand-ins, and hold almost no rows.

#[path = "../../serve/tests/serve/world.rs"]
#[expect(dead_code, unused_imports, reason = "the tests use the rest")]
mod world;

use std::sync::Arc;
use std::time::Duration;

use cap::Cap;
use futures::StreamExt;
use mimalloc::MiMalloc;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use sv_http::{
    Access, Config, Keys, LoadedShapes, LocalChannel, LocalChannels, ShapesInForce, Tokens, Upstream, Workers,
};
use world::World;

#[global_allocator]
static HEAP: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

const SECRET: &str = "the-secret-of-the-benchmark-and-of-its-tokens";
const SHAPES: &str = r#"
    [shapes.tasks]
    table = "tasks"
    columns = "id, project_id, assignee_id, status, priority, due"
    where = """priority >= 0 AND project_id IN (SELECT tp.project_id FROM team_projects tp
        WHERE tp.team_id IN (SELECT m.team_id FROM members m WHERE m.user_id = $1))"""
    params = [{ claim = "sub" }]
    relations.project = { shape = "projects", on = { project_id = "id" }, one = true }

    [shapes.projects]
    table = "projects"
    where = "org_id = $1"
    params = [{ claim = "org" }]
"#;

fn urls(user: u32) -> Vec<String> {
    let (a, b) = ((user % 97).to_string(), format!("{{1,{user}}}"));
    let queries: [&[(&str, &str)]; 6] = [
        &[("where", "project_id = $1"), ("params[1]", &a)],
        &[("where", "id = $1"), ("params[1]", &a), ("include", r#"{"project":{}}"#)],
        &[("where", "assignee_id = $1 AND status = ANY($2)"), ("params[1]", &a), ("params[2]", &b)],
        &[("order_by", "due DESC"), ("limit", "50")],
        &[("where", "(due, id) < ($1, $1)"), ("params[1]", &a), ("order_by", "due DESC"), ("limit", "50")],
        &[
            ("where", "priority >= $1"),
            ("params[1]", &a),
            ("group_by", "status"),
            ("select", "count(*) AS n"),
        ],
    ];
    let encoded = |pairs| form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish();
    queries.map(|pairs| format!("/v1/shapes/tasks?{}", encoded(pairs))).into()
}

fn token(user: u32) -> String {
    let claims = json!({ "sub": user.to_string(), "org": user % 10, "iat": 1, "exp": u32::MAX });
    let key = jsonwebtoken::EncodingKey::from_secret(SECRET.as_bytes()).unwrap();
    jsonwebtoken::encode(&Default::default(), &claims, &key).unwrap()
}

async fn node(world: &Arc<World>) -> LocalChannels {
    let serve = Upstream::Workers(Workers::start(world.serve(Default::default()).await, &config()));
    let shapes =
        Arc::new(ShapesInForce::new(LoadedShapes::first(SHAPES.into()).unwrap().into(), None, 1 << 30));
    shapes.follow(&serve);
    shapes.confirm();
    let tokens = Tokens { keys: Keys::secret(SECRET).unwrap(), issuer: None, audience: None };
    LocalChannels::new(serve, config(), Access::new(Some(SECRET)).with_named_shapes(shapes, tokens))
}

fn config() -> Config {
    let long = Duration::from_secs(3600);
    Config {
        heartbeat: long,
        channel_heartbeat: long,
        channel_origins: Vec::new(),
        ticket_lifetime: None,
        lease: long,
        request_timeout: long,
        page_timeout: long,
        max_connections: 1 << 20,
        anonymous_bytes: 1 << 20,
        first_sync_bytes: 64 << 20,
        page_bytes: 1 << 20,
        cache_max_age: Duration::ZERO,
        compress: false,
        allow_delete: false,
        named_shapes_only: true,
        local_sites_only: false,
        offset_ages_file: Default::default(),
    }
}

/// A user's channel, and what the client would send to resume each of its queries.
struct Screen(#[expect(dead_code, reason = "it keeps the queries open")] LocalChannel, Vec<Value>);

/// Sends the frames, and reads until every query has joined a checkpoint.
async fn open(node: &LocalChannels, frames: &[String], mut entries: Vec<Value>) -> Screen {
    let (mut channel, mut left) = (node.open().unwrap(), entries.len());
    frames.iter().for_each(|frame| channel.to_node.unbounded_send(frame.clone()).unwrap());
    while left > 0 {
        let frame = channel.from_node.next().await.unwrap();
        assert!(!frame.contains(r#""ended""#) && !frame.contains(r#""closed""#), "{frame}");
        left -= if frame.contains(r#""joined""#) { frame.matches(r#""handle""#).count() } else { 0 };
        if let Some((start, _)) = frame.split_once(r#","schema""#) {
            let mut page: Value = serde_json::from_str(&format!("{start}}}")).unwrap();
            let entry = &mut entries[page["id"].as_u64().unwrap() as usize];
            (entry["handle"], entry["offset"]) = (page["handle"].take(), page["offset"].take());
        }
    }
    Screen(channel, entries)
}

/// Opens a screen for each user in turn, and prints what a query has cost.
async fn measure(what: &str, node: &LocalChannels, clients: Vec<(Vec<String>, Vec<Value>)>) -> Vec<Screen> {
    let seconds = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap().as_secs_f64();
    let (queries, mut screens) = (clients.iter().map(|it| it.1.len()).sum::<usize>() as f64, Vec::new());
    let (began, heap) = (seconds(), HEAP.allocated() as f64);
    for (frames, entries) in &clients {
        screens.push(open(node, frames, entries.clone()).await);
    }
    let (micros, bytes) = ((seconds() - began) * 1e6 / queries, (HEAP.allocated() as f64 - heap) / queries);
    println!(
        "{what}: {micros:.1} µs and {bytes:.0} bytes for each of {queries} queries, with the client's share"
    );
    screens
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let users = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(2000);
    let world = World::new(&[
        ("tasks", &["id", "project_id", "assignee_id", "status", "priority", "due"]),
        ("projects", &["id", "org_id"]),
        ("team_projects", &["id", "team_id", "project_id"]),
        ("members", &["id", "team_id", "user_id"]),
    ]);
    let (first, second) = (node(&world).await, node(&world).await);
    let adding = (0..users).map(|user| {
        let entry = |(id, url)| json!({ "type": "add", "id": id, "url": url, "offset": "-1" });
        let entries = Vec::from_iter(urls(user).into_iter().enumerate().map(entry));
        let open = json!({ "type": "open", "token": token(user) });
        ([&open].into_iter().chain(&entries).map(Value::to_string).collect(), entries)
    });
    let screens = measure("add", &first, adding.collect()).await;
    let resuming = (0..).zip(&screens).map(|(user, Screen(_, entries))| {
        (
            vec![json!({ "type": "open", "token": token(user), "shapes": entries }).to_string()],
            entries.clone(),
        )
    });
    measure("resume", &second, resuming.collect()).await;
}
