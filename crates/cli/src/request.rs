//! `larkwire request`: one request, in curl's manner.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::response::Parts;
use http::{HeaderName, HeaderValue, Method, Request, Uri};
use http_body_util::BodyExt;
use larkwire::client::{Keyed, NoIndexing, Recorder, Status};
use larkwire::payment::{Handle, Verdict};
use larkwire::whole_writes::declares_stream;
use larkwire::{Body, Client, MaxSilence, Outcome};
use tempfile::{NamedTempFile, PersistError};

use crate::client_flags::{ClientFlags, exit_code, explain};
use crate::{process, record, values};

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 for any response, 3 if the request was not processed, \
                        and 4 if its outcome is unknown. With --subscribe it exits with 0 at a 204 or a signal, \
                        and with 1 if the server refuses the subscription.")]
pub(crate) struct Args {
    #[command(flatten)]
    message: Message,
    /// Print the response's status and headers too
    #[arg(short, long)]
    include: bool,
    /// Send HEAD, and print the response's status and headers
    #[arg(short = 'I', long, conflicts_with_all = ["data", "method"])]
    head: bool,
    /// Changes nothing, as there is no progress meter to hide
    #[arg(short, long)]
    silent: bool,
    /// Store the payment's handle here before sending. If the file exists, resume that payment
    #[arg(long, value_name = "FILE")]
    handle: Option<PathBuf>,
    /// Ask what became of the payment in --handle, without running it
    #[arg(long, requires = "handle")]
    status: bool,
    /// Send it as a payment, under a new idempotency key
    #[arg(long, conflicts_with = "handle")]
    keyed: bool,
    /// Follow server-sent events through any reconnection, and print a line of JSON for each
    #[arg(long, conflicts_with_all = ["data", "head", "include", "handle", "keyed"])]
    subscribe: bool,
    /// Ping, so as to notice a silence this long. A subscription then looks for another edge, and any other request fails
    /// [default: 3 with --subscribe]
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    max_silence: Option<Duration>,
    /// Print what became of the request to standard error, as a line of JSON: its attempts, times and sizes
    #[arg(long)]
    record: bool,
    #[command(flatten)]
    client: ClientFlags,
}

/// What is sent.
#[derive(clap::Args)]
pub(crate) struct Message {
    /// An https URL
    #[arg(value_parser = parse_url)]
    url: Uri,
    /// The method [default: POST for an outbox or with -d, and otherwise GET]
    #[arg(short = 'X', long = "request", value_name = "METHOD")]
    method: Option<Method>,
    /// A header, as 'name: value'. May be repeated
    #[arg(short = 'H', long = "header", value_name = "HEADER", value_parser = values::header)]
    headers: Vec<(HeaderName, HeaderValue)>,
    /// The body. @FILE sends a file's exact bytes, and @- those of standard input
    #[arg(short, long, value_name = "BODY", allow_hyphen_values = true)]
    data: Option<OsString>,
    /// Spell out the path and every header, so that their size reveals nothing. For text from a stranger
    #[arg(long)]
    no_indexing: bool,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let client = args.client.client()?;
    let mut request = args.request()?;
    let recorder = Recorder::default();
    request.extensions_mut().insert(recorder.clone());
    let runtime = process::runtime()?;
    let ended = runtime.block_on(async {
        let ended = match args.subscribe {
            true => crate::subscribe::follow(&client, request).await,
            false => exchange(&args, &client, request).await,
        };
        args.client.finish(&client).await;
        ended
    });
    if args.record
        && let Some(record) = recorder.read()
    {
        eprintln!("{}", record::to_json(&record));
    }
    // A DNS lookup that hangs must not hold up the exit.
    runtime.shutdown_background();
    match ended.map_err(anyhow::Error::downcast::<larkwire::Error>) {
        Ok(code) => Ok(code),
        Err(Err(other)) => Err(other),
        Err(Ok(error)) => Ok(explain(&error)),
    }
}

impl Args {
    fn request(&self) -> Result<Request<Body>> {
        let mut request =
            self.message.request(if self.head { Method::HEAD } else { Method::GET }, open_body)?;
        if self.keyed {
            request.extensions_mut().insert(Keyed);
        }
        if let Some(limit) = self.max_silence {
            request.extensions_mut().insert(MaxSilence::new(limit));
        }
        Ok(request)
    }
}

impl Message {
    pub(crate) fn request<B: Default>(
        &self,
        without_data: Method,
        body: fn(OsString) -> Result<B>,
    ) -> Result<Request<B>> {
        let mut request = Request::new(self.data.clone().map(body).transpose()?.unwrap_or_default());
        let implied = if self.data.is_some() { Method::POST } else { without_data };
        *request.method_mut() = self.method.clone().unwrap_or(implied);
        *request.uri_mut() = self.url.clone();
        request.headers_mut().extend(self.headers.iter().cloned());
        if self.data.is_some() {
            let form = HeaderValue::from_static("application/x-www-form-urlencoded");
            request.headers_mut().entry(CONTENT_TYPE).or_insert(form);
        }
        if self.no_indexing {
            request.extensions_mut().insert(NoIndexing);
        }
        Ok(request)
    }
}

