//! A switch for the day on which UDP, or Larkwire itself, has to be taken out of an app that is already in use.

use super::Client;

/// How much of Larkwire a client uses. See [`Client::set_mode`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    /// HTTP/3, and TCP while UDP is blocked.
    #[default]
    Larkwire,
    /// HTTP/2 or HTTP/1.1, with all of the client's promises.
    TcpOnly,
    /// An adapter, such as that for OkHttp, leaves to the app's own stack what that can send safely, which no payment is.
    /// Whatever the client is still given goes as with [`TcpOnly`](Self::TcpOnly).
    Off,
}

/// The error of a mode that the client's settings rule out.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("this mode needs TCP, but the client was built with its TCP fallback off")]
pub struct NoTcp;

impl Mode {
    pub(super) fn has_udp(self) -> bool {
        self == Self::Larkwire
    }
}

impl Client {
    /// Changes the mode at once, as from a remote flag. It is not saved, so set it at each launch.
    ///
    /// When UDP is turned off, open requests that may be repeated are also sent over TCP. The others finish where they are.
    pub fn set_mode(&self, mode: Mode) -> Result<(), NoTcp> {
        if !mode.has_udp() && self.routes.context().tcp.is_none() {
            return Err(NoTcp);
        }
        self.routes.set_mode(mode);
        Ok(())
    }

    /// The present mode.
    pub fn mode(&self) -> Mode {
        *self.routes.context().mode.lock()
    }
}
