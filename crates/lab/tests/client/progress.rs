//! An upload's progress follows what has reached its server.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use http::{Request, Response};
use http_body_util::BodyExt;
use larkwire::client::{ReplayLimit, SafeToRunLate};
use larkwire::{Body, UploadProgress};
use larkwire_lab::link::LinkSpec;

use crate::world::{World, ok, pass, trickle};

const SIZE: u64 = 2_000_000;

/// Edges that read each upload, and the most that one of them has read.
fn readers(count: usize) -> (World, Arc<AtomicU64>) {
    let furthest = Arc::new(AtomicU64::new(0));
    let shared = furthest.clone();
    let world = World::new(count, move |_, request: Request<Body>| {
        let furthest = shared.clone();
        async move {
            let mut body = request.into_body();
            let mut read = 0;
            while let Some(Ok(frame)) = body.frame().await {
                let length = frame.data_ref().map_or(0, |data| data.len() as u32);
                read += u64::from(length);
                furthest.fetch_max(read, Relaxed);
            }
            ok()
        }
    });
    (world, furthest)
}

fn upload(body: Body, progress: &UploadProgress) -> Request<Body> {
    Request::put("https://api.test/photo").extension(progress.clone()).body(body).unwrap()
}

fn in_pieces() -> Body {
    trickle(vec![vec![7; 10_000]; SIZE as usize / 10_000], 1)
}

#[tokio::test(start_paused = true)]
async fn progress_is_never_ahead_of_the_server_nor_two_seconds_behind_it() {
    for body in [vec![7; SIZE as usize].into(), in_pieces()] {
        let (world, read) = readers(1);
        let phone = world.connected_phone().await;
        let progress = UploadProgress::default();
        let fetch = phone.fetch(upload(body, &progress));
        let mut history = vec![0; 200];
        while !fetch.is_finished() {
            history.push(read.load(Relaxed));
            let bounds = history[history.len() - 200]..=history[history.len() - 1];
            assert!(bounds.contains(&progress.bytes()), "{} is outside {bounds:?}", progress.bytes());
            pass(10).await;
        }
        fetch.await.unwrap().unwrap();
        assert_eq!(progress.bytes(), SIZE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_success_completes_it_whatever_is_lost() {
    let (mut world, _) = readers(1);
    world.link = LinkSpec::city();
    let phone = world.connected_phone().await;
    for size in (0..200).map(|step| step * 30) {
        let progress = UploadProgress::default();
        phone.client.send(upload(vec![7; size].into(), &progress)).await.unwrap();
        assert_eq!(progress.bytes(), size as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn it_does_not_fall_when_another_edge_takes_the_upload() {
    let (mut world, read) = readers(2);
    let phone = world.phone_at(0).await;
    let progress = UploadProgress::default();
    let mut request = upload(trickle(vec![vec![7; 10_000]; SIZE as usize / 10_000], 50), &progress);
    request.extensions_mut().insert(SafeToRunLate);
    request.extensions_mut().insert(ReplayLimit(SIZE as usize));
    let fetch = phone.fetch(request);
    let mut last = progress.until(SIZE / 2).await;
    world.kill(0);
    while !fetch.is_finished() {
        assert!(std::mem::replace(&mut last, progress.bytes()) <= last);
        pass(10).await;
    }
    fetch.await.unwrap().unwrap();
    assert_eq!((progress.bytes(), read.load(Relaxed), world.seen().len()), (SIZE, SIZE, 2));
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_refused_stays_short_of_its_end() {
    let world = World::new(1, async |_, _| Response::builder().status(413).body(Body::empty()).unwrap());
    let phone = world.connected_phone().await;
    let progress = UploadProgress::default();
    let response = phone.client.send(upload(vec![7; 10 * SIZE as usize].into(), &progress)).await.unwrap();
    pass(5000).await;
    assert!(response.status() == 413 && progress.bytes() < SIZE, "{}", progress.bytes());
}
