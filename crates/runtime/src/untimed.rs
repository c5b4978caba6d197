//! Response bodies whose reader keeps the time itself.

use std::sync::Arc;

use http::Response;

/// A request extension that lifts `body_stall` once the response has been handed over.
///
/// It is for a caller that reads ahead of its own reader, and times only the waits of that reader.
#[derive(Clone, Copy, Debug)]
pub struct UntimedBody;

/// The response extension that does it.
#[derive(Clone)]
pub struct LiftLimit(pub Arc<dyn Fn() + Send + Sync>);

pub fn lift_limit<B>(response: &mut Response<B>) {
    response.extensions_mut().remove::<LiftLimit>().inspect(|LiftLimit(lift)| lift());
}
