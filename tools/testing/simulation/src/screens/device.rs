//! A client with a channel. At each checkpoint it shows every member to the judge, whether or not that had changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use metrics::counter;
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use super::caller::{Caller, Refusal, is_change};
use super::copy::Copy;
use super::door::{Connection, connect};

const FLOOD: usize = 120;

pub struct Device {
    pub caller: Caller,
    random: StdRng,
    entries: BTreeMap<u64, Entry>,
    last_id: u64,
    /// The fields of `open` that name the last checkpoint which had a member.
    cursor: Value,
    connection: Option<Connection>,
    /// Copies that the application has put away, and may go on from at any later time.
    saved: Vec<Copy>,
}

struct Entry {
    query: usize,
    /// It is `None` until a `page` has come.
    copy: Option<Copy>,
    is_member: bool,
    held: Vec<Value>,
}

impl Device {
    pub fn new(caller: Caller) -> Device {
        let (random, (entries, last_id, connection, saved)) = (caller.world.dice(), Default::default());
        Device { caller, random, entries, last_id, cursor: json!({}), connection, saved }
    }

    /// A copy of the query that is on the channel.
    pub fn copy(&self, query: usize) -> Option<&Copy> {
        self.entries.values().filter(|entry| entry.query == query).find_map(|entry| entry.copy.as_ref())
    }

    /// Returns once all the user's queries are members at the position or later, but for those that get a 400.
    pub async fn settle(&mut self, position: u64) -> Result<(), String> {
        let mut refused = BTreeSet::new();
        loop {
            let is_behind = |it: &Entry| !it.is_member || it.copy.iter().any(|it| it.position < position);
            while self.entries.values().any(is_behind) {
                self.receive().await?;
            }
            let mut absent = self.caller.queries.iter().map(|query| query.number);
            let absent = Vec::from_iter(
                absent.by_ref().filter(|it| self.copy(*it).is_none() && !refused.contains(it)),
            );
            if absent.is_empty() {
                return Ok(());
            }
            for query in absent {
                match self.caller.sync(query).await? {
                    Some(copy) => self.add(query, Some(copy)),
                    None => _ = refused.insert(query),
                }
            }
        }
    }

    /// Opens about half of the user's queries at once, on the channel itself.
    pub fn open_some(&mut self) {
        for query in Vec::from_iter(self.caller.queries.iter().map(|query| query.number)) {
            if self.random.random() {
                self.add(query, None);
            }
        }
    }

    /// Connects again with so many queries that their first answers are more than a socket takes, and drops the extra ones once
    /// the socket has had room for a while. Some are new, and the others resume from the copies that it has put away.
    pub async fn flood(&mut self) -> Result<(), String> {
        let first = self.last_id + 1;
        self.connection = None;
        for _ in 0..FLOOD {
            let query = self.caller.queries.choose(&mut self.random).expect("a user has some").number;
            let copy =
                self.saved.choose(&mut self.random).filter(|_| self.random.random_ratio(3, 4)).cloned();
            self.add(copy.as_ref().map_or(query, |copy| copy.query), copy);
        }
        while self.caller.world.links.lock().are_sockets_full {
            self.listen(Duration::from_millis(100)).await?;
        }
        while self.entries.range(first..).any(|(_, entry)| !entry.is_member) {
            self.receive().await?;
        }
        (first..=self.last_id).for_each(|id| drop(self.remove(id)));
        Ok(())
    }

    pub async fn listen(&mut self, time: Duration) -> Result<(), String> {
        let until = Instant::now() + time;
        while let Ok(received) = timeout_at(until, self.receive()).await {
            received?;
        }
        Ok(())
    }

    /// Listens for a while, and then does one of the things that an application may.
    pub async fn wander(&mut self) -> Result<(), String> {
        let time = Duration::from_millis(8 << self.random.random_range(0..6));
        self.listen(time).await?;
        let query = self.caller.queries.choose(&mut self.random).expect("a user has some").number;
        let id = self.entries.keys().copied().choose(&mut self.random);
        let (held, saved) = (self.copy(query).cloned(), self.saved.choose(&mut self.random).cloned());
        let is_full = self.entries.len() > self.caller.queries.len() + 2;
        let mut opened = None;
        match (self.random.random_range(0..14), saved) {
            (0, _) => self.connection = None,
            (1, _) => self.send(json!({ "type": "token", "token": self.caller.token })),
            (2, _) => self.saved.extend(held),
            (choice, _) if choice == 3 || is_full => {
                let removed = id.and_then(|id| self.remove(id));
                self.saved.extend(removed);
            }
            (4..6, _) => self.add(query, None),
            (6..8, Some(saved)) => opened = Some(saved),
            (8, Some(saved)) => opened = self.caller.poll(&saved, self.random.random()).await?,
            (9..11, saved) => {
                let copies = self.entries.values().filter_map(|entry| entry.copy.as_ref()).chain(&saved);
                let windows = copies.filter(|copy| self.caller.query(copy.query).grows.is_some());
                let Some(window) = windows.choose(&mut self.random).cloned() else { return Ok(()) };
                opened = self.caller.grow(&window).await?;
            }
            (11..13, saved) if let Some(copy) = held.or(saved.clone()) => {
                opened = self.caller.stream(copy, time * 8).await?;
            }
            _ => opened = self.caller.sync(query).await?,
        }
        opened.into_iter().for_each(|copy| self.add(copy.query, Some(copy)));
        Ok(())
    }

    /// Follows one of the user's queries on an event stream alone, for long enough to meet a fault.
    pub async fn stream_one(&mut self) -> Result<(), String> {
        let query = self.caller.queries.choose(&mut self.random).expect("a user has some").number;
        if let Some(copy) = self.caller.sync(query).await? {
            self.caller.stream(copy, Duration::from_secs(4)).await?;
        }
        self.caller.back_off().await;
        Ok(())
    }

