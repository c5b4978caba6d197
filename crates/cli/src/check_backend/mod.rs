//! `larkwire check-backend`: plays an edge, to test backends against the contract of docs/reference/settling.md.

mod backend;
mod exchange;
mod races;
mod report;
mod steps;

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use http::header::CONTENT_TYPE;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};

use self::backend::{Backend, Sample};
use self::report::Report;
use crate::{process, request, values};

/// The exit code when the backends could not be tested.
const UNTESTED: u8 = 2;

#[derive(clap::Args)]
#[command(
    after_help = "THIS MAKES REAL PAYMENTS, some hundreds of them. Aim it at a test system, or use a test account.\n\
    Each {key} in the URL, a header or the body becomes that payment's idempotency key, as for an order number.\n\
    Exits with 0 if the contract is kept, 1 if a rule is broken, and 2 if it could not be tested."
)]
pub(crate) struct Args {
    /// The sample payment's URL at each backend that shares the route, with no edge between: http, https, h2c or h2
    #[arg(required = true, value_name = "URL")]
    urls: Vec<Uri>,
    /// The route's `settle_path`
    #[arg(long, value_name = "PATH", value_parser = parse_path)]
    settle_path: PathAndQuery,
    /// The route's `settle_is_grpc`
    #[arg(long)]
    settle_is_grpc: bool,
    /// Confirm that the sample may be paid some hundreds of times
    #[arg(long)]
    make_real_payments: bool,
    /// The sample's method
    #[arg(short = 'X', long = "request", value_name = "METHOD", default_value = "POST")]
    method: Method,
    /// A header of the sample, as 'name: value'. May be repeated
    #[arg(short = 'H', long = "header", value_name = "HEADER", value_parser = values::header)]
    headers: Vec<(HeaderName, HeaderValue)>,
    /// The sample's body. @FILE sends a file's exact bytes, and @- those of standard input
    #[arg(short, long, value_name = "BODY", allow_hyphen_values = true)]
    data: Option<OsString>,
    /// What to send in larkwire-user when settling, as an edge does on a per-user host
    #[arg(long)]
    user: Option<HeaderValue>,
    /// Trust these certificates in place of the system's
    #[arg(long, value_name = "PEM")]
    ca: Option<PathBuf>,
    /// The name in the backends' certificates [default: each URL's host]
    #[arg(long, value_name = "NAME")]
    server_name: Option<String>,
    /// How many payments to race against their settling. More can find a rarer fault
    #[arg(long, value_name = "N", default_value_t = 300, value_parser = clap::value_parser!(u32).range(100..))]
    races: u32,
    /// How long one request may take
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = values::seconds)]
    timeout: Duration,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    match check(&args) {
        Ok(report) => {
            process::print(&report)?;
            Ok(if report.is_broken() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
        }
        Err(error) => {
            eprintln!("larkwire: {error:#}");
            Ok(UNTESTED.into())
        }
    }
}

fn check(args: &Args) -> Result<Report> {
    let sample = args.sample()?;
    let backend = |url| Backend::new(url, &sample, args.ca.as_deref(), args.server_name.as_deref());
    let backends = args.urls.iter().map(backend).collect::<Result<Vec<_>>>()?;
    let most = steps::most_payments(backends.len()) + races::most_payments(args.races);
    ensure!(
        args.make_real_payments,
        "this makes up to {most} real payments. Aim it at a test system or a test account, and add --make-real-payments"
    );
    eprintln!("larkwire: making up to {most} real payments");
    process::runtime()?.block_on(async {
        let mut report = Report::default();
        let subjects = steps::run(&backends, &mut report).await?;
        if report.allows_races() {
            races::run(&subjects, args.races, &mut report).await?;
        }
        Ok(report)
    })
}

impl Args {
    fn sample(&self) -> Result<Sample> {
        let mut headers = HeaderMap::new();
        for (name, value) in &self.headers {
            if name == "idempotency-key"
                || name == "x-forwarded-proto"
                || name == "content-length"
                || name.as_str().starts_with("larkwire-")
            {
                bail!("leave out the header {name}, which is set for each payment");
            }
            headers.append(name, value.clone());
        }
        if self.data.is_some() {
            headers
                .entry(CONTENT_TYPE)
                .or_insert(HeaderValue::from_static("application/x-www-form-urlencoded"));
        }
        Ok(Sample {
            method: self.method.clone(),
            headers,
            body: self.data.clone().map(request::read_body).transpose()?.unwrap_or_default(),
            settle_path: self.settle_path.clone(),
            settle_is_grpc: self.settle_is_grpc,
            user: self.user.clone(),
            timeout: self.timeout,
        })
    }
}

fn parse_path(text: &str) -> Result<PathAndQuery> {
    text.parse().ok().filter(|_| text.starts_with('/')).context("write a path, such as /settle")
}
