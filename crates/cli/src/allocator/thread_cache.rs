//! Hands a thread the small block that it freed last, which is still in the processor's cache.
//!
//! mimalloc goes through all of a page's free blocks before it returns to one, so on a busy worker nearly every
//! allocation waits for memory. journal/edge-cpu.md has the figures.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::marker::PhantomData;
use std::ptr;

use mimalloc::MiMalloc;

const ALIGN: usize = 16;
const LARGEST_BYTES: usize = 4096;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).0 + 1;
/// How many blocks of each class are kept. One more pushes out the oldest.
const DEPTH: usize = 16;
/// A zeroed block of this size is not written to.
#[cfg(target_os = "linux")]
const UNTOUCHED_BYTES: usize = 1 << 20;

/// mimalloc, behind a cache on each thread that has [opened](open) one.
pub(super) struct Cached;

/// Dropping it empties and closes the thread's cache.
pub(super) struct Open(PhantomData<*const ()>);

/// Sizes that share blocks: steps of 16 bytes up to 128, and then four steps to each doubling. They are mimalloc's
/// own, so rounding up wastes nothing. A small block is always allocated, and freed, with its class's layout.
#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

struct Cache {
    is_open: Cell<bool>,
    /// Where each ring's newest block is.
    tops: [Cell<u8>; CLASSES],
    /// Each entry is null, or a block of the ring's class that nobody else holds.
    rings: [[Cell<*mut u8>; DEPTH]; CLASSES],
}

thread_local! {
    /// It has no destructor, so it can be used at any point of a thread's life, and using it allocates nothing.
    static CACHE: Cache = const {
        Cache {
            is_open: Cell::new(false),
            tops: [const { Cell::new(0) }; CLASSES],
            rings: [const { [const { Cell::new(ptr::null_mut()) }; DEPTH] }; CLASSES],
        }
    };
}

/// Starts to keep this thread's freed blocks.
pub(super) fn open() -> Open {
    CACHE.with(|cache| cache.is_open.set(true));
    Open(PhantomData)
}

impl Drop for Open {
    fn drop(&mut self) {
        CACHE.with(|cache| {
            cache.is_open.set(false);
            for (class, ring) in cache.rings.iter().enumerate() {
                for block in ring.iter().map(|it| it.replace(ptr::null_mut())).filter(|it| !it.is_null()) {
                    // SAFETY: the ring held it alone, and it has the class's layout.
                    unsafe { MiMalloc.dealloc(block, Class(class).layout()) };
                }
            }
        });
    }
}

