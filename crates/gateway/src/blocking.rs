//! Commands that may wait for data.
//!
//! One starts only when its connection has nothing else unanswered, and nothing starts behind it. It is
//! then a series of *looks*. Each takes the path of any data command and has its deadlines, but one that
//! finds nothing has not run, and has no reply. The time between looks is the client's own choice, so it
//! counts toward no deadline and no silence.
//!
//! No look starts unless the client is seen to be there.

use std::time::Duration;

use tidemark_command::{Command, Database, MAX_WAIT_BYTES, Timeout};
use tidemark_dpr::Time;
use tidemark_proto::{BlockingHead, Intent};

use super::conversation::Conversation;
use super::data::encode;
use super::intake::Shed;
use super::refusal::Refusal;
use super::turn::{Step, Turn};

/// How often it looks without being woken. That finds a link which has silently broken.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// How soon a look that needs a newer view is offered again.
const VIEW_POLL: Duration = Duration::from_millis(5);

pub struct Blocked {
    pub head: BlockingHead,
    command: Vec<u8>,
    /// Whether it is a retry, and the token's text.
    token: Option<(bool, Vec<u8>)>,
    until: Option<Time>,
    /// Its pipeline has written, and would be sent again if the connection closed.
    follows_write: bool,
    /// Since the latest look began.
    is_woken: bool,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// A look is to start, and is due then.
    Starting {
        due: Time,
        offer_at: Time,
    },
    Looking,
    Waiting {
        until: Time,
    },
    /// It looks in its next turn, unless more input comes first. So the socket is polled once more
    /// after the wake-up, and read to its end, where a close would be.
    Checking,
}

/// What a connection knows of its client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    There,
    /// There is no room to read all that it has sent, so its close would not be seen.
    Unknown,
    Gone,
}

impl Blocked {
    pub fn wake(&mut self) {
        self.is_woken = true;
    }

    pub fn note_input(&mut self) {
        if self.state == State::Checking {
            self.state = State::Waiting { until: Time(0) };
        }
    }

    /// The look has found nothing. Unless it is empty, `command` takes the place of the client's.
    pub fn wait(&mut self, now: Time, command: &[u8]) {
        if !command.is_empty() {
            self.command = command.to_vec();
        }
        let until = self.until.unwrap_or(Time(u64::MAX)).min(now + LOOK_EVERY);
        self.state = State::Waiting { until };
    }

    pub fn is_between_looks(&self) -> bool {
        matches!(self.state, State::Waiting { .. } | State::Checking)
    }

    pub fn held_bytes(&self) -> usize {
        self.command.capacity()
    }
}

impl Conversation {
    pub fn start_blocking(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        self.block(turn, None, args)?.map_or_else(|| self.data_command(turn, args), Ok)
    }

    /// Takes a command that may wait. Gives `None` for one that goes the usual way, as a look does.
    #[cold]
    pub fn block(
        &mut self,
        turn: &mut Turn,
        token: Option<(bool, &[u8])>,
        args: &[&[u8]],
    ) -> Result<Option<Step>, Refusal> {
        let mut command = Vec::new();
        let parsed = encode(&mut command, Database::SHARDED, args)?;
        let is_too_late = token.is_none() && parsed.is_write() && turn.may_be_given_up;
        let until = match parsed.timeout().filter(|_| self.blocked.is_none() && !is_too_late) {
            None => return Ok(None),
            Some(_) if parsed.wait_bytes() > MAX_WAIT_BYTES => {
                return Err(Refusal::other("too many keys to wait for; use at most about 30,000"));
            }
            Some(_) if !self.is_idle() => return Ok(Some(Step::Later)),
            Some(Timeout::After(limit)) => Some(turn.now.time + limit),
            Some(Timeout::Never) => None,
        };
        self.blocked = Some(Box::new(Blocked {
            head: BlockingHead { waiter: turn.core.add_waiter(turn.id.0), intent: Intent::Wait },
            command,
            token: token.map(|(is_retry, text)| (is_retry, text.to_vec())),
            until,
            follows_write: self.resend_limit(turn, true).is_some(),
            is_woken: false,
            state: State::Starting { due: turn.deadline, offer_at: turn.now.time },
        }));
        Ok(Some(Step::Taken))
    }

