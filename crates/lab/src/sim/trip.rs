//! One phone's whole workload, replayed against the simulated edge with every answer checked.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use larkwire_h3::quic::{EarlyData, SecondPath};
use larkwire_h3::{Connection, Field};
use larkwire_qpack::Minter;

use super::app::{App, Ended, Handset, News, Open};
use super::edge::Edge;
use super::{Pair, Simulation, Site, Totals};
use crate::link::{Access, Wakefulness, handovers};
use crate::report::{Ending, LinkBytes, Recorder};
use crate::workload::{Requests, SERVER_NAME, Start, WARM_UP};

/// How long the run goes on after the last request has started or ended. What is left is unfinished.
const PATIENCE: Duration = Duration::from_secs(600);

/// One phone's run.
pub struct Trip {
    /// The phone, the edge and the link between them.
    pub pair: Pair,
    epoch: Instant,
    cold: bool,
    minter: Option<Minter>,
    edge: Edge,
    /// Taken when the run starts.
    requests: Option<Requests>,
    second_network: Option<SecondNetwork>,
    /// Decides the random choices of the app's next process.
    process_seed: u64,
    totals: Totals,
}

struct SecondNetwork {
    /// The moves between networks that are still to come, for a phone with one path.
    handovers: VecDeque<(Instant, Access)>,
    /// For a phone with two: how long after a dial a second handshake starts here, and when that next is.
    head_start: Option<Duration>,
    race_at: Option<Instant>,
    radio: Wakefulness,
    bytes: u64,
}

impl SecondNetwork {
    fn next_action(&self) -> Option<Instant> {
        self.race_at.or(self.handovers.front().map(|(at, _)| *at))
    }
}

impl Trip {
    /// Prepares phone number `phone` of a simulation's workload.
    pub fn new(simulation: &Simulation, phone: u32) -> Self {
        let Simulation { workload, link, mut client, server, cold, second_link, bulk_on_both, id_swapper } =
            simulation.clone();
        let second_path = link.second.as_ref().and(second_link.second_path());
        client.quic.second_path = second_path.unwrap_or_default();
        let start = Instant::now();
        let seed = link.seed << 32 | u64::from(phone);
        let has_stays = workload.has_stays();
        let site = if has_stays { Site::for_trips(!seed) } else { Site::new(!seed) };
        let mut pair = Pair::new(&site, &link, phone, client, server, start + WARM_UP);
        pair.now = start;
        if has_stays {
            pair.start_process(seed, Start::Launch);
        }
        if second_path.is_some() {
            pair.use_both_networks();
            pair.bulk_on_both = bulk_on_both;
        }
        let epoch = start + WARM_UP;
        let second_network = link.second.is_some().then(|| SecondNetwork {
            handovers: match second_path {
                Some(_) => VecDeque::new(),
                None => handovers(&link, phone.into(), epoch, workload.duration()).into(),
            },
            head_start: second_path.map(SecondPath::head_start),
            race_at: None,
            radio: Wakefulness::during(epoch..epoch + workload.duration()),
            bytes: 0,
        });
        let mut requests = workload.requests(phone);
        let minter = id_swapper
            .is_some()
            .then(|| Minter::new((u128::from(link.seed) << 32 | u128::from(phone)).to_le_bytes()));
        if let Some((swapper, minter)) = id_swapper.zip(minter.clone()) {
            requests = swapper.mint(requests, minter);
        }
        Self {
            pair,
            minter,
            epoch: start + WARM_UP,
            cold: cold || has_stays,
            requests: Some(requests),
            edge: Edge::new(workload),
            second_network,
            process_seed: seed,
            totals: Totals::default(),
        }
    }

    /// Runs to the end, and hands each request to `on_end` as it ends.
    pub fn run(self, mut on_end: impl FnMut(Ended)) -> Totals {
        self.follow(|news| match news {
            News::Began { .. } | News::Due(_) => {}
            News::Ended(ended) => on_end(ended),
        })
    }

    /// Runs to the end, and records all of it.
    pub(super) fn record(self, recorder: &mut Recorder) -> Totals {
        self.follow(|news| news.record(recorder))
    }

    fn follow(mut self, mut on_news: impl FnMut(News)) -> Totals {
        let mut app =
            App::new(self.epoch, SERVER_NAME.into(), self.requests.take().expect("a trip runs once"));
        self.hand_over(&mut app);
        if !self.cold {
            app.dial(&mut self);
        }
        let mut give_up = self.epoch + PATIENCE;
        while !app.is_done() {
            let next_handover = self.second_network.as_ref().and_then(SecondNetwork::next_action);
            let next_action = app.next_action().into_iter().chain(next_handover).min();
            if !self.pair.step(next_action.unwrap_or(give_up)) && next_action.is_none() {
                break;
            }
            self.hand_over(&mut app);
            self.race(&mut app);
            self.watch_second_radio();
            self.serve(&mut app);
            app.act(&mut self);
            if next_action.is_some() || !app.news.is_empty() {
                give_up = self.pair.now + PATIENCE;
            }
            app.news.drain(..).for_each(&mut on_news);
        }
        app.give_up();
        app.news.drain(..).for_each(on_news);

        self.count_connection();
        let (up, down) = (self.pair.up.stats(), self.pair.down.stats());
        let second = self.second_network.is_some().then_some(up.second_bytes + down.second_bytes);
        self.totals.link_bytes = LinkBytes { up: up.bytes, down: down.bytes, second };
        if let Some(second) = &self.second_network {
            self.totals.count("second_radio_awake_ms", second.radio.millis());
        }
        self.totals.count("packets_up", up.packets);
        self.totals.count("packets_down", down.packets);
        self.totals.count("packets_dropped_by_queues", up.dropped + down.dropped);
        self.totals
    }

