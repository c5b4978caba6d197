//! The servers of a whole fleet, as processes on this machine.

use std::fmt::Write;
use std::fs;
use std::net::SocketAddr;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::part::{Job, Part};
use super::plan::{Plan, Subnet, ZONES, region_name, zone_name};
use crate::campaign::store::{Cluster, ShardUrl};
use crate::campaign::waiting::eventually;
use crate::history::Peak;
use crate::map::Map;
use crate::stage::Stage;

/// Payments under this path go to a backend that answers at once, so that their waits are the ledger's.
pub(super) const INSTANT_PATH: &str = "/v2/payments/instant";

const ADMIN_PORT: u16 = 4435;
const BACKEND_PORT: u16 = 4436;
const INSTANT_BACKEND_PORT: u16 = 4437;
/// A gatherer listens this far above its server.
const GATHERER_OFFSET: u16 = 1000;
/// How many processes start at once for each core. An edge mostly waits for its far shards.
const STARTING_PER_CORE: usize = 2;
/// How many edges are asked for their metrics at once. Each asks its farthest shard before it answers.
const SCRAPES: usize = 40;
const BLOCKED_STREAMS: u32 = 512;
const CONNECTION_MEMORY_MIB: u32 = 8;

pub(super) struct World {
    pub(super) stage: Stage,
    pub(super) map: Map,
    /// Whatever a part needs comes before it.
    pub(super) parts: Vec<Part>,
    /// Each region's.
    pub(super) ledgers: Vec<Cluster>,
    subnet: Subnet,
}

impl World {
    /// Starts each region's shards, and makes one ledger of them all.
    pub(super) async fn start_ledger(plan: &Plan, stage: Stage) -> anyhow::Result<Self> {
        let subnet = Subnet::claim()?;
        let map = plan.map(&subnet)?;
        let start = async |region| {
            let zones: Vec<_> = (0..ZONES).map(|zone| zone_name(region, zone)).collect();
            let flags = [
                "--direct",
                &format!("--shards={}", plan.shards),
                &format!("--zones={}", zones.join(",")),
                &format!("--set=larkwire.region={}", region_name(region)),
            ];
            Cluster::start(&plan.cluster, stage.file(region_name(region)), &flags).await
        };
        let ledgers = try_join_all((0..plan.regions.into()).map(start)).await?;
        let world = Self { stage, map, parts: Vec::new(), ledgers, subnet };
        let init = async || Ok(larkwire_ledger::init(&world.ledger(), &[]).await?);
        eventually("the ledger to be created", init).await?;
        Ok(world)
    }

    /// Starts everything else, and waits until each edge has every shard.
    pub(super) async fn start_servers(&mut self, plan: &Plan) -> anyhow::Result<()> {
        fs::write(self.stage.file("map.json"), serde_json::to_vec(&self.map)?)?;
        for region in 0..self.ledgers.len() {
            self.add_backends(plan, region)?;
            self.add_wires(region)?;
            if !plan.no_gatherers {
                self.add_gatherers(region)?;
            }
        }
        self.add_edges(plan)?;
        self.start_the_dead().await?;
        self.wait_until_whole().await
    }

    /// Every shard's URL, as an operator beside the ledger would give them.
    pub(super) fn ledger(&self) -> String {
        self.ledgers.iter().map(Cluster::location).collect::<Vec<_>>().join(" ")
    }

    pub(super) async fn start_the_dead(&mut self) -> anyhow::Result<()> {
        let stage = &self.stage;
        let width = STARTING_PER_CORE * std::thread::available_parallelism()?.get().max(8);
        let dead = self.parts.iter_mut().filter(|part| part.id().is_none());
        let (edges, others): (Vec<_>, Vec<_>) = dead.partition(|part| matches!(part.job, Job::Edge { .. }));
        for parts in [others, edges] {
            let starts = stream::iter(parts).map(|part| part.start(stage, &[])).buffer_unordered(width);
            starts.try_for_each(async |_| Ok(())).await?;
        }
        Ok(())
    }

