//! One header list to encode, and what it may spend on inserts.

use crate::{Field, Minter, StreamId};

/// What the encoder should know about one message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Hints {
    /// Someone is waiting on this message. Outside a cold start or a new token, its block never
    /// waits for an insert.
    pub interactive: bool,
    /// How many bytes the encoder stream can take now (RFC 9204 section 2.1.3).
    pub instruction_credit: usize,
}

/// One header list on its way through the encoder.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Message<'a> {
    pub(crate) stream: StreamId,
    pub(crate) fields: &'a [Field],
    pub(crate) hints: Hints,
    pub(crate) minter: Option<&'a Minter>,
    /// The time since 1970, if the encoder has been told.
    pub(crate) time: Option<std::time::Duration>,
}

/// Why the table was not changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    /// It would evict an entry that is unacknowledged, or that an unacknowledged block refers to.
    Pinned,
    /// The encoder stream has too little flow-control credit (RFC 9204 section 2.1.3).
    NoCredit,
    /// The entry is larger than the table, or the capacity larger than the limit.
    TooLarge,
    /// The value must stay out of the table (RFC 9204 section 7.1).
    Sensitive,
    /// The entry to duplicate is not in the table.
    NoSuchEntry,
}

impl Hints {
    /// Charges the instruction that starts at `start` to the credit, or takes it back.
    pub(crate) fn spend(&mut self, instructions: &mut Vec<u8>, start: usize) -> Result<(), Refusal> {
        let Some(left) = self.instruction_credit.checked_sub(instructions.len() - start) else {
            instructions.truncate(start);
            return Err(Refusal::NoCredit);
        };
        self.instruction_credit = left;
        Ok(())
    }
}

impl Default for Hints {
    fn default() -> Self {
        Self { interactive: false, instruction_credit: usize::MAX }
    }
}
