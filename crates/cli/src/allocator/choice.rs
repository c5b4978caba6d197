//! An experiment: `ALLOCATOR` picks mimalloc (0), with stacks (1), huge pages (2) or both (3), jemalloc (4) or snmalloc (5).
#![expect(unsafe_code)]
use std::alloc::{GlobalAlloc, Layout};
use std::sync::LazyLock;

pub(super) struct Choice;

#[inline]
pub(super) fn which() -> u8 {
    static WHICH: LazyLock<u8> = LazyLock::new(|| {
        unsafe { nix::libc::getenv(c"ALLOCATOR".as_ptr()).as_ref() }.map_or(b'3', |c| *c as u8)
    });
    *WHICH
}

macro_rules! chosen {
    ($($call:tt)*) => {
        unsafe {
            match which() {
                b'0' | b'2' => mimalloc::MiMalloc.$($call)*,
                b'4' => tikv_jemallocator::Jemalloc.$($call)*,
                b'5' => snmalloc_rs::SnMalloc.$($call)*,
                _ => super::recycler::Recycler.$($call)*,
            }
        }
    };
}

unsafe impl GlobalAlloc for Choice {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if which() == b'2'
            && let Some(block) = super::huge_pages::alloc(layout)
        {
            return block;
        }
        chosen!(alloc(layout))
    }
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        chosen!(dealloc(block, layout))
    }
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        chosen!(alloc_zeroed(layout))
    }
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        if which() == b'2' && size.min(old.size()) <= 4096 {
            return unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(size, old.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(old.size()));
                    self.dealloc(block, old);
                }
                moved
            };
        }
        chosen!(realloc(block, old, size))
    }
}
