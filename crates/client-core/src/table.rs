//! Everything that the core has been asked and has not completed: one entry for each busy session.
//!
//! Entries are reused newest first, and keep their command buffers, so a request allocates nothing.

use std::mem::{forget, replace};
use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};

use tidemark_dpr::cache::{prefetch, prefetch_bytes};
use tidemark_dpr::{
    ChainNumber, Edge, Frontier, Session, SessionId, ShardId, Stamp, Time, Version, WorldLine,
};
use tidemark_proto::{Link, Moment, Point, ReplyLimit};

use super::{Failure, Lent, OnDeferral};

/// A free entry keeps a command buffer of up to this size.
const MAX_KEPT_COMMAND_BYTES: usize = 4096;
const RESERVED_COMMAND_BYTES: usize = 64;
/// Enough for a `SET` of a small value.
const PREFETCHED_COMMAND_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key(NonZeroU32);

impl Key {
    #[inline(always)]
    pub fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

pub struct Pending<T> {
    pub session: Session,
    /// See [`Lent`](super::Lent).
    pub seen: Option<Point>,
    /// `None` only in a free entry.
    tag: Option<T>,
    pub deadline: Option<Time>,
    pub place: Place,
    pub goal: Goal,
}

pub enum Goal {
    Run(Run),
    /// The session is wholly committed.
    Commit,
    /// The session's standing is known.
    Decide,
}

impl Goal {
    /// For a failure that says that it did not run. The answer to a retry says no such thing.
    pub fn unless_it_may_have_run(&self, failure: Failure) -> Failure {
        match self {
            Goal::Run(run) if run.is_doubtful() && run.kind != Kind::Retry => Failure::InDoubt,
            _ => failure,
        }
    }
}

pub struct Run {
    pub shard: ShardId,
    pub operations: u32,
    pub kind: Kind,
    /// For [`Mode::Read`](super::Mode::Read), whose kind is `Native`.
    pub asks_last_change: bool,
    /// Set if it is a chain. It tells that from the client's others.
    pub chain: Option<NonZeroU32>,
    /// Whether it is one of the meter's samples.
    pub is_timed: bool,
    /// Whether it has had to wait for [`Until::Turn`].
    pub was_deferred: bool,
    /// For [`Kind::OneChain`]: its shard has doubted a repeat, so it is now sent as a retry.
    pub was_doubted: bool,
    /// While it is parked [`Until::Closed`]: that is another chain, which has its name.
    pub is_behind_name: bool,
    /// It may still get its reply, but is never sent again.
    pub is_withdrawn: bool,
    pub on_deferral: OnDeferral,
    /// As in its [`Origin`](super::Origin).
    pub client: Option<u32>,
    /// It is a chain in doubt that may no longer begin, and its home is to record that.
    pub is_cancelled: bool,
    /// No attempt may start after this, whoever is still there.
    pub begin_by: Moment,
    pub lateness: Lateness,
    /// The low bits of its shard's cut when it first had to wait in its lane.
    pub waits_since: Option<u16>,
    pub reply_limit: ReplyLimit,
    pub stamp: Stamp,
    /// The world-line of the token, for [`Kind::Token`].
    pub made_in: WorldLine,
    pub ticket: Option<Ticket>,
    /// The latest world-line in which an attempt of ours went unanswered.
    pub unanswered_in: Option<WorldLine>,
    /// Whether a rollback came after such an attempt. Others may have seen that one run, though its
    /// shard no longer knows of it.
    pub may_be_undone: bool,
    /// For [`Mode::Plain`](super::Mode::Plain).
    pub is_plain: bool,
    /// A retry's answer, which counts only once it is committed.
    pub held: Option<Box<Held>>,
}

impl Run {
    /// Whether some attempt may have run, or may yet.
    #[inline(always)]
    pub fn is_doubtful(&self) -> bool {
        self.unanswered_in.is_some() || self.kind == Kind::Retry
    }
}

/// What the last attempt was told, if it was late and no other has followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lateness {
    None,
    Refused,
    /// The worker has its commands, under its ticket.
    Kept,
}

/// A [`Mode`](super::Mode) without its stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Native,
    /// A chain in native mode, whose receipt is kept in a name made for it.
    OneChain,
    Token,
    Retry,
}

impl Kind {
    /// Whether this client chooses the stamp, and nobody else can repeat the request.
    #[inline(always)]
    pub fn is_ours(self) -> bool {
        matches!(self, Kind::Native | Kind::OneChain)
    }
}

/// What names a request to its shard, in every attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub slot: u16,
    pub serial: u64,
}

pub struct Held {
    pub worldline: WorldLine,
    pub at: Edge,
    pub replies: super::Replies,
}

impl Held {
    pub fn is_committed(&self, frontier: &Frontier) -> bool {
        let Edge { shard, version } = self.at;
        frontier.cut_of(self.worldline).is_some_and(|cut| cut.covers(shard, version))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Only while it is being moved.
    Nowhere,
    InLane,
    InFlight(Link, WorldLine),
    Parked(Until),
    /// Until its session's last request, on this shard, is mirrored or committed.
    AwaitsMirror(ShardId),
}

/// What a parked entry waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Until {
    /// A first view, a new world-line, or a fence.
    Decided,
    Committed(ShardId, Version),
    Confirmed(u64),
    /// Word that this chain of this shard has closed.
    Closed(ShardId, ChainNumber, WorldLine),
    /// A new [sighting](super::Sighting) of this client.
    Seen(u32),
    /// Its turn among the requests that this shard had no time for.
    /// Each limit on replies has a queue, so a crowd with one size of reply holds up no other.
    Turn(ShardId, ReplyLimit),
}

