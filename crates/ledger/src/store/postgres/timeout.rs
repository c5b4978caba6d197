//! The limit on every wait for a server or a gatherer.

use std::time::Duration;

use tokio::time::timeout;

use crate::Error;

/// How long a server may take to accept a connection or commit a batch before the others are tried.
pub(super) const SERVER_TIMEOUT: Duration = Duration::from_secs(5);

/// Bounds the wait for `work`, and names the peer in its errors.
pub(super) async fn with_timeout<T>(
    peer: &str,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    match timeout(SERVER_TIMEOUT, work).await {
        Ok(Err(Error::Unavailable(reason))) => Err(Error::Unavailable(format!("{peer}: {reason}"))),
        Ok(Err(Error::Unusable(reason))) => Err(Error::Unusable(format!("{peer}: {reason}"))),
        Ok(result) => result,
        Err(_) => Err(Error::Unavailable(format!("{peer}: no answer within {SERVER_TIMEOUT:?}"))),
    }
}
