//! Which ticket a dial offers.
//!
//! An edge's ticket for early data is *portable*: with the address token of the same connection it is good at any edge.
//! That of another server, or of a 0.5.0 edge, is offered only to the address that gave it. An edge's other tickets
//! admit no early data, and resume a session anywhere.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkwire_h3::quic::EarlyData;
use parking_lot::Mutex;
use rustls::NamedGroup;
use rustls::client::{
    ClientSessionMemoryCache, ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue,
};
use rustls::pki_types::{ServerName, UnixTime};
use tokio::time::Instant;

use super::known_server::KnownServer;
use super::saved::{self, FileName, Keeper, Record};
use super::verifier::Verifier;

/// An address that turns early data down this often in a row is most likely several servers behind a balancer...
const MISSES: u32 = 2;
/// ...where each try costs a full handshake, so only one dial in so many tries again.
const DIALS_PER_TRY: u32 = 16;
/// How long after its handshake a connection's ticket may come.
const LATEST_TICKET: Duration = Duration::from_secs(5);
/// How many of BoringSSL's tickets for one name are kept beside those for early data.
const SPARES_PER_NAME: usize = 4;

/// A client's tickets.
#[derive(Debug)]
pub(super) struct Sessions {
    /// rustls's that admit no early data, and all that come over TCP.
    general: ClientSessionMemoryCache,
    /// BoringSSL's that admit none. The newest first.
    spares: Mutex<VecDeque<(ServerName<'static>, saved::Ticket)>>,
    /// The newest first.
    early: Mutex<VecDeque<EarlyTicket>>,
    most_early: usize,
    /// With it, QUIC's handshakes are BoringSSL's, and each ticket for early data has a file.
    pub(super) keeper: Option<Keeper>,
    /// There is none if the app brought its own.
    verifier: Option<Arc<Verifier>>,
    last_forgot: Mutex<Option<Instant>>,
}

#[derive(Debug)]
pub(super) enum Ticket {
    Rustls(Tls13ClientSessionValue),
    Saved(saved::Ticket),
}

#[derive(Debug)]
struct EarlyTicket {
    name: ServerName<'static>,
    address: SocketAddr,
    ticket: Ticket,
    issuer: Arc<Mutex<Issuer>>,
    /// Another process may use a ticket that has one.
    file: Option<FileName>,
}

/// What a connection has learned, which may be before or after its tickets came.
#[derive(Clone, Debug, Default)]
struct Issuer {
    server: Option<KnownServer>,
    token: Option<Bytes>,
    /// Dials to this address since early data was last accepted there.
    misses: u32,
}

/// One QUIC connection's view of its client's tickets.
#[derive(Debug)]
#[doc(hidden)]
pub struct Resumption {
    pub(super) sessions: Arc<Sessions>,
    name: ServerName<'static>,
    address: SocketAddr,
    /// The ticket to offer, until TLS takes it.
    chosen: Mutex<Option<Ticket>>,
    /// There is such a ticket, so the connection may show a certificate that its server has since replaced.
    pub offers_ticket: bool,
    /// The address token that came with it.
    pub(super) token: Option<Bytes>,
    /// Present if early data is to be offered.
    pub early: Option<KnownServer>,
    /// What [`Issuer::misses`] becomes unless early data is accepted.
    misses: u32,
    issuer: Arc<Mutex<Issuer>>,
    progress: Mutex<Progress>,
}

/// How far a connection is with what the next one needs of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    NoTicket,
    /// A ticket for early data has come since [`Resumption::follow`] was last called.
    NewTicket,
    /// That ticket still lacks the server's settings or token.
    Incomplete,
    Done,
}

impl Sessions {
    pub(super) fn new(count: usize, keeper: Option<Keeper>, verifier: Option<Arc<Verifier>>) -> Self {
        Self {
            general: ClientSessionMemoryCache::new(count),
            spares: Mutex::default(),
            early: Mutex::default(),
            most_early: if keeper.is_some() { saved::MAX_FILES } else { count / 8 },
            keeper,
            verifier,
            last_forgot: Mutex::default(),
        }
    }

    pub(super) fn forget(&self, name: &ServerName<'static>) {
        *self.last_forgot.lock() = Some(Instant::now());
        while self.general.take_tls13_ticket(name).is_some() {}
        self.general.remove_tls12_session(name);
        self.spares.lock().retain(|(of, _)| of != name);
        let mut early = self.early.lock();
        early.retain(|early| early.name != *name);
        if let Some(keeper) = &self.keeper {
            keeper.files(name).into_iter().for_each(|file| _ = keeper.claim(file));
        }
    }

    /// A resumed session shows no certificate, and its ticket brings the next. So the first is judged again at each dial.
    fn forget_unless_trusted(&self, name: &ServerName<'_>) {
        if self.verifier.as_ref().is_some_and(|verifier| !verifier.still_passes(name, UnixTime::now())) {
            self.forget(&name.to_owned());
        }
    }

