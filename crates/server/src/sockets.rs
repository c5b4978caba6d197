//! Binds one port for all workers.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};

use socket2::{Domain, Socket, Type};

use super::handover::Ports;
use super::steering::Steering;

/// Room for the packets that arrive while a worker is busy. The kernel takes it only as they do.
const BUFFER_BYTES: usize = 8 << 20;
const TCP_BACKLOG: i32 = 4096;
/// How many ports to try when any will do, since one that is free for UDP may be taken for TCP.
const ATTEMPTS: usize = 256;

pub(super) fn bind(addr: SocketAddr, tcp: bool, steering: &Steering) -> io::Result<Ports> {
    let mut attempts_left = if addr.port() == 0 { ATTEMPTS } else { 1 };
    loop {
        attempts_left -= 1;
        match try_bind(addr, tcp, steering) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && attempts_left > 0 => {}
            result => return result.map_err(|error| cannot_listen(addr, &error)),
        }
    }
}

pub(super) fn cannot_listen(addr: SocketAddr, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot listen on {addr}: {error}"))
}

fn try_bind(addr: SocketAddr, tcp: bool, steering: &Steering) -> io::Result<Ports> {
    // The first socket is bound exclusively, and opened to its siblings only then. Otherwise a second server
    // could join this one's port unnoticed, and take a share of its packets.
    let first = UdpSocket::from(udp_socket(addr, |_| Ok(()))?);
    let tcp = if tcp { tcp_listeners(first.local_addr()?, steering.workers())? } else { Vec::new() };
    let mut udp = vec![first];
    grow(&mut udp, steering.workers(), steering)?;
    Ok(Ports { udp, tcp, feeds: Vec::new(), steering_key: steering.key() })
}

/// Adds sockets to a port until it has `count`.
pub(super) fn grow(udp: &mut Vec<UdpSocket>, count: usize, steering: &Steering) -> io::Result<()> {
    while udp.len() < count {
        udp.push(sibling(&udp[0])?);
        // The second makes them a group, and only a group can be steered.
        if udp.len() == 2 {
            steering.attach_or_warn(&udp[0]);
        }
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn sibling(first: &UdpSocket) -> io::Result<UdpSocket> {
    socket2::SockRef::from(first).set_reuse_port(true)?;
    Ok(udp_socket(first.local_addr()?, |socket| socket.set_reuse_port(true))?.into())
}

/// Only Linux spreads a port's traffic over its sockets. Elsewhere the workers take turns at one.
#[cfg(not(target_os = "linux"))]
fn sibling(first: &UdpSocket) -> io::Result<UdpSocket> {
    first.try_clone()
}

pub(super) fn tcp_listeners(addr: SocketAddr, workers: usize) -> io::Result<Vec<TcpListener>> {
    let count = if cfg!(target_os = "linux") { workers } else { 1 };
    (0..count).map(|_| tcp_listener(addr)).collect()
}

fn udp_socket(addr: SocketAddr, prepare: impl FnOnce(&Socket) -> io::Result<()>) -> io::Result<Socket> {
    let socket = open(addr, Type::DGRAM)?;
    prepare(&socket)?;
    // The system caps both, and a smaller buffer only costs packets in a burst.
    let _ = socket.set_send_buffer_size(BUFFER_BYTES);
    let _ = socket.set_recv_buffer_size(BUFFER_BYTES);
    #[cfg(target_os = "linux")]
    let _ = nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::RcvBufForce, &BUFFER_BYTES);
    socket.bind(&addr.into())?;
    Ok(socket)
}

fn tcp_listener(addr: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(addr, Type::STREAM)?;
    #[cfg(unix)]
    socket.set_reuse_address(true)?;
    #[cfg(target_os = "linux")]
    socket.set_reuse_port(true)?;
    socket.bind(&addr.into())?;
    socket.listen(TCP_BACKLOG)?;
    Ok(socket.into())
}

fn open(addr: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(addr), kind, None)?;
    if addr.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    Ok(socket)
}
