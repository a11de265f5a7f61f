//! Windows on a sharded store, judged by Postgres's own `ORDER BY … LIMIT` after every transaction.

use std::time::Duration;

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sv_checker::{Capture, Named, Query, Related, Transport};
use sv_testbed::{Cluster, ClusterOptions, Postgres};

use super::{MORE_TEAMS, small, total};
use crate::scene::{Scene, TEAMS, visible_to};

const KEY: &str = "the-key-that-signs-tokens-0123456789";

/// Few different values, so that there are many ties, and some NULLs. Team 50 has the 400 newest tasks.
const COLUMNS: &str = "
    ALTER TABLE tasks ADD due timestamptz, ADD tags text[];
    CREATE INDEX ON tasks (due);
    CREATE INDEX ON tasks USING gin (tags);
    UPDATE tasks SET priority = nullif(id % 7, 0), tags = ARRAY['t' || id % 3, 't' || id % 5],
        due = CASE WHEN id % 11 > 0 THEN '2027-01-01'::timestamptz + id % 40 * interval '1 hour' END;
    INSERT INTO team_projects SELECT 50, p FROM generate_series(500, 519) p;
    INSERT INTO tasks SELECT n, 500 + n % 20, 'new', 9, '2028-01-01' FROM generate_series(5000, 5399) n;
    ANALYZE";

fn windows() -> Vec<Query> {
    let page = "(due, id) < ($1, $2)";
    let visible = visible_to(3).predicate.expect("it has a filter");
    vec![
        visible_to(1).first(10, "due DESC NULLS LAST"),
        visible_to(2).first(10, "due DESC NULLS LAST"),
        visible_to(2).first(60, "priority DESC NULLS LAST, title COLLATE \"C\""),
        visible_to(3).first(1, "priority, due DESC"),
        Query { full_replica: true, ..visible_to(4) }.first(25, "due DESC").columns(&["id", "due", "title"]),
        Query::new("tasks", &format!("{visible} AND priority > 2 OR id < 30"))
            .param(3)
            .first(8, "due DESC NULLS LAST"),
        Query::new("tasks", &format!("NOT {visible}")).param(1).first(5, "priority DESC NULLS LAST"),
        Query::new("tasks", "tags && $1").param("{t1,t2}").first(7, "due NULLS FIRST, id DESC"),
        Query::new("tasks", "due BETWEEN $1 AND $2")
            .param("2027-01-01 03:00")
            .param("2027-01-01 09:00")
            .first(6, "due"),
        Query::all("tasks").first(20, "due DESC NULLS LAST, id DESC"),
        Query::new("tasks", page).param("2027-01-02 10:00").param(1500).first(20, "due DESC, id DESC"),
    ]
}

