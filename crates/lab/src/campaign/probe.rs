//! Single payments that a scene follows step by step, beside the load.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use http::Method;
use larkwire::payment::{self, Handle, Verdict};
use larkwire_ledger::Key;
use tokio::task::JoinHandle;

use super::gate::{Gate, Gatehouse, Hold};
use super::waiting::eventually;
use crate::fleet::{Cuts, Finished, Handling, Phone, Target, Tower};
use crate::history::{Outcome, Purpose, Writer};
use crate::link::LinkSpec;
use crate::workload::SERVER_NAME;
use crate::workload::{Class, Request};

/// The load's phones have lower numbers.
const FIRST_NUMBER: u32 = 1_000_000;
const SOCKETS: u32 = 64;

/// Makes the phones of the scenes. They are on no emulated link unless a scene asks, so their steps are quick.
pub(super) struct Probes {
    /// Between these phones and the edges.
    pub(super) cuts: Arc<Cuts>,
    tower: Tower,
    target: Target,
    gatehouse: Arc<Gatehouse>,
    history: Arc<Writer>,
    next_number: u32,
}

/// One payment, whose handle was taken before it was first sent.
#[derive(Clone)]
pub(super) struct Probe {
    pub(super) phone: Phone,
    pub(super) gate: Arc<Gate>,
    pub(super) key: String,
    handle: Handle,
}

impl Probes {
    pub(super) fn new(target: Target, gatehouse: Arc<Gatehouse>, history: Arc<Writer>) -> Self {
        let cuts = Arc::<Cuts>::default();
        Self {
            tower: Tower::start(SOCKETS, cuts.clone()),
            cuts,
            target,
            gatehouse,
            history,
            next_number: FIRST_NUMBER,
        }
    }

    /// A new caller that knows only `edge`, or else every edge. A link's outages count from its instant.
    pub(super) fn phone(
        &mut self,
        edge: Option<SocketAddr>,
        link: Option<(LinkSpec, Instant)>,
    ) -> anyhow::Result<Phone> {
        self.next_number += 1;
        let edges = edge.map_or_else(|| self.target.edges.clone(), |edge| vec![edge.to_string()]);
        let target = Target { edges, ..self.target.clone() };
        let (link, epoch) =
            link.map_or((None, Instant::now()), |(link, epoch)| (Some(Arc::new(link)), epoch));
        let network = self.tower.add_phone(link.as_ref(), self.next_number, epoch);
        target.phone(self.next_number, target.client().network(network), Some(self.history.clone()))
    }

    /// A payment by a new caller, which the backend will hold at `hold`.
    pub(super) async fn payment(&mut self, edge: Option<SocketAddr>, hold: Hold) -> anyhow::Result<Probe> {
        let phone = self.phone(edge, None)?;
        Probe::prepare(phone, self.gatehouse.gate(hold), uuid::Uuid::new_v4().to_string()).await
    }

    /// The same caller's payment, as an app would take it up after a restart.
    pub(super) fn restart(&mut self, probe: &Probe, edge: Option<SocketAddr>) -> anyhow::Result<Probe> {
        Ok(Probe { phone: Phone { number: probe.phone.number, ..self.phone(edge, None)? }, ..probe.clone() })
    }

    /// Has another caller send the same payment with the same key. It must learn only that the key is taken.
    pub(super) async fn steal(&mut self, probe: &Probe) -> anyhow::Result<()> {
        let thief = Probe::prepare(self.phone(None, None)?, probe.gate.clone(), probe.key.clone()).await?;
        let before = thief.phone.client.stats();
        let first = thief.send_as_new("Bearer of-a-thief").await;
        let after = thief.phone.client.stats();
        // To a caller who resumes, or has left an attempt at a silent edge, a refusal must not read as "not charged".
        let is_taken = |outcome: &Outcome| matches!(outcome, Outcome::Unknown(why) if why.contains("403 Forbidden: taken"));
        let has_moved = after.moves > before.moves && after.retries > before.retries;
        ensure!(
            first.verdict == Some(Verdict::Taken) || has_moved && is_taken(&first.outcome),
            "another caller of a key got {:?}",
            first.outcome
        );
        let resumed = thief.send(Purpose::First, None).await.outcome;
        ensure!(is_taken(&resumed), "another caller who resumed a key got {resumed:?}");
        Ok(())
    }
}

