//! The bookkeeping that keeps both tables in agreement, whatever a policy asks for.

use bytes::Bytes;

use crate::field::is_credential;
use crate::index::{Absolute, InsertCount};
use crate::planning::outstanding::Outstanding;
use crate::planning::risk::Risk;
use crate::planning::{Hints, Refusal, Stats};
use crate::static_table::StaticIndex;
use crate::table::{Entry, Table};
use crate::wire::instruction::{EncoderInstruction, Name};
use crate::{Field, Limits, StreamId};

/// The encoder's copy of the table, and what the decoder may still need of it.
#[derive(Debug)]
pub(super) struct EncoderState {
    pub(super) table: Table,
    /// A block pins its oldest entry, and so every later one: eviction goes in order.
    pub(super) outstanding: Outstanding<Absolute>,
    pub(super) peer: Limits,
    /// The capacity to announce before the first insert. It is within the peer's limit.
    pub(super) max_capacity: usize,
    pub(super) announced: bool,
}

impl Default for EncoderState {
    /// Until its SETTINGS arrive, a peer has no table (RFC 9204 section 3.2.3).
    fn default() -> Self {
        let peer = Limits { table_bytes: 0, blocked_streams: 0, ..Limits::default() };
        Self {
            table: Table::default(),
            outstanding: Outstanding::default(),
            peer,
            max_capacity: 0,
            announced: false,
        }
    }
}

/// A policy's only handle on the table while it plans one block. Every change is checked here.
#[derive(Debug)]
pub struct Draft<'a> {
    pub(super) state: &'a mut EncoderState,
    pub(super) stats: &'a mut Stats,
    pub(super) instructions: &'a mut Vec<u8>,
    pub(super) stream: StreamId,
    /// `instruction_credit` falls as instructions are written.
    pub(super) hints: Hints,
}

