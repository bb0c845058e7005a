//! A Redis client with one session: its connection's own, or a token.
//!
//! Some connections never send `SESSION BEGIN`, and take every answer to be committed. Their
//! `CHAIN ONCE` belongs to no session, so it is recorded as if on the durable port.
//!
//! A token player sometimes has an attempt held up in the network, gives up on it, and retries
//! elsewhere. It keeps listening to the first connection, so that the late reply is checked too.
//!
//! Or it repeats the `DO`, as a stock client does unseen. And since any `DO` that was answered may
//! have been such a repeat, it sends some of them again later, as a proxy that had held them would.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_command::Reply;
use tidemark_dpr::probe::reached;
use tidemark_dpr::{Rollback, ShardId, Time, WorldLine};
use tidemark_gateway::Port;

use super::{Move, Player};
use crate::history::{Ask, Naming, OpId, Outcome, SessionKind, SessionLog, Value, Words, Workload};
use crate::sim::env::Env;
use crate::sim::network::{Arrival, Me, Socket};
use crate::sim::process::{Inbox, Program};

/// How long past the gateway's own timeout a player waits for a reply.
pub const GRACE: Duration = Duration::from_millis(1500);

pub struct RedisClient {
    player: Player,
    token: Option<String>,
    socket: Option<Socket>,
    /// Its session is that of a connection which has not sent `SESSION BEGIN`.
    is_stock: bool,
    /// What has been asked on `socket`, oldest first. `None` is `SESSION NEW`, `BEGIN` or `RESET`.
    asked: VecDeque<(Time, Option<Ask>)>,
    /// When it stops waiting, and what it then records.
    timeout: Option<(Time, Outcome)>,
    /// Other connections, each with one request whose answer the player does not go by.
    strays: BTreeMap<Socket, (Time, Ask)>,
    /// The `DO` that awaits its answer, if it would be repeated.
    repeatable: Option<String>,
    /// Attempts that are still on their way, however far the session has gone on. Oldest first.
    overdue: Vec<(OpId, String)>,
}

impl RedisClient {
    pub fn new(env: &mut Env, kind: SessionKind) -> RedisClient {
        let (player, asked, strays) = (Player::new(kind, env), VecDeque::new(), BTreeMap::new());
        RedisClient {
            player,
            token: None,
            socket: None,
            is_stock: false,
            asked,
            timeout: None,
            strays,
            repeatable: None,
            overdue: Vec::new(),
        }
    }

    fn has_token(&self) -> bool {
        self.player.kind == SessionKind::Token
    }

    fn play(&mut self, env: &mut Env, me: Me) {
        if self.has_token() && self.token.is_none() {
            if self.player.due.take_if(|due| *due <= env.now).is_some() && !env.is_settling {
                self.send(env, me, vec![(None, render("SESSION NEW"))]);
            }
            return;
        }
        // A halted session goes on asking for a while, and must be refused.
        let is_due = self.player.due.is_some_and(|due| due <= env.now);
        if self.player.is_halted && is_due && (env.is_settling || env.dice.chance(0.4)) {
            reached("player: resets a halted connection");
            self.start_over(env);
            self.player.due = None;
            self.send(env, me, vec![(None, render("SESSION RESET"))]);
        }
        let Some(what) = self.player.next(env) else { return };
        let token = self.token.as_deref().unwrap_or_default();
        let line = |ask| render_ask(&env.history.workload, token, ask, &what);
        let lines: Vec<_> = what.asks().into_iter().map(|ask| (Some(ask), line(ask))).collect();
        if let (Move::Do(ops), true) = (&what, self.has_token() && env.shape.has_late_attempts) {
            self.deliver_overdue(env, me, 0.1);
            self.overdue.push((ops[0], lines[0].1.clone()));
        }
        let is_do = self.has_token() && matches!(what, Move::Do(_)) && self.player.told.is_none();
        self.repeatable = (is_do && env.dice.chance(0.5)).then(|| lines[0].1.clone());
        let socket = self.send(env, me, lines);

        let is_token_call = self.has_token() && matches!(what, Move::Do(_) | Move::Retry(_));
        if is_token_call && !env.is_settling && env.dice.chance(env.shape.impatience) {
            self.timeout = Some((env.now + env.dice.micros(50..50_000), Outcome::Dropped));
            if env.dice.chance(0.6) {
                env.network.hold(socket, env.now + env.dice.millis(4..1500));
            }
        }
    }

