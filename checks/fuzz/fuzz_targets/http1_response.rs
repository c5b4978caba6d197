//! The edge reads a backend's response the same however it is cut up, and as hyper does where both accept it.

#![no_main]

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use http::{HeaderMap, Request};
use http_body_util::{BodyExt, Empty};
use hyper::rt::{Read, ReadBufCursor, Write};

#[allow(dead_code, reason = "only responses are fuzzed")]
#[path = "../../../crates/edge/src/headers.rs"]
mod headers;

/// Half of the inputs follow this head. From nothing, the search takes minutes to get as far as a chunk.
const CHUNKED: &[u8] = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n";

/// What the highest bytes of an input stand for, so that a short one reaches every rule and limit.
const WORDS: [(&str, usize); 19] = [
    ("HTTP/1.1 200 OK\r\n", 1),
    ("HTTP/1.0 200 \r\n", 1),
    ("HTTP/1.1 103 \r\n", 1),
    ("HTTP/1.1 204 \r\n", 1),
    ("HTTP/1.1 304 \r\n", 1),
    ("HTTP/1.1 ", 1),
    ("content-length: ", 1),
    ("content-length: 1\r\n", 1),
    ("Transfer-Encoding: ", 1),
    ("chunked", 1),
    ("connection: ", 1),
    ("close", 1),
    ("keep-alive", 1),
    ("\r\n", 1),
    ("1\r\na\r\n", 1),
    ("0\r\n", 1),
    ("0\r\n\r\n", 1),
    ("x: 1\r\n", 49),
    ("a", 1020),
];

/// The final response, with the head that a phone would get.
#[derive(Debug, Default, PartialEq)]
struct Message {
    status: u16,
    headers: HeaderMap,
    body: Vec<u8>,
    trailers: HeaderMap,
}

/// The reader is private to a module of this name.
#[path = "../../../crates/edge/src/backend/http1"]
mod backend {
    #[allow(dead_code, reason = "tunnels are not fuzzed")]
    mod response;
    #[allow(dead_code, reason = "only cleaning is fuzzed")]
    #[path = "../response_head.rs"]
    mod response_head;

    use larkwire::Field;

    use self::response_head::{Audience, ResponseHead};
    use crate::Message;

    /// With its hop-by-hop fields, which decide what cleaning removes.
    pub(crate) fn from_hyper(head: &http::response::Parts) -> Message {
        let fields =
            head.headers.iter().map(|(name, value)| Field::new(name.to_string(), value.as_bytes().to_vec()));
        cleaned(ResponseHead { status: head.status, fields: fields.collect() })
    }

    fn cleaned(mut head: ResponseHead) -> Message {
        head.clean(Audience::Client);
        Message {
            status: head.status.as_u16(),
            headers: head.to_response().into_parts().0.headers,
            ..Message::default()
        }
    }

    /// Reads `text` in pieces of `step` bytes, after which the backend closes. Also says whether the connection
    /// would carry another request.
    pub(crate) fn read(text: &[u8], step: usize, bodiless: bool) -> Option<(Message, bool)> {
        let (mut reader, mut pieces) = (response::Reader::default(), text.chunks(step));
        reader.expect(bodiless);
        let head = loop {
            match reader.head().ok()? {
                Some(head) if head.status.is_informational() => {}
                Some(head) => break head,
                None => reader.receive(pieces.next().unwrap_or_default()).ok()?,
            }
        };
        let (mut message, promised) = (cleaned(head), reader.remaining());
        loop {
            match reader.frame().ok()?.map(|frame| frame.into_data()) {
                Some(Ok(data)) => message.body.extend(data),
                Some(Err(trailers)) => message.trailers = trailers.into_trailers().unwrap(),
                None if reader.remaining() == Some(0) => break,
                None => reader.receive(pieces.next().unwrap_or_default()).ok()?,
            }
        }
        assert!(promised.is_none_or(|length| length == message.body.len() as u64));
        Some((message, reader.is_reusable() && pieces.len() == 0))
    }
}

libfuzzer_sys::fuzz_target!(|input: (bool, bool, u8, &[u8])| {
    let (bodiless, is_chunked, step, script) = input;
    let word = |&byte: &u8| match WORDS.get(usize::from(u8::MAX - byte)) {
        Some((word, times)) => word.repeat(*times).into_bytes(),
        None => vec![byte],
    };
    let mut text = if is_chunked { CHUNKED.to_vec() } else { Vec::new() };
    text.extend(script.iter().take(256).flat_map(word));
    let whole = backend::read(&text, usize::MAX, bodiless);
    assert_eq!(backend::read(&text, 1 + usize::from(step) + text.len() / 512, bodiless), whole);

    let Some((message, is_reusable)) = whole else { return };
    if !bodiless && message.status != 304 && message.headers.contains_key("content-length") {
        assert_eq!(headers::content_length(&message.headers), Some(message.body.len() as u64));
    }
    if is_reusable {
        assert_eq!(backend::read(&text[..text.len() - 1], usize::MAX, bodiless), None, "cut short");
        let (same, is_reusable) = backend::read(&[&text, &b"\n"[..]].concat(), usize::MAX, bodiless).unwrap();
        assert!(same == message && !is_reusable, "with a stray byte");
    }
    // The edge refuses a 101 after reading it, while hyper takes it for the final response.
    if let Some(theirs) = read_with_hyper(&text, bodiless).filter(|theirs| theirs.status != 101) {
        assert_eq!(message, theirs);
    }
});

fn read_with_hyper(text: &[u8], bodiless: bool) -> Option<Message> {
    let cx = &mut Context::from_waker(Waker::noop());
    let handshake = pin!(hyper::client::conn::http1::handshake(Socket { text, is_asked: false }));
    let Poll::Ready(Ok((mut sender, connection))) = handshake.poll(cx) else {
        unreachable!("it does no I/O")
    };
    let request = Request::builder().method(if bodiless { "HEAD" } else { "GET" });
    let response = sender.send_request(request.body(Empty::<&[u8]>::new()).unwrap());
    let mut message = pin!(async {
        let (head, body) = response.await.ok()?.into_parts();
        let body = body.collect().await.ok()?;
        let trailers = body.trailers().cloned().unwrap_or_default();
        Some(Message { body: body.to_bytes().into(), trailers, ..backend::from_hyper(&head) })
    });
    let mut connection = Some(Box::pin(connection));
    loop {
        connection.take_if(|connection| connection.as_mut().poll(cx).is_ready());
        if let Poll::Ready(message) = message.as_mut().poll(cx) {
            return message;
        }
    }
}

/// Gives `text` once a request has been written, and then ends.
struct Socket<'a> {
    text: &'a [u8],
    is_asked: bool,
}

impl Read for Socket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        mut buf: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.is_asked {
            return Poll::Pending;
        }
        let (piece, rest) = self.text.split_at(self.text.len().min(buf.remaining()));
        buf.put_slice(piece);
        self.text = rest;
        Poll::Ready(Ok(()))
    }
}

impl Write for Socket<'_> {
    fn poll_write(mut self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.is_asked = true;
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
