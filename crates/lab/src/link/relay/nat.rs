//! Gives each client the address at which a server on loopback sees it.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

/// A phone has this many ports at its address, which its connections take in turn.
pub(super) const PORTS: u8 = 8;
/// Client number N appears at this address plus N, unless it is one of a fleet's phones.
const FIRST_CLIENT: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);
/// Phone number N appears at this address plus N.
const FIRST_PHONE: Ipv4Addr = Ipv4Addr::new(127, 32, 0, 1);
/// A port that has been silent for this long may go to the phone's next connection.
const REUSE_AFTER: Duration = Duration::from_secs(10);

/// An address on loopback, and which of the relay's sockets it sends from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Alias {
    pub(super) ip: Ipv4Addr,
    pub(super) port: u8,
}

/// Which client has each alias. A phone keeps its IP address from one connection to the next, as it does behind
/// a carrier's NAT, so that a server's address token is of use to it.
#[derive(Default)]
pub(super) struct Nat(FxHashMap<Alias, u32>);

impl Nat {
    /// Gives a new client an alias. `last_packet` says when another client was last heard of.
    pub(super) fn assign(
        &mut self,
        now: Instant,
        client: u32,
        phone: Option<u32>,
        last_packet: impl Fn(u32) -> Option<Instant>,
    ) -> Alias {
        let at =
            |first: Ipv4Addr, number, port| Alias { ip: Ipv4Addr::from_bits(first.to_bits() + number), port };
        let last_used = |alias: &Alias| self.client(*alias).and_then(&last_packet);
        let quietest =
            phone.and_then(|phone| (0..PORTS).map(|port| at(FIRST_PHONE, phone, port)).min_by_key(last_used));
        let alias = match quietest {
            Some(alias) if last_used(&alias).is_none_or(|last| last + REUSE_AFTER <= now) => alias,
            _ => at(FIRST_CLIENT, client, 0),
        };
        self.0.insert(alias, client);
        alias
    }

    /// The client that the server's packets to `alias` are for.
    pub(super) fn client(&self, alias: Alias) -> Option<u32> {
        self.0.get(&alias).copied()
    }

    /// Frees a client's alias, unless another has it by now.
    pub(super) fn forget(&mut self, client: u32, alias: Alias) {
        if self.client(alias) == Some(client) {
            self.0.remove(&alias);
        }
    }
}
