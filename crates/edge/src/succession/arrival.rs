//! Drives a new edge from its hello until it serves.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::time::Duration;

use larkwire_server::Ports;
use tokio::time::{Instant, timeout};

use super::TICK;
use super::link::{Door, Link, unexpected};
use super::machine::{Action, Event, Machine, Signal};
use super::message::{Hello, Note, Pulse, Service, VERSION};
use crate::cache::Bars;
use crate::config::Config;
use crate::listed_name::ListedName;
use crate::parts::Parts;

/// An edge attends to one caller at a time, so this is longer than it waits for one.
const ANSWER_LIMIT: Duration = Duration::from_secs(45);
/// The same for an edge that merely finds its port taken.
const VACANCY_LIMIT: Duration = Duration::from_secs(3);
/// How long the ledger and the pools have to become as usable as they are for the old edge.
const PROOF_LIMIT: Duration = Duration::from_secs(15);
/// Between two looks at that, each of which may dial backends.
const PROOF_GAP: Duration = Duration::from_millis(100);

/// All that an old edge has offered. Dropping it declines.
pub(crate) struct Offered {
    pub(crate) ports: Ports,
    pub(crate) admin: Option<TcpListener>,
    pub(crate) snapshot: OwnedFd,
    pub(crate) arrival: Arrival,
}

/// A new edge's talk with an old one that has yet to yield.
pub(crate) struct Arrival {
    pub(super) machine: Machine,
    pub(super) old: OldEdge,
    pub(super) door: Door,
    pub(super) bars: Bars,
    ledger: Option<u64>,
    service: Option<Service>,
}

pub(super) struct OldEdge {
    pub(super) link: Link,
    pub(super) process: Option<OwnedFd>,
    pub(super) silent_ticks: u32,
    pub(super) has_payments: bool,
}

impl Offered {
    /// `None` if no edge has a door at `port`.
    pub(crate) async fn ask(
        port: SocketAddr,
        workers: usize,
        is_take_over: bool,
    ) -> io::Result<Option<Self>> {
        let hello = Hello { workers: workers as u32, is_take_over, ..Hello::default() };
        let limit = if is_take_over { ANSWER_LIMIT } else { VACANCY_LIMIT };
        in_time(limit, async {
            let Some((link, answer)) = greet(port, hello).await? else { return Ok(None) };
            let Note::Offer(offer) = answer else { return Err(unexpected(answer)) };
            let door = Door::from_fd(link.receive_socket().await?)?;
            let snapshot = link.receive_socket().await?;
            let ports = Ports {
                udp: link.receive_sockets(offer.udp).await?,
                tcp: link.receive_sockets(offer.tcp).await?,
                feeds: link.receive_sockets(offer.feeds).await?,
                steering_key: offer.steering_key[..].try_into().map_err(io::Error::other)?,
            };
            let admin = link.receive_sockets(offer.admins).await?.pop();
            let process = link.receive_sockets(offer.processes).await?.pop();
            let arrival = Arrival {
                machine: Machine::proving(),
                old: OldEdge { link, process, silent_ticks: 0, has_payments: true },
                door,
                bars: Bars::default(),
                ledger: offer.ledger,
                service: offer.service,
            };
            Ok(Some(Self { ports, admin, snapshot, arrival }))
        })
        .await
    }
}

impl Arrival {
    /// What the old edge has seen committed.
    pub(crate) fn testimony(&self) -> Option<Vec<Vec<u8>>> {
        self.service.as_ref().map(|service| service.testimony.clone())
    }

    pub(crate) fn listed_names(&self) -> &[ListedName] {
        self.service.as_ref().map_or(&[], |service| &service.listed_names)
    }

    /// Waits until this edge can do all that the old one can.
    pub(crate) async fn prove(&mut self, parts: &Parts, config: &Config) -> io::Result<()> {
        let ledger = &parts.payments.ledger;
        if let Some(service) = &mut self.service {
            if service.names_lapsed_chains {
                config.check_dates(&service.lapsed_chains).map_err(io::Error::other)?;
            }
            parts.backends.survey(&service.failing_backends).await;
            let limit = Instant::now() + PROOF_LIMIT;
            while let Some(lack) = lack(service, parts).await? {
                if Instant::now() >= limit {
                    return Err(io::Error::other(lack));
                }
                match timeout(PROOF_GAP, self.old.link.receive()).await {
                    Ok(Ok(Note::Pulse(pulse))) => service.pulse = pulse,
                    Ok(note) => return Err(unexpected(note?)),
                    Err(_) => {}
                }
            }
            if ledger.is_unnamed() && !service.is_unnamed && self.ledger.is_some() {
                return Err(io::Error::other(
                    "it takes undated keys, which this edge would refuse. Set `ledger`",
                ));
            }
        }
        match (self.ledger, ledger.identity()) {
            (Some(theirs), Some(ours)) if theirs != ours => Err(io::Error::other(format!(
                "its ledger is {theirs:016x} and this edge's is {ours:016x}, so a payment could run on both. \
                 Give the same ledger, or stop it first"
            ))),
            _ => Ok(()),
        }
    }

