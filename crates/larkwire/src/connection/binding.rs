//! Keeps a connection's sockets and paths in line with the app's networks.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;
use std::time::Instant;

use futures_util::task::AtomicWaker;
use larkwire_h3::quic::Quic;

use super::options::{ConnectOptions, DialOn};
use super::scout::Scout;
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
    /// What QUIC has been told of bulk responses.
    bulk_on_both: bool,
    /// While the driver has a [`Scout`], whether that has been answered.
    scouting: Option<Arc<AtomicBool>>,
}

/// What a move does if it would take the connection's last spare ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LastId {
    Spend,
    /// It waits until the server is in reach.
    Keep,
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
            bulk_on_both: false,
            scouting: None,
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
        if self.networks.wants_bulk_on_both() != self.bulk_on_both {
            self.bulk_on_both = !self.bulk_on_both;
            session.update(|state, _| state.h3.quic_mut().set_bulk_on_both_paths(self.bulk_on_both));
        }
        if version != self.version && follows_moves(session) {
            self.version = version;
            let stays = match &self.sockets {
                Some(sockets) => sockets.keeps_a_network(),
                None => self.networks.usable().is_empty(),
            };
            if self.scouting.is_some() || (!stays && should_scout(session)) {
                self.scout(driver, session);
            } else {
                self.refresh(driver, session);
            }
        }
        if self.scouting.as_ref().is_some_and(|is_answered| is_answered.swap(false, Relaxed))
            && let Ok(plain) = self.system.open(self.remote)
        {
            self.rebind(plain, LastId::Spend, driver, session);
        }
    }

    /// Moves to new sockets. `plain` is one that the system has chosen a network for.
    pub(super) fn rebind(
        &mut self,
        plain: Box<dyn Socket>,
        last_id: LastId,
        driver: &mut Driver,
        session: &Session,
    ) {
        if last_id == LastId::Keep && (self.scouting.is_some() || should_scout(session)) {
            return self.scout(driver, session);
        }
        if self.scouting.take().is_some() {
            ping(session);
        }
        self.refresh(driver, session);
        match &self.sockets {
            None => driver.replace_socket(plain),
            // The app's list says which networks are gone. These are not, so it is no reason to end the connection.
            Some(_) if !would_survive_a_move(session.lock().h3.quic()) => return,
            Some(sockets) => sockets.reopen(),
        }
        session.update(|state, now| state.h3.network_changed(now));
    }

    fn scout(&mut self, driver: &mut Driver, session: &Session) {
        let sockets = Sockets::new(self.remote, self.networks.clone(), self.system.clone());
        driver.replace_socket(Box::new(Scout::new(sockets, self.scouting.insert(Arc::default()).clone())));
        ping(session);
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

/// Only Larkwire answers probes.
fn should_scout(session: &Session) -> bool {
    let state = session.lock();
    state.h3.quic().has_one_move_left() && state.h3.quic().peer_is_larkwire()
}

fn ping(session: &Session) {
    session.update(|state, _| state.h3.quic_mut().ping());
}

fn would_survive_a_move(quic: &Quic) -> bool {
    quic.can_move() || quic.can_escape()
}

fn warn_of(error: &io::Error) {
    tracing::warn!(%error, "a network is left out");
}
