//! Where each of the peer's packets falls among those before it.

#[derive(Debug, Default)]
pub(super) struct Arrivals {
    next_number: u64,
}

/// A packet that was decrypted.
#[derive(Debug, Clone, Copy)]
pub(super) struct Arrival {
    pub(super) number: u64,
    /// How many numbers are missing just before it. `None` if it was overtaken, or has come before.
    pub(super) skipped: Option<u64>,
}

impl Arrivals {
    pub(super) fn place(&mut self, number: u64) -> Arrival {
        let skipped = number.checked_sub(self.next_number);
        self.next_number = self.next_number.max(number + 1);
        Arrival { number, skipped }
    }
}
