//! Dials edges until one answers.
//!
//! Dials overlap, as in RFC 8305: IPv6 with IPv4, one edge with the next, and TCP with QUIC. One handshake's
//! retransmissions soon come seconds apart, so the race goes on starting fresh dials, to the same address if
//! there is no other.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::context::Context;
use super::edges::{Edges, Target};
use super::host::Host;
use super::link::{Link, Transport};
use super::timer::{at, jittered};
use crate::{Error, ErrorKind, Outcome};

/// How long QUIC races alone, unless UDP is known to be blocked.
const QUIC_HEAD_START: Duration = Duration::from_millis(400);
/// How long TCP races alone where QUIC's handshakes succeed and nothing after them does.
const TCP_HEAD_START: Duration = Duration::from_secs(1);
/// How long known addresses wait for the lookups, lest the name that resolves first get every phone.
const RESOLUTION_DELAY: Duration = Duration::from_millis(50);
/// The mean time between lookups while one fails.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// The longest mean pause before dialling an edge that keeps refusing.
const MAX_REFUSAL_PAUSE: Duration = Duration::from_secs(4);

/// The mean time from a dial to the next over the same transport.
///
/// It is short while one dead edge is the likely cause, then just short enough to notice the end of a tunnel
/// within a second and a half. After 50 s this is no tunnel, and a fleet of phones must not swamp its edges.
fn stagger(earlier_dials: u32) -> Duration {
    Duration::from_millis(match earlier_dials {
        0..2 => 350,
        2..4 => 700,
        4..48 => 1100,
        _ => 6000,
    })
}

/// One search for a link. Dropping it drops every dial.
pub(super) struct HappyEyeballs {
    context: Arc<Context>,
    edges: Arc<Mutex<Edges>>,
    avoid: Option<SocketAddr>,
    lookups: FuturesUnordered<BoxFuture<'static, (Host, io::Result<Vec<SocketAddr>>)>>,
    look_up_again: Option<Instant>,
    dials: FuturesUnordered<Dial>,
    tried: HashMap<(Transport, SocketAddr), Tried>,
    next_quic: Instant,
    next_tcp: Option<Instant>,
    tcp_leads: bool,
}

type Dial = BoxFuture<'static, (Transport, SocketAddr, Result<Link, Error>)>;

#[derive(Clone, Copy, Default)]
struct Tried {
    dials: u32,
    refusals: u32,
    not_before: Option<Instant>,
    untrusted: bool,
}

/// News from a race.
pub(super) enum Progress {
    Won(Link),
    /// A dial or a lookup failed, and the race goes on.
    Failure(Error),
    /// Waiting will not help: no name resolves, or no address has a certificate to trust.
    Hopeless(Error),
}

impl HappyEyeballs {
    pub(super) fn new(context: Arc<Context>, edges: Arc<Mutex<Edges>>, avoid: Option<SocketAddr>) -> Self {
        let now = Instant::now();
        let (names, udp_blocked, needs_lookup) = {
            let edges = edges.lock();
            (edges.names().count(), edges.udp_blocked, edges.targets().is_empty())
        };
        let next_quic = if names > 1 && needs_lookup { now + RESOLUTION_DELAY } else { now };
        let head_start = if udp_blocked { Duration::ZERO } else { QUIC_HEAD_START };
        Self {
            next_quic,
            next_tcp: context.tcp.is_some().then_some(next_quic + head_start),
            tcp_leads: false,
            context,
            edges,
            avoid,
            lookups: FuturesUnordered::new(),
            look_up_again: (names > 0).then_some(now),
            dials: FuturesUnordered::new(),
            tried: HashMap::new(),
        }
    }

    pub(super) fn without_tcp(self) -> Self {
        Self { next_tcp: None, ..self }
    }

    pub(super) fn tcp_first(self) -> Self {
        let now = Instant::now();
        match self.next_tcp {
            Some(_) => Self { next_tcp: Some(now), next_quic: now + TCP_HEAD_START, tcp_leads: true, ..self },
            None => self,
        }
    }

    /// Runs until a dial succeeds, however long that takes.
    pub(super) async fn winner(&mut self) -> Link {
        loop {
            if let Progress::Won(link) = self.next().await {
                return link;
            }
        }
    }

