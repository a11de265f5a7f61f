//! Compares text with a locale of the C library that this process runs on. A process can have no second one.

use std::cmp::Ordering;
use std::ffi::{CString, c_char, c_int};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use sv_model::value::{Collator, TextOrder};

use crate::Mismatch;

unsafe extern "C" {
    fn strcoll_l(a: *const c_char, b: *const c_char, locale: libc::locale_t) -> c_int;
}

/// Returns the locale's order, if this is glibc of that version.
pub fn order(identity: &str, locale: &str, version: &str) -> Result<TextOrder, Mismatch> {
    let ours = own_version();
    if ours != version {
        return Err(Mismatch::GlibcVersion { theirs: version.into(), ours });
    }
    let locale = Locale::open(locale).ok_or_else(|| Mismatch::NoLocale(locale.into()))?;
    Ok(TextOrder::new(identity, locale))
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

/// With it is what [`Collator::is_slow`] has found for each character, since a long text asks thousands of times.
struct Locale(libc::locale_t, OnceLock<Box<[AtomicU8]>>);

const UNTESTED: u8 = u8::MAX;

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
        (!locale.is_null()).then(|| Locale(locale, OnceLock::new()))
    }
}

impl Collator for Locale {
    fn compare(&self, a: &str, b: &str) -> Ordering {
        let both = [a.as_bytes(), &[0], b.as_bytes(), &[0]].concat();
        let (a, b) = both.split_at(a.len() + 1);
        // SAFETY: both strings end in a zero byte, and the locale is open.
        unsafe { strcoll_l(a.as_ptr().cast(), b.as_ptr().cast(), self.0) }.cmp(&0)
    }

    /// In a run of digits, symbols and whatever else is not a letter that it knows, glibc compares accents from the
    /// last to the first, and walks the run again to find each. So this asks whether the last accent decides.
    fn is_slow(&self, character: char) -> bool {
        let known = self.1.get_or_init(|| (0..=char::MAX as u32).map(|_| UNTESTED.into()).collect());
        let known = &known[character as usize];
        if known.load(Relaxed) != UNTESTED {
            return known.load(Relaxed) != 0;
        }
        let between = |first, last| format!("a{first}{character}{last}");
        let (acute, grave) = ('\u{301}', '\u{300}');
        let forwards = self.compare(&format!("a{acute}"), &format!("a{grave}"));
        let is_slow = self.compare(&between(acute, grave), &between(grave, acute)) != forwards;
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
        unsafe { libc::freelocale(self.0) }
    }
}
