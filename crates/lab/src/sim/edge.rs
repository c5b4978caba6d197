//! The simulated edge's application: a backend that answers at once.

use std::time::{Duration, Instant};

use bytes::Bytes;
use larkwire_h3::{Connection, Event, Field, Recv, StreamId};
use rustc_hash::FxHashMap;

use crate::workload::{Workload, right_body};

/// Answers each request with the workload's right body, once it has read all of the request.
pub(super) struct Edge {
    workload: Workload,
    uploads: FxHashMap<StreamId, Arrived>,
}

/// A request as the edge saw it.
pub(super) struct Arrived {
    pub(super) fields: Vec<Field>,
    pub(super) body_bytes: u64,
    pub(super) blocked: bool,
    /// The head that it was answered with.
    pub(super) response: Vec<Field>,
}

impl Edge {
    pub(super) fn new(workload: Workload) -> Self {
        Self { workload, uploads: FxHashMap::default() }
    }

    /// Acts on the connection's events, and passes on each request that it answers. `clock` is the workload's.
    pub(super) fn serve(
        &mut self,
        now: Instant,
        clock: Duration,
        connection: &mut Connection,
        mut answered: impl FnMut(StreamId, Arrived),
    ) {
        while let Some(event) = connection.poll() {
            let (id, whole) = match event {
                Event::Head { id, fields, end, blocked, .. } => {
                    self.uploads.insert(id, Arrived { fields, body_bytes: 0, blocked, response: Vec::new() });
                    (id, end)
                }
                Event::Readable(id) => (id, false),
                Event::Failed { id, .. } => {
                    self.uploads.remove(&id);
                    continue;
                }
                _ => continue,
            };
            if (whole || self.read(now, connection, id))
                && let Some(mut request) = self.uploads.remove(&id)
            {
                request.response = self.answer(now, clock, connection, id, &request.fields);
                answered(id, request);
            }
        }
    }

    /// Says whether the body has ended.
    fn read(&mut self, now: Instant, connection: &mut Connection, id: StreamId) -> bool {
        let Some(upload) = self.uploads.get_mut(&id) else { return false };
        loop {
            match connection.recv(now, id) {
                Recv::Body(piece) => {
                    upload.body_bytes += piece.iter().filter(|&&byte| byte == b'x').count() as u64
                }
                Recv::Trailers(_) => {}
                Recv::End => return true,
                Recv::Pending | Recv::Failed(_) => return false,
            }
        }
    }

    fn answer(
        &self,
        now: Instant,
        clock: Duration,
        connection: &mut Connection,
        id: StreamId,
        request: &[Field],
    ) -> Vec<Field> {
        let value = |name: &str| {
            request.iter().find(|field| field.name == name).map_or(&[][..], |field| &field.value)
        };
        let answer = self.workload.answer(value(":path"));
        let length = answer.map(|answer| answer.bytes);
        let seconds = clock.as_secs();
        let date = format!(
            "Fri, 15 Jan 2027 {:02}:{:02}:{:02} GMT",
            seconds / 3600 % 24,
            seconds / 60 % 60,
            seconds % 60
        );
        let mut head = vec![
            Field::new(":status", if length.is_some() { "200" } else { "404" }),
            Field::new("content-type", "application/octet-stream"),
            Field::new("content-length", length.unwrap_or(0).to_string()),
            Field::new("date", date),
        ];
        if answer.is_some_and(|answer| !answer.has_length) {
            head.retain(|field| field.name != "content-length");
        }
        let body = length
            .filter(|_| value(":method") != b"HEAD")
            .map_or(Bytes::new(), |length| right_body(value(":path"), length));
        // A failure means that the request has ended, which the phone hears of by itself.
        if connection.send_response(now, id, &head, body.is_empty()).is_ok() && !body.is_empty() {
            let _ = connection.send_body(now, id, body, true);
        }
        head
    }
}
