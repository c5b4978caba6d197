//! Receives a body on an HTTP/2 stream.
//!
//! Its frames are gathered as they come, since h2 ends a connection on which many short ones lie unread. Credit
//! returns only as the body is read.

use std::collections::VecDeque;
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
use tokio::time::{Instant, timeout};

use super::credit::Credit;
use super::mark_never_indexed;
use super::window::{Room, Window};

/// Dropping an unfinished body resets its stream with NO_ERROR. RFC 9113 section 8.1 has the client keep the
/// response, but curl 7.88 reports a framing error in its place. So this much is first read and thrown away.
const DISCARD_BYTES: usize = 256 * 1024;
/// How long that may take.
const DISCARD_TIME: Duration = Duration::from_secs(2);
/// Frames are joined into pieces of up to this size.
const PIECE_BYTES: usize = 32 * 1024;

struct Shared {
    stream: RecvStream,
    data: Pieces,
    /// `None` leaves the window to h2.
    growing: Option<Growing>,
    /// What follows the data, once it is known. The trailers are taken out as they are read.
    end: Option<Result<Option<HeaderMap>, h2::Error>>,
    reader: Waker,
    /// `None` once the reader has left.
    gatherer: Option<Waker>,
}

struct Growing {
    window: Window,
    credit: Credit,
    spare: Box<dyn Fn(usize) -> Option<Room> + Send>,
}

/// What has come and is unread.
#[derive(Default)]
struct Pieces {
    /// Only the last is short of [`PIECE_BYTES`], and the first once it is partly read.
    queue: VecDeque<Vec<u8>>,
    bytes: usize,
}

/// A body whose frames are gathered as they come.
pub struct Reader {
    shared: Arc<Mutex<Shared>>,
    remaining: Option<u64>,
}

/// The body of `stream`, and the work that feeds it. A proxy can use this towards its backends.
pub fn start(stream: RecvStream, length: Option<u64>) -> (Reader, impl Future<Output = ()>) {
    start_with(stream, length, None)
}

/// The same, on a connection that gives `credit`. The window grows by as many bytes as `spare` sets aside.
pub fn start_growing<F, H>(
    stream: RecvStream,
    length: Option<u64>,
    credit: &Credit,
    spare: F,
) -> (Reader, impl Future<Output = ()> + use<F, H>)
where
    F: Fn(usize) -> Option<H> + Send + 'static,
    H: Send + 'static,
{
    let growing = match credit.first_window() {
        Some(first) if !stream.is_end_stream() => Some(Growing {
            window: Window::new(first, Instant::now()),
            credit: credit.clone(),
            spare: Box::new(move |bytes| Some(Box::new(spare(bytes)?))),
        }),
        _ => None,
    };
    start_with(stream, length, growing)
}

fn start_with(
    stream: RecvStream,
    length: Option<u64>,
    growing: Option<Growing>,
) -> (Reader, impl Future<Output = ()>) {
    let end = stream.is_end_stream().then_some(Ok(None));
    let (reader, gatherer) = (Waker::noop().clone(), Some(Waker::noop().clone()));
    let shared =
        Arc::new(Mutex::new(Shared { stream, data: Pieces::default(), growing, end, reader, gatherer }));
    let feeding = Feeding(shared.clone());
    (Reader { shared, remaining: length }, async move {
        let Feeding(shared) = &feeding;
        poll_fn(|cx| shared.lock().gather(cx)).await;
        if shared.lock().end.is_none() {
            let mut discarded = 0;
            let _ = timeout(DISCARD_TIME, poll_fn(|cx| shared.lock().discard(cx, &mut discarded))).await;
        }
        drop(feeding);
    })
}

impl Pieces {
    fn push(&mut self, mut data: &[u8]) {
        self.bytes += data.len();
        while !data.is_empty() {
            let mut piece = self.queue.pop_back_if(|last| last.len() < PIECE_BYTES).unwrap_or_default();
            let (start, rest) = data.split_at(data.len().min(PIECE_BYTES - piece.len()));
            // Doubling from any other size could take twice as much.
            piece.reserve_exact((piece.len() + start.len()).next_power_of_two() - piece.len());
            piece.extend_from_slice(start);
            self.queue.push_back(piece);
            data = rest;
        }
    }

    fn pop(&mut self, most: usize) -> Option<Vec<u8>> {
        let first = self.queue.front_mut()?;
        let piece = if first.len() > most {
            first.drain(..most).as_slice().to_vec()
        } else {
            self.queue.pop_front()?
        };
        self.bytes -= piece.len();
        Some(piece)
    }
}

