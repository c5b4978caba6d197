//! What a server does for a client that has neither our repair nor our controller.
//!
//! All of it is standard QUIC, so the client needs to know nothing.

mod prompter;
mod uplink;

pub(super) use self::prompter::{Heard, Prompter};
pub(super) use self::uplink::Uplink;
