//! HTTP/3 as a state machine.
//!
//! Nothing here touches a socket or reads a clock. `handle_*` methods take events in, `poll_*` methods hand
//! work out, and time is an argument, so the same code runs on real sockets and in the simulator.
//!
//! [`quic`] is the transport: it schedules, paces and repairs. A [`Connection`] speaks HTTP/3 (RFC 9114) over it.

mod burst;
mod classifier;
mod config;
mod connection;
mod error;
mod frame;
mod message;
mod overrides;
mod prepared;
mod priority;
mod profile;
mod settings;

pub use burst::Guess;
pub use classifier::Classifier;
pub use config::{Config, Timeouts};
pub use connection::{
    Connection, Event, HeaderBytes, Intent, LAST_WORD_TIME, OnSilence, Recv, Sent, StandIn, Stats,
};
pub use error::{Cause, Code, ConnectionError, Failure, SendError};
pub use larkwire_qpack::{self as qpack, Field, Sensitivity};
pub use larkwire_quic as quic;
pub use message::Malformed;
#[doc(hidden)]
pub use overrides::{methods_in_query, overrides_method};
pub use prepared::PreparedHead;
pub use priority::Priority;
pub use profile::{Effect, Profile, ShedOrder, Urgency};
pub use quic::{StreamId, prefetch};
pub use settings::EarlySettings;