    /// A connection that is forgotten may have tickets on their way, which would bring its certificate back.
    fn takes_tickets(&self) -> bool {
        self.last_forgot.lock().is_none_or(|forgot| forgot.elapsed() > LATEST_TICKET)
    }

    /// Takes up the tickets for `name` that other processes have saved.
    fn load(&self, name: &ServerName<'static>) {
        let Some(keeper) = &self.keeper else { return };
        let mut early = self.early.lock();
        for file in keeper.files(name).into_iter().take(self.most_early).rev() {
            if early.iter().all(|it| it.file != Some(file))
                && let Some(Record { ticket, address, server, token, misses }) = keeper.load(name, file)
            {
                let issuer = Arc::new(Mutex::new(Issuer { server: Some(server), token, misses }));
                let ticket = Ticket::Saved(ticket);
                early.push_front(EarlyTicket {
                    name: name.clone(),
                    address,
                    ticket,
                    issuer,
                    file: Some(file),
                });
            }
        }
        early.truncate(self.most_early);
    }

    /// Removes the newest ticket that is wanted, and that no other process has used.
    fn take_early(&self, is_wanted: impl Fn(&EarlyTicket) -> bool) -> Option<EarlyTicket> {
        let mut early = self.early.lock();
        loop {
            let at = early.iter().position(&is_wanted)?;
            let mut ticket = early.remove(at)?;
            if self.claim(&mut ticket) && !ticket.ticket.has_expired() {
                return Some(ticket);
            }
        }
    }

    /// Removes a ticket's file, and says whether the ticket is then this process's alone.
    fn claim(&self, ticket: &mut EarlyTicket) -> bool {
        match (&self.keeper, ticket.file.take()) {
            (Some(keeper), Some(file)) => keeper.claim(file),
            _ => true,
        }
    }

    fn insert_spare(&self, name: ServerName<'static>, ticket: Ticket) {
        match ticket {
            Ticket::Rustls(ticket) => self.general.insert_tls13_ticket(name, ticket),
            Ticket::Saved(ticket) => {
                let mut spares = self.spares.lock();
                let mut of_name = 0;
                spares.retain(|(of, _)| {
                    of_name += usize::from(*of == name);
                    *of != name || of_name < SPARES_PER_NAME
                });
                spares.push_front((name, ticket));
                spares.truncate(SPARES_PER_NAME * self.most_early);
            }
        }
    }

    fn take_spare(&self, name: &ServerName<'static>) -> Option<Ticket> {
        if self.keeper.is_none() {
            return self.general.take_tls13_ticket(name).map(Ticket::Rustls);
        }
        let mut spares = self.spares.lock();
        let at = spares.iter().position(|(of, _)| of == name)?;
        spares.remove(at).map(|(_, ticket)| Ticket::Saved(ticket))
    }
}

impl Ticket {
    /// rustls does not tell, and passes over one that has.
    fn has_expired(&self) -> bool {
        matches!(self, Self::Saved(ticket) if ticket.has_expired())
    }
}

impl EarlyTicket {
    /// Whether a dial to `address` can offer early data with it.
    fn serves(&self, name: &ServerName<'static>, address: SocketAddr) -> bool {
        let issuer = self.issuer.lock();
        self.name == *name && issuer.server.is_some() && (self.address == address || issuer.is_portable())
    }
}

impl Issuer {
    fn is_portable(&self) -> bool {
        self.token.is_some() && self.server.as_ref().is_some_and(|server| server.is_portable)
    }

    /// Only a server with portable tickets is sure to send a token.
    fn is_complete(&self) -> bool {
        self.server.as_ref().is_some_and(|server| self.token.is_some() || !server.is_portable)
    }