    /// Lets each attempt that was held up arrive with this probability.
    fn deliver_overdue(&mut self, env: &mut Env, me: Me, chance: f64) {
        for (op, line) in std::mem::take(&mut self.overdue) {
            if env.dice.chance(0.1) || env.is_settling {
                continue;
            }
            if !env.dice.chance(chance) {
                self.overdue.push((op, line));
                continue;
            }
            let socket = env.connect_to_gateway(me, Port::Session);
            env.send(socket, line.into());
            self.strays.insert(socket, (env.now, Ask::Stray(op)));
        }
    }

    /// From the moment that a session is told, every gateway and shard must refuse it.
    fn try_every_door(&mut self, env: &mut Env, me: Me) {
        let Some(token) = &self.token else { return };
        for gateway in env.gateways() {
            for shard in ShardId::all(env.shape.settings.shards) {
                let (op, socket) = (env.history.workload.draw(shard), env.connect(me, gateway));
                let command = env.history.workload.command(op);
                env.send(socket, render_as(&format!("SESSION DO {token}"), &command).into());
                self.strays.insert(socket, (env.now, Ask::Do(op)));
            }
        }
    }

    fn send(&mut self, env: &mut Env, me: Me, mut lines: Vec<(Option<Ask>, String)>) -> Socket {
        if self.has_token() && (self.player.told.is_some() || env.dice.chance(0.3)) {
            self.socket.take().inspect(|&socket| env.close(socket));
        }
        let (mut bytes, timeouts) = (String::new(), lines.len() as u32);
        if self.socket.is_none() && !self.has_token() {
            self.is_stock = env.dice.chance(0.3);
            if !self.is_stock {
                lines.insert(0, (None, render("SESSION BEGIN")));
            }
        }
        let socket = *self.socket.get_or_insert_with(|| env.connect_to_gateway(me, Port::Session));
        for (ask, line) in lines {
            bytes += &line;
            self.asked.push_back((env.now, ask));
        }
        env.send(socket, bytes.into());
        self.timeout = Some((env.now + env.shape.op_timeout * timeouts + GRACE, Outcome::Unknown));
        socket
    }

    fn receive(&mut self, env: &mut Env, socket: Socket, reply: Reply) {
        let waiting = self.asked.front().filter(|_| self.socket == Some(socket));
        let ask = self.strays.get(&socket).map(|it| it.1).or(waiting.and_then(|it| it.1));
        if let Some(Ask::Do(op) | Ask::Retry(op) | Ask::Stray(op)) = ask
            && is_queueing(&env.history.workload, op, &reply)
        {
            return;
        }
        let workload = &env.history.workload;
        if let Some((sent, ask)) = self.strays.remove(&socket) {
            if let (outcome @ Outcome::Value(_), _) =
                interpret(workload, ask, reply, self.has_token())
            {
                self.player.record(env, sent, ask, outcome);
            }
            return env.close(socket);
        }
        if self.socket != Some(socket) {
            return;
        }
        let (sent, ask) = self.asked.pop_front().expect("a gateway answers only what it is asked");
        let reply = match ask {
            Some(Ask::Do(op)) if self.is_stock => of_only_attempt(workload, op, reply),
            _ => reply,
        };
        let (outcome, token) =
            interpret(workload, ask.unwrap_or(Ask::Ack(WorldLine(0))), reply, self.has_token());
        self.token = token.or(self.token.take());
        let is_over = matches!(outcome, Outcome::Expired | Outcome::Error(_));
        let is_final = self.is_stock
            && matches!(outcome, Outcome::Value(_))
            && !ask.is_some_and(|ask| self.is_outside_session(env, ask));
        if let Some(ask) = ask {
            self.record(env, sent, ask, outcome);
        }
        if is_final {
            let (committed, issued) = (self.player.issued, Some(self.player.issued));
            self.player.record(env, sent, Ask::Info, Outcome::Progress { committed, issued });
        }
        if is_over {
            self.hang_up(env, Outcome::Dropped);
            self.start_over(env);
        } else if self.asked.is_empty() {
            self.timeout = None;
            self.player.rest(env);
        }
    }

    fn is_outside_session(&self, env: &Env, ask: Ask) -> bool {
        let has_name = |op| env.history.workload.naming(op) != Naming::None;
        self.is_stock && matches!(ask, Ask::Do(op) if has_name(op))
    }

