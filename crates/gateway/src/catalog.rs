//! The commands that the gateway knows itself, and how it describes them and the cluster to tools.

use tidemark_command::reply::Item;
use tidemark_command::{Command, CommandError, Keys, SPECS, Spec, TopicKind, encode_command};

use super::keyword::Keyword;
use super::refusal::Refusal;
use super::resp::Writer;

/// The release whose replies we give. Libraries choose their dialect by it.
pub const REDIS_VERSION: &str = "7.0.0";

/// A command that is not simply passed to a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Session,
    Multi,
    Exec,
    Discard,
    Watch,
    Unwatch,
    /// A data command that may wait.
    Blocking,
    Publish,
    Subscribe(TopicKind),
    Unsubscribe(TopicKind),
    Wait,
    WaitAof,
    Ping,
    Echo,
    Time,
    Hello,
    Auth,
    Select,
    Quit,
    Reset,
    Client,
    Command,
    Info,
    Role,
    LastSave,
    Module,
    Latency,
    SlowLog,
    Acl,
    Config,
    Cluster,
    Tidemark,
    Http,
}

impl Verb {
    /// Every data command passes through here, so it is a `match` and not a search.
    #[inline]
    pub fn named(name: &[u8]) -> Option<Verb> {
        Some(match Keyword::of(name).bytes() {
            b"SESSION" => Verb::Session,
            b"MULTI" => Verb::Multi,
            b"EXEC" => Verb::Exec,
            b"DISCARD" => Verb::Discard,
            b"WATCH" => Verb::Watch,
            b"UNWATCH" => Verb::Unwatch,
            b"BLPOP" | b"BRPOP" | b"BRPOPLPUSH" | b"BLMOVE" | b"BLMPOP" | b"BZPOPMIN"
            | b"BZPOPMAX" | b"BZMPOP" | b"XREAD" | b"XREADGROUP" => Verb::Blocking,
            b"PUBLISH" | b"SPUBLISH" => Verb::Publish,
            b"SUBSCRIBE" => Verb::Subscribe(TopicKind::Channel),
            b"PSUBSCRIBE" => Verb::Subscribe(TopicKind::Pattern),
            b"SSUBSCRIBE" => Verb::Subscribe(TopicKind::ShardChannel),
            b"UNSUBSCRIBE" => Verb::Unsubscribe(TopicKind::Channel),
            b"PUNSUBSCRIBE" => Verb::Unsubscribe(TopicKind::Pattern),
            b"SUNSUBSCRIBE" => Verb::Unsubscribe(TopicKind::ShardChannel),
            b"WAIT" => Verb::Wait,
            b"WAITAOF" => Verb::WaitAof,
            b"PING" => Verb::Ping,
            b"ECHO" => Verb::Echo,
            b"TIME" => Verb::Time,
            b"HELLO" => Verb::Hello,
            b"AUTH" => Verb::Auth,
            b"SELECT" => Verb::Select,
            b"QUIT" => Verb::Quit,
            b"RESET" => Verb::Reset,
            b"CLIENT" => Verb::Client,
            b"COMMAND" => Verb::Command,
            b"INFO" => Verb::Info,
            b"ROLE" => Verb::Role,
            b"LASTSAVE" => Verb::LastSave,
            b"MODULE" => Verb::Module,
            b"LATENCY" => Verb::Latency,
            b"SLOWLOG" => Verb::SlowLog,
            b"ACL" => Verb::Acl,
            b"CONFIG" => Verb::Config,
            b"CLUSTER" => Verb::Cluster,
            b"TIDEMARK" => Verb::Tidemark,
            b"POST" | b"HOST:" => Verb::Http,
            _ => return None,
        })
    }

    pub fn is_allowed_before_auth(self) -> bool {
        matches!(self, Verb::Auth | Verb::Hello | Verb::Quit | Verb::Reset | Verb::Http)
    }
}

/// Name, arity and summary, as `COMMAND` gives them.
const OWN: &[(&str, i32, &str)] = &[
    ("session", -2, "Runs a command in a session, or asks what the session has committed"),
    ("multi", -1, "Starts a transaction on one slot, or with CHAIN a chain on any slots"),
    ("exec", 1, "Runs the transaction as one operation"),
    ("discard", 1, "Drops the transaction"),
    ("watch", -2, "Makes the next transaction fail if one of these keys changes first"),
    ("unwatch", 1, "Forgets the watched keys"),
    ("subscribe", -2, "Listens to channels"),
    ("psubscribe", -2, "Listens to the channels that match patterns"),
    ("ssubscribe", -2, "Listens to the channels of SPUBLISH"),
    ("unsubscribe", -1, "Stops listening to channels"),
    ("punsubscribe", -1, "Stops listening to patterns"),
    ("sunsubscribe", -1, "Stops listening to the channels of SPUBLISH"),
    ("waitaof", 4, "On the fast and durable ports, waits for this connection's writes to commit"),
    ("wait", 3, "The same, but gives the number of other nodes that hold them"),
    ("ping", -1, "Checks that the gateway answers"),
    ("echo", 2, "Returns its argument"),
    ("time", 1, "Returns the gateway's clock"),
    ("hello", -1, "Chooses the protocol's version"),
    ("auth", -2, "Gives the password"),
    ("select", 2, "Chooses a database: 0 is sharded, and each of 1 to 15 is on one shard"),
    ("quit", -1, "Closes the connection"),
    ("reset", 1, "Resets everything about the connection but its session"),
    ("client", -2, "Names this connection, or lists, kills or unblocks the gateway's"),
    ("command", -1, "Describes the commands"),
    ("info", -1, "Describes the gateway and the cluster"),
    ("role", 1, "Says that this is a master, for clients that check"),
    ("lastsave", 1, "Gives the time at which the gateway started, for there are no dumps"),
    ("module", -2, "Says that there are no modules"),
    ("latency", -2, "Says that no latency events are recorded"),
    ("slowlog", -2, "Lists the cluster's recent long commands"),
    ("acl", -2, "Lists or changes this gateway's users"),
    ("config", -2, "Reads settings"),
    ("cluster", -2, "Gives a key's slot"),
    ("tidemark", -2, "Lists the workers, for native clients"),
];

