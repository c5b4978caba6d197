//! Hands out first the block that was freed last, which is still in the processor's cache.
//!
//! mimalloc uses up one page's free blocks before it returns to those freed since, so its next block is usually cold.
//! It also finds that block by reading the one before. Each thread here keeps a short stack for each size instead.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::{iter, ptr};

use mimalloc::MiMalloc;

/// Every block of a class has this alignment.
const ALIGN: usize = 16;
/// Classes are `ALIGN` apart up to here, and four to each doubling from here, as mimalloc's own are.
const EVEN_BYTES: usize = 128;
const LARGEST_BYTES: usize = 32 * 1024;
const CLASSES: usize = EVEN_BYTES / ALIGN + 4 * (LARGEST_BYTES / EVEN_BYTES).ilog2() as usize;
/// A stack is full at this many blocks, or once it holds this many bytes.
const STACK_BLOCKS: usize = 128;
const STACK_BYTES: usize = 16 * 1024;

/// mimalloc, behind each thread's stacks.
pub(super) struct Recycler;

/// The allocations that can take each other's blocks.
#[derive(Debug, Clone, Copy, PartialEq)]
struct Class {
    index: usize,
    bytes: usize,
}

struct Stacks {
    /// How many recalls this thread has answered.
    recalls: Cell<u32>,
    heights: [Cell<u8>; CLASSES],
    blocks: [[Cell<*mut u8>; STACK_BLOCKS]; CLASSES],
}

static RECALLS: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static STACKS: Stacks = const { Stacks::new() };
}

/// Has each thread empty its stacks when it next frees a block. One block keeps its whole page from the system.
pub(super) fn recall() {
    RECALLS.fetch_add(1, Relaxed);
}

// SAFETY: a block of a class is always got from mimalloc with the class's layout, which fits all of its members.
// It is in one stack at most, and only from its `dealloc` to its next `alloc`.
unsafe impl GlobalAlloc for Recycler {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let recycled = STACKS.try_with(|stacks| stacks.pop(class)).ok().flatten();
        recycled.unwrap_or_else(|| class.alloc())
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        if STACKS.try_with(|stacks| stacks.push(class, block)) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, class.layout()) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // mimalloc knows which pages are still zero, and leaves them untouched.
        unsafe { MiMalloc.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this is a layout.
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (from, to) if from == to => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(old.size()));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let last = layout.size().wrapping_sub(1);
        if layout.align() > ALIGN || last >= LARGEST_BYTES {
            return None;
        }
        // Below `EVEN_BYTES` the step is that of the doubling which ends there.
        let doubling = (last | (EVEN_BYTES - 1)).ilog2() as usize;
        let step = doubling - 2;
        let index = 4 * (doubling + 1 - EVEN_BYTES.ilog2() as usize) + (last >> step);
        Some(Self { index, bytes: ((last >> step) + 1) << step })
    }

    fn all() -> impl Iterator<Item = Self> {
        let after = |bytes: usize| Self::of(Layout::from_size_align(bytes + 1, ALIGN).ok()?);
        iter::successors(after(0), move |class| after(class.bytes))
    }

    /// A block that no stack had.
    #[inline(never)]
    fn alloc(self) -> *mut u8 {
        // SAFETY: no class is empty.
        super::huge_pages::alloc(self.layout()).unwrap_or_else(|| unsafe { MiMalloc.alloc(self.layout()) })
    }

    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: `ALIGN` is a power of two, and no class is near the limit on size.
        unsafe { Layout::from_size_align_unchecked(self.bytes, ALIGN) }
    }
}

impl Stacks {
    const fn new() -> Self {
        let blocks = [const { [const { Cell::new(ptr::null_mut()) }; STACK_BLOCKS] }; CLASSES];
        Self { recalls: Cell::new(0), heights: [const { Cell::new(0) }; CLASSES], blocks }
    }

    #[inline]
    fn pop(&self, class: Class) -> Option<*mut u8> {
        let height = self.heights[class.index].get().checked_sub(1)?;
        self.heights[class.index].set(height);
        Some(self.blocks[class.index][usize::from(height)].get())
    }

    /// Gives every block back to mimalloc.
    fn empty(&self) {
        for class in Class::all() {
            while let Some(block) = self.pop(class) {
                // SAFETY: it came from mimalloc with this layout, and nothing else has it.
                unsafe { MiMalloc.dealloc(block, class.layout()) }
            }
        }
    }

    #[cold]
    fn answer_recall(&self) {
        self.recalls.set(RECALLS.load(Relaxed));
        self.empty();
        // Only a page's own thread finds out that it has emptied.
        mimalloc::collect(false);
        super::huge_pages::collect();
    }

    /// Says whether there was room.
    #[inline]
    fn push(&self, class: Class, block: *mut u8) -> bool {
        if self.recalls.get() != RECALLS.load(Relaxed) {
            self.answer_recall();
        }
        let height = usize::from(self.heights[class.index].get());
        let fits = height < STACK_BLOCKS && height * class.bytes < STACK_BYTES;
        if fits {
            self.blocks[class.index][height].set(block);
            self.heights[class.index].set(height as u8 + 1);
        }
        fits
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        self.empty();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    fn layout(size: usize, align: usize) -> Layout {
        Layout::from_size_align(size, align).unwrap()
    }

    #[test]
    fn each_size_is_in_the_smallest_class_that_holds_it() {
        let classes: Vec<_> = Class::all().collect();
        assert!(classes.iter().map(|class| class.index).eq(0..CLASSES));
        for size in 1..=LARGEST_BYTES {
            assert_eq!(Class::of(layout(size, 1)).as_ref(), classes.iter().find(|class| class.bytes >= size));
        }
        assert_eq!(Class::of(layout(LARGEST_BYTES + 1, 1)), None);
        assert_eq!(Class::of(layout(64, 2 * ALIGN)), None);
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_shrink_and_pass_between_threads() {
        super::super::huge_pages::start();
        let mut blocks = vec![Vec::<u8>::new(); 200];
        for _ in 0..20 {
            let churn = move || {
                for step in 0..5000 {
                    let index = rand::random_range(0..blocks.len());
                    let (block, size) = (&mut blocks[index], rand::random_range(1..1 << (1 + step % 17)));
                    assert!(block.iter().all(|&byte| byte == index as u8));
                    if step % 5 == 0 {
                        *block = vec![0; size];
                        assert!(block.iter().all(|&byte| byte == 0));
                        block.clear();
                    }
                    block.resize(size, index as u8);
                    block.shrink_to_fit();
                    if step % 1000 == 0 {
                        recall();
                        super::super::huge_pages::join();
                    }
                }
                blocks
            };
            blocks = thread::spawn(churn).join().unwrap();
        }
    }
}
