//! Keeps the requests that an overloaded edge would turn away in the client.
//!
//! An edge has to decode a request to reject it, and at twice its capacity that alone takes all of its time.
//! So once it has shed a bulk request, or says that it is shedding those of others, each burst of them sends a
//! *probe* ahead. If the probe is answered the rest follow. If it is shed they count as shed too, unsent.
//!
//! An edge that cannot even serve the interactive requests names a *ration*. No bulk request is then sent, and only that
//! share of the interactive ones. Payments always are.

use std::time::Duration;

use http::HeaderMap;
use larkwire_h3::{Profile, ShedOrder};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::payment::{Query, Verdict};
use crate::shedding::SHEDDING;
use crate::{Error, ErrorKind, Outcome, semantics};

/// For how long after a warning the edge is taken to be overloaded.
const BUSY_FOR: Duration = Duration::from_secs(5);
/// For how long after a rejection bursts send a probe.
const WARY_FOR: Duration = Duration::from_secs(30);
/// How long after a rejection a new request is taken to belong to the same burst.
const SHUT_FOR: Duration = Duration::from_millis(50);
/// The same, at an edge that has warned. It covers the first retries, which would only be shed as well.
const SHUT_AFTER_WARNING: Duration = Duration::from_secs(1);
/// How long after an answer the way is taken to be clear.
const OPEN_FOR: Duration = Duration::from_millis(250);
/// An edge sheds a bulk request sooner than this, so a probe that takes longer just has a slow backend.
const TIMEOUT: Duration = Duration::from_millis(2500);
/// Under a smaller ration than this, the edge's time is better spent on more requests than on copies of a few.
const REPAIRED_PERCENT: u64 = 50;

/// What one connection has learnt of its edge's load.
#[derive(Default)]
pub(super) struct Overload {
    news: Mutex<News>,
    /// Held by the probe.
    lead: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy, Default)]
struct News {
    shed_at: Option<Instant>,
    /// When a probe was last answered.
    cleared_at: Option<Instant>,
    warned_at: Option<Instant>,
    ration: Option<Ration>,
}

#[derive(Clone, Copy)]
struct Ration {
    /// When the edge last named it, or turned a request away.
    confirmed_at: Instant,
    percent: u64,
    /// Each request adds `percent`, and sending one takes 100. That spaces them more evenly than dice would.
    credit: u64,
}

impl Ration {
    fn takes_one(&mut self) -> bool {
        let credit = self.credit + self.percent;
        self.credit = credit % 100;
        credit >= 100
    }
}

impl Overload {
    /// Whether the edge is overloaded. Its delays and losses are then its own, and copies of packets, pings
    /// and second dials would only add to them.
    pub(super) fn is_busy(&self) -> bool {
        is_recent(self.news.lock().warned_at, BUSY_FOR)
    }

    pub(super) fn is_rationed(&self) -> bool {
        self.news.lock().ration.is_some()
    }

    /// Whether copies of packets would do more harm than good.
    pub(super) fn pauses_repair(&self) -> bool {
        self.is_busy() && self.news.lock().ration.is_none_or(|ration| ration.percent < REPAIRED_PERCENT)
    }

    /// Takes note of a response's headers.
    pub(super) fn hear(&self, headers: &HeaderMap) {
        let mut news = self.news.lock();
        let earlier = news.ration.take();
        if !headers.contains_key(SHEDDING) {
            return;
        }
        let now = Instant::now();
        news.warned_at = Some(now);
        if let Some(percent @ 1..=100) = headers.get(SHEDDING).and_then(semantics::number) {
            // Phones that hear of it together must not send together.
            let credit = earlier.map_or_else(|| rand::random_range(0..100), |ration| ration.credit);
            news.ration = Some(Ration { confirmed_at: now, percent, credit });
        }
    }

    /// Takes note of a failed attempt. A rejection has no headers, so it stands for the last ones.
    pub(super) fn hear_of(&self, error: &Error) {
        if error.kind() == ErrorKind::Rejected
            && let Some(ration) = &mut self.news.lock().ration
            && ration.confirmed_at.elapsed() < WARY_FOR
        {
            ration.confirmed_at = Instant::now();
        }
    }

    /// Fails a request that is over the edge's ration.
    pub(super) fn check_ration(&self, headers: &HeaderMap, profile: Profile) -> Result<(), Error> {
        let mut news = self.news.lock();
        let ration = match &mut news.ration {
            Some(ration) if ration.confirmed_at.elapsed() < BUSY_FOR => ration,
            _ => return Ok(()),
        };
        let is_sent = match profile.shed_order() {
            ShedOrder::Last => true,
            // A payment waits for its answer.
            _ if Query::from_headers(headers).is_some() => true,
            ShedOrder::Later => ration.takes_one(),
            ShedOrder::First => false,
        };
        if is_sent {
            return Ok(());
        }
        let cause = "the edge is overloaded, and has asked for fewer requests, so this one was not sent";
        Err(Error::new(Outcome::NotProcessed, ErrorKind::Rejected, cause))
    }

