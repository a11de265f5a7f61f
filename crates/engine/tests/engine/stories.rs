//! Runs the scripts in `tests/stories`, whose README describes the commands. With `REWRITE=1` it writes down what
//! the engine did instead of checking it, so that a change in behaviour can be reviewed as a diff.

use std::collections::HashMap;
use std::fmt::Write as _;
use std::fs;
use std::path::Path;

use sv_engine::{
    Effect, Event, Input, Operation, Progress, ReadFailure, ReadRequest, RequestId, SubscriptionId, TICK,
};
use sv_model::{Key, Position, TableId, Want};

use crate::database::{Database, Write, values};
use crate::node::{LIMITS, Node};

pub const TABLES: [(&str, &[&str]); 3] = [
    ("tasks", &["id", "project", "assignee"]),
    ("team_projects", &["id", "team", "project"]),
    ("members", &["id", "team", "member"]),
];
/// `visible(7)` in a script stands for this, with 7 in place of the question mark.
pub const VISIBLE: &str = "project IN (SELECT project FROM team_projects WHERE team IN (SELECT team FROM members WHERE member = ?))";

struct Story {
    node: Node,
    subscriptions: HashMap<String, SubscriptionId>,
    /// Who asked, and how to ask for the page after this one.
    requests: HashMap<RequestId, (String, Position)>,
    output: Vec<(Vec<String>, String)>,
}

/// `7` is one number, and `1..1000` a thousand.
fn numbers(text: &str) -> std::ops::RangeInclusive<i64> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    first.parse().unwrap()..=last.parse().unwrap()
}

/// `user1..3` is `user1`, `user2` and `user3`, each with its number. Any other name is itself.
fn names(text: &str) -> Vec<(String, i64)> {
    match text.find(|it: char| it.is_ascii_digit()) {
        Some(digit) => {
            numbers(&text[digit..]).map(|number| (format!("{}{number}", &text[..digit]), number)).collect()
        }
        None => vec![(text.to_owned(), 0)],
    }
}

fn list(items: impl IntoIterator<Item = String>) -> String {
    match &Vec::from_iter(items)[..] {
        [] => "nothing".to_owned(),
        [first, _, _, _, _, _, .., last] => format!("{first}, …, {last}"),
        few => few.join(", "),
    }
}

fn counted(items: impl IntoIterator<Item = String>) -> String {
    let items = Vec::from_iter(items);
    if items.len() > 6 { format!("{} ({} in all)", list(items.clone()), items.len()) } else { list(items) }
}

fn writes(line: &str) -> Vec<Write> {
    let [verb, table, ids, columns @ ..] = &Vec::from_iter(line.split_whitespace())[..] else {
        panic!("not a write: {line}")
    };
    let table = TABLES.iter().position(|(name, _)| name == table).expect("no such table");
    let value =
        |name: &str, id: i64| match columns.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix('=')) {
            Some("#") => Some(id),
            Some("NULL") | None => None,
            Some(number) => Some(number.parse().unwrap()),
        };
    let row = |id| TABLES[table].1[1..].iter().map(|name| value(name, id)).collect();
    numbers(ids).map(|id| (table as u32, id, (*verb == "put").then(|| row(id)))).collect()
}

fn describe(events: &[Event]) -> String {
    counted(events.iter().map(|Event { operation, candidate, .. }| {
        let row = if *operation == Operation::Delete { &candidate.before } else { &candidate.after };
        let id = values(row.as_ref().unwrap())[0].unwrap();
        format!("{} {id} at {}", format!("{operation:?}").to_lowercase(), candidate.position)
    }))
}

impl Story {
    fn new() -> Story {
        let (subscriptions, requests, output) = Default::default();
        Story { node: Node::new(Database::new(&TABLES), LIMITS), subscriptions, requests, output }
    }

