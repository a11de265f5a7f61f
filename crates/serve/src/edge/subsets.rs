//! A subset is planned and read on its subscription's node. If that fails meanwhile, the client asks again.

use std::sync::Arc;

use async_trait::async_trait;
use sv_model::{Cursor, Position};
use sv_ports::Priority;
use sv_query::{Shape, Subset};

use super::link::Link;
use super::requests::rows_of;
use super::{Edge, NO_NODE};
use crate::client::Client;
use crate::outbox::Key;
use crate::refusal::Refusal;
use crate::registry::name_of;
use crate::requests::SyncPage;
use crate::subset::{RemoteSubset, SubsetReader};
use crate::wire::{Answer, Call, Note, Paths};

struct Planned {
    edge: Arc<Edge>,
    link: Arc<Link>,
    key: Key,
    chooses_groups: bool,
}

fn planning(key: Key, shape: &Shape, subset: &Subset, at: Option<Position>) -> Call {
    Call::PlanSubset { key, shape: Box::new(shape.clone()), subset: subset.clone(), at }
}

impl Edge {
    pub async fn plan_subset(
        self: &Arc<Edge>,
        shape: &Shape,
        client: &Client,
        subset: &Subset,
        at: Option<Position>,
    ) -> Result<SubsetReader, Refusal> {
        let (source, answer) = self
            .ask(&client.shared, Priority::FirstSync, None, |key| planning(key, shape, subset, at))
            .await?;
        self.reader(source.link, answer, shape, client).await?.ok_or(NO_NODE)
    }

    async fn reader(
        self: &Arc<Edge>,
        link: Arc<Link>,
        answer: Answer,
        shape: &Shape,
        client: &Client,
    ) -> Result<Option<SubsetReader>, Refusal> {
        let Answer::Subset { key, paths, since, chooses_groups } = answer else { return Ok(None) };
        link.note(key, Note::Follow);
        let planned = Arc::new(Planned { edge: self.clone(), link, key, chooses_groups });
        let client = if paths == client.shared.paths {
            client.clone()
        } else {
            let other = self.subscribe(name_of(shape), shape, Paths::Exactly(paths)).await?;
            Client::new(self.front.clone(), other.ok_or_else(Refusal::overtaken)?)
        };
        Ok(Some(SubsetReader::remote(client, planned, since)))
    }
}

#[async_trait]
impl RemoteSubset for Planned {
    fn chooses_groups(&self) -> bool {
        self.chooses_groups
    }

    async fn page(
        &self,
        client: &Client,
        at: Position,
        after: Option<Cursor>,
        wanted: u64,
    ) -> Result<SyncPage, Refusal> {
        let (call, about) = (
            Call::FirstSync { key: self.key, user: client.user, at, or_later: false, after, wanted },
            (&*client.shared, client.tab.clone()),
        );
        let answer = self.link.call(Priority::FirstSync, call, Some(about)).await.map_err(|_| NO_NODE)?;
        rows_of(client.shared.is_open().and(answer)?, at)
    }

    async fn divert(
        &self,
        client: &Client,
        shape: &Shape,
        subset: &Subset,
        at: Option<Position>,
    ) -> Result<Option<SubsetReader>, Refusal> {
        let answer = self.link.call(Priority::FirstSync, planning(self.key, shape, subset, at), None).await;
        self.edge.reader(self.link.clone(), answer.map_err(|_| NO_NODE)??, shape, client).await
    }
}

impl Drop for Planned {
    fn drop(&mut self) {
        self.link.note(self.key, Note::Release);
    }
}
