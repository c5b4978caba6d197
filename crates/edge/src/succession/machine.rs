//! Every rule of a take-over, for one edge. It has no I/O and no clock, and is safe whenever its timers fire.

use super::safeguard::Safeguard;

/// One edge, which may have an old edge before it and a new edge after it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Machine {
    role: Role,
    old: Old,
    new: New,
    is_stopping: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    /// It holds an offer, and uses none of it.
    Proving,
    /// It has said so. Only the old edge can call the take-over off now, since that may yield at any moment.
    Ready,
    Serving,
    /// It has yielded, for good, and finishes its open work.
    Finishing(CachedWrites),
    /// It has closed its ports, or never took them.
    Portless,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum CachedWrites {
    Taken,
    Refused,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Old {
    Gone,
    Heard,
    /// It fell silent, so this edge reads the port itself.
    Disowned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum New {
    None,
    Proving,
    /// It waits for the oldest edge to end.
    Ready,
    Serving,
}

/// What one edge tells the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, prost::Enumeration)]
pub(super) enum Signal {
    Ready = 0,
    Yielded = 1,
    /// The old edge has no write open on a cached route, and will start none.
    WritesEnded = 2,
    /// A further take-over waits, so the old edge is to end its requests as a stop would.
    MakeWay = 3,
    Stop = 4,
    Disowned = 5,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Event {
    /// This edge can do all that the old one can.
    Proved,
    FromOld(Signal),
    /// It repeats for as long as the silence lasts. `has_payments` is the old edge's last word.
    OldIsSilent {
        has_payments: bool,
    },
    /// It has exited, hung up or refused.
    OldIsGone,
    /// A new edge asks for the ports. One that is no take-over only wants them if no edge serves.
    Asked {
        is_take_over: bool,
    },
    FromNew(Signal),
    /// It has taken too long to prove itself, or is silent.
    NewIsLate,
    NewIsGone,
    /// The old edge's clients have had time to move.
    ClientsHaveMoved,
    /// It answers [`Action::RefuseCachedWrites`].
    CachedWritesEnded,
    /// This edge has no connection left.
    Finished,
    Stop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    TellOld(Signal),
    TellNew(Signal),
    /// Sends copies of the ports, and a snapshot of the cache.
    Offer,
    Refuse(Refusal),
    /// The new edge then starts over, and finds the ports free.
    HangUp,
    /// Serves nothing from the cache any more, and notes for the new edge which routes may still be written.
    FreezeCache,
    /// Takes no new connection, and sends the clients to the new edge.
    Retire,
    RefuseCachedWrites,
    /// Ends the open requests as a stop would.
    EndRequests,
    /// Ends them at once.
    CutRequests,
    ClosePorts,
    Stop,
    /// Removes from the snapshot what has changed since it began.
    DropOutdated,
    /// Stores nothing on the routes that the old edge may still write.
    BarWrittenRoutes,
    /// Of those, stores again on the ones that the old edge cached.
    UnbarCachedRoutes,
    UnbarAllRoutes,
    Serve,
    /// Drops the offer and the snapshot, and starts anew.
    StartOver,
    ReadPort,
    KillOld,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    Serving,
    Stopping,
    Late,
    OldestHangs,
}

impl Machine {
    /// For an edge that has bound its own ports.
    pub(super) fn serving() -> Self {
        Self { role: Role::Serving, old: Old::Gone, new: New::None, is_stopping: false }
    }

    /// For one that has an offer.
    pub(super) fn proving() -> Self {
        Self { role: Role::Proving, old: Old::Heard, ..Self::serving() }
    }

    /// Whether it answers the door. An edge that has yielded does so only after its new edge has died.
    pub(super) fn takes_calls(&self) -> bool {
        self.new == New::None && matches!(self.role, Role::Serving | Role::Finishing(_))
    }

    pub(super) fn has_yielded(&self) -> bool {
        matches!(self.role, Role::Finishing(_) | Role::Portless)
    }

    pub(super) fn on(&mut self, event: Event) -> Vec<Action> {
        let mut actions = match event {
            Event::Proved => self.on_proved(),
            Event::FromOld(signal) => self.on_signal_from_old(signal),
            Event::OldIsSilent { has_payments } => self.on_silence(has_payments),
            Event::OldIsGone => self.on_old_gone(),
            Event::Asked { is_take_over } => self.on_asked(is_take_over),
            Event::FromNew(signal) => self.on_signal_from_new(signal),
            Event::NewIsLate => self.refuse(Refusal::Late),
            Event::NewIsGone => self.on_new_gone(),
            Event::ClientsHaveMoved => self.on_clients_moved(),
            Event::CachedWritesEnded => self.on_writes_ended(),
            Event::Finished => self.on_finished(),
            Event::Stop => self.on_stop(),
        };
        if self.new == New::Ready && (self.old == Old::Gone || !Safeguard::TwoGenerations.holds()) {
            actions.extend(self.hand_over());
        }
        debug_assert!(self.new != New::Serving || self.has_yielded());
        actions
    }

    fn on_proved(&mut self) -> Vec<Action> {
        if self.role != Role::Proving {
            return Vec::new();
        }
        self.role = Role::Ready;
        let mut actions = vec![Action::TellOld(Signal::Ready)];
        if !Safeguard::AwaitYield.holds() {
            actions.push(Action::Serve);
        }
        actions
    }

    fn on_signal_from_old(&mut self, signal: Signal) -> Vec<Action> {
        match (signal, self.role) {
            (Signal::Yielded, Role::Ready) => {
                self.role = Role::Serving;
                let mut actions = Vec::new();
                if Safeguard::DropOutdated.holds() {
                    actions.push(Action::DropOutdated);
                }
                if Safeguard::BarWrittenRoutes.holds() {
                    actions.push(Action::BarWrittenRoutes);
                }
                actions.push(Action::Serve);
                actions
            }
            (Signal::WritesEnded, Role::Serving) => vec![Action::UnbarCachedRoutes],
            _ => Vec::new(),
        }
    }

    fn on_silence(&mut self, has_payments: bool) -> Vec<Action> {
        if self.role != Role::Serving {
            return Vec::new();
        }
        match self.old {
            Old::Gone => Vec::new(),
            Old::Heard => {
                self.old = Old::Disowned;
                let mut actions = vec![Action::ReadPort, Action::TellOld(Signal::Disowned)];
                if !Safeguard::BarOutlastsSilence.holds() {
                    actions.push(Action::UnbarAllRoutes);
                }
                actions
            }
            Old::Disowned if self.is_stopping => vec![Action::KillOld],
            Old::Disowned if self.new != New::Ready => Vec::new(),
            Old::Disowned if has_payments && Safeguard::SpareReceipts.holds() => {
                self.refuse(Refusal::OldestHangs)
            }
            Old::Disowned => vec![Action::KillOld],
        }
    }

    fn on_old_gone(&mut self) -> Vec<Action> {
        self.old = Old::Gone;
        match self.role {
            // The snapshot may hold what the old edge has purged since.
            Role::Proving | Role::Ready if Safeguard::StartOver.holds() => {
                self.role = Role::Portless;
                vec![Action::StartOver]
            }
            Role::Proving | Role::Ready => {
                self.role = Role::Serving;
                vec![Action::Serve]
            }
            Role::Serving | Role::Finishing(_) | Role::Portless => vec![Action::UnbarAllRoutes],
        }
    }

    fn on_asked(&mut self, is_take_over: bool) -> Vec<Action> {
        debug_assert!(self.takes_calls());
        self.new = New::Proving;
        match self.role {
            Role::Serving if self.is_stopping => self.refuse(Refusal::Stopping),
            Role::Serving if !is_take_over => self.refuse(Refusal::Serving),
            _ => vec![Action::Offer],
        }
    }

    fn on_signal_from_new(&mut self, signal: Signal) -> Vec<Action> {
        match (signal, self.new) {
            (Signal::Ready, New::Proving) => {
                self.new = New::Ready;
                match self.old {
                    Old::Gone => Vec::new(),
                    Old::Heard | Old::Disowned => vec![Action::TellOld(Signal::MakeWay)],
                }
            }
            (Signal::MakeWay, New::Serving) if Safeguard::MakeWayKeepsReceipts.holds() => {
                vec![Action::EndRequests]
            }
            (Signal::MakeWay | Signal::Stop, New::Serving) => vec![Action::Stop],
            (Signal::Disowned, New::Serving) => vec![Action::CutRequests],
            _ => Vec::new(),
        }
    }

    fn hand_over(&mut self) -> Vec<Action> {
        self.new = New::Serving;
        if self.role == Role::Serving {
            self.role = Role::Finishing(CachedWrites::Taken);
        }
        let mut actions = Vec::new();
        if Safeguard::FreezeCache.holds() {
            actions.push(Action::FreezeCache);
        }
        actions.extend([Action::Retire, Action::TellNew(Signal::Yielded)]);
        if self.role == Role::Finishing(CachedWrites::Ended) || !Safeguard::AwaitWrites.holds() {
            actions.push(Action::TellNew(Signal::WritesEnded));
        }
        actions
    }

    fn on_new_gone(&mut self) -> Vec<Action> {
        self.new = New::None;
        if matches!(self.role, Role::Finishing(_)) && !Safeguard::OneWay.holds() {
            self.role = Role::Serving;
            return vec![Action::Serve];
        }
        Vec::new()
    }

    fn on_clients_moved(&mut self) -> Vec<Action> {
        if self.role != Role::Finishing(CachedWrites::Taken) {
            return Vec::new();
        }
        self.role = Role::Finishing(CachedWrites::Refused);
        if Safeguard::RefuseCachedWrites.holds() {
            vec![Action::RefuseCachedWrites]
        } else {
            self.on_writes_ended()
        }
    }

    fn on_writes_ended(&mut self) -> Vec<Action> {
        if self.role == Role::Finishing(CachedWrites::Refused) {
            self.role = Role::Finishing(CachedWrites::Ended);
        }
        if self.new == New::Serving { vec![Action::TellNew(Signal::WritesEnded)] } else { Vec::new() }
    }

    fn on_finished(&mut self) -> Vec<Action> {
        debug_assert!(self.has_yielded());
        if std::mem::replace(&mut self.role, Role::Portless) == Role::Portless {
            return Vec::new();
        }
        if matches!(self.new, New::Proving | New::Ready) {
            self.new = New::None;
            return vec![Action::ClosePorts, Action::HangUp];
        }
        vec![Action::ClosePorts]
    }

    fn on_stop(&mut self) -> Vec<Action> {
        self.is_stopping = true;
        let mut actions = Vec::new();
        if self.role == Role::Serving {
            actions = self.refuse(Refusal::Stopping);
        }
        if self.old != Old::Gone {
            actions.push(Action::TellOld(Signal::Stop));
        }
        actions
    }

    /// Calls off a take-over that has yet to happen, if there is one.
    fn refuse(&mut self, cause: Refusal) -> Vec<Action> {
        if !matches!(self.new, New::Proving | New::Ready) {
            return Vec::new();
        }
        self.new = New::None;
        vec![Action::Refuse(cause)]
    }
}
