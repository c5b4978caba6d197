//! An async HTTP/3 client and server for lossy links.

pub mod client;
pub mod net;
pub mod payment;
#[cfg(feature = "server")]
pub mod server;
pub mod tls;

mod body;
mod connection;
mod driver;
mod error;
mod message;

pub use larkwire_proto as proto;
pub use larkwire_proto::{Field, HeaderBytes, Sensitivity, Timeouts};

pub use self::body::Body;
pub use self::client::Client;
pub use self::connection::{ConnectOptions, Connection};
pub use self::error::{BoxError, Error, ErrorKind, Outcome};
pub use self::message::HeaderList;
#[cfg(feature = "server")]
pub use self::server::Server;

pub(crate) fn knob(name: &'static str, default: f64) -> f64 {
    thread_local!(static K: std::cell::RefCell<Vec<(&'static str, f64)>> = Default::default());
    K.with_borrow_mut(|k| k.iter().find(|e| e.0 == name).map(|e| e.1).unwrap_or_else(|| { let v = std::env::var(name).map_or(default, |v| v.parse().unwrap()); k.push((name, v)); v }))
}
thread_local!(pub(crate) static COUNTS: std::cell::RefCell<[u32; 10]> = Default::default());
pub(crate) fn count(index: usize, n: usize) { COUNTS.with_borrow_mut(|c| c[index] += n as u32) }
