//! ICMP's word that nothing listens at a port, on Linux and Android.
//!
//! A firewall on the way can say the same of a server that is alive. So only a report from the very address that a
//! packet was sent to counts.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::os::fd::{AsFd, AsRawFd};

use nix::libc::ECONNREFUSED;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};

/// Has the kernel queue the reports about a socket's packets. Until they are [taken](take), each may also fail one call.
pub(super) fn ask_for(socket: &impl AsFd, is_ipv4: bool) -> io::Result<()> {
    if is_ipv4 {
        Ok(setsockopt(socket, sockopt::Ipv4RecvErr, &true)?)
    } else {
        Ok(setsockopt(socket, sockopt::Ipv6RecvErr, &true)?)
    }
}

/// Empties that queue, and says whether a packet's own destination has reported its port closed.
pub(super) fn take(socket: &impl AsFd) -> bool {
    let socket = socket.as_fd().as_raw_fd();
    let mut control = vec![0; 256];
    let mut is_closed = false;
    let flags = MsgFlags::MSG_ERRQUEUE | MsgFlags::MSG_DONTWAIT;
    // Given no buffer at all, qemu-user reports a message without asking the kernel.
    let mut packet = [IoSliceMut::new(&mut [])];
    while let Ok(report) = recvmsg::<SockaddrStorage>(socket, &mut packet, Some(&mut control), flags) {
        let destination = report.address.as_ref().and_then(ip_of);
        for message in report.cmsgs().into_iter().flatten() {
            let (error, reporter) = match message {
                ControlMessageOwned::Ipv4RecvErr(error, Some(reporter)) => {
                    (error, IpAddr::from(Ipv4Addr::from(u32::from_be(reporter.sin_addr.s_addr))))
                }
                ControlMessageOwned::Ipv6RecvErr(error, Some(reporter)) => {
                    (error, Ipv6Addr::from(reporter.sin6_addr.s6_addr).into())
                }
                _ => continue,
            };
            is_closed |= error.ee_errno == ECONNREFUSED as u32 && destination == Some(reporter);
        }
    }
    is_closed
}

fn ip_of(address: &SockaddrStorage) -> Option<IpAddr> {
    match address.as_sockaddr_in() {
        Some(address) => Some(address.ip().into()),
        None => Some(address.as_sockaddr_in6()?.ip().into()),
    }
}
