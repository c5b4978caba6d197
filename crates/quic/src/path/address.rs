//! Where a path leads, and how much may be sent there before that is validated (RFC 9000 section 8).

use std::net::{IpAddr, SocketAddr};

use crate::ecn::EcnCodepoint;

/// RFC 9000 section 8.1.
pub(crate) const AMPLIFICATION_FACTOR: u64 = 3;

/// Where a datagram came from, and which of our addresses it came to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FourTuple {
    pub(crate) remote: SocketAddr,
    pub(crate) local_ip: Option<IpAddr>,
}

impl FourTuple {
    /// With `local_ip`, answers leave from that address, which a wildcard listener must see to.
    pub fn new(remote: SocketAddr, local_ip: Option<IpAddr>) -> Self {
        Self { remote, local_ip }
    }

    /// For a socket with one address.
    pub fn from_remote(remote: SocketAddr) -> Self {
        Self::new(remote, None)
    }

    /// An IPv6 flow label may differ from one packet to the next.
    pub(crate) fn has_same_remote(&self, other: &Self) -> bool {
        self.remote.port() == other.remote.port() && self.remote.ip() == other.remote.ip()
    }

    pub(crate) fn transmit(&self, size: usize) -> Transmit {
        Transmit { destination: self.remote, ecn: None, size, segment_size: None, src_ip: self.local_ip }
    }
}

/// Datagrams that have just been appended to the caller's buffer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Transmit {
    /// Where they go.
    pub destination: SocketAddr,
    /// The ECN bits to set.
    pub ecn: Option<EcnCodepoint>,
    /// Their length together.
    pub size: usize,
    /// If there are several, the length of each but the last, which may be shorter.
    pub segment_size: Option<usize>,
    /// The address to send from, if it matters.
    pub src_ip: Option<IpAddr>,
}

/// The two ends of a path, with its amplification limit.
#[derive(Debug)]
pub(crate) struct Route {
    pub(crate) addresses: FourTuple,
    /// What may still be sent to an address that is not validated.
    allowance: Option<u64>,
}

impl Route {
    pub(crate) fn new(addresses: FourTuple, validated: bool) -> Self {
        Self { addresses, allowance: (!validated).then_some(0) }
    }

    pub(crate) fn is_validated(&self) -> bool {
        self.allowance.is_none()
    }

    pub(crate) fn validate(&mut self) {
        self.allowance = None;
    }

    /// `bytes`, or as many of them as the amplification limit allows.
    pub(crate) fn allow(&self, bytes: usize) -> usize {
        self.allowance.map_or(bytes, |allowance| allowance.min(bytes as u64) as usize)
    }

    pub(crate) fn on_received(&mut self, bytes: usize) {
        self.allowance = self.allowance.map(|allowance| allowance + AMPLIFICATION_FACTOR * bytes as u64);
    }

    pub(crate) fn on_sent(&mut self, bytes: usize) {
        self.allowance = self.allowance.map(|allowance| allowance.saturating_sub(bytes as u64));
    }
}
