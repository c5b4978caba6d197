//! Runs nginx or Caddy so that it looks like any other server here: it says when it is ready, and ends with us.

use std::fs::Permissions;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf, absolute};
use std::time::Duration;

use anyhow::Context;
use compare::serve;
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    server: serve::Args,
    /// Worker processes or threads
    #[arg(long, default_value_t = 2)]
    workers: u32,
    /// Give nginx a cache of this size for shareable responses, with its files in memory
    #[arg(long)]
    cache_mib: Option<u32>,
    /// The server's program [default: nginx or caddy, on PATH]
    #[arg(long)]
    program: Option<PathBuf>,
}

pub(crate) async fn nginx(args: Args) -> anyhow::Result<()> {
    run(args, "nginx", include_str!("../nginx.conf"), &["-p", ".", "-e", "stderr", "-c"]).await
}

pub(crate) async fn caddy(args: Args) -> anyhow::Result<()> {
    anyhow::ensure!(args.cache_mib.is_none(), "Caddy has no cache");
    run(args, "caddy", include_str!("../Caddyfile"), &["run", "--adapter", "caddyfile", "--config"]).await
}

async fn run(args: Args, name: &str, template: &str, flags: &[&str]) -> anyhow::Result<()> {
    // Neither can listen on port 0 and say which port it got.
    let address = UdpSocket::bind(args.server.listen)?.local_addr()?;
    let path = |path: &Path| absolute(path).map(|path| path.display().to_string());
    let values = [
        ("@LISTEN@", address.to_string()),
        ("@IP@", address.ip().to_string()),
        ("@PORT@", address.port().to_string()),
        ("@BACKEND@", args.server.backend.to_string()),
        ("@WORKERS@", args.workers.to_string()),
        ("@CACHE@", if args.cache_mib.is_some() { "tiles" } else { "off" }.into()),
        ("@CACHE_MIB@", args.cache_mib.unwrap_or(1).to_string()),
        ("@CERT@", path(&args.server.cert)?),
        ("@KEY@", path(&args.server.key)?),
    ];
    let folder = tempfile::tempdir_in("/dev/shm")?;
    // nginx's workers give up root, and must reach their cache.
    std::fs::set_permissions(&folder, Permissions::from_mode(0o711))?;
    let config = values.iter().fold(template.to_owned(), |text, (key, value)| text.replace(key, value));
    std::fs::write(folder.path().join("config"), config)?;

    let mut child = Command::new("setpriv")
        .args(["--pdeathsig", "TERM"])
        .arg(args.program.as_deref().map_or(Ok(name.into()), absolute)?)
        .args(flags)
        .arg("config")
        .current_dir(folder.path())
        .envs(["XDG_CONFIG_HOME", "XDG_DATA_HOME"].map(|variable| (variable, folder.path())))
        .env("GOMAXPROCS", args.workers.to_string())
        .spawn()
        .context("cannot run setpriv, which is part of util-linux")?;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let serving = async {
        while !is_bound(address)? {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        serve::announce(address);
        std::future::pending().await
    };
    tokio::select! {
        result = serving => result,
        status = child.wait() => anyhow::bail!("{name} ended with {}", status?),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

/// Asks the kernel's table, since trying to bind could take the port from under the server.
fn is_bound(address: SocketAddr) -> std::io::Result<bool> {
    let port = format!(":{:04X}", address.port());
    let table = std::fs::read_to_string(if address.is_ipv4() { "/proc/net/udp" } else { "/proc/net/udp6" })?;
    Ok(table.lines().filter_map(|line| line.split_whitespace().nth(1)).any(|local| local.ends_with(&port)))
}
