//! One connection of the queue workload, as a state machine.

use std::time::Duration;

use tidemark_command::Reply;
use tidemark_dpr::Time;

use super::{Attempt, Ending, Fate, Final, Ledger, QUEUES, Subscription};

/// Longer than any gateway's timeout here. A client gives up on a reply after this.
const REPLY_TIMEOUT: Duration = Duration::from_secs(6);
/// A consumer with no timeout of its own hangs up within this time.
const LONGEST_BLOCK_MS: usize = 2500;
/// How long a subscriber stays after the load has ended.
const LAST_WAIT: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const PUSH_SCRIPT: &str = "redis.call('rpush', KEYS[1], ARGV[2]); redis.call('rpush', KEYS[2], ARGV[2]); \
                           return {redis.call('publish', ARGV[1], ARGV[2])}";

/// Gives a random number below its argument.
type Dice<'a> = &'a mut dyn FnMut(usize) -> usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Producer,
    Consumer,
    Counter,
    Subscriber,
    /// Reads the final state.
    Auditor,
}

pub enum Move {
    /// Connects first, if there is no connection.
    Send(Vec<Vec<String>>),
    HangUp,
}

#[derive(Clone, Copy)]
enum State {
    Idle,
    /// Each has its place in the ledger.
    Pushing(usize),
    Popping(usize),
    Incrementing(usize, usize),
    Listening(usize, Option<Time>),
    Watching,
    /// With the counter's value.
    Watched(usize),
    Auditing,
    Done,
}

pub struct Actor {
    role: Role,
    pub is_durable: bool,
    queue: usize,
    state: State,
    /// How many replies its last commands are still owed.
    owed: usize,
    /// Whether its last `WATCH` got an error, so that the next transaction must fail.
    is_unwatched: bool,
    /// When to call [`next`](Self::next).
    pub due: Time,
    /// The longest pause between two pushes.
    pause_ms: usize,
}

impl Actor {
    pub fn new(role: Role, is_durable: bool, queue: usize, pause_ms: usize) -> Actor {
        let state = State::Idle;
        Actor {
            role,
            is_durable,
            queue,
            state,
            owed: 0,
            is_unwatched: false,
            due: Time(0),
            pause_ms,
        }
    }

    /// All that make up the load.
    pub fn cast(pause_ms: usize) -> impl Iterator<Item = Actor> {
        let roles = [Role::Producer, Role::Consumer, Role::Counter, Role::Subscriber];
        let pairs = roles.into_iter().flat_map(|role| [(role, false), (role, true)]);
        let of_queue =
            move |queue| pairs.clone().map(move |(role, it)| Actor::new(role, it, queue, pause_ms));
        (0..QUEUES).flat_map(of_queue)
    }

    pub fn is_done(&self) -> bool {
        matches!(self.state, State::Done)
    }

    pub fn next(
        &mut self,
        now: Time,
        is_ending: bool,
        dice: Dice,
        ledger: &mut Ledger,
    ) -> Option<Move> {
        if now < self.due || self.is_done() {
            return None;
        }
        self.due = now + REPLY_TIMEOUT;
        let lines = match self.state {
            State::Idle if is_ending && self.role != Role::Auditor => {
                self.state = State::Done;
                return Some(Move::HangUp);
            }
            State::Idle => self.begin(now, dice, ledger),
            State::Watched(count) => {
                self.state = State::Incrementing(self.note(now, &mut ledger.increments), count + 1);
                let (counter, counted, count) =
                    (self.key("counter"), self.key("counted"), count + 1);
                format!("MULTI;SET {counter} {count};RPUSH {counted} {count};EXEC")
            }
            State::Listening(_, Some(until)) if self.owed == 0 && until <= now => "PING".to_owned(),
            State::Listening(at, until) if self.owed == 0 && (is_ending || dice(30) > 0) => {
                self.state = State::Listening(at, until.or(is_ending.then_some(now + LAST_WAIT)));
                self.due = now + LOOK_EVERY;
                return None;
            }
            _ => {
                self.end(now, Fate::Unknown, Ending::Left, dice, ledger);
                return Some(Move::HangUp);
            }
        };
        let word =
            |word: &str| if word == "SCRIPT" { PUSH_SCRIPT.to_owned() } else { word.to_owned() };
        let commands: Vec<_> =
            lines.split(';').map(|it| it.split(' ').map(word).collect()).collect();
        self.owed = commands.len();
        Some(Move::Send(commands))
    }

