//! How far a connection's reading may get ahead of its running, and what becomes of the excess.
//!
//! Usually reading stays only a little ahead, so a fast writer is slowed and loses nothing. But a stock
//! client writes a whole pipeline before it reads any reply, and sends it all again if a write times
//! out. So a connection whose commands have stalled goes on reading, while there is room. Some
//! libraries have one timeout for the whole write, so one that has been slowed for a second is read
//! ahead too, however well its commands advance. That input is read *early*. It has a room of its own,
//! and its time does not run until it would have been read anyway.
//!
//! When that room is full too, and the stall is one that may last, its oldest unstarted commands are
//! *shed* to make room for more. Only their kinds are kept, and each is refused when its turn comes.
//! So are those of a library that is known to time its whole write, once half of that time has gone.
//!
//! In an outage, another client's commands are shed only once their time is up, and its reading waits
//! for that. It still writes a whole room's worth in each timeout. In a crowded thread that would be too little.

use std::collections::VecDeque;
use std::time::Duration;

use hashbrown::HashMap;
use tidemark_command::{SPECS, Spec};
use tidemark_dpr::{ShardId, Time};

use super::catalog::Verb;
use super::chain::is_chain_word;
use super::conversation::Conversation;
use super::deadlines::with_grace;
use super::keyword::Keyword;
use super::limits::KEPT_DEPTH;
use super::port::Port;
use super::refusal::{Halt, Refusal};
use super::resp::ProtocolError;
use super::setup::{Setup, is_exec};
use super::turn::Turn;

pub const USUAL_READ_AHEAD_BYTES: usize = 64 << 10;
pub const MAX_READ_AHEAD_BYTES: usize = 64 << 20;
/// Reading stops at this many runs of shed commands, or a client that only writes would add to them
/// without end. They then take 16 MiB.
const MAX_SHED_RUNS: usize = 3 << 20;
/// Commands have stalled if less than this much of them has started in that time. A peer can write
/// again only once a good part of its socket's buffer is free, so a trickle is no better than a stop.
const PROGRESS_BYTES: usize = 512 << 10;
const STALL: Duration = Duration::from_secs(1);
/// Half of the default timeout for a whole write. The other half is for reading the rest.
const MAX_SLOWED: Duration = Duration::from_millis(2500);
/// How often a connection that is not being read, or is read early, looks at why.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Intake {
    /// Set while it must [queue](crate::fair_queue): the input past which it is not usually read.
    paced_bytes: Option<usize>,
    /// When the client was first kept from writing, since all its commands were last answered.
    slowed_at: Option<Time>,
    /// When commands last made progress, and how much of them has started since.
    progress: Option<(Time, usize)>,
    has_stalled: bool,
    /// Its client has been slowed for so long that it may give up the write.
    may_give_up: bool,
    reads_far_ahead: bool,
    /// Set while commands are shed: how much input is kept.
    kept_bytes: Option<usize>,
    /// Set while the excess may not be shed yet: when the next command is due.
    sheds_at: Option<Time>,
    review_at: Option<Time>,
}

/// What holds up a connection's commands.
#[derive(Clone, Copy)]
pub struct Hindrance {
    /// Its replies wait for the client to read them.
    pub is_backlogged: bool,
    /// The next command has waited for its whole timeout.
    pub is_overdue: bool,
    /// A command waits for data.
    pub is_blocked: bool,
    /// An earlier command has lately timed out.
    pub has_timed_out: bool,
    /// Its client may send them all again if it cannot soon finish writing them.
    pub may_resend: bool,
    /// It is known to, and its commands run only as fast as they commit.
    pub must_be_read: bool,
}

impl Intake {
    #[inline]
    pub fn wants_more(&self, unread: usize) -> bool {
        unread < self.usual_bytes()
            || (self.reads_far_ahead && (unread < MAX_READ_AHEAD_BYTES || self.reads_early()))
            || (self.kept_bytes.is_some() && self.sheds_at.is_none())
    }

    #[inline]
    fn usual_bytes(&self) -> usize {
        self.paced_bytes.unwrap_or(USUAL_READ_AHEAD_BYTES)
    }

    #[inline]
    pub fn reads_early(&self) -> bool {
        self.may_give_up && !self.has_stalled
    }

    #[inline]
    pub fn note_started(&mut self, bytes: usize) {
        if let Some((_, started)) = &mut self.progress {
            *started += bytes;
        }
    }

    /// The input is empty. Unless all is answered too, the client may be in the middle of a pipeline.
    #[inline]
    pub fn restart(&mut self, turn: &Turn, is_all_answered: bool) {
        let slowed_at = self.slowed_at.filter(|_| !is_all_answered);
        *self = Intake { slowed_at, paced_bytes: paced_bytes(turn), ..Intake::default() };
    }

