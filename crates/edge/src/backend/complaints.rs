//! Keeps one client of a sticky pool from speaking for its backend.
//!
//! Backends are compared as if they got like traffic, but there a client's failing or slow requests all go to one. So
//! after such a request a client is not heard until two others have had the same.

use std::time::Duration;

use parking_lot::Mutex;

use super::affinity::Point;
use super::outlier::SLOW_MARGIN;

#[derive(Default)]
pub(super) struct Complaints(Mutex<Latest>);

/// The last two clients of each kind. Slow answers are common, and must not give a failing client its voice back.
#[derive(Default)]
struct Latest {
    failed: [Option<Point>; 2],
    slow: [Option<Point>; 2],
}

impl Complaints {
    /// Whether a request counts that was served after this `wait`, or else failed.
    ///
    /// A client's good requests are left out with its bad ones, or its backend would look better than it is.
    pub(super) fn hears(&self, client: Point, wait: Option<Duration>) -> bool {
        let client = Some(client);
        let latest = &mut *self.0.lock();
        if latest.failed.contains(&client) || latest.slow.contains(&client) {
            return false;
        }
        match wait {
            None => latest.failed = [client, latest.failed[0]],
            Some(wait) if wait > SLOW_MARGIN => latest.slow = [client, latest.slow[0]],
            Some(_) => {}
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clients_are_heard_once_each_and_three_always() {
        for wait in [None, Some(Duration::from_secs(1))] {
            let heard = |clients: u8| {
                let complaints = Complaints::default();
                (0..90).filter(|turn| complaints.hears(Point::of(&[turn % clients]), wait)).count()
            };
            assert_eq!([1, 2, 3].map(heard), [1, 2, 90]);
        }
    }
}
