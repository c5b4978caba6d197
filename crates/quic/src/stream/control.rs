//! Writes the frames that give credit, ask for it, and end streams early. Each says what holds as it leaves.

use super::Streams;
use crate::coding::put_varints;
use crate::error::TransportError;
use crate::frame::{self, Content, Role, StreamControl};
use crate::packet_builder::PacketBuilder;
use crate::scheduler::Care;
use crate::stream_id::{Dir, Half, StreamId};
use crate::time::{Span, Time};

impl StreamControl {
    /// A type and three integers.
    pub(crate) const MAX_BYTES: usize = 25;

    fn is_credit(self) -> bool {
        matches!(self, Self::MaxData | Self::MaxStreamData(_) | Self::MaxStreams(_))
    }
}

impl Content {
    pub(crate) fn is_credit(self) -> bool {
        matches!(self, Self::StreamControl(control) if control.is_credit())
    }
}

impl Streams {
    pub(crate) fn has_control(&self) -> bool {
        !self.control.is_empty()
    }

    #[inline]
    pub(crate) fn put_controls(&mut self, now: Time, rtt: Span, packet: &mut PacketBuilder<'_>) {
        while self.has_control()
            && packet.fits(StreamControl::MAX_BYTES)
            && let Some(control) = self.control.pop()
        {
            self.raise_limit(control, now, rtt);
            if self.put_control(control, packet.out) {
                let is_awaited = match control {
                    StreamControl::MaxStreamData(id) => {
                        self.table.recv_mut(id).is_some_and(|it| it.has_begun())
                    }
                    _ => control.is_credit(),
                };
                let care = if is_awaited { Care::Modest } else { Care::Bulk };
                packet.record(Content::StreamControl(control), Role::First(care));
            }
        }
    }

    /// Only a frame that is sent again if it is lost may raise a limit. A copy is not, so it repeats the last one.
    fn raise_limit(&mut self, control: StreamControl, now: Time, rtt: Span) {
        match control {
            StreamControl::MaxData => {
                self.window.grow(now, rtt);
                self.window.raise();
            }
            StreamControl::MaxStreamData(id) => {
                self.table.recv_mut(id).into_iter().for_each(|stream| stream.raise(&mut self.window));
            }
            StreamControl::MaxStreams(dir) => self.theirs[dir as usize].raise(),
            _ => {}
        }
    }

    /// Appends the frame, unless it has nothing to say any more.
    pub(crate) fn put_control(&mut self, control: StreamControl, out: &mut Vec<u8>) -> bool {
        let mut put = |fields: &[u64]| put_varints(fields, out);
        let written = match control {
            StreamControl::MaxData => {
                Some(self.window.announced()).map(|limit| put(&[frame::MAX_DATA, limit]))
            }
            StreamControl::MaxStreamData(id) => (self.table.recv_mut(id))
                .and_then(|stream| stream.announced())
                .map(|limit| put(&[frame::MAX_STREAM_DATA, id.0, limit])),
            StreamControl::MaxStreams(dir) => Some(self.theirs[dir as usize].announced())
                .map(|limit| put(&[frame::MAX_STREAMS + dir as u64, limit])),
            StreamControl::ResetStream(id) => (self.table.send(id))
                .and_then(|stream| Some((stream.reset_code?, stream.buffer.written())))
                .map(|(code, final_size)| put(&[frame::RESET_STREAM, id.0, code.0, final_size])),
            StreamControl::StopSending(id) => (self.table.recv_mut(id))
                .and_then(|stream| stream.stop_code())
                .map(|code| put(&[frame::STOP_SENDING, id.0, code.0])),
            StreamControl::DataBlocked => {
                self.writers.blocked_at().map(|limit| put(&[frame::DATA_BLOCKED, limit]))
            }
            StreamControl::StreamDataBlocked(id) => (self.table.send(id))
                .filter(|it| it.is_blocked && it.reset_code.is_none() && it.buffer.written() == it.limit)
                .map(|stream| put(&[frame::STREAM_DATA_BLOCKED, id.0, stream.limit])),
            StreamControl::StreamsBlocked(dir) => Some(&self.ours[dir as usize])
                .filter(|ours| ours.blocked)
                .map(|ours| put(&[frame::STREAMS_BLOCKED + dir as u64, ours.limit])),
        };
        written.is_some()
    }

    pub(crate) fn on_data_blocked(&mut self, limit: u64) {
        self.tell_again(StreamControl::MaxData, limit, Some(self.window.announced()));
    }

    pub(crate) fn on_stream_data_blocked(
        &mut self,
        now: Time,
        id: StreamId,
        limit: u64,
    ) -> Result<(), TransportError> {
        self.admit(now, id, Half::Receiving)?;
        let announced = self.table.recv_mut(id).and_then(|stream| stream.announced());
        self.tell_again(StreamControl::MaxStreamData(id), limit, announced);
        Ok(())
    }

    pub(crate) fn on_streams_blocked(&mut self, dir: Dir, limit: u64) {
        self.tell_again(StreamControl::MaxStreams(dir), limit, Some(self.theirs[dir as usize].announced()));
    }

    /// A peer that waits at a limit which has since been raised may have missed the frame that raised it.
    fn tell_again(&mut self, grant: StreamControl, blocked_at: u64, announced: Option<u64>) {
        if Some(blocked_at) < announced {
            self.control.push(grant);
        }
    }

    pub(crate) fn on_control_acked(&mut self, control: StreamControl) {
        if let StreamControl::ResetStream(id) = control {
            self.close(id, Half::Sending);
        }
    }

    pub(crate) fn on_control_lost(&mut self, control: StreamControl) {
        self.control.push(control);
    }
}
