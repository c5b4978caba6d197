//! Tells event streams and WebSockets to move when their edge is leaving, since they would never end by themselves.
//! It also ends those whose client has gone, where the route asks for that.
//!
//! Each that moves ends between two of its messages, and after its connection has been told to go, so its client comes back elsewhere.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, OptionFuture};
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH};
use http::{Response, StatusCode};
use http_body::{Body as HttpBody, Frame};
use larkwire_runtime::{Body, BoxError, semantics};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::head::Head;

/// Larkwire's client is asked to dial after half a second, and has two more before its connection is sent GOAWAY.
const NOTICE: Duration = Duration::from_secs(3);
const LONGEST_SPREAD: Duration = Duration::from_secs(10);
/// A Close frame with the code 1001, "going away" (RFC 6455 section 7.4.1).
const GOING_AWAY: &[u8] = &[0x88, 2, 0x03, 0xe9];

#[derive(Clone, Default)]
pub(crate) struct Streams(watch::Sender<Option<Schedule>>);

#[derive(Clone, Copy)]
struct Schedule {
    first: Instant,
    spread: Duration,
}

struct Movable {
    body: Body,
    framing: Framing,
    /// `None` once its turn has come.
    turn: Option<BoxFuture<'static, ()>>,
    has_moved: bool,
}

