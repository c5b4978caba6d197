//! Keeps the requests that an overloaded edge would turn away in the client.
//!
//! An edge has to decode a request to reject it, and at twice its capacity that alone takes all of its time.
//! So once it has shed a bulk request, or has said that it is full, each burst of them sends a *scout* ahead. If the scout
//! is answered the rest follow. If it is shed they count as shed too, unsent.
//!
//! An edge that is late even so names a *ration*. Interactive requests then keep to a [`Window`]. Payments never wait.

use std::pin::pin;
use std::time::Duration;

use http::HeaderMap;
use parking_lot::Mutex;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, timeout};

use super::window::Window;
use crate::payment::Verdict;
use crate::shedding::{FULL, SHEDDING};
use crate::{Error, ErrorKind, Outcome};

/// For how long after a warning the edge is taken to be overloaded.
const BUSY_FOR: Duration = Duration::from_secs(5);
/// For how long after a rejection bursts send a scout.
const WARY_FOR: Duration = Duration::from_secs(30);
/// How long after a rejection a new request is taken to belong to the same burst.
const SHUT_FOR: Duration = Duration::from_millis(50);
/// The same, at an edge that has warned. It covers the first retries, which would only be shed as well.
const SHUT_AFTER_WARNING: Duration = Duration::from_secs(1);
/// How long after an answer the way is taken to be clear.
const OPEN_FOR: Duration = Duration::from_millis(250);
/// A scout that takes longer than this just has a slow backend, and the rest follow it.
const TIMEOUT: Duration = Duration::from_millis(2500);
/// But a full edge starts the newest first. After this time the rest count as shed, and one of them is the next scout.
const TIMEOUT_AT_A_FULL_EDGE: Duration = Duration::from_secs(10);

/// What one connection has learnt of its edge's load.
#[derive(Default)]
pub(super) struct Overload {
    news: Mutex<News>,
    /// Held by the scout.
    lead: tokio::sync::Mutex<()>,
    pub(super) window: Window,
}

/// Which of the requests that have waited an edge could take now.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Room {
    /// Bulk ones would only push newer ones out.
    ForInteractive,
    ForAll,
}

#[derive(Clone, Copy, Default)]
struct News {
    /// When the edge last shed a bulk request, and when any.
    shed_at: Option<Instant>,
    any_shed_at: Option<Instant>,
    /// When the last response came, if it said that the edge is full.
    full_at: Option<Instant>,
    /// When a scout was last answered.
    cleared_at: Option<Instant>,
    /// When the last response came, if it named a ration.
    rationed_at: Option<Instant>,
}

impl Overload {
    /// Whether the last response has named a ration, and is recent.
    pub(super) fn is_rationed(&self) -> bool {
        is_recent(self.news.lock().rationed_at, BUSY_FOR)
    }

    /// Whether requests wait for the edge's time.
    pub(super) fn is_full(&self) -> bool {
        is_recent(self.news.lock().full_at, BUSY_FOR)
    }

    pub(super) fn has_just_shed(&self) -> bool {
        is_recent(self.news.lock().any_shed_at, BUSY_FOR)
    }

    /// What the last response has shown.
    pub(super) fn room(&self) -> Room {
        if self.news.lock().full_at.is_some() { Room::ForInteractive } else { Room::ForAll }
    }

    /// Takes note of a response's headers.
    pub(super) fn hear(&self, headers: &HeaderMap) {
        let is_rationed = headers.contains_key(SHEDDING);
        let mut news = self.news.lock();
        news.full_at = (is_rationed || headers.contains_key(FULL)).then(Instant::now);
        news.rationed_at = is_rationed.then(Instant::now);
        drop(news);
        if !is_rationed {
            self.window.open();
        }
    }

    /// Takes note of a rejection.
    pub(super) fn on_shed(&self) {
        self.news.lock().any_shed_at = Some(Instant::now());
    }

    /// Whether a burst is to send a scout ahead.
    pub(super) fn is_wary(&self) -> bool {
        let News { shed_at, full_at, .. } = *self.news.lock();
        is_recent(shed_at.max(full_at), WARY_FOR)
    }

    /// Runs `send` for a bulk request, with what is left of `limit`, unless its scout is shed.
    pub(super) async fn send<T, F: Future<Output = Result<T, Error>>>(
        &self,
        is_rationed: bool,
        limit: Duration,
        send: impl FnOnce(Duration) -> F,
    ) -> Result<T, Error> {
        let asked = Instant::now();
        let mut lead = None;
        if is_rationed || self.is_wary() {
            lead = Box::pin(self.await_scout(is_rationed, limit)).await?;
        }
        let mut exchange = pin!(send(limit.saturating_sub(asked.elapsed())));
        let mut result = None;
        if lead.is_some() {
            result = Box::pin(timeout(TIMEOUT_AT_A_FULL_EDGE, &mut exchange)).await.ok();
        }
        let result = match result {
            Some(result) => result,
            None => {
                lead = None;
                exchange.await
            }
        };
        match &result {
            Ok(_) if lead.is_some() => self.news.lock().cleared_at = Some(Instant::now()),
            Err(error) if error.kind() == ErrorKind::Rejected => {
                self.news.lock().shed_at = Some(Instant::now())
            }
            _ => {}
        }
        result
    }

