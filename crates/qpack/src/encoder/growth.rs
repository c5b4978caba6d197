//! Lets the table grow in a flood.
//!
//! An entry holds its room until every block that used it is acknowledged. In a flood, values that live for less
//! than a round trip therefore need several times the room of those in use. Were it always so large, it would
//! fill with stale entries, and cost both ends memory. `journal/short-lived-values.md` has the figures.

/// More unacknowledged blocks than a screen's burst of requests leaves.
const FLOOD_SECTIONS: usize = 128;
/// This many refused inserts in one flood show that it is the table that is short.
const REFUSALS: u64 = 16;

/// Watches for a flood that the table is too small for.
#[derive(Debug, Default)]
pub(super) struct Growth {
    /// The count of refused inserts when the current flood began.
    refused_before: u64,
}

impl Growth {
    pub(super) fn is_due(&mut self, open_sections: usize, refused_inserts: u64) -> bool {
        if open_sections < FLOOD_SECTIONS {
            self.refused_before = refused_inserts;
        }
        refused_inserts - self.refused_before >= REFUSALS
    }
}
