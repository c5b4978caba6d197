//! A worker's memory, and who may have how much of it.
//!
//! Memory is either *reserved* or *lent*. A connection reserves, for life, all that its peer can make it hold
//! without asking: the windows and tables that it was promised. What the server can say no to (a running
//! request, a response that waits to be acknowledged) is lent from the rest.
//!
//! A connection may borrow up to a fixed fraction of what is still free. One phone alone can so have plenty,
//! a crowd of greedy ones settles at equal shares, and some is always left for a newcomer.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use larkwire_proto::Config;

const KIB: usize = 1024;
/// The send buffer that a connection keeps however short memory is.
const LEAST_SEND_BUFFER: usize = larkwire_proto::quic::LEAST_SEND_BUFFER as usize;
/// The receive window once memory is no longer plentiful. It is still thrice what a phone's uplink holds.
const NARROW_WINDOW: u32 = 64 * 1024;

/// One worker's memory. Only that worker changes it.
#[derive(Debug)]
pub(super) struct Budget {
    limit: usize,
    reserved: AtomicUsize,
    lent: AtomicUsize,
    /// How many connections hold a [`SendBuffer`] now.
    senders: AtomicUsize,
}

/// One connection's part of a [`Budget`], which it returns when dropped.
pub(super) struct Account {
    budget: Arc<Budget>,
    reserved: usize,
    lent: AtomicUsize,
}

/// Memory lent to an [`Account`], until it is dropped.
pub(super) struct Loan {
    account: Arc<Account>,
    bytes: usize,
}

/// A connection's room for unacknowledged responses. While it has any work, all of the room counts as lent.
pub(super) struct SendBuffer {
    loan: Loan,
    wanted: u32,
    granted: u32,
    in_use: bool,
}

/// What an HTTP/3 connection may be promised, from the most generous down.
#[derive(Clone)]
pub(super) struct Offers {
    full: Arc<Config>,
    /// A narrow window, and streams for four screens of tiles.
    narrow: Arc<Config>,
    /// Streams for two.
    frugal: Arc<Config>,
}

impl Budget {
    pub(super) fn new(limit: usize) -> Self {
        Self { limit, reserved: 0.into(), lent: 0.into(), senders: 0.into() }
    }

    /// Reserves `bytes` for a new connection. An eighth of the budget is kept back for lending.
    pub(super) fn open(self: &Arc<Self>, bytes: usize) -> Option<Arc<Account>> {
        if self.reserved() + self.lent().max(self.limit / 8) + bytes > self.limit {
            return None;
        }
        self.reserved.fetch_add(bytes, Relaxed);
        Some(Arc::new(Account { budget: self.clone(), reserved: bytes, lent: AtomicUsize::new(0) }))
    }

    pub(super) fn limit(&self) -> usize {
        self.limit
    }

    pub(super) fn reserved(&self) -> usize {
        self.reserved.load(Relaxed)
    }

    pub(super) fn lent(&self) -> usize {
        self.lent.load(Relaxed)
    }

    /// What is left to lend. The last quarter is for interactive requests alone.
    fn free(&self, interactive: bool) -> usize {
        let pool = self.limit.saturating_sub(self.reserved());
        pool.saturating_sub(self.lent() + if interactive { 0 } else { pool / 4 })
    }
}

impl Account {
    /// Borrows `bytes`, unless that would leave this connection with more than half as much as is free.
    pub(super) fn borrow(self: &Arc<Self>, bytes: usize, interactive: bool) -> Option<Loan> {
        let mut loan = self.empty_loan();
        // An interactive request does not answer for the tiles beside it.
        let held = if interactive { self.lent.load(Relaxed) / 4 } else { self.lent.load(Relaxed) };
        (held + bytes <= self.budget.free(interactive) / 2).then(|| {
            loan.resize(bytes);
            loan
        })
    }

    fn empty_loan(self: &Arc<Self>) -> Loan {
        Loan { account: self.clone(), bytes: 0 }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.budget.reserved.fetch_sub(self.reserved, Relaxed);
    }
}

