//! Which of a route's pools takes a request.
//!
//! A request that no header sends to a canary gets a point between 0 and 100, and each canary has a stretch of those.
//! The point of a user or of a payment is the same on every edge, and stays with a canary whose stretch grows.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use http::HeaderName;
use larkwire_runtime::payment::KEY;
use ring::digest::{SHA256, digest};

use crate::config::{CanarySettings, RouteSettings};

/// Steps of the golden ratio spread evenly over any stretch.
const STEP: u32 = 0x9e37_79b9;

/// One worker's choices for one route.
#[derive(Default)]
pub(crate) struct Split(AtomicU32);

/// A canary's place in its route's list.
pub(crate) enum Choice {
    ByHeader(usize),
    ByShare(usize),
}

impl Split {
    /// `field` gives a request's header. `None` is the route's own pool.
    pub(crate) fn choose<'a>(
        &self,
        rules: &RouteSettings,
        field: impl Fn(&HeaderName) -> Option<&'a [u8]>,
    ) -> Option<Choice> {
        let key = field(&KEY);
        let may_take = |canary: &CanarySettings| key.is_none() || canary.shares_keys != Some(false);
        for (index, canary) in rules.canary.iter().enumerate() {
            if let Some(sent) = canary.header.as_deref().and_then(&field)
                && canary.value.as_ref().is_none_or(|value| value.as_bytes() == sent.trim_ascii())
                && may_take(canary)
            {
                return Some(Choice::ByHeader(index));
            }
        }
        let point = match rules.split_by.as_deref().and_then(&field).or(key) {
            Some(text) => point_of(text),
            None => self.0.fetch_add(STEP, Relaxed).wrapping_add(STEP),
        };
        let mut left = f64::from(point) / (f64::from(u32::MAX) + 1.0) * 100.0;
        for (index, canary) in rules.canary.iter().enumerate() {
            left -= canary.percent.unwrap_or(0.0);
            if left < 0.0 {
                return may_take(canary).then_some(Choice::ByShare(index));
            }
        }
        None
    }
}

/// A key is the same with quotes and without.
fn point_of(text: &[u8]) -> u32 {
    let bare = match text.trim_ascii() {
        [b'"', bare @ .., b'"'] | bare => bare,
    };
    u32::from_be_bytes(*digest(&SHA256, bare).as_ref().first_chunk().expect("a hash has 32 bytes"))
}
