//! A session behind a handle. A call takes it out of its slot, so a second call finds it busy.

use std::any::Any;
use std::cell::Cell;
use std::ffi::CString;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidemark_client::{
    ActionLog, Chain, Error, ErrorKind, Replies, ReplyItem, ReplyReader, Rollback, Session,
};

use crate::handles::{self, lock};
use crate::status::tidemark_status::{self, *};
use crate::status::{Checked, explain, fail};
use crate::values::{Command, Reply, tidemark_reply};

// Owns what this thread's latest call gave it, so that no other thread can free that meanwhile.
thread_local!(static GIVEN: Cell<Option<Arc<dyn Any>>> = const { Cell::new(None) });

/// Lets go of what this thread was last given, and keeps `given` instead.
pub fn keep_for_thread(given: Option<Arc<dyn Any>>) {
    // A thread that is ending has nowhere to keep it, and relies on the session.
    let _ = GIVEN.try_with(|kept| kept.set(given));
}

/// The reply itself if no thread still keeps it, and otherwise a new one.
fn writable(reply: &mut Arc<Reply>) -> &mut Reply {
    if Arc::get_mut(reply).is_none() {
        *reply = Arc::default();
    }
    Arc::get_mut(reply).expect("it is not shared")
}

pub struct Slot {
    state: Mutex<Option<Box<State>>>,
    /// The next call drops the action. So one can be abandoned even while a call has the state.
    is_action_abandoned: AtomicBool,
    /// The next call passes this on to the action's log.
    has_overlapped: AtomicBool,
}

impl Slot {
    pub fn abandon_action(&self) {
        self.is_action_abandoned.store(true, Relaxed);
    }

    pub fn note_overlap(&self) {
        self.has_overlapped.store(true, Relaxed);
    }
}

pub struct State {
    pub session: Session,
    pub timeout: Option<Duration>,
    pub command: Command,
    /// From when it is given until it is sent.
    pub chain: Option<Chain>,
    pub action: Option<ActionLog>,
    /// The outcome of a command whose completion was never collected. It awaits a resolve.
    pub unseen: Option<Outcome>,
    /// The one that the caller has been told of, and has not acknowledged.
    pub rollback: Option<Box<Rollback>>,
    pub token: Option<Arc<CString>>,
    pub reply: Arc<Reply>,
    lost: Option<Arc<Reply>>,
}

#[derive(Clone, Copy)]
pub enum Call {
    Execute,
    Chain,
    EndAction,
    WaitCommitted,
    Resolve,
}

pub enum Outcome {
    Answered(Replies),
    Committed,
    Again,
    NothingInDoubt,
    Failed(Box<Error>),
}

impl Outcome {
    /// Whether it says that a command ran, or may have, and the session will not say so again.
    pub fn is_told_once(&self) -> bool {
        match self {
            Outcome::Answered(_) => true,
            Outcome::Failed(error) => error.kind() == ErrorKind::InDoubt { is_final: true },
            Outcome::Again | Outcome::Committed | Outcome::NothingInDoubt => false,
        }
    }
}

/// The use of a session, which goes back to its slot however the call ends.
pub struct Lease {
    pub id: u64,
    pub slot: Arc<Slot>,
    state: Option<Box<State>>,
}

pub fn open(session: Session, timeout: Option<Duration>) -> u64 {
    let (command, chain, action, unseen, rollback, token, reply, lost) = Default::default();
    let state =
        State { session, timeout, command, chain, action, unseen, rollback, token, reply, lost };
    let state = Mutex::new(Some(Box::new(state)));
    let (is_action_abandoned, has_overlapped) = Default::default();
    handles::insert(Arc::new(Slot { state, is_action_abandoned, has_overlapped }))
}

pub fn lease(id: u64) -> Checked<Lease> {
    let slot = handles::get::<Slot>(id)?;
    let state = lock(&slot.state).take();
    let Some(mut state) = state else {
        slot.note_overlap();
        return Err(fail(TIDEMARK_BUSY, "a session runs one call at a time"));
    };
    if slot.is_action_abandoned.load(Relaxed) {
        slot.is_action_abandoned.store(false, Relaxed);
        state.action = None;
    }
    if slot.has_overlapped.load(Relaxed) {
        slot.has_overlapped.store(false, Relaxed);
        state.action.iter_mut().for_each(ActionLog::note_overlap);
    }
    Ok(Lease { id, slot, state: Some(state) })
}

impl Drop for Lease {
    fn drop(&mut self) {
        *lock(&self.slot.state) = self.state.take();
    }
}

impl Deref for Lease {
    type Target = State;

    fn deref(&self) -> &State {
        self.state.as_ref().expect("it is held until the lease ends")
    }
}

impl DerefMut for Lease {
    fn deref_mut(&mut self) -> &mut State {
        self.state.as_mut().expect("it is held until the lease ends")
    }
}

impl State {
    pub fn check_seen(&self) -> Result<(), Error> {
        self.unseen.as_ref().map_or(Ok(()), |_| Err(Error::Unresolved))
    }

