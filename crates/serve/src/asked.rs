//! A client's shape while it is being admitted.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sv_model::Catalog;
use sv_query::Shape;

use crate::kept_shape::KeptShape;
use crate::refusal::Refusal;
use crate::serve::Serve;
use crate::subscription::Subscription;

/// A protocol may need to see the subscription before it [admits](Asked::admit) the client. The shape is then planned once for both.
pub struct Asked<'a> {
    pub serve: &'a Serve,
    pub shape: &'a Shape,
    kept: KeptShape,
    /// It is boxed, because an idle long poll keeps this in memory.
    found: Mutex<Option<Box<Found>>>,
}

/// With the catalog from before the search.
type Found = (Subscription, Weak<Catalog>);

impl<'a> Asked<'a> {
    pub fn new(serve: &'a Serve, shape: &'a Shape) -> Asked<'a> {
        Asked::kept_as(serve, shape, KeptShape::new(shape.clone()))
    }

    /// For a caller that keeps the shape.
    pub fn kept_as(serve: &'a Serve, shape: &'a Shape, kept: KeptShape) -> Asked<'a> {
        Asked { serve, shape, kept, found: Mutex::new(None) }
    }

    /// [`Serve::subscribe`]. Nothing may be read from it on the client's behalf at a position that the client chose.
    pub async fn look_up(&self) -> Result<Subscription, Refusal> {
        let catalog = Arc::downgrade(&self.serve.catalog());
        let subscription = self.subscribe().await?;
        *self.found.lock() = Some(Box::new((subscription.clone(), catalog)));
        Ok(subscription)
    }

    /// Takes what has been looked up, if a search would still find that.
    pub(crate) async fn subscribe(&self) -> Result<Subscription, Refusal> {
        let found = self.found.lock().take().filter(|found| {
            found.1.as_ptr() == Arc::as_ptr(&self.serve.catalog()) && found.0.0.is_open().is_ok()
        });
        match found {
            Some(found) => self.serve.front().refuse_withdrawn(self.shape).map(|()| found.0),
            None => self.serve.subscribe_kept(self.shape, &self.kept).await,
        }
    }
}