impl Shared {
    /// Ready once the body has ended or its reader has left.
    fn gather(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let Some(gatherer) = &mut self.gatherer else { return Poll::Ready(()) };
        gatherer.clone_from(cx.waker());
        loop {
            match ready!(self.stream.poll_data(cx)) {
                Some(Ok(data)) => match &self.growing {
                    Some(growing) if !growing.window.allows(self.data.bytes + data.len()) => {
                        growing.credit.on_overdraft();
                        self.end = Some(Err(h2::Reason::FLOW_CONTROL_ERROR.into()));
                    }
                    _ => self.data.push(&data),
                },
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
            let unread = std::mem::take(&mut self.data.bytes);
            self.give_credit(unread);
            let Some(Ok(data)) = ready!(self.stream.poll_data(cx)) else { break };
            self.data.bytes = data.len();
            *discarded += data.len();
        }
        Poll::Ready(())
    }

    fn give_credit(&mut self, read: usize) {
        let by_h2 = match &mut self.growing {
            None => read,
            // h2 gives the connection its credit when the stream is dropped.
            Some(_) if self.end.is_some() => 0,
            Some(Growing { window, credit, spare }) => {
                let is_read = self.gatherer.is_some();
                let spare = |bytes| if is_read { spare(bytes) } else { None };
                let grant = window.on_read(read, Instant::now(), credit.round_trip(), spare);
                if grant.past_h2 > 0 {
                    credit.give(self.stream.stream_id().as_u32(), grant.past_h2);
                }
                grant.by_h2 as usize
            }
        };
        // Also when that is none: h2 keeps credit back while the peer has much left, and looks again only in this call.
        // It fails only once the stream has ended.
        let _ = self.stream.flow_control().release_capacity(by_h2);
    }
}

impl Reader {
    /// Spares a growing window the round trips of its growth, if the body is declared to be longer than it.
    pub fn widen(&mut self) {
        if let Shared { growing: Some(Growing { window, spare, .. }), end: None, .. } =
            &mut *self.shared.lock()
            && self.remaining.is_some_and(|bytes| !window.allows(bytes.min(u32::MAX.into()) as usize))
        {
            window.widen(&**spare);
        }
    }

    /// The next frame, with no more than `most` bytes. The sender gets credit only for those.
    pub fn poll_piece(
        &mut self,
        cx: &mut Context<'_>,
        most: usize,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let mut shared = self.shared.lock();
        if let Some(data) = shared.data.pop(most).map(Bytes::from) {
            shared.give_credit(data.len());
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
        shared.data.bytes == 0 && matches!(shared.end, Some(Ok(None)))
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let mut shared = self.shared.lock();
        shared.data.queue = VecDeque::new();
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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tokio::time::sleep;

    use super::super::credit::{CONNECTION_WINDOW, LARGEST_WINDOW};
    use super::super::sections::observe_http2;
    use super::*;

    const TRIP: Duration = Duration::from_millis(10);
    const LENGTH: usize = 24 << 20;

    /// A long response from a server that is one [`TRIP`] away.
    async fn long_body(seed: u64) -> Reader {
        let (near, far) = tokio::io::duplex(1 << 20);
        tokio::spawn(async move {
            sleep(TRIP).await;
            let mut server = h2::server::handshake(far).await.unwrap();
            while let Some(Ok((_, mut respond))) = server.accept().await {
                let body = respond.send_response(http::Response::new(()), false).unwrap();
                tokio::spawn(send_fitfully(body, seed));
            }
        });
        let credit = Credit::new(32 * 1024);
        let (mut sender, connection) = h2::client::Builder::new()
            .initial_window_size(LARGEST_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .handshake::<_, Bytes>(observe_http2(near, 4096, (), credit.clone()))
            .await
            .unwrap();
        tokio::spawn(connection);
        let request = http::Request::get("https://a.test/").body(()).unwrap();
        let response = sender.send_request(request, true).unwrap().0.await.unwrap();
        let (reader, feed) = start_growing(response.into_body(), None, &credit, |_| Some(()));
        tokio::spawn(feed);
        reader
    }

    async fn send_fitfully(mut body: h2::SendStream<Bytes>, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut is_slow = false;
        for _ in 0..LENGTH / PIECE_BYTES {
            is_slow ^= random.random_ratio(1, 100);
            if is_slow {
                sleep(10 * TRIP).await;
            }
            body.send_data(vec![0; PIECE_BYTES].into(), false).unwrap();
            sleep(Duration::from_millis(random.random_ratio(1, 4).into())).await;
        }
        body.send_data(Bytes::new(), true).unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_ends_however_its_window_grows_and_shrinks() {
        for seed in 0..50 {
            let mut reader = long_body(seed).await;
            let mut read = 0;
            while read < LENGTH {
                let piece = timeout(1000 * TRIP, poll_fn(|cx| reader.poll_piece(cx, usize::MAX))).await;
                let piece = piece.unwrap_or_else(|_| panic!("seed {seed} stalled after {read} bytes"));
                read += piece.unwrap().unwrap().into_data().unwrap().len();
            }
        }
    }
}
