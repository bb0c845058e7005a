//! `CONFIG GET` and `CONFIG SET`. A cluster is configured by its file, so neither changes anything.

use tidemark_command::{Database, SHOWN_BYTES, glob, parse_int, shown};

use crate::refusal::Refusal;
use crate::resp::Writer;
use crate::tools::info;
use crate::turn::Turn;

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

const EVENTS: &str = "notify-keyspace-events";
/// Expiries, on both kinds of channel.
const PUBLISHED_EVENTS: &str = "xKE";
/// Of one `CONFIG GET`. Redis has fewer settings than this.
const MAX_PATTERNS: usize = 256;

fn tuning() -> impl Iterator<Item = (String, String)> {
    TUNING.iter().flat_map(|&(name, value)| {
        let older = name.contains("listpack").then(|| name.replace("listpack", "ziplist"));
        [name.to_owned()].into_iter().chain(older).map(move |name| (name, value.to_string()))
    })
}

fn all(turn: &Turn) -> impl Iterator<Item = (String, String)> {
    let mut settings = vec![
        ("save", String::new()),
        ("appendonly", "yes".to_owned()),
        ("databases", Database::COUNT.to_string()),
        ("maxclients", turn.shared.process.max_clients.to_string()),
        ("maxmemory", info::max_memory_bytes(turn).to_string()),
        ("maxmemory-policy", "noeviction".to_owned()),
        (EVENTS, PUBLISHED_EVENTS.to_owned()),
        ("timeout", "0".to_owned()),
        ("port", turn.config.ports.session.to_string()),
        ("fast-port", turn.config.ports.fast.to_string()),
        ("durable-port", turn.config.ports.durable.to_string()),
        ("op-timeout-ms", turn.config.op_timeout.as_millis().to_string()),
    ];
    if let Some(view) = turn.core.view() {
        settings.push(("max-loss-ms", view.settings.max_loss.as_millis().to_string()));
        settings.push(("session-ttl", view.settings.session_ttl.as_secs().to_string()));
    }
    settings.into_iter().map(|(name, value)| (name.to_owned(), value)).chain(tuning())
}

pub fn get(reply: &mut Writer, turn: &Turn, patterns: &[&[u8]]) {
    // No name is nearly this long, and matching is not free.
    let patterns = patterns.iter().filter(|it| it.len() <= SHOWN_BYTES).take(MAX_PATTERNS);
    let patterns: Vec<_> = patterns.map(|it| it.to_ascii_lowercase()).collect();
    let mut settings: Vec<_> = all(turn).collect();
    settings
        .retain(|(name, _)| patterns.iter().any(|pattern| glob::matches(pattern, name.as_bytes())));
    reply.map(settings.len());
    for (name, value) in settings {
        reply.bulk(name).bulk(value);
    }
}

/// Accepts only tuning, which makes no difference, and what is so already.
pub fn set(turn: &Turn, pairs: &[&[u8]]) -> Result<(), Refusal> {
    let (pairs @ [_, ..], []) = pairs.as_chunks() else { return Err(Refusal::arity("config|set")) };
    for &[name, value] in pairs {
        let is_named = |known: &str| name.eq_ignore_ascii_case(known.as_bytes());
        if is_named(EVENTS) {
            if value.iter().all(|class| PUBLISHED_EVENTS.as_bytes().contains(class)) {
                continue;
            }
            return Err(Refusal::other(
                "the only keyspace events are expiries; ask for Ex, Kx or KEx",
            ));
        }
        let is_tuning = parse_int(value).is_some() && tuning().any(|(known, _)| is_named(&known));
        if !is_tuning && !all(turn).any(|(known, now)| is_named(&known) && now.as_bytes() == value)
        {
            return Err(Refusal::Other(format!(
                "CONFIG SET cannot change '{}'; Tidemark's settings are in the cluster's config file",
                shown(name, SHOWN_BYTES)
            )));
        }
    }
    Ok(())
}
