//! Compares text with a locale of the C library that this process runs on. A process can have no second one.

use std::cmp::Ordering;
use std::ffi::{CString, c_char, c_int};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use sv_model::value::{Collator, TextOrder};

use crate::weights::{Tables, Weights};
use crate::{KEY_START_BYTES, Mismatch};

unsafe extern "C" {
    fn strcoll_l(a: *const c_char, b: *const c_char, locale: libc::locale_t) -> c_int;
}

/// Returns the locale's order, if this is glibc of that version.
pub fn order(identity: &str, locale: &str, version: &str) -> Result<TextOrder, Mismatch> {
    let ours = own_version();
    if ours != version {
        return Err(Mismatch::GlibcVersion { theirs: version.into(), ours });
    }
    let mut locale = Locale::open(locale).ok_or_else(|| Mismatch::NoLocale(locale.into()))?;
    if has_known_tables(version) {
        locale.weights =
            locale.tables().and_then(|it| Weights::read(&it)).filter(|it| locale.agrees_with(it));
    }
    Ok(TextOrder::new(identity, locale))
}

/// Whether [`Weights`] has been compared with this release, or with one on each side of it. Another may lay its tables
/// out otherwise, or lack the slips, and no sample shows those in every locale.
fn has_known_tables(version: &str) -> bool {
    version.strip_prefix("2.").and_then(|minor| minor.parse().ok()).is_some_and(|it| (31..=43).contains(&it))
}

#[cfg(target_env = "gnu")]
fn own_version() -> String {
    // SAFETY: glibc returns a constant string that ends in a zero byte.
    unsafe { std::ffi::CStr::from_ptr(libc::gnu_get_libc_version()) }.to_string_lossy().into_owned()
}

#[cfg(not(target_env = "gnu"))]
fn own_version() -> String {
    "another libc".into()
}

struct Locale {
    handle: libc::locale_t,
    /// What [`Collator::is_slow`] has found for each character, since a long text asks thousands of times.
    slow: OnceLock<Box<[AtomicU8]>>,
    /// For the texts that glibc could take long over. It is `None` unless it has been seen to sort as glibc does.
    weights: Option<Weights>,
}

const UNTESTED: u8 = u8::MAX;
/// glibc itself compares texts of up to this many bytes, unless finding their characters may take more steps than this.
const QUICK_BYTES: usize = 256;
const QUICK_STEPS: usize = 2048;

// SAFETY: a locale belongs to no thread, and nothing changes it between `newlocale` and `freelocale`.
unsafe impl Send for Locale {}
// SAFETY: as above.
unsafe impl Sync for Locale {}

impl Locale {
    /// A name with a slash would be read as a path, and an empty one as this process's environment.
    fn open(name: &str) -> Option<Locale> {
        let name = CString::new(name).ok().filter(|_| !name.is_empty() && !name.contains('/'))?;
        // SAFETY: the name ends in a zero byte, and a null base asks for a new locale.
        let locale = unsafe { libc::newlocale(libc::LC_COLLATE_MASK, name.as_ptr(), std::ptr::null_mut()) };
        (!locale.is_null()).then(|| Locale { handle: locale, slow: OnceLock::new(), weights: None })
    }

