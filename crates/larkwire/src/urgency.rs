//! Changes the urgency of requests that are already open (RFC 9218 section 7).

use std::sync::{Arc, Weak};

use larkwire_h3::StreamId;
use parking_lot::Mutex;

use crate::driver::{Receiver, Session};

/// A request extension by which an app changes a request's urgency after sending it.
///
/// Clones are one handle, and any number of requests may share it, such as the tiles of one pan. The latest urgency
/// also holds for their retries, and for requests that get the handle later. Over TCP it has no effect.
///
/// ```
/// let pan = larkwire::UrgencyHandle::default();
/// let mut tile = http::Request::new(());
/// tile.extensions_mut().insert(pan.clone());
/// // The map has moved on, but these tiles are still worth having.
/// pan.set(7);
/// ```
#[derive(Clone, Default)]
pub struct UrgencyHandle(Arc<Mutex<Followers>>);

#[derive(Default)]
struct Followers {
    urgency: Option<u8>,
    streams: Vec<(Weak<Session>, StreamId)>,
}

impl UrgencyHandle {
    /// Sets the urgency, from 0, the most urgent, to 7. A higher number counts as 7.
    pub fn set(&self, urgency: u8) {
        let mut followers = self.0.lock();
        if followers.urgency.replace(urgency) == Some(urgency) {
            return;
        }
        followers.forget_ended();
        for (session, id) in &followers.streams {
            if let Some(session) = session.upgrade() {
                session.update(|state, _| state.h3.set_urgency(*id, urgency));
            }
        }
    }

    /// Takes in an attempt that has just got its stream.
    pub(crate) fn follow(&self, receiver: &Receiver) {
        let (session, id) = receiver.session();
        let mut followers = self.0.lock();
        if followers.streams.len() == followers.streams.capacity() {
            followers.forget_ended();
        }
        followers.streams.push((Arc::downgrade(session), id));
        if let Some(urgency) = followers.urgency {
            session.update(|state, _| state.h3.set_urgency(id, urgency));
        }
    }
}

impl Followers {
    fn forget_ended(&mut self) {
        self.streams.retain(|(session, id)| session.upgrade().is_some_and(|it| it.lock().h3.is_open(*id)));
    }
}

impl std::fmt::Debug for UrgencyHandle {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("UrgencyHandle").field(&self.0.lock().urgency).finish()
    }
}
