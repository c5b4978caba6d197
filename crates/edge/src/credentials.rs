//! Whether a request may say who sent it. The cache and compression are then more careful with its response.
//!
//! A wrong yes costs a hit or some bytes, so any name that sounds like a credential's counts.

use crate::config::RouteSettings;
use crate::head::Head;

/// How a word in the name of such a field or query parameter ends.
const WORD_ENDS: [&str; 21] = [
    "account",
    "auth",
    "authentication",
    "authorization",
    "cookie",
    "credential",
    "credentials",
    "identity",
    "jwt",
    "key",
    "login",
    "password",
    "secret",
    "session",
    "sessionid",
    "sid",
    "signature",
    "tenant",
    "token",
    "user",
    "userid",
];

/// For a head that no step has changed yet.
pub(crate) fn are_in(head: &Head, rules: &RouteSettings) -> bool {
    let payments = &rules.payments;
    let listed = || payments.credential_headers.iter().chain(&payments.caller_headers).flatten();
    let is_listed = |name: &[u8]| listed().any(|listed| listed.as_str().as_bytes() == name);
    let parameters = head.uri.query().unwrap_or_default().split('&');
    let mut parameters = parameters.filter_map(|pair| pair.split_once('=')).map(|(name, _)| name.as_bytes());
    rules.checks_callers()
        || head.fields().any(|(name, _)| sounds_like_one(name) || is_listed(name))
        || parameters.any(sounds_like_one)
}

fn sounds_like_one(name: &[u8]) -> bool {
    let ends_in = |word: &[u8], end: &str| {
        word.len() >= end.len() && word[word.len() - end.len()..].eq_ignore_ascii_case(end.as_bytes())
    };
    let mut words = name.split(|byte| !byte.is_ascii_alphabetic());
    // A browser's own fields name nobody.
    !name.ends_with(b"user-agent")
        && !name.starts_with(b"sec-")
        && words.any(|word| WORD_ENDS.iter().any(|end| ends_in(word, end)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_credentials_count_and_what_every_client_sends_does_not() {
        let counted = "authorization cookie x-api-key apiKey access_token x-amz-security-token x-user-id \
                       x-auth-request-email x-session-id ocp-apim-subscription-key X-Amz-Signature x_tenant";
        for name in counted.split(' ') {
            assert!(sounds_like_one(name.as_bytes()), "{name}");
        }
        let others = "accept accept-encoding user-agent x-user-agent sec-fetch-user traceparent x-request-id \
                      x-forwarded-for via priority if-none-match origin referer x-app-version style";
        for name in others.split(' ') {
            assert!(!sounds_like_one(name.as_bytes()), "{name}");
        }
    }
}
