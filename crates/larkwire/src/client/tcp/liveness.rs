//! Notices silence on TCP, where the kernel keeps acknowledgements to itself.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use h2::{Ping, PingPong};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::MaxSilence;
use crate::deadline::Deadline;
use crate::net::Stream;

/// How long HTTP/2 may be quiet, with requests open, before it is pinged.
const PING_AFTER: Duration = Duration::from_secs(1);
/// The same at most, while only subscriptions are open. It keeps a NAT's mapping alive.
const LONGEST_PING_AFTER: Duration = Duration::from_secs(20);

/// When a connection last showed life, and whether anything is waiting on it.
#[derive(Default)]
pub(in crate::client) struct Liveness {
    state: Mutex<State>,
    is_used: Notify,
    is_heard: Notify,
    is_asked: Notify,
    is_given_up: Notify,
}

#[derive(Default)]
struct State {
    open_requests: usize,
    /// The limit of each of those that is a subscription's, and has its head.
    listeners: Vec<Weak<Mutex<Duration>>>,
    /// The later of the last sign of life and the end of the last idle spell.
    quiet_since: Option<Instant>,
    heard_at: Option<Instant>,
    /// When the newest request or [question](Liveness::ask) left that has been answered.
    answered_sent_at: Option<Instant>,
    /// The least time that one of those took.
    quickest_answer: Option<Duration>,
    /// When a ping left that nothing has followed. It is owed an answer even after the last request has ended.
    pinged_at: Option<Instant>,
    /// The server may not be pinged, so its quiet means nothing.
    is_left_alone: bool,
}

impl State {
    /// The shortest limit of its requests, if all are subscriptions that only listen.
    fn stated_limit(&mut self) -> Option<Duration> {
        self.listeners.retain(|listener| listener.strong_count() > 0);
        if self.listeners.len() < self.open_requests {
            return None;
        }
        self.listeners.iter().filter_map(|listener| Some(*listener.upgrade()?.lock())).min()
    }

    fn ping_after(&mut self) -> Duration {
        let stated = self.stated_limit().unwrap_or_default();
        stated.saturating_sub(PING_AFTER).clamp(PING_AFTER, LONGEST_PING_AFTER)
    }
}

impl Liveness {
    pub(super) fn open_request(self: &Arc<Self>) -> OpenRequest {
        let mut state = self.state.lock();
        if state.open_requests == 0 || state.stated_limit().is_some() && state.pinged_at.is_none() {
            state.quiet_since = Some(Instant::now());
            self.is_used.notify_one();
        }
        state.open_requests += 1;
        OpenRequest(self.clone())
    }

    /// Counts an open request as one that only listens, until the result is dropped.
    pub(super) fn listen(self: &Arc<Self>, limit: &MaxSilence) -> Arc<Mutex<Duration>> {
        let listener = Arc::new(Mutex::new(Duration::ZERO));
        self.state.lock().listeners.push(Arc::downgrade(&listener));
        let (follower, liveness) = (Arc::downgrade(&listener), Arc::downgrade(self));
        limit.follow(move |limit| {
            let Some((listener, liveness)) = follower.upgrade().zip(liveness.upgrade()) else { return false };
            let old = std::mem::replace(&mut *listener.lock(), limit);
            let mut state = liveness.state.lock();
            // The quiet that the old limit allowed is no silence.
            if limit < old && state.pinged_at.is_none() {
                state.quiet_since = Some(Instant::now());
            }
            true
        });
        listener
    }

    /// For how long a ping has been unanswered.
    pub(super) fn ping_age(&self) -> Duration {
        self.state.lock().pinged_at.map_or(Duration::ZERO, |at| at.elapsed())
    }

    pub(super) fn stop_pinging(&self) {
        self.state.lock().is_left_alone = true;
    }

    pub(super) fn may_ping(&self) -> bool {
        !self.state.lock().is_left_alone
    }

    /// Has the server pinged, though no request is open.
    pub(in crate::client) fn ask(&self) {
        self.state.lock().pinged_at.get_or_insert_with(Instant::now);
        self.is_asked.notify_one();
    }

    /// Has a ping timed, for which nothing waits.
    pub(super) fn measure(&self) {
        self.is_asked.notify_one();
    }

    pub(super) fn on_answer_to(&self, sent_at: Instant) {
        let mut state = self.state.lock();
        state.answered_sent_at = state.answered_sent_at.max(Some(sent_at));
        let took = sent_at.elapsed();
        state.quickest_answer = Some(state.quickest_answer.map_or(took, |quickest| quickest.min(took)));
    }

    pub(super) fn quickest_answer(&self) -> Option<Duration> {
        self.state.lock().quickest_answer
    }

    pub(in crate::client) fn answered_sent_at(&self) -> Option<Instant> {
        self.state.lock().answered_sent_at
    }

    pub(super) fn on_life(&self) {
        let mut state = self.state.lock();
        state.heard_at = Some(Instant::now());
        state.quiet_since = state.heard_at;
        state.pinged_at = None;
        self.is_heard.notify_waiters();
    }

    pub(super) fn open_requests(&self) -> usize {
        self.state.lock().open_requests
    }

