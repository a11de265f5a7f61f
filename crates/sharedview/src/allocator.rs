//! Gives each thread the blocks that it has freed last, before it asks mimalloc for others.
//!
//! mimalloc hands out every free block of a page before it reuses one. A thread's short-lived values so move through megabytes,
//! and nearly every allocation misses the processor's cache. See `journal/cheaper-openings.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{copy_nonoverlapping, null_mut};

use mimalloc::MiMalloc;

/// No larger block is kept, and none that needs more alignment.
const LARGEST_BYTES: usize = 16 << 10;
const ALIGNMENT: usize = 16;
/// A thread keeps at most so many blocks of each size, and so many bytes of them.
const MOST_BLOCKS: usize = 31;
const MOST_BYTES: usize = 32 << 10;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).index + 1;

pub struct Allocator;

/// The sizes are mimalloc's own, so rounding a request up to one wastes nothing more.
#[derive(Clone, Copy, PartialEq)]
struct Class {
    index: usize,
    bytes: usize,
}

impl Class {
    #[inline]
    const fn of_size(size: usize) -> Class {
        if size <= 8 {
            return Class { index: 0, bytes: 8 };
        }
        // From 64 bytes on, there are four sizes for each doubling.
        let doublings = ((size - 1) | 64).ilog2() as usize - 6;
        let steps = ((size - 1) >> (doublings + 4)) + 1;
        Class { index: 4 * doublings + steps, bytes: steps << (doublings + 4) }
    }

    #[inline]
    fn of(layout: Layout) -> Option<Class> {
        (layout.size() <= LARGEST_BYTES && layout.align() <= ALIGNMENT)
            .then(|| Class::of_size(layout.size().max(layout.align())))
    }

    /// What mimalloc is told of each of its blocks. It suits every request of the class.
    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is 8 or 16, and the size is a small multiple of it.
        unsafe { Layout::from_size_align_unchecked(self.bytes, self.bytes.min(ALIGNMENT)) }
    }
}

/// Free blocks of one class. They are not linked through their own bytes, since one that was freed cold would stall its reader.
struct Stack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; MOST_BLOCKS],
}

impl Stack {
    const fn new() -> Stack {
        Stack { length: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; MOST_BLOCKS] }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let block = self.blocks.get(self.length.get().wrapping_sub(1))?;
        self.length.update(|length| length - 1);
        Some(block.get())
    }

    /// Returns false if it has no room.
    #[inline]
    fn push(&self, block: *mut u8, class: Class) -> bool {
        let length = self.length.get();
        let place = self.blocks.get(length).filter(|_| length * class.bytes < MOST_BYTES);
        place.inspect(|place| place.set(block)).inspect(|_| self.length.set(length + 1)).is_some()
    }
}

struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks = const { Stacks([const { Stack::new() }; CLASSES]) };
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for class in (8..=LARGEST_BYTES).step_by(8).map(Class::of_size) {
            while let Some(block) = self.0[class.index].pop() {
                // SAFETY: mimalloc gave the block for this layout, and the stack has given it up.
                unsafe { MiMalloc.dealloc(block, class.layout()) }
            }
        }
    }
}

// SAFETY: mimalloc knows a block by its class's layout if it has a class, and otherwise by the caller's. A block is in a stack
// only between `dealloc` and `alloc`. Any thread may free any of mimalloc's blocks, and one that is ending keeps none.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        match STACKS.try_with(|stacks| stacks.0[class.index].pop()) {
            Ok(Some(block)) => block,
            _ => unsafe { MiMalloc.alloc(class.layout()) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        if STACKS.try_with(|stacks| stacks.0[class.index].push(block, class)) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, class.layout()) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new size makes a layout with the old alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (Class::of(layout), Class::of(new_layout)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let new = self.alloc(new_layout);
                if !new.is_null() {
                    copy_nonoverlapping(block, new, layout.size().min(size));
                    self.dealloc(block, layout);
                }
                new
            },
        }
    }
}
