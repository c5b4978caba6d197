//! An HTTP/3 client and reverse proxy on TQUIC, which uses both of a phone's networks at once.

mod client;
mod node;
mod server;
mod session;

use std::process::ExitCode;

use clap::Parser;
use compare::{IDLE_TIMEOUT, MAX_STREAMS, replay, serve};
use tquic::{CongestionControlAlgorithm, MultipathAlgorithm, TlsConfig};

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
    /// Replays a workload, against a relay on IPv4 loopback
    Replay(replay::Args),
    /// Runs a reverse proxy
    Serve(serve::Args),
}

/// The settings to search (journal/second-network.md).
#[derive(Clone, Copy, clap::Args)]
struct Tuning {
    /// How packets are dealt to paths: redundant, minrtt or roundrobin
    #[arg(long, global = true, default_value = "redundant")]
    scheduler: MultipathAlgorithm,
    /// The congestion controller: bbr, bbr3, copa or cubic
    #[arg(long, global = true, default_value = "bbr")]
    controller: CongestionControlAlgorithm,
    /// The first congestion window
    #[arg(long, global = true, default_value_t = 64)]
    initial_window_packets: u64,
    /// The least window
    #[arg(long, global = true, default_value_t = 32)]
    min_window_packets: u64,
    /// The longest wait between probes
    #[arg(long, global = true, default_value_t = 1000)]
    max_pto_ms: u64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<ExitCode> {
    larkwire_lab::stage::exit_with_parent();
    let Command { role, tuning } = Command::parse();
    // TQUIC's endpoints cannot leave their thread.
    let run = async {
        match role {
            Role::Replay(args) => replay::run(&args, client::Client::start(&args, tuning)).await,
            Role::Serve(args) => server::run(args, tuning).await.map(|()| ExitCode::SUCCESS),
        }
    };
    tokio::task::LocalSet::new().run_until(run).await
}

impl Tuning {
    fn config(self, tls: TlsConfig) -> anyhow::Result<tquic::Config> {
        let mut config = tquic::Config::new()?;
        config.set_tls_config(tls);
        config.set_max_idle_timeout(IDLE_TIMEOUT.as_millis() as u64);
        config.set_max_handshake_timeout(IDLE_TIMEOUT.as_millis() as u64);
        config.set_recv_udp_payload_size(MAX_DATAGRAM as u16);
        config.set_send_udp_payload_size(MAX_DATAGRAM);
        config.set_initial_max_streams_bidi(MAX_STREAMS.into());
        config.set_active_connection_id_limit(4);
        config.set_initial_rtt(100);
        config.set_max_ack_delay(5);
        config.set_max_pto(self.max_pto_ms);
        config.set_congestion_control_algorithm(self.controller);
        config.set_initial_congestion_window(self.initial_window_packets);
        config.set_min_congestion_window(self.min_window_packets);
        config.enable_multipath(true);
        config.set_multipath_algorithm(self.scheduler);
        Ok(config)
    }
}