    pub(super) async fn wait_until_whole(&mut self) -> anyhow::Result<()> {
        self.parts.iter_mut().try_for_each(Part::check_alive)?;
        let shards = self.ledgers.iter().map(Cluster::shards).sum::<usize>() as f64;
        let is_whole = async |edge| {
            let has_every_shard = async || {
                let up = gauge(&metrics(edge).await?, "larkwire_ledger_shard_up")?;
                ensure!(up == shards, "{edge} has {up} of {shards}");
                Ok(())
            };
            eventually("an edge to reach every shard", has_every_shard).await
        };
        self.ask_every_edge(is_whole).await.map(drop)
    }

    /// What the running edges say of their own limits.
    pub(super) async fn peaks(&self) -> anyhow::Result<Vec<Peak>> {
        let limits = [
            ("larkwire_blocked_streams_peak", BLOCKED_STREAMS),
            ("larkwire_decoder_peak_bytes", CONNECTION_MEMORY_MIB << 20),
        ];
        let peaks = async |edge| {
            let text = eventually("an edge's metrics", async || metrics(edge).await).await?;
            let peak = |(name, limit): (&str, u32)| {
                Ok(Peak { of: format!("{name} of {edge}"), value: gauge(&text, name)?, limit: limit.into() })
            };
            limits.into_iter().map(peak).collect::<anyhow::Result<Vec<_>>>()
        };
        Ok(self.ask_every_edge(peaks).await?.concat())
    }

    async fn ask_every_edge<T>(
        &self,
        ask: impl AsyncFn(SocketAddr) -> anyhow::Result<T>,
    ) -> anyhow::Result<Vec<T>> {
        stream::iter(&self.map.edges)
            .map(|site| ask(site.address))
            .buffer_unordered(SCRAPES)
            .try_collect()
            .await
    }

    fn add(&mut self, name: String, job: Job, region: usize, args: Vec<String>) -> anyhow::Result<()> {
        self.parts.push(Part::new(&self.stage, name, job, region, args)?);
        Ok(())
    }

    /// With only instant backends, a loss would seldom find a payment between its claim and its stored response.
    fn add_backends(&mut self, plan: &Plan, region: usize) -> anyhow::Result<()> {
        for zone in 0..ZONES {
            for (kind, port, payment_ms) in
                [("backend", BACKEND_PORT, 100), ("instant", INSTANT_BACKEND_PORT, 0)]
            {
                let host = self.subnet.backend_host(region, zone);
                let mut args =
                    words(&format!("backend --threads=1 --payment-ms={payment_ms} --listen={host}:{port}"));
                args.push(match plan.settle {
                    true => format!("--attempts={}", self.stage.file("attempts").display()),
                    false => "--plain".into(),
                });
                self.add(format!("{kind}-{}", zone_name(region, zone)), Job::Backend { zone }, region, args)?;
            }
        }
        Ok(())
    }

    fn add_gatherers(&mut self, region: usize) -> anyhow::Result<()> {
        for (shard, url) in self.ledgers[region].urls().to_vec().iter().enumerate() {
            for (zone, &server) in url.servers.iter().enumerate() {
                let own = ShardUrl { servers: vec![server], ..url.clone() };
                let args = words(&format!("ledger gather --ledger={own} --listen={}", gatherer_of(server)));
                self.add(
                    format!("gatherer{shard}-{}", zone_name(region, zone)),
                    Job::Gatherer { zone },
                    region,
                    args,
                )?;
            }
        }
        Ok(())
    }

