//! The two ends of `bench/offers.py`: a backend that keeps mailboxes of offers, and drivers who wait for them.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use bytes::Bytes;
use clap::Parser;
use futures_util::stream::LocalBoxStream;
use futures_util::{StreamExt, future, stream};
use http::{Request, Response};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use larkwire::client::{Recorder, StreamState};
use larkwire::net::{Datagram, Network, Socket, Transmit};
use larkwire::tls::ClientTls;
use larkwire::{Body, Client, MaxSilence};
use larkwire_lab::fleet::Tower;
use larkwire_lab::link::LinkSpec;
use serde_json::json;
use tokio::sync::watch;
use tokio::time::sleep;

#[derive(Parser)]
enum Role {
    Mailbox { listen: SocketAddr },
    Drivers(Drivers),
}

/// Times are in seconds from `epoch`.
#[derive(clap::Args)]
struct Drivers {
    #[arg(long, value_delimiter = ',')]
    edges: Vec<SocketAddr>,
    #[arg(long)]
    ca: PathBuf,
    #[arg(long, default_value = "localhost")]
    server_name: String,
    #[arg(long)]
    drivers: u32,
    #[arg(long, default_value_t = 2)]
    threads: u32,
    #[arg(long, default_value_t = 0)]
    seed: u32,
    /// In seconds since 1970. Drivers subscribe in the `ramp` before it, and offers begin then.
    #[arg(long)]
    epoch: f64,
    #[arg(long)]
    ramp: f64,
    /// The mean time between a driver's offers. One driver in ten has eight times as many.
    #[arg(long)]
    gap: f64,
    /// No offer is made after this.
    #[arg(long)]
    seconds: f64,
    /// When each driver notes his edge.
    #[arg(long)]
    fault_at: f64,
    /// At the fault, every phone's NAT forgets it.
    #[arg(long)]
    new_address: bool,
    #[arg(long, default_value_t = 3.0)]
    max_silence: f64,
    /// Each app reads the stream itself and reopens it when it fails, as it would with no subscriptions.
    #[arg(long)]
    plain: bool,
    /// The edges' addresses are those of relays, which give each socket a link of its own.
    #[arg(long)]
    relayed: bool,
    /// Each driver also sends a small request this often.
    #[arg(long)]
    request_gap: Option<f64>,
}

fn main() -> anyhow::Result<()> {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    match Role::parse() {
        Role::Mailbox { listen } => runtime()?.block_on(serve(listen)),
        Role::Drivers(all) => std::thread::scope(|scope| {
            let all = &all;
            let start = |first| scope.spawn(move || runtime()?.block_on(all.run_from(first)));
            let threads = Vec::from_iter((0..all.threads).map(start));
            threads.into_iter().try_for_each(|thread| thread.join().expect("no driver panics"))
        }),
    }
}

fn now() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("it is after 1970").as_secs_f64()
}

async fn until(time: f64) {
    if let Ok(wait) = Duration::try_from_secs_f64(time - now()) {
        sleep(wait).await;
    }
}

/// When a driver's offers are made. Both ends work that out, so the mailbox needs no store.
fn offer_times([driver, epoch, gap, seconds]: [f64; 4]) -> impl Iterator<Item = f64> {
    let gap = if driver % 10.0 == 0.0 { gap / 8.0 } else { gap };
    let times = (0u64..).scan(epoch, move |time, offer| {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&offer.to_le_bytes(), driver as u64);
        *time -= gap * ((hash as f64 + 1.0) / u64::MAX as f64).ln();
        Some(*time)
    });
    times.take_while(move |time| *time < epoch + seconds)
}

