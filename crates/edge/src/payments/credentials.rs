//! Finds what in a request shows who sent it.
//!
//! A stored response goes to a retry only if at least one of its headers or cookies is a secret, and *all* of them are
//! the same, but for those that are known to say nothing of the sender. A name that the edge does not know so errs
//! towards refusing a replay. A route can name more secrets, and what else to ignore.

use std::borrow::Cow;

use http::HeaderMap;
use http::header::{AUTHORIZATION, COOKIE};
use larkwire_ledger::{Caller, Release};

use super::incidental;
use super::name::{Name, words};
use crate::config::RouteSettings;

/// What the name of a header or a cookie says about its sender. Records of 0.2.0 are locked by exactly these weights.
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
/// The last words of names that give a trait which many people share, such as `x-user-timezone`.
const TRAITS: &[&str] = &[
    "build",
    "city",
    "consent",
    "country",
    "currency",
    "flags",
    "lang",
    "language",
    "locale",
    "method",
    "model",
    "offset",
    "os",
    "plan",
    "platform",
    "preferences",
    "region",
    "role",
    "roles",
    "theme",
    "tier",
    "time",
    "timezone",
    "type",
    "tz",
    "version",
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
    /// The cookie's name, or else the header's.
    name: Cow<'a, str>,
    text: &'a [u8],
    /// Whether a retry has to repeat it.
    counts: bool,
    /// Whether it would have to if the route ignored nothing.
    counts_by_default: bool,
    is_secret: bool,
    /// To 0.2.0, for which a route's lists replaced the known names.
    old_weight: Weight,
}

/// The caller of a request with these cleaned headers.
pub(super) fn caller(headers: &HeaderMap, rules: &RouteSettings, retry_secret: Option<&[u8]>) -> Caller {
    let whole: Vec<&str> = match &rules.credential_headers {
        Some(names) => names.iter().map(|name| name.as_str()).collect(),
        None => vec![AUTHORIZATION.as_str(), COOKIE.as_str()],
    };
    let mut parts = Vec::new();
    for (name, value) in headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())) {
        if name == COOKIE {
            let cookies = value.split(|&byte| byte == b';').map(<[u8]>::trim_ascii);
            parts.extend(cookies.map(|cookie| Part::cookie(cookie, rules, whole.contains(&name))));
        } else {
            parts.push(Part::header(name, value, rules));
        }
    }
    parts.sort_by_key(Part::field);
    let counted = parts.iter().filter(|part| part.counts);
    let traits = counted.clone().filter(|part| !part.is_secret).map(Part::field);
    if !parts.iter().any(|part| part.is_secret) {
        return Caller::new([], retry_secret).with_traits(traits);
    }
    let mut caller = Caller::new(counted.map(Part::field), retry_secret).with_traits(traits);
    // An identical retry has this whatever has become of the route's lists.
    if parts.iter().any(|part| part.counts != part.counts_by_default) {
        caller = caller.or(parts.iter().filter(|part| part.counts_by_default).map(Part::field));
    }

    // Earlier releases looked at less, and their records hold no trace of the rest. So what they knew a caller by holds
    // only if all the rest is known to name nobody.
    let is_weighed = |part: &&Part<'_>| part.old_weight != Weight::None;
    if !parts.iter().filter(|part| !is_weighed(part)).any(Part::may_name_somebody) {
        caller = caller.known_to(Release::Second, parts.iter().filter(is_weighed).map(Part::field));
    }
    let (seen, overlooked): (Vec<_>, Vec<_>) = parts.iter().partition(|part| whole.contains(&part.header));
    if seen.iter().any(|part| part.old_weight == Weight::Proves)
        && !overlooked.into_iter().any(Part::may_name_somebody)
    {
        let values = |&name| headers.get_all(name).into_iter().map(move |value| (name, value.as_bytes()));
        caller = caller.known_to(Release::First, whole.iter().flat_map(values));
    }
    caller
}

impl<'a> Part<'a> {
    fn header(name: &'a str, text: &'a [u8], rules: &RouteSettings) -> Self {
        let is_listed =
            rules.credential_headers.as_ref().map(|names| names.iter().any(|it| it.as_str() == name));
        let usual = weigh_header(name);
        let signer = incidental::signer(name, text);
        let is_incidental = usual == Weight::None && signer.is_none() && incidental::is_header(name);
        let is_ignored = is_incidental || rules.ignored_headers.iter().any(|it| it.as_str() == name);
        let (counts, is_secret) = judge(text, usual, is_listed, is_ignored);
        let old_weight = unless_empty(text, is_listed.map_or(usual, listed));
        let text = signer.filter(|_| is_listed != Some(true)).unwrap_or(text);
        let counts_by_default = counts || !is_incidental;
        Self { header: name, name: name.into(), text, counts, counts_by_default, is_secret, old_weight }
    }

    fn cookie(text: &'a [u8], rules: &RouteSettings, was_weighed: bool) -> Self {
        let (name, value) = text.split_at(text.iter().position(|&byte| byte == b'=').unwrap_or(0));
        let (name, value) = (String::from_utf8_lossy(name), value.strip_prefix(b"=").unwrap_or(value));
        let is_listed = rules.credential_cookies.as_ref().map(|names| names.iter().any(|it| *it == name));
        let usual = weigh_cookie(&name, value);
        let is_incidental = usual == Weight::None && incidental::is_cookie(&name);
        let is_ignored = is_incidental || rules.ignored_cookies.iter().any(|it| *it == name);
        let (counts, is_secret) = judge(value, usual, is_listed, is_ignored);
        let old_weight =
            unless_empty(value, is_listed.map_or(if was_weighed { usual } else { Weight::None }, listed));
        let counts_by_default = counts || !is_incidental;
        Self { header: COOKIE.as_str(), name, text, counts, counts_by_default, is_secret, old_weight }
    }

    fn field(&self) -> (&'a str, &'a [u8]) {
        (self.header, self.text)
    }

    fn may_name_somebody(&self) -> bool {
        let names_nobody = match &words(&self.name).iter().map(String::as_str).collect::<Vec<_>>()[..] {
            [.., "correlation" | "device" | "request" | "trace", "id" | "guid" | "uuid"] => true,
            words => words.last().is_some_and(|word| TRAITS.contains(word)),
        };
        self.counts && !self.text.is_empty() && !names_nobody
    }
}

/// Whether a value counts, and whether it is a secret. What a retry need not repeat cannot be its secret.
fn judge(value: &[u8], usual: Weight, is_listed: Option<bool>, is_ignored: bool) -> (bool, bool) {
    let (counts, weight) =
        if is_listed == Some(true) { (true, Weight::Proves) } else { (!is_ignored, usual) };
    (counts, counts && unless_empty(value, weight) == Weight::Proves)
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
