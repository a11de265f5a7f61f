//! Deliberate bugs, which show that the tests can fail. `tools/testing/simulation/planted.tsv` lists them.
//!
//! Each is a condition at the place where the code could go wrong: `if is_ready || planted!("name")`. A release has
//! the constant `false` there, and nothing else of this module.

/// Whether the named bug is switched on.
#[cfg(debug_assertions)]
#[macro_export]
macro_rules! planted {
    ($name:literal) => {
        $crate::planted::is_on($name)
    };
}

#[cfg(not(debug_assertions))]
#[macro_export]
macro_rules! planted {
    ($name:literal) => {
        false
    };
}

#[cfg(debug_assertions)]
pub use switch::{is_on, switch_on};

#[cfg(debug_assertions)]
mod switch {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use xxhash_rust::xxh3::xxh3_64;

    /// The hash of the bug's name, or zero.
    static BUG: AtomicU64 = AtomicU64::new(0);

    /// Switches one bug on for the whole process, or none.
    pub fn switch_on(name: Option<&str>) {
        BUG.store(name.map_or(0, |name| xxh3_64(name.as_bytes())), Relaxed);
    }

    pub fn is_on(name: &str) -> bool {
        let bug = BUG.load(Relaxed);
        bug != 0 && bug == xxh3_64(name.as_bytes())
    }
}