    /// For the calls that would take a loss or the session itself from under an action.
    pub fn check_no_action(&self) -> Checked {
        let busy = "an action has the session; end it or abandon it first";
        self.action.as_ref().map_or(Ok(()), |_| Err(fail(TIDEMARK_BUSY, busy)))
    }

    pub async fn perform(&mut self, call: Call) -> Outcome {
        let attempt = async {
            if let Call::Resolve = call {
                if let Some(outcome) = self.unseen.take() {
                    return Ok(outcome);
                }
                let reply = self.session.resolve_encoded().await.transpose()?;
                return Ok(reply.map_or(Outcome::NothingInDoubt, Outcome::Answered));
            }
            // Whatever comes of this call, only a rollback of the action leaves it open.
            let ending = self.action.take_if(|_| matches!(call, Call::EndAction));
            let has_sent = ending.as_ref().is_some_and(|log| !log.is_empty());
            self.check_seen().map_err(|it| if has_sent { Error::TimedOut } else { it })?;
            if let Some(timeout) = self.timeout {
                self.session.within(timeout);
            }
            if let Some(mut log) = ending {
                if log.on(&mut self.session).finish().await? {
                    return Ok(Outcome::Committed);
                }
                (self.action, self.rollback) = (Some(log), None);
                return Ok(Outcome::Again);
            }
            let (session, command) = (&mut self.session, &self.command);
            let replies = match (call, self.chain.take(), &mut self.action) {
                (Call::Execute, _, None) => session.execute(command).encoded().await,
                (Call::Execute, _, Some(log)) => {
                    Box::pin(log.on(session).execute(command).encoded()).await
                }
                (Call::Chain, Some(chain), None) => session.chain_encoded(&chain).await,
                (Call::Chain, Some(chain), Some(log)) => {
                    Box::pin(log.on(session).chain(&chain).encoded()).await
                }
                (_, _, Some(log)) => {
                    let waited = Box::pin(log.on(session).wait_committed()).await;
                    return waited.map(|()| Outcome::Committed);
                }
                _ => return session.wait_committed().await.map(|()| Outcome::Committed),
            };
            replies.map(Outcome::Answered)
        };
        attempt.await.unwrap_or_else(|error| Outcome::Failed(Box::new(error)))
    }

    /// Gives an outcome to the caller. A wait has no reply.
    pub fn deliver(&mut self, outcome: Outcome) -> Checked<*const tidemark_reply> {
        match outcome {
            Outcome::Answered(encoded) => {
                if let Ok(ReplyItem::Error(text)) = ReplyReader::new(&encoded).next() {
                    return Err(fail(TIDEMARK_COMMAND_ERROR, text));
                }
                let is_chain = self.action.is_none() && self.session.is_last_a_chain();
                let encoded =
                    if is_chain { Chain::check_steps(encoded).map_err(explain)? } else { encoded };
                let unreadable = "the command ran, but its reply is unreadable; check the versions";
                writable(&mut self.reply)
                    .set(encoded)
                    .ok_or_else(|| fail(TIDEMARK_IN_DOUBT_FINAL, unreadable))
            }
            Outcome::Committed => Ok(std::ptr::null()),
            Outcome::Again => {
                Err(fail(TIDEMARK_AGAIN, "a rollback took some of the action; run it again"))
            }
            Outcome::NothingInDoubt => Err(fail(TIDEMARK_NOTHING, "no command is in doubt")),
            Outcome::Failed(error) => Err(self.tell(*error)),
        }
    }

    /// Gives an error to the caller, who may then ask about a rollback and acknowledge it.
    pub fn tell(&mut self, error: Error) -> tidemark_status {
        if let Error::Rollback(rollback) = &error {
            self.rollback = Some(Box::new(rollback.clone()));
        }
        explain(error)
    }

    /// An array with an element for each lost number: its command, or nil if that is not known.
    pub fn list_lost(&mut self, rollback: &Rollback) -> *const tidemark_reply {
        let (mut encoded, count) = (Vec::new(), rollback.lost_numbers().count());
        ReplyItem::Array(count).encode(&mut encoded);
        let mut known = rollback.lost.iter().filter(|it| it.number > rollback.kept).peekable();
        for number in rollback.lost_numbers() {
            let Some(operation) = known.next_if(|operation| operation.number == number) else {
                ReplyItem::Nil.encode(&mut encoded);
                continue;
            };
            let args = operation.args();
            ReplyItem::Array(args.len()).encode(&mut encoded);
            ReplyItem::Bulk(&args[0].to_ascii_uppercase()).encode(&mut encoded);
            args[1..].iter().for_each(|arg| ReplyItem::Bulk(arg).encode(&mut encoded));
        }
        let lost = self.lost.get_or_insert_default();
        let root = writable(lost).set(encoded.into()).expect("it was encoded above");
        keep_for_thread(Some(lost.clone()));
        root
    }
}
