//! Counts the heap of the edge's threads. The phones and the backends run on the test's, which is left out.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]
#![allow(dead_code, reason = "each test program uses a part")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

static LIVE: AtomicIsize = AtomicIsize::new(0);
static PEAK: AtomicIsize = AtomicIsize::new(0);
static ALLOCATIONS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static LEFT_OUT: Cell<bool> = const { Cell::new(false) };
}

/// The most that other threads held while `work` ran on this one, above what they held before.
pub(crate) async fn peak_of(work: impl Future<Output = ()>) -> usize {
    LEFT_OUT.set(true);
    let before = LIVE.load(Relaxed);
    PEAK.store(before, Relaxed);
    work.await;
    (PEAK.load(Relaxed) - before) as usize
}

/// How often other threads allocated, or grew a block, while `work` ran on this one.
pub(crate) async fn allocations_of(work: impl Future<Output = ()>) -> usize {
    LEFT_OUT.set(true);
    let before = ALLOCATIONS.load(Relaxed);
    work.await;
    ALLOCATIONS.load(Relaxed) - before
}

/// What other threads hold now. Only differences mean anything.
pub(crate) fn live_bytes() -> isize {
    LEFT_OUT.set(true);
    LIVE.load(Relaxed)
}

struct Meter;

#[global_allocator]
static METER: Meter = Meter;

// SAFETY: each call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Meter {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn count(bytes: isize) {
    if !LEFT_OUT.get() {
        ALLOCATIONS.fetch_add(usize::from(bytes > 0), Relaxed);
        PEAK.fetch_max(LIVE.fetch_add(bytes, Relaxed) + bytes, Relaxed);
    }
}
