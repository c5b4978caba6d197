//! Finds each request line of an HTTP/1.1 connection.
//!
//! It follows only framing that can be read in one way. At anything else it stops changing bytes for good, so it
//! cannot take a part of a body for a request.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::mem::MaybeUninit;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, BytesMut};
use httparse::Status;
use larkwire_runtime::own_answers;
use larkwire_runtime::rewritten::{Rewrite, Step};

use super::RAW_TARGET;
use crate::target;

pub(in crate::tcp) const MAX_FIELDS: usize = 1000;
const MAX_CHUNK_LINE_BYTES: usize = 1024;
const LAST_CHUNK: &[u8] = b"0\r\n";

pub(in crate::tcp) struct Http1 {
    head_limit: usize,
    next: Part,
    position: Rc<Position>,
}

/// How far a connection has come, which hyper does not say.
#[derive(Default)]
pub(in crate::tcp) struct Position {
    /// What hyper has answered to a head that it could not read.
    pub(in crate::tcp) own_answer: Cell<Option<http::StatusCode>>,
    /// How many heads have gone to hyper.
    pub(in crate::tcp) heads: Cell<u64>,
    /// Whether a part of another has come.
    pub(in crate::tcp) is_in_head: Cell<bool>,
    /// Whether the end of the last one's request cannot be found.
    pub(in crate::tcp) is_lost: Cell<bool>,
    /// The admissions of requests whose responses may still be in hyper's buffer.
    pub(in crate::tcp) unflushed: RefCell<Vec<Rc<dyn Any>>>,
    /// A response that waits for hyper's buffer to empty.
    pub(in crate::tcp) flushing: RefCell<Option<Waker>>,
    /// The lines that belong after the last chunk, which hyper writes next.
    pub(in crate::tcp) trailers: Cell<Option<Vec<u8>>>,
    /// How many requests have been answered, and whether the last answer switched protocols.
    answered: Cell<(u64, bool)>,
    turn: Cell<Turn>,
    reader: Cell<Option<Waker>>,
}

/// Whose bytes hyper writes next. It is given a head only in its own turn, so its answer to one that it cannot read
/// never shares a write with the end of a response.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Turn {
    #[default]
    Hyper,
    Service,
    /// hyper has taken the whole response, and has yet to flush it.
    Ending,
}

/// Lasts while hyper has yet to take the end of a response.
pub(in crate::tcp) struct Answering(pub(in crate::tcp) Rc<Position>);

impl Answering {
    pub(in crate::tcp) fn begin(position: Rc<Position>) -> Self {
        position.turn.set(Turn::Service);
        Self(position)
    }
}

impl Drop for Answering {
    fn drop(&mut self) {
        self.0.turn.set(Turn::Ending);
    }
}

