//! `INFO` and `SLOWLOG`. Clients and commands are this gateway's. Keys, memory and slow commands
//! are the whole cluster's, as of its workers' last reports.

use std::sync::atomic::Ordering::Relaxed;

use bytesize::ByteSize;
use tidemark_dpr::Time;
use tidemark_proto::{KeyCount, Usage};

use crate::catalog::REDIS_VERSION;
use crate::conversation::{Conversation, Step};
use crate::keyword::{Keyword, integer};
use crate::refusal::Refusal;
use crate::turn::Turn;

const DEFAULT_SLOWLOG_COUNT: usize = 10;

macro_rules! lines {
    ($($name:literal => $value:expr,)*) => { [$(format!("{}:{}\r\n", $name, $value)),*].concat() };
}

/// The reply to `INFO`, or when to ask again.
pub fn text(turn: &Turn, wanted: &[&[u8]]) -> Result<String, Time> {
    let is_asked = |name: &str| wanted.iter().any(|arg| arg.eq_ignore_ascii_case(name.as_bytes()));
    let wants_all = wanted.is_empty() || ["all", "default", "everything"].into_iter().any(is_asked);
    let usage = match wants_all || is_asked("memory") || is_asked("keyspace") {
        true => turn.shared.usage.get(turn.now)?,
        false => Default::default(),
    };
    let sections =
        sections(turn, &usage).into_iter().filter(|(name, _)| wants_all || is_asked(name));
    Ok(sections
        .map(|(name, lines)| format!("# {name}\r\n{lines}"))
        .collect::<Vec<_>>()
        .join("\r\n"))
}

/// The whole cluster's limit, or 0 for none.
pub fn max_memory_bytes(turn: &Turn) -> u64 {
    let nodes = turn.core.view().map_or(1, |view| view.layout.nodes.len());
    turn.shared.process.max_memory_bytes.map_or(0, |each| each * nodes as u64)
}

impl Conversation {
    pub fn slowlog(
        &mut self,
        turn: &Turn,
        subcommand: &[u8],
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        let usage = match turn.shared.usage.get(turn.now) {
            Ok(usage) => usage,
            Err(at) => return Ok(Step::NotBefore(at)),
        };
        let reset_at_ms = &turn.shared.slowlog_reset_at_ms;
        let newest_first = usage.slow_commands.iter().rev();
        let slow: Vec<_> = newest_first.filter(|it| it.at.0 > reset_at_ms.load(Relaxed)).collect();
        let mut reply = self.reply();
        match (Keyword::of(subcommand).bytes(), args) {
            (b"LEN", []) => _ = reply.int(slow.len()),
            (b"RESET", []) => {
                reset_at_ms.store(turn.now.wall.0, Relaxed);
                reply.ok();
            }
            (b"GET", [] | [_]) => {
                let asked = args.first().map(|count| integer::<i64>(count)).transpose()?;
                let count =
                    asked.map_or(DEFAULT_SLOWLOG_COUNT, |it| it.try_into().unwrap_or(usize::MAX));
                reply.array(slow.len().min(count));
                for command in slow.iter().take(count) {
                    reply.array(6).int(command.at.0).int(command.at.0 / 1000).int(command.work_us);
                    reply.array(command.words.len());
                    command.words.iter().for_each(|word| _ = reply.bulk(word));
                    // A shard does not know whose command it ran.
                    reply.bulk("").bulk(format!("shard-{}", command.shard));
                }
            }
            _ => return Err(Refusal::subcommand("SLOWLOG", subcommand)),
        }
        Ok(Step::Taken)
    }
}

fn sections(turn: &Turn, usage: &Usage) -> [(&'static str, String); 9] {
    let (shared, process) = (turn.shared, &turn.shared.process);
    let uptime_s = turn.now.wall.0.saturating_sub(process.started_at.0) / 1000;
    let max_memory = max_memory_bytes(turn);
    let human = |bytes| ByteSize(bytes).display().iec_short();
    let server = lines! {
        "redis_version" => REDIS_VERSION,
        "redis_mode" => "standalone",
        "tidemark_version" => env!("CARGO_PKG_VERSION"),
        "os" => "Linux",
        "arch_bits" => usize::BITS,
        "process_id" => process.id,
        "tcp_port" => turn.config.ports.session,
        "server_time_usec" => turn.now.wall.0 * 1000,
        "uptime_in_seconds" => uptime_s,
        "uptime_in_days" => uptime_s / (24 * 3600),
    };
    let clients = lines! {
        "connected_clients" => shared.clients.count(),
        "maxclients" => process.max_clients,
        "blocked_clients" => shared.blocked_clients.load(Relaxed),
    };
    let memory = lines! {
        "used_memory" => usage.memory_bytes,
        "used_memory_human" => human(usage.memory_bytes),
        "maxmemory" => max_memory,
        "maxmemory_human" => human(max_memory),
        "maxmemory_policy" => "noeviction",
    };
    let persistence = lines! {
        "loading" => 0,
        "rdb_bgsave_in_progress" => 0,
        "rdb_last_save_time" => process.started_at.0 / 1000,
        "aof_enabled" => 1,
        "aof_rewrite_in_progress" => 0,
    };
    let stats = lines! {
        "total_connections_received" => shared.clients.accepted.load(Relaxed),
        "total_commands_processed" => shared.commands.load(Relaxed),
        "evicted_keys" => 0,
    };
    let keyspace = usage.databases.iter().map(|(database, KeyCount { keys, expiring })| {
        format!("db{database}:keys={keys},expires={expiring},avg_ttl=0\r\n")
    });
    let tidemark = turn.core.view().map_or(lines! { "has_view" => 0, }, |view| {
        lines! {
            "has_view" => 1,
            "worldline" => view.frontier.worldline,
            "shards" => view.settings.shards,
            "copies" => view.settings.copies,
            "nodes" => view.layout.nodes.len(),
            "workers" => view.layout.members().count(),
            "format" => view.format,
        }
    });
    [
        ("Server", server),
        ("Clients", clients),
        ("Memory", memory),
        ("Persistence", persistence),
        ("Stats", stats),
        ("Replication", lines! { "role" => "master", "connected_slaves" => 0, }),
        ("Cluster", lines! { "cluster_enabled" => 0, }),
        ("Tidemark", tidemark),
        ("Keyspace", keyspace.collect()),
    ]
}
