//! Transport parameters (RFC 9000 section 18).

use crate::cid::{ConnectionId, IssuedId, ResetToken};
use crate::coding::{Reader, put_varint, put_varints, varint_len};
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::frame::MAX_STREAM_COUNT;
use crate::stream_id::Side;

const ORIGINAL_DESTINATION_ID: u64 = 0x00;
const RESET_TOKEN: u64 = 0x02;
const DISABLE_ACTIVE_MIGRATION: u64 = 0x0c;
const PREFERRED_ADDRESS: u64 = 0x0d;
const INITIAL_SOURCE_ID: u64 = 0x0f;
const RETRY_SOURCE_ID: u64 = 0x10;
/// From draft-ietf-quic-ack-frequency.
const MIN_ACK_DELAY: u64 = 0xff04_de1b;
/// RFC 10069 section 2.1.
const INITIAL_MAX_PATH_ID: u64 = 0x3e;

macro_rules! parameters {
    ($($(#[$doc:meta])* $name:ident = $id:literal, $default:literal;)*) => {
        #[derive(Debug, Clone, PartialEq, Eq)]
        pub(crate) struct TransportParameters {
            $($(#[$doc])* pub(crate) $name: u64,)*
            /// In microseconds. With it the sender takes ACK_FREQUENCY frames.
            pub(crate) min_ack_delay: Option<u64>,
            /// With it the sender takes multipath frames.
            pub(crate) initial_max_path_id: Option<u64>,
            pub(crate) disable_active_migration: bool,
            pub(crate) initial_source_id: Option<ConnectionId>,
            pub(crate) original_destination_id: Option<ConnectionId>,
            pub(crate) retry_source_id: Option<ConnectionId>,
            pub(crate) reset_token: Option<ResetToken>,
            /// We never move to a preferred address, but its ID counts as issued (RFC 9000 section 5.1.1).
            pub(crate) preferred_id: Option<IssuedId>,
        }

        impl Default for TransportParameters {
            fn default() -> Self {
                Self {
                    $($name: $default,)*
                    min_ack_delay: None,
                    initial_max_path_id: None,
                    disable_active_migration: false,
                    initial_source_id: None,
                    original_destination_id: None,
                    retry_source_id: None,
                    reset_token: None,
                    preferred_id: None,
                }
            }
        }

        impl TransportParameters {
            /// The identifier and value of each integer that differs from its default.
            fn integers(&self) -> impl Iterator<Item = (u64, u64)> {
                [$((self.$name != $default).then_some(($id, self.$name)),)*].into_iter().flatten()
            }

            fn integer_mut(&mut self, id: u64) -> Option<&mut u64> {
                match id {
                    $($id => Some(&mut self.$name),)*
                    MIN_ACK_DELAY => Some(self.min_ack_delay.insert(0)),
                    INITIAL_MAX_PATH_ID => Some(self.initial_max_path_id.insert(0)),
                    _ => None,
                }
            }
        }
    };
}

parameters! {
    /// In milliseconds. Zero means none.
    max_idle_timeout = 0x01, 0;
    max_udp_payload_size = 0x03, 65527;
    initial_max_data = 0x04, 0;
    initial_max_stream_data_bidi_local = 0x05, 0;
    initial_max_stream_data_bidi_remote = 0x06, 0;
    initial_max_stream_data_uni = 0x07, 0;
    initial_max_streams_bidi = 0x08, 0;
    initial_max_streams_uni = 0x09, 0;
    ack_delay_exponent = 0x0a, 3;
    /// In milliseconds.
    max_ack_delay = 0x0b, 25;
    active_connection_id_limit = 0x0e, 2;
    /// Larkwire's own. With 1 the sender asks for TIMESTAMP frames.
    timestamps = 0x4c57_0010, 0;
    /// Larkwire's own. With 1 a client asks for urgent frames on two paths always, and not only when one is late.
    always_copies = 0x4c57_0020, 0;
    /// Larkwire's own. With 1 the sender is Larkwire, although it asks for no timestamps.
    plain_larkwire = 0x4c57_0030, 0;
    /// Larkwire's own: a client's [`Release`](crate::Release).
    release = 0x4c57_0040, 0;
    /// Larkwire's own. With 1 a server's ticket for early data, with the address token of the same connection, is good
    /// at every server that shares its secret.
    portable_tickets = 0x4c57_0150, 0;
    /// Larkwire's own. With 1 a server takes STRIPING frames.
    stripes = 0x4c57_0050, 0;
}

impl TransportParameters {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        let optional = [(MIN_ACK_DELAY, self.min_ack_delay), (INITIAL_MAX_PATH_ID, self.initial_max_path_id)];
        let present = optional.into_iter().filter_map(|(id, value)| Some((id, value?)));
        for (id, value) in self.integers().chain(present) {
            put_varints(&[id, varint_len(value) as u64, value], &mut out);
        }
        let opaque = [
            (INITIAL_SOURCE_ID, self.initial_source_id.as_deref()),
            (ORIGINAL_DESTINATION_ID, self.original_destination_id.as_deref()),
            (RETRY_SOURCE_ID, self.retry_source_id.as_deref()),
            (RESET_TOKEN, self.reset_token.as_ref().map(|token| &token.0[..])),
            (DISABLE_ACTIVE_MIGRATION, self.disable_active_migration.then_some(&[][..])),
        ];
        for (id, value) in opaque.into_iter().filter_map(|(id, value)| Some((id, value?))) {
            put_varint(id, &mut out);
            put_varint(value.len() as u64, &mut out);
            out.extend_from_slice(value);
        }
        out
    }

    /// Reads and checks what `sender` sent (RFC 9000 sections 7.4 and 18.2).
    pub(crate) fn decode(sender: Side, encoded: &[u8]) -> Result<Self, TransportError> {
        let check = |kept, broken| ensure(kept, Code::TRANSPORT_PARAMETER_ERROR, broken);
        let (mut parameters, mut rest, mut ids) = (Self::default(), Reader(encoded), Vec::new());
        while !rest.0.is_empty() {
            let read = rest.varint().zip(rest.counted()).and_then(|(id, value)| {
                ids.push(id);
                parameters.set(id, value)
            });
            check(read.is_some(), "a transport parameter is malformed")?;
        }
        ids.sort_unstable();
        check(ids.is_sorted_by(|a, b| a < b), "a transport parameter is repeated")?;
        let of_servers = [ORIGINAL_DESTINATION_ID, RESET_TOKEN, PREFERRED_ADDRESS, RETRY_SOURCE_ID];
        let is_own = sender.is_server() || !of_servers.iter().any(|id| ids.contains(id));
        check(is_own, "a client sent a server's transport parameter")?;
        check(parameters.is_in_range(), "a transport parameter is out of range")?;
        Ok(parameters)
    }

    /// Fails if the value is malformed. An unknown parameter is ignored (RFC 9000 section 7.4.2).
    fn set(&mut self, id: u64, value: &[u8]) -> Option<()> {
        let mut value = Reader(value);
        match id {
            INITIAL_SOURCE_ID => self.initial_source_id = Some(ConnectionId::new(value.rest())?),
            ORIGINAL_DESTINATION_ID => self.original_destination_id = Some(ConnectionId::new(value.rest())?),
            RETRY_SOURCE_ID => self.retry_source_id = Some(ConnectionId::new(value.rest())?),
            RESET_TOKEN => self.reset_token = Some(ResetToken(value.array()?)),
            DISABLE_ACTIVE_MIGRATION => self.disable_active_migration = true,
            PREFERRED_ADDRESS => {
                let _addresses = value.bytes(4 + 2 + 16 + 2)?;
                let id = ConnectionId::new(value.short_counted().filter(|id| !id.is_empty())?)?;
                self.preferred_id =
                    Some(IssuedId { sequence: 1, id, reset_token: ResetToken(value.array()?) });
            }
            _ => match self.integer_mut(id) {
                Some(integer) => *integer = value.varint()?,
                None => return Some(()),
            },
        }
        value.0.is_empty().then_some(())
    }

    fn is_in_range(&self) -> bool {
        self.max_udp_payload_size >= 1200
            && self.ack_delay_exponent <= 20
            && self.max_ack_delay < 1 << 14
            && self.min_ack_delay.is_none_or(|least| least <= 1000 * self.max_ack_delay)
            && self.active_connection_id_limit >= 2
            && self.initial_max_path_id.is_none_or(|id| id <= u32::MAX.into())
            && self.initial_max_streams_bidi.max(self.initial_max_streams_uni) <= MAX_STREAM_COUNT
            && (self.preferred_id.is_none() || self.initial_source_id.is_some_and(|id| !id.is_empty()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parameter_with_no_value_is_written_as_it_was_read() {
        let read = TransportParameters::decode(Side::Server, &[0x0c, 0]).unwrap();
        assert!(read.disable_active_migration);
        assert_eq!(TransportParameters::decode(Side::Server, &read.encode()), Ok(read));
    }
}
