//! The settings for spans.

use serde::Deserialize;

use crate::web_client::Url;

#[derive(Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct OtlpSettings {
    pub(crate) endpoint: Endpoint,
    #[serde(default)]
    pub(crate) percent: Percent,
}

/// Where a collector takes traces over HTTP.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Endpoint(pub(crate) Url);

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub(crate) struct Percent(pub(crate) f64);

impl TryFrom<String> for Endpoint {
    type Error = String;

    /// The usual path is added, as it is to `OTEL_EXPORTER_OTLP_ENDPOINT`, unless it is there already.
    fn try_from(text: String) -> Result<Self, String> {
        const PATH: &str = "/v1/traces";
        let base = text.trim_end_matches('/').trim_end_matches(PATH);
        match format!("{base}{PATH}").parse() {
            Ok(url) if !text.contains(['?', '#']) => Ok(Self(url)),
            _ => Err("write the collector's URL for OTLP over HTTP, such as \"http://127.0.0.1:4318\", with no user or query".into()),
        }
    }
}

impl TryFrom<f64> for Percent {
    type Error = &'static str;

    fn try_from(percent: f64) -> Result<Self, Self::Error> {
        if (0.0..=100.0).contains(&percent) { Ok(Self(percent)) } else { Err("a `percent` is from 0 to 100") }
    }
}

impl Default for Percent {
    fn default() -> Self {
        Self(100.0)
    }
}
