//! The paths at which an edge has asked for a key, so that only the first payment to each spends a round trip on that.
//!
//! They serve where no [rule](crate::payment::KeyRule) was announced, as over TCP.

use std::collections::VecDeque;
use std::time::Duration;

use http::Uri;
use parking_lot::Mutex;
use tokio::time::Instant;

const CAPACITY: usize = 64;
/// A route's rules can change, and an edge never says that a key was needless.
const LIFE: Duration = Duration::from_secs(3600);

/// The oldest is first.
#[derive(Default)]
pub(super) struct KeyedPaths(Mutex<VecDeque<(String, Instant)>>);

impl KeyedPaths {
    pub(super) fn contains(&self, uri: &Uri) -> bool {
        let mut paths = self.0.lock();
        paths.retain(|(_, learned)| learned.elapsed() < LIFE);
        !paths.is_empty() && {
            let shape = shape(uri);
            paths.iter().any(|(known, _)| *known == shape)
        }
    }

    pub(super) fn insert(&self, uri: &Uri) {
        let (shape, mut paths) = (shape(uri), self.0.lock());
        paths.retain(|(known, _)| *known != shape);
        if paths.len() == CAPACITY {
            paths.pop_front();
        }
        paths.push_back((shape, Instant::now()));
    }
}

/// The host and path, less the segments that look like IDs. A wrong guess only keys a request that needed no key.
fn shape(uri: &Uri) -> String {
    let is_id = |segment: &str| segment.bytes().any(|byte| byte.is_ascii_digit());
    let segments = uri.path().split('/').map(|segment| if is_id(segment) { "*" } else { segment });
    uri.host().into_iter().chain(segments).collect::<Vec<_>>().join("/")
}
