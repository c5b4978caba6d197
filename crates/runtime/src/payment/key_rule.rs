//! Which routes require a key, as an edge announces it in HTTP/3 SETTINGS.
//!
//! Phones of 0.2.0 and 0.3.0 draw a key for such a route, and send [`Query::Key`](super::Query::Key) if they lack the
//! announcement. Later ones read neither, since only the app declares a payment.

use ring::digest::{Context, SHA256};

/// The first of the settings that hold one [`KeyRule`] each. There are no gaps between them.
pub const SETTING_KEY_RULES: u64 = 0x1a4c_1e01;
/// quiche refuses SETTINGS of over 256 bytes, and each rule takes 8.
pub const MAX_KEY_RULES: usize = 12;
/// Stands alone in place of the rules.
const TOO_MANY: u64 = 1 << 30;

/// Whether the requests under a route require a key.
#[derive(Clone, Copy, Debug)]
pub struct KeyRule<'a> {
    /// With no port and no final dot. `None` stands for any host. It may begin with `*.`.
    pub host: Option<&'a str>,
    /// Whole segments with no slash at the end, so the root is empty.
    pub prefix: &'a str,
    /// Whether a POST or PATCH without a key is refused.
    pub requires_key: bool,
}

impl KeyRule<'_> {
    /// The settings for an edge with these routes.
    pub fn to_settings(rules: &[Self]) -> Vec<(u64, u64)> {
        // Phones look a host up by its whole name, so they have to ask.
        let is_wildcard = |rule: &Self| rule.host.is_some_and(|host| host.starts_with('*'));
        if rules.iter().any(is_wildcard) && rules.iter().any(|rule| rule.requires_key) {
            return vec![(SETTING_KEY_RULES, TOO_MANY)];
        }
        let matters = |rule: &&Self| {
            rule.requires_key || rules.iter().any(|other| other.requires_key && rule.overrides(other))
        };
        let values =
            rules.iter().filter(matters).map(|it| name(it.host, it.prefix) << 1 | u64::from(it.requires_key));
        let settings: Vec<_> = (SETTING_KEY_RULES..).zip(values).collect();
        if settings.len() <= MAX_KEY_RULES { settings } else { vec![(SETTING_KEY_RULES, TOO_MANY)] }
    }

    /// Whether some requests that fit `other` go by this rule.
    fn overrides(&self, other: &Self) -> bool {
        let is_within =
            |a: &str, b| a.strip_prefix(b).is_some_and(|rest: &str| rest.is_empty() || rest.starts_with('/'));
        match (self.host, other.host) {
            (Some(_), None) => is_within(self.prefix, other.prefix) || is_within(other.prefix, self.prefix),
            (Some(a), Some(b)) if !a.eq_ignore_ascii_case(b) => false,
            (None, Some(_)) => false,
            _ => is_within(self.prefix, other.prefix),
        }
    }
}

/// The first 29 bits of the SHA-256 of the host in lower case, followed by the prefix.
fn name(host: Option<&str>, prefix: &str) -> u64 {
    let mut hash = Context::new(&SHA256);
    hash.update(host.unwrap_or_default().to_ascii_lowercase().as_bytes());
    hash.update(prefix.as_bytes());
    let first = hash.finish().as_ref().first_chunk().copied().expect("a hash has 32 bytes");
    (u32::from_be_bytes(first) >> 3).into()
}

#[cfg(test)]
mod tests {
    use http::Uri;

    use super::*;

    /// Reads the announcement as a phone of 0.3.0 does.
    fn is_required(rules: &[KeyRule<'_>], uri: &str) -> Option<bool> {
        let values: Vec<_> = KeyRule::to_settings(rules).into_iter().map(|(_, value)| value).collect();
        if values == [TOO_MANY] {
            return None;
        }
        let uri: Uri = uri.parse().unwrap();
        let path = uri.path();
        let prefixes = || [path].into_iter().chain(path.rmatch_indices('/').map(|(at, _)| &path[..at]));
        let hosts = [uri.host().map(|host| host.trim_end_matches('.')), None];
        let names = hosts.into_iter().flat_map(|host| prefixes().map(move |prefix| name(host, prefix)));
        let mut rules = names.filter_map(|name| values.iter().find(|&value| value >> 1 == name));
        Some(rules.next().is_some_and(|rule| rule & 1 == 1))
    }

    #[test]
    fn the_longest_prefix_decides_among_the_hosts_routes_and_then_the_others() {
        let rules = [
            (None, "", false),
            (None, "/pay", true),
            (None, "/pay/quote", false),
            (Some("Old.test"), "", false),
            (Some("bank.test"), "/v2", true),
        ]
        .map(|(host, prefix, requires_key)| KeyRule { host, prefix, requires_key });
        for uri in ["api.test/pay", "api.test/pay/7/x?y", "bank.test/pay/", "BANK.test.:8443/v2/x"] {
            assert_eq!(is_required(&rules, &format!("https://{uri}")), Some(true), "{uri}");
        }
        for uri in ["api.test/", "api.test/payroll", "api.test/pay/quote/7", "old.test/pay", "api.test/v2"] {
            assert_eq!(is_required(&rules, &format!("https://{uri}")), Some(false), "{uri}");
        }
    }

    #[test]
    fn phones_ask_where_a_wildcard_could_decide() {
        let rule = KeyRule { host: Some("*.bank.test"), prefix: "/pay", requires_key: true };
        assert_eq!(is_required(&[rule], "https://eu.bank.test/pay"), None);
    }

    #[test]
    fn only_routes_that_bear_on_keys_count_towards_the_limit() {
        let prefixes: Vec<_> = (0..100).map(|n| format!("/{n}")).collect();
        for (keyed, announced) in [(0, 0), (MAX_KEY_RULES, MAX_KEY_RULES), (MAX_KEY_RULES + 1, 1)] {
            let rules = prefixes.iter().enumerate().map(|(n, prefix)| KeyRule {
                host: None,
                prefix,
                requires_key: n < keyed,
            });
            let settings = KeyRule::to_settings(&rules.collect::<Vec<_>>());
            assert_eq!(settings.len(), announced);
            // RFC 9114 section 7.2.4.1 reserves these for greasing.
            assert!(settings.iter().all(|(id, _)| (id - 0x21) % 0x1f != 0));
        }
    }
}
