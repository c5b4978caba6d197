//! A connection's unpredictable numbers.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Keeps only a seed between draws, which are rare, as the generator itself takes ten times the room.
pub(crate) struct Random(pub(crate) [u8; 32]);

impl Random {
    pub(crate) fn draw(&mut self) -> u64 {
        let mut generator = StdRng::from_seed(self.0);
        self.0 = generator.random();
        generator.random()
    }
}
