//! A Redis Cluster library, between a player and the workers' ports.
//!
//! The player connects to it as it would to a gateway. It takes what has come as one pipeline, gives each
//! worker its part, and waits for every reply. For a player with tokens it asks for redirections, and
//! follows them. For any other it only lists the slots, as a stock library does.
//! It often forgets where a shard is, and now and then a pipeline leaves in pieces that are far apart.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_command::{Command, Reply, Route, encode_command, parse_int, shard_of, slot_of};
use tidemark_dpr::probe::reached;
use tidemark_dpr::{ShardId, Time};
use tidemark_gateway::{Port, Ports};

use super::redis::parse;
use crate::sim::env::{Env, GATEWAY_PORT};
use crate::sim::network::{Arrival, Me, Socket, address};
use crate::sim::process::{Inbox, Program};

/// Each process's library has two ports from here on.
const FIRST_PORT: u16 = 20_000;

pub struct WithLibrary<P> {
    player: P,
    /// By the player's connection that each serves.
    clients: BTreeMap<Socket, Client>,
    script: Option<(SocketAddr, Duration)>,
}

/// A command, or a whole transaction.
#[derive(Default)]
struct Call {
    bytes: Vec<u8>,
    commands: usize,
    shard: Option<ShardId>,
    is_chain: bool,
    replies: Vec<Vec<u8>>,
    /// Set by a reply that was a redirection.
    redirected: Option<SocketAddr>,
}

impl Call {
    /// A transaction whose commands were refused as they were queued fails with the first refusal.
    fn into_replies(mut self) -> Vec<Vec<u8>> {
        let (last, queued) = self.replies.split_last().expect("it has been answered");
        if let Some(refused) = queued.iter().position(|reply| reply.starts_with(b"-")) {
            assert!(last.starts_with(b"-"), "a transaction ran without a command that was refused");
            let verdict = if last.starts_with(b"-EXECABORT") { refused } else { queued.len() };
            return vec![self.replies.swap_remove(verdict)];
        }
        self.replies
    }
}

struct Client {
    port: Port,
    script: Option<(SocketAddr, Duration)>,
    waiting: VecDeque<Call>,
    pipeline: Vec<Call>,
    owners: BTreeMap<ShardId, SocketAddr>,
    workers: BTreeMap<SocketAddr, Socket>,
    has_tokens: bool,
    /// Which call each reply on a connection is for, unless the library itself asked.
    owed: BTreeMap<Socket, VecDeque<Option<usize>>>,
    unsent: VecDeque<(Time, Socket, Vec<u8>)>,
}

impl<P> WithLibrary<P> {
    pub fn new(env: &mut Env, me: Me, player: impl FnOnce(&mut Env) -> P) -> WithLibrary<P> {
        let first = FIRST_PORT + 2 * env.libraries.len() as u16;
        let addresses = [first, first + 1].map(|port| address(me.host, port));
        addresses.into_iter().for_each(|it| env.network.listen(it, me.pid));
        env.libraries.insert(me.pid, addresses);
        WithLibrary { player: player(env), clients: BTreeMap::new(), script: None }
    }

    /// Has each connection's first pipeline go to this address, with this long between its commands.
    #[cfg(test)]
    pub fn beginning_at(self, address: SocketAddr, gap: Duration) -> WithLibrary<P> {
        WithLibrary { script: Some((address, gap)), ..self }
    }

    fn hang_up(&mut self, env: &mut Env, socket: Socket) {
        let client = self.clients.remove(&socket).expect("it is one of them");
        client.workers.into_values().chain([socket]).for_each(|it| env.close(it));
    }
}

