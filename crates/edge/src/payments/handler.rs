//! Says which of a backend's handlers a payment goes to, as far as its head shows that.

use http::{Method, Uri};
use larkwire_ledger::{Deployment, Handler};

use super::keyed::Keyed;
use super::name::{Name, words};
use crate::head::Head;
use crate::routes::Route;

/// The least length of an ID that is not a number.
const ID_BYTES: usize = 12;
/// The same for one that only its mix of letters shows to be random.
const SCRAMBLED_BYTES: usize = 14;
/// The words of a header that gives the version of something on the client's side, and not of the API.
const OF_THE_CLIENT: [&str; 12] = [
    "android",
    "app",
    "browser",
    "build",
    "client",
    "device",
    "ios",
    "os",
    "platform",
    "sdk",
    "stainless",
    "ua",
];

pub(super) fn of(head: &Head, keyed: &Keyed, route: &Route) -> Handler {
    let name = route.rules.name();
    let uri = head.backend_uri();
    let path = fold_ids(uri.path());
    let overrides = Vec::from_iter(head.method_overrides()).join(",");
    let selectors = [&route.pool.name, keyed.attempt.key.host(), head.method.as_str(), &overrides, &path];
    let operation =
        keyed.formats.iter().filter(|(name, _)| matches!(name.as_str(), "soapaction" | "x-amz-target"));
    let selectors =
        selectors.map(str::as_bytes).into_iter().chain(operation.map(|(_, value)| value.as_bytes()));
    let mut versions = Vec::from_iter(head.fields().filter(|&(name, value)| names_a_version(name, value)));
    versions.sort_unstable();
    let versions = versions.into_iter().flat_map(|(name, value)| [name, value]);
    Handler::new(&name, selectors.chain(versions), deployment(route))
}

/// Whether a backend may choose the version of its API by this header.
fn names_a_version(name: &[u8], value: &[u8]) -> bool {
    let name = String::from_utf8_lossy(name);
    if matches!(&*name, "accept" | "content-type") {
        let media_type = String::from_utf8_lossy(value).to_ascii_lowercase();
        return !media_type.starts_with("multipart/")
            && ["/vnd.", "version=", ";v=", "; v="].iter().any(|sign| media_type.contains(sign));
    }
    Name::new(&name).has_any(&["version"])
        && !words(&name).iter().any(|word| OF_THE_CLIENT.contains(&word.trim_end_matches("version")))
}

/// A file or a DNS name may come to list another service's backends.
pub(super) fn deployment(route: &Route) -> Deployment {
    Deployment::new(&format!("{} {}", backends(route), route.pool.members()))
}

/// Where the route's questions go, in the words of its settings. A proxy may choose the service by a constant header.
pub(super) fn backends(route: &Route) -> String {
    let path = route.rules.payments.settle_path.as_ref().map_or("", |path| path.0.as_str());
    let mut words = format!("{} {path}", route.pool.source());
    if let Some(steps) = &route.steps {
        let mut question = Head::bare(Method::POST, Uri::default());
        steps.ask(&mut question);
        for (name, value) in question.fields() {
            words += &format!("\n{}: {}", name.escape_ascii(), value.escape_ascii());
        }
    }
    words
}

/// A segment that is wrongly kept only costs its handler another proof. So only what is plainly an ID is folded.
fn fold_ids(path: &str) -> String {
    let mut folded = String::new();
    let mut previous = "";
    for segment in path.split('/').skip(1) {
        // An ID follows the name of its collection. A number in any other place may be a version.
        let may_be_an_id = !previous.is_empty() && !previous.eq_ignore_ascii_case("api");
        // A custom method follows a colon.
        let name = segment.split(':').next().unwrap_or_default();
        folded.push('/');
        if may_be_an_id && is_id(name) {
            folded.push(' ');
            folded.push_str(&segment[name.len()..]);
        } else {
            folded.push_str(segment);
        }
        previous = segment;
    }
    folded
}

