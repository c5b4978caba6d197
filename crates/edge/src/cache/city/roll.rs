//! Which edge of a city owns a tile, and which neighbours are worth asking. It has no I/O and no clock.
//!
//! Each edge draws a lot for each tile from the two names, and the highest among those that answer wins. So edges with one
//! list agree with no word between them, and one that joins, leaves or falls silent moves only its own share.

use crate::cache::key::stable_hash;

pub(super) struct Roll {
    own: u64,
    neighbours: Vec<Neighbour>,
}

struct Neighbour {
    seed: u64,
    is_silent: bool,
}

/// What a silence calls for.
#[derive(Debug, PartialEq)]
pub(super) enum Then {
    /// Ask that neighbour for nothing until it answers a probe in time.
    Probe,
    Nothing,
}

impl Roll {
    /// Takes the addresses as the directory spells them.
    pub(super) fn new<'a>(own: &str, neighbours: impl Iterator<Item = &'a str>) -> Self {
        let neighbour = |name: &str| Neighbour { seed: stable_hash(name.as_bytes()), is_silent: false };
        Self { own: stable_hash(own.as_bytes()), neighbours: neighbours.map(neighbour).collect() }
    }

    /// The neighbour to ask for `resource`. `None` means that this edge asks the origin.
    pub(super) fn owner(&self, resource: &[u8]) -> Option<usize> {
        let tile = stable_hash(resource);
        let lot = |seed: u64| stable_hash(&(seed ^ tile).to_le_bytes());
        let answering = self.neighbours.iter().enumerate().filter(|(_, neighbour)| !neighbour.is_silent);
        let (highest, place) = answering.map(|(place, neighbour)| (lot(neighbour.seed), place)).max()?;
        (highest > lot(self.own)).then_some(place)
    }

    pub(super) fn on_silence(&mut self, place: usize) -> Then {
        let was_silent = std::mem::replace(&mut self.neighbours[place].is_silent, true);
        if was_silent { Then::Nothing } else { Then::Probe }
    }

    pub(super) fn on_probe_answered(&mut self, place: usize) {
        debug_assert!(self.neighbours[place].is_silent, "each silence has one series of probes");
        self.neighbours[place].is_silent = false;
    }

    pub(super) fn silent(&self) -> usize {
        self.neighbours.iter().filter(|neighbour| neighbour.is_silent).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TILES: usize = 20_000;

    /// Each tile's owner, as edge `own` of `count` sees it while edge `silent` is.
    fn owners(own: usize, count: usize, silent: Option<usize>) -> Vec<usize> {
        let address = |edge: usize| format!("192.0.2.{edge}:443");
        let others = Vec::from_iter((0..count).filter(|&edge| edge != own));
        let addresses = Vec::from_iter(others.iter().copied().map(address));
        let mut roll = Roll::new(&address(own), addresses.iter().map(String::as_str));
        if let Some(place) = others.iter().position(|&edge| Some(edge) == silent) {
            assert_eq!([roll.on_silence(place), roll.on_silence(place)], [Then::Probe, Then::Nothing]);
        }
        let owner = |tile| roll.owner(format!("/14/{}/{}", tile / 100, tile % 100).as_bytes());
        (0..TILES).map(|tile| owner(tile).map_or(own, |place| others[place])).collect()
    }

    #[test]
    fn all_edges_agree_and_each_owns_an_even_share() {
        let first = owners(0, 10, None);
        for edge in 0..10 {
            assert_eq!(owners(edge, 10, None), first);
            let share = first.iter().filter(|&&owner| owner == edge).count();
            assert!(share.abs_diff(TILES / 10) < TILES / 100, "{share}");
        }
    }

    #[test]
    fn an_edge_that_is_silent_or_struck_off_moves_only_its_own_tiles() {
        let after = owners(0, 10, Some(9));
        assert_eq!(after, owners(4, 9, None));
        assert!(owners(0, 10, None).into_iter().zip(after).all(|(old, new)| new == old || old == 9));
    }
}
