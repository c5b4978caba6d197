//! A request whose response is streamed.

use std::sync::Arc;

use futures_util::FutureExt;
use http::Extensions;
use http_body_util::BodyExt;
use larkwire::Body;
use larkwire::client::{Meter, SentHandle};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::message::{ChallengeSlot, headers};
use crate::per_process::PerProcess;
use crate::request_body::{Refused, Writer};
use crate::{Cause, Challenge, Handle, Head, Header, Metrics, PeerCheck, RequestError, metrics, runtime};

/// What has arrived is gathered into chunks of about this size, since each costs a call across the boundary.
const CHUNK_BYTES: usize = 64 * 1024;

/// A request in progress. Releasing it cancels the request.
#[derive(uniffi::Object)]
pub struct Call {
    progress: watch::Sender<Progress>,
    /// How much of the body the app has confirmed.
    taken: watch::Sender<i64>,
    task: PerProcess<AbortOnDropHandle<()>>,
    /// Only a call from `open` has one.
    writer: PerProcess<Option<Writer>>,
    sent: SentHandle,
    challenge: ChallengeSlot,
    /// Held here so that the app's thread drops it.
    _check: Option<Arc<dyn PeerCheck>>,
}

#[derive(Default)]
struct Progress {
    head: Option<Head>,
    meter: Option<Meter>,
    /// The one chunk that is read ahead, and its place in the body.
    chunk: Vec<u8>,
    offset: i64,
    /// What follows `chunk`, if not another: the trailers of a complete body, or a failure.
    end: Option<Result<Vec<Header>, RequestError>>,
    /// No further attempt can leave.
    has_stopped: bool,
}

/// Wakes a call's waiters however its task ends.
struct Report(watch::Sender<Progress>);

impl Drop for Report {
    fn drop(&mut self) {
        self.0.send_modify(|progress| {
            progress.end.get_or_insert(Err(RequestError::Cancelled));
            progress.has_stopped = true;
        });
    }
}

#[uniffi::export]
impl Call {
    /// Waits for the response's status and headers. A success comes only once the request's body has arrived.
    pub async fn head(&self) -> Result<Head, RequestError> {
        self.wait_for(|progress| match (&progress.head, &progress.end) {
            (Some(head), _) => Some(Ok(head.clone())),
            (None, Some(Err(error))) => Some(Err(error.clone())),
            (None, _) => None,
        })
        .await?
    }

    /// Waits for the response's head or the request's end, and gives its handle if it was sent with a key. This is
    /// how a payment is resumed after `cancel`.
    pub async fn payment_handle(&self) -> Result<Option<Arc<Handle>>, RequestError> {
        self.wait_for(|progress| (progress.head.is_some() || progress.has_stopped).then_some(())).await?;
        Ok(self.sent.get().map(|handle| Arc::new(Handle::sent(handle))))
    }

    /// Waits for more of the body, and returns nothing at its end. A body that is cut short is an error.
    ///
    /// `offset` is the number of bytes read so far. It is what makes a read safe to cancel: a chunk that
    /// was on its way to a cancelled caller is handed out again.
    pub async fn read(&self, offset: i64) -> Result<Option<Vec<u8>>, RequestError> {
        self.wait_for(|progress| {
            let next = progress.offset + progress.chunk.len() as i64;
            if offset == next {
                self.taken.send_replace(next);
                progress.end.clone().map(|end| end.map(|_| None))
            } else if offset == progress.offset {
                Some(Ok(Some(progress.chunk.clone())))
            } else {
                let reason = format!("the offset is {offset}, but must be {} or {next}", progress.offset);
                Some(Err(RequestError::OutcomeUnknown { kind: Cause::InvalidRequest, reason, handle: None }))
            }
        })
        .await?
    }

    /// Sends more of the body of a call from `open`. It waits while the link or the server is behind.
    ///
    /// One that is cancelled has sent all of `bytes` or none. Once the call or its upload has ended, it fails, and
    /// the body can no longer be finished.
    pub async fn write(&self, bytes: Vec<u8>) -> Result<(), RequestError> {
        let refused =
            |kind, reason: &str| RequestError::OutcomeUnknown { kind, reason: reason.into(), handle: None };
        let ended = self.wait_for(|progress| progress.end.clone());
        let written = async {
            let Some(Some(writer)) = self.writer.get() else {
                return Err(refused(Cause::InvalidRequest, "only a call from `open` can be written to"));
            };
            match runtime::for_app(writer.write(bytes)).await {
                Ok(()) => Ok(()),
                Err(Refused::Finished) => {
                    Err(refused(Cause::InvalidRequest, "the request's body has been finished"))
                }
                Err(Refused::Abandoned) => {
                    // Only a failure that comes in place of the head can say that nothing ran.
                    self.head().await?;
                    Err(refused(
                        Cause::Network,
                        "the stream takes no more of the request: its response says why",
                    ))
                }
            }
        };
        tokio::select! {
            biased;
            end = ended => {
                self.abandon_body();
                end??;
                Err(refused(Cause::Server, "the server has ended its response, and takes no more of the request"))
            }
            written = written => written,
        }
    }

