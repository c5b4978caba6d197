//! A client's real TCP connections.

use std::io;
use std::net::SocketAddr;

use tokio::net::TcpStream;

/// How much of an upload the kernel may hold unsent, ahead of pings and other requests.
#[cfg(any(target_os = "android", target_os = "linux"))]
const MAX_UNSENT_BYTES: u32 = 16 * 1024;

pub(super) async fn connect(remote: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(remote).await?;
    stream.set_nodelay(true)?;
    #[cfg(any(target_os = "android", target_os = "linux"))]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    #[cfg(any(target_os = "android", target_os = "linux"))]
    if super::retransmissions::keep_frequent(&stream) {
        // As long as the kernel would have tried by itself.
        socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(std::time::Duration::from_mins(15)))?;
    }
    Ok(stream)
}

/// How much of what was written the peer's TCP has yet to take (`SIOCOUTQ` in tcp(7)). For UDP, the memory of what
/// has yet to leave the device.
#[expect(unsafe_code, reason = "no library offers this ioctl")]
#[cfg(any(target_os = "android", target_os = "linux"))]
pub fn unacknowledged(tcp: &impl std::os::fd::AsRawFd) -> usize {
    nix::ioctl_read_bad!(output_queue, nix::libc::TIOCOUTQ, nix::libc::c_int);
    let mut bytes = 0;
    // SAFETY: whatever the descriptor is, the call writes at most one `int`.
    unsafe { output_queue(tcp.as_raw_fd(), &raw mut bytes) }.map_or(0, |_| bytes as usize)
}

/// Other systems are not asked.
#[cfg(not(any(target_os = "android", target_os = "linux")))]
pub fn unacknowledged<T>(_: &T) -> usize {
    0
}
