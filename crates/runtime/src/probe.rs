//! The edge probe: one small datagram that asks whether an edge is there, how far away, and how loaded.
//!
//! It is a long-header packet of a reserved version, and its answer is a Version Negotiation packet (RFC 8999
//! sections 5 and 6). So neither end keeps state or does cryptography. An answer is only a hint, and a forged one
//! costs a handshake.

/// Of the form that RFC 9000 section 15 reserves for drawing a Version Negotiation packet.
const VERSION: [u8; 4] = [0x1a, 0xaa, 0x7a, 0xea];
/// The start of the reserved version whose other free bits hold the load.
const LOAD_VERSION: [u8; 2] = [0x1a, 0xda];
/// No edge's answer is longer, so none amplifies.
const BYTES: usize = 56;
const HEADER_BYTES: usize = 23;

/// The two connection IDs of a probe, which its answer repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ids {
    pub client: [u8; 8],
    pub server: [u8; 8],
}

/// How much of its processor time or memory an edge is using, in percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Load(pub u8);

impl Load {
    /// The edge takes no new connections.
    pub const DRAINING: Self = Self(u8::MAX);
    const SICK: u8 = 128;

    /// The same load, at an edge that cannot serve some requests. Clients that do not know the flag see a high load.
    #[must_use]
    pub fn with_sickness(self) -> Self {
        Self(self.0 | Self::SICK)
    }

    /// Whether a client had better go elsewhere.
    pub fn is_shut(self) -> bool {
        self.0 >= Self::SICK
    }
}

pub fn request(ids: Ids) -> Vec<u8> {
    let mut probe = header(VERSION, ids.server, ids.client);
    probe.resize(BYTES, 0);
    probe
}

/// The load is `None` from an edge that does not tell it.
pub fn read_answer(datagram: &[u8]) -> Option<(Ids, Option<Load>)> {
    let (client, server) = read_header(datagram, [0; 4])?;
    let load = datagram[HEADER_BYTES..].chunks_exact(4).find(|version| version[..2] == LOAD_VERSION);
    Some((Ids { client, server }, load.map(|version| Load(version[2] & 0xf0 | version[3] >> 4))))
}

pub fn read_request(datagram: &[u8]) -> Option<Ids> {
    let (server, client) = read_header(datagram, VERSION).filter(|_| datagram.len() >= BYTES)?;
    Some(Ids { client, server })
}

pub fn answer(ids: Ids, Load(load): Load) -> Vec<u8> {
    let mut answer = header([0; 4], ids.client, ids.server);
    answer.extend(1u32.to_be_bytes());
    answer.extend([LOAD_VERSION, [load & 0xf0 | 0x0a, load << 4 | 0x0a]].as_flattened());
    answer
}

fn header(version: [u8; 4], destination: [u8; 8], source: [u8; 8]) -> Vec<u8> {
    [&[0xc0][..], &version, &[8], &destination, &[8], &source].concat()
}

fn read_header(datagram: &[u8], version: [u8; 4]) -> Option<([u8; 8], [u8; 8])> {
    let header: &[u8; HEADER_BYTES] = datagram.first_chunk()?;
    let fits = header[0] & 0x80 != 0 && header[1..5] == version && header[5] == 8 && header[14] == 8;
    fits.then_some((*header[6..].first_chunk()?, *header.last_chunk()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDS: Ids = Ids { client: [1; 8], server: [2; 8] };

    #[test]
    fn an_answer_repeats_the_ids_and_tells_any_load_in_fewer_bytes_than_the_probe() {
        let probe = request(IDS);
        for load in (0..=u8::MAX).map(Load) {
            let answer = answer(read_request(&probe).unwrap(), load);
            assert_eq!(read_answer(&answer), Some((IDS, Some(load))));
            assert!(answer.len() < probe.len() && read_request(&answer).is_none());
        }
    }

    #[test]
    fn a_short_probe_gets_no_answer_and_a_plain_version_list_tells_no_load() {
        assert!((0..BYTES).all(|length| read_request(&request(IDS)[..length]).is_none()));
        let plain =
            [header([0; 4], IDS.client, IDS.server), vec![0x0a, 0x1a, 0x2a, 0x3a, 0, 0, 0, 1]].concat();
        assert_eq!(read_answer(&plain), Some((IDS, None)));
    }
}
