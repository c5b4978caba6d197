//! An async HTTP/3 client and server for lossy links.

pub mod client;
pub mod net;
pub mod payment;
#[doc(hidden)]
pub mod semantics;
#[cfg(feature = "server")]
pub mod server;
pub mod tls;
#[doc(hidden)]
pub mod upload_mark;

mod body;
mod connection;
mod deadline;
mod delivery;
mod driver;
mod error;
mod http2;
mod message;
mod probe;
mod rewritten;
mod shedding;
mod stream_limit;
mod untimed;

pub use larkwire_h3 as proto;
pub use larkwire_h3::{Field, HeaderBytes, Sensitivity, Timeouts};

pub use self::body::Body;
pub use self::client::Client;
pub use self::connection::{ConnectOptions, Connection};
pub use self::error::{BoxError, Error, ErrorKind, Outcome};
pub use self::message::HeaderList;
#[cfg(feature = "server")]
pub use self::server::Server;
