//! What a server tells its service about a request, and the service its server about a response.

use std::net::SocketAddr;

/// A request extension: who sent the request, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The client's address when the request arrived. It can change between requests.
    pub addr: SocketAddr,
    /// The protocol that the request came over.
    pub protocol: Protocol,
}

impl Peer {
    /// A dual-stack socket reports IPv4 clients in IPv6 form, which no one downstream expects.
    pub(super) fn new(addr: SocketAddr, protocol: Protocol) -> Self {
        Self { addr: SocketAddr::new(addr.ip().to_canonical(), addr.port()), protocol }
    }
}

/// A version of HTTP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Protocol {
    /// HTTP/3 over QUIC.
    Http3,
    /// HTTP/2 over TLS.
    Http2,
    /// HTTP/1.1 or 1.0 over TLS.
    Http1,
}

/// A response extension by which a service vouches that it did not process the request.
///
/// Over HTTP/3 the client gets `H3_REQUEST_REJECTED` instead of the response. Over TCP it gets the response.
#[derive(Clone, Copy, Debug)]
pub struct Rejected;
