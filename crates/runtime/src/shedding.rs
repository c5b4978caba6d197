//! How an overloaded server warns a client.

use http::HeaderName;

/// The header that a server adds to its responses while it turns most bursts away for want of time.
///
/// Its value is `?1`, or a *ration*: the percentage of interactive requests that the server takes, while it takes no bulk ones.
pub const SHEDDING: HeaderName = HeaderName::from_static("larkwire-shedding");
