//! The networks that an app hands its client.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use larkwire::client::{self, Metering};

/// One of the device's networks.
#[derive(Clone, uniffi::Record)]
pub struct DeviceNetwork {
    /// Its interface, such as `en0` or `pdp_ip0`. With a `SocketBinder`, any text that stands for this network alone.
    pub name: String,
    /// Whether its bytes cost the user money.
    pub metered: bool,
}

/// Ties sockets to networks, where an interface's name will not do, as on Android.
#[uniffi::export(callback_interface)]
pub trait SocketBinder: Send + Sync {
    /// Binds the UDP socket with this file descriptor to the network of that name, and says whether it could. It must
    /// neither block, close the descriptor nor call the client.
    fn bind(&self, network: String, descriptor: i32) -> bool;
}

/// When small urgent requests and their answers take the second network too.
#[derive(Clone, Copy, uniffi::Enum)]
pub enum SecondPath {
    /// Only when the first is late.
    WhenLate,
    /// Always, which shortens the slowest waits further and keeps the second radio awake.
    Always,
}

/// What the app has last said, for a forked process to start from.
#[derive(Default)]
pub(crate) struct NetworkSettings {
    pub(crate) networks: Vec<client::DeviceNetwork>,
    pub(crate) metered_cap: Option<u64>,
    pub(crate) bulk_on_both: bool,
}

impl From<SecondPath> for client::SecondPath {
    fn from(choice: SecondPath) -> Self {
        match choice {
            SecondPath::WhenLate => Self::WhenLate,
            SecondPath::Always => Self::Always,
        }
    }
}

impl DeviceNetwork {
    pub(crate) fn bound_by(self, binder: Option<Arc<dyn SocketBinder>>) -> client::DeviceNetwork {
        let metering = if self.metered { Metering::Metered } else { Metering::Unmetered };
        let Some(binder) = binder else { return client::DeviceNetwork::interface(&self.name, metering) };
        client::DeviceNetwork::bound_by(&self.name.clone(), metering, move |socket| {
            // An exception in the app's code arrives here as a panic.
            let bind = std::panic::AssertUnwindSafe(|| binder.bind(self.name.clone(), socket.as_raw_fd()));
            match std::panic::catch_unwind(bind) {
                Ok(true) => Ok(()),
                Ok(false) | Err(_) => Err(io::Error::other("the app's SocketBinder could not bind it")),
            }
        })
    }
}