    fn run(&mut self, command: &str) -> String {
        let (first, rest) = command.split_once('\n').unwrap_or((command, ""));
        match &Vec::from_iter(first.split_whitespace())[..] {
            ["limits", "page", page, "buffer", buffer] => {
                let (page_bytes, buffer_bytes) = (page.parse().unwrap(), buffer.parse().unwrap());
                self.node = Node::new(
                    Database::new(&TABLES),
                    sv_engine::Limits { page_bytes, buffer_bytes, ..LIMITS },
                );
            }
            ["commit"] => {
                for transaction in rest.split("  then\n") {
                    self.commit(transaction, usize::MAX);
                }
                self.node.follow_all();
            }
            ["commit", "in", "parts", "of", size] => self.commit(rest, size.parse().unwrap()),
            ["next", "part"] => self.node.follow(1),
            [verb @ ("subscribe" | "follow"), who, "where", filter @ ..] => {
                self.subscribe(who, &filter.join(" "), *verb == "follow")
            }
            ["sync", who] => self.ask(who, self.node.engine.mark().frontier(), false),
            ["resume", who, "from", position, others @ ..] => {
                self.ask(who, Position(position.parse().unwrap()), true);
                others.chunks(4).for_each(|it| self.ask(it[1], Position(it[3].parse().unwrap()), true));
            }
            ["answer"] => (0..self.node.reads.len()).for_each(|_| self.node.answer(0)),
            ["answer", "the", "first"] => self.node.answer(0),
            ["answer", "the", "last"] => self.node.answer(self.node.reads.len() - 1),
            ["answer", "all"] => {
                while !self.node.reads.is_empty() {
                    self.node.answer(0);
                    self.work();
                }
            }
            ["fail", failure] => {
                let all = [("unavailable", ReadFailure::Unavailable), ("too-old", ReadFailure::TooOld)];
                let (read, failure) =
                    (self.node.reads.remove(0).0, all.iter().find(|it| it.0 == *failure).unwrap().1);
                self.node.step(Input::ReadFailed { read, failure });
            }
            ["wait", seconds, "seconds"] => {
                for _ in 0..seconds.parse::<u32>().unwrap() * 10 {
                    self.node.now += TICK;
                    self.node.step(Input::Tick);
                }
            }
            ["position", who @ ..] => {
                for (name, _) in who.iter().flat_map(|who| names(who)) {
                    let position = self.node.engine.position_of(self.subscriptions[&name]);
                    self.say(
                        &name,
                        position.map_or("not live".into(), |at| format!("complete through {at}")),
                    );
                }
            }
            ["truncate", table] => {
                let table = TABLES.iter().position(|(name, _)| name == table).expect("no such table");
                self.node.log.extend(self.node.database.delete_shape(TableId(table as u32), None));
                self.node.follow_all();
            }
            ["views"] => {
                let statistics = self.node.engine.statistics();
                self.say(
                    "engine",
                    format!(
                        "has {} views, with {} bytes of history",
                        statistics.views, statistics.view_history_bytes
                    ),
                );
            }
            ["spared"] => {
                let spared = self.node.engine.statistics().counters.windows_spared;
                self.say("engine", format!("has spared windows {spared} visits so far"));
            }
            _ => panic!("unknown command: {first}"),
        }
        self.work();
        let lines = self.output.drain(..).map(|(who, what)| format!("{}: {what}\n", counted(who)));
        Some(String::from_iter(lines)).filter(|it| !it.is_empty()).unwrap_or("nothing happens\n".into())
    }

    fn commit(&mut self, lines: &str, part: usize) {
        let batches = self.node.database.commit(lines.lines().flat_map(writes), part);
        let parts = if batches.len() > 1 { format!(", in {} parts", batches.len()) } else { String::new() };
        self.say("Postgres", format!("commits at {}{parts}", self.node.database.position));
        self.node.log.extend(batches);
    }

    /// A subscription that follows is taken through its first sync in silence, which leaves it live.
    fn subscribe(&mut self, who: &str, filter: &str, follows: bool) {
        for (name, number) in names(who) {
            let mut filter = filter.replace('#', &number.to_string());
            if let Some((before, (user, after))) =
                filter.split_once("visible(").map(|it| (it.0, it.1.split_once(')').unwrap()))
            {
                filter = format!("{before}{}{after}", VISIBLE.replace('?', user));
            }
            let subscription = self.node.subscribe("tasks", &filter);
            self.subscriptions.insert(name.clone(), subscription);
            if follows {
                let (request, at) = (self.node.new_request(), self.node.engine.mark().frontier());
                self.node.step(Input::FirstSync { request, subscription, at, after: None });
                self.node.settle();
                self.node.effects.clear();
                self.say(&name, format!("live from {at}"));
            }
        }
    }

    fn ask(&mut self, who: &str, at: Position, resumes: bool) {
        for (name, _) in names(who) {
            let (request, subscription) = (self.node.new_request(), self.subscriptions[&name]);
            self.requests.insert(request, (name, at));
            self.node.step(match resumes {
                true => Input::CatchUp { request, subscription, from: Progress::Through(at) },
                false => Input::FirstSync { request, subscription, at, after: None },
            });
        }
    }

    /// Those of whom the same is said share a line.
    fn say(&mut self, who: &str, what: String) {
        let mut since_engine = self.output.iter_mut().rev().take_while(|(who, _)| who[0] != "engine");
        match since_engine.find(|(_, said)| *said == what && who != "engine") {
            Some((others, _)) => {
                others.push(who.to_owned());
                others.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
            }
            None => self.output.push((vec![who.to_owned()], what)),
        }
    }

    fn name_of(&self, id: SubscriptionId) -> String {
        self.subscriptions.iter().find(|(_, other)| **other == id).unwrap().0.clone()
    }

