//! What a channel does while its client has no room.
//!
//! An admission or a catch-up runs in its channel's task, and takes turns that other clients wait for: at the store, at the
//! source and in the planner. It gives them back only if it is polled. So whoever owns a channel must await nothing but
//! [`Channel::next`] and [`Channel::during`]. A shape keeps the one chunk that its work brings, and then reads no further.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use sv_model::planted;

use super::{Channel, ChannelShape};
use crate::refusal::Refusal;

impl<S: ChannelShape> Channel<S> {
    /// Awaits something else, such as room in the client's socket, while the work that its shapes have begun goes on. An error
    /// ends the channel, as one from [`Channel::next`] does.
    pub async fn during(&mut self, wait: impl Future<Output = ()>) -> Result<(), Refusal> {
        let mut wait = pin!(wait);
        poll_fn(|context| match wait.as_mut().poll(context) {
            Poll::Ready(()) => Poll::Ready(Ok(())),
            Poll::Pending if planted!("blocked-channel-keeps-its-turns") => Poll::Pending,
            Poll::Pending => self.poll_work_in_turn(context).map(Err),
        })
        .await
    }

    /// Is ready only if the channel must end.
    fn poll_work_in_turn(&mut self, context: &mut Context<'_>) -> Poll<Refusal> {
        let has_advanced = self.poll_cursor(context).and_then(|it| Ok(it | self.poll_witness(context)?));
        match has_advanced {
            Ok(true) => self.wakeup.set(),
            Ok(false) => {}
            Err(refusal) => return Poll::Ready(refusal),
        }
        if !self.slots.iter().any(|slot| slot.is_working()) {
            return Poll::Pending;
        }
        let Some(mut ticket) = self.ticket.take() else { return self.poll_work(context) };
        let poll = ticket.poll(context, |context| self.poll_work(context));
        self.ticket.get_or_insert(ticket);
        poll
    }

    fn poll_work(&mut self, context: &mut Context<'_>) -> Poll<Refusal> {
        if !self.slots.iter().all(|slot| slot.is_admitted()) {
            match self.must_await_turn() {
                Ok(false) => {}
                Ok(true) => {
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                Err(refusal) => return Poll::Ready(refusal),
            }
        }
        for index in 0..self.slots.len() {
            if self.slots[index].is_working()
                && let Poll::Ready(outcome) = self.poll_slot(index, context)
            {
                outcome.unwrap_or_else(|error| self.slots[index].refuse(error));
                self.wakeup.set();
            }
        }
        Poll::Pending
    }
}
