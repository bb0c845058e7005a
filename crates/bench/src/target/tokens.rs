//! Tidemark, through token sessions over the Redis protocol.
//!
//! A thread pipelines all its sessions' commands on one connection. Replies keep their order, so
//! whatever has to wait for a commit goes on a second: waits, retries and acknowledgements.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll};
use smallvec::SmallVec;
use tidemark_client::{Answer, Failure, Replies};
use tidemark_command::reply::{Item, Reader};
use tidemark_command::{Command, Reply, chain};
use tidemark_dpr::{Rollback, ShardId, WorldLine};

use super::resp::{self, Blocking};
use super::{Completion, Link, PlayerSession, TIMEOUT, Tracked};

const READ_BYTES: usize = 256 << 10;
/// New tokens are fetched this many at a time.
const TOKEN_BATCH: usize = 256;
const NEW_TOKEN: &[&[u8]] = &[b"SESSION", b"NEW"];
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
/// Under the gateway's own timeout.
const WAIT_MS: &[u8] = b"2000";
/// By this long after a rollback is announced, no worker answers in the world-line that it ended.
const FENCED_AFTER: Duration = Duration::from_secs(2);

/// A session is fetched this many replies ahead.
const LOOKAHEAD: usize = 4;

/// Room is set aside for a backlog of this many commands, of about this size.
const MAX_RESERVED_CALLS: usize = 1 << 16;
const CALL_BYTES: usize = 192;

const COMMANDS: usize = 0;
const WAITS: usize = 1;

type Token = SmallVec<[u8; 120]>;
type Session = Tracked<Token>;

#[derive(Clone)]
pub struct Gateway {
    pub address: SocketAddr,
    pub password: Option<String>,
}

