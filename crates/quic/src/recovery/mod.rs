//! Loss detection (RFC 9002).

mod rtt;
mod sent_packets;

pub(crate) use self::rtt::RttEstimator;
pub(crate) use self::sent_packets::{SentPacket, SentPackets, Status};
pub use sent_packets::record_bytes;
