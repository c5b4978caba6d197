//! What the navigator has its caller do.

use std::net::SocketAddr;

use super::Way;
use super::edges::Target;
use super::network::NetworkId;
use crate::client::host::Host;
use crate::connection::LastId;
use crate::directory::Question;

/// A dial, and the connection that it brings. None is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::client) struct LinkId(pub(super) u64);

/// One way to reach an edge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::client) struct Candidate {
    pub(in crate::client) target: Target,
    pub(super) network: NetworkId,
    pub(in crate::client) transport: Transport,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::client) enum Transport {
    Quic,
    Tcp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum Direction {
    Up,
    Down,
}

/// How many copies a handshake is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum Haste {
    /// Another link serves meanwhile.
    Leisurely,
    Usual,
    /// Requests have been held up already.
    Urgent,
}

#[derive(Debug, PartialEq)]
pub(in crate::client) enum Action {
    Dial {
        link: LinkId,
        candidate: Candidate,
        haste: Haste,
    },
    LookUp(Host),
    /// Send a [probe](crate::probe), from a socket that no link uses.
    Probe(SocketAddr),
    /// Ask a link for an excerpt of the directory.
    Ask(LinkId, Question),
    Ping(LinkId),
    /// Move a QUIC link to a new socket.
    Rebind(LinkId, LastId),
    /// Find out how fast a TCP link would carry what `beside` is carrying.
    Measure {
        link: LinkId,
        beside: LinkId,
        direction: Direction,
    },
    /// New requests now use this link. It is a rescue if it replaces a silent one.
    Moved {
        link: LinkId,
        is_rescue: bool,
    },
    /// Ping a link that is not silent, over TCP too.
    AskForProof(LinkId),
    /// Send no new request on it.
    Retire(LinkId),
    /// The same, and have those that can safely be sent again try elsewhere too. All stay open, as the edge may live.
    Abandon(LinkId),
    /// Say whether its edge is dead, as far as a client can tell.
    SetDead(LinkId, bool),
    /// End it, and fail what is open on it.
    GiveUp(LinkId),
    /// Drop the dial, or let the connection close after its last request.
    Release(LinkId),
    /// Waiting will not help: no name resolves, or no address has a certificate to trust.
    FailWaiting(Way),
}
