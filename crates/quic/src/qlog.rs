//! Writes a connection's packets and measurements as qlog 0.3, in JSON text sequences, which qvis reads.
//!
//! This is the one place where the crate does I/O. It is for debugging, so a file that cannot be written is skipped.

use std::fs::File;
use std::io::{BufWriter, Write};

use serde_json::{Value, json};

use crate::config::Config;
use crate::frame::{Frame, Frames, MultipathFrame};
use crate::packet::SpaceId;
use crate::recovery::RttEstimator;
use crate::stream_id::{Dir, Side};
use crate::time::{Span, Time};

pub(crate) struct Qlog(Option<BufWriter<File>>);

impl Qlog {
    /// The file is named for the connection's first ID and this end.
    pub(crate) fn new(config: &Config, side: Side, first_id: &[u8]) -> Self {
        let (id, end) = (hex(first_id), if side.is_client() { "client" } else { "server" });
        let file =
            config.qlog_dir.as_ref().and_then(|dir| File::create(dir.join(format!("{id}-{end}.sqlog"))).ok());
        let mut qlog = Self(file.map(BufWriter::new));
        qlog.write(|| {
            let trace = json!({"vantage_point": {"type": end}, "common_fields": {"ODCID": id, "time_format": "relative"}});
            json!({"qlog_version": "0.3", "qlog_format": "JSON-SEQ", "trace": trace})
        });
        qlog
    }

    pub(crate) fn packet_sent(
        &mut self,
        now: Time,
        space: SpaceId,
        number: u64,
        size: usize,
        payload: &[u8],
    ) {
        self.event(now, "transport:packet_sent", || packet(space, number, size, payload));
    }

    pub(crate) fn packet_received(
        &mut self,
        now: Time,
        space: SpaceId,
        number: u64,
        size: usize,
        payload: &[u8],
    ) {
        self.event(now, "transport:packet_received", || packet(space, number, size, payload));
    }

    pub(crate) fn packet_lost(&mut self, now: Time, space: SpaceId, number: u64) {
        self.event(now, "recovery:packet_lost", || json!({"header": header(space, number)}));
    }

    pub(crate) fn metrics(&mut self, now: Time, rtt: &RttEstimator, window: u64, in_flight: u64) {
        self.event(now, "recovery:metrics_updated", || {
            json!({
                "min_rtt": millis(rtt.min()), "smoothed_rtt": millis(rtt.smoothed()),
                "congestion_window": window, "bytes_in_flight": in_flight,
            })
        });
    }

    fn event(&mut self, now: Time, name: &str, data: impl FnOnce() -> Value) {
        self.write(|| json!({"time": millis(now - Time::START), "name": name, "data": data()}));
    }

    fn write(&mut self, record: impl FnOnce() -> Value) {
        self.0.take_if(|file| writeln!(file, "\x1e{}", record()).is_err());
    }
}

fn packet(space: SpaceId, number: u64, size: usize, payload: &[u8]) -> Value {
    let frames: Vec<_> = Frames::new(payload).flatten().map(frame).collect();
    json!({"header": header(space, number), "raw": {"length": size}, "frames": frames})
}

fn header(space: SpaceId, number: u64) -> Value {
    let kind = ["initial", "handshake", "1RTT"][space as usize];
    json!({"packet_type": kind, "packet_number": number})
}

fn frame(frame: Frame<'_>) -> Value {
    let (name, mut fields) = match frame {
        Frame::Padding => ("padding", json!({})),
        Frame::Ping => ("ping", json!({})),
        Frame::Ack(ack) => {
            ("ack", json!({"acked_ranges": ack.ranges().map(|range| range.into_inner()).collect::<Vec<_>>()}))
        }
        Frame::ResetStream { id, code, final_size } => {
            ("reset_stream", json!({"stream_id": id.0, "error_code": code.0, "final_size": final_size}))
        }
        Frame::StopSending { id, code } => ("stop_sending", json!({"stream_id": id.0, "error_code": code.0})),
        Frame::Crypto { offset, data } => ("crypto", json!({"offset": offset, "length": data.len()})),
        Frame::NewToken(_) => ("new_token", json!({})),
        Frame::Stream(range, _) => (
            "stream",
            json!({"stream_id": range.stream.0, "offset": range.offset, "length": range.len, "fin": range.fin}),
        ),
        Frame::MaxData(limit) => ("max_data", json!({"maximum": limit})),
        Frame::MaxStreamData(id, limit) => ("max_stream_data", json!({"stream_id": id.0, "maximum": limit})),
        Frame::MaxStreams(dir, limit) => {
            let kind = if dir == Dir::Bi { "bidirectional" } else { "unidirectional" };
            ("max_streams", json!({"stream_type": kind, "maximum": limit}))
        }
        Frame::DataBlocked(limit) => ("data_blocked", json!({"limit": limit})),
        Frame::StreamDataBlocked(id, limit) => {
            ("stream_data_blocked", json!({"stream_id": id.0, "limit": limit}))
        }
        Frame::StreamsBlocked(_, limit) => ("streams_blocked", json!({"limit": limit})),
        Frame::NewConnectionId { issued, retire_prior_to } => (
            "new_connection_id",
            json!({"sequence_number": issued.sequence, "retire_prior_to": retire_prior_to, "connection_id": hex(&issued.id)}),
        ),
        Frame::RetireConnectionId(sequence) => ("retire_connection_id", json!({"sequence_number": sequence})),
        Frame::PathChallenge(data) => ("path_challenge", json!({"data": hex(&data)})),
        Frame::PathResponse(data) => ("path_response", json!({"data": hex(&data)})),
        Frame::ConnectionClose { code, reason } => ("connection_close", close("transport", code.0, reason)),
        Frame::ApplicationClose { code, reason } => {
            ("connection_close", close("application", code.0, reason))
        }
        Frame::HandshakeDone => ("handshake_done", json!({})),
        Frame::ImmediateAck => ("immediate_ack", json!({})),
        Frame::AckFrequency(frequency) => {
            ("ack_frequency", json!({"ack_eliciting_threshold": frequency.threshold}))
        }
        Frame::Parity(body) => ("parity", json!({"length": body.len()})),
        Frame::Timestamp(at) => ("timestamp", json!({"time": millis(at)})),
        Frame::Striping(wish) => ("striping", json!({"changes": wish.0})),
        Frame::Multipath(path, frame) => {
            let name = match frame {
                MultipathFrame::Ack(_) => "path_ack",
                MultipathFrame::Abandon => "path_abandon",
                MultipathFrame::Status(status) if status.is_backup => "path_status_backup",
                MultipathFrame::Status(_) => "path_status_available",
                MultipathFrame::NewConnectionId { .. } => "path_new_connection_id",
                MultipathFrame::RetireConnectionId(_) => "path_retire_connection_id",
                MultipathFrame::MaxPathId => "max_path_id",
                MultipathFrame::PathsBlocked => "paths_blocked",
                MultipathFrame::IdsBlocked { .. } => "path_cids_blocked",
            };
            (name, json!({"path_id": path}))
        }
    };
    fields["frame_type"] = name.into();
    fields
}

fn close(space: &str, code: u64, reason: &[u8]) -> Value {
    json!({"error_space": space, "raw_error_code": code, "reason": String::from_utf8_lossy(reason)})
}

fn millis(span: Span) -> f64 {
    span.as_micros() as f64 / 1000.0
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
