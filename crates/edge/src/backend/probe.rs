//! The `OPTIONS /` that follows a body on an HTTP/1.1 connection.
//!
//! Its answer shows that the backend has moved on from that body, so the connection can be closed and lose nothing. If
//! it is the usual answer, the connection can also be used again (`reuse`).

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};
use std::time::{Duration, Instant};

use http::StatusCode;
use larkwire_runtime::Body;

use super::expect::Expect;
use super::http1::Http1;
use super::transport::BLIND_READ_BYTES;
use crate::head::Head;

/// In front of a request line, this makes one that no server takes.
const CHECK_BODY: &str = "{ }";
/// The software behind an address can change.
const CHECK_EVERY: Duration = Duration::from_secs(30);
/// After a check whose connection ended first.
const CHECK_AGAIN: Duration = Duration::from_secs(1);
/// A longer answer costs more than a new connection.
const MAX_ANSWER_BYTES: usize = 64 * 1024;

/// What is known of how one backend answers the probe.
pub(super) struct Probing {
    /// Its status, or 0 unless the backend has passed the check: an `OPTIONS` with a body and then one without get the
    /// same status.
    usual: AtomicU16,
    began: Instant,
    /// In milliseconds since then.
    next_check: AtomicU64,
}

impl Probing {
    pub(super) fn new() -> Self {
        Self { usual: 0.into(), began: Instant::now(), next_check: 0.into() }
    }

    /// Whether the backend has passed the check.
    pub(super) fn skips_bodies(&self) -> bool {
        self.usual.load(Relaxed) != 0
    }

    /// Whether a probe could end in a connection that is used again.
    pub(super) fn may_clear(&self) -> bool {
        self.skips_bodies() || self.next_check.load(Relaxed) <= self.after(Duration::ZERO)
    }

    /// Sends the probe. Returns whether the connection may carry another request.
    pub(super) async fn clear(&self, connection: &mut Http1, probe: &Head) -> bool {
        debug_assert!(connection.is_intact());
        let Some(status) = ask(connection, probe, Body::empty()).await else { return false };
        if self.take_check() && !self.check(connection, probe).await {
            return false;
        }
        status.as_u16() == self.usual.load(Relaxed)
    }

    /// Until one has passed, every connection makes the check. That costs less than the handshakes of those that would
    /// be closed while they waited for it.
    fn take_check(&self) -> bool {
        let due = self.next_check.load(Relaxed);
        let is_taken =
            || self.next_check.compare_exchange(due, self.after(CHECK_AGAIN), Relaxed, Relaxed).is_ok();
        due <= self.after(Duration::ZERO) && (!self.skips_bodies() || is_taken())
    }

    /// Returns whether the backend has passed, and the connection can go on.
    async fn check(&self, connection: &mut Http1, probe: &Head) -> bool {
        let statuses = async {
            let with_body = ask(connection, probe, CHECK_BODY.into()).await?;
            Some((with_body, send(connection, probe, Body::empty()).await?))
        };
        let Some((with_body, after_it)) = statuses.await else {
            self.next_check.fetch_max(self.after(CHECK_AGAIN), Relaxed);
            return false;
        };
        // A backend that finds fault with every probe would hide the one that a body has spoilt.
        let has_passed = with_body == after_it && after_it != StatusCode::BAD_REQUEST;
        self.usual.store(if has_passed { after_it.as_u16() } else { 0 }, Relaxed);
        self.next_check.store(self.after(CHECK_EVERY), Relaxed);
        has_passed && read_to_end(connection).await
    }

    fn after(&self, wait: Duration) -> u64 {
        (self.began.elapsed() + wait).as_millis() as u64
    }
}

/// Returns once the backend has moved on from the last request's body.
pub(super) async fn wait_until_read(connection: &mut Http1, probe: &Head) {
    if connection.is_at_rest() {
        send(connection, probe, Body::empty()).await;
    } else {
        connection.closed().await;
    }
}

/// Gives the status, if the connection can carry a request after it.
async fn ask(connection: &mut Http1, probe: &Head, body: Body) -> Option<StatusCode> {
    let status = send(connection, probe, body).await?;
    read_to_end(connection).await.then_some(status)
}

async fn send(connection: &mut Http1, probe: &Head, body: Body) -> Option<StatusCode> {
    connection.send(probe, body, Expect::No).await.ok().map(|response| response.status)
}

async fn read_to_end(connection: &mut Http1) -> bool {
    // The probe is always the same. If a body followed its 204, that would spoil the next answer and fail the check.
    connection.rule_out_stray_body();
    let mut read = 0;
    while read <= MAX_ANSWER_BYTES {
        match poll_fn(|cx| connection.poll_frame(cx, || BLIND_READ_BYTES)).await {
            Ok(Some(frame)) => read += frame.data_ref().map_or(0, |data| data.len()),
            Ok(None) => return connection.is_intact(),
            Err(_) => return false,
        }
    }
    false
}
