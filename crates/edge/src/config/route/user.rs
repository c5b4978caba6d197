//! Whose tokens a route takes.

use std::path::PathBuf;

use serde::Deserialize;
use toml::Spanned;

use super::header_edits::Editable;

const DEFAULT_CLAIM: &str = "sub";

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct UserSettings {
    /// A file or a URL.
    pub(crate) jwks: Spanned<String>,
    /// The roots for that URL.
    pub(crate) ca: Option<Spanned<PathBuf>>,
    pub(crate) claim: Option<String>,
    pub(crate) issuer: Option<String>,
    pub(crate) audience: Option<String>,
    /// Takes tokens that were made for any app, or name none. It is off because a provider may sign for other apps with the
    /// same keys. Turn it on if these keys sign for this app alone. See `journal/other-ways.md`.
    #[serde(default)]
    any_audience: bool,
    /// Tells backends the claim.
    pub(crate) header: Option<Editable>,
}

impl UserSettings {
    pub(in crate::config) fn check(&self) -> Result<(), &'static str> {
        match (&self.audience, self.any_audience) {
            (Some(_), false) | (None, true) => Ok(()),
            (Some(_), true) => Err("keep only one of `audience` and `any_audience`"),
            (None, false) => Err(
                "a token for another app would pass: add `audience = \"NAME\"` with the `aud` of this app's tokens, or \
                 `any_audience = true` if these keys sign for no other app",
            ),
        }
    }

    pub(crate) fn claim(&self) -> &str {
        self.claim.as_deref().unwrap_or(DEFAULT_CLAIM)
    }
}
