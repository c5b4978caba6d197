//! Bytes per header list. Larkwire runs over the lossy link; its peers get instant acknowledgements.

use std::io::Write;
use std::path::PathBuf;

use larkwire_qpack::{Encoder, Field, Limits, Minter};

use crate::link::{self, Link, Message, Run};
use crate::{lsqpack, traffic};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Workloads (JSON lines) or .qif files
    files: Vec<PathBuf>,
    #[arg(long, default_value_t = 120)]
    rtt_ms: u64,
    #[arg(long, default_value_t = 5.0)]
    loss_percent: f64,
    #[arg(long, default_value_t = 4096)]
    table_bytes: usize,
    #[arg(long, default_value_t = 100)]
    blocked_streams: usize,
    /// The rows to print
    #[arg(long, value_delimiter = ',', default_value = "ls-qpack,standard,compact")]
    codecs: Vec<Codec>,
}

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
enum Codec {
    LsQpack,
    /// Each list alone, with the latest acknowledged lists as its dictionary
    Zstd,
    /// One stream for the connection, which a lost packet would stall
    ZstdStream,
    Standard,
    Compact,
    /// Compact, with the reference workload's IDs minted
    Minted,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    for file in &args.files {
        let phones = traffic::read(file)?;
        let raw = link::median(phones.iter().flatten().map(|message| raw(&message.fields)));
        for &codec in &args.codecs {
            print!(
                "{:<22} raw {raw:>4}  {:<10}",
                file.file_stem().unwrap_or_default().to_string_lossy(),
                format!("{codec:?}")
            );
            let each = phones.iter();
            match codec {
                Codec::LsQpack => {
                    summary(each.flat_map(|phone| lsqpack::sizes(phone, args.limits(false))).collect())
                }
                Codec::Zstd => summary(
                    each.map(|phone| zstd_blocks(phone, args)).collect::<Result<Vec<_>, _>>()?.concat(),
                ),
                Codec::ZstdStream => {
                    summary(each.map(|phone| zstd_stream(phone)).collect::<Result<Vec<_>, _>>()?.concat())
                }
                _ => details(
                    &(1..)
                        .zip(each)
                        .map(|(seed, phone)| larkwire(phone, seed, codec, args))
                        .collect::<Vec<_>>(),
                    &phones,
                ),
            }
            println!();
        }
    }
    Ok(())
}

impl Args {
    fn limits(&self, compact: bool) -> Limits {
        Limits {
            table_bytes: self.table_bytes,
            blocked_streams: self.blocked_streams,
            compact,
            ..Limits::default()
        }
    }
}

fn larkwire(messages: &[Message], seed: u64, codec: Codec, args: &Args) -> Run {
    let minter = (codec == Codec::Minted).then(|| Minter::new(rand::random()));
    let link = Link { seed, minter, ..Link::new(args.rtt_ms, args.loss_percent / 100.0) };
    link.run(Encoder::new(args.table_bytes), args.limits(codec != Codec::Standard), messages)
}

fn summary(sizes: Vec<usize>) {
    let total: usize = sizes.iter().sum();
    print!(
        " mean {:>6.1} total {total:>8} median {:>4}",
        total as f64 / sizes.len() as f64,
        link::median(sizes)
    );
}

fn details(runs: &[Run], phones: &[Vec<Message>]) {
    let samples = || runs.iter().flat_map(|run| &run.samples);
    summary(samples().map(|sample| sample.sent).collect());
    let worst = runs.iter().flat_map(|run| link::window_percents(&run.samples).skip(1)).fold(0.0, f64::max);
    let blocked = |interactive| {
        let class = || {
            samples().zip(phones.iter().flatten()).filter(|(_, message)| message.interactive == interactive)
        };
        100.0 * class().filter(|(sample, _)| sample.blocked_ms > 0).count() as f64
            / class().count().max(1) as f64
    };
    let sum = |counter: fn(&Run) -> u64| runs.iter().map(counter).sum::<u64>();
    print!(
        "  worst 5 s {worst:.1}%  blocked {:.2}% (interactive {:.2}%)  inserts {} ({} B) duplicates {} refused {} fallbacks {}",
        blocked(false),
        blocked(true),
        sum(|run| run.stats.inserts),
        sum(|run| run.stats.instruction_bytes),
        sum(|run| run.stats.duplicates),
        sum(|run| run.stats.refused_inserts),
        sum(|run| run.stats.literal_fallbacks),
    );
}

const ZSTD_LEVEL: i32 = 9;

/// Flatters zstd: its dictionary is always the latest lists that could have been acknowledged,
/// naming the dictionary is free, and the frame's magic number and header are not counted.
fn zstd_blocks(messages: &[Message], args: &Args) -> std::io::Result<Vec<usize>> {
    const FRAME_BYTES: usize = 4 + 3;
    let size = |message: &Message| {
        let known = messages.partition_point(|earlier| earlier.at_ms + args.rtt_ms.max(1) <= message.at_ms);
        let recent: Vec<u8> = messages[known.saturating_sub(16)..known].iter().flat_map(text).collect();
        let dictionary = &recent[recent.len().saturating_sub(args.table_bytes)..];
        let frame =
            zstd::bulk::Compressor::with_dictionary(ZSTD_LEVEL, dictionary)?.compress(&text(message))?;
        Ok(frame.len() - FRAME_BYTES)
    };
    messages.iter().map(size).collect()
}

fn zstd_stream(messages: &[Message]) -> std::io::Result<Vec<usize>> {
    let mut stream = zstd::Encoder::new(Vec::new(), ZSTD_LEVEL)?;
    let size = |message| {
        stream.write_all(&text(message))?;
        stream.flush()?;
        Ok(std::mem::take(stream.get_mut()).len())
    };
    messages.iter().map(size).collect()
}

fn text(message: &Message) -> Vec<u8> {
    message.fields.iter().flat_map(|field| [&field.name[..], b"\t", &field.value, b"\n"].concat()).collect()
}

fn raw(fields: &[Field]) -> usize {
    fields.iter().map(|field| field.name.len() + field.value.len()).sum()
}
