//! A layer between a connection and hyper or h2, which may change what they read and add to what they write.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::driver::yield_turn;

/// After so many frames the connection's streams get a turn, to gather their short frames.
pub const STEPS_PER_TURN: usize = 128;
/// So many bytes count as one more frame, which bounds what a turn leaves for the streams to pick up.
const STEP_BYTES: usize = 1024;

/// Follows what a peer sends in one protocol.
pub trait Rewrite {
    /// Looks at the start of `input`, and takes from it what it replaces.
    fn step(&mut self, input: &mut BytesMut) -> Step;

    /// Whether the library may read on. `has_input` says whether the next bytes have come.
    fn poll_ready(&mut self, cx: &mut Context<'_>, has_input: bool) -> Poll<()>;

    /// What to write in place of so many bytes at the start of those that the library is about to write.
    fn replace(&mut self, _: &[u8]) -> Option<(usize, Vec<u8>)> {
        None
    }

    /// What to write now that the library has written all that it has.
    fn append(&mut self) -> Vec<u8> {
        Vec::new()
    }

    /// What to write before the connection is shut down. It may be asked more than once.
    fn last_words(&mut self) -> Vec<u8> {
        Vec::new()
    }

    /// The library has written these bytes.
    fn on_written(&mut self, _: &[u8]) {}

    /// All that it has written is with the kernel.
    fn on_flushed(&mut self) {}
}

pub enum Step {
    NeedMore,
    /// The next so many bytes go on unchanged.
    Pass(u64),
    Emit(Vec<u8>),
}

impl Step {
    /// The library will refuse what comes next, or it is another protocol.
    pub const PASS_ALL: Self = Self::Pass(u64::MAX);
}

/// A connection whose incoming bytes go through `R`.
pub struct Rewritten<T, R> {
    io: T,
    rewrite: R,
    input: BytesMut,
    emitted: Bytes,
    passing: u64,
    steps: usize,
    /// What `R` has added, and has yet to be written.
    added: Bytes,
}

impl<T, R> Rewritten<T, R> {
    pub fn new(io: T, rewrite: R) -> Self {
        Self {
            io,
            rewrite,
            input: BytesMut::new(),
            emitted: Bytes::new(),
            passing: 0,
            steps: 0,
            added: Bytes::new(),
        }
    }

    pub fn into_inner(self) -> T {
        self.io
    }
}

impl<T: AsyncRead + Unpin, R: Rewrite + Unpin> AsyncRead for Rewritten<T, R> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            if !this.emitted.is_empty() {
                buf.put_slice(&this.emitted.split_to(this.emitted.len().min(buf.remaining())));
                return Poll::Ready(Ok(()));
            }
            if this.passing > 0 && !this.input.is_empty() {
                let length = this.passing.min(this.input.len().min(buf.remaining()) as u64);
                buf.put_slice(&this.input[..length as usize]);
                this.input.advance(length as usize);
                this.passing -= length;
                this.steps += length as usize / STEP_BYTES;
                return Poll::Ready(Ok(()));
            }
            // That need not end the task's turn, so it does not start the count again.
            ready!(this.rewrite.poll_ready(cx, !this.input.is_empty()));
            if this.steps >= STEPS_PER_TURN {
                this.steps = 0;
                // A plain wake-up would pass a worker that has yielded, whose requests gather their first frames.
                yield_turn(cx);
                return Poll::Pending;
            }
            match if this.input.is_empty() { Step::NeedMore } else { this.rewrite.step(&mut this.input) } {
                Step::Pass(length) => (this.passing, this.steps) = (length, this.steps + 1),
                Step::Emit(bytes) => {
                    this.steps += 1 + bytes.len() / STEP_BYTES;
                    this.emitted = bytes.into();
                }
                Step::NeedMore => {
                    if this.input.is_empty() {
                        // An idle connection holds no buffer.
                        (this.input, this.emitted) = Default::default();
                    }
                    let mut bytes = [MaybeUninit::uninit(); 16 * 1024];
                    let mut bytes = ReadBuf::uninit(&mut bytes);
                    ready!(Pin::new(&mut this.io).poll_read(cx, &mut bytes))?;
                    if bytes.filled().is_empty() {
                        return Poll::Ready(Ok(()));
                    }
                    this.input.extend_from_slice(bytes.filled());
                }
            }
        }
    }
}

impl<T: AsyncWrite + Unpin, R> Rewritten<T, R> {
    fn poll_added(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.added.is_empty() {
            match ready!(Pin::new(&mut self.io).poll_write(cx, &self.added))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop(self.added.split_to(written)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin, R: Rewrite + Unpin> AsyncWrite for Rewritten<T, R> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_added(cx))?;
        let first = bufs.iter().find(|buf| !buf.is_empty());
        if let Some((replaced, bytes)) = first.and_then(|buf| self.rewrite.replace(buf)) {
            self.added = bytes.into();
            return Poll::Ready(Ok(replaced));
        }
        let written = ready!(Pin::new(&mut self.io).poll_write_vectored(cx, bufs))?;
        let mut left = written;
        for buf in bufs {
            let taken = &buf[..left.min(buf.len())];
            self.rewrite.on_written(taken);
            left -= taken.len();
        }
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_added(cx))?;
        self.added = self.rewrite.append().into();
        ready!(self.poll_added(cx))?;
        ready!(Pin::new(&mut self.io).poll_flush(cx))?;
        self.rewrite.on_flushed();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_added(cx))?;
        self.added = self.rewrite.last_words().into();
        ready!(self.poll_added(cx))?;
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}
