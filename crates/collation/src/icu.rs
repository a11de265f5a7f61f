//! Compares text with whichever releases of ICU the dynamic loader can find. Several can be loaded at once, because
//! each has its major version in the names of its file and its functions. The calls are those that Postgres makes.

use std::cmp::Ordering;
use std::ffi::{CString, c_char, c_void};
use std::ops::RangeInclusive;
use std::ptr::{NonNull, null_mut};
use std::sync::LazyLock;

use libloading::Library;
use sv_model::value::{Collator, TextOrder};

use crate::{KEY_START_BYTES, Mismatch, is_combining};

/// Before 55, ICU reads the names of locales differently.
const MAJOR_VERSIONS: RangeInclusive<u32> = 55..=120;
const UCOL_DEFAULT: i32 = -1;
const UCOL_DEFAULT_STRENGTH: i32 = 2;
/// Attributes with a value: `UCOL_FRENCH_COLLATION` on, which reads accents backwards, and `UCOL_ALTERNATE_HANDLING`
/// shifted. With either, what a character weighs depends on those far before it. A comparison skips the prefix that two
/// texts share and can then miss that, so it is not transitive.
const INTRANSITIVE_ATTRIBUTES: [(i32, i32); 2] = [(0, 17), (1, 20)];
/// `UCOL_STRENGTH` identical. At that last level, keys and comparisons disagree on marks that are out of their usual order.
const IDENTICAL_STRENGTH: (i32, i32) = (5, 15);
/// `UCOL_NORMALIZATION_MODE` on. They disagree on such marks then too, and making a key may never end.
const NORMALIZES: (i32, i32) = (4, 17);

/// They are never unloaded, so their functions stay valid.
static INSTALLED: LazyLock<Vec<Icu>> = LazyLock::new(|| MAJOR_VERSIONS.filter_map(Icu::load).collect());

/// Returns the locale's order in each release of ICU that gives it this version. There is at least one.
pub fn orders(
    identity: &str,
    locale: &str,
    rules: Option<&str>,
    version: &str,
) -> Result<Vec<TextOrder>, Mismatch> {
    let order = |icu: &'static Icu| {
        let plain = IcuCollator::open(icu, locale).filter(|collator| collator.version() == version)?;
        let collator = if let Some(rules) = rules { plain.with_rules(rules)? } else { plain };
        Some(TextOrder::new(identity, collator))
    };
    let orders = Vec::from_iter(INSTALLED.iter().filter_map(order));
    if orders.is_empty() { Err(Mismatch::NoIcu(version.into())) } else { Ok(orders) }
}

/// A `UErrorCode`, in which a positive number is a failure.
type Status = i32;
/// A `UCollator *`.
type Handle = NonNull<c_void>;
/// Room for a `UCharIterator`, which has eleven pointers and six numbers.
type Characters = [usize; 32];

/// The functions of `unicode/ucol.h` in one release.
struct Icu {
    open: unsafe extern "C" fn(*const c_char, *mut Status) -> Option<Handle>,
    open_rules: unsafe extern "C" fn(*const u16, i32, i32, i32, *mut c_void, *mut Status) -> Option<Handle>,
    get_rules: unsafe extern "C" fn(Handle, *mut i32) -> *const u16,
    get_version: unsafe extern "C" fn(Handle, *mut [u8; 4]),
    get_attribute: unsafe extern "C" fn(Handle, i32, *mut Status) -> i32,
    get_sort_key: unsafe extern "C" fn(Handle, *const u16, i32, *mut u8, i32) -> i32,
    get_nfd: unsafe extern "C" fn(*mut Status) -> *const c_void,
    normalize: unsafe extern "C" fn(*const c_void, *const u16, i32, *mut u16, i32, *mut Status) -> i32,
    set_utf8: unsafe extern "C" fn(*mut Characters, *const u8, i32),
    next_sort_key_part:
        unsafe extern "C" fn(Handle, *mut Characters, *mut [u32; 2], *mut u8, i32, *mut Status) -> i32,
    strcoll_utf8: unsafe extern "C" fn(Handle, *const u8, i32, *const u8, i32, *mut Status) -> i32,
    close: unsafe extern "C" fn(Handle),
    _library: Library,
}

