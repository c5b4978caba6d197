//! How an overloaded server warns a client.

use http::HeaderName;

/// The header by which a server names a *ration*: the client is to keep only a few requests waiting there, until a
/// response comes without it. Its value is ignored.
pub const SHEDDING: HeaderName = HeaderName::from_static("larkwire-shedding");

/// The header by which a server says that bulk requests wait for its time. The client is to send one of a burst ahead of
/// the rest, and another server with room would do better.
pub const FULL: HeaderName = HeaderName::from_static("larkwire-full");

/// The header by which a client says over TCP what it takes a request with no priority for: `interactive` or `bulk`.
pub const GUESS: HeaderName = HeaderName::from_static("larkwire-guess");