async fn exchange(args: &Args, client: &Client, mut request: Request<Body>) -> Result<ExitCode> {
    let has_body = !request.body().as_bytes().is_some_and(|bytes| bytes.is_empty());
    let is_stream = declares_stream(request.headers());
    let sent = args.handle.as_deref().map(load_handle).transpose()?.flatten();
    let response = match &args.handle {
        None => client.send(request).await?,
        Some(path) => match (&sent, args.status) {
            (None, true) => bail!("there is no handle at {}", path.display()),
            (None, false) => {
                let handle = client.prepare(&mut request).await?;
                store_handle(path, handle, NamedTempFile::persist_noclobber)?;
                client.send(request).await?
            }
            (Some(handle), false) => client.resume(handle, request).await?,
            (Some(handle), true) => match client.status(handle, request).await? {
                Status::Answered(response) => response,
                other => return report_status(&other),
            },
        },
    };
    let (head, mut body) = response.into_parts();
    if let (Some(path), Some(handle)) = (&args.handle, head.extensions.get::<Handle>())
        && head.status == http::StatusCode::PERMANENT_REDIRECT
        && Verdict::from_headers(&head.headers) == Some(Verdict::Invalid)
        && sent.as_ref() != Some(handle)
    {
        // It is now for the host that the payment was sent on to. After any other redirect this host may take it yet.
        store_handle(path, handle.clone(), NamedTempFile::persist)?;
    }
    let has_length = head.headers.contains_key(CONTENT_LENGTH);
    // The head of a stream is no success, but an edge has read a payment whole.
    let may_be_uploading = has_body
        && (is_stream || declares_stream(&head.headers))
        && head.extensions.get().and_then(Handle::stamp).is_none();
    match print((args.include || args.head).then_some(&head), &mut body).await {
        // As in `larkwire request ... | head`. Only the response's end shows that the backend has the upload.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => {
            if !may_be_uploading {
                return Ok(ExitCode::SUCCESS);
            }
            if !has_length {
                eprintln!(
                    "larkwire: the output was closed before the response's end, which may cut the upload"
                );
                return Ok(exit_code(Outcome::OutcomeUnknown));
            }
            while body.frame().await.transpose()?.is_some() {}
        }
        printed => printed?,
    }
    Ok(ExitCode::SUCCESS)
}

fn report_status(status: &Status) -> Result<ExitCode> {
    let unknown = exit_code(Outcome::OutcomeUnknown);
    let (words, code) = match status {
        Status::Answered(_) | Status::Completed => ("completed: it ran", ExitCode::SUCCESS),
        Status::Running => ("running: ask again shortly", unknown),
        Status::Absent => {
            ("absent: it has not run so far; resume it with its method and body, and no --status", unknown)
        }
        Status::Taken => ("taken: its key belongs to another caller", unknown),
        Status::Unknown => ("unknown: an operator can look it up with `larkwire ledger show`", unknown),
    };
    process::print(format!("{words}\n"))?;
    Ok(code)
}

async fn print(head: Option<&Parts>, body: &mut Body) -> Result<()> {
    let mut out = io::stdout();
    if let Some(head) = head {
        let version = format!("{:?}", head.version);
        write!(out, "{} {}\r\n", version.trim_end_matches(".0"), head.status.as_u16())?;
        for (name, value) in &head.headers {
            out.write_all(&[name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat())?;
        }
        out.write_all(b"\r\n")?;
    }
    while let Some(frame) = body.frame().await {
        if let Some(data) = frame?.data_ref() {
            out.write_all(data)?;
            out.flush()?;
        }
    }
    Ok(())
}

fn load_handle(path: &Path) -> Result<Option<Handle>> {
    let load = || match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => anyhow::Ok(None),
        text => Ok(Some(text?.trim().parse()?)),
    };
    load().with_context(|| format!("cannot resume from {}", path.display()))
}

type Persist = fn(NamedTempFile, PathBuf) -> Result<File, PersistError>;

/// The handle is whole, private and on disk when this returns.
fn store_handle(path: &Path, handle: Handle, persist: Persist) -> Result<()> {
    let store = || {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        let mut file = NamedTempFile::new_in(folder)?;
        writeln!(file, "{}", String::from(handle))?;
        file.as_file().sync_all()?;
        persist(file, path.clone())?;
        File::open(folder)?.sync_all()
    };
    store().with_context(|| format!("cannot store {}", path.display()))
}

/// A regular file is read as it is sent. Any other, such as a pipe, can be read only once, and so is read first.
fn open_body(data: OsString) -> Result<Body> {
    if let Some(path) = data.as_bytes().strip_prefix(b"@").filter(|path| *path != b"-")
        && let Ok(file) = Body::from_file(OsStr::from_bytes(path))
    {
        return Ok(file);
    }
    Ok(read_body(data)?.into())
}

pub(crate) fn read_body(data: OsString) -> Result<Vec<u8>> {
    let data = data.into_vec();
    match data.strip_prefix(b"@") {
        None => Ok(data),
        Some(b"-") => {
            let mut body = Vec::new();
            io::stdin().read_to_end(&mut body).context("cannot read standard input")?;
            Ok(body)
        }
        Some(path) => {
            let path = PathBuf::from(OsString::from_vec(path.to_vec()));
            fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
        }
    }
}

fn parse_url(text: &str) -> Result<Uri> {
    let url: Uri = if text.contains("://") { text.parse()? } else { format!("https://{text}").parse()? };
    if url.scheme_str() != Some("https") {
        bail!("HTTP/3 is always encrypted, so the URL must start with https://");
    }
    Ok(url)
}