    fn serve(&mut self, app: &mut App) {
        let now = self.pair.now;
        let Some(server) = self.pair.server() else { return };
        let clock = now.saturating_duration_since(self.epoch);
        self.edge.serve(now, clock, server, |id, arrived| app.on_arrival(id, arrived));
    }

    fn hand_over(&mut self, app: &mut App) {
        let now = self.pair.now;
        while let Some((_, access)) = self
            .second_network
            .as_mut()
            .and_then(|second| second.handovers.pop_front_if(|(at, _)| *at <= now))
        {
            self.pair.move_to(access);
            self.totals.count("handovers", 1);
            // A handshake cannot move.
            if app.is_dialling() {
                app.dial(self);
            }
        }
    }

    /// Dials on the second network too if the handshake is slow, and goes on with the first to finish.
    fn race(&mut self, app: &mut App) {
        let now = self.pair.now;
        let Some(second) = &mut self.second_network else { return };
        if second.race_at.take_if(|at| *at <= now).is_some()
            && self.pair.client().is_some_and(|client| client.quic().is_handshaking())
        {
            let rival = self.pair.dial_rival();
            rival.quic_mut().hurry_handshake();
            if let Some(minter) = self.minter.clone() {
                rival.set_minter(minter);
            }
        }
        if self.pair.judge_race() {
            self.totals.count("handshakes_won_on_second", 1);
            app.requeue();
        }
    }

    fn watch_second_radio(&mut self) {
        let Some(second) = &mut self.second_network else { return };
        let bytes = self.pair.up.stats().second_bytes + self.pair.down.stats().second_bytes;
        if std::mem::replace(&mut second.bytes, bytes) != bytes {
            second.radio.on_packet(self.pair.now);
        }
    }

    fn count_connection(&mut self) {
        let totals = &mut self.totals;
        let mut copy_bytes = 0;
        if let Some(client) = self.pair.client().as_deref().map(Connection::stats) {
            totals.count("refused_inserts", client.encoder.refused_inserts);
            totals.count("literal_fallbacks", client.encoder.literal_fallbacks);
            totals.count("early_data_accepted", (client.quic.early_data == EarlyData::Accepted).into());
            totals.count("repair_bytes_up", client.quic.repair_bytes);
            copy_bytes += client.quic.second_path_copy_bytes;
        }
        if let Some(server) = self.pair.server().as_deref().map(Connection::stats) {
            totals.count("response_header_bytes", server.header_bytes.encoded);
            totals.count("repair_bytes_down", server.quic.repair_bytes);
            copy_bytes += server.quic.second_path_copy_bytes;
            totals.blocked_streams_peak = totals.blocked_streams_peak.max(server.blocked_streams_peak as u64);
            totals.decoder_bytes_peak = totals.decoder_bytes_peak.max(server.decoder_bytes_peak as u64);
        }
        if self.second_network.is_some() {
            totals.count("second_path_copy_bytes", copy_bytes);
        }
    }
}

impl Handset for Trip {
    fn now(&self) -> Instant {
        self.pair.now
    }

    fn client(&mut self) -> Option<&mut Connection> {
        self.pair.client()
    }

    fn dial(&mut self) {
        self.count_connection();
        self.pair.take_server();
        self.pair.dial();
        if let Some((client, minter)) = self.pair.client().zip(self.minter.clone()) {
            client.set_minter(minter);
        }
        if let Some(second) = &mut self.second_network {
            second.race_at = second.head_start.map(|wait| self.pair.now + wait);
        }
    }

    fn start_process(&mut self, start: Start) {
        self.count_connection();
        self.pair.take_server();
        self.process_seed = self.process_seed.wrapping_add(1 << 48);
        self.pair.start_process(self.process_seed, start);
    }

    fn awaits_a_ticket(&self) -> bool {
        self.pair.awaits_a_ticket()
    }

    /// It is right if both header lists and both bodies arrived byte for byte.
    fn judge(&mut self, open: &Open, wait: Duration) -> Ending {
        self.count("requests_blocked", open.arrived.as_ref().is_some_and(|request| request.blocked).into());
        self.count("responses_blocked", open.response_blocked.into());
        let same = |a: &[Field], b: &[Field]| {
            a.iter().map(|f| (&f.name, &f.value)).eq(b.iter().map(|f| (&f.name, &f.value)))
        };
        let is_right = open.body.is_right()
            && open.arrived.as_ref().is_some_and(|arrived| {
                same(&arrived.fields, &open.fields)
                    && same(&arrived.response, &open.response)
                    && arrived.body_bytes == open.request.request_bytes
            });
        if is_right { Ending::Answered(wait) } else { Ending::Wrong }
    }

    fn count(&mut self, name: &'static str, count: u64) {
        self.totals.count(name, count);
    }
}
