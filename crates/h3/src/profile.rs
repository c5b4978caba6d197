//! What a request is, as far as its treatment goes. It is decided once, as the request enters.

use crate::overrides::{methods_in_query, overrides_method};
use crate::priority::Priority;

/// How soon a request is wanted, and what running it does. Admission, scheduling, retries and early data all go by this.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Profile {
    /// How soon it is wanted. A wrong guess here may only cost time.
    pub urgency: Urgency,
    /// What running it does. This is never a guess.
    pub effect: Effect,
}

/// How soon a request is wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// The app has said: from 0, the most urgent, to 7 (RFC 9218 section 4.1).
    Stated(u8),
    /// The app has not said, and someone is taken to be waiting for it.
    SeemsInteractive,
    /// The app has not said, and it is taken for one of many downloads or uploads.
    SeemsBulk,
}

/// What running a request does.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// A read that is a GET or HEAD.
    Fetch,
    /// A read with another safe method (RFC 9110 section 9.2.1).
    Read,
    /// Any other request. That includes a safe method with an `idempotency-key`, or with another method named.
    #[default]
    Write,
    /// A method that is not safe, with a key.
    Payment,
}

/// The order in which an overloaded edge gives requests up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ShedOrder {
    /// Bulk requests.
    First,
    /// Interactive ones.
    Later,
    /// Payments, whatever their urgency.
    Last,
}

impl Effect {
    /// The one judge of what is a read, for clients, servers and proxies. The `names` of the fields are in lower case.
    pub fn of<'a>(method: &[u8], query: &[u8], mut names: impl Iterator<Item = &'a [u8]>) -> Self {
        let is_key = |name: &[u8]| name == b"idempotency-key";
        let read = match method {
            b"GET" | b"HEAD" => Self::Fetch,
            b"OPTIONS" | b"TRACE" | b"QUERY" => Self::Read,
            _ => return if names.any(is_key) { Self::Payment } else { Self::Write },
        };
        if names.any(|name| is_key(name) || overrides_method(name))
            || !query.is_empty() && methods_in_query(&String::from_utf8_lossy(query)).next().is_some()
        {
            return Self::Write;
        }
        read
    }

    /// Whether it has none, so that the request may be repeated or hedged after it may have run.
    pub fn is_read(self) -> bool {
        matches!(self, Self::Fetch | Self::Read)
    }
}

impl Profile {
    /// The profile of a request by itself. Among its siblings it may yet turn out to be [`Urgency::SeemsBulk`].
    pub fn new(effect: Effect, priority: Priority) -> Self {
        Self { urgency: priority.urgency.map_or(Urgency::SeemsInteractive, Urgency::Stated), effect }
    }

    /// Takes it for bulk, unless the app has stated an urgency.
    #[must_use]
    pub fn or_bulk(self) -> Self {
        match self.urgency {
            Urgency::Stated(_) => self,
            Urgency::SeemsInteractive | Urgency::SeemsBulk => Self { urgency: Urgency::SeemsBulk, ..self },
        }
    }

    /// Whether someone is said or taken to be waiting for it.
    pub fn is_interactive(self) -> bool {
        match self.urgency {
            Urgency::Stated(level) => level <= Priority::INTERACTIVE,
            Urgency::SeemsInteractive => true,
            Urgency::SeemsBulk => false,
        }
    }

    /// Whether the app has made it less urgent than RFC 9218's default.
    pub fn is_background(self) -> bool {
        matches!(self.urgency, Urgency::Stated(4..))
    }

    /// Whether it is a read for which the app has said that no one is waiting.
    pub fn can_wait(self) -> bool {
        self.is_read() && matches!(self.urgency, Urgency::Stated(_)) && !self.is_interactive()
    }

    /// See [`Effect::is_read`].
    pub fn is_read(self) -> bool {
        self.effect.is_read()
    }

    /// Whether it may travel as early data, which an attacker can replay (RFC 8470).
    pub fn may_go_early(self) -> bool {
        self.effect == Effect::Fetch
    }

    /// When it is given up under overload.
    pub fn shed_order(self) -> ShedOrder {
        match self.effect {
            Effect::Payment => ShedOrder::Last,
            _ if self.is_interactive() => ShedOrder::Later,
            _ => ShedOrder::First,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn profile(method: &str, has_key: bool, priority: &str) -> Profile {
        let names = has_key.then_some(&b"idempotency-key"[..]);
        Profile::new(
            Effect::of(method.as_bytes(), b"", names.into_iter()),
            Priority::parse(priority.as_bytes()),
        )
    }

    #[test]
    fn a_safe_method_that_names_another_is_a_write() {
        let of =
            |query: &str, name: &str| Effect::of(b"GET", query.as_bytes(), [name.as_bytes()].into_iter());
        for name in [
            "x-http-method",
            "x-http-method-override",
            "x_method_override",
            "x-override-method",
            "x.http.method",
        ] {
            assert_eq!(of("", name), Effect::Write, "{name}");
        }
        for query in ["_method=DELETE", "a=1;%5Fmethod=PUT", "a#_method=PUT"] {
            assert_eq!(of(query, "accept"), Effect::Write, "{query}");
        }
        for name in ["access-control-request-method", "x-payment-method", "x-override"] {
            assert_eq!(of("payment_method=card", name), Effect::Fetch, "{name}");
        }
    }

    #[test]
    fn only_reads_with_no_key_are_repeated_and_only_fetches_go_early() {
        for (method, has_key, is_read, may_go_early) in [
            ("GET", false, true, true),
            ("HEAD", false, true, true),
            ("OPTIONS", false, true, false),
            ("GET", true, false, false),
            ("get", false, false, false),
            ("PUT", false, false, false),
            ("POST", true, false, false),
        ] {
            let profile = profile(method, has_key, "");
            assert_eq!((profile.is_read(), profile.may_go_early()), (is_read, may_go_early), "{method}");
        }
    }

    #[test]
    fn a_guess_never_overrides_the_app() {
        assert!(profile("GET", false, "u=1").or_bulk().is_interactive());
        assert!(!profile("GET", false, "i").or_bulk().is_interactive());
        assert!(!profile("GET", false, "").or_bulk().can_wait());
    }

    #[test]
    fn bulk_is_shed_first_and_payments_last() {
        assert_eq!(profile("GET", false, "u=5").shed_order(), ShedOrder::First);
        assert_eq!(profile("PUT", false, "").shed_order(), ShedOrder::Later);
        assert_eq!(profile("POST", true, "u=7").shed_order(), ShedOrder::Last);
    }
}
