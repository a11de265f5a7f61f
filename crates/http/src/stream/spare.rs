//! A few buffers for each thread, in which frames are put together. A new buffer would usually be cold in the cache.

use std::cell::RefCell;

const NEW_BYTES: usize = 2 << 10;
/// A larger buffer is not kept.
const MOST_BYTES: usize = 16 << 10;
const MOST_BUFFERS: usize = 8;

thread_local! {
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// It is empty.
pub fn take() -> Vec<u8> {
    SPARE.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(NEW_BYTES))
}

pub fn give(mut buffer: Vec<u8>) {
    if (NEW_BYTES..=MOST_BYTES).contains(&buffer.capacity()) {
        buffer.clear();
        SPARE.with_borrow_mut(|all| all.extend((all.len() < MOST_BUFFERS).then_some(buffer)));
    }
}

/// Gives a buffer back, and returns what it had.
pub fn finish(buffer: Vec<u8>) -> Box<[u8]> {
    if buffer.capacity() > MOST_BYTES {
        return buffer.into();
    }
    let bytes = buffer[..].into();
    give(buffer);
    bytes
}
