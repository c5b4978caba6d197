//! How a backend is doing, as one value, and the events that change it. It has no I/O and no clock.

/// Ordered from the first choice to the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    #[default]
    Up,
    /// It is new, and its first probe has not ended.
    Unproven,
    /// It is alive, but much worse than its peers.
    Ejected,
    /// It takes connections, but failed its probe.
    Failing,
    /// It takes no connections.
    Unreachable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Condition {
    /// By its probes and connections alone.
    pub(super) liveness: Health,
    pub(super) is_ejected: bool,
    /// It took the connection of its last probe, and said nothing.
    pub(super) ignores_probes: bool,
    /// It has said nothing to requests either. A write that went there could only end in doubt.
    pub(super) is_mute: bool,
    /// It owes answers, and keeps a probe waiting too, as one does that is paused or cut off. One that drains or is slow
    /// does not.
    pub(super) is_frozen: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Event {
    /// It must pass a probe before it is trusted. That forgets any that it has passed, and none that it has failed.
    Joined,
    DialFailed {
        timed_out: bool,
    },
    Probed(Echo),
    /// The same, for a probe that cannot take it out by itself.
    Sounded(Echo),
    /// It has answered a request, and has no health check that would count for more.
    Heard,
    /// The edge before this one had taken it out.
    Inherited {
        is_mute: bool,
    },
    /// The monitor has seen whether requests have long waited there in vain.
    Watched {
        ignores_requests: bool,
    },
    /// The monitor has compared it with its peers.
    Judged {
        is_frozen: bool,
        is_ejected: bool,
    },
}

/// What a probe got on its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Echo {
    Good,
    Bad,
    Silence,
}

impl Condition {
    pub(super) fn health(self) -> Health {
        self.liveness.max(if self.is_ejected { Health::Ejected } else { Health::Up })
    }

    /// Whether no answer at all is to be expected.
    pub(super) fn is_gone(self) -> bool {
        self.is_mute || self.liveness == Health::Unreachable
    }

    /// What another backend at the same URL starts with. An ejection lasts there until it passes a probe.
    pub(super) fn for_twin(self) -> Self {
        Self { liveness: self.health(), is_ejected: false, is_frozen: false, ..self }
    }

    pub(super) fn after(self, event: Event) -> Self {
        let is_failing = self.liveness == Health::Failing;
        let settled = |liveness| Self { liveness, ignores_probes: false, is_mute: false, ..self };
        match event {
            Event::Joined => Self { liveness: self.liveness.max(Health::Unproven), ..self },
            // A frozen backend stops taking connections once its queue is full, and is frozen still.
            Event::DialFailed { timed_out: true } if is_failing => self,
            Event::DialFailed { .. } => settled(Health::Unreachable),
            Event::Probed(Echo::Good) => settled(Health::Up),
            Event::Probed(echo) => Self { liveness: Health::Failing, ..self.after(Event::Sounded(echo)) },
            Event::Sounded(echo) => Self { ignores_probes: echo == Echo::Silence, ..self },
            Event::Heard if is_failing => settled(Health::Up),
            Event::Heard => self,
            Event::Inherited { is_mute } => Self {
                liveness: Health::Failing,
                ignores_probes: self.ignores_probes || is_mute,
                is_mute,
                ..self
            },
            // A probe that is ignored is too little, and so is a request that waits: it may be a long poll.
            Event::Watched { ignores_requests } => {
                Self { is_mute: ignores_requests && self.ignores_probes, ..self }
            }
            Event::Judged { is_frozen, is_ejected } => Self { is_frozen, is_ejected, ..self },
        }
    }
}

/// So that all workers read it whole, with one load.
impl From<Condition> for u8 {
    fn from(condition: Condition) -> Self {
        let Condition { liveness, is_ejected, ignores_probes, is_mute, is_frozen } = condition;
        let flags = [is_ejected, ignores_probes, is_mute, is_frozen];
        flags.into_iter().fold(liveness as u8, |bits, flag| bits << 1 | u8::from(flag))
    }
}

impl From<u8> for Condition {
    fn from(bits: u8) -> Self {
        let liveness = match bits >> 4 {
            0 => Health::Up,
            1 => Health::Unproven,
            2 => Health::Ejected,
            3 => Health::Failing,
            _ => Health::Unreachable,
        };
        let [is_ejected, ignores_probes, is_mute, is_frozen] = [8, 4, 2, 1].map(|flag| bits & flag != 0);
        Self { liveness, is_ejected, ignores_probes, is_mute, is_frozen }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn events() -> Vec<Event> {
        let mut events = vec![Event::Joined, Event::Heard];
        for echo in [Echo::Good, Echo::Bad, Echo::Silence] {
            events.extend([Event::Probed(echo), Event::Sounded(echo)]);
        }
        for flag in [false, true] {
            events.extend([
                Event::DialFailed { timed_out: flag },
                Event::Inherited { is_mute: flag },
                Event::Watched { ignores_requests: flag },
                Event::Judged { is_frozen: flag, is_ejected: false },
                Event::Judged { is_frozen: flag, is_ejected: true },
            ]);
        }
        events
    }

    #[test]
    fn from_any_condition_only_an_answer_brings_a_backend_back_and_a_good_probe_always_does() {
        let mut reached = vec![Condition::default()];
        let mut visited = 0;
        while let Some(&before) = reached.get(visited) {
            visited += 1;
            assert_eq!(Condition::from(u8::from(before)), before);
            let probed = before.after(Event::Probed(Echo::Good));
            assert!(probed.liveness == Health::Up && !probed.is_gone());
            for event in events() {
                let after = before.after(event);
                if before.liveness != Health::Up && after.liveness == Health::Up {
                    assert!(matches!(event, Event::Probed(Echo::Good) | Event::Heard), "{event:?}");
                }
                reached.extend([after, after.for_twin()].into_iter().find(|it| !reached.contains(it)));
            }
        }
        assert!(visited > 40, "{visited}");
    }
}
