//! QUIC below HTTP/3: `noq-proto`, with the sending policy that a lossy link needs.

mod arrivals;
mod class;
mod config;
mod congestion;
mod connection;
mod endpoint;
mod flight;
mod intake;
mod lift;
mod migration;
mod opening;
mod receipts;
mod recent;
mod repair;
mod schedule;
mod secrets;
mod sender;
mod stock;
mod stream_limit;
mod tap;
mod wire;

pub use noq_proto as noq;
pub use noq_proto::{
    AcceptError, ConnectError, ConnectionError, ConnectionEvent, ConnectionHandle, ConnectionId,
    ConnectionIdGenerator, DatagramEvent, Dir, EcnCodepoint, EndpointEvent, Event, FinishError, FourTuple,
    Incoming, ReadError, RetryError, Side, StreamEvent, StreamId, Transmit, VarInt, WriteError,
};

pub use self::class::Class;
pub use self::config::Config;
pub use self::connection::{Quic, Stats};
pub use self::endpoint::{CidGeneratorFactory, DialError, Endpoint, EndpointOptions, TlsError};
pub use self::stream_limit::{LEAST_SEND_BUFFER, STREAM_STATE_BYTES};
pub use self::wire::frame::Piece;
pub(crate) use self::wire::frame::put_varint;
