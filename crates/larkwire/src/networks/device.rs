//! One of the device's networks, and the binding of sockets to it.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::{fmt, io};

use crate::net::{Network, Socket, UdpSocket};

/// One of the device's networks, such as Wi-Fi or cellular, for [`Client::set_networks`](crate::Client::set_networks).
///
/// Its name is its identity: a network whose name was in the last list keeps its sockets.
#[derive(Clone, Debug)]
pub struct DeviceNetwork {
    pub(super) name: Arc<str>,
    pub(super) metering: Metering,
    pub(super) sockets: Arc<dyn Network>,
}

/// Whether a network's bytes cost its user money.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Metering {
    /// They do not.
    Unmetered,
    /// They do, so the client counts them and keeps to the app's cap.
    Metered,
}

impl DeviceNetwork {
    /// The network behind an interface, such as `wlan0`, `en0` or `pdp_ip0`.
    #[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
    pub fn interface(name: &str, metering: Metering) -> Self {
        let interface = name.to_owned();
        Self::bound_by(name, metering, move |socket| {
            let index = std::num::NonZeroU32::new(nix::net::if_::if_nametoindex(interface.as_str())?);
            match socket.local_addr()? {
                SocketAddr::V4(_) => socket2::SockRef::from(socket).bind_device_by_index_v4(index),
                SocketAddr::V6(_) => socket2::SockRef::from(socket).bind_device_by_index_v6(index),
            }
        })
    }

    /// A network to which `bind` ties each new socket, as Android's `Network.bindSocket` does. It must not block.
    pub fn bound_by(
        name: &str,
        metering: Metering,
        bind: impl Fn(&std::net::UdpSocket) -> io::Result<()> + Send + Sync + 'static,
    ) -> Self {
        Self::new(name, metering, Arc::new(BoundUdp(bind)))
    }

    /// A network whose sockets come from `sockets`, as in a test or an emulator.
    pub fn new(name: &str, metering: Metering, sockets: Arc<dyn Network>) -> Self {
        Self { name: name.into(), metering, sockets }
    }
}

struct BoundUdp<F>(F);

impl<F: Fn(&std::net::UdpSocket) -> io::Result<()> + Send + Sync + 'static> Network for BoundUdp<F> {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        let any = if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = std::net::UdpSocket::bind(SocketAddr::new(any, 0))?;
        (self.0)(&socket)?;
        Ok(Box::new(UdpSocket::new(socket)?))
    }
}

impl<F> fmt::Debug for BoundUdp<F> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("BoundUdp")
    }
}