fn transaction(random: &mut StdRng) -> String {
    let (team, user) = (random.random_range(20..40), random.random_range(1..=4));
    let (task, project) = (random.random_range(250..500) * 4, random.random_range(100..200));
    let due =
        format!("'2027-01-01'::timestamptz + nullif({}, 0) * interval '1 hour'", random.random_range(0..45));
    let statements = [
        (20, format!("DELETE FROM team_members WHERE (team_id, user_id) = ({team}, {user})")),
        (20, format!("INSERT INTO team_members VALUES ({team}, {user}) ON CONFLICT DO NOTHING")),
        // These two replace whole windows.
        (8, format!("INSERT INTO team_members VALUES (50, {user}) ON CONFLICT DO NOTHING")),
        (15, format!("DELETE FROM team_members WHERE (team_id, user_id) = (50, {user})")),
        (30, format!("UPDATE tasks SET project_id = {project} WHERE id = {task}")),
        (40, format!("UPDATE tasks SET due = {due}, priority = nullif({user}, 1) WHERE id = {task}")),
        (30, format!("UPDATE tasks SET title = md5(id || title) WHERE project_id = {project}")),
        (20, format!("DELETE FROM tasks WHERE id = {task}")),
        (
            30,
            format!(
                "INSERT INTO tasks VALUES ({task}, {project}, 'again', 6, {due}, '{{t1}}') ON CONFLICT DO NOTHING"
            ),
        ),
        (2, "UPDATE tasks SET due = due - interval '1 hour', priority = 7 - priority".to_owned()),
    ];
    let chosen = statements.into_iter().filter(|(percent, _)| random.random_ratio(*percent, 100));
    Vec::from_iter(chosen.map(|(_, sql)| sql)).join(";")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_state_of_a_window_is_right_live_and_caught_up_and_through_the_loss_of_nodes() -> Result<()> {
    judge_under_writes(windows(), small(), CUT).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_state_of_a_narrowed_shape_is_right_live_and_caught_up_and_through_the_loss_of_nodes()
-> Result<()> {
    let (file, filter) = (tempfile::NamedTempFile::new()?, visible_to(0).predicate.expect("it has a filter"));
    std::fs::write(
        &file,
        format!("shapes.tasks = {{ table = 'tasks', where = '{filter}', params = [{{ claim = 'sub' }}] }}"),
    )?;
    let mut queries = Vec::new();
    for user in 1..=2 {
        let narrowed = |predicate| narrowed(user, predicate);
        queries.extend([
            narrowed("id IN (10, 1000, 1004, 1400, 5001, 5002)"),
            narrowed("project_id IN (1, 110, 120, 130, 505) AND priority IS NOT NULL"),
            narrowed("priority > 2 OR due IS NULL").first(10, "due DESC NULLS LAST"),
            narrowed("project_id IN (101, 150, 500, 501)").first(5, "priority DESC, due"),
            narrowed("(due, id) < ('2027-01-02 10:00', 1500)").first(20, "due DESC, id DESC"),
        ]);
    }
    judge_under_writes(queries.clone(), with_shapes(&file), DERIVED).await?;
    judge_under_writes(queries, ClusterOptions { edge: 1, ..with_shapes(&file) }, DERIVED).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_state_of_a_relation_is_right_through_an_edge_and_the_loss_of_nodes() -> Result<()> {
    judge_relations("true", DERIVED).await
}

/// Every task that a user sees passes this filter. It is by related rows, so the window is not derived.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_state_of_a_relation_is_right_for_a_window_that_has_its_own_subscription() -> Result<()> {
    judge_relations("project_id IN (SELECT project_id FROM team_projects)", CUT).await
}

/// A task has its project's teams, of which a user sees their own, and those have members. It also has a few peers.
async fn judge_relations(windows_filter: &str, way: &str) -> Result<()> {
    let (file, filter) = (tempfile::NamedTempFile::new()?, visible_to(0).predicate.expect("it has a filter"));
    let (own, claim) =
        ("team_id IN (SELECT team_id FROM team_members WHERE user_id = $1)", "[{ claim = 'sub' }]");
    let shapes = format!(
        "shapes.members = {{ table = 'team_members', public = true }}
        [shapes.team_projects]
        table = 'team_projects'
        where = '{own}'
        params = {claim}
        relations.members = {{ shape = 'members', on = {{ team_id = 'team_id' }} }}
        [shapes.tasks]
        table = 'tasks'
        where = '{filter}'
        params = {claim}
        relations.teams = {{ shape = 'team_projects', on = {{ project_id = 'project_id' }} }}
        relations.peers = {{ shape = 'tasks', on = {{ priority = 'priority' }} }}"
    );
    std::fs::write(&file, shapes)?;
    let include =
        r#"{"peers":{"order_by":"due","limit":3},"teams":{"include":{"members":{"where":"user_id < 9"}}}}"#;
    let mut queries = Vec::new();
    for (user, tasks) in
        [(1, narrowed(1, windows_filter).first(10, "due DESC NULLS LAST")), (2, narrowed(2, "id < 1200"))]
    {
        let rows = format!("FROM tasks WHERE {} {}", tasks.condition(), tasks.window_clause(&["id".into()]));
        let peers = format!(
            "id IN (SELECT peer.id FROM (SELECT priority AS wanted {rows}) task, LATERAL
                (SELECT id FROM tasks WHERE priority = wanted AND {filter} ORDER BY due, id LIMIT 3) peer)"
        );
        let teams = format!("{own} AND project_id IN (SELECT project_id {rows})");
        let members = format!("user_id < 9 AND team_id IN (SELECT team_id FROM team_projects WHERE {teams})");
        let related = [("tasks", peers), ("team_projects", teams), ("team_members", members)];
        let related = related.map(|(table, predicate)| Query::new(table, &predicate).param(user));
        queries.extend((0..).zip([tasks.clone()].into_iter().chain(related)).map(|(number, query)| {
            query.related_as(Related { to: tasks.clone(), include: include.into(), number })
        }));
    }
    judge_under_writes(queries, ClusterOptions { edge: 1, ..with_shapes(&file) }, way).await
}

/// The user's tasks, as a client narrows the named shape of them.
fn narrowed(user: u32, predicate: &str) -> Query {
    let claims = serde_json::json!({ "sub": user, "exp": jsonwebtoken::get_current_timestamp() + 3600 });
    let key = jsonwebtoken::EncodingKey::from_secret(KEY.as_bytes()).expect("it is long enough");
    let token = jsonwebtoken::encode(&Default::default(), &claims, &key).expect("the claims are JSON");
    visible_to(user).narrowed_as(Named { name: "tasks".into(), token, predicate: predicate.into() })
}

fn with_shapes(file: &tempfile::NamedTempFile) -> ClusterOptions {
    let engine = (small().engine.flag("--shapes", file.path().display()).flag("--jwt-secret", KEY))
        .flag("--secret", "the-secret-of-the-engine")
        .flag("--peer-secret", "the-secret-of-the-nodes");
    ClusterOptions { engine, ..small() }
}

/// What a run must have counted, besides refills, if its windows have subscriptions of their own, and if they are lenses.
const CUT: &str = "sharedview_window_cuts_total";
const DERIVED: &str = "sharedview_narrowed_queries_total{way=\"derived\"}";

async fn judge_under_writes(queries: Vec<Query>, options: ClusterOptions, way: &str) -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(&format!("{TEAMS};{MORE_TEAMS};{COLUMNS}")).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let options = ClusterOptions { store: 3, ..options };
    let cluster = Cluster::start(&postgres.url(), options).await?;
    cluster.wait_until_placed(3).await?;
    let mut scene = Scene::around(cluster.serve_urls(), cluster, postgres, capture)?;
    for query in queries {
        scene.follow(&query).await?;
        let absent = scene.synced(&query, Transport::LongPoll).await?;
        scene.clients.add_later(absent, Duration::from_secs(3600));
    }
    let (source, mut random) = (scene.postgres.connect().await?, StdRng::seed_from_u64(1));
    for round in 0..240 {
        match round {
            80 => scene.engine.serve[0].wipe()?,
            120 => scene.engine.serve[0].restart().await?,
            160 => scene.engine.store[0].restart().await?,
            _ => {}
        }
        source.batch_execute(&transaction(&mut random)).await?;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let end = scene.finish_history().await?;
    std::mem::take(&mut scene.clients).finish(end, crate::scene::PATIENCE).await?;
    for metric in ["sharedview_window_refills_total", way] {
        assert!(total(&scene.engine.serve, metric).await? > 0.0, "{metric}");
    }
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}
