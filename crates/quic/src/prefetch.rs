//! Asks the processor for memory before it is needed.
//!
//! A busy worker finds a connection's state gone from the cache at each visit. One after another, its lines take
//! about 170 ns each. Asked for together they take about 6, so it pays to ask for too many.

use std::collections::VecDeque;
use std::ptr;

const LINE_BYTES: usize = 64;
/// The most that is fetched at one end of a ring.
const END_BYTES: usize = 256;
/// As `branches` numbers the caches.
const NEAREST_CACHE: i32 = 0;

/// Starts to bring `value` into the processor's cache, without what it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = ptr::from_ref(value).cast::<u8>();
    let bytes = start.addr() % LINE_BYTES + size_of_val(value);
    for offset in (0..bytes).step_by(LINE_BYTES) {
        branches::prefetch_read_data::<_, NEAREST_CACHE>(start.wrapping_add(offset));
    }
}

/// The same for both ends of a ring.
pub(crate) fn prefetch_ends<T>(ring: &VecDeque<T>) {
    let (front, back) = ring.as_slices();
    let (back, items) = (if back.is_empty() { front } else { back }, END_BYTES.div_ceil(size_of::<T>()));
    prefetch(&front[..items.min(front.len())]);
    prefetch(&back[back.len().saturating_sub(items)..]);
}
