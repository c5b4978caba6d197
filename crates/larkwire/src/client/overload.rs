//! Keeps the requests that an overloaded edge would turn away in the client.
//!
//! An edge has to decode a request to reject it, and at twice its capacity that alone takes all of its time.
//! So once it has shed a bulk request, or has named a ration, each burst of them sends a *scout* ahead. If the scout is
//! answered the rest follow. If it is shed they count as shed too, unsent.
//!
//! An edge that is late even so names a *ration* to most of its clients, in turns. No bulk request is then sent, and only
//! the named share of the interactive ones. Payments always are.

use std::time::Duration;

use http::HeaderMap;
use larkwire_h3::{Profile, ShedOrder};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::backoff::doubled;
use crate::payment::{Query, Verdict};
use crate::shedding::{FULL, SHEDDING};
use crate::{Error, ErrorKind, Outcome, semantics};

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
/// A scout that takes longer than this just has a slow backend...
const TIMEOUT: Duration = Duration::from_millis(2500);
/// ...unless its edge is full, and may keep it waiting for ten seconds.
const TIMEOUT_AT_A_FULL_EDGE: Duration = Duration::from_secs(11);
/// For how long a ration holds that is not named again. Only a request can find out that it has ended, but each that a
/// lapse lets out is beyond the share. So the first of these doubles with each lapse in vain, up to the second.
const RATION_LIVES: [Duration; 2] = [Duration::from_millis(2500), Duration::from_secs(10)];
/// Under a smaller ration than this, the edge's time is better spent on more requests than on copies of a few.
const REPAIRED_PERCENT: u64 = 50;

/// What one connection has learnt of its edge's load.
#[derive(Default)]
pub(super) struct Overload {
    news: Mutex<News>,
    /// Held by the scout.
    lead: tokio::sync::Mutex<()>,
}

/// Which of the requests that have waited an edge could take now.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Room {
    /// They would take the phone past its ration.
    None,
    /// It takes all new interactive ones, and may have little time for more.
    ForAFew,
    /// Bulk ones would only push newer ones out.
    ForInteractive,
    ForAll,
}

/// How a request comes to be checked against a ration.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Ask {
    First,
    /// It has been shed or held back before. Its share was drawn then, and more draws would take the phone past the ration.
    Again,
}

#[derive(Clone, Copy, Default)]
struct News {
    /// When the edge last shed a bulk request, and when any.
    shed_at: Option<Instant>,
    any_shed_at: Option<Instant>,
    /// When the last response came, if it said that the edge is full.
    full_at: Option<Instant>,
    /// The last warning left the edge no time for copies.
    is_overwhelmed: bool,
    /// When a scout was last answered.
    cleared_at: Option<Instant>,
    warned_at: Option<Instant>,
    ration: Option<Ration>,
}

#[derive(Clone, Copy)]
struct Ration {
    /// When the edge last named it, or turned a request away.
    confirmed_at: Instant,
    percent: u64,
    /// Each new request adds `percent`, and sending one takes 100. That spaces them more evenly than dice would.
    credit: u64,
    vain_lapses: u32,
    has_lapsed: bool,
}

impl Ration {
    fn lets_out(&mut self, now: Instant, order: ShedOrder, ask: Ask) -> bool {
        let life = doubled(RATION_LIVES, self.vain_lapses);
        if now >= self.confirmed_at + life {
            self.has_lapsed = true;
            return true;
        }
        match (order, ask) {
            (ShedOrder::Last, _) => true,
            (ShedOrder::Later, Ask::First) => self.takes_one(),
            (ShedOrder::Later, Ask::Again) => self.percent == 100,
            (ShedOrder::First, _) => false,
        }
    }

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

    /// Whether copies of packets would do more harm than good.
    pub(super) fn pauses_repair(&self) -> bool {
        self.is_busy() && self.news.lock().is_overwhelmed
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
        match *self.news.lock() {
            News { ration: Some(Ration { percent: 100, .. }), .. } => Room::ForAFew,
            News { ration: Some(_), .. } => Room::None,
            News { full_at: Some(_), .. } => Room::ForInteractive,
            _ => Room::ForAll,
        }
    }

