//! `CONFIG SET`. A cluster is configured by its file, so only what changes nothing is accepted.

use tidemark_client_core::SPIKE;
use tidemark_command::{Database, parse_int};

use super::info::figures;
use crate::command::Refusal;
use crate::resp::Writer;
use crate::thread::Turn;

/// Redis's settings for how it lays values out in memory and when it calls a script slow. Applications
/// tune them as they start. Nothing here depends on one, so they may be set, and have no value to get.
/// Each also has an older name, with `ziplist` for `listpack`.
const TUNING: &[&str] = &[
    "hash-max-listpack-entries",
    "hash-max-listpack-value",
    "list-max-listpack-size",
    "list-compress-depth",
    "set-max-intset-entries",
    "zset-max-listpack-entries",
    "zset-max-listpack-value",
    "hll-sparse-max-bytes",
    "stream-node-max-bytes",
    "stream-node-max-entries",
    "lua-time-limit",
    "busy-reply-threshold",
];

const EVENTS: &str = "notify-keyspace-events";
/// Expiries, on both kinds of channel.
const PUBLISHED_EVENTS: &str = "xKE";

/// What is always so, and may therefore be asked for.
const FIXED: [(&str, &str); 4] =
    [("save", ""), ("appendonly", "yes"), ("maxmemory-policy", "noeviction"), ("timeout", "0")];

const MAX_SETTINGS: usize = 256;

pub fn set_config(pairs: &[&[u8]]) -> Result<(), Refusal> {
    let (pairs @ [_, ..], []) = pairs.as_chunks() else { return Err(Refusal::arity("config|set")) };
    if pairs.len() > MAX_SETTINGS {
        return Err(Refusal::other("CONFIG SET was given more settings than there are"));
    }
    for &[name, value] in pairs {
        let is_named = |known: &str| name.eq_ignore_ascii_case(known.as_bytes());
        if FIXED.iter().any(|(known, now)| is_named(known) && now.as_bytes() == value) {
            continue;
        }
        if is_named(EVENTS) {
            if !value.iter().all(|class| PUBLISHED_EVENTS.as_bytes().contains(class)) {
                let why = "the only keyspace events are expiries; ask for Ex, Kx or KEx";
                return Err(Refusal::other(why));
            }
        } else if !TUNING
            .iter()
            .any(|it| is_named(it) || is_named(&it.replace("listpack", "ziplist")))
        {
            let why = "CONFIG SET cannot change that; settings are in the cluster's config file";
            return Err(Refusal::other(why));
        } else if parse_int(value).is_none() && !value.is_empty() {
            // An empty one is what a script puts back if it read the setting before it changed it.
            return Err(Refusal::other("CONFIG SET needs an integer for that setting"));
        }
    }
    Ok(())
}

/// A pattern is a whole name, or the start of one and a `*`.
pub fn get_config(reply: &mut Writer, turn: &Turn, patterns: &[&[u8]]) {
    let mut settings = FIXED.map(|(name, value)| (name, value.to_owned())).to_vec();
    settings.extend([
        ("databases", Database::COUNT.to_string()),
        (EVENTS, PUBLISHED_EVENTS.to_owned()),
        ("latency-monitor-threshold", SPIKE.as_millis().to_string()),
        ("port", turn.config.ports.session.to_string()),
        ("fast-port", turn.config.ports.fast.to_string()),
        ("durable-port", turn.config.ports.durable.to_string()),
        ("op-timeout-ms", turn.config.op_timeout.as_millis().to_string()),
    ]);
    if let Some(view) = turn.core.view() {
        settings.push(("max-loss-ms", view.settings.max_loss.as_millis().to_string()));
        settings.push(("session-ttl", view.settings.session_ttl.as_secs().to_string()));
    }
    if let Some(memory) = figures(turn).and_then(|figures| figures.memory) {
        settings.push(("maxmemory", memory.limit_bytes.unwrap_or(0).to_string()));
    }
    let matches = |name: &[u8], pattern: &[u8]| match pattern.strip_suffix(b"*") {
        Some(start) => name.get(..start.len()).is_some_and(|name| name.eq_ignore_ascii_case(start)),
        None => name.eq_ignore_ascii_case(pattern),
    };
    settings.retain(|(name, _)| patterns.iter().any(|pattern| matches(name.as_bytes(), pattern)));
    reply.map(settings.len());
    for (name, value) in settings {
        reply.bulk(name).bulk(value);
    }
}
