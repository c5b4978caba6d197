//! Replays a workload on any HTTP/3 client, and reports as `larkwire fleet` does.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, HeaderValue};
use http::uri::Authority;
use larkwire_lab::backend::RECEIVED;
use larkwire_lab::history::Fingerprint;
use larkwire_lab::report::{Ending, Recorder};
use larkwire_lab::workload::{Class, Generator, Kind, Request, WARM_UP, Workload};
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::hedge::Hedge;

/// What to replay, and against whom. The flags are those of `larkwire fleet`.
#[derive(Clone, clap::Args)]
pub struct Args {
    /// The server's UDP address
    #[arg(long)]
    pub edge: SocketAddr,
    /// The root certificate to trust, as PEM
    #[arg(long)]
    pub ca: PathBuf,
    /// The name in the server's certificate, and the requests' authority
    #[arg(long)]
    pub server_name: String,
    /// The workload file, in place of the built-in rush hour
    #[arg(long, conflicts_with = "RushHour")]
    workload: Option<PathBuf>,
    #[command(flatten)]
    rush_hour: RushHour,
    /// Connect at a phone's first request, not ahead of it
    #[arg(long)]
    cold: bool,
    /// How long after the last request starts to give up on those still open
    #[arg(long, default_value_t = 30)]
    patience_seconds: u64,
    #[command(flatten)]
    hedge: Hedge,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, clap::Args)]
struct RushHour {
    /// How many phones
    #[arg(long, default_value_t = 100)]
    phones: u32,
    /// For how long they start requests
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    /// The time over which they begin, one after another
    #[arg(long, default_value_t = 0)]
    ramp_seconds: u64,
    /// The mean time between one phone's payments
    #[arg(long, default_value = "30000")]
    payment_gap_ms: NonZeroU64,
    /// Decides everything random, idempotency keys included
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// An HTTP/3 client.
pub trait Client: Send + Sync + 'static {
    /// One phone's connection.
    type Connection: Send + Sync + 'static;

    /// Connects from a socket of its own, with each [`connection_id`](crate::connection_id) made for `phone`.
    fn connect(&self, phone: u32) -> impl Future<Output = anyhow::Result<Self::Connection>> + Send;

    /// Sends a request, and gives the whole response. Dropping the future cancels the request.
    fn send(
        &self,
        connection: &Self::Connection,
        request: http::Request<Bytes>,
    ) -> impl Future<Output = anyhow::Result<http::Response<Vec<u8>>>> + Send;
}

struct Phone<C: Client> {
    client: Arc<C>,
    index: u32,
    hedge: Hedge,
    authority: Authority,
    connection: OnceCell<C::Connection>,
    epoch: Instant,
    give_up: Instant,
}

/// Replays the workload and prints the report. It fails unless every request got the right answer.
pub async fn run<C: Client>(args: &Args, client: C) -> anyhow::Result<ExitCode> {
    let workload = match &args.workload {
        Some(path) => Workload::read(path)?,
        None => args.rush_hour.workload(),
    };
    let (client, numbers, start) = (Arc::new(client), workload.phones(), Instant::now());
    let epoch = if args.cold { start } else { start + WARM_UP };
    let give_up = epoch + workload.duration() + Duration::from_secs(args.patience_seconds);

    let mut phones = JoinSet::new();
    for (index, &number) in numbers.iter().enumerate() {
        let phone = Arc::new(Phone {
            client: client.clone(),
            index: index.try_into()?,
            hedge: args.hedge,
            authority: args.server_name.parse()?,
            connection: OnceCell::new(),
            epoch,
            give_up,
        });
        let connect_at =
            (!args.cold).then(|| start + (WARM_UP / 2).mul_f64(index as f64 / numbers.len() as f64));
        phones.spawn(phone.run(connect_at, workload.requests(number)));
    }
    let mut recorder = Recorder::default();
    for (class, at, ending) in phones.join_all().await.into_iter().flatten() {
        recorder.ended(class, at, ending);
    }

    let report = recorder.report();
    println!("{}", if args.json { report.to_json() } else { report.to_string() });
    Ok(ExitCode::from(u8::from(report.failed + report.wrong + report.unfinished > 0)))
}

impl RushHour {
    fn workload(&self) -> Workload {
        Workload::generated(Generator {
            ramp: Duration::from_secs(self.ramp_seconds),
            payment_gap: Duration::from_millis(self.payment_gap_ms.get()),
            ..Generator::new(Kind::RushHour, self.phones, Duration::from_secs(self.seconds), self.seed)
        })
    }
}

impl<C: Client> Phone<C> {
    async fn run(
        self: Arc<Self>,
        connect_at: Option<Instant>,
        requests: impl Iterator<Item = Request>,
    ) -> Vec<(Class, Duration, Ending)> {
        if let Some(at) = connect_at {
            sleep_until(at).await;
            let phone = self.clone();
            // If this fails, the first request tries again and reports why.
            tokio::spawn(async move { phone.connection().await.is_ok() });
        }
        let mut open = JoinSet::new();
        for request in requests {
            sleep_until(self.epoch + request.at).await;
            let phone = self.clone();
            open.spawn(async move {
                let ending = match timeout_at(phone.give_up, phone.exchange(&request)).await {
                    Ok(ending) => ending.unwrap_or_else(|error| Ending::Failed(format!("{error:#}"))),
                    Err(_) => Ending::Unfinished,
                };
                (request.class, request.at, ending)
            });
        }
        open.join_all().await
    }

    async fn connection(&self) -> anyhow::Result<&C::Connection> {
        self.connection.get_or_try_init(|| self.client.connect(self.index)).await
    }

    async fn exchange(&self, request: &Request) -> anyhow::Result<Ending> {
        let mut message = request.to_http(self.authority.clone());
        if request.request_bytes > 0 && request.header("content-length").is_none() {
            message.headers_mut().insert(CONTENT_LENGTH, request.request_bytes.into());
        }
        let hedged = self.hedge.copies > 0 && request.class.is_interactive();
        if hedged {
            // An app that knows which requests to send again also knows which are urgent.
            message.headers_mut().entry("priority").or_insert(HeaderValue::from_static("u=1"));
        }
        let sent = Fingerprint::of(message.method(), message.uri(), message.headers(), message.body());

        let connection = self.connection().await?;
        let response = match hedged {
            true => self.hedge.first(|| self.client.send(connection, message.clone())).await?,
            false => self.client.send(connection, message).await?,
        };
        let wait = (self.epoch + request.at).elapsed();
        anyhow::ensure!(response.status().as_u16() < 400, "status {}", response.status());
        let mut body = request.body_check();
        body.push(response.body());
        // Only the demo backend says what it received.
        let arrived_whole =
            response.headers().get(RECEIVED).is_none_or(|received| *received == sent.to_string());
        Ok(if body.is_right() && arrived_whole { Ending::Answered(wait) } else { Ending::Wrong })
    }
}
