//! Finds what in a request shows who sent it.
//!
//! A stored response goes to a retry only if *all* that could tell two callers apart is the same, and at least one
//! part of that is a secret. A wrong guess at a name so errs towards refusing a replay. A route can name its own.

use http::HeaderMap;
use http::header::{AUTHORIZATION, COOKIE};
use larkwire_ledger::Caller;

use crate::config::RouteSettings;

/// What a header or a cookie says about its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weight {
    /// Nothing: strangers share it, or it changes from one attempt to the next.
    None,
    /// Callers who differ in it are different, but anyone might send it.
    Distinguishes,
    /// Only its owner knows it.
    Proves,
}

/// Shorter values are seldom drawn at random.
const RANDOM_BYTES: usize = 16;
/// How the names of secrets end.
const SECRETS: &[&str] = &[
    "apikey",
    "accesskey",
    "auth",
    "authentication",
    "authorization",
    "jwt",
    "password",
    "secret",
    "sess",
    "sessid",
    "session",
    "sessionid",
    "sessionkey",
    "sid",
    "subscriptionkey",
    "token",
];
/// Parts of names that say who calls.
const IDENTITIES: &[&str] = &[
    "account",
    "auth",
    "caller",
    "client",
    "customer",
    "device",
    "identity",
    "key",
    "login",
    "member",
    "merchant",
    "org",
    "organization",
    "sess",
    "tenant",
    "token",
    "uid",
    "user",
];
/// Parts of the names of cookies that hold a login if their value is random.
const LOGINS: &[&str] =
    &["aspnetcorecookies", "auth", "identity", "loggedin", "login", "remember", "sess", "token"];
/// Parts of names that only look like a credential's, or whose values are made anew for each attempt.
const PER_REQUEST: &[&str] = &[
    "appcheck",
    "captcha",
    "correlation",
    "csrf",
    "idempoten",
    "nonce",
    "request",
    "signature",
    "trace",
    "transaction",
    "useragent",
    "xsrf",
];
/// Words in the names of cookies that load balancers, CDNs and analytics set, and that hold preferences.
const INCIDENTAL_WORDS: &[&str] = &[
    "backend", "cf", "cfruid", "cflb", "cfuvid", "consent", "dc", "fbp", "ga", "gat", "gcl", "gclb", "gcilb",
    "gid", "lang", "language", "lb", "locale", "node", "nsc", "pool", "region", "route", "routeid", "server",
    "serverid", "srv", "srvid", "theme", "tz", "upstream", "utm",
];
/// The same, for what can be any part of such a name.
const INCIDENTAL_PARTS: &[&str] = &[
    "affinity",
    "awsalb",
    "awselb",
    "balanc",
    "bigipserver",
    "haproxy",
    "ingress",
    "sticky",
    "traefik",
    "xmapping",
];
/// What apps send while nobody is logged in.
const PLACEHOLDERS: &[&str] = &[
    "",
    "0",
    "1",
    "anonymous",
    "basic",
    "bearer",
    "deleted",
    "false",
    "guest",
    "nil",
    "no",
    "none",
    "null",
    "og==",
    "true",
    "undefined",
    "yes",
];

/// The caller of a request with these cleaned headers.
pub(super) fn caller(headers: &HeaderMap, rules: &RouteSettings, retry_secret: Option<&[u8]>) -> Caller {
    let whole: Vec<&str> = match &rules.credential_headers {
        Some(names) => names.iter().map(|name| name.as_str()).collect(),
        None => vec![AUTHORIZATION.as_str(), COOKIE.as_str()],
    };
    let mut parts = Vec::new();
    for (name, value) in headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())) {
        if name != COOKIE {
            let is_listed = rules.credential_headers.as_ref().map(|_| whole.contains(&name));
            parts.push((
                name,
                value,
                unless_empty(value, is_listed.map_or_else(|| weigh_header(name), listed)),
            ));
        } else if whole.contains(&name) || rules.credential_cookies.is_some() {
            parts.extend(value.split(|&byte| byte == b';').map(<[u8]>::trim_ascii).map(|cookie| {
                let (label, value) =
                    cookie.split_at(cookie.iter().position(|&byte| byte == b'=').unwrap_or(0));
                let (label, value) =
                    (String::from_utf8_lossy(label), value.strip_prefix(b"=").unwrap_or(value));
                let is_listed =
                    rules.credential_cookies.as_ref().map(|names| names.iter().any(|it| *it == label));
                (
                    name,
                    cookie,
                    unless_empty(value, is_listed.map_or_else(|| weigh_cookie(&label, value), listed)),
                )
            }));
        }
    }
    if !parts.iter().any(|&(.., weight)| weight == Weight::Proves) {
        return Caller::new([], retry_secret);
    }
    parts.retain(|&(.., weight)| weight != Weight::None);
    parts.sort_by_key(|&(name, value, _)| (name, value));
    let caller = Caller::new(parts.iter().map(|&(name, value, _)| (name, value)), retry_secret);
    if !parts.iter().any(|(name, _, weight)| *weight == Weight::Proves && whole.contains(name)) {
        return caller;
    }
    let values = |&name| headers.get_all(name).into_iter().map(move |value| (name, value.as_bytes()));
    caller.with_whole_headers(
        whole.iter().flat_map(values),
        parts.iter().all(|(name, ..)| whole.contains(name)),
    )
}

