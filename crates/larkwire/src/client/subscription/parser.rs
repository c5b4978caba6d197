//! The grammar of an event stream (HTML Living Standard, section 9.2.6). It reads any bytes, cut anywhere.

use std::mem::take;
use std::time::Duration;

/// The most that one event may hold: its data, type and ID, with the line that is being read.
pub const MAX_EVENT_BYTES: usize = 8 << 20;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// What a stream says.
#[derive(Debug, PartialEq)]
pub(super) enum Item {
    Block(Block),
    Retry(Duration),
}

/// The fields before a blank line. With no data it is no event, but its ID counts.
#[derive(Debug, Default, PartialEq, Hash)]
pub(super) struct Block {
    pub(super) id: Option<String>,
    pub(super) kind: String,
    pub(super) data: Option<String>,
}

#[derive(Debug, PartialEq)]
pub(super) struct TooLong;

/// Reads one stream. A block that the stream's end cuts short is dropped with it.
#[derive(Default)]
pub(super) struct Parser {
    /// The start of a line whose end has yet to come.
    line: Vec<u8>,
    block: Block,
    has_read_a_line: bool,
    /// A line feed that comes next belongs to the last line's end.
    follows_a_return: bool,
}

impl Parser {
    /// Takes bytes off `input` until they make an item.
    pub(super) fn read(&mut self, input: &mut &[u8]) -> Result<Option<Item>, TooLong> {
        while let Some(&first) = input.first() {
            if take(&mut self.follows_a_return) && first == b'\n' {
                *input = &input[1..];
                continue;
            }
            let end = memchr::memchr2(b'\r', b'\n', input);
            let text = &input[..end.unwrap_or(input.len())];
            if self.block.size() + self.line.len() + text.len() > MAX_EVENT_BYTES {
                return Err(TooLong);
            }
            let Some(end) = end else {
                self.line.extend_from_slice(take(input));
                break;
            };
            self.follows_a_return = input[end] == b'\r';
            *input = &input[end + 1..];
            let item = if self.line.is_empty() {
                self.on_line(text)
            } else {
                let mut line = take(&mut self.line);
                line.extend_from_slice(text);
                self.on_line(&line)
            };
            if item.is_some() {
                return Ok(item);
            }
        }
        Ok(None)
    }

    fn on_line(&mut self, mut line: &[u8]) -> Option<Item> {
        if !std::mem::replace(&mut self.has_read_a_line, true) {
            line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
        }
        if line.is_empty() {
            let block = take(&mut self.block);
            return (block.id.is_some() || block.data.is_some()).then_some(Item::Block(block));
        }
        let (name, value) = match memchr::memchr(b':', line) {
            Some(colon) => (&line[..colon], &line[colon + 1..]),
            None => (line, &[][..]),
        };
        let value = value.strip_prefix(b" ").unwrap_or(value);
        let text = || String::from_utf8_lossy(value);
        match name {
            b"data" => match &mut self.block.data {
                Some(data) => data.extend(["\n", &text()]),
                None => self.block.data = Some(text().into_owned()),
            },
            b"event" => self.block.kind = text().into_owned(),
            b"id" if !value.contains(&0) => self.block.id = Some(text().into_owned()),
            b"retry" if !value.is_empty() && value.iter().all(u8::is_ascii_digit) => {
                return Some(Item::Retry(Duration::from_millis(text().parse().unwrap_or(u64::MAX))));
            }
            // A comment has an empty name.
            _ => {}
        }
        None
    }
}

impl Block {
    fn size(&self) -> usize {
        self.kind.len() + [&self.id, &self.data].into_iter().flatten().map(String::len).sum::<usize>()
    }
}
