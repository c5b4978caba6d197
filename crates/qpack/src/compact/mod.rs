//! Compact blocks: what two Larkwire ends use in place of standard field lines.
//!
//! The rules are QPACK's. Inserts travel in order on the encoder stream and count against the
//! table's capacity, a block depends on the table alone and says how many inserts it waits for, and
//! nothing leaves the table while it, or a block that uses it, is unacknowledged. Two things differ:
//!
//! - An entry may be a [pattern](pattern) with typed holes, or a [template](layout) for a whole
//!   list, so that a block carries little but the bits that are new.
//! - The encoder names the [slot](table) that an insert takes and the entries that leave. An entry
//!   in constant use never has to move, so it cannot pin the table.
//!
//! `docs/reference/protocol.md` has the wire format.

mod alphabet;
mod bits;
mod cells;
mod decode;
mod encoder_state;
mod header;
mod id;
mod instruction;
mod layout;
mod literal;
mod number;
mod pattern;
mod policy;
mod table;
mod write;

pub(crate) use decode::decode;
pub(crate) use header::{Header, MARK};
pub(crate) use instruction::{OPENING, apply, longest_instruction, read_opening};
pub(crate) use table::{Table, Width};

use serde::{Deserialize, Serialize};

use crate::planning::outstanding::Outstanding;
use crate::planning::{Message, Stats};
use crate::wire::instruction::DecoderInstruction;
use crate::{Fault, Limits};

/// A smaller table holds too little for compact blocks to pay.
pub(crate) const MIN_TABLE_BYTES: usize = 256;

/// The encoder's side of a connection that uses compact blocks.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Encoder {
    state: encoder_state::EncoderState,
    policy: policy::Policy,
}

impl Encoder {
    pub(crate) fn new<P>(
        capacity: usize,
        max_capacity: usize,
        width: Width,
        peer: Limits,
        outstanding: Outstanding<P>,
    ) -> Self {
        let table = Table::new(capacity, width);
        let state = encoder_state::EncoderState::new(table, max_capacity, peer, outstanding.restart());
        Self { state, policy: Default::default() }
    }

    /// Uses all of the capacity that the decoder was told of.
    pub(crate) fn grow(&mut self) {
        self.state.table.grow_to(self.state.max_capacity);
    }

    pub(crate) fn encode(
        &mut self,
        message: Message<'_>,
        stats: &mut Stats,
        block: &mut Vec<u8>,
        instructions: &mut Vec<u8>,
    ) {
        let mut draft = self.state.draft(message, stats, instructions);
        let mut plan = self.policy.plan(&mut draft);
        write::block(draft, &mut plan, block);
    }

    pub(crate) fn apply(&mut self, instruction: DecoderInstruction) -> Result<(), Fault> {
        self.state.outstanding.apply(instruction, self.state.table.insert_count())
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.state.table.memory_bytes() + self.policy.memory_bytes()
    }

    pub(crate) fn open_sections(&self) -> usize {
        self.state.outstanding.len()
    }
}
