//! Tidemark, through token sessions over the Redis protocol: by way of a gateway, or straight to
//! the workers' cluster ports.
//!
//! A thread pipelines all its sessions' commands on one connection to each server. Whatever has to
//! wait for a commit goes on a second: chains, waits, retries and acknowledgements.
//! A workload of nothing but orders sends them with no token, as a stateless service would.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use smallvec::SmallVec;
use tidemark_client::{Answer, Failure, Replies};
use tidemark_command::reply::{Item, Reader};
use tidemark_command::{Command, Reply, SLOTS, chain};
use tidemark_dpr::{Rollback, ShardId, WorldLine};

use super::multiplexer::Multiplexer;
use super::pipe::Prefetch;
use super::resp::{self, Blocking};
use super::router::{Outcome, Queue, Router};
use super::slots::Directory;
use super::{Completion, Link, PlayerSession, TIMEOUT, Tracked};

/// New tokens are fetched this many at a time.
const TOKEN_BATCH: usize = 256;
const NEW_TOKEN: &[&[u8]] = &[b"SESSION", b"NEW"];
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
/// Under the server's own timeout.
const WAIT_MS: &[u8] = b"2000";
/// Over the server's own timeout.
const MAX_SILENCE: Duration = Duration::from_secs(5);
/// By this long after a rollback is announced, no worker answers in the world-line that it ended.
const FENCED_AFTER: Duration = Duration::from_secs(2);

const DO: &[u8] = b"$7\r\nSESSION\r\n$2\r\nDO\r\n";
const RETRY: &[u8] = b"$7\r\nSESSION\r\n$5\r\nRETRY\r\n";

type Token = SmallVec<[u8; 120]>;
type Session = Tracked<Token>;

enum Verb {
    Do,
    Retry,
    /// A `CHAIN ONCE` with no token.
    Order,
    Wait,
    Ack(Box<Rollback>),
}

pub struct Call<T> {
    session: Session,
    tag: T,
    verb: Verb,
}

impl<T> Prefetch for Call<T> {
    #[inline]
    fn prefetch(&self) {
        self.session.prefetch();
    }
}

/// A call that is not settled yet, with its slot and its next request.
type Unsettled<T> = (Call<T>, u16, Vec<u8>);

pub struct TokenLink<T> {
    router: Router<Call<T>>,
    /// A slot of each shard. A shard moves whole, so any will do.
    slots: Vec<u16>,
    /// Any server can answer a wait. This link asks the one that has this slot.
    home: u16,
    is_stateless: bool,
    control: Control,
    fresh_tokens: Vec<Token>,
    /// The next batch has been asked for on `control`, so that nobody need wait for it.
    is_batch_owed: bool,
    /// A token does not show its world-line. This is the newest that is known to be fenced.
    worldline: WorldLine,
    /// A newer one, and when it was heard of.
    announced: Option<(WorldLine, Instant)>,
    done: VecDeque<Completion<Session, T>>,
    failure: Option<anyhow::Error>,
}

/// A connection for the few questions that the thread stops to ask.
struct Control {
    directory: Directory,
    /// Which of the servers it is to, or will be.
    turn: usize,
    connection: Option<Blocking>,
}

impl Control {
    fn connection(&mut self) -> Result<&mut Blocking> {
        if self.connection.is_none() {
            let servers = self.directory.servers();
            let server = servers.get(self.turn % servers.len().max(1)).context("no server")?;
            self.connection = Some(Blocking::dial(*server, self.directory.password.as_deref())?);
        }
        Ok(self.connection.as_mut().expect("it was just made"))
    }

    fn pass_over(&mut self) {
        (self.connection, self.turn) = (None, self.turn + 1);
        self.directory.refresh();
    }

    /// Asks the same thing `count` times, and again for as long as no server can answer.
    fn ask(&mut self, words: &[&[u8]], count: usize) -> Result<Vec<Reply>> {
        let began = Instant::now();
        loop {
            match self.connection().and_then(|it| it.ask_many(words, count)) {
                Err(_) if began.elapsed() < TIMEOUT => {
                    self.pass_over();
                    std::thread::sleep(RECONNECT_PAUSE);
                }
                outcome => return outcome,
            }
        }
    }
}

/// A gateway deals connections to its threads in turn. So that no two busy ones share a thread,
/// make every link's router before any link.
pub fn router<T>(
    directory: Directory,
    multiplexer: Option<Arc<Multiplexer>>,
) -> Result<Router<Call<T>>> {
    Router::new(directory, multiplexer, MAX_SILENCE)
}

