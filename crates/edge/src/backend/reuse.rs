//! Which HTTP/1.1 connection a request may take, and whether it leaves that to another. It has no I/O.
//!
//! A server that leaves a body unread takes it for the start of the next request, and its answers may then be out of
//! step: each caller would get the last one's. So after a body, a connection is kept only if all of these hold.
//!
//! - No part of the body could pass for a request, so at worst it spoils the one that follows it.
//! - That one is the edge's own probe, and gets the status that the backend usually gives it.
//! - The backend has been seen to skip a body that its handler had no use for (`probe`).

use std::time::Duration;

use super::delivery::Delivery;
use super::expect::{Expect, Reaction};
use crate::whole::Whole;

/// Servers keep an idle connection for longer than this by default: gunicorn for 2 s, Node and uvicorn for 5 s.
const NO_IDLE_TIMEOUT_YET: Duration = Duration::from_secs(1);

/// The connection that a request may be sent on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Takes {
    /// It is sent again if the connection closes under it.
    Any,
    /// One that the backend is unlikely to close just now.
    Recent,
    /// The same, also by its [`Patience`]. A close would look the same as a crash while running the request.
    Trusted,
    New,
}

/// The longest that a backend has been seen to keep an idle connection, since it last closed one sooner.
#[derive(Default)]
pub(super) struct Patience(Duration);

/// When a connection whose response has ended may carry another request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reuse {
    AtOnce,
    AfterProbe,
    Never,
}

/// What a backend would make of a body that it left unread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Leftover {
    Nothing,
    Garbage,
    /// It could pass for a request, or has not been searched.
    Anything,
}

/// The facts about one request that decide both.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub(super) delivery: Delivery,
    pub(super) expect: Expect,
    pub(super) leftover: Leftover,
}

impl Takes {
    pub(super) fn allows(self, idle: Duration) -> bool {
        match self {
            Self::Any => true,
            Self::Recent | Self::Trusted => idle < NO_IDLE_TIMEOUT_YET,
            Self::New => false,
        }
    }
}

impl Patience {
    pub(super) fn observe(&mut self, idle: Duration, is_open: bool) {
        if is_open {
            self.0 = self.0.max(idle).min(2 * NO_IDLE_TIMEOUT_YET);
        } else if idle <= self.0 {
            self.0 = Duration::ZERO;
        }
    }

    /// The other half is for the request's way to the backend.
    pub(super) fn covers(&self, idle: Duration) -> bool {
        idle <= self.0 / 2
    }
}

impl Leftover {
    /// `None` is a stream.
    pub(super) fn of(body: Option<&Whole>) -> Self {
        match body.and_then(|whole| whole.bytes.in_memory()) {
            Some(bytes) if bytes.is_empty() => Self::Nothing,
            Some(bytes) if !could_pass_for_a_request(bytes) => Self::Garbage,
            Some(_) | None => Self::Anything,
        }
    }
}

impl Terms {
    /// A write takes a kept connection only if it is likely to give it back.
    pub(super) fn takes(self, backend_skips_bodies: bool) -> Takes {
        match (self.delivery, self.expect, self.leftover) {
            (Delivery::Repeatable(_), ..) => Takes::Any,
            // While its body is held, no close leaves a doubt.
            (_, Expect::Hold(_), _) => Takes::Recent,
            (Delivery::Keyed, ..) | (_, _, Leftover::Anything) => Takes::New,
            (_, _, Leftover::Nothing) => Takes::Trusted,
            (_, _, Leftover::Garbage) if backend_skips_bodies => Takes::Trusted,
            (_, _, Leftover::Garbage) => Takes::New,
        }
    }

    pub(super) fn reuse(self, reaction: Option<Reaction>) -> Reuse {
        // The next payment would take a new one, so idle ones would pile up.
        if self.delivery == Delivery::Keyed && !matches!(reaction, Some(Reaction::Asked)) {
            return Reuse::Never;
        }
        match self.leftover {
            Leftover::Nothing => Reuse::AtOnce,
            Leftover::Garbage => Reuse::AfterProbe,
            Leftover::Anything => Reuse::Never,
        }
    }
}

/// Whether a lenient server that began to read anywhere in `body` could find a request line there, or the end of a head.
fn could_pass_for_a_request(body: &[u8]) -> bool {
    let has_request_line = memchr::memchr2_iter(b'/', b'*', body).any(|at| ends_request_start(&body[..at]));
    let has_empty_line = memchr::memchr2_iter(b'\n', b'\r', body)
        .any(|at| matches!(&body[at..], [b'\n', b'\n' | b'\r', ..] | [b'\r', b'\r', ..]));
    has_request_line || has_empty_line
}

/// Whether a `/` or `*` after `before` would be that of a version, or begin a method's target, as HTTP/0.9 has no version.
fn ends_request_start(before: &[u8]) -> bool {
    // Python also splits a line at the separators of ASCII, and at Latin-1's spaces.
    let is_space = |byte: &u8| matches!(byte, b' ' | b'\t'..=b'\r' | 0x1c..=0x1f | 0x85 | 0xa0);
    if let [.., space, h, t1, t2, p] = before
        && is_space(space)
        && [*h, *t1, *t2, *p].eq_ignore_ascii_case(b"http")
    {
        return true;
    }
    let spaces = before.iter().rev().take_while(|byte| is_space(byte)).count();
    let word = before[..before.len() - spaces].last_chunk::<3>();
    spaces > 0 && word.is_some_and(|letters| letters.iter().all(u8::is_ascii_alphabetic))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_body_that_spells_any_part_of_a_request_is_found() {
        for body in [
            &b"GET /secret HTTP/1.1\r\nhost: a\r\n\r\n"[..],
            b"{\"note\":\"x\"}\nPOST http://a/pay HTTP/1.1\ncontent-length: 500\nx: ",
            b"get\t\t/old\n",
            b"OPTIONS * RTSP/1.0\n",
            b"X\xa0y\x1fhttp/1.1\n",
            b"anything\r\n\r\n",
            b"anything\n\nmore",
        ] {
            assert!(could_pass_for_a_request(body), "{}", body.escape_ascii());
        }
    }

    #[test]
    fn ordinary_bodies_are_not() {
        for body in [
            &br#"{"lat":52.5,"agent":"okhttp/4.12","next":"https://a.test/rides/7","at":"1/2/2027"}"#[..],
            b"{\r\n  \"path\": \"/rides/7\",\r\n  \"speed\": \"30 km/h\"\r\n}\r\n",
            b"a=1&b=%2F+x",
            b"\x0a\x05hello\x12\x02/a",
        ] {
            assert!(!could_pass_for_a_request(body), "{}", body.escape_ascii());
        }
    }

    #[test]
    fn no_end_of_a_body_that_passes_is_a_request_to_a_parser() {
        let words = ["GET", "X", " ", " ", "/", "*", "a:b", "HTTP/1.1", "HTTP", "\r\n", "\n", "\r", "{"];
        let mut random = StdRng::seed_from_u64(1);
        let mut passed = 0;
        for _ in 0..100_000 {
            let count = random.random_range(1..12);
            let body: String = (0..count).map(|_| *words.choose(&mut random).unwrap()).collect();
            if could_pass_for_a_request(body.as_bytes()) {
                continue;
            }
            passed += 1;
            for start in 0..body.len() {
                let mut fields = [httparse::EMPTY_HEADER; 16];
                let mut request = httparse::Request::new(&mut fields);
                _ = request.parse(&body.as_bytes()[start..]);
                assert_eq!(request.version, None, "{body:?}");
            }
        }
        assert!(passed > 10_000);
    }
}