    /// Lets the engine work until it needs an input, and writes down the effects. Clients ask for their next pages.
    fn work(&mut self) {
        loop {
            self.node.work_until_idle();
            if self.node.effects.is_empty() {
                return;
            }
            for effect in std::mem::take(&mut self.node.effects) {
                if let Some((who, what)) = self.tell(effect) {
                    self.say(&who, what);
                }
            }
        }
    }

    fn tell(&mut self, effect: Effect) -> Option<(String, String)> {
        Some(match effect {
            Effect::Live { subscription, since } => {
                (self.name_of(subscription), format!("live from {since}"))
            }
            Effect::Deliver { subscription, events, .. } => (self.name_of(subscription), describe(&events)),
            Effect::FellBehind { subscription, cause } => {
                (self.name_of(subscription), format!("must catch up ({cause})"))
            }
            Effect::Ended { subscription, ending } => {
                (self.name_of(subscription), format!("ended, {ending:?}"))
            }
            Effect::Read { request, delay, .. } if delay.is_zero() => {
                ("engine".into(), self.describe_read(&request))
            }
            Effect::Read { delay, .. } => ("engine".into(), format!("tries the read again after {delay:?}")),
            Effect::Subscribed { .. } | Effect::CancelRead(_) => return None,
            Effect::Synced { request, rows, more, .. } => {
                let (name, at) = self.requests[&request].clone();
                let rows = counted(rows.iter().map(|row| values(row)[0].unwrap().to_string()));
                if more.is_some() {
                    self.node.step(Input::FirstSync {
                        request,
                        subscription: self.subscriptions[&name],
                        at,
                        after: more,
                    });
                }
                (name, format!("synced {rows} at {at}"))
            }
            Effect::CaughtUp { request, events, reached } => {
                let name = self.requests[&request].0.clone();
                let place = if let Progress::Through(at) = reached {
                    format!("to {at}")
                } else {
                    format!("into {}", reached.begun())
                };
                if reached.complete() < self.node.engine.mark().frontier() {
                    self.node.step(Input::CatchUp {
                        request,
                        subscription: self.subscriptions[&name],
                        from: reached,
                    });
                }
                (name, format!("caught up {place} with {}", describe(&events)))
            }
            Effect::Refused { request, reason } => {
                (self.requests[&request].0.clone(), format!("refused, {reason:?}"))
            }
        })
    }

    fn describe_read(&self, ReadRequest { groups, want, after, .. }: &ReadRequest) -> String {
        let catalog = &self.node.database.catalog;
        let mut text =
            String::from(if let Want::Changes { .. } = want { "reads the changes to" } else { "reads" });
        for groups in groups.chunk_by(|a, b| a.arrangement == b.arrangement) {
            let arrangement = &catalog.arrangements[&groups[0].arrangement].0;
            let (table, columns) = TABLES[arrangement.table.0 as usize];
            let number = |key: &Key| str::from_utf8(key.cells().next()??).ok()?.parse::<i64>().ok();
            let mut keys = Vec::from_iter(groups.iter().filter_map(|group| number(&group.key)));
            keys.sort_unstable();
            match arrangement.by.0[..] {
                [] => write!(text, " all {table}"),
                [(slot, _), ..] => write!(
                    text,
                    " {table} of {} {}",
                    columns[usize::from(slot)],
                    counted(keys.iter().map(i64::to_string))
                ),
            }
            .unwrap();
        }
        let (from, to) = want.span();
        text += &if from == to { format!(" at {to}") } else { format!(" from {from} to {to}") };
        text + if after.is_some() { ", continuing" } else { "" }
    }
}

/// A script is paragraphs. One that has a line of four dashes is a command and its effects, and any other is prose.
fn rewritten(script: &str) -> String {
    let mut story = Story::new();
    let paragraph = |text: &str| match text.split_once("\n----") {
        Some((command, _)) => format!("{command}\n----\n{}", story.run(&format!("{command}\n"))),
        None => format!("{text}\n"),
    };
    Vec::from_iter(script.trim_end().split("\n\n").map(paragraph)).join("\n")
}

#[test]
fn the_engine_does_what_the_stories_say() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stories");
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let scripts = Vec::from_iter(files.filter(|path| path.extension().is_some_and(|it| it == "txt")));
    assert!(!scripts.is_empty());
    for path in scripts {
        let script = fs::read_to_string(&path).unwrap();
        let actual = rewritten(&script);
        if std::env::var_os("REWRITE").is_some() {
            fs::write(&path, actual).unwrap();
        } else if let Some(lines) = script.split("\n\n").zip(actual.split("\n\n")).find(|(a, b)| a != b) {
            panic!("{} says:\n\n{}\n\nbut now:\n\n{}\n", path.display(), lines.0, lines.1);
        }
    }
}
