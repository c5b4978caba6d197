//! Stands in for noq's congestion controller.
//!
//! The sender paces by handing noq only what may leave, so the window that noq sees is a gate: wide open,
//! or shut to hold back retransmissions. noq still detects loss, and reports it here.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use noq_proto::congestion::{Controller, ControllerFactory, ControllerMetrics};

use super::Tap;

const UNLIMITED: u64 = 1 << 40;

impl ControllerFactory for Tap {
    /// noq builds a controller for the first path, and another whenever the peer's IP address changes.
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        self.lock().on_new_path();
        Box::new(Self::clone(&self))
    }
}

impl Controller for Tap {
    fn on_packet_lost(&mut self, size: u16, number: u64, _now: Instant) {
        self.lock().on_lost(number, size);
    }

    fn on_congestion_event(&mut self, _: Instant, sent: Instant, _: bool, is_ecn: bool, _: u64, _: u64) {
        if is_ecn {
            self.lock().on_congestion_mark(sent);
        }
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        if self.lock().gate_shut { 1 } else { UNLIMITED }
    }

    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = ControllerMetrics::default();
        metrics.congestion_window = self.lock().window();
        metrics.pacing_rate = Some(UNLIMITED);
        metrics
    }

    fn initial_window(&self) -> u64 {
        u32::MAX.into()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
