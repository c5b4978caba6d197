//! Hands a server's port to another process, its *heir*, while the *elder* finishes its own connections.
//!
//! All of them hold the same sockets, and send on them. Only the eldest reads the UDP ones. It passes each datagram that
//! belongs to none of its connections down a *feed* to its heir, which does the same if it has an heir in turn. So only
//! the youngest accepts a connection or sends a stateless reset, and only once every elder has disowned the datagram.
//!
//! An heir also holds every feed that its elder holds. When a feed ends, as it does however its writer exits, the heir goes
//! on to what that writer was reading. `journal/take-over.md` has the other designs.

pub(crate) mod inlet;
pub(crate) mod outlet;
mod parcel;
pub(crate) mod tenure;

use std::net::{TcpListener, UdpSocket};

/// The sockets with which an heir takes a server's port. See [`Server::offer`](crate::Server::offer).
#[derive(Debug, Default)]
pub struct Estate {
    /// All that share the port, in the order in which they were bound.
    pub udp: Vec<UdpSocket>,
    /// Empty if the server serves no TCP.
    pub tcp: Vec<TcpListener>,
    /// The reading ends of each elder's feeds, one for each of its workers. The youngest elder is first.
    pub feeds: Vec<Vec<socket2::Socket>>,
    /// The key by which packets are spread over workers. With the same, an heir gets each on the right feed.
    pub steering_key: [u32; 3],
}

/// The writing ends of the feeds to an heir. See [`Server::retire`](crate::Server::retire).
#[derive(Debug)]
pub struct Feeds(pub(crate) Vec<socket2::Socket>);

/// A feed is a connected socket that keeps the bounds of messages, so the calls of a UDP socket are the right ones.
fn register(feed: &socket2::Socket) -> std::io::Result<tokio::net::UdpSocket> {
    tokio::net::UdpSocket::from_std(feed.try_clone()?.into())
}
