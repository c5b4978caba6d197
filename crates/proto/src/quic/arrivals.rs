//! Where each of the peer's packets falls among those before it.

#[derive(Debug, Default)]
pub(super) struct Arrivals {
    next_number: u64,
    /// Bit `n` stands for the packet `n` before the newest. noq remembers at least as many.
    seen: u128,
}

/// A packet that was decrypted.
#[derive(Debug, Clone, Copy)]
pub(super) struct Arrival {
    pub(super) number: u64,
    /// How many numbers are missing just before it. `None` if it was overtaken, or has come before.
    pub(super) skipped: Option<u64>,
}

impl Arrivals {
    /// Whether the packet has come before, or is too old to tell (RFC 9000 section 12.3).
    pub(super) fn is_duplicate(&self, number: u64) -> bool {
        let age = self.next_number.checked_sub(number + 1);
        age.is_some_and(|age| age >= u128::BITS.into() || self.seen >> age & 1 == 1)
    }

    pub(super) fn place(&mut self, number: u64) -> Arrival {
        let places = |count: u64| u32::try_from(count).unwrap_or(u32::MAX);
        let skipped = number.checked_sub(self.next_number);
        self.next_number = self.next_number.max(number + 1);
        self.seen = self.seen.unbounded_shl(places(skipped.map_or(0, |skipped| skipped + 1)))
            | 1u128.unbounded_shl(places(self.next_number - 1 - number));
        Arrival { number, skipped }
    }
}