fn offer_text(driver: u32, offer: usize) -> String {
    format!(r#"{{"driver":{driver},"offer":{offer},"pickup":"{}"}}"#, "x".repeat(100 + offer * 37 % 400))
}

async fn serve(listen: SocketAddr) -> anyhow::Result<()> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.bind(listen)?;
    let listener = socket.listen(4096)?;
    println!("listening on {}", listener.local_addr()?);
    loop {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        tokio::spawn(async move {
            let service = hyper::service::service_fn(|request| future::ok::<_, Infallible>(answer(&request)));
            let server = hyper_util::server::conn::auto::Builder::new(TokioExecutor::new());
            _ = server.serve_connection(TokioIo::new(stream), service).await;
        });
    }
}

fn answer(request: &Request<Incoming>) -> Response<Body> {
    let numbers = Vec::from_iter(request.uri().path().split('/').filter_map(|part| part.parse::<f64>().ok()));
    let Ok(plan) = <[f64; 4]>::try_from(numbers) else { return Response::default() };
    let last = request.headers().get("last-event-id").and_then(|id| id.to_str().ok()?.parse().ok());
    let offers = offer_times(plan).enumerate().skip(last.map_or(0, |last: usize| last + 1));
    let frames = stream::iter(offers).then(move |(offer, time)| async move {
        until(time).await;
        let event = format!("id: {offer}\nevent: offer\ndata: {}\n\n", offer_text(plan[0] as u32, offer));
        Ok::<_, Infallible>(Frame::data(Bytes::from(event)))
    });
    let body = Body::new(StreamBody::new(frames.chain(stream::pending())));
    Response::builder().header("content-type", "text/event-stream").body(body).expect("it is valid")
}

impl Drivers {
    async fn run_from(&self, first: u32) -> anyhow::Result<()> {
        let tower = Tower::start(2048, Arc::default());
        let link = Arc::new(LinkSpec { seed: self.seed.into(), ..LinkSpec::city() });
        let tls = ClientTls::from_pem_file(&self.ca)?;
        let drivers = (first..self.drivers).step_by(self.threads as usize).map(|driver| {
            let moves_at = if self.new_address { self.epoch + self.fault_at } else { f64::INFINITY };
            let network = Arc::new(Nat {
                radio: tower.add_phone((!self.relayed).then_some(&link), driver, Instant::now()),
                moves_at,
            });
            let builder = Client::builder().server_name(&self.server_name).tls(tls.clone().fresh_sessions());
            let builder = self.edges.iter().fold(builder.network(network), |it, edge| it.edge(edge));
            async move { self.drive(driver, builder.build()?).await }
        });
        let reports = stream::FuturesUnordered::from_iter(drivers).collect::<Vec<_>>().await;
        reports.into_iter().try_for_each(|report| report.map(|report| println!("{report}")))
    }

    fn subscribe(&self, client: &Client, url: String) -> anyhow::Result<Offers> {
        let limit = MaxSilence::new(Duration::from_secs_f64(self.max_silence));
        let subscription = client.subscribe(Request::get(url).extension(limit).body(())?);
        let state = subscription.state();
        let offers = stream::unfold(subscription, async |mut subscription| {
            Some((subscription.next().await?.map(|event| event.data), subscription))
        });
        Ok((offers.boxed_local(), state))
    }

