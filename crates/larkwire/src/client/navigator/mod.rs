//! Decides where a route is connected. It has no I/O and no clock.
//!
//! The caller tells it the [`Vitals`] of each link and any [`Event`], and calls [`Navigator::advance`] with the time. Then
//! it carries out each [`Action`], and calls again at the next news or at [`Navigator::poll_timeout`].
//!
//! A [`Candidate`] is a way to reach an edge: its address, a network and a transport. A link is a dial of one, and then
//! the connection that the dial brings. At any time one part holds each link, and a link that none holds is released:
//!
//! | Part | Holds | Until |
//! | --- | --- | --- |
//! | `lane` | The link that takes new requests, and a standby | It fails, drains or is bettered |
//! | `search` | Dials that race | One is won |
//! | `suspicion` | The link that may replace a silent one | Either is shown to work |
//! | `betterment`, `survey` | A link that may be nearer, less loaded or faster | That is settled |
//! | `parting` | A link that takes no new requests | Its last one ends |
//!
//! The parts share only the `board`: the links, the `edges` with the `chart` that their directory has given, and what the
//! `network` does to UDP.

mod action;
mod betterment;
mod board;
mod chart;
mod echo;
mod edges;
mod event;
mod farewell;
mod health;
mod homing;
mod lane;
mod network;
mod parting;
mod progress;
mod ranging;
mod refuge;
mod round;
mod search;
mod survey;
mod suspicion;
#[cfg(test)]
mod tests;
mod vitals;

use std::time::{Duration, Instant};

pub(super) use self::action::{Action, Candidate, Direction, Haste, LinkId, Transport};
use self::board::Board;
pub(super) use self::board::Settings;
pub(super) use self::echo::Echo;
pub(super) use self::edges::{Edge, Edges, LookupFailure, Target};
pub(super) use self::event::{DialFailure, Event, Measurement};
use self::health::Fault;
use self::lane::Lane;
use self::parting::Parting;
pub(super) use self::vitals::{Hearing, Traffic, Vitals};
use super::saved_state::{SavedChart, SavedEdges, SavedState};

/// How long a detour outlives its last request. Where every edge refuses, each refusal would otherwise cost a handshake.
const DETOUR_LINGER: Duration = Duration::from_secs(10);
/// If so many more edges refuse too, the fault is taken to lie behind all of them.
const MOST_REDIRECTIONS: usize = 2;
/// For how long.
const REDIRECTION_MEMORY: Duration = Duration::from_secs(30);

/// Which link a request asks for.
///
/// Requests use the main one. Those that its edge turns away try a detour to another edge, which becomes the main
/// link only if it serves them. So a client leaves an edge that has lost its backends, but stays where it is when all have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    Main,
    Detour,
}

pub(super) struct Navigator {
    board: Board,
    main: Lane,
    detour: Option<Detour>,
    parting: Vec<Parting>,
}

struct Detour {
    lane: Lane,
    /// When it ends, once no request is on it.
    ends: Option<Instant>,
    /// When it was sent on to another edge, of late.
    redirections: Vec<Instant>,
}

impl Navigator {
    pub(super) fn new(now: Instant, settings: Settings, edges: Edges, saved: &SavedState, seed: u64) -> Self {
        Self {
            board: Board::new(now, settings, edges, saved, seed),
            main: Lane::new(now, None),
            detour: None,
            parting: Vec::new(),
        }
    }

    /// Takes in the present state of an open link.
    pub(super) fn observe(&mut self, link: LinkId, vitals: Vitals) {
        self.board.observe(link, vitals);
    }

    /// Says whether any request waits for a link.
    pub(super) fn set_wanted(&mut self, way: Way, is_wanted: bool) {
        match (way, &mut self.detour) {
            (Way::Main, _) => self.main.is_wanted = is_wanted,
            (Way::Detour, Some(detour)) => detour.lane.is_wanted = is_wanted,
            (Way::Detour, None) => {}
        }
    }

