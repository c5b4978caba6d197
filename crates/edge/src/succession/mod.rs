//! A take-over: a *new edge* takes the ports of the *old edge*, which finishes its open work and never serves again.
//!
//! 1. The new edge dials the old one's *door*, and gets copies of its sockets and a *snapshot* of its cache.
//! 2. It proves its ledger and pools, starts its workers and says that it is ready. Until then nothing has changed.
//! 3. The old edge waits for the edge before it to exit, if there is one, and yields.
//!
//! `machine` has the rules. `arrival` drives it until an edge serves, and `driver` from then on. The server's `handover`
//! module says how packets find their edge, and `journal/one-way-take-over.md` why.

mod alarm;
mod arrival;
mod driver;
mod link;
mod machine;
mod message;
mod safeguard;
#[cfg(test)]
mod search;

use std::time::Duration;

pub use self::alarm::Alarm;
pub(crate) use self::arrival::{Offered, ask_for_reload, process_on};
pub use self::driver::Call;
pub(crate) use self::driver::Succession;

/// Each edge tells the other this often that it runs. Timers count these, so a pause of both is held against neither.
const TICK: Duration = Duration::from_millis(500);
