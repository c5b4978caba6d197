//! Text that is spelled out, as a chain of pieces: each stretch goes in the narrowest code that
//! holds it. The size of a literal depends on that literal alone, so credentials may travel as one.

use std::ops::Range;

use super::alphabet::Alphabet;
use super::bits::{BitReader, Sink};
use super::id::IdForm;
use super::number::Format;
use super::pattern::{Hole, MAX_HOLES, Pattern};
use crate::Fault;
use crate::static_table::StaticIndex;

#[derive(Debug, Clone, Copy)]
enum Piece<'a> {
    Run(Alphabet, &'a [u8]),
    Uuid {
        upper: bool,
        id: u128,
    },
    HttpDate(u64),
    StaticName(StaticIndex),
    StaticValue(StaticIndex),
    /// Only in the pattern of an insert.
    Hole(Hole),
}

/// The kinds of piece that follow the ten alphabets.
const UUID: u64 = 10;
const HTTP_DATE: u64 = 11;
const STATIC_NAME: u64 = 12;
const STATIC_VALUE: u64 = 13;
const HOLE: u64 = 14;

/// Enough for the year 9999.
const DATE_BITS: u32 = 38;
/// About what it costs to break a text for another piece, and to take it up again.
const BREAK_BITS: usize = 24;
/// No shorter stretch saves that much.
const MIN_STRETCH: usize = 8;

pub(super) fn write_name(name: &[u8], out: &mut impl Sink) {
    match StaticIndex::with_name(name).first() {
        Some(&index) => Chain::write(out, |chain| chain.push(Piece::StaticName(index))),
        None => Chain::write(out, |chain| chain.plain(name)),
    }
}

pub(super) fn write_value(name: &[u8], value: &[u8], out: &mut impl Sink) {
    match StaticIndex::closest(name, value).filter(|index| index.value() == value && value.len() > 1) {
        Some(index) => Chain::write(out, |chain| chain.push(Piece::StaticValue(index))),
        None => Chain::write(out, |chain| chain.text(value)),
    }
}

pub(super) fn write_pattern(name: &[u8], pattern: &Pattern, out: &mut impl Sink) {
    if pattern.is_constant() {
        return write_value(name, &pattern.text, out);
    }
    Chain::write(out, |chain| {
        for (text, hole) in pattern.parts() {
            chain.text(text);
            chain.push(Piece::Hole(hole));
        }
        chain.text(pattern.tail());
    });
}

/// Appends a literal to `out`, which may grow to `room` bytes.
pub(super) fn read(input: &mut BitReader<'_>, out: &mut Vec<u8>, room: usize) -> Result<(), Fault> {
    read_chain(input, out, room, |_, _| Err(Fault::Malformed))
}

/// Reads a pattern with at most `room` bytes of text.
pub(super) fn read_pattern(input: &mut BitReader<'_>, room: usize) -> Result<Pattern, Fault> {
    let (mut text, mut holes) = (Vec::new(), Vec::new());
    read_chain(input, &mut text, room, |at, hole| {
        holes.push((u32::try_from(at).map_err(|_| Fault::EntryTooLarge)?, hole));
        if holes.len() > MAX_HOLES { Err(Fault::Malformed) } else { Ok(()) }
    })?;
    Ok(Pattern { text: text[..].into(), holes: holes.into() })
}

fn read_chain(
    input: &mut BitReader<'_>,
    out: &mut Vec<u8>,
    room: usize,
    mut hole: impl FnMut(usize, Hole) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let fixed = |input: &mut BitReader<'_>| StaticIndex::new(input.take(7)?).ok_or(Fault::NoSuchEntry);
    loop {
        match if input.flag()? { input.take(4)? } else { Alphabet::Text as u64 } {
            kind @ ..UUID => Alphabet::ALL[kind as usize].read(input.golomb(3)?, input, out)?,
            UUID => {
                let form = IdForm::Uuid { upper: input.flag()? };
                form.spell(form.read(input)?, out)?;
            }
            HTTP_DATE => Format::HttpDate.spell(input.take(DATE_BITS)?, out)?,
            STATIC_NAME => out.extend_from_slice(fixed(input)?.name()),
            STATIC_VALUE => out.extend_from_slice(fixed(input)?.value()),
            HOLE => hole(out.len(), Hole::read(input)?)?,
            _ => return Err(Fault::Malformed),
        }
        if out.len() > room {
            return Err(Fault::EntryTooLarge);
        } else if !input.flag()? {
            return Ok(());
        }
    }
}

