//! The server's own statistics, as metrics.

use larkwire_server::{Software, Stats};

use super::Snapshot;

impl Snapshot {
    pub(crate) fn add_transport(&self, stats: &Stats) {
        let gauges = [
            ("connections", "HTTP/3 connections", stats.connections),
            ("tcp_connections", "HTTP/2 and HTTP/1.1 connections", stats.tcp_connections),
            ("memory_budget_bytes", "What connections and requests may take", stats.memory_budget),
            ("memory_reserved_bytes", "Budget that connections hold by being open", stats.memory_reserved),
            ("memory_lent_bytes", "Budget that requests and buffers hold", stats.memory_lent),
            ("blocked_streams", "Streams waiting for table inserts", stats.blocked_streams),
            (
                "blocked_streams_peak",
                "The most blocked streams on any connection",
                stats.blocked_streams_peak,
            ),
            ("stalled_encoders", "Connections whose headers go unacknowledged", stats.stalled_encoders),
            ("decoder_peak_bytes", "The most decoder memory on any connection", stats.decoder_bytes_peak),
        ];
        for (name, help, value) in gauges {
            self.gauge(&format!("larkwire_{name}"), help, value as f64);
        }
        self.gauge(
            "larkwire_lag_seconds",
            "How long work waits for the busiest worker",
            stats.lag.as_secs_f64(),
        );
        self.gauge(
            "larkwire_held_back_ratio",
            "1 while any worker has phones keep their interactive requests to a ration",
            f64::from(stats.held_back_percent) / 100.0,
        );
        self.gauge(
            "larkwire_bulk_held_back_ratio",
            "1 while any worker has phones hold back their bulk requests",
            f64::from(stats.bulk_held_back_percent) / 100.0,
        );

        let received = stats.received_header_bytes;
        let counters = [
            ("requests", "Requests taken", stats.requests),
            ("unreadable_requests", "Requests whose heads could not be read", stats.unreadable_requests),
            ("handshakes", "Handshakes completed", stats.handshakes),
            ("early_handshakes", "Handshakes that took early data", stats.early_handshakes),
            ("handshake_retries", "Handshakes told to prove their address", stats.retries),
            ("refused_connections", "Connections turned away", stats.refused_connections),
            ("evicted_connections", "Connections closed for their memory", stats.evicted_connections),
            ("shed_bulk", "Background requests turned away", stats.shed_bulk),
            ("shed_interactive", "Interactive requests turned away", stats.shed_interactive),
            ("connection_panics", "Connections that a bug ended", stats.panics),
            ("shed_resetting", "Requests turned away for a flood of resets", stats.shed_resetting),
            ("stray_packets", "Packets passed between workers", stats.stray_packets),
            ("request_header_raw_bytes", "Request headers before compression", received.raw),
            ("request_header_wire_bytes", "Request headers after compression", received.encoded),
            ("response_header_raw_bytes", "Response headers before compression", stats.header_bytes.raw),
            ("response_header_wire_bytes", "Response headers after compression", stats.header_bytes.encoded),
            ("refused_inserts", "Table inserts that found no room or credit", stats.refused_inserts),
            ("literal_fallbacks", "Fields spelled out that belong in the table", stats.literal_fallbacks),
            ("sent_bytes", "UDP payload sent", stats.sent_bytes),
            ("received_bytes", "UDP payload received", stats.received_bytes),
            ("repair_bytes", "UDP payload sent as repair", stats.repair_bytes),
            ("sent_packets", "Packets sent", stats.sent_packets),
            ("lost_packets", "Packets declared lost", stats.lost_packets),
        ];
        for (name, help, value) in counters {
            self.counter(&format!("larkwire_{name}_total"), help, value);
        }

        let help = "Handshakes completed, by the version of Larkwire's client";
        let clients = self.counters("larkwire_client_connections_total", help, &["version"]);
        for (software, count) in &stats.clients.kinds {
            let version = match software {
                Software::Other => "none".to_owned(),
                Software::Unversioned => "unstated".to_owned(),
                Software::Larkwire(release) => release.to_string(),
            };
            clients.with_label_values(&[version]).inc_by(*count);
        }
        clients.with_label_values(&["unlisted"]).inc_by(stats.clients.unlisted);
    }
}
