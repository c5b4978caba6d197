//! Keeps bytes that cannot move on yet: in memory while there is some to spare, and then in unlinked files.
//!
//! A [`Tape`] is written from start to end, and becomes [`Spooled`] bytes, which can be read any number of times.

mod disk;
mod room;
mod tape;

use std::net::SocketAddr;
use std::sync::Arc;

use larkwire::server::{Allowance, Hold};

pub(crate) use self::disk::{Disk, check_folder};
pub(crate) use self::tape::{NoRoom, Spooled, Tape};

/// One worker's way to the edge's disk. Its requests count references to this, and not to what all cores share.
#[repr(align(128))]
pub(crate) struct Spool(pub(crate) Arc<Disk>);

/// What one request may use, at its connection's cost.
#[derive(Clone)]
pub(crate) struct Share {
    spool: Arc<Spool>,
    /// Stands for the connection.
    peer: SocketAddr,
    allowance: Option<Allowance>,
}

impl Share {
    pub(crate) fn new(spool: Arc<Spool>, peer: SocketAddr, allowance: Option<Allowance>) -> Self {
        Self { spool, peer, allowance }
    }

    /// The most that it could keep if the edge had nothing else to do.
    pub(crate) fn most_bytes(&self) -> u64 {
        self.spool.0.largest_share().max(tape::MEMORY_BYTES as u64)
    }

    /// Whether a body of this length could be kept now. Nothing is set aside, since the body may never come.
    pub(crate) fn has_room_for(&self, bytes: u64) -> bool {
        bytes <= tape::MEMORY_BYTES as u64 || self.spool.0.has_room(self.peer, bytes)
    }

    /// Counts memory that is held already.
    pub(crate) fn count(&self, bytes: usize) -> Option<Hold> {
        self.allowance.as_ref().map(|allowance| allowance.count(bytes))
    }

    fn spare_memory(&self, bytes: usize) -> Option<Hold> {
        self.allowance.as_ref()?.spare(bytes)
    }
}