    /// Takes note of a response's headers.
    pub(super) fn hear(&self, headers: &HeaderMap) {
        let mut news = self.news.lock();
        let earlier = news.ration.take();
        let warning = headers.get(SHEDDING);
        news.full_at = (warning.is_some() || headers.contains_key(FULL)).then(Instant::now);
        let Some(warning) = warning else { return };
        let now = Instant::now();
        news.warned_at = Some(now);
        if let Some(percent @ 1..=100) = semantics::number(warning) {
            // Phones that hear of it together must not send together.
            let credit = earlier.map_or_else(|| rand::random_range(0..100), |ration| ration.credit);
            // At 100% a lapse lets out only a scout.
            let earlier = earlier.filter(|_| percent < 100);
            let vain_lapses = earlier.map_or(0, |ration| ration.vain_lapses + u32::from(ration.has_lapsed));
            news.ration = Some(Ration { confirmed_at: now, percent, credit, vain_lapses, has_lapsed: false });
        }
        news.is_overwhelmed = news.ration.is_none_or(|ration| ration.percent < REPAIRED_PERCENT);
    }

    /// Takes note of a rejection. It has no headers, so it stands for the last ones.
    pub(super) fn on_shed(&self) {
        let mut news = self.news.lock();
        news.any_shed_at = Some(Instant::now());
        if let Some(ration) = &mut news.ration
            && ration.confirmed_at.elapsed() < WARY_FOR
        {
            ration.confirmed_at = Instant::now();
        }
    }

    /// Fails a request that is over the edge's ration.
    pub(super) fn check_ration(&self, headers: &HeaderMap, profile: Profile, ask: Ask) -> Result<(), Error> {
        let mut news = self.news.lock();
        let Some(ration) = &mut news.ration else { return Ok(()) };
        // A payment waits for the answer to a query.
        let order =
            if Query::from_headers(headers).is_some() { ShedOrder::Last } else { profile.shed_order() };
        if ration.lets_out(Instant::now(), order, ask) {
            return Ok(());
        }
        let cause = "the edge is overloaded, and has asked for fewer requests, so this one was not sent";
        Err(Error::new(Outcome::NotProcessed, ErrorKind::Rejected, cause))
    }

    /// Whether a burst is to send a scout ahead.
    fn is_wary(&self) -> bool {
        let News { shed_at, ration, .. } = *self.news.lock();
        let rationed_at = ration.map(|ration| ration.confirmed_at);
        self.is_busy() || is_recent(shed_at.max(rationed_at), WARY_FOR)
    }

    /// Runs `send` for a bulk request, with what is left of `limit`, unless its scout is shed.
    pub(super) async fn send<T, F: Future<Output = Result<T, Error>>>(
        &self,
        limit: Duration,
        send: impl FnOnce(Duration) -> F,
    ) -> Result<T, Error> {
        let (asked, mut lead) = (Instant::now(), None);
        if self.is_wary() {
            let patience = if self.is_full() { TIMEOUT_AT_A_FULL_EDGE } else { TIMEOUT };
            lead = Box::pin(timeout(patience.min(limit / 2), self.lead.lock())).await.ok();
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
    async fn a_slow_scout_does_not_hold_the_others_for_long() {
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
                (0..100)
                    .filter(|_| overload.check_ration(request.headers(), profile, Ask::First).is_ok())
                    .count()
            })
        };
        for no_ration in ["?1", "0", "101", "-5"] {
            hear("60");
            assert_eq!((sent_of_100(), overload.pauses_repair()), ([0, 60, 100, 100], false));
            hear(no_ration);
            assert_eq!(sent_of_100(), [100; 4]);
        }
        hear("20");
        assert!(overload.pauses_repair());
        sleep(2 * SECOND).await;
        overload.on_shed();
        sleep(2 * SECOND).await;
        assert_eq!(sent_of_100(), [0, 20, 100, 100]);
        sleep(SECOND).await;
        assert_eq!(sent_of_100(), [100; 4]);
        hear("20");
        sleep(4 * SECOND).await;
        assert_eq!(sent_of_100(), [0, 20, 100, 100], "it holds for longer after a lapse in vain");
        overload.hear(&HeaderMap::new());
        assert_eq!(sent_of_100(), [100; 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_end_of_a_turn_under_a_ration_pauses_no_repair() {
        let overload = Overload::default();
        overload.hear(&[(SHEDDING, 100.into())].into_iter().collect());
        overload.hear(&[(FULL, "?1".parse().unwrap())].into_iter().collect());
        assert_eq!(
            [overload.is_full(), overload.room() == Room::ForInteractive, overload.pauses_repair()],
            [true, true, false]
        );
    }
}
