//! A request whose response is streamed.

use std::sync::Arc;

use futures_util::FutureExt;
use http::Extensions;
use http_body_util::BodyExt;
use larkwire::client::{Meter, Recorder, SentHandle};
use larkwire::{Body, UploadProgress, UrgencyHandle};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::message::{FailureSlot, WHOLE_BODY_LIMIT, check_urgency, headers};
use crate::per_process::PerProcess;
use crate::request_body::{Refused, Writer};
use crate::{
    Cause, Challenge, Handle, Head, Header, InvalidInput, Metrics, PeerCheck, RequestEnding, RequestError,
    RequestRecord, Response, metrics, runtime,
};

/// What has arrived is gathered into chunks of about this size, since each costs a call across the boundary.
const CHUNK_BYTES: usize = 64 * 1024;

/// A request in progress. Releasing it cancels the request, and so does cancelling any wait but `watch_uploaded`
/// before the head has come.
#[derive(uniffi::Object)]
pub struct Call {
    progress: watch::Sender<Progress>,
    /// How much of the body the app has confirmed.
    taken: watch::Sender<i64>,
    task: PerProcess<AbortOnDropHandle<()>>,
    /// Only a call from `open` or `upload` has one.
    writer: PerProcess<Option<Writer>>,
    sent: SentHandle,
    recorder: Recorder,
    urgency: UrgencyHandle,
    upload: UploadProgress,
    /// For a stream, the length of the body that came with the request.
    stream: Option<u64>,
    failure: FailureSlot,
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

/// Is dropped only with a wait that has been given up.
struct Waiter<'a>(&'a Call);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        // After a fork the call is the parent's, and its lock may be held for good.
        let is_unanswered = self.0.task.get().is_some() && self.0.progress.borrow().head.is_none();
        if is_unanswered {
            self.0.cancel();
        }
    }
}

#[uniffi::export]
impl Call {
    /// Waits for the response's status and headers. A success comes only once the request's body has arrived.
    pub async fn head(&self) -> Result<Head, RequestError> {
        self.or_cancel(self.wait_for_head()).await
    }

    /// Waits for the response's head or the request's end, and gives its handle if it was sent with a key. This is
    /// how a payment is resumed after `cancel`.
    pub async fn payment_handle(&self) -> Result<Option<Arc<Handle>>, RequestError> {
        let settled =
            self.wait_for(|progress| (progress.head.is_some() || progress.has_stopped).then_some(()));
        self.or_cancel(settled).await?;
        Ok(self.sent.get().map(|handle| Arc::new(Handle::sent(handle))))
    }

    /// Waits for more of the body, and returns nothing at its end. A body that is cut short is an error.
    ///
    /// `offset` is the number of bytes read so far. It is what makes a read safe to cancel: a chunk that
    /// was on its way to a cancelled caller is handed out again.
    pub async fn read(&self, offset: i64) -> Result<Option<Vec<u8>>, RequestError> {
        self.or_cancel(self.wait_for_chunk(offset)).await
    }

    /// The whole response, of up to 64 MiB. A caller that gives up must cancel the call.
    pub async fn read_all(&self) -> Result<Response, RequestError> {
        let head = self.head().await?;
        let mut body = Vec::new();
        while let Some(chunk) = self.read(body.len() as i64).await? {
            if body.len() + chunk.len() > WHOLE_BODY_LIMIT {
                self.cancel();
                let reason = "the response has over 64 MiB: read its body as it comes".into();
                return Err(RequestError::OutcomeUnknown {
                    kind: Cause::TooLarge,
                    reason,
                    handle: head.handle,
                });
            }
            body.extend(chunk);
        }
        Ok(Response { head, body, metrics: self.metrics().expect("they come with the head") })
    }

    /// Sends more of the body of a call from `open` or `upload`. It waits while the link or the server is behind.
    ///
    /// One that is cancelled has sent all of `bytes` or none. Once the call or its upload has ended, it fails, and
    /// the body can no longer be finished.
    pub async fn write(&self, bytes: Vec<u8>) -> Result<(), RequestError> {
        self.or_cancel(self.wait_to_write(bytes)).await
    }

