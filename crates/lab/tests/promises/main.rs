//! HTTP/3 and the promises about the header table, shown in virtual time on the real protocol code.

mod blocked_streams;
mod credit;
mod deadlines;
mod early_data;
mod exchange;
mod handshake;
mod harness;
mod header_memory;
mod hoarding;
mod isolation;
mod last_words;
mod lost_acknowledgements;
mod malformed;
mod overload;
mod pinned_table;
mod resuming;
mod shutdown;
mod two_networks;
mod urgency;
mod whole_trips;