    /// Takes the blocked command as far as it can go. Returns whether it needs the next turn too.
    #[cold]
    pub fn tend_blocked(&mut self, turn: &mut Turn, client: Presence) -> bool {
        let (now, is_idle) = (turn.now.time, self.is_idle());
        let Some(blocked) = &mut self.blocked else { return false };
        let is_over = client == Presence::Gone || self.is_over;
        if is_over && blocked.head.intent != Intent::Withdraw {
            blocked.head.intent = Intent::Withdraw;
            self.plain.set_blocking(Some(blocked.head));
            if blocked.state == State::Looking {
                turn.core.withdraw(blocked.head.waiter);
            }
        }
        let due = now + turn.config.op_timeout;
        let shed = if blocked.token.is_some() { Shed::Token } else { Shed::RepeatedWrite };
        match blocked.state {
            _ if !is_idle => return false,
            State::Looking => {}
            // As in Redis, it gets no reply, and nothing behind it runs.
            _ if is_over => self.is_over = true,
            State::Starting { due, .. } => return self.look(turn, due),
            _ if self.stopping.is_some() => match blocked.until {
                _ if !blocked.follows_write => self.is_over = true,
                Some(_) if client == Presence::There => {
                    blocked.until = Some(now);
                    return self.look(turn, due);
                }
                _ => self.refuse_shed(turn, shed),
            },
            State::Waiting { until } if now < until && !blocked.is_woken => return false,
            State::Waiting { .. } => {
                blocked.state = State::Checking;
                return true;
            }
            State::Checking if client == Presence::Unknown => self.refuse_shed(turn, shed),
            State::Checking => return self.look(turn, due),
        }
        let blocked = self.blocked.take().expect("it was there");
        turn.core.remove_waiter(blocked.head.waiter);
        self.plain.set_blocking(None);
        false
    }

    /// Returns whether the look was refused at once, so that the command is over in the next turn.
    fn look(&mut self, turn: &mut Turn, due: Time) -> bool {
        let (now, blocked) = (turn.now.time, self.blocked.as_mut().expect("the caller checked"));
        if blocked.until.is_some_and(|until| until <= now) {
            blocked.head.intent = Intent::Finish;
        }
        (blocked.state, blocked.is_woken) = (State::Looking, false);
        self.plain.set_blocking(Some(blocked.head));
        let (encoded, token) = (blocked.command.clone(), blocked.token.clone());
        let (command, _) = Command::parse(&encoded).expect("it has been parsed before");
        let args: Vec<_> =
            [command.spec().name.as_bytes()].into_iter().chain(command.args()).collect();
        (turn.deadline, turn.is_overdue, turn.may_be_given_up) = (due, due <= now, false);
        let outcome = self.check_rights(&args).and_then(|()| match token {
            Some((is_retry, text)) => self.start_token_call(turn, is_retry, &text, &args),
            None => self.data_command(turn, &args),
        });
        match outcome.unwrap_or_else(|refusal| self.refuse(refusal)) {
            Step::Taken => {}
            Step::Run(run) => self.submit_run(turn, run),
            Step::NeedsView | Step::Soon | Step::Later => {
                let state = State::Starting { due, offer_at: now + VIEW_POLL };
                self.blocked.as_mut().expect("nothing was done").state = state;
                return false;
            }
        }
        self.is_idle()
    }

    /// When the blocked command next needs a turn, even if nothing happens.
    #[inline]
    pub fn blocked_alarm(&self) -> Option<Time> {
        match self.blocked.as_ref().filter(|_| self.is_idle())?.state {
            State::Starting { offer_at: at, .. } | State::Waiting { until: at }
                if !self.is_over =>
            {
                Some(at)
            }
            _ => Some(Time(0)),
        }
    }
}