    fn add_wires(&mut self, region: usize) -> anyhow::Result<()> {
        let mut routes = vec![vec!["wire".to_owned()]; self.ledgers.len()];
        for (number, city) in self.map.cities.iter().enumerate() {
            let rtt_ms = self.map.to_centre(number, region).as_millis();
            for (zone, &server) in
                self.ledgers[region].urls().iter().flat_map(|url| url.servers.iter().enumerate())
            {
                for to in [server, gatherer_of(server)] {
                    let listen = self.subnet.way(number, region, zone, to.port());
                    routes[city.region].push(format!("{listen},{to},{rtt_ms}"));
                }
            }
        }
        for (from, args) in routes.into_iter().enumerate() {
            self.add(format!("wire-{from}-to-{region}"), Job::Wire { from }, region, args)?;
        }
        Ok(())
    }

    fn add_edges(&mut self, plan: &Plan) -> anyhow::Result<()> {
        let mut directory = String::new();
        for (index, site) in self.map.edges.clone().into_iter().enumerate() {
            let region = self.map.cities[site.city].region;
            let zone = index % ZONES;
            writeln!(
                directory,
                "{} city{} {} {}",
                site.address,
                site.city,
                zone_name(region, zone),
                region_name(region)
            )?;
            let name = format!("edge-{}", site.address.ip());
            let path = self.stage.file(format!("{name}.toml"));
            fs::write(&path, self.edge_config(plan, site.address, site.city))?;
            let args = vec!["edge".into(), format!("--config={}", path.display())];
            self.add(name, Job::Edge { index, zone }, region, args)?;
        }
        Ok(fs::write(self.stage.file("edges.txt"), directory)?)
    }

    fn edge_config(&self, plan: &Plan, address: SocketAddr, city: usize) -> String {
        let mut shards = Vec::new();
        for (region, ledger) in self.ledgers.iter().enumerate() {
            for url in ledger.urls() {
                let way =
                    |(zone, server): (_, &SocketAddr)| self.subnet.way(city, region, zone, server.port());
                let servers = url.servers.iter().enumerate().map(way).collect();
                shards.push(ShardUrl { servers, ..url.clone() }.to_string());
            }
        }
        let region = self.map.cities[city].region;
        let [backends, instant] = [BACKEND_PORT, INSTANT_BACKEND_PORT].map(|port| {
            let url = |zone| format!("http://{}:{port}", self.subnet.backend_host(region, zone));
            (0..ZONES).map(url).collect::<Vec<_>>()
        });
        let host = address.ip();
        let settling = if plan.settle { r#", settle_path = "/settle""# } else { "" };
        let (mailbox_pool, mailbox_route) = plan.mailbox.as_ref().map_or_else(Default::default, |url| {
            (format!("pool.offers.backends = [{url:?}]"), r#", { path = "/offers", pool = "offers" }"#)
        });
        format!(
            r#"listen = "{address}"
admin = "{host}:{ADMIN_PORT}"
cert = "cert.pem"
key = "key.pem"
directory = "edges.txt"
ledger = {shards:?}
workers = 1
memory_budget = "1GiB"
http3 = {{ blocked_streams = {BLOCKED_STREAMS}, connection_memory = "{CONNECTION_MEMORY_MIB}MiB" }}
pool.api.backends = {backends:?}
pool.instant.backends = {instant:?}
{mailbox_pool}
route = [{{ path = "/", pool = "api"{settling} }}, {{ path = "{INSTANT_PATH}", pool = "instant"{settling} }}{mailbox_route}]
"#
        )
    }
}

pub(super) fn words(line: &str) -> Vec<String> {
    line.split_whitespace().map(str::to_owned).collect()
}

fn gatherer_of(server: SocketAddr) -> SocketAddr {
    (server.ip(), server.port() + GATHERER_OFFSET).into()
}

async fn metrics(edge: SocketAddr) -> anyhow::Result<String> {
    let mut admin = TcpStream::connect((edge.ip(), ADMIN_PORT)).await?;
    admin.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    let mut text = String::new();
    admin.read_to_string(&mut text).await?;
    Ok(text)
}

/// The sum over its labels.
fn gauge(metrics: &str, name: &str) -> anyhow::Result<f64> {
    let series = metrics.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
    let values = series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
    values.reduce(|sum, value| sum + value).with_context(|| format!("an edge has no {name}"))
}
