//! Long downloads and uploads go on when their edge fails, and never join two versions.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::BodyExt;
use larkwire::client::SafeToRunLate;
use larkwire::payment::Verdict;
use larkwire::{Body, Error, ErrorKind, Outcome};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::NamedTempFile;
use tokio::time::Instant;

use crate::payments::verdict;
use crate::suspicion::pause_edge;
use crate::world::{Phone, Visit, World, get, pass, streamed, trickle, with_a_silence};

const LENGTH: usize = 3_000_000;

fn content(version: u64) -> Bytes {
    let mut bytes = vec![0; LENGTH];
    StdRng::seed_from_u64(version).fill(&mut bytes[..]);
    bytes.into()
}

/// At 200 kB a second, so the whole takes 15 s.
fn paced(bytes: Bytes) -> Body {
    trickle(bytes.chunks(20_000).map(|chunk| bytes.slice_ref(chunk)), 100)
}

/// Answers as a file server does.
fn serve(request: &Request<Body>, tag: &str, bytes: Bytes) -> Response<Body> {
    let is_current = request.headers().get("if-range").is_none_or(|asked| asked == tag);
    let head = Response::builder().header("etag", tag).header("x-request-id", rand::random::<u32>());
    let Some(range) = request.headers().get("range").filter(|_| is_current) else {
        return head.header("content-length", bytes.len()).body(paced(bytes)).unwrap();
    };
    let (first, last) = range.to_str().unwrap().strip_prefix("bytes=").unwrap().split_once('-').unwrap();
    let first: usize = first.parse().unwrap();
    let last = last.parse().unwrap_or(bytes.len() - 1);
    let head = head.status(206).header("content-range", format!("bytes {first}-{last}/{}", bytes.len()));
    head.body(paced(bytes.slice(first..=last))).unwrap()
}

async fn one_version(_: Visit, request: Request<Body>) -> Response<Body> {
    serve(&request, "\"1\"", content(1))
}

/// What the app has read, and how that ended.
async fn read(phone: &Phone, request: Request<Body>) -> (Vec<u8>, Result<(), Error>) {
    let mut body = phone.client.send(request).await.unwrap().into_body();
    let mut bytes = Vec::new();
    loop {
        match body.frame().await {
            Some(Ok(frame)) => bytes.extend_from_slice(frame.data_ref().unwrap()),
            Some(Err(error)) => return (bytes, Err(error)),
            None => return (bytes, Ok(())),
        }
    }
}

async fn kill_after(world: &mut World, phone: &Phone, wait_ms: u64) {
    pass(wait_ms).await;
    world.kill(phone.edge());
}

