//! Decodes each header block of an HTTP/2 connection, and hands it on as plain literals.
//!
//! h2 drops the fields of trailers that are past its limit, and says nothing. It also refuses some paths. Neither can
//! be mended in place, since the peer's table would then differ from h2's.
//!
//! h2 also ends a connection at the 101st empty DATA frame in its life. Those are legal, and serve some peers as
//! heartbeats. So it never sees them, nor any padding. The credit that padding took is given back from here, as is
//! that by which a stream's window grows (`credit`).

use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::{Buf, BytesMut};
use larkwire_h3::qpack::hpack::{Decoder, Skimmer, put_literal};
use tokio::io::{AsyncRead, AsyncWrite};

use super::credit::Credit;
use super::fields::Check;
use super::never_indexed;
use crate::own_answers::CUT_OFF;
use crate::rewritten::{Rewrite, Rewritten, Step};

// RFC 9113 sections 3.4, 4.1, 4.2, 6.2, 6.5 and 6.10.
const PREFACE_BYTES: u64 = 24;
const FRAME_HEADER_BYTES: usize = 9;
const MAX_FRAME_BYTES: usize = 16_384;
const DATA: u8 = 0x0;
const HEADERS: u8 = 0x1;
const RST_STREAM: u8 = 0x3;
const SETTINGS: u8 = 0x4;
const WINDOW_UPDATE: u8 = 0x8;
const CONTINUATION: u8 = 0x9;
const END_STREAM: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;
const SETTINGS_ACK: [u8; FRAME_HEADER_BYTES] = [0, 0, 0, SETTINGS, 0x1, 0, 0, 0, 0];
const SETTING_BYTES: usize = 6;
const INITIAL_WINDOW_SIZE: [u8; 2] = [0, 0x4];
/// More credit than a connection can have, twice over, at which h2 ends it with FLOW_CONTROL_ERROR.
const TOO_MUCH_CREDIT: [[u8; 13]; 2] = [[0, 0, 4, WINDOW_UPDATE, 0, 0, 0, 0, 0, 0x7f, 0xff, 0xff, 0xff]; 2];
/// More streams than a connection can have open. A peer that is owed credit on so many is left to h2.
const MAX_OWED_STREAMS: usize = 1024;
const FIELD_OVERHEAD: usize = 32;
const USUAL_SECTION_BYTES: usize = 2048;
/// The field of a request whose own head was past the limit, which the server must refuse. h2 would answer that
/// by itself, with no verdict.
pub const TOO_LARGE: &str = "larkwire-head-too-large";
/// A block that is too long to keep is read on up to this, so that it fails alone. Chromium sends URLs of up to 2 MiB.
const FLOOD_BYTES: usize = 16 << 20;
/// A real block of that length comes in long frames.
const LEAST_SKIMMED_FRAME_BYTES: usize = 1024;
/// Empties the table, which is right whatever size the peer has last asked for (RFC 7541 section 4.2).
const NO_TABLE: u8 = 0x20;
/// A reference to entry 0, at which h2 ends the connection with the proper GOAWAY.
const BAD_BLOCK: [u8; 1] = [0x80];

/// Wraps a client's connection to an HTTP/2 server, so that trailers of `section_limit` bytes or more fail their
/// stream. By itself h2 would pass on a part of them as the whole. A proxy can use this towards its backends, and must
/// then pass each head to [`mark_never_indexed`](super::mark_never_indexed).
pub fn check_http2_sections<T>(io: T, section_limit: usize) -> impl AsyncRead + AsyncWrite + Unpin + Send
where
    T: AsyncRead + AsyncWrite + Unpin + Send,
{
    observe_http2(io, section_limit, (), Credit::default())
}

/// The same, and tells `observer` of the frames that pass. It gives the `credit` of bodies that are
/// [received](super::receive::start_growing) with that.
pub fn observe_http2<T, O>(
    io: T,
    section_limit: usize,
    observer: O,
    credit: Credit,
) -> impl AsyncRead + AsyncWrite + Unpin + Send
where
    T: AsyncRead + AsyncWrite + Unpin + Send,
    O: Observer + Unpin + Send,
{
    Rewritten::new(io, Sections::new(section_limit, observer, credit, None))
}

