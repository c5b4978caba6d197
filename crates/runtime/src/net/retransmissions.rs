//! Linux doubles its wait after each retransmission, so what TCP has to send would follow a tunnel by up to as long again.

use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};

/// From linux/tcp.h.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// It must stay above the round trip of a radio with a full queue.
const LONGEST_WAIT_MS: usize = 5000;

sockopt_impl!(LongestWait, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, usize);

/// Caps that wait, and says whether it could, which takes Linux 6.15.
///
/// The socket then needs a `TCP_USER_TIMEOUT`, or the kernel's count of retransmissions ends it within a minute.
pub fn keep_frequent(stream: &tokio::net::TcpStream) -> bool {
    setsockopt(stream, LongestWait, &LONGEST_WAIT_MS).is_ok()
}
