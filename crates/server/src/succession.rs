//! The steps of a [hand-over](crate::handover), for an elder and for its heir.

use std::io;
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use crate::handover::tenure::{Retirement, Tenure};
use crate::handover::{Estate, Feeds};
use crate::steering::Steering;
use crate::{Server, sockets};

/// How long a worker may take to close its connections before the heir is let in regardless.
const CLOSING_LIMIT: Duration = Duration::from_secs(2);

impl Server {
    /// Copies the sockets for an heir with so many `workers`, which takes them with [`Builder::inherit`](crate::Builder::inherit).
    ///
    /// This server goes on as before, until it is told to [retire](Self::retire). It works on Linux.
    pub fn offer(&self, workers: usize) -> io::Result<(Estate, Feeds)> {
        let mut own = self.common.estate.lock();
        if own.udp.is_empty() && !self.common.is_simulated {
            return Err(io::Error::other("the server holds no port"));
        }
        // The kernel knows a socket by its place in the group. If an heir bound more and then hung, they would have
        // places that the next heir counts on.
        let readers = own.feeds.last().map_or(self.workers.len(), Vec::len);
        let steering = Steering::with_key(own.steering_key, readers);
        if !self.common.is_simulated {
            sockets::grow(&mut own.udp, workers, &steering)?;
        }

        let pairs = self.workers.iter().map(|_| feed()).collect::<io::Result<Vec<_>>>()?;
        let (writers, readers) = pairs.into_iter().unzip();
        let mut feeds = vec![readers];
        for elder in &own.feeds {
            feeds.push(elder.iter().map(Socket::try_clone).collect::<io::Result<_>>()?);
        }
        let estate = Estate {
            udp: own.udp.iter().map(UdpSocket::try_clone).collect::<io::Result<_>>()?,
            tcp: own.tcp.iter().map(TcpListener::try_clone).collect::<io::Result<_>>()?,
            feeds,
            steering_key: own.steering_key,
        };
        Ok((estate, Feeds(writers)))
    }

    /// Leaves new connections to the heir that has the other ends of `feeds`, and sends GOAWAY on the open ones, a few
    /// at a time. Each then has `grace`.
    pub fn retire(&self, feeds: Feeds, grace: Duration) {
        let stats = self.stats();
        let retirement = Retirement::new(feeds, stats.connections + stats.tcp_connections, grace);
        self.common.tenure.send_replace(Tenure::Retiring(Arc::new(retirement)));
    }

    /// Takes new connections: as an heir whose elder has retired, or as an elder whose heir has died.
    pub fn take_charge(&self) {
        self.common.tenure.send_replace(Tenure::Serving);
    }

    /// Goes on without an elder that hangs, given by its place in [`Estate::feeds`]. Its connections are reset.
    pub fn disown(&self, elder: usize) {
        for feed in self.common.estate.lock().feeds.get(elder).into_iter().flatten() {
            _ = feed.shutdown(std::net::Shutdown::Read);
        }
    }

    /// Call it once no elder is left. Until then a server without TCP keeps their listeners for its own heir, since
    /// new ones would share the port with those, on which nobody accepts.
    pub fn forget_elders(&self) {
        if !self.common.serves_tcp {
            self.common.estate.lock().tcp.clear();
        }
    }

    /// Waits until a retiring server has no connection, or each has had its grace and is being closed.
    pub async fn retired(&self) {
        let tenure = self.common.tenure.borrow().clone();
        if let Tenure::Retiring(retirement) = tenure {
            retirement.end().await;
        }
    }

    /// Closes any connections and all sockets, which an heir then has to itself.
    pub async fn leave(&self) {
        _ = tokio::time::timeout(CLOSING_LIMIT, self.drain(Duration::ZERO)).await;
        if let Tenure::Retiring(retirement) = self.common.tenure.send_replace(Tenure::Left) {
            // Each worker first passes on what it has read.
            _ = tokio::time::timeout(CLOSING_LIMIT, self.common.tenure.closed()).await;
            retirement.cut_feeds();
        }
        *self.common.estate.lock() = Estate::default();
    }
}

fn feed() -> io::Result<(Socket, Socket)> {
    let (writer, reader) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None)?;
    writer.set_nonblocking(true)?;
    reader.set_nonblocking(true)?;
    Ok((writer, reader))
}
