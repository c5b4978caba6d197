//! Which web pages may read a route's responses (Fetch Standard, "CORS protocol").

use http::Uri;
use serde::Deserialize;

use super::methods::Methods;
use crate::config::values::{Header, Span};

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CorsSettings {
    pub(crate) origins: Vec<Origin>,
    /// The default is the route's own, or else any.
    pub(crate) methods: Option<Methods>,
    /// The default is any, and so is `*`.
    pub(crate) headers: Option<Vec<Header>>,
    #[serde(default)]
    pub(crate) expose: Vec<Header>,
    #[serde(default)]
    pub(crate) credentials: bool,
    pub(crate) max_age: Option<Span>,
}

#[derive(Clone, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum Origin {
    Any,
    /// As a browser spells it.
    One(String),
    /// What comes before and after the star of `https://*.example.com`.
    Below {
        scheme: String,
        suffix: String,
    },
}

impl CorsSettings {
    pub(super) fn check(&self) -> Result<(), &'static str> {
        if self.origins.is_empty() {
            return Err("`cors` needs at least one of `origins`, such as \"https://app.example.com\"");
        }
        if self.credentials && self.origins.contains(&Origin::Any) {
            return Err(
                "with `credentials`, \"*\" would let every site act as your users: list the `origins`",
            );
        }
        Ok(())
    }
}

impl Origin {
    pub(crate) fn matches(&self, origin: &[u8]) -> bool {
        match self {
            Self::Any => true,
            Self::One(own) => own.as_bytes() == origin,
            Self::Below { scheme, suffix } => {
                let labels =
                    origin.strip_prefix(scheme.as_bytes()).and_then(|it| it.strip_suffix(suffix.as_bytes()));
                let is_label = |label: &[u8]| {
                    !label.is_empty()
                        && label.iter().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(byte))
                };
                labels.is_some_and(|labels| labels.split(|&byte| byte == b'.').all(is_label))
            }
        }
    }
}

impl TryFrom<String> for Origin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text == "*" {
            return Ok(Self::Any);
        }
        let unfit = || format!("`{text}` is not an origin such as \"https://app.example.com\", with no path");
        let lower = text.to_ascii_lowercase();
        let (scheme, site) = lower.strip_suffix('/').unwrap_or(&lower).split_once("://").ok_or_else(unfit)?;
        let site = match scheme {
            "https" => site.strip_suffix(":443").unwrap_or(site),
            "http" => site.strip_suffix(":80").unwrap_or(site),
            _ => site,
        };
        let name = site.strip_prefix("*.").unwrap_or(site);
        let uri: Uri = format!("{scheme}://{name}").parse().map_err(|_| unfit())?;
        let port = uri.port_u16().map_or_else(String::new, |port| format!(":{port}"));
        let host = uri.host().filter(|host| !host.is_empty() && !host.contains('*')).ok_or_else(unfit)?;
        if format!("{host}{port}") != name {
            return Err(unfit());
        }
        Ok(match site.strip_prefix('*') {
            Some(suffix) => Self::Below { scheme: format!("{scheme}://"), suffix: suffix.into() },
            None => Self::One(format!("{scheme}://{site}")),
        })
    }
}
