//! A real engine is given rules that differ a little from the oracle's. The judge must notice each, and nothing else.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use rand::{SeedableRng, rngs::StdRng};
use sv_checker::{
    Capture, Clients, Disturbance, Entry, Event, Kind, Limits, Query, Record, Recorder, Refetches, Tokens,
    judge, now,
};
use sv_testbed::{Engine, EngineOptions, Postgres, Scratch, eventually};

use super::guards::{Guards, present_offset};
use super::{Shapes, TOKEN_KEY, library, nodes, signed_token};
use crate::violations::Violations;

const PATIENCE: Duration = Duration::from_secs(120);

/// Each makes the file of shapes wrong. The last word is in every query that it concerns, and in no other.
const DAMAGES: [(&str, &str, &str); 4] = [
    ("/office/deputy", "sub", "kept"),
    ("NOT is_hidden OR author_id = $1", "NOT is_hidden OR author_id <> $1", "is_hidden"),
    ("ends_at > now()", "ends_at > now() - interval '1 second'", "lent"),
    ("(id + {revision}) % 5", "(id + 0 * {revision}) % 5", "revised"),
];

fn schema() -> String {
    let unused = "CREATE TABLE tasks (id int PRIMARY KEY, project_id int);
        CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
        CREATE TABLE team_members (team_id int, user_id int, PRIMARY KEY (team_id, user_id))";
    format!("{}; {unused}", library::schema())
}

