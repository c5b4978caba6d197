//! A Reed-Solomon erasure code over GF(256), as polynomial interpolation.
//!
//! Each shard stands at a *point*, and each of its bytes is the value there of one polynomial. Any `n`
//! shards fix polynomials of degree below `n`, so making parity and rebuilding a lost shard are the same
//! step: evaluate at another point.

pub(super) const SHARD_BYTES: usize = 64;

pub(super) type Shard = [u8; SHARD_BYTES];

/// The points of the shards that are at hand.
pub(super) struct Points {
    /// Each point, with the logarithm of the product of its distances to the others.
    spreads: Vec<(u8, usize)>,
}

/// What each shard at hand counts for at one other point.
pub(super) struct Weights(Vec<u8>);

impl Points {
    /// The points must all differ.
    pub(super) fn new(points: &[u8]) -> Self {
        let spread = |point| points.iter().map(|other| log(point ^ other)).sum::<usize>() % ORDER;
        Self { spreads: points.iter().map(|&point| (point, spread(point))).collect() }
    }

    /// Lagrange's basis at `target`, which must not be one of the points.
    pub(super) fn weights_at(&self, target: u8) -> Weights {
        let all = self.spreads.iter().map(|(point, _)| log(target ^ point)).sum::<usize>() + 2 * ORDER;
        let weight = |&(point, spread): &(u8, usize)| POWERS[(all - log(target ^ point) - spread) % ORDER];
        Weights(self.spreads.iter().map(weight).collect())
    }
}

impl Weights {
    /// The shard at the target, from those at the points, in their order.
    ///
    /// Shards are first summed by each half of their weight, and only the 30 sums are multiplied. That
    /// leaves two XORs for each shard, which the compiler vectorises on any processor.
    pub(super) fn apply(&self, shards: &[Shard]) -> Shard {
        let (mut high, mut low) = ([[0; SHARD_BYTES]; 16], [[0; SHARD_BYTES]; 16]);
        for (weight, shard) in self.0.iter().zip(shards) {
            add(&mut high[usize::from(weight >> 4)], shard);
            add(&mut low[usize::from(weight & 15)], shard);
        }
        // Horner's rule, from the highest bit of the weights down.
        let mut total = [0; SHARD_BYTES];
        for sums in [&mut high, &mut low] {
            for bit in [8, 4, 2, 1] {
                total.iter_mut().for_each(|byte| *byte = double(*byte));
                let (without, with) = sums.split_at_mut(bit);
                for (rest, sum) in without.iter_mut().zip(with) {
                    add(&mut total, sum);
                    add(rest, sum);
                }
            }
        }
        total
    }
}

/// The number of elements apart from zero, each of which is a power of 2.
const ORDER: usize = 255;

static POWERS: [u8; ORDER] = {
    let (mut powers, mut exponent) = ([1; ORDER], 1);
    while exponent < ORDER {
        powers[exponent] = double(powers[exponent - 1]);
        exponent += 1;
    }
    powers
};

static LOGARITHMS: [u8; 256] = {
    let (mut logarithms, mut exponent) = ([0; 256], 0);
    while exponent < ORDER {
        logarithms[POWERS[exponent] as usize] = exponent as u8;
        exponent += 1;
    }
    logarithms
};

/// Zero is given the logarithm 0, which leaves a point's distance to itself out of a product.
fn log(element: u8) -> usize {
    LOGARITHMS[usize::from(element)].into()
}

/// Multiplies by x, modulo x⁸ + x⁴ + x³ + x² + 1.
const fn double(element: u8) -> u8 {
    (element << 1) ^ if element >= 0x80 { 0x1d } else { 0 }
}

fn add(sum: &mut Shard, shard: &Shard) {
    sum.iter_mut().zip(shard).for_each(|(sum, byte)| *sum ^= byte);
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Long multiplication, then long division by the field's polynomial.
    fn multiply(a: u8, b: u8) -> u8 {
        let product = (0..8).filter(|bit| b >> bit & 1 == 1).fold(0, |sum, bit| sum ^ u16::from(a) << bit);
        (0..7).rev().fold(product, |rest, bit| rest ^ ((rest >> (bit + 8) & 1) * 0x11d) << bit) as u8
    }

    fn evaluate(coefficients: &[Shard], point: u8) -> Shard {
        std::array::from_fn(|at| coefficients.iter().fold(0, |sum, next| multiply(sum, point) ^ next[at]))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn any_points_give_the_polynomials_value_at_any_other(
            coefficients in vec(any::<Shard>(), 1..256),
            points in Just((0..=255).collect::<Vec<u8>>()).prop_shuffle(),
        ) {
            let (known, target) = (&points[..coefficients.len()], points[255]);
            let shards: Vec<_> = known.iter().map(|&point| evaluate(&coefficients, point)).collect();
            let found = Points::new(known).weights_at(target).apply(&shards);
            prop_assert_eq!(found, evaluate(&coefficients, target));
        }
    }
}
