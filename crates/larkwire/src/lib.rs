//! An async HTTP/3 client and server for lossy links.

pub mod client;
pub mod payment;
