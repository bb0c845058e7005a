//! Commands that may wait for data.
//!
//! One starts only when its connection has nothing else unanswered, and nothing starts behind it. It is
//! then a series of [fetches](fetch). One that finds nothing, or cannot reach its shard, or is rolled back,
//! has not run and has no reply. No fetch starts unless the client is seen to be there.
//!
//! The command has no deadline, so it outlasts any outage for as long as its client does. If the client
//! leaves first, what was popped for it is [put back](put_back), so it may safely ask again.
//!
//! Asking again is not safe if the pipeline has written, or a fetch has taken what cannot be put back.
//! Then the command fails, soon after its own timeout and before its client's. So does a pop whose client
//! sends more after that timeout, since GLIDE gives a call up without leaving.

mod fetch;
pub mod put_back;

use std::time::Duration;

use tidemark_command::{Database, MAX_WAIT_BYTES, Timeout};
use tidemark_dpr::Time;
use tidemark_dpr::probe::planted;
use tidemark_proto::{BlockingHead, Intent};

use self::fetch::{Fate, Fetch, Ran};
use super::dispatch::Step;
use super::{Conversation, Life};
use crate::client::{Presence, RUN_TIMEOUT};
use crate::command::{NotStarted, Refusal, Shed, Start, Wait, encode};
use crate::thread::Turn;

/// How often it fetches without being woken. That finds a link which has silently broken.
const FETCH_EVERY: Duration = Duration::from_secs(2);
/// The same once its time is up, while all that there is to take is meant for earlier waiters.
const LAST_FETCH_EVERY: Duration = Duration::from_millis(10);
/// Clients are told to allow a second more than they ask a command to wait.
const MAX_OVERRUN: Duration = Duration::from_millis(750);
/// The same for a pop whose client has gone on. GLIDE discards a reply that is half a second late.
const PASSED_OVERRUN: Duration = Duration::from_millis(400);

pub struct Blocked {
    pub head: BlockingHead,
    command: Vec<u8>,
    is_write: bool,
    pub token: Option<HeldToken>,
    until: Option<Time>,
    /// When an ordinary command would have been answered, unless its client has proved to wait longer.
    due: Option<Time>,
    /// When what its first fetch took must be answered, if that fetch came back in time.
    first_fetch_due: Option<Time>,
    /// Since its last turn.
    has_new_input: bool,
    /// It is a pop without a token, and its client has sent more since its time ran out.
    is_passed_over: bool,
    /// Set once the gateway is stopping: when the command ends, whatever has become of its fetch.
    stops_at: Option<Time>,
    /// Its pipeline has written, and would be sent again if the connection closed.
    follows_write: bool,
    /// Its first fetch has come to nothing.
    has_waited: bool,
    /// A fetch with a token has gone unanswered, so it may have taken something, or may yet.
    may_have_written: bool,
    /// Since the latest fetch began.
    is_woken: bool,
    /// The last change to its streams when each `$` was given an id, until that is committed.
    pinned_at: Option<Ran>,
    /// How many of its pops their shard has put back before they were claimed.
    lost_claims: u8,
    /// The size that a shard has reported for its reply.
    reply_bytes: usize,
    state: State,
}

#[derive(Clone)]
pub struct HeldToken {
    is_retry: bool,
    pub text: Vec<u8>,
    /// It had expired when the latest fetch began, so nobody else can have used it since.
    pub has_expired: bool,
}

enum State {
    Starting {
        offer_at: Time,
    },
    Fetching(Fetch),
    /// The fetch is an ordinary token call, in the queue.
    FetchingWithToken {
        due: Time,
    },
    Waiting {
        until: Time,
    },
    /// It fetches in its next turn, unless more input comes first. So the socket is polled once more
    /// after the wake-up, and read to its end, where a close would be.
    Checking,
}

enum Progress {
    /// For an event, or its alarm.
    Waits,
    NeedsTurn,
    Done,
}

