//! ICMP errors on a UDP socket that is not connected (`IP_RECVERR` in ip(7)).

use std::os::fd::AsRawFd;

use nix::sys::socket::{MsgFlags, recv, setsockopt, sockopt};
use tokio::net::UdpSocket;

/// After each error, the socket's next call fails with it.
pub(super) fn ask_for_reports(socket: &UdpSocket) {
    // One of the two is of the wrong family.
    _ = setsockopt(socket, sockopt::Ipv4RecvErr, &true);
    _ = setsockopt(socket, sockopt::Ipv6RecvErr, &true);
}

/// The kernel also queues each report, in the room that arriving datagrams need.
pub(super) fn discard_reports(socket: &UdpSocket) {
    while recv(socket.as_raw_fd(), &mut [], MsgFlags::MSG_ERRQUEUE).is_ok() {}
}
