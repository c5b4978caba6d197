//! `larkwire outbox`: payments that are stored with no network, and sent later.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use http::{HeaderMap, HeaderName, HeaderValue, Method};
use larkwire::Client;
use larkwire::client::outbox::{Expires, Fate, LOGIN_HEADERS, Outbox, OutboxError, Pending, Report};
use serde_json::json;

use crate::client_flags::{ClientFlags, explain};
use crate::request::{Message, read_body};
use crate::{process, values};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Store a payment, with no network, and print its ID
    Add {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        message: Message,
        /// Begin no attempt after this time
        #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
        expires_in: Option<Duration>,
    },
    /// Send an account's payments in order, and print a line of JSON for each
    #[command(
        after_help = "Exits with 0 once none is left. If one has to stay, it exits with 3 if that has not run, \
                            and with 4 if it may have. But it always exits with 4 after one whose outcome stays unknown, and \
                            otherwise with 1 after one that is damaged."
    )]
    Send {
        #[command(flatten)]
        place: Place,
        /// A header to add to each, such as the account's token, as 'name: value'. May be repeated
        #[arg(short = 'H', long = "header", value_name = "HEADER", value_parser = values::header)]
        headers: Vec<(HeaderName, HeaderValue)>,
        #[command(flatten)]
        client: ClientFlags,
    },
    /// Print a line of JSON for each payment of an account that is still stored
    List(Place),
    /// Delete a payment, and print what it was
    Remove {
        #[command(flatten)]
        place: Place,
        /// What `add` printed
        id: String,
    },
}

#[derive(clap::Args)]
struct Place {
    /// The outbox. It is made if need be
    folder: PathBuf,
    /// Whose payments these are: the user's ID, as tokens have it [default: nobody's]
    #[arg(long, value_name = "NAME")]
    account: Option<String>,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let runtime = process::runtime()?;
    let ended = runtime.block_on(args.command.run());
    // A DNS lookup that hangs must not hold up the exit.
    runtime.shutdown_background();
    ended
}

impl Command {
    async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Add { place, message, expires_in } => {
                let mut request = message.request(Method::POST, read_body)?;
                if let Some(at) = expires_in.and_then(|time| SystemTime::now().checked_add(time)) {
                    request.extensions_mut().insert(Expires(at));
                }
                for name in LOGIN_HEADERS.iter().filter(|name| request.headers().contains_key(*name)) {
                    eprintln!("larkwire: `{name}` is not stored: give it to `larkwire outbox send`");
                }
                let id = place.outbox().enqueue(request).await?;
                process::print(format!("{id}\n")).with_context(|| format!("it is stored as {id}"))?;
            }
            Self::Send { place, headers, client: flags } => {
                let client = flags.client()?;
                let ended = send(&place.outbox(), &client, headers.into_iter().collect()).await;
                flags.finish(&client).await;
                return ended;
            }
            Self::List(place) => place.outbox().pending().await?.iter().try_for_each(print_pending)?,
            Self::Remove { place, id } => match place.outbox().remove(&id).await? {
                Some(entry) => print_pending(&entry)?,
                None => {
                    bail!("this account has no entry {id}: `larkwire outbox list` shows those that it has")
                }
            },
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Place {
    fn outbox(&self) -> Outbox {
        Outbox::new(&self.folder, self.account.as_deref())
    }
}

async fn send(outbox: &Outbox, client: &Client, headers: HeaderMap) -> Result<ExitCode> {
    let mut sender = outbox.send(client, headers).await?;
    let mut code = 0;
    let end = loop {
        match sender.next().await {
            Ok(Some(report)) => code = code.max(print_report(report)?),
            Ok(None) => break ExitCode::SUCCESS,
            Err(OutboxError::Stuck { id, cause }) => {
                eprintln!("larkwire: entry {id} stays in the outbox, with all after it");
                break explain(&cause);
            }
            Err(error) => {
                eprintln!("larkwire: {error}");
                break ExitCode::FAILURE;
            }
        }
    };
    // An entry that stays is heard of again, and one that is gone is not.
    Ok(if code == 0 { end } else { ExitCode::from(code) })
}

/// Gives the exit code that it calls for. An entry whose line cannot be printed stays, and is reported again.
fn print_report(Report { id, fate, .. }: Report) -> Result<u8> {
    let mut grpc = String::new();
    let (status, outcome, code) = match fate {
        Fate::Answered(response) => {
            let stated = response.headers().get_all("grpc-status").iter().next_back();
            if let Some(code) = stated.and_then(|code| code.to_str().ok()?.parse::<u32>().ok()) {
                grpc = format!(", \"grpc_status\": {code}");
            }
            (Some(response.status()), None, 0)
        }
        Fate::Completed { status } => (status, Some("completed"), 0),
        Fate::Refused { status, .. } => (Some(status), Some("refused"), 0),
        Fate::Expired => (None, Some("expired"), 0),
        Fate::Unknown { reason, handle } => {
            let key =
                handle.map(|it| format!(", with the idempotency key {}", it.key().as_bytes().escape_ascii()));
            eprintln!("larkwire: entry {id} may have run{}: {reason}", key.unwrap_or_default());
            (None, Some("unknown"), 4)
        }
        Fate::Damaged { reason } => {
            eprintln!("larkwire: {reason}. It may or may not have run, and is set aside");
            return Ok(1);
        }
    };
    let status = json!(status.map(|status| status.as_u16()));
    let outcome = outcome.map(|outcome| format!(", \"outcome\": \"{outcome}\"")).unwrap_or_default();
    let line = format!("{{\"id\": {}, \"status\": {status}{grpc}{outcome}}}\n", json!(id));
    io::stdout().write_all(line.as_bytes()).context("cannot write to standard output")?;
    Ok(code)
}

fn print_pending(Pending { id, target, may_have_run, .. }: &Pending) -> Result<()> {
    let (method, url) = target.as_ref().map(|(method, url)| (method.as_str(), url.to_string())).unzip();
    process::print(format!(
        "{}\n",
        json!({"id": id, "method": method, "url": url, "may_have_run": may_have_run})
    ))
}