    /// Returns commands, parted by semicolons.
    fn begin(&mut self, now: Time, dice: Dice, ledger: &mut Ledger) -> String {
        if self.role == Role::Auditor {
            self.queue = ledger.finals.len();
        }
        let [waiting, log, counter] = ["waiting", "log", "counter"].map(|name| self.key(name));
        let (queue, channel) = (self.queue, format!("news:{}", self.queue));
        let commands = match self.role {
            Role::Producer => {
                let job = self.note(now, &mut ledger.pushes);
                self.state = State::Pushing(job);
                match dice(2) {
                    0 => format!("EVAL SCRIPT 2 {waiting} {log} {channel} {job}"),
                    _ => format!(
                        "MULTI;RPUSH {waiting} {job};RPUSH {log} {job};PUBLISH {channel} {job};EXEC"
                    ),
                }
            }
            Role::Consumer => {
                let (pop, timeout) =
                    (self.note(now, &mut ledger.pops), ["0.02", "0.3", "0", "0"][dice(4)]);
                self.state = State::Popping(pop);
                if timeout == "0" {
                    self.due = now + Duration::from_millis(dice(LONGEST_BLOCK_MS) as u64);
                }
                format!(
                    "BLMOVE {waiting} {} LEFT RIGHT {timeout}",
                    self.key(&format!("taken:{pop}"))
                )
            }
            Role::Counter => {
                self.state = State::Watching;
                format!("UNWATCH;WATCH {counter};GET {counter}")
            }
            Role::Subscriber => {
                self.state = State::Listening(ledger.subscriptions.len(), None);
                let (confirmed, heard, ending) = (None, Vec::new(), Ending::Left);
                ledger.subscriptions.push(Subscription {
                    queue,
                    sent: now,
                    confirmed,
                    heard,
                    ended: now,
                    ending,
                });
                if self.is_durable {
                    format!("SUBSCRIBE {channel}")
                } else {
                    format!("PSUBSCRIBE n*:{queue}")
                }
            }
            Role::Auditor => {
                self.state = State::Auditing;
                let pops = ledger.pops.iter().enumerate().filter(|(_, pop)| pop.queue == queue);
                let taken = pops.map(|(pop, _)| self.key(&format!("taken:{pop}")));
                let lists = [log, waiting, self.key("counted")].into_iter().chain(taken);
                format!(
                    "MULTI;{}EXEC",
                    lists.map(|it| format!("LRANGE {it} 0 -1;")).collect::<String>()
                )
            }
        };
        format!("SELECT {queue};{commands}")
    }

    /// Only database 0 needs a tag.
    fn key(&self, name: &str) -> String {
        if self.queue == 0 { format!("{{queue}}{name}") } else { name.to_owned() }
    }

    fn note(&self, now: Time, attempts: &mut Vec<Attempt>) -> usize {
        let (queue, is_durable) = (self.queue, self.is_durable);
        attempts.push(Attempt { queue, is_durable, sent: now, ended: now, fate: Fate::Unknown });
        attempts.len() - 1
    }

