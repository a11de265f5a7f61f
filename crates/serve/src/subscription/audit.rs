//! Asserts that a lens gives the very messages that its query's own subscription does.
//!
//! Each page and each run of events is asked again of such a subscription, in the background. That doubles a query's reads and
//! subscriptions, which many tests count. So a debug build does it only if `SV_AUDIT_LENSES` is set, and a release never does.

use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use sv_engine::Event;
use sv_lens::Transcript;
use sv_model::{Cursor, Position};

use crate::client::Client;
use crate::kept_shape::KeptShape;
use crate::requests::SyncPage;
use crate::subscription::Subscription;

static IS_ON: LazyLock<AtomicBool> = LazyLock::new(|| std::env::var_os("SV_AUDIT_LENSES").is_some().into());

impl Subscription {
    /// Has a debug build check every lens in the process against its query's own subscription, as `SV_AUDIT_LENSES` does.
    pub fn audit_lenses() {
        IS_ON.store(true, Relaxed);
    }
}

impl Client {
    /// Whether its lens is still in use, and is to be checked.
    pub(crate) fn is_audited(&self) -> bool {
        cfg!(debug_assertions)
            && IS_ON.load(Relaxed)
            && self.narrowed.as_ref().is_some_and(|it| it.own.get().is_none())
    }

    pub(crate) fn audit_page(&self, mut after: Option<Cursor>, page: &SyncPage) {
        let (mut derived, at, count) =
            (Transcript::default(), page.at, page.more.as_ref().map(|_| page.rows.len()));
        derived.add_page(self.plan(), &page.rows);
        self.audit(derived, async move |own| {
            let mut rows = Vec::new();
            // Its pages may end elsewhere.
            loop {
                let page = own.first_sync(at, after).await.ok()?;
                rows.extend(page.rows);
                after = page.more;
                if after.is_none() || count.is_some_and(|count| count <= rows.len()) {
                    break;
                }
            }
            let mut expected = Transcript::default();
            expected.add_page(own.plan(), &rows[..count.unwrap_or(usize::MAX).min(rows.len())]);
            Some(expected)
        });
    }

    /// The events must be all that the lens has given since a position, in whole transactions.
    pub(crate) fn audit_events(&self, after: Position, events: &[Event]) {
        let Some(end) = events.last().map(|last| last.candidate.position) else { return };
        let mut derived = Transcript::default();
        derived.add_events(self.plan(), events);
        self.audit(derived, async move |own| {
            let (mut feed, mut expected) = (own.follow(after), Transcript::default());
            loop {
                let chunk = feed.next().await.ok()?;
                let due = chunk.events.partition_point(|event| event.candidate.position <= end);
                expected.add_events(own.plan(), &chunk.events[..due]);
                match chunk.through {
                    Some(through) if through >= end => return Some(expected),
                    // This feed would now wait for an event, which it may never get.
                    Some(through) if chunk.current => feed = own.follow(through),
                    _ => {}
                }
            }
        });
    }

    /// There is no verdict if either way fails meanwhile.
    fn audit<Asked>(&self, derived: Transcript, ask: impl FnOnce(Subscription) -> Asked + Send + 'static)
    where
        Asked: Future<Output = Option<Transcript>> + Send,
    {
        let client = self.clone();
        tokio::spawn(async move {
            let narrowed = client.narrowed.as_ref()?;
            // A space gives it another name, or the query's next client would be given this subscription.
            let mut shape = narrowed.shape.shape();
            shape.filter.get_or_insert_default().push(' ');
            let own =
                narrowed.host.planner.subscribe_on(narrowed.paths, &KeptShape::new(shape)).await.ok()??;
            let own = Subscription::new(Client::new(client.front.clone(), own));
            ((own.identity(), own.history()) == (client.identity(), client.history())).then_some(())?;
            let expected = ask(own).await?;
            client.is_open().ok()?;
            assert_eq!(
                derived,
                expected,
                "a lens differs from its own subscription: {:?}",
                narrowed.shape.shape()
            );
            Some(())
        });
    }
}
