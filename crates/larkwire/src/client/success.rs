//! When a write's success is handed to the app, which may then drop it or exit.
//!
//! A server may answer first and read the body later, and nothing but the response's end shows that it has. So that
//! end is waited for, unless the server says that the upload is over, or the exchange is declared a stream.
//! A stream's head is handed over sooner, and its end waits for the upload.

use std::future::pending;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::stream;
use http::request::Parts;
use http::{HeaderMap, Response};
use http_body::{Body as HttpBody, Frame, SizeHint};
use http_body_util::{BodyExt, BodyStream, Full, StreamBody};
use tokio::time::Instant;

use crate::deadline::{Deadline, after};
use crate::delivery::{Delivered, Delivery, Moved};
use crate::payment::KEY;
use crate::whole_writes::{self, OVER, UPLOAD};
use crate::{Body, Error, ErrorKind, Outcome, semantics};

/// The most of a response that is kept meanwhile. It has to be read, as a server may write before it reads on.
const MAX_HELD_BYTES: usize = 64 << 20;

/// A request extension that declares a write to be a stream, as the types of gRPC and of event streams do.
///
/// An edge passes its body on as it comes, perhaps in chunks, and the response is handed over with its head. That head
/// is no success: only the response's end says that the upload arrived. Dropping the response cancels the request,
/// unless it is a payment at an edge.
#[derive(Clone, Copy, Debug)]
pub struct Streaming;

/// What is known of a write before it is answered.
#[derive(Clone, Copy)]
pub(super) struct Write {
    is_stream: bool,
    is_grpc: bool,
    is_in_memory: bool,
    has_key: bool,
    is_latest: bool,
    began: Instant,
    /// Like the wait for a head, it starts again whenever the upload advances.
    limit: Duration,
}

enum Wait {
    Nothing,
    /// The response may never end, but the upload will.
    Upload,
    /// The head is handed over, and the response's end waits for the upload.
    UploadAtEnd,
    End,
}

/// A stream's response, which ends only once its upload has arrived.
struct Following {
    /// It is kept after its end, since dropping it would cut the upload.
    body: Body,
    delivered: Delivered,
    trailers: Option<Frame<Bytes>>,
    stage: Stage,
}

enum Stage {
    Reading,
    Waiting,
    Ended(Result<(), Error>),
}

/// A body whose start has been read.
struct Held {
    data: BytesMut,
    trailers: Option<HeaderMap>,
    /// It is kept after its end, since dropping it would cut the upload.
    rest: Body,
    has_ended: bool,
}

impl Write {
    /// `None` for a read, and for a safe method with no upload to lose, whose response may be a long download.
    pub(super) fn of(
        head: &Parts,
        body: &Body,
        is_latest: bool,
        began: Instant,
        limit: Duration,
    ) -> Option<Self> {
        let has_upload = !body.is_end_stream() && !semantics::is_read(&head.method, &head.uri, &head.headers);
        (has_upload || !head.method.is_safe()).then(|| Self {
            is_stream: whole_writes::declares_stream(&head.headers),
            is_grpc: semantics::is_grpc(&head.headers),
            is_in_memory: body.as_bytes().is_some(),
            has_key: head.headers.contains_key(KEY),
            is_latest,
            began,
            limit,
        })
    }

    /// Returns `response` as its server wrote it, once dropping it can lose nothing of the upload.
    pub(super) async fn settle(self, response: Response<Body>) -> Result<Response<Body>, Error> {
        let wait = self.wait_for(&response);
        let mut response = without_announcement(response);
        let (moved, delivered) = Delivery::take(&mut response).unzip();
        let (head, rest) = response.into_parts();
        let mut held = Held { data: BytesMut::new(), trailers: None, rest, has_ended: false };
        let outcome = match (wait, delivered) {
            (Wait::Nothing, _) | (Wait::Upload | Wait::UploadAtEnd, None) => Ok(()),
            (Wait::UploadAtEnd, Some(delivered)) => {
                // Its time starts at the response's end, when it is first polled.
                let delivered =
                    async move { Self { began: Instant::now(), ..self }.in_time(moved, delivered).await };
                let delivered = Box::pin(delivered);
                let body = Following { body: held.rest, delivered, trailers: None, stage: Stage::Reading };
                return Ok(Response::from_parts(head, Body::new(body)));
            }
            (Wait::Upload, Some(delivered)) => {
                Box::pin(self.in_time(moved, held.read_until(delivered))).await
            }
            (Wait::End, delivered) => Box::pin(self.in_time(moved, held.read_to_end(delivered))).await,
        };
        outcome?;
        Ok(Response::from_parts(head, held.into_body()))
    }

