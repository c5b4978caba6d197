//! The decoder: blocked streams and acknowledgements, around a table that follows the encoder's.

mod standard;

use bytes::Bytes;

use crate::index::InsertCount;
use crate::packable::Packable;
use crate::table::Table;
use crate::wire::instruction::DecoderInstruction;
use crate::wire::primitive::{Literal, MAX_INTEGER_BYTES, Reader, Reassembler};
use crate::wire::section::Prefix;
use crate::{Error, Fault, Field, Limits, StreamId, compact};

/// Decodes one connection's header blocks.
///
/// It keeps no bytes of a blocked block: they stay unread in the stream's flow-control window
/// (RFC 9204 section 2.2.1). After a connection error it must not be used again.
#[derive(Debug)]
pub struct Decoder {
    limits: Limits,
    table: Table,
    /// Takes the place of `table` once the encoder stream opens as a compact one.
    compact: Option<Packable<compact::Table>>,
    /// The insert count of either. Every packet asks for it, and must not have to fetch the table.
    inserts: InsertCount,
    /// What `compact` takes, which every visit asks for too.
    compact_bytes: usize,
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
    start: Start,
    /// The bytes that decoding need not read again.
    skipped: usize,
}

#[derive(Debug, Clone, Copy)]
enum Start {
    Standard(Prefix),
    Compact(compact::Header),
}

impl Section {
    /// How many inserts the block waits for.
    pub fn required_insert_count(&self) -> u64 {
        self.required().0
    }

    fn required(&self) -> InsertCount {
        match self.start {
            Start::Standard(prefix) => prefix.required,
            Start::Compact(header) => header.required,
        }
    }
}