/// How far a stream is into a message.
enum Framing {
    Events {
        line: Line,
        is_in_event: bool,
    },
    /// It ends in an error. Its events are coded, or its client asked for none, and would take a clean end for all of it.
    Opaque,
    WebSocket {
        header: Vec<u8>,
        unread: u64,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Line {
    Empty,
    /// A line feed that follows belongs to the last line's end.
    EmptyAfterReturn,
    Begun,
}

impl Streams {
    /// Has all move now, spread over 10 s.
    pub(crate) fn tell_to_move(&self) {
        self.hasten(Schedule { first: Instant::now() + NOTICE, spread: LONGEST_SPREAD });
    }

    /// Has those that are left move just before the end of `grace`, since they may yet end by themselves.
    pub(crate) fn move_within(&self, grace: Duration) {
        let spread = LONGEST_SPREAD.min(grace / 4);
        let margin = NOTICE.min(grace / 4);
        self.hasten(Schedule { first: Instant::now() + (grace - spread - margin), spread });
    }

    fn hasten(&self, schedule: Schedule) {
        self.0.send_modify(|current| {
            if current.is_none_or(|current| schedule.moment(1.0) < current.moment(1.0)) {
                *current = Some(schedule);
            }
        });
    }

    /// Follows the response to a read, if it is a stream.
    pub(crate) fn follow(&self, request: &Head, response: Response<Body>) -> Response<Body> {
        let fields = response.headers();
        let framing = if response.body().as_bytes().is_some() {
            return response;
        } else if response.status() == StatusCode::SWITCHING_PROTOCOLS {
            Framing::WebSocket { header: Vec::new(), unread: 0 }
        } else if !semantics::is_event_stream(fields) || fields.contains_key(CONTENT_LENGTH) {
            return response;
        } else if fields.contains_key(CONTENT_ENCODING) || !request.is_open_ended() {
            Framing::Opaque
        } else {
            Framing::Events { line: Line::Empty, is_in_event: false }
        };
        let share = request.allowance.as_ref().map_or(0.0, |allowance| allowance.turn_to_move());
        let streams = self.clone();
        let turn = async move {
            let mut schedule = streams.0.subscribe();
            loop {
                let moment = schedule.borrow_and_update().map(|schedule| schedule.moment(share));
                tokio::select! {
                    Some(()) = OptionFuture::from(moment.map(sleep_until)) => return,
                    _ = schedule.changed() => {}
                }
            }
        };
        response
            .map(|body| Body::new(Movable { body, framing, turn: Some(Box::pin(turn)), has_moved: false }))
    }
}

/// Has a request that asks for a stream end once its client has been unheard for `limit`.
pub(crate) fn limit_silence(request: &Head, limit: Duration) {
    if let Some(allowance) = &request.allowance
        && request.is_open_ended()
    {
        allowance.limit_silence(limit);
    }
}

impl Schedule {
    fn moment(self, share: f32) -> Instant {
        self.first + self.spread.mul_f32(share)
    }
}

impl Framing {
    fn is_between_messages(&self) -> bool {
        match self {
            Self::Events { line, is_in_event } => *line != Line::Begun && !is_in_event,
            Self::Opaque => true,
            Self::WebSocket { header, unread } => header.is_empty() && *unread == 0,
        }
    }

    /// Reads some of `data`, but not past a message's end. Returns how much.
    fn read(&mut self, data: &[u8]) -> usize {
        match self {
            Self::Opaque => data.len(),
            Self::Events { line, is_in_event } => {
                if !matches!(data[0], b'\r' | b'\n') {
                    // A comment begins no event.
                    *is_in_event |= *line != Line::Begun && data[0] != b':';
                    *line = Line::Begun;
                    return memchr::memchr2(b'\r', b'\n', data).unwrap_or(data.len());
                }
                if *line == Line::Empty || *line == Line::EmptyAfterReturn && data[0] == b'\r' {
                    *is_in_event = false;
                }
                let length = if data.starts_with(b"\r\n") { 2 } else { 1 };
                *line = if data[length - 1] == b'\r' { Line::EmptyAfterReturn } else { Line::Empty };
                length
            }
            Self::WebSocket { unread: unread @ 1.., .. } => {
                let length = (*unread).min(data.len() as u64);
                *unread -= length;
                length as usize
            }
            // RFC 6455 section 5.2. A server masks nothing.
            Self::WebSocket { header, unread } => {
                header.push(data[0]);
                *unread = match header[..] {
                    [_, length @ ..126] => length.into(),
                    [_, 126, high, low] => u16::from_be_bytes([high, low]).into(),
                    [_, _, ref length @ ..] if length.len() == 8 => {
                        u64::from_be_bytes(length.try_into().expect("8 bytes"))
                    }
                    _ => return 1,
                };
                header.clear();
                1
            }
        }
    }
}

impl HttpBody for Movable {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let Self { body, framing, turn, has_moved } = self.get_mut();
        turn.take_if(|turn| turn.as_mut().poll(cx).is_ready());
        let is_due = turn.is_none();
        if *has_moved {
            return Poll::Ready(None);
        }
        if is_due && framing.is_between_messages() {
            *has_moved = true;
            *body = Body::empty();
            return Poll::Ready(match framing {
                Framing::Events { .. } => None,
                Framing::Opaque => Some(Err("the edge is leaving".into())),
                Framing::WebSocket { .. } => Some(Ok(Frame::data(Bytes::from_static(GOING_AWAY)))),
            });
        }
        let mut frame = ready!(Pin::new(body).poll_frame(cx)).transpose()?;
        if let Some(data) = frame.as_mut().and_then(Frame::data_mut) {
            let mut length = 0;
            while length < data.len() && !(is_due && framing.is_between_messages()) {
                length += framing.read(&data[length..]);
            }
            data.truncate(length);
        }
        Poll::Ready(frame.map(Ok))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Wherever `messages` are cut into two reads, each offset between two of them is seen as that, and no other.
    fn assert_finds_ends(new: fn() -> Framing, messages: &[&[u8]]) {
        let bytes = messages.concat();
        let ends = Vec::from_iter((1..=messages.len()).map(|count| messages[..count].concat().len()));
        for cut in (0..bytes.len()).filter(|&cut| cut < 400) {
            let mut framing = new();
            let mut found = Vec::new();
            let mut at = 0;
            while at < bytes.len() {
                at += framing.read(&bytes[at..if at < cut { cut } else { bytes.len() }]);
                // A carriage return alone ends a line too.
                if framing.is_between_messages() && !bytes[at - 1..].starts_with(b"\r\n") {
                    found.push(at);
                }
            }
            assert_eq!(found, ends, "cut at {cut}");
        }
    }

    #[test]
    fn an_event_stream_ends_only_between_events() {
        assert_finds_ends(
            || Framing::Events { line: Line::Empty, is_in_event: false },
            &[
                b"id: 1\ndata: a\n\n",
                b": beat\n",
                b"data: b\r\n: note\r\ndata: c\r\n\r\n",
                b"data: d\r\r",
                b":\r\n",
            ],
        );
    }

    #[test]
    fn a_websocket_ends_only_between_frames() {
        let medium = [&[0x82, 126, 1, 0][..], &[126; 256]].concat();
        let long = [&[0x82, 127, 0, 0, 0, 0, 0, 1, 0, 0][..], &[127; 65_536]].concat();
        assert_finds_ends(
            || Framing::WebSocket { header: Vec::new(), unread: 0 },
            &[b"\x81\x02hi", b"\x89\x00", &medium, &long, b"\x81\x01a"],
        );
    }
}
