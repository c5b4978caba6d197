//! An HTTP/2 write whose success has been passed on, and whose response has then been given up.
//!
//! A reset lets the backend discard what its handler has not read, and nothing shows how much that is. So the stream
//! stays open while the backend is silent. One that writes on may never end, and is reset.

use std::future::poll_fn;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::descriptors;
use super::late_upload::Link;
use super::transport::BLIND_READ_BYTES;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// For a handler that wakes, and writes before it reads.
const GRACE: Duration = Duration::from_secs(1);

pub(super) fn keep_open(link: Link) {
    // The edge itself is stopping.
    let Ok(runtime) = Handle::try_current() else { return };
    link.slot().backend().closing.tasks.clone().spawn_on(outwait(link), &runtime);
}

async fn outwait(link: Link) {
    let next = || poll_fn(|cx| link.with(|connection| connection.poll_frame(cx, || BLIND_READ_BYTES)));
    // Handlers that hang must not use up the places of those that work.
    while !link.slot().is_crowded() && !descriptors::are_scarce() {
        match timeout(LOOK_EVERY, next()).await {
            Err(_) => {}
            Ok(Ok(Some(_))) if !link.with(|it| it.has_ended()) => return sleep(GRACE).await,
            Ok(Ok(_)) => return link.finish(),
            Ok(Err(_)) => return,
        }
    }
}
