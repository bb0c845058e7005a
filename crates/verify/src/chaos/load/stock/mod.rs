//! Unmodified redis-py, ioredis and GLIDE, at their default options, in processes of their own.
//!
//! Each `library` makes a client for each way of using a cluster, and each client reaches the
//! servers through a `proxy` of its own. The application is here: threads that share those
//! clients, and object if a library hands them anything but the gateway's last reply.

mod doors;
mod library;
mod proxy;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::RecvTimeoutError;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidemark_command::Reply;

pub use self::library::{Library, LibraryName};
use self::proxy::{Proxy, is_spare_error};
use super::resp::{CLUSTER_DURABLE, CLUSTER_FAST, DURABLE, FAST, outcome, session_command};
use super::{Habit, Records, Shared, token};
use crate::history::{Ask, Outcome, SessionKind, SessionLog};

const MAX_PIPELINE: usize = 12;
/// The threads that share a client, unless its connection is its session.
const CALLERS: usize = 3;
/// Of the rate, for one library.
const SHARE: f64 = 0.1;
/// A shorter run may end before a client has connected.
const LONG_RUN: Duration = Duration::from_secs(30);

pub fn run(shared: &Shared, library: &Library, mut rng: SmallRng) -> Result<Records> {
    let mut uses = vec![(SessionKind::Connection, 0), (SessionKind::Token, 0)];
    if shared.target.has_plain_ports {
        uses[1].1 = *[0, FAST, DURABLE].choose(&mut rng).expect("there are three");
        uses.extend([(SessionKind::Fast, FAST), (SessionKind::Durable, DURABLE)]);
        uses.extend([(SessionKind::Fast, CLUSTER_FAST), (SessionKind::Durable, CLUSTER_DURABLE)]);
    }
    uses.retain(|&(_, above)| library.which != LibraryName::Glide || above >= CLUSTER_FAST);
    // The session port refuses its writes.
    uses.retain(|&(kind, _)| {
        library.which != LibraryName::Ioredis || kind != SessionKind::Connection
    });
    let proxies =
        uses.into_iter().map(|(kind, above)| Proxy::new(shared, &library.name, kind, above));
    let proxies: Vec<_> = proxies.collect::<Result<_, _>>()?;
    let mut records = Records::default();
    thread::scope(|scope| {
        let mut callers = Vec::new();
        for proxy in &proxies {
            let proxy_rng = SmallRng::from_rng(&mut rng);
            scope.spawn(|| proxy.serve(proxy_rng));
            for number in 0..if proxy.kind == SessionKind::Connection { 1 } else { CALLERS } {
                let (client, rng) =
                    (Client { shared, library, proxy }, SmallRng::from_rng(&mut rng));
                callers.push(scope.spawn(move || match proxy.kind {
                    SessionKind::Token => token::run(shared, rng, Some(client)),
                    kind => vec![Caller::new(client, kind, number, rng).play()],
                }));
            }
        }
        let logs: Vec<_> = callers.into_iter().map(|caller| caller.join()).collect();
        proxies.iter().for_each(Proxy::close);
        records.sessions.extend(logs.into_iter().flat_map(|it| it.expect("a caller panicked")));
    });
    library.stop();
    let kept = records.sessions.iter().flat_map(|log| &log.events).count();
    proxies.iter().for_each(|proxy| proxy.finish(&mut records));
    let commands = records.sessions.iter().flat_map(|log| &log.events).count();
    let resent: u64 = proxies.iter().map(|proxy| proxy.resent.load(Relaxed)).sum();
    let direct: u64 = proxies.iter().map(|proxy| proxy.answered_by_workers.load(Relaxed)).sum();
    let name = &library.name;
    println!(
        "{name}: {commands} commands, {kept} with tokens and {direct} on cluster ports; it sent {resent} again"
    );
    let is_due = shared.target.has_plain_ports && shared.began.elapsed() > LONG_RUN;
    ensure!(direct > 0 || !is_due, "{name} got no answer from a cluster port");
    Ok(records)
}

/// One client object in a library's process.
#[derive(Clone, Copy)]
pub struct Client<'a> {
    shared: &'a Shared,
    library: &'a Library,
    proxy: &'a Proxy<'a>,
}

