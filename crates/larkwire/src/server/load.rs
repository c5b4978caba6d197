//! Notices when a worker has more to do than time to do it, and sheds just enough.
//!
//! The signal is *lag*: how long work waits before the worker gets to it. A burst, or a pause of the whole
//! process, raises it for a moment. Only overload keeps it up, so nothing is shed until it has stayed above its
//! target for a while. From then on a proportional-integral controller holds it at the target.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::driver;

const TARGET: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_millis(500);
const BUSY_PERIOD: Duration = Duration::from_millis(10);
const IDLE_PERIOD: Duration = Duration::from_millis(100);
/// The change of level in a second, for a lag of twice the target.
const INTEGRAL_GAIN: f32 = 1.0;
/// The level added at once, for a lag of twice the target.
const PROPORTIONAL_GAIN: f32 = 0.25;

/// One worker's load.
#[derive(Debug, Default)]
pub(super) struct Load(Mutex<Controller>);

#[derive(Debug, Default)]
struct Controller {
    /// Up to 1, the share of bulk requests to shed. Past 1, also that much of the interactive ones.
    level: f32,
    integral: f32,
    lag: Duration,
    /// How long the lag has stayed above the target.
    above_for: Duration,
    /// When the worker last left packets in its socket, having emptied it before.
    behind_since: Option<Instant>,
    had_requests: bool,
}

impl Load {
    /// What share of requests like the one that has just come should be turned away. It may be below 0 or above 1.
    pub(super) fn share_to_shed(&self, interactive: bool) -> f32 {
        let mut controller = self.0.lock();
        controller.had_requests = true;
        controller.level - f32::from(interactive)
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.0.lock().level > 0.0
    }

    pub(super) fn lag(&self) -> Duration {
        self.0.lock().lag
    }

    /// Records whether a turn of the worker emptied its socket.
    pub(super) fn on_receive(&self, now: Instant, emptied: bool) {
        let behind_since = &mut self.0.lock().behind_since;
        *behind_since = (!emptied).then(|| behind_since.unwrap_or(now));
    }

    /// Measures the lag for ever. It has to be a task on the worker's runtime, to wait as requests do.
    pub(super) async fn watch(&self) {
        let mut period = IDLE_PERIOD;
        loop {
            let asleep = driver::now();
            tokio::time::sleep(period).await;
            let now = driver::now();
            let mut controller = self.0.lock();
            let waiting_since = controller.behind_since.unwrap_or(now).min(asleep + period);
            controller.update(now - waiting_since, now - asleep);
            period = if std::mem::take(&mut controller.had_requests) { BUSY_PERIOD } else { IDLE_PERIOD };
        }
    }
}

impl Controller {
    fn update(&mut self, lag: Duration, elapsed: Duration) {
        // However long one pause was, it is one sample.
        let elapsed = elapsed.min(PATIENCE / 4);
        self.lag = lag;
        self.above_for = if lag > TARGET { self.above_for + elapsed } else { Duration::ZERO };
        if self.integral == 0.0 && self.above_for < PATIENCE {
            self.level = 0.0;
            return;
        }
        let error = (lag.div_duration_f32(TARGET) - 1.0).min(3.0);
        // Some interactive requests always get through, whatever else keeps the worker busy.
        self.integral = (self.integral + INTEGRAL_GAIN * error * elapsed.as_secs_f32()).clamp(0.0, 1.9);
        // A spike may cost every bulk request, but only lasting overload costs an interactive one.
        self.level = (self.integral + PROPORTIONAL_GAIN * error).clamp(0.0, self.integral.max(1.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers bulk and interactive work, in workers' worth, to a queue. Returns the share of each that is
    /// served after it has settled, and the worst lag by then.
    fn settle(bulk: f32, interactive: f32) -> (f32, f32, Duration) {
        let (mut controller, mut queue) = (Controller::default(), 0.0_f32);
        let (mut served, mut worst) = ((0.0, 0.0), Duration::ZERO);
        for tick in 0..3000 {
            let admitted = ((1.0 - controller.level).max(0.0), (2.0 - controller.level).min(1.0));
            let work = bulk * admitted.0 + interactive * admitted.1;
            queue = (queue + (work - 1.0) * BUSY_PERIOD.as_secs_f32()).max(0.0);
            controller.update(Duration::from_secs_f32(queue), BUSY_PERIOD);
            if tick >= 2000 {
                served = (served.0 + admitted.0 / 1000.0, served.1 + admitted.1 / 1000.0);
                worst = worst.max(controller.lag);
            }
        }
        (served.0, served.1, worst)
    }

    #[test]
    fn at_twice_capacity_only_bulk_is_shed_and_the_worker_stays_full() {
        let (bulk, interactive, lag) = settle(1.8, 0.2);
        assert!(interactive > 0.999);
        assert!(1.8 * bulk + 0.2 * interactive > 0.98);
        assert!(lag < 2 * TARGET);
    }

    #[test]
    fn interactive_requests_are_shed_only_once_all_bulk_is() {
        let (bulk, interactive, _) = settle(1.0, 2.0);
        assert_eq!(bulk, 0.0);
        assert!((0.45..0.55).contains(&interactive));
    }

    #[test]
    fn a_long_pause_sheds_nothing() {
        let mut controller = Controller::default();
        for lag in [0, 40_000, 200, 0] {
            controller.update(Duration::from_millis(lag), BUSY_PERIOD + Duration::from_millis(lag));
            assert_eq!(controller.level, 0.0);
        }
    }
}
