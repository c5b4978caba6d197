//! Tells a dead edge from a radio that has stalled. From the client, both are silence.
//!
//! All of a client's packets share one queue each way, so time alone proves nothing, but order does: an edge has
//! failed if another answers a packet, and it does not answer the pings that left beside that one. In a stall
//! nothing answers, and when it ends the edge is heard first, with its requests and header tables intact.
//!
//! The other edge's packet is a hello at the first suspicion, since a dead edge leaves no time to probe and then
//! dial. If the suspicion was wrong, that connection is kept as the *standby*, and later ones cost only pings. On a
//! link that is known to stall it is a [probe](crate::probe), and only an answer leads to a dial.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::context::Context;
use super::edges::Edges;
use super::happy_eyeballs::{HappyEyeballs, Progress, Search};
use super::link::{Link, PING_INTERVAL};
use crate::Connection;

/// The gap after the first ping. The first few are close, to outlast a run of lost packets.
const FIRST_PING_GAP: Duration = Duration::from_millis(2);
/// Gaps double up to this, or to a quarter of the suspicion's age, and at most to [`PING_INTERVAL`].
const EARLY_PING_GAP: Duration = Duration::from_millis(25);
/// How often the links are checked for an answer, as a share of the silence so far, and at the least and most.
const LISTENING: (u32, Duration, Duration) = (32, Duration::from_millis(5), Duration::from_millis(50));
/// How many pings of a burst must be overdue.
const UNANSWERED_PINGS: u32 = 3;
/// A ping is acknowledged at once, so it is overdue this much sooner than other packets.
const ACK_DELAY: Duration = Duration::from_millis(20);
/// How long a burst waits for another edge to answer. The client may have entered another tunnel since.
const EVIDENCE_LIFETIME: Duration = Duration::from_millis(1500);
/// The least time between two hellos that are sent on suspicion alone.
const BLIND_DIAL_INTERVAL: Duration = Duration::from_secs(30);
/// When that hello leaves. Most suspicions are over by then, and its answer is still in time for the pings'.
const FIRST_HELLO: Duration = Duration::from_millis(25);
/// When probes join it, in case its edge has failed too.
const FIRST_PROBE: Duration = Duration::from_millis(50);
/// A packet that leaves so soon after a burst begins counts as leaving beside it.
const BESIDE: Duration = Duration::from_millis(120);
/// A silence this long, and longer than the link's stalls, may be the fault of the socket or of UDP.
const LONG_SILENCE: Duration = Duration::from_secs(1);

/// The standby, which a route's owner can also reach, to close it.
pub(super) type Standby = Arc<Mutex<Option<Link>>>;

pub(super) struct FailureDetector {
    context: Arc<Context>,
    edges: Arc<Mutex<Edges>>,
    standby: Standby,
    /// The dials of the last suspicion, which may yet bring a standby.
    late_dials: Option<AbortOnDropHandle<()>>,
    next_blind_dial: Instant,
}

/// One silence. Pings leave in *bursts*: one as it begins, and another whenever the radio proves to be back.
struct Suspicion<'a> {
    link: &'a Link,
    began: Instant,
    next_ping: Instant,
    ping_gap: Duration,
    /// When the burst began, and how many pings it has had.
    burst: (Instant, u32),
    /// When the last of its first [`UNANSWERED_PINGS`] left.
    pinged_at: Option<Instant>,
    /// Another edge has answered a packet that left beside the burst, or after it.
    has_evidence: bool,
}

impl FailureDetector {
    pub(super) fn new(context: Arc<Context>, edges: Arc<Mutex<Edges>>, standby: Standby) -> Self {
        Self { context, edges, standby, late_dials: None, next_blind_dial: Instant::now() }
    }

    /// Gives up the standby, if it is still of use.
    fn take_standby(&mut self) -> Option<Link> {
        let standby = self.standby.lock().take();
        standby.filter(|standby| standby.takes_requests() && self.edges.lock().lists(&standby.target))
    }

    /// Forgets what belonged to the last link or network.
    pub(super) fn reset(&mut self) {
        *self.standby.lock() = None;
        (self.late_dials, self.next_blind_dial) = (None, Instant::now());
    }