/// The table's spelling of one of the gateway's own commands.
pub fn name_of(given: &[u8]) -> &'static str {
    Entry::named(given).map_or("unknown", |entry| entry.name)
}

#[derive(Clone, Copy)]
struct Entry {
    name: &'static str,
    arity: i32,
    summary: &'static str,
    spec: Option<&'static Spec>,
}

impl Entry {
    fn all() -> impl Iterator<Item = Entry> {
        let own =
            OWN.iter().map(|&(name, arity, summary)| Entry { name, arity, summary, spec: None });
        let data = SPECS.iter().filter(|spec| OWN.iter().all(|&(name, ..)| name != spec.name));
        own.chain(data.map(|spec| {
            let Spec { name, arity, summary, .. } = *spec;
            Entry { name, arity, summary, spec: Some(spec) }
        }))
    }

    fn named(name: &[u8]) -> Option<Entry> {
        Entry::all().find(|entry| name.eq_ignore_ascii_case(entry.name.as_bytes()))
    }

    fn write_info(self, reply: &mut Writer) {
        let flags = self.spec.map_or(&["fast"][..], Spec::flags);
        let (first, last, step) = self.spec.map_or((0, 0, 0), Spec::key_positions);
        reply.array(10).bulk(self.name).int(self.arity).item(Item::Set(flags.len()));
        for flag in flags {
            reply.status(flag);
        }
        reply.int(first).int(last).int(step);
        // No access categories, tips, key specifications or subcommands.
        reply.item(Item::Set(0)).item(Item::Set(0)).array(0).array(0);
    }

    fn write_docs(self, reply: &mut Writer) {
        let group = if self.spec.is_some() { "generic" } else { "connection" };
        reply.bulk(self.name).map(2).bulk("summary").bulk(self.summary).bulk("group").bulk(group);
    }
}

pub fn command(reply: &mut Writer, args: &[&[u8]]) -> Result<(), Refusal> {
    let (subcommand, names) = args.split_first().map_or((&b"INFO"[..], args), |(s, n)| (s, n));
    if subcommand.eq_ignore_ascii_case(b"GETKEYS") && !names.is_empty() {
        return get_keys(reply, names);
    }
    if names.len() > Entry::all().count() {
        return Err(Refusal::other("more names than there are commands"));
    }
    let entries: Vec<_> = match names {
        [] => Entry::all().map(Some).collect(),
        _ => names.iter().map(|name| Entry::named(name)).collect(),
    };
    match (Keyword::of(subcommand).bytes(), names) {
        (b"COUNT", []) => _ = reply.int(entries.len()),
        (b"LIST", []) => {
            reply.array(entries.len());
            entries.iter().flatten().for_each(|entry| _ = reply.bulk(entry.name));
        }
        (b"INFO", _) => {
            reply.array(entries.len());
            for entry in entries {
                match entry {
                    Some(entry) => entry.write_info(reply),
                    None => _ = reply.item(Item::Nil),
                }
            }
        }
        (b"DOCS", _) => {
            reply.map(entries.iter().flatten().count());
            entries.iter().flatten().for_each(|entry| entry.write_docs(reply));
        }
        _ => return Err(Refusal::subcommand("COMMAND", subcommand)),
    }
    Ok(())
}

fn get_keys(reply: &mut Writer, args: &[&[u8]]) -> Result<(), Refusal> {
    let (mut encoded, no_keys) =
        (Vec::new(), || Refusal::other("The command has no key arguments"));
    encode_command(&mut encoded, args);
    let command = match Command::parse(&encoded) {
        Ok((command, _)) => command,
        Err(CommandError::Arity(_)) => {
            return Err(Refusal::other("Invalid number of arguments specified for command"));
        }
        Err(_) if Verb::named(args[0]).is_some() => return Err(no_keys()),
        Err(_) => return Err(Refusal::other("Invalid command specified")),
    };
    let keys: Vec<_> = command.keys().chain(command.destination()).collect();
    if keys.is_empty() && command.spec().keys != Keys::Script {
        return Err(no_keys());
    }
    reply.array(keys.len());
    keys.iter().for_each(|key| _ = reply.bulk(key));
    Ok(())
}
