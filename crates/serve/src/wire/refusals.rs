//! A refusal as it crosses a connection.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sv_query::QueryError;

use crate::refusal::Refusal;

/// No build has nearly so many constant texts.
const MOST_TEXTS: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(crate) enum SentRefusal {
    Invalid(String, String),
    UnprovenOrder(String, String),
    Refetch(String),
    Unavailable(String),
}

/// Makes one of the other node's constants a constant here.
fn constant(text: String) -> &'static str {
    static TEXTS: Mutex<BTreeSet<&'static str>> = Mutex::new(BTreeSet::new());
    let mut texts = TEXTS.lock();
    match texts.get(&*text) {
        Some(known) => known,
        None if texts.len() == MOST_TEXTS => "unknown",
        None => {
            let text = &*text.leak();
            texts.insert(text);
            text
        }
    }
}

impl From<Refusal> for SentRefusal {
    fn from(refusal: Refusal) -> SentRefusal {
        match refusal {
            Refusal::Invalid(error) => SentRefusal::Invalid(error.parameter.into(), error.message),
            Refusal::UnprovenOrder(error) => {
                SentRefusal::UnprovenOrder(error.parameter.into(), error.message)
            }
            Refusal::Refetch(reason) => SentRefusal::Refetch(reason.into()),
            Refusal::Unavailable(reason) => SentRefusal::Unavailable(reason.into()),
        }
    }
}

impl From<SentRefusal> for Refusal {
    fn from(refusal: SentRefusal) -> Refusal {
        let error = |parameter, message| QueryError { parameter: constant(parameter), message };
        match refusal {
            SentRefusal::Invalid(parameter, message) => Refusal::Invalid(error(parameter, message)),
            SentRefusal::UnprovenOrder(parameter, message) => {
                Refusal::UnprovenOrder(error(parameter, message))
            }
            SentRefusal::Refetch(reason) => Refusal::Refetch(constant(reason)),
            SentRefusal::Unavailable(reason) => Refusal::Unavailable(constant(reason)),
        }
    }
}
