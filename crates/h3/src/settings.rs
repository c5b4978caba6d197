//! The SETTINGS frame (RFC 9114 section 7.2.4, RFC 9204 section 5).

use crate::config::Config;
use crate::error::{Code, ConnectionError};
use crate::quic::put_varint;
use crate::{frame, qpack};

const QPACK_MAX_TABLE_CAPACITY: u64 = 0x01;
const MAX_FIELD_SECTION_SIZE: u64 = 0x06;
const QPACK_BLOCKED_STREAMS: u64 = 0x07;
/// The sender's decoder reads compact blocks. The value is the format's version.
const COMPACT_BLOCKS: u64 = 0x4c57_0001;
/// The sender's transport reads PARITY frames. The value is the format's version.
const PARITY: u64 = 0x4c57_0003;
/// The sender's decoder takes wide tables of compact blocks.
const WIDE_TABLE: u64 = 0x4c57_0004;
const VERSION: u64 = 1;
/// Has no meaning, and keeps peers in the habit of ignoring settings (RFC 9114 section 7.2.4.1).
const RESERVED: u64 = 0x21;

/// What one end announced, as identifier and value.
#[derive(Debug)]
pub(crate) struct Settings(Vec<(u64, u64)>);

/// Those of a server's SETTINGS that a client's early data relies on (RFC 9114 section 7.2.4.2).
///
/// No other is remembered. What an application announces, such as a ledger's stamp, may have changed.
#[derive(Debug, Clone, Copy)]
pub struct EarlySettings {
    pub(crate) limits: qpack::Limits,
    pub(crate) takes_wide_table: bool,
}

impl EarlySettings {
    /// Those of a server with `config`.
    pub fn of(config: &Config) -> Self {
        Settings::ours(config, false).for_early_data()
    }

    /// The payload of a SETTINGS frame that says as much.
    pub fn encode(&self) -> Vec<u8> {
        let size = |bytes: usize| (bytes as u64).min((1 << 62) - 1);
        let mut pairs = vec![
            (QPACK_MAX_TABLE_CAPACITY, size(self.limits.table_bytes)),
            (MAX_FIELD_SECTION_SIZE, size(self.limits.section_bytes)),
            (QPACK_BLOCKED_STREAMS, size(self.limits.blocked_streams)),
        ];
        pairs.extend(self.limits.compact.then_some((COMPACT_BLOCKS, VERSION)));
        pairs.extend(self.takes_wide_table.then_some((WIDE_TABLE, VERSION)));
        Settings(pairs).encode()
    }

    /// Reads what [`encode`](Self::encode) has written.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        Some(Settings::decode(payload).ok()?.for_early_data())
    }
}

impl Settings {
    pub(crate) fn ours(config: &Config, takes_parity: bool) -> Self {
        let limits = &config.headers;
        let mut pairs = vec![
            (QPACK_MAX_TABLE_CAPACITY, limits.table_bytes as u64),
            (MAX_FIELD_SECTION_SIZE, limits.section_bytes as u64),
            (QPACK_BLOCKED_STREAMS, limits.blocked_streams as u64),
            (RESERVED, 0),
        ];
        pairs.extend(limits.compact.then_some((COMPACT_BLOCKS, VERSION)));
        pairs.extend(limits.compact.then_some((WIDE_TABLE, VERSION)));
        pairs.extend(takes_parity.then_some((PARITY, VERSION)));
        pairs.extend(&config.extra_settings);
        Self(pairs)
    }

    pub(crate) fn decode(mut payload: &[u8]) -> Result<Self, ConnectionError> {
        let mut settings = Self(Vec::new());
        while !payload.is_empty() {
            let (id, value) = (frame::take_varint(&mut payload)?, frame::take_varint(&mut payload)?);
            if matches!(id, 0x00 | 0x02..=0x05) {
                return Err(ConnectionError::violation(Code::SETTINGS_ERROR, "a setting belongs to HTTP/2"));
            }
            if settings.get(id).is_some() {
                return Err(ConnectionError::violation(Code::SETTINGS_ERROR, "a setting appears twice"));
            }
            settings.0.push((id, value));
        }
        Ok(settings)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut payload = Vec::new();
        for &(id, value) in &self.0 {
            put_varint(id, &mut payload);
            put_varint(value, &mut payload);
        }
        payload
    }

    pub(crate) fn get(&self, id: u64) -> Option<u64> {
        self.0.iter().find(|pair| pair.0 == id).map(|pair| pair.1)
    }

    /// The limits of the announcing end's decoder.
    pub(crate) fn decoder_limits(&self) -> qpack::Limits {
        qpack::Limits {
            table_bytes: self.size(QPACK_MAX_TABLE_CAPACITY).unwrap_or(0),
            blocked_streams: self.size(QPACK_BLOCKED_STREAMS).unwrap_or(0),
            section_bytes: self.section_bytes(),
            compact: self.get(COMPACT_BLOCKS) == Some(VERSION),
        }
    }

    pub(crate) fn for_early_data(&self) -> EarlySettings {
        EarlySettings {
            limits: self.decoder_limits(),
            takes_wide_table: self.get(WIDE_TABLE) == Some(VERSION),
        }
    }

    /// Checks that they allow all that the `remembered` ones did (RFC 9114 section 7.2.4.2, RFC 9204 section 3.2.3).
    pub(crate) fn check_against(&self, remembered: EarlySettings) -> Result<(), ConnectionError> {
        let EarlySettings { limits, takes_wide_table } = self.for_early_data();
        if remembered.limits.table_bytes != 0 && remembered.limits.table_bytes != limits.table_bytes {
            let reason = "a server that took early data has changed its table's capacity";
            return Err(ConnectionError::violation(Code::DECODER_STREAM_ERROR, reason));
        }
        if limits.blocked_streams < remembered.limits.blocked_streams
            || limits.section_bytes < remembered.limits.section_bytes
            || remembered.limits.compact && !limits.compact
            || remembered.takes_wide_table && !takes_wide_table
        {
            let reason = "a server that took early data has lowered a setting";
            return Err(ConnectionError::violation(Code::SETTINGS_ERROR, reason));
        }
        Ok(())
    }

    pub(crate) fn takes_parity(&self) -> bool {
        self.get(PARITY) == Some(VERSION)
    }

    /// The largest field section that the announcing end accepts.
    pub(crate) fn section_bytes(&self) -> usize {
        self.size(MAX_FIELD_SECTION_SIZE).unwrap_or(usize::MAX)
    }

    fn size(&self, id: u64) -> Option<usize> {
        self.get(id).map(|value| value.try_into().unwrap_or(usize::MAX))
    }
}
