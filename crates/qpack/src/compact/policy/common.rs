//! The state and the estimates of cost that the parts of the policy share.

use serde::{Deserialize, Serialize};

use super::residents::Residents;
use crate::compact::alphabet::Alphabet;
use crate::index::Absolute;
use crate::planning::forecast::{History, Moment};
use crate::planning::risk::Offer;

/// About what an insert costs beside its contents.
pub(super) const INSERT_BITS: usize = 24;

/// What every part of the policy works with.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Common {
    pub(super) moment: Moment,
    pub(super) history: History,
    pub(super) residents: Residents,
    /// The unacknowledged entries that the current block could use.
    #[serde(skip)]
    pub(super) offers: Vec<Offer>,
}

impl Common {
    pub(super) fn offer(&mut self, index: Absolute, saving_bits: usize) {
        self.offers.push(Offer { index, saving: saving_bits.div_ceil(8) });
    }
}

/// An estimate that spares cutting the text into pieces.
pub(super) fn literal_bits(text: &[u8]) -> usize {
    Alphabet::Text.bits(text).min(6 * text.len()) + 8
}
