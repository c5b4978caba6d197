//! Two-state (Gilbert) loss: the bad state loses every packet, and the good state none.

use rand::{Rng, RngExt};

use super::{LinkSpec, LossRuns};

#[derive(Debug, Default)]
pub(super) struct Loss {
    /// When the previous packet was sent, and whether it was lost.
    previous: Option<(f64, bool)>,
}

impl Loss {
    /// Whether the packet sent at `now`, in seconds, is lost.
    pub(super) fn loses(&mut self, spec: &LinkSpec, now: f64, rng: &mut impl Rng) -> bool {
        if spec.loss <= 0.0 || spec.loss >= 1.0 {
            return spec.loss >= 1.0;
        }
        // In a two-state chain, the chance of the bad state decays from the last known state to the long-run
        // share. `memory` is the part that has not decayed yet.
        let chance = self.previous.map_or(spec.loss, |(then, lost)| {
            let memory = match spec.loss_runs {
                LossRuns::Packets(run) => (1.0 - 1.0 / (run * (1.0 - spec.loss))).max(0.0),
                LossRuns::Fades(fade) => (-(now - then) / (fade.as_secs_f64() * (1.0 - spec.loss))).exp(),
            };
            spec.loss + (f64::from(u8::from(lost)) - spec.loss) * memory
        });
        let lost = rng.random::<f64>() < chance;
        self.previous = Some((now, lost));
        lost
    }
}