    fn wait_for(self, response: &Response<Body>) -> Wait {
        let is_stream = self.is_stream || whole_writes::declares_stream(response.headers());
        if self.is_latest && !is_stream {
            // A backend may write its head before it acts, and the next value must not overtake that.
            Wait::End
        } else if !semantics::is_success(response.status()) || response.headers().get(UPLOAD) == Some(&OVER) {
            Wait::Nothing
        } else if !is_stream {
            Wait::End
        } else if self.is_in_memory && (self.has_key || !self.is_stream) {
            Wait::Upload
        } else if self.is_grpc {
            // Its status says what arrived, and may come while the app keeps its side open.
            Wait::Nothing
        } else {
            Wait::UploadAtEnd
        }
    }

    async fn in_time(
        self,
        moved: Option<Moved>,
        work: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        let since = || moved.as_ref().map_or(self.began, |moved| self.began.max(*moved.lock()));
        let mut work = pin!(work);
        loop {
            let seen = since();
            if let Some(outcome) = Deadline::kept(after(seen, self.limit)).bound(&mut work).await {
                return outcome;
            }
            if since() == seen {
                let cause = "the server answered, but the upload or the response did not end before the deadline: \
                             if they are meant to stay open, declare the request a stream";
                return Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, cause));
            }
        }
    }
}

pub(super) fn without_announcement(mut response: Response<Body>) -> Response<Body> {
    semantics::remove_in_order(response.headers_mut(), |name| name == UPLOAD);
    response
}

impl Held {
    async fn read_until(&mut self, delivered: Delivered) -> Result<(), Error> {
        let read = async {
            self.read().await?;
            pending().await
        };
        tokio::select! {
            biased;
            delivered = delivered => delivered,
            failed = read => failed,
        }
    }

    async fn read_to_end(&mut self, delivered: Option<Delivered>) -> Result<(), Error> {
        if let Some(delivered) = delivered {
            self.read_until(delivered).await?;
        }
        self.read().await
    }

    /// Cancelling it loses nothing.
    async fn read(&mut self) -> Result<(), Error> {
        while !self.has_ended {
            match self.rest.frame().await.transpose()?.map(Frame::into_data) {
                Some(Ok(data)) if self.data.len() + data.len() > MAX_HELD_BYTES => {
                    let cause =
                        "the response to a write has over 64 MiB: declare the request a stream to read it";
                    return Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::TooLarge, cause));
                }
                Some(Ok(data)) => self.data.extend_from_slice(&data),
                Some(Err(frame)) => self.trailers = frame.into_trailers().ok(),
                None => self.has_ended = true,
            }
        }
        Ok(())
    }

    fn into_body(self) -> Body {
        let Self { data, trailers, rest, has_ended } = self;
        let data = data.freeze();
        match trailers {
            None if has_ended => data.into(),
            None if data.is_empty() => rest,
            None => followed_by(data, rest),
            Some(trailers) => {
                Body::new(Full::new(data).with_trailers(std::future::ready(Some(Ok(trailers)))))
            }
        }
    }
}

impl HttpBody for Following {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { body, delivered, trailers, stage } = self.get_mut();
        loop {
            match stage {
                Stage::Reading => match ready!(Pin::new(&mut *body).poll_frame(cx)).transpose()? {
                    Some(frame) if frame.is_data() => return Poll::Ready(Some(Ok(frame))),
                    Some(frame) => *trailers = Some(frame),
                    None => *stage = Stage::Waiting,
                },
                Stage::Waiting => *stage = Stage::Ended(ready!(delivered.as_mut().poll(cx))),
                Stage::Ended(outcome) => {
                    return Poll::Ready(outcome.clone().map(|()| trailers.take()).transpose());
                }
            }
        }
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

fn followed_by(start: Bytes, rest: Body) -> Body {
    let start = stream::iter([Ok(Frame::data(start))]);
    Body::new(StreamBody::new(futures_util::StreamExt::chain(start, BodyStream::new(rest))))
}
