//! A connection's settings.

use std::sync::Arc;
use std::time::Duration;

use larkwire_h3::Config;
use larkwire_h3::qpack::Minter;

use crate::net::{Network, Udp};
use crate::networks::Networks;
use crate::tls::ClientTls;

/// How to make a [`Connection`](crate::Connection).
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ConnectOptions {
    /// Whom to trust.
    pub tls: ClientTls,
    /// Limits, timers and extensions.
    pub protocol: Arc<Config>,
    /// Where packets go.
    pub network: Arc<dyn Network>,
    /// How long the handshake may take.
    pub handshake_timeout: Duration,
    /// The source of the IDs in this connection's requests, so that compact blocks need carry only a counter.
    pub minter: Option<Minter>,
    /// Those that the app has handed its client, which take the place of `network`.
    pub(crate) networks: Arc<Networks>,
    pub(crate) dial_on: DialOn,
}

/// Which of the app's networks a handshake crosses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DialOn {
    Preferred = 0,
    Second = 1,
}

impl ConnectOptions {
    /// A client's defaults, over real UDP.
    pub fn new(tls: ClientTls) -> Self {
        let protocol = Arc::new(Config::client());
        Self {
            tls,
            handshake_timeout: protocol.handshake_limit,
            protocol,
            network: Arc::new(Udp),
            minter: None,
            networks: Arc::default(),
            dial_on: DialOn::Preferred,
        }
    }
}
