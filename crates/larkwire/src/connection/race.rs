//! Races two handshakes, one on each of the app's networks. QUIC allows a handshake only one path.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Connection;
use super::options::{ConnectOptions, DialOn};
use crate::{Error, ErrorKind};

/// How much longer the preferred network gets if the server has no multipath, since the connection would then stay
/// on the other.
const GRACE: Duration = Duration::from_secs(1);

/// Awaits `first`, a dial with `options`. If that is slow and there is a second network, `dial` is tried there too.
pub(crate) async fn race<F: Future<Output = Result<Connection, Error>>>(
    options: &ConnectOptions,
    first: impl Future<Output = Result<Connection, Error>>,
    dial: impl FnOnce(ConnectOptions) -> F,
) -> Result<Connection, Error> {
    let mut first = pin!(first);
    if options.networks.usable().len() < 2 {
        return first.await;
    }
    let mut second = Box::pin(async {
        sleep(options.protocol.quic.second_path.head_start()).await;
        dial(ConnectOptions { dial_on: DialOn::Second, ..options.clone() }).await
    });
    tokio::select! {
        biased;
        result = &mut first => match result {
            // The server would say the same on any network.
            Err(error) if error.kind() != ErrorKind::Connect => Err(error),
            Err(error) => second.await.map_err(|_| error),
            Ok(connection) => Ok(connection),
        },
        result = &mut second => match result {
            Ok(rival) if rival.inspect(|h3| h3.quic().can_have_paths()) => Ok(rival),
            Ok(rival) => Ok(timeout(GRACE, first).await.ok().and_then(Result::ok).unwrap_or(rival)),
            Err(_) => first.await,
        },
    }
}
