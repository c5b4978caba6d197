//! A route's settings as a gateway. `docs/reference/gateway.md` describes them.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;

use http::{HeaderName, StatusCode};
use serde::{Deserialize, Deserializer};
use toml::Spanned;

use super::concern::concern;
use super::cors::CorsSettings;
use super::header_edits::{Editable, HeaderEdits, Values};
use super::methods::Methods;
use crate::config::front::Networks;
use crate::config::values::{Header, Prefix};
use crate::headers;

concern! {
    struct StepSettings {
        pub(crate) allow_from: Option<Shared<Networks>>,
        pub(crate) deny_from: Option<Shared<Networks>>,
        pub(crate) api_keys: Option<Shared<ApiKeySettings>>,
        pub(crate) passwords: Option<Shared<Spanned<PathBuf>>>,
        pub(crate) methods: Option<Methods>,
        pub(crate) cors: Option<Shared<CorsSettings>>,
        pub(crate) respond: Option<Shared<RespondSettings>>,
        pub(crate) files: Option<Shared<Spanned<PathBuf>>>,
        pub(crate) rewrite_prefix: Option<Prefix>,
        /// Gives a backend's `location` the route's prefix again. It is off because a backend that knows its public
        /// prefix would then have it twice. Turn it on for one that does not. See `journal/gateway.md`.
        pub(crate) rewrite_redirects: bool,
        pub(crate) request_headers: Option<Shared<HeaderEdits>>,
        pub(crate) response_headers: Option<Shared<HeaderEdits>>,
    }
}

/// A setting that is cheap to copy, as a request that must pass two routes' guards does.
#[derive(Clone, Debug)]
pub(crate) struct Shared<T>(Arc<T>);

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RespondSettings {
    pub(crate) status: FinalStatus,
    #[serde(default)]
    pub(crate) body: String,
    #[serde(default)]
    pub(crate) headers: Values,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ApiKeySettings {
    pub(crate) file: Spanned<PathBuf>,
    pub(crate) header: Option<Header>,
    /// A parameter that may hold the key instead.
    pub(crate) query: Option<String>,
    /// Tells backends the word that follows the key in its file.
    pub(crate) owner_header: Option<Editable>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "u16")]
pub(crate) struct FinalStatus(pub(crate) StatusCode);

impl StepSettings {
    /// Whether the route asks no backend.
    pub(crate) fn answers(&self) -> bool {
        self.respond.is_some() || self.files.is_some()
    }

    /// Differs between routes that send a backend different requests for one URL. It is empty if they go unchanged.
    pub(crate) fn digest(&self) -> String {
        if self.rewrite_prefix.is_none() && self.request_headers.is_none() {
            return String::new();
        }
        let text = format!("{:?}", (&self.rewrite_prefix, &self.request_headers));
        let hash = ring::digest::digest(&ring::digest::SHA256, text.as_bytes());
        format!(" {:x}", u64::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes")))
    }

    /// Gives the name of the setting that is at fault, and the cause.
    pub(in crate::config) fn check(&self) -> Result<(), (&'static str, &'static str)> {
        if let Some(cors) = &self.cors {
            cors.check().map_err(|cause| ("cors", cause))?;
        }
        if let Some(answer) = &self.respond {
            answer.check().map_err(|cause| ("respond", cause))?;
            if self.rewrite_prefix.is_some() || self.request_headers.is_some() {
                return Err((
                    "respond",
                    "it asks no backend, so take out `rewrite_prefix` and `request_headers`",
                ));
            }
        }
        if self.files.is_some() {
            if self.respond.is_some() || self.rewrite_prefix.is_some() || self.request_headers.is_some() {
                return Err((
                    "files",
                    "take out `respond`, `rewrite_prefix` and `request_headers`, which it has no use for",
                ));
            }
            if self.methods.iter().flat_map(Methods::names).any(|name| !matches!(name, "GET" | "HEAD")) {
                return Err(("files", "files can only be read, so take out `methods`"));
            }
        }
        if self.rewrite_redirects && self.rewrite_prefix.is_none() {
            return Err(("rewrite_redirects", "it needs a `rewrite_prefix`"));
        }
        if self.request_headers.as_ref().is_some_and(|edits| !edits.set_on_success.0.is_empty()) {
            return Err(("request_headers", "only a response has `set_on_success`"));
        }
        let mut quoted = self.request_headers.iter().flat_map(|edits| edits.quoted());
        if quoted.any(|name| name == "via" || headers::stops_in_request(name.as_bytes())) {
            let cause = "a variable names a header that the edge takes out of every request or adds to it, such as `x-forwarded-for`, \
                         `x-real-ip` or `host`: write `${client_ip}` or `${host}`, or the value itself";
            return Err(("request_headers", cause));
        }
        let mut removed = self.response_headers.iter().flat_map(|edits| &edits.remove);
        if removed.any(|name| name.as_str() == "content-encoding") {
            let cause = "without `content-encoding` no client could read the body: remove the request's `accept-encoding`";
            return Err(("response_headers", cause));
        }
        let mut changed = self.response_headers.iter().flat_map(|edits| edits.names());
        if self.cors.is_some() && changed.any(|name| name.as_str().starts_with("access-control-")) {
            return Err((
                "response_headers",
                "`cors` replaces all `access-control-*` headers, so name none here",
            ));
        }
        Ok(())
    }
}

impl ApiKeySettings {
    pub(crate) fn header(&self) -> Header {
        self.header.clone().unwrap_or(Header(HeaderName::from_static("x-api-key")))
    }
}

impl RespondSettings {
    pub(crate) fn is_error(&self) -> bool {
        self.status.0.as_u16() >= 400
    }

    fn check(&self) -> Result<(), &'static str> {
        let has_location = self.headers.names().any(|name| name.as_str() == "location");
        match self.status.0.as_u16() {
            204 | 205 | 304 if !self.body.is_empty() => Err("a response with this status has no `body`"),
            301..=303 | 307 | 308 if !has_location => {
                Err("a redirect needs `headers = { location = \"https://example.com${target}\" }`")
            }
            _ => Ok(()),
        }
    }
}

impl TryFrom<u16> for FinalStatus {
    type Error = String;

    fn try_from(code: u16) -> Result<Self, String> {
        match StatusCode::from_u16(code) {
            Ok(StatusCode::TOO_EARLY) => {
                Err("425 is only for early data, which the edge handles itself".into())
            }
            Ok(status) if (200..600).contains(&code) => Ok(Self(status)),
            _ => Err(format!("{code} is not a status from 200 to 599")),
        }
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Shared<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(|value| Self(Arc::new(value)))
    }
}
