//! Decides whether a backend closed a connection without having read the head of the request on it.
//!
//! A close with bytes unread is a reset (RFC 9293 section 3.6.1), but a firewall or a relay can also send one after the
//! head has reached a handler. So a reset counts only with a sign that it came from the backend's own close.
//! `journal/proof-of-not-running.md` has the signs that were not enough.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// How long after a backend's close its reset may come: a round trip, and what a busy host adds.
const RESET_WAIT: Duration = Duration::from_millis(250);
/// How long after one process of a server has closed its connections the others may keep their listener open.
const LISTENER_WAIT: Duration = Duration::from_millis(1500);
/// Shorter than a server takes to start again.
const LONGEST_STEP: Duration = Duration::from_millis(32);

/// `tcp` has ended with nothing received, and nothing was written to it after the head.
pub(super) async fn was_head_unread(tcp: &TcpStream, peer: SocketAddr) -> bool {
    // A socket that has only had a FIN is still connected.
    let is_reset = comes_true(RESET_WAIT, || async { tcp.peer_addr().is_err() }).await;
    is_reset && (close_crossed_the_head(tcp) || comes_true(LISTENER_WAIT, || is_refused(peer)).await)
}

/// Whether the peer had sent its FIN before the end of the head reached it.
fn close_crossed_the_head(tcp: &TcpStream) -> bool {
    // A reset leaves this error only if it follows a FIN.
    let had_fin =
        tcp.take_error().is_ok_and(|error| error.is_some_and(|it| it.kind() == ErrorKind::BrokenPipe));
    had_fin && unacknowledged_bytes(tcp).is_ok_and(|bytes| bytes > 0)
}

/// `SIOCOUTQ` in tcp(7).
#[expect(unsafe_code, reason = "no library offers this ioctl")]
fn unacknowledged_bytes(tcp: &TcpStream) -> nix::Result<nix::libc::c_int> {
    nix::ioctl_read_bad!(output_queue, nix::libc::TIOCOUTQ, nix::libc::c_int);
    let mut bytes = 0;
    // SAFETY: the descriptor is open, and the call writes one `int`.
    unsafe { output_queue(tcp.as_raw_fd(), &raw mut bytes) }.map(|_| bytes)
}

/// A server that stops closes its listener. A relay that only broke a connection goes on accepting.
async fn is_refused(peer: SocketAddr) -> bool {
    match TcpStream::connect(peer).await {
        Ok(tcp) => {
            // Otherwise each try would hold a port for a minute.
            _ = tcp.set_zero_linger();
            false
        }
        Err(error) => error.kind() == ErrorKind::ConnectionRefused,
    }
}

async fn comes_true<F: Future<Output = bool>>(limit: Duration, holds: impl Fn() -> F) -> bool {
    let wait = async {
        let mut step = Duration::from_millis(1);
        while !holds().await {
            sleep(step).await;
            step = LONGEST_STEP.min(step * 2);
        }
    };
    timeout(limit, wait).await.is_ok()
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// Plays `steps` on a new connection. Returns the verdict once the edge's side has seen the end.
    async fn verdict_after(steps: &[&str]) -> bool {
        let mut listener = Some(TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = listener.as_ref().unwrap().local_addr().unwrap();
        let mut edge = TcpStream::connect(address).await.unwrap();
        let mut backend = Some(listener.as_ref().unwrap().accept().await.unwrap().0);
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
        was_head_unread(&edge, address).await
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
    async fn a_crash_after_reading_the_head_is_no_proof() {
        assert!(!verdict_after(&["write", "read", "stop listening", "close"]).await);
    }
}
