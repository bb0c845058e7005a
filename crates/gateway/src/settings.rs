//! `CONFIG SET`. A cluster is configured by its file, so only what changes nothing is accepted.

use tidemark_command::parse_int;

use super::refusal::Refusal;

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

pub const EVENTS: &str = "notify-keyspace-events";
/// Expiries, on both kinds of channel.
pub const PUBLISHED_EVENTS: &str = "xKE";

/// What is always so, and may therefore be asked for.
pub const FIXED: [(&str, &str); 4] =
    [("save", ""), ("appendonly", "yes"), ("maxmemory-policy", "noeviction"), ("timeout", "0")];

const MAX_SETTINGS: usize = 256;

pub fn set(pairs: &[&[u8]]) -> Result<(), Refusal> {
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
