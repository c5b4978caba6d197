//! An edge's ties to the others that share its port.

use std::sync::Arc;
use std::time::Duration;

use larkwire::Server;
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::timeout;

use super::line::Line;
use super::message::Note;
use crate::cache::Cache;

const PULSE_GAP: Duration = Duration::from_millis(500);
/// An elder that hangs keeps all packets from its heir. Gaps are counted, so that a pause of both is not held against it.
const SILENT_GAPS: u32 = 20;

pub(crate) struct Kin {
    /// The youngest is first. Only the first that lives is read, since it reads the next.
    elders: Vec<Line>,
    to_elder: UnboundedSender<Note>,
    to_heir: Mutex<Option<UnboundedSender<Note>>>,
}

/// The tie to an heir, and what waits to be sent on it.
pub(crate) struct Heir {
    tie: Line,
    pub(super) notes: UnboundedReceiver<Note>,
}

/// How the tie to an heir ends.
pub(super) enum Parting {
    Died,
    Stopping,
    Deposed,
}

impl Kin {
    /// Also returns the notes for [`attend_to_elders`](Self::attend_to_elders).
    pub(crate) fn new(elders: Vec<Line>, cache: &Cache) -> (Arc<Self>, UnboundedReceiver<Note>) {
        let (to_elder, notes) = unbounded_channel();
        let kin = Arc::new(Self { elders, to_elder, to_heir: Mutex::default() });
        let watcher = kin.clone();
        cache.watch_removals(move |removal| {
            watcher.tell_heir(Note::Removal(removal.clone()));
            _ = watcher.to_elder.send(Note::Removal(removal));
        });
        (kin, notes)
    }

    /// Keeps the elders from taking this edge's exit for its death.
    pub(crate) fn announce_stop(&self) {
        self.elders.iter().for_each(|tie| tie.send_at_once(&Note::Stopping(())));
    }

    pub(crate) async fn attend_to_elders(
        &self,
        mut notes: UnboundedReceiver<Note>,
        server: &Server,
        cache: &Cache,
    ) {
        for (elder, tie) in self.elders.iter().enumerate() {
            let listen = async {
                let mut silent_gaps = 0;
                while silent_gaps < SILENT_GAPS {
                    match timeout(PULSE_GAP, tie.receive()).await {
                        Err(_) => silent_gaps += 1,
                        Ok(Err(_)) => return,
                        Ok(Ok(note)) => {
                            silent_gaps = 0;
                            if let Note::Removal(removal) = &note {
                                cache.repeat_removal(removal).await;
                                self.tell_heir(note);
                            }
                        }
                    }
                }
                tracing::warn!("the earlier edge hangs, so this one goes on without it");
                tie.send_at_once(&Note::Deposed(()));
                server.disown(elder);
            };
            let speak = async {
                while let Some(note) = notes.recv().await {
                    _ = tie.send(&note).await;
                }
            };
            tokio::select! {
                () = listen => {}
                () = speak => {}
            }
        }
    }

    pub(super) fn elders(&self) -> &[Line] {
        &self.elders
    }

    pub(super) fn adopt(&self, tie: Line) -> Heir {
        let (to_heir, notes) = unbounded_channel();
        *self.to_heir.lock() = Some(to_heir);
        Heir { tie, notes }
    }

    /// An heir passes the tie to its own, so it has died only if all of them have.
    pub(super) async fn attend_to_heir(&self, heir: &mut Heir, cache: &Cache) -> Parting {
        let Heir { tie, notes } = heir;
        let listen = async {
            loop {
                match tie.receive().await {
                    Err(_) => return Parting::Died,
                    Ok(Note::Stopping(())) => return Parting::Stopping,
                    Ok(Note::Deposed(())) => return Parting::Deposed,
                    Ok(Note::Removal(removal)) => {
                        cache.repeat_removal(&removal).await;
                        _ = self.to_elder.send(Note::Removal(removal));
                    }
                    Ok(_) => {}
                }
            }
        };
        let speak = async {
            loop {
                let note = timeout(PULSE_GAP, notes.recv()).await.ok().flatten();
                _ = tie.send(&note.unwrap_or(Note::Pulse(()))).await;
            }
        };
        tokio::select! {
            parting = listen => parting,
            never = speak => never,
        }
    }

    fn tell_heir(&self, note: Note) {
        if let Some(heir) = &*self.to_heir.lock() {
            _ = heir.send(note);
        }
    }
}
