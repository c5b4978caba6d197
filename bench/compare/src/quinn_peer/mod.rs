//! The `h3` crate on quinn with BBR: as it comes, or tuned and with stream priorities.

pub(crate) mod client;
mod prioritized;
pub(crate) mod server;

use std::sync::Arc;
use std::time::Duration;

use compare::{IDLE_TIMEOUT, MAX_STREAMS};
use quinn::congestion::BbrConfig;
use quinn::{AckFrequencyConfig, TransportConfig};

/// The settings that were searched. The defaults did best on `city` (journal/peers.md).
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Tuning {
    /// BBR's first window
    #[arg(long, default_value_t = 200)]
    initial_window_packets: u64,
    /// The round trip assumed before one is measured
    #[arg(long, default_value_t = 25)]
    initial_rtt_ms: u64,
    /// Streams of equal urgency take turns, and do not go one after another
    #[arg(long, default_value_t = true, action = clap::ArgAction::Set)]
    round_robin: bool,
    /// Ask the other end to acknowledge this soon; 25 is QUIC's default
    #[arg(long, default_value_t = 5)]
    ack_delay_ms: u64,
}

/// BBR, and otherwise quinn's defaults unless there is a `tuning`.
fn transport(tuning: Option<Tuning>) -> anyhow::Result<Arc<TransportConfig>> {
    let (mut transport, mut bbr) = (TransportConfig::default(), BbrConfig::default());
    transport.max_idle_timeout(Some(IDLE_TIMEOUT.try_into()?));
    if let Some(tuning) = tuning {
        bbr.initial_window(tuning.initial_window_packets * 1200);
        let mut acks = AckFrequencyConfig::default();
        acks.max_ack_delay(Some(Duration::from_millis(tuning.ack_delay_ms)));
        transport
            .max_concurrent_bidi_streams(MAX_STREAMS.into())
            .initial_rtt(Duration::from_millis(tuning.initial_rtt_ms))
            .send_fairness(tuning.round_robin)
            .ack_frequency_config((tuning.ack_delay_ms != 25).then_some(acks))
            // Path MTU discovery takes runs of radio loss for a black hole, so the size is given.
            .initial_mtu(1452)
            .min_mtu(1452)
            .mtu_discovery_config(None);
    }
    transport.congestion_controller_factory(Arc::new(bbr));
    Ok(Arc::new(transport))
}
