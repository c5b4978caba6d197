//! A worker's memory: one account, charged as it is used.
//!
//! Nothing is set aside in advance. A connection's *share* is a fixed fraction of what is still free, as with the
//! dynamic thresholds of a switch's shared buffer. One connection alone can so have plenty, a crowd of greedy
//! ones settles at equal shares, and some is always left for a newcomer. A share has fixed parts, so that none
//! can starve another: half for bulk requests, a quarter for interactive ones, and an eighth for each direction's buffers.
//! Over TCP a request is charged for its buffers in advance, so interactive requests get those parts too.
//!
//! Credit cannot be taken back, so peers can still use more than is free. The worker then closes connections:
//! see [`choose_victims`].

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::time::Duration;

use larkwire_h3::Connection;
use larkwire_runtime::net::UdpSocket;

const KIB: usize = 1024;
pub(super) const DEFAULT_CONNECTION_LIMIT: usize = 128 * KIB * KIB;
/// A quarter of this holds the largest body that the edge reads whole.
const LEAST_CONNECTION_LIMIT: usize = 2 * KIB * KIB;
/// However short memory is, a connection keeps this much of each part.
const LEAST_SEND_BUFFER: usize = 16 * KIB;
const LEAST_RECEIVE_BUFFER: usize = 128 * KIB;
const LEAST_INTERACTIVE: usize = 64 * KIB;
/// Room for one request over TCP, with its buffers and what its service reads ahead. [`Level::Shares`] still applies.
const LEAST_TCP_BULK: usize = 96 * KIB;
/// What [`Connection::buffered_bytes`] counts for an unread byte.
const RECEIVED_COST: usize = 2;
/// A connection that has been silent for this long loses only a handshake, or has most likely gone.
pub(super) const SILENT: Duration = Duration::from_secs(10);

/// One worker's memory. Only that worker changes it, unless a service moves a [`Hold`] to another thread.
#[derive(Debug)]
#[repr(align(128))]
pub(super) struct MemoryBudget {
    limit: usize,
    connection_limit: usize,
    used: AtomicUsize,
    /// The part of `used` that connections hold just by being open.
    fixed: AtomicUsize,
    /// The part of `used` that is held by connections that have been closed for it, and have yet to drain.
    leaving: AtomicUsize,
}

/// How full a [`MemoryBudget`] may get, in percent.
#[derive(Clone, Copy)]
pub(super) enum Level {
    /// Past this, nothing is given that a request can do without.
    Spare = 40,
    /// Past this, a new connection needs a silent one to make way.
    Connections = 70,
    /// Shares reach their least here, and no bulk request starts.
    Shares = 80,
    /// Past this, connections are closed.
    Breach = 90,
    /// So an interactive request finds room whatever other connections hold.
    /// The rest is for [a batch of datagrams](MemoryBudget::batch_bytes).
    Interactive = 95,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Transport {
    Quic,
    Tcp,
}

/// What one connection holds of a [`MemoryBudget`].
#[derive(Debug)]
pub(super) struct Account {
    budget: Arc<MemoryBudget>,
    transport: Transport,
    fixed: AtomicUsize,
    /// What the transport held when it was last looked at.
    buffers: AtomicUsize,
    /// Its part of [`MemoryBudget::leaving`].
    leaving: AtomicUsize,
    /// The [`Hold`]s of bulk requests, and of interactive ones.
    requests: [AtomicUsize; 2],
    /// The server has closed the connection without waiting for its requests.
    pub(super) is_cut_off: AtomicBool,
    /// See [`Allowance::turn_to_move`](crate::Allowance::turn_to_move).
    pub(super) turn_to_move: f32,
    /// Over TCP, the least [`Allowance::limit_silence`](crate::Allowance::limit_silence) so far, in seconds.
    pub(super) max_silence: AtomicU32,
}

/// Memory that counts against a connection until this is dropped.
#[derive(Debug)]
pub struct Hold {
    account: Arc<Account>,
    bytes: usize,
    interactive: bool,
}

/// A connection, as [`choose_victims`] sees it.
pub(super) struct Holder<T> {
    pub(super) connection: T,
    pub(super) bytes: usize,
    pub(super) silent_for: Duration,
    /// Its transport holds more than its part, so it goes before any that is only silent.
    pub(super) is_surplus: bool,
}

impl MemoryBudget {
    pub(super) fn new(limit: usize, connection_limit: usize) -> Self {
        let connection_limit = connection_limit.max(LEAST_CONNECTION_LIMIT);
        Self { limit, connection_limit, used: 0.into(), fixed: 0.into(), leaving: 0.into() }
    }

