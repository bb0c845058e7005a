//! The supervisor's side: it gives every child the newest credentials, and knows who has them.
//!
//! Each child has a thread that writes to it and one that reads from it, so one that is paused holds up
//! only the answers to edits. When it goes on it gets the newest revision, and none in between.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use tidemark_gateway::Edit;

use super::{Credentials, Edited, Kind, ToChild, ToSupervisor, receive, send, spawn};

#[derive(Clone, Default)]
pub(crate) struct Publisher(Arc<(Mutex<State>, Condvar)>);

/// What a child is started with.
pub(crate) struct Subscription {
    pub first: Arc<Credentials>,
    pub socket: UnixStream,
}

/// Which child asked for an edit, and its number for it.
#[derive(Clone, Copy)]
pub(super) struct Asker {
    child: u64,
    number: u64,
}

#[derive(Default)]
struct State {
    credentials: Arc<Credentials>,
    children: BTreeMap<u64, Child>,
    started: u64,
    /// The log file of `up` has only what children write.
    logs_through_child: bool,
    /// Each child bounds how many of its own are unanswered.
    edits: VecDeque<(Asker, Edit)>,
    /// Why each kind of file is being refused.
    mistakes: BTreeMap<Kind, String>,
    /// Hears of each change to the credentials or the mistakes.
    on_change: Option<Box<dyn Fn() + Send>>,
}

impl State {
    /// The newest revision that every process which admits clients has.
    fn taken_by_all(&self) -> u64 {
        let taken = self.children.values().filter(|it| it.admits_clients).map(|it| it.taken);
        taken.min().unwrap_or(self.credentials.revision)
    }
}

struct Child {
    admits_clients: bool,
    /// Revisions.
    sent: u64,
    taken: u64,
    /// Each is due once all have taken its revision.
    answers: VecDeque<(u64, ToChild)>,
}

impl Publisher {
    pub(super) fn new(logs_through_child: bool, on_change: Box<dyn Fn() + Send>) -> Publisher {
        let state = State { logs_through_child, on_change: Some(on_change), ..State::default() };
        Publisher(Arc::new((Mutex::new(state), Condvar::new())))
    }

    pub(super) fn mistakes(&self) -> BTreeMap<Kind, String> {
        self.lock().mistakes.clone()
    }

    /// `None` if the files of this kind are in force. A new mistake is logged.
    pub(super) fn note_mistake(&self, kind: Kind, why: Option<String>) {
        let mut state = self.lock();
        let earlier = state.mistakes.remove(&kind);
        state.mistakes.extend(why.clone().map(|why| (kind, why)));
        if earlier == why {
            return;
        }
        state.on_change.iter().for_each(|tell| tell());
        drop(state);
        // One about a certificate may give the time, and so be new at each reading.
        let is_repeat = earlier.is_some() && matches!(kind, Kind::Certificates(_));
        let Some(why) = why.filter(|_| !is_repeat) else { return };
        let text = format!("{why}; until then nothing changes");
        tracing::error!("{text}");
        self.update(|state| {
            if let Some(child) = state.children.values_mut().find(|_| state.logs_through_child) {
                child.answers.push_front((0, ToChild::Mistake(text)));
            }
        });
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().expect("nobody panics with it")
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.lock());
        self.0.1.notify_all();
    }

    pub(super) fn credentials(&self) -> Arc<Credentials> {
        self.lock().credentials.clone()
    }

    /// Makes the next revision.
    pub(super) fn publish(&self, change: impl FnOnce(&mut Credentials)) {
        self.update(|state| {
            let credentials = Arc::make_mut(&mut state.credentials);
            credentials.revision += 1;
            change(credentials);
            state.on_change.iter().for_each(|tell| tell());
        });
    }

    /// For a child that is about to start. It ends when every copy of its socket has been closed.
    pub fn subscribe(&self, admits_clients: bool) -> io::Result<Subscription> {
        let (reader, socket) = UnixStream::pair()?;
        let (writer, mut state) = (reader.try_clone()?, self.lock());
        state.started += 1;
        let (id, first) = (state.started, state.credentials.clone());
        let [listener, teller] = [self.clone(), self.clone()];
        spawn("access-in", move || listener.listen(id, reader))?;
        let (sent, answers) = (first.revision, VecDeque::new());
        state.children.insert(id, Child { admits_clients, sent, taken: sent, answers });
        spawn("access-out", move || {
            _ = std::iter::from_fn(|| teller.next_for(id)).try_for_each(|it| send(&writer, &it));
        })?;
        Ok(Subscription { first, socket })
    }

    fn listen(&self, child: u64, socket: UnixStream) {
        for message in receive(socket) {
            self.update(|state| match message {
                ToSupervisor::Taken(revision) => {
                    state.children.entry(child).and_modify(|it| it.taken = revision);
                }
                ToSupervisor::Edit(number, edit) => {
                    state.edits.push_back((Asker { child, number }, edit));
                }
            });
        }
        self.update(|state| _ = state.children.remove(&child));
    }

    /// Waits until there is something to tell a child, or it has ended.
    fn next_for(&self, id: u64) -> Option<ToChild> {
        let mut state = self.lock();
        loop {
            let with_all = state.taken_by_all();
            let State { credentials, children, .. } = &mut *state;
            let child = children.get_mut(&id)?;
            if std::mem::replace(&mut child.sent, credentials.revision) < credentials.revision {
                return Some(ToChild::Credentials(credentials.clone()));
            }
            if child.answers.front().is_some_and(|&(revision, _)| revision <= with_all) {
                return child.answers.pop_front().map(|(_, answer)| answer);
            }
            state = self.0.1.wait(state).expect("nobody panics with it");
        }
    }

    pub(super) fn next_edit(&self) -> (Asker, Edit) {
        let waited = self.0.1.wait_while(self.lock(), |it| it.edits.is_empty());
        waited.expect("nobody panics with it").edits.pop_front().expect("it was waited for")
    }

    /// Returns whether all came to have what has been published so far.
    pub(super) fn await_all_taken(&self, timeout: Duration) -> bool {
        let revision = self.credentials().revision;
        let waited =
            self.0.1.wait_timeout_while(self.lock(), timeout, |it| it.taken_by_all() < revision);
        !waited.expect("nobody panics with it").1.timed_out()
    }

    /// The answer leaves once all have what has been published so far.
    pub(super) fn answer(&self, Asker { child, number }: Asker, edited: Edited) {
        self.update(|state| {
            let answer = (state.credentials.revision, ToChild::Edited(number, edited));
            state.children.entry(child).and_modify(|it| it.answers.push_back(answer));
        });
    }
}
