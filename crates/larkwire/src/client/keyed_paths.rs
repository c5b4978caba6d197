//! What edges have said of whether a path requires a key, so that only the first POST to each spends a round trip on that.
//!
//! It serves where no [rule](crate::payment::KeyRule) was announced, as over TCP.

use std::collections::VecDeque;
use std::time::Duration;

use http::Uri;
use parking_lot::Mutex;
use tokio::time::Instant;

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
    let is_id = |segment: &str| segment.bytes().any(|byte| byte.is_ascii_digit());
    let segments = uri.path().split('/').map(|segment| if is_id(segment) { "*" } else { segment });
    uri.host().into_iter().chain(segments).collect::<Vec<_>>().join("/")
}
