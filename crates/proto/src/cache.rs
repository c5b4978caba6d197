//! Asks the processor for memory before it is needed.
//!
//! A busy worker finds a connection's state gone from the cache at each visit. One after another, its lines take
//! about 170 ns each. Asked for together they take about 6, so it pays to ask for too many.
//!
//! A prefetch cannot fault and changes no result, so a stale or mistaken address only wastes time.
//! On processors other than x86-64 nothing is fetched.

use std::collections::VecDeque;

const LINE_BYTES: usize = 64;
/// The most that is fetched at one end of a list.
const END_BYTES: usize = 256;

/// An experiment: `PREFETCH` picks none (0), what safe code can name (1), or all (2).
pub(crate) fn level() -> u8 {
    static LEVEL: std::sync::LazyLock<u8> =
        std::sync::LazyLock::new(|| std::env::var("PREFETCH").map_or(2, |level| level.parse().unwrap()));
    *LEVEL
}

/// Addresses, which are never read or written through.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(crate) struct Span {
    pub(crate) start: usize,
    pub(crate) bytes: usize,
}

impl Span {
    pub(crate) fn of<T: ?Sized>(value: &T) -> Self {
        Self { start: std::ptr::from_ref(value).addr(), bytes: size_of_val(value) }
    }

    #[inline]
    pub(crate) fn prefetch(self) {
        let bytes = self.start % LINE_BYTES + self.bytes;
        (0..bytes.div_ceil(LINE_BYTES))
            .for_each(|line| arch::prefetch(self.start.wrapping_add(line * LINE_BYTES)));
    }
}

/// Starts to bring `value` into the processor's cache, without what it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    if level() > 0 {
        Span::of(value).prefetch();
    }
}

/// The same for both ends of a list, and the place where it grows.
pub(crate) fn prefetch_ends<T>(list: &[T]) {
    let Span { start, bytes } = Span::of(list);
    if bytes > 0 {
        let end = bytes.min(END_BYTES);
        Span { start, bytes: end }.prefetch();
        Span { start: start + bytes - end, bytes: end + size_of::<T>() }.prefetch();
    }
}

pub(crate) fn prefetch_queue<T>(queue: &VecDeque<T>) {
    let (front, back) = queue.as_slices();
    prefetch_ends(front);
    prefetch_ends(back);
}

pub(crate) use self::arch::words;

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "neither instruction has a safe form")]
mod arch {
    use std::arch::asm;
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    use std::ptr;

    #[inline]
    pub(super) fn prefetch(address: usize) {
        // SAFETY: every x86-64 processor has the instruction, and it takes any address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(ptr::without_provenance(address)) }
    }

    /// The words that make up `value`. Those in its padding are arbitrary, and only assembly may read them.
    pub(crate) fn words<T: ?Sized>(value: &T) -> impl Iterator<Item = usize> {
        (0..size_of_val(value) / size_of::<usize>() * usize::from(super::level() > 1)).map(move |index| {
            let (at, word);
            at = ptr::from_ref(value).cast::<usize>().wrapping_add(index);
            // SAFETY: the word lies within `value`, which is borrowed.
            unsafe { asm!("mov {}, [{}]", lateout(reg) word, in(reg) at, options(nostack, preserves_flags, readonly)) };
            word
        })
    }
}

#[cfg(not(target_arch = "x86_64"))]
mod arch {
    pub(super) fn prefetch(_: usize) {}

    pub(crate) fn words<T: ?Sized>(_: &T) -> impl Iterator<Item = usize> {
        std::iter::empty()
    }
}
