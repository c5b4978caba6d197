//! `larkwire qpack`: the offline interop format of <https://github.com/qpackers/qifs>.
//!
//! A QIF file holds one `name<TAB>value` a line, with a blank line after each list. An encoded file
//! holds records of a big-endian 64-bit stream number, a 32-bit length and that many bytes.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use bytes::{Buf, BufMut, Bytes};
use larkwire_qpack::{Decoder, Encoder, Error, Fault, Field, Hints, Limits, StreamId};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Which way to convert
    direction: Direction,
    /// The decoder's table capacity
    #[arg(long, value_name = "N")]
    table_bytes: u32,
    /// How many streams may wait for inserts at once
    #[arg(long, value_name = "N")]
    blocked_streams: u16,
    /// Encode as if each list were acknowledged at once, instead of never
    #[arg(long)]
    ack: bool,
    /// Use compact blocks, which only Larkwire can decode
    #[arg(long)]
    compact: bool,
    /// The file to read
    #[arg(value_name = "IN")]
    input: PathBuf,
    /// The file to write
    #[arg(value_name = "OUT")]
    output: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Direction {
    /// From header lists (QIF) to records
    Encode,
    /// From records to header lists (QIF), in stream order
    Decode,
}

const ENCODER_STREAM: u64 = 0;
const MAX_LIST_BYTES: usize = 64 << 20;

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let limits = Limits {
        table_bytes: args.table_bytes as usize,
        blocked_streams: args.blocked_streams.into(),
        section_bytes: MAX_LIST_BYTES,
        compact: args.compact,
    };
    let input = fs::read(&args.input).with_context(|| format!("cannot read {}", args.input.display()))?;
    let output = match args.direction {
        Direction::Encode => read_qif(input.into()).and_then(|lists| encode(&lists, limits, args.ack)),
        Direction::Decode => decode(&input, limits).and_then(|lists| write_qif(&lists)),
    };
    let output = output.with_context(|| args.input.display().to_string())?;
    fs::write(&args.output, output).with_context(|| format!("cannot write {}", args.output.display()))?;
    Ok(ExitCode::SUCCESS)
}

fn encode(lists: &[Vec<Field>], limits: Limits, ack: bool) -> anyhow::Result<Vec<u8>> {
    let (mut encoder, mut decoder) = (Encoder::offline(limits), Decoder::offline(limits));
    let mut records = Vec::new();
    for (stream, list) in (1..).map(StreamId).zip(lists) {
        let (mut block, mut instructions, mut feedback) = (Vec::new(), Vec::new(), Vec::new());
        encoder.encode(stream, list, Hints::default(), &mut block, &mut instructions);
        for (number, bytes) in [(ENCODER_STREAM, &instructions), (stream.0, &block)] {
            if !bytes.is_empty() {
                records.put_u64(number);
                records.put_u32(bytes.len().try_into()?);
                records.put_slice(bytes);
            }
        }
        if ack {
            decoder.on_encoder_stream(&instructions)?;
            let section = decoder.begin(stream, &block)?.ok_or(Error::Block(Fault::Truncated))?;
            decoder.decode(section, &block)?;
            decoder.take_instructions(&mut feedback);
            encoder.on_decoder_stream(&feedback)?;
        }
    }
    Ok(records)
}

fn decode(mut records: &[u8], limits: Limits) -> anyhow::Result<Vec<Vec<Field>>> {
    let mut decoder = Decoder::offline(limits);
    let (mut lists, mut blocked) = (Vec::new(), HashMap::new());
    while !records.is_empty() {
        let (number, bytes) =
            next_record(&mut records).context("a record is cut short: is this an encoded file?")?;
        let mut ready = Vec::new();
        if number == ENCODER_STREAM {
            decoder.on_encoder_stream(bytes)?;
            ready.extend(
                std::iter::from_fn(|| decoder.next_unblocked()).filter_map(|id| blocked.remove_entry(&id)),
            );
        } else {
            let stream = StreamId(number);
            ensure!(!blocked.contains_key(&stream), "stream {number} has a second block while it is blocked");
            let section = decoder
                .begin(stream, bytes)
                .and_then(|section| section.ok_or(Error::Block(Fault::Truncated)));
            match section.with_context(|| format!("stream {number}"))? {
                section if decoder.is_ready(&section) => ready.push((stream, (section, bytes))),
                section => drop(blocked.insert(stream, (section, bytes))),
            }
        }
        for (stream, (section, block)) in ready {
            lists.push((
                stream,
                decoder.decode(section, block).with_context(|| format!("stream {}", stream.0))?,
            ));
        }
    }
    if let Some(StreamId(number)) = blocked.keys().min() {
        bail!("stream {number} waits for inserts that never come: is --table-bytes what the encoder used?");
    }
    ensure!(!decoder.is_mid_instruction(), "the encoder stream ends in the middle of an instruction");
    lists.sort_by_key(|&(stream, _)| stream);
    Ok(lists.into_iter().map(|(_, list)| list).collect())
}

fn next_record<'a>(records: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (number, len) = (records.try_get_u64().ok()?, records.try_get_u32().ok()?);
    Some((number, records.split_off(..len as usize)?))
}

fn read_qif(file: Bytes) -> anyhow::Result<Vec<Vec<Field>>> {
    ensure!(!matches!(file[..], [0xff, 0xfe, ..] | [0xfe, 0xff, ..]), "the file is UTF-16: save it as UTF-8");
    let text = file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&file);
    let mut lists = vec![Vec::new()];
    for (number, line) in (1..).zip(text.split(|&byte| byte == b'\n')) {
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        ensure!(!line.contains(&b'\r'), "line {number} holds a carriage return: end lines with LF or CRLF");
        match (line.iter().position(|&byte| byte == b'\t'), lists.last_mut()) {
            _ if line.starts_with(b"#") => {}
            _ if line.trim_ascii().is_empty() => lists.push(Vec::new()),
            (Some(tab), Some(list)) => {
                list.push(Field::new(file.slice_ref(&line[..tab]), file.slice_ref(&line[tab + 1..])))
            }
            _ => bail!("line {number} has no tab between the name and the value"),
        }
    }
    lists.retain(|list| !list.is_empty());
    Ok(lists)
}

fn write_qif(lists: &[Vec<Field>]) -> anyhow::Result<Vec<u8>> {
    let mut text = Vec::new();
    for list in lists {
        for Field { name, value, .. } in list {
            let breaks = name.iter().chain(value).any(|byte| b"\r\n".contains(byte));
            let misread = breaks || name.contains(&b'\t') || name.starts_with(b"#");
            ensure!(!misread, "the field \"{}\" cannot be written as one QIF line", name.escape_ascii());
            text.extend([name, &b"\t"[..], value, b"\n"].concat());
        }
        text.push(b'\n');
    }
    Ok(text)
}
