use std::rc::Rc;

use larkwire_runtime::rewritten::{Rewrite, Rewritten};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

struct AllHeads;

impl Observer for AllHeads {
    fn opens(&self, _: u32) -> bool {
        true
    }
}

/// What comes out, which must not depend on the pieces that go in.
async fn rewritten<R: Rewrite + Unpin>(new: impl Fn() -> R, input: &[u8]) -> Vec<u8> {
    let mut outputs = Vec::new();
    for piece in [1, 7, 100_000] {
        let (mut client, server) = tokio::io::duplex(piece);
        let (mut server, mut output) = (Rewritten::new(server, new()), Vec::new());
        let (read, ()) =
            tokio::join!(
                server.read_to_end(&mut output),
                async move { client.write_all(input).await.unwrap() }
            );
        read.unwrap();
        outputs.push(output);
    }
    outputs.dedup();
    assert_eq!(outputs.len(), 1);
    outputs.remove(0)
}

const RAW: &str = "GET /?\"a\" HTTP/1.1\r\nhost: a\r\n\r\n";
const ESCAPED: &str = "GET /?%22a%22 HTTP/1.1\r\nlarkwire-target: /?\"a\"\r\nhost: a\r\n\r\n";

#[tokio::test]
async fn request_lines_are_escaped_and_bodies_that_look_like_them_are_not() {
    let length = RAW.len();
    for before in [
        format!("PUT / HTTP/1.1\r\nContent-Length: {length}\r\n\r\n{RAW}"),
        format!(
            "PUT / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n{length:x};a\r\n{RAW}\r\n0\r\nsum: 1\r\n\r\n"
        ),
        "GET / HTTP/1.1\nhost: a\n\n".into(),
    ] {
        let output =
            rewritten(|| Http1::new(1000, Rc::default()), format!("\n{RAW}{before}\r\n\n{RAW}").as_bytes())
                .await;
        assert_eq!(String::from_utf8(output).unwrap(), format!("{ESCAPED}{before}{ESCAPED}"));
    }
}

#[tokio::test]
async fn nothing_is_changed_after_unclear_framing_or_an_upgrade() {
    let switched = Rc::<Position>::default();
    switched.on_answer(u64::MAX, true);
    for fields in [
        "upgrade: websocket\r\n\r\n",
        "content-length: 0\r\ntransfer-encoding: chunked\r\n\r\n",
        "transfer-encoding: gzip, chunked\r\n\r\n",
        "transfer-encoding: chunked\r\n\r\n0\n\r\n",
        "content-length : 99\r\n\r\n",
    ] {
        let input = format!("PUT / HTTP/1.1\r\n{fields}{RAW}{RAW}");
        assert_eq!(
            rewritten(|| Http1::new(1000, switched.clone()), input.as_bytes()).await,
            input.as_bytes(),
            "{fields}"
        );
    }
}

fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, 1], payload].concat()
}

#[tokio::test]
async fn a_block_loses_its_padding_priority_and_pieces_and_an_indexed_path_is_escaped_again() {
    let (preface, data) = (vec![b'p'; 24], frame(0, 0, b"\x01\x01"));
    let first = [frame(1, 0x29, b"\x02prior\x44\x03/\0\0"), frame(9, 4, b"?<")].concat();
    let input = [&preface[..], &first, &data, &frame(1, 5, b"\xbe")].concat();
    let head = frame(1, 5, b"\0\x05:path\x05/?%3C\0\x0flarkwire-target\x03/?<");
    assert_eq!(
        rewritten(|| http2(1000, AllHeads, Default::default()), &input).await,
        [&preface[..], &head, &data, &head].concat()
    );
}

#[tokio::test]
async fn a_block_that_is_interrupted_or_never_ends_is_an_error() {
    for rest in [frame(0, 0, b"data"), frame(9, 0, b"").repeat(44)] {
        let input = [vec![b'p'; 24], frame(1, 0, b"\x82"), rest].concat();
        assert_eq!(
            rewritten(|| http2(100, AllHeads, Default::default()), &input).await[24..],
            frame(1, 4, b"\x80")
        );
    }
}
