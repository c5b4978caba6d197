//! HTTP/3, repair and congestion control as a state machine.

pub mod quic;
