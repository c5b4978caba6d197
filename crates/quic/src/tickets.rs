//! The session tickets that admit early data. A server keeps each, so that it is good once (RFC 8446 section 8.1).
//!
//! Such a *kept* ticket is of no use at another server, so a client also gets the *sealed* tickets of the TLS
//! configuration, which resume a session anywhere and admit no early data. journal/early-data.md has the other designs.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::server::{ProducesTickets, StoresServerSessions};

use crate::config::Config;
use crate::transport_parameters::TransportParameters;

/// rustls draws it at random.
type Name = [u8; 32];

/// What a name takes in a ring that has just doubled.
const NAME_BYTES: usize = 2 * size_of::<Name>();
/// What a ticket takes in a tree whose nodes are half full, with the allocator's share of its session.
const ENTRY_BYTES: usize = 5 * size_of::<(Name, Kept)>() / 2 + 16;

/// The tickets that admit early data at one server, within a bound on their memory. The oldest make way.
///
/// All endpoints that share it must serve one application protocol with the same settings, which a client's early
/// data relies on. It sees to QUIC's own limits itself.
pub struct TicketStore {
    limit: usize,
    shelf: Mutex<Shelf>,
}

#[derive(Default)]
struct Shelf {
    /// Unlike a hash table it never stops all workers to grow.
    tickets: BTreeMap<Name, Kept>,
    /// The oldest first, with those that have been redeemed.
    names: VecDeque<Name>,
    bytes: usize,
}

struct Kept {
    /// Sealed as any ticket is, so that it expires with those, and with the server's secret.
    session: Box<[u8]>,
    limits: Limits,
}

/// What a client remembers of a server's transport parameters (RFC 9000 section 7.4.1).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Limits([u32; 4]);

/// One handshake's tickets, of both kinds.
///
/// rustls asks whether tickets are sealed each time that it reads one, decides on early data or issues one. It takes
/// early data only if they are not. So the answer is that for the ticket at hand.
#[derive(Debug)]
pub(crate) struct Ticketer {
    store: Arc<TicketStore>,
    sealer: Arc<dyn ProducesTickets>,
    sealed_tickets: usize,
    limits: Limits,
    step: Mutex<Step>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Reading,
    /// The client's ticket was in the store until now, and its limits still hold.
    Redeemed,
    Issuing {
        sealed_before_kept: usize,
    },
    KeptIssued,
}

impl TicketStore {
    /// A store that takes at most `bytes` of memory, which is about 400 for a ticket.
    pub fn new(bytes: usize) -> Self {
        Self { limit: bytes, shelf: Mutex::default() }
    }

    fn insert(&self, name: Name, ticket: Kept) -> bool {
        let mut shelf = self.shelf.lock();
        let bytes = NAME_BYTES + ticket.bytes();
        while shelf.bytes + bytes > self.limit {
            let Some(oldest) = shelf.names.pop_front() else { return false };
            shelf.bytes -= NAME_BYTES;
            shelf.remove(&oldest);
        }
        shelf.bytes += bytes;
        shelf.names.push_back(name);
        shelf.tickets.insert(name, ticket);
        true
    }
}

impl fmt::Debug for TicketStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("TicketStore").field("limit", &self.limit).finish_non_exhaustive()
    }
}

impl Shelf {
    fn remove(&mut self, name: &Name) -> Option<Kept> {
        let ticket = self.tickets.remove(name)?;
        self.bytes -= ticket.bytes();
        Some(ticket)
    }
}

impl Kept {
    fn bytes(&self) -> usize {
        ENTRY_BYTES + self.session.len()
    }
}

impl Ticketer {
    /// Gives `tls` a ticketer for one handshake, unless it seals no tickets.
    pub(crate) fn attach(
        tls: &mut Arc<ServerConfig>,
        store: &Arc<TicketStore>,
        config: &Config,
    ) -> Option<Arc<Self>> {
        if !tls.ticketer.enabled() || tls.send_tls13_tickets == 0 {
            return None;
        }
        let ticketer = Arc::new(Self {
            store: store.clone(),
            sealer: tls.ticketer.clone(),
            sealed_tickets: tls.send_tls13_tickets,
            limits: Limits([
                config.bidi_streams,
                config.uni_streams,
                config.stream_window.min(config.unread_stream_window),
                config.connection_window,
            ]),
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

    /// Whether early data is safe to read, whatever TLS has made of it: no other handshake can have had this ticket.
    pub(crate) fn has_redeemed_a_kept_ticket(&self) -> bool {
        *self.step.lock() == Step::Redeemed
    }

    /// Most clients use their newest ticket, so that is the kept one. Larkwire's either pick by kind, or are of a
    /// release that sends no early data.
    pub(crate) fn prepare_to_issue(&self, client: &TransportParameters) {
        let sealed_before_kept = if client.timestamps == 1 { 0 } else { self.sealed_tickets };
        *self.step.lock() = Step::Issuing { sealed_before_kept };
    }
}

impl ProducesTickets for Ticketer {
    fn enabled(&self) -> bool {
        match *self.step.lock() {
            Step::Redeemed | Step::Issuing { sealed_before_kept: 0 } => false,
            Step::Reading | Step::Issuing { .. } | Step::KeptIssued => true,
        }
    }

    fn lifetime(&self) -> u32 {
        self.sealer.lifetime()
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        if let Step::Issuing { sealed_before_kept } = &mut *self.step.lock() {
            *sealed_before_kept = sealed_before_kept.saturating_sub(1);
        }
        self.sealer.encrypt(session)
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        *self.step.lock() = Step::Reading;
        let Ok(name) = ticket.try_into() else { return self.sealer.decrypt(ticket) };
        let kept = self.store.shelf.lock().remove(name)?;
        let session = self.sealer.decrypt(&kept.session)?;
        if kept.limits == self.limits {
            *self.step.lock() = Step::Redeemed;
        }
        Some(session)
    }
}

impl StoresServerSessions for Ticketer {
    fn put(&self, name: Vec<u8>, session: Vec<u8>) -> bool {
        *self.step.lock() = Step::KeptIssued;
        match (name.try_into(), self.sealer.encrypt(&session)) {
            (Ok(name), Some(sealed)) => {
                self.store.insert(name, Kept { session: sealed.into(), limits: self.limits })
            }
            _ => false,
        }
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
            let store = TicketStore::new(LIMIT);
            let used = allocation_counter::measure(|| {
                for (at, name) in names.iter().enumerate() {
                    assert!(store.insert(*name, Kept { session: [0; 120].into(), limits: Limits([0; 4]) }));
                    if at >= 1_000 && random.random_bool(redeemed_share) {
                        assert!(store.shelf.lock().remove(&names[at - 1_000]).is_some());
                    }
                }
            });
            assert!(
                used.bytes_max as usize <= LIMIT * 5 / 4 && used.bytes_current as usize <= LIMIT,
                "{used:?}"
            );
            assert!(store.shelf.lock().remove(&names[0]).is_none());
        }
    }
}