    /// Gives the lead, if the request is to be the scout itself.
    async fn await_scout(
        &self,
        is_rationed: bool,
        limit: Duration,
    ) -> Result<Option<MutexGuard<'_, ()>>, Error> {
        let asked = Instant::now();
        let is_full = is_rationed || self.news.lock().full_at.is_some();
        let patience = if is_full {
            latest_departure(limit).min(TIMEOUT_AT_A_FULL_EDGE)
        } else {
            TIMEOUT.min(limit / 2)
        };
        let lead = timeout(patience, self.lead.lock()).await.ok();
        let News { shed_at, cleared_at, .. } = *self.news.lock();
        let shut_for = if is_full { SHUT_AFTER_WARNING } else { SHUT_FOR };
        if cleared_at > shed_at && cleared_at.is_some_and(|at| asked < at + OPEN_FOR) {
            Ok(None)
        } else if shed_at.is_some_and(|at| asked < at + shut_for) || is_full && lead.is_none() {
            Err(held_back())
        } else {
            Ok(lead)
        }
    }
}

/// For how much of its `limit` a request may be held back. One that left with no time for its answer would end in doubt.
pub(super) fn latest_departure(limit: Duration) -> Duration {
    limit - Duration::from_secs(4).min(limit / 2)
}

pub(super) fn held_back() -> Error {
    let cause = "the edge is overloaded and would have had no time for this request, so it was not sent";
    Error::new(Outcome::NotProcessed, ErrorKind::Rejected, cause)
}

/// Whether a response over TCP stands for HTTP/3's rejection of a request.
pub(super) fn is_shed(headers: &HeaderMap) -> bool {
    headers.contains_key(SHEDDING) && Verdict::from_headers(headers) == Some(Verdict::Unavailable)
}

fn is_recent(time: Option<Instant>, within: Duration) -> bool {
    time.is_some_and(|time| time.elapsed() < within)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const ROUND_TRIP: Duration = Duration::from_millis(100);

    /// Asks for 40 bulk responses. Returns how many were sent, how many answered, and how long it all took.
    async fn burst(overload: &Overload, edge_sheds: bool, delay: Duration) -> (usize, usize, Duration) {
        sleep(SECOND).await;
        let (began, sent) = (Instant::now(), Cell::new(0));
        let send = async |_| {
            sent.set(sent.get() + 1);
            sleep(delay).await;
            if edge_sheds {
                Err(Error::new(Outcome::NotProcessed, ErrorKind::Rejected, "shed"))
            } else {
                Ok(())
            }
        };
        let results = join_all((0..40).map(|_| overload.send(false, 30 * SECOND, send))).await;
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        assert!(errors.all(|error| error.outcome() == Outcome::NotProcessed));
        (sent.get(), results.iter().flatten().count(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn an_edge_that_sheds_is_sent_one_request_of_each_burst_until_it_answers() {
        let overload = Overload::default();
        assert_eq!(burst(&overload, false, ROUND_TRIP).await, (40, 40, ROUND_TRIP));
        assert_eq!(burst(&overload, true, ROUND_TRIP).await, (40, 0, ROUND_TRIP));
        assert_eq!(burst(&overload, true, ROUND_TRIP).await, (1, 0, ROUND_TRIP));
        assert_eq!(burst(&overload, false, ROUND_TRIP).await, (40, 40, 2 * ROUND_TRIP));
        sleep(WARY_FOR).await;
        assert_eq!(burst(&overload, false, ROUND_TRIP).await, (40, 40, ROUND_TRIP));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_scout_does_not_hold_the_others_for_long() {
        let overload = Overload::default();
        burst(&overload, true, ROUND_TRIP).await;
        assert_eq!(burst(&overload, false, 20 * SECOND).await, (40, 40, 20 * SECOND + TIMEOUT));
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_edge_is_sent_one_request_of_a_burst_however_long_that_waits() {
        let overload = Overload::default();
        overload.hear(&[(FULL, "?1".parse().unwrap())].into_iter().collect());
        assert_eq!(burst(&overload, false, 8 * SECOND).await, (40, 40, 16 * SECOND));
        let (sent, answered, _) = burst(&overload, false, 25 * SECOND).await;
        assert!(sent <= 2 && answered == sent, "{sent}");
    }
}
