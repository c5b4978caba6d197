//! Tells whether it takes time to get past a loss, or only more packets.
//!
//! A fade takes all the packets that leave together. So whenever a packet is lost, the fate of one that left
//! with it is evidence, which a sequential probability ratio test (Wald, 1945) adds up.

/// The chance that a packet is lost if the one just before it was: with no fades, and with.
const AGAIN: f64 = 0.5;
const AGAIN_IN_FADE: f64 = 0.9;
/// The log-likelihood ratio that gives each verdict, and the most that is kept, so that a change is soon seen.
const NO_FADES: f64 = 4.0;
const FADES: f64 = -5.0;
const MOST: f64 = 9.0;
/// Among fades no copies leave together. So a loss that tells nothing wears that verdict down, until it is
/// put to the test again.
const KEPT: f64 = 0.99;

#[derive(Debug, Default)]
pub(crate) struct FadeTest {
    /// In favour of no fades.
    evidence: f64,
    /// The packet that left with the one lost last. It counts as delivered, unless it is lost next.
    companion: Option<u64>,
}

impl FadeTest {
    /// Takes in each lost packet in order, and whether the next left with it.
    pub(crate) fn on_lost(&mut self, number: u64, followed: bool) {
        let (ended, went_on) = (((1.0 - AGAIN) / (1.0 - AGAIN_IN_FADE)).ln(), (AGAIN / AGAIN_IN_FADE).ln());
        if self.companion == Some(number) {
            self.evidence += went_on - ended;
        } else {
            self.evidence = self.evidence.clamp(-MOST, MOST);
        }
        self.companion = followed.then_some(number + 1);
        if followed {
            self.evidence += ended;
        } else {
            self.evidence = self.evidence.max(KEPT * self.evidence);
        }
    }

    /// Whether the link fades, once that is known.
    pub(super) fn verdict(&self) -> Option<bool> {
        (!(FADES..=NO_FADES).contains(&self.evidence)).then_some(self.evidence < 0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Loses the first `lost` of six packets that leave together, `times` times.
    fn lose(test: &mut FadeTest, lost: u64, times: u64) -> Option<bool> {
        for group in 0..times {
            (0..lost).for_each(|n| test.on_lost(100 * group + n, n < 5));
        }
        test.verdict()
    }

    #[test]
    fn the_verdict_follows_the_link() {
        let test = &mut FadeTest::default();
        assert_eq!([lose(test, 2, 2), lose(test, 2, 1000)], [None, Some(false)]);
        assert_eq!([lose(test, 6, 2), lose(test, 6, 3)], [None, Some(true)]);
        assert_eq!(lose(test, 1, 9), Some(false));
    }

    #[test]
    fn lone_losses_wear_down_the_verdict_of_fades_but_never_give_the_other() {
        let mut test = FadeTest::default();
        assert_eq!(lose(&mut test, 6, 10), Some(true));
        (0..1000).for_each(|n| test.on_lost(10 * n, false));
        assert_eq!(test.verdict(), None);
    }
}