fn listed(is_listed: bool) -> Weight {
    if is_listed { Weight::Proves } else { Weight::None }
}

/// A placeholder is no secret, with or without a scheme before it.
fn unless_empty(value: &[u8], weight: Weight) -> Weight {
    let last = value.rsplit(|&byte| byte == b' ').next().unwrap_or_default();
    let last = last.strip_prefix(b"\"").and_then(|last| last.strip_suffix(b"\"")).unwrap_or(last);
    let is_placeholder = || PLACEHOLDERS.iter().any(|word| word.as_bytes().eq_ignore_ascii_case(last));
    if weight == Weight::Proves && is_placeholder() { Weight::Distinguishes } else { weight }
}

fn weigh_header(name: &str) -> Weight {
    let name = Name::new(name);
    if name.has_any(PER_REQUEST) {
        Weight::None
    } else if name.ends_in_any(SECRETS) {
        // An app's own session ID names a visit, for its analytics, and is written to logs.
        if name.ends_in_any(&["sessionid", "sid"]) { Weight::Distinguishes } else { Weight::Proves }
    } else if name.ends_in_any(IDENTITIES)
        || name.has_any(IDENTITIES) && name.ends_in_any(&["email", "id", "name"])
    {
        Weight::Distinguishes
    } else {
        Weight::None
    }
}

fn weigh_cookie(label: &str, value: &[u8]) -> Weight {
    let name = Name::new(label);
    let is_random = value.len() >= RANDOM_BYTES;
    let is_login = name.ends_in_any(SECRETS) || is_random && name.has_any(LOGINS);
    let mut words = label.split(|letter: char| !letter.is_ascii_alphabetic());
    let has_incidental_word =
        words.any(|word| INCIDENTAL_WORDS.iter().any(|it| it.eq_ignore_ascii_case(word)));
    if name.has_any(INCIDENTAL_PARTS) || name.has_any(PER_REQUEST) {
        Weight::None
    } else if is_login && !has_incidental_word {
        Weight::Proves
    } else if is_login || name.has_any(IDENTITIES) || is_random && !has_incidental_word {
        Weight::Distinguishes
    } else {
        Weight::None
    }
}

/// A name's letters, in lower case.
struct Name(String);

impl Name {
    fn new(name: &str) -> Self {
        Self(
            name.chars()
                .filter(char::is_ascii_alphabetic)
                .map(|letter| letter.to_ascii_lowercase())
                .collect(),
        )
    }

    fn has_any(&self, parts: &[&str]) -> bool {
        parts.iter().any(|part| self.0.contains(part))
    }

    fn ends_in_any(&self, ends: &[&str]) -> bool {
        ends.iter().any(|end| self.0.ends_with(end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cookies_of_common_frameworks_prove_and_those_of_load_balancers_do_not_count() {
        let weigh = |name: &&str| weigh_cookie(name, b"3f9a1c7e5b2d8046a1c7e5b2");
        let logins = [
            "sessionid",
            "session",
            "JSESSIONID",
            "PHPSESSID",
            "connect.sid",
            "_shop_session",
            "laravel_session",
            "ASP.NET_SessionId",
            ".AspNetCore.Cookies",
            ".AspNetCore.Identity.Application",
            "__Host-access_token",
            "__Secure-next-auth.session-token",
            "wordpress_logged_in_5c01",
            "SSESS5c01",
        ];
        assert_eq!(logins.iter().find(|name| weigh(name) != Weight::Proves), None);
        let incidental = [
            "AWSALB",
            "AWSALBCORS",
            "AWSALBTG",
            "AWSELB",
            "GCLB",
            "ARRAffinity",
            "ApplicationGatewayAffinityCORS",
            "BIGipServerpool_web",
            "SERVERID",
            "ROUTEID",
            "route",
            "INGRESSCOOKIE",
            "NSC_wt_mc",
            "DO-LB",
            "__cflb",
            "__cf_bm",
            "sticky-session",
            "lb_node",
            "_ga",
            "_ga_X1Y2",
            "csrftoken",
            "XSRF-TOKEN",
            "lang",
        ];
        assert_eq!(incidental.iter().find(|name| weigh(name) != Weight::None), None);
        assert_eq!(
            ["s", "user", "node_session"].iter().find(|name| weigh(name) != Weight::Distinguishes),
            None
        );
    }
}
