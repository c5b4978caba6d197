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
