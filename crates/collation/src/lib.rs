//! Orders text as the source does, with a library of this machine that provably sorts alike.
//!
//! [`reproduce`] takes what the source reports of a collation, and looks for a libc locale or an ICU with the same
//! version that also puts the [sample](sv_model::collation::sample) in the same order. Neither test is enough alone.
//! ICU 72 and 73 report one version and sort differently, and no sample holds every string.
//!
//! The libraries are found at run time, so the binary links to no ICU and runs where there is none. The modules
//! `glibc` and `icu` have the only unsafe code in the project.

#[allow(unsafe_code)]
mod glibc;
#[allow(unsafe_code)]
mod icu;
mod weights;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use icu_collator::CollatorBorrowed;
use icu_normalizer::properties::CanonicalCombiningClassMapBorrowed;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sv_model::collation::{CollationReport, SampleOrder};
use sv_model::value::{Collator, TextOrder};

/// Names the data of [`unicode_order`] in handles, so that a build with other data makes its clients refetch.
const UNICODE_ORDER: &str = "ICU4X 2.4";

/// See [`Collator::sort_key_start`].
const KEY_START_BYTES: usize = 64;

/// The outcome for each identity that has been tried. There is one for each order that the source has had.
static OPENED: Mutex<BTreeMap<String, Arc<OnceLock<Proof>>>> = Mutex::new(BTreeMap::new());

type Proof = Result<TextOrder, Mismatch>;

/// All that decides an order. As JSON, it is the order's identity.
#[derive(Serialize, Deserialize)]
struct Definition {
    provider: char,
    locale: String,
    rules: Option<String>,
    version: Option<String>,
    sample_order: SampleOrder,
}

/// Why this machine cannot sort as the source does. Each message ends in what the operator can do.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Mismatch {
    #[error("the database's encoding is not UTF8")]
    Encoding,
    #[error("the source does not say which version of its library it has")]
    Unversioned,
    #[error("the source has glibc {theirs} and this node has {ours}, so run the engine on the source's")]
    GlibcVersion { theirs: String, ours: String },
    #[error("this node lacks the locale {0}, so generate it and restart the node")]
    NoLocale(String),
    #[error("this node has no ICU with collation version {0}, so install the source's and restart the node")]
    NoIcu(String),
    #[error("this node's library has the source's version but sorts differently, so install the source's")]
    SortsDifferently,
    #[error("the order is one of another build of sharedview, so upgrade the older one")]
    OtherBuild,
}

/// Returns the order in which the source sorts. See [`open`] for its cost.
pub fn reproduce(report: &CollationReport) -> Result<TextOrder, Mismatch> {
    let CollationReport { collation, rules, version, sample_order } = report.clone();
    if collation.is_bytewise() {
        return Ok(TextOrder::default());
    }
    let sample_order = sample_order.ok_or(Mismatch::Encoding)?;
    let definition =
        Definition { provider: collation.provider, locale: collation.order, rules, version, sample_order };
    open(&serde_json::to_string(&definition).expect("plain data encodes"))
}

/// Returns the order that has this [identity](TextOrder::identity). The first call for each reads files and sorts the
/// sample, which takes up to a tenth of a second.
pub fn open(identity: &str) -> Result<TextOrder, Mismatch> {
    if identity == UNICODE_ORDER {
        return Ok(unicode_order());
    }
    let proof = OPENED.lock().entry(identity.into()).or_default().clone();
    proof.get_or_init(|| prove(identity)).clone()
}

fn prove(identity: &str) -> Proof {
    let Definition { provider, locale, rules, version, sample_order } =
        serde_json::from_str(identity).map_err(|_| Mismatch::OtherBuild)?;
    let agrees = |order: &TextOrder| SampleOrder::under(|a, b| order.compare(a, b)) == sample_order;
    let candidates = match (provider, version) {
        // `C.UTF-8` and all of musl's locales are meant to sort by code point. Before glibc 2.35 not all did.
        (_, None) => return Some(TextOrder::default()).filter(agrees).ok_or(Mismatch::Unversioned),
        ('i', Some(version)) => icu::orders(identity, &locale, rules.as_deref(), &version)?,
        (_, Some(version)) => vec![glibc::order(identity, &locale, &version)?],
    };
    candidates.into_iter().find(agrees).ok_or(Mismatch::SortsDifferently)
}

/// The engine's own order, which is Unicode's default for no particular language. It is built in, and so is the same
/// on every machine.
pub fn unicode_order() -> TextOrder {
    let collator = CollatorBorrowed::try_new(Default::default(), Default::default());
    TextOrder::new(UNICODE_ORDER, Unicode(collator.expect("its data is built in")))
}

struct Unicode(CollatorBorrowed<'static>);

impl Collator for Unicode {
    fn compare(&self, a: &str, b: &str) -> Ordering {
        self.0.compare(a, b)
    }

    fn sort_key(&self, text: &str) -> Option<Vec<u8>> {
        let mut key = Vec::new();
        self.0.write_sort_key_to(text, &mut key).ok().map(|()| key)
    }

    fn is_slow(&self, character: char) -> bool {
        is_combining(character)
    }
}

/// For each combining mark, Unicode's algorithm looks for a contraction among all the marks that follow it. It takes
/// each of these three Tibetan vowels for two marks.
fn is_combining(character: char) -> bool {
    CanonicalCombiningClassMapBorrowed::new().get_u8(character) != 0
        || matches!(character, '\u{f73}' | '\u{f75}' | '\u{f81}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_unicode_order_is_named_after_the_release_that_it_comes_from() {
        for name in ["icu_collator", "icu_collator_data", "icu_normalizer", "icu_normalizer_data"] {
            let entry =
                format!("name = \"{name}\"\nversion = \"{}.", UNICODE_ORDER.trim_start_matches("ICU4X "));
            assert!(
                include_str!("../../../Cargo.lock").contains(&entry),
                "{name} has changed, so rename the order"
            );
        }
    }
}
