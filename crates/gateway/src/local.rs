//! What stock clients and tools say about the connection itself. None of it reaches a shard, so
//! none of it is an operation.

use tidemark_command::reply::Item;
use tidemark_command::{Database, slot_of};

use super::catalog::{self, REDIS_VERSION, Verb};
use super::conversation::{Conversation, Step};
use super::keyword::{Keyword, integer};
use super::plain::Wait;
use super::port::Port;
use super::refusal::Refusal;
use super::request::Transaction;
use super::resp::Protocol;
use super::tools::info;
use super::turn::Turn;

const MAX_NAME_BYTES: usize = 1024;

impl Conversation {
    pub fn local_command(
        &mut self,
        turn: &mut Turn,
        verb: Verb,
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        let is = |arg: &[u8], word: &str| arg.eq_ignore_ascii_case(word.as_bytes());
        match (verb, &args[1..]) {
            (Verb::Ping, []) => _ = self.reply().status("PONG"),
            (Verb::Ping | Verb::Echo, [text]) => _ = self.reply().bulk(text),
            (Verb::Hello, options) => self.hello(turn, options)?,
            (Verb::Auth, [password]) => self.auth(turn, None, password)?,
            (Verb::Auth, [user, password]) => self.auth(turn, Some(user), password)?,
            (Verb::Select, [index]) => {
                let database = u8::try_from(integer::<i64>(index)?).ok().and_then(Database::new);
                self.database =
                    database.ok_or_else(|| Refusal::other("DB index is out of range"))?;
                self.reply().ok();
            }
            (Verb::Quit, _) => {
                self.reply().ok();
                self.is_over = true;
            }
            (Verb::Reset, []) => self.reset(turn),
            (Verb::Time, []) => {
                let (seconds, micros) = (turn.now.wall.0 / 1000, turn.now.wall.0 % 1000 * 1000);
                self.reply().array(2).bulk(seconds.to_string()).bulk(micros.to_string());
            }
            (Verb::Multi, []) => {
                let watched = self.watched.take();
                self.transaction = Some(Box::new(Transaction::new(watched)));
                self.reply().ok();
            }
            (Verb::Unwatch, []) => {
                self.watched = None;
                self.reply().ok();
            }
            (Verb::Multi, [word]) if word.eq_ignore_ascii_case(b"CHAIN") => {
                self.transaction = Some(Box::new(Transaction::chain(self.watched.take())));
                self.reply().ok();
            }
            (Verb::Exec, []) => return Err(Refusal::other("EXEC without MULTI")),
            (Verb::Discard, []) => return Err(Refusal::other("DISCARD without MULTI")),
            (Verb::Client, [subcommand, args @ ..]) => self.client(turn, subcommand, args)?,
            (Verb::Command, args) => catalog::command(&mut self.reply(), args)?,
            (Verb::Info, sections) => match info::text(turn, sections) {
                Ok(text) => _ = self.reply().text(&text),
                Err(at) => return Ok(Step::NotBefore(at)),
            },
            // These three are what Redis says with no snapshots, no modules and no latency monitor.
            (Verb::LastSave, []) => _ = self.reply().int(turn.shared.process.started_at.0 / 1000),
            (Verb::Module, [list]) if is(list, "LIST") => _ = self.reply().array(0),
            (Verb::Latency, [latest]) if is(latest, "LATEST") => _ = self.reply().array(0),
            (Verb::Module, [other, ..]) => return Err(Refusal::subcommand("MODULE", other)),
            (Verb::Latency, [other, ..]) => return Err(Refusal::subcommand("LATENCY", other)),
            (Verb::Role, []) => _ = self.reply().array(3).bulk("master").int(0).array(0),
            (Verb::SlowLog, [subcommand, args @ ..]) => {
                return self.slowlog(turn, subcommand, args);
            }
            (Verb::Acl, [subcommand, args @ ..]) => self.acl(turn, subcommand, args)?,
            (Verb::Config, [get, names @ ..]) if is(get, "GET") && !names.is_empty() => {
                crate::settings::get(&mut self.reply(), turn, names);
            }
            (Verb::Config, [set, pairs @ ..]) if is(set, "SET") => {
                crate::settings::set(turn, pairs)?;
                self.reply().ok();
            }
            (Verb::Config, [other, ..]) => return Err(Refusal::subcommand("CONFIG", other)),
            (Verb::Cluster, [slot, key]) if is(slot, "KEYSLOT") => {
                self.reply().int(slot_of(key));
            }
            (Verb::Cluster, [_, ..]) => {
                return Err(Refusal::other("This instance has cluster support disabled"));
            }
            (Verb::Tidemark, [seeds]) if is(seeds, "SEEDS") => return self.seeds(turn),
            (Verb::Tidemark, [other, ..]) => return Err(Refusal::subcommand("TIDEMARK", other)),
            (Verb::Wait | Verb::WaitAof, _) if self.port == Port::Session => {
                return Err(Refusal::unsupported_wait(args[0]));
            }
            (Verb::Wait, [replicas, timeout_ms]) => {
                return self.start_wait(turn, Wait::of_replicas(replicas, timeout_ms)?);
            }
            (Verb::WaitAof, [local, replicas, timeout_ms]) => {
                return self.start_wait(turn, Wait::of_waitaof(local, replicas, timeout_ms)?);
            }
            // A web page can make a browser post to a local port, with commands for a body.
            (Verb::Http, _) => (self.is_over, self.is_broken) = (true, true),
            _ => return Err(Refusal::arity(catalog::name_of(args[0]))),
        }
        if matches!(verb, Verb::Hello | Verb::Auth | Verb::Select | Verb::Reset | Verb::Client) {
            self.update_listing();
        }
        Ok(Step::Taken)
    }

