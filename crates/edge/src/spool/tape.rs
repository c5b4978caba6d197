//! Bytes whose start may be in a file, and whose end is in memory.

use std::future::pending;
use std::io;
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::HeaderMap;
use http_body::{Frame, SizeHint};
use larkwire_runtime::Body;
use larkwire_server::Hold;
use tokio::time::{Instant, sleep};

use super::Share;
use super::disk::SpoolFile;

/// The longest body that needs no file, if there is memory to spare.
pub(super) const MEMORY_BYTES: usize = 256 * 1024;
/// How much of a longer one goes to its file in one call, if there is memory to spare.
const STEP_BYTES: usize = 64 * 1024;
/// The same once it has [`HUGE_BYTES`], and on the way back. Handing a call to a thread costs more than copying 64 KiB.
const HUGE_STEP_BYTES: usize = 1 << 20;
const HUGE_BYTES: u64 = 8 << 20;
/// Until then a body with a length doubles its step each time that it fills one so soon, as no slow phone does.
/// The step stays within [`MEMORY_BYTES`], since the last one is kept in memory for as long as the body is.
const QUICK_STEP: Duration = Duration::from_millis(20);
/// The server charges each request with a body for this much.
const PAID_BYTES: usize = 8 * 1024;
/// How often a tape that has stopped growing looks at the room.
const CROWD_CHECK: Duration = Duration::from_millis(500);

pub(crate) struct Tape {
    share: Share,
    filed: Option<Filed>,
    tail: Tail,
    /// How long the tail may become.
    most_in_memory: usize,
    /// When the tail began, if the body has a length. One with none may be a stream, which pauses after any burst.
    step_began: Option<Instant>,
    /// It takes no disk while more than one such part of the budget is in use.
    divisor: Option<u64>,
}

/// The connection has used up its share of the disk, or the disk has failed.
#[derive(Debug)]
pub(crate) struct NoRoom;

/// What was written to a [`Tape`]. It counts against its connection until the last clone is dropped.
#[derive(Clone, Default)]
pub(crate) struct Spooled {
    filed: Option<Arc<(Filed, Share)>>,
    tail: Bytes,
}

struct Filed {
    file: Arc<SpoolFile>,
    bytes: u64,
}

/// A buffer, with the charge for all but its first [`PAID_BYTES`].
#[derive(Default)]
struct Tail {
    data: Vec<u8>,
    charged: usize,
    holds: Vec<Hold>,
}

struct Reader {
    spooled: Spooled,
    /// How much of the file has been passed on.
    offset: u64,
    reading: Option<BoxFuture<'static, io::Result<Bytes>>>,
    /// The length of a step, if there is memory for a long one.
    memory: Option<(usize, Hold)>,
    trailers: Option<HeaderMap>,
}

impl Tape {
    /// `expected` is the length, if that has been declared.
    pub(crate) fn new(share: Share, expected: Option<u64>) -> Self {
        let most_in_memory = match expected.map(usize::try_from) {
            None => MEMORY_BYTES,
            Some(Ok(length)) if length <= MEMORY_BYTES => length,
            Some(_) => STEP_BYTES,
        };
        let step_began = expected.map(|_| Instant::now());
        Self { share, filed: None, tail: Tail::default(), most_in_memory, step_began, divisor: None }
    }

    /// For what a client has yet to read. That cannot be made to give way, so it leaves half of the disk to uploads.
    pub(crate) fn backlog(share: Share) -> Self {
        Self { divisor: Some(2), ..Self::new(share, None) }
    }

    /// A backlog whose response can go on without it. It leaves half of the backlogs' room to those that would fail.
    pub(crate) fn dispensable_backlog(share: Share) -> Self {
        Self { divisor: Some(4), ..Self::new(share, None) }
    }

    pub(crate) fn len(&self) -> u64 {
        self.filed.as_ref().map_or(0, |filed| filed.bytes) + self.tail.data.len() as u64
    }

    /// Without room it still keeps `data`, but the caller must add no more. A tape whose push is cancelled is spoilt.
    pub(crate) async fn push(&mut self, data: Bytes) -> Result<(), NoRoom> {
        if self.make_room(data.len()) {
            self.tail.data.extend_from_slice(&data);
            // A trickle may take hours to reach the file.
            return if self.must_give_way() { Err(NoRoom) } else { Ok(()) };
        }
        let tail = Bytes::from(mem::take(&mut self.tail.data));
        let filed = Box::pin(self.file([tail.clone(), data.clone()])).await;
        if filed.is_err() {
            self.tail.data = [tail, data].concat();
        }
        filed.map_err(|_| NoRoom)
    }

    /// Waits until its connection holds so much of the disk that it must give way to others.
    pub(crate) async fn crowded_out(&self) -> NoRoom {
        if self.filed.is_none() {
            return pending().await;
        }
        loop {
            sleep(CROWD_CHECK).await;
            if self.must_give_way() {
                return NoRoom;
            }
        }
    }

