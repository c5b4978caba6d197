//! What we ask of the peer's acknowledgements (draft-ietf-quic-ack-frequency), since reading them is much of an edge's work.

use crate::coding::put_varints;
use crate::frame;
use crate::time::Span;

/// The backlog at which acknowledgements become sparse, and that at which they are prompt again. The second leaves a round
/// trip before the last data is sent, whose losses are the ones that cost time.
const SPARSE_FROM_WINDOWS: f64 = 3.0;
const SPARSE_UNTIL_WINDOWS: f64 = 2.5;

/// The latest ACK_FREQUENCY frame.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct AckRequest {
    sequence: u64,
    cadence: Cadence,
}

#[derive(Debug, Default, Clone, Copy, PartialEq)]
enum Cadence {
    /// One for every eighth packet, and one for a gap as soon as it counts as a loss.
    #[default]
    Prompt,
    /// One for every twelfth packet, and none for a gap. While much more waits, a late repair leaves the link no less busy.
    Sparse,
}

impl AckRequest {
    /// Takes in how many `windows` of data are unacknowledged, and says whether the peer must be told of a change.
    pub(crate) fn review(&mut self, is_steady: bool, windows: f64) -> bool {
        let least = match self.cadence {
            Cadence::Prompt => SPARSE_FROM_WINDOWS,
            Cadence::Sparse => SPARSE_UNTIL_WINDOWS,
        };
        let cadence = if is_steady && windows >= least { Cadence::Sparse } else { Cadence::Prompt };
        let has_changed = std::mem::replace(&mut self.cadence, cadence) != cadence;
        self.sequence += u64::from(has_changed);
        has_changed
    }

    pub(crate) fn put(&self, max_delay: Span, out: &mut Vec<u8>) {
        let (threshold, reordering) = match self.cadence {
            Cadence::Prompt => (7, 3),
            Cadence::Sparse => (11, 0),
        };
        put_varints(
            &[frame::ACK_FREQUENCY, self.sequence, threshold, max_delay.as_micros(), reordering],
            out,
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::{Frame, Frames};

    #[test]
    fn acknowledgements_are_sparse_only_while_much_waits_on_a_steady_link_and_each_change_has_a_new_number() {
        let mut request = AckRequest::default();
        let steps =
            [(true, 2.9), (false, 9.0), (true, 3.0), (true, 2.6), (true, 2.4), (true, 9.0), (false, 9.0)];
        let told = steps.map(|(is_steady, windows)| {
            let has_changed = request.review(is_steady, windows);
            let mut bytes = Vec::new();
            request.put(Span::from_millis(25), &mut bytes);
            let Some(Ok(Frame::AckFrequency(it))) = Frames::new(&bytes).next() else { panic!("{bytes:?}") };
            has_changed.then_some((it.sequence, it.threshold, it.reordering))
        });
        assert_eq!(
            told,
            [None, None, Some((1, 11, 0)), None, Some((2, 7, 3)), Some((3, 11, 0)), Some((4, 7, 3))]
        );
    }
}
