//! The settings of a `[[route]]`, with a file for each concern. Those here say which requests it takes and how they cross.

mod caching;
mod concern;
mod cors;
mod header_edits;
mod meet;
mod methods;
mod payments;
pub(super) mod presets;
mod steps;
mod user;

use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use toml::Spanned;

pub(crate) use self::caching::CacheSettings;
use self::concern::{OneOf, concern};
pub(crate) use self::cors::{CorsSettings, Origin};
pub(crate) use self::header_edits::{Editable, HeaderEdits, Template, Values};
pub(crate) use self::meet::Changed;
pub(crate) use self::methods::Methods;
use self::payments::PaymentSettings;
use self::presets::Stated;
use self::steps::StepSettings;
pub(crate) use self::steps::{RespondSettings, Shared};
pub(crate) use self::user::UserSettings;
use super::front::RateSettings;
use super::pools::CanarySettings;
use super::values::{ExactPath, Header, Hosts, Prefix, Span};

concern! {
    struct RouteSettings {
        pub(crate) host: Option<Hosts>,
        pub(crate) path: Prefix = Prefix(String::new()),
        /// In place of `path`, for a route that answers by itself.
        pub(crate) exact_path: Option<ExactPath>,
        presets: Vec<Spanned<String>>,
        pub(crate) pool: Option<Spanned<String>>,
        pub(crate) canary: Vec<CanarySettings>,
        pub(crate) split_by: Option<Header>,
        head_timeout: Option<Span>,
        pub(crate) body_timeout: Span = Span::secs(60),
        pub(crate) stream_timeout: Span = Span::secs(3600),
        /// Closes a stream once its client has been unheard for this long, so that the backend learns that a phone has gone in
        /// seconds and not in 80. It is off because a tunnel then ends the stream too, and a phone in the background is woken by
        /// the edge's pings. Turn it on where an open stream means "available". See `journal/subscriptions.md`.
        pub(crate) client_silence: Option<Span>,
        pub(crate) max_body: Option<ByteSize>,
        /// Passes request bodies on as they come, and lets a close cancel at once. It is off because a backend may then get
        /// chunks, which some take for an empty body, and a response's head no longer says that the body arrived. Turn it on
        /// for live uploads, and for answers that must begin before their upload ends. See `journal/whole-writes.md`.
        pub(crate) streaming: bool,
        /// Sends a late read to a second backend, and runs early data at once, which saves a returning phone a round trip. It
        /// is off because either can run a read twice. Turn it on where reads have no effects. See `journal/true-outcomes.md`.
        pub(crate) hedge: bool,
        pub(crate) rate_limit: Option<RateSettings>,
        pub(crate) user: Option<UserSettings>,
    }
    parts {
        caching: CacheSettings,
        payments: PaymentSettings,
        steps: StepSettings,
        stated: Stated,
    }
}

impl RouteSettings {
    pub(crate) fn takes_host(&self, host: &str) -> bool {
        self.host.as_ref().is_none_or(|hosts| hosts.matches(host))
    }

    /// Of the routes that take a host, those of the highest rank are tried first.
    pub(crate) fn host_rank(&self) -> usize {
        self.host.as_ref().map_or(0, Hosts::rank)
    }

    /// Its host and prefix, for logs and metrics.
    pub(crate) fn name(&self) -> String {
        let host = self.host.as_ref().map_or("", |host| host.as_str());
        match &self.exact_path {
            Some(path) => format!("{host}={}", **path),
            None => format!("{host}{}/", *self.path),
        }
    }

    /// The prefix that its backends see.
    pub(crate) fn backend_prefix(&self) -> &str {
        self.steps.rewrite_prefix.as_ref().unwrap_or(&self.path)
    }

    /// The headers in which it tells its backends the verified caller.
    pub(crate) fn claim_headers(&self) -> impl Iterator<Item = &Editable> {
        let owner = self.steps.api_keys.iter().flat_map(|keys| &keys.owner_header);
        self.user.iter().flat_map(|user| &user.header).chain(owner)
    }

