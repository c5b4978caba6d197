//! Whether an HTTP/2 connection still leads to its backend. A NAT or a balancer can forget one and tell neither end.
//!
//! Any frame shows life. A connection that owes one is pinged, and takes no request while the answer is overdue. gRPC
//! servers end a connection at the third ping between two of their messages, so one that has had two takes none either.

use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::time::Duration;

use larkwire_server::Http2Observer;
use nix::libc;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::reuse::Takes;
use crate::progress::unless_stalled;

/// A request with no frame after it for one to two of these is followed by a ping.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How long a ping may take beyond twice the connection's first round trip. It covers a segment that TCP sends again.
const PATIENCE: Duration = Duration::from_millis(300);
/// A payment goes without a ping only so soon after a frame.
const JUST_NOW: Duration = Duration::from_millis(10);
/// Responses that have gone quiet get one ping after this long.
const QUIET: Duration = Duration::from_secs(5);
/// gRPC servers do not count pings that are so far apart. One that has no answer for as long ends any connection.
const LONG_QUIET: Duration = Duration::from_secs(300);
const PINGS_BETWEEN_MESSAGES: u8 = 2;

pub(super) struct Pulse {
    began: Instant,
    /// In microseconds since then.
    heard_at: AtomicU64,
    /// Whether a request has left since.
    is_owed: AtomicBool,
    is_overdue: AtomicBool,
    /// How many have been answered since the last head or data.
    pings: AtomicU8,
    is_ping_wanted: AtomicBool,
    /// Whether [`Self::watch`] waits for the next request.
    is_resting: AtomicBool,
    rouse: Notify,
    /// A ping has been answered, or is overdue.
    judged: Notify,
}

/// Tells a pulse of each frame that is read.
pub(super) struct Ear(pub(super) Arc<Pulse>);

/// The connection that a pulse is of.
pub(super) trait Patient {
    /// Whether any stream is open.
    fn is_busy(&self) -> bool;

    /// Sends a ping, and waits for its answer.
    fn ping(&mut self) -> impl Future<Output = ()> + Send;
}

impl Pulse {
    pub(super) fn new() -> Self {
        Self {
            began: Instant::now(),
            heard_at: 0.into(),
            is_owed: false.into(),
            is_overdue: false.into(),
            pings: 0.into(),
            is_ping_wanted: false.into(),
            is_resting: false.into(),
            rouse: Notify::new(),
            judged: Notify::new(),
        }
    }

    pub(super) fn is_in_question(&self) -> bool {
        self.is_overdue.load(Relaxed) || self.pings.load(Relaxed) >= PINGS_BETWEEN_MESSAGES
    }

    /// Whether it has been heard lately enough for a request that `takes` such connections.
    pub(super) fn vouches_for(&self, takes: Takes) -> bool {
        takes == Takes::Any || takes.allows(self.quiet()) || self.quiet() < JUST_NOW
    }

    /// Returns whether a ping is answered in time.
    pub(super) async fn confirm(&self) -> bool {
        let judged = self.judged.notified();
        if self.is_in_question() {
            return false;
        }
        self.is_ping_wanted.store(true, Relaxed);
        self.rouse.notify_one();
        judged.await;
        !self.is_overdue.load(Relaxed)
    }

    pub(super) fn on_request(&self) {
        self.is_owed.store(true, Relaxed);
        if self.is_resting.load(Relaxed) {
            self.rouse.notify_one();
        }
    }

    pub(super) fn on_end(&self) {
        self.judge(true);
    }

    /// Returns once the connection is to be closed, which takes a ping that is overdue until `give_up` has returned.
    pub(super) async fn watch<F>(&self, mut patient: impl Patient, give_up: impl Fn() -> F)
    where
        F: Future<Output = ()>,
    {
        let patience = PATIENCE + 2 * self.began.elapsed();
        loop {
            self.until_due(&mut patient).await;
            let mut pong = std::pin::pin!(patient.ping());
            if unless_stalled(patience, || false, &mut pong).await.is_none() {
                self.judge(true);
                tokio::select! {
                    biased;
                    answered = unless_stalled(LONG_QUIET, || false, pong) => {
                        if answered.is_none() {
                            return;
                        }
                    }
                    () = self.until_silent(&give_up) => return,
                }
            }
            // A message that crossed this ping does not excuse it, so it counts only now.
            self.pings.store(self.pings.load(Relaxed).saturating_add(1), Relaxed);
            self.judge(false);
        }
    }

    /// Waits for `give_up`, and again if any frame has come meanwhile: a ping's answer may be behind much data.
    async fn until_silent<F: Future<Output = ()>>(&self, give_up: &impl Fn() -> F) {
        loop {
            let heard_at = self.heard_at.load(Relaxed);
            give_up().await;
            // A backend that wakes from a pause may turn to its new connections first.
            sleep(PATIENCE).await;
            if self.heard_at.load(Relaxed) == heard_at {
                return;
            }
        }
    }