    fn is_worth_a_try(&self) -> bool {
        self.is_portable() || self.misses < MISSES || self.misses.is_multiple_of(DIALS_PER_TRY)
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
        self.forget_unless_trusted(name);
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
    /// Picks a dial's ticket: one for early data if it `wants_early` and that is worth a try, and else any.
    pub(super) fn new(
        sessions: Arc<Sessions>,
        name: ServerName<'static>,
        address: SocketAddr,
        wants_early: bool,
    ) -> Self {
        sessions.forget_unless_trusted(&name);
        sessions.load(&name);
        let serves = |it: &EarlyTicket| wants_early && it.serves(&name, address);
        let misses = sessions.early.lock().iter().find(|it| serves(it)).map(|it| it.issuer.lock().misses);
        let mut early = None;
        let mut chosen = sessions.take_early(|it| serves(it) && it.issuer.lock().is_worth_a_try());
        let mut spare = None;
        match &chosen {
            Some(chosen) => early = chosen.issuer.lock().server.clone(),
            None => spare = sessions.take_spare(&name),
        }
        if chosen.is_none() && spare.is_none() {
            chosen = sessions.take_early(|it| it.name == name);
        }
        Self {
            offers_ticket: chosen.is_some() || spare.is_some(),
            token: chosen.as_ref().and_then(|chosen| chosen.issuer.lock().token.clone()),
            chosen: Mutex::new(chosen.map(|chosen| chosen.ticket).or(spare)),
            sessions,
            name,
            address,
            early,
            misses: misses.map_or(0, |misses| misses.wrapping_add(1)),
            issuer: Arc::default(),
            progress: Mutex::default(),
        }
    }

    pub(super) fn take_chosen(&self) -> Option<Ticket> {
        self.chosen.lock().take()
    }

    /// Takes a ticket that the server has sent.
    pub(super) fn insert(&self, ticket: Ticket, admits_early_data: bool) {
        let sessions = &self.sessions;
        if !sessions.takes_tickets() {
            return;
        }
        if !admits_early_data {
            return sessions.insert_spare(self.name.clone(), ticket);
        }
        // Other servers give only tickets of this kind, and the spare ones serve as an edge's sealed ones do.
        if let Some(last) = sessions.take_early(|it| self.has_issued(it)) {
            sessions.insert_spare(last.name, last.ticket);
        }
        let mut early = sessions.early.lock();
        let issuer = self.issuer.clone();
        early.push_front(EarlyTicket {
            name: self.name.clone(),
            address: self.address,
            ticket,
            issuer,
            file: None,
        });
        early.truncate(sessions.most_early);
        *self.progress.lock() = Progress::NewTicket;
    }

    /// Call it after the connection has taken in datagrams, and when it ends. It says whether there was news, and costs
    /// little otherwise.
    pub fn follow(&self, h3: &larkwire_h3::Connection) -> bool {
        let quic = h3.quic();
        let settings = h3.early_settings();
        let mut issuer = self.issuer.lock();
        let has_news = settings.is_some() != issuer.server.is_some()
            || quic.address_token() != issuer.token.as_ref()
            || *self.progress.lock() == Progress::NewTicket;
        if !has_news {
            return false;
        }
        *issuer = Issuer {
            server: settings.map(|settings| KnownServer {
                settings,
                is_larkwire: h3.peer_is_larkwire(),
                is_portable: quic.has_portable_tickets(),
                certificates: quic.peer_certificates().into(),
            }),
            token: quic.address_token().cloned(),
            misses: if quic.early_data() == EarlyData::Accepted { 0 } else { self.misses },
        };
        let known = issuer.clone();
        drop(issuer);
        if *self.progress.lock() != Progress::NoTicket {
            *self.progress.lock() = if known.is_complete() { Progress::Done } else { Progress::Incomplete };
            self.file(known);
        }
        true
    }

    /// Whether a ticket that would be saved is still to come from a server that is known to send one.
    pub fn awaits_a_ticket(&self, h3: &larkwire_h3::Connection) -> bool {
        let will_come = h3.quic().has_portable_tickets() || h3.quic().early_data() == EarlyData::Accepted;
        self.sessions.keeper.is_some()
            && self.sessions.takes_tickets()
            && will_come
            && *self.progress.lock() != Progress::Done
    }

    /// Saves this connection's ticket with what is now `known`, in place of those that it makes needless.
    fn file(&self, known: Issuer) {
        let sessions = &self.sessions;
        let mut early = sessions.early.lock();
        if !early.iter().any(|it| self.has_issued(it)) {
            return;
        }
        early.retain_mut(|it| {
            if self.has_issued(it) {
                return sessions.claim(it);
            }
            let is_same_server =
                it.address == self.address || known.is_portable() && it.issuer.lock().is_portable();
            let is_needless = known.is_complete() && it.name == self.name && is_same_server;
            if is_needless {
                sessions.claim(it);
            }
            !is_needless
        });
        if known.is_complete()
            && let Some(keeper) = &sessions.keeper
            && let Some(own) = early.iter_mut().find(|it| self.has_issued(it))
            && let Ticket::Saved(ticket) = &own.ticket
            && let Issuer { server: Some(server), token, misses } = known
        {
            let record = Record { ticket: ticket.clone(), address: self.address, server, token, misses };
            own.file = keeper.save(&self.name, &record);
        }
    }

    fn has_issued(&self, ticket: &EarlyTicket) -> bool {
        Arc::ptr_eq(&ticket.issuer, &self.issuer)
    }
}

impl ClientSessionStore for Resumption {
    fn insert_tls13_ticket(&self, _: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        let admits_early_data = ticket.max_early_data_size() > 0;
        self.insert(Ticket::Rustls(ticket), admits_early_data);
    }

    fn take_tls13_ticket(&self, _: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        match self.take_chosen()? {
            Ticket::Rustls(ticket) => Some(ticket),
            Ticket::Saved(_) => None,
        }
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