    /// The client is reading its replies, so it is not stuck in a write.
    pub fn note_reading(&mut self) {
        self.kept_bytes = None;
    }

    /// Decides how far to read. Returns how much input to keep, if the rest must be shed.
    pub fn review(&mut self, turn: &Turn, unread: usize, why: Hindrance) -> Option<usize> {
        let now = turn.now.time;
        self.paced_bytes = paced_bytes(turn);
        self.progress.take_if(|(_, started)| *started >= PROGRESS_BYTES);
        let is_slow = now >= self.progress.get_or_insert((now, 0)).0 + STALL;
        self.slowed_at = self.slowed_at.or((unread >= self.usual_bytes()).then_some(now));
        self.may_give_up |= why.may_resend && self.slowed_at.is_some_and(|at| now >= at + STALL);
        self.has_stalled |= is_slow || why.is_backlogged || why.is_blocked;
        self.reads_far_ahead = (self.has_stalled && turn.holdings.admits_read_ahead())
            || (self.reads_early() && turn.holdings.admits_early_input());

        let kept_bytes = self.kept_bytes.take();
        self.sheds_at = None;
        let is_full = !self.wants_more(unread);
        let may_last = why.has_timed_out || (why.is_backlogged && why.is_overdue);
        let is_late = self.may_give_up && self.slowed_at.is_some_and(|at| now >= at + MAX_SLOWED);
        if is_late && why.must_be_read {
            self.kept_bytes = kept_bytes.or(is_full.then_some(unread));
        } else if is_slow && is_full && (may_last || (kept_bytes.is_some() && why.is_backlogged)) {
            self.kept_bytes = kept_bytes.or(Some(unread));
        } else if is_slow && (why.has_timed_out || why.is_backlogged) {
            self.kept_bytes = kept_bytes;
        }
        let next = self.review_at.filter(|&at| at > now).unwrap_or(now + REVIEW_EVERY);
        // The time of early input starts with a stall, so that must be seen even if all has been read.
        self.review_at = (!self.wants_more(unread) || self.reads_early()).then_some(next);
        self.kept_bytes.filter(|_| is_full)
    }

    /// Nothing more is read until then.
    pub fn put_off_shedding(&mut self, until: Time) {
        self.sheds_at = Some(until);
    }

    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        self.review_at.into_iter().chain(self.sheds_at).min()
    }
}

/// A read brings one share, so this keeps the input under one and a half.
#[inline]
fn paced_bytes(turn: &Turn) -> Option<usize> {
    turn.share.map(|share| share.bytes / 2)
}

/// All that is kept of a command that was shed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shed {
    /// These five still take effect, or the commands around them would mean something else.
    Multi,
    MultiChain,
    Discard,
    Reset,
    Quit,
    Data,
    /// A write that may be a repeat. Others count as `Data`, so that their runs stay long.
    RepeatedWrite,
    Exec,
    /// `SESSION DO` or `RETRY`, which may be a repeat of one that ran.
    Token,
    TokenExec,
    Setup(Setup),
    Other,
}

impl Shed {
    /// `args` may be only the first of the command's.
    pub fn of(args: &[&[u8]], is_whole: bool, may_be_repeat: bool) -> Shed {
        let is_token = |word| matches!(Keyword::of(word).bytes(), b"DO" | b"RETRY");
        let Some((name, rest)) = args.split_first() else { return Shed::Data };
        match (Verb::named(name).filter(|verb| !verb.is_data()), rest) {
            (Some(Verb::Multi), []) if is_whole => Shed::Multi,
            (Some(Verb::Multi), [word]) if is_whole && is_chain_word(word) => Shed::MultiChain,
            (Some(Verb::Discard), []) if is_whole => Shed::Discard,
            (Some(Verb::Reset), []) if is_whole => Shed::Reset,
            (Some(Verb::Quit), _) => Shed::Quit,
            (Some(Verb::Exec), _) => Shed::Exec,
            _ if is_exec(args) => Shed::TokenExec,
            (Some(Verb::Session), [word, ..]) if is_token(word) => Shed::Token,
            (Some(_), _) => Setup::of(args).map_or(Shed::Other, Shed::Setup),
            (None, _) if may_be_repeat && is_write(name) => Shed::RepeatedWrite,
            (None, _) => Shed::Data,
        }
    }

