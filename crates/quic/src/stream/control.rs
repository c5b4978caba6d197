//! Writes the frames that give credit, ask for it, and end streams early. Each says what holds as it leaves.

use super::Streams;
use crate::coding::put_varints;
use crate::frame::{self, Content, Role, StreamControl};
use crate::packet_builder::PacketBuilder;
use crate::scheduler::Care;
use crate::stream_id::Half;
use crate::time::{Span, Time};

impl StreamControl {
    /// A type and three integers.
    pub(crate) const MAX_BYTES: usize = 25;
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
            if control == StreamControl::MaxData {
                self.window.grow(now, rtt);
            }
            if self.put_control(control, packet.out) {
                use StreamControl::{MaxData, MaxStreamData, MaxStreams};
                let is_credit = matches!(control, MaxData | MaxStreamData(_) | MaxStreams(_));
                packet.record(
                    Content::StreamControl(control),
                    Role::First(if is_credit { Care::Modest } else { Care::Bulk }),
                );
            }
        }
    }

    /// Appends the frame, unless it has nothing to say any more.
    pub(crate) fn put_control(&mut self, control: StreamControl, out: &mut Vec<u8>) -> bool {
        let mut put = |fields: &[u64]| put_varints(fields, out);
        let written = match control {
            StreamControl::MaxData => {
                Some(self.window.announce()).map(|limit| put(&[frame::MAX_DATA, limit]))
            }
            StreamControl::MaxStreamData(id) => (self.table.recv_mut(id))
                .and_then(|stream| stream.announce(&self.window))
                .map(|limit| put(&[frame::MAX_STREAM_DATA, id.0, limit])),
            StreamControl::MaxStreams(dir) => Some(self.theirs[dir as usize].announce())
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

    pub(crate) fn on_control_acked(&mut self, control: StreamControl) {
        if let StreamControl::ResetStream(id) = control {
            self.close(id, Half::Sending);
        }
    }

    pub(crate) fn on_control_lost(&mut self, control: StreamControl) {
        self.control.push(control);
    }
}
