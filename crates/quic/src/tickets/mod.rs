//! The session tickets that admit early data, and what keeps a copy of a first flight from being read twice.
//!
//! rustls admits early data only with a ticket that is a mere name, and leaves it to us to find the session. So the
//! server *keeps* the session, and also gives it to the client, sealed, as the *cargo* of its address token. With that
//! token the ticket is good at every server that shares the secret, and without it only here.
//!
//! A client also gets the *sealed* tickets of the TLS configuration, which resume a session anywhere and admit no early
//! data. journal/early-data.md and journal/saved-tickets.md have the other designs.

mod register;

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use ring::digest;
use rustls::ServerConfig;
use rustls::server::{ProducesTickets, StoresServerSessions};
use rustls::time_provider::TimeProvider;

use self::register::Register;
use crate::coding::Reader;
use crate::config::Config;
use crate::transport_parameters::TransportParameters;

/// rustls draws it at random.
type Name = [u8; 32];

/// A longer session, as with a client's certificate, stays at its server.
pub(crate) const MAX_CARGO_BYTES: usize = 384;
/// What a name takes in a ring that has just doubled.
const NAME_BYTES: usize = 2 * size_of::<Name>();
/// What a ticket takes in a tree whose nodes are half full, with the allocator's share of its session.
const ENTRY_BYTES: usize = 5 * size_of::<(Name, Bytes)>() / 2 + 16;

/// One server's tickets for early data, and its record of those that were used, within a bound on their memory.
pub struct TicketStore {
    /// What the application protocol's early data relies on.
    settings: Vec<u8>,
    shelf: Mutex<Shelf>,
    register: Mutex<Register>,
}

/// The sessions that are kept. The oldest make way.
#[derive(Default)]
struct Shelf {
    limit: usize,
    /// Unlike a hash table it never stops all workers to grow.
    tickets: BTreeMap<Name, Bytes>,
    /// The oldest first, with those that have been redeemed.
    names: VecDeque<Name>,
    bytes: usize,
}

/// A ticket's session, as it is kept or carried. Only a token's seal protects the other fields.
struct Cargo<'a> {
    /// The start of the ticket's name.
    name: [u8; 8],
    terms: Terms,
    /// Seconds since 1970.
    issued: u64,
    /// Sealed as any ticket is, so that it expires with those, and with the server's secret.
    session: &'a [u8],
}

/// A hash of what a client remembers of a server: its transport parameters (RFC 9000 section 7.4.1), and its
/// application protocol's settings.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Terms([u8; 8]);

/// One handshake's tickets, of both kinds.
///
/// rustls asks whether tickets are sealed each time that it reads one, decides on early data or issues one. It takes
/// early data only if they are not. So the answer is that for the ticket at hand.
#[derive(Debug)]
pub(crate) struct Ticketer {
    store: Arc<TicketStore>,
    sealer: Arc<dyn ProducesTickets>,
    sealed_tickets: usize,
    terms: Terms,
    /// The clock by which rustls judges whether a hello is fresh.
    clock: Arc<dyn TimeProvider>,
    /// What the client's token has brought.
    brought: Bytes,
    step: Mutex<Step>,
}

#[derive(Debug, PartialEq, Eq)]
enum Step {
    Reading,
    /// No other handshake here has had the client's ticket, and its terms still hold.
    Redeemed,
    Issuing {
        sealed_first: usize,
    },
    /// With the cargo for the client's next token.
    EarlyIssued(Bytes),
}

impl TicketStore {
    /// A store that takes at most `bytes` of memory, which is about 400 for a ticket.
    ///
    /// Early data is read only under the `settings` that its ticket was issued under. They stand for all that the
    /// application protocol lets a client remember. The store sees to QUIC's own limits itself.
    pub fn new(bytes: usize, settings: &[u8]) -> Self {
        Self {
            settings: settings.to_vec(),
            shelf: Mutex::new(Shelf { limit: bytes / 2, ..Shelf::default() }),
            register: Mutex::new(Register::new(bytes / 2)),
        }
    }

    fn terms(&self, config: &Config) -> Terms {
        let mut hash = digest::Context::new(&digest::SHA256);
        let stream_window = config.stream_window.min(config.unread_stream_window);
        for limit in [config.bidi_streams, config.uni_streams, stream_window, config.connection_window] {
            hash.update(&limit.to_be_bytes());
        }
        hash.update(&self.settings);
        Terms(*hash.finish().as_ref().first_chunk().expect("a digest has 32 bytes"))
    }
}

impl fmt::Debug for TicketStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("TicketStore").finish_non_exhaustive()
    }
}

impl Shelf {
    fn insert(&mut self, name: Name, cargo: &[u8]) {
        let bytes = NAME_BYTES + ENTRY_BYTES + cargo.len();
        while self.bytes + bytes > self.limit {
            let Some(oldest) = self.names.pop_front() else { return };
            self.bytes -= NAME_BYTES;
            self.remove(&oldest);
        }
        self.bytes += bytes;
        self.names.push_back(name);
        self.tickets.insert(name, Bytes::copy_from_slice(cargo));
    }

    fn remove(&mut self, name: &Name) -> Option<Bytes> {
        let cargo = self.tickets.remove(name)?;
        self.bytes -= ENTRY_BYTES + cargo.len();
        Some(cargo)
    }
}

impl<'a> Cargo<'a> {
    fn encode(&self) -> Vec<u8> {
        [&self.name[..], &self.terms.0, &self.issued.to_be_bytes(), self.session].concat()
    }

