//! The decoder: blocked streams and acknowledgements, around a table that follows the encoder's.

mod standard;

use crate::index::InsertCount;
use crate::table::Table;
use crate::wire::instruction::DecoderInstruction;
use crate::wire::primitive::{Literal, MAX_INTEGER_BYTES, Reader, Reassembler};
use crate::wire::section::Prefix;
use crate::{Error, Fault, Field, Limits, StreamId};

/// [`Decoder::begin`] never needs more of a block than this.
pub const MAX_PREFIX_BYTES: usize = 2 * MAX_INTEGER_BYTES;

/// Decodes one connection's header blocks.
///
/// It keeps no bytes of a blocked block: they stay unread in the stream's flow-control window
/// (RFC 9204 section 2.2.1). After a connection error it must not be used again.
#[derive(Debug)]
pub struct Decoder {
    limits: Limits,
    table: Table,
    encoder_stream: Reassembler,
    /// Streams that had to wait, until they are reported, decoded or cancelled.
    waiting: Vec<(StreamId, InsertCount)>,
    /// The encoder's Known Received Count once it has read `instructions`.
    acknowledged: InsertCount,
    instructions: Vec<u8>,
}

/// A block whose prefix has been read. Give it to [`Decoder::decode`], or cancel its stream.
#[derive(Debug)]
pub struct Section {
    stream: StreamId,
    prefix: Prefix,
    prefix_bytes: usize,
}

impl Section {
    /// How many inserts the block waits for.
    pub fn required_insert_count(&self) -> u64 {
        self.prefix.required.0
    }
}

impl Decoder {
    /// A decoder that has advertised `limits`.
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            table: Table::default(),
            encoder_stream: Reassembler::default(),
            waiting: Vec::new(),
            acknowledged: InsertCount::ZERO,
            instructions: Vec::new(),
        }
    }

    /// A decoder whose table starts at its full capacity, as the offline interop format assumes.
    /// On a live connection it must start at zero (RFC 9204 section 3.2.2).
    pub fn offline(limits: Limits) -> Self {
        let mut decoder = Self::new(limits);
        decoder.table.set_capacity(limits.table_bytes);
        decoder
    }

    /// Applies the next bytes of the encoder stream, which may be cut anywhere.
    pub fn on_encoder_stream(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let Self { encoder_stream, table, limits, .. } = self;
        encoder_stream
            .feed(bytes, |input| standard::apply(input, table, limits))
            .map_err(Error::EncoderStream)
    }

    /// Reads the prefix at the start of a block, and counts the stream as blocked if it is.
    /// `None` asks for more bytes; if there are no more, the block is [`Fault::Truncated`].
    pub fn begin(&mut self, stream: StreamId, start_of_block: &[u8]) -> Result<Option<Section>, Error> {
        let mut input = Reader(start_of_block);
        let prefix = match Prefix::read(&mut input, self.limits.max_entries(), self.inserts()) {
            Ok(prefix) => prefix,
            Err(Fault::Truncated) => return Ok(None),
            Err(fault) => return Err(Error::Block(fault)),
        };
        let section = Section { stream, prefix, prefix_bytes: start_of_block.len() - input.0.len() };
        if !self.is_ready(&section) {
            self.forget(stream);
            if self.blocked_streams() >= self.limits.blocked_streams {
                return Err(Error::Block(Fault::TooManyBlockedStreams));
            }
            self.waiting.push((stream, prefix.required));
        }
        Ok(Some(section))
    }

    /// Whether every insert that the block needs has arrived.
    pub fn is_ready(&self, section: &Section) -> bool {
        section.prefix.required <= self.inserts()
    }

    /// A stream that was blocked and is now ready, longest waiting first. Each is reported once.
    pub fn next_unblocked(&mut self) -> Option<StreamId> {
        let at = self.waiting.iter().position(|&(_, required)| required <= self.inserts())?;
        Some(self.waiting.remove(at).0)
    }

    /// Decodes a block that [`is_ready`](Self::is_ready), prefix included, and acknowledges it.
    pub fn decode(&mut self, section: Section, whole_block: &[u8]) -> Result<Vec<Field>, Error> {
        let Section { stream, prefix, prefix_bytes } = section;
        self.forget(stream);
        let lines = whole_block.get(prefix_bytes..).ok_or(Error::Block(Fault::Truncated))?;
        let fields = standard::decode(lines, prefix, &self.table, self.limits.section_bytes)?;
        if prefix.required > InsertCount::ZERO {
            DecoderInstruction::SectionAcknowledgment(stream).write(&mut self.instructions);
            self.acknowledged = self.acknowledged.max(prefix.required);
        }
        Ok(fields)
    }

    /// Gives up on a stream that may still have undecoded blocks, which frees what they pin
    /// (RFC 9204 section 2.2.2.2). No block of that stream may be decoded afterwards.
    pub fn cancel(&mut self, stream: StreamId) {
        self.forget(stream);
        if self.limits.table_bytes > 0 {
            DecoderInstruction::StreamCancellation(stream).write(&mut self.instructions);
        }
    }

    /// Appends what is due on the decoder stream: acknowledgements and cancellations, then one
    /// increment for the inserts that those do not cover.
    pub fn take_instructions(&mut self, out: &mut Vec<u8>) {
        out.append(&mut self.instructions);
        self.instructions.shrink_to(KEPT_INSTRUCTION_BYTES);
        let inserts = self.inserts();
        if inserts > self.acknowledged {
            DecoderInstruction::InsertCountIncrement(inserts.0 - self.acknowledged.0).write(out);
            self.acknowledged = inserts;
        }
    }

    /// How many streams wait for an insert.
    pub fn blocked_streams(&self) -> usize {
        let inserts = self.inserts();
        self.waiting.iter().filter(|&&(_, required)| required > inserts).count()
    }

    /// How many inserts have arrived.
    pub fn insert_count(&self) -> u64 {
        self.inserts().0
    }

    /// Whether the encoder stream so far ends in the middle of an instruction.
    pub fn is_mid_instruction(&self) -> bool {
        self.encoder_stream.memory_bytes() > 0
    }

    /// The heap that the decoder holds, rounded up. See [`Limits::memory_bound`].
    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes()
            + self.encoder_stream.memory_bytes()
            + self.waiting.capacity() * size_of::<(StreamId, InsertCount)>()
            + self.instructions.capacity()
    }

    pub(crate) fn memory_bound(limits: &Limits) -> usize {
        let longest_instruction = Literal::MAX_EXPANSION * (limits.table_bytes + 2) + 2 * MAX_INTEGER_BYTES;
        let waiting =
            limits.blocked_streams.next_power_of_two().max(4) * size_of::<(StreamId, InsertCount)>();
        Table::memory_bound(limits.table_bytes) + longest_instruction + waiting + KEPT_INSTRUCTION_BYTES
    }

    fn inserts(&self) -> InsertCount {
        self.table.insert_count()
    }

    fn forget(&mut self, stream: StreamId) {
        self.waiting.retain(|&(waiting, _)| waiting != stream);
    }
}

const KEPT_INSTRUCTION_BYTES: usize = 64;
