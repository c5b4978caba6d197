//! A timer that is finer than tokio's, which rounds up to whole milliseconds and so wakes 1 to 2 ms late.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tokio::sync::Notify;

/// The shortest sleep. Packets that fall due within it leave together, which saves wake-ups under load.
const TICK: Duration = Duration::from_micros(200);

/// A thread that sleeps until a given time. It ends when this is dropped.
pub(super) struct Alarm {
    set_for: Option<Instant>,
    settings: mpsc::Sender<Instant>,
    bell: Arc<Notify>,
}

impl Alarm {
    pub(super) fn new() -> Self {
        let (settings, changes) = mpsc::channel::<Instant>();
        let bell = Arc::new(Notify::new());
        let ringer = Arc::clone(&bell);
        std::thread::spawn(move || {
            while let Ok(mut at) = changes.recv() {
                while let Ok(earlier) = changes.recv_timeout(at.duration_since(Instant::now()).max(TICK)) {
                    at = earlier;
                }
                ringer.notify_one();
            }
        });
        Self { set_for: None, settings, bell }
    }

    /// Returns at `at`, or early. It may be cancelled.
    pub(super) async fn wait(&mut self, at: Instant) {
        if self.set_for.is_none_or(|set_for| at < set_for) {
            self.set_for = Some(at);
            self.settings.send(at).expect("the thread lives as long as the sender");
        }
        self.bell.notified().await;
        self.set_for = None;
    }
}
