//! What an edge runs on, as metrics: its release, its certificates, and whether its settings are the latest.

use x509_cert::Certificate;
use x509_cert::der::Decode;

use super::Snapshot;
use crate::config::Config;

pub(crate) struct Setup {
    /// The Unix second at which the first certificate of any chain expires.
    expiry: Option<u64>,
    hash: String,
    pub(crate) has_reload_failed: bool,
    /// The certificates' files have changed, and cannot be used.
    pub(crate) has_renewal_failed: bool,
}

impl Setup {
    pub(crate) fn new(config: &Config) -> Self {
        let identities = config.pools.values().flat_map(|pool| &pool.identity).flat_map(|key| &key.cert);
        let certificates =
            config.tls.certificates().chain(identities).filter_map(|der| Certificate::from_der(der).ok());
        let ends = certificates.map(|it| it.tbs_certificate.validity.not_after.to_unix_duration().as_secs());
        Self { expiry: ends.min(), hash: config.hash(), has_reload_failed: false, has_renewal_failed: false }
    }
}

impl Snapshot {
    pub(crate) fn add_setup(&self, setup: &Setup) {
        let info = self.gauges("larkwire_build_info", "The edge's release", &["version"]);
        info.with_label_values(&[env!("CARGO_PKG_VERSION")]).set(1);
        let info = self.gauges(
            "larkwire_settings_info",
            "The hash of the settings' file as it was loaded",
            &["sha256"],
        );
        info.with_label_values(&[&setup.hash]).set(1);
        self.gauge(
            "larkwire_reload_failed",
            "Whether the last reload was refused, or the certificates' files cannot be used",
            (setup.has_reload_failed || setup.has_renewal_failed).into(),
        );
        if let Some(expiry) = setup.expiry {
            self.gauge(
                "larkwire_certificate_expiry_timestamp_seconds",
                "When the first of the certificates that the edge sends expires",
                expiry as f64,
            );
        }
    }
}
