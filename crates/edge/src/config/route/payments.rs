//! A route's settings for payments. `docs/reference/payments.md` describes them.

use super::concern::concern;
use crate::config::values::{Header, RefusedStatus, SettlePath, Span};

concern! {
    struct PaymentSettings {
        pub(crate) require_key: bool,
        /// `None` if the operator has not said. No status then frees a key, since only the backend's owner knows which come
        /// before a handler acts. See `journal/stated-refusals.md`.
        pub(crate) refused_statuses: Option<Vec<RefusedStatus>>,
        /// Where the backend is asked about an attempt. It is unset because a handler that keeps no row of its attempts would
        /// make the answers false. Set it once all keep `docs/reference/settling.md`'s contract. See `journal/settling.md`.
        pub(crate) settle_path: Option<SettlePath>,
        /// Asks there by a gRPC call, since a gRPC server turns an empty POST away.
        pub(crate) settle_is_grpc: bool,
        pub(crate) backend_deduplicates: bool,
        pub(crate) backend_is_direct: bool,
        /// Lets a request whose body was still held go to another backend, so that a graceful restart leaves no payment in
        /// doubt. It is off because a handler that acts on the head alone would run twice after a reset on the way. Turn it
        /// on where handlers parse the body before they act. See `journal/proof-of-not-running.md`.
        pub(crate) backend_reads_body_first: bool,
        pub(crate) caller_headers: Option<Vec<Header>>,
        pub(crate) credential_headers: Option<Vec<Header>>,
        pub(crate) credential_cookies: Option<Vec<String>>,
        pub(crate) ignored_headers: Vec<Header>,
        pub(crate) ignored_cookies: Vec<String>,
        pub(crate) running_wait: Span = Span::secs(5),
    }
}

impl PaymentSettings {
    /// Whether the operator has said that the backend gives `status` only before it acts.
    pub(crate) fn refuses_with(&self, status: impl Into<RefusedStatus>) -> bool {
        self.refused_statuses.as_deref().unwrap_or_default().contains(&status.into())
    }

    /// The same for gRPC's `UNAUTHENTICATED`.
    pub(crate) fn refuses_unauthenticated(&self) -> bool {
        self.refuses_with(RefusedStatus::Unauthenticated)
    }

    pub(in crate::config) fn check_settling(&self, route_path: &str) -> Result<(), &'static str> {
        match &self.settle_path {
            None if self.settle_is_grpc => {
                Err("`settle_is_grpc` needs a `settle_path`, such as \"/pay.Payments/Settle\"")
            }
            Some(path)
                if format!("{route_path}/")
                    .to_lowercase()
                    .starts_with(&format!("{}/", path.prefix()).to_lowercase()) =>
            {
                Err(
                    "no client may reach `settle_path`, so this route would take no request: give settling a path of its own",
                )
            }
            _ => Ok(()),
        }
    }
}