    /// `write`, but it gives `false` if the server has answered and takes no more, as with a 401. The response says why.
    pub async fn offer(&self, bytes: Vec<u8>) -> Result<bool, RequestError> {
        self.or_cancel(self.wait_to_offer(bytes)).await
    }

    /// Ends the body of a call from `open` or `upload`. The response goes on, or may have ended already.
    ///
    /// It does nothing once the call or a write has failed, or the call has been cancelled.
    pub fn finish(&self) {
        let has_failed = matches!(self.progress.borrow().end, Some(Err(_)));
        if let (false, Some(Some(writer))) = (has_failed, self.writer.get()) {
            writer.finish();
        }
    }

    /// Changes the urgency of the request and its response, from 0, the most urgent, to 7. Over TCP it has no effect.
    pub fn set_urgency(&self, urgency: i32) -> Result<(), InvalidInput> {
        let urgency = check_urgency(urgency).map_err(InvalidInput::new)?;
        if self.task.get().is_some() {
            self.urgency.set(urgency);
        }
        Ok(())
    }

    /// The bytes of the request's body that the server has acknowledged. It never falls, and it is no success.
    pub fn uploaded(&self) -> i64 {
        self.upload.bytes().cast_signed()
    }

    /// Waits until `uploaded` is at least `bytes`, and gives it.
    ///
    /// It gives less if the response comes first, or in a stream once the response or the upload has ended.
    pub async fn until_uploaded(&self, bytes: i64) -> Result<i64, RequestError> {
        self.or_cancel(self.watch_uploaded(bytes)).await
    }

    /// `until_uploaded` for an onlooker, such as a progress bar: giving it up never cancels the request.
    pub async fn watch_uploaded(&self, bytes: i64) -> Result<i64, RequestError> {
        let is_over = self.wait_for(|progress| match &progress.end {
            _ if progress.head.is_some() && self.stream.is_none() => Some(Ok(())),
            end => end.clone().map(|end| end.map(drop)),
        });
        tokio::select! {
            biased;
            end = is_over => end??,
            end = self.wait_for_streams_upload() => end?,
            _ = runtime::for_app(self.upload.until(bytes.try_into().unwrap_or(0))) => {}
        }
        Ok(self.uploaded())
    }

    /// The trailers, once the body has been read to its end.
    pub fn trailers(&self) -> Vec<Header> {
        self.progress.borrow().end.clone().and_then(Result::ok).unwrap_or_default()
    }

    /// The 401, once `head` has failed with the cause `Unauthorized`.
    pub fn challenge(&self) -> Option<Challenge> {
        let (fields, body) = self.failure.get()?.refusal()?;
        Some(Challenge { headers: headers(fields), body: body.to_vec() })
    }

    /// The status of the refusal with which `head` has failed, such as a resumed payment's 402. It speaks only for the
    /// last attempt.
    pub fn refusal_status(&self) -> Option<i32> {
        Some(self.failure.get()?.status()?.as_u16().into())
    }

    /// The timings and sizes so far, once the head has come.
    pub fn metrics(&self) -> Option<Metrics> {
        self.progress.borrow().meter.as_ref().map(Metrics::read)
    }