    fn add(&mut self, query: usize, copy: Option<Copy>) {
        self.last_id += 1;
        self.entries.insert(self.last_id, Entry { query, copy, is_member: false, held: Vec::new() });
        self.send(self.describe(self.last_id));
    }

    fn remove(&mut self, id: u64) -> Option<Copy> {
        self.send(json!({ "type": "remove", "id": id }));
        self.entries.remove(&id)?.copy
    }

    fn send(&self, frame: Value) {
        self.connection.iter().for_each(|it| _ = it.to_node.send(frame.clone()));
    }

    fn describe(&self, id: u64) -> Value {
        let Entry { query, copy, is_member, .. } = &self.entries[&id];
        let (handle, offset) = copy.as_ref().map_or(("", "-1"), |copy| (&copy.handle, &copy.offset));
        let (url, offset) = (&self.caller.query(*query).url, (!is_member).then_some(offset));
        json!({ "type": "add", "id": id, "url": url, "handle": handle, "offset": offset })
    }

    /// Takes one frame, on a new connection if need be. It can be cancelled.
    async fn receive(&mut self) -> Result<(), String> {
        if self.connection.is_none() {
            self.entries.values_mut().for_each(|entry| entry.held.clear());
            let mut open = self.cursor.clone();
            (open["type"], open["token"]) = ("open".into(), self.caller.token.clone().into());
            open["shapes"] = self.entries.keys().map(|id| self.describe(*id)).collect();
            self.connection = Some(connect(&self.caller.world, self.caller.any_node()));
            self.send(open);
        }
        let Some(text) = self.connection.as_mut().expect("just made").from_node.next().await else {
            self.connection = None;
            self.caller.back_off().await;
            return Ok(());
        };
        let frame: Value = text.parse().map_err(|_| format!("Protocol: {text}"))?;
        let (id, messages) = (frame["id"].as_u64().unwrap_or(0), frame["messages"].as_array());
        let messages = messages.into_iter().flatten().filter(|message| is_change(message)).cloned();
        match (frame["type"].as_str(), self.entries.get_mut(&id)) {
            (Some("checkpoint"), _) => self.take_checkpoint(&frame),
            (Some("changes"), Some(Entry { copy: Some(_), held, .. })) => {
                held.extend(messages);
                Ok(())
            }
            (Some("page"), Some(Entry { copy: None, .. })) => self.take_page(id, &frame, messages.collect()),
            (Some("ended"), Some(_)) => self.take_end(id, &frame),
            (Some("changes" | "page" | "ended"), None) | (Some("opened" | "heartbeat"), _) => Ok(()),
            (Some("closed"), _) if frame["code"] == 1000 || frame["code"] == 1013 => Ok(()),
            _ => Err(format!("Protocol: {text}")),
        }
    }

    fn take_page(&mut self, id: u64, frame: &Value, messages: Vec<Value>) -> Result<(), String> {
        let entry = self.entries.get_mut(&id).expect("the caller has found it");
        let [handle, offset] = ["handle", "offset"].map(|name| frame[name].as_str().unwrap_or_default());
        let copy = Copy::empty(entry.query, frame["schema"].clone()).at(handle, offset.into())?;
        let copy =
            copy.with(&messages)?.ok_or_else(|| format!("Protocol: a result is missing from {frame}"))?;
        counter!("simulation_screens_checked", "by" => "page").increment(1);
        self.caller.judge.synced(entry.copy.insert(copy), &messages, false)
    }

    fn take_end(&mut self, id: u64, frame: &Value) -> Result<(), String> {
        let Entry { query, copy, .. } = self.entries.remove(&id).expect("the caller has found it");
        let (status, reason) = (&frame["status"], frame["headers"]["sharedview-refetch-reason"].as_str());
        self.caller.world.trace(format_args!("query {query} ends with {}", frame["body"]));
        if copy.is_none() && status == 413 {
            return Ok(());
        }
        match Refusal::of(status.as_u64().unwrap_or(0), reason, &frame["body"])? {
            Some(refusal) => {
                self.caller.judge.refused(query, copy.as_ref().map(|it| (&*it.handle, it.position)), &refusal)
            }
            None => {
                self.saved.extend(copy);
                Ok(())
            }
        }
    }

    fn take_checkpoint(&mut self, frame: &Value) -> Result<(), String> {
        let position = frame["position"].as_str().unwrap_or_default();
        let offset = format!("{position}_{}", frame["check"].as_u64().unwrap_or(0));
        let joined =
            |id: u64| frame["joined"].as_array()?.iter().find(|it| it["id"] == id)?["handle"].as_str();
        let mut lost = Vec::new();
        for (id, entry) in self.entries.iter_mut().filter(|(id, it)| it.is_member || joined(**id).is_some()) {
            let before = entry.copy.as_ref().ok_or_else(|| format!("Protocol: {id} joins with no page"))?;
            let (handle, held) = (joined(*id).unwrap_or(&before.handle), std::mem::take(&mut entry.held));
            let how = if entry.is_member { "checkpoint" } else { "join" };
            counter!("simulation_screens_checked", "by" => how).increment(1);
            self.cursor =
                json!({ "cursor": position, "cursor_check": frame["check"], "cursor_handle": handle });
            let after = self.caller.advance(before, &held, (handle, offset.clone()));
            entry.copy = after.map_err(|violation| format!("{violation}; at a {how}"))?;
            entry.is_member = true;
            lost.extend(entry.copy.is_none().then_some(*id));
        }
        lost.into_iter().for_each(|id| drop(self.remove(id)));
        Ok(())
    }
}
