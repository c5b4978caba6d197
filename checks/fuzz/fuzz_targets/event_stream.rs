//! An event stream reads as the standard's own steps say, wherever it is cut.

#![no_main]

use std::time::Duration;

#[path = "../../../crates/larkwire/src/client/subscription/parser.rs"]
mod parser;

use parser::{Block, Item, Parser};

/// Decodes the whole stream first, and then splits it into lines.
fn read_whole(stream: &[u8]) -> Vec<Item> {
    let text = String::from_utf8_lossy(stream);
    let text = text.strip_prefix('\u{feff}').unwrap_or(&text).replace("\r\n", "\n").replace('\r', "\n");
    let mut items = Vec::new();
    let mut block = Block::default();
    for line in text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
        let (name, value) = line.split_once(':').unwrap_or((line, ""));
        let value = value.strip_prefix(' ').unwrap_or(value);
        match name {
            "" if line.is_empty() => {
                let mut block = std::mem::take(&mut block);
                block.data.as_mut().and_then(String::pop);
                if block.id.is_some() || block.data.is_some() {
                    items.push(Item::Block(block));
                }
            }
            "event" => block.kind = value.into(),
            "data" => block.data.get_or_insert_default().extend([value, "\n"]),
            "id" if !value.contains('\0') => block.id = Some(value.into()),
            "retry" if !value.is_empty() && value.chars().all(|it| it.is_ascii_digit()) => {
                items.push(Item::Retry(Duration::from_millis(value.parse().unwrap_or(u64::MAX))));
            }
            _ => {}
        }
    }
    items
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&size, stream)) = input.split_first() else { return };
    let mut parser = Parser::default();
    let mut items = Vec::new();
    for mut piece in stream.chunks(usize::from(size) + 1) {
        while let Some(item) = parser.read(&mut piece).expect("the input is short") {
            items.push(item);
        }
    }
    assert_eq!(items, read_whole(stream));
});
