//! Receives a body on an HTTP/2 stream.
//!
//! Its frames are gathered as they come, since h2 ends a connection on which many short ones lie unread. Credit
//! returns only as the body is read.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use h2::RecvStream;
use http::HeaderMap;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::mark_never_indexed;

/// Dropping an unfinished body resets its stream with NO_ERROR. RFC 9113 section 8.1 has the client keep the
/// response, but curl 7.88 reports a framing error in its place. So this much is first read and thrown away.
const DISCARD_BYTES: usize = 256 * 1024;
/// How long that may take.
const DISCARD_TIME: Duration = Duration::from_secs(2);

struct Shared {
    stream: RecvStream,
    data: Vec<u8>,
    /// What follows the data, once it is known. The trailers are taken out as they are read.
    end: Option<Result<Option<HeaderMap>, h2::Error>>,
    reader: Waker,
    /// `None` once the reader has left.
    gatherer: Option<Waker>,
}

/// A body whose frames are gathered as they come.
pub struct Reader {
    shared: Arc<Mutex<Shared>>,
    remaining: Option<u64>,
}

/// The body of `stream`, and the work that feeds it. A proxy can use this towards its backends.
pub fn start(stream: RecvStream, length: Option<u64>) -> (Reader, impl Future<Output = ()>) {
    let end = stream.is_end_stream().then_some(Ok(None));
    let (reader, gatherer) = (Waker::noop().clone(), Some(Waker::noop().clone()));
    let shared = Arc::new(Mutex::new(Shared { stream, data: Vec::new(), end, reader, gatherer }));
    let feeding = Feeding(shared.clone());
    (Reader { shared, remaining: length }, async move {
        let Feeding(shared) = &feeding;
        poll_fn(|cx| shared.lock().gather(cx)).await;
        let mut discarded = 0;
        let _ = timeout(DISCARD_TIME, poll_fn(|cx| shared.lock().discard(cx, &mut discarded))).await;
        drop(feeding);
    })
}

impl Shared {
    /// Ready once the body has ended or its reader has left.
    fn gather(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let Some(gatherer) = &mut self.gatherer else { return Poll::Ready(()) };
        gatherer.clone_from(cx.waker());
        loop {
            match ready!(self.stream.poll_data(cx)) {
                Some(Ok(data)) => {
                    // Doubling from any other size could take twice the window.
                    let held = self.data.len();
                    self.data.reserve_exact((held + data.len()).next_power_of_two() - held);
                    self.data.extend_from_slice(&data);
                }
                Some(Err(error)) => self.end = Some(Err(error)),
                None => {
                    let mut end = ready!(self.stream.poll_trailers(cx));
                    end.iter_mut().flatten().for_each(mark_never_indexed);
                    self.end = Some(end);
                }
            }
            self.reader.wake_by_ref();
            if self.end.is_some() {
                return Poll::Ready(());
            }
        }
    }

    fn discard(&mut self, cx: &mut Context<'_>, discarded: &mut usize) -> Poll<()> {
        while self.end.is_none() && *discarded < DISCARD_BYTES {
            let flow = self.stream.flow_control();
            let _ = flow.release_capacity(flow.used_capacity());
            let Some(Ok(data)) = ready!(self.stream.poll_data(cx)) else { break };
            *discarded += data.len();
        }
        Poll::Ready(())
    }
}

impl Reader {
    /// The next frame, with no more than `most` bytes. The sender gets credit only for those.
    pub fn poll_piece(
        &mut self,
        cx: &mut Context<'_>,
        most: usize,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let mut shared = self.shared.lock();
        if !shared.data.is_empty() {
            let data = Bytes::from(match shared.data.len() > most {
                true => shared.data.drain(..most).as_slice().to_vec(),
                false => std::mem::take(&mut shared.data),
            });
            // It fails only once the stream has ended.
            let _ = shared.stream.flow_control().release_capacity(data.len());
            self.remaining = self.remaining.map(|remaining| remaining.saturating_sub(data.len() as u64));
            return Poll::Ready(Some(Ok(Frame::data(data))));
        }
        Poll::Ready(match &mut shared.end {
            Some(Ok(trailers)) => trailers.take().map(Frame::trailers).map(Ok),
            // A body that was cut short never ends well, however often it is polled.
            Some(Err(error)) => Some(Err(std::mem::replace(error, h2::Reason::CANCEL.into()))),
            None => {
                shared.reader.clone_from(cx.waker());
                return Poll::Pending;
            }
        })
    }
}

impl http_body::Body for Reader {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        self.get_mut().poll_piece(cx, usize::MAX)
    }

    fn is_end_stream(&self) -> bool {
        let shared = self.shared.lock();
        shared.data.is_empty() && matches!(shared.end, Some(Ok(None)))
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let mut shared = self.shared.lock();
        shared.data = Vec::new();
        shared.gatherer.take().into_iter().for_each(Waker::wake);
    }
}

/// Tells a reader that outlives the connection's tasks that no more will come.
struct Feeding(Arc<Mutex<Shared>>);

impl Drop for Feeding {
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        shared.end.get_or_insert_with(|| Err(h2::Reason::CANCEL.into()));
        shared.reader.wake_by_ref();
    }
}
