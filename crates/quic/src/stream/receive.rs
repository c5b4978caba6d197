//! The receiving half of a stream (RFC 9000 section 3.2).

use bytes::Bytes;

use super::{Assembler, StreamEvent, Streams, TooFragmented};
use crate::coding::VarInt;
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::flow_control::{BYTES_PART, ReceiveWindow, is_worth_announcing};
use crate::frame::{StreamControl, StreamRange};
use crate::stream_id::{Half, StreamId};
use crate::time::Time;

/// Why a read gave no bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The next bytes have not arrived. [`StreamEvent::Readable`] follows when they do.
    #[error("the next bytes have not arrived")]
    Blocked,
    /// The peer has abandoned the stream.
    #[error("the peer reset the stream with code {0}")]
    Reset(VarInt),
}

#[derive(Debug)]
pub(super) struct RecvStream {
    assembler: Assembler,
    /// The highest offset that the peer has used, and whether the stream ends there.
    end: u64,
    is_final: bool,
    announced: u64,
    /// By how much its window passes its first credit.
    borrowed: u64,
    /// Its window may grow from the start.
    is_long: bool,
    state: State,
    /// A [`StreamEvent::Readable`] is waiting to be polled.
    pub(super) has_event: bool,
}

/// Once it is reset or stopped, all up to `end` counts as consumed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Open,
    /// By the peer. It is kept until the application has heard.
    Reset(VarInt),
    /// By the application. It is kept until its final size is known, which flow control needs.
    Stopped(VarInt),
}

impl RecvStream {
    pub(super) fn new(announced: u64) -> Self {
        let assembler = Assembler::default();
        Self {
            assembler,
            end: 0,
            is_final: false,
            announced,
            borrowed: 0,
            is_long: false,
            state: State::Open,
            has_event: false,
        }
    }

    /// The limit for a MAX_STREAM_DATA frame, unless the peer needs no more (RFC 9000 section 13.3).
    pub(super) fn announced(&self) -> Option<u64> {
        (self.state == State::Open && !self.is_final).then_some(self.announced)
    }

    pub(super) fn raise(&mut self, window: &mut ReceiveWindow) {
        if self.announced().is_some() {
            self.announced = self.announced.max(self.target(window));
            self.borrowed = window.lend(self.borrowed, self.announced - self.assembler.read_offset());
        }
    }

    /// It will hold no more data.
    pub(super) fn repay(&mut self, window: &mut ReceiveWindow) {
        self.borrowed = window.lend(self.borrowed, 0);
    }

    pub(super) fn has_begun(&self) -> bool {
        self.end > 0
    }

    pub(super) fn stop_code(&self) -> Option<VarInt> {
        if let State::Stopped(code) = self.state { Some(code) } else { None }
    }

    fn target(&self, window: &ReceiveWindow) -> u64 {
        let read = self.assembler.read_offset();
        if !self.is_long && read < window.growth_threshold() {
            return self.announced;
        }
        window.stream_limit(read, self.borrowed)
    }

    /// The peer has used all offsets up to `end` (RFC 9000 sections 4.1 and 4.5).
    #[inline]
    fn extend(&mut self, end: u64, is_final: bool, window: &mut ReceiveWindow) -> Result<(), TransportError> {
        let is_consistent = (!self.is_final || end <= self.end) && (!is_final || end >= self.end);
        ensure(is_consistent, Code::FINAL_SIZE_ERROR, "a stream has two sizes")?;
        ensure(end <= self.announced, Code::FLOW_CONTROL_ERROR, "more data than the stream's limit")?;
        let more = end.saturating_sub(self.end);
        window.on_received(more)?;
        (self.end, self.is_final) = (self.end + more, self.is_final || is_final);
        if self.state != State::Open {
            window.on_consumed(more);
        }
        Ok(())
    }

    /// Drops what is unread, and returns its credit (RFC 9000 section 4.5).
    fn abandon(&mut self, state: State, window: &mut ReceiveWindow) {
        if std::mem::replace(&mut self.state, state) == State::Open {
            self.repay(window);
            window.on_consumed(self.end - std::mem::take(&mut self.assembler).read_offset());
        }
    }

    fn is_whole(&self) -> bool {
        self.is_final && self.assembler.contiguous() == self.end
    }
}

impl Streams {
    #[inline]
    pub(crate) fn on_stream(
        &mut self,
        now: Time,
        range: StreamRange,
        data: &[u8],
    ) -> Result<Result<(), TooFragmented>, TransportError> {
        self.admit(now, range.stream, Half::Receiving)?;
        let Some(stream) = self.table.recv_mut(range.stream) else { return Ok(Ok(())) };
        let before = (stream.assembler.contiguous(), stream.is_whole());
        stream.extend(range.end(), range.fin, &mut self.window)?;
        let mut taken = Ok(());
        match stream.state {
            State::Open => {
                taken = stream.assembler.insert(range.offset, data);
                if (stream.assembler.contiguous(), stream.is_whole()) != before {
                    self.notify(range.stream);
                }
            }
            State::Stopped(_) if stream.is_final => self.close(range.stream, Half::Receiving),
            _ => {}
        }
        self.renew_window();
        Ok(taken)
    }