/// Writes pieces, each followed by a flag that says whether another follows.
struct Chain<'a, S> {
    out: &'a mut S,
    started: bool,
}

impl<S: Sink> Chain<'_, S> {
    fn write(out: &mut S, fill: impl FnOnce(&mut Chain<'_, S>)) {
        let mut chain = Chain { out, started: false };
        fill(&mut chain);
        if !chain.started {
            chain.push(Piece::Run(Alphabet::Text, b""));
        }
        chain.out.flag(false);
    }

    /// Cuts `text` into pieces.
    fn text(&mut self, text: &[u8]) {
        if let Some((date, _)) = Format::HttpDate.parse(text).filter(|&(_, len)| len == text.len()) {
            return self.push(Piece::HttpDate(date));
        }
        let mut written = 0;
        self.stretches(text, 0..text.len(), &mut written, &[b"-_+/", b"-_", b""]);
        self.plain(&text[written..]);
    }

    /// Looks at each stretch of letters, digits and `joiners[0]`. It becomes a piece if that pays
    /// more than looking inside it would.
    fn stretches(&mut self, text: &[u8], within: Range<usize>, written: &mut usize, joiners: &[&[u8]]) {
        let Some((joining, finer)) = joiners.split_first() else { return };
        let mut start = within.start;
        for stretch in text[within].split(|byte| !byte.is_ascii_alphanumeric() && !joining.contains(byte)) {
            let range = start..start + stretch.len();
            start = range.end + 1;
            if stretch.len() < MIN_STRETCH {
                continue;
            }
            match packed(stretch) {
                Some(piece) => {
                    self.plain(&text[*written..range.start]);
                    self.push(piece);
                    *written = range.end;
                }
                None => self.stretches(text, range, written, finer),
            }
        }
    }

    fn plain(&mut self, text: &[u8]) {
        if !text.is_empty() {
            let alphabet = Alphabet::best(&[text]);
            let pays = alphabet.bits(text) + 4 < Alphabet::Text.bits(text);
            self.push(Piece::Run(if pays { alphabet } else { Alphabet::Text }, text));
        }
    }

    fn push(&mut self, piece: Piece<'_>) {
        let out = &mut *self.out;
        if std::mem::replace(&mut self.started, true) {
            out.flag(true);
        }
        match piece {
            Piece::Run(Alphabet::Text, _) => out.flag(false),
            Piece::Run(alphabet, _) => out.put(1 << 4 | alphabet as u64, 5),
            Piece::Uuid { .. } => out.put(1 << 4 | UUID, 5),
            Piece::HttpDate(_) => out.put(1 << 4 | HTTP_DATE, 5),
            Piece::StaticName(_) => out.put(1 << 4 | STATIC_NAME, 5),
            Piece::StaticValue(_) => out.put(1 << 4 | STATIC_VALUE, 5),
            Piece::Hole(_) => out.put(1 << 4 | HOLE, 5),
        }
        match piece {
            Piece::Run(alphabet, text) => {
                out.golomb(text.len(), 3);
                alphabet.write(text, out);
            }
            Piece::Uuid { upper, id } => {
                out.flag(upper);
                IdForm::Uuid { upper }.write(id, out);
            }
            Piece::HttpDate(date) => out.wide(date.into(), DATE_BITS),
            Piece::StaticName(index) | Piece::StaticValue(index) => out.put(index.get(), 7),
            Piece::Hole(hole) => hole.write(out),
        }
    }
}

/// The piece that codes `stretch` in fewer bits than text does, if there is one.
fn packed(stretch: &[u8]) -> Option<Piece<'_>> {
    let uuid = |upper| IdForm::Uuid { upper }.parse(stretch).map(|(id, _)| Piece::Uuid { upper, id });
    if stretch.len() == 36
        && let Some(piece) = uuid(false).or_else(|| uuid(true))
    {
        return Some(piece);
    }
    let alphabet = Alphabet::best(&[stretch]);
    (alphabet.bits(stretch) + BREAK_BITS < Alphabet::Text.bits(stretch))
        .then_some(Piece::Run(alphabet, stretch))
}
