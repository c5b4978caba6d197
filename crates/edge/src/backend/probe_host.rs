//! The host that `OPTIONS /` names, since a server may drop requests for any that is not its own.
//!
//! Hosts come from clients. So one replaces another only if a backend has given at least as good a sign of serving it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use http::StatusCode;
use http::uri::Authority;
use parking_lot::Mutex;

/// A name (RFC 1035 section 2.3.4) and a port.
const MOST_BYTES: usize = 255 + ":65535".len();

/// Why a backend is thought to serve a host, from the weakest reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Evidence {
    /// A request for it was meant for this backend.
    #[default]
    Asked,
    /// It got an error, which a server may give before it looks at the host.
    Answered,
    /// Another backend of the pool has served it.
    Lent,
    Served,
}

#[derive(Default)]
pub(super) struct ProbeHost {
    best: Mutex<(Evidence, Option<Authority>)>,
    /// It has served a host since the monitor's last look, so requests need not take the lock.
    is_fresh: AtomicBool,
}

impl Evidence {
    pub(super) fn of(status: Option<StatusCode>) -> Self {
        match status {
            None => Self::Asked,
            Some(status) if status.is_success() => Self::Served,
            Some(_) => Self::Answered,
        }
    }
}

impl ProbeHost {
    pub(super) fn get(&self) -> Option<Authority> {
        self.best.lock().1.clone()
    }

    pub(super) fn offer(&self, host: Option<&Authority>, evidence: Evidence) {
        if self.is_fresh.load(Relaxed) {
            return;
        }
        let Some(host) = host.filter(|host| host.as_str().len() <= MOST_BYTES) else { return };
        let mut best = self.best.lock();
        if evidence >= best.0 {
            *best = (evidence, Some(host.clone()));
            self.is_fresh.store(evidence == Evidence::Served, Relaxed);
        }
    }

    /// What a peer may take from this one. A backend that is new or out gets no requests to learn from.
    pub(super) fn loan(&self) -> (Evidence, Option<Authority>) {
        let (evidence, host) = self.best.lock().clone();
        (evidence.min(Evidence::Lent), host)
    }

    /// Lets the next host that is served replace this one.
    pub(super) fn age(&self) {
        if self.is_fresh.load(Relaxed) {
            self.is_fresh.store(false, Relaxed);
        }
    }

    /// A probe has been dropped, so the backend may no longer serve this host. Any other may replace it.
    pub(super) fn doubt(&self) {
        self.best.lock().0 = Evidence::Asked;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(known: &ProbeHost, host: &str, evidence: Evidence) -> Option<String> {
        known.age();
        known.offer(Some(&host.parse().unwrap()), evidence);
        known.get().map(|host| host.to_string())
    }

    #[test]
    fn a_host_that_is_longer_than_any_name_is_never_taken() {
        assert_eq!(offer(&ProbeHost::default(), &"a".repeat(65_530), Evidence::Served), None);
    }

    #[test]
    fn a_served_host_gives_way_only_to_another_until_its_probe_is_dropped() {
        let known = ProbeHost::default();
        offer(&known, "first", Evidence::Served);
        for weaker in [Evidence::Asked, Evidence::Answered, Evidence::Lent] {
            assert_eq!(offer(&known, "stranger", weaker).unwrap(), "first");
        }
        assert_eq!(offer(&known, "second", Evidence::Served).unwrap(), "second");
        known.doubt();
        assert_eq!(offer(&known, "third", Evidence::Lent).unwrap(), "third");
    }
}
