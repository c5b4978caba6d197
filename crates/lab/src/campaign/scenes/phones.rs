//! Scenes in which the phone is what fails.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures_util::future::try_join_all;
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::sleep_until;

use crate::campaign::gate::Hold;
use crate::campaign::probe::request;
use crate::campaign::{Campaign, within};
use crate::fleet::{Handling, Phone};
use crate::link::{LinkSpec, Outage};
use crate::stage::Process;
use crate::workload::Class;
use crate::workload::SERVER_NAME;

/// One phone loses its coverage for each whole number of seconds up to this.
const LONGEST_OUTAGE_SECONDS: u64 = 40;
/// The time that they have beforehand, to connect and get busy.
const BEFORE_OUTAGE: Duration = Duration::from_secs(3);
const TILES: u32 = 40;
/// How often a phone starts a new request once its link is back.
const KNOCK_PERIOD: Duration = Duration::from_millis(250);

impl Campaign {
    /// The phone is a process here, so nothing survives but the file that it wrote.
    pub(super) async fn kill_phone(&mut self) -> anyhow::Result<()> {
        let hold = if self.rng.random() { Hold::BeforeExecution } else { Hold::AfterExecution };
        let gate = self.rig.gatehouse.gate(hold);
        let handle = self.rig.stage.file(format!("handle{}", gate.path.replace('/', "-")));
        let app = |token: &str| {
            let mut command =
                self.rig.stage.command(["request", &format!("https://{SERVER_NAME}{}", gate.path)]);
            command.args(["--edge", &self.rig.target.edges.join(","), "--server-name", SERVER_NAME]);
            command.args(["-d", "amount=12", "-H", &format!("authorization: Bearer {token}")]);
            command.arg("--ca").arg(self.rig.stage.certificate()).arg("--handle").arg(&handle);
            command
        };
        let mut first = Process::start(app("before").stdout(Stdio::null()))?;
        gate.reached().await?;
        first.kill().await?;
        gate.open();
        let second = app("after").output().await?;
        let complaint = String::from_utf8_lossy(&second.stderr);
        ensure!(
            second.stdout.trim_ascii() == gate.path.as_bytes(),
            "the resumed payment failed: {complaint}"
        );
        ensure!(gate.executions() == 1, "the resumed payment ran {} times", gate.executions());
        Ok(())
    }

    pub(super) async fn take_coverage(&mut self) -> anyhow::Result<()> {
        let (start, mut journeys) = (Instant::now(), Vec::new());
        for seconds in 1..=LONGEST_OUTAGE_SECONDS {
            let outage = Outage { at: BEFORE_OUTAGE, length: Duration::from_secs(seconds) };
            let link = LinkSpec { outages: vec![outage], seed: self.rng.random(), ..LinkSpec::city() };
            journeys.push(through_tunnel(self.probes.phone(None, Some((link, start)))?, start, outage));
        }
        self.recoveries.extend(try_join_all(journeys).await?);
        Ok(())
    }
}

/// Enters a tunnel in the middle of a screen of tiles, and sends a ride update every second while in it.
///
/// Returns the time from the link's return until a request made after it is answered.
async fn through_tunnel(phone: Phone, start: Instant, outage: Outage) -> anyhow::Result<Duration> {
    let (entry, exit) = (start + outage.at, start + outage.at + outage.length);
    let (answers, mut answered) = mpsc::unbounded_channel();
    let mut calls = tokio::task::JoinSet::new();
    let mut send = |class, bytes: u64| {
        let (phone, answers, sent) = (phone.clone(), answers.clone(), Instant::now());
        calls.spawn(async move {
            let finished =
                phone.call(&request(class, &format!("/bytes/{bytes}"), bytes), Handling::None).await;
            if finished.is_confirmed() && sent >= exit {
                let _ = answers.send(exit.elapsed());
            }
        });
    };

    send(Class::Ride, 400);
    sleep_until((entry - KNOCK_PERIOD).into()).await;
    (0..TILES).for_each(|_| send(Class::Tile, 6_000));
    for second in 0..outage.length.as_secs() {
        sleep_until((entry + Duration::from_secs(second)).into()).await;
        send(Class::Ride, 400);
    }
    let mut knocks = tokio::time::interval_at(exit.into(), KNOCK_PERIOD);
    let first_answer = async {
        loop {
            tokio::select! {
                _ = knocks.tick() => send(Class::Ride, 400),
                Some(wait) = answered.recv() => return wait,
            }
        }
    };
    let wait = within("a phone to recover from an outage", first_answer).await;
    tracing::debug!(?outage.length, ?wait, "a phone came out of its tunnel");
    calls.join_all().await;
    wait
}
