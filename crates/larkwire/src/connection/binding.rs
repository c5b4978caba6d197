//! Keeps a connection's sockets and paths in line with the app's networks.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Context;
use std::time::Instant;

use futures_util::task::AtomicWaker;
use larkwire_h3::quic::Quic;

use super::options::{ConnectOptions, DialOn};
use crate::driver::{Driver, Session};
use crate::net::{Network, Socket};
use crate::networks::{Networks, Sockets};

pub(super) struct Binding {
    remote: SocketAddr,
    system: Arc<dyn Network>,
    networks: Arc<Networks>,
    /// The version of `networks` that the sockets are in line with.
    version: u64,
    waker: Arc<AtomicWaker>,
    /// `None` until the app names networks. The driver then has one plain socket.
    sockets: Option<Sockets>,
    /// Those of `sockets` that QUIC has been told of.
    labels: Vec<IpAddr>,
}

/// The labels of a new connection's sockets, and the one that it dials from.
pub(super) struct Departure(Option<(Vec<IpAddr>, IpAddr)>);

impl Departure {
    pub(super) fn tell(self, now: Instant, quic: &mut Quic) {
        if let Some((labels, from)) = self.0 {
            quic.dial_from(from);
            quic.set_local_addresses(now, &labels);
        }
    }
}

impl Binding {
    pub(super) fn open(
        remote: SocketAddr,
        options: &ConnectOptions,
    ) -> io::Result<(Self, Box<dyn Socket>, Departure)> {
        let networks = options.networks.clone();
        let mut binding = Self {
            remote,
            system: options.network.clone(),
            version: networks.version(),
            waker: networks.follow(),
            networks,
            sockets: None,
            labels: Vec::new(),
        };
        if options.dial_on == DialOn::Preferred && binding.networks.usable().is_empty() {
            return Ok((binding, options.network.open(remote)?, Departure(None)));
        }
        let sockets = binding.sockets().clone();
        let labels = sockets.refresh(warn_of)?;
        binding.labels.clone_from(&labels);
        let from = *labels.get(options.dial_on as usize).ok_or(io::ErrorKind::NetworkDown)?;
        Ok((binding, Box::new(sockets), Departure(Some((labels, from)))))
    }

    /// Takes up a change of the networks, if there has been one.
    pub(super) fn follow(&mut self, cx: &Context<'_>, driver: &mut Driver, session: &Session) {
        self.waker.register(cx.waker());
        let version = self.networks.version();
        if version == self.version || !follows_moves(session) {
            return;
        }
        self.version = version;
        self.refresh(driver, session);
    }

    /// Moves to new sockets. `plain` is one that the system has chosen a network for.
    pub(super) fn rebind(&mut self, plain: Box<dyn Socket>, driver: &mut Driver, session: &Session) {
        self.refresh(driver, session);
        match &self.sockets {
            None => driver.replace_socket(plain),
            // The app's list says which networks are gone. These are not, so it is no reason to end the connection.
            Some(_) if !would_survive_a_move(session.lock().h3.quic()) => return,
            Some(sockets) => sockets.reopen(),
        }
        session.update(|state, now| state.h3.network_changed(now));
    }

    fn refresh(&mut self, driver: &mut Driver, session: &Session) {
        if self.sockets.is_none() && self.networks.usable().is_empty() {
            return;
        }
        let sockets = self.sockets();
        // With no socket at all it is silent, until the next list or its client's next dial.
        let labels = sockets.refresh(warn_of).unwrap_or_default();
        driver.replace_socket(Box::new(sockets.clone()));
        if labels != self.labels {
            session.update(|state, now| state.h3.set_local_addresses(now, &labels));
            self.labels = labels;
        }
    }

    fn sockets(&mut self) -> &Sockets {
        self.sockets
            .get_or_insert_with(|| Sockets::new(self.remote, self.networks.clone(), self.system.clone()))
    }
}

/// RFC 9000 section 9: a server follows no move until the handshake is confirmed, unless it is Larkwire's.
pub(super) fn follows_moves(session: &Session) -> bool {
    let state = session.lock();
    state.h3.quic().is_confirmed() || state.h3.quic().can_escape()
}

fn would_survive_a_move(quic: &Quic) -> bool {
    quic.can_move() || quic.can_escape()
}

fn warn_of(error: &io::Error) {
    tracing::warn!(%error, "a network is left out");
}
