//! Opens a socket to one server, at whichever of its addresses answers.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpStream, UnixStream, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_postgres::config::Host;
use tokio_util::either::Either;

use super::timeout::SERVER_TIMEOUT;

/// A login may wait for long, and only a probe shows that its address has passed to another machine.
const PROBE_PERIOD: Duration = Duration::from_secs(3);
/// How long one address has before the next is tried beside it (RFC 8305 section 5).
const HEAD_START: Duration = Duration::from_millis(250);

pub(super) type Socket = Either<TcpStream, UnixStream>;

/// Which of a name's addresses is tried first. One that accepts a connection and then gives no login loses its turn.
#[derive(Default)]
pub(super) struct Turn(AtomicUsize);

/// A socket whose login has yet to succeed.
pub(super) struct Trial<'a> {
    turn: &'a Turn,
    address: usize,
}

impl Trial<'_> {
    pub(super) fn passed(self) {
        self.turn.0.store(self.address, Relaxed);
    }
}

pub(super) async fn dial<'a>(host: &Host, port: u16, turn: &'a Turn) -> io::Result<(Socket, Trial<'a>)> {
    match host {
        Host::Tcp(name) => {
            let connect = async {
                let addresses = Vec::from_iter(lookup_host((name.as_str(), port)).await?);
                race(&addresses, turn.0.load(Relaxed)).await
            };
            let (socket, address) = timeout(SERVER_TIMEOUT, connect).await??;
            turn.0.store(address + 1, Relaxed);
            let probes = TcpKeepalive::new().with_time(PROBE_PERIOD).with_interval(PROBE_PERIOD);
            SockRef::from(&socket).set_tcp_keepalive(&probes)?;
            socket.set_nodelay(true)?;
            Ok((Either::Left(socket), Trial { turn, address }))
        }
        Host::Unix(folder) => {
            let socket = UnixStream::connect(folder.join(format!(".s.PGSQL.{port}"))).await?;
            Ok((Either::Right(socket), Trial { turn, address: 0 }))
        }
    }
}

/// Gives the first connection, and the index of its address.
async fn race(addresses: &[SocketAddr], first: usize) -> io::Result<(TcpStream, usize)> {
    let mut untried = (first..first + addresses.len()).map(|index| index % addresses.len());
    let mut tries = FuturesUnordered::new();
    let mut failure = io::Error::other("its name has no address");
    loop {
        tries.extend(
            untried.next().map(async |index| Ok((TcpStream::connect(addresses[index]).await?, index))),
        );
        tokio::select! {
            biased;
            ended = tries.next() => match ended {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(HEAD_START) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn an_address_that_is_silent_or_refuses_gives_way_to_the_next() {
        // A listener whose queue is full drops each further handshake.
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent = silent.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let refusing = TcpSocket::new_v4().unwrap();
        refusing.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let open = TcpListener::bind("127.0.0.1:0").await.unwrap();

        let addresses = [silent.local_addr(), refusing.local_addr(), open.local_addr()].map(Result::unwrap);
        for first in 0..4 {
            let raced = timeout(Duration::from_secs(60), race(&addresses, first)).await;
            assert_eq!(raced.unwrap().unwrap().1, 2);
        }
        assert_eq!(race(&addresses[1..2], 0).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
        assert!(race(&[], 0).await.is_err());
    }
}
