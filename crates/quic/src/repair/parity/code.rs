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
///
/// For each bit of the weights, from the highest down, and for each group of shards: those whose weight has it.
pub(super) struct Weights(Vec<u8>);

/// The shards at hand, as the sums of every subset of each group of four (the method of four Russians).
///
/// A weighted sum then takes two XORs for each shard, into registers, and the compiler vectorises those on any
/// processor. The table serves all the points that are wanted.
#[derive(Default)]
pub(super) struct Subsets(Vec<[Sum; 1 << GROUP]>);

const GROUP: usize = 4;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Sum(Shard);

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
        let weights: Vec<_> = self.spreads.iter().map(weight).collect();
        let groups: Vec<_> = weights
            .chunks(GROUP)
            .map(|it| it.iter().rev().fold(0, |all, &one| all << 8 | u32::from(one)))
            .collect();
        // The product gathers the lowest bit of each byte in the top four.
        let subset =
            |group: u32, bit: u32| ((group >> bit & 0x0101_0101).wrapping_mul(0x1020_4080) >> 28) as u8;
        let mut subsets = Vec::with_capacity(8 * groups.len());
        (0..8).rev().for_each(|bit| subsets.extend(groups.iter().map(|group| subset(*group, bit))));
        Weights(subsets)
    }
}

impl Subsets {
    /// Takes in the `count` shards at hand, in the order of their points.
    pub(super) fn load(&mut self, count: usize, mut shard: impl FnMut(usize) -> Shard) {
        self.0.resize(count.div_ceil(GROUP), [Sum([0; SHARD_BYTES]); 1 << GROUP]);
        for (group, sums) in self.0.iter_mut().enumerate() {
            for member in 0..GROUP.min(count - GROUP * group) {
                let shard = shard(GROUP * group + member);
                let (without, with) = sums.split_at_mut(1 << member);
                with.iter_mut().zip(without).for_each(|(with, without)| with.0 = add(without.0, &shard));
            }
        }
    }

    /// The shard at the point that `weights` are for, by Horner's rule.
    pub(super) fn weigh(&self, weights: &Weights) -> Shard {
        weights.0.chunks_exact(self.0.len()).fold([0; SHARD_BYTES], |total, subsets| {
            let sums =
                self.0.iter().zip(subsets).map(|(sums, subset)| &sums[usize::from(subset % (1 << GROUP))].0);
            sums.fold(total.map(double), add)
        })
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

#[inline]
fn add(mut sum: Shard, shard: &Shard) -> Shard {
    sum.iter_mut().zip(shard).for_each(|(sum, byte)| *sum ^= byte);
    sum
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
            let mut subsets = Subsets::default();
            subsets.load(shards.len(), |at| shards[at]);
            let found = subsets.weigh(&Points::new(known).weights_at(target));
            prop_assert_eq!(found, evaluate(&coefficients, target));
        }
    }
}
