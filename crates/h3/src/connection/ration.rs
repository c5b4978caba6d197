//! A server's word that it is overloaded, and the packets that both ends then spare it.

use std::time::Duration;

use super::Connection;
use crate::profile::Effect;

/// A request may wait in an overloaded server's line for seconds, and each ping meanwhile would cost half an answer.
const THRIFTY_PING_INTERVAL: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Ration {
    /// What the last RATION frame has said.
    is_on: bool,
    is_thrifty: bool,
}

impl Connection {
    /// Tells Larkwire's client whether it is to keep to a ration, if that is news to it. Server only.
    ///
    /// A header would do for a client that gets responses. But under a flood most get only acknowledgements.
    #[inline]
    pub fn set_ration(&mut self, is_on: bool) {
        if is_on == self.ration.is_on || self.closed.is_some() {
            return;
        }
        // Each client that states its release knows the frame.
        if self.is_server() && self.is_peer_larkwire() && self.quic.peer_release().is_some() {
            self.ration.is_on = is_on;
            self.ours.send_ration(&mut self.quic, is_on);
        }
    }

    /// Whether the server's last word is that the client is to keep to a ration.
    pub fn is_rationed(&self) -> bool {
        self.ration.is_on
    }

    /// [Pauses repair](crate::quic::Quic::pause_repair) and pings less often, unless a write with a key is open. Those are
    /// few, and matter most.
    #[inline]
    pub fn set_thrifty(&mut self, is_thrifty: bool) {
        self.ration.is_thrifty =
            is_thrifty && !self.requests.values().any(|request| request.profile.effect == Effect::Payment);
        self.quic.pause_repair(self.ration.is_thrifty);
    }

    pub(super) fn on_ration(&mut self, is_on: bool) {
        self.ration.is_on = is_on;
        self.set_thrifty(is_on);
    }

    /// The least time between a client's pings, unless a request has stated one.
    pub(super) fn least_ping_interval(&self) -> Duration {
        if self.ration.is_thrifty { THRIFTY_PING_INTERVAL } else { Duration::ZERO }
    }
}
