//! The steps of a [hand-over](crate::handover), for the old server and for the new one.

use std::io;
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use crate::handover::tenure::{Retirement, Tenure};
use crate::handover::{Feeds, Ports};
use crate::steering::Steering;
use crate::{Server, sockets};

/// How long a worker may take to close its connections before the new server is let in regardless.
const CLOSING_LIMIT: Duration = Duration::from_secs(4);

impl Server {
    /// Copies the sockets for a new server with so many `workers`, which takes them with [`Builder::inherit`](crate::Builder::inherit).
    ///
    /// This server goes on as before, until it is told to [retire](Self::retire). It works on Linux.
    /// One that has retired may make another offer, if the server that took the last has died.
    pub fn offer(&self, workers: usize) -> io::Result<(Ports, Feeds)> {
        let mut own = self.common.ports.lock();
        if own.udp.is_empty() && !self.common.is_simulated {
            return Err(io::Error::other("the server holds no port"));
        }
        // The kernel knows a socket by its place in the group. If a new server bound more and then hung, they would have
        // places that the next one counts on.
        let steering = Steering::with_key(own.steering_key, self.workers.len());
        if !self.common.is_simulated {
            sockets::grow(&mut own.udp, workers, &steering)?;
        }

        let pairs = self.workers.iter().map(|_| feed()).collect::<io::Result<Vec<_>>>()?;
        let (writers, feeds) = pairs.into_iter().unzip();
        let ports = Ports {
            udp: own.udp.iter().map(UdpSocket::try_clone).collect::<io::Result<_>>()?,
            tcp: own.tcp.iter().map(TcpListener::try_clone).collect::<io::Result<_>>()?,
            feeds,
            steering_key: own.steering_key,
        };
        Ok((ports, Feeds(writers)))
    }

    /// Leaves new connections, for good, to the server that has the other ends of `feeds`, and sends GOAWAY on the open
    /// ones, a few at a time. Their requests go on, and one that has none is closed after `grace`.
    ///
    /// Any server that this one took over from must have gone.
    pub fn retire(&self, feeds: Feeds, grace: Duration) {
        let stats = self.stats();
        let retirement = Retirement::new(feeds, stats.connections + stats.tcp_connections, grace);
        self.common.tenure.send_replace(Tenure::Retiring(Arc::new(retirement)));
        self.common.ports.lock().tcp.clear();
    }

    /// Takes new connections, once the old server has retired.
    pub fn take_charge(&self) {
        self.common.tenure.send_if_modified(|tenure| {
            let is_waiting = matches!(tenure, Tenure::Waiting);
            if is_waiting {
                *tenure = Tenure::Serving;
            }
            is_waiting
        });
    }

    /// Goes on without an old server that hangs. Its connections are reset.
    pub fn disown(&self) {
        for feed in &self.common.ports.lock().feeds {
            _ = feed.shutdown(std::net::Shutdown::Read);
        }
    }

    /// Waits until a retiring server has no connection.
    pub async fn retired(&self) {
        let mut tenure = self.common.tenure.subscribe();
        loop {
            let Tenure::Retiring(retirement) = tenure.borrow_and_update().clone() else { return };
            tokio::select! {
                () = retirement.end() => return,
                _ = tenure.changed() => {}
            }
        }
    }

    /// Closes any connections and all sockets, which the new server then has to itself.
    pub async fn leave(&self) {
        _ = tokio::time::timeout(CLOSING_LIMIT, self.drain(Duration::ZERO)).await;
        if let Tenure::Retiring(retirement) = self.common.tenure.send_replace(Tenure::Left) {
            // Each worker first passes on what it has read.
            _ = tokio::time::timeout(CLOSING_LIMIT, self.common.tenure.closed()).await;
            retirement.cut_feeds();
        }
        *self.common.ports.lock() = Ports::default();
    }
}

fn feed() -> io::Result<(Socket, Socket)> {
    let (writer, reader) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None)?;
    writer.set_nonblocking(true)?;
    reader.set_nonblocking(true)?;
    Ok((writer, reader))
}
