//! One line of a workload file, as it is written.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{Class, Start};

#[derive(Serialize, Deserialize)]
#[serde(expecting = "a JSON object for one request")]
pub(super) struct Line<'a> {
    pub(super) phone: u32,
    pub(super) at_ms: serde_json::Number,
    #[serde(borrow)]
    pub(super) method: Cow<'a, str>,
    #[serde(borrow)]
    pub(super) path: Cow<'a, str>,
    #[serde(borrow)]
    pub(super) headers: Vec<Header<'a>>,
    pub(super) request_bytes: u64,
    pub(super) response_bytes: u64,
    pub(super) class: Class,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) start: Option<Start>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) cancel_after_ms: Option<u32>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) no_length: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(expecting = "a header as [\"name\", \"value\"]")]
pub(super) struct Header<'a>(
    #[serde(borrow)] pub(super) Cow<'a, str>,
    #[serde(borrow)] pub(super) Cow<'a, str>,
);
