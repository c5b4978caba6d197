//! Whether a connection's peer is an edge or a plain server. Its handshake says so, and nothing is guessed afterwards.
//! The reasons are in journal/edge-or-plain-server.md.

use std::net::SocketAddr;

use super::context::Context;
use crate::{Error, ErrorKind, Outcome};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PeerKind {
    /// It has named itself as Larkwire, so it got the only copy of each attempt, and its refusals are true.
    Edge,
    /// Any other server, or an HTTP proxy. Nothing that it says shows that a write did not run.
    Plain,
}

/// The cause of an error: the app has named an edge, but another program answers at its address. Nothing was sent to it.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "{address} is not a Larkwire edge. If it is a proxy or a balancer before one, have it pass TLS through, for UDP and \
     for TCP. To reach a plain server, name no edge"
)]
pub struct NotAnEdge {
    address: SocketAddr,
}

impl PeerKind {
    /// The kind of the peer at `address`, unless this client may send it nothing.
    pub(super) fn admit(
        has_named_itself: bool,
        address: SocketAddr,
        context: &Context,
    ) -> Result<Self, Error> {
        if has_named_itself {
            Ok(Self::Edge)
        } else if context.has_edges && !context.may_name_plain_servers {
            Err(Error::new(Outcome::NotProcessed, ErrorKind::Tls, NotAnEdge { address }))
        } else {
            Ok(Self::Plain)
        }
    }
}
