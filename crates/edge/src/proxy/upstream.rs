//! The fourth phase, for a request that is no payment: it goes to a backend.

use std::sync::Arc;

use crate::backend::{Caretaker, Delivery, Upload};
use crate::cache::Write;
use crate::head::{Flow, Head};
use crate::outgoing::Told;
use crate::routes::Route;

/// Dropping this, or its response, cancels the request.
pub(super) async fn send(head: &Head, upload: Upload, route: &Route) -> Told {
    Ok(route.exchange(head, upload, Delivery::of(head)).await?.into())
}

/// A write outlasts its client, unless it is a declared stream. So `write` ends only with its backend's response.
pub(super) async fn send_write(head: Head, mut upload: Upload, route: Arc<Route>, write: Write) -> Told {
    let caretaker = match head.flow {
        Flow::Whole => Some(Caretaker::new(&route.pool, &head, &mut upload, *route.rules.body_timeout)),
        Flow::Stream => None,
    };
    let call = Box::pin(async move { write.end(send(&head, upload, &route).await) });
    match caretaker {
        Some(caretaker) => caretaker.watch(call).await,
        None => call.await,
    }
}