    pub fn handle_reply(&mut self, now: Time, reply: Reply, dice: Dice, ledger: &mut Ledger) {
        if let (State::Listening(at, _), Reply::Array(words)) = (self.state, &reply)
            && matches!(&words[0], Reply::Bulk(kind) if kind.ends_with(b"message"))
        {
            return ledger.subscriptions[at].heard.extend(words.last().and_then(number));
        }
        self.owed = self.owed.checked_sub(1).expect("a gateway answers only what it is asked");
        if let (State::Watching, 1) = (self.state, self.owed) {
            self.is_unwatched = matches!(reply, Reply::Error(_));
        }
        if self.owed > 0 {
            return;
        }
        let code = if let Reply::Error(error) = &reply { error.split(' ').next() } else { None };
        let fate = match (self.state, &reply, code) {
            (_, _, Some("TRYAGAIN" | "OOM")) => Fate::NotRun,
            (_, _, Some("INDOUBT")) => Fate::Unknown,
            (State::Pushing(job), Reply::Array(_), _) => Fate::Done(job),
            (State::Popping(_), Reply::Bulk(_), _) => number(&reply).map_or(Fate::Nil, Fate::Done),
            (State::Incrementing(..), _, Some("EXECABORT")) if self.is_unwatched => Fate::NotRun,
            (State::Incrementing(_, count), Reply::Array(_), _) if !self.is_unwatched => {
                Fate::Done(count)
            }
            (State::Popping(_) | State::Incrementing(..), Reply::Nil, _) => Fate::Nil,
            (State::Watching, Reply::Bulk(_) | Reply::Nil, _) => {
                self.state = State::Watched(number(&reply).unwrap_or(0));
                return self.pause(now, 1, dice);
            }
            (State::Listening(at, None), Reply::Array(_), _) => {
                (ledger.subscriptions[at].confirmed, self.due) = (Some(now), now);
                return;
            }
            (State::Listening(..), Reply::Array(_), _) => {
                self.end(now, Fate::Nil, Ending::Complete, dice, ledger);
                return self.due = now;
            }
            (State::Auditing, Reply::Array(lists), _) => {
                let mut lists = lists.iter().map(numbers);
                let [log, waiting, counted] = [(); 3].map(|()| lists.next().unwrap_or_default());
                ledger.finals.push(Final { log, waiting, counted, taken: lists.collect() });
                (self.state, self.due) =
                    (if ledger.finals.len() == QUEUES { State::Done } else { State::Idle }, now);
                return;
            }
            _ => {
                ledger
                    .surprises
                    .push(format!("{:?} of queue {} got {reply:?}", self.role, self.queue));
                Fate::Unknown
            }
        };
        self.end(now, fate, Ending::Left, dice, ledger);
    }

    /// The connection broke, or could not be made.
    pub fn handle_closed(&mut self, now: Time, dice: Dice, ledger: &mut Ledger) {
        if !self.is_done() {
            self.end(now, Fate::Unknown, Ending::Disconnected, dice, ledger);
        }
    }

    fn end(&mut self, now: Time, fate: Fate, ending: Ending, dice: Dice, ledger: &mut Ledger) {
        let attempt = match std::mem::replace(&mut self.state, State::Idle) {
            State::Pushing(at) => Some(&mut ledger.pushes[at]),
            State::Popping(at) => Some(&mut ledger.pops[at]),
            State::Incrementing(at, _) => Some(&mut ledger.increments[at]),
            State::Listening(at, _) => {
                (ledger.subscriptions[at].ended, ledger.subscriptions[at].ending) = (now, ending);
                None
            }
            _ => None,
        };
        attempt.into_iter().for_each(|it| (it.ended, it.fate) = (now, fate));
        self.owed = 0;
        // Consumers are the quicker, so that they often have to wait.
        self.pause(now, if self.role == Role::Consumer { 4 } else { 1 }, dice);
    }

    fn pause(&mut self, now: Time, divisor: usize, dice: Dice) {
        self.due = now + Duration::from_micros(1000 + dice(1000 * self.pause_ms / divisor) as u64);
    }
}

fn number(reply: &Reply) -> Option<usize> {
    let Reply::Bulk(digits) = reply else { return None };
    str::from_utf8(digits).ok()?.parse().ok()
}

fn numbers(reply: &Reply) -> Vec<usize> {
    let Reply::Array(all) = reply else { return Vec::new() };
    all.iter().filter_map(number).collect()
}