    /// Says that this edge is ready, and returns when it is to serve.
    pub(crate) async fn take_ports(&mut self, parts: &Parts) -> io::Result<()> {
        let mut event = Event::Proved;
        let mut cache = Vec::new();
        let mut waits = 0_u64;
        loop {
            for action in self.machine.on(event) {
                match action {
                    Action::TellOld(signal) => self.old.link.signal(signal, Vec::new()),
                    Action::DropOutdated => parts.cache.drop_outdated(&cache),
                    Action::BarWrittenRoutes => self.bars = parts.cache.bar_written_routes(&cache),
                    Action::Serve => return Ok(()),
                    Action::StartOver => return Err(io::ErrorKind::UnexpectedEof.into()),
                    other => unreachable!("{other:?} before the edge serves"),
                }
            }
            event = loop {
                match timeout(TICK, self.old.link.receive()).await {
                    Ok(Ok(Note::Step(step))) => {
                        cache = step.cache;
                        if let Ok(signal) = Signal::try_from(step.signal) {
                            break Event::FromOld(signal);
                        }
                    }
                    Ok(Ok(Note::Pulse(_))) | Err(_) => {
                        self.old.link.pulse(pulse(parts));
                        waits += 1;
                        if waits.is_multiple_of(20) {
                            tracing::info!(
                                "this edge is ready. The old one hangs, or waits for the edge before it to end"
                            );
                        }
                    }
                    Ok(Ok(other)) => return Err(unexpected(other)),
                    Ok(Err(_)) => break Event::OldIsGone,
                }
            };
        }
    }
}

pub(super) fn pulse(parts: &Parts) -> Pulse {
    Pulse {
        shards_up: parts.payments.ledger.shards_available(),
        is_paying: parts.payments.terms.is_paying(),
        has_payments: !parts.payments.is_idle(),
        late_writes: Vec::new(),
    }
}

/// What this edge cannot do yet. It is an error if that cannot change.
async fn lack(old: &mut Service, parts: &Parts) -> io::Result<Option<String>> {
    let ledger = &parts.payments.ledger;
    let ours = ledger.shards_available();
    let mut lack = None;
    for (shard, &is_up) in old.pulse.shards_up.iter().enumerate() {
        // A shard that this edge has elsewhere could turn out to be another store.
        if !is_up && !ledger.may_have_moved(shard) {
            continue;
        }
        if let Some(cause) = ledger.refutation(shard) {
            return Err(io::Error::other(cause));
        }
        if ours.get(shard) != Some(&true) {
            lack.get_or_insert(match is_up {
                true => format!("it can use shard {shard} of its ledger, and this edge cannot"),
                false => format!(
                    "it has shard {shard} of its ledger elsewhere, and this edge cannot check that its own is the same"
                ),
            });
        }
    }
    if lack.is_some() {
        return Ok(lack);
    }
    parts.payments.terms.review();
    if old.pulse.is_paying && !parts.payments.terms.is_paying() {
        return Ok(Some("it takes payments that this edge would refuse, as the warning above says".into()));
    }
    if let Some(jwks) = parts.key_rings.adopt(&old.key_sets) {
        return Ok(Some(format!("this edge has no keys from {jwks}, and would take no token")));
    }
    let pools = parts.backends.rosters();
    let empty = pools.iter().find(|pool| pool.members().is_empty() && old.staffed_pools.contains(&pool.name));
    if let Some(pool) = empty {
        return Ok(Some(format!("it has backends in the pool `{}`, and this edge finds none", pool.name)));
    }
    let reached = parts.backends.reached(|name| old.reached_pools.contains(name)).await;
    old.reached_pools.retain(|name| !reached.contains(name) && pools.iter().any(|pool| pool.name == *name));
    let unreached = old.reached_pools.first();
    Ok(unreached.map(|name| format!("it reaches a backend of the pool `{name}`, and this edge reaches none")))
}

/// Has the edge at `port` reload, if it had this `launch`. Says whether it then runs as a new one would.
pub(crate) async fn ask_for_reload(port: SocketAddr, launch: Vec<u8>) -> io::Result<bool> {
    match in_time(ANSWER_LIMIT, greet(port, Hello { reload_if: Some(launch), ..Hello::default() })).await? {
        None => Err(io::Error::other("no edge runs there")),
        Some((_, Note::Reloaded(is_enough))) => Ok(is_enough),
        Some((_, other)) => Err(unexpected(other)),
    }
}

pub(crate) fn process_on(port: SocketAddr) -> Option<u32> {
    let link = Link::dial(port).ok()??;
    link.check_user().ok().and(link.process())
}

async fn greet(port: SocketAddr, hello: Hello) -> io::Result<Option<(Link, Note)>> {
    let Some(link) = Link::dial(port)? else { return Ok(None) };
    link.check_user()?;
    // If the old edge has hung up, its answer says why.
    _ = link.send(&Note::Hello(Hello { versions: vec![VERSION], ..hello }), None).await;
    let answer = link.receive().await?;
    Ok(Some((link, answer)))
}

async fn in_time<T>(limit: Duration, answer: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(limit, answer).await.map_err(|_| {
        io::Error::other("it does not answer. Another take-over may be under way. If it hangs, kill it")
    })?
}
