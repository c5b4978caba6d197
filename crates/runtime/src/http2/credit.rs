//! Credit that is given past h2, so that each stream can have a window of its own size.
//!
//! h2 has one size for all streams. So it is set to [`LARGEST_WINDOW`], and the peer is told of a small one. h2 then
//! takes the difference for given, and [`Sections`](super::sections::Sections) gives it as a stream earns it. Once all
//! of it has been given, both ends agree, and h2 gives the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::Instant;

/// h2's size of a stream's window, and so the most that one grows to. It carries 330 Mbit/s over 100 ms.
pub const LARGEST_WINDOW: u32 = 4 << 20;
/// Has room for 256 streams at their largest, so that one which is left unread holds up no other.
pub const CONNECTION_WINDOW: u32 = 3 << 29;
const MAX_CREDIT: u32 = u32::MAX >> 1;
/// A peer that is slow to acknowledge settings is not taken to be further away than this.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);

/// What one connection's streams share with the layer below h2.
#[derive(Clone, Default)]
pub struct Credit(Arc<Books>);

#[derive(Default)]
struct Books {
    /// `None` leaves the windows to h2.
    first_window: Option<u32>,
    least_round_trip: Duration,
    entries: Mutex<Entries>,
    connection: AtomicWaker,
}

#[derive(Default)]
struct Entries {
    /// For each stream, where 0 is the connection.
    owed: BTreeMap<u32, u32>,
    settings_sent: Option<Instant>,
    round_trip: Duration,
    is_overdrawn: bool,
}

impl Credit {
    /// For a connection whose h2 is set to [`LARGEST_WINDOW`] and [`CONNECTION_WINDOW`].
    pub fn new(first_window: u32) -> Self {
        Self::with_least_round_trip(first_window, Duration::ZERO)
    }

    /// The same, where credit may take so long to be used however near the peer is.
    pub fn with_least_round_trip(first_window: u32, least_round_trip: Duration) -> Self {
        debug_assert!(first_window <= LARGEST_WINDOW);
        Self(Arc::new(Books { first_window: Some(first_window), least_round_trip, ..Books::default() }))
    }

    pub(super) fn first_window(&self) -> Option<u32> {
        self.0.first_window
    }

    pub(super) fn give(&self, id: u32, bytes: u32) {
        let mut entries = self.0.entries.lock();
        let owed = entries.owed.entry(id).or_default();
        *owed = MAX_CREDIT.min(*owed + bytes);
        drop(entries);
        self.0.connection.wake();
    }

    /// No frame may follow a stream's reset.
    pub(super) fn cancel(&self, id: u32) {
        self.0.entries.lock().owed.remove(&id);
    }

    pub(super) fn streams_owed(&self) -> usize {
        self.0.entries.lock().owed.len()
    }

    pub(super) fn take_owed(&self) -> BTreeMap<u32, u32> {
        std::mem::take(&mut self.0.entries.lock().owed)
    }

    /// The peer has sent more than it had credit for, which h2 cannot see.
    pub(super) fn on_overdraft(&self) {
        self.0.entries.lock().is_overdrawn = true;
    }

    pub(super) fn is_overdrawn(&self) -> bool {
        self.0.entries.lock().is_overdrawn
    }

    pub(super) fn on_settings_sent(&self) {
        self.0.entries.lock().settings_sent = Some(Instant::now());
    }

    pub(super) fn on_settings_acknowledged(&self) {
        let mut entries = self.0.entries.lock();
        if let Some(sent) = entries.settings_sent.take() {
            entries.round_trip = sent.elapsed().min(LONGEST_ROUND_TRIP);
        }
    }

    /// The least until it is known.
    pub(super) fn round_trip(&self) -> Duration {
        self.0.entries.lock().round_trip.max(self.0.least_round_trip)
    }

    pub(super) fn wake_by(&self, connection: &Waker) {
        self.0.connection.register(connection);
    }
}

impl std::fmt::Debug for Credit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Credit").field("first_window", &self.0.first_window).finish_non_exhaustive()
    }
}
