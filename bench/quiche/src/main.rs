//! An HTTP/3 client and reverse proxy on quiche, with BBRv2 and priorities.

mod client;
mod server;
mod session;

use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use compare::{IDLE_TIMEOUT, MAX_STREAMS, replay, serve};

/// The same as the other stacks reach.
const MAX_DATAGRAM: usize = 1452;

#[derive(Parser)]
#[command(about, args_override_self = true)]
struct Command {
    #[command(subcommand)]
    role: Role,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(clap::Subcommand)]
enum Role {
    /// Replays a workload
    Replay(replay::Args),
    /// Runs a reverse proxy
    Serve(serve::Args),
}

/// The settings that were searched. The defaults gave small requests the shortest tail (journal/peers.md).
#[derive(Clone, Copy, clap::Args)]
struct Tuning {
    /// The first congestion window
    #[arg(long, global = true, default_value_t = 10)]
    initial_window_packets: usize,
    /// The least window
    #[arg(long, global = true, default_value_t = 4)]
    min_window_packets: usize,
    /// The round trip assumed before one is measured
    #[arg(long, global = true, default_value_t = 100)]
    initial_rtt_ms: u64,
    /// The longest that it says it delays an acknowledgement, which the other end adds to its probe timeout
    #[arg(long, global = true, default_value_t = 1)]
    ack_delay_ms: u64,
    /// The share of a round's packets that BBRv2 may lose without taking it for congestion
    #[arg(long, global = true, default_value_t = 0.4)]
    loss_threshold: f32,
    /// Hold each packet until the time that BBRv2 gives it
    #[arg(long, global = true, default_value_t = true, action = clap::ArgAction::Set)]
    pacing: bool,
    /// Streams of equal urgency take turns, and do not go one after another
    #[arg(long, global = true, default_value_t = false, action = clap::ArgAction::Set)]
    round_robin: bool,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<ExitCode> {
    larkwire_lab::stage::exit_with_parent();
    let Command { role, tuning } = Command::parse();
    match role {
        Role::Replay(args) => replay::run(&args, client::Client::new(&args, tuning)?).await,
        Role::Serve(args) => server::run(args, tuning).await.map(|()| ExitCode::SUCCESS),
    }
}

impl Tuning {
    fn config(self) -> quiche::Result<quiche::Config> {
        let mut config = quiche::Config::new(quiche::PROTOCOL_VERSION)?;
        config.set_application_protos(quiche::h3::APPLICATION_PROTOCOL)?;
        config.enable_early_data();
        config.set_max_idle_timeout(IDLE_TIMEOUT.as_millis() as u64);
        config.set_max_recv_udp_payload_size(MAX_DATAGRAM);
        config.set_max_send_udp_payload_size(MAX_DATAGRAM);
        config.set_initial_max_data(16 << 20);
        config.set_initial_max_stream_data_bidi_local(4 << 20);
        config.set_initial_max_stream_data_bidi_remote(4 << 20);
        config.set_initial_max_stream_data_uni(1 << 20);
        config.set_initial_max_streams_bidi(MAX_STREAMS.into());
        config.set_initial_max_streams_uni(16);
        config.set_cc_algorithm(quiche::CongestionControlAlgorithm::Bbr2Gcongestion);
        config.set_initial_congestion_window_packets(self.initial_window_packets);
        config.set_initial_rtt(Duration::from_millis(self.initial_rtt_ms));
        config.set_max_ack_delay(self.ack_delay_ms);
        config.enable_pacing(self.pacing);
        // quiche takes only what fits the window now. More lets its own scheduler put urgent streams first.
        config.set_send_capacity_factor(1000.0);
        config.set_custom_bbr_params(quiche::BbrParams {
            loss_threshold: Some(self.loss_threshold),
            min_cwnd_packets: Some(self.min_window_packets),
            ..Default::default()
        });
        Ok(config)
    }
}