    pub(super) fn handle_event(&mut self, now: Instant, event: Event) {
        self.board.now = now;
        match event {
            Event::Reached(link) => self.board.on_reached(link),
            Event::Dialled(link, result) => self.board.on_dialled(link, result),
            Event::LookedUp(host, found) => self.board.on_lookup(host, found),
            Event::Echo(echo) => self.board.on_echo(echo),
            Event::PortClosed(edge) => parting::on_closed_port(&mut self.board, edge),
            Event::Measured(link, measured) => self.board.on_measured(link, measured),
            Event::Answered(link, answer) => self.board.on_answer(link, answer),
            Event::NewList(list) => self.board.on_new_list(list),
            Event::NetworkChanged => {
                self.board.on_new_network();
                self.main.on_new_network(&mut self.board);
                if let Some(detour) = &mut self.detour {
                    detour.lane.on_new_network(&mut self.board);
                }
                self.parting.iter().for_each(|parting| self.board.take_along(parting.link));
            }
            Event::UdpAllowed(has_udp) => {
                let had_udp = std::mem::replace(&mut self.board.settings.has_udp, has_udp);
                if had_udp && !has_udp {
                    self.leave_udp();
                }
            }
            Event::DetourServed(link) => {
                // A lane with no link may still be avoiding an edge, which the main one must never do.
                if let Some(detour) = self.detour.take_if(|detour| detour.lane.link() == Some(link)) {
                    let left = std::mem::replace(&mut self.main, detour.lane);
                    self.parting.extend(left.end(&mut self.board));
                }
            }
            Event::DetourRefused(refuser) => self.redirect_detour(&refuser),
            Event::DetourUnused => {
                if let Some(detour) = &mut self.detour {
                    detour.ends.get_or_insert(now + DETOUR_LINGER);
                }
            }
            Event::Ended => {
                self.board.forget_lookups();
                self.end_detour();
                let left = std::mem::replace(&mut self.main, Lane::new(now, None));
                self.parting.extend(left.end(&mut self.board));
            }
        }
    }

    /// Opens the way to some other address than that of `refuser`, which has turned a request away. Returns whether
    /// there is one. It stays open until [`Event::DetourUnused`] or [`Event::DetourServed`].
    pub(super) fn open_detour(&mut self, now: Instant, refuser: &Target) -> bool {
        self.board.now = now;
        if !self.board.edges.has_other_than(refuser) {
            return false;
        }
        self.board.edges.demote(now, refuser, Fault::Failure);
        match &mut self.detour {
            Some(detour) if !detour.lane.is_at(&self.board, refuser) => detour.ends = None,
            _ => {
                self.board.act(Action::Probe(refuser.address));
                self.end_detour();
                self.detour = Some(Detour {
                    lane: Lane::new(now, Some(refuser.clone())),
                    ends: None,
                    redirections: Vec::new(),
                });
            }
        }
        true
    }

    /// Makes every decision that is due.
    pub(super) fn advance(&mut self, now: Instant) {
        self.board.begin_turn(now);
        if self.detour.as_ref().and_then(|detour| detour.ends).is_some_and(|ends| self.board.is_due(ends)) {
            self.end_detour();
        }
        self.parting.extend(self.main.advance(&mut self.board, Way::Main));
        if let Some(detour) = &mut self.detour {
            self.parting.extend(detour.lane.advance(&mut self.board, Way::Detour));
        }
        self.parting.retain_mut(|parting| {
            let main = self.main.link();
            let offer = |board: &mut Board, link| {
                self.main.offer(board, link);
                self.main.link()
            };
            parting.advance(&mut self.board, main, offer).is_continue()
        });

        let mut held = Vec::new();
        self.parting.iter().for_each(|parting| parting.list_links(&mut held));
        self.main.list_links(&mut held);
        if let Some(detour) = &self.detour {
            detour.lane.list_links(&mut held);
        }
        self.board.end_turn(&held);
    }

