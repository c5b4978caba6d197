//! Link emulator, simulator, phones, demo backend and history checker for Larkwire.

pub mod backend;
pub mod campaign;
pub mod certificate;
pub mod fleet;
pub mod history;
pub mod link;
pub mod map;
pub mod report;
pub mod sim;
pub mod stage;
pub mod workload;
