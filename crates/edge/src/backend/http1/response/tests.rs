use super::*;

/// What a connection made of a response.
#[derive(Debug, Default, PartialEq)]
struct Outcome {
    statuses: Vec<u16>,
    body: String,
    trailers: usize,
    reusable: bool,
}

/// Reads `text` in pieces of `step` bytes, after which the backend closes.
fn read_in_steps(text: &str, step: usize) -> Result<Outcome, BoxError> {
    let (mut reader, mut outcome) = (Reader::default(), Outcome::default());
    let mut pieces = text.as_bytes().chunks(step);
    reader.expect(false);
    while reader.next != Part::Nothing {
        if matches!(reader.next, Part::Head { .. }) {
            if let Some(head) = reader.head()? {
                outcome.statuses.push(head.status.as_u16());
                continue;
            }
        } else if let Some(frame) = reader.frame()? {
            outcome.body += str::from_utf8(frame.data_ref().map_or(&[], |data| data))?;
            outcome.trailers += frame.trailers_ref().map_or(0, HeaderMap::len);
            continue;
        }
        if reader.next != Part::Nothing {
            reader.receive(pieces.next().unwrap_or_default())?;
        }
    }
    Ok(Outcome { reusable: reader.is_reusable() && pieces.len() == 0, ..outcome })
}

/// The outcome, which must be the same however the bytes are cut up.
fn read(text: &str) -> Option<Outcome> {
    let whole = read_in_steps(text, usize::MAX).ok();
    for step in if text.len() < 200 { 1..text.len() } else { 999..1002 } {
        assert_eq!(read_in_steps(text, step).ok(), whole, "{text:?} in steps of {step}");
    }
    whole
}

fn ok(rest: &str) -> String {
    format!("HTTP/1.1 200 OK\r\n{rest}")
}

fn chunked(rest: &str) -> String {
    ok(&format!("Transfer-Encoding: Chunked\r\n\r\n{rest}"))
}

#[test]
fn bodies_end_where_their_framing_says() {
    for (text, body, trailers) in [
        (ok("content-length: 0\r\n\r\n"), "", 0),
        (ok("Content-Length: 2\r\ncontent-length: 2\r\n\r\nab"), "ab", 0),
        (ok("content-length: 2, 2\r\n\r\nab"), "ab", 0),
        (ok("x-a : 1\r\ncontent-length\t: 2\r\n\r\nab"), "ab", 0),
        ("HTTP/1.0 200\r\nconnection: Keep-Alive\r\ncontent-length: 2\r\n\r\nab".into(), "ab", 0),
        ("HTTP/1.1 304 \r\ncontent-length: 0\r\n\r\n".into(), "", 0),
        (chunked("1\r\na\r\n0A ;x=\"y\"\r\n0\r\n\r\n12345\r\n0\r\n\r\n"), "a0\r\n\r\n12345", 0),
        (chunked("2\r\nab\r\n000\r\nsum: 1\r\nempty:\r\n\r\n"), "ab", 2),
    ] {
        let outcome = read(&text).unwrap();
        assert_eq!((&*outcome.body, outcome.trailers, outcome.reusable), (body, trailers, true), "{text:?}");
    }
    let outcome = read("HTTP/1.1 304 \r\ncontent-length: 2\r\n\r\n").unwrap();
    assert_eq!((&*outcome.body, outcome.reusable), ("", false));
}

#[test]
fn interim_heads_have_no_body() {
    let text = format!("HTTP/1.1 103 \r\ncontent-length: 9\r\n\r\n{}", ok("content-length: 1\r\n\r\na"));
    assert_eq!(read(&text).unwrap().statuses, [103, 200]);
}

#[test]
fn a_connection_that_could_be_out_of_step_is_not_reused() {
    for (text, body) in [
        (ok("content-length: 1\r\n\r\naHTTP/1.1 200 \r\n\r\n"), "a"),
        (chunked("1\r\na\r\n0\r\n\r\n\r\n"), "a"),
        (ok("content-length: 9\r\ntransfer-encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"), "a"),
        (ok("connection: te, Close\r\ncontent-length: 1\r\n\r\na"), "a"),
        (ok("\r\nuntil the close"), "until the close"),
        ("HTTP/1.0 200 \r\ncontent-length: 1\r\n\r\na".into(), "a"),
        ("HTTP/1.1 204 \r\ncontent-length: 1\r\n\r\n".into(), ""),
    ] {
        let outcome = read(&text).unwrap();
        assert_eq!((&*outcome.body, outcome.reusable), (body, false), "{text:?}");
    }
}

#[test]
fn unclear_framing_is_an_error() {
    let lengths = ["", "+1", "-1", "0x1", "1 1", "1, 2", "1\r\ncontent-length: 2", "18446744073709551616"];
    let codings = ["", "identity", "gzip, chunked", "chunked, gzip", "chunked\r\ntransfer-encoding: chunked"];
    let sizes = ["", ";x", " 1", "+1", "1g", "1 1", "1\n", "1;\nx", "1\r", "10000000000000001"];
    let texts = (lengths.iter().map(|length| ok(&format!("content-length: {length}\r\n\r\nab"))))
        .chain(codings.iter().map(|coding| ok(&format!("transfer-encoding: {coding}\r\n\r\n0\r\n\r\n"))))
        .chain(sizes.iter().map(|size| chunked(&format!("{size}\r\n\r\n\r\n0\r\n\r\n"))))
        .chain([
            chunked("1\r\nab\r\n0\r\n\r\n"),
            chunked("1\r\na\n0\r\n\r\n"),
            chunked("0\r\nno colon\r\n\r\n"),
            ok("content-length : 1\r\ncontent-length: 2\r\n\r\nab"),
            ok("folded: a\r\n content-length: 1\r\n\r\na"),
            ok("x: a\rcontent-length: 1\r\n\r\na"),
            "HTTP/1.0 200 \r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n".into(),
            "HTTP/1.1 099 \r\n\r\n".into(),
        ]);
    for text in texts {
        assert_eq!(read(&text), None, "{text:?}");
    }
}

#[test]
fn a_response_cut_anywhere_is_an_error() {
    for text in [ok("content-length: 3\r\n\r\nabc"), chunked("3\r\nabc\r\n0\r\nsum: 1\r\n\r\n")] {
        assert!(read(&text).is_some());
        assert!((0..text.len()).all(|cut| read(&text[..cut]).is_none()), "{text:?}");
    }
}

#[test]
fn heads_trailers_and_chunk_lines_keep_to_their_limits() {
    let filled = |bytes: usize| format!("x: {}\r\n\r\n", "x".repeat(bytes - 7));
    for (excess, fits) in [(0, true), (1, false)] {
        for text in [
            ok(&filled(MAX_HEAD_BYTES - ok("").len() + excess)),
            ok(&format!("{}\r\n", "x: 1\r\n".repeat(MAX_FIELDS + excess))),
            chunked(&format!("0\r\n{}", filled(MAX_HEAD_BYTES + excess))),
            chunked(&format!("0;{}\r\n\r\n", "x".repeat(MAX_CHUNK_LINE_BYTES - 4 + excess))),
        ] {
            assert_eq!(read(&text).is_some(), fits);
        }
    }
}
