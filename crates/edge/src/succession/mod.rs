//! A take-over: a new edge, the *heir*, takes the ports of a running one, its *elder*.
//!
//! 1. The heir dials the elder's *door* and says hello.
//! 2. The elder offers its sockets and a copy of its cache, and goes on serving.
//! 3. The heir checks its ledger, starts its workers and says that it is ready.
//! 4. The elder retires, and says that it has yielded. Until then, either side can hang up and nothing has changed.
//!
//! They keep a *tie* afterwards. If that ends while the elder still has work, it takes charge again. It kills an heir
//! that hangs, which ends the tie too.
//! The server's `handover` module says how packets find their edge, and `journal/take-over.md` why.

mod alarm;
mod elder;
mod heir;
mod kin;
mod line;
mod message;

pub use self::alarm::Alarm;
pub use self::elder::Call;
pub(crate) use self::elder::Elder;
pub(crate) use self::heir::{Inheritance, ask_for_reload};
pub(crate) use self::kin::Kin;
pub(crate) use self::line::Door;
