//! Hands a server's port to a *new* server in another process, while the *old* one finishes its own connections.
//!
//! Both hold the same UDP sockets, and send on them. Only the old one reads them. It passes each datagram that belongs to
//! none of its connections down a *feed*. So only the new one accepts a connection or sends a stateless reset, and only
//! once the old one has disowned the datagram. When a feed ends, as it does however its writer exits, the new server reads
//! the sockets itself. `journal/take-over.md` has the other designs.

pub(crate) mod inlet;
pub(crate) mod outlet;
mod parcel;
pub(crate) mod tenure;

use std::net::{TcpListener, UdpSocket};

/// The sockets with which a new server takes an old one's port. See [`Server::offer`](crate::Server::offer).
#[derive(Debug, Default)]
pub struct Ports {
    /// All that share the port, in the order in which they were bound.
    pub udp: Vec<UdpSocket>,
    /// Empty if the old server accepts no TCP.
    pub tcp: Vec<TcpListener>,
    /// The reading ends of the old server's feeds, one for each of its workers.
    pub feeds: Vec<socket2::Socket>,
    /// The key by which packets are spread over workers. With the same, the new server gets each on the right feed.
    pub steering_key: [u32; 3],
}

/// The writing ends of the feeds to a new server. See [`Server::retire`](crate::Server::retire).
#[derive(Debug)]
pub struct Feeds(pub(crate) Vec<socket2::Socket>);

/// A feed is a connected socket that keeps the bounds of messages, so the calls of a UDP socket are the right ones.
fn register(feed: &socket2::Socket) -> std::io::Result<tokio::net::UdpSocket> {
    tokio::net::UdpSocket::from_std(feed.try_clone()?.into())
}
