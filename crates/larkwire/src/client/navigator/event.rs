//! What the navigator is told.

use std::net::SocketAddr;
use std::time::Duration;

use super::action::LinkId;
use super::echo::Echo;
use super::edges::{Edge, LookupFailure, Target};
use super::vitals::Vitals;
use crate::client::host::Host;
use crate::directory::Excerpt;

pub(in crate::client) enum Event {
    /// A TCP dial has its connection, and has yet to finish TLS.
    Reached(LinkId),
    Dialled(LinkId, Result<Vitals, DialFailure>),
    LookedUp(Host, Result<Vec<SocketAddr>, LookupFailure>),
    Echo(Echo),
    /// An edge's own host has said that nothing listens where a probe went.
    PortClosed(SocketAddr),
    Measured(LinkId, Measurement),
    /// What came of asking a link for the directory.
    Answered(LinkId, Option<Excerpt>),
    /// The app has replaced its edges.
    NewList(Vec<Edge>),
    /// The app says that the device is on another network.
    NetworkChanged,
    /// The app has turned UDP on or off.
    UdpAllowed(bool),
    /// This link has served a request that the main one turned away. It becomes the main one, if the detour still has it.
    DetourServed(LinkId),
    /// This edge has turned a request away. The detour tries another, if it leads there.
    DetourRefused(Target),
    DetourUnused,
    /// No more requests will come. The open ones are seen out.
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum DialFailure {
    /// Silence, or a socket's error. That is most likely the client's own network, and may end at any moment.
    Unanswered,
    /// The edge is overloaded or draining, and more dials would add to its load.
    Refused,
    Untrusted,
    /// Over TCP, another program has the edge's address and its certificate.
    NotAnEdge,
}

/// What a TCP link and the QUIC link beside it carried in the same time.
#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Measurement {
    pub(in crate::client) tcp_bytes: u64,
    pub(in crate::client) quic_bytes: u64,
    pub(in crate::client) took: Duration,
}