    /// Fails unless it belongs to the ticket called `name`.
    fn decode(bytes: &'a [u8], name: &Name) -> Option<Self> {
        let mut rest = Reader(bytes);
        let cargo = Self {
            name: rest.array()?,
            terms: Terms(rest.array()?),
            issued: u64::from_be_bytes(rest.array()?),
            session: rest.rest(),
        };
        name.starts_with(&cargo.name).then_some(cargo)
    }
}

impl Ticketer {
    /// Gives `tls` a ticketer for one handshake, unless it seals no tickets.
    pub(crate) fn attach(
        tls: &mut Arc<ServerConfig>,
        store: &Arc<TicketStore>,
        config: &Config,
        brought: Bytes,
    ) -> Option<Arc<Self>> {
        if !tls.ticketer.enabled() || tls.send_tls13_tickets == 0 {
            return None;
        }
        let ticketer = Arc::new(Self {
            store: store.clone(),
            sealer: tls.ticketer.clone(),
            sealed_tickets: tls.send_tls13_tickets,
            terms: store.terms(config),
            clock: tls.time_provider.clone(),
            brought,
            step: Mutex::new(Step::Reading),
        });
        let tls = Arc::make_mut(tls);
        tls.ticketer = ticketer.clone();
        tls.session_storage = ticketer.clone();
        tls.send_tls13_tickets += 1;
        // RFC 9001 section 4.6.1.
        tls.max_early_data_size = u32::MAX;
        Some(ticketer)
    }

    /// Whether early data is safe to read, whatever TLS has made of it: no other handshake here has had this ticket.
    pub(crate) fn has_redeemed_an_early_ticket(&self) -> bool {
        *self.step.lock() == Step::Redeemed
    }

    /// Most clients use their newest ticket, so that is the one for early data. Larkwire's either pick by kind, or are of a
    /// release that sends no early data.
    pub(crate) fn prepare_to_issue(&self, client: &TransportParameters) {
        let sealed_first = if client.timestamps == 1 { 0 } else { self.sealed_tickets };
        *self.step.lock() = Step::Issuing { sealed_first };
    }

    /// What the client's next token is to carry, once its tickets have been issued.
    pub(crate) fn take_cargo(&self) -> Option<Bytes> {
        match &mut *self.step.lock() {
            Step::EarlyIssued(cargo) if cargo.len() <= MAX_CARGO_BYTES => Some(std::mem::take(cargo)),
            _ => None,
        }
    }

    fn now(&self) -> Option<u64> {
        self.clock.current_time().map(|time| time.as_secs())
    }
}

impl ProducesTickets for Ticketer {
    fn enabled(&self) -> bool {
        match *self.step.lock() {
            Step::Redeemed | Step::Issuing { sealed_first: 0 } => false,
            Step::Reading | Step::Issuing { .. } | Step::EarlyIssued(_) => true,
        }
    }

    fn lifetime(&self) -> u32 {
        self.sealer.lifetime()
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        if let Step::Issuing { sealed_first } = &mut *self.step.lock() {
            *sealed_first = sealed_first.saturating_sub(1);
        }
        self.sealer.encrypt(session)
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        *self.step.lock() = Step::Reading;
        let Ok(name) = ticket.try_into() else { return self.sealer.decrypt(ticket) };
        let kept = self.store.shelf.lock().remove(name);
        let cargo = Cargo::decode(kept.as_ref().unwrap_or(&self.brought), name)?;
        let session = self.sealer.decrypt(cargo.session)?;
        if cargo.terms == self.terms
            && self.store.register.lock().admit(u64::from_be_bytes(cargo.name), cargo.issued, self.now()?)
        {
            *self.step.lock() = Step::Redeemed;
        }
        Some(session)
    }
}

impl StoresServerSessions for Ticketer {
    fn put(&self, name: Vec<u8>, session: Vec<u8>) -> bool {
        *self.step.lock() = Step::EarlyIssued(Bytes::new());
        let (Ok(name), Some(issued)) = (Name::try_from(name), self.now()) else { return false };
        let Some(session) = self.sealer.encrypt(&session) else { return false };
        let start = *name.first_chunk().expect("a name has 32 bytes");
        let cargo = Cargo { name: start, terms: self.terms, issued, session: &session }.encode();
        self.store.shelf.lock().insert(name, &cargo);
        *self.step.lock() = Step::EarlyIssued(cargo.into());
        true
    }

    /// Only TLS 1.2 reads a session and leaves it.
    fn get(&self, _: &[u8]) -> Option<Vec<u8>> {
        None
    }

    fn take(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.decrypt(ticket)
    }

    fn can_cache(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_store_keeps_its_newest_tickets_within_its_memory() {
        const LIMIT: usize = 1 << 20;
        for redeemed_share in [0.0, 0.5, 1.0] {
            let mut random = StdRng::seed_from_u64(1);
            let names: Vec<Name> = (0..100_000).map(|_| random.random()).collect();
            let mut shelf = Shelf { limit: LIMIT, ..Shelf::default() };
            let used = allocation_counter::measure(|| {
                for (at, name) in names.iter().enumerate() {
                    shelf.insert(*name, &[0; 120]);
                    if at >= 1_000 && random.random_bool(redeemed_share) {
                        assert!(shelf.remove(&names[at - 1_000]).is_some());
                    }
                }
            });
            assert!(
                used.bytes_max as usize <= LIMIT * 5 / 4 && used.bytes_current as usize <= LIMIT,
                "{used:?}"
            );
            assert!(shelf.remove(&names[0]).is_none());
        }
    }
}
