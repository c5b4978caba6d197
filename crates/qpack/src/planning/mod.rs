//! What the standard and the compact encoder share in planning a block.

pub(crate) mod forecast;
mod message;
pub(crate) mod names;
pub(crate) mod outstanding;
pub(crate) mod risk;
mod stats;

pub(crate) use message::Message;
pub use message::{Hints, Refusal};
pub use outstanding::MAX_OPEN_SECTIONS;
pub use stats::Stats;