    pub(crate) fn on_reset(
        &mut self,
        now: Time,
        id: StreamId,
        code: VarInt,
        size: u64,
    ) -> Result<(), TransportError> {
        self.admit(now, id, Half::Receiving)?;
        let Some(stream) = self.table.recv_mut(id) else { return Ok(()) };
        stream.extend(size, true, &mut self.window)?;
        match stream.state {
            State::Open => {
                stream.abandon(State::Reset(code), &mut self.window);
                self.notify(id);
            }
            State::Stopped(_) => self.close(id, Half::Receiving),
            State::Reset(_) => {}
        }
        self.renew_window();
        Ok(())
    }

    /// The bytes that can be read, or `None` at the stream's end, which is then forgotten, as it is after a reset.
    #[inline]
    pub(crate) fn peek(&mut self, id: StreamId) -> Result<Option<&[u8]>, ReadError> {
        let Some(stream) = self.table.recv_mut(id) else { return Ok(None) };
        let ending = match stream.state {
            State::Open if !stream.assembler.peek().is_empty() => {
                return Ok(self.table.recv_mut(id).map(|stream| stream.assembler.peek()));
            }
            State::Open if !stream.is_whole() => return Err(ReadError::Blocked),
            State::Open => Ok(None),
            State::Reset(code) => Err(ReadError::Reset(code)),
            State::Stopped(_) => return Ok(None),
        };
        self.close(id, Half::Receiving);
        ending
    }

    pub(crate) fn read(&mut self, id: StreamId, max: usize) -> Result<Option<Bytes>, ReadError> {
        let Some(len) = self.peek(id)?.map(|bytes| bytes.len().min(max)) else { return Ok(None) };
        Ok(self.take(id, len, Assembler::take))
    }

    #[inline]
    pub(crate) fn consume(&mut self, id: StreamId, len: usize) {
        self.take(id, len, Assembler::consume);
    }

    /// Gives a stream its whole window, if that is more than its first credit.
    pub(crate) fn widen(&mut self, id: StreamId) {
        let Some(stream) = self.table.recv_mut(id) else { return };
        stream.is_long = true;
        if self.window.growth_threshold() > 0 && stream.target(&self.window) > stream.announced {
            self.control.push(StreamControl::MaxStreamData(id));
        }
    }

    pub(crate) fn expect(&mut self, id: StreamId, bytes: u64) {
        if let Some(stream) = self.table.recv_mut(id) {
            stream.is_long |= stream.assembler.read_offset().saturating_add(bytes) > stream.announced;
        }
    }

    pub(crate) fn received_reset(&mut self, id: StreamId) -> Option<VarInt> {
        let State::Reset(code) = self.table.recv_mut(id)?.state else { return None };
        self.close(id, Half::Receiving);
        Some(code)
    }

    pub(crate) fn stop(&mut self, id: StreamId, code: VarInt) {
        let Some(stream) = self.table.recv_mut(id).filter(|stream| stream.stop_code().is_none()) else {
            return;
        };
        stream.abandon(State::Stopped(code), &mut self.window);
        if stream.is_final {
            self.close(id, Half::Receiving);
        } else {
            self.control.push(StreamControl::StopSending(id));
        }
        self.renew_window();
    }

    /// Has `take` remove up to `len` bytes, and returns their credit.
    #[inline]
    fn take<T>(
        &mut self,
        id: StreamId,
        len: usize,
        take: impl FnOnce(&mut Assembler, usize) -> T,
    ) -> Option<T> {
        let stream = self.table.recv_mut(id)?;
        let len = len.min(stream.assembler.peek().len());
        let taken = take(&mut stream.assembler, len);
        self.window.on_consumed(len as u64);
        if !stream.is_final
            && is_worth_announcing(stream.end, stream.announced, stream.target(&self.window), BYTES_PART)
        {
            self.control.push(StreamControl::MaxStreamData(id));
        }
        self.renew_window();
        Some(taken)
    }

    fn notify(&mut self, id: StreamId) {
        let is_known = id.initiator() == self.side || id.index() < self.theirs[id.dir() as usize].accepted;
        if is_known
            && self.table.recv_mut(id).is_some_and(|stream| !std::mem::replace(&mut stream.has_event, true))
        {
            self.events.push_back(StreamEvent::Readable { id });
        }
    }
}
