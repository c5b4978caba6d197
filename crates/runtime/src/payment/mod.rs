//! What a client and an edge say to each other so that a keyed request runs at most once.
//!
//! Everything travels in headers, so it is the same over HTTP/3 and TCP.
//!
//! 1. The edge announces a [`Stamp`]: its ledger's identity and that ledger's clock. It does so in
//!    HTTP/3 SETTINGS, in answer to [`Query::Stamp`], and with every [`Verdict::Stale`].
//! 2. Before the first attempt the client fixes a [`Handle`]: a key, a secret and the latest stamp.
//!    Every attempt carries the same three.
//! 3. The ledger runs a key that it does not know only if the stamp is its own and is newer than
//!    every record it has expired. Otherwise an earlier attempt may have run and been forgotten.
//!    It must also have the batches of the [`Reading`] that came with the stamp, or it is a copy.
//! 4. A sharded ledger's edge names the [`Slots`] to draw keys from. While no attempt can have run and the app holds no
//!    copy of the handle, the client may swap a key of its own for one that hashes to them.
//!
//! The client's clock takes no part, so it may be wrong or jump.

mod dated_key;
mod drawn;
mod handle;
mod query;
mod reading;
mod slots;
mod stamp;
mod verdict;

use http::{HeaderName, HeaderValue};
use ring::digest::{SHA256, digest};

#[doc(hidden)]
pub use self::dated_key::drawn_at;
pub use self::drawn::Drawn;
pub use self::handle::Handle;
pub use self::query::Query;
pub use self::reading::Reading;
pub use self::slots::Slots;
pub use self::stamp::{LedgerId, Stamp};
pub use self::verdict::Verdict;

/// Request header: names one payment across all of its attempts.
pub const KEY: HeaderName = HeaderName::from_static("idempotency-key");
/// Request header: proves that a retry comes from the first sender. It never reaches a backend.
pub const SECRET: HeaderName = HeaderName::from_static("larkwire-secret");
/// A [`Stamp`]: on a request the handle's, and on a response the edge's current one.
pub const STAMP: HeaderName = HeaderName::from_static("larkwire-stamp");
/// Response header, beside a [`STAMP`]: for how many seconds new payments may start with it. See [`Stamp::LIFE`].
pub const STAMP_LIFE: HeaderName = HeaderName::from_static("larkwire-stamp-life");
/// A [`Reading`], beside a [`STAMP`].
pub const READING: HeaderName = HeaderName::from_static("larkwire-reading");
/// Request header: [`Drawn`].
pub const DRAWN: HeaderName = HeaderName::from_static("larkwire-drawn");
/// Request header: the [`account_tag`] of the only user who may make this payment.
pub const ACCOUNT: HeaderName = HeaderName::from_static("larkwire-account");
/// Response header, from an edge whose ledger is sharded: the [`Slots`] to draw new keys from.
pub const SLOTS: HeaderName = HeaderName::from_static("larkwire-slots");
/// Request header: a [`Query`].
pub const QUERY: HeaderName = HeaderName::from_static("larkwire-query");
/// Response header: a [`Verdict`]. The edge strips it from backends' responses.
pub const VERDICT: HeaderName = HeaderName::from_static("larkwire-verdict");
/// Response header: why the edge answers by itself, such as `ledger_down`. The body says it too.
pub const REASON: HeaderName = HeaderName::from_static("larkwire-reason");

/// The shortest secret that an edge takes, and the shortest key unless the route names its user. Shorter
/// ones would collide among many clients.
pub const MIN_KEY_BYTES: usize = 16;
/// The longest key or secret that an edge takes.
pub const MAX_KEY_BYTES: usize = 255;

/// The HTTP/3 setting that holds [`Stamp::ledger`]. Every edge sends it and no other server does.
/// Zero means that the edge has not reached its ledger yet: ask with [`Query::Stamp`].
pub const SETTING_LEDGER_ID: u64 = 0x1a4c_1d01;
/// The HTTP/3 setting that holds [`Stamp::time`].
pub const SETTING_LEDGER_TIME: u64 = 0x1a4c_1d02;
/// The HTTP/3 setting that holds the number of the ledger's shards, if there are several.
pub const SETTING_LEDGER_SHARDS: u64 = 0x1a4c_1d03;
/// The HTTP/3 setting that holds what [`STAMP_LIFE`] does.
pub const SETTING_STAMP_LIFE: u64 = 0x1a4c_1d04;
/// The first of the consecutive HTTP/3 settings that hold the [`Slots`] to draw new keys from. Each is a range of
/// slots to avoid: 1,024 times the first, plus the last.
pub const SETTING_AVOIDED_SLOTS: u64 = 0x1a4c_1d10;
/// The HTTP/3 setting that holds the first number of a [`Reading`]. Each next one is 31 higher.
pub const SETTING_READING: u64 = 0x1a4c_2001;