/// A short round with one change of shapes. Returns the queries of the clients that the judge objects to, and what the
/// guards found.
async fn round(
    shapes: &str,
    queries: &[Query],
    secret_name: &'static str,
) -> Result<(BTreeSet<usize>, Vec<Kind>)> {
    let (postgres, folder, mut shapes) =
        (Postgres::start().await?, Scratch::new("record")?, Shapes::of(shapes.to_owned())?);
    postgres.execute(&schema()).await?;
    let (recorder, capture) = (Recorder::create(folder.path())?, Capture::begin(&postgres.url()).await?);
    let engine =
        Engine::start_with(shapes.given_to(EngineOptions::default().flag("--database-url", postgres.url())))
            .await?;
    let (nodes, mut clients) = (nodes(vec![engine.url()], recorder.clone())?, Clients::default());
    for query in queries {
        let mut client = nodes.client(query, sv_checker::Transport::LongPoll);
        client.catch_up(0).await;
        clients.add(client);
    }
    let past = present_offset(&engine.url()).await?;
    let guards = Guards { nodes: vec![engine.url()], past, secret_name, violations: Violations::default() };

    let (source, mut random) = (postgres.connect().await?, StdRng::seed_from_u64(1));
    let loans = "INSERT INTO loans SELECT n % 2, n / 2, date_trunc('second', now()) + interval '1 s'
        FROM generate_series(0, 23) n ON CONFLICT (borrower, folder) DO UPDATE SET ends_at = excluded.ends_at";
    let next_second = || tokio::time::sleep(Duration::from_micros(1_000_000 - now() % 1_000_000));
    // A clock that is a second slow shows only at a write in that very second, which a busy machine can miss.
    let mut in_time = 0;
    while in_time < 2 {
        next_second().await;
        let second = now() / 1_000_000;
        source.batch_execute(loans).await?;
        next_second().await;
        source.batch_execute("UPDATE people SET nickname = nickname || '.' WHERE id = 999").await?;
        in_time += usize::from(now() / 1_000_000 == second + 1);
        for _ in 0..15 {
            source.batch_execute(&library::write(&mut random)).await?;
        }
    }
    let from = now();
    shapes.revise()?;
    engine.hang_up();
    eventually("the new shapes", PATIENCE, async || shapes.ensure_in_force(&engine.url()).await).await?;
    let change = Disturbance { from, until: now(), refetches: Refetches::Revised, ..Disturbance::default() };
    recorder.write(&Entry::Disturbance(change));
    next_second().await;
    source.batch_execute("UPDATE people SET nickname = 'last' WHERE id = 999").await?;
    guards.try_each().await?;
    let history = capture.finish(&postgres.url()).await?;
    clients.finish(history.end(), PATIENCE).await?;
    recorder.write(&Entry::History(history));
    recorder.flush()?;

    let (record, limits) =
        (Record::read(folder.path())?, Limits { latency: PATIENCE, first_sync: None, allows_refusals: true });
    let report = judge(&record, &postgres.url(), limits).await?;
    println!("{report}");
    let objected = record.clients.iter().filter_map(|(name, events)| {
        report.violations.iter().find(|it| it.detail.contains(name))?;
        queries.iter().position(|query| matches!(&events[0].1, Event::Start(own) if own == query))
    });
    Ok((objected.collect(), guards.violations.take().iter().map(|it| it.kind).collect()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_to_tokens_relations_narrowing_time_revisions_and_signatures_is_found() -> Result<()> {
    let right = include_str!("shapes.toml");
    let wrong = DAMAGES.iter().fold(right.to_owned(), |text, (from, to, _)| text.replace(from, to));
    let queries = [library::queries(0), library::queries(1)].concat();
    // This client asks for a little more than it is held to.
    let mut loose = library::named("files", 0, "pages > 3");
    loose.named.as_mut().expect("it is named").predicate = "pages >= 3".to_owned();
    let damaged = [&queries[..], &[loose]].concat();
    let (sound, (objected, leaks)) =
        tokio::try_join!(round(right, &queries, "secret"), round(&wrong, &damaged, "shared_cache_secret"))?;
    assert_eq!(sound, Default::default());
    assert_eq!(leaks, [Kind::Leak]);

    let concerned = |word: &str| {
        let has_word = |query: &Query| {
            query.condition().contains(word) || query.named.as_ref().is_some_and(|it| it.name == word)
        };
        (0..queries.len()).filter(|&index| has_word(&queries[index])).collect::<BTreeSet<_>>()
    };
    let classes = DAMAGES.map(|(.., word)| concerned(word)).into_iter().chain([[queries.len()].into()]);
    let mut unexplained = objected.clone();
    for class in classes {
        assert!(!class.is_disjoint(&objected), "none of {class:?} is among {objected:?}");
        unexplained.retain(|index| !class.contains(index));
    }
    assert_eq!(unexplained, BTreeSet::new());
    Ok(())
}

/// Follows two queries for several lifetimes of their tokens, whose `exp` is later by so many seconds than the judge is told.
/// Returns what it finds, and how many streams ended with a 401.
async fn round_with_tokens(error: i64) -> Result<(BTreeSet<Kind>, usize)> {
    let (postgres, folder, shapes) = (Postgres::start().await?, Scratch::new("record")?, Shapes::new()?);
    postgres.execute(&schema()).await?;
    let (recorder, capture) = (Recorder::create(folder.path())?, Capture::begin(&postgres.url()).await?);
    let options = shapes.given_to(EngineOptions::default().flag("--database-url", postgres.url()));
    let engine = Engine::start_with(options).await?;
    let (nodes, mut clients) = (nodes(vec![engine.url()], recorder.clone())?, Clients::default());
    let queries = [library::named("files", 0, "pages > 0"), library::named("kept", 0, "")];
    // Half of the tokens are used until they are refused. It is all but certain that some device's first one is.
    for device in 0..24 {
        let sign = move |expiry: u64| signed_token(0, TOKEN_KEY, expiry.saturating_add_signed(error));
        let tokens = Tokens::new(Duration::from_secs(4), sign);
        library::follow_briefly(&mut clients, &nodes, (device, tokens), &queries);
    }
    for _ in 0..100 {
        postgres.execute("UPDATE files SET pages = pages % 6 + 1 WHERE id < 9").await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let history = capture.finish(&postgres.url()).await?;
    clients.finish(history.end(), PATIENCE).await?;
    recorder.write(&Entry::History(history));
    recorder.flush()?;
    let limits = Limits { latency: PATIENCE, first_sync: None, allows_refusals: true };
    let report = judge(&Record::read(folder.path())?, &postgres.url(), limits).await?;
    println!("{report}");
    Ok((report.violations.iter().map(|it| it.kind).collect(), report.expiries))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_lasts_too_long_or_not_long_enough_is_found() -> Result<()> {
    let (right, long, short) =
        tokio::try_join!(round_with_tokens(0), round_with_tokens(3600), round_with_tokens(-2))?;
    assert!(right.0.is_empty() && right.1 > 0, "{right:?}");
    assert_eq!((long.0, short.0), ([Kind::Leak].into(), [Kind::Refused].into()));
    Ok(())
}
