//! How an overloaded server warns a client.

use http::HeaderName;

/// The header that a server adds to its responses while it turns most bursts away for want of time.
pub const SHEDDING: HeaderName = HeaderName::from_static("larkwire-shedding");
