//! The least of HTTP/3 that carries whole messages, since s2n-quic publishes none. It has no dynamic table.

use anyhow::Context;
use bytes::{Buf, BufMut, Bytes};
use http::HeaderMap;
use larkwire_qpack::{Decoder, Encoder, Field, Hints, Limits, StreamId};
use s2n_quic::Connection;
use s2n_quic::connection::{BidirectionalStreamAcceptor, Handle};
use s2n_quic::stream::BidirectionalStream;

const DATA: u64 = 0;
const HEADERS: u64 = 1;
/// A control stream's type, and an empty SETTINGS frame.
const CONTROL: &[u8] = &[0, 4, 0];

/// Opens the control stream, and keeps it and the peer's streams open for as long as the connection lasts.
pub(crate) async fn start(connection: Connection) -> anyhow::Result<(Handle, BidirectionalStreamAcceptor)> {
    let (mut handle, acceptor) = connection.split();
    let (requests, mut one_way) = acceptor.split();
    let mut control = handle.open_send_stream().await?;
    control.send(Bytes::from_static(CONTROL)).await?;
    tokio::spawn(async move {
        let _control = control;
        while let Ok(Some(mut stream)) = one_way.accept_receive_stream().await {
            tokio::spawn(async move { while let Ok(Some(_)) = stream.receive().await {} });
        }
    });
    Ok((handle, requests))
}

pub(crate) async fn write(
    stream: &mut BidirectionalStream,
    pseudo: &[(&str, &str)],
    headers: &HeaderMap,
    body: Bytes,
) -> anyhow::Result<()> {
    let pseudo = pseudo.iter().map(|(name, value)| (*name, value.as_bytes()));
    let fields: Vec<_> = pseudo
        .chain(headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())))
        .map(|(name, value)| Field::new(name.to_owned(), value.to_vec()))
        .collect();
    let (mut block, mut message) = (Vec::new(), Vec::new());
    Encoder::new(0).encode(StreamId(stream.id()), &fields, Hints::default(), &mut block, &mut Vec::new());
    for (kind, payload) in [(HEADERS, &block[..]), (DATA, &body)] {
        message.put_u8(kind as u8);
        message.put_u64(0b11 << 62 | payload.len() as u64);
        message.put(payload);
    }
    stream.send(message.into()).await?;
    Ok(stream.finish()?)
}

pub(crate) async fn read(stream: &mut BidirectionalStream) -> anyhow::Result<(Vec<Field>, Vec<u8>)> {
    let mut message = Vec::new();
    while let Some(chunk) = stream.receive().await? {
        message.put(chunk);
    }
    let (mut rest, mut fields, mut body) = (&message[..], Vec::new(), Vec::new());
    while !rest.is_empty() {
        let (kind, length) = (varint(&mut rest)?, varint(&mut rest)?);
        let payload = rest.split_off(..length as usize).context("a frame is cut short")?;
        if kind == DATA {
            body.put(payload);
        } else if kind == HEADERS {
            let mut decoder = Decoder::new(Limits::default());
            let section = decoder.begin(StreamId(stream.id()), payload)?.context("a block is cut short")?;
            anyhow::ensure!(decoder.is_ready(&section), "a block uses a table that was not offered");
            fields = decoder.decode(section, payload)?;
        }
    }
    Ok((fields, body))
}

fn varint(bytes: &mut &[u8]) -> anyhow::Result<u64> {
    let length = 1 << (bytes.first().context("a frame is cut short")? >> 6);
    Ok(bytes.try_get_uint(length)? & (u64::MAX >> (66 - 8 * length)))
}