    /// Runs until there is news. It is safe to cancel and call again.
    pub(super) async fn next(&mut self) -> Progress {
        loop {
            let news = tokio::select! {
                biased;
                Some((transport, address, dialled)) = self.dials.next() => match dialled {
                    Ok(link) => Some(Progress::Won(link)),
                    Err(error) => self.on_failed_dial(transport, address, error),
                },
                Some((host, found)) = self.lookups.next() => self.on_lookup(&host, found),
                () = at(self.look_up_again) => self.look_up(),
                () = sleep_until(self.next_quic) => self.dial(Transport::Quic),
                () = at(self.next_tcp) => self.dial(Transport::Tcp),
            };
            if let Some(news) = news {
                return news;
            }
        }
    }

    fn look_up(&mut self) -> Option<Progress> {
        self.look_up_again = None;
        for host in self.edges.lock().names() {
            self.lookups.push(Box::pin(async move {
                let found = host.look_up().await;
                (host, found)
            }));
        }
        None
    }

    fn on_lookup(&mut self, host: &Host, found: io::Result<Vec<SocketAddr>>) -> Option<Progress> {
        match found {
            Ok(addresses) => {
                self.edges.lock().update(host, addresses);
                if self.lookups.is_empty() && self.dials.is_empty() && !self.tcp_leads {
                    self.next_quic = Instant::now();
                }
                None
            }
            Err(error) => {
                let cause = format!("cannot look up {}: {error}", host.name);
                let error = Error::new(Outcome::NotProcessed, ErrorKind::Connect, cause);
                if self.lookups.is_empty() {
                    self.look_up_again = Some(Instant::now() + jittered(LOOKUP_INTERVAL));
                }
                Some(self.judge(error))
            }
        }
    }

    /// Dials the best of the addresses that have been tried least.
    fn dial(&mut self, transport: Transport) -> Option<Progress> {
        let now = Instant::now();
        let tried = |target: &Target| self.tried(transport, target);
        let due = self.targets().filter(|target| tried(target).not_before.is_none_or(|time| time <= now));
        let target = due.min_by_key(|target| tried(target).dials);
        let of_transport = self.tried.iter().filter(|((over, _), _)| *over == transport);
        let earlier_dials = of_transport.map(|(_, tried)| tried.dials).sum();
        let pause = if target.is_some() { jittered(stagger(earlier_dials)) } else { RESOLUTION_DELAY };
        self.schedule(transport, now + pause);
        let (target, context) = (target?, self.context.clone());
        self.tried.entry((transport, target.address)).or_default().dials += 1;
        self.dials.push(Box::pin(async move {
            (transport, target.address, Link::dial(&context, target, transport).await)
        }));
        None
    }

    fn on_failed_dial(
        &mut self,
        transport: Transport,
        address: SocketAddr,
        error: Error,
    ) -> Option<Progress> {
        tracing::debug!(%address, ?transport, %error, "a dial failed");
        let now = Instant::now();
        let tried = self.tried.entry((transport, address)).or_default();
        tried.untrusted = error.kind() == ErrorKind::Tls;
        // An edge that answers in order to refuse is overloaded or draining, and more dials would add to its
        // load. Silence, or a socket error, is most likely the phone's own network, and may end at any moment.
        if !matches!(error.kind(), ErrorKind::Connect | ErrorKind::Silent | ErrorKind::Timeout) {
            let pause = stagger(0) * 2u32.pow(tried.refusals.min(8));
            tried.not_before = Some(now + jittered(pause.min(MAX_REFUSAL_PAUSE)));
            tried.refusals += 1;
        }
        if self.targets().any(|target| self.tried(transport, &target).dials == 0) {
            self.schedule(transport, now);
        }
        match transport {
            Transport::Quic => Some(self.judge(error)),
            // A captive portal answers TCP with its own certificate, and then goes away.
            Transport::Tcp => (error.kind() == ErrorKind::Tls).then_some(Progress::Failure(error)),
        }
    }

    fn schedule(&mut self, transport: Transport, next_dial: Instant) {
        match transport {
            Transport::Quic => self.next_quic = next_dial,
            Transport::Tcp => self.next_tcp = Some(next_dial),
        }
    }

    fn judge(&self, error: Error) -> Progress {
        if self.lookups.is_empty()
            && self.targets().all(|target| self.tried(Transport::Quic, &target).untrusted)
        {
            Progress::Hopeless(error)
        } else {
            Progress::Failure(error)
        }
    }

    fn targets(&self) -> impl Iterator<Item = Target> {
        let targets = self.edges.lock().targets();
        targets.into_iter().filter(|target| Some(target.address) != self.avoid)
    }

    fn tried(&self, transport: Transport, target: &Target) -> Tried {
        self.tried.get(&(transport, target.address)).copied().unwrap_or_default()
    }
}