impl Position {
    pub(in crate::tcp) fn on_answer(&self, number: u64, switches: bool) {
        self.answered.set((number, switches));
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

#[derive(Clone, Copy)]
enum Part {
    /// Its end is not within so many bytes.
    Head(usize),
    /// The body of a length, where 0 is none.
    Body(u64),
    Chunk,
    /// A trailer, or the empty line after them.
    Trailer,
    /// The answer to the last request decides which protocol it is.
    Upgrade,
    Unknown,
}

impl Http1 {
    pub(in crate::tcp) fn new(head_limit: usize, position: Rc<Position>) -> Self {
        Self { head_limit, next: Part::Head(0), position }
    }

    fn head(&mut self, input: &mut BytesMut, searched: usize) -> Step {
        // RFC 9112 section 2.2. hyper would keep empty lines, and parse them all again for each that comes.
        let empty = input.iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count();
        if empty > 0 {
            input.advance(empty);
            return Step::Emit(Vec::new());
        }
        self.position.is_in_head.set(true);
        let ends = |&at: &usize| {
            input[at] == b'\n' && (input[..at].ends_with(b"\n\r") || input[..at].ends_with(b"\n"))
        };
        let Some(last) = (searched..input.len()).find(ends) else {
            self.next = Part::Head(input.len());
            let may_be_head = input.len() < self.head_limit && input[0].is_ascii_graphic();
            return if may_be_head { Step::NeedMore } else { Step::PASS_ALL };
        };
        let head = input.split_to(last + 1);
        let head = escape(&head).unwrap_or_else(|| head.to_vec());
        self.next = framing(&head).unwrap_or(Part::Unknown);
        self.position.heads.update(|heads| heads + 1);
        self.position.is_in_head.set(false);
        Step::Emit(head)
    }

    fn follow(&mut self, input: &mut BytesMut) -> Step {
        let line = || input.iter().position(|&byte| byte == b'\n').map(|end| &input[..=end]);
        let (length, next) = match self.next {
            Part::Head(searched) => return self.head(input, searched),
            Part::Upgrade | Part::Unknown => return Step::PASS_ALL,
            Part::Body(length) => (length, Part::Head(0)),
            Part::Chunk | Part::Trailer => match (line(), self.next) {
                (None, _) if input.len() < MAX_CHUNK_LINE_BYTES => return Step::NeedMore,
                (Some(b"\r\n"), Part::Trailer) => (2, Part::Head(0)),
                (Some(line), Part::Trailer) if line.ends_with(b"\r\n") => (line.len() as u64, Part::Trailer),
                (Some(line), Part::Chunk) => match httparse::parse_chunk_size(line) {
                    Ok(Status::Complete((length, 0))) => (length as u64, Part::Trailer),
                    Ok(Status::Complete((length, size))) => {
                        (size.saturating_add(length as u64 + 2), Part::Chunk)
                    }
                    _ => return Step::PASS_ALL,
                },
                _ => return Step::PASS_ALL,
            },
        };
        self.next = next;
        Step::Pass(length)
    }
}

impl Rewrite for Http1 {
    fn step(&mut self, input: &mut BytesMut) -> Step {
        let step = self.follow(input);
        if matches!(self.next, Part::Unknown) || matches!(step, Step::Pass(u64::MAX)) {
            self.position.is_lost.set(true);
        }
        step
    }

    fn poll_ready(&mut self, cx: &mut Context<'_>, has_input: bool) -> Poll<()> {
        if has_input && matches!(self.next, Part::Upgrade) {
            let (answered, switches) = self.position.answered.get();
            if answered < self.position.heads.get() {
                self.position.reader.set(Some(cx.waker().clone()));
                return Poll::Pending;
            }
            self.next = if switches { Part::Unknown } else { Part::Head(0) };
        }
        if has_input && matches!(self.next, Part::Head(_)) && self.position.turn.get() != Turn::Hyper {
            self.position.reader.set(Some(cx.waker().clone()));
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    fn replace(&mut self, next: &[u8]) -> Option<(usize, Vec<u8>)> {
        if self.position.turn.get() == Turn::Hyper {
            // That is the connection's last answer.
            self.position.turn.set(Turn::Service);
            let line = next.split_inclusive(|&byte| byte == b'\n').next()?;
            let status = line.split(|&byte| byte == b' ').nth(1);
            self.position.own_answer.set(status.and_then(|digits| digits.try_into().ok()));
            let (name, value) = own_answers::UNREADABLE_FIELD;
            return Some((line.len(), [line, format!("{name}: {value}\r\n").as_bytes()].concat()));
        }
        let lines = self.position.trailers.take().filter(|_| next.starts_with(LAST_CHUNK))?;
        Some((LAST_CHUNK.len(), [LAST_CHUNK, &lines].concat()))
    }

    fn on_flushed(&mut self) {
        let (_, has_switched) = self.position.answered.get();
        if self.position.turn.get() == Turn::Ending && !has_switched {
            self.position.turn.set(Turn::Hyper);
            self.position.reader.take().into_iter().for_each(Waker::wake);
        }
        self.position.flushing.take().into_iter().for_each(Waker::wake);
        // A response's body holds its admission until hyper has taken all of it.
        self.position.unflushed.borrow_mut().retain(|admission| Rc::strong_count(admission) > 1);
    }
}

/// The head with its target escaped, if that is needed.
fn escape(head: &[u8]) -> Option<Vec<u8>> {
    let (line, fields) = head.split_at(head.iter().position(|&byte| byte == b'\n')? + 1);
    let mut words = line.splitn(3, |&byte| byte == b' ');
    let (method, raw, version) = (words.next()?, words.next()?, words.next()?);
    let escaped = target::escape(raw)?;
    let parts: [&[u8]; _] =
        [method, b" ", escaped.as_bytes(), b" ", version, RAW_TARGET.as_bytes(), b": ", raw, b"\r\n", fields];
    Some(parts.concat())
}

/// What follows a head (RFC 9112 section 6.3).
fn framing(head: &[u8]) -> Option<Part> {
    let (mut request, mut fields) = (httparse::Request::new(&mut []), [MaybeUninit::uninit(); MAX_FIELDS]);
    let is_whole = request.parse_with_uninit_headers(head, &mut fields) == Ok(Status::Complete(head.len()));
    let mut framing = request.headers.iter().filter(|field| {
        ["content-length", "transfer-encoding", "upgrade"]
            .iter()
            .any(|name| name.eq_ignore_ascii_case(field.name))
    });
    match (framing.next(), framing.next()) {
        _ if !is_whole || request.method == Some("CONNECT") => None,
        (None, _) => Some(Part::Body(0)),
        (Some(field), None) if field.name.eq_ignore_ascii_case("upgrade") => Some(Part::Upgrade),
        (Some(field), None) if field.name.eq_ignore_ascii_case("content-length") => {
            str::from_utf8(field.value).ok()?.parse().ok().map(Part::Body)
        }
        (Some(field), None) if field.name.eq_ignore_ascii_case("transfer-encoding") => {
            field.value.eq_ignore_ascii_case(b"chunked").then_some(Part::Chunk)
        }
        _ => None,
    }
}
