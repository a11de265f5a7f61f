//! The tables, writes and clients of the named shapes. People borrow folders for a while, and files have replies.

use std::time::Duration;

use rand::{Rng, rngs::StdRng};
use sv_checker::{Carrier, Channel, Clients, Habit, Named, Nodes, Query, Related, Tokens, now};

use super::{short_tokens, token};
use crate::workload::Workload;

const FOLDERS: u32 = 12;
const FILES: u32 = 60;
const REPLIES: u32 = 150;
/// Those who have tokens, keep files and write replies.
const USERS: u32 = 6;
const MY_FOLDERS: &str = "folder_id IN (SELECT folder FROM loans WHERE borrower = $1)";

pub fn schema() -> String {
    format!(
        "CREATE TABLE people (id int PRIMARY KEY, nickname text);
         CREATE TABLE loans (borrower int, folder int, ends_at timestamptz, PRIMARY KEY (borrower, folder));
         CREATE TABLE files (id int PRIMARY KEY, folder_id int, keeper_id int, pages int, due_at timestamptz);
         CREATE TABLE replies (id int PRIMARY KEY, file_id int, author_id int, votes int, is_hidden bool);
         INSERT INTO people SELECT n, 'person ' || n FROM generate_series(0, 999) n;
         INSERT INTO loans SELECT n % {USERS}, n / 2, 'infinity' FROM generate_series(0, {FOLDERS} * 2 - 1) n;
         INSERT INTO files SELECT n, n % {FOLDERS}, n / 3 % {USERS}, nullif(n % 7, 0), now()
             FROM generate_series(0, {FILES} - 1) n;
         INSERT INTO replies SELECT n, n % {FILES}, n / 7 % {USERS}, n % 11, n % 4 = 0
             FROM generate_series(0, {REPLIES} - 1) n;
         CREATE INDEX ON files (folder_id); CREATE INDEX ON files (keeper_id); CREATE INDEX ON files (due_at);
         CREATE INDEX ON replies (file_id); CREATE INDEX ON loans (ends_at)"
    )
}

/// Every time that it writes has passed within 4 s.
pub fn write(random: &mut StdRng) -> String {
    // The engine's tick could overtake a commit at the very end of a second.
    if now() % 1_000_000 > 700_000 {
        return String::new();
    }
    let mut below = |limit: u32| random.random_range(0..limit);
    let mut statement = || {
        let (file, reply, folder, user) = (below(FILES), below(REPLIES), below(FOLDERS), below(USERS));
        let (number, soon) = (below(7), format!("now() + {} * interval '1 ms'", below(4000)));
        match below(16) {
            0..=3 => format!(
                "INSERT INTO loans VALUES ({user}, {folder}, {soon})
                 ON CONFLICT (borrower, folder) DO UPDATE SET ends_at = excluded.ends_at"
            ),
            4..=5 => format!("DELETE FROM loans WHERE borrower = {user} AND folder % 6 = {folder} % 6"),
            6..=7 => format!(
                "UPDATE files SET due_at = {soon}, pages = nullif({number}, 0) WHERE id % 10 = {file} % 10"
            ),
            8..=9 => format!(
                "INSERT INTO files VALUES ({file}, {folder}, {user}, {number}, {soon})
                 ON CONFLICT (id) DO UPDATE SET folder_id = {folder}, keeper_id = {user}"
            ),
            10 => format!("DELETE FROM files WHERE id = {file}; DELETE FROM replies WHERE id = {reply}"),
            11..=12 => format!(
                "INSERT INTO replies VALUES ({reply}, {file}, {user}, {number}, false)
                 ON CONFLICT (id) DO UPDATE SET file_id = {file}, author_id = {user}"
            ),
            13..=14 => format!(
                "UPDATE replies SET is_hidden = id % 3 = {number} % 3, votes = (votes + id) % 11
                 WHERE id % 15 = {reply} % 15"
            ),
            _ if number == 0 => format!("DELETE FROM people WHERE id = {user}"),
            _ => format!(
                "INSERT INTO people VALUES ({user}, 'person {reply}')
                 ON CONFLICT (id) DO UPDATE SET nickname = excluded.nickname"
            ),
        }
    };
    format!("{}; {}", statement(), statement())
}

/// A shape of shapes.toml, as that user narrows it.
pub(super) fn named(name: &str, user: u32, predicate: &str) -> Query {
    let files = |predicate: &str| Query::new("files", predicate).param(user);
    let shape = match name {
        "tasks" => Query { params: vec![user.to_string()], ..Workload::query(0) },
        "files" => files(MY_FOLDERS),
        "kept" => files("keeper_id = $1::int + 1"),
        "lent" => files("folder_id IN (SELECT folder FROM loans WHERE borrower = $1 AND ends_at > now())"),
        "revised" => files(&format!("{MY_FOLDERS} AND (id + {}) % 5 <> 0", Query::REVISION)),
        _ => unreachable!("there is no shape {name}"),
    };
    shape.narrowed_as(Named { name: name.to_owned(), token: token(user), predicate: predicate.to_owned() })
}

