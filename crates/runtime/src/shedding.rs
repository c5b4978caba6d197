//! How an overloaded server warns a client.

use http::HeaderName;

/// The header by which a server asks a client to send less.
///
/// Its value is a *ration*: the client is to send no bulk request, and this percentage of its interactive ones, until a
/// response comes without it. `?1` says only that bulk requests are likely to be turned away.
pub const SHEDDING: HeaderName = HeaderName::from_static("larkwire-shedding");

/// The header by which a server says that requests wait for its time, so that another with room would do better.
pub const FULL: HeaderName = HeaderName::from_static("larkwire-full");
