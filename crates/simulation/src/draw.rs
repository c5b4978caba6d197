//! The seed's draws. The product's own randomness comes from the same seed, through the [kernel](crate::kernel).

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;

/// No drawn body is longer.
const MOST_BYTES: usize = 1 << 20;

pub(crate) fn below(limit: usize) -> usize {
    rand::random_range(0..limit)
}

pub(crate) fn one_in(cases: usize) -> bool {
    below(cases) == 0
}

pub(crate) fn pick<T: Clone>(all: &[T]) -> T {
    all[below(all.len())].clone()
}

/// From 1 to `most`, with each order of magnitude as likely as the next.
pub(crate) fn size(most: usize) -> usize {
    (most as f64).powf(rand::random()).round() as usize
}

/// Evenly spread, up to so many milliseconds.
pub(crate) fn up_to(millis: u64) -> Duration {
    Duration::from_micros(rand::random_range(0..=millis * 1000))
}

/// Mostly short, and sometimes as long as so many milliseconds.
pub(crate) fn spell(millis: usize) -> Duration {
    Duration::from_millis(size(millis) as u64)
}

/// Each of `all` with an even chance. A run with few kinds of trouble reaches states that all of them at once would hide.
pub(crate) fn some_of<T: Clone>(all: &[T]) -> Vec<T> {
    all.iter().filter(|_| one_in(2)).cloned().collect()
}

pub(crate) fn bytes(length: usize) -> Bytes {
    static NOISE: LazyLock<Bytes> = LazyLock::new(|| {
        let mut noise = vec![0; 2 * MOST_BYTES];
        rand::fill(&mut noise[..]);
        noise.into()
    });
    let start = below(MOST_BYTES);
    NOISE.slice(start..start + length)
}

/// Hexadecimal digits.
pub(crate) fn text(length: usize) -> String {
    bytes(length).iter().map(|byte| char::from(b"0123456789abcdef"[usize::from(byte & 15)])).collect()
}