    /// Follows one silence of `link`. Gives its successor, or `None` once it is heard or `is_wanted` turns false.
    pub(super) async fn investigate(
        &mut self,
        link: &Link,
        udp_is_suspect: bool,
        is_wanted: impl Fn() -> bool,
    ) -> Option<Link> {
        if let Some(connection) = link.quic() {
            // What went unanswered before a request opened was a lone packet, and its loss is an everyday event.
            sleep_until(connection.listening_since() + link.answer_time()).await;
        }
        if !link.is_unanswered() {
            return None;
        }
        let mut suspicion = Suspicion::new(link);
        // On a link that stalls it would be pinged all the time, and haste is of little use there.
        let mut other = self.take_standby().filter(|_| !udp_is_suspect && !link.is_prone_to_stalls());
        self.standby.lock().clone_from(&other);
        let mut race = self.race(link, other.is_some(), udp_is_suspect);
        while !suspicion.is_over() && is_wanted() {
            let now = Instant::now();
            if let Some(other) = other.as_ref().filter(|other| other.takes_requests()) {
                // TCP shows no acknowledgements, so its handshake has to stand for both.
                let (sent, arrived) =
                    other.quic().map_or((other.connected_at, other.connected_at), Connection::last_answer);
                if sent >= suspicion.began && now < arrived + EVIDENCE_LIFETIME {
                    suspicion.on_answer(sent, arrived);
                    if suspicion.is_proven() {
                        return Some(other.clone());
                    }
                }
            }
            if suspicion.ping_if_due().is_some_and(|ping| ping <= 5 || ping % 2 == 1) {
                other.iter().for_each(Link::ping);
            }
            let (share, least, most) = LISTENING;
            let look_again =
                suspicion.next_ping.min(now + ((now - suspicion.began) / share).clamp(least, most));
            tokio::select! {
                biased;
                progress = race.next() => match progress {
                    Progress::Won(link) => {
                        race.rest();
                        other = Some(link);
                    }
                    Progress::Echo(echo) => suspicion.on_answer(echo.sent, echo.sent + echo.rtt),
                    Progress::Failure(_) | Progress::Hopeless(_) => {}
                },
                () = sleep_until(look_again) => {}
            }
        }
        self.keep_standby(link, other, race);
        None
    }

    fn race(&mut self, link: &Link, has_standby: bool, udp_is_suspect: bool) -> HappyEyeballs {
        let (now, race) = (Instant::now(), HappyEyeballs::new(self.context.clone(), self.edges.clone()));
        // Over TCP an answer is overdue only after seconds, and where UDP is blocked no probe is answered.
        if link.quic().is_none() {
            return race.replacing_tcp(link.target.clone());
        }
        let search = Search {
            blind_dial: (!has_standby && !link.is_prone_to_stalls() && now >= self.next_blind_dial)
                .then(|| now + FIRST_HELLO),
            first_probe: now
                + match (has_standby, link.is_prone_to_stalls()) {
                    (true, _) => link.answer_time(),
                    (_, true) => LONG_SILENCE.min(link.longest_stall() / 4),
                    _ => FIRST_PROBE,
                },
            is_cautious: link.is_prone_to_stalls(),
            long_silence: now
                + LONG_SILENCE.max(link.longest_stall() * 3 / 2).saturating_sub(link.silent_for()),
        };
        let race = race.replacing(link.target.clone(), search);
        if udp_is_suspect { race.tcp_first() } else { race }
    }

    fn keep_standby(&mut self, link: &Link, other: Option<Link>, race: HappyEyeballs) {
        if race.has_dialled() {
            self.next_blind_dial = Instant::now() + BLIND_DIAL_INTERVAL;
        }
        let own = link.target.address;
        let suits = move |other: &Link| other.quic().is_some() && other.target.address != own;
        let other = other.filter(suits);
        let has_one = other.is_some();
        *self.standby.lock() = other;
        if !has_one
            && self.late_dials.as_ref().is_none_or(AbortOnDropHandle::is_finished)
            && link.quic().is_some()
        {
            let (dials, standby) = (race.into_dials(), self.standby.clone());
            self.late_dials = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                if let Some(link) = dials.await.filter(suits) {
                    *standby.lock() = Some(link);
                }
            })));
        }
    }
}

impl<'a> Suspicion<'a> {
    fn new(link: &'a Link) -> Self {
        let began = Instant::now();
        Self {
            link,
            began,
            next_ping: began,
            ping_gap: FIRST_PING_GAP,
            burst: (began, 0),
            pinged_at: None,
            has_evidence: false,
        }
    }

    fn is_over(&self) -> bool {
        !self.link.is_unanswered() || self.link.quic().is_some_and(|own| own.last_answer().1 > self.began)
    }

    /// Gives the ping's number in its burst, if one was due.
    fn ping_if_due(&mut self) -> Option<u32> {
        let now = Instant::now();
        if now < self.next_ping {
            return None;
        }
        self.link.ping();
        self.burst.1 += 1;
        if self.burst.1 == UNANSWERED_PINGS {
            self.pinged_at = Some(now);
        }
        self.next_ping = now + self.ping_gap;
        self.ping_gap =
            (self.ping_gap * 2).min(((now - self.began) / 4).clamp(EARLY_PING_GAP, PING_INTERVAL));
        Some(self.burst.1)
    }

    /// Another edge has answered a packet that left at `sent`.
    fn on_answer(&mut self, sent: Instant, arrived: Instant) {
        let (burst, link) = (self.burst.0, self.link);
        if sent < burst {
            return;
        }
        // The first burst may have met a tunnel, or a stall at whose end all of it had a single acknowledgement.
        let counts = if burst == self.began {
            arrived < burst + link.rtt() + BESIDE && !link.is_prone_to_stalls()
        } else {
            arrived < burst + EVIDENCE_LIFETIME
        };
        if counts || link.quic().is_none() {
            self.has_evidence = true;
        } else if !self.has_evidence || arrived >= burst + EVIDENCE_LIFETIME {
            *self = Self { began: self.began, next_ping: arrived, burst: (arrived, 0), ..Self::new(link) };
        }
    }

    fn is_proven(&self) -> bool {
        self.has_evidence
            && self.pinged_at.is_some_and(|sent| sent.elapsed() + ACK_DELAY >= self.link.answer_time())
    }
}