impl Draft<'_> {
    /// Inserts a field.
    pub fn insert(&mut self, field: &Field) -> Result<Absolute, Refusal> {
        if !field.is_indexable(is_credential(&field.name)) {
            return Err(Refusal::Sensitive);
        }
        self.insert_new(&field.name, &field.value)
    }

    /// Inserts a name with an empty value, for literals to refer to.
    pub fn insert_name(&mut self, name: &[u8]) -> Result<Absolute, Refusal> {
        self.insert_new(name, b"")
    }

    /// Inserts a copy of an entry.
    pub fn duplicate(&mut self, index: Absolute) -> Result<Absolute, Refusal> {
        let entry = self.entry(index).ok_or(Refusal::NoSuchEntry)?.clone();
        let source = self.state.table.insert_count().locate(index).map_err(|_| Refusal::NoSuchEntry)?;
        self.admit(entry.size(), EncoderInstruction::Duplicate(source))?;
        self.stats.duplicates += 1;
        self.state.table.insert(entry).map_err(|_| Refusal::TooLarge)
    }

    /// Changes the table's capacity.
    pub fn set_capacity(&mut self, capacity: usize) -> Result<(), Refusal> {
        if capacity > self.state.max_capacity || self.state.max_capacity == 0 {
            return Err(Refusal::TooLarge);
        }
        self.check_eviction(capacity)?;
        self.send(EncoderInstruction::SetCapacity(capacity as u64))?;
        self.state.table.set_capacity(capacity);
        self.state.announced = true;
        Ok(())
    }

    /// Counts a field that is spelled out although the policy wants it in the table.
    pub fn count_fallback(&mut self) {
        self.stats.literal_fallbacks += 1;
    }

    /// Counts an insert that the policy wanted, but holds back for lack of room.
    pub fn count_refusal(&mut self) {
        self.stats.refused_inserts += 1;
    }

    /// The entry at `index`, unless it is evicted.
    pub fn entry(&self, index: Absolute) -> Option<&Entry> {
        self.state.table.get(index)
    }

    /// The entries, oldest first.
    pub fn entries(&self) -> impl DoubleEndedIterator<Item = (Absolute, &Entry)> {
        self.state.table.iter()
    }

    /// The capacity that the next insert will find.
    pub fn capacity(&self) -> usize {
        if self.state.announced { self.state.table.capacity() } else { self.state.max_capacity }
    }

    /// The part of the capacity that no entry takes.
    pub fn free_bytes(&self) -> usize {
        self.capacity() - self.state.table.size()
    }

    /// The oldest entry that the decoder has not acknowledged. It may not exist yet.
    pub fn first_unacknowledged(&self) -> Absolute {
        Absolute(self.state.outstanding.known_received().0)
    }

    /// The oldest entry that may not be evicted (RFC 9204 section 2.1.1). It may not exist yet.
    pub fn first_pinned(&self) -> Absolute {
        self.state.outstanding.pins().copied().fold(self.first_unacknowledged(), Absolute::min)
    }

    /// How many blocks are unacknowledged.
    pub fn open_sections(&self) -> usize {
        self.state.outstanding.len()
    }

    /// How many more streams, this one included, may refer to unacknowledged entries.
    pub fn blocking_room(&self) -> usize {
        self.state.outstanding.blocking_room(self.stream, self.state.peer.blocked_streams)
    }

    /// Raises the capacity to `capacity`, which must be within the peer's limit.
    pub(super) fn grow_to(&mut self, capacity: usize) {
        let before = self.state.max_capacity;
        if capacity > before {
            self.state.max_capacity = capacity;
            if self.set_capacity(capacity).is_err() {
                self.state.max_capacity = before;
            }
        }
    }

    pub(super) fn risk(&self) -> Risk {
        self.state.outstanding.risk(
            self.stream,
            self.state.table.insert_count(),
            &self.state.peer,
            self.hints,
        )
    }

    /// The inserts that this block is allowed to depend on.
    pub(super) fn reach(&self) -> InsertCount {
        self.state.outstanding.reach(self.stream, self.state.table.insert_count(), &self.state.peer)
    }

    fn insert_new(&mut self, name: &[u8], value: &[u8]) -> Result<Absolute, Refusal> {
        let table = &self.state.table;
        let fixed = StaticIndex::with_name(name).first().copied();
        let dynamic =
            table.iter().rev().find(|(_, entry)| entry.name == name).and_then(|(index, entry)| {
                Some((table.insert_count().locate(index).ok()?, entry.name.clone()))
            });
        // The table keeps copies of its own, so that it never holds on to a caller's larger buffer.
        let (reference, kept_name) = match (fixed, dynamic) {
            (Some(fixed), Some((index, name))) if index.0 < fixed.get() => (Name::Dynamic(index), name),
            (Some(fixed), _) => (Name::Static(fixed), Bytes::from_static(fixed.name())),
            (None, Some((index, name))) => (Name::Dynamic(index), name),
            (None, None) => (Name::Literal(name), Bytes::copy_from_slice(name)),
        };
        let entry = Entry { name: kept_name, value: Bytes::copy_from_slice(value) };
        self.admit(entry.size(), EncoderInstruction::Insert { name: reference, value })?;
        self.stats.inserts += 1;
        self.state.table.insert(entry).map_err(|_| Refusal::TooLarge)
    }

    /// Sends `instruction`, if an entry of `size` bytes can safely be added.
    fn admit(&mut self, size: usize, instruction: EncoderInstruction<&[u8]>) -> Result<(), Refusal> {
        let rest = self.capacity().checked_sub(size).ok_or(Refusal::TooLarge)?;
        let announced = if self.state.announced { Ok(()) } else { self.set_capacity(self.capacity()) };
        let sent = announced.and_then(|()| self.check_eviction(rest)).and_then(|()| self.send(instruction));
        sent.inspect_err(|_| self.count_refusal())
    }

    fn check_eviction(&self, down_to: usize) -> Result<(), Refusal> {
        match self.state.table.last_to_evict(down_to) {
            Some(last) if last >= self.first_pinned() => Err(Refusal::Pinned),
            _ => Ok(()),
        }
    }

    fn send(&mut self, instruction: EncoderInstruction<&[u8]>) -> Result<(), Refusal> {
        let start = self.instructions.len();
        instruction.write(self.instructions);
        self.hints.spend(self.instructions, start)
    }
}