impl Gateway {
    /// A gateway that has died is soon started again.
    pub fn dial(&self) -> Result<Blocking> {
        let began = Instant::now();
        loop {
            match Blocking::dial(self.address, self.password.as_deref()) {
                Err(_) if began.elapsed() < TIMEOUT => std::thread::sleep(RECONNECT_PAUSE),
                outcome => return outcome,
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Verb {
    Do,
    Retry,
    Wait,
    Ack(Rollback),
}

struct Call<T> {
    session: Session,
    tag: T,
    verb: Verb,
    /// How much of its connection's `commands` is its own.
    command_bytes: usize,
}

/// Every queue here holds at most one entry for each session.
struct Connection<T> {
    stream: TcpStream,
    output: Vec<u8>,
    /// How much of the output has been written.
    written: usize,
    input: Vec<u8>,
    /// Unanswered, oldest first.
    calls: VecDeque<Call<T>>,
    /// Their commands in the store's encoding, in case they must be retried.
    commands: BytesMut,
}

pub struct TokenLink<T> {
    gateway: Gateway,
    poll: Poll,
    events: Events,
    connections: [Connection<T>; 2],
    /// For the few questions that the thread stops to ask.
    control: Blocking,
    fresh_tokens: Vec<Token>,
    /// The next batch has been asked for on `control`, so that nobody need wait for it.
    is_batch_owed: bool,
    /// A token does not show its world-line. This is the newest that is known to be fenced.
    worldline: WorldLine,
    /// A newer one, and when it was heard of.
    announced: Option<(WorldLine, Instant)>,
    done: VecDeque<Completion<Session, T>>,
    scratch: Vec<u8>,
    reply: Vec<u8>,
    failure: Option<anyhow::Error>,
}

impl<T> Connection<T> {
    fn new(socket: Blocking, poll: &Poll, index: usize) -> Result<Connection<T>> {
        let mut stream = TcpStream::from_std(socket.into_nonblocking()?);
        poll.registry().register(&mut stream, mio::Token(index), Interest::READABLE)?;
        let (output, written, input, calls, commands) = Default::default();
        Ok(Connection { stream, output, written, input, calls, commands })
    }

    #[inline]
    fn send(&mut self, mut session: Session, tag: T, verb: Verb, command: &[u8]) {
        let (token, out) = (&session.parts().1[..], &mut self.output);
        match verb {
            Verb::Do | Verb::Retry if command.starts_with(&chain::PREFIX) => {
                let verb: &[u8] = if matches!(verb, Verb::Do) { b"DO" } else { b"RETRY" };
                resp::write_chain(&[b"SESSION", verb, token], command, out);
            }
            Verb::Do | Verb::Retry => {
                let (command, _) = Command::parse(command).expect("the generator's own command");
                resp::write_header(4 + command.args().len(), out);
                match verb {
                    Verb::Do => out.extend_from_slice(b"$7\r\nSESSION\r\n$2\r\nDO\r\n"),
                    _ => out.extend_from_slice(b"$7\r\nSESSION\r\n$5\r\nRETRY\r\n"),
                }
                resp::write_bulk(token, out);
                resp::write_bulk(command.spec().name.as_bytes(), out);
                command.args().for_each(|arg| resp::write_bulk(arg, out));
            }
            Verb::Wait => resp::write_words(&[b"SESSION", b"WAIT", WAIT_MS, token], out),
            Verb::Ack(Rollback { worldline, .. }) => {
                resp::write_words(
                    &[b"SESSION", b"ACK", worldline.to_string().as_bytes(), token],
                    out,
                );
            }
        }
        self.commands.extend_from_slice(command);
        self.calls.push_back(Call { session, tag, verb, command_bytes: command.len() });
    }

    /// What the socket will not take waits for a later turn.
    fn write(&mut self) -> io::Result<()> {
        if !self.output.is_empty() {
            match self.stream.write(&self.output[self.written..]) {
                Ok(length) => self.written += length,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
        if self.written > self.output.len() / 2 {
            self.output.drain(..std::mem::take(&mut self.written));
        }
        Ok(())
    }

    fn read(&mut self, scratch: &mut [u8], is_closing: bool) -> io::Result<()> {
        loop {
            let length = match self.stream.read(scratch) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => read?,
            };
            self.input.extend_from_slice(&scratch[..length]);
            if length < scratch.len() && !is_closing {
                return Ok(());
            }
        }
    }
}

impl<T> TokenLink<T> {
    /// A gateway deals connections to its threads in turn. So that no two busy ones share a thread,
    /// make every link's connection for `commands` before any link.
    pub fn new(gateway: Gateway, commands: Blocking) -> Result<TokenLink<T>> {
        let poll = Poll::new()?;
        let open = |socket, index| Connection::new(socket, &poll, index);
        let mut link = TokenLink {
            connections: [open(commands, COMMANDS)?, open(gateway.dial()?, WAITS)?],
            control: gateway.dial()?,
            events: Events::with_capacity(2),
            fresh_tokens: Vec::new(),
            is_batch_owed: false,
            worldline: WorldLine::default(),
            announced: None,
            done: VecDeque::new(),
            scratch: vec![0; READ_BYTES],
            reply: Vec::new(),
            failure: None,
            gateway,
            poll,
        };
        link.worldline = link.ask_worldline()?;
        Ok(link)
    }

    /// Asks the same thing `count` times, and again for as long as the gateway cannot answer.
    fn ask(&mut self, words: &[&[u8]], count: usize) -> Result<Vec<Reply>> {
        let began = Instant::now();
        loop {
            match self.control.ask_many(words, count) {
                Err(_) if began.elapsed() < TIMEOUT => {
                    std::thread::sleep(RECONNECT_PAUSE);
                    self.control = self.gateway.dial()?;
                }
                outcome => return outcome,
            }
        }
    }

    fn ask_worldline(&mut self) -> Result<WorldLine> {
        self.collect_tokens()?;
        let info = self.ask(&[b"SESSION", b"INFO"], 1)?;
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
            let _ = self.control.send(NEW_TOKEN, TOKEN_BATCH);
            self.is_batch_owed = true;
        }
        Ok(self.fresh_tokens.pop().expect("some were just fetched"))
    }

    fn collect_tokens(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.is_batch_owed) {
            return Ok(());
        }
        let replies = self.control.receive(NEW_TOKEN, TOKEN_BATCH).or_else(|_| {
            self.control = self.gateway.dial()?;
            self.ask(NEW_TOKEN, TOKEN_BATCH)
        });
        for reply in replies? {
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

    /// Whatever was unanswered is in doubt, and is asked again in a way that is safe to repeat.
    #[cold]
    fn reconnect(&mut self, index: usize) -> Result<()> {
        let fresh = Connection::new(self.gateway.dial()?, &self.poll, index)?;
        let Connection { calls, mut commands, .. } =
            std::mem::replace(&mut self.connections[index], fresh);
        for call in calls {
            let command = commands.split_to(call.command_bytes);
            self.repeat(call, &command);
        }
        Ok(())
    }

    fn repeat(&mut self, Call { session, tag, verb, .. }: Call<T>, command: &[u8]) {
        let verb = if matches!(verb, Verb::Do) { Verb::Retry } else { verb };
        self.connections[WAITS].send(session, tag, verb, command);
    }

    fn take_replies(&mut self, index: usize) -> Result<()> {
        let mut input = std::mem::take(&mut self.connections[index].input);
        let mut unread = &input[..];
        while let Some(used) = self.take_reply(index, unread)? {
            unread = &unread[used..];
        }
        input.drain(..input.len() - unread.len());
        self.connections[index].input = input;
        Ok(())
    }

    /// Returns how much of `input` the reply took, if it has all arrived.
    #[inline]
    fn take_reply(&mut self, index: usize, input: &[u8]) -> Result<Option<usize>> {
        let mut rest = input;
        let Some(first) = resp::read_item(&mut rest)? else { return Ok(None) };
        let mut token = None;
        if first == Item::Array(2) {
            self.reply.clear();
            let Some(next) = resp::read_item(&mut rest)? else { return Ok(None) };
            let Some(used) = resp::read_replies(rest, 1, &mut self.reply)? else { return Ok(None) };
            (token, rest) = (Some(next), &rest[used..]);
        }
        let connection = &mut self.connections[index];
        let mut call = connection.calls.pop_front().context("the gateway answered twice")?;
        if let Some(later) = connection.calls.get(LOOKAHEAD) {
            later.session.prefetch();
        }
        let (history, newest) = call.session.parts();
        let result = match (call.verb, first, token) {
            (Verb::Do | Verb::Retry, _, Some(Item::Bulk(token))) => {
                newest.clear();
                newest.extend_from_slice(token);
                history.issued += 1;
                match Reader::new(&self.reply).next() {
                    // It has taken a number, and has changed nothing.
                    Ok(Item::Error(error)) if error.starts_with("OOM") => Err(Failure::OutOfMemory),
                    _ => Ok(Answer { at: None, replies: Replies::from_slice(&self.reply) }),
                }
            }
            (Verb::Wait, Item::Int(committed), _) if committed as u64 == history.issued => {
                history.committed = history.issued;
                Ok(Answer::default())
            }
            (Verb::Ack(rollback), Item::Bulk(token), _) => {
                *newest = Token::from_slice(token);
                Err(Failure::Lost(rollback))
            }
            _ => {
                let command = connection.commands.split_to(call.command_bytes);
                self.handle_unsettled(call, &command, first)?;
                return Ok(Some(input.len() - rest.len()));
            }
        };
        connection.commands.advance(call.command_bytes);
        self.done.push_back(Completion { session: call.session, tag: call.tag, result });
        Ok(Some(input.len() - rest.len()))
    }

    #[cold]
    fn handle_unsettled(&mut self, call: Call<T>, command: &[u8], reply: Item) -> Result<()> {
        match reply {
            Item::Error(error) if error.starts_with("ROLLBACK") => {
                let rollback =
                    parse_rollback(error).with_context(|| format!("cannot read `{error}`"))?;
                self.note_worldline(rollback.worldline);
                self.connections[WAITS].send(call.session, call.tag, Verb::Ack(rollback), &[]);
            }
            _ => {
                let is_for_now = match reply {
                    Item::Error(error) => {
                        error.starts_with("INDOUBT") || error.starts_with("TRYAGAIN")
                    }
                    _ => matches!((call.verb, reply), (Verb::Wait, Item::Int(_))),
                };
                ensure!(is_for_now, "the gateway answered {reply:?}");
                self.repeat(call, command);
            }
        }
        Ok(())
    }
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

    /// Otherwise a stall makes the buffers grow, and a fresh page makes the next stall.
    fn reserve(&mut self, sessions: usize) {
        let calls = sessions.min(MAX_RESERVED_CALLS);
        let connection = &mut self.connections[COMMANDS];
        connection.output.resize(calls * CALL_BYTES, 1);
        connection.output.clear();
        connection.commands.resize(calls * CALL_BYTES, 1);
        connection.commands.clear();
        connection.calls.reserve(calls);
    }

    #[inline]
    fn submit(&mut self, mut session: Session, _: ShardId, command: &[u8], _: u32, tag: T) {
        let history = &mut session.parts().0;
        history.worldline = self.worldline;
        history.prefetch();
        self.connections[COMMANDS].send(session, tag, Verb::Do, command);
    }

    fn wait_committed(&mut self, session: Session, tag: T) {
        self.connections[WAITS].send(session, tag, Verb::Wait, &[]);
    }

    fn turn(&mut self, timeout: Duration) -> Result<()> {
        self.failure.take().map_or(Ok(()), Err)?;
        if let Some((fenced, _)) = self.announced.take_if(|(_, at)| at.elapsed() > FENCED_AFTER) {
            self.worldline = fenced;
        }
        for index in [COMMANDS, WAITS] {
            if self.connections[index].write().is_err() {
                self.reconnect(index)?;
            }
        }
        resp::poll_precisely(&mut self.poll, &mut self.events, timeout)?;
        let ready = self.events.iter().map(|event| (event.token().0, event.is_read_closed()));
        for (index, is_closing) in ready.collect::<SmallVec<[_; 2]>>() {
            let read = self.connections[index].read(&mut self.scratch, is_closing);
            self.take_replies(index)?;
            if read.is_err() {
                self.reconnect(index)?;
            }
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

    fn may_have_run_after(&mut self, worldline: WorldLine) -> Result<bool> {
        if worldline == self.worldline && self.announced.is_none() {
            let newest = self.ask_worldline()?;
            self.note_worldline(newest);
        }
        Ok(worldline < self.worldline || self.announced.is_some())
    }
}
