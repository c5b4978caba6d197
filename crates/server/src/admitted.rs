//! An HTTP/3 request that has been admitted, and waits for its turn.

use std::time::Instant;

use larkwire_runtime::driver::{Head, Receiver, Sender};

use super::memory::Hold;
use super::{EarlyData, Peer, Software};

/// A request that has been admitted.
pub(super) struct Exchange {
    pub(super) head: Head,
    pub(super) peer: Peer,
    pub(super) arrived: Instant,
    /// Absent if the request has no body.
    pub(super) receiver: Option<Receiver>,
    pub(super) responder: Responder,
}

/// What is left of an [`Exchange`] once the service has its request.
pub(super) struct Responder {
    pub(super) sender: Sender,
    pub(super) hold: Hold,
    /// Present if the request has come before the end of its handshake.
    pub(super) early: Option<EarlyData>,
    pub(super) software: Software,
}
