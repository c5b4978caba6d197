//! Counts every byte that the cache holds: while it arrives, while it is stored, and until its last reader has it.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

pub(super) struct Room {
    budget: usize,
    used: AtomicUsize,
}

/// Counts until it is dropped.
pub(super) struct Charge {
    room: Arc<Room>,
    bytes: usize,
}

/// Bytes whose memory is charged.
pub(super) struct Kept {
    data: Vec<u8>,
    charge: Charge,
}

/// The budget is used up.
pub(super) struct Full;

impl Room {
    pub(super) fn new(budget: usize) -> Arc<Self> {
        Arc::new(Self { budget, used: AtomicUsize::new(0) })
    }

    pub(super) fn budget(&self) -> usize {
        self.budget
    }

    pub(super) fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub(super) fn charge(self: &Arc<Self>, bytes: usize) -> Result<Charge, Full> {
        let mut charge = Charge { room: self.clone(), bytes: 0 };
        charge.grow_to(bytes)?;
        Ok(charge)
    }

    pub(super) fn keep(self: &Arc<Self>, capacity: usize) -> Result<Kept, Full> {
        Ok(Kept { charge: self.charge(capacity)?, data: Vec::with_capacity(capacity) })
    }
}

impl Charge {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    fn grow_to(&mut self, bytes: usize) -> Result<(), Full> {
        let more = bytes - self.bytes;
        let grown = |used: usize| (more <= self.room.budget - used).then(|| used + more);
        self.room.used.try_update(Relaxed, Relaxed, grown).map_err(|_| Full)?;
        self.bytes = bytes;
        Ok(())
    }

    fn shrink_to(&mut self, bytes: usize) {
        self.room.used.fetch_sub(self.bytes - bytes, Relaxed);
        self.bytes = bytes;
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl Kept {
    /// Adds `data`, unless that would make more than `most` bytes.
    pub(super) fn push(&mut self, data: &[u8], most: usize) -> Result<(), Full> {
        let needed = self.data.len() + data.len();
        if needed > most {
            return Err(Full);
        }
        if needed > self.charge.bytes {
            self.charge.grow_to(needed.next_power_of_two().min(most))?;
            self.data.reserve_exact(self.charge.bytes - self.data.len());
        }
        self.data.extend_from_slice(data);
        Ok(())
    }

    /// They stay charged until the last part of the result is dropped.
    pub(super) fn into_bytes(mut self) -> Bytes {
        // An allocator may shrink a block without freeing any of it.
        if self.data.len() < self.data.capacity() {
            self.data = self.data.clone();
        }
        self.charge.shrink_to(self.data.len());
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Kept {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}
