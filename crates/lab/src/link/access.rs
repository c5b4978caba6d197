//! Which of a phone's networks a packet crosses.

use std::net::Ipv4Addr;

/// The address from which a client on loopback sends over its second network.
pub const SECOND_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// One of a phone's networks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Access {
    /// The one that it prefers, and the only one unless the link has a second.
    #[default]
    First,
    /// The metered one.
    Second,
}
