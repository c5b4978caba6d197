//! What TCP can prove about a request that a backend did not answer.
//!
//! A reset proves nothing by itself. A server sends one when it closes with bytes unread (RFC 9293 section 3.6.1), but so
//! may a firewall or a relay after the head has reached a handler. `journal/proof-of-not-running.md` has the signs that
//! were not enough.

use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::time::sleep;

/// How long after a backend's close its reset may come: a round trip, and what a busy host adds.
const RESET_WAIT: Duration = Duration::from_millis(250);

/// Whether the peer had closed `tcp` before any of the last `written` bytes reached it.
pub(super) async fn close_crossed_the_write(tcp: &TcpStream, written: usize) -> bool {
    // A reset leaves this error only if it follows a FIN.
    let had_fin =
        || tcp.take_error().is_ok_and(|error| error.is_some_and(|it| it.kind() == ErrorKind::BrokenPipe));
    // TLS adds a few bytes, and a part of a record is of no use to its reader.
    let is_untaken = || unacknowledged(tcp) >= written;
    is_untaken() && is_reset(tcp).await && had_fin() && is_untaken()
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

/// How much of what was written the peer's TCP has yet to take (`SIOCOUTQ` in tcp(7)).
#[expect(unsafe_code, reason = "no library offers this ioctl")]
pub(super) fn unacknowledged(tcp: &TcpStream) -> usize {
    nix::ioctl_read_bad!(output_queue, nix::libc::TIOCOUTQ, nix::libc::c_int);
    let mut bytes = 0;
    // SAFETY: the descriptor is open, and the call writes one `int`.
    unsafe { output_queue(tcp.as_raw_fd(), &raw mut bytes) }.map_or(0, |_| bytes as usize)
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
        close_crossed_the_write(&edge, 4 * steps.iter().filter(|&&step| step == "write").count()).await
    }

    #[tokio::test]
    async fn a_close_that_crosses_the_head_is_proof() {
        assert!(verdict_after(&["close", "write"]).await);
    }

    #[tokio::test]
    async fn a_close_that_crosses_only_the_body_is_none() {
        assert!(!verdict_after(&["write", "read", "close", "write"]).await);
    }

    #[tokio::test]
    async fn no_end_that_follows_reading_the_head_is_proof() {
        for end in [&["close"][..], &["abort"], &["half-close", "abort"], &["stop listening", "abort"]] {
            assert!(!verdict_after(&[&["write", "read"], end].concat()).await, "{end:?}");
        }
    }
}
