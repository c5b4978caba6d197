//! How soon a stream must notice that its server has fallen silent.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use larkwire_h3::OnSilence;
use parking_lot::Mutex;

use crate::driver::Receiver;

/// A request extension: the client pings while the request is open, so that it notices a silence this long.
///
/// A [subscription](crate::Client::subscribe) then looks for another edge, and goes on. Any other request, such as a gRPC
/// stream, fails with [`ErrorKind::Silent`](crate::ErrorKind::Silent) once nothing has come for that long, also in a tunnel.
///
/// Clones are one limit, which can change while the request is open.
#[derive(Clone)]
pub struct MaxSilence(Arc<Mutex<Followers>>);

/// The extension of a subscription's requests.
#[derive(Clone, Copy)]
pub(crate) struct Subscribed;

struct Followers {
    limit: Duration,
    /// Each applies a limit to one attempt, and says whether that is still open.
    attempts: Vec<Box<dyn Fn(Duration) -> bool + Send>>,
}

impl MaxSilence {
    /// That of a subscription which states none.
    pub const DEFAULT: Duration = Duration::from_secs(3);

    /// A limit, for any number of requests.
    pub fn new(limit: Duration) -> Self {
        Self(Arc::new(Mutex::new(Followers { limit, attempts: Vec::new() })))
    }

    /// The limit now.
    pub fn get(&self) -> Duration {
        self.0.lock().limit
    }

    /// Changes the limit, as when the app goes to the background. Each ping wakes the radio.
    pub fn set(&self, limit: Duration) {
        let mut followers = self.0.lock();
        followers.limit = limit;
        followers.attempts.retain(|apply| apply(limit));
    }

    /// Calls `apply` now and at each change, until it says that its attempt has ended.
    pub(crate) fn follow(&self, apply: impl Fn(Duration) -> bool + Send + 'static) {
        let Followers { limit, attempts } = &mut *self.0.lock();
        if attempts.len() == attempts.capacity() {
            attempts.retain(|apply| apply(*limit));
        }
        if apply(*limit) {
            attempts.push(Box::new(apply));
        }
    }

    pub(crate) fn follow_stream(&self, receiver: &Receiver, on_silence: OnSilence) {
        let (session, id) = receiver.session();
        let session = Arc::downgrade(session);
        self.follow(move |limit| {
            let Some(session) = session.upgrade() else { return false };
            session.update(|state, _| !state.wrecked && state.h3.set_max_silence(id, limit, on_silence))
        });
    }
}

impl Default for MaxSilence {
    fn default() -> Self {
        Self::new(Self::DEFAULT)
    }
}

impl fmt::Debug for MaxSilence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("MaxSilence").field(&self.get()).finish()
    }
}
