//! Reads `cache-control` (RFC 9111 section 5.2).

use std::time::Duration;

/// Any longer time counts as this many seconds (RFC 9111 section 1.2.2).
const MOST_SECONDS: u64 = 1 << 31;

#[derive(Clone, Copy)]
pub(super) struct Directive<'a> {
    name: &'a [u8],
    pub(super) argument: Option<&'a [u8]>,
}

/// The directives of one field line. A comma within quotes parts none.
pub(super) fn directives(line: &[u8]) -> impl Iterator<Item = Directive<'_>> {
    let mut is_quoted = false;
    let mut is_escaped = false;
    let items = line.split(move |&byte| {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = is_quoted,
            b'"' => is_quoted = !is_quoted,
            _ => {}
        }
        byte == b',' && !is_quoted
    });
    items.map(|item| {
        let mut parts = item.splitn(2, |&byte| byte == b'=').map(<[u8]>::trim_ascii);
        Directive { name: parts.next().unwrap_or_default(), argument: parts.next() }
    })
}

impl Directive<'_> {
    pub(super) fn is(&self, name: &str) -> bool {
        self.name.eq_ignore_ascii_case(name.as_bytes())
    }

    /// Its argument as a time. One that is no number counts as zero, which allows the least.
    pub(super) fn time(&self) -> Duration {
        match self.argument {
            Some([b'"', digits @ .., b'"'] | digits) => seconds(digits).unwrap_or_default(),
            None => Duration::ZERO,
        }
    }
}

/// Reads `delta-seconds`.
pub(super) fn seconds(digits: &[u8]) -> Option<Duration> {
    if digits.is_empty() || !digits.iter().all(u8::is_ascii_digit) {
        return None;
    }
    let seconds = str::from_utf8(digits).ok()?.parse().unwrap_or(MOST_SECONDS);
    Some(Duration::from_secs(seconds.min(MOST_SECONDS)))
}
