//! Finds what in a request shows who sent it.
//!
//! A stored response goes to a retry only if all that counts is the same, and at least one of those is a secret. A route
//! says what counts with `caller_headers`. Without that every header and cookie does, but for those that are known to say
//! nothing of the sender, so a name that the edge does not know errs towards refusing a replay.
//!
//! Stored records are locked by what these lists of words choose. They never change: a route names what they miss.

use http::HeaderMap;
use http::header::COOKIE;
use larkwire_ledger::Caller;

use super::incidental;
use super::name::{Name, words};
use crate::config::{Header, RouteSettings};

/// What the name of a header or a cookie says about its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weight {
    /// Nothing that the edge knows of.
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
/// Words in the names of cookies that are no proof, since a load balancer, a CDN or analytics may have set them.
const PUBLIC_WORDS: &[&str] = &[
    "backend", "cf", "cfruid", "cflb", "cfuvid", "consent", "dc", "fbp", "ga", "gat", "gcl", "gclb", "gcilb",
    "gid", "lang", "language", "lb", "locale", "node", "nsc", "pool", "region", "route", "routeid", "server",
    "serverid", "srv", "srvid", "theme", "tz", "upstream", "utm",
];
/// The same, for what can be any part of such a name.
const PUBLIC_PARTS: &[&str] = &[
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

/// A header, or one cookie.
struct Part<'a> {
    header: &'a str,
    text: &'a [u8],
    /// Whether a retry has to repeat it.
    counts: bool,
    /// Whether it would have to if the route left nothing out.
    counts_by_default: bool,
    is_secret: bool,
}

/// The caller of a request with these cleaned headers.
pub(super) fn caller(headers: &HeaderMap, rules: &RouteSettings, retry_secret: Option<&[u8]>) -> Caller {
    let mut parts = Vec::new();
    for (name, value) in headers {
        if name == COOKIE {
            let cookies = value.as_bytes().split(|&byte| byte == b';').map(<[u8]>::trim_ascii);
            parts.extend(cookies.map(|cookie| Part::cookie(cookie, rules)));
        } else {
            parts.push(Part::header(name.as_str(), value.as_bytes(), rules));
        }
    }
    if !parts.iter().any(|part| part.is_secret) {
        return Caller::new([], retry_secret);
    }
    parts.sort_by_key(Part::field);
    let counted = || parts.iter().filter(|part| part.counts).map(Part::field);
    let mut caller = Caller::new(counted(), retry_secret);
    let is_named = |name| {
        rules
            .payments
            .caller_headers
            .iter()
            .chain(&rules.payments.credential_headers)
            .flatten()
            .any(|it| it.as_str() == name)
    };
    let is_of_network = |name| incidental::OF_THE_NETWORK.contains(&name) && !is_named(name);
    if counted().any(|(name, _)| is_of_network(name)) {
        caller = caller.or(counted().filter(|&(name, _)| !is_of_network(name)));
    }
    if parts.iter().all(|part| part.counts == part.counts_by_default) {
        return caller;
    }
    // An identical retry has this whatever has become of the route's lists.
    caller.or(parts.iter().filter(|part| part.counts_by_default).map(Part::field))
}

impl<'a> Part<'a> {
    fn header(name: &'a str, text: &'a [u8], rules: &RouteSettings) -> Self {
        let is_in = |names: &[Header]| names.iter().any(|listed| listed.as_str() == name);
        if rules.payments.credential_headers.as_deref().is_some_and(is_in) {
            return Self::credential(name, text, text);
        }
        let weight = weigh_header(name);
        let signer = incidental::signer(name, text);
        let is_incidental = weight == Weight::None && signer.is_none() && incidental::is_header(name);
        let counts = match &rules.payments.caller_headers {
            Some(names) => is_in(names),
            None => !is_incidental && !is_in(&rules.payments.ignored_headers),
        };
        Self {
            header: name,
            text: signer.unwrap_or(text),
            counts,
            counts_by_default: counts || !is_incidental,
            is_secret: counts && weight == Weight::Proves && !is_placeholder(text),
        }
    }

    fn cookie(text: &'a [u8], rules: &RouteSettings) -> Self {
        let (name, value) = text.split_at(text.iter().position(|&byte| byte == b'=').unwrap_or(0));
        let name = String::from_utf8_lossy(name);
        let value = value.strip_prefix(b"=").unwrap_or(value);
        let is_in = |names: &[String]| names.iter().any(|listed| *listed == name);
        if rules.payments.credential_cookies.as_deref().is_some_and(is_in) {
            return Self::credential(COOKIE.as_str(), text, value);
        }
        let weight = weigh_cookie(&name, value);
        let is_incidental = weight == Weight::None && incidental::is_cookie(&name);
        let cookies_count = rules
            .payments
            .caller_headers
            .as_ref()
            .is_none_or(|names| names.iter().any(|listed| **listed == COOKIE));
        let counts = cookies_count && !is_incidental && !is_in(&rules.payments.ignored_cookies);
        Self {
            header: COOKIE.as_str(),
            text,
            counts,
            counts_by_default: !is_incidental,
            is_secret: counts && weight == Weight::Proves && !is_placeholder(value),
        }
    }

    /// One that the route lists as a secret.
    fn credential(header: &'a str, text: &'a [u8], value: &[u8]) -> Self {
        Self { header, text, counts: true, counts_by_default: true, is_secret: !is_placeholder(value) }
    }

    fn field(&self) -> (&'a str, &'a [u8]) {
        (self.header, self.text)
    }
}

/// A placeholder is no secret, with or without a scheme before it.
fn is_placeholder(value: &[u8]) -> bool {
    let last = value.rsplit(|&byte| byte == b' ').next().unwrap_or_default();
    let last = last.strip_prefix(b"\"").and_then(|last| last.strip_suffix(b"\"")).unwrap_or(last);
    PLACEHOLDERS.iter().any(|word| word.as_bytes().eq_ignore_ascii_case(last))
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
    let has_incidental_word = words(label).iter().any(|word| PUBLIC_WORDS.contains(&word.as_str()));
    if name.has_any(PUBLIC_PARTS) || name.has_any(PER_REQUEST) {
        Weight::None
    } else if is_login && !has_incidental_word {
        Weight::Proves
    } else if is_login || name.has_any(IDENTITIES) || is_random && !has_incidental_word {
        Weight::Distinguishes
    } else {
        Weight::None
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
