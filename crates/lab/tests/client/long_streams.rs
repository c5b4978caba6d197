//! A message on a long stream is as quick as a small request, while tiles load. Run with `--nocapture` for figures.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use http::{Request, Response};
use http_body_util::BodyExt;
use larkwire::client::Streaming;
use larkwire::{Body, Client};
use larkwire_lab::link::LinkSpec;
use larkwire_lab::workload::{Generator, Kind, Workload};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::city::{message, p99, serve};
use crate::world::{World, streamed};

const RIDE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
struct Case {
    bytes: usize,
    gap_ms: u64,
    /// What the stream has carried each way beforehand.
    history: usize,
    /// So many are opened together, and take the messages in turn. With none, each message is a request.
    streams: usize,
    priority: Option<&'static str>,
}

impl Case {
    const USUAL: Self = Self { bytes: 200, gap_ms: 250, history: 300_000, streams: 1, priority: None };

    fn echo(self, body: Body) -> Request<Body> {
        let request = Request::post("https://api.test/echo");
        self.priority
            .into_iter()
            .fold(request, |it, priority| it.header("priority", priority))
            .body(body)
            .unwrap()
    }

    fn times(self, epoch: Instant) -> impl Iterator<Item = Instant> + Clone {
        (0..RIDE.as_millis() as u64 / self.gap_ms)
            .map(move |n| epoch + Duration::from_millis(n * self.gap_ms))
    }
}

struct Echoes {
    outbox: mpsc::UnboundedSender<Bytes>,
    body: Body,
    unclaimed: usize,
}

impl Echoes {
    async fn open(client: &Client, case: Case) -> Self {
        let (outbox, mut pieces) = mpsc::unbounded_channel();
        let mut request = case.echo(streamed(stream::poll_fn(move |cx| pieces.poll_recv(cx)).map(Ok)));
        request.extensions_mut().insert(Streaming);
        let mut this = Self { outbox, body: client.send(request).await.unwrap().into_body(), unclaimed: 0 };
        this.outbox.send(vec![0; case.history].into()).unwrap();
        this.read(case.history).await;
        this
    }

    async fn read(&mut self, bytes: usize) {
        while self.unclaimed < bytes {
            self.unclaimed += self.body.frame().await.unwrap().unwrap().into_data().unwrap().len();
        }
        self.unclaimed -= bytes;
    }

    async fn waits(mut self, bytes: usize, times: impl Iterator<Item = Instant> + Clone) -> Vec<Duration> {
        let outbox = self.outbox.clone();
        let send = async {
            for time in times.clone() {
                sleep_until(time).await;
                outbox.send(vec![0; bytes].into()).unwrap();
            }
        };
        let receive = async {
            let mut waits = Vec::new();
            for time in times.clone() {
                self.read(bytes).await;
                waits.push(time.elapsed());
            }
            waits
        };
        tokio::join!(send, receive).1
    }
}

async fn ride(client: Client, case: Case, traffic: Vec<larkwire_lab::workload::Request>) -> Vec<Duration> {
    // Requests follow the same history, so that their connection knows as much of its link.
    let streams = join_all((0..case.streams.max(1)).map(|_| Echoes::open(&client, case))).await;
    let epoch = Instant::now() + Duration::from_secs(1);
    let fetch = |time: Instant, request: Request<Body>| {
        let client = client.clone();
        tokio::spawn(async move {
            sleep_until(time).await;
            client.send(request).await.unwrap().into_body().bytes(usize::MAX).await.unwrap();
            time.elapsed()
        })
    };
    let tiles =
        join_all(traffic.iter().map(|line| fetch(epoch + line.at, message(line, false).map(Body::from))));
    let waits = if case.streams == 0 {
        let requests = case.times(epoch).map(|time| fetch(time, case.echo(vec![0; case.bytes].into())));
        join_all(requests).await.into_iter().map(Result::unwrap).collect()
    } else {
        let turns = |first| case.times(epoch).skip(first).step_by(case.streams);
        join_all(streams.into_iter().zip(0..).map(|(it, first)| it.waits(case.bytes, turns(first))))
            .await
            .concat()
    };
    assert!(tiles.await.iter().all(Result::is_ok));
    waits
}

async fn waits(link: &LinkSpec, phones: u32, case: Case) -> Vec<Duration> {
    let mut world = World::new(1, async |_, request: Request<Body>| match request.uri().path() {
        "/echo" if request.headers().contains_key("content-length") => {
            Response::new(request.into_body().bytes(usize::MAX).await.unwrap().into())
        }
        "/echo" => Response::new(request.into_body()),
        _ => serve(request),
    });
    world.link = link.clone();
    let workload = Workload::generated(Generator::new(Kind::RushHour, phones, RIDE, 1));
    let rides = workload
        .phones()
        .into_iter()
        .map(|id| tokio::spawn(ride(world.phone().client, case, workload.requests(id).collect())));
    join_all(rides).await.into_iter().flat_map(Result::unwrap).collect()
}

async fn p95(case: Case) -> Duration {
    let mut waits = waits(&LinkSpec::city(), 20, case).await;
    waits.sort();
    let p95 = waits[waits.len() * 95 / 100];
    p99(&format!("{case:?}, p95 {p95:.2?}"), waits);
    p95
}

/// With no repair, about 15 in 100 would.
#[tokio::test(start_paused = true)]
async fn few_messages_of_a_long_stream_wait_for_a_second_round_trip() {
    for case in [Case::USUAL, Case { streams: 12, history: 20_000, ..Case::USUAL }] {
        let waits = waits(&LinkSpec::city(), 20, case).await;
        let late = waits.iter().filter(|wait| **wait > 2 * LinkSpec::city().rtt).count();
        println!("{late} of {} were late", waits.len());
        assert!(late * 100 <= waits.len() * 4, "{case:?}");
    }
}

/// The p99 of so few would leap by a round trip now and then, since almost 1% of either need a second one.
#[tokio::test(start_paused = true)]
async fn messages_are_about_as_quick_as_requests() {
    for case in
        [Case { history: 0, priority: Some("u=1"), ..Case::USUAL }, Case { bytes: 1000, ..Case::USUAL }]
    {
        assert!(p95(case).await <= p95(Case { streams: 0, ..case }).await * 5 / 4, "{case:?}");
    }
}
