//! Decides whether a backend closed a connection without having read the head of the request on it.
//!
//! A close with bytes unread is a reset (RFC 9293 section 3.6.1), but a firewall or a relay can also send one after the
//! head has reached a handler. So a reset counts only with a sign that it came from the backend's own close.
//! `journal/proof-of-not-running.md` has the signs that were not enough.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// How long after a backend's close its reset may come: a round trip, and what a busy host adds.
const RESET_WAIT: Duration = Duration::from_millis(250);
/// How long after one process of a server has closed its connections the others may keep their listener open.
const LISTENER_WAIT: Duration = Duration::from_millis(1500);
/// Longer than TCP waits between retransmissions.
const REFUSAL_LIFE: Duration = Duration::from_secs(180);
/// Much shorter than a server takes to start again.
const STEP: Duration = Duration::from_millis(10);

/// When each of a backend's addresses last refused a connection. A server that stops closes its listener, and a relay
/// that only broke a connection goes on accepting.
///
/// One request at a time finds that out for all, since a stop can reset thousands at once. Those that overflowed the
/// listen queue hear of it only when they retransmit, by which time the next server may be listening.
#[derive(Default)]
pub(in crate::backend) struct Refusals {
    latest: parking_lot::Mutex<HashMap<SocketAddr, Instant>>,
    trying: tokio::sync::Mutex<()>,
}

/// The other end of a connection.
pub(in crate::backend) struct Peer {
    pub(in crate::backend) address: SocketAddr,
    pub(in crate::backend) refusals: Arc<Refusals>,
}

impl Peer {
    /// `tcp` has ended with nothing received, and nothing was written to it after the head, which left at `sent`.
    pub(super) async fn left_head_unread(&self, tcp: &TcpStream, sent: Instant) -> bool {
        is_reset(tcp).await && (close_crossed_the_head(tcp) || self.stops_listening(sent).await)
    }

    async fn stops_listening(&self, since: Instant) -> bool {
        let Refusals { latest, trying } = &*self.refusals;
        let has_refused = || latest.lock().get(&self.address).is_some_and(|&at| at >= since);
        let find_out = async {
            while !has_refused() {
                let _turn = trying.lock().await;
                if has_refused() {
                    break;
                }
                let tried = Instant::now();
                match TcpStream::connect(self.address).await.and_then(|tcp| tcp.set_zero_linger()) {
                    Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                        let mut latest = latest.lock();
                        latest.retain(|_, at| at.elapsed() < REFUSAL_LIFE);
                        latest.insert(self.address, tried);
                    }
                    _ => sleep(STEP).await,
                }
            }
        };
        _ = timeout(LISTENER_WAIT, find_out).await;
        has_refused()
    }
}

async fn is_reset(tcp: &TcpStream) -> bool {
    let started = Instant::now();
    // A socket that has only had a FIN is still connected.
    while tcp.peer_addr().is_ok() {
        if started.elapsed() >= RESET_WAIT {
            return false;
        }
        sleep(started.elapsed()).await;
    }
    true
}

/// Whether the peer had sent its FIN before the end of the head reached it.
fn close_crossed_the_head(tcp: &TcpStream) -> bool {
    // A reset leaves this error only if it follows a FIN.
    let had_fin =
        tcp.take_error().is_ok_and(|error| error.is_some_and(|it| it.kind() == ErrorKind::BrokenPipe));
    had_fin && is_unacknowledged(tcp)
}

/// Whether the peer's TCP has yet to take all that was written (`SIOCOUTQ` in tcp(7)).
#[expect(unsafe_code, reason = "no library offers this ioctl")]
pub(super) fn is_unacknowledged(tcp: &TcpStream) -> bool {
    nix::ioctl_read_bad!(output_queue, nix::libc::TIOCOUTQ, nix::libc::c_int);
    let mut bytes = 0;
    // SAFETY: the descriptor is open, and the call writes one `int`.
    unsafe { output_queue(tcp.as_raw_fd(), &raw mut bytes) }.is_ok() && bytes > 0
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// Plays `steps` on a new connection. Returns the verdict once the edge's side has seen the end.
    async fn verdict_after(steps: &[&str]) -> bool {
        let mut listener = Some(TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = listener.as_ref().unwrap().local_addr().unwrap();
        let mut edge = TcpStream::connect(address).await.unwrap();
        let mut backend = Some(listener.as_ref().unwrap().accept().await.unwrap().0);
        let sent = Instant::now();
        for &step in steps {
            match step {
                "write" => edge.write_all(b"head").await.unwrap(),
                "read" => drop(backend.as_mut().unwrap().read_exact(&mut [0; 4]).await.unwrap()),
                "half-close" => backend.as_mut().unwrap().shutdown().await.unwrap(),
                "close" => drop(backend.take()),
                "abort" => backend.take().unwrap().set_zero_linger().unwrap(),
                "stop listening" => drop(listener.take()),
                _ => unreachable!(),
            }
        }
        assert!(!matches!(edge.read(&mut [0]).await, Ok(1..)));
        Peer { address, refusals: Arc::default() }.left_head_unread(&edge, sent).await
    }

    #[tokio::test]
    async fn a_close_that_crosses_the_head_is_proof() {
        assert!(verdict_after(&["close", "write"]).await);
    }

    #[tokio::test]
    async fn a_server_that_stops_with_the_head_unread_gives_proof() {
        assert!(verdict_after(&["write", "stop listening", "close"]).await);
    }

    #[tokio::test]
    async fn nothing_that_follows_reading_the_head_is_proof_while_the_port_is_open() {
        assert!(!verdict_after(&["write", "read", "abort"]).await);
        assert!(!verdict_after(&["write", "read", "half-close", "abort"]).await);
    }

    #[tokio::test]
    async fn a_refusal_speaks_for_every_request_that_was_sent_before_it_and_no_other() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (peer, before) =
            (Peer { address: socket.local_addr().unwrap(), refusals: Arc::default() }, Instant::now());
        assert!(peer.stops_listening(Instant::now()).await);
        let _next_server = socket.listen(1024).unwrap();
        assert!(peer.stops_listening(before).await);
        assert!(!peer.stops_listening(Instant::now()).await);
    }

    #[tokio::test]
    async fn a_crash_after_reading_the_head_is_no_proof() {
        assert!(!verdict_after(&["write", "read", "stop listening", "close"]).await);
    }
}
