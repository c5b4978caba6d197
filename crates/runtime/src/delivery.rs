//! An upload that may still be on its way when its server answers.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use http::Response;
use http_body::Body as _;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Body, Error, ErrorKind, Outcome};

/// A body of up to this leaves with its head, so a server that has answered has it.
const WITH_THE_HEAD: usize = 1024;

/// When an upload last advanced.
pub type Moved = Arc<Mutex<Instant>>;

/// Ends once the server has the request's whole body, or has declined the rest.
pub type Delivered = BoxFuture<'static, Result<(), Error>>;

/// A response extension that follows the request's body.
#[derive(Clone)]
pub struct Delivery(Arc<Mutex<Option<(Moved, Delivered)>>>);

impl Delivery {
    pub fn new(moved: Moved, delivered: impl Future<Output = Result<(), Error>> + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(Some((moved, Box::pin(delivered))))))
    }

    pub fn take(response: &mut Response<Body>) -> Option<(Moved, Delivered)> {
        response.extensions_mut().remove::<Self>()?.0.lock().take()
    }

    pub fn is_owed_for(body: &Body) -> bool {
        body.as_bytes().map_or(!body.is_end_stream(), |bytes| bytes.len() > WITH_THE_HEAD)
    }
}

/// The error of an upload that did not get there.
pub fn undelivered() -> Error {
    let cause = "the server answered early, and may not have got the rest of the upload";
    Error::new(Outcome::OutcomeUnknown, ErrorKind::ConnectionLost, cause)
}
