//! Charges a user for what the source reads on their behalf.
//!
//! A fill goes on when its reader has left, and a page can be dropped on its way. So the charge does not travel with
//! the page. The read carries a tab, and whoever may still have something to charge keeps a clone of it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::channel::mpsc::{UnboundedReceiver, unbounded};
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone)]
pub struct Tab {
    terms: Arc<Terms<dyn Fn(u64) + Send + Sync>>,
    /// Names the call between nodes that carries this clone, so that its caller can withdraw it.
    pub call: Option<u64>,
}

struct Terms<Charge: ?Sized> {
    /// It is zero once it has been forfeited.
    deposit: AtomicU64,
    charge: Charge,
}

impl Tab {
    /// `charge` is given each number of bytes. It must not block.
    pub fn new(charge: impl Fn(u64) + Send + Sync + 'static) -> Tab {
        Tab::with_deposit(0, charge)
    }

    /// A tab that is charged so many bytes if it is [forfeited](Tab::forfeit).
    pub fn with_deposit(bytes: u64, charge: impl Fn(u64) + Send + Sync + 'static) -> Tab {
        Tab { terms: Arc::new(Terms { deposit: bytes.into(), charge }), call: None }
    }

    /// Charges the deposit, at most once, in place of what a node has read and can no longer report.
    pub fn forfeit(&self) {
        self.charge(self.terms.deposit.swap(0, Ordering::Relaxed));
    }

    /// A new tab, and a stream of what is charged to it. The stream ends once every clone has been dropped.
    pub fn open() -> (Tab, Charges) {
        let (sender, charges) = unbounded();
        (Tab::new(move |bytes| _ = sender.unbounded_send(bytes)), charges)
    }

    pub fn charge(&self, bytes: u64) {
        if bytes > 0 {
            (self.terms.charge)(bytes);
        }
    }

    /// Whether the two are clones of one tab.
    pub fn is(&self, other: &Tab) -> bool {
        Arc::ptr_eq(&self.terms, &other.terms)
    }

    /// Takes the charges that have been made so far, and returns their sum.
    pub fn take_sum(charges: &mut Charges) -> u64 {
        std::iter::from_fn(|| charges.next().now_or_never()?).fold(0, u64::saturating_add)
    }
}

pub type Charges = UnboundedReceiver<u64>;

impl fmt::Debug for Tab {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Tab")
    }
}

/// Only the fact that there is a tab crosses the network, and its call. The receiver puts one of its own in its place.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum SentTab {
    Plain(bool),
    OfCall(u64),
}

impl Serialize for Tab {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        self.call.map_or(SentTab::Plain(true), SentTab::OfCall).serialize(output)
    }
}

impl<'de> Deserialize<'de> for Tab {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Tab, D::Error> {
        let call = if let SentTab::OfCall(call) = SentTab::deserialize(input)? { Some(call) } else { None };
        Ok(Tab { call, ..Tab::new(drop) })
    }
}