/// A number, a UUID, or a long run of letters and digits that no word would be, with a prefix such as `ride_` or without.
fn is_id(name: &str) -> bool {
    let is_number = !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_digit());
    let is_uuid = name.split('-').map(str::len).eq([8, 4, 4, 4, 12])
        && name.bytes().all(|byte| byte == b'-' || byte.is_ascii_hexdigit());
    let run = name.split_once('_').map_or(name, |(_, run)| run);
    let runs_of_digits = run.split(|sign: char| !sign.is_ascii_digit()).filter(|digits| !digits.is_empty());
    let is_random = run.len() >= ID_BYTES
        && run.bytes().all(|byte| byte.is_ascii_alphanumeric())
        && (runs_of_digits.count() >= 3 || run.bytes().all(|byte| byte.is_ascii_hexdigit()));
    let is_ulid = name.len() == 26
        && name.starts_with(|sign| ('0'..='7').contains(&sign))
        && name.bytes().all(|byte| b"0123456789ABCDEFGHJKMNPQRSTVWXYZ".contains(&byte.to_ascii_uppercase()));
    is_number || is_uuid || is_ulid || is_random || is_scrambled(run) || is_scrambled(name)
}

/// Whether capitals and digits are strewn through it more thickly than through words in camel case.
fn is_scrambled(run: &str) -> bool {
    let signs = Vec::from_iter(run.bytes().filter(|byte| !b"-_".contains(byte)));
    let small = signs.iter().filter(|sign| sign.is_ascii_lowercase()).count();
    let begins_a_word = |pair: &&[u8]| {
        pair[1].is_ascii_uppercase() && !pair[0].is_ascii_uppercase()
            || pair[1].is_ascii_digit() && !pair[0].is_ascii_digit()
    };
    let words = 1 + signs.windows(2).filter(begins_a_word).count();
    signs.len() >= SCRAMBLED_BYTES
        && signs.iter().all(u8::is_ascii_alphanumeric)
        && signs.iter().any(u8::is_ascii_uppercase)
        && (1..=signs.len() * 3 / 5).contains(&small)
        && words * 7 > signs.len() * 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_folded() {
        for id in [
            "9",
            "0b9f6c1e-5d0a-4a57-9f0e-3c1d2b7a8e44",
            "507f1f77bcf86cd799439011",
            "01ARZ3NDEKTSV4RRFFQ69G5FAV",
            "01HZXKQMWBRTCPYDNVEFGA4JSM",
            "cus_NffrFeUfNV2Hib",
            "pi_1GszsK2eZvKYloCfhZyoZLpQ",
            "aFzXkQmWbR7tLpYc2NvD",
            "V1StGXR8_Z5jdHi6B-myT",
            "ride_3MtwBwLkdIw7ix28a3tqPa",
        ] {
            assert_eq!(fold_ids(&format!("/v1/rides/{id}/pay")), "/v1/rides/ /pay");
            assert_eq!(fold_ids(&format!("/rides/{id}:pay")), "/rides/ :pay");
        }
    }

    #[test]
    fn versions_and_names_are_not() {
        for path in [
            "/2/pay",
            "/api/2/pay",
            "/pay/v2",
            "/pay/2024-01-01/charges",
            "/pay/3ds2",
            "/pay/oauth2callback",
            "/pay/charge_with3dsecure2",
            "/pay.v1beta2.Payments/Pay",
            "/pay//",
            "/pay/createPaymentIntentV2",
            "/pay/payByIdOrKeyNow",
            "/pay/payViaSEPADebitXML",
            "/pay/CHARGE_SAVED_CARD_V2",
            "/pay/2024-01-01-Preview",
        ] {
            assert_eq!(fold_ids(path), path);
        }
    }

    #[test]
    fn nine_in_ten_random_names_are_ids() {
        use rand::distr::{Alphanumeric, SampleString};
        use rand::{SeedableRng, rngs::StdRng};

        let mut random = StdRng::seed_from_u64(1);
        let ids = (0..1000).filter(|_| is_id(&Alphanumeric.sample_string(&mut random, 20))).count();
        assert!(ids >= 900, "{ids}");
    }

    #[test]
    fn only_the_version_of_the_api_chooses_a_handler() {
        for (name, value, chooses) in [
            ("api-version", "2", true),
            ("x-apiversion", "2", true),
            ("accept-version", "2", true),
            ("accept", "application/vnd.rides.v2+json", true),
            ("content-type", "application/json; version=2", true),
            ("accept", "application/json", false),
            ("x-app-version", "8.1", false),
            ("x-appversion", "8.1", false),
            ("sec-ch-ua-platform-version", "15", false),
        ] {
            assert_eq!(names_a_version(name.as_bytes(), value.as_bytes()), chooses, "{name}: {value}");
        }
    }
}
