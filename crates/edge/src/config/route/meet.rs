//! The terms of a request in which several routes have a say.
//!
//! Each function here takes the other route's settings apart with no `..`. So a new setting does not compile until it
//! has a rule here.

use bytesize::ByteSize;

use super::RouteSettings;
use super::caching::CacheSettings;
use super::payments::PaymentSettings;
use super::steps::StepSettings;
use crate::config::table::Say;

/// The names of the settings that another route has taken away or narrowed.
#[derive(Default)]
pub(crate) struct Changed(pub(crate) Vec<&'static str>);

/// Gives a setting a value, and notes its name if that is a change.
macro_rules! set {
    ($changed:ident, $settings:ident.$name:ident = $value:expr) => {{
        let value = $value;
        if $settings.$name != value {
            $settings.$name = value;
            $changed.0.push(stringify!($name));
        }
    }};
}

impl RouteSettings {
    /// Whether a question about a payment has the same headers on both routes. Those may choose a tenant, so an answer to
    /// another route's question proves nothing otherwise.
    pub(crate) fn asks_as(&self, other: &Self) -> bool {
        let headers = |it: &Self| {
            format!(
                "{:?}",
                (&it.steps.request_headers, it.user.as_ref().and_then(|user| user.header.as_ref()))
            )
        };
        headers(self) == headers(other)
    }

    /// Makes these the settings of a request in which `other` has a `say`. An owner must come before any lookalike.
    ///
    /// Guards are not merged, since each counts and verifies for itself: the request passes both routes' gates.
    pub(crate) fn meet(&mut self, other: &Self, say: Say, changed: &mut Changed) {
        let Self {
            // These choose a route and its backends.
            host: _,
            path: _,
            exact_path: _,
            presets: _,
            stated: _,
            pool: _,
            canary: _,
            split_by: _,
            // No value of these is safer than another.
            head_timeout: _,
            body_timeout: _,
            stream_timeout: _,
            client_silence: _,
            // It is in the gate.
            rate_limit: _,
            max_body,
            streaming,
            hedge,
            user,
            caching,
            payments,
            steps,
        } = other;
        let StepSettings {
            // These are in the gate.
            allow_from: _,
            deny_from: _,
            passwords: _,
            methods: _,
            request_headers: _,
            // These belong to the URL that the client has asked for.
            cors: _,
            respond: _,
            files: _,
            rewrite_prefix: _,
            rewrite_redirects: _,
            response_headers: _,
            api_keys,
        } = steps;

        if self.user.is_none() {
            self.user.clone_from(user);
        }
        if let Some(keys) = api_keys {
            add_missing(&mut self.payments.credential_headers, &[keys.header()]);
        }
        let settles_alike = self.payments.settle_path == payments.settle_path
            && self.payments.settle_is_grpc == payments.settle_is_grpc;
        match say {
            Say::Guard => return,
            Say::Twin => {
                if other.checks_callers() {
                    self.caching.restrict(caching, changed);
                }
                return;
            }
            Say::Owner => {
                self.payments.adopt(payments, changed);
                if !self.asks_as(other) && !settles_alike {
                    self.payments.settle_path = None;
                }
            }
            Say::Lookalike => self.payments.restrict(payments, changed),
        }
        self.caching.restrict(caching, changed);
        set!(changed, self.hedge = self.hedge && *hedge);
        set!(changed, self.streaming = self.streaming && *streaming);
        let most = ByteSize(self.max_body().min(other.max_body()));
        if self.max_body.is_some() {
            set!(changed, self.max_body = Some(most));
        } else if max_body.is_some() {
            self.max_body = Some(most);
        }
    }
}

impl CacheSettings {
    /// Keeps only what both allow.
    fn restrict(&mut self, other: &Self, changed: &mut Changed) {
        let Self {
            cache,
            cache_ignores_query,
            cache_default_ttl,
            cache_ignores_client,
            cache_is_public,
            compress,
        } = other;
        set!(changed, self.cache = self.cache && *cache);
        set!(changed, self.cache_ignores_query = common(&self.cache_ignores_query, cache_ignores_query));
        if self.cache_default_ttl.as_deref() > cache_default_ttl.as_deref() {
            set!(changed, self.cache_default_ttl = cache_default_ttl.clone());
        }
        set!(changed, self.cache_ignores_client = self.cache_ignores_client && *cache_ignores_client);
        set!(changed, self.cache_is_public = self.cache_is_public && *cache_is_public);
        set!(changed, self.compress = self.compress && *compress);
    }
}

impl PaymentSettings {
    /// Takes what the `owner` states of its handlers. Whatever tells callers apart on either route goes on doing so.
    fn adopt(&mut self, owner: &Self, changed: &mut Changed) {
        let mut adopted = owner.clone();
        add_missing(&mut adopted.credential_headers, self.credential_headers.as_deref().unwrap_or_default());
        add_missing(&mut adopted.credential_cookies, self.credential_cookies.as_deref().unwrap_or_default());
        if adopted.caller_headers.is_some() {
            add_missing(&mut adopted.caller_headers, self.caller_headers.as_deref().unwrap_or_default());
        }
        if self.refused_statuses.is_some() {
            adopted.refused_statuses.get_or_insert_default();
        }
        adopted.require_key = self.require_key;
        // What it loses is what the two do not have in common.
        self.restrict(owner, changed);
        *self = adopted;
    }

    /// Keeps only what both state of their handlers, and whatever tells callers apart on either route.
    fn restrict(&mut self, other: &Self, changed: &mut Changed) {
        let Self {
            // It is in the gate.
            require_key: _,
            // No value is safer than another.
            running_wait: _,
            refused_statuses,
            settle_path,
            settle_is_grpc,
            backend_deduplicates,
            backend_is_direct,
            backend_reads_body_first,
            caller_headers,
            credential_headers,
            credential_cookies,
            ignored_headers,
            ignored_cookies,
        } = other;
        if self.settle_path != *settle_path || self.settle_is_grpc != *settle_is_grpc {
            set!(changed, self.settle_path = None);
        }
        if let Some(own) = &self.refused_statuses {
            let statuses = common(own, refused_statuses.as_deref().unwrap_or_default());
            set!(changed, self.refused_statuses = Some(statuses));
        }
        set!(changed, self.backend_deduplicates = self.backend_deduplicates && *backend_deduplicates);
        set!(changed, self.backend_is_direct = self.backend_is_direct && *backend_is_direct);
        set!(
            changed,
            self.backend_reads_body_first = self.backend_reads_body_first && *backend_reads_body_first
        );
        match caller_headers {
            Some(names) if self.caller_headers.is_some() => add_missing(&mut self.caller_headers, names),
            // With no list, every header counts.
            Some(_) | None => set!(changed, self.caller_headers = None),
        }
        add_missing(&mut self.credential_headers, credential_headers.as_deref().unwrap_or_default());
        add_missing(&mut self.credential_cookies, credential_cookies.as_deref().unwrap_or_default());
        set!(changed, self.ignored_headers = common(&self.ignored_headers, ignored_headers));
        set!(changed, self.ignored_cookies = common(&self.ignored_cookies, ignored_cookies));
    }
}

fn common<T: Clone + PartialEq>(own: &[T], others: &[T]) -> Vec<T> {
    own.iter().filter(|item| others.contains(item)).cloned().collect()
}

fn add_missing<T: Clone + PartialEq>(own: &mut Option<Vec<T>>, others: &[T]) {
    for item in others {
        let own = own.get_or_insert_default();
        if !own.contains(item) {
            own.push(item.clone());
        }
    }
}