    /// Runs `send` for a bulk request, with what is left of `limit`, unless its probe is shed.
    pub(super) async fn send<T, F: Future<Output = Result<T, Error>>>(
        &self,
        limit: Duration,
        send: impl FnOnce(Duration) -> F,
    ) -> Result<T, Error> {
        let (asked, mut lead) = (Instant::now(), None);
        if self.is_busy() || is_recent(self.news.lock().shed_at, WARY_FOR) {
            lead = Box::pin(timeout(TIMEOUT.min(limit / 2), self.lead.lock())).await.ok();
            let News { shed_at, cleared_at, .. } = *self.news.lock();
            let shut_for = if self.is_busy() { SHUT_AFTER_WARNING } else { SHUT_FOR };
            if cleared_at > shed_at && cleared_at.is_some_and(|at| asked < at + OPEN_FOR) {
                lead = None;
            } else if shed_at.is_some_and(|at| asked < at + shut_for) {
                let cause = "the edge is overloaded, and has just turned away a request like this one";
                return Err(Error::new(Outcome::NotProcessed, ErrorKind::Rejected, cause));
            }
        }
        let result = send(limit.saturating_sub(asked.elapsed())).await;
        match &result {
            Ok(_) if lead.is_some() => self.news.lock().cleared_at = Some(Instant::now()),
            Err(error) if error.kind() == ErrorKind::Rejected => {
                self.news.lock().shed_at = Some(Instant::now())
            }
            _ => {}
        }
        result
    }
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
    use http::Request;
    use http::request::Parts;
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
        let results = join_all((0..40).map(|_| overload.send(30 * SECOND, send))).await;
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
    async fn a_slow_probe_does_not_hold_the_others_for_long() {
        let overload = Overload::default();
        burst(&overload, true, ROUND_TRIP).await;
        assert_eq!(burst(&overload, false, 20 * SECOND).await, (40, 40, 20 * SECOND + TIMEOUT));
    }

    #[tokio::test(start_paused = true)]
    async fn a_ration_holds_back_all_tiles_its_share_of_rides_and_no_payment_until_it_ends() {
        let overload = Overload::default();
        let hear = |value: &str| overload.hear(&[(SHEDDING, value.parse().unwrap())].into_iter().collect());
        let kinds = [
            ("GET", "priority", "u=5"),
            ("POST", "priority", "u=1"),
            ("POST", "idempotency-key", "7"),
            ("OPTIONS", "larkwire-query", "stamp"),
        ];
        let sent_of_100 = || {
            kinds.map(|(method, name, value)| {
                let request = Request::builder().method(method).header(name, value).body(()).unwrap();
                let profile = semantics::profile(request.method(), request.headers());
                (0..100).filter(|_| overload.check_ration(request.headers(), profile).is_ok()).count()
            })
        };
        for no_ration in ["?1", "0", "101", "-5"] {
            hear("60");
            assert_eq!((sent_of_100(), overload.pauses_repair()), ([0, 60, 100, 100], false));
            hear(no_ration);
            assert_eq!(sent_of_100(), [100; 4]);
        }
        hear("30");
        assert!(overload.pauses_repair());
        sleep(BUSY_FOR - SECOND).await;
        overload.hear_of(&Error::new(Outcome::NotProcessed, ErrorKind::Rejected, "shed"));
        sleep(BUSY_FOR - SECOND).await;
        assert_eq!(sent_of_100(), [0, 30, 100, 100]);
        sleep(SECOND).await;
        assert_eq!(sent_of_100(), [100; 4]);
        hear("30");
        overload.hear(&HeaderMap::new());
        assert_eq!(sent_of_100(), [100; 4]);
    }

    #[test]
    fn only_reads_that_the_app_calls_bulk_are_ever_held() {
        let request = |method, priority| {
            Request::builder().method(method).header("priority", priority).body(()).unwrap().into_parts().0
        };
        let is_bulk = |head: &Parts| semantics::profile(&head.method, &head.headers).can_wait();
        assert!(is_bulk(&request("GET", "u=5, i")));
        assert!(!is_bulk(&request("GET", "u=1")));
        let mut two_lines = request("GET", "i");
        two_lines.headers.append("priority", "u=5".parse().unwrap());
        assert!(is_bulk(&two_lines));
        assert!(!is_bulk(&request("POST", "u=5")));
        assert!(!is_bulk(&Request::new(()).into_parts().0));
    }
}
