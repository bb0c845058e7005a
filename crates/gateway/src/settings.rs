//! `CONFIG SET`. A cluster is configured by its file, so only what changes nothing is accepted.

use tidemark_command::parse_int;

use super::refusal::Refusal;

/// Redis's settings for how it lays values out in memory and when it calls a script slow, with its
/// defaults. Applications tune them as they start, and no reply here depends on one. Each also has
/// an older name, with `ziplist` for `listpack`.
const TUNING: &[(&str, i32)] = &[
    ("hash-max-listpack-entries", 128),
    ("hash-max-listpack-value", 64),
    ("list-max-listpack-size", -2),
    ("list-compress-depth", 0),
    ("set-max-intset-entries", 512),
    ("zset-max-listpack-entries", 128),
    ("zset-max-listpack-value", 64),
    ("hll-sparse-max-bytes", 3000),
    ("stream-node-max-bytes", 4096),
    ("stream-node-max-entries", 100),
    ("lua-time-limit", 5000),
    ("busy-reply-threshold", 5000),
];

pub const EVENTS: &str = "notify-keyspace-events";
/// Expiries, on both kinds of channel.
pub const PUBLISHED_EVENTS: &str = "xKE";

pub fn tuning() -> impl Iterator<Item = (String, String)> {
    TUNING.iter().flat_map(|&(name, value)| {
        let older = name.contains("listpack").then(|| name.replace("listpack", "ziplist"));
        [name.to_owned()].into_iter().chain(older).map(move |name| (name, value.to_string()))
    })
}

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
        } else if !tuning().any(|(known, _)| is_named(&known)) {
            let why = "CONFIG SET cannot change that; settings are in the cluster's config file";
            return Err(Refusal::other(why));
        } else if parse_int(value).is_none() {
            return Err(Refusal::other("CONFIG SET needs an integer for that setting"));
        }
    }
    Ok(())
}