impl Client<'_> {
    /// For a token's command. `None` is an error about the connection.
    pub fn call_one(self, words: Vec<String>) -> Option<Reply> {
        // `SESSION NEW` is the same from every caller, and the proxy has no need to know of it.
        let is_expected = words.len() > 2 && self.proxy.expect(Ask::Info, &words);
        let reply = self.call(std::slice::from_ref(&words)).remove(0);
        if is_expected {
            Some(self.confirm(&words, reply)?.unwrap_or_else(Reply::Error))
        } else {
            reply
        }
    }

    /// Ends the proxy's wait for a command, and objects unless the library passed on its last reply.
    fn confirm(self, words: &[String], given: Option<Reply>) -> Option<Result<Reply, String>> {
        let (last, given) = (self.proxy.forget(words), given?);
        // It answers no command, and comes just before the library drops the connection.
        if is_spare_error(&given) {
            return None;
        }
        Some(match last {
            Some(last) if is_faithful(&given, &last) => Ok(last),
            _ => Err(format!("{} gave {given:?} for {words:?}, not {last:?}", self.library.name)),
        })
    }

    /// Waits as long as the library does, which for ioredis is for ever.
    fn call(self, commands: &[Vec<String>]) -> Vec<Option<Reply>> {
        let replies = self.library.call(self.proxy.port, self.proxy.is_cluster, commands);
        let why = loop {
            match replies.recv_timeout(Duration::from_secs(1)) {
                Ok(replies) => return replies,
                Err(RecvTimeoutError::Timeout) if !self.shared.has_given_up() => {}
                Err(RecvTimeoutError::Timeout) => break "is stuck",
                Err(RecvTimeoutError::Disconnected) => break "has died",
            }
        };
        vec![Some(Reply::Error(format!("{} {why}", self.library.name))); commands.len()]
    }
}

fn is_faithful(given: &Reply, sent: &Reply) -> bool {
    match (given, sent) {
        (Reply::Array(given), Reply::Array(sent)) if given.len() == sent.len() => {
            given.iter().zip(sent).all(|(given, sent)| is_faithful(given, sent))
        }
        // JavaScript rounds the largest balances, as it would from Redis.
        (Reply::Int(given), Reply::Int(sent)) if *sent >= 1 << 52 => given.abs_diff(*sent) < 128,
        (Reply::Bulk(given), Reply::Status(sent)) => given == sent.as_bytes(),
        _ => given == sent,
    }
}

/// Sends commands that have no token.
struct Caller<'a> {
    client: Client<'a>,
    kind: SessionKind,
    /// Among those that share its client.
    number: usize,
    rng: SmallRng,
    /// It holds only what the library got wrong. The proxy records the rest.
    objections: SessionLog,
}

impl<'a> Caller<'a> {
    fn new(client: Client<'a>, kind: SessionKind, number: usize, rng: SmallRng) -> Self {
        let objections = SessionLog { is_over: true, ..SessionLog::new(kind) };
        Caller { client, kind, number, rng, objections }
    }

    fn play(mut self) -> SessionLog {
        let shared = self.client.shared;
        while !shared.is_stopping() && self.objections.events.is_empty() {
            let batch = self.draw();
            let operations = batch.len();
            match self.exchange(batch).last() {
                Some(Outcome::Rollback(loss)) if self.rng.random_bool(0.5) => {
                    let ack = session_command(["ACK", &loss.worldline.to_string()]);
                    self.client.proxy.expect(Ask::Ack(loss.worldline), &ack);
                    self.exchange(vec![(Ask::Ack(loss.worldline), ack)]);
                }
                Some(Outcome::Halted) if self.rng.random_bool(0.5) => {
                    self.client.call(&[session_command(["RESET"])]);
                }
                _ => {}
            }
            sleep(shared.think(&mut self.rng, 4 * CALLERS + 1, operations, SHARE));
        }
        self.objections
    }

    /// One command or a pipeline, which the proxy now expects. It may end with a wait.
    fn draw(&mut self) -> Vec<(Ask, Vec<String>)> {
        let (Client { shared, proxy, .. }, rng) = (self.client, &mut self.rng);
        let (workload, mut batch) = (&shared.workload, Vec::new());
        let habit = Habit::new(rng, workload.shards());
        let length = if rng.random_bool(0.3) { 1 } else { rng.random_range(1..=MAX_PIPELINE) };
        while batch.len() < length {
            let op = workload.draw(habit.shard(rng, workload.shards()));
            let words = workload.command(op).0;
            batch.extend(proxy.expect(Ask::Do(op), &words).then_some((Ask::Do(op), words)));
        }
        // A wait has no key, so a cluster client would send it to any worker.
        if rng.random_bool(0.1) && !proxy.is_cluster {
            let ms = (rng.random_range(0..2) * 1000 + 1 + self.number).to_string();
            let wait = match self.kind.is_plain() && rng.random_bool(0.5) {
                true => ["WAITAOF", "1", "0", &ms].map(String::from).into(),
                false => session_command(["WAIT", &ms]),
            };
            batch.extend(proxy.expect(Ask::Info, &wait).then_some((Ask::Info, wait)));
        }
        batch
    }

    /// Returns the outcomes that the application was given.
    fn exchange(&mut self, batch: Vec<(Ask, Vec<String>)>) -> Vec<Outcome> {
        let (asks, commands): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let (sent, replies) = (self.client.shared.now(), self.client.call(&commands));
        let mut outcomes = Vec::new();
        for ((ask, words), reply) in asks.into_iter().zip(commands).zip(replies) {
            match self.client.confirm(&words, reply) {
                Some(Ok(reply)) => outcomes.push(outcome(ask, &reply)),
                Some(Err(what)) => {
                    let (now, error) = (self.client.shared.now(), Outcome::Error(what.into()));
                    self.objections.record(sent, now, Ask::Info, error);
                }
                None => {}
            }
        }
        outcomes
    }
}
