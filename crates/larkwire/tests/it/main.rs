//! The `Connection` and the `Server`, through their public interfaces.

mod deliveries;
mod exchange;
#[cfg(feature = "saved-tickets")]
mod launches;
mod lifecycle;
mod limits;
mod offloads;
mod returns;
mod sockets;
mod support;
mod tcp;
mod tls;
