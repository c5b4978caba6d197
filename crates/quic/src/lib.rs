//! QUIC version 1 (RFC 9000, 9001 and 9002) for lossy links, with scheduling, congestion control and repair.
//!
//! Nothing here touches a socket or reads a clock. `handle_*` methods take events in, `poll_*` methods hand
//! work out, and time is an argument, so the same code runs on real sockets and in the simulator.
//!
//! An [`Endpoint`] routes each datagram to its connection, a [`Quic`].

#![forbid(unsafe_code)]

mod ack;
mod ack_request;
mod cid;
mod coding;
mod config;
mod congestion;
mod connection;
mod ecn;
mod endpoint;
mod error;
mod flow_control;
mod frame;
mod keys;
mod mtu;
mod packet;
mod packet_builder;
mod path;
mod path_id;
mod prefetch;
#[cfg_attr(not(feature = "qlog"), path = "qlog_off.rs")]
mod qlog;
mod random;
mod range_set;
mod recovery;
mod release;
mod repair;
mod scheduler;
mod space;
mod stream;
mod stream_id;
#[cfg(any(test, feature = "testing"))]
mod testing;
mod third_party;
mod tickets;
mod time;
pub mod tls;
mod transport_parameters;

pub use cid::{ConnectionIdGenerator, LocalId};
pub use coding::{Reader, VarInt, put_varint};
pub use config::{Config, SecondPath};
pub use connection::{EarlyData, Event, FrameCounts, Memory, Quic, Stats};
pub use ecn::EcnCodepoint;
pub use endpoint::{
    AcceptError, ConnectionHandle, DatagramEvent, DialError, Endpoint, EndpointOptions, Incoming, OldKeys,
    TlsError, TokenCache,
};
pub use error::{ApplicationClose, ConnectionClose, ConnectionError, TransportError, TransportErrorCode};
pub use frame::StreamRange;
pub use path::{FourTuple, Transmit};
pub use prefetch::prefetch;
pub use recovery::record_bytes;
pub use release::Release;
pub use scheduler::Class;
pub use stream::{Backlog, ReadError, Receipt, STREAM_STATE_BYTES, StreamEvent, WriteError};
pub use stream_id::{Dir, Side, StreamId};
#[cfg(feature = "testing")]
pub use testing::fuzz_parsers;
pub use tickets::TicketStore;