    pub(super) fn poll_action(&mut self) -> Option<Action> {
        self.board.poll_action()
    }

    /// When to advance, short of news. It is `None` while no request is open, which spares the battery.
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.board.wake_at()
    }

    /// The link for new requests.
    pub(super) fn link(&self, way: Way) -> Option<LinkId> {
        self.lane(way).link()
    }

    /// Since when no edge has answered.
    pub(super) fn dark_since(&self, way: Way) -> Option<Instant> {
        self.lane(way).dark_since()
    }

    /// Whether requests wait, and nothing at all has answered for a while.
    pub(super) fn is_offline(&self) -> bool {
        self.main.is_offline() || self.parting.iter().any(|parting| parting.is_offline(&self.board))
    }

    /// When anything last answered: a link, a dial or a probe.
    pub(super) fn heard_at(&self) -> Option<Instant> {
        self.board.heard_at
    }

    /// Whether the answer to a probe could still matter.
    pub(super) fn awaits_echoes(&self) -> bool {
        self.main.awaits_echoes()
            || self.detour.as_ref().is_some_and(|detour| detour.lane.awaits_echoes())
            || self.parting.iter().any(Parting::awaits_echoes)
    }

    /// The vitals of `link` that its decisions rest on, and whether it must hear at once of any answer there.
    pub(super) fn awaits(&self, link: LinkId) -> (Vitals, bool) {
        let vitals = self.board.vitals(link);
        let is_unsure = self.main.is_unsure() || self.detour.as_ref().is_some_and(|it| it.lane.is_unsure());
        (vitals, is_unsure || vitals.hearing.is_unanswered(self.board.now))
    }

    pub(super) fn edges(&self) -> &Edges {
        &self.board.edges
    }

    pub(super) fn save(&self) -> SavedEdges {
        SavedEdges { addresses: self.board.edges.addresses(), udp_blocked: self.board.network.blocks_udp }
    }

    pub(super) fn save_chart(&self) -> Option<SavedChart> {
        self.board.edges.chart().map(|chart| chart.save())
    }

    /// Whether it is looking for a better edge than that of a link which works.
    pub(super) fn is_surveying(&self) -> bool {
        self.main.is_surveying()
    }

    fn lane(&self, way: Way) -> &Lane {
        match (way, &self.detour) {
            (Way::Detour, Some(detour)) => &detour.lane,
            _ => &self.main,
        }
    }

    fn redirect_detour(&mut self, refuser: &Target) {
        let Some(detour) = &mut self.detour else { return };
        if !detour.lane.is_at(&self.board, refuser) {
            return;
        }
        let now = self.board.now;
        self.board.edges.demote(now, refuser, Fault::Failure);
        detour.redirections.retain(|time| now < *time + REDIRECTION_MEMORY);
        let own = self.main.link().map(|link| self.board.target(link).clone());
        // When its own edge failed, it may have come round to the very one that it was to avoid.
        let is_no_detour = own.as_ref() == Some(refuser);
        if is_no_detour
            || (detour.redirections.len() < MOST_REDIRECTIONS && self.board.edges.has_unavoided(now))
        {
            detour.redirections.push(now);
            let left = std::mem::replace(&mut detour.lane, Lane::new(now, own));
            self.parting.extend(left.end(&mut self.board));
        }
    }

    /// The edges have done nothing wrong, so none is demoted.
    fn leave_udp(&mut self) {
        self.parting.extend(self.main.leave_udp(&mut self.board));
        if let Some(detour) = &mut self.detour {
            self.parting.extend(detour.lane.leave_udp(&mut self.board));
        }
        self.parting.iter_mut().for_each(|parting| parting.leave_udp(&mut self.board));
    }

    fn end_detour(&mut self) {
        if let Some(detour) = self.detour.take() {
            self.parting.extend(detour.lane.end(&mut self.board));
        }
    }
}
