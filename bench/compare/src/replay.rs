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
use larkwire_lab::fleet::may_be_cached;
use larkwire_lab::history::Fingerprint;
use larkwire_lab::report::{Ending, Recorder};
use larkwire_lab::workload::{Generator, Kind, Request, Start, WARM_UP, Workload};
use parking_lot::Mutex;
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

    /// Ends a connection, and tells the server.
    fn close(&self, _connection: &Self::Connection) {}

    /// Drops a phone's tickets and tokens. It keeps them otherwise, even across a restart that its library could
    /// not save them for.
    fn forget(&self, _phone: u32) {}

    /// How many connections have had their early data accepted.
    fn early_connections(&self) -> u64 {
        0
    }

    /// Sends a request, and gives the whole response. Dropping the future cancels the request.
    fn send(
        &self,
        connection: &Self::Connection,
        request: http::Request<Bytes>,
    ) -> impl Future<Output = anyhow::Result<http::Response<Vec<u8>>>> + Send;
}

/// A stay's connection, which its first request dials.
type Line<C> = Arc<OnceCell<<C as Client>::Connection>>;

struct Phone<C: Client> {
    client: Arc<C>,
    index: u32,
    hedge: Hedge,
    authority: Authority,
    recorder: Arc<Mutex<Recorder>>,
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
    let is_cold = args.cold || workload.has_stays();
    let epoch = if is_cold { start } else { start + WARM_UP };
    let give_up = epoch + workload.duration() + Duration::from_secs(args.patience_seconds);

    let recorder = Arc::<Mutex<Recorder>>::default();
    let mut phones = JoinSet::new();
    for (index, &number) in numbers.iter().enumerate() {
        let phone = Arc::new(Phone {
            client: client.clone(),
            index: index.try_into()?,
            hedge: args.hedge,
            authority: args.server_name.parse()?,
            recorder: recorder.clone(),
            epoch,
            give_up,
        });
        let connect_at =
            (!is_cold).then(|| start + (WARM_UP / 2).mul_f64(index as f64 / numbers.len() as f64));
        phones.spawn(phone.run(connect_at, workload.requests(number)));
    }
    phones.join_all().await;

    let mut report = recorder.lock().report();
    report.counters.insert("connections_with_early_data".into(), client.early_connections());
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
    async fn run(self: Arc<Self>, connect_at: Option<Instant>, requests: impl Iterator<Item = Request>) {
        let mut line = Line::<C>::default();
        if let Some(at) = connect_at {
            sleep_until(at).await;
            let (phone, line) = (self.clone(), line.clone());
            // If this fails, the first request tries again and reports why.
            tokio::spawn(async move { phone.connection(&line).await.is_ok() });
        }
        let mut open = JoinSet::new();
        for request in requests {
            let due = self.epoch + request.at;
            // As in a fleet, a stay begins anew only if the last one's requests have ended by then.
            if let Some(start) = request.start
                && timeout_at(due, all_ended(&mut open)).await.is_ok()
            {
                if let Some(connection) = std::mem::take(&mut line).get() {
                    self.client.close(connection);
                }
                self.recorder.lock().began(request.phone, start, request.at);
                sleep_until(due).await;
                if start == Start::Launch {
                    self.client.forget(self.index);
                }
            }
            sleep_until(due).await;
            self.recorder.lock().due(&request);
            open.spawn(self.clone().send(line.clone(), request));
        }
        all_ended(&mut open).await;
    }

    async fn send(self: Arc<Self>, line: Line<C>, request: Request) {
        let (limit, at_limit) = match request.cancel_after {
            Some(after) => (self.epoch + request.at + after, Ending::Cancelled(after)),
            None => (self.give_up, Ending::Unfinished),
        };
        let ending = match timeout_at(limit, self.exchange(&line, &request)).await {
            Ok(ending) => ending.unwrap_or_else(|error| Ending::Failed(format!("{error:#}"))),
            Err(_) => at_limit,
        };
        self.recorder.lock().ended(&request, ending);
    }

    async fn connection<'a>(&self, line: &'a Line<C>) -> anyhow::Result<&'a C::Connection> {
        line.get_or_try_init(|| self.client.connect(self.index)).await
    }

    async fn exchange(&self, line: &Line<C>, request: &Request) -> anyhow::Result<Ending> {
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

        let connection = self.connection(line).await?;
        let response = match hedged {
            true => self.hedge.first(|| self.client.send(connection, message.clone())).await?,
            false => self.client.send(connection, message).await?,
        };
        let wait = (self.epoch + request.at).elapsed();
        anyhow::ensure!(response.status().as_u16() < 400, "status {}", response.status());
        let mut body = request.body_check();
        body.push(response.body());
        // Only the demo backend says what it received.
        let arrived_whole = may_be_cached(response.headers())
            || response.headers().get(RECEIVED).is_none_or(|received| *received == sent.to_string());
        Ok(if body.is_right() && arrived_whole { Ending::Answered(wait) } else { Ending::Wrong })
    }
}

async fn all_ended(open: &mut JoinSet<()>) {
    while let Some(ended) = open.join_next().await {
        ended.expect("no request's task panics or is aborted");
    }
}
