//! What a decoder advertises.

use serde::{Deserialize, Serialize};

use crate::field::ENTRY_OVERHEAD;

/// The limits that a decoder announces in SETTINGS, and then enforces.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// `SETTINGS_QPACK_MAX_TABLE_CAPACITY`. An encoder must be told the peer's exact value, since
    /// insert counts wrap by it.
    pub table_bytes: usize,
    /// `SETTINGS_QPACK_BLOCKED_STREAMS`. Zero means that no stream may block.
    pub blocked_streams: usize,
    /// `SETTINGS_MAX_FIELD_SECTION_SIZE`: the largest decoded list, as the sum of
    /// [`Field::size`](crate::Field::size).
    pub section_bytes: usize,
    /// Whether the decoder accepts compact blocks. It accepts standard ones either way.
    pub compact: bool,
}

impl Limits {
    /// MaxEntries of RFC 9204 section 4.5.1.1.
    pub(crate) fn max_entries(&self) -> u64 {
        (self.table_bytes / ENTRY_OVERHEAD) as u64
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { table_bytes: 4096, blocked_streams: 100, section_bytes: 64 * 1024, compact: false }
    }
}
