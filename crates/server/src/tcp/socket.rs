//! A client's TCP socket, which notices a client that takes nothing, and closes in stages (RFC 9112 section 9.6).
//!
//! An HTTP/2 client sends pings and window updates for as long as it reads, and an HTTP/1.1 client may go on with
//! an upload that has been answered. Whatever meets a closed socket draws a reset, and the kernel then discards
//! the end of the last response.

use std::cell::Cell;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use larkwire_h3::Config;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// The kernel takes no more than this ahead of the network, so that a write shows that the client is reading.
#[cfg(any(target_os = "linux", target_os = "android"))]
const MAX_UNSENT_BYTES: u32 = 32 * 1024;

const NO_MAX_SILENCE: Duration = Duration::from_secs(u32::MAX as u64);
/// The least and the most that Linux takes for the quiet before a keep-alive.
const KEEP_ALIVE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(32_767)];

pub(super) struct Socket {
    stream: TcpStream,
    limits: Rc<Limits>,
    silence_limit: Duration,
    max_silence: Duration,
    is_lifted: bool,
    resets: bool,
    stalled: Option<Pin<Box<Sleep>>>,
    lingering: Option<Pin<Box<Sleep>>>,
}

/// What the protocol above may change.
pub(super) struct Limits {
    /// How long a write may wait.
    pub(super) stall: Cell<Duration>,
    /// How long a shutdown waits for the client to close its half too.
    pub(super) linger: Cell<Option<Duration>>,
    /// Whether any end but a shutdown is a reset, since a close would pass for the end of the response.
    pub(super) resets: Cell<bool>,
    /// How long the client may be unheard, although it is owed nothing.
    pub(super) max_silence: Cell<Duration>,
}

impl Socket {
    pub(super) fn new(stream: TcpStream, config: &Config) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        #[cfg(target_os = "linux")]
        larkwire_runtime::net::retransmissions::keep_frequent(&stream);
        let limits = Limits {
            stall: config.silence_limit.into(),
            linger: Some(config.handshake_limit).into(),
            resets: false.into(),
            max_silence: NO_MAX_SILENCE.into(),
        };
        let silence_limit = config.silence_limit;
        let socket = Self {
            stream,
            limits: Rc::new(limits),
            silence_limit,
            max_silence: NO_MAX_SILENCE,
            is_lifted: false,
            resets: false,
            stalled: None,
            lingering: None,
        };
        socket.limit_silence(silence_limit)?;
        Ok(socket)
    }

    pub(super) fn limits(&self) -> Rc<Limits> {
        self.limits.clone()
    }

    /// The kernel sees to it, so it holds if the process is killed too.
    fn reset_on_close(&mut self, resets: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.resets, resets) == resets {
            return Ok(());
        }
        socket2::SockRef::from(&self.stream).set_linger(resets.then_some(Duration::ZERO))
    }

    /// Has the kernel ask a quiet client for a sign of life, so that the silence limit holds with nothing to send.
    fn keep_asking(&mut self, limit: Duration) -> io::Result<()> {
        if std::mem::replace(&mut self.max_silence, limit) == limit {
            return Ok(());
        }
        let [shortest, longest] = KEEP_ALIVE;
        let asking = socket2::TcpKeepalive::new().with_time((limit / 2).clamp(shortest, longest));
        let asking = asking.with_interval((limit / 10).clamp(shortest, longest));
        socket2::SockRef::from(&self.stream).set_tcp_keepalive(&asking)?;
        self.silence_limit = self.silence_limit.min(limit);
        self.is_lifted = false;
        self.limit_silence(self.silence_limit)
    }

    /// A client that has gone holds its responses no longer than it would over QUIC. With no limit, the kernel would
    /// give up after its own count of retransmissions, which frequent ones reach in a minute.
    fn limit_silence(&self, limit: Duration) -> io::Result<()> {
        let limit = limit.min(Duration::from_millis(i32::MAX as u64));
        #[cfg(any(target_os = "linux", target_os = "android"))]
        socket2::SockRef::from(&self.stream).set_tcp_user_timeout(Some(limit))?;
        #[cfg(not(any(target_os = "linux", target_os = "android")))]
        let _ = limit;
        Ok(())
    }
}

impl AsyncRead for Socket {
    crate::forward_io!(reads to stream);
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let (stall, resets) = (self.limits.stall.get(), self.limits.resets.get());
        self.reset_on_close(resets)?;
        let max_silence = self.limits.max_silence.get();
        self.keep_asking(max_silence)?;
        // Linux applies the silence limit to a live client's closed window too. So it is raised while a write waits,
        // if the response allows a longer pause, and no service has asked to learn soon of a client that has gone.
        let allows_more = self.silence_limit < stall && max_silence == NO_MAX_SILENCE;
        if let Poll::Ready(written) = Pin::new(&mut self.stream).poll_write_vectored(cx, bufs) {
            self.stalled = None;
            if std::mem::take(&mut self.is_lifted) {
                self.limit_silence(self.silence_limit)?;
            }
            return Poll::Ready(written);
        }
        if allows_more && !std::mem::replace(&mut self.is_lifted, true) {
            self.limit_silence(stall)?;
        }
        ready!(self.stalled.get_or_insert_with(|| Box::pin(sleep(stall))).as_mut().poll(cx));
        Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "the client stopped reading")))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.reset_on_close(false)?;
        let Self { stream, limits, lingering: timer, .. } = self.get_mut();
        if timer.is_none() {
            ready!(Pin::new(&mut *stream).poll_shutdown(cx))?;
            *timer = limits.linger.get().map(|limit| Box::pin(sleep(limit)));
        }
        let mut discarded = [0; 1024];
        while timer.as_mut().is_some_and(|timer| timer.as_mut().poll(cx).is_pending()) {
            let mut discarded = ReadBuf::new(&mut discarded);
            if ready!(Pin::new(&mut *stream).poll_read(cx, &mut discarded)).is_err()
                || discarded.filled().is_empty()
            {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}
