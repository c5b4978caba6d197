//! Which ticket a dial offers.
//!
//! An edge's ticket for early data is good at that edge alone, and its others are good at any. So the former is offered
//! only to the address that gave it, and a failover still resumes its session.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkwire_h3::EarlySettings;
use larkwire_h3::quic::EarlyData;
use parking_lot::Mutex;
use rustls::NamedGroup;
use rustls::client::{
    ClientSessionMemoryCache, ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue,
};
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::time::Instant;

/// An address that turns early data down this often in a row is most likely several edges behind a balancer...
const MISSES: u32 = 2;
/// ...where each try costs a full handshake, so only one dial in so many tries again.
const DIALS_PER_TRY: u32 = 16;
/// How long after its handshake a connection's ticket may come.
const LATEST_TICKET: Duration = Duration::from_secs(5);

/// A client's tickets.
#[derive(Debug)]
pub(super) struct Sessions {
    /// Those that admit no early data, and all that come over TCP.
    general: ClientSessionMemoryCache,
    /// The newest first.
    early: Mutex<VecDeque<EarlyTicket>>,
    most_early: usize,
    last_forgot: Mutex<Option<Instant>>,
}

#[derive(Debug)]
struct EarlyTicket {
    name: ServerName<'static>,
    address: SocketAddr,
    ticket: Tls13ClientSessionValue,
    issuer: Arc<Mutex<Issuer>>,
}

/// What a connection has learned, which may be before or after its tickets came.
#[derive(Clone, Debug, Default)]
struct Issuer {
    server: Option<KnownServer>,
    /// Dials to this address since early data was last accepted there.
    misses: u32,
}

/// The server that early data is for. No other can read it.
#[derive(Clone, Debug)]
#[doc(hidden)]
pub struct KnownServer {
    pub settings: EarlySettings,
    pub is_larkwire: bool,
    pub certificates: Arc<[CertificateDer<'static>]>,
}

/// One QUIC connection's view of its client's tickets.
#[derive(Debug)]
#[doc(hidden)]
pub struct Resumption {
    sessions: Arc<Sessions>,
    address: SocketAddr,
    /// The ticket for early data, until TLS takes it.
    chosen: Mutex<Option<Tls13ClientSessionValue>>,
    /// Present if there is such a ticket.
    pub early: Option<KnownServer>,
    issuer: Arc<Mutex<Issuer>>,
}

impl Sessions {
    pub(super) fn new(count: usize) -> Self {
        Self {
            general: ClientSessionMemoryCache::new(count),
            early: Mutex::default(),
            most_early: count / 8,
            last_forgot: Mutex::default(),
        }
    }

    pub(super) fn forget(&self, name: &ServerName<'static>) {
        *self.last_forgot.lock() = Some(Instant::now());
        while self.general.take_tls13_ticket(name).is_some() {}
        self.general.remove_tls12_session(name);
        self.early.lock().retain(|early| early.name != *name);
    }

    /// A connection that is forgotten may have tickets on their way, which would bring its certificate back.
    fn takes_tickets(&self) -> bool {
        self.last_forgot.lock().is_none_or(|forgot| forgot.elapsed() > LATEST_TICKET)
    }

    fn take_early(&self, is_wanted: impl Fn(&EarlyTicket) -> bool) -> Option<EarlyTicket> {
        let mut early = self.early.lock();
        let at = early.iter().position(is_wanted)?;
        early.remove(at)
    }
}

/// The view of TCP connections.
impl ClientSessionStore for Sessions {
    fn insert_tls13_ticket(&self, name: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        if self.takes_tickets() {
            self.general.insert_tls13_ticket(name, ticket);
        }
    }

    fn take_tls13_ticket(&self, name: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        self.general.take_tls13_ticket(name)
    }

    fn set_kx_hint(&self, name: ServerName<'static>, group: NamedGroup) {
        self.general.set_kx_hint(name, group);
    }

    fn kx_hint(&self, name: &ServerName<'_>) -> Option<NamedGroup> {
        self.general.kx_hint(name)
    }

    // These come within the handshake.
    fn set_tls12_session(&self, name: ServerName<'static>, session: Tls12ClientSessionValue) {
        self.general.set_tls12_session(name, session);
    }

    fn tls12_session(&self, name: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        self.general.tls12_session(name)
    }

    fn remove_tls12_session(&self, name: &ServerName<'static>) {
        self.general.remove_tls12_session(name);
    }
}

impl Resumption {
    pub(super) fn new(sessions: Arc<Sessions>, address: SocketAddr) -> Self {
        Self { sessions, address, chosen: Mutex::default(), early: None, issuer: Arc::default() }
    }

    /// Takes the ticket that admits early data at this address, if there is one and it is worth a try.
    pub(super) fn choose_early(&mut self, name: &ServerName<'static>) {
        let mut tickets = self.sessions.early.lock();
        let Some(at) = tickets.iter().position(|it| it.name == *name && it.address == self.address) else {
            return;
        };
        let Issuer { server: Some(server), misses } = tickets[at].issuer.lock().clone() else { return };
        self.issuer.lock().misses = misses.wrapping_add(1);
        if misses < MISSES || misses.is_multiple_of(DIALS_PER_TRY) {
            self.early = Some(server);
            *self.chosen.get_mut() = tickets.remove(at).map(|it| it.ticket);
        }
    }

    /// Call it when the connection opens, is told to go away, or ends.
    pub fn follow(&self, h3: &larkwire_h3::Connection) {
        let mut issuer = self.issuer.lock();
        issuer.server = h3.early_settings().map(|settings| KnownServer {
            settings,
            is_larkwire: h3.peer_is_larkwire(),
            certificates: h3.quic().peer_certificates().into(),
        });
        if h3.quic().early_data() == EarlyData::Accepted {
            issuer.misses = 0;
        }
    }
}

impl ClientSessionStore for Resumption {
    fn insert_tls13_ticket(&self, name: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        if !self.sessions.takes_tickets() {
            return;
        }
        if ticket.max_early_data_size() == 0 {
            return self.sessions.general.insert_tls13_ticket(name, ticket);
        }
        let last = self.sessions.take_early(|it| it.name == name && it.address == self.address);
        // Other servers give only tickets of this kind, and the spare ones serve as an edge's sealed ones do.
        if let Some(last) = last
            && Arc::ptr_eq(&last.issuer, &self.issuer)
        {
            self.sessions.general.insert_tls13_ticket(last.name, last.ticket);
        }
        let mut early = self.sessions.early.lock();
        early.push_front(EarlyTicket { name, address: self.address, ticket, issuer: self.issuer.clone() });
        early.truncate(self.sessions.most_early);
    }

    fn take_tls13_ticket(&self, name: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        (self.chosen.lock().take())
            .or_else(|| self.sessions.general.take_tls13_ticket(name))
            .or_else(|| self.sessions.take_early(|it| it.name == *name).map(|it| it.ticket))
    }

    fn set_kx_hint(&self, name: ServerName<'static>, group: NamedGroup) {
        self.sessions.general.set_kx_hint(name, group);
    }

    fn kx_hint(&self, name: &ServerName<'_>) -> Option<NamedGroup> {
        self.sessions.general.kx_hint(name)
    }

    // QUIC has no TLS 1.2.
    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, _: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        None
    }

    fn remove_tls12_session(&self, _: &ServerName<'static>) {}
}