    /// All that is known of the request so far, also once it has failed. There is none before the client has accepted it.
    pub fn record(&self) -> Option<RequestRecord> {
        self.task.get()?;
        let mut record = RequestRecord::from(self.recorder.read()?);
        // Its task hears of a cancellation a moment later.
        if let (RequestEnding::Ongoing, Some(Err(RequestError::Cancelled))) =
            (record.ending, &self.progress.borrow().end)
        {
            record.ending = RequestEnding::Cancelled;
        }
        Some(record)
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
        upload: UploadProgress,
        stream: Option<u64>,
        send: impl FnOnce(Extensions) -> F,
    ) -> Self
    where
        F: Future<Output = Result<http::Response<Body>, RequestError>> + Send + 'static,
    {
        let (sent, mut extensions) = (SentHandle::default(), Extensions::new());
        extensions.insert(sent.clone());
        let recorder = Recorder::default();
        extensions.insert(recorder.clone());
        let failure = FailureSlot::default();
        extensions.insert(failure.clone());
        let urgency = UrgencyHandle::default();
        extensions.insert(urgency.clone());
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
            recorder,
            urgency,
            upload,
            stream,
            failure,
            _check: check,
        }
    }

    /// An app's wait. If it is given up before the head has come, so is the request, which could else leave much later.
    async fn or_cancel<T>(&self, wait: impl Future<Output = T>) -> T {
        let waiter = Waiter(self);
        let output = wait.await;
        std::mem::forget(waiter);
        output
    }

    pub(crate) async fn wait_for_head(&self) -> Result<Head, RequestError> {
        self.wait_for(|progress| match (&progress.head, &progress.end) {
            (Some(head), _) => Some(Ok(head.clone())),
            (None, Some(Err(error))) => Some(Err(error.clone())),
            (None, _) => None,
        })
        .await?
    }

    pub(crate) async fn wait_for_chunk(&self, offset: i64) -> Result<Option<Vec<u8>>, RequestError> {
        self.wait_for(|progress| {
            let next = progress.offset + progress.chunk.len() as i64;
            if offset == next {
                self.taken.send_replace(next);
                progress.end.clone().map(|end| end.map(|_| None))
            } else if offset == progress.offset {
                Some(Ok(Some(progress.chunk.clone())))
            } else {
                let reason = format!("the offset is {offset}, but must be {} or {next}", progress.offset);
                Some(Err(in_doubt(Cause::InvalidRequest, &reason)))
            }
        })
        .await?
    }

    pub(crate) async fn wait_to_write(&self, bytes: Vec<u8>) -> Result<(), RequestError> {
        if self.wait_to_offer(bytes).await? {
            return Ok(());
        }
        Err(match self.progress.borrow().end {
            Some(Ok(_)) => {
                in_doubt(Cause::Server, "the server has ended its response, and takes no more of the request")
            }
            _ => in_doubt(Cause::Network, "the stream takes no more of the request: its response says why"),
        })
    }

    async fn wait_to_offer(&self, bytes: Vec<u8>) -> Result<bool, RequestError> {
        let ended = self.wait_for(|progress| progress.end.clone());
        let written = async {
            let Some(Some(writer)) = self.writer.get() else {
                return Err(in_doubt(
                    Cause::InvalidRequest,
                    "only a call from `open` or `upload` can be written to",
                ));
            };
            match runtime::for_app(writer.write(bytes)).await {
                Ok(()) => Ok(true),
                Err(Refused::Finished) => {
                    Err(in_doubt(Cause::InvalidRequest, "the request's body has been finished"))
                }
                // Only a failure that comes in place of the head can say that nothing ran.
                Err(Refused::Abandoned) => self.wait_for_head().await.map(|_| false),
            }
        };
        tokio::select! {
            biased;
            end = ended => {
                self.abandon_body();
                end?.map(|_| false)
            }
            written = written => written,
        }
    }

    /// Waits until a stream has its head, and no more of its request will be acknowledged. Its response may not end
    /// until the app reads it.
    async fn wait_for_streams_upload(&self) -> Result<(), RequestError> {
        self.wait_for_head().await?;
        let length = match self.writer.get() {
            Some(Some(writer)) => runtime::for_app(writer.length()).await,
            _ => self.stream,
        };
        runtime::for_app(self.upload.until(length.unwrap_or(0))).await;
        Ok(())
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

fn in_doubt(kind: Cause, reason: &str) -> RequestError {
    RequestError::OutcomeUnknown { kind, reason: reason.into(), handle: None }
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
