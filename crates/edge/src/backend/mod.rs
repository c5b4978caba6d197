//! Sends requests to backends.
//!
//! A `Backend` is one server, and all workers share what is known of its health. Each worker reaches it through
//! an [`Upstream`] of its own, with its own connections and limits. A [`Pool`] picks among upstreams, and a `Call`
//! makes one request's attempts. `hedge`, `outlier` and `expect` are policy, with no I/O.

mod call;
mod closing;
mod connection;
mod delivery;
mod descriptors;
mod expect;
mod health;
mod hedge;
mod http1;
mod http2;
mod last_byte;
mod late_upload;
mod lingering;
mod monitor;
mod outlier;
mod pool;
mod registry;
mod relay;
mod told_upload;
mod transport;
mod tunnel;
mod upload;
mod upstream;

use http::Response;
use larkwire::Body;

use self::call::Call;
pub(crate) use self::delivery::Delivery;
pub(crate) use self::health::Health;
pub(crate) use self::pool::Pool;
pub(crate) use self::registry::Backends;
pub(crate) use self::relay::EndsByClose;
pub(crate) use self::upstream::Upstream;
use crate::config::RouteSettings;
use crate::head::Head;
use crate::refusal::Refusal;

impl Pool {
    /// Forwards a cleaned request and returns the cleaned response. Dropping either cancels it.
    ///
    /// An error's verdict is `Unavailable` only if the request provably ran at no backend. The body of a success ends
    /// only once the backend has all of the request, or has declined the rest.
    pub(crate) fn send<'a>(
        &'a self,
        head: &'a Head,
        body: Body,
        delivery: Delivery,
        rules: &'a RouteSettings,
    ) -> impl Future<Output = Result<Response<Body>, Refusal>> {
        Call { pool: self, head, delivery, rules }.run(body)
    }
}
