//! What a request's stream does besides carrying it.

use std::sync::Arc;
use std::time::Duration;

use http::{Extensions, HeaderMap};
use larkwire_h3::OnSilence;
use tokio::sync::Notify;

use crate::max_silence::Subscribed;
use crate::untimed::UntimedBody;
use crate::{MaxSilence, Timeouts, UploadProgress, UrgencyHandle, semantics};

/// The same for all attempts of a request, whatever their protocol.
#[derive(Clone, Default)]
pub(crate) struct Controls {
    pub(crate) progress: Option<UploadProgress>,
    pub(crate) urgency: Option<UrgencyHandle>,
    /// See [`UntimedBody`].
    pub(crate) is_untimed: bool,
    /// The stall limit of a response that turns out to be a series of messages, unless the app has chosen its own.
    pub(crate) stream_limit: Option<Duration>,
    pub(crate) max_silence: Option<MaxSilence>,
    /// It opens a subscription's stream.
    pub(crate) is_subscribed: bool,
    /// It is notified when the server says that nothing behind it answers.
    pub(crate) sick_notice: Option<Arc<Notify>>,
    /// What the client has taken it for, if it has no priority.
    pub(crate) guess: Option<larkwire_h3::Guess>,
}

impl Controls {
    /// Takes those that an app can set.
    pub(crate) fn take(extensions: &mut Extensions) -> Self {
        Self {
            progress: extensions.remove(),
            urgency: extensions.remove(),
            is_untimed: extensions.remove::<UntimedBody>().is_some(),
            max_silence: extensions.remove(),
            is_subscribed: extensions.remove::<Subscribed>().is_some(),
            ..Self::default()
        }
    }

    /// The limit on silence that the request has stated, and what follows from it.
    pub(crate) fn silence(&self) -> Option<(MaxSilence, OnSilence)> {
        let limit = self.max_silence.clone()?;
        Some((limit, if self.is_subscribed { OnSilence::Notice } else { OnSilence::Fail }))
    }

    /// What replaces `timeouts` once a head with these fields has come, if anything does.
    pub(crate) fn timeouts_after(&self, response: &HeaderMap, timeouts: Timeouts) -> Option<Timeouts> {
        let body_stall = self.stream_limit?;
        semantics::is_stream(response).then_some(Timeouts { body_stall, ..timeouts })
    }
}