impl<P: Program> Program for WithLibrary<P> {
    fn is_done(&self) -> bool {
        self.player.is_done()
    }

    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let mut for_player = Vec::new();
        for (socket, arrival) in inbox {
            let mut clients = self.clients.iter_mut();
            let served = clients.find(|(own, it)| **own == socket || it.owed.contains_key(&socket));
            match (arrival, served) {
                (Arrival::Accepted(_), _) => {
                    let is_fast = env.network.local_address(socket) == env.libraries[&me.pid][0];
                    let port = if is_fast { Port::Fast } else { Port::Durable };
                    self.clients.insert(socket, Client::new(port, self.script));
                }
                (Arrival::Data(bytes), Some((&own, client))) if own == socket => {
                    client.take_commands(&bytes, env.shape.settings.shards);
                }
                (Arrival::Data(bytes), Some((_, client))) => {
                    client.take_replies(socket, &bytes, env.shape.settings.shards)
                }
                (Arrival::Closed, Some((_, client)))
                    if client.owed.get(&socket).is_some_and(VecDeque::is_empty) =>
                {
                    client.owed.remove(&socket);
                    client.workers.retain(|_, it| *it != socket);
                }
                (Arrival::Closed, Some((&own, _))) => self.hang_up(env, own),
                (arrival, None) => for_player.push((socket, arrival)),
            }
        }
        self.clients.iter_mut().for_each(|(&socket, client)| client.advance(env, me, socket));
        let sends = self.clients.values().filter_map(|it| Some(it.unsent.front()?.0)).min();
        sends.into_iter().chain(self.player.run(env, me, for_player.drain(..))).min()
    }
}

impl Client {
    fn new(port: Port, script: Option<(SocketAddr, Duration)>) -> Client {
        let (waiting, pipeline, owners, workers, owed, unsent) = Default::default();
        Client { port, script, waiting, pipeline, owners, workers, has_tokens: false, owed, unsent }
    }

    /// A player writes only whole calls.
    fn take_commands(&mut self, mut bytes: &[u8], shards: usize) {
        let (mut call, mut is_in_transaction) = (Call::default(), false);
        while !bytes.is_empty() {
            let before = bytes;
            let Reply::Array(words) = parse(&mut bytes) else { panic!("a player sent no command") };
            let words: Vec<&[u8]> = (words.iter())
                .filter_map(|word| if let Reply::Bulk(it) = word { Some(&it[..]) } else { None })
                .collect();
            call.bytes.extend_from_slice(&before[..before.len() - bytes.len()]);
            call.commands += 1;
            self.has_tokens |= words[0] == b"SESSION" && words[1] != b"WAIT";
            let words = if words[0] == b"SESSION" { words.get(3..).unwrap_or(&[]) } else { &words };
            call.is_chain |= words.first().is_some_and(|name| *name == b"CHAIN");
            call.shard = call.shard.or(shard_for(words, shards));
            is_in_transaction = words.first().is_some_and(|name| match *name {
                b"MULTI" => true,
                name => is_in_transaction && name != b"EXEC",
            });
            if !is_in_transaction {
                self.waiting.push_back(std::mem::take(&mut call));
            }
        }
    }

    fn take_replies(&mut self, socket: Socket, mut bytes: &[u8], shards: usize) {
        while !bytes.is_empty() {
            let before = bytes;
            let reply = parse(&mut bytes);
            let owed = self.owed.get_mut(&socket).and_then(VecDeque::pop_front);
            let Some(index) = owed.expect("a worker answers only what it is asked") else {
                self.owners.extend(owners_in(&reply, shards));
                continue;
            };
            let call = &mut self.pipeline[index];
            call.replies.push(before[..before.len() - bytes.len()].to_vec());
            if let Reply::Error(error) = reply
                && let ["MOVED", _, to] = error.split(' ').collect::<Vec<_>>()[..]
            {
                reached("player: follows a redirection");
                call.redirected = Some(to.parse().expect("it names an address"));
            }
        }
    }

    fn advance(&mut self, env: &mut Env, me: Me, player: Socket) {
        if self.owed.values().all(VecDeque::is_empty) {
            if self.pipeline.iter().all(|call| call.redirected.is_none()) {
                let replies = self.pipeline.drain(..).flat_map(Call::into_replies);
                let replies: Vec<u8> = replies.flatten().collect();
                if !replies.is_empty() {
                    env.send(player, replies.into());
                }
                self.begin_pipeline(env);
            }
            self.send_unanswered(env, me);
        }
        let due = self.unsent.partition_point(|&(at, ..)| at <= env.now);
        for (_, socket, bytes) in self.unsent.drain(..due) {
            env.send(socket, bytes.into());
        }
    }

