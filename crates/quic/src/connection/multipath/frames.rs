//! Acts on the frames that name a path (RFC 10069 section 4).

use crate::cid::IssuedId;
use crate::connection::Quic;
use crate::connection::receive::Contents;
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::frame::{AbandonReason, Ack, Content, Control, MultipathFrame};
use crate::path::BackOff;
use crate::path_id::{MAX_PATHS, PathId};
use crate::time::Time;

/// How many of a packet's ACK frames are read. Each can cost a pass over all sent packets, and hundreds would fit.
const MAX_ACK_FRAMES: u8 = 2;

impl Quic {
    pub(in crate::connection) fn on_multipath_frame(
        &mut self,
        arrived: Time,
        id: u64,
        frame: MultipathFrame<'_>,
        contents: &mut Contents,
    ) -> Result<(), TransportError> {
        let is_agreed = self.peer.max_path_id.is_some();
        ensure(is_agreed, Code::FRAME_ENCODING_ERROR, "a frame is of a type that was not agreed")?;
        self.start_multipath();
        let limit = match (frame, &self.multipath) {
            (MultipathFrame::MaxPathId, _) | (_, None) => PathId(u32::MAX),
            (_, Some(multipath)) => multipath.max_id,
        };
        ensure(id <= limit.into(), Code::PROTOCOL_VIOLATION, "a path ID is over the limit")?;
        let id = PathId(id as u32);
        match frame {
            MultipathFrame::Ack(ack) => self.on_path_ack(arrived, id, &ack, contents)?,
            MultipathFrame::NewConnectionId { issued, retire_prior_to } => {
                self.on_new_id(id, issued, retire_prior_to)?;
            }
            MultipathFrame::RetireConnectionId(sequence) => self.on_retired_id(id, sequence)?,
            // Our answer could not name a path that is over the peer's own limit.
            MultipathFrame::Abandon if Some(id) > self.peer.max_path_id => {}
            MultipathFrame::Abandon => {
                if let Some(path) = self.paths_mut().find(|path| path.id == id) {
                    path.standing.end(AbandonReason::PeerAsked);
                }
            }
            MultipathFrame::Status(status) => {
                if let Some(path) = self.paths_mut().find(|path| path.id == id) {
                    path.standing.on_peer_status(status);
                }
            }
            MultipathFrame::MaxPathId => {
                self.peer.max_path_id = self.peer.max_path_id.max(Some(id));
                self.supply_ids();
            }
            MultipathFrame::PathsBlocked => {}
            MultipathFrame::IdsBlocked { next_sequence } => self.unless_ended(id, |quic| {
                let is_possible = next_sequence <= quic.local_ids.issued(id);
                ensure(is_possible, Code::PROTOCOL_VIOLATION, "a peer has used up IDs that were never issued")
            })?,
        }
        Ok(())
    }

    /// An ACK frame is a PATH_ACK frame for the first path, whichever it came by.
    #[inline]
    pub(in crate::connection) fn on_path_ack(
        &mut self,
        arrived: Time,
        id: PathId,
        ack: &Ack<'_>,
        contents: &mut Contents,
    ) -> Result<(), TransportError> {
        if contents.acks >= if self.multipath.is_some() { MAX_PATHS as u8 } else { MAX_ACK_FRAMES } {
            return Ok(());
        }
        contents.acks += 1;
        let timestamp = contents.timestamp.take();
        // Larkwire answers each path on that path, so that a round trip says whether it works.
        let is_hearsay = id != self.path.id && self.path.back_off == BackOff::Bounded;
        self.unless_ended(id, |quic| {
            if is_hearsay {
                quic.on_delivered(ack);
                return Ok(());
            }
            quic.on_ack(arrived, ack, timestamp)
        })
    }

    pub(in crate::connection) fn on_new_id(
        &mut self,
        id: PathId,
        issued: IssuedId,
        retire_prior_to: u64,
    ) -> Result<(), TransportError> {
        self.unless_ended(id, |quic| {
            quic.path.peer_ids.add(issued, retire_prior_to)?;
            quic.on_peer_ids_changed();
            Ok(())
        })
    }

    pub(in crate::connection) fn on_retired_id(
        &mut self,
        id: PathId,
        sequence: u64,
    ) -> Result<(), TransportError> {
        self.unless_ended(id, |quic| {
            quic.local_ids.retire(id, sequence)?;
            // A peer can retire IDs that it has yet to be sent, as fast as we make new ones.
            quic.control.remove(&Control::NewConnectionId(id, sequence));
            quic.has_endpoint_news = true;
            Ok(())
        })
    }

    /// Settles the data in the packets that `ack` names, which then need not move with the rest. The packets
    /// themselves stay in flight.
    fn on_delivered(&mut self, ack: &Ack<'_>) {
        let mut ranges = ack.ranges().peekable();
        for packet in self.path.sent.in_flight().rev() {
            while ranges.next_if(|range| *range.start() > packet.number).is_some() {}
            if !ranges.peek().is_some_and(|range| range.contains(&packet.number)) {
                continue;
            }
            for frame in self.path.sent.frames_of(packet) {
                if let Content::Stream(range) = frame.content {
                    self.streams.on_acked(self.now, range);
                }
            }
        }
    }

    /// A frame for a path that has ended is ignored.
    #[inline]
    fn unless_ended(
        &mut self,
        id: PathId,
        work: impl FnOnce(&mut Self) -> Result<(), TransportError>,
    ) -> Result<(), TransportError> {
        self.on_path(id, |quic| if quic.path.standing.has_ended() { Ok(()) } else { work(quic) })
            .unwrap_or(Ok(()))
    }
}