    /// Opens the account of a connection whose own state takes `fixed` bytes, if there is room.
    pub(super) fn open(self: &Arc<Self>, fixed: usize, transport: Transport) -> Option<Arc<Account>> {
        (!self.is_past(Level::Connections, fixed)).then(|| {
            self.used.fetch_add(fixed, Relaxed);
            self.fixed.fetch_add(fixed, Relaxed);
            Arc::new(Account {
                budget: self.clone(),
                transport,
                fixed: fixed.into(),
                buffers: 0.into(),
                leaving: 0.into(),
                requests: Default::default(),
                is_cut_off: false.into(),
                turn_to_move: rand::random(),
                max_silence: u32::MAX.into(),
            })
        })
    }

    pub(super) fn limit(&self) -> usize {
        self.limit
    }

    pub(super) fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub(super) fn fixed(&self) -> usize {
        self.fixed.load(Relaxed)
    }

    pub(super) fn leaving(&self) -> usize {
        self.leaving.load(Relaxed)
    }

    /// Whether `more` bytes would leave it past `level`, even once the connections that are leaving have left.
    pub(super) fn is_past(&self, level: Level, more: usize) -> bool {
        self.excess(level, more) > self.leaving()
    }

    /// By how much `more` bytes would take it past `level`.
    pub(super) fn excess(&self, level: Level, more: usize) -> usize {
        self.used().saturating_add(more).saturating_sub(self.at(level))
    }

    pub(super) fn at(&self, level: Level) -> usize {
        // A very small budget leaves more than the last level's share for a batch.
        let below_a_batch = self.limit.saturating_sub(RECEIVED_COST * self.batch_bytes());
        (self.limit / 100).min(below_a_batch / Level::Interactive as usize) * level as usize
    }

    /// How many bytes of datagrams a worker may take in before it looks for a breach. They cannot be refused.
    pub(super) fn batch_bytes(&self) -> usize {
        let room = self.limit / 100 * (100 - Level::Interactive as usize);
        (room / RECEIVED_COST).max(UdpSocket::LEAST_BATCH_BYTES)
    }
}

impl Account {
    /// Charges `bytes` for a request, if they fit in its part of the connection's share.
    pub(super) fn reserve(self: &Arc<Self>, bytes: usize, interactive: bool) -> Option<Hold> {
        let (part, level) = match (interactive, self.transport) {
            (true, Transport::Quic) => (LEAST_INTERACTIVE.max(self.share() / 4), Level::Interactive),
            (true, Transport::Tcp) => {
                let least = LEAST_INTERACTIVE + LEAST_SEND_BUFFER + LEAST_RECEIVE_BUFFER;
                (least.max(self.share() / 2), Level::Interactive)
            }
            (false, Transport::Quic) => (self.share() / 2, Level::Shares),
            (false, Transport::Tcp) => (LEAST_TCP_BULK.max(self.share() / 2), Level::Shares),
        };
        let held = self.requests[usize::from(interactive)].load(Relaxed);
        (held.saturating_add(bytes) <= part && self.budget.excess(level, bytes) == 0)
            .then(|| self.count(bytes, interactive))
    }

    /// Charges `bytes` as bulk, if memory is plentiful and half of the connection's bulk part stays free.
    pub(super) fn spare(self: &Arc<Self>, bytes: usize) -> Option<Hold> {
        let held = self.requests[0].load(Relaxed);
        (held.saturating_add(bytes) <= self.share() / 4 && self.budget.excess(Level::Spare, bytes) == 0)
            .then(|| self.count(bytes, false))
    }

    /// Charges `bytes` that a request holds already, with or without room.
    pub(super) fn count(self: &Arc<Self>, bytes: usize, interactive: bool) -> Hold {
        self.requests[usize::from(interactive)].fetch_add(bytes, Relaxed);
        self.budget.used.fetch_add(bytes, Relaxed);
        Hold { account: self.clone(), bytes, interactive }
    }

