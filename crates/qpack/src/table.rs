//! The dynamic table (RFC 9204 section 3.2), the same at both ends.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::Fault;
use crate::field::ENTRY_OVERHEAD;
use crate::index::{Absolute, InsertCount};

/// A name and a value in the dynamic table.
#[derive(Debug, Clone)]
pub struct Entry {
    /// The field name.
    pub name: Bytes,
    /// The field value.
    pub value: Bytes,
}

impl Entry {
    /// What the entry counts for against the capacity.
    pub fn size(&self) -> usize {
        self.name.len() + self.value.len() + ENTRY_OVERHEAD
    }
}

/// A first-in, first-out list of entries. Whether an eviction is safe is the encoder's business.
#[derive(Debug, Default)]
pub(crate) struct Table {
    entries: VecDeque<Entry>,
    evicted: u64,
    size: usize,
    capacity: usize,
}

impl Table {
    pub(crate) fn insert_count(&self) -> InsertCount {
        InsertCount(self.evicted + self.entries.len() as u64)
    }

    pub(crate) fn capacity(&self) -> usize {
        self.capacity
    }

    pub(crate) fn size(&self) -> usize {
        self.size
    }

    pub(crate) fn get(&self, index: Absolute) -> Option<&Entry> {
        self.entries.get(usize::try_from(index.0.checked_sub(self.evicted)?).ok()?)
    }

    /// The entries, oldest first.
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = (Absolute, &Entry)> {
        self.entries.iter().enumerate().map(|(at, entry)| (Absolute(self.evicted + at as u64), entry))
    }

    /// The newest entry that must go for the table to shrink to `size`.
    pub(crate) fn last_to_evict(&self, size: usize) -> Option<Absolute> {
        let mut left = self.size;
        let doomed = self.iter().take_while(|(_, entry)| {
            let over = left > size;
            left -= entry.size();
            over
        });
        doomed.last().map(|(index, _)| index)
    }

    pub(crate) fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
        self.shrink_to(capacity);
    }

    /// Taking the entry by value means that it was copied before its source can be evicted.
    pub(crate) fn insert(&mut self, entry: Entry) -> Result<Absolute, Fault> {
        self.shrink_to(self.capacity.checked_sub(entry.size()).ok_or(Fault::EntryTooLarge)?);
        let index = Absolute(self.insert_count().0);
        self.size += entry.size();
        self.entries.push_back(entry);
        Ok(index)
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.size + self.entries.len() * SHARING_BYTES + self.entries.capacity() * size_of::<Entry>()
    }

    pub(crate) fn memory_bound(capacity: usize) -> usize {
        let entries = capacity / ENTRY_OVERHEAD;
        let slots = if entries == 0 { 0 } else { entries.next_power_of_two().max(4) };
        capacity + entries * SHARING_BYTES + slots * size_of::<Entry>()
    }

    fn shrink_to(&mut self, size: usize) {
        while self.size > size
            && let Some(entry) = self.entries.pop_front()
        {
            self.size -= entry.size();
            self.evicted += 1;
        }
    }
}

/// The reference counts of a shared name and value, beyond the 32 bytes that an entry is charged.
const SHARING_BYTES: usize = 2 * 24 - ENTRY_OVERHEAD;
