//! Why an edge could not start.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use crate::config::ConfigError;

/// Why an edge could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The clients' address is taken or not allowed, or a worker cannot be started.
    #[error(transparent)]
    Serve(io::Error),
    /// The admin address is taken or not allowed.
    #[error("cannot listen on the admin address {0}")]
    Admin(SocketAddr, #[source] io::Error),
    /// The address for plain HTTP is taken or not allowed.
    #[error("cannot listen for plain HTTP on {0}")]
    Http(SocketAddr, #[source] io::Error),
    /// The edge that runs on this address has not handed over, and goes on.
    #[error("cannot take over from the edge on {0}")]
    TakeOver(SocketAddr, #[source] io::Error),
    /// The edge that runs on this address keeps its settings.
    #[error("cannot reload the edge on {0}")]
    Reload(SocketAddr, #[source] io::Error),
    /// No file can be made where long bodies are to be kept.
    #[error("cannot keep long bodies in {}: set `spool_dir` or TMPDIR to a folder that the edge may write in", .0.display())]
    Spool(PathBuf, #[source] io::Error),
    /// The ledger's location or settings are wrong. One that is merely down is no error.
    #[error(transparent)]
    Ledger(#[from] larkwire_ledger::Error),
    /// The routes leave unsaid what this ledger needs to have stated.
    #[error(transparent)]
    Routes(#[from] ConfigError),
}

impl StartError {
    pub(crate) fn has_old_edge_gone(&self) -> bool {
        matches!(self, Self::TakeOver(_, error) if error.kind() == io::ErrorKind::UnexpectedEof)
    }

    pub(crate) fn is_port_taken(&self) -> bool {
        matches!(self, Self::Serve(error) | Self::Admin(_, error) | Self::Http(_, error) if error.kind() == io::ErrorKind::AddrInUse)
    }
}
