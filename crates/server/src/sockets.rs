//! Binds one port for all workers.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};

use socket2::{Domain, Socket, Type};

use super::steering::Steering;

/// Room for the packets that arrive while a worker is busy. The kernel takes it only as they do.
const BUFFER_BYTES: usize = 8 << 20;
const TCP_BACKLOG: i32 = 4096;
/// How many ports to try when any will do, since one that is free for UDP may be taken for TCP.
const ATTEMPTS: usize = 16;

/// One worker's sockets.
#[derive(Debug)]
pub(super) struct Sockets {
    pub(super) udp: UdpSocket,
    pub(super) tcp: Option<TcpListener>,
}

pub(super) fn bind(
    addr: SocketAddr,
    workers: usize,
    tcp: bool,
    steering: &Steering,
) -> io::Result<(SocketAddr, Vec<Sockets>)> {
    let mut attempts_left = if addr.port() == 0 { ATTEMPTS } else { 1 };
    loop {
        attempts_left -= 1;
        match try_bind(addr, workers, tcp, steering) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && attempts_left > 0 => {}
            result => {
                return result.map_err(|error| {
                    io::Error::new(error.kind(), format!("cannot listen on {addr}: {error}"))
                });
            }
        }
    }
}

fn try_bind(
    addr: SocketAddr,
    workers: usize,
    tcp: bool,
    steering: &Steering,
) -> io::Result<(SocketAddr, Vec<Sockets>)> {
    // The first socket is bound exclusively, and opened to its siblings only then. Otherwise a second server
    // could join this one's port unnoticed, and take a share of its packets.
    let first = UdpSocket::from(udp_socket(addr, |_| Ok(()))?);
    let addr = first.local_addr()?;
    let mut all = vec![Sockets { udp: first, tcp: tcp.then(|| tcp_listener(addr)).transpose()? }];
    for _ in 1..workers {
        all.push(sibling(&all[0], addr)?);
    }
    #[cfg(target_os = "linux")]
    if workers > 1
        && let Err(error) = steering.attach(&socket2::SockRef::from(&all[0].udp))
    {
        tracing::warn!(%error, "the kernel cannot steer packets, so workers will pass them to each other");
    }
    #[cfg(not(target_os = "linux"))]
    let _ = steering;
    Ok((addr, all))
}

#[cfg(target_os = "linux")]
fn sibling(first: &Sockets, addr: SocketAddr) -> io::Result<Sockets> {
    socket2::SockRef::from(&first.udp).set_reuse_port(true)?;
    let udp = udp_socket(addr, |socket| socket.set_reuse_port(true))?.into();
    Ok(Sockets { udp, tcp: first.tcp.as_ref().map(|_| tcp_listener(addr)).transpose()? })
}

/// Only Linux spreads a port's traffic over its sockets. Elsewhere the workers take turns at one.
#[cfg(not(target_os = "linux"))]
fn sibling(first: &Sockets, _: SocketAddr) -> io::Result<Sockets> {
    Ok(Sockets {
        udp: first.udp.try_clone()?,
        tcp: first.tcp.as_ref().map(TcpListener::try_clone).transpose()?,
    })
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
