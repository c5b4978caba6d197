//! Passes a connection's acknowledgements on to the requests that have an [`UploadProgress`].

use larkwire_h3::{Connection, StreamId};
use parking_lot::Mutex;

use crate::UploadProgress;

#[derive(Default)]
pub(super) struct Uploads(Mutex<Vec<Upload>>);

struct Upload {
    id: StreamId,
    progress: UploadProgress,
    /// The body so far. A request is forgotten once it is answered and queued whole, which may be before it has arrived.
    queued: u64,
}

impl Uploads {
    pub(super) fn follow(&self, h3: &Connection, id: StreamId, progress: UploadProgress) {
        let mut upload = Upload { id, progress, queued: 0 };
        if upload.report(h3) {
            self.0.lock().push(upload);
        }
    }

    pub(super) fn report(&self, h3: &Connection) {
        self.0.lock().retain_mut(|upload| upload.report(h3));
    }
}

impl Upload {
    /// Returns whether it can advance further.
    fn report(&mut self, h3: &Connection) -> bool {
        let Some(backlog) = h3.quic().backlog(self.id) else { return false };
        let (queued, waiting) = h3.queued_body(self.id).unwrap_or((self.queued, 0));
        self.queued = queued;
        // The frames' own bytes are counted as the body's while they are outstanding, so this errs low until the end.
        let less = |outstanding: u64| queued.saturating_sub(waiting + outstanding);
        self.progress.advance(less(backlog.unsent), less(backlog.unacknowledged));
        h3.quic().is_delivering(self.id)
    }
}