/// What an end wants to know of its connection, and h2 does not say.
pub trait Observer {
    /// Whether a block on this stream is a request's head.
    fn opens(&self, _id: u32) -> bool {
        false
    }

    /// Whether any other block may be kept, which has so many fields and bytes.
    fn has_room(&self, _id: u32, _fields: usize, _bytes: usize) -> bool {
        true
    }

    /// Either end has reset the stream.
    fn on_reset(&self, _id: u32) {}

    /// This end has reset a stream, with that error code.
    fn on_reset_written(&self, _code: u8) {}

    /// A frame of any kind has come.
    fn on_frame_read(&self) {}

    /// It is a head, data or trailers.
    fn on_message_read(&self) {}

    /// A frame of data has left.
    fn on_data_written(&self) {}

    /// A head or trailers have begun to leave. Nothing can overtake the rest of them.
    fn on_section_written(&self, _id: u32) {}

    /// The last frame of a stream has left.
    fn on_end_written(&self, _id: u32) {}

    /// The connection is closing. Gives the streams of writes that may have run, and have had no final head.
    fn take_unanswered_writes(&self) -> Vec<u32> {
        Vec::new()
    }
}

impl Observer for () {}

impl<O: Observer> Observer for Rc<O> {
    fn opens(&self, id: u32) -> bool {
        O::opens(self, id)
    }

    fn has_room(&self, id: u32, fields: usize, bytes: usize) -> bool {
        O::has_room(self, id, fields, bytes)
    }

    fn on_reset(&self, id: u32) {
        O::on_reset(self, id);
    }

    fn on_reset_written(&self, code: u8) {
        O::on_reset_written(self, code);
    }

    fn on_data_written(&self) {
        O::on_data_written(self);
    }

    fn on_section_written(&self, id: u32) {
        O::on_section_written(self, id);
    }

    fn on_end_written(&self, id: u32) {
        O::on_end_written(self, id);
    }

    fn take_unanswered_writes(&self) -> Vec<u32> {
        O::take_unanswered_writes(self)
    }
}

