//! Explicit congestion notification, and the check that a path carries it (RFC 9000 section 13.4).

/// The ECN bits of an IP header.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EcnCodepoint {
    /// ECT(0): the sender reacts to marks as to losses.
    Ect0 = 0b10,
    /// ECT(1).
    Ect1 = 0b01,
    /// A router has marked the packet as having met congestion.
    Ce = 0b11,
}

impl EcnCodepoint {
    /// The codepoint in the two lowest of `bits`, if any.
    pub fn from_bits(bits: u8) -> Option<Self> {
        [Self::Ect0, Self::Ect1, Self::Ce].into_iter().find(|codepoint| *codepoint as u8 == bits & 0b11)
    }
}

/// How many packets have arrived with each codepoint.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct EcnCounts {
    pub(crate) ect0: u64,
    pub(crate) ect1: u64,
    pub(crate) ce: u64,
}

impl EcnCounts {
    pub(crate) fn add(&mut self, codepoint: EcnCodepoint) {
        *match codepoint {
            EcnCodepoint::Ect0 => &mut self.ect0,
            EcnCodepoint::Ect1 => &mut self.ect1,
            EcnCodepoint::Ce => &mut self.ce,
        } += 1;
    }
}

/// Decides whether 1-RTT packets are marked.
#[derive(Debug, Default)]
pub(crate) struct EcnSender {
    validation: Validation,
    marked: u64,
    /// Whether a client's newest packet was marked, once any has been.
    client_marks: Option<bool>,
    reported: EcnCounts,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Validation {
    #[default]
    Testing,
    Capable,
    /// It was capable until it fell silent. Once unmarked packets are answered, it is tested again.
    Paused,
    Failed,
}

impl EcnSender {
    pub(crate) fn codepoint(&self) -> Option<EcnCodepoint> {
        let may_mark = matches!(self.validation, Validation::Testing | Validation::Capable);
        (may_mark && self.client_marks != Some(false)).then_some(EcnCodepoint::Ect0)
    }

    /// A server stops marking when its client does. It may be sending only acknowledgements, whose loss it cannot see.
    pub(crate) fn follow_client(&mut self, is_marked: bool) {
        if is_marked || self.client_marks.is_some() {
            self.client_marks = Some(is_marked);
        }
    }

    pub(crate) fn on_marked(&mut self) {
        self.marked += 1;
    }

    /// Takes in an ACK frame with a new largest number, which newly acknowledges `marked` marked packets. Returns
    /// how many more have met congestion (RFC 9000 section 13.4.2.1).
    pub(crate) fn on_ack(&mut self, marked: u64, counts: Option<EcnCounts>) -> u64 {
        let (old, new) = (self.reported, counts.unwrap_or(self.reported));
        let is_sound = new.ect0 >= old.ect0
            && new.ce >= old.ce
            && new.ect1 == 0
            && new.ect0 + new.ce <= self.marked
            && new.ect0 + new.ce >= old.ect0 + old.ce + marked;
        if !is_sound || self.validation == Validation::Failed {
            self.validation = Validation::Failed;
            return 0;
        }
        if self.validation == Validation::Paused {
            self.validation = Validation::Testing;
        } else if marked > 0 {
            self.validation = Validation::Capable;
        }
        self.reported = new;
        new.ce - old.ce
    }

    /// Packets have gone unanswered. The path may be dropping marked packets, also if it once delivered them.
    pub(crate) fn on_silence(&mut self) {
        self.validation = match self.validation {
            Validation::Capable | Validation::Paused => Validation::Paused,
            Validation::Testing | Validation::Failed => Validation::Failed,
        };
    }

    pub(crate) fn on_new_path(&mut self) {
        self.validation = Validation::Testing;
    }
}
