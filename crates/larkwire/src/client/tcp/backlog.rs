//! Sees life in a backlog that the kernel is working off. A ping waits behind it, so nothing else may be heard for long.

use std::any::Any;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use super::liveness::Liveness;
use crate::net::{Stream, unacknowledged};

/// Less than the quiet after which a server is pinged, and more than most round trips.
const PERIOD: Duration = Duration::from_millis(750);

pub(super) struct Backlog {
    stream: Box<dyn Stream>,
    liveness: Arc<Liveness>,
    /// `None` while nothing is on its way, or no request is open.
    period: Option<Period>,
}

struct Period {
    ends: Pin<Box<Sleep>>,
    /// The bytes that were unacknowledged as it began, and those written since.
    old: usize,
    new: usize,
}

impl Backlog {
    pub(super) fn watch(stream: Box<dyn Stream>, liveness: &Arc<Liveness>) -> Box<dyn Stream> {
        Box::new(Self { stream, liveness: liveness.clone(), period: None })
    }

    fn bytes(&self) -> usize {
        (&*self.stream as &dyn Any).downcast_ref::<TcpStream>().map_or(0, unacknowledged)
    }

    fn begin_period(&mut self) {
        let old = if self.liveness.open_requests() > 0 { self.bytes() } else { 0 };
        self.period = (old > 0).then(|| Period { ends: Box::pin(sleep(PERIOD)), old, new: 0 });
    }

    fn review(&mut self, cx: &mut Context<'_>) {
        while let Some(period) = self.period.take_if(|period| period.ends.as_mut().poll(cx).is_ready()) {
            // The kernel of a frozen server acknowledges too. So once all has arrived, only an answer will do.
            if (1..period.old).contains(&self.bytes().saturating_sub(period.new)) {
                self.liveness.on_life();
            }
            self.begin_period();
        }
    }
}

impl AsyncRead for Backlog {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.review(cx);
        Pin::new(&mut self.stream).poll_read(cx, buf)
    }
}

impl AsyncWrite for Backlog {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(cx, buf))?;
        match &mut self.period {
            Some(period) => period.new += written,
            None => self.begin_period(),
        }
        self.review(cx);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
