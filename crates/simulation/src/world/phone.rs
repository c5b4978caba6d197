//! A phone, and the app that runs the real client on it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use http::{HeaderMap, HeaderName, HeaderValue};
use larkwire::Client;
use larkwire::client::{DeviceNetwork, Metering, SavedState};
use larkwire_lab::link::LinkSpec;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::draw::{self, below, one_in, pick, spell};
use crate::kernel::Machine;
use crate::story::WORLD;
use crate::world::net::Node;
use crate::world::net::datagrams::{CELLULAR, Radio, WIFI, Way};
use crate::world::settings::SHARED_HOST;
use crate::world::users::Login;
use crate::world::{is_stormy, world};

type Preset = fn() -> LinkSpec;

const LINKS: &[(&str, Preset)] = &[
    ("clean", LinkSpec::clean),
    ("city", LinkSpec::city),
    ("fading", LinkSpec::fading),
    ("jittery", LinkSpec::jittery),
    ("rural", LinkSpec::rural),
];

pub(crate) struct Phone {
    pub(crate) index: usize,
    pub(crate) machine: Rc<Machine>,
    pub(crate) radios: [Radio; 2],
    /// Whether its app gives the client both networks.
    pub(crate) has_wifi: bool,
    pub(crate) is_on_wifi: Cell<bool>,
    is_off: Cell<bool>,
    /// For how long its app has not been running, in all.
    pub(crate) downtime: Cell<Duration>,
    pub(crate) user: Rc<str>,
    token_lifetime: Duration,
    /// The headers that all of its requests have.
    device: HeaderMap,
    saved: RefCell<Option<SavedState>>,
    keeps_tickets: bool,
    /// The system tells the app of a new network.
    pub(crate) network_changed: Notify,
    /// Has the app show that the system works.
    pub(crate) last_round: Notify,
}

/// One run of the app.
#[derive(Clone)]
pub(crate) struct App {
    pub(crate) phone: &'static Phone,
    pub(crate) client: Client,
    login: Rc<RefCell<Login>>,
}

impl Phone {
    pub(crate) fn new(index: usize) -> Self {
        let links = [CELLULAR, WIFI].map(|_| pick(LINKS));
        let has_wifi = one_in(3);
        let token_lifetime = Duration::from_secs(pick(&[8, 30, 3600]));
        let names = &links.map(|(name, _)| name)[..1 + usize::from(has_wifi)];
        note!(WORLD, "phone-{index} has the links {names:?}, and tokens for {token_lifetime:?}");
        let radio = |preset: Preset| {
            Radio::new(LinkSpec { seed: rand::random(), duplicate: pick(&[0.0, 0.05]), ..preset() })
        };
        let radios = links.map(|(_, preset)| radio(preset));
        if one_in(6) {
            note!(WORLD, "phone-{index} has no UDP");
            radios.iter().for_each(|radio| radio.blocks_udp_until.set(Duration::MAX));
        }
        let tag = |tag| (field_name(format!("x-device-{tag}")), field_value(draw::text(draw::size(150))));
        Self {
            index,
            machine: Machine::named(Node::Phone(index).to_string()),
            radios,
            has_wifi,
            is_on_wifi: has_wifi.into(),
            is_off: false.into(),
            downtime: Cell::default(),
            user: format!("user-{index}").into(),
            token_lifetime,
            device: (0..below(20)).map(tag).collect(),
            saved: None.into(),
            keeps_tickets: !one_in(3),
            network_changed: Notify::new(),
            last_round: Notify::new(),
        }
    }

    /// Starts the app again whenever it has been killed.
    pub(crate) async fn supervise<F: Future<Output = ()> + 'static>(&'static self, main: fn(App) -> F) {
        while !self.is_off.get() {
            self.machine.spawn(self.run(main)).ended().await;
            let rest = spell(8000);
            sleep(rest).await;
            self.downtime.set(self.downtime.get() + rest);
        }
    }

    /// Kills the app for good.
    pub(crate) fn turn_off(&self) {
        self.is_off.set(true);
        self.machine.processes().iter().for_each(|process| process.kill());
    }

    async fn run<F: Future<Output = ()> + 'static>(&'static self, main: fn(App) -> F) {
        let world = world();
        let is_standard = one_in(5);
        let needs_tcp = self.radios[CELLULAR].blocks_udp_until.get() == Duration::MAX;
        note!(WORLD, "the app starts{}", if is_standard { ", with standard HTTP/3" } else { "" });
        let mut builder = Client::builder()
            .server_name(SHARED_HOST)
            .root_pem(world.keys.roots())
            .network(Arc::new(Way { phone: self.index, radio: CELLULAR }))
            .standard(is_standard)
            .tcp_fallback(needs_tcp || !one_in(4));
        for edge in 0..world.edges.len() {
            builder = builder.edge(Node::Edge(edge).address());
        }
        if one_in(4) {
            builder = builder.silence_limit(Duration::from_secs(pick(&[5, 15])));
        }
        if self.keeps_tickets {
            builder = builder.ticket_folder(format!("tickets-{}", self.index));
        }
        if let Some(saved) = self.saved.take() {
            builder = builder.restore(saved);
        }
        let login = Rc::new(world.issuer.log_in(&self.user, self.token_lifetime).into());
        let app = App { phone: self, client: builder.build().expect("the settings are valid"), login };
        if self.has_wifi {
            app.report_networks();
        }
        spawn_local(main(app.clone()));
        loop {
            self.network_changed.notified().await;
            app.report_networks();
        }
    }
}

impl App {
    /// Now and then it has expired a short while ago.
    pub(crate) fn login(&self) -> Login {
        if self.login.borrow().has_expired() && (one_in(2) || !is_stormy()) {
            self.log_in();
        }
        self.login.borrow().clone()
    }

    pub(crate) fn log_in(&self) {
        let lifetime = if is_stormy() { self.phone.token_lifetime } else { Duration::from_secs(3600) };
        self.login.replace(world().issuer.log_in(&self.phone.user, lifetime));
    }

    /// Most of them repeat, some change in part, and a few are new.
    pub(crate) fn add_headers(&self, headers: &mut HeaderMap) {
        headers.extend(self.phone.device.clone());
        headers.insert("traceparent", field_value(format!("00-{}-{}-01", draw::text(32), draw::text(16))));
        headers.insert("x-battery", below(8).into());
        if one_in(4) {
            headers.insert("priority", field_value(format!("u={}", below(8))));
        }
        while one_in(8) {
            headers.append(
                field_name(format!("x-flag-{}", below(4))),
                field_value(draw::text(draw::size(3000) - 1)),
            );
        }
    }

    fn report_networks(&self) {
        let phone = self.phone;
        if !phone.has_wifi {
            return self.client.network_changed();
        }
        let network = |name, radio, metering| {
            let way = Way { phone: phone.index, radio };
            DeviceNetwork::new(&format!("{name} {}", way.get().network.get()), metering, Arc::new(way))
        };
        let wifi = phone.is_on_wifi.get().then(|| network("Wi-Fi", WIFI, Metering::Unmetered));
        self.client.set_bulk_on_both_networks(one_in(2));
        self.client.set_networks(wifi.into_iter().chain([network("cellular", CELLULAR, Metering::Metered)]));
    }

    /// Saves the client's state for the app's next start.
    pub(crate) fn save(&self) {
        self.phone.saved.replace(Some(self.client.save()));
    }
}

fn field_name(text: String) -> HeaderName {
    text.try_into().expect("it is a name")
}

fn field_value(text: String) -> HeaderValue {
    text.try_into().expect("it is a value")
}