impl Blocked {
    pub fn wake(&mut self) {
        self.is_woken = true;
    }

    pub fn note_input(&mut self) {
        self.has_new_input = true;
        if let State::Checking = self.state {
            self.state = State::Waiting { until: Time(0) };
        }
    }

    /// Whether its silence is now the client's own choice.
    pub fn has_waited(&self) -> bool {
        self.has_waited
    }

    pub fn held_bytes(&self) -> usize {
        self.command.capacity()
    }

    pub fn reply_bytes(&self) -> usize {
        if let State::Fetching(fetch) = &self.state { fetch.reply_bytes() } else { 0 }
    }

    /// When it must have been answered, if ever.
    fn last_moment(&self) -> Option<Time> {
        let has_taken_for_good = matches!(&self.state, State::Fetching(fetch)
            if self.is_write && fetch.has_found() && !put_back::is_pop(&self.command));
        let limit = self.client_limit().filter(|_| self.follows_write || has_taken_for_good);
        let first_fetch = self.first_fetch_due.filter(|_| has_taken_for_good && !self.has_waited);
        let passed_over = self.until.filter(|_| self.is_passed_over).map(|at| at + PASSED_OVERRUN);
        [limit, first_fetch, passed_over, self.stops_at].into_iter().flatten().min()
    }

    /// Soon after this, its client may give up and send it again.
    fn client_limit(&self) -> Option<Time> {
        Some(self.due?.max(self.until? + MAX_OVERRUN))
    }

    /// Whether a rollback has taken an entry that a `$` stood for. Its id may then be used again.
    fn has_lost_pin(&mut self, turn: &Turn) -> bool {
        let fate = self.pinned_at.map(|ran| ran.fate(turn));
        self.pinned_at.take_if(|_| fate == Some(Fate::Committed));
        matches!(fate, Some(Fate::Lost | Fate::Forgotten))
    }
}

impl Conversation {
    pub fn start_blocking(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        self.block(turn, None, args)?.map_or_else(|| self.data_command(turn, args), Ok)
    }

    /// Takes a command that may wait. Gives `None` for one that goes the usual way, as a token's fetch does.
    #[cold]
    pub fn block(
        &mut self,
        turn: &mut Turn,
        token: Option<(bool, &[u8])>,
        args: &[&[u8]],
    ) -> Start<Option<Step>> {
        let mut command = Vec::new();
        let parsed = encode(&mut command, Database::SHARDED, args)?;
        let is_write = parsed.is_write();
        self.require_session_if(is_write && token.is_none())?;
        let is_too_late = token.is_none() && is_write && turn.may_be_given_up;
        let until = match parsed.timeout().filter(|_| self.blocked.is_none() && !is_too_late) {
            None => return Ok(None),
            Some(_) if parsed.wait_bytes() > MAX_WAIT_BYTES => {
                return Err(
                    Refusal::other("too many keys to wait for; use at most about 30,000").into()
                );
            }
            Some(_) if !self.is_idle() => return Err(NotStarted::Waits(Wait::ForEarlier)),
            Some(Timeout::After(limit)) => Some(turn.now.time + limit),
            Some(Timeout::Never) => None,
        };
        let hold = |(is_retry, text): (_, &[u8])| HeldToken {
            is_retry,
            text: text.to_vec(),
            has_expired: false,
        };
        self.blocked = Some(Box::new(Blocked {
            head: BlockingHead { waiter: turn.core.add_waiter(turn.id.0), intent: Intent::Wait },
            command,
            is_write,
            token: token.map(hold),
            until,
            due: Some(turn.deadline.min(self.last_moment(turn, true))),
            first_fetch_due: None,
            has_new_input: false,
            is_passed_over: false,
            stops_at: None,
            follows_write: self.resend_limit(turn, true).is_some(),
            has_waited: false,
            may_have_written: false,
            is_woken: false,
            pinned_at: None,
            lost_claims: 0,
            reply_bytes: 0,
            state: State::Starting { offer_at: turn.now.time },
        }));
        Ok(Some(Step::Taken))
    }

