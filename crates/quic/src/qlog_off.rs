//! What stands in for the qlog writer without the `qlog` feature.

use crate::config::Config;
use crate::packet::SpaceId;
use crate::recovery::RttEstimator;
use crate::stream_id::Side;
use crate::time::Time;

pub(crate) struct Qlog;

impl Qlog {
    pub(crate) fn new(_: &Config, _: Side, _: &[u8]) -> Self {
        Self
    }

    pub(crate) fn packet_sent(&mut self, _: Time, _: SpaceId, _: u64, _: usize, _: &[u8]) {}

    pub(crate) fn packet_received(&mut self, _: Time, _: SpaceId, _: u64, _: usize, _: &[u8]) {}

    pub(crate) fn packet_lost(&mut self, _: Time, _: SpaceId, _: u64) {}

    pub(crate) fn metrics(&mut self, _: Time, _: &RttEstimator, _: u64, _: u64) {}
}
