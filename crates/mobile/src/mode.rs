//! The switch that takes UDP, or Larkwire itself, out of a running app.

use std::sync::PoisonError;

use larkwire::client;

use crate::{Client, InvalidInput};

/// How much of Larkwire an app uses.
#[derive(Clone, Copy, uniffi::Enum)]
pub enum Mode {
    /// HTTP/3, and TCP while UDP is blocked.
    Larkwire,
    /// HTTP/2 or HTTP/1.1, with all of the client's promises.
    TcpOnly,
    /// OkHttp and URLSession send their own requests, except those that only Larkwire can send safely, such as payments.
    /// Those go over TCP, as do the client's own calls.
    Off,
}

#[uniffi::export]
impl Client {
    /// Changes the mode at once, as from a remote flag. It is not saved, so set it at each launch.
    ///
    /// Any but `Larkwire` fails if `tcp_fallback` is off.
    pub fn set_mode(&self, mode: Mode) -> Result<(), InvalidInput> {
        let mode = match mode {
            Mode::Larkwire => client::Mode::Larkwire,
            Mode::TcpOnly => client::Mode::TcpOnly,
            Mode::Off => client::Mode::Off,
        };
        let inner = self.try_inner()?;
        let mut kept = self.mode.lock().unwrap_or_else(PoisonError::into_inner);
        inner.set_mode(mode).map_err(InvalidInput::new)?;
        *kept = mode;
        Ok(())
    }

    /// The present mode.
    pub fn mode(&self) -> Mode {
        match self.inner().mode() {
            client::Mode::Larkwire => Mode::Larkwire,
            client::Mode::TcpOnly => Mode::TcpOnly,
            client::Mode::Off => Mode::Off,
        }
    }
}