    /// Takes the blocked command as far as it can go. Returns whether it needs the next turn too.
    #[cold]
    pub fn run_blocked(&mut self, turn: &mut Turn, client: Presence) -> bool {
        let progress = self.advance_blocked(turn, client);
        if let Progress::Done = progress {
            let Blocked { head, command, state, .. } = *self.blocked.take().expect("it was there");
            if let State::Fetching(fetch) = state {
                turn.core.withdraw(head.waiter);
                self.leftovers.add(turn, self.database, command, fetch);
            }
            turn.core.remove_waiter(head.waiter);
            self.file_reply(turn);
        }
        matches!(progress, Progress::NeedsTurn)
    }

    fn advance_blocked(&mut self, turn: &mut Turn, client: Presence) -> Progress {
        let (now, is_idle) = (turn.now.time, self.is_idle());
        let blocked = self.blocked.as_mut().expect("the caller checked");
        if self.stopping.is_some() {
            blocked.stops_at.get_or_insert(now + turn.config.op_timeout.min(RUN_TIMEOUT));
        }
        let is_gone = client == Presence::Gone && !planted("wait for a client that has left");
        let is_stopping = blocked.stops_at.is_some();
        let is_ending = is_gone || self.life >= Life::Over || (is_stopping && blocked.has_waited);
        if is_ending && blocked.head.intent != Intent::Withdraw {
            blocked.head.intent = Intent::Withdraw;
            if let State::Fetching(_) | State::FetchingWithToken { .. } = blocked.state {
                turn.core.withdraw(blocked.head.waiter);
            }
        }
        if std::mem::take(&mut blocked.has_new_input) && blocked.until.is_some_and(|at| at <= now) {
            blocked.is_passed_over = blocked.token.is_none() && put_back::is_pop(&blocked.command);
        }
        let is_late = blocked.last_moment().is_some_and(|at| at <= now);
        let must_answer = is_stopping && blocked.follows_write;
        let has_lost_pin = blocked.has_lost_pin(turn);
        let shed = if blocked.token.is_some() { Shed::Token } else { Shed::RepeatedWrite };
        match blocked.state {
            State::FetchingWithToken { .. } if !is_idle => return Progress::Waits,
            State::FetchingWithToken { .. } => {}
            // As in Redis, it gets no reply, and nothing behind it runs.
            _ if is_gone => self.end_if(true),
            _ if has_lost_pin => self.refuse(Refusal::LostPin),
            State::Fetching(_) => return self.settle_fetch(turn),
            _ if is_ending && must_answer => self.refuse_shed(turn, shed),
            _ if is_ending => self.end_if(true),
            State::Starting { .. } if is_late && (blocked.has_waited || blocked.is_passed_over) => {
                self.give_up_blocked()
            }
            State::Starting { .. } => return self.fetch(turn),
            State::Waiting { until } if now < until && !blocked.is_woken => return Progress::Waits,
            State::Waiting { .. } if is_late => self.give_up_blocked(),
            State::Waiting { .. } => {
                blocked.state = State::Checking;
                return Progress::NeedsTurn;
            }
            State::Checking if client == Presence::Unknown => self.refuse_shed(turn, shed),
            State::Checking => return self.fetch(turn),
        }
        Progress::Done
    }

    /// When a blocking command next needs a turn, even if nothing happens.
    #[inline]
    pub fn blocked_alarm(&self) -> Option<Time> {
        let blocked = self.blocked.as_ref().filter(|_| self.is_idle())?;
        match blocked.state {
            State::Fetching(_) => blocked.last_moment(),
            State::Starting { offer_at: at } | State::Waiting { until: at } if !self.is_over() => {
                Some(at)
            }
            _ => Some(Time(0)),
        }
    }
}