    fn hello(&mut self, turn: &Turn, args: &[&[u8]]) -> Result<(), Refusal> {
        let bad_version = || Refusal::other("Protocol version is not an integer or out of range");
        let protocol = match args.first().map(|version| integer::<i64>(version)) {
            None => self.protocol,
            Some(Ok(2)) => Protocol::Resp2,
            Some(Ok(3)) => Protocol::Resp3,
            Some(Ok(_)) => return Err(Refusal::NoProtocol),
            Some(Err(_)) => return Err(bad_version()),
        };
        let (mut options, mut name) = (args.get(1..).unwrap_or_default(), None);
        while let [option, rest @ ..] = options {
            options = match (Keyword::of(option).bytes(), rest) {
                (b"AUTH", [user, password, rest @ ..]) => {
                    self.check_password(turn, user, password)?;
                    rest
                }
                (b"SETNAME", [given, rest @ ..]) => {
                    name = Some(client_name(given)?);
                    rest
                }
                _ => return Err(Refusal::syntax()),
            };
        }
        if self.is_unauthenticated() {
            return Err(Refusal::NoAuth);
        }
        self.client_name = name.unwrap_or(self.client_name.take());
        self.protocol = protocol;
        let client_id = self.client_id;
        let mut reply = self.reply();
        reply.map(7).bulk("server").bulk("tidemark").bulk("version").bulk(REDIS_VERSION);
        reply.bulk("proto").int(protocol as u8).bulk("id").int(client_id);
        reply.bulk("mode").bulk("standalone").bulk("role").bulk("master");
        reply.bulk("modules").array(0);
        Ok(())
    }

    /// `RESET`. It keeps the session, since otherwise a client could use it to skip acknowledging a
    /// rollback.
    fn reset(&mut self, turn: &mut Turn) {
        (self.transaction, self.client_name, self.protocol, self.database) = Default::default();
        (self.watched, self.subscriber) = (None, None);
        turn.topics.remove_all(turn.id);
        self.login = None;
        if !self.is_unauthenticated() {
            self.require_password(turn.config, turn.now.time);
        }
        self.reply().status("RESET");
    }

    fn client(&mut self, turn: &Turn, subcommand: &[u8], args: &[&[u8]]) -> Result<(), Refusal> {
        let (id, listing) = (self.client_id, self.listing.clone());
        let name = self.client_name.clone();
        let (name, mut reply) = (name.as_deref(), self.reply());
        match (Keyword::of(subcommand).bytes(), args) {
            (b"ID", []) => reply.int(id),
            (b"GETNAME", []) => {
                reply.item(name.map_or(Item::Nil, |name| Item::Bulk(name.as_ref())))
            }
            (b"SETNAME", [name]) => {
                self.client_name = client_name(name)?;
                self.reply().ok();
                return Ok(());
            }
            (b"INFO", []) => reply.text(&listing.describe(turn.now.wall)),
            (b"LIST", _) => return self.list_clients(turn, args),
            (b"KILL", [_, ..]) => return self.kill_clients(turn, args),
            (b"UNBLOCK", [id, how @ ..]) => {
                if how.len() > 1 || how.iter().any(|it| !it.eq_ignore_ascii_case(b"TIMEOUT")) {
                    return Err(Refusal::other("CLIENT UNBLOCK takes only the reason TIMEOUT"));
                }
                reply.int(u8::from(turn.shared.clients.unblock(integer(id)?)))
            }
            (b"SETINFO", [_, _]) | (b"NO-EVICT" | b"NO-TOUCH", [_]) => reply.ok(),
            (b"REPLY", [mode]) if mode.eq_ignore_ascii_case(b"ON") => reply.ok(),
            _ => return Err(Refusal::subcommand("CLIENT", subcommand)),
        };
        Ok(())
    }

    /// The workers' addresses, for a native client that knows only a gateway's.
    fn seeds(&mut self, turn: &Turn) -> Result<Step, Refusal> {
        if let Some(outcome) = Step::without_view(turn, Refusal::CannotKnow) {
            return outcome;
        }
        let (layout, mut reply) = (&turn.view().layout, self.reply());
        reply.array(layout.members().count());
        for (_, member) in layout.members() {
            reply.bulk(member.address.to_string());
        }
        Ok(Step::Taken)
    }
}

/// An empty name is no name.
fn client_name(name: &[u8]) -> Result<Option<String>, Refusal> {
    if name.len() > MAX_NAME_BYTES || !name.iter().all(u8::is_ascii_graphic) {
        let reason = "Client names cannot contain spaces, newlines or special characters.";
        return Err(Refusal::other(reason));
    }
    Ok((!name.is_empty()).then(|| String::from_utf8_lossy(name).into_owned()))
}