    async fn until_due(&self, patient: &mut impl Patient) {
        // When it had last been heard, at the latest look that found a frame owed.
        let mut owed_since = None;
        while !self.is_ping_wanted.load(Relaxed) {
            if !patient.is_busy() && !self.is_owed.load(Relaxed) {
                self.is_resting.store(true, Relaxed);
                self.rouse.notified().await;
                self.is_resting.store(false, Relaxed);
                continue;
            }
            tokio::select! {
                () = self.rouse.notified() => continue,
                () = sleep(LOOK_EVERY) => {}
            }
            let owed = self.is_owed.load(Relaxed).then(|| self.heard_at.load(Relaxed));
            let is_late = owed.is_some() && owed == owed_since;
            owed_since = owed;
            let quiet = if patient.is_busy() { self.quiet() } else { Duration::ZERO };
            let is_due = match self.pings.load(Relaxed) {
                0 => is_late || quiet >= QUIET,
                1..PINGS_BETWEEN_MESSAGES => is_late || quiet >= LONG_QUIET,
                _ => quiet >= LONG_QUIET,
            };
            if is_due {
                return;
            }
        }
    }

    fn judge(&self, is_overdue: bool) {
        self.is_ping_wanted.store(false, Relaxed);
        self.is_overdue.store(is_overdue, Relaxed);
        self.judged.notify_waiters();
    }

    fn quiet(&self) -> Duration {
        self.began.elapsed().saturating_sub(Duration::from_micros(self.heard_at.load(Relaxed)))
    }
}

/// Whether the peer's TCP has left a segment unacknowledged past its timeout. A busy process's kernel does not.
#[expect(unsafe_code, reason = "no library offers this option")]
pub(super) fn is_retransmitting(socket: RawFd) -> bool {
    // The start of `tcp_info` in linux/tcp.h.
    let mut info = [0u8; 3];
    let mut length = info.len() as libc::socklen_t;
    // SAFETY: the call writes no more than `length` bytes.
    let result = unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &raw mut length)
    };
    let [_state, _congestion_state, retransmits] = info;
    result == 0 && retransmits > 0
}

impl Http2Observer for Ear {
    fn on_frame_read(&self) {
        self.0.heard_at.store(self.0.began.elapsed().as_micros() as u64, Relaxed);
        self.0.is_owed.store(false, Relaxed);
    }

    fn on_message_read(&self) {
        self.0.pings.store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::atomic::AtomicUsize;

    use tokio::task::JoinHandle;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    struct Peer {
        ear: Ear,
        is_silent: AtomicBool,
        pings: AtomicUsize,
    }

    impl Patient for Arc<Peer> {
        fn is_busy(&self) -> bool {
            true
        }

        async fn ping(&mut self) {
            self.pings.fetch_add(1, Relaxed);
            while self.is_silent.load(Relaxed) {
                sleep(SECOND / 100).await;
            }
            self.ear.on_frame_read();
        }
    }

    /// The connection is given up after `limit`, if there is one.
    async fn start(limit: Option<Duration>) -> (Arc<Pulse>, Arc<Peer>, JoinHandle<()>) {
        let pulse = Arc::new(Pulse::new());
        let peer = Arc::new(Peer { ear: Ear(pulse.clone()), is_silent: false.into(), pings: 0.into() });
        let give_up = move || async move {
            match limit {
                Some(limit) => sleep(limit).await,
                None => pending().await,
            }
        };
        let patient = peer.clone();
        let task = tokio::spawn(async move { patient.ear.0.watch(patient.clone(), give_up).await });
        tokio::task::yield_now().await;
        (pulse, peer, task)
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_connection_is_out_of_use_within_a_second_and_then_closed() {
        let (pulse, peer, task) = start(Some(2 * SECOND)).await;
        peer.is_silent.store(true, Relaxed);
        pulse.on_request();
        sleep(SECOND).await;
        assert!(pulse.is_in_question() && !task.is_finished());
        sleep(3 * SECOND).await;
        assert!(task.is_finished());
    }

    #[tokio::test(start_paused = true)]
    async fn a_paused_backend_keeps_its_connection_and_is_used_again() {
        let (pulse, peer, task) = start(None).await;
        peer.is_silent.store(true, Relaxed);
        assert!(!pulse.confirm().await);
        sleep(100 * SECOND).await;
        peer.is_silent.store(false, Relaxed);
        sleep(SECOND).await;
        assert!(!task.is_finished() && pulse.confirm().await);
    }

    #[tokio::test(start_paused = true)]
    async fn no_third_ping_comes_between_two_messages() {
        let (pulse, peer, _task) = start(None).await;
        for _ in 0..250 {
            pulse.confirm().await;
            pulse.on_request();
            sleep(SECOND).await;
        }
        assert!(pulse.is_in_question());
        assert_eq!(peer.pings.load(Relaxed), 2);
        peer.ear.on_message_read();
        assert!(pulse.confirm().await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_delivers_data_is_not_closed_over_a_late_ping() {
        let (pulse, peer, task) = start(Some(2 * SECOND)).await;
        peer.is_silent.store(true, Relaxed);
        assert!(!pulse.confirm().await);
        for _ in 0..30 {
            sleep(SECOND).await;
            peer.ear.on_frame_read();
        }
        assert!(!task.is_finished());
    }
}
