//! Counters, so that a collapse of compression is never quiet.

/// What an [`Encoder`](crate::Encoder) has done since it was made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Stats {
    /// Header lists encoded.
    pub sections: u64,
    /// Their names and values, uncompressed.
    pub raw_bytes: u64,
    /// Their blocks.
    pub block_bytes: u64,
    /// The encoder stream.
    pub instruction_bytes: u64,
    /// New entries.
    pub inserts: u64,
    /// Entries copied away from the old end of the table.
    pub duplicates: u64,
    /// Inserts and duplicates that were wanted, but found no room or no flow-control credit.
    pub refused_inserts: u64,
    /// Fields spelled out although they belong in the table: the insert was refused, or the entry
    /// could not be used yet or any more.
    pub literal_fallbacks: u64,
    /// Blocks that referred to an unacknowledged insert, and so could block.
    pub risked_sections: u64,
    /// Interactive blocks that could wait for an insert that they do not use. The default policy
    /// lets them wait at all only on a cold start or for a large new value, such as a token.
    pub risked_on_unused_inserts: u64,
}

impl Stats {
    /// Counts a block that could block, perhaps on an insert that it leaves `unused`.
    pub(crate) fn count_risk(&mut self, hints: crate::Hints, unused: bool) {
        self.risked_sections += 1;
        self.risked_on_unused_inserts += u64::from(unused && hints.interactive);
    }
}
