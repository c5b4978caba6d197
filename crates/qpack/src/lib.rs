//! QPACK header compression that holds under packet loss.
