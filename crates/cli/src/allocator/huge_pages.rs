//! Keeps small blocks in huge pages, where that takes almost no more memory.
//!
//! A visit to a connection touches dozens of pages, and each costs a walk of the page tables. Left to the kernel, huge
//! pages make an edge a quarter larger: they fill the unused parts of large blocks, and refill what was given back.
//! So small blocks get an arena of their own, which they pack densely, and only its full stretches are joined.

#![expect(unsafe_code, reason = "`mincore` and `MADV_COLLAPSE` have no safe wrapper")]

use std::alloc::Layout;
use std::fs;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::{Arena, Heap, ReserveOptions};
use nix::libc;
use nix::sys::prctl;

const PAGE_BYTES: usize = 4096;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const STRETCH_PAGES: usize = HUGE_PAGE_BYTES / PAGE_BYTES;
/// The arena fills from its start, so this many empty stretches in a row are taken for the end.
const LONGEST_GAP: usize = 64;
/// A larger block may have whole pages that are never touched.
const SMALL_BYTES: usize = PAGE_BYTES;
/// Addresses, not memory. It suffices for about 100,000 busy phones, and blocks beyond it are in small pages.
const ARENA_BYTES: usize = 8 << 30;
/// The most pages that joining one stretch may add to its 512. mimalloc gives back 16 at a time, and those stay away.
const MOST_MISSING: usize = 15;
/// From Linux 6.1. The `libc` crate has it for glibc only.
const MADV_COLLAPSE: libc::c_int = 25;

static SMALL: OnceLock<SmallBlocks> = OnceLock::new();

struct SmallBlocks {
    arena: Arena,
    heap: Heap,
    /// mimalloc searches long before it fails, so it is not asked again.
    full: AtomicBool,
}

/// From now on, keeps small blocks apart, unless the system has no huge pages of the usual size or forbids them.
pub(super) fn start() {
    let setting =
        |name| fs::read_to_string(format!("/sys/kernel/mm/transparent_hugepage/{name}")).unwrap_or_default();
    if setting("hpage_pmd_size").trim().parse() != Ok(HUGE_PAGE_BYTES)
        || setting("enabled").contains("[never]")
    {
        return;
    }
    let options = ReserveOptions { exclusive: true, commit: true, allow_large_pages: false };
    let Some(arena) = Arena::reserve_from_os(ARENA_BYTES, options) else { return };
    if let Some(heap) = Heap::try_new_in_arena(arena) {
        let _ = SMALL.set(SmallBlocks { arena, heap, full: false.into() });
    }
}

/// A block that mimalloc can free, if `layout` belongs in the arena.
#[inline]
pub(super) fn alloc(layout: Layout) -> Option<*mut u8> {
    let small = SMALL.get().filter(|small| layout.size() <= SMALL_BYTES && !small.full.load(Relaxed))?;
    let block = small.heap.alloc(layout);
    if block.is_null() {
        small.full.store(true, Relaxed);
    }
    (!block.is_null()).then_some(block)
}

/// Frees the calling thread's pages that have no block in use.
pub(super) fn collect() {
    SMALL.get().inspect(|small| small.heap.collect(false));
}

/// Has the kernel replace each full stretch of the arena with a huge page. Giving back a part splits it again.
pub(super) fn join() {
    let Some(small) = SMALL.get() else { return };
    let area = small.arena.area().cast::<u8>().as_ptr();
    let stretches =
        (area.align_offset(HUGE_PAGE_BYTES)..=ARENA_BYTES - HUGE_PAGE_BYTES).step_by(HUGE_PAGE_BYTES);
    let mut empty_run = 0;
    for stretch in stretches.map(|offset| area.wrapping_add(offset).cast()) {
        let missing = missing_pages(stretch);
        empty_run = if missing == STRETCH_PAGES { empty_run + 1 } else { 0 };
        if empty_run == LONGEST_GAP {
            break;
        } else if missing <= MOST_MISSING {
            collapse(stretch);
        }
    }
}

fn missing_pages(stretch: *mut libc::c_void) -> usize {
    let mut resident = [0; STRETCH_PAGES];
    // SAFETY: the kernel writes a byte for each page, and no page is smaller than `PAGE_BYTES`.
    unsafe { libc::mincore(stretch, HUGE_PAGE_BYTES, resident.as_mut_ptr()) };
    resident.iter().filter(|page| *page & 1 == 0).count()
}

/// It fails on older kernels, or with no huge page free, and the small pages then stay.
fn collapse(stretch: *mut libc::c_void) {
    // mimalloc has turned huge pages off for the whole process, which keeps the kernel from making its own.
    let were_off = prctl::get_thp_disable().unwrap_or(false);
    let _ = prctl::set_thp_disable(false);
    // SAFETY: this changes no byte, and the kernel holds up any thread that touches the stretch meanwhile.
    unsafe { libc::madvise(stretch, HUGE_PAGE_BYTES, MADV_COLLAPSE) };
    let _ = prctl::set_thp_disable(were_off);
}
