//! Finds the sections that h2 must not see, since it may end the whole connection over one.
//!
//! It does so at a field that the `http` crate cannot hold. It also does so at a malformed section (RFC 9113 sections
//! 8.2 and 8.3) that fills more than one frame.

use http::{HeaderName, Method, StatusCode};

/// Checks the fields of one section, in order.
#[derive(Default)]
pub(super) struct Check {
    /// A bit for each pseudo-header that has come.
    pseudo_headers: u8,
    has_regular_field: bool,
    has_failed: bool,
}

impl Check {
    pub(super) fn field(&mut self, name: &[u8], value: &[u8]) {
        let is_good = match name.strip_prefix(b":") {
            Some(name) => self.takes_pseudo_header(name, value),
            None => {
                self.has_regular_field = true;
                is_regular_field(name, value)
            }
        };
        self.has_failed |= !is_good;
    }

    pub(super) fn has_failed(&self) -> bool {
        self.has_failed
    }

    fn takes_pseudo_header(&mut self, name: &[u8], value: &[u8]) -> bool {
        let is_text = || str::from_utf8(value).is_ok();
        let (bit, is_valid) = match name {
            b"method" => (1, Method::from_bytes(value).is_ok()),
            b"status" => (1 << 1, StatusCode::from_bytes(value).is_ok()),
            b"scheme" => (1 << 2, is_text()),
            b"authority" => (1 << 3, is_text()),
            b"path" => (1 << 4, is_text()),
            b"protocol" => (1 << 5, is_text()),
            _ => return false,
        };
        let is_first = self.pseudo_headers & bit == 0;
        self.pseudo_headers |= bit;
        is_valid && is_first && !self.has_regular_field
    }
}

fn is_regular_field(name: &[u8], value: &[u8]) -> bool {
    // Most names are of this kind, and a `HeaderName` would cost them an allocation.
    let is_plain = (1..=256).contains(&name.len())
        && name.iter().all(|&byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
    match name {
        b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding" | b"upgrade" => false,
        b"te" => value == b"trailers",
        _ => {
            (is_plain || HeaderName::from_lowercase(name).is_ok())
                && value
                    .iter()
                    .fold(true, |is_good, &byte| is_good & (byte >= b' ' && byte != 0x7f || byte == b'\t'))
        }
    }
}

#[cfg(test)]
mod tests {
    use http::HeaderValue;

    use super::*;

    #[test]
    fn a_regular_field_passes_exactly_if_the_http_crate_can_hold_it() {
        for text in (0..=u8::MAX).map(|byte| [b'a', byte]) {
            assert_eq!(is_regular_field(&text, b""), HeaderName::from_lowercase(&text).is_ok(), "{text:?}");
            assert_eq!(is_regular_field(b"a", &text), HeaderValue::from_bytes(&text).is_ok(), "{text:?}");
        }
        assert!(!is_regular_field(b"", b""));
    }
}