    /// A chain goes alone, since its later steps are on other workers' slots.
    fn begin_pipeline(&mut self, env: &mut Env) {
        let before_chain = self.waiting.iter().take_while(|call| !call.is_chain).count();
        let count = before_chain.max(1).min(self.waiting.len());
        self.pipeline.extend(self.waiting.drain(..count));
        if count > 0 && env.dice.chance(0.3) {
            // It then sends a shard's commands to a worker that may not have it.
            let (shards, owners): (Vec<_>, Vec<_>) =
                std::mem::take(&mut self.owners).into_iter().unzip();
            let kept = shards.into_iter().filter(|_| env.dice.chance(0.7)).collect::<Vec<_>>();
            self.owners.extend(kept.into_iter().map(|shard| (shard, env.dice.pick(&owners))));
        }
    }

    fn send_unanswered(&mut self, env: &mut Env, me: Me) {
        // The last redirection for a shard stands for all of its commands.
        for call in &self.pipeline {
            self.owners.extend(call.shard.zip(call.redirected));
        }
        let (mut at, mut seed) = (env.now, None);
        let (first, gap) = self.script.take_if(|_| !self.pipeline.is_empty()).unzip();
        for (index, call) in self.pipeline.iter_mut().enumerate() {
            let redirected = call.redirected.take();
            if redirected.is_none() && !call.replies.is_empty() {
                continue;
            }
            call.replies.clear();
            let any = self.owners.values().next().filter(|_| call.shard.is_none());
            let known = call.shard.and_then(|shard| self.owners.get(&shard)).or(any).copied();
            let to = first.or(known).unwrap_or_else(|| {
                let port = Ports::above(GATEWAY_PORT).seed(self.port).expect("it is free");
                *seed.get_or_insert_with(|| {
                    SocketAddr::new(env.dice.pick(&env.gateways()).ip(), port)
                })
            });
            let is_new = !self.workers.contains_key(&to);
            let socket = *self.workers.entry(to).or_insert_with(|| env.connect(me, to));
            let owed = self.owed.entry(socket).or_default();
            if !owed.is_empty() && env.is_storming && env.dice.chance(0.1) {
                at = at + env.dice.millis(1..200);
            }
            let question: Option<&[u8]> = match self.has_tokens {
                true => is_new.then_some(b"*2\r\n$8\r\nTIDEMARK\r\n$8\r\nREDIRECT\r\n"),
                false => (known.is_none() && owed.is_empty())
                    .then_some(b"*2\r\n$7\r\nCLUSTER\r\n$5\r\nSLOTS\r\n"),
            };
            owed.extend(question.map(|_| None));
            self.unsent.extend(question.map(|bytes| (at, socket, bytes.to_vec())));
            owed.extend(std::iter::repeat_n(Some(index), call.commands));
            self.unsent.push_back((at, socket, call.bytes.clone()));
            at = at + gap.unwrap_or_default();
        }
    }
}

/// What a reply says, if it is a list of the slots.
fn owners_in(reply: &Reply, shards: usize) -> Vec<(ShardId, SocketAddr)> {
    let Reply::Array(runs) = reply else { return Vec::new() };
    let owners = |run: &Reply| {
        let Reply::Array(run) = run else { return None };
        let [Reply::Int(first), Reply::Int(last), Reply::Array(master)] = &run[..] else {
            return None;
        };
        let [Reply::Bulk(host), Reply::Int(port), ..] = &master[..] else { return None };
        let owner: SocketAddr = format!("{}:{port}", host.escape_ascii()).parse().ok()?;
        let [first, last] = [first, last].map(|&slot| shard_of(slot as u16, shards).0);
        Some((first..=last).map(move |shard| (ShardId(shard), owner)))
    };
    runs.iter().flat_map(|run| owners(run).expect("it lists the slots")).collect()
}

fn shard_for(words: &[&[u8]], shards: usize) -> Option<ShardId> {
    let words = match words {
        [b"CHAIN", b"ONCE", key, ..] => return Some(shard_of(slot_of(key), shards)),
        [b"CHAIN" | b"TRANSACTION", count, rest @ ..] => &rest[..parse_int(count)? as usize],
        _ => words,
    };
    let mut encoded = Vec::new();
    encode_command(&mut encoded, words);
    match Command::parse(&encoded).ok()?.0.route() {
        Ok(Route::Slot(slot)) => Some(shard_of(slot, shards)),
        _ => None,
    }
}
