//! When a block should refer to inserts that are not acknowledged yet (RFC 9204 section 2.1.2).
//!
//! A block waits for every insert below its Required Insert Count, used or not, so the choice is
//! how far past the Known Received Count to reach.

use crate::index::{Absolute, InsertCount};

/// What is known when the choice is made.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Risk {
    pub(crate) known_received: InsertCount,
    /// The inserts made before this block. Later ones travel with it, and share its fate.
    pub(crate) earlier: InsertCount,
    /// How many more streams may risk blocking.
    pub(crate) room: usize,
    pub(crate) open_sections: usize,
    pub(crate) interactive: bool,
}

/// An unacknowledged entry that a block could use.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Offer {
    pub(crate) index: Absolute,
    /// Bytes saved over the best acknowledged alternative.
    pub(crate) saving: usize,
}

/// A value that saves this much is a token or its like: spelling it out in every request of a burst
/// would delay them more than a rare wait does.
pub(crate) const TOKEN_BYTES: usize = 192;

/// The least saving for which a block that nobody is waiting on risks a wait, in bytes.
const PRICE: usize = 4;

impl Risk {
    /// Whether this block could use an unacknowledged entry that saves `saving` bytes.
    pub(crate) fn allows(&self, saving: usize) -> bool {
        self.is_free()
            || self.room > 0 && if self.interactive { self.is_urgent(saving) } else { saving >= PRICE }
    }

    /// Whether nothing is in flight, so that the block would wait only for inserts that travel with it.
    pub(crate) fn is_free(&self) -> bool {
        self.room > 0 && !self.interactive && self.open_sections == 0 && self.earlier == self.known_received
    }

    /// The inserts that the block may depend on.
    pub(crate) fn reach(&self, offers: &[Offer]) -> InsertCount {
        // Waiting for the last insert that pays brings all earlier ones for nothing.
        let total = offers.iter().map(|offer| offer.saving).sum();
        let pays = |offer: &&Offer| {
            offer.saving > 0 && self.allows(if self.interactive { offer.saving } else { total })
        };
        offers
            .iter()
            .filter(pays)
            .map(|offer| offer.index.required())
            .fold(self.known_received, InsertCount::max)
    }

    /// A cold start or a new token.
    fn is_urgent(&self, saving: usize) -> bool {
        saving >= TOKEN_BYTES || self.known_received == InsertCount::ZERO
    }
}