impl<T> TokenLink<T> {
    /// The `lane`th link to a cluster of `shards`.
    pub fn new(
        router: Router<Call<T>>,
        (shards, lane): (usize, usize),
        is_stateless: bool,
    ) -> Result<TokenLink<T>> {
        let slots: Vec<_> = (0..shards).map(|it| (it * SLOTS).div_ceil(shards) as u16).collect();
        let mut link = TokenLink {
            home: slots[lane * shards / router.servers() % shards],
            control: Control {
                directory: router.directory().clone(),
                turn: lane,
                connection: None,
            },
            is_stateless,
            fresh_tokens: Vec::new(),
            is_batch_owed: false,
            worldline: WorldLine::default(),
            announced: None,
            done: VecDeque::new(),
            failure: None,
            router,
            slots,
        };
        link.worldline = link.ask_worldline()?;
        Ok(link)
    }

    /// A new session is of the newest world-line that its server knows.
    fn ask_worldline(&mut self) -> Result<WorldLine> {
        self.collect_tokens()?;
        let token = self.control.ask(NEW_TOKEN, 1)?;
        let [Reply::Bulk(token)] = &token[..] else { bail!("SESSION NEW gave {token:?}") };
        let info = self.control.ask(&[b"SESSION", b"INFO", token], 1)?;
        let [Reply::Array(fields)] = &info[..] else { bail!("SESSION INFO gave {info:?}") };
        let worldline = fields.chunks(2).find_map(|field| match field {
            [Reply::Bulk(name), Reply::Int(number)] if name == b"worldline" => Some(*number),
            _ => None,
        });
        Ok(WorldLine(worldline.context("SESSION INFO gave no world-line")? as u32))
    }

    fn fresh_token(&mut self) -> Result<Token> {
        while self.fresh_tokens.is_empty() {
            self.collect_tokens()?;
            // If it fails, so does the next read.
            let _ = self.control.connection().map(|it| it.send(NEW_TOKEN, TOKEN_BATCH));
            self.is_batch_owed = true;
        }
        Ok(self.fresh_tokens.pop().expect("some were just fetched"))
    }

    fn collect_tokens(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.is_batch_owed) {
            return Ok(());
        }
        let owed = self.control.connection.as_mut().map(|it| it.receive(NEW_TOKEN, TOKEN_BATCH));
        let replies = match owed {
            Some(Ok(replies)) => replies,
            _ => {
                self.control.pass_over();
                self.control.ask(NEW_TOKEN, TOKEN_BATCH)?
            }
        };
        for reply in replies {
            let Reply::Bulk(token) = reply else { bail!("SESSION NEW gave {reply:?}") };
            self.fresh_tokens.push(Token::from_slice(&token));
        }
        Ok(())
    }

    fn note_worldline(&mut self, worldline: WorldLine) {
        if worldline > self.announced.map_or(self.worldline, |(newest, _)| newest) {
            self.announced = Some((worldline, Instant::now()));
        }
    }
}

/// What `reply` means for the application, if it settles the call.
#[inline(always)]
fn settle<T>(call: &mut Call<T>, reply: &[u8]) -> Option<Result<Answer, Failure>> {
    let (mut reply, (history, newest)) = (Reader::new(reply), call.session.parts());
    let whole = reply.rest();
    Some(match (&call.verb, reply.next().ok()?) {
        (Verb::Order, Item::Error(error)) if error.starts_with("OOM") => Err(Failure::OutOfMemory),
        (Verb::Order, Item::Error(error)) if is_for_now(error) => return None,
        (Verb::Order, _) => {
            history.issued += 1;
            history.committed = history.issued;
            Ok(Answer { at: None, replies: Replies::from_slice(whole) })
        }
        (Verb::Do | Verb::Retry, Item::Array(2)) => {
            let Item::Bulk(token) = reply.next().ok()? else { return None };
            newest.clear();
            newest.extend_from_slice(token);
            history.issued += 1;
            history.prefetch();
            match Reader::new(reply.rest()).next() {
                // It has taken a number, and has changed nothing.
                Ok(Item::Error(error)) if error.starts_with("OOM") => Err(Failure::OutOfMemory),
                _ => Ok(Answer { at: None, replies: Replies::from_slice(reply.rest()) }),
            }
        }
        (Verb::Wait, Item::Int(committed)) if committed as u64 == history.issued => {
            history.committed = history.issued;
            Ok(Answer::default())
        }
        (Verb::Ack(rollback), Item::Bulk(token)) => {
            *newest = Token::from_slice(token);
            Err(Failure::Lost(**rollback))
        }
        _ => return None,
    })
}