    /// Fills in what its settings imply.
    pub(super) fn complete(&mut self) {
        if let Some(keys) = &self.steps.api_keys {
            self.payments.credential_headers.get_or_insert_default().push(keys.header());
        }
        if self.steps.files.is_some() {
            self.steps.methods.get_or_insert_with(Methods::reads);
        }
    }

    /// Whether only some callers may use it.
    pub(crate) fn checks_callers(&self) -> bool {
        self.user.is_some() || self.steps.api_keys.is_some() || self.steps.passwords.is_some()
    }

    /// The names of the settings that guard its paths.
    pub(crate) fn guards(&self) -> Vec<&'static str> {
        let guards = [
            ("allow_from", self.steps.allow_from.is_some()),
            ("deny_from", self.steps.deny_from.is_some()),
            ("require_key", self.payments.require_key),
            ("rate_limit", self.rate_limit.is_some()),
            ("api_keys", self.steps.api_keys.is_some()),
            ("passwords", self.steps.passwords.is_some()),
            ("user", self.user.is_some()),
            ("methods", self.steps.methods.is_some()),
            ("request_headers", self.steps.request_headers.is_some()),
        ];
        guards.into_iter().filter_map(|(name, is_set)| is_set.then_some(name)).collect()
    }

    /// Gives the name of the setting that is at fault, and the cause.
    pub(super) fn check_steps(&self) -> Result<(), (&'static str, &'static str)> {
        if self.exact_path.is_some() && (self.steps.respond.is_none() || !self.path.is_empty()) {
            return Err(("exact_path", "it takes the place of `path`, and needs `respond`"));
        }
        if self.user.is_some() && self.steps.passwords.is_some() {
            return Err((
                "passwords",
                "it and `user` both need the `authorization` header, so keep one of them",
            ));
        }
        let edits = self.steps.request_headers.iter();
        let mut given =
            edits.flat_map(|edits| [&edits.set, &edits.add, &edits.default]).flat_map(Values::names);
        if given.any(|name| self.claim_headers().any(|claim| claim == name)) {
            return Err(("request_headers", "it gives a value to the header that names the verified caller"));
        }
        let mut replaced = self.steps.response_headers.iter().flat_map(|edits| {
            edits.names().filter(|name| {
                name.as_str() == "content-encoding"
                    || name.as_str() == "vary" && edits.replaced().any(|it| it == *name)
            })
        });
        if self.caching.compress && replaced.next().is_some() {
            return Err((
                "response_headers",
                "`compress` decides `content-encoding`, and `vary` can then only be added to",
            ));
        }
        self.steps.check()
    }

    /// The longest body that is taken whole.
    pub(crate) fn max_body(&self) -> u64 {
        self.max_body.unwrap_or(ByteSize::gib(1)).as_u64()
    }

    /// A stream is kept nowhere, so it has a limit only if one is set.
    pub(crate) fn max_stream(&self) -> u64 {
        self.max_body.map_or(u64::MAX, |size| size.as_u64())
    }

    /// The default is under the client's, so that the edge's verdict arrives before the client gives up.
    pub(crate) fn head_timeout(&self) -> Duration {
        self.head_timeout.as_deref().copied().unwrap_or(Duration::from_secs(60))
    }

    /// A series of messages often has no head until its first message.
    pub(crate) fn stream_head_timeout(&self) -> Duration {
        **self.head_timeout.as_ref().unwrap_or(&self.stream_timeout)
    }
}

impl<'de> Deserialize<'de> for RouteSettings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Table)
    }
}

struct Table;

impl<'de> Visitor<'de> for Table {
    type Value = RouteSettings;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a route's table")
    }

    fn visit_map<T: MapAccess<'de>>(self, mut table: T) -> Result<RouteSettings, T::Error> {
        let names = RouteSettings::names();
        let mut settings = RouteSettings::default();
        while let Some(name) = table.next_key_seed(OneOf(&names))? {
            settings.read(&name, &mut table)?;
        }
        Ok(settings)
    }
}