    /// Gives all that has been pushed, and starts again.
    pub(crate) fn take(&mut self) -> Spooled {
        let tail = mem::take(&mut self.tail);
        Spooled {
            filed: self.filed.take().map(|filed| Arc::new((filed, self.share.clone()))),
            tail: if tail.holds.is_empty() { tail.data.into() } else { Bytes::from_owner(tail) },
        }
    }

    fn must_give_way(&self) -> bool {
        self.filed.is_some() && self.share.spool.0.must_give_way(self.share.peer)
    }

    /// Returns whether the tail can take `more`.
    fn make_room(&mut self, more: usize) -> bool {
        let tail = &mut self.tail;
        let needed = tail.data.len() + more;
        if needed <= tail.data.capacity() {
            return true;
        }
        if needed > self.most_in_memory {
            return false;
        }
        let capacity = needed.next_power_of_two().max(PAID_BYTES + tail.charged).min(self.most_in_memory);
        let unpaid = capacity.saturating_sub(PAID_BYTES + tail.charged);
        if unpaid > 0 {
            let Some(hold) = self.share.spare_memory(unpaid) else { return false };
            tail.holds.push(hold);
            tail.charged += unpaid;
        }
        tail.data.reserve_exact(capacity - tail.data.len());
        true
    }

    async fn file(&mut self, parts: [Bytes; 2]) -> io::Result<()> {
        let length: usize = parts.iter().map(Bytes::len).sum();
        let was_quick = self.step_began.is_some_and(|began| began.elapsed() < QUICK_STEP);
        if let Some(divisor) = self.divisor {
            let disk = &self.share.spool.0;
            disk.review_budget(length as u64).await;
            if disk.would_pass_part(divisor, length as u64) {
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
        }
        let filed = match &mut self.filed {
            Some(filed) => filed,
            none => none.insert(Filed { file: self.share.spool.0.create(self.share.peer).await?, bytes: 0 }),
        };
        filed.file.write(filed.bytes, parts).await?;
        filed.bytes += length as u64;
        // Memory is asked for anew, so an upload gives its buffer up once others need it.
        self.tail = Tail::default();
        self.most_in_memory = match filed.bytes {
            HUGE_BYTES.. => HUGE_STEP_BYTES,
            _ if was_quick => (2 * self.most_in_memory).clamp(STEP_BYTES, MEMORY_BYTES),
            _ => STEP_BYTES,
        };
        self.step_began = self.step_began.map(|_| Instant::now());
        Ok(())
    }
}

impl Spooled {
    pub(crate) fn len(&self) -> u64 {
        self.filed_bytes() + self.tail.len() as u64
    }

    pub(crate) fn in_memory(&self) -> Option<&Bytes> {
        (self.filed_bytes() == 0).then_some(&self.tail)
    }

    /// A body of known length with these bytes, and then `trailers`.
    pub(crate) fn into_body(self, trailers: Option<HeaderMap>) -> Body {
        if self.filed_bytes() == 0 && trailers.is_none() {
            return self.tail.into();
        }
        let memory = self.filed.as_deref().and_then(|(filed, share)| {
            let longest = filed.bytes.min(HUGE_STEP_BYTES as u64) as usize;
            [longest, STEP_BYTES].into_iter().find_map(|step| Some((step, share.spare_memory(step)?)))
        });
        Body::new(Reader { spooled: self, offset: 0, reading: None, memory, trailers })
    }

    fn filed_bytes(&self) -> u64 {
        self.filed.as_ref().map_or(0, |filed| filed.0.bytes)
    }
}

impl From<Bytes> for Spooled {
    fn from(tail: Bytes) -> Self {
        Self { filed: None, tail }
    }
}

impl AsRef<[u8]> for Tail {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl http_body::Body for Reader {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let this = self.get_mut();
        if let Some(filed) = &this.spooled.filed
            && let left @ 1.. = filed.0.bytes - this.offset
        {
            let reading = this.reading.get_or_insert_with(|| {
                let file = filed.0.file.clone();
                let offset = this.offset;
                let step = this.memory.as_ref().map_or(PAID_BYTES, |(step, _)| *step);
                Box::pin(async move { file.read(offset, left.min(step as u64) as usize).await })
            });
            let read = ready!(reading.as_mut().poll(cx));
            this.reading = None;
            let data = read?;
            this.offset += data.len() as u64;
            return Poll::Ready(Some(Ok(Frame::data(data))));
        }
        if !this.spooled.tail.is_empty() {
            return Poll::Ready(Some(Ok(Frame::data(mem::take(&mut this.spooled.tail)))));
        }
        Poll::Ready(this.trailers.take().map(Frame::trailers).map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.spooled.len() == self.offset && self.trailers.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.spooled.len() - self.offset)
    }
}