    /// The whole command, if it still takes effect.
    pub fn words(self) -> Option<&'static [&'static [u8]]> {
        match self {
            Shed::Multi => Some(&[b"MULTI"]),
            Shed::MultiChain => Some(&[b"MULTI", b"CHAIN"]),
            Shed::Discard => Some(&[b"DISCARD"]),
            Shed::Reset => Some(&[b"RESET"]),
            Shed::Quit => Some(&[b"QUIT"]),
            Shed::Data | Shed::RepeatedWrite | Shed::Exec | Shed::Other => None,
            Shed::Token | Shed::TokenExec | Shed::Setup(_) => None,
        }
    }
}

fn is_write(name: &[u8]) -> bool {
    let spec = SPECS.iter().find(|spec| name.eq_ignore_ascii_case(spec.name.as_bytes()));
    spec.is_some_and(Spec::is_write) || is_chain_word(name)
}

/// The commands that have been shed and not yet refused. They come before all that is in the input.
#[derive(Default)]
pub struct ShedCommands {
    /// Runs of one kind, oldest first.
    runs: VecDeque<(Shed, u16)>,
    /// What followed them, if it was no command. All later input is discarded.
    pub error: Option<ProtocolError>,
}

impl ShedCommands {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.error.is_none()
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.runs.len() >= MAX_SHED_RUNS
    }

    pub fn push(&mut self, shed: Shed) {
        match self.runs.back_mut() {
            Some((last, count)) if *last == shed && *count < u16::MAX => *count += 1,
            _ => self.runs.push_back((shed, 1)),
        }
    }

    pub fn pop(&mut self) -> Option<Shed> {
        let (shed, count) = self.runs.front_mut()?;
        let shed = *shed;
        *count -= 1;
        if *count == 0 {
            self.runs.pop_front();
        }
        if self.runs.is_empty() {
            self.runs.shrink_to(KEPT_DEPTH);
        }
        Some(shed)
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.runs.capacity() * size_of::<(Shed, u16)>()
    }
}

/// When a connection's commands last timed out.
#[derive(Default)]
pub struct Timeouts {
    latest: Option<Time>,
    /// Until when each such shard is taken to be silent.
    by_shard: HashMap<ShardId, Time>,
}

impl Timeouts {
    #[cold]
    pub fn note(&mut self, turn: &Turn, shard: Option<ShardId>) {
        let until = with_grace(Time(0), turn.now.time, turn.config.op_timeout);
        self.latest = Some(turn.now.time);
        self.by_shard.extend(shard.map(|shard| (shard, until)));
    }

    /// Whether there has been one within the timeout. If not, all are forgotten.
    pub fn is_recent(&mut self, turn: &Turn) -> bool {
        if self.latest.take_if(|at| *at + turn.config.op_timeout < turn.now.time).is_some() {
            self.by_shard = HashMap::new();
        }
        self.latest.is_some()
    }

    /// Whether a command is overdue, and its shard has just let another time out. It then
    /// gets no more time, or a long pipeline would take a quarter of the timeout for each few commands.
    #[inline]
    pub fn rules_out(&self, shard: ShardId, overdue_at: Option<Time>) -> bool {
        overdue_at.is_some_and(|now| self.by_shard.get(&shard).is_some_and(|&until| now < until))
    }
}

impl Conversation {
    /// Answers a command that was shed.
    #[cold]
    pub fn refuse_shed(&mut self, turn: &mut Turn, shed: Shed) {
        if let Some(words) = shed.words() {
            self.execute(turn, words);
            return;
        }
        let is_data =
            matches!(shed, Shed::Data | Shed::RepeatedWrite) || self.transaction.is_some();
        let mut is_write = shed == Shed::RepeatedWrite;
        if let Some(transaction) = &mut self.transaction {
            transaction.has_write |= is_write;
            is_write = transaction.has_write;
        } else {
            // It may end a transaction whose `MULTI` went on another connection.
            is_write |= shed == Shed::Exec;
        }
        // `EXECABORT` would say that it never ran, and with a token an earlier attempt may have.
        self.transaction.iter_mut().for_each(|transaction| transaction.shed());
        let cause = if self.stopping.is_some() { Refusal::Stopping } else { Refusal::NoRoom };
        let refusal = if matches!(shed, Shed::Token | Shed::TokenExec) {
            Refusal::InDoubt
        } else if is_data && self.port == Port::Session {
            self.refusal_if_halted(turn).unwrap_or_else(|| {
                let refusal = self.of_attempt(cause.clone(), is_write);
                self.halt = Some(Halt::after(&refusal, self.ports));
                cause
            })
        } else {
            cause
        };
        let setup = if let Shed::Setup(setup) = shed { Some(setup) } else { None };
        let is_exec = matches!(shed, Shed::Exec | Shed::TokenExec);
        self.refuse_as(setup, is_exec, self.of_attempt(refusal, is_write));
    }
}
