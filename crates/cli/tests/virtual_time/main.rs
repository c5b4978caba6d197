//! The real client, link, edge, backend and ledger together, in virtual time. So a deadline is tested at its default
//! length, to the millisecond, in a moment and on a machine however busy.

#![cfg(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64"))]

mod clock;
mod payments;
mod requests;
mod returns;
mod world;