    /// Ends the body of a call from `open`. The response goes on, or may have ended already.
    ///
    /// It does nothing once the call or a write has failed, or the call has been cancelled.
    pub fn finish(&self) {
        let has_failed = matches!(self.progress.borrow().end, Some(Err(_)));
        if let (false, Some(Some(writer))) = (has_failed, self.writer.get()) {
            writer.finish();
        }
    }

    /// The trailers, once the body has been read to its end.
    pub fn trailers(&self) -> Vec<Header> {
        self.progress.borrow().end.clone().and_then(Result::ok).unwrap_or_default()
    }

    /// The 401, once `head` has failed with the cause `Unauthorized`.
    pub fn challenge(&self) -> Option<Challenge> {
        self.challenge.get().cloned()
    }

    /// The timings and sizes so far, once the head has come.
    pub fn metrics(&self) -> Option<Metrics> {
        self.progress.borrow().meter.as_ref().map(Metrics::read)
    }

    /// Stops the request, and frees the link for others. Whatever waits on it fails as cancelled.
    pub fn cancel(&self) {
        let Some(task) = self.task.get() else { return };
        task.abort();
        self.progress.send_modify(|progress| _ = progress.end.get_or_insert(Err(RequestError::Cancelled)));
        self.abandon_body();
    }
}

impl Call {
    pub(crate) fn start<F>(
        check: Option<Arc<dyn PeerCheck>>,
        writer: Option<Writer>,
        send: impl FnOnce(Extensions) -> F,
    ) -> Self
    where
        F: Future<Output = Result<http::Response<Body>, RequestError>> + Send + 'static,
    {
        let (sent, mut extensions) = (SentHandle::default(), Extensions::new());
        extensions.insert(sent.clone());
        let challenge = ChallengeSlot::default();
        extensions.insert(challenge.clone());
        let response = send(extensions);
        let (progress, (taken, wanted)) = (watch::Sender::<Progress>::default(), watch::channel(0));
        let report = Report(progress.clone());
        let task = runtime::spawn(async move {
            let end = async { relay(response.await?, &report.0, wanted).await }.await;
            report.0.send_modify(|progress| _ = progress.end.get_or_insert(end));
        });
        Self {
            progress,
            taken,
            task: PerProcess::of(task),
            writer: PerProcess::of(writer),
            sent,
            challenge,
            _check: check,
        }
    }

    /// Keeps a part of the request's body from being finished as if it were the whole.
    fn abandon_body(&self) {
        if let Some(Some(writer)) = self.writer.get() {
            writer.abandon();
        }
    }

    async fn wait_for<T>(&self, mut answer: impl FnMut(&Progress) -> Option<T>) -> Result<T, RequestError> {
        if self.task.get().is_none() {
            let reason =
                "this call was started before a fork, and only the parent process can finish it".into();
            return Err(RequestError::OutcomeUnknown { kind: Cause::InvalidRequest, reason, handle: None });
        }
        let mut progress = self.progress.subscribe();
        loop {
            if let Some(answer) = answer(&progress.borrow_and_update()) {
                return Ok(answer);
            }
            runtime::for_app(progress.changed()).await.expect("`self` holds a sender");
        }
    }
}

/// Offers the body a chunk at a time, each once the last is taken, and returns the trailers.
async fn relay(
    response: http::Response<Body>,
    progress: &watch::Sender<Progress>,
    mut taken: watch::Receiver<i64>,
) -> Result<Vec<Header>, RequestError> {
    let (head, meter) = (Head::of(&response), metrics::meter(&response));
    progress.send_modify(|progress| (progress.head, progress.meter) = (Some(head), Some(meter)));
    let (mut body, mut offset, mut trailers) = (response.into_body(), 0, Vec::new());
    loop {
        let mut chunk = Vec::new();
        let end = loop {
            let next = if chunk.is_empty() { Some(body.frame().await) } else { body.frame().now_or_never() };
            match next.map(Option::transpose) {
                None => break None,
                Some(Err(error)) => break Some(Err(error.into())),
                Some(Ok(None)) => break Some(Ok(())),
                Some(Ok(Some(frame))) => match frame.data_ref() {
                    Some(data) => chunk.extend_from_slice(data),
                    None => trailers = frame.trailers_ref().map(headers).unwrap_or_default(),
                },
            }
            if chunk.len() >= CHUNK_BYTES {
                break None;
            }
        };
        if !chunk.is_empty() {
            taken.wait_for(|taken| *taken == offset).await.map_err(|_| RequestError::Cancelled)?;
            let next = offset + chunk.len() as i64;
            progress.send_modify(|progress| (progress.chunk, progress.offset) = (chunk, offset));
            offset = next;
        }
        if let Some(end) = end {
            return end.map(|()| trailers);
        }
    }
}
