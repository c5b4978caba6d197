//! How Larkwire's two ends name themselves in a handshake over TCP. QUIC has transport parameters for the purpose.
//!
//! No header can show that there is no HTTP proxy between them, but a proxy has a handshake of its own.

use larkwire_h3::quic::Release;

/// The ALPN name of HTTP/2 between Larkwire's own client and server.
pub const DIRECT_H2: &[u8] = b"larkwire-h2";

const RELEASE_PREFIX: &str = "larkwire/";

/// The ALPN name by which a client states its release, such as `larkwire/0.6.0`. No server picks it.
pub fn release_name() -> Vec<u8> {
    format!("{RELEASE_PREFIX}{}", Release::CURRENT).into_bytes()
}

/// The release that an ALPN name states, if it does.
pub fn release_in(name: &[u8]) -> Option<Release> {
    Release::parse(str::from_utf8(name).ok()?.strip_prefix(RELEASE_PREFIX)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_three_small_numbers_are_a_release() {
        assert_eq!(release_in(&release_name()), Some(Release::CURRENT));
        assert_eq!(release_in(b"larkwire/12.0.999").unwrap().to_string(), "12.0.999");
        for text in ["", "1.2", "1.2.3.4", "1.2.1000", "1.2.-3", "1.2.3\"}", "1..3", "99999999999.0.0"] {
            assert_eq!(release_in(format!("larkwire/{text}").as_bytes()), None, "{text}");
        }
    }
}
