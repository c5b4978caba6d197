//! How much of a request's body its server has got.

use tokio::sync::watch;
use tokio::time::Instant;

/// What a writer may be ahead of a slow link by.
const LEAD_BYTES: u64 = 16 * 1024;

/// A request extension that follows the request's body to its server. Keep a clone, and make one for each request.
///
/// ```no_run
/// # async fn run(client: larkwire::Client, mut request: http::Request<Vec<u8>>) {
/// let progress = larkwire::UploadProgress::default();
/// request.extensions_mut().insert(progress.clone());
/// let show = async {
///     loop {
///         println!("{} bytes", progress.until(progress.bytes() + 1).await);
///     }
/// };
/// tokio::select! { response = client.send(request) => drop(response), () = show => {} }
/// # }
/// ```
#[derive(Clone, Debug, Default)]
pub struct UploadProgress(watch::Sender<Marks>);

/// The furthest that any attempt has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Marks {
    sent: u64,
    acknowledged: u64,
    /// When either last rose.
    moved: Option<Instant>,
}

impl UploadProgress {
    /// The bytes of the body that a server has acknowledged. That is no success: only the response is.
    ///
    /// It never falls, so it stands still while a second attempt catches up. Over TCP an edge is asked with pings.
    /// For any other server it then counts what the connection has taken, which is ahead by the system's buffers.
    pub fn bytes(&self) -> u64 {
        self.0.borrow().acknowledged
    }

    /// Waits until [`bytes`](Self::bytes) is at least `bytes`, and gives it. The request's end does not end the wait.
    pub async fn until(&self, bytes: u64) -> u64 {
        self.wait_for(|marks| marks.acknowledged >= bytes).await.acknowledged
    }

    /// Waits until nearly all of the first `bytes` have left. A writer that waits so keeps pace with the link.
    #[doc(hidden)]
    pub async fn until_nearly_sent(&self, bytes: u64) {
        let lead = |marks: &Marks| LEAD_BYTES.max((marks.sent - marks.acknowledged) / 2);
        self.wait_for(|marks| bytes <= marks.sent + lead(marks)).await;
    }

    pub(crate) fn advance(&self, sent: u64, acknowledged: u64) {
        debug_assert!(acknowledged <= sent);
        self.0.send_if_modified(|marks| {
            let has_moved = sent > marks.sent || acknowledged > marks.acknowledged;
            if has_moved {
                *marks = Marks {
                    sent: marks.sent.max(sent),
                    acknowledged: marks.acknowledged.max(acknowledged),
                    moved: Some(Instant::now()),
                };
            }
            has_moved
        });
    }

    pub(crate) fn moved(&self) -> Option<Instant> {
        self.0.borrow().moved
    }

    async fn wait_for(&self, is_reached: impl FnMut(&Marks) -> bool) -> Marks {
        *self.0.subscribe().wait_for(is_reached).await.expect("`self` is a sender")
    }
}
