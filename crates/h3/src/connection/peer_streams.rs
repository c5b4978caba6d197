//! Sorts the peer's unidirectional streams by type, and passes each one's bytes on (RFC 9114 section 6.2).

use std::time::Instant;

use super::Connection;
use super::ids::stream_id;
use crate::error::{Code, ConnectionError};
use crate::frame::{
    CONTROL_STREAM, DECODER_STREAM, ENCODER_STREAM, Halt, Incoming, PUSH_STREAM, Source, VarintReader,
};
use crate::qpack;
use crate::quic::{Dir, StreamId};

/// The streams that the peer writes.
#[derive(Default)]
pub(super) struct PeerStreams {
    /// Streams whose type has not fully arrived. QUIC's stream limit bounds them.
    untyped: Vec<(StreamId, VarintReader)>,
    control: Option<StreamId>,
    encoder: Option<StreamId>,
    decoder: Option<StreamId>,
}

impl Connection {
    /// Takes in the peer's new streams, and reads whatever inserts have arrived.
    pub(super) fn read_peer_streams(&mut self, now: Instant) -> Result<(), ConnectionError> {
        while let Some(id) = self.quic.accept(Dir::Uni) {
            self.peers.untyped.push((id, VarintReader::default()));
            self.read_peer_stream(now, id)?;
        }
        self.peers.encoder.map_or(Ok(()), |id| self.read_peer_stream(now, id))
    }

    pub(super) fn read_peer_stream(&mut self, now: Instant, id: StreamId) -> Result<(), ConnectionError> {
        if let Some(index) = self.peers.untyped.iter().position(|(untyped, _)| *untyped == id) {
            let kind = self.peers.untyped[index].1.read(&mut Incoming(&mut self.quic, id));
            if kind == Err(Halt::Pending) {
                return Ok(());
            }
            self.peers.untyped.swap_remove(index);
            // A stream may end before its type has arrived.
            let Ok(kind) = kind else { return Ok(()) };
            self.assign(id, kind)?;
        }

        if Some(id) == self.peers.control {
            self.read_control(now, id)?;
        } else if Some(id) == self.peers.decoder {
            while let Some(bytes) = critical(Incoming(&mut self.quic, id).read(usize::MAX))? {
                self.encoder.on_decoder_stream(&bytes)?;
                self.unacknowledged_since = (self.encoder.open_sections() > 0).then_some(now);
            }
        } else if Some(id) == self.peers.encoder {
            while let Some(bytes) = critical(Incoming(&mut self.quic, id).read(usize::MAX))? {
                self.decoder.on_encoder_stream(&bytes)?;
                self.received_header_bytes.encoded += bytes.len() as u64;
                self.note_decoder_peaks();
            }
            while let Some(qpack::StreamId(unblocked)) = self.decoder.next_unblocked() {
                self.on_readable(now, stream_id(unblocked))?;
            }
        }
        Ok(())
    }

    fn assign(&mut self, id: StreamId, kind: u64) -> Result<(), ConnectionError> {
        let slot = match u8::try_from(kind) {
            Ok(CONTROL_STREAM) => &mut self.peers.control,
            Ok(ENCODER_STREAM) => &mut self.peers.encoder,
            Ok(DECODER_STREAM) => &mut self.peers.decoder,
            Ok(PUSH_STREAM) => {
                let code = if self.is_server() { Code::STREAM_CREATION_ERROR } else { Code::ID_ERROR };
                return Err(ConnectionError::violation(code, "push was never allowed"));
            }
            _ => {
                self.quic.stop(id, Code::STREAM_CREATION_ERROR.into());
                return Ok(());
            }
        };
        match slot.replace(id) {
            None => Ok(()),
            Some(_) => Err(ConnectionError::violation(
                Code::STREAM_CREATION_ERROR,
                "a critical stream was opened twice",
            )),
        }
    }
}

pub(super) fn critical_stream_closed() -> ConnectionError {
    ConnectionError::violation(
        Code::CLOSED_CRITICAL_STREAM,
        "the control stream or a QPACK stream was closed",
    )
}

/// The outcome of a read from a stream that must never end.
pub(super) fn critical<T>(read: Result<T, Halt>) -> Result<Option<T>, ConnectionError> {
    match read {
        Ok(value) => Ok(Some(value)),
        Err(Halt::Pending) => Ok(None),
        Err(_) => Err(critical_stream_closed()),
    }
}