    fn record(&mut self, env: &mut Env, sent: Time, ask: Ask, outcome: Outcome) {
        if !self.is_outside_session(env, ask) {
            return self.player.record(env, sent, ask, outcome);
        }
        let mut log = SessionLog::new(SessionKind::Durable);
        log.record(sent, env.now, ask, outcome);
        env.history.sessions.push(log);
    }

    /// The connection has broken, or has been silent for too long.
    fn lose_connection(&mut self, env: &mut Env, me: Me, outcome: Outcome) {
        let (Some(line), Some(&(sent, Some(Ask::Do(op)))), Some(socket)) =
            (self.repeatable.take(), self.asked.front(), self.socket)
        else {
            return self.hang_up(env, outcome);
        };
        self.strays.insert(socket, (sent, Ask::Stray(op)));
        self.socket = None;
        self.asked.clear();
        self.send(env, me, vec![(Some(Ask::Do(op)), line)]);
        self.asked[0].0 = sent;
    }

    /// Leaves the connection, with `outcome` for all that it has not answered.
    fn hang_up(&mut self, env: &mut Env, outcome: Outcome) {
        let Some(socket) = self.socket.take() else { return };
        match self.asked.front() {
            Some(&(sent, Some(Ask::Do(op) | Ask::Retry(op)))) if self.has_token() => {
                self.strays.insert(socket, (sent, Ask::Stray(op)));
            }
            _ => env.close(socket),
        }
        if self.timeout.take().is_some() || !self.asked.is_empty() {
            self.player.rest(env);
        }
        for (sent, ask) in std::mem::take(&mut self.asked) {
            ask.into_iter().for_each(|ask| self.record(env, sent, ask, outcome.clone()));
        }
        if !self.has_token() {
            self.start_over(env);
        }
    }

    fn start_over(&mut self, env: &mut Env) {
        self.token = None;
        self.overdue.clear();
        std::mem::take(&mut self.strays).into_keys().for_each(|socket| env.close(socket));
        self.player.start_over(env);
    }
}

impl Program for RedisClient {
    fn is_done(&self) -> bool {
        self.player.due.is_none() && self.asked.is_empty()
    }

    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let was_told = self.player.told.is_some();
        for (socket, arrival) in inbox {
            match arrival {
                Arrival::Data(bytes) => {
                    // A simulated gateway writes only whole replies.
                    let mut bytes = &bytes[..];
                    while !bytes.is_empty() {
                        self.receive(env, socket, parse(&mut bytes));
                    }
                }
                _ if self.socket == Some(socket) => self.lose_connection(env, me, Outcome::Unknown),
                _ => {}
            }
        }
        if let Some((_, outcome)) = self.timeout.take_if(|(until, _)| *until <= env.now) {
            self.lose_connection(env, me, outcome);
        }
        if self.player.told.is_some() && !was_told {
            self.try_every_door(env, me);
        }
        if was_told && self.player.told.is_none() {
            self.deliver_overdue(env, me, 0.5);
        }
        self.play(env, me);
        self.player.due.or(self.timeout.as_ref().map(|(until, _)| *until))
    }
}

/// The gateway must allow that a stock client has sent a write before. This one has not, so it knows
/// that an attempt which a halt refused has no effect.
fn of_only_attempt(workload: &Workload, op: OpId, reply: Reply) -> Reply {
    let Reply::Error(error) = &reply else { return reply };
    let denies = error.starts_with("TRYAGAIN") && workload.action(op).is_write();
    assert!(!denies, "a write that may be a repeat got {error}");
    if error.contains("the session is halted") { Reply::Error("HALTED".into()) } else { reply }
}

/// Whether a reply is `MULTI`'s, or a queued command's. `EXEC` never gives a status.
pub fn is_queueing(workload: &Workload, op: OpId, reply: &Reply) -> bool {
    matches!(reply, Reply::Status(_)) && workload.command(op).transaction().is_some()
}