impl Icu {
    fn load(major: u32) -> Option<Icu> {
        // SAFETY: loading ICU runs no code that has a precondition, and each field has the type that the header
        // gives its function, which is the same in every release.
        unsafe {
            let library = Library::new(format!("libicui18n.so.{major}")).ok()?;
            Some(Icu {
                open: function(&library, "ucol_open", major)?,
                open_rules: function(&library, "ucol_openRules", major)?,
                get_rules: function(&library, "ucol_getRules", major)?,
                get_version: function(&library, "ucol_getVersion", major)?,
                get_attribute: function(&library, "ucol_getAttribute", major)?,
                get_sort_key: function(&library, "ucol_getSortKey", major)?,
                get_nfd: function(&library, "unorm2_getNFDInstance", major)?,
                normalize: function(&library, "unorm2_normalize", major)?,
                set_utf8: function(&library, "uiter_setUTF8", major)?,
                next_sort_key_part: function(&library, "ucol_nextSortKeyPart", major)?,
                strcoll_utf8: function(&library, "ucol_strcollUTF8", major)?,
                close: function(&library, "ucol_close", major)?,
                _library: library,
            })
        }
    }
}

/// Finds a function by its name with the major version, or without it as some distributions build ICU.
///
/// # Safety
///
/// `F` must be the function's type.
unsafe fn function<F: Copy>(library: &Library, name: &str, major: u32) -> Option<F> {
    let names = [format!("{name}_{major}"), name.into()];
    // SAFETY: the caller answers for the type.
    names.iter().find_map(|name| unsafe { library.get::<F>(name.as_bytes()) }.ok()).map(|symbol| *symbol)
}

struct IcuCollator {
    icu: &'static Icu,
    handle: Handle,
}

// SAFETY: a collator belongs to no thread, and ICU allows concurrent use of one that nobody changes.
unsafe impl Send for IcuCollator {}
// SAFETY: as above.
unsafe impl Sync for IcuCollator {}

impl IcuCollator {
    fn open(icu: &'static Icu, locale: &str) -> Option<IcuCollator> {
        let (locale, mut status) = (CString::new(locale).ok()?, 0);
        // SAFETY: the locale's name ends in a zero byte.
        let handle = unsafe { (icu.open)(locale.as_ptr(), &mut status) }?;
        Some(IcuCollator { icu, handle }).filter(|_| status <= 0)
    }

    /// Makes a collator of this one's rules followed by some more.
    fn with_rules(&self, more: &str) -> Option<IcuCollator> {
        let (icu, mut length, mut status) = (self.icu, 0, 0);
        // SAFETY: the collator is open.
        let own = unsafe { (icu.get_rules)(self.handle, &mut length) };
        let own = match usize::try_from(length) {
            // SAFETY: ICU has returned so many code units, which live as long as the collator.
            Ok(length @ 1..) => unsafe { std::slice::from_raw_parts(own, length) },
            _ => &[],
        };
        let rules = Vec::from_iter(own.iter().copied().chain(more.encode_utf16()));
        let length = rules.len().try_into().ok()?;
        // SAFETY: the length is that of the rules, and the place for a syntax error's details may be null.
        let handle = unsafe {
            (icu.open_rules)(
                rules.as_ptr(),
                length,
                UCOL_DEFAULT,
                UCOL_DEFAULT_STRENGTH,
                null_mut(),
                &mut status,
            )
        }?;
        Some(IcuCollator { icu, handle }).filter(|_| status <= 0)
    }

    fn has(&self, (attribute, value): (i32, i32)) -> bool {
        // SAFETY: the collator is open.
        unsafe { (self.icu.get_attribute)(self.handle, attribute, &mut 0) == value }
    }

    /// Whether its keys are in the order of [`Collator::sort`].
    fn has_keys(&self) -> bool {
        !self.has(IDENTICAL_STRENGTH) && !self.has(NORMALIZES) || !self.is_transitive()
    }

