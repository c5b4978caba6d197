//! The counts of one trip, or of many added up.

use std::collections::BTreeMap;

use crate::report::LinkBytes;

/// What connections and links have counted.
#[derive(Debug, Clone, Default)]
pub struct Totals {
    /// All UDP payload sent.
    pub link_bytes: LinkBytes,
    /// The most blocked streams on any one of the edge's connections.
    pub blocked_streams_peak: u64,
    /// The most decoder memory on any one of the edge's connections.
    pub decoder_bytes_peak: u64,
    /// Further counts, by name.
    pub counters: BTreeMap<&'static str, u64>,
}

impl Totals {
    pub(super) fn add(&mut self, other: &Self) {
        self.link_bytes += other.link_bytes;
        self.blocked_streams_peak = self.blocked_streams_peak.max(other.blocked_streams_peak);
        self.decoder_bytes_peak = self.decoder_bytes_peak.max(other.decoder_bytes_peak);
        other.counters.iter().for_each(|(name, count)| self.count(name, *count));
    }

    pub(crate) fn count(&mut self, name: &'static str, count: u64) {
        *self.counters.entry(name).or_default() += count;
    }
}