impl Loan {
    /// Records what is in use, whether or not it could have been borrowed.
    fn resize(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        if change != 0 {
            self.account.lent.fetch_add(change, Relaxed);
            self.account.budget.lent.fetch_add(change, Relaxed);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl SendBuffer {
    pub(super) fn new(account: &Arc<Account>, wanted: u32) -> Self {
        Self { loan: account.empty_loan(), wanted, granted: wanted, in_use: false }
    }

    /// Takes an even share of what is free, and returns the buffer's size if that changes it.
    pub(super) fn renew(&mut self, unacked: usize, queued: usize) -> Option<u32> {
        let budget = &self.loan.account.budget;
        if !std::mem::replace(&mut self.in_use, true) {
            budget.senders.fetch_add(1, Relaxed);
        }
        let share = LEAST_SEND_BUFFER + budget.free(false) / (budget.senders.load(Relaxed) + 8);
        // Rounded down, so that it changes seldom.
        let granted = if share < self.wanted as usize { 1 << share.ilog2() } else { self.wanted };
        self.loan.resize(unacked.max(granted as usize).saturating_sub(LEAST_SEND_BUFFER) + queued);
        (std::mem::replace(&mut self.granted, granted) != granted).then_some(granted)
    }

    pub(super) fn release(&mut self) {
        if std::mem::take(&mut self.in_use) {
            self.loan.account.budget.senders.fetch_sub(1, Relaxed);
            self.loan.resize(0);
        }
    }
}

impl Drop for SendBuffer {
    fn drop(&mut self) {
        self.release();
    }
}

impl Offers {
    pub(super) fn new(full: Config) -> Self {
        let narrowed = |streams: u32| {
            let mut config = full.clone();
            let quic = &mut config.quic;
            // A whole header block must fit, beside the inserts that it may wait for.
            let least = u32::try_from(2 * full.headers.section_bytes).unwrap_or(u32::MAX);
            quic.connection_window = quic.connection_window.min(NARROW_WINDOW.max(least));
            // One unread upload must not stop the connection's other requests.
            quic.stream_window = quic.stream_window.min(quic.connection_window / 8 * 5);
            quic.bidi_streams = quic.bidi_streams.min(streams);
            Arc::new(config)
        };
        Self { narrow: narrowed(256), frugal: narrowed(128), full: Arc::new(full) }
    }

    pub(super) fn full(&self) -> &Config {
        &self.full
    }

    /// The best offer that `budget` can afford, with its reservation.
    pub(super) fn make(&self, budget: &Arc<Budget>) -> Option<(Arc<Config>, Arc<Account>)> {
        let config = match budget.reserved() + reservation(&self.full) {
            total if total <= budget.limit / 16 => &self.full,
            total if total <= budget.limit / 4 => &self.narrow,
            _ => &self.frugal,
        };
        Some((config.clone(), budget.open(reservation(config))?))
    }
}

fn reservation(config: &Config) -> usize {
    config.memory_bound() - config.quic.send_buffer as usize + LEAST_SEND_BUFFER
}

/// Three quarters of the memory of the machine or the container, or 4 GiB where that cannot be read.
pub(super) fn default_bytes() -> usize {
    let read = |path: &str| std::fs::read_to_string(path).ok();
    let machine = read("/proc/meminfo").and_then(|text| {
        let kib = text.strip_prefix("MemTotal:")?.split_whitespace().next()?;
        kib.parse::<usize>().ok()?.checked_mul(KIB)
    });
    let group =
        read("/proc/self/cgroup").and_then(|text| Some(text.lines().last()?.strip_prefix("0::")?.to_owned()));
    let limits = std::path::Path::new(group.as_deref().unwrap_or("/")).ancestors().filter_map(|group| {
        read(&format!("/sys/fs/cgroup{}/memory.max", group.display()))?.trim().parse::<usize>().ok()
    });
    limits.chain(machine).min().map_or(u32::MAX as usize, |bytes| bytes / 4 * 3)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;
    const REQUEST_BYTES: usize = 32 * KIB;

    fn borrow_all(account: &Arc<Account>, interactive: bool) -> Vec<Loan> {
        std::iter::from_fn(|| account.borrow(REQUEST_BYTES, interactive)).collect()
    }

    #[test]
    fn sixteen_gibibytes_hold_30_000_phones_at_their_worst() {
        let (budget, offers) = (Arc::new(Budget::new(16 << 30)), Offers::new(Config::server()));
        let phones: Vec<_> = std::iter::from_fn(|| offers.make(&budget)).collect();
        assert!(phones.len() >= 30_000, "only {} fit", phones.len());
        assert!(budget.reserved() <= budget.limit() / 8 * 7);
        drop(phones);
        assert_eq!(budget.reserved(), 0);
    }

    #[test]
    fn one_phone_cannot_take_the_budget() {
        let budget = Arc::new(Budget::new(64 * MIB));
        let (greedy, modest) = (budget.open(MIB).unwrap(), budget.open(MIB).unwrap());
        let loans = (borrow_all(&greedy, false), borrow_all(&greedy, true));
        assert!(budget.lent() < 48 * MIB);
        assert!(borrow_all(&modest, true).len() >= 60);
        drop(loans);
        assert_eq!(budget.lent(), 0);
    }

    #[test]
    fn a_crowd_stays_in_the_budget_and_leaves_room_for_interactive_requests() {
        let budget = Arc::new(Budget::new(64 * MIB));
        let crowd: Vec<_> = (0..200).map(|_| budget.open(128 * KIB).unwrap()).collect();
        let _tiles: Vec<_> = crowd.iter().map(|phone| borrow_all(phone, false)).collect();
        assert!(crowd[199].borrow(REQUEST_BYTES, false).is_none());
        assert!(crowd[199].borrow(REQUEST_BYTES, true).is_some());
        let _rides: Vec<_> = crowd.iter().map(|phone| borrow_all(phone, true)).collect();
        assert!(budget.reserved() + budget.lent() <= budget.limit());
    }
}