    /// The text in NFD, which leaves the collator nothing to normalize.
    fn decomposed(&self, text: &[u16]) -> Vec<u16> {
        let mut decomposed = vec![0; 2 * text.len() + 16];
        loop {
            let [length, room] = [text.len(), decomposed.len()].map(|it| it.try_into().unwrap_or(i32::MAX));
            // SAFETY: neither length is more than that of its buffer. After an error, the form is not used.
            let needed = unsafe {
                let mut status = 0;
                let form = (self.icu.get_nfd)(&mut status);
                (self.icu.normalize)(form, text.as_ptr(), length, decomposed.as_mut_ptr(), room, &mut status)
            };
            decomposed.resize(needed.try_into().unwrap_or(0), 0);
            if needed <= room {
                return decomposed;
            }
        }
    }

    fn whole_key(&self, text: &str) -> Vec<u8> {
        let text = Vec::from_iter(text.encode_utf16());
        let text = if self.has(NORMALIZES) { self.decomposed(&text) } else { text };
        let mut key = vec![0; 2 * text.len() + 16];
        loop {
            let [length, room] = [text.len(), key.len()].map(|it| it.try_into().unwrap_or(i32::MAX));
            // SAFETY: the collator is open, and neither length is more than that of its buffer.
            let needed = unsafe {
                (self.icu.get_sort_key)(self.handle, text.as_ptr(), length, key.as_mut_ptr(), room)
            };
            key.resize(needed.try_into().unwrap_or(0), 0);
            if needed <= room {
                return key;
            }
        }
    }

    /// The version as Postgres prints it, which is without zeros after the second number.
    fn version(&self) -> String {
        let mut parts = [0; 4];
        // SAFETY: the collator is open, and a version has four bytes.
        unsafe { (self.icu.get_version)(self.handle, &mut parts) };
        let count = parts.iter().rposition(|part| *part != 0).map_or(0, |last| last + 1).max(2);
        Vec::from_iter(parts[..count].iter().map(u8::to_string)).join(".")
    }
}

impl Collator for IcuCollator {
    fn compare(&self, a: &str, b: &str) -> Ordering {
        let [a_length, b_length] = [a, b].map(|text| text.len().try_into().expect("text is under 2 GiB"));
        let mut status = 0;
        // SAFETY: the collator is open, and each length is that of its string.
        let order = unsafe {
            (self.icu.strcoll_utf8)(self.handle, a.as_ptr(), a_length, b.as_ptr(), b_length, &mut status)
        };
        assert!(status <= 0, "ICU fails to compare valid text only if it is out of memory");
        order.cmp(&0)
    }

    fn is_transitive(&self) -> bool {
        !INTRANSITIVE_ATTRIBUTES.into_iter().any(|attribute| self.has(attribute))
    }

    fn sort(&self, a: &str, b: &str) -> Ordering {
        if self.is_transitive() { self.compare(a, b) } else { self.whole_key(a).cmp(&self.whole_key(b)) }
    }

    fn sort_key(&self, text: &str) -> Option<Vec<u8>> {
        self.has_keys().then(|| self.whole_key(text))
    }

    fn sort_key_start(&self, text: &str) -> Option<Vec<u8>> {
        (self.has_keys() && !self.has(NORMALIZES)).then_some(())?;
        let (icu, length) = (self.icu, text.len().try_into().ok()?);
        let (mut characters, mut start, mut status) = ([0; 32], vec![0; KEY_START_BYTES], 0);
        // SAFETY: the collator is open, each length is that of its buffer, and the text outlives its iterator.
        let written = unsafe {
            (icu.set_utf8)(&mut characters, text.as_ptr(), length);
            let (to, room) = (start.as_mut_ptr(), KEY_START_BYTES as i32);
            (icu.next_sort_key_part)(self.handle, &mut characters, &mut [0; 2], to, room, &mut status)
        };
        start.truncate(written.try_into().ok()?);
        (status <= 0).then_some(start)
    }

    fn is_slow(&self, character: char) -> bool {
        is_combining(character)
    }
}

impl Drop for IcuCollator {
    fn drop(&mut self) {
        // SAFETY: the collator is open, and is closed only here.
        unsafe { (self.icu.close)(self.handle) }
    }
}