/// Files with their keepers, their two best replies, and the authors of those. There is a query for each relation.
fn with_relations(files: &Query, user: u32) -> Vec<Query> {
    let include = r#"{"keeper":{},"replies":{"order_by":"votes DESC","limit":2,"include":{"author":{}}}}"#;
    let rows = format!("FROM files WHERE {} {}", files.condition(), files.window_clause(&["id".into()]));
    let replies = format!(
        "id IN (SELECT best.id FROM (SELECT id AS wanted {rows}) parent, LATERAL (SELECT id FROM replies
            WHERE file_id = wanted AND (NOT is_hidden OR author_id = {user}) ORDER BY votes DESC, id LIMIT 2) best)"
    );
    let relations = [
        files.clone(),
        Query::new("people", &format!("id IN (SELECT keeper_id {rows})")),
        Query::new("replies", &replies),
        Query::new("people", &format!("id IN (SELECT author_id FROM replies WHERE {replies})")),
    ];
    let related = |(number, query): (u32, Query)| {
        query.related_as(Related { to: files.clone(), include: include.to_owned(), number })
    };
    (0..).zip(relations).map(related).collect()
}

pub(super) fn queries(user: u32) -> Vec<Query> {
    let files = |predicate| named("files", user, predicate);
    let mut queries = vec![
        files(""),
        named("kept", user, ""),
        named("lent", user, ""),
        named("revised", user, ""),
        files("due_at > now()"),
    ];
    if user.is_multiple_of(2) {
        queries.extend([
            files("pages > 3 OR pages IS NULL"),
            files("folder_id IN (1, 2, 3, 7)").grouped("keeper_id", "pages"),
            named("revised", user, "pages < 5").first(4, "pages DESC"),
        ]);
        queries.extend(with_relations(&files("").first(5, "pages"), user));
    } else {
        queries.extend([
            files("id IN (1, 2, 3, 5, 8, 13, 21, 34, 55)"),
            named("lent", user, "due_at < now() + interval '1 second'").first(3, "due_at DESC"),
        ]);
        queries.extend(with_relations(&files("pages <> 2"), user));
    }
    queries
}

/// The shapes of the busy tables, for those rounds that write to them.
fn busy_queries(user: u32) -> [Query; 2] {
    [named("tasks", user, ""), named("tasks", user, "priority > 4").first(10, "title DESC")]
}

/// Each query is followed over HTTP, and on its user's channel.
pub(super) fn follow(clients: &mut Clients, nodes: &Nodes, user: u32, queries: &[Query]) {
    let carrier = if user % 3 == 1 { Carrier::Post { gzip: true } } else { Carrier::WebSocket };
    let channel = Channel::new(nodes, carrier);
    let mut channel = if user.is_multiple_of(2) { channel.restless() } else { channel };
    for (number, query) in (user..).zip(queries) {
        let habit = [Habit::Steady, Habit::Resuming][number as usize % 2];
        clients.add_later(Workload::client(nodes, query, number).with_habit(habit), Duration::from_millis(1));
        channel.add(Workload::client(nodes, query, number), Duration::from_millis(1));
    }
    clients.add_channel(channel);
}

/// More of one user's queries on the busiest shape, as a whole screen has them.
fn screen_queries(user: u32) -> [Query; 5] {
    let tasks = |predicate| named("tasks", user, predicate);
    [
        tasks("priority IS NULL OR title LIKE 'bulk%'"),
        tasks("id % 7 = 1 AND priority NOT IN (2, 3)"),
        tasks("").first(20, "priority NULLS FIRST, id DESC"),
        tasks("").grouped("project_id", "priority"),
        tasks("priority > 2").grouped("priority", "assignee_id"),
    ]
}

/// The user's tokens expire every few seconds. The queries are opened on a channel, again and again, and every third is
/// followed over HTTP too.
pub(super) fn follow_briefly(
    clients: &mut Clients,
    nodes: &Nodes,
    (user, tokens): (u32, Tokens),
    queries: &[Query],
) {
    let carrier = if user % 3 == 2 { Carrier::Post { gzip: false } } else { Carrier::WebSocket };
    let mut channel = Channel::new(nodes, carrier).restless().opening_shapes();
    for (number, query) in (0..).zip(queries) {
        let client = || Workload::client(nodes, query, user + number / 3).with_tokens(&tokens);
        channel.add(client(), Duration::ZERO);
        if number % 3 == 0 {
            clients.add_later(client(), Duration::from_millis(1));
        }
    }
    clients.add_channel(channel);
}

pub fn subscribe(clients: &mut Clients, nodes: &Nodes, workload: Workload) {
    for user in 0..(workload.subscriptions / 100).clamp(2, USERS) {
        let queries = [&queries(user)[..], &busy_queries(user)].concat();
        follow(clients, nodes, user, &queries);
        follow_briefly(
            clients,
            nodes,
            (user, short_tokens(user)),
            &[&queries[..], &screen_queries(user)].concat(),
        );
    }
}

/// For clients that sync, and then stay away across faults.
pub fn sleepers_queries() -> Vec<Query> {
    let mut queries = queries(rand::random_range(0..2));
    queries.retain(|_| rand::random_ratio(1, 2));
    queries
}
