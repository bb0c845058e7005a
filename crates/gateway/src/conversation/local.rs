//! What stock clients and tools say about the connection itself. None of it reaches a shard, so
//! none of it is an operation.

use tidemark_command::{Database, slot_of};
use tidemark_proto::seeds_ticket;

use super::clients::client_name;
use super::dispatch::Step;
use super::info::mode;
use super::settings::{get_config, set_config};
use super::{Conversation, Life};
use crate::command::{
    Keyword, Port, REDIS_VERSION, Refusal, Setup, Start, Verb, Words, describe_commands, integer,
    name_of,
};
use crate::resp::Protocol;
use crate::thread::Turn;

impl Conversation {
    pub fn local_command(&mut self, turn: &mut Turn, words: Words) -> Start<Step> {
        let Words { verb, args } = words;
        let is = |arg: &[u8], word: &str| arg.eq_ignore_ascii_case(word.as_bytes());
        self.listing.is_current &=
            !matches!(verb, Verb::Hello | Verb::Auth | Verb::Select | Verb::Reset | Verb::Client);
        match (verb, &args[1..]) {
            (Verb::Ping, []) => _ = self.reply().status("PONG"),
            (Verb::Ping | Verb::Echo, [text]) => _ = self.reply().bulk(text),
            (Verb::Acl, [subcommand, args @ ..]) => return self.acl(turn, subcommand, args),
            (Verb::Hello, options) => self.hello(turn, options)?,
            (Verb::Auth, [password]) => self.auth(turn, None, password)?,
            (Verb::Auth, [user, password]) => self.auth(turn, Some(user), password)?,
            (Verb::Select, [index]) => self.select(index)?,
            (Verb::Quit, _) => {
                self.reply().ok();
                self.end_if(true);
            }
            (Verb::ReadMode, []) => _ = self.reply().ok(),
            (Verb::Reset, []) => self.reset(turn),
            (Verb::Time, []) => {
                let (seconds, micros) = (turn.now.wall.0 / 1000, turn.now.wall.0 % 1000 * 1000);
                self.reply().array(2).bulk(seconds.to_string()).bulk(micros.to_string());
            }
            (Verb::Multi | Verb::Exec | Verb::Discard | Verb::Unwatch, _) => {
                self.outside_transaction(turn, words)?
            }
            (Verb::Client, [tracking, off]) if is(tracking, "TRACKING") && is(off, "OFF") => {
                self.withdraw(Setup::Tracking);
            }
            (Verb::Client, [subcommand, args @ ..]) => {
                return self.client_command(turn, subcommand, args);
            }
            (Verb::Monitor, []) => return self.start_monitor(turn),
            (Verb::Latency, [subcommand, args @ ..]) => self.latency(turn, subcommand, args)?,
            (Verb::Command, args) => describe_commands(&mut self.reply(), args)?,
            // Libraries send `INFO` as they connect, so no other form of it waits for a shard.
            (Verb::Info, [section]) if is(section, "COMMANDSTATS") => {
                return self.data_command(turn, &[b"commandstats"]);
            }
            (Verb::Config, [reset]) if is(reset, "RESETSTAT") => {
                return self.data_command(turn, &[b"commandstats", b"reset"]);
            }
            (Verb::Info, sections) => {
                self.info(turn, sections);
            }
            (Verb::Config, [get, names @ ..]) if is(get, "GET") && !names.is_empty() => {
                get_config(&mut self.reply(), turn, names);
            }
            (Verb::Config, [set, pairs @ ..]) if is(set, "SET") => {
                set_config(pairs)?;
                self.reply().ok();
            }
            (Verb::Config, [other, ..]) => return Err(Refusal::subcommand("CONFIG", other).into()),
            (Verb::Cluster, [slot, key]) if is(slot, "KEYSLOT") => {
                self.reply().int(slot_of(key));
            }
            (Verb::Cluster | Verb::Asking, rest) if self.cluster_client.is_some() => {
                match (verb, rest) {
                    (Verb::Cluster, [_, ..]) => return self.cluster_command(turn, rest),
                    (Verb::Asking, []) => {}
                    _ => return Err(Refusal::arity(name_of(args[0])).into()),
                }
                self.reply().ok();
            }
            (Verb::Cluster, [_, ..]) | (Verb::Asking, []) => {
                return Err(not_a_cluster().into());
            }
            (Verb::Tidemark, [seeds, ticket]) if is(seeds, "SEEDS") => {
                let first = turn.config.password.as_deref();
                let first = first.ok_or_else(|| Refusal::other("no password is set"))?;
                let given = blake3::Hash::from_hex(ticket).ok();
                if !turn.shared.users.has_password(first, |it| given == Some(seeds_ticket(it))) {
                    return Err(Refusal::WrongPassword.into());
                }
                return self.seeds(turn);
            }
            (Verb::Tidemark, _) if self.identity.is_stranger() => {
                return Err(Refusal::NoAuth.into());
            }
            (Verb::Tidemark, [seeds]) if is(seeds, "SEEDS") => return self.seeds(turn),
            (Verb::Tidemark, slots @ [word]) if is(word, "SLOTS") => {
                return self.cluster_command(turn, slots);
            }
            (Verb::Tidemark, [word]) if is(word, "DOWN") => return self.list_down_slots(turn),
            (Verb::Tidemark, [word]) if is(word, "REDIRECT") => {
                self.cluster_client.as_mut().ok_or_else(not_a_cluster)?.wants_redirections = true;
                self.reply().ok();
            }
            (Verb::Tidemark, [other, ..]) => {
                return Err(Refusal::subcommand("TIDEMARK", other).into());
            }
            (Verb::Wait | Verb::WaitAof, _) if verb == Verb::Wait || self.port == Port::Session => {
                let name = if verb == Verb::Wait { "wait" } else { "waitaof" };
                let advice = "use SESSION WAIT in a session, or write to the durable port";
                return Err(Refusal::Other(format!("'{name}' is not supported: {advice}")).into());
            }
            (Verb::WaitAof, [local, replicas, timeout_ms]) => {
                return self.waitaof(turn, [local, replicas, timeout_ms]);
            }
            // A web page can make a browser post to a local port, with commands for a body.
            (Verb::Http, _) => self.life = Life::Broken,
            _ => return Err(Refusal::arity(name_of(args[0])).into()),
        }
        Ok(Step::Taken)
    }

