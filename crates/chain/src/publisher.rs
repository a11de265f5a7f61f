//! The leader's end of the log.

use std::sync::Arc;

use async_trait::async_trait;
use metrics::counter;
use parking_lot::Mutex;
use sv_log::{Batch, Catalog, Epoch, Mark, Position};
use sv_ports::{Anchor, LogError, Publisher, Saved};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use crate::appender::Appender;
use crate::backlog::Backlog;
use crate::chain::Shared;
use crate::format::{Broadcast, Link, Part, Question, piece_bytes, seal, split, unseal};
use crate::heard::Arrival;

pub struct ChainPublisher {
    shared: Arc<Shared>,
    backlog: Arc<Mutex<Backlog>>,
    published: Arc<Notify>,
    released: watch::Receiver<Result<Position, LogError>>,
    anchor: Anchor,
    /// As of the last whole transaction.
    catalog: Arc<Catalog>,
    /// From a transaction that has been published in part.
    coming_catalog: Option<Arc<Catalog>>,
    _tasks: JoinSet<()>,
}

impl ChainPublisher {
    pub fn start(shared: Arc<Shared>, saved: &Saved) -> ChainPublisher {
        let (backlog, published) = (Arc::<Mutex<Backlog>>::default(), Arc::new(Notify::new()));
        let (release, released) = watch::channel(Ok(Position::default()));
        let epoch = saved.checkpoint.epoch;
        let mut tasks = JoinSet::new();
        tasks.spawn({
            let appender = Appender::new(shared.clone(), epoch, Mark::whole(saved.checkpoint.position));
            let (backlog, published) = (backlog.clone(), published.clone());
            async move { appender.run(&backlog, &published, release).await }
        });
        if let Some(network) = &shared.network {
            let (backlog, size) = (backlog.clone(), network.max_message_bytes());
            tasks.spawn(network.answer(Box::new(move |asked| seal(&answer(&backlog, epoch, asked, size)))));
        }
        ChainPublisher {
            shared,
            backlog,
            published,
            released,
            anchor: saved.anchor,
            catalog: saved.checkpoint.catalog.clone(),
            coming_catalog: None,
            _tasks: tasks,
        }
    }

    fn track(&mut self, batch: &Batch) {
        for transaction in &batch.transactions {
            let (position, xid, committed_at) =
                (transaction.position, transaction.xid, transaction.committed_at);
            if position > self.anchor.position {
                self.anchor = Anchor { position, xid, committed_at };
            }
            if transaction.catalog.is_some() {
                self.coming_catalog = transaction.catalog.clone();
            }
            if let Some(catalog) = self.coming_catalog.take_if(|_| position <= batch.to.frontier()) {
                self.catalog = catalog;
            }
        }
    }
}

fn answer(backlog: &Mutex<Backlog>, epoch: Epoch, question: &[u8], message_bytes: usize) -> Option<Part> {
    let question = unseal::<Question>(question).ok().filter(|question| question.epoch == epoch)?;
    let (links, _) = backlog.lock().after(question.after, piece_bytes(message_bytes))?;
    links[0]
        .continues(question.after)
        .then(|| split(&links, message_bytes))?
        .get(question.index as usize)
        .cloned()
}

#[async_trait]
impl Publisher for ChainPublisher {
    fn publish(&mut self, batch: Arc<Batch>) {
        self.track(&batch);
        let link = Link::new(&batch, self.anchor);
        counter!("sharedview_log_published_bytes_total").increment(link.encoded.len() as u64);
        if batch.from < batch.to {
            self.backlog.lock().push(link.clone(), self.catalog.clone());
        }
        if let Some(network) = &self.shared.network {
            for part in split(&std::slice::from_ref(&link), network.max_message_bytes()) {
                network.broadcast(seal(&Broadcast::Links { sender: self.shared.id(), tip: link.tip, part }));
            }
        }
        if batch.from < batch.to {
            self.published.notify_one();
        }
        self.shared.heard.send_modify(|heard| heard.push(Arrival::new(link, Some(batch))));
    }

    fn backlog_bytes(&self) -> usize {
        self.backlog.lock().unsaved_bytes()
    }

    async fn released(&mut self) -> Result<Position, LogError> {
        let stopped = self.released.changed().await.is_err();
        match self.released.borrow_and_update().clone() {
            Ok(_) if stopped => Err(LogError::Superseded("the appender has stopped".into())),
            released => released,
        }
    }
}
