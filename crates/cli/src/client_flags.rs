//! The client of `request` and `outbox send`: its flags, and what is said of its errors.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use larkwire::client::{ForeignHost, Mode, NotAnEdge, SavedState};
use larkwire::tls::ClientTls;
use larkwire::{Client, ErrorKind, Outcome, Timeouts};
use tempfile::NamedTempFile;

use crate::values;

#[derive(clap::Args)]
pub(crate) struct ClientFlags {
    /// Trust these certificates in place of the system's
    #[arg(long, value_name = "PEM")]
    ca: Option<PathBuf>,
    /// Send it through one of these edges, whose certificate must name the URL's host
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    edge: Vec<String>,
    /// A host that the edges serve although their certificate does not name it
    #[arg(long, value_name = "HOST", value_delimiter = ',', requires = "edge")]
    edge_host: Vec<String>,
    /// Keep what is learned of the edges here, so that the next run starts at the nearest
    #[arg(long, value_name = "FILE", requires = "edge")]
    state: Option<PathBuf>,
    /// Keep TLS tickets in this private folder, so that the next run's read is answered in one round trip. It needs a
    /// build with the feature saved-tickets
    #[arg(long, value_name = "FOLDER")]
    tickets: Option<PathBuf>,
    /// The name that the certificate must be valid for [default: the host being dialled]
    #[arg(long, value_name = "NAME")]
    server_name: Option<String>,
    /// How long to wait for the response's head, and for a stalled body [default: 75]
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    timeout: Option<Duration>,
    /// Give up sooner, once nothing has answered for this long
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    silence_limit: Option<Duration>,
    /// Never fall back to TCP
    #[arg(long)]
    http3_only: bool,
    /// Use no UDP
    #[arg(long, conflicts_with = "http3_only")]
    tcp_only: bool,
    /// Use neither compact blocks nor repair
    #[arg(long)]
    standard: bool,
}

impl ClientFlags {
    pub(crate) fn client(&self) -> Result<Client> {
        let tls = match &self.ca {
            Some(path) => ClientTls::from_pem_file(path).context("cannot use --ca")?,
            None => ClientTls::platform()?,
        };
        let mut builder = self.edge.iter().fold(Client::builder(), |builder, edge| builder.edge(edge));
        builder = self.edge_host.iter().fold(builder, |builder, host| builder.edge_host(host));
        if let Some(name) = &self.server_name {
            builder = builder.server_name(name);
        }
        if let Some(path) = &self.state {
            builder = builder.restore(load_state(path).context("cannot use --state")?);
        }
        if let Some(folder) = &self.tickets {
            builder = builder.ticket_folder(folder);
        }
        if let Some(limit) = self.silence_limit {
            builder = builder.silence_limit(limit);
        }
        if let Some(timeout) = self.timeout {
            builder = builder.timeouts(Timeouts { head: timeout, body_stall: timeout });
        }
        let client =
            builder.tls(tls.with_key_log()).standard(self.standard).tcp_fallback(!self.http3_only).build()?;
        if self.tcp_only {
            client.set_mode(Mode::TcpOnly)?;
        }
        Ok(client)
    }

    /// Stores its state, and tells its server that it has gone.
    pub(crate) async fn finish(&self, client: &Client) {
        if let Some(path) = &self.state
            && let Err(error) = store_state(path, client).await
        {
            // The exit code must still tell what became of the request.
            eprintln!("larkwire: cannot write {}: {error}", path.display());
        }
        client.close().await;
    }
}

/// Prints a request's failure, with advice.
pub(crate) fn explain(error: &larkwire::Error) -> ExitCode {
    eprintln!("larkwire: {error}");
    if error.kind() == ErrorKind::Tls && !error.cause().is::<NotAnEdge>() {
        eprintln!("larkwire: --ca says whom to trust, and --server-name which name to expect");
    }
    if error.cause().is::<ForeignHost>() {
        eprintln!("larkwire: --edge-host lists a host that the edges serve");
    }
    if let Some(handle) = error.handle() {
        eprintln!("larkwire: its idempotency key is {}", handle.key().as_bytes().escape_ascii());
    }
    exit_code(error.outcome())
}

async fn store_state(path: &Path, client: &Client) -> Result<()> {
    _ = tokio::time::timeout(Duration::from_secs(10), client.settle()).await;
    let mut file = NamedTempFile::new_in(std::path::absolute(path)?.parent().unwrap_or(path))?;
    file.write_all(&serde_json::to_vec(&client.save())?)?;
    file.persist(path)?;
    Ok(())
}

fn load_state(path: &Path) -> Result<SavedState> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(SavedState::default()),
        Ok(content) if content.is_empty() => Ok(SavedState::default()),
        content => serde_json::from_slice(&content?)
            .context("it holds something else: delete it, or name another file"),
    }
}

pub(crate) fn exit_code(outcome: Outcome) -> ExitCode {
    ExitCode::from(match outcome {
        Outcome::NotProcessed => 3,
        Outcome::OutcomeUnknown => 4,
    })
}
