//! The encoder: a policy decides, then the bookkeeping checks the decision and carries it out.

mod block;
mod growth;
mod plain;
pub mod policy;
mod state;

use growth::Growth;
pub use plain::{PLAIN_PREFIX, write_plain_lines};
use policy::{Policy, Source};
use state::EncoderState;

use crate::packable::Packable;
use crate::planning::{Hints, Message, Stats};
use crate::wire::instruction::DecoderInstruction;
use crate::wire::primitive::Reassembler;
use crate::{Error, Field, Limits, Minter, StreamId, compact};

/// Encodes one connection's header lists. It never fails and never waits: when the table cannot
/// help, it sends literals.
#[derive(Debug)]
pub struct Encoder {
    /// Taken when the peer's limits arrive.
    max_table_bytes: Option<usize>,
    /// What the table may grow to.
    flood_table_bytes: usize,
    growth: Growth,
    mode: Mode,
    is_peer_wide: bool,
    minter: Option<Minter>,
    time: Option<std::time::Duration>,
    decoder_stream: Reassembler,
    stats: Stats,
    /// As of the last block. It is asked for far more often than it changes.
    memory_bytes: usize,
}

#[derive(Debug)]
enum Mode {
    Standard { state: Box<EncoderState>, policy: Box<dyn Policy>, plan: Vec<Option<Source>> },
    Compact(Packable<compact::Encoder>),
}

impl Encoder {
    /// An encoder that will use at most `max_table_bytes` of the peer's table. It uses none until
    /// [`set_peer_limits`](Self::set_peer_limits).
    pub fn new(max_table_bytes: usize) -> Self {
        Self::with_policy(max_table_bytes, policy::Thrifty::default())
    }

    /// The same, with another policy for standard blocks.
    pub fn with_policy(max_table_bytes: usize, policy: impl Policy + 'static) -> Self {
        Self {
            max_table_bytes: Some(max_table_bytes),
            flood_table_bytes: 0,
            growth: Growth::default(),
            mode: Mode::Standard { state: Box::default(), policy: Box::new(policy), plan: Vec::new() },
            is_peer_wide: false,
            minter: None,
            time: None,
            decoder_stream: Reassembler::default(),
            stats: Stats::default(),
            memory_bytes: 0,
        }
    }

    /// Lets it use up to `table_bytes` of the peer's table once a flood of messages, or a field that keeps
    /// coming, finds too little room. Call it before [`set_peer_limits`](Self::set_peer_limits).
    #[must_use]
    pub fn growing_to(self, table_bytes: usize) -> Self {
        Self { flood_table_bytes: table_bytes, ..self }
    }

    /// An encoder for a table that starts at its full capacity, as the offline interop format
    /// assumes. On a live connection it starts at zero (RFC 9204 section 3.2.2).
    pub fn offline(limits: Limits) -> Self {
        let mut encoder = Self::new(limits.table_bytes);
        encoder.set_peer_limits(limits);
        if let Mode::Standard { state, .. } = &mut encoder.mode {
            state.table.set_capacity(limits.table_bytes);
            state.announced = true;
        }
        encoder
    }

    /// Lets compact blocks use more than 61 names and 128 entries, for a peer that has said that it takes them.
    /// Call it before [`set_peer_limits`](Self::set_peer_limits).
    pub fn allow_wide_table(&mut self) {
        self.is_peer_wide = true;
    }

    /// Takes the limits from the peer's SETTINGS, with `compact` set only if both ends want it.
    /// SETTINGS come once, so later calls change nothing.
    pub fn set_peer_limits(&mut self, limits: Limits) {
        let (Some(max_table_bytes), Mode::Standard { state, .. }) =
            (self.max_table_bytes.take(), &mut self.mode)
        else {
            return;
        };
        let capacity = limits.table_bytes.min(max_table_bytes);
        self.flood_table_bytes = self.flood_table_bytes.min(limits.table_bytes).max(capacity);
        if limits.compact && capacity >= compact::MIN_TABLE_BYTES {
            let (most, outstanding) = (self.flood_table_bytes, std::mem::take(&mut state.outstanding));
            let width = if self.is_peer_wide { compact::Width::of(most) } else { compact::Width::NARROW };
            self.mode = Mode::Compact(Packable::new(compact::Encoder::new(
                capacity,
                most,
                width,
                limits,
                outstanding,
            )));
        } else {
            (state.peer, state.max_capacity) = (limits, capacity);
        }
    }

