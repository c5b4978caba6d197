//! A drill's sizes, and the fleet that follows from them.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{ValueEnum, value_parser};

use crate::map::{City, Map, Site};

/// Each region has this many, with a ledger node and a backend in each.
pub(super) const ZONES: usize = 3;
/// How many times the crowd grows, if it is to fill the machine.
pub(super) const WAVES: u64 = 3;
const EDGE_PORT: u16 = 4434;
/// The last byte of a city's addresses: its edges start from 1, and its ways to the ledger's nodes from here.
const FIRST_WAY: usize = 200;
/// A city is from 8 to 20 ms from its region's centre.
const CENTRE_MS: [u16; 7] = [8, 14, 20, 10, 16, 12, 18];

/// What a drill starts, and what it does to it. The defaults are the full size, for 32 cores.
#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// A new folder for the logs, the histories, the ledger and summary.json
    #[arg(long, value_name = "FOLDER")]
    pub out: PathBuf,
    /// The program that runs each region's ledger: crates/ledger/cluster/cluster
    #[arg(long, value_name = "LAUNCHER")]
    pub cluster: PathBuf,
    /// How many regions
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u8).range(2..=8))]
    pub regions: u8,
    /// The round trip between them
    #[arg(long, value_name = "MS", default_value_t = 100)]
    pub between_regions_ms: u16,
    /// How many shards in each region, each on three nodes
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u8).range(1..=8))]
    pub shards: u8,
    /// Have edges commit at the primaries themselves
    #[arg(long)]
    pub no_gatherers: bool,
    /// Have the backends share a table of attempts, by which edges settle payments. It would hide a second forward
    #[arg(long)]
    pub settle: bool,
    /// Have edges send what is under /offers to this backend
    #[arg(long, value_name = "URL")]
    pub mailbox: Option<String>,
    /// How many cities in all
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = value_parser!(u8).range(2..=250))]
    pub cities: u8,
    /// How many edges in each, spread over its region's three zones
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = value_parser!(u8).range(3..200))]
    pub edges_per_city: u8,
    /// How many phones are on whole trips
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = value_parser!(u32).range(100..=1_000_000))]
    pub phones: u32,
    /// Start only as many of them as keep the machine this busy. They then begin in three waves, each with a warm-up
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(1..=100))]
    pub busy_percent: Option<u8>,
    /// How many of them share a process and its one thread. In every tenth process, apps choose their own keys
    #[arg(long, value_name = "N", default_value_t = 1_000, value_parser = value_parser!(u32).range(50..))]
    pub phones_per_process: u32,
    /// Their link, as flags of `fleet` in one word
    #[arg(long, value_name = "FLAGS", default_value = "--link city", allow_hyphen_values = true)]
    pub link: String,
    /// Scale how often their users pan, poll and pay
    #[arg(long, value_name = "PERCENT", default_value_t = 100, value_parser = value_parser!(u32).range(1..))]
    pub rate_percent: u32,
    /// The share of their tiles that they ask for
    #[arg(long, value_name = "PERCENT", default_value_t = 100, value_parser = value_parser!(u8).range(..=100))]
    pub tiles_kept_percent: u8,
    /// Scale the size of those tiles
    #[arg(long, value_name = "PERCENT", default_value_t = 100)]
    pub tile_percent: u16,
    /// What to do at the peak, in this order
    #[arg(
        long,
        value_name = "ACT",
        value_delimiter = ',',
        default_value = "release,lose-edge,lose-city,lose-zone,isolate-region,lose-region-ledger"
    )]
    pub acts: Vec<Act>,
    /// The time from the phones' start until the calm time, which the acts are compared with
    #[arg(long, value_name = "S", default_value_t = 30)]
    pub warm_up_seconds: u16,
    /// How long that calm time lasts, and each loss
    #[arg(long, value_name = "S", default_value_t = 15)]
    pub act_seconds: u16,
    /// The time over which the release's take-overs begin
    #[arg(long, value_name = "S", default_value_t = 100)]
    pub release_seconds: u16,
    /// The pause after each recovery
    #[arg(long, value_name = "S", default_value_t = 5)]
    pub rest_seconds: u16,
    /// How much longer the phones go on after the last
    #[arg(long, value_name = "S", default_value_t = 0)]
    pub last_rest_seconds: u16,
    /// Decides the trips, the links and the victims
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
}

/// Something that a drill does. A lost machine freezes, so that it closes nothing, and later starts afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Act {
    /// Have a new process take over from every edge
    Release,
    /// Lose one edge in every fourth city
    LoseEdge,
    /// Lose all edges of a city
    LoseCity,
    /// Lose a third of a region's edges, with a backend and a ledger node
    LoseZone,
    /// Cut a region's edges and ledger off from the other regions'
    IsolateRegion,
    /// Cut a region's ledger off from every edge
    LoseRegionLedger,
}

/// A part of loopback that no other drill on this machine uses: 127.N.0.0/16.
pub(super) struct Subnet {
    number: u8,
    _claim: TcpListener,
}

impl Plan {
    pub(super) fn map(&self, subnet: &Subnet) -> anyhow::Result<Map> {
        ensure!(self.cities >= self.regions, "--cities must be at least --regions");
        let count = usize::from(self.cities);
        let city = |number: usize| City {
            region: number * usize::from(self.regions) / count,
            centre_ms: CENTRE_MS[number % CENTRE_MS.len()],
        };
        let sites = |city| {
            let hosts = 1..=usize::from(self.edges_per_city);
            hosts.map(move |host| Site { address: (subnet.host(city, host), EDGE_PORT).into(), city })
        };
        Ok(Map {
            between_regions_ms: self.between_regions_ms,
            cities: (0..count).map(city).collect(),
            edges: (0..count).flat_map(sites).collect(),
        })
    }
}

impl fmt::Display for Act {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no act is skipped").get_name())
    }
}

impl Subnet {
    pub(super) fn claim() -> anyhow::Result<Self> {
        let claim = |number| {
            let listener = TcpListener::bind((Ipv4Addr::new(127, number, 255, 1), EDGE_PORT));
            Some(Self { number, _claim: listener.ok()? })
        };
        (129..255).find_map(claim).context("no part of 127.0.0.0/8 is free: a drill needs Linux")
    }

    /// Where a city's edges reach a port of a ledger node.
    pub(super) fn way(&self, city: usize, region: usize, zone: usize, port: u16) -> SocketAddr {
        (self.host(city, FIRST_WAY + region * ZONES + zone), port).into()
    }

    /// The machine of a zone's backends.
    pub(super) fn backend_host(&self, region: usize, zone: usize) -> Ipv4Addr {
        self.host(254, 1 + region * ZONES + zone)
    }

    fn host(&self, city: usize, host: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, self.number, city as u8, host as u8)
    }
}

pub(super) fn region_name(region: usize) -> String {
    format!("region{region}")
}

pub(super) fn zone_name(region: usize, zone: usize) -> String {
    format!("region{region}-zone{zone}")
}

pub(super) fn seconds(count: u16) -> Duration {
    Duration::from_secs(count.into())
}
