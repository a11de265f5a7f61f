//! Asks the store once for a move that several workers make.
//!
//! Each worker has its own views, so all those with a member of a team read the same rows at the same position when the team
//! gains a project. They do so within moments of each other, and nobody reads those rows again.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use sv_model::Page;
use sv_ports::{Read, Store, StoreError};
use tokio::time::Instant;

/// A read is shared for this long after it began. A reader who asks again has waited longer, and must not get the same one.
const LIFETIME: Duration = Duration::from_millis(500);
const MOST_READS: usize = 512;
/// For the pages that have come.
const MOST_BYTES: usize = 16 << 20;

type Answer = BoxFuture<'static, Result<Page, StoreError>>;

struct Asked {
    hash: u64,
    read: Arc<Read>,
    began: Instant,
    /// The read is cancelled when its last reader leaves.
    answer: WeakShared<Answer>,
    /// Once the page has come, this keeps it. It has the page's size too.
    kept: Option<(Shared<Answer>, usize)>,
}

/// The oldest first.
#[derive(Default)]
pub(crate) struct Moves(Mutex<VecDeque<Asked>>);

fn is_same(one: &Read, other: &Read) -> bool {
    let question = |it: &Read| (it.history, it.want.clone(), it.after.clone(), it.limit_bytes);
    question(one) == question(other)
        && (&one.groups, &one.filter, &one.columns) == (&other.groups, &other.filter, &other.columns)
}

impl Moves {
    /// The read must have no tab, and the answer must not depend on how much of the log its reader has heard. Returns whether
    /// it was this reader who asked the store.
    pub async fn read(&self, store: &Arc<dyn Store>, read: Read) -> Result<(Page, bool), StoreError> {
        let (hash, read) = (FixedState::default().hash_one((read.want.span(), &read.groups)), Arc::new(read));
        self.expire();
        let (answer, is_first) = {
            let recent = &mut *self.0.lock();
            let alike = recent.iter().rev().find(|it| it.hash == hash && is_same(&it.read, &read));
            let has_failed = |answer: &Shared<Answer>| answer.peek().is_some_and(Result::is_err);
            match alike.and_then(|it| it.answer.upgrade()).filter(|answer| !has_failed(answer)) {
                Some(answer) => (answer, false),
                None => {
                    let (store, own) = (store.clone(), Read::clone(&read));
                    let shared = async move { store.read(own).await }.boxed().shared();
                    let (answer, began) = (shared.downgrade().expect("it has not run"), Instant::now());
                    recent.push_back(Asked { hash, read: read.clone(), began, answer, kept: None });
                    (shared, true)
                }
            }
        };
        let page = answer.clone().await?;
        if !is_first {
            return Ok((Page { filled_bytes: 0, ..page }, false));
        }
        let (bytes, recent) = (page.bytes_of_rows_over(0), &mut *self.0.lock());
        let kept_bytes: usize = recent.iter().flat_map(|it| &it.kept).map(|(_, bytes)| bytes).sum();
        if let Some(asked) = recent.iter_mut().rev().find(|it| Arc::ptr_eq(&it.read, &read)) {
            asked.kept = (kept_bytes + bytes <= MOST_BYTES).then_some((answer, bytes));
        }
        Ok((page, true))
    }

    pub fn expire(&self) {
        let (recent, now) = (&mut *self.0.lock(), Instant::now());
        let expired = recent.partition_point(|it| now - it.began >= LIFETIME);
        recent.drain(..expired.max(recent.len().saturating_sub(MOST_READS)));
    }
}
