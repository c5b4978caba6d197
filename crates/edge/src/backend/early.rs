//! A success that may come before the backend has read the request.
//!
//! It is not passed on until the request has been written. Its body is read meanwhile, since a backend may write before
//! it reads on. A server also discards what its handler has not read if the exchange is cut, and only the response's end
//! rules that out. So most successes wait for their end too.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderMap;
use http_body::Frame;
use larkwire_runtime::BoxError;
use larkwire_server::Software;

use super::connection::Connection;
use super::transport::{BLIND_READ_BYTES, Uploaded};
use crate::progress::{Progress, unless_stalled};
use crate::refusal::Refusal;
use crate::spool::{Share, Tape};

/// The most of a response that waits for its end, for a client that takes the rest as it comes.
const MAX_HELD_BYTES: u64 = 64 << 20;
/// Larkwire's client would go on waiting for the end, in a phone's memory, and fail.
const MAX_HELD_BYTES_FOR_APPS: u64 = 4 << 30;

/// What has come of a response's body, whose head has not been passed on.
pub(super) struct Early {
    pub(super) tape: Tape,
    pub(super) trailers: Option<HeaderMap>,
    reading: Reading,
}

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    On,
    NoRoom,
    Ended,
}

enum Event {
    Written(Uploaded),
    Read(Option<Frame<Bytes>>),
}

impl Early {
    /// For a response whose request has been written.
    pub(super) fn new(share: Share) -> Self {
        Self { tape: Tape::dispensable_backlog(share), trailers: None, reading: Reading::On }
    }

    /// Returns once the backend has all of the request, or has declined the rest. It may stall for `limit`.
    pub(super) async fn while_writing(
        connection: &mut Connection,
        progress: &Progress,
        share: Share,
        limit: Duration,
    ) -> Result<Self, Refusal> {
        let mut early = Self { tape: Tape::new(share, None), trailers: None, reading: Reading::On };
        match progress.timeout(limit, early.exchange(connection)).await {
            Some(Ok(())) => Ok(early),
            Some(Err(_)) if progress.has_failed() => Err(Refusal::UPLOAD_FAILED),
            Some(Err(_)) => Err(Refusal::BACKEND_FAILED),
            None if progress.is_starved() => Err(Refusal::UPLOAD_STALLED),
            None => Err(Refusal::BODY_UNREAD),
        }
    }

    /// Returns once the response has ended, or no more of it can be kept. It may stall for `limit`.
    pub(super) async fn read_on(
        &mut self,
        connection: &mut Connection,
        limit: Duration,
        client: Software,
    ) -> Result<(), Refusal> {
        let most = if client == Software::Other { MAX_HELD_BYTES } else { MAX_HELD_BYTES_FOR_APPS };
        while self.reading == Reading::On && self.tape.len() <= most {
            let read = poll_fn(|cx| connection.poll_frame(cx, || BLIND_READ_BYTES));
            let frame = unless_stalled(limit, || false, read).await.ok_or(Refusal::BACKEND_TIMEOUT)?;
            self.keep(frame.map_err(|_| Refusal::BACKEND_FAILED)?).await;
        }
        Ok(())
    }

    pub(super) fn has_ended(&self) -> bool {
        self.reading == Reading::Ended
    }

    async fn exchange(&mut self, connection: &mut Connection) -> Result<(), BoxError> {
        let mut is_declined = false;
        loop {
            match self.reading {
                Reading::Ended if is_declined => return Ok(()),
                Reading::NoRoom if is_declined => return Err("no room to see the response's end".into()),
                _ => {}
            }
            let event =
                poll_fn(|cx| match if is_declined { Poll::Pending } else { connection.poll_upload(cx) } {
                    Poll::Ready(written) => Poll::Ready(written.map(Event::Written)),
                    Poll::Pending if self.reading == Reading::On => {
                        connection.poll_frame(cx, || BLIND_READ_BYTES).map_ok(Event::Read)
                    }
                    Poll::Pending => Poll::Pending,
                });
            match event.await? {
                Event::Written(Uploaded::Whole) => return Ok(()),
                Event::Written(Uploaded::Declined) => is_declined = true,
                Event::Read(frame) => self.keep(frame).await,
            }
        }
    }

    async fn keep(&mut self, frame: Option<Frame<Bytes>>) {
        match frame.map(Frame::into_data) {
            None => self.reading = Reading::Ended,
            // Without room the rest waits at the backend, which may yet read the request.
            Some(Ok(data)) => {
                self.reading = self.tape.push(data).await.map_or(Reading::NoRoom, |()| Reading::On)
            }
            Some(Err(frame)) => self.trailers = frame.into_trailers().ok(),
        }
    }
}
