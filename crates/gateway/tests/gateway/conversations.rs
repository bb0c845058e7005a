//! Seeded random conversations, with faults. Every command gets one reply, in its turn.
//!
//! To compare two builds, run this in each with `--nocapture`, and compare what they print: each reply
//! and request, and the step in which it came. `SEEDS` says how many to play.

use std::fmt::Write;

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::Outcome;

use crate::rig::{OP_TIMEOUT_MS, Rig};

/// Each has one reply. `@` stands for a token, and `%` for a key.
const COMMANDS: &[&str] = &[
    "INCR %",
    "INCR %",
    "INCR %",
    "GET %",
    "GET %",
    "SET % 1",
    "DEL {a} {b}",
    "DBSIZE",
    "FLUSHDB",
    "MULTI;INCR %;EXEC",
    "MULTI",
    "EXEC",
    "DISCARD",
    "WATCH %",
    "UNWATCH",
    "PING",
    "NOSUCH",
    "GET",
    "SESSION DO @ INCR %",
    "SESSION DO @ INCR %",
    "SESSION DO @ GET %",
    "SESSION RETRY @ INCR %",
    "SESSION DO @ TRANSACTION 2 INCR %",
    "SESSION DO @ EXEC",
    "SESSION DO @ BLPOP % 1",
    "SESSION WAIT 100 @",
    "SESSION INFO @",
    "SESSION NEW",
    "SESSION WAIT 100",
    "SESSION INFO",
    "SESSION RESET",
    "SESSION ACK 1",
    "CHAIN 3 DEBIT {a} 1 3 INCRBY {b} 1",
    "BLPOP % 1",
    "EVAL return 1 %",
    "SCRIPT FLUSH",
    "PUBLISH news x",
    "SELECT 1",
    "SELECT 0",
    "SELECT 99",
    "HELLO 3",
    "RESET",
    "WAITAOF 1 0 0",
    "CLIENT TRACKING ON",
    "CLIENT TRACKING OFF",
    "AUTH ann sesame",
    "SUBSCRIBE news;UNSUBSCRIBE news",
];
const GREETINGS: &[&str] = &[
    "PING",
    "SESSION BEGIN",
    "SESSION BEGIN",
    "CLIENT SETINFO LIB-NAME redis-py",
    "CLIENT SETINFO LIB-NAME go-redis",
    "CLIENT SETINFO LIB-NAME ioredis",
    "CLIENT SETINFO LIB-NAME node-redis",
];

struct Client {
    id: ConnectionId,
    /// The commands that it is fond of.
    commands: Vec<&'static str>,
    /// The unanswered ones.
    sent: Vec<String>,
    is_gone: bool,
}

struct Game {
    rig: Rig,
    random: u64,
    clients: Vec<Client>,
    tokens: Vec<String>,
    transcript: String,
}

