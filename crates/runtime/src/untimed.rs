//! Response bodies whose reader keeps the time itself.

use std::sync::Arc;

use http::Response;

/// A request extension that lifts `body_stall` once the response has been handed over, and `head` from an attempt
/// that begins before the request's body has ended. No further attempt begins after `head`.
///
/// It is for a caller that times only the waits of its own reader and writer.
#[derive(Clone, Copy, Debug)]
pub struct UntimedBody;

/// The response extension that does it.
#[derive(Clone)]
pub struct LiftLimit(pub Arc<dyn Fn() + Send + Sync>);

pub fn lift_limit<B>(response: &mut Response<B>) {
    response.extensions_mut().remove::<LiftLimit>().inspect(|LiftLimit(lift)| lift());
}