    fn tables(&self) -> Option<Tables<'_>> {
        // SAFETY: the locale is open, and every glibc has these first items of the category.
        let item = |number| unsafe { libc::nl_langinfo_l(libc::LC_COLLATE << 16 | number, self.handle) };
        // The first is a number of 32 bits, in place of a pointer.
        let levels = u32::from_ne_bytes(*item(0).addr().to_ne_bytes().first_chunk()?) as usize;
        let table = |number| {
            let (start, end) = (item(number), item(number + 1));
            let length = end.addr().checked_sub(start.addr()).filter(|_| levels > 0 && !start.is_null())?;
            // SAFETY: the items of a locale that has levels point into its one file, which is in memory and unchanged
            // until the locale is freed.
            Some(unsafe { std::slice::from_raw_parts(start.cast::<u8>(), length) })
        };
        let (rules, first_bytes, weights, lists, ranges) =
            (table(1)?, table(2)?, table(3)?, table(4)?, table(5)?);
        Some(Tables { levels, rules, first_bytes, weights, lists, ranges })
    }

    /// Tries runs of every short length between letters, with an accent at each place. That is where releases of glibc
    /// could differ. The order of single characters is tried on the sample.
    fn agrees_with(&self, weights: &Weights) -> bool {
        let agrees = |a: &String, b: &String| weights.compare(a, b) == self.strcoll(a, b);
        let mut sample = sv_model::collation::sample();
        sample.sort_unstable_by(|a, b| weights.compare(a, b));
        let mut runs = Vec::new();
        for (before, unit, after) in
            [("", "1", ""), ("a", "-", "b"), ("a", "1", ""), ("é\u{1}", "\u{fff}", "A")]
        {
            for (length, accent) in (0..6).flat_map(|length| ["\u{300}", "\u{301}"].map(|it| (length, it))) {
                let accented = |place| {
                    [before, &unit.repeat(place), accent, &unit.repeat(length - place), after].concat()
                };
                runs.extend((0..=length).map(accented));
            }
        }
        runs.sort_unstable_by(|a, b| weights.compare(a, b));
        [sample, runs].iter().all(|texts| texts.is_sorted_by(agrees))
    }

    fn is_quick(&self, text: &str) -> bool {
        text.len() <= QUICK_BYTES && self.lookups(text) <= QUICK_STEPS
    }

    fn strcoll(&self, a: &str, b: &str) -> Ordering {
        let both = [a.as_bytes(), &[0], b.as_bytes(), &[0]].concat();
        let (a, b) = both.split_at(a.len() + 1);
        // SAFETY: both strings end in a zero byte, and the locale is open.
        unsafe { strcoll_l(a.as_ptr().cast(), b.as_ptr().cast(), self.handle) }.cmp(&0)
    }
}

impl Collator for Locale {
    fn compare(&self, a: &str, b: &str) -> Ordering {
        match &self.weights {
            Some(weights) if !(self.is_quick(a) && self.is_quick(b)) => weights.compare(a, b),
            _ => self.strcoll(a, b),
        }
    }

    /// glibc's own keys disagree with its comparisons.
    fn sort_key(&self, text: &str) -> Option<Vec<u8>> {
        self.weights.as_ref()?.sort_key(text, usize::MAX)
    }

    fn sort_key_start(&self, text: &str) -> Option<Vec<u8>> {
        self.weights.as_ref()?.sort_key(text, KEY_START_BYTES)
    }

    fn is_linear(&self) -> bool {
        self.weights.is_some()
    }

    /// In a run of digits, symbols and whatever else is not a letter that it knows, glibc compares accents from the
    /// last to the first, and walks the run again to find each. So this asks whether the last accent decides.
    fn is_slow(&self, character: char) -> bool {
        let known = self.slow.get_or_init(|| (0..=char::MAX as u32).map(|_| UNTESTED.into()).collect());
        let known = &known[character as usize];
        if known.load(Relaxed) != UNTESTED {
            return known.load(Relaxed) != 0;
        }
        let between = |first, last| format!("a{first}{character}{last}");
        let (acute, grave) = ('\u{301}', '\u{300}');
        let forwards = self.strcoll(&format!("a{acute}"), &format!("a{grave}"));
        let is_slow = self.strcoll(&between(acute, grave), &between(grave, acute)) != forwards;
        known.store(is_slow.into(), Relaxed);
        is_slow
    }

    /// glibc walks a list of the characters that have the same first byte, to its end if it has no rule for this one.
    /// The lists of the longer encodings have thousands. The numbers were measured with version 2.36.
    fn lookup_steps(&self, character: char) -> usize {
        match u32::from(character) {
            0..=0x7ff => 2,
            0x3040..=0x30ff | 0x4e00..=0x9f7f | 0xac00..=0xd7a3 => 16,
            0x1f300..=0x1f64f => 64,
            code if code <= 0xffff => 512,
            _ => 2048,
        }
    }
}

impl Drop for Locale {
    fn drop(&mut self) {
        // SAFETY: the locale came from `newlocale`, and is freed only here.
        unsafe { libc::freelocale(self.handle) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tables_of_an_untried_release_are_not_read() {
        assert!(["2.31", "2.36", "2.43"].into_iter().all(has_known_tables));
        assert!(!["2.17", "2.4", "2.43.9000", "2.44", "3.36"].into_iter().any(has_known_tables));
    }
}
