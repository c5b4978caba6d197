//! Seeded choices.

#[derive(Clone)]
pub struct Dice(pub u64);

impl Dice {
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let wide = u128::from(self.0) * u128::from(self.0 ^ 0xd6e8feb86659fd93);
        (wide >> 64) as u64 ^ wide as u64
    }

    pub fn range(&mut self, low: u64, high: u64) -> u64 {
        low + self.next() % (high - low + 1)
    }

    pub fn chance(&mut self, share: f64) -> bool {
        ((self.next() >> 11) as f64) < share * (1u64 << 53) as f64
    }

    pub fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.next() as usize % all.len()]
    }

    pub fn text(&mut self, alphabet: &str, length: u64) -> String {
        (0..length).map(|_| self.pick(alphabet.as_bytes()) as char).collect()
    }

    pub fn token(&mut self, length: u64) -> String {
        self.text("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_", length)
    }
}
