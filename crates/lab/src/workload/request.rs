//! One request of a workload, and what it is for.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderName, HeaderValue, Method, Uri};
use larkwire_qpack::Field;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::BodyCheck;

/// The host that a workload's requests are for.
pub const SERVER_NAME: &str = "api.larkspur.example";

const VALID: &str = "a workload holds only valid requests";

/// Requests share their names, as an app's do, which spares each of them a dozen allocations.
fn header_name(text: &Bytes) -> HeaderName {
    thread_local! {
        static NAMES: RefCell<FxHashMap<Bytes, HeaderName>> = RefCell::default();
    }
    NAMES.with_borrow_mut(|names| {
        names.entry(text.clone()).or_insert_with(|| HeaderName::from_bytes(text).expect(VALID)).clone()
    })
}

/// What a request is for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    /// A map tile.
    Tile,
    /// A ride update or a fare quote.
    Ride,
    /// A payment.
    Payment,
    /// Anything else.
    #[default]
    Other,
}

impl Class {
    /// Whether a person is waiting for this very request: rides and payments.
    pub fn is_interactive(self) -> bool {
        matches!(self, Self::Ride | Self::Payment)
    }
}

/// How a stay in the app begins. The phone has no connection then.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Start {
    /// As a new process that knows nothing.
    Launch,
    /// In the process of the last stay, with all that it holds in memory.
    Return,
    /// As a new process, with the state that the last one saved.
    Restart,
}

/// One request of a workload.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Request {
    /// The phone that sends it.
    pub phone: u32,
    /// When, on the workload's clock.
    pub at: Duration,
    /// The method.
    pub method: Method,
    /// The path and query, valid as an [`http::uri::PathAndQuery`].
    pub path: Bytes,
    /// Names in lower case and values, in order. All are valid for the `http` crate, and none is a pseudo-header.
    pub headers: Vec<(Bytes, Bytes)>,
    /// The length of the request's body.
    pub request_bytes: u64,
    /// The length of the right response body.
    pub response_bytes: u64,
    /// Where the report counts it. The transport must not see this.
    pub class: Class,
    /// Set on the first request of a stay.
    pub start: Option<Start>,
    /// How long after `at` the app cancels it, if it has not ended.
    pub cancel_after: Option<Duration>,
}

impl Request {
    /// The value of the first header with this name.
    pub fn header(&self, name: &str) -> Option<&Bytes> {
        self.headers.iter().find(|(known, _)| known == name).map(|(_, value)| value)
    }

    /// The request's body.
    pub fn body(&self) -> Bytes {
        vec![b'x'; self.request_bytes as usize].into()
    }

    /// The header list that a phone sends for this request.
    pub fn fields(&self) -> Vec<Field> {
        self.fields_for(SERVER_NAME.into())
    }

    /// The same for another host than [`SERVER_NAME`].
    pub(crate) fn fields_for(&self, host: Bytes) -> Vec<Field> {
        let mut fields = vec![
            Field::new(":method", self.method.to_string()),
            Field::new(":scheme", "https"),
            Field::new(":authority", host),
            Field::new(":path", self.path.clone()),
        ];
        fields.extend(self.headers.iter().map(|(name, value)| Field::new(name.clone(), value.clone())));
        if self.request_bytes > 0 && self.header("content-length").is_none() {
            fields.push(Field::new("content-length", self.request_bytes.to_string()));
        }
        fields
    }

    /// The request in the types of the `http` crate, addressed to `authority`.
    pub fn to_http(&self, authority: Authority) -> http::Request<Bytes> {
        let path = PathAndQuery::from_maybe_shared(self.path.clone()).expect(VALID);
        let uri = Uri::builder().scheme(Scheme::HTTPS).authority(authority).path_and_query(path);
        let mut message = http::Request::new(self.body());
        *message.method_mut() = self.method.clone();
        *message.uri_mut() = uri.build().expect(VALID);
        let headers = message.headers_mut();
        headers.reserve(self.headers.len());
        for (name, value) in &self.headers {
            let value = HeaderValue::from_maybe_shared(value.clone()).expect(VALID);
            headers.append(header_name(name), value);
        }
        message
    }

    /// Something to check the response's body with, as it arrives.
    pub fn body_check(&self) -> BodyCheck {
        BodyCheck::new(self.path.clone(), if self.method == Method::HEAD { 0 } else { self.response_bytes })
    }
}
