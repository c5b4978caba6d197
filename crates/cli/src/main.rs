//! The `larkwire` command.

fn main() {}
