//! Says which of a backend's handlers a payment goes to, as far as its head shows that.

use larkwire_ledger::{Deployment, Handler};

use super::keyed::Keyed;
use crate::head::Head;
use crate::routes::Route;

/// The least length of an ID that is not a number.
const ID_BYTES: usize = 12;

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
    Handler::new(&name, selectors, deployment(route))
}

/// A file or a DNS name may come to list another service's backends.
pub(super) fn deployment(route: &Route) -> Deployment {
    Deployment::new(&format!("{} {}", backends(route), route.pool.members()))
}

/// Where the route's questions go, in the words of its settings.
pub(super) fn backends(route: &Route) -> String {
    let path = route.rules.payments.settle_path.as_ref().map_or("", |path| path.0.as_str());
    format!("{} {path}", route.pool.source())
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
    is_number || is_uuid || is_random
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
        ] {
            assert_eq!(fold_ids(path), path);
        }
    }
}
