//! Congestion control, scheduling and repair, in virtual time.

mod busy;
mod citizen;
mod comeback;
mod copies;
mod end;
mod frugal;
mod multipath;
mod net;
mod one_loss;
mod radio;
mod recovery;
mod resets;
mod scheduling;
mod shares;
mod tail;
mod third_party;