/// The field that is to carry a path as it came, and what gives the path in its place.
type Escape = (&'static str, fn(&[u8]) -> Option<String>);

pub struct Sections<O> {
    section_limit: usize,
    observer: O,
    /// Only a server has it.
    escape: Option<Escape>,
    is_past_preface: bool,
    ack: Ack,
    decoder: Decoder,
    /// A block whose last frame has yet to come.
    open: Option<Block>,
    /// h2 would read on, and keep any number of heads that nobody has found room for.
    has_passed_head: bool,
    /// The start of the frame header that is being written, and how many bytes come before that.
    written: (Vec<u8>, usize),
    is_writing_reset: bool,
    credit: Credit,
    /// The size to announce in place of h2's, until that is done.
    unannounced_window: Option<u32>,
}

/// A client's acknowledgement of the server's settings. h2 enforces the default window until it has one, but a client
/// may use the announced window first. So h2 is given one at once, and never sees the real one.
#[derive(PartialEq)]
enum Ack {
    ToGive,
    ToDrop,
    Done,
}

struct Block {
    stream: [u8; 4],
    flags: u8,
    bytes: Vec<u8>,
    /// It takes the place of `bytes` once those are too many.
    skimmer: Option<Skimmer>,
    /// With the frames' headers, so that empty ones count.
    wire_bytes: usize,
}

impl<O: Observer> Sections<O> {
    pub fn from_client(section_limit: usize, observer: O, credit: Credit, escape: Escape) -> Self {
        Self::new(section_limit, observer, credit, Some(escape))
    }

    fn new(section_limit: usize, observer: O, credit: Credit, escape: Option<Escape>) -> Self {
        let is_client = escape.is_none();
        Self {
            is_writing_reset: false,
            section_limit,
            observer,
            escape,
            is_past_preface: is_client,
            ack: if is_client { Ack::Done } else { Ack::ToGive },
            decoder: Decoder::default(),
            open: None,
            has_passed_head: false,
            written: (Vec::new(), if is_client { PREFACE_BYTES as usize } else { 0 }),
            unannounced_window: credit.first_window(),
            credit,
        }
    }

    /// Takes the padding off the DATA frame of this `length` at the start of `input`, and drops it if it says nothing.
    fn trim_data(&mut self, input: &mut BytesMut, length: usize, flags: u8, id: u32) -> Option<Step> {
        if self.credit.is_overdrawn() {
            return Some(Step::Emit(TOO_MUCH_CREDIT.concat()));
        }
        let is_last = flags & END_STREAM != 0;
        let is_plain = flags & PADDED == 0 && (length > 0 || is_last);
        if is_plain || id == 0 || self.credit.streams_owed() > MAX_OWED_STREAMS {
            return None;
        }
        let Some(mut data) = input.get(FRAME_HEADER_BYTES..FRAME_HEADER_BYTES + length) else {
            return Some(Step::NeedMore);
        };
        if flags & PADDED != 0 {
            let padding = *data.split_off_first()?;
            data = &data[..data.len().checked_sub(padding.into())?];
            self.credit.give(0, u32::from(padding) + 1);
            if !is_last {
                self.credit.give(id, u32::from(padding) + 1);
            }
        }
        let mut frame = Vec::new();
        if is_last || !data.is_empty() {
            frame.extend_from_slice(&(data.len() as u32).to_be_bytes()[1..]);
            frame.extend([DATA, flags & END_STREAM]);
            frame.extend(id.to_be_bytes());
            frame.extend_from_slice(data);
        }
        input.advance(FRAME_HEADER_BYTES + length);
        Some(Step::Emit(frame))
    }

    /// Takes in a frame of a block. `None` is an error of the connection.
    fn add(&mut self, kind: u8, flags: u8, stream: [u8; 4], mut payload: &[u8]) -> Option<Vec<u8>> {
        let wire_bytes = FRAME_HEADER_BYTES + payload.len();
        let mut block = match self.open.take() {
            Some(block) => Some(block).filter(|block| kind == CONTINUATION && block.stream == stream)?,
            None => {
                let padding = if flags & PADDED == 0 { 0 } else { *payload.split_off_first()? };
                let start = if flags & PRIORITY == 0 { 0 } else { 5 };
                payload = payload.get(start..payload.len().checked_sub(padding.into())?)?;
                Block { stream, flags: flags & END_STREAM, bytes: Vec::new(), skimmer: None, wire_bytes: 0 }
            }
        };
        block.bytes.extend_from_slice(payload);
        block.wire_bytes += wire_bytes;
        let is_last = flags & END_HEADERS != 0;
        if block.wire_bytes > self.section_limit.saturating_mul(4) {
            if block.wire_bytes > FLOOD_BYTES || !is_last && wire_bytes < LEAST_SKIMMED_FRAME_BYTES {
                return None;
            }
            let piece = std::mem::take(&mut block.bytes);
            block.skimmer.get_or_insert_default().feed(&mut self.decoder, &piece).ok()?;
        }
        if !is_last {
            self.open = Some(block);
            return Some(Vec::new());
        }
        let id = stream_id(stream);
        let is_head = self.observer.opens(id);
        self.has_passed_head = is_head;
        let literals = match block.skimmer {
            Some(skimmer) => skimmer.finish().ok().map(|()| too_large(is_head)),
            None => self.spell_out(id, is_head, &block.bytes),
        };
        Some(frames(stream, block.flags, &literals?))
    }

    /// Gives the section, or what stands for it if it cannot be passed on.
    fn spell_out(&mut self, id: u32, is_head: bool, block: &[u8]) -> Option<Vec<u8>> {
        let mut check = Check::default();
        let (escape, mut fields) = (self.escape.filter(|_| is_head), 0);
        let mut literals = Vec::with_capacity(USUAL_SECTION_BYTES);
        let (mut room, mut raw_target) = (Some(self.section_limit), None);
        let mut put = |name: &[u8], value: &[u8], never_indexed| {
            let Some(left) = room else { return false };
            fields += 1;
            room = left.checked_sub(name.len() + value.len() + FIELD_OVERHEAD);
            if room.is_some() {
                check.field(name, value);
                put_literal(&mut literals, name, value, never_indexed);
            }
            room.is_some()
        };
        let (mut has_path, mut marked) = (false, never_indexed::Names::default());
        let decoded = self.decoder.decode(block, |name, value, never_indexed| {
            let is_path = name == b":path" && !std::mem::replace(&mut has_path, true);
            match escape.filter(|_| is_path).and_then(|(field, escape)| Some((field, escape(value)?))) {
                Some((field, escaped)) => {
                    raw_target = Some((field, value.to_vec()));
                    put(name, escaped.as_bytes(), never_indexed);
                }
                None if name == never_indexed::FIELD.as_bytes() => {}
                None => {
                    if put(name, value, never_indexed) && never_indexed {
                        marked.add(name);
                    }
                }
            }
        });
        raw_target.inspect(|(field, raw)| _ = put(field.as_bytes(), raw, false));
        marked.into_value().inspect(|names| _ = put(never_indexed::FIELD.as_bytes(), names, false));
        decoded.ok()?;
        // To h2, a section of exactly the limit is past it.
        if room <= Some(0) {
            return Some(too_large(is_head));
        }
        if check.has_failed() || !is_head && !self.observer.has_room(id, fields, literals.len()) {
            return Some(malformed());
        }
        Some(literals)
    }
}

impl<O: Observer> Rewrite for Sections<O> {
    fn step(&mut self, input: &mut BytesMut) -> Step {
        if !std::mem::replace(&mut self.is_past_preface, true) {
            return Step::Pass(PREFACE_BYTES);
        }
        let Some(&[a, b, c, kind, flags, ref stream @ ..]) = input.first_chunk::<FRAME_HEADER_BYTES>() else {
            return Step::NeedMore;
        };
        let (length, stream) = (u32::from_be_bytes([0, a, b, c]) as usize, *stream);
        if length > MAX_FRAME_BYTES {
            return Step::PASS_ALL;
        }
        self.observer.on_frame_read();
        if kind == DATA || kind == HEADERS {
            self.observer.on_message_read();
        }
        if input.starts_with(&SETTINGS_ACK) {
            self.credit.on_settings_acknowledged();
        }
        if self.ack == Ack::ToGive && kind == SETTINGS {
            if input.len() < FRAME_HEADER_BYTES + length {
                return Step::NeedMore;
            }
            self.ack = Ack::ToDrop;
            return Step::Emit([&input.split_to(FRAME_HEADER_BYTES + length)[..], &SETTINGS_ACK].concat());
        }
        if self.ack == Ack::ToDrop && self.open.is_none() && input.starts_with(&SETTINGS_ACK) {
            self.ack = Ack::Done;
            input.advance(FRAME_HEADER_BYTES);
            return Step::Emit(Vec::new());
        }
        if kind != HEADERS && self.open.is_none() {
            if kind == RST_STREAM {
                self.credit.cancel(stream_id(stream));
                self.observer.on_reset(stream_id(stream));
            }
            let skipped = (kind == DATA).then(|| self.trim_data(input, length, flags, stream_id(stream)));
            return skipped.flatten().unwrap_or(Step::Pass((FRAME_HEADER_BYTES + length) as u64));
        }
        if input.len() < FRAME_HEADER_BYTES + length {
            return Step::NeedMore;
        }
        let frame = input.split_to(FRAME_HEADER_BYTES + length);
        let added = self.add(kind, flags, stream, &frame[FRAME_HEADER_BYTES..]);
        Step::Emit(added.unwrap_or_else(|| frames(stream, 0, &BAD_BLOCK)))
    }

    fn poll_ready(&mut self, cx: &mut Context<'_>, _: bool) -> Poll<()> {
        self.credit.wake_by(cx.waker());
        if std::mem::take(&mut self.has_passed_head) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// h2's first frame is its settings.
    fn replace(&mut self, bytes: &[u8]) -> Option<(usize, Vec<u8>)> {
        let window = self.unannounced_window?;
        if self.written.1 > 0 {
            return None;
        }
        let &[a, b, c, SETTINGS, ..] = bytes else { return None };
        let mut frame = bytes.get(..FRAME_HEADER_BYTES + u32::from_be_bytes([0, a, b, c]) as usize)?.to_vec();
        for setting in frame[FRAME_HEADER_BYTES..].as_chunks_mut::<SETTING_BYTES>().0 {
            if setting.starts_with(&INITIAL_WINDOW_SIZE) {
                setting[INITIAL_WINDOW_SIZE.len()..].copy_from_slice(&window.to_be_bytes());
            }
        }
        self.unannounced_window = None;
        self.credit.on_settings_sent();
        Some((frame.len(), frame))
    }

    fn append(&mut self) -> Vec<u8> {
        let update = |(id, credit): (u32, u32)| {
            [&[0, 0, 4, WINDOW_UPDATE, 0][..], &id.to_be_bytes(), &credit.to_be_bytes()].concat()
        };
        self.credit.take_owed().into_iter().flat_map(update).collect()
    }

    /// However h2 has come to close, it has dropped what was open. Its GOAWAY has counted those streams in.
    fn last_words(&mut self) -> Vec<u8> {
        let mut head = vec![NO_TABLE];
        head.extend(literals([(":status", "502")].iter().chain(CUT_OFF.fields)));
        let answer = |id: u32| frames(id.to_be_bytes(), END_STREAM, &head);
        self.observer.take_unanswered_writes().into_iter().flat_map(answer).collect()
    }

    fn on_written(&mut self, mut bytes: &[u8]) {
        let (header, skip) = &mut self.written;
        while !bytes.is_empty() {
            let skipped = bytes.len().min(*skip);
            // Each code that h2 sends fits the frame's last byte.
            if skipped == *skip && std::mem::take(&mut self.is_writing_reset) {
                self.observer.on_reset_written(bytes[skipped - 1]);
            }
            (*skip, bytes) = (*skip - skipped, &bytes[skipped..]);
            let (part, rest) = bytes.split_at(bytes.len().min(FRAME_HEADER_BYTES - header.len()));
            header.extend_from_slice(part);
            bytes = rest;
            let Some(&[a, b, c, kind, flags, stream @ ..]) = header.first_chunk::<FRAME_HEADER_BYTES>()
            else {
                return;
            };
            header.clear();
            *skip = u32::from_be_bytes([0, a, b, c]) as usize;
            if kind == DATA {
                self.observer.on_data_written();
            } else if kind == HEADERS {
                self.observer.on_section_written(stream_id(stream));
            }
            match kind {
                DATA | HEADERS if flags & END_STREAM != 0 => self.observer.on_end_written(stream_id(stream)),
                RST_STREAM => {
                    self.is_writing_reset = true;
                    self.credit.cancel(stream_id(stream));
                    self.observer.on_reset(stream_id(stream));
                }
                _ => {}
            }
        }
    }
}

/// Stands for a section that is past the limit.
fn too_large(is_head: bool) -> Vec<u8> {
    if !is_head {
        return malformed();
    }
    literals(&[(":method", "POST"), (":scheme", "https"), (":path", "/"), (TOO_LARGE, "")])
}

/// A section at which h2 resets its stream, and no other.
fn malformed() -> Vec<u8> {
    literals(&[("connection", "close")])
}

fn literals<'a>(fields: impl IntoIterator<Item = &'a (&'a str, &'a str)>) -> Vec<u8> {
    let mut block = Vec::new();
    for (name, value) in fields {
        put_literal(&mut block, name.as_bytes(), value.as_bytes(), false);
    }
    block
}

/// Leaves out the reserved bit.
fn stream_id(bytes: [u8; 4]) -> u32 {
    u32::from_be_bytes(bytes) & (u32::MAX >> 1)
}

fn frames(stream: [u8; 4], mut flags: u8, mut block: &[u8]) -> Vec<u8> {
    let (mut frames, mut kind) = (Vec::with_capacity(block.len() + FRAME_HEADER_BYTES), HEADERS);
    loop {
        let (piece, rest) = block.split_at(block.len().min(MAX_FRAME_BYTES));
        frames.extend_from_slice(&(piece.len() as u32).to_be_bytes()[1..]);
        frames.extend([kind, if rest.is_empty() { flags | END_HEADERS } else { flags }]);
        frames.extend(stream);
        frames.extend_from_slice(piece);
        if rest.is_empty() {
            return frames;
        }
        (block, kind, flags) = (rest, CONTINUATION, 0);
    }
}
