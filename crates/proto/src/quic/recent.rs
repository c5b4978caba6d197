//! Connection IDs that were in use a moment ago, which must not be answered with a stateless reset.
//!
//! When a phone changes address, it retires its connection ID on the new path while packets that bear it are
//! still queued on the old one. A reset for those can end the live connection, since some clients go on
//! honouring a retired ID's token.

use std::time::{Duration, Instant};

use noq_proto::ConnectionHandle;

use super::wire::is_short_header;

/// Longer than a cellular uplink's queue.
const STRAGGLE: Duration = Duration::from_secs(2);
/// IDs that share a slot displace each other, which only brings back the reset.
const SLOTS: u64 = 4093;

/// The first 8 bytes of a connection ID.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Prefix(u64);

#[derive(Default)]
pub(super) struct RecentIds(Vec<Option<(Prefix, Instant, ConnectionHandle)>>);

impl Prefix {
    /// Of a datagram with a short header, the only kind that is answered with a reset.
    pub(super) fn of(datagram: &[u8]) -> Option<Self> {
        let id = datagram.get(1..)?.first_chunk().filter(|_| is_short_header(datagram))?;
        Some(Self(u64::from_le_bytes(*id)))
    }

    fn slot(self) -> usize {
        (self.0 % SLOTS) as usize
    }
}

impl RecentIds {
    pub(super) fn insert(&mut self, now: Instant, id: Prefix, owner: ConnectionHandle) {
        self.0.resize(SLOTS as usize, None);
        self.0[id.slot()] = Some((id, now, owner));
    }

    /// A connection that is gone has nothing to protect, and its peer should hear of that at once.
    pub(super) fn forget(&mut self, gone: ConnectionHandle) {
        for slot in &mut self.0 {
            slot.take_if(|(_, _, owner)| *owner == gone);
        }
    }

    pub(super) fn contains(&self, now: Instant, id: Prefix) -> bool {
        matches!(self.0.get(id.slot()), Some(&Some((seen, at, _))) if seen == id && now < at + STRAGGLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_spared_only_for_a_moment_after_its_last_use() {
        let [used, other] = [0x41, 0x42].map(|byte| Prefix::of(&[byte; 30]).unwrap());
        let (mut recent, now) = (RecentIds::default(), Instant::now());
        recent.insert(now, used, ConnectionHandle(7));
        assert!(recent.contains(now + STRAGGLE / 2, used));
        assert!(!recent.contains(now + STRAGGLE, used));
        assert!(!recent.contains(now, other));
        recent.forget(ConnectionHandle(7));
        assert!(!recent.contains(now, used));
    }
}