/// What a reply means, and the next token if it has one.
pub fn interpret(
    workload: &Workload,
    ask: Ask,
    reply: Reply,
    has_token: bool,
) -> (Outcome, Option<String>) {
    let value_of = |reply: &Reply| match ask {
        Ask::Do(op) | Ask::Retry(op) | Ask::Stray(op) => workload.value(op, reply),
        Ask::Info | Ask::Ack(_) => reply.into(),
    };
    let text = |bytes: &[u8]| Some(String::from_utf8_lossy(bytes).into_owned());
    let items = if let Reply::Array(items) = &reply { &items[..] } else { &[] };
    match (ask, &reply, items) {
        (_, Reply::Error(error), _) if has_token && error.starts_with("OOM") => {
            (Outcome::Error(error.as_str().into()), None)
        }
        (_, Reply::Error(error), _)
            if !matches!((&reply).into(), Value::Insufficient | Value::Conflict) =>
        {
            (refusal(error), None)
        }
        (Ask::Ack(_), Reply::Bulk(token), _) => (Outcome::Acked, text(token)),
        (Ask::Ack(_), Reply::Status(_), _) => (Outcome::Acked, None),
        (Ask::Info, &Reply::Int(committed), _) => {
            (Outcome::Progress { committed: committed as u64, issued: None }, None)
        }
        (Ask::Info, _, &[_, _, _, Reply::Int(issued), _, Reply::Int(committed), ..]) => {
            let (committed, issued) = (committed as u64, Some(issued as u64));
            (Outcome::Progress { committed, issued }, None)
        }
        (_, _, [Reply::Bulk(token), value]) if has_token => {
            (Outcome::Value(value_of(value)), text(token))
        }
        _ => (Outcome::Value(value_of(&reply)), None),
    }
}

fn refusal(error: &str) -> Outcome {
    let words: Vec<&str> = error.split([' ', '=']).collect();
    let number = |word: &str| word.parse::<u64>().expect("a rollback gives numbers");
    match words[..] {
        ["ROLLBACK", "worldline", worldline, "kept", kept, "issued", issued, ..] => {
            let worldline = WorldLine(number(worldline) as u32);
            Outcome::Rollback(Rollback { worldline, kept: number(kept), issued: number(issued) })
        }
        ["TRYAGAIN" | "OOM" | "CLUSTERDOWN", ..] => Outcome::NotRun,
        ["HALTED", ..] => Outcome::Halted,
        ["INDOUBT", ..] => Outcome::Unknown,
        ["BADTOKEN", ..] | ["ERR", "this", "connection's", "session", ..] => Outcome::Expired,
        _ => Outcome::Error(error.into()),
    }
}

/// One of a move's requests. The token is empty for a connection's own session.
pub fn render_ask(workload: &Workload, token: &str, ask: Ask, what: &Move) -> String {
    let command = |op| workload.command(op);
    match (ask, what) {
        (Ask::Do(op), _) if token.is_empty() => render_as("", &command(op)),
        (Ask::Do(op), _) => render_as(&format!("SESSION DO {token}"), &command(op)),
        (Ask::Retry(op), _) => render_as(&format!("SESSION RETRY {token}"), &command(op)),
        (Ask::Ack(worldline), _) => render(&format!("SESSION ACK {worldline} {token}")),
        (_, Move::Wait(wait)) => render(&format!("SESSION WAIT {} {token}", wait.as_millis())),
        _ => render(&format!("SESSION INFO {token}")),
    }
}

/// A command after `prefix`. Only a transaction with no token is sent as several.
pub fn render_as(prefix: &str, words: &Words) -> String {
    let Some(commands) = words.transaction().filter(|_| prefix.is_empty() && !words.is_chain())
    else {
        return render(&format!("{prefix} {}", words.as_one_command()));
    };
    let queued: String = commands.iter().map(|command| render(&command.to_string())).collect();
    render("MULTI") + &queued + &render("EXEC")
}

pub fn render(line: &str) -> String {
    let words = line.split_whitespace().map(|word| format!("${}\r\n{word}\r\n", word.len()));
    format!("*{}\r\n{}", words.clone().count(), words.collect::<String>())
}

/// Takes one RESP2 value from the front of `bytes`.
pub fn parse(bytes: &mut &[u8]) -> Reply {
    let end = bytes.iter().position(|&byte| byte == b'\r').expect("a whole reply");
    let (kind, line) = (bytes[0], str::from_utf8(&bytes[1..end]).expect("a line of text"));
    *bytes = &bytes[end + 2..];
    match (kind, line.parse::<i64>()) {
        (b'+', _) => Reply::Status(line.into()),
        (b'-', _) => Reply::Error(line.into()),
        (b':', Ok(number)) => Reply::Int(number),
        (b'$' | b'*', Ok(-1)) => Reply::Nil,
        (b'*', Ok(count)) => Reply::Array((0..count).map(|_| parse(bytes)).collect()),
        (b'$', Ok(length)) => {
            let (bulk, rest) = bytes.split_at(length as usize);
            *bytes = &rest[2..];
            Reply::Bulk(bulk.into())
        }
        _ => panic!("a gateway sent something that is not RESP2: {line}"),
    }
}
