//! Sends requests to backends.
//!
//! A `Backend` is one server, and all workers share what is known of its health. Each worker reaches it through
//! an [`Upstream`] of its own, with its own connections and limits. `discovery` finds a pool's addresses, and its
//! `Roster` keeps a backend for each. A [`Pool`] picks among a worker's upstreams, and a `Call` makes one request's
//! attempts. `hedge`, `outlier`, `expect` and `reuse` are policy, with no I/O.

mod call;
mod closing;
mod connection;
mod delivery;
mod descriptors;
mod discovery;
mod early;
mod endpoint;
mod expect;
mod grpc_health;
mod health;
mod hedge;
mod http1;
mod http2;
mod lanes;
mod late_upload;
mod lineup;
mod lingering;
mod monitor;
mod outlier;
mod pool;
mod probe;
mod pulse;
mod queue;
mod registry;
mod relay;
mod reuse;
mod roster;
mod strain;
mod transport;
mod tunnel;
mod unattended;
mod upload;
mod upstream;
mod usage;

use std::sync::Arc;

use self::call::Call;
pub(crate) use self::delivery::Delivery;
pub(crate) use self::health::Health;
pub(crate) use self::pool::Pool;
pub(crate) use self::registry::Backends;
pub(crate) use self::relay::{Relayed, UploadAtRisk};
pub(crate) use self::transport::Ending;
pub(crate) use self::unattended::Caretaker;
pub(crate) use self::upload::Upload;
pub(crate) use self::usage::Usage;
use crate::config::RouteSettings;
use crate::head::Head;
use crate::refusal::Refusal;
use crate::spool::Share;

impl Pool {
    /// Forwards a cleaned request and returns the cleaned response. Dropping either cancels it.
    ///
    /// An error's verdict is `Unavailable` only if the request provably ran at no backend. A success comes only
    /// once the backend has been sent all of the request, or has declined the rest. With a stream, only its end waits.
    pub(crate) fn send<'a>(
        &'a self,
        head: &'a Head,
        upload: Upload,
        delivery: Delivery,
        rules: &'a RouteSettings,
        usage: &'a Arc<Usage>,
        share: impl FnOnce() -> Share,
    ) -> impl Future<Output = Result<Relayed, Refusal>> {
        Call { pool: self, head, delivery, rules, usage }.run(upload, share)
    }
}
