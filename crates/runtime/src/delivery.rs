//! Uploads that go on after their server has answered.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use http::Response;
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;

use crate::{Body, Error, ErrorKind, Outcome};

/// A body of up to this leaves with its head, so a server that has answered has it.
const WITH_THE_HEAD: usize = 1024;

/// A response extension that ends once the server has the request's whole body, or has declined the rest.
#[derive(Clone)]
pub struct Delivery(Arc<Mutex<Option<Delivered>>>);

type Delivered = BoxFuture<'static, Result<(), Error>>;

impl Delivery {
    pub fn new(delivered: impl Future<Output = Result<(), Error>> + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(Some(Box::pin(delivered)))))
    }

    pub fn take(response: &mut Response<Body>) -> Option<Delivered> {
        response.extensions_mut().remove::<Self>()?.0.lock().take()
    }

    /// A streamed body is left out: its end is up to the app, and may never come.
    pub fn is_owed_for(body: &Body) -> bool {
        body.as_bytes().is_some_and(|bytes| bytes.len() > WITH_THE_HEAD)
    }
}

/// The error of an upload that did not get there.
pub fn undelivered() -> Error {
    let cause = "the server answered early, and may not have got the rest of the upload";
    Error::new(Outcome::OutcomeUnknown, ErrorKind::ConnectionLost, cause)
}

/// One client's deliveries.
#[derive(Default)]
pub struct Deliveries {
    open: TaskTracker,
    failure: Arc<Mutex<Option<Error>>>,
}

impl Deliveries {
    /// Takes the [`Delivery`] off `response`, and follows it if the server may want the rest and not say that it lacks it.
    pub fn follow(&self, response: &mut Response<Body>, is_from_an_edge: bool) {
        let delivery = Delivery::take(response);
        // An edge ends a response only after its upload.
        let Some(delivered) = delivery.filter(|_| response.status().as_u16() < 400 && !is_from_an_edge)
        else {
            return;
        };
        let failure = self.failure.clone();
        self.open.spawn(async move {
            if let Err(error) = delivered.await {
                *failure.lock() = Some(error);
            }
        });
    }

    pub async fn finish(&self) -> Result<(), Error> {
        // A closed tracker still takes tasks. It only says when it is empty.
        self.open.close();
        self.open.wait().await;
        self.failure.lock().take().map_or(Ok(()), Err)
    }
}