impl Game {
    fn below(&mut self, bound: usize) -> usize {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.random >> 33) as usize % bound
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())].clone()
    }

    fn connect(&mut self) {
        let port = self.pick(&Port::ALL);
        let commands = (0..2 + self.below(12)).map(|_| self.pick(COMMANDS)).collect();
        let (id, greeting) = (self.rig.connect_stock(port), self.pick(GREETINGS));
        self.rig.say(id, greeting);
        self.clients.push(Client { id, commands, sent: Vec::new(), is_gone: false });
    }

    fn send(&mut self, index: usize) {
        let mut lines = Vec::new();
        for _ in 0..=self.pick(&[0, 0, 2, 8]) {
            let (token, key) = (self.pick(&self.tokens.clone()), self.pick(&["{a}", "{b}"]));
            let command = self.pick(&self.clients[index].commands.clone());
            lines.extend(
                command.replace('%', key).replace('@', &token).split(';').map(String::from),
            );
            let mark = self.below(4000);
            lines.extend((mark < 1000).then(|| format!("ECHO mark{mark}")));
        }
        writeln!(self.transcript, "{index} > {lines:?}").unwrap();
        self.rig.send(self.clients[index].id, &lines.join(";"));
        self.clients[index].sent.extend(lines);
    }

    fn serve(&mut self) {
        let requests = self.rig.requests();
        let Some(first) = requests.first() else { return };
        writeln!(self.transcript, "worker has {requests:?}").unwrap();
        let ran = Outcome::Ran(self.rig.open_version());
        match self.below(24) {
            0..3 => self.rig.skip_request(),
            3 => self.rig.respond(Outcome::OutOfMemory, &Reply::Nil),
            4 => self.rig.respond(Outcome::Deferred, &Reply::Nil),
            5 if first[0] == "blpop" => {
                self.rig.respond(Outcome::Blocked { was_first: true }, &Reply::Nil)
            }
            6..9 if first[0] == "get" && first.iter().all(|&name| name == "get") => {
                self.rig.respond(ran, &Reply::Bulk(vec![b'x'; 70_000]))
            }
            _ => self.rig.serve(),
        }
    }

    fn step(&mut self) {
        let index = self.below(self.clients.len());
        let Client { id, is_gone, .. } = self.clients[index];
        match self.below(400) {
            0..90 if !is_gone => self.send(index),
            90..300 => self.serve(),
            300..340 => {
                self.rig.commit();
                self.rig.confirm();
            }
            340..345 => {
                self.rig.roll_back();
                self.rig.confirm();
            }
            345..380 => {
                let ms = self.pick(&[1, 1, 3, 20, 100, 400, 1000, 2500]);
                self.rig.pass_ms(ms);
            }
            380..390 => {
                let is_serving = self.below(4) > 0;
                self.rig.set_second_shard_serving(is_serving);
            }
            390 => {
                let rules = self.pick(&["~* &* +@all", "~{a} &* +@all"]);
                self.rig.set_user("ann", rules);
            }
            391 if !is_gone => {
                self.clients[index].is_gone = true;
                match self.below(2) {
                    0 => self.rig.gateway.handle_end(id),
                    _ => self.rig.gateway.handle_reset(id),
                }
            }
            392 => self.connect(),
            393 => self.rig.answer_listener(),
            _ => {}
        }
    }

    fn listen(&mut self) {
        self.rig.settle();
        for (index, client) in self.clients.iter_mut().enumerate() {
            let heard = String::from_utf8_lossy(self.rig.gateway.unsent(client.id)).into_owned();
            self.rig.gateway.handle_sent(client.id, heard.len());
            let mut lines = heard.lines();
            while let Some(reply) = take_reply(&mut lines) {
                writeln!(self.transcript, "{index} < {}", reply.join(" ")).unwrap();
                // A halted library is sent invalid RESP.
                client.is_gone |= reply[0].ends_with("failed; reconnect");
                let token = reply.iter().find(|it| !it.starts_with(['-', 'x']) && it.len() > 30);
                if let Some(token) = token {
                    self.tokens.rotate_left(1);
                    self.tokens[0] = (*token).to_owned();
                }
                if !client.is_gone {
                    let command = client.sent.remove(0);
                    let mark = reply.iter().find(|line| line.starts_with("mark"));
                    assert!(mark.is_none_or(|it| command == format!("ECHO {it}")), "{command}");
                }
            }
            if self.rig.gateway.is_finished(client.id) && !client.is_gone {
                writeln!(self.transcript, "{index} closed").unwrap();
                client.is_gone = true;
            }
        }
    }
}

/// The lines of one reply, with long values cut short.
fn take_reply<'a>(lines: &mut impl Iterator<Item = &'a str>) -> Option<Vec<&'a str>> {
    let (mut reply, mut values) = (Vec::new(), 1);
    while values > 0 {
        let line = lines.next()?;
        let count = line[1..].parse::<usize>();
        reply.push(line);
        values -= 1;
        match (&line[..1], count) {
            ("$", Ok(length)) => reply.push(&lines.next()?[..length.min(1000)]),
            ("*" | ">", Ok(count)) => values += count,
            ("%", Ok(count)) => values += 2 * count,
            _ => {}
        }
    }
    Some(reply)
}

fn play(seed: u64) -> String {
    let mut rig = Rig::new();
    rig.set_user("ann", "~* &* +@all");
    let id = rig.connect();
    let tokens = (0..6).map(|_| rig.new_token(id)).collect();
    let mut game =
        Game { rig, random: seed, clients: Vec::new(), tokens, transcript: String::new() };
    (0..3).for_each(|_| game.connect());
    for step in 0..500 {
        writeln!(game.transcript, "seed {seed} step {step}").unwrap();
        game.step();
        game.listen();
    }
    game.rig.set_second_shard_serving(true);
    let is_waiting = |client: &Client| !client.is_gone && !client.sent.is_empty();
    for _ in 0..2000 {
        (0..game.rig.requests().len()).for_each(|_| game.rig.serve());
        game.rig.commit();
        game.rig.confirm();
        game.rig.answer_listener();
        game.rig.pass_ms(OP_TIMEOUT_MS / 30);
        game.listen();
        if !game.clients.iter().any(is_waiting) {
            return game.transcript;
        }
    }
    panic!(
        "seed {seed}: {:?} got no reply",
        game.clients.iter().find(|it| is_waiting(it)).unwrap().sent
    );
}

#[test]
fn every_command_gets_one_reply_in_its_turn() {
    let seeds = std::env::var("SEEDS").map_or(300, |count| count.parse().unwrap());
    (0..seeds).for_each(|seed| print!("{}", play(seed)));
}
