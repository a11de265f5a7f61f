//! The CPU time that a node takes to open a query on a channel, to deliver a change to a channel of twelve, and to resume a
//! query that another node has served: `cargo bench -p sv-http -- USERS`. The log and the store are the tests' stand-ins.

#[path = "../../serve/tests/serve/world.rs"]
#[expect(dead_code, unused_imports, reason = "the tests use the rest")]
mod world;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cap::Cap;
use futures::StreamExt;
use mimalloc::MiMalloc;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use sv_http::{
    Access, Config, Keys, LoadedShapes, LocalChannel, LocalChannels, ShapesInForce, Tokens, Upstream, Workers,
};
use tokio::task::JoinSet;
use tokio::time::sleep;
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

const TEAM: u32 = 20;
const PROJECTS_OF_TEAM: u32 = 10;
const TASKS_OF_TEAM: u32 = 400;

fn urls(user: u32) -> Vec<String> {
    let team = user / TEAM;
    let project = |step: u32| (team * PROJECTS_OF_TEAM + (user + step) % PROJECTS_OF_TEAM).to_string();
    let task = |step: u32| (team * TASKS_OF_TEAM + (user * 7 + step) % TASKS_OF_TEAM).to_string();
    let (me, status) = (user.to_string(), (user % 5).to_string());
    let (newest, urgent) =
        ([("order_by", "due DESC"), ("limit", "50")], [("order_by", "priority"), ("limit", "50")]);
    let (counts, related) =
        ([("group_by", "status"), ("select", "count(*) AS n")], [("include", r#"{"project":{}}"#)]);
    let queries: [(&str, &[&str], &[_]); 12] = [
        ("", &[], &newest),
        ("id = $1", &[&task(0)], &[]),
        ("id = $1", &[&task(1)], &related),
        ("project_id = $1", &[&project(0)], &[]),
        ("assignee_id = $1 AND status = ANY($2)", &[&me, "{1,2}"], &[]),
        ("project_id = $1", &[&project(1)], &newest),
        ("project_id = $1 AND status = $2", &[&project(2), &status], &urgent),
        ("assignee_id = $1", &[&me], &urgent),
        ("status = $1", &[&status], &newest),
        ("priority >= $1", &[&status], &urgent),
        ("project_id = $1", &[&project(3)], &counts),
        ("assignee_id = $1 AND priority >= $2", &[&me, "1"], &counts),
    ];
    let url = |(filter, values, form): (&str, &[&str], &[(&str, &str)])| {
        let values = (1..).zip(values).map(|(number, value)| (format!("params[{number}]"), value));
        let mut url = form_urlencoded::Serializer::new(String::new());
        url.extend_pairs((!filter.is_empty()).then_some(("where", filter)));
        format!("/v1/shapes/tasks?{}", url.extend_pairs(values).extend_pairs(form).finish())
    };
    queries.map(url).into()
}

fn task(id: u32, due: u32) -> (u32, i64, Option<world::Values>) {
    let team = id / TASKS_OF_TEAM;
    let (project, assignee) = (team * PROJECTS_OF_TEAM + id % PROJECTS_OF_TEAM, team * TEAM + id / 3 % TEAM);
    row(0, id, [project, assignee, (id / 7 + due / 64) % 5, id / 11 % 5, due])
}

fn row<const N: usize>(table: u32, id: u32, values: [u32; N]) -> (u32, i64, Option<world::Values>) {
    (table, id.into(), Some(values.map(|value| Some(value.into())).into()))
}

fn token(user: u32) -> String {
    let claims = json!({ "sub": user.to_string(), "org": 1, "iat": 1, "exp": u32::MAX });
    let key = jsonwebtoken::EncodingKey::from_secret(SECRET.as_bytes()).unwrap();
    jsonwebtoken::encode(&Default::default(), &claims, &key).unwrap()
}

async fn node(world: &Arc<World>) -> LocalChannels {
    let serve = Upstream::Workers(Workers::start(world.serve(Default::default()).await, &config()));
    let shapes =
        Arc::new(ShapesInForce::new(LoadedShapes::first(SHAPES.into()).unwrap().into(), None, 1 << 30));
    shapes.follow(&serve);
    shapes.confirm();
    let tokens =
        Tokens { keys: Keys::secret(SECRET).unwrap(), issuer: None, audience: None, trusts_iat: false };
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
        account: sv_http::Account::new(8 << 30),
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
struct Screen(LocalChannel, Vec<Value>);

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

fn seconds() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap().as_secs_f64()
}

/// Edits tasks all over the table, thirty in a batch, and prints what it has cost to tell one channel of one edit.
async fn deliver(world: &World, screens: Vec<Screen>) {
    let (tasks, heard) = (screens.len() as u32 / TEAM * TASKS_OF_TEAM, Arc::new(AtomicUsize::new(0)));
    let mut clients = JoinSet::new();
    for Screen(mut channel, _) in screens {
        let heard = heard.clone();
        clients.spawn(async move {
            while let Some(frame) = channel.from_node.next().await {
                heard.fetch_add(frame.starts_with(r#"{"type":"checkpoint""#).into(), Relaxed);
            }
            drop(channel);
        });
    }
    let (began, edits) = (seconds(), Vec::from_iter(0..tasks / 3));
    for batch in edits.chunks(30) {
        world.commit_each(
            batch.iter().map(|edit| task(edit.wrapping_mul(2_654_435_761) % tasks, tasks + edit)),
        );
        sleep(Duration::from_millis(10)).await;
    }
    let deliveries = edits.len() * TEAM as usize;
    let micros = (seconds() - began) * 1e6 / deliveries as f64;
    println!("delivery: {micros:.1} µs for each of {deliveries}, in {} checkpoints", heard.load(Relaxed));
}

/// Opens a screen for each user in turn, and prints what a query has cost.
async fn measure(
    what: &str,
    node: &LocalChannels,
    mut clients: Vec<(Vec<String>, Vec<Value>)>,
) -> Vec<Screen> {
    let (queries, mut screens) = (clients.iter().map(|it| it.1.len()).sum::<usize>() as f64, Vec::new());
    let (began, heap) = (seconds(), HEAP.allocated() as f64);
    for (frames, entries) in &mut clients {
        screens.push(open(node, frames, std::mem::take(entries)).await);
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
    let (teams, projects) = (users / TEAM, 0..users / TEAM * PROJECTS_OF_TEAM);
    world.commit((0..teams * TASKS_OF_TEAM).map(|id| task(id, id)));
    world.commit(projects.flat_map(|id| [row(1, id, [1]), row(2, id, [id / PROJECTS_OF_TEAM, id])]));
    world.commit((0..users).map(|id| row(3, id, [id / TEAM, id])));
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
    let resuming = Vec::from_iter(resuming);
    drop(measure("resume on a node that lacks the scope", &second, resuming.clone()).await);
    sleep(Duration::from_millis(10)).await;
    drop(measure("resume", &second, resuming).await);
    drop(second);
    deliver(&world, screens).await;
}
