use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::ending::Ending;
use super::format::{Entry, FileId, Latin1, Stage, Unreadable, checksum};
use super::rules::{Call, Heard, Next, Plan, plan};
use super::{Expires, Fate, MAX_ENTRIES, MAX_HEAD_BYTES, Outbox, OutboxError};
use crate::client::prepared::Prepared;
use crate::client::{NoIndexing, Streaming};
use crate::payment::{Handle, Verdict};
use crate::{Body, Client};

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
        let entry = Entry { id: "7".into(), account, names_account: true, file: Some(FileId { inode: 7, born_ns: None }), stage, request };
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
        for call in [Call::First, Call::Resume, Call::Ask, Call::Check] {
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
        post().extension(Prepared::resumed(Handle::new(None))),
        post().extension(client().latest("position")),
        post().extension(Streaming),
        post().header("idempotency-key", "one").header("idempotency-key", "another"),
        post().header("x-signature", "a".repeat(MAX_HEAD_BYTES)),
        post().uri(format!("https://api.test/{}", "a".repeat(MAX_HEAD_BYTES))),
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
    let later = "larkwire-outbox 3\nwho knows";
    fs::write(outbox.0.path(&ids[3]), format!("{}\n{later}", checksum(&[later.as_bytes()]))).unwrap();

    let mut sender = outbox.send(&client(), HeaderMap::new()).await.unwrap();
    for _ in 0..2 {
        assert!(matches!(sender.next().await.unwrap().unwrap().fate, Fate::Damaged { .. }));
    }
    assert!(matches!(sender.next().await.unwrap().unwrap().fate, Fate::Expired));
    for _ in 0..2 {
        assert!(matches!(sender.next().await, Err(OutboxError::TooNew { format: 3, .. })));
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

/// One call is held up by the folder's lock, and another is cancelled after each number of its steps.
#[tokio::test]
async fn a_cancelled_entry_is_listed_or_is_never_stored() {
    for steps in 0..12 {
        let folder = tempfile::tempdir().unwrap();
        let open = || Outbox::new(folder.path(), None);
        let (has_begun, begun) = tokio::sync::oneshot::channel();
        let (release, released) = std::sync::mpsc::channel::<()>();
        let slow = open();
        let hold = move |_: &_| Ok((has_begun.send(()), released.recv()));
        let slow = tokio::spawn(async move { slow.0.locked(hold).await.map(drop) });
        begun.await.unwrap();

        let outbox = open();
        let mut storing = Box::pin(outbox.enqueue(expired()));
        let mut release = Some(release);
        for step in 0..steps {
            if futures_util::poll!(&mut storing).is_ready() {
                break;
            }
            if step == 4 {
                release = None;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        drop((storing, release));
        slow.await.unwrap().unwrap();
        let listed = open().pending().await.unwrap().len();
        tokio::time::sleep(Duration::from_millis(20)).await;
        assert_eq!(open().pending().await.unwrap().len(), listed, "after {steps} steps");
    }
}

#[tokio::test]
async fn entries_that_are_added_at_once_keep_the_order_of_their_calls() {
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::new(folder.path(), None);
    let ids = futures_util::future::try_join_all((0..20).map(|_| outbox.enqueue(expired()))).await.unwrap();
    assert!(ids.is_sorted(), "{ids:?}");
}

#[tokio::test]
async fn a_restored_entry_is_never_sent_and_a_moved_one_is() {
    let folder = tempfile::tempdir().unwrap();
    let [first, moved, backup] = ["first", "moved", "backup"].map(|name| folder.path().join(name));
    let id = Outbox::new(&first, None).enqueue(expired()).await.unwrap();
    fs::rename(first, &moved).unwrap();
    let outbox = Outbox::new(moved, None);
    let path = outbox.0.path(&id);
    let fate = async || {
        let mut sender = outbox.send(&client(), HeaderMap::new()).await.unwrap();
        let report = sender.next().await.unwrap().unwrap();
        assert!(sender.next().await.unwrap().is_none());
        report.fate
    };
    let copy = fs::read(&path).unwrap();
    fs::hard_link(&path, &backup).unwrap();
    assert!(!outbox.pending().await.unwrap()[0].may_have_run);
    assert!(matches!(fate().await, Fate::Expired));

    fs::write(&path, copy).unwrap();
    assert!(outbox.pending().await.unwrap()[0].may_have_run);
    assert!(matches!(fate().await, Fate::Unknown { handle: None, .. }));
    fs::rename(backup, path).unwrap();
    assert!(matches!(fate().await, Fate::Damaged { .. }));
}

#[test]
fn a_copy_with_a_handle_is_only_asked_about() {
    let stamp = "0000000000000abc.1800000000".parse().unwrap();
    assert_eq!(plan(&Stage::Sent(Handle::new(Some(stamp))), true, false), Plan::Call(Call::Ask));
}

#[tokio::test]
async fn an_entry_whose_file_gives_an_error_stays_until_it_is_removed() {
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::new(folder.path(), None);
    let ids = [outbox.enqueue(expired()).await.unwrap(), outbox.enqueue(expired()).await.unwrap()];
    let path = outbox.0.path(&ids[0]);
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();

    let mut sender = outbox.send(&client(), HeaderMap::new()).await.unwrap();
    assert!(sender.next().await.unwrap_err().to_string().contains(&ids[0]));
    assert_eq!(outbox.pending().await.unwrap().len(), 2);
    assert!(outbox.remove(&ids[0]).await.unwrap().unwrap().may_have_run);
    assert_eq!(sender.next().await.unwrap().unwrap().id, ids[1]);
}

#[test]
fn a_refusal_that_may_be_about_a_token_or_a_route_ends_no_entry() {
    for status in [301, 302, 307, 308, 401, 403, 404, 405, 419, 429, 501] {
        let heard = Heard::Verdict(Verdict::Invalid, StatusCode::from_u16(status).unwrap());
        assert_eq!(Call::First.judge(heard, true), Next::StartAfresh, "{status}");
        assert_eq!(Call::Resume.judge(heard, false), Next::Keep, "{status}");
    }
}

#[tokio::test]
async fn a_result_has_its_grpc_status_and_one_for_a_stale_token_is_none() {
    let grpc = |code: u16| {
        let trailers = HeaderMap::from_iter([("grpc-status".parse().unwrap(), code.into())]);
        Response::new(Body::new(Full::new(Bytes::from("reply")).with_trailers(async { Some(Ok(trailers)) })))
    };
    let declined = Ending::of_response(grpc(9), Call::First).await;
    assert!(matches!(declined, Ending::Result(result) if result.headers()["grpc-status"] == "9"));
    for stale in [grpc(16), Response::builder().status(401).body(Body::empty()).unwrap()] {
        let Ending::Failure { heard, error, .. } = Ending::of_response(stale, Call::First).await else {
            panic!("it is taken for a result")
        };
        assert_eq!(error.status(), Some(StatusCode::UNAUTHORIZED));
        assert_eq!(Call::First.judge(heard, error.outcome() == crate::Outcome::NotProcessed), Next::Keep);
    }
}

#[cfg(feature = "server")]
#[tokio::test]
async fn no_attempt_leaves_after_its_time_by_the_devices_clock() {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (root, key) = (identity.cert.pem(), identity.signing_key.serialize_pem());
    let tls = crate::tls::ServerTls::from_pem(root.as_bytes(), key.as_bytes()).unwrap();
    let service = tower::service_fn(async |_: Request<Body>| Response::builder().body(Body::empty()));
    let server = crate::Server::builder(tls).workers(1).bind(([127, 0, 0, 1], 0).into()).unwrap();
    let server = server.serve(service).unwrap();
    let client = Client::builder().root_pem(root).build().unwrap();
    let send = async |time| {
        let request = Request::post(format!("https://{}/", server.local_addr()));
        client.send(request.extension(crate::client::call::LeaveBefore(time)).body(()).unwrap()).await
    };
    assert!(send(std::time::SystemTime::now() + Duration::from_secs(3600)).await.is_ok());
    assert_eq!(send(UNIX_EPOCH).await.unwrap_err().outcome(), crate::Outcome::NotProcessed);
}

#[test]
fn an_entry_whose_key_is_in_use_at_a_retired_route_is_asked_about() {
    let in_use = Heard::Verdict(Verdict::Unknown, StatusCode::CONFLICT);
    assert_eq!(Call::Resume.judge(in_use, false), Next::Check);
    assert_eq!(Call::Ask.judge(in_use, false), Next::Unknown);
}

#[test]
fn an_entry_with_time_left_outlasts_a_question_that_brings_no_end() {
    for (verdict, status) in [(Verdict::Unknown, 409), (Verdict::Unknown, 502), (Verdict::Absent, 404)] {
        let heard = Heard::Verdict(verdict, StatusCode::from_u16(status).unwrap());
        assert_eq!(Call::Check.judge(heard, false), Next::Keep, "{heard:?}");
    }
}
