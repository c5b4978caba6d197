//! The `--ledger` flag, which may stand before the subcommand, after it, or both.
//!
//! Of a global flag, clap keeps only the values after the subcommand. That would drop shards, so each level has its own.

use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command, Error};

const ID: &str = "ledger";

/// The stores, in the order in which they were given.
pub(super) struct Locations(pub(super) Vec<String>);

impl clap::Args for Locations {
    fn augment_args(command: Command) -> Command {
        let flag = Arg::new(ID).long(ID).value_name("FILE_OR_URL").action(ArgAction::Append);
        command.arg(flag.env("LARKWIRE_LEDGER").hide_env_values(true).help(
            "A SQLite file or a postgres:// URL. Repeat it for each shard [default: the edge's, in the user's state folder]",
        ))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Locations {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, Error> {
        let mut levels: Vec<_> = [matches].into_iter().chain(matches.subcommand().map(|it| it.1)).collect();
        levels.retain(|level| level.value_source(ID) == Some(ValueSource::CommandLine));
        if levels.is_empty() {
            levels.push(matches);
        }
        Ok(Self(levels.into_iter().filter_map(|level| level.get_many(ID)).flatten().cloned().collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}