    /// Lets compact blocks name this minter's IDs by their counters. The peer then learns its key.
    pub fn set_minter(&mut self, minter: Minter) {
        self.minter = Some(minter);
    }

    /// Says how long ago 1970 began. Compact blocks then send a timestamp of the present as its difference from that.
    pub fn set_time(&mut self, time: std::time::Duration) {
        self.time = Some(time);
    }

    /// Appends the block for `fields` to `block`, and at most `hints.instruction_credit` bytes for
    /// the encoder stream to `instructions`. The instructions must be sent even if the block is not.
    pub fn encode(
        &mut self,
        stream: StreamId,
        fields: &[Field],
        hints: Hints,
        block: &mut Vec<u8>,
        instructions: &mut Vec<u8>,
    ) {
        let (block_start, instructions_start) = (block.len(), instructions.len());
        let grow = self.growth.is_due(self.open_sections(), self.stats.refused_inserts);
        let stats = &mut self.stats;
        match &mut self.mode {
            Mode::Standard { state, policy, plan } => {
                let mut draft = state::Draft { state, stats, instructions, stream, hints };
                if grow {
                    draft.grow_to(self.flood_table_bytes);
                }
                plan.clear();
                plan.resize(fields.len(), None);
                policy.plan(fields, &mut draft, plan);
                block::write(draft, fields, plan, block);
                self.memory_bytes = state.table.memory_bytes() + policy.memory_bytes();
            }
            Mode::Compact(encoder) => {
                let encoder = encoder.open();
                if grow {
                    encoder.grow();
                }
                let message =
                    Message { stream, fields, hints, minter: self.minter.as_ref(), time: self.time };
                encoder.encode(message, stats, block, instructions);
                self.memory_bytes = encoder.memory_bytes();
            }
        }
        stats.sections += 1;
        stats.raw_bytes +=
            fields.iter().map(|field| field.name.len() + field.value.len()).sum::<usize>() as u64;
        stats.block_bytes += (block.len() - block_start) as u64;
        stats.instruction_bytes += (instructions.len() - instructions_start) as u64;
    }

    /// Applies the next bytes of the decoder stream, which may be cut anywhere.
    pub fn on_decoder_stream(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let applied = self.decoder_stream.feed(bytes, |input| {
            let instruction = DecoderInstruction::read(input)?;
            match &mut self.mode {
                Mode::Standard { state, .. } => {
                    state.outstanding.apply(instruction, state.table.insert_count())
                }
                Mode::Compact(encoder) => encoder.open().apply(instruction),
            }
        });
        applied.map_err(Error::DecoderStream)
    }

    /// How many blocks are unacknowledged: at most [`MAX_OPEN_SECTIONS`](crate::MAX_OPEN_SECTIONS).
    pub fn open_sections(&self) -> usize {
        match &self.mode {
            Mode::Standard { state, .. } => state.outstanding.len(),
            Mode::Compact(encoder) => encoder.peek().map_or(0, compact::Encoder::open_sections),
        }
    }

    /// Takes less memory until its next use, which is then slower. What it writes does not change.
    pub fn rest(&mut self) {
        if self.open_sections() == 0
            && let Mode::Compact(encoder) = &mut self.mode
        {
            encoder.pack();
        }
    }

    /// Frees its table and all that it has learned, once its connection has closed. Only the counters stay.
    pub fn close(&mut self) {
        *self = Self { stats: self.stats, ..Self::new(0) };
    }

    /// About how much heap its table and what it has learned take, while it is in use.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// The counters so far.
    pub fn stats(&self) -> Stats {
        self.stats
    }
}