/// The SHA-256 of a user's ID, in hex. An ID can be any text, which a header cannot hold.
pub fn account_tag(user: &str) -> HeaderValue {
    let hash = digest(&SHA256, user.as_bytes());
    let text = String::from_iter(hash.as_ref().iter().map(|byte| format!("{byte:02x}")));
    HeaderValue::try_from(text).expect("hex is ASCII")
}

/// Text that is not a stored [`Handle`] or a [`Stamp`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a valid {0}")]
pub struct ParseError(&'static str);

#[cfg(test)]
mod tests {
    use http::{HeaderMap, HeaderValue};

    use super::*;

    fn stamp() -> Stamp {
        Stamp { ledger: LedgerId::new(0xabc).unwrap(), time: 1_800_000_000 }
    }

    #[test]
    fn a_stored_handle_comes_back_whole_whatever_its_key() {
        for stamp in [None, Some(stamp())] {
            let handle = Handle::with_key(HeaderValue::from_bytes(b"a:b \xff\"").unwrap(), stamp);
            let stored = serde_json::to_string(&handle).unwrap();
            assert_eq!(serde_json::from_str::<Handle>(&stored).unwrap(), handle);
        }
    }

    #[test]
    fn a_handle_of_another_version_or_cut_short_is_refused() {
        let stored = String::from(Handle::new(Some(stamp())));
        assert!(stored.replacen("v2", "v3", 1).parse::<Handle>().is_err());
        assert!(stored[..stored.len() - 11].parse::<Handle>().is_err());
    }

    #[test]
    fn the_secret_goes_only_to_an_edge_and_never_to_a_log() {
        let mut headers = HeaderMap::new();
        Handle::new(None).apply(&mut headers);
        assert!(headers.contains_key(KEY) && !headers.contains_key(SECRET));

        let handle = Handle::new(Some(stamp()));
        handle.apply(&mut headers);
        assert_eq!(Stamp::from_headers(&headers), Some(stamp()));
        assert!(!format!("{handle:?} {headers:?}").contains(headers[SECRET].to_str().unwrap()));
    }

    #[test]
    fn settings_carry_a_stamp_or_the_lack_of_one() {
        for stamp in [None, Some(stamp())] {
            let settings = Stamp::to_settings(stamp);
            let setting = |id| settings.iter().find(|setting| setting.0 == id).map(|setting| setting.1);
            assert_eq!(Stamp::from_settings(setting), stamp);
        }
    }

    #[test]
    fn settings_carry_slots_and_never_leave_one_out() {
        let through_settings = |slots: Slots| {
            let settings = slots.to_settings();
            Slots::from_settings(|id| {
                settings.iter().find(|setting| setting.0 == id).map(|setting| setting.1)
            })
        };
        assert_eq!(through_settings(Slots::matching(|_| true)), None);
        for slots in
            [0..1, 1023..1024, 341..683, 1..1023].map(|open| Slots::matching(|slot| open.contains(&slot)))
        {
            assert_eq!(through_settings(slots), Some(slots));
        }
        let scattered = Slots::matching(|slot| slot % 2 == 0 && slot < 1000);
        assert_eq!(
            through_settings(scattered),
            Some(Slots::matching(|slot| slot < 999 && (slot % 2 == 0 || slot > 14)))
        );
    }

    #[test]
    fn the_settings_are_not_reserved_for_greasing() {
        // RFC 9114 section 7.2.4.1
        let settings = [SETTING_LEDGER_ID, SETTING_LEDGER_TIME, SETTING_LEDGER_SHARDS, SETTING_STAMP_LIFE];
        let avoided = Slots::matching(|slot| slot % 2 == 0).to_settings().into_iter().map(|(id, _)| id);
        assert!(settings.into_iter().chain(avoided).all(|id| (id - 0x21) % 0x1f != 0));
    }
}
