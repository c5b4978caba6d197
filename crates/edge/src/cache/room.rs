//! Counts every byte that the cache holds: while it arrives, while it is stored, and until its last reader has it.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

const FIRST_GROWTH_BYTES: usize = 4096;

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

    /// Charges for `data`, which is copied only if it shares its memory or has some to spare.
    pub(super) fn adopt(self: &Arc<Self>, data: Bytes) -> Result<Bytes, Bytes> {
        match self.charge(data.len()) {
            Ok(charge) => Ok(Kept { charge, data: data.into() }.into_bytes()),
            Err(Full) => Err(data),
        }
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
    /// To be filled up to its capacity, which is charged.
    pub(super) fn block(&mut self) -> &mut Vec<u8> {
        &mut self.data
    }

    /// Doubles its capacity, but to no more than `most` bytes.
    pub(super) fn grow(&mut self, most: usize) -> Result<(), Full> {
        if self.charge.bytes >= most {
            return Err(Full);
        }
        self.charge.grow_to((2 * self.charge.bytes).max(FIRST_GROWTH_BYTES).min(most))?;
        self.data.reserve_exact(self.charge.bytes - self.data.len());
        Ok(())
    }

    pub(super) fn append(&mut self, more: &[u8], most: usize) -> Result<(), Full> {
        let length = self.data.len() + more.len();
        if length > most {
            return Err(Full);
        }
        if length > self.charge.bytes {
            self.charge.grow_to(length.next_power_of_two().min(most))?;
            self.data.reserve_exact(self.charge.bytes - self.data.len());
        }
        self.data.extend_from_slice(more);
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