// SAFETY: a block comes from mimalloc with at least the size and alignment asked for, and is at any time with one
// owner: a caller, one ring, or mimalloc. Nothing here unwinds.
unsafe impl GlobalAlloc for Cached {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's layout is not empty, and nor is a class's.
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        match CACHE.with(|cache| cache.pop(class)) {
            block if block.is_null() => unsafe { MiMalloc.alloc(class.layout()) },
            block => block,
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        #[cfg(target_os = "linux")]
        if layout.size() >= UNTOUCHED_BYTES {
            // SAFETY: the layout is not empty, and the new block has its size.
            return unsafe { zero_by_dropping_pages(MiMalloc.alloc(layout), layout.size()) };
        }
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: either way the block goes back with the layout that mimalloc gave it.
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        let spare = CACHE.with(|cache| cache.push(class, block));
        if !spare.is_null() {
            unsafe { MiMalloc.dealloc(spare, class.layout()) };
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for the new layout. The two blocks are distinct, and each
        // holds the shorter of the sizes.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (Class::of(layout), Class::of(wanted)) {
                (None, None) => MiMalloc.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

/// Zeroes `block` so that it takes memory only where it is later written, as a worker's receive buffer seldom is.
///
/// # Safety
///
/// `block` is null, or the caller's alone for `size` bytes, of which there are at least [`UNTOUCHED_BYTES`].
#[cfg(target_os = "linux")]
unsafe fn zero_by_dropping_pages(block: *mut u8, size: usize) -> *mut u8 {
    const LARGEST_PAGE_BYTES: usize = 64 * 1024;
    if block.is_null() {
        return block;
    }
    let head = block.addr().next_multiple_of(LARGEST_PAGE_BYTES) - block.addr();
    let pages = (size - head) / LARGEST_PAGE_BYTES * LARGEST_PAGE_BYTES;
    // SAFETY: all three parts lie in the block. mimalloc's memory is private and anonymous, so pages that are dropped
    // read as zeros.
    unsafe {
        if nix::libc::madvise(block.add(head).cast(), pages, nix::libc::MADV_DONTNEED) == 0 {
            block.write_bytes(0, head);
            block.add(head + pages).write_bytes(0, size - head - pages);
        } else {
            block.write_bytes(0, size);
        }
    }
    block
}

impl Cache {
    /// The newest block, or null.
    #[inline]
    fn pop(&self, Class(class): Class) -> *mut u8 {
        let top = self.tops[class].get();
        let block = self.rings[class][usize::from(top) % DEPTH].replace(ptr::null_mut());
        self.tops[class].set(top.wrapping_sub(u8::from(!block.is_null())));
        block
    }

    /// Returns a block for which there is no room, or null.
    #[inline]
    fn push(&self, Class(class): Class, block: *mut u8) -> *mut u8 {
        if !self.is_open.get() {
            return block;
        }
        let top = self.tops[class].get().wrapping_add(1);
        self.tops[class].set(top);
        self.rings[class][usize::from(top) % DEPTH].replace(block)
    }
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        ((1..=LARGEST_BYTES).contains(&layout.size()) && layout.align() <= ALIGN)
            .then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(bytes: usize) -> Self {
        let last_unit = (bytes - 1) / ALIGN;
        let shift = (last_unit | 4).ilog2() as usize - 2;
        Self(4 * shift + (last_unit >> shift))
    }

    #[inline]
    fn layout(self) -> Layout {
        let shift = (self.0 / 4).saturating_sub(1);
        // SAFETY: the size is at most `LARGEST_BYTES`, and the alignment a power of two.
        unsafe { Layout::from_size_align_unchecked(((self.0 - 4 * shift + 1) * ALIGN) << shift, ALIGN) }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_size_is_in_the_smallest_class_that_holds_it() {
        for size in 1..=LARGEST_BYTES {
            let Class(class) = Class::of_size(size);
            let room = Class(class).layout().size();
            assert!(size <= room && mimalloc::good_size(room) == room, "{size}");
            assert!(class == 0 || Class(class - 1).layout().size() < size, "{size}");
        }
    }

    #[test]
    fn the_newest_blocks_come_back_first_and_closing_keeps_none() {
        let (cache, layout) = (open(), Layout::new::<[u8; 100]>());
        let blocks: [_; DEPTH + 3] = std::array::from_fn(|_| unsafe { Cached.alloc(layout) });
        blocks.iter().for_each(|block| unsafe { Cached.dealloc(*block, layout) });
        let again: [_; DEPTH] = std::array::from_fn(|_| unsafe { Cached.alloc(layout) });
        assert!(again.iter().eq(blocks[3..].iter().rev()));
        again.iter().for_each(|block| unsafe { Cached.dealloc(*block, layout) });
        drop(cache);
        drop(std::hint::black_box(vec![1_u8; 100]));
        assert!(CACHE.with(|cache| cache.rings.iter().flatten().all(|block| block.get().is_null())));
    }

    #[test]
    fn a_large_zeroed_block_has_only_zeros_where_another_has_been() {
        for size in (0..40).map(|step| (1 << 20) - 3 + step * 20_011) {
            drop(std::hint::black_box(vec![1_u8; size]));
            assert!(std::hint::black_box(vec![0_u8; size]).iter().all(|&byte| byte == 0), "{size}");
        }
    }

    /// These tests run on this allocator, so vectors exercise it.
    #[test]
    fn blocks_keep_their_contents_through_any_mix_of_calls_and_threads() {
        let mut held: Vec<(u8, Vec<u8>)> = vec![Default::default(); 300];
        for seed in 0..8 {
            let mix = move || {
                let (_cache, mut rng) = (open(), Xoshiro256PlusPlus::seed_from_u64(seed));
                for _ in 0..20_000 {
                    let (mark, bytes) = &mut held[rng.random_range(0..300)];
                    assert!(bytes.iter().all(|byte| byte == mark));
                    let len = rng.random_range(0..2 * LARGEST_BYTES) >> rng.random_range(0..8);
                    match rng.random_range(0..3) {
                        0 => (*mark, *bytes) = (0, vec![0; len]),
                        1 => (*mark, *bytes) = (len as u8, vec![len as u8; len]),
                        _ => {
                            bytes.resize(len, *mark);
                            bytes.shrink_to_fit();
                        }
                    }
                }
                held
            };
            held = std::thread::spawn(mix).join().unwrap();
        }
    }
}