/// Acknowledges a rollback, or else asks again in a way that is safe to repeat.
#[cold]
fn follow_up<T>(
    Outcome { mut call, slot, request, reply }: Outcome<Call<T>>,
) -> Result<Unsettled<T>> {
    let mut next = Vec::new();
    match reply.map(|reply| Reader::new(reply).next()).transpose()? {
        Some(Item::Error(error)) if error.starts_with("ROLLBACK") => {
            let rollback =
                parse_rollback(error).with_context(|| format!("cannot read `{error}`"))?;
            let (worldline, token) = (rollback.worldline.to_string(), &call.session.parts().1);
            resp::write_words(&[b"SESSION", b"ACK", worldline.as_bytes(), token], &mut next);
            call.verb = Verb::Ack(Box::new(rollback));
            return Ok((call, slot, next));
        }
        Some(Item::Error(error)) => {
            ensure!(is_for_now(error), "the cluster answered {error}");
        }
        Some(Item::Int(_)) if matches!(call.verb, Verb::Wait) => {}
        Some(reply) => bail!("the cluster answered {reply:?}"),
        None => {}
    }
    if let Verb::Do = call.verb {
        let verb_at = 1 + request.iter().position(|&byte| byte == b'\n').expect("a header");
        next = [&request[..verb_at], RETRY, &request[verb_at + DO.len()..]].concat();
        call.verb = Verb::Retry;
    } else {
        next.extend_from_slice(request);
    }
    Ok((call, slot, next))
}

fn is_for_now(error: &str) -> bool {
    ["INDOUBT", "TRYAGAIN", "CLUSTERDOWN"].iter().any(|it| error.starts_with(it))
}

fn parse_rollback(error: &str) -> Option<Rollback> {
    let field = |name: &str| -> Option<u64> {
        let value = error.split(' ').find_map(|word| word.strip_prefix(name))?;
        value.trim_end_matches(|c: char| !c.is_ascii_digit()).parse().ok()
    };
    let worldline = WorldLine(field("worldline=")? as u32);
    Some(Rollback { worldline, kept: field("kept=")?, issued: field("issued=")? })
}

impl<T> Link<T> for TokenLink<T> {
    type Session = Session;

    fn new_session(&mut self) -> Session {
        let token = if self.failure.is_none() { self.fresh_token() } else { Ok(Token::new()) };
        Tracked::new(token.map_err(|error| self.failure = Some(error)).unwrap_or_default())
    }

    fn reserve(&mut self, sessions: usize) {
        self.router.reserve(sessions);
    }

    #[inline]
    fn submit(&mut self, session: Session, shard: ShardId, command: &[u8], _: u32, tag: T) {
        let verb = if self.is_stateless { Verb::Order } else { Verb::Do };
        let (to, call) = (self.slots[shard.index()], Call { session, tag, verb });
        let is_chain = command.starts_with(&chain::PREFIX);
        let queue = if is_chain { Queue::Waits } else { Queue::Commands };
        self.router.send((to, queue), call, |call, out| {
            let (history, token) = call.session.parts();
            history.worldline = self.worldline;
            history.prefetch();
            if is_chain {
                let head: &[&[u8]] =
                    if self.is_stateless { &[] } else { &[b"SESSION", b"DO", token] };
                return resp::write_chain(head, command, out);
            }
            let (command, _) = Command::parse(command).expect("the generator's own command");
            resp::write_header(4 + command.args().len(), out);
            out.extend_from_slice(DO);
            resp::write_bulk(token, out);
            resp::write_command(command, out);
        });
    }

    fn wait_committed(&mut self, session: Session, tag: T) {
        if self.is_stateless {
            return self.done.push_back(Completion { session, tag, result: Ok(Answer::default()) });
        }
        let call = Call { session, tag, verb: Verb::Wait };
        self.router.send((self.home, Queue::Waits), call, |call, out| {
            resp::write_words(&[b"SESSION", b"WAIT", WAIT_MS, &call.session.parts().1], out);
        });
    }

    fn turn(&mut self, timeout: Duration) -> Result<()> {
        self.failure.take().map_or(Ok(()), Err)?;
        if let Some((fenced, _)) = self.announced.take_if(|(_, at)| at.elapsed() > FENCED_AFTER) {
            self.worldline = fenced;
        }
        let mut unsettled = Vec::new();
        self.router.turn(timeout, |mut outcome| {
            match outcome.reply.and_then(|reply| settle(&mut outcome.call, reply)) {
                Some(result) => {
                    let Call { session, tag, .. } = outcome.call;
                    self.done.push_back(Completion { session, tag, result });
                }
                None => unsettled.push(follow_up(outcome)?),
            }
            Ok(())
        })?;
        for (call, slot, request) in unsettled {
            if let Verb::Ack(rollback) = &call.verb {
                self.note_worldline(rollback.worldline);
            }
            self.router.send((slot, Queue::Waits), call, |_, out| out.extend_from_slice(&request));
        }
        Ok(())
    }

    #[inline]
    fn poll_completion(&mut self) -> Option<Completion<Session, T>> {
        self.done.pop_front()
    }

    #[inline]
    fn peek_tag(&mut self, ahead: usize) -> Option<&T> {
        self.done.get(ahead).map(|completion| &completion.tag)
    }

    fn workers(&mut self) -> usize {
        self.router.servers()
    }

    fn may_have_run_after(&mut self, worldline: WorldLine) -> Result<bool> {
        if worldline == self.worldline && self.announced.is_none() {
            let newest = self.ask_worldline()?;
            self.note_worldline(newest);
        }
        Ok(worldline < self.worldline || self.announced.is_some())
    }
}
