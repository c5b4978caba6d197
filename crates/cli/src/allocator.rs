//! The allocator, and the return of its free memory to the system.

use std::time::Duration;
use std::{io, thread};

/// A request makes over a hundred small allocations, and glibc's take a fifth of an edge's time.
#[global_allocator]
static ALLOCATOR: Recycler = Recycler;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// From now on, gives back pages that have been free for a few seconds.
///
/// mimalloc does so only in the course of allocating, so an idle process would stay at its peak size.
pub(crate) fn keep_sweeping() -> io::Result<()> {
    let sweep = || {
        loop {
            thread::sleep(SWEEP_INTERVAL);
            mimalloc::collect(false);
        }
    };
    thread::Builder::new().name("sweeper".into()).spawn(sweep).map(drop)
}

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use mimalloc::MiMalloc;
pub(crate) static DEPTH: AtomicUsize = AtomicUsize::new(0);
const CLASSES: usize = 48;
struct Recycler;
struct Shelves { counts: [Cell<u16>; CLASSES], blocks: [[Cell<*mut u8>; 256]; CLASSES] }
thread_local! { static SHELVES: Shelves = const { Shelves { counts: [const { Cell::new(0) }; CLASSES], blocks: [const { [const { Cell::new(std::ptr::null_mut()) }; 256] }; CLASSES] } }; }
#[inline(always)]
fn class(layout: Layout) -> Option<(usize, usize)> {
    let size = layout.size();
    if layout.align() > 16 || size > 32768 { return None; }
    if size <= 128 { let c = (size + 15) / 16; return Some((c, c * 16)); }
    let shift = (size - 1).ilog2() as usize - 2;
    let top = (size - 1) >> shift;
    Some((9 + (shift - 5) * 4 + (top - 4), (top + 1) << shift))
}
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Recycler {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 { unsafe {
        let Some((c, size)) = class(layout) else { return MiMalloc.alloc(layout) };
        SHELVES.with(|s| {
            let n = s.counts[c].get();
            if n == 0 { return MiMalloc.alloc(Layout::from_size_align_unchecked(size, 16)); }
            s.counts[c].set(n - 1);
            s.blocks[c][(n - 1) as u8 as usize].get()
        })
    } }
    #[inline]
    unsafe fn dealloc(&self, p: *mut u8, layout: Layout) { unsafe {
        let Some((c, size)) = class(layout) else { return MiMalloc.dealloc(p, layout) };
        SHELVES.with(|s| {
            let n = s.counts[c].get() as usize;
            if n >= DEPTH.load(Relaxed) || n * size > 262144 { return MiMalloc.dealloc(p, Layout::from_size_align_unchecked(size, 16)); }
            s.blocks[c][n as u8 as usize].set(p);
            s.counts[c].set(n as u16 + 1);
        })
    } }
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 { unsafe {
        if class(layout).is_none() { return MiMalloc.alloc_zeroed(layout); }
        let p = self.alloc(layout); if !p.is_null() { p.write_bytes(0, layout.size()); } p
    } }
    unsafe fn realloc(&self, p: *mut u8, layout: Layout, size: usize) -> *mut u8 { unsafe {
        let new = Layout::from_size_align_unchecked(size, layout.align());
        match (class(layout), class(new)) {
            (None, None) => MiMalloc.realloc(p, layout, size),
            (a, b) if a == b => p,
            _ => { let q = self.alloc(new); if !q.is_null() { q.copy_from_nonoverlapping(p, size.min(layout.size())); self.dealloc(p, layout); } q }
        }
    } }
}
