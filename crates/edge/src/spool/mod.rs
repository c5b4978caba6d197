//! Keeps bytes that cannot move on yet: in memory while there is some to spare, and then in unlinked files.
//!
//! A [`Tape`] is written from start to end, and becomes [`Spooled`] bytes, which can be read any number of times.

mod disk;
mod room;
mod tape;

use std::net::SocketAddr;
use std::sync::Arc;

use larkwire_server::{Allowance, Hold};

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

    /// The most that it could ever keep.
    pub(crate) fn most_bytes(&self) -> u64 {
        self.spool.0.largest_share().max(tape::MEMORY_BYTES as u64)
    }

    /// Whether a body of this length could be kept now. Nothing is set aside, since the body may never come.
    pub(crate) async fn finds_room_for(&self, bytes: u64) -> bool {
        if bytes <= tape::MEMORY_BYTES as u64 {
            return true;
        }
        self.spool.0.review_budget(bytes).await;
        self.spool.0.has_room(self.peer, bytes)
    }

    /// The same, as far as that is known without asking the disk.
    pub(crate) fn may_have_room_for(&self, bytes: u64) -> bool {
        let disk = &self.spool.0;
        bytes <= tape::MEMORY_BYTES as u64 || disk.stated_budget.is_none() || disk.has_room(self.peer, bytes)
    }

    /// Counts memory that is held already.
    pub(crate) fn count(&self, bytes: usize) -> Option<Hold> {
        self.allowance.as_ref().map(|allowance| allowance.count(bytes))
    }

    fn spare_memory(&self, bytes: usize) -> Option<Hold> {
        self.allowance.as_ref()?.spare(bytes)
    }
}
