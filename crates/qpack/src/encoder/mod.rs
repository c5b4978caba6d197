//! The encoder: a policy decides, then the bookkeeping checks the decision and carries it out.

mod block;
mod books;
mod outstanding;
pub mod policy;
mod stats;

use books::{Books, Draft};
pub use outstanding::MAX_OPEN_SECTIONS;
use outstanding::Outstanding;
use policy::{Policy, Source};
pub use stats::Stats;

use crate::table::Table;
use crate::wire::instruction::DecoderInstruction;
use crate::wire::primitive::Reassembler;
use crate::{Error, Field, Limits, Minter, StreamId};

/// Encodes one connection's header lists. It never fails and never waits: when the table cannot
/// help, it sends literals.
#[derive(Debug)]
pub struct Encoder {
    max_table_bytes: usize,
    limits_known: bool,
    minter: Option<Minter>,
    books: Books,
    policy: Box<dyn Policy>,
    plan: Vec<Option<Source>>,
    decoder_stream: Reassembler,
    stats: Stats,
}

/// What the encoder should know about one message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Hints {
    /// Someone is waiting on this message. Outside a cold start or a new token, its block never
    /// waits for an insert that it does not use.
    pub interactive: bool,
    /// How many bytes the encoder stream can take now (RFC 9204 section 2.1.3).
    pub instruction_credit: usize,
}

impl Default for Hints {
    fn default() -> Self {
        Self { interactive: false, instruction_credit: usize::MAX }
    }
}

impl Encoder {
    /// An encoder that will use at most `max_table_bytes` of the peer's table. It uses none until
    /// [`set_peer_limits`](Self::set_peer_limits).
    pub fn new(max_table_bytes: usize) -> Self {
        Self::with_policy(max_table_bytes, policy::SecondSight::default())
    }

    /// The same, with another policy for standard blocks.
    pub fn with_policy(max_table_bytes: usize, policy: impl Policy + 'static) -> Self {
        let peer = Limits { table_bytes: 0, blocked_streams: 0, section_bytes: usize::MAX, compact: false };
        Self {
            max_table_bytes,
            limits_known: false,
            minter: None,
            books: Books {
                table: Table::default(),
                outstanding: Outstanding::new(),
                peer,
                max_capacity: 0,
                announced: false,
            },
            policy: Box::new(policy),
            plan: Vec::new(),
            decoder_stream: Reassembler::default(),
            stats: Stats::default(),
        }
    }

    /// Takes the limits from the peer's SETTINGS, with `compact` set only if both ends want it.
    /// SETTINGS come once, so later calls change nothing.
    pub fn set_peer_limits(&mut self, limits: Limits) {
        if !std::mem::replace(&mut self.limits_known, true) {
            self.books.peer = limits;
            self.books.max_capacity = limits.table_bytes.min(self.max_table_bytes);
        }
    }

    /// Lets compact blocks name this minter's IDs by their counters. The peer then learns its key.
    pub fn set_minter(&mut self, minter: Minter) {
        self.minter = Some(minter);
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
        let mut draft = Draft { books: &mut self.books, stats: &mut self.stats, instructions, stream, hints };
        self.plan.clear();
        self.plan.resize(fields.len(), None);
        self.policy.plan(fields, &mut draft, &mut self.plan);
        block::write(draft, fields, &self.plan, block);

        self.stats.sections += 1;
        self.stats.raw_bytes +=
            fields.iter().map(|field| field.name.len() + field.value.len()).sum::<usize>() as u64;
        self.stats.block_bytes += (block.len() - block_start) as u64;
        self.stats.instruction_bytes += (instructions.len() - instructions_start) as u64;
    }

    /// Applies the next bytes of the decoder stream, which may be cut anywhere.
    pub fn on_decoder_stream(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let Books { table, outstanding, .. } = &mut self.books;
        self.decoder_stream
            .feed(bytes, |input| outstanding.apply(DecoderInstruction::read(input)?, table.insert_count()))
            .map_err(Error::DecoderStream)
    }

    /// How many blocks are unacknowledged: at most [`MAX_OPEN_SECTIONS`].
    pub fn open_sections(&self) -> usize {
        self.books.outstanding.len()
    }

    /// The counters so far.
    pub fn stats(&self) -> Stats {
        self.stats
    }
}