#[tokio::test(start_paused = true)]
async fn a_download_goes_on_from_any_offset_within_seconds_of_its_edges_death() {
    for kill_ms in [500, 1400, 2000, 9000, 14_900] {
        let mut world = World::new(2, one_version);
        let phone = world.connected_phone().await;
        let began = Instant::now();
        let ((bytes, end), ()) = tokio::join!(read(&phone, get()), kill_after(&mut world, &phone, kill_ms));
        end.unwrap();
        assert!(bytes == content(1), "{kill_ms}");
        let lost = began.elapsed() - Duration::from_secs(15);
        assert!(lost < with_a_silence(Duration::from_secs(5)), "{kill_ms}: {lost:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_the_edge_itself_serves_goes_on_too() {
    let mut world = World::new(2, async |visit, request| {
        let mut file = one_version(visit, request).await;
        file.headers_mut().insert(larkwire::payment::VERDICT, Verdict::Invalid.into());
        file
    });
    let phone = world.connected_phone().await;
    let ((bytes, end), ()) = tokio::join!(read(&phone, get()), kill_after(&mut world, &phone, 5000));
    end.unwrap();
    assert!(bytes == content(1));
}

#[tokio::test(start_paused = true)]
async fn a_part_that_the_app_asked_for_goes_on_too() {
    let mut world = World::new(3, one_version);
    let phone = world.connected_phone().await;
    let mut request = get();
    request.headers_mut().insert("range", "bytes=1000-2899999".parse().unwrap());
    let faults = async {
        kill_after(&mut world, &phone, 3000).await;
        kill_after(&mut world, &phone, 9000).await;
    };
    let ((bytes, end), ()) = tokio::join!(read(&phone, request), faults);
    end.unwrap();
    assert!(bytes == content(1)[1000..2_900_000]);
    assert_eq!(world.seen().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_download_outlasts_any_number_of_breaks_while_it_advances() {
    let world = World::new(1, async |visit, request| {
        one_version(visit, request).await.map(|body| {
            let pieces = futures_util::StreamExt::enumerate(body.into_data_stream());
            streamed(futures_util::StreamExt::map(pieces, move |(index, piece)| {
                if index < if visit.earlier == 0 { 20 } else { 6 } {
                    Ok(piece.unwrap())
                } else {
                    Err(std::io::ErrorKind::ConnectionAborted.into())
                }
            }))
        })
    });
    assert!(world.phone().fetch(get()).await.unwrap().unwrap() == content(1));
    assert!(world.seen().len() > 20);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_ignores_ranges_is_read_again_from_its_start() {
    let mut world = World::new(2, async |_, _| serve(&get(), "\"1\"", content(1)));
    let phone = world.connected_phone().await;
    let ((bytes, end), ()) = tokio::join!(read(&phone, get()), kill_after(&mut world, &phone, 5000));
    end.unwrap();
    assert!(bytes == content(1));
}

fn capped(mut request: Request<Body>, most: usize) -> Request<Body> {
    if let Some(range) = request.headers_mut().get_mut("range") {
        let first: usize = range.to_str().unwrap()[6..].trim_end_matches('-').parse().unwrap();
        *range = format!("bytes={first}-{}", LENGTH.min(first + most) - 1).parse().unwrap();
    }
    request
}

#[tokio::test(start_paused = true)]
async fn a_part_may_end_while_another_edge_is_asked_for_the_rest() {
    let mut world = World::new(3, async |visit: Visit, request| {
        // The third fetch is begun on suspicion, and outlasts the second.
        pass(if visit.earlier == 2 { 15_000 } else { 0 }).await;
        one_version(visit, capped(request, 1_500_000)).await
    });
    let phone = world.connected_phone().await;
    let faults = async {
        kill_after(&mut world, &phone, 3000).await;
        pass(6000).await;
        pause_edge(&world, &phone, 6000).await;
    };
    let ((bytes, end), ()) = tokio::join!(read(&phone, get()), faults);
    end.unwrap();
    assert!(bytes == content(1));
}

#[tokio::test(start_paused = true)]
async fn a_server_that_gives_less_than_it_is_asked_for_is_asked_again() {
    for most in [20_000, 1_000_000] {
        let mut world = World::new(2, move |visit, request| one_version(visit, capped(request, most)));
        let phone = world.connected_phone().await;
        let ((bytes, end), ()) = tokio::join!(read(&phone, get()), kill_after(&mut world, &phone, 5000));
        end.unwrap();
        assert!(bytes == content(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_waits_for_a_backend_that_is_down_but_not_for_a_file_that_is_gone() {
    let with_status = |status| Response::builder().status(status).body(Body::empty()).unwrap();
    for (status, down_seconds, goes_on) in
        [(0, 30, true), (500, 30, true), (503, 1000, false), (404, 30, false)]
    {
        let began = Instant::now();
        let mut world = World::new(2, move |visit: Visit, request| async move {
            match status {
                _ if visit.earlier == 0 || began.elapsed().as_secs() >= down_seconds => {
                    one_version(visit, request).await
                }
                0 => verdict(Verdict::Unavailable),
                _ => with_status(status),
            }
        });
        let phone = world.connected_phone().await;
        let ((bytes, end), ()) = tokio::join!(read(&phone, get()), kill_after(&mut world, &phone, 5000));
        match end {
            Ok(()) => assert!(goes_on && bytes == content(1), "{status}"),
            Err(error) => {
                assert!(!goes_on && error.status().map(u16::from) == Some(status), "{status}: {error}")
            }
        }
        assert!(began.elapsed() < Duration::from_secs(85) && world.seen().len() < 50, "{status}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_edge_finishes_a_download_that_no_other_can() {
    let seconds: [fn() -> Response<Body>; 3] = [
        || serve(&get(), "\"1\"", content(1)),
        || serve(&get(), "\"2\"", content(2)),
        || verdict(Verdict::Unavailable),
    ];
    for second in seconds {
        let world = World::new(2, move |visit: Visit, request| async move {
            if visit.earlier == 0 { one_version(visit, request).await } else { second() }
        });
        let phone = world.connected_phone().await;
        let caught = phone.fetch(get());
        pass(5000).await;
        pause_edge(&world, &phone, 7000).await;
        assert!(caught.await.unwrap().unwrap() == content(1));
        assert!((2..=6).contains(&world.seen().len()), "{}", world.seen().len());
    }
}

#[tokio::test(start_paused = true)]
async fn two_versions_are_never_joined() {
    fn unconditional(mut request: Request<Body>) -> Request<Body> {
        request.headers_mut().remove("if-range");
        request
    }
    fn with(mut response: Response<Body>, name: &'static str, value: &str) -> Response<Body> {
        response.headers_mut().insert(name, value.parse().unwrap());
        response
    }
    /// It differs only where the app has yet to read.
    fn new_ending() -> Bytes {
        [&content(1)[..LENGTH - 1000], &[0; 1000]].concat().into()
    }
    type Second = fn(Request<Body>) -> Response<Body>;
    let cases: [(&str, Second); 8] = [
        ("\"1\"", |request| serve(&request, "\"2\"", new_ending())),
        ("\"1\"", |request| serve(&unconditional(request), "\"2\"", new_ending())),
        ("W/\"1\"", |request| serve(&request, "W/\"1\"", new_ending())),
        // These keep the tag, though the bytes are others.
        ("\"1\"", |request| serve(&request, "\"1\"", content(2))),
        ("\"1\"", |request| serve(&request, "\"1\"", new_ending().slice(..LENGTH - 1))),
        ("\"1\"", |request| with(serve(&request, "\"1\"", new_ending()), "content-encoding", "gzip")),
        ("\"1\"", |request| {
            with(serve(&request, "\"1\"", content(1)), "content-range", "bytes 7-2999999/3000000")
        }),
        ("\"1\"", |request| {
            let short = serve(&request, "\"1\"", content(1).slice(..LENGTH - 1));
            let range =
                short.headers()["content-range"].to_str().unwrap().replace("98/2999999", "99/3000000");
            with(short, "content-range", &range)
        }),
    ];
    for (case, (tag, second)) in cases.into_iter().enumerate() {
        let mut world = World::new(2, move |visit: Visit, request| async move {
            if visit.earlier == 0 { serve(&request, tag, content(1)) } else { second(request) }
        });
        let phone = world.connected_phone().await;
        let ((bytes, end), ()) = tokio::join!(read(&phone, get()), kill_after(&mut world, &phone, 5000));
        assert_eq!(end.unwrap_err().outcome(), Outcome::OutcomeUnknown, "{case}");
        assert!(content(1).starts_with(&bytes), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_does_not_hang_when_two_of_three_edges_die() {
    for tag in ["\"1\"", "W/\"1\""] {
        for gap_ms in [0, 1000, 4000, 5000, 7000] {
            for other in 1..3 {
                let mut world =
                    World::new(3, move |_, request| async move { serve(&request, tag, content(1)) });
                let phone = world.connected_phone().await;
                let first = phone.edge();
                let began = Instant::now();
                let caught = phone.fetch(get());
                kill_after(&mut world, &phone, 3000).await;
                pass(gap_ms).await;
                world.kill((first + other) % 3);
                let result = caught.await.unwrap();
                assert_eq!(result.is_ok_and(|bytes| bytes == content(1)), tag == "\"1\"");
                let took = began.elapsed();
                assert!(took < Duration::from_secs(30), "{tag}, {gap_ms}, {other}: {took:?}");
            }
        }
    }
}

fn file_with(bytes: &[u8]) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    file
}

fn put(file: &NamedTempFile) -> Request<Body> {
    let request = Request::put("https://api.test/videos/1").extension(SafeToRunLate);
    request.body(Body::from_file(file).unwrap()).unwrap()
}

/// Edges that read uploads slowly, and count those that arrive whole.
fn storing_world() -> (World, Arc<AtomicUsize>) {
    let stored = Arc::new(AtomicUsize::new(0));
    let count = stored.clone();
    let world = World::new(2, move |_, request: Request<Body>| {
        let count = count.clone();
        async move {
            let mut body = request.into_body();
            let mut bytes = Vec::new();
            while let Some(frame) = body.frame().await {
                let Ok(frame) = frame else { return std::future::pending().await };
                let data = frame.into_data().unwrap();
                bytes.extend_from_slice(&data);
                tokio::time::sleep(Duration::from_micros(4 * data.len() as u64)).await;
            }
            count.fetch_add(1, SeqCst);
            Response::new(if bytes == content(1) { "same" } else { "other" }.into())
        }
    });
    (world, stored)
}

#[tokio::test(start_paused = true)]
async fn a_file_is_sent_again_at_any_size_if_its_request_may_be_repeated() {
    for may_repeat in [true, false] {
        let (mut world, _) = storing_world();
        let phone = world.connected_phone().await;
        let file = file_with(&content(1));
        let mut request = put(&file);
        file.close().unwrap();
        if !may_repeat {
            request.extensions_mut().remove::<SafeToRunLate>();
        }
        let caught = phone.fetch(request);
        kill_after(&mut world, &phone, 8000).await;
        match caught.await.unwrap() {
            Ok(answer) => assert!(may_repeat && answer == "same"),
            Err(error) => assert!(!may_repeat && error.outcome() == Outcome::OutcomeUnknown, "{error}"),
        }
        assert_eq!(world.seen().len(), if may_repeat { 2 } else { 1 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_changes_never_arrives_whole() {
    for (keeps_its_time, edge_dies) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, stored) = storing_world();
        let phone = world.connected_phone().await;
        let file = file_with(&content(1));
        let written = file.as_file().metadata().unwrap().modified().unwrap();
        let caught = phone.fetch(put(&file));
        pass(500).await;
        let mut writer = file.reopen().unwrap();
        writer.write_all(b"new").unwrap();
        writer.set_modified(written + Duration::from_secs(u64::from(!keeps_its_time))).unwrap();
        if edge_dies {
            world.kill(phone.edge());
        }
        assert_eq!(caught.await.unwrap().unwrap_err().kind(), ErrorKind::Body);
        pass(30_000).await;
        assert_eq!(stored.load(SeqCst), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tag_made_of_a_date_and_a_length_vouches_for_no_byte() {
    const TAG: &str = "\"1-2dc6c0\"";
    for changed in [None, Some(0), Some(500_000), Some(1_700_000)] {
        let mut world = World::new(2, move |visit: Visit, request| async move {
            let mut build = content(1).to_vec();
            if let (Some(at), 1..) = (changed, visit.earlier) {
                build[at] ^= 1;
                build[LENGTH - 1] ^= 1;
            }
            serve(&request, TAG, build.into())
        });
        let phone = world.connected_phone().await;
        // Catching up takes longer than this.
        let mut request = get();
        let limit = Duration::from_secs(7);
        request.extensions_mut().insert(larkwire::Timeouts { head: limit, body_stall: limit });
        let ((bytes, end), ()) = tokio::join!(read(&phone, request), kill_after(&mut world, &phone, 10_000));
        assert_eq!(end.is_ok(), changed.is_none(), "{changed:?}: {end:?}");
        assert!(content(1).starts_with(&bytes) && (end.is_err() || bytes.len() == LENGTH));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_download_that_is_cut_early_waits_for_its_backend_too() {
    let mut world = World::new(2, async |visit: Visit, request| match visit.earlier {
        1 => Response::builder().status(503).body(Body::empty()).unwrap(),
        _ => one_version(visit, request).await,
    });
    let phone = world.connected_phone().await;
    let ((bytes, end), ()) = tokio::join!(read(&phone, get()), kill_after(&mut world, &phone, 500));
    end.unwrap();
    assert!(bytes == content(1));
}

#[tokio::test(start_paused = true)]
async fn an_apps_own_pause_is_no_stall() {
    let mut world = World::new(2, one_version);
    let phone = world.connected_phone().await;
    let mut body = phone.client.send(get()).await.unwrap().into_body();
    let mut bytes = Vec::new();
    while bytes.len() < 1_000_000 {
        bytes.extend_from_slice(body.frame().await.unwrap().unwrap().data_ref().unwrap());
    }
    kill_after(&mut world, &phone, 0).await;
    while let Ok(frame) = tokio::time::timeout(Duration::from_millis(200), body.frame()).await {
        bytes.extend_from_slice(frame.unwrap().unwrap().data_ref().unwrap());
    }
    pass(200_000).await;
    bytes.extend_from_slice(&body.bytes(LENGTH).await.unwrap());
    assert!(bytes == content(1));
}
