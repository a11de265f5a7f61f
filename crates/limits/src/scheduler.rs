//! Shares one thread's time among users, by counting their work.
//!
//! Time passes in *rounds*. In each, every user may do a little work of each [`Priority`] at once, so a small change waits
//! for nobody. A user who wants more joins a queue, and goes on when the scheduler gives them a *turn*. Turns go round the
//! priorities, and within each round its users, so neither a storm nor one user's thousand queries can crowd out the rest.
//!
//! The unit is the engine's: about one hash lookup.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use foldhash::HashMap;
use parking_lot::Mutex;
use sv_model::Priority;

pub struct Scheduler {
    allowance: isize,
    turn: isize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Those who have worked in this round, or are in a queue.
    shares: HashMap<(Priority, u32), Share>,
    /// By priority, the users who are waiting.
    queues: [VecDeque<u32>; Priority::ALL.len()],
    /// The priority that is offered the next turn.
    next: usize,
    /// The task in [`Scheduler::is_wanted`].
    owner: Option<Waker>,
}

struct Share {
    /// It is negative after a step that cost more than was left. Later turns pay that off first.
    left: isize,
    /// The user is in a queue exactly if it has any.
    waiting: Vec<Waker>,
}

impl Scheduler {
    /// `allowance` is what a user may spend in a round without waiting, and `turn` is what each wait brings.
    pub fn new(allowance: usize, turn: usize) -> Arc<Scheduler> {
        assert!(turn > 0, "a turn must bring progress");
        let [allowance, turn] = [allowance, turn].map(units);
        Arc::new(Scheduler { allowance, turn, state: Mutex::default() })
    }

    /// Any hash of the user will do. All the fuel of one user and priority comes from one share.
    pub fn fuel(self: &Arc<Self>, user: u32, priority: Priority) -> Fuel {
        Fuel { scheduler: self.clone(), user, priority }
    }

    /// Pays for a step that cannot pause, unless the user has nothing left. The caller must then wait with [`Fuel::spend`].
    pub fn try_spend(&self, user: u32, priority: Priority, cost: usize) -> bool {
        self.state.lock().share((priority, user), self.allowance).pay(units(cost))
    }

    /// Waits until somebody wants a turn. Only one task may call it.
    pub async fn is_wanted(&self) {
        poll_fn(|context| {
            let state = &mut *self.state.lock();
            if state.queues.iter().any(|queue| !queue.is_empty()) {
                return Poll::Ready(());
            }
            state.owner = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Begins a round, and gives out up to so many turns. The owner should let the woken tasks run before it calls this again.
    /// It should also call it every so often while nobody waits, or small changes would add up to more than an allowance.
    /// Returns how many turns it has given.
    pub fn next_round(&self, turns: usize) -> usize {
        let (mut woken, mut given) = (Vec::new(), 0);
        let mut state = self.state.lock();
        state.shares.retain(|_, share| !share.waiting.is_empty());
        while given < turns
            && let Some((priority, user)) = state.next_in_line()
        {
            given += 1;
            let share = state.shares.get_mut(&(priority, user)).expect("a user in a queue has a share");
            share.left += self.turn;
            if share.left > 0 {
                woken.append(&mut share.waiting);
            } else {
                state.queues[priority as usize].push_back(user);
            }
        }
        drop(state);
        woken.into_iter().for_each(Waker::wake);
        given
    }

    fn poll_spend(
        &self,
        (priority, user): (Priority, u32),
        cost: isize,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        let mut state = self.state.lock();
        let share = state.share((priority, user), self.allowance);
        if share.pay(cost) {
            return Poll::Ready(());
        }
        let is_new = share.waiting.is_empty();
        if !share.waiting.iter().any(|waker| waker.will_wake(context.waker())) {
            share.waiting.push(context.waker().clone());
        }
        if is_new {
            state.queues[priority as usize].push_back(user);
            let owner = state.owner.take();
            drop(state);
            owner.into_iter().for_each(Waker::wake);
        }
        Poll::Pending
    }
}

impl Share {
    fn pay(&mut self, cost: isize) -> bool {
        (self.left > 0).then(|| self.left = self.left.saturating_sub(cost)).is_some()
    }
}

impl State {
    fn share(&mut self, of: (Priority, u32), allowance: isize) -> &mut Share {
        self.shares.entry(of).or_insert_with(|| Share { left: allowance, waiting: Vec::new() })
    }

    fn next_in_line(&mut self) -> Option<(Priority, u32)> {
        let count = Priority::ALL.len();
        let index =
            (self.next..self.next + count).map(|it| it % count).find(|it| !self.queues[*it].is_empty())?;
        self.next = index + 1;
        Some((Priority::ALL[index], self.queues[index].pop_front()?))
    }
}

fn units(count: usize) -> isize {
    count.try_into().unwrap_or(isize::MAX)
}

/// One user's right to work at one priority.
#[derive(Clone)]
pub struct Fuel {
    scheduler: Arc<Scheduler>,
    user: u32,
    priority: Priority,
}

impl Fuel {
    /// Pays for a step that has just been taken or is about to be, and waits for a turn if nothing is left. It takes a lock,
    /// so spend for some dozens of rows at a time. It is cancel-safe, and a task that is no longer polled holds up nobody.
    pub async fn spend(&self, cost: usize) {
        poll_fn(|context| self.poll_spend(cost, context)).await
    }

    pub fn poll_spend(&self, cost: usize, context: &mut Context<'_>) -> Poll<()> {
        self.scheduler.poll_spend((self.priority, self.user), units(cost), context)
    }

    pub fn user(&self) -> u32 {
        self.user
    }

    pub fn priority(&self) -> Priority {
        self.priority
    }

    /// The same user's fuel at another priority.
    pub fn at(&self, priority: Priority) -> Fuel {
        Fuel { priority, ..self.clone() }
    }
}
