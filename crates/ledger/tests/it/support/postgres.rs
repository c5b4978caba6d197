//! A PostgreSQL server of a test's own.

use std::fs;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, User, geteuid};
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

pub(crate) const PORT: u16 = 15_432;

pub(crate) struct Postgres {
    pub(crate) folder: TempDir,
    /// An address of its own within 127/8, so that no one takes its port while it restarts.
    pub(crate) host: String,
    /// PostgreSQL refuses to run as root.
    user: Option<User>,
}

impl Postgres {
    pub(crate) fn start(settings: &[&str]) -> Self {
        let server = Self::create();
        server.run(settings);
        server
    }

    pub(crate) fn create() -> Self {
        let server = Self::without_data();
        server.call("initdb", &["--no-sync", "--auth=trust", "--username=postgres", "--locale=C", "data"]);
        server
    }

    /// A server that streams from this one, with no slot.
    pub(crate) fn start_standby(&self) -> Self {
        let standby = Self::without_data();
        standby.call(
            "pg_basebackup",
            &["-d", &self.url(), "-D", "data", "-R", "--checkpoint=fast", "--no-sync"],
        );
        standby.run(&[]);
        standby
    }

    fn without_data() -> Self {
        let user =
            geteuid().is_root().then(|| User::from_name("postgres").unwrap().expect("no user postgres"));
        let [a, b, c] = [(); 3].map(|()| rand::random_range(20..250));
        let server = Self { folder: tempfile::tempdir().unwrap(), host: format!("127.{a}.{b}.{c}"), user };
        server.give(server.folder.path().into(), 0o700);
        server
    }

    pub(crate) fn run(&self, settings: &[&str]) {
        let flags: String = settings.iter().map(|setting| format!(" -c {setting}")).collect();
        let flags = format!("-h {} -p {PORT} -k '' -c shared_buffers=16MB{flags}", self.host);
        self.call("pg_ctl", &["start", "-D", "data", "-l", "log", "-o", &flags]);
    }

    /// Stops it without a checkpoint, as a crash does.
    pub(crate) fn crash(&self) {
        self.call("pg_ctl", &["stop", "-D", "data", "-m", "immediate"]);
    }

    pub(crate) fn url(&self) -> String {
        format!("postgres://postgres@{}:{PORT}/postgres", self.host)
    }

    /// The URL of a ledger that can fail over to `standby`.
    pub(crate) fn url_with(&self, standby: &Self) -> String {
        format!("postgres://postgres@{}:{PORT},{}:{PORT}/postgres", self.host, standby.host)
    }

    /// A connection whose commits wait for no standby.
    pub(crate) async fn admin(&self) -> Client {
        let client = connect(&self.url()).await;
        client.batch_execute("SET synchronous_commit = local").await.unwrap();
        client
    }

    pub(crate) async fn reload(&self, setting: &str) {
        let admin = self.admin().await;
        admin.batch_execute(&format!("ALTER SYSTEM SET {setting}")).await.unwrap();
        admin.batch_execute("SELECT pg_reload_conf()").await.unwrap();
    }

    /// Writes a file into the data folder, and returns its path.
    pub(crate) fn write(&self, name: &str, content: &str) -> String {
        let path = self.folder.path().join("data").join(name);
        fs::write(&path, content).unwrap();
        self.give(path.clone(), 0o600);
        path.display().to_string()
    }

    /// Runs a program as the server's user, beside its data folder.
    pub(crate) fn call(&self, program: &str, args: &[&str]) {
        let output = self.command(program).args(args).output().expect("run crates/ledger/cluster/install.sh");
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{program}: {said}{}", self.log());
    }

    pub(crate) fn log(&self) -> String {
        fs::read_to_string(self.folder.path().join("log")).unwrap_or_default()
    }

    pub(crate) fn command(&self, program: &str) -> Command {
        // Debian keeps the server's programs off the path.
        let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let found =
            versions.map(|version| version.path().join("bin").join(program)).filter(|path| path.exists());
        let mut command = Command::new(found.max().unwrap_or_else(|| program.into()));
        command.current_dir(self.folder.path());
        if let Some(user) = &self.user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }

    fn give(&self, path: PathBuf, mode: u32) {
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        chown(path, self.user.as_ref().map(|user| user.uid.as_raw()), None).unwrap();
    }
}

pub(crate) async fn connect(url: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

/// Stops the process that tells commits whether to wait for a standby, until the result is dropped.
pub(crate) async fn pause_checkpointer(admin: &Client) -> impl Sized + use<> {
    let checkpointer = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'";
    pause(admin.query_one(checkpointer, &[]).await.unwrap().get(0))
}

/// Stops a server's process until the result is dropped.
fn pause(pid: i32) -> impl Sized {
    struct Paused(Pid);
    impl Drop for Paused {
        fn drop(&mut self) {
            let _ = kill(self.0, Signal::SIGCONT);
        }
    }
    let pid = Pid::from_raw(pid);
    kill(pid, Signal::SIGSTOP).unwrap();
    Paused(pid)
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // It may be down already.
        let _ = self.command("pg_ctl").args(["stop", "-D", "data", "-m", "immediate"]).output();
    }
}
