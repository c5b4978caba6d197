//! What edges have said of whether a path requires a key, so that only the first POST to each spends a round trip on that.
//!
//! It serves where no [rule](crate::payment::KeyRule) was announced, as over TCP.

use std::collections::VecDeque;
use std::time::Duration;

use http::Uri;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::semantics::is_identifier;

const CAPACITY: usize = 64;
/// A route's rules can change.
const LIFE: Duration = Duration::from_secs(3600);

/// The oldest is first.
#[derive(Default)]
pub(super) struct KeyedPaths(Mutex<VecDeque<(String, bool, Instant)>>);

impl KeyedPaths {
    pub(super) fn requires_key(&self, uri: &Uri) -> Option<bool> {
        let mut paths = self.0.lock();
        paths.retain(|(.., learned)| learned.elapsed() < LIFE);
        let shape = (!paths.is_empty()).then(|| shape(uri))?;
        paths.iter().find(|(known, ..)| *known == shape).map(|path| path.1)
    }

    pub(super) fn insert(&self, uri: &Uri, requires_key: bool) {
        let (shape, mut paths) = (shape(uri), self.0.lock());
        paths.retain(|(known, ..)| *known != shape);
        if paths.len() == CAPACITY {
            paths.pop_front();
        }
        paths.push_back((shape, requires_key, Instant::now()));
    }
}

/// The host and path, less the segments that look like IDs. A wrong guess adds a needless key, or meets a refusal.
fn shape(uri: &Uri) -> String {
    let segments = uri.path().split('/').map(|segment| if is_identifier(segment) { "*" } else { segment });
    uri.host().into_iter().chain(segments).collect::<Vec<_>>().join("/")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_holds_for_other_ids_and_not_for_another_version() {
        let paths = KeyedPaths::default();
        paths.insert(&Uri::from_static("https://api.test/v1/rides/7/pay"), false);
        assert_eq!(paths.requires_key(&Uri::from_static("https://api.test/v1/rides/8/pay")), Some(false));
        assert_eq!(paths.requires_key(&Uri::from_static("https://api.test/v2/rides/7/pay")), None);
    }
}
