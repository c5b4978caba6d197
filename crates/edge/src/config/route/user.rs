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
    /// Tells backends the claim.
    pub(crate) header: Option<Editable>,
}

impl UserSettings {
    pub(crate) fn claim(&self) -> &str {
        self.claim.as_deref().unwrap_or(DEFAULT_CLAIM)
    }
}
