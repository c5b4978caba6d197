//! An async HTTP/3 client and server for lossy links.

pub mod client;

mod connection;
mod controls;
mod deadline;
mod max_silence;
mod networks;
mod progress;
mod urgency;

pub use larkwire_h3 as proto;
pub use larkwire_h3::{Field, HeaderBytes, Sensitivity, Timeouts};
pub use larkwire_runtime::{Body, BoxError, Error, ErrorKind, HeaderList, Outcome, net, payment, tls};
use larkwire_runtime::{delivery, driver, http2, probe, rewritten, shedding, untimed};
#[doc(hidden)]
pub use larkwire_runtime::{directory, message, naming, order, safeguard, semantics, whole_writes};
#[cfg(feature = "server")]
pub use larkwire_server::{self as server, Server};

pub use self::client::Client;
pub use self::connection::{ConnectOptions, Connection};
#[doc(hidden)]
pub use self::deadline::Deadline;
pub use self::max_silence::MaxSilence;
pub use self::progress::UploadProgress;
pub use self::urgency::UrgencyHandle;
