//! How `sharedview top` charges a conversation's time to its user, and asks what the conversation is waiting for.
//!
//! A task keeps no record of its waits. It is woken for nothing, and the parts that it is waiting in write notes as they
//! are polled.

use std::future::poll_fn;

use futures::FutureExt;
use parking_lot::Mutex;
use sv_serve::ledger::{self, Note, Subject};
use tokio::sync::oneshot;

use super::orders::Order;

#[derive(Default)]
pub struct Probe(Mutex<State>);

#[derive(Default)]
struct State {
    who: Who,
    question: Option<oneshot::Sender<Vec<Note>>>,
}

#[derive(Clone, Copy, Default)]
pub struct Who {
    /// The [number](crate::access::holder::Holder::number) of the last user who brought a query, or zero.
    pub user: u32,
    pub worker: u16,
    pub is_channel: bool,
}

impl Probe {
    pub fn note_worker(&self, worker: usize) {
        self.0.lock().who.worker = worker as u16;
    }

    pub fn note_order(&self, order: &Order) {
        let (holder, is_channel) = match order {
            Order::Answer(question) => (question.warrant.holder.as_ref(), false),
            Order::Open(start) => (start.entries.iter().find_map(|it| it.warrant.holder.as_ref()), true),
            Order::Add(entry) => (entry.warrant.holder.as_ref(), true),
            _ => return,
        };
        if let Some(user) = holder.map(|holder| holder.number()).filter(|user| *user != 0) {
            let who = &mut self.0.lock().who;
            (who.user, who.is_channel) = (user, is_channel);
        }
    }

    pub fn who(&self) -> Who {
        self.0.lock().who
    }

    /// The answer comes at the task's next poll, if the ledger is open then.
    pub fn ask(&self) -> oneshot::Receiver<Vec<Note>> {
        let (question, answer) = oneshot::channel();
        self.0.lock().question = Some(question);
        answer
    }

    /// Runs a part of the conversation.
    pub fn watch<F: Future + Unpin>(&self, mut work: F) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            let Some(_entered) = ledger::enter(|| Some(Subject::user(self.who().user))) else {
                return work.poll_unpin(context);
            };
            let Some(question) = self.0.lock().question.take() else { return work.poll_unpin(context) };
            let (poll, notes) = ledger::taking_notes(|| work.poll_unpin(context));
            _ = question.send(notes);
            poll
        })
    }
}