impl<T> Pending<T> {
    #[inline(always)]
    pub fn tag(&self) -> &T {
        self.tag.as_ref().expect("the key is live")
    }

    #[inline(always)]
    pub fn run(&mut self) -> &mut Run {
        match &mut self.goal {
            Goal::Run(run) => run,
            Goal::Commit | Goal::Decide => unreachable!("only requests enter lanes"),
        }
    }
}

/// It is filled and emptied field by field. Moving it whole would copy it twice.
#[repr(align(64))]
struct Entry<T> {
    pending: Pending<T>,
    commands: Vec<u8>,
}

pub struct Table<T> {
    entries: Vec<Entry<T>>,
    free: Vec<Key>,
    command_bytes: usize,
}

impl<T> Table<T> {
    pub fn new() -> Self {
        Table { entries: Vec::new(), free: Vec::new(), command_bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.entries.len() - self.free.len()
    }

    #[inline(always)]
    pub fn command_bytes(&self) -> usize {
        self.command_bytes
    }

    #[inline(always)]
    pub fn insert(
        &mut self,
        Lent { session, seen }: Lent,
        tag: T,
        deadline: Option<Time>,
        goal: Goal,
        commands: &[u8],
    ) -> Key {
        let key = self.free.pop().unwrap_or_else(|| self.grow(0));
        if let [.., after_next, next] = self.free[..] {
            self.prefetch(after_next);
            prefetch_bytes(self.entries[next.index()].commands.as_ptr(), PREFETCHED_COMMAND_BYTES);
        }
        let entry = &mut self.entries[key.index()];
        let pending = &mut entry.pending;
        // What a free entry holds owns no memory, so it need not be read to be dropped.
        forget(replace(&mut pending.session, session));
        forget(pending.tag.replace(tag));
        forget(replace(&mut pending.goal, goal));
        (pending.seen, pending.deadline, pending.place) = (seen, deadline, Place::Nowhere);
        entry.commands.extend_from_slice(commands);
        self.command_bytes += commands.len();
        key
    }

    #[inline(always)]
    pub fn prefetch(&self, key: Key) {
        prefetch(&self.entries[key.index()]);
    }

    pub fn keys(&self) -> Vec<Key> {
        let numbers = (1..).zip(&self.entries).filter(|(_, entry)| entry.pending.tag.is_some());
        numbers.filter_map(|(number, _)| NonZeroU32::new(number)).map(Key).collect()
    }

    /// Those of a free entry are empty.
    pub fn all_commands(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.entries.iter_mut().map(|entry| &mut entry.commands[..])
    }

    #[inline]
    pub fn commands_mut(&mut self, key: Key) -> &mut [u8] {
        &mut self.entries[key.index()].commands
    }

    pub fn all_pending(&mut self) -> impl Iterator<Item = &mut Pending<T>> {
        self.entries.iter_mut().map(|entry| &mut entry.pending).filter(|it| it.tag.is_some())
    }

    /// Makes entries until there are `count`, to be used only after those that there are.
    pub fn reserve(&mut self, count: usize) {
        let missing = count.saturating_sub(self.entries.len());
        self.entries.reserve_exact(missing);
        let keys: Vec<_> = (0..missing).map(|_| self.grow(RESERVED_COMMAND_BYTES)).collect();
        self.free.splice(..0, keys.into_iter().rev());
    }

    #[cold]
    fn grow(&mut self, command_bytes: usize) -> Key {
        let (session, place, goal) = (Session::new(SessionId(0)), Place::Nowhere, Goal::Decide);
        let pending = Pending { session, seen: None, tag: None, deadline: None, place, goal };
        self.entries.push(Entry { pending, commands: Vec::with_capacity(command_bytes) });
        let count = u32::try_from(self.entries.len()).ok().and_then(NonZeroU32::new);
        Key(count.expect("fewer than four billion sessions are busy"))
    }

    #[inline(always)]
    pub fn remove(&mut self, key: Key) -> (Session, T) {
        let entry = &mut self.entries[key.index()];
        self.command_bytes -= entry.commands.len();
        if entry.commands.capacity() > MAX_KEPT_COMMAND_BYTES {
            entry.commands = Vec::new();
        }
        entry.commands.clear();
        self.free.push(key);
        let Pending { session, tag, goal, .. } = &mut entry.pending;
        *goal = Goal::Decide;
        (replace(session, Session::new(SessionId(0))), tag.take().expect("a key is removed once"))
    }

    #[inline(always)]
    pub fn with_commands(&mut self, key: Key) -> (&mut Pending<T>, &[u8]) {
        let entry = &mut self.entries[key.index()];
        assert!(entry.pending.tag.is_some(), "the key is live");
        (&mut entry.pending, &entry.commands)
    }
}

impl<T> Index<Key> for Table<T> {
    type Output = Pending<T>;

    #[inline(always)]
    fn index(&self, key: Key) -> &Pending<T> {
        let pending = &self.entries[key.index()].pending;
        assert!(pending.tag.is_some(), "the key is live");
        pending
    }
}

impl<T> IndexMut<Key> for Table<T> {
    #[inline(always)]
    fn index_mut(&mut self, key: Key) -> &mut Pending<T> {
        self.with_commands(key).0
    }
}
