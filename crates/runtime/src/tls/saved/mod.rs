//! Tickets that outlive their process (journal/saved-tickets.md).
//!
//! rustls cannot read a ticket back, so a client that keeps its tickets makes its QUIC handshakes with BoringSSL. The
//! same verifier judges the certificates, and `ring` protects the packets, as for any other client.

#[cfg(feature = "saved-tickets")]
mod boring;
mod folder;
mod format;
#[cfg(feature = "saved-tickets")]
mod keys;

use std::sync::Arc;
use std::time::Duration;

use ring::digest;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{ServerName, UnixTime};

#[cfg(feature = "saved-tickets")]
pub(super) use self::boring::Handshake;
pub(super) use self::folder::FileName;
pub use self::folder::TicketFolder;
pub(super) use self::format::Record;
#[doc(hidden)]
pub use self::format::fuzz;
use super::verifier::Verifier;

/// How many tickets a folder holds, of all clients and servers together.
pub(super) const MAX_FILES: usize = 32;
/// No ticket is good for longer (RFC 8446 section 4.6.1).
const MAX_AGE: Duration = Duration::from_secs(7 * 24 * 3600);

/// A ticket of BoringSSL's.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Ticket {
    /// As `SSL_SESSION_to_bytes` writes it, with the session's secret.
    session: Vec<u8>,
    /// The transport parameters of the server that gave it.
    parameters: Vec<u8>,
    /// Seconds since 1970.
    expires: u64,
}

/// The part of a folder that belongs to one kind of trust.
#[derive(Debug)]
pub(super) struct Keeper {
    pub(super) folder: TicketFolder,
    verifier: Arc<Verifier>,
}

/// A hash of the trust settings, the pins and the server's name that a ticket was issued under.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Binding([u8; 32]);

impl Keeper {
    pub(super) fn new(folder: TicketFolder, verifier: Arc<Verifier>) -> Self {
        Self { folder, verifier }
    }

    /// Writes a file, unless the folder refuses.
    pub(super) fn save(&self, name: &ServerName<'_>, record: &Record) -> Option<FileName> {
        let binding = self.binding(name);
        let file = FileName::new(binding);
        if let Err(error) = self.folder.write(file, &record.encode(binding)) {
            tracing::warn!(%error, folder = ?self.folder, "cannot save a TLS ticket, so the next launch will be slower");
            return None;
        }
        self.tidy();
        Some(file)
    }

    /// Removes a file. Of all the processes that have read it, only the one for which this succeeds may use its ticket.
    pub(super) fn claim(&self, file: FileName) -> bool {
        self.folder.remove(file)
    }

    /// The files for `name`, the newest first.
    pub(super) fn files(&self, name: &ServerName<'_>) -> Vec<FileName> {
        let binding = self.binding(name);
        let mut files = self.folder.list();
        files.retain(|file| file.is_for(binding));
        files
    }

    /// Reads a file, and removes it if it is of no use.
    pub(super) fn load(&self, name: &ServerName<'_>, file: FileName) -> Option<Record> {
        let record = self.folder.read(file).and_then(|bytes| Record::decode(&bytes, self.binding(name)));
        match record {
            Some(record) if !record.ticket.has_expired() && self.still_trusts(name, &record) => Some(record),
            _ => {
                self.folder.remove(file);
                None
            }
        }
    }

    /// A resumed handshake shows no certificate. Since it was last seen it may have expired, or the platform may have
    /// dropped its root.
    fn still_trusts(&self, name: &ServerName<'_>, record: &Record) -> bool {
        let Some((leaf, chain)) = record.server.certificates.split_first() else { return false };
        self.verifier.verify_server_cert(leaf, chain, name, &[], UnixTime::now()).is_ok()
    }

    /// Removes what servers that are no longer dialled, and earlier trust settings, have left.
    fn tidy(&self) {
        for (place, file) in self.folder.list().into_iter().enumerate() {
            if place >= MAX_FILES || file.age() > MAX_AGE {
                self.folder.remove(file);
            }
        }
    }

    fn binding(&self, name: &ServerName<'_>) -> Binding {
        let mut hash = digest::Context::new(&digest::SHA256);
        let mut add = |kind: u8, bytes: &[u8]| {
            hash.update(&[kind]);
            hash.update(&(bytes.len() as u64).to_be_bytes());
            hash.update(bytes);
        };
        add(b'n', name.to_str().as_bytes());
        // The platform's trust has no roots here.
        self.verifier.roots.iter().for_each(|root| add(b'r', root));
        let mut pins = Vec::from_iter(self.verifier.pins.iter().map(ToString::to_string));
        pins.sort();
        pins.iter().for_each(|pin| add(b'p', pin.as_bytes()));
        Binding(hash.finish().as_ref().try_into().expect("a digest has 32 bytes"))
    }
}

impl Ticket {
    pub(super) fn has_expired(&self) -> bool {
        UnixTime::now().as_secs() >= self.expires
    }
}

impl std::fmt::Debug for Ticket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Ticket")
    }
}

#[cfg(all(test, feature = "saved-tickets"))]
mod tests {
    use std::path::Path;

    use rustls::RootCertStore;
    use rustls::client::WebPkiServerVerifier;

    use super::*;
    use crate::tls::{certificates, provider};

    /// `larkwire request --tickets` wrote it. It has long expired, so no edge can be shown it.
    #[test]
    fn a_ticket_of_format_1_is_found_and_read_whole() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../cli/tests/stored/tickets-1");
        let roots = certificates(&std::fs::read(path.join("root.pem")).unwrap()).unwrap();
        let mut store = RootCertStore::empty();
        store.add(roots[0].clone()).unwrap();
        let standard = WebPkiServerVerifier::builder_with_provider(store.into(), provider()).build().unwrap();
        let verifier = Arc::new(Verifier { passed: Arc::default(), standard, roots, pins: Vec::new() });
        let keeper = Keeper::new(TicketFolder::on_disk(&path), verifier);
        let name = ServerName::try_from("localhost").unwrap();
        let [file] = keeper.files(&name)[..] else { panic!("the folder has one ticket") };
        let bytes = std::fs::read(path.join(file.to_string())).unwrap();
        let record = Record::decode(&bytes, keeper.binding(&name)).unwrap();
        assert_eq!(record.encode(keeper.binding(&name)), bytes);
        assert_eq!(record.address, ([127, 0, 0, 1], 5000).into());
        assert!(record.server.is_larkwire && record.server.is_portable && record.token.is_some());
        assert!(keeper.still_trusts(&name, &record));
        assert!(boring::admits_early_data(&record.ticket));
    }
}