    /// Charges `bytes` more for the rest of the connection's life.
    pub(super) fn grow(&self, bytes: usize) {
        for count in [&self.fixed, &self.budget.fixed, &self.budget.used] {
            count.fetch_add(bytes, Relaxed);
        }
    }

    /// Charges what the transport holds now, and fits its limits to the share.
    pub(super) fn settle(&self, h3: &mut Connection) {
        self.set_buffers(h3.buffered_bytes());
        let part = self.share() / 8;
        h3.set_memory_limits(part.max(LEAST_SEND_BUFFER), part.max(LEAST_RECEIVE_BUFFER));
    }

    /// How many more bytes may wait to be written, beyond those that the send buffer takes.
    pub(super) fn room_to_queue(&self, h3: &Connection) -> usize {
        (self.share() / 16).max(LEAST_SEND_BUFFER).saturating_sub(h3.queued_bytes())
    }

    /// The size of the pieces in which a new request's body is to be read. Short ones take more system calls, but
    /// let more uploads into a small share.
    pub(super) fn piece_bytes(&self) -> usize {
        (self.share() / 1024).clamp(2 * KIB, 16 * KIB)
    }

    /// All that the connection holds.
    pub(super) fn bytes(&self) -> usize {
        self.fixed.load(Relaxed)
            + self.buffers.load(Relaxed)
            + self.requests.iter().map(|it| it.load(Relaxed)).sum::<usize>()
    }

    pub(super) fn has_requests(&self) -> bool {
        self.requests.iter().any(|bytes| bytes.load(Relaxed) > 0)
    }

    /// These connections are being closed, since they have outlasted a drain's grace.
    pub(super) fn cut_off<'a>(accounts: impl Iterator<Item = &'a Self>) {
        let mut connections = 0;
        for account in accounts {
            if !account.is_cut_off.swap(true, Relaxed) && account.has_requests() {
                connections += 1;
            }
        }
        if connections > 0 {
            tracing::warn!(connections, "the drain's time is up, so open requests are cut");
        }
    }

    /// The connection is being closed for its memory.
    pub(super) fn evict(&self) {
        self.is_cut_off.store(true, Relaxed);
        let bytes = self.bytes();
        self.budget.leaving.fetch_add(bytes.wrapping_sub(self.leaving.swap(bytes, Relaxed)), Relaxed);
    }

    fn set_buffers(&self, bytes: usize) {
        let change = bytes.wrapping_sub(self.buffers.load(Relaxed));
        if change != 0 {
            self.buffers.store(bytes, Relaxed);
            self.budget.used.fetch_add(change, Relaxed);
            self.recount_leaving();
        }
    }

    /// What an evicted connection has given back is free already, and must not also count as about to be.
    fn recount_leaving(&self) {
        if self.leaving.load(Relaxed) > 0 {
            self.evict();
        }
    }

    /// The most that it may hold now.
    fn share(&self) -> usize {
        let free = self.budget.at(Level::Shares).saturating_sub(self.budget.used());
        (free / 4).min(self.budget.connection_limit.saturating_sub(self.fixed.load(Relaxed)))
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(*self.fixed.get_mut() + *self.buffers.get_mut(), Relaxed);
        self.budget.fixed.fetch_sub(*self.fixed.get_mut(), Relaxed);
        self.budget.leaving.fetch_sub(*self.leaving.get_mut(), Relaxed);
    }
}

impl Hold {
    pub(super) fn account(&self) -> &Arc<Account> {
        &self.account
    }

    pub(super) fn is_interactive(&self) -> bool {
        self.interactive
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.account.requests[usize::from(self.interactive)].fetch_sub(self.bytes, Relaxed);
        self.account.budget.used.fetch_sub(self.bytes, Relaxed);
        self.account.recount_leaving();
    }
}

