//! Runs `larkwire` commands as separate processes on this machine, for the demo, the fault campaign and tests.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::certificate::Chain;

/// Set in a process that must exit when its standard input ends, which it does when its parent dies in any way.
const TETHER_VARIABLE: &str = "LARKWIRE_EXIT_WITH_STDIN";

const WITNESSES: &str = "witnesses";

/// How long a server may take to say where it listens.
const START_LIMIT: Duration = Duration::from_secs(90);

/// A `larkwire` binary, and a folder for the certificate, logs and data of the processes that it starts.
#[derive(Clone, Debug)]
pub struct Stage {
    program: PathBuf,
    folder: PathBuf,
}

/// A child process. It is killed when this is dropped, and exits by itself if this process is killed.
#[derive(Debug)]
pub struct Process {
    child: Child,
    _tether: Option<ChildStdin>,
    /// Kept open, so that the process can go on printing.
    output: Option<BufReader<ChildStdout>>,
    addresses: Vec<SocketAddr>,
}

/// In a [`Process`], arranges to exit as soon as the parent is gone. Call it at the start of `main`.
pub fn exit_with_parent() {
    if std::env::var_os(TETHER_VARIABLE).is_some() {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(1);
        });
    }
}

impl Stage {
    /// Writes a self-signed certificate for `localhost`, the loopback address and `server_name` into `folder`.
    pub fn new(program: PathBuf, folder: PathBuf, server_name: &str) -> anyhow::Result<Self> {
        let made = rcgen::generate_simple_self_signed(names(server_name).map(String::from))?;
        let chain = Chain {
            certificates: made.cert.pem(),
            key: made.signing_key.serialize_pem(),
            root: made.cert.pem(),
        };
        Self { program, folder }.holding(&chain)
    }

    /// The same with a [`Chain`] of 4 kB. Clients must trust [`root`](Self::root).
    pub fn with_long_chain(program: PathBuf, folder: PathBuf, server_name: &str) -> anyhow::Result<Self> {
        Self { program, folder }.holding(&Chain::new(&names(server_name), &rcgen::PKCS_ECDSA_P256_SHA256)?)
    }

    fn holding(self, chain: &Chain) -> anyhow::Result<Self> {
        // An earlier run in this folder may have had another ledger at the same location.
        _ = fs::remove_dir_all(self.file(WITNESSES));
        let written = fs::create_dir_all(&self.folder)
            .and_then(|()| fs::write(self.certificate(), &chain.certificates))
            .and_then(|()| fs::write(self.key(), &chain.key))
            .and_then(|()| fs::write(self.root(), &chain.root));
        written.with_context(|| format!("cannot write to {}", self.folder.display()))?;
        Ok(self)
    }

    /// The path of a file in the folder.
    pub fn file(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.join(name)
    }

    /// The edges' certificate or chain.
    pub fn certificate(&self) -> PathBuf {
        self.file("cert.pem")
    }

    /// The root that clients trust. A self-signed certificate is its own.
    pub fn root(&self) -> PathBuf {
        self.file("root.pem")
    }

    /// The edges' private key.
    pub fn key(&self) -> PathBuf {
        self.file("key.pem")
    }

    /// A `larkwire` command with these first arguments.
    pub fn command(&self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
        let mut command = Command::new(&self.program);
        command.args(args).env("LARKWIRE_WITNESS", self.file(WITNESSES)).kill_on_drop(true);
        command
    }

    /// The command for an edge on this stage's certificate.
    pub fn edge(&self, listen: &str, backend: SocketAddr, ledger: impl AsRef<OsStr>) -> Command {
        let mut command = self.command(["edge", "--listen", listen, "--admin", "127.0.0.1:0"]);
        command.arg("--backend").arg(format!("http://{backend}")).arg("--ledger").arg(ledger);
        command.arg("--cert").arg(self.certificate()).arg("--key").arg(self.key());
        command
    }

    /// Starts a server and waits for its first line, which holds its addresses. It logs to `NAME.log` in the folder.
    pub async fn serve(&self, name: &str, command: &mut Command) -> anyhow::Result<Process> {
        let log = self.file(format!("{name}.log"));
        command.stdout(Stdio::piped()).stderr(File::options().create(true).append(true).open(&log)?);
        let mut process = Process::start(command)?;
        let mut line = String::new();
        let read = process.output.as_mut().expect("it was piped above").read_line(&mut line);
        // However the read ends, the lack of an address is the failure and the log has the cause.
        let _ = tokio::time::timeout(START_LIMIT, read).await;
        process.addresses = line.split_whitespace().filter_map(|word| word.parse().ok()).collect();
        if process.addresses.is_empty() {
            anyhow::bail!("{name} did not start: {}", fs::read_to_string(&log)?.trim());
        }
        Ok(process)
    }
}

fn names(server_name: &str) -> [&str; 3] {
    [server_name, "localhost", "127.0.0.1"]
}

impl Process {
    /// Starts a process in a group of its own, so that Ctrl-C reaches only its parent.
    pub fn start(command: &mut Command) -> anyhow::Result<Self> {
        command.env(TETHER_VARIABLE, "1").stdin(Stdio::piped()).process_group(0).kill_on_drop(true);
        let mut child = command.spawn().context("cannot start a process")?;
        let output = child.stdout.take().map(BufReader::new);
        Ok(Self { _tether: child.stdin.take(), output, child, addresses: Vec::new() })
    }

    /// The main address of a process that [`Stage::serve`] started.
    pub fn address(&self) -> SocketAddr {
        self.addresses[0]
    }

    /// Every address that it announced.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// Its process ID, until it has been waited for.
    pub fn id(&self) -> Option<u32> {
        self.child.id()
    }

    /// Sends it a signal.
    pub fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        let id = self.id().context("the process has ended")?;
        Ok(kill(Pid::from_raw(id.try_into()?), signal)?)
    }

    /// Sends SIGKILL, and waits until it is gone.
    pub async fn kill(&mut self) -> anyhow::Result<()> {
        if self.child.try_wait()?.is_none() {
            self.child.kill().await?;
        }
        Ok(())
    }

    /// Sends SIGTERM, and waits until it has exited.
    pub async fn terminate(&mut self) -> anyhow::Result<ExitStatus> {
        self.signal(Signal::SIGTERM)?;
        self.wait().await
    }

    /// Reads what else it prints, until it exits.
    pub async fn rest_of_output(&mut self) -> anyhow::Result<String> {
        let mut text = String::new();
        self.output.as_mut().context("its output was not captured")?.read_to_string(&mut text).await?;
        Ok(text)
    }

    /// How it ended, if it has.
    pub fn status(&mut self) -> anyhow::Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    /// Waits until it has exited.
    pub async fn wait(&mut self) -> anyhow::Result<ExitStatus> {
        Ok(self.child.wait().await?)
    }
}