    /// When the ping that follows a quiet spell leaves.
    pub(super) fn owed_since(&self) -> Option<Instant> {
        let pinged_at = self.state.lock().pinged_at;
        pinged_at.or_else(|| Some(self.quiet_since()? + self.ping_after()))
    }

    pub(in crate::client) async fn is_heard_after(&self, time: Instant) {
        let heard = self.is_heard.notified();
        if self.heard_at() <= Some(time) {
            heard.await;
        }
    }

    /// Has the connection ended as silent.
    pub(in crate::client) fn give_up(&self) {
        self.is_given_up.notify_one();
    }

    /// Returns once nothing at all has come for `limit`, with requests open. The answer to a ping may wait behind
    /// data for any time, so it is not timed itself. An idle connection sets no timer.
    pub(super) async fn ping_until_silent(&self, pings: &Pings, limit: Duration) {
        tokio::select! {
            () = self.ping(pings, limit) => {}
            () = self.put_questions(pings) => {}
            () = self.is_given_up.notified() => {}
        }
    }

    async fn put_questions(&self, pings: &Pings) {
        loop {
            self.is_asked.notified().await;
            let sent_at = Instant::now();
            if pings.round_trip().await {
                self.on_answer_to(sent_at);
                self.on_life();
            }
        }
    }

    async fn ping(&self, pings: &Pings, limit: Duration) {
        let mut pinged_at = None;
        loop {
            let Some(quiet) = self.quiet_for() else {
                self.is_used.notified().await;
                continue;
            };
            let left = self.ping_after().saturating_sub(quiet);
            if !left.is_zero() {
                // Another request, or another limit, may shorten the wait.
                sleep(left.min(PING_AFTER)).await;
                continue;
            }
            // A process that wakes from a long suspension has yet to ask.
            let since = self.state.lock().quiet_since;
            let asked = match pinged_at {
                Some((spell, asked)) if spell == since => asked,
                _ => {
                    pings.send();
                    self.state.lock().pinged_at.get_or_insert_with(Instant::now);
                    pinged_at.insert((since, Instant::now())).1
                }
            };
            match limit
                .saturating_sub(PING_AFTER)
                .max(PING_AFTER)
                .checked_sub(Instant::elapsed(&asked))
                .filter(|left| !left.is_zero())
            {
                Some(left) => Deadline::after(left.min(PING_AFTER)).await,
                None => return,
            }
        }
    }

    pub(in crate::client) fn heard_at(&self) -> Option<Instant> {
        self.state.lock().heard_at
    }

    /// `None` while nothing is to be asked.
    pub(in crate::client) fn quiet_for(&self) -> Option<Duration> {
        self.quiet_since().map(|since| since.elapsed())
    }

    fn ping_after(&self) -> Duration {
        self.state.lock().ping_after()
    }

    fn quiet_since(&self) -> Option<Instant> {
        let state = self.state.lock();
        if state.open_requests > 0 && !state.is_left_alone { state.quiet_since } else { None }
    }
}

/// The one ping that h2 lets be out at a time.
pub(super) struct Pings {
    /// With the number of the last round trip that has ended.
    turn: tokio::sync::Mutex<(PingPong, u64)>,
    round_trips_begun: AtomicU64,
}

impl Pings {
    pub(super) fn new(pings: PingPong) -> Self {
        Self { turn: (pings, 0).into(), round_trips_begun: AtomicU64::new(0) }
    }

    /// Sends one unless the last is still out, whose answer will do.
    fn send(&self) {
        if let Ok(mut turn) = self.turn.try_lock() {
            let pings = &mut turn.0;
            _ = poll_fn(|cx| pings.poll_pong(cx)).now_or_never();
            _ = pings.send_ping(Ping::opaque());
        }
    }

    /// Waits until the server has read all that was written before now. `false` if the connection ends first.
    pub(super) async fn round_trip(&self) -> bool {
        let earlier = self.round_trips_begun.load(SeqCst);
        let (pings, last_ended) = &mut *self.turn.lock().await;
        // One that began while this caller waited will do.
        if *last_ended > earlier {
            return true;
        }
        let number = self.round_trips_begun.fetch_add(1, SeqCst) + 1;
        while pings.send_ping(Ping::opaque()).is_err() {
            if poll_fn(|cx| pings.poll_pong(cx)).await.is_err() {
                return false;
            }
        }
        poll_fn(|cx| pings.poll_pong(cx)).await.inspect(|_| *last_ended = number).is_ok()
    }
}

/// Counts as an open request until it is dropped.
pub(super) struct OpenRequest(Arc<Liveness>);

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.0.state.lock().open_requests -= 1;
    }
}

/// A TCP stream that reports each sign of life.
pub(super) struct WatchedStream {
    stream: Box<dyn Stream>,
    liveness: Arc<Liveness>,
    was_full: bool,
}

impl WatchedStream {
    pub(super) fn new(stream: Box<dyn Stream>, liveness: Arc<Liveness>) -> Self {
        Self { stream, liveness, was_full: false }
    }
}

impl AsyncRead for WatchedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_read(cx, buf))?;
        self.liveness.on_life();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for WatchedStream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(cx, buf);
        // Room in a buffer that was full was made by acknowledgements. A slow upload may bring no other news.
        if std::mem::replace(&mut self.was_full, written.is_pending()) && written.is_ready() {
            self.liveness.on_life();
        }
        written
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
