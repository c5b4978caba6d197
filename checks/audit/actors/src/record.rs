//! How headers, bodies and times are written down. A character stands for one byte.

use std::time::{SystemTime, UNIX_EPOCH};

use http::HeaderMap;
use ring::digest::{SHA256, digest};

pub(crate) type Fields = Vec<(String, String)>;

pub(crate) fn fields(headers: &HeaderMap) -> Fields {
    let text = |bytes: &[u8]| bytes.iter().copied().map(char::from).collect();
    headers.iter().map(|(name, value)| (name.to_string(), text(value.as_bytes()))).collect()
}

pub(crate) fn now() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

pub(crate) fn bytes(text: &str) -> Vec<u8> {
    text.chars().map(|character| character as u8).collect()
}

pub(crate) fn sha256(body: &[u8]) -> String {
    hex::encode(digest(&SHA256, body))
}
