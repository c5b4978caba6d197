use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Request, StatusCode};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::format::{Entry, Latin1, Stage, Unreadable, checksum};
use super::rules::{Call, Heard, Next};
use super::{Expires, Fate, MAX_ENTRIES, Outbox, OutboxError};
use crate::Client;
use crate::client::NoIndexing;
use crate::payment::{Handle, Verdict};

fn file_of(entry: &Entry) -> Vec<u8> {
    [entry.encode_head().as_bytes(), entry.request.body()].concat()
}

fn post() -> http::request::Builder {
    Request::post("https://api.test/trips?to=Z%C3%BCrich")
}

/// It ends with no network.
fn expired() -> Request<&'static str> {
    post().extension(Expires(UNIX_EPOCH)).body("").unwrap()
}

fn client() -> Client {
    let root = rcgen::generate_simple_self_signed(["api.test".to_owned()]).unwrap().cert.pem();
    Client::builder().root_pem(root).build().unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn an_entry_reads_back_whole_and_no_change_to_its_file_goes_unnoticed(
        account: Option<String>,
        body: Vec<u8>,
        values in prop::collection::vec(prop::collection::vec(prop_oneof![32..127u8, 128..=255u8], 0..20), 0..4),
        expires_ms: u32,
        stage in 0..4usize,
        place: prop::sample::Index,
        flip in 1..=255u8,
    ) {
        let refused = Stage::Refused { status: 402, body: Latin1(body.clone().into()) };
        let stage = [Stage::Unsent, Stage::Sent(Handle::new(None)), refused, Stage::Expired][stage].clone();
        let expires = UNIX_EPOCH + Duration::from_millis(expires_ms.into());
        let request = values.iter().fold(post(), |request, value| request.header("x-note", &value[..]));
        let request = request.extension(Expires(expires)).extension(NoIndexing).body(Bytes::from(body)).unwrap();
        let entry = Entry { id: "7".into(), account, stage, request };
        let mut file = file_of(&entry);
        let read = Entry::decode(file.clone().into()).unwrap();
        prop_assert_eq!(file_of(&read), &file[..]);
        prop_assert_eq!(read.request.headers(), entry.request.headers());
        prop_assert_eq!(read.request.extensions().get::<Expires>().unwrap().0, expires);

        let place = place.index(file.len());
        prop_assert!(matches!(Entry::decode(file[..place].to_vec().into()), Err(Unreadable::Damaged(_))));
        file[place] ^= flip;
        prop_assert!(matches!(Entry::decode(file.into()), Err(Unreadable::Damaged(_))));
    }
}

#[test]
fn only_a_first_call_that_has_not_run_gives_its_handle_up() {
    let statuses = (300..600).map(|code| StatusCode::from_u16(code).unwrap());
    let verdicts = statuses.flat_map(|status| Verdict::ALL.map(|verdict| Heard::Verdict(verdict, status)));
    for heard in verdicts.chain([Heard::Nothing]) {
        for call in [Call::First, Call::Resume, Call::Ask] {
            for has_not_run in [false, true] {
                let gives_up = matches!(call.judge(heard, has_not_run), Next::StartAfresh | Next::Refused);
                assert!(!gives_up || call == Call::First && has_not_run, "{call:?} {heard:?}");
            }
        }
    }
}

#[tokio::test]
async fn no_credential_reaches_the_disk_and_what_could_never_be_sent_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::new(folder.path(), Some("../Ann"));
    let mut sensitive = HeaderValue::from_static("hush");
    sensitive.set_sensitive(true);
    for request in [
        post().header("x-api-key", "hush"),
        post().header("x-auth-token", "hush"),
        post().header("x-card", sensitive),
        post().header("content-length", 9),
        post().header("larkwire-secret", "hush"),
        post().method("GET"),
        post().uri("https://api.test/?a=b&access_token=hush"),
        post().uri("https://ann:hush@api.test/"),
        post().uri("http://api.test/"),
    ] {
        let refusal = outbox.enqueue(request.body("").unwrap()).await.unwrap_err();
        assert!(matches!(&refusal, OutboxError::Invalid(why) if !why.contains("hush")), "{refusal}");
    }
    let request =
        post().header("authorization", "hush").header("cookie", "hush").header("x-order-key", "kept");
    let id = outbox.enqueue(request.body("").unwrap()).await.unwrap();
    let file = fs::read_to_string(outbox.0.path(&id)).unwrap();
    assert!(file.contains("kept") && !file.contains("hush") && outbox.0.path(&id).starts_with(folder.path()));

    let shared_key = HeaderMap::from_iter([(crate::payment::KEY, 7.into())]);
    assert!(matches!(outbox.send(&client(), shared_key).await, Err(OutboxError::Invalid(_))));
}

#[tokio::test]
async fn a_damaged_or_copied_entry_is_set_aside_and_one_of_a_later_format_stays() {
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::new(folder.path(), None);
    let mut ids = Vec::new();
    for _ in 0..5 {
        ids.push(outbox.enqueue(expired()).await.unwrap());
    }
    fs::write(outbox.0.path(&ids[0]), "").unwrap();
    fs::copy(outbox.0.path(&ids[2]), outbox.0.path(&ids[1])).unwrap();
    let later = "larkwire-outbox 2\nwho knows";
    fs::write(outbox.0.path(&ids[3]), format!("{}\n{later}", checksum(&[later.as_bytes()]))).unwrap();

    let mut sender = outbox.send(&client(), HeaderMap::new()).await.unwrap();
    for _ in 0..2 {
        assert!(matches!(sender.next().await.unwrap().unwrap().fate, Fate::Damaged { .. }));
    }
    assert!(matches!(sender.next().await.unwrap().unwrap().fate, Fate::Expired));
    for _ in 0..2 {
        assert!(matches!(sender.next().await, Err(OutboxError::TooNew { format: 2, .. })));
    }
    assert!(outbox.remove(&ids[3]).await.unwrap().unwrap().may_have_run);
    assert_eq!(sender.next().await.unwrap().unwrap().id, ids[4]);
    assert!(sender.next().await.unwrap().is_none());
    assert!(outbox.0.path(&ids[1]).with_extension("damaged").exists());
}

#[tokio::test]
async fn a_sender_takes_what_is_added_meanwhile_and_gives_way_once_none_is_left() {
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::new(folder.path(), None);
    let send = async || outbox.send(&client(), HeaderMap::new()).await;
    let mut sender = send().await.unwrap();
    for _ in 0..2 {
        let id = outbox.enqueue(expired()).await.unwrap();
        assert_eq!(sender.next().await.unwrap().unwrap().id, id);
    }
    assert!(matches!(send().await, Err(OutboxError::Busy(_))));
    assert!(sender.next().await.unwrap().is_none());
    outbox.enqueue(expired()).await.unwrap();
    assert!(send().await.unwrap().next().await.unwrap().is_some());
    assert!(sender.next().await.unwrap().is_none());
}

#[tokio::test]
async fn a_full_outbox_refuses_another_entry() {
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::new(folder.path(), None);
    outbox.enqueue(expired()).await.unwrap();
    for place in 2..MAX_ENTRIES {
        fs::write(outbox.0.path(&format!("{place:012}-{:016x}", 0)), "").unwrap();
    }
    assert!(outbox.enqueue(expired()).await.unwrap().starts_with("000000010000-"));
    assert!(matches!(outbox.enqueue(expired()).await, Err(OutboxError::Full)));
}