impl Decoder {
    /// A decoder that has advertised `limits`.
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            table: Table::default(),
            compact: None,
            inserts: InsertCount::ZERO,
            compact_bytes: 0,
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
        let Self { encoder_stream, table, compact, limits, .. } = self;
        let applied = encoder_stream.feed(bytes, |input| match compact {
            Some(table) => compact::apply(input, table.open()),
            None if limits.compact
                && table.insert_count() == InsertCount::ZERO
                && input.peek()? == compact::OPENING =>
            {
                compact::read_opening(input, limits).map(|table| *compact = Some(Packable::new(table)))
            }
            None => standard::apply(input, table, limits),
        });
        self.inserts = compact.as_mut().map_or(table.insert_count(), |table| table.open().insert_count());
        self.recount();
        applied.map_err(Error::EncoderStream)
    }

    /// Reads the prefix at the start of a block, and counts the stream as blocked if it is.
    /// `None` asks for more bytes; if there are no more, the block is [`Fault::Truncated`].
    pub fn begin(&mut self, stream: StreamId, start_of_block: &[u8]) -> Result<Option<Section>, Error> {
        let section = match self.read_start(start_of_block) {
            Ok((start, skipped)) => Section { stream, start, skipped },
            Err(Fault::Truncated) => return Ok(None),
            Err(fault) => return Err(Error::Block(fault)),
        };
        if !self.is_ready(&section) {
            self.forget(stream);
            if self.blocked_streams() >= self.limits.blocked_streams {
                return Err(Error::Block(Fault::TooManyBlockedStreams));
            }
            self.waiting.push((stream, section.required()));
        }
        Ok(Some(section))
    }

    /// Whether every insert that the block needs has arrived.
    pub fn is_ready(&self, section: &Section) -> bool {
        section.required() <= self.inserts
    }

    /// A stream that was blocked and is now ready, longest waiting first. Each is reported once.
    pub fn next_unblocked(&mut self) -> Option<StreamId> {
        let at = self.waiting.iter().position(|&(_, required)| required <= self.inserts)?;
        Some(self.waiting.remove(at).0)
    }

    /// Decodes a block that [`is_ready`](Self::is_ready), prefix included, and acknowledges it.
    pub fn decode(&mut self, section: Section, whole_block: &[u8]) -> Result<Vec<Field>, Error> {
        self.forget(section.stream);
        if !self.is_ready(&section) {
            return Err(Error::Block(Fault::BadInsertCount));
        }
        let rest = whole_block.get(section.skipped..).ok_or(Error::Block(Fault::Truncated))?;
        let room = self.limits.section_bytes;
        let (fields, uses_table) = match section.start {
            Start::Standard(prefix) => {
                (standard::decode(rest, prefix, &self.table, room)?, prefix.required > InsertCount::ZERO)
            }
            Start::Compact(header) => {
                if let Some(packed @ Packable::Packed { .. }) = &mut self.compact {
                    packed.open();
                    self.recount();
                }
                let table = self.compact.as_ref().and_then(Packable::peek);
                (compact::decode(rest, header, table, room)?, header.uses_table())
            }
        };
        if uses_table {
            DecoderInstruction::SectionAcknowledgment(section.stream).write(&mut self.instructions);
            self.acknowledged = self.acknowledged.max(section.required());
        }
        Ok(fields)
    }

    /// The value of the one field called `name` in a block that [`is_ready`](Self::is_ready), found without
    /// decoding the other values. It changes nothing, so the block must still be decoded or its stream cancelled.
    ///
    /// `None` leaves the question to [`decode`](Self::decode): there may be no such field, several or a fault.
    /// So does a compact block, which has few literals to skip.
    pub fn peek(&self, section: &Section, whole_block: &[u8], name: &[u8]) -> Option<Bytes> {
        let Start::Standard(prefix) = section.start else { return None };
        standard::peek(whole_block.get(section.skipped..)?, prefix, &self.table, name)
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
        let inserts = self.inserts;
        if inserts > self.acknowledged {
            DecoderInstruction::InsertCountIncrement(inserts.0 - self.acknowledged.0).write(out);
            self.acknowledged = inserts;
        }
    }

    /// How many streams wait for an insert.
    pub fn blocked_streams(&self) -> usize {
        let inserts = self.inserts;
        self.waiting.iter().filter(|&&(_, required)| required > inserts).count()
    }

    /// How many inserts have arrived.
    pub fn insert_count(&self) -> u64 {
        self.inserts.0
    }

    /// Whether the encoder stream so far ends in the middle of an instruction.
    pub fn is_mid_instruction(&self) -> bool {
        self.encoder_stream.memory_bytes() > 0
    }

    /// Takes less memory until its next use, which is then slower.
    pub fn rest(&mut self) {
        self.compact.iter_mut().for_each(Packable::pack);
        self.recount();
        self.waiting.shrink_to_fit();
        self.instructions.shrink_to_fit();
    }

    /// The heap that the decoder holds, rounded up. See [`Limits::memory_bound`].
    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes()
            + self.compact_bytes
            + self.encoder_stream.memory_bytes()
            + self.waiting.capacity() * size_of::<(StreamId, InsertCount)>()
            + self.instructions.capacity()
    }

    /// A standard block with no references may come at any time, since the peer sends those until
    /// it has our SETTINGS.
    fn read_start(&self, block: &[u8]) -> Result<(Start, usize), Fault> {
        let marked = block.strip_prefix(&compact::MARK).filter(|_| self.limits.compact);
        let expected = Some(block).filter(|_| self.compact.is_some() && block.first() != Some(&0));
        if let Some(rest) = marked.or(expected) {
            return Ok((
                Start::Compact(compact::Header::read(rest, self.inserts)?),
                block.len() - rest.len(),
            ));
        }
        let mut input = Reader(block);
        let prefix = Prefix::read(&mut input, self.limits.max_entries(), self.inserts)?;
        Ok((Start::Standard(prefix), block.len() - input.0.len()))
    }

    fn recount(&mut self) {
        self.compact_bytes = match &self.compact {
            None => 0,
            Some(Packable::Open(table)) => table.memory_bytes(),
            Some(Packable::Packed { bytes, .. }) => bytes.len(),
        };
    }

    fn forget(&mut self, stream: StreamId) {
        self.waiting.retain(|&(waiting, _)| waiting != stream);
    }
}

const KEPT_INSTRUCTION_BYTES: usize = 64;

impl Limits {
    /// The most heap that a [`Decoder`] with these limits keeps between calls, whatever the peer
    /// sends, provided that the caller takes its instructions and its unblocked streams.
    /// Decoded lists belong to the caller.
    pub fn memory_bound(&self) -> usize {
        let longest_instruction = Literal::MAX_EXPANSION * (self.table_bytes + 2) + 2 * MAX_INTEGER_BYTES;
        let waiting = self.blocked_streams.next_power_of_two().max(4) * size_of::<(StreamId, InsertCount)>();
        let standard = Table::memory_bound(self.table_bytes) + longest_instruction;
        let compact =
            compact::Table::memory_bound(self.table_bytes) + compact::longest_instruction(self.table_bytes);
        standard.max(if self.compact { compact } else { 0 }) + waiting + KEPT_INSTRUCTION_BYTES
    }
}