    fn select(&mut self, index: &[u8]) -> Result<(), Refusal> {
        let index = i32::try_from(integer::<i64>(index)?).map_err(|_| {
            Refusal::other("value is out of range, value must between -2147483648 and 2147483647")
        })?;
        let database = u8::try_from(index).ok().and_then(Database::new);
        if self.cluster_client.is_some() && index != 0 {
            return Err(Refusal::other("SELECT is not allowed in cluster mode"));
        }
        self.database = database.ok_or_else(|| Refusal::other("DB index is out of range"))?;
        self.withdraw(Setup::Database);
        Ok(())
    }

    pub fn withdraw(&mut self, setup: Setup) {
        self.refused_setups.withdraw(setup);
        self.reply().ok();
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
        let mut login = None;
        while let [option, rest @ ..] = options {
            options = match (Keyword::of(option).bytes(), rest) {
                (b"AUTH", [user, password, rest @ ..]) => {
                    login = Some((user, password));
                    rest
                }
                (b"SETNAME", [given, rest @ ..]) => {
                    name = Some(client_name(given)?);
                    rest
                }
                _ => return Err(Refusal::syntax()),
            };
        }
        // As in Redis only the last counts, so one command costs one hash.
        login.map_or(Ok(()), |(user, password)| self.check_password(turn, user, password))?;
        if self.identity.is_stranger() {
            return Err(Refusal::NoAuth);
        }
        self.listing.name = name.unwrap_or(self.listing.name.take());
        self.protocol = protocol;
        let (client_id, shown_mode) = (self.listing.id, mode(self.cluster_client.is_some()));
        let mut reply = self.reply();
        reply.map(7).bulk("server").bulk("tidemark").bulk("version").bulk(REDIS_VERSION);
        reply.bulk("proto").int(protocol as u8).bulk("id").int(client_id);
        reply.bulk("mode").bulk(shown_mode).bulk("role").bulk("master");
        reply.bulk("modules").array(0);
        Ok(())
    }

    /// The session stays, or this would be a way round a rollback.
    fn reset(&mut self, turn: &mut Turn) {
        turn.topics.remove_all(turn.id);
        (self.transaction, self.refused_setups, self.listing.name, self.protocol) =
            Default::default();
        (self.watched, self.database, self.subscriber) = Default::default();
        self.cluster_client.iter_mut().for_each(|client| client.wants_redirections = false);
        self.end_monitor();
        self.identity.reset(turn);
        self.reply().status("RESET");
    }

    /// The workers' addresses, for a native client that knows only a gateway's.
    fn seeds(&mut self, turn: &Turn) -> Start<Step> {
        turn.need_view(|| Refusal::CannotKnow)?;
        let (layout, mut reply) = (&turn.view().layout, self.reply());
        reply.array(layout.members().count());
        for (_, member) in layout.members() {
            reply.bulk(member.address.to_string());
        }
        Ok(Step::Taken)
    }
}

fn not_a_cluster() -> Refusal {
    Refusal::other("This instance has cluster support disabled")
}