/// The connections to close in order to free `bytes`: the surplus and then the silent ones, each the longest silent
/// first, and then, only if `live_too`, the largest.
pub(super) fn choose_victims<T>(mut holders: Vec<Holder<T>>, bytes: usize, live_too: bool) -> Vec<T> {
    let silence = |it: &Holder<T>| (it.is_surplus || it.silent_for >= SILENT).then_some(it.silent_for);
    holders.retain(|holder| live_too || silence(holder).is_some());
    holders.sort_unstable_by_key(|it| Reverse((it.is_surplus, silence(it), it.bytes)));
    let mut freed = 0;
    let is_needed = |holder: &Holder<T>| {
        let before = freed;
        freed += holder.bytes;
        before < bytes
    };
    holders.into_iter().take_while(is_needed).map(|holder| holder.connection).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;
    const REQUEST_BYTES: usize = 8 * KIB;

    fn budget(limit: usize) -> Arc<MemoryBudget> {
        Arc::new(MemoryBudget::new(limit, DEFAULT_CONNECTION_LIMIT))
    }

    fn reserve_all(account: &Arc<Account>, interactive: bool) -> Vec<Hold> {
        std::iter::from_fn(|| account.reserve(REQUEST_BYTES, interactive)).collect()
    }

    #[test]
    fn one_connection_cannot_take_the_budget() {
        let budget = budget(64 * MIB);
        let (greedy, modest) =
            (budget.open(MIB, Transport::Quic).unwrap(), budget.open(MIB, Transport::Quic).unwrap());
        let holds = (reserve_all(&greedy, false), reserve_all(&greedy, true));
        assert!(greedy.bytes() < 16 * MIB);
        assert!(reserve_all(&modest, true).len() >= holds.1.len() * 3 / 4);
        drop((holds, greedy, modest));
        assert_eq!((budget.used(), budget.fixed()), (0, 0));
    }

    #[test]
    fn a_connection_keeps_to_its_own_limit_in_a_large_budget() {
        let account = Arc::new(MemoryBudget::new(1 << 30, 2 * MIB)).open(64 * KIB, Transport::Quic).unwrap();
        let _holds = (reserve_all(&account, false), reserve_all(&account, true));
        account.set_buffers(account.share() / 4);
        assert!((2 * MIB - 64 * KIB..=2 * MIB).contains(&account.bytes()), "{}", account.bytes());
    }

    #[test]
    fn a_crowd_stays_in_the_budget_and_leaves_room_for_interactive_requests() {
        let budget = budget(64 * MIB);
        let crowd: Vec<_> = (0..200).map(|_| budget.open(128 * KIB, Transport::Quic).unwrap()).collect();
        let _bulk: Vec<_> = crowd.iter().map(|account| reserve_all(account, false)).collect();
        assert!(crowd[199].reserve(REQUEST_BYTES, false).is_none());
        assert!(crowd[199].reserve(REQUEST_BYTES, true).is_some());
        let _interactive: Vec<_> = crowd.iter().map(|account| reserve_all(account, true)).collect();
        assert_eq!(budget.excess(Level::Interactive, 0), 0);
    }

    #[test]
    fn a_small_budget_with_room_takes_a_bulk_request_over_tcp() {
        let budget = budget(1400 * KIB);
        let account = budget.open(500 * KIB, Transport::Tcp).unwrap();
        let _request = account.reserve(48 * KIB, false).unwrap();
        let _read_ahead = account.reserve(32 * KIB, false).unwrap();
        assert!(account.reserve(48 * KIB, false).is_none());
    }

    #[test]
    fn what_an_evicted_connection_gives_back_counts_once() {
        let budget = budget(64 * MIB);
        let account = budget.open(MIB, Transport::Quic).unwrap();
        let hold = account.count(MIB, false);
        account.set_buffers(MIB);
        account.evict();
        drop(hold);
        assert_eq!((budget.used(), budget.leaving()), (2 * MIB, 2 * MIB));
        account.set_buffers(0);
        assert_eq!((budget.used(), budget.leaving()), (MIB, MIB));
    }

    #[test]
    fn silent_connections_go_first_then_the_largest_and_no_more_than_needed() {
        let holders = || {
            [("small", 10, 0), ("large", 500, 1), ("silent", 10, 20), ("medium", 90, 9), ("gone", 10, 99)]
                .map(|(connection, bytes, s)| Holder {
                    connection,
                    bytes,
                    silent_for: Duration::from_secs(s),
                    is_surplus: false,
                })
                .into()
        };
        assert_eq!(choose_victims(holders(), 5, true), ["gone"]);
        assert_eq!(choose_victims(holders(), 521, true), ["gone", "silent", "large", "medium"]);
        assert_eq!(choose_victims(holders(), 521, false), ["gone", "silent"]);
    }
}
