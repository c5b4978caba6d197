//! A phone with Wi-Fi and cellular.

use std::sync::Arc;
use std::time::Duration;

use http::{Request, Response};
use larkwire::Body;
use larkwire::client::{DeviceNetwork, Metering};
use tokio::time::Instant;

use crate::network::Radio;
use crate::world::{Phone, Visit, World, get, pass};

pub(crate) struct Rider {
    pub(crate) phone: Phone,
    pub(crate) cellular: Radio,
}

impl Rider {
    pub(crate) fn new(world: &World) -> Self {
        let rider = Self { phone: world.phone(), cellular: Radio::new(&world.internet, &world.link, 1000) };
        rider.phone.client.set_networks([rider.wi_fi(), rider.cellular()]);
        rider
    }

    pub(crate) async fn connected(world: &World) -> Self {
        let rider = Self::new(world);
        rider.phone.client.connect().await.unwrap();
        pass(2000).await;
        assert_eq!(rider.open_paths(), 2);
        rider
    }

    pub(crate) fn wi_fi(&self) -> DeviceNetwork {
        DeviceNetwork::new("wi-fi", Metering::Unmetered, Arc::new(self.phone.radio.clone()))
    }

    pub(crate) fn cellular(&self) -> DeviceNetwork {
        DeviceNetwork::new("cellular", Metering::Metered, Arc::new(self.cellular.clone()))
    }

    pub(crate) fn open_paths(&self) -> usize {
        self.phone.client.connection().unwrap().open_paths()
    }

    pub(crate) async fn time(&self, request: Request<Body>) -> Duration {
        let start = Instant::now();
        self.phone.fetch(request).await.unwrap().unwrap();
        start.elapsed()
    }

    pub(crate) async fn browse(&self, seconds: u64) {
        let start = Instant::now();
        while start.elapsed().as_secs() < seconds {
            self.time(get()).await;
            pass(1000).await;
        }
    }
}

pub(crate) async fn tile(_: Visit, _: Request<Body>) -> Response<Body> {
    Response::new(vec![7; 20_000].into())
}