    /// It fails at an offer that is not the next one.
    async fn drive(&self, driver: u32, client: Client) -> anyhow::Result<serde_json::Value> {
        until(self.epoch - self.ramp * (1.0 - 0.8 * f64::from(driver) / f64::from(self.drivers))).await;
        let name = driver + self.seed * 1_000_000;
        let plan = [name.into(), self.epoch, self.gap, self.seconds];
        let host = &self.server_name;
        let url = format!("https://{host}/offers/{}", plan.map(|number| number.to_string()).join("/"));
        let (mut offers, state) =
            if self.plain { read_plainly(&client, url) } else { self.subscribe(&client, url)? };
        let mut waits = Vec::new();
        let take_offers = async {
            for (offer, time) in offer_times(plan).enumerate() {
                let data = offers.next().await.transpose()?;
                ensure!(data == Some(offer_text(name, offer)), "{data:?} is not {offer}");
                waits.push([time - self.epoch, now() - time]);
            }
            until(self.epoch + self.seconds).await;
            Ok(())
        };
        let requests = async {
            let Some(gap) = self.request_gap else { return };
            while now() < self.epoch + self.seconds {
                _ = client
                    .send(
                        Request::put(format!("https://{host}/position"))
                            .body("52.52,13.40")
                            .expect("it is valid"),
                    )
                    .await;
                until(now() + gap).await;
            }
        };
        let edge = async {
            until(self.epoch + self.fault_at).await;
            match *state.borrow() {
                StreamState::Open(edge) => Some(edge),
                StreamState::Opening(_) => None,
            }
        };
        let patience = Duration::from_secs_f64(self.epoch + self.seconds + 20.0 - now());
        let (taken, edge, ()) = tokio::join!(tokio::time::timeout(patience, take_offers), edge, requests);
        taken.unwrap_or(Ok(()))?;
        let stats = client.stats();
        let lost = offer_times(plan).count() - waits.len();
        Ok(
            json!({"edge": edge, "waits": waits, "lost": lost, "connections": stats.connections, "rescues": stats.moves}),
        )
    }
}

/// The data of each offer, and where their stream is.
type Offers = (LocalBoxStream<'static, Result<String, larkwire::Error>>, watch::Receiver<StreamState>);

fn read_plainly(client: &Client, url: String) -> Offers {
    let (state, states) = watch::channel(StreamState::Opening(None));
    let (offers, mut taken) = tokio::sync::mpsc::unbounded_channel();
    let client = client.clone();
    let mut count = 0usize;
    let mut read_once = async move || -> anyhow::Result<()> {
        let recorder = Recorder::default();
        let mut request = Request::get(&url).extension(recorder.clone());
        if let Some(last) = count.checked_sub(1) {
            request = request.header("last-event-id", last);
        }
        let mut body = client.send(request.body(())?).await?.into_body();
        if let Some(attempt) = recorder.read().and_then(|mut record| record.attempts.pop()) {
            state.send_replace(StreamState::Open(attempt.edge));
        }
        let mut text = String::new();
        while let Some(frame) = body.frame().await {
            text += str::from_utf8(&frame?.into_data().unwrap_or_default())?;
            while let Some((event, rest)) = text.split_once("\n\n") {
                offers.send(Ok(event.split_once("data: ").unwrap_or_default().1.to_owned()))?;
                count += 1;
                text = rest.to_owned();
            }
        }
        Ok(())
    };
    tokio::spawn(async move {
        loop {
            _ = read_once().await;
            sleep(Duration::from_millis(100)).await;
        }
    });
    (stream::poll_fn(move |cx| taken.poll_recv(cx)).boxed_local(), states)
}

/// At `moves_at` each open socket stops getting packets, and its next ones leave from another port.
#[derive(Clone, Debug)]
struct Nat {
    radio: Arc<dyn Network>,
    moves_at: f64,
}

struct Mapping {
    socket: Box<dyn Socket>,
    /// `None` once it has moved.
    nat: Option<Nat>,
}

impl Network for Nat {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        let nat = (now() < self.moves_at).then(|| self.clone());
        Ok(Box::new(Mapping { socket: self.radio.open(remote)?, nat }))
    }
}

impl Socket for Mapping {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        if self.nat.as_ref().is_some_and(|nat| now() >= nat.moves_at) {
            return Poll::Pending;
        }
        self.socket.poll_recv(cx, out)
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        if let Some(nat) = self.nat.take_if(|nat| now() >= nat.moves_at) {
            self.socket = nat.radio.open(transmit.destination)?;
            cx.waker().wake_by_ref();
        }
        self.socket.poll_send(cx, transmit)
    }

    fn tag(&self) -> Option<u32> {
        self.socket.tag()
    }
}