impl Probe {
    async fn prepare(phone: Phone, gate: Arc<Gate>, key: String) -> anyhow::Result<Self> {
        let take = async || {
            let request = http::Request::post(format!("https://{SERVER_NAME}{}", gate.path));
            Ok(phone.client.prepare(&mut request.header(payment::KEY, &key).body(())?).await?)
        };
        Ok(Self { handle: eventually("a phone to get a handle", take).await?, phone, gate, key })
    }

    /// The edge that its phone is connected to.
    pub(super) fn edge(&self) -> anyhow::Result<SocketAddr> {
        self.phone.edge().context("the phone has no connection")
    }

    pub(super) fn ledger_key(&self) -> anyhow::Result<Key> {
        Ok(Key::new(SERVER_NAME, None, self.key.as_bytes())?)
    }

    /// Sends it for the first time, in the background.
    pub(super) fn launch(&self) -> JoinHandle<Finished> {
        let this = self.clone();
        tokio::spawn(async move { this.send(Purpose::First, None).await })
    }

    /// Sends it with `token`, or else with one never used before, so that only the handle links its attempts.
    pub(super) async fn send(&self, purpose: Purpose, token: Option<&str>) -> Finished {
        self.call(token, Handling::Again(&self.handle, purpose)).await
    }

    /// Sends it without its stored handle, so that the client knows that no earlier attempt can have run.
    pub(super) async fn send_as_new(&self, token: &str) -> Finished {
        self.call(Some(token), Handling::None).await
    }

    async fn call(&self, token: Option<&str>, handling: Handling<'_>) -> Finished {
        let token = token.map_or_else(|| format!("Bearer {}", uuid::Uuid::new_v4()), str::to_owned);
        let mut request = request(Class::Payment, &self.gate.path, self.gate.path.len() as u64);
        request.headers.push((Bytes::from_static(b"authorization"), token.into()));
        request.headers.push((Bytes::from_static(b"idempotency-key"), self.key.clone().into()));
        self.phone.call(&request, handling).await
    }

    /// Resumes it until it is confirmed, and checks that it ran exactly once.
    pub(super) async fn confirm(&self) -> anyhow::Result<()> {
        let resume = async || {
            let finished = self.send(Purpose::Resume, None).await;
            ensure!(finished.is_confirmed(), "it got {:?}", finished.outcome);
            Ok(())
        };
        eventually("a payment to be confirmed", resume).await?;
        self.assert_executions(1)
    }

    /// Resumes it once, and checks that the outcome is unknown and that it has still run `executions` times.
    pub(super) async fn assert_in_doubt(&self, executions: u32) -> anyhow::Result<()> {
        match self.send(Purpose::Resume, None).await.outcome {
            Outcome::Unknown(_) => self.assert_executions(executions),
            outcome => bail!("a payment in doubt got {outcome:?}"),
        }
    }

    pub(super) fn assert_executions(&self, expected: u32) -> anyhow::Result<()> {
        let executions = self.gate.executions();
        ensure!(executions == expected, "key {} ran {executions} times, not {expected}", self.key);
        Ok(())
    }
}

/// A request of `class` that differs from every other.
pub(super) fn request(class: Class, path: &str, response_bytes: u64) -> Request {
    let (method, request_bytes) =
        if class == Class::Payment { (Method::POST, 300) } else { (Method::GET, 0) };
    let headers = vec![(Bytes::from_static(b"x-request-id"), uuid::Uuid::new_v4().to_string().into())];
    let path = Bytes::copy_from_slice(path.as_bytes());
    Request {
        phone: 0,
        at: Duration::ZERO,
        method,
        path,
        headers,
        request_bytes,
        response_bytes,
        class,
        ..Request::default()
    }
}
