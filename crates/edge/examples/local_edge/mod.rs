//! An edge on loopback, with a throwaway certificate and ledger.

use larkwire::{BoxError, Client};
use larkwire_edge::{Config, Edge};
use tempfile::TempDir;

pub(crate) struct LocalEdge {
    edge: Edge,
    folder: TempDir,
}

impl LocalEdge {
    /// `routes` is the part of a config file that names pools and routes.
    pub(crate) async fn start(routes: &str) -> Result<Self, BoxError> {
        let folder = TempDir::new()?;
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned(), "*.example.com".to_owned()])?;
        std::fs::write(folder.path().join("cert.pem"), made.cert.pem())?;
        std::fs::write(folder.path().join("key.pem"), made.signing_key.serialize_pem())?;
        let config = format!(
            r#"listen = "127.0.0.1:0"
               admin = "127.0.0.1:0"
               cert = "cert.pem"
               key = "key.pem"
               ledger = "ledger.db"
               workers = 1
               {routes}"#
        );
        Ok(Self { edge: Edge::start(Config::parse(&config, folder.path())?).await?, folder })
    }

    pub(crate) fn new_client(&self) -> Result<Client, BoxError> {
        let root = std::fs::read(self.folder.path().join("cert.pem"))?;
        Ok(Client::builder().edge(self.edge.local_addr()).root_pem(root).build()?)
    }
}
