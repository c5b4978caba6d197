//! The file that lists the fleet's edges, and where it puts this one.

use std::path::{Path, PathBuf};

use larkwire_runtime::directory::file::{self, Address, Line, Site};

use super::{Config, ConfigError};
use crate::followed_file;

/// The `directory`, as it was when the config was read.
#[derive(Clone)]
pub(crate) struct DirectoryFile {
    pub(crate) path: PathBuf,
    pub(crate) lines: Vec<Line>,
}

impl Config {
    /// Has the edge serve the directory in `file`, where its own line is `listed_as`. Each overrides its setting, if given.
    pub fn with_directory(
        mut self,
        file: Option<&Path>,
        listed_as: Option<&str>,
    ) -> Result<Self, ConfigError> {
        if let Some(path) = file {
            let unreadable = |cause| ConfigError(format!("cannot read {}: {cause}", path.display()));
            self.directory = Some(DirectoryFile::read(path).map_err(unreadable)?);
        }
        if let Some(text) = listed_as {
            self.listed_as =
                Some(text.parse().map_err(|cause| ConfigError(format!("--listed-as: {cause}")))?);
        }
        Ok(self)
    }

    pub(crate) fn listed_as(&self) -> Address {
        self.listed_as.clone().unwrap_or(Address::Literal(self.listen))
    }

    /// The same, with the zone and the region of the edge's own line.
    pub(crate) fn placed(mut self) -> Result<Self, ConfigError> {
        self.check_sharing()?;
        let Some(directory) = &self.directory else { return Ok(self) };
        let own = self.listed_as();
        match directory.site_of(&own) {
            Some(site) => {
                self.settings.zone = agreed("zone", self.settings.zone.take(), &site.zone)?;
                self.settings.region = agreed("region", self.settings.region.take(), &site.region)?;
            }
            None if self.listed_as.is_some() || self.fleet.is_some() => {
                let path = directory.path.display();
                return Err(ConfigError(format!(
                    "{path} has no line for {own}: add one, or correct `listed_as`"
                )));
            }
            None => tracing::warn!(
                "the directory has no line for {own}: set `listed_as`, so that it gives this edge its zone and region"
            ),
        }
        Ok(self)
    }

    /// A flag may give the directory, so the file alone cannot tell.
    fn check_sharing(&self) -> Result<(), ConfigError> {
        if self.fleet.is_some() && self.directory.is_none() {
            return Err(ConfigError(
                "`share_cache` needs a `directory`, which lists the edges of each city".into(),
            ));
        }
        Ok(())
    }

    /// The same for a reload. An edge that has been struck off stays where it has `started`.
    pub(crate) fn placed_since(mut self, started: &Self) -> Result<Self, ConfigError> {
        if self.directory.as_ref().is_none_or(|directory| directory.site_of(&self.listed_as()).is_some()) {
            return self.placed();
        }
        self.settings.zone = self.settings.zone.or_else(|| started.settings.zone.clone());
        self.settings.region = self.settings.region.or_else(|| started.settings.region.clone());
        Ok(self)
    }
}

impl DirectoryFile {
    pub(super) fn read(path: &Path) -> Result<Self, String> {
        let content = followed_file::read(path, file::MOST_BYTES).map_err(|error| error.to_string())?;
        Ok(Self { path: path.into(), lines: file::parse(&content)? })
    }

    pub(crate) fn has_names(&self) -> bool {
        self.lines.iter().any(|line| matches!(line.address, Address::Name(..)))
    }

    pub(crate) fn site_of(&self, address: &Address) -> Option<&Site> {
        self.lines.iter().find(|line| line.address == *address).map(|line| &line.site)
    }
}

/// What a `setting` and the edge's own line say together.
fn agreed(
    setting: &str,
    stated: Option<String>,
    listed: &Option<String>,
) -> Result<Option<String>, ConfigError> {
    match (stated, listed) {
        (Some(stated), Some(listed)) if stated != *listed => Err(ConfigError(format!(
            "`{setting}` is {stated:?}, but this edge's line in the directory says {listed:?}: leave the setting out"
        ))),
        (stated, listed) => Ok(listed.clone().or(stated)),
    }
}
