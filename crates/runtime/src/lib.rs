//! What Larkwire's async client and server share: bodies, errors, sockets, TLS, the words of the payment protocol, and
//! the driver that runs HTTP/3 on tokio. Apps depend on `larkwire`, which exports the stable part.

pub mod net;
pub mod payment;
pub mod tls;

#[doc(hidden)]
pub mod delivery;
#[doc(hidden)]
pub mod directory;
#[doc(hidden)]
pub mod driver;
#[doc(hidden)]
pub mod host;
#[doc(hidden)]
pub mod http2;
#[doc(hidden)]
pub mod last_piece;
#[doc(hidden)]
pub mod message;
#[doc(hidden)]
pub mod naming;
#[doc(hidden)]
pub mod order;
#[doc(hidden)]
pub mod own_answers;
#[doc(hidden)]
pub mod probe;
#[doc(hidden)]
pub mod rewritten;
#[doc(hidden)]
pub mod safeguard;
#[doc(hidden)]
pub mod semantics;
#[doc(hidden)]
pub mod shedding;
#[doc(hidden)]
pub mod sickness;
#[doc(hidden)]
pub mod untimed;
#[doc(hidden)]
pub mod whole_writes;

mod body;
mod error;
#[doc(hidden)]
pub mod file;

pub use self::body::Body;
pub use self::error::{BoxError, Error, ErrorKind, Outcome};
pub use self::message::HeaderList;
