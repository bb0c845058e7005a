//! The `INFO` command. Each figure is true, or is left out.
//!
//! Libraries send it as they connect, so it asks nobody. Clients, commands and uptime are those of this
//! process. Keys and memory come from the leader's last [`Census`](tidemark_proto::Census): the whole
//! cluster's, or at a worker's own port that worker's, so that the masters add up to the whole.

use std::fmt::Write;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_proto::{Figures, KeyCount};

use super::Conversation;
use crate::command::REDIS_VERSION;
use crate::thread::Turn;

/// An older census is not shown, since this process may have been cut off from the cluster.
const MAX_CENSUS_AGE: Duration = Duration::from_secs(5);
const SECONDS_PER_DAY: u64 = 24 * 60 * 60;

/// The keys and the memory that this gateway speaks for, unless it has not heard lately.
pub fn figures<'a>(turn: &'a Turn) -> Option<&'a Figures> {
    let (at, figures) = turn.home.map_or(turn.core.figures(), |home| home.figures.as_ref())?;
    (turn.now.time - *at < MAX_CENSUS_AGE).then_some(figures)
}

pub fn mode(is_cluster: bool) -> &'static str {
    if is_cluster { "cluster" } else { "standalone" }
}

impl Conversation {
    pub fn info(&mut self, turn: &mut Turn, wanted: &[&[u8]]) {
        if !self.listing.is_current {
            self.update_listing(turn);
        }
        let is_cluster = self.cluster_client.is_some();
        let sections: [(_, &dyn Fn() -> Option<Vec<String>>); _] = [
            ("Server", &|| Some(server(turn, is_cluster))),
            ("Clients", &|| Some(clients(turn))),
            ("Memory", &|| Some(memory(turn))),
            ("Persistence", &|| Some(vec!["loading:0".into()])),
            ("Stats", &|| Some(stats(turn))),
            ("Replication", &|| Some(vec!["role:master".into(), "connected_slaves:0".into()])),
            ("Cluster", &|| Some(vec![format!("cluster_enabled:{}", u8::from(is_cluster))])),
            // An empty section would say that there are no keys.
            ("Keyspace", &|| Some(figures(turn)?.keys.as_ref()?.iter().map(database).collect())),
            ("Tidemark", &|| Some(tidemark(turn))),
        ];
        let is_asked =
            |name: &str| wanted.iter().any(|it| it.eq_ignore_ascii_case(name.as_bytes()));
        let wants_all =
            wanted.is_empty() || ["all", "default", "everything"].into_iter().any(is_asked);
        let mut text = String::new();
        for (name, lines) in sections.into_iter().filter(|(name, _)| wants_all || is_asked(name)) {
            let Some(lines) = lines() else { continue };
            let gap = if text.is_empty() { "" } else { "\r\n" };
            write!(text, "{gap}# {name}\r\n").expect("a String takes every write");
            text.extend(lines.iter().flat_map(|line| [line, "\r\n"]));
        }
        self.reply().text(&text);
    }
}

fn server(turn: &Turn, is_cluster: bool) -> Vec<String> {
    let mut lines = vec![
        format!("redis_version:{REDIS_VERSION}"),
        format!("redis_mode:{}", mode(is_cluster)),
        format!("tidemark_version:{}", env!("CARGO_PKG_VERSION")),
    ];
    lines.extend(turn.core.view().map(|view| format!("tidemark_cluster_id:{}", view.cluster)));
    if let Some(&(id, started_at)) = turn.shared.process.start.get() {
        let seconds = (turn.now.time - started_at).as_secs();
        lines.extend([
            format!("process_id:{id}"),
            format!("uptime_in_seconds:{seconds}"),
            format!("uptime_in_days:{}", seconds / SECONDS_PER_DAY),
        ]);
    }
    lines
}

fn clients(turn: &Turn) -> Vec<String> {
    vec![
        format!("connected_clients:{}", turn.shared.clients.get().len()),
        format!("blocked_clients:{}", turn.shared.blocked_clients.load(Relaxed)),
    ]
}

fn memory(turn: &Turn) -> Vec<String> {
    let mut lines = Vec::new();
    if let Some(memory) = figures(turn).and_then(|figures| figures.memory) {
        let limit_bytes = memory.limit_bytes.unwrap_or(0);
        let sizes = [("used_memory", memory.used_bytes), ("maxmemory", limit_bytes)];
        let resident = memory.resident_bytes.map(|bytes| ("used_memory_rss", bytes));
        for (name, bytes) in sizes.into_iter().chain(resident) {
            lines.extend([format!("{name}:{bytes}"), format!("{name}_human:{}", human(bytes))]);
        }
    }
    lines.push("maxmemory_policy:noeviction".into());
    lines
}

/// As Redis writes a size.
fn human(bytes: u64) -> String {
    match bytes.max(1).ilog2() / 10 {
        0 => format!("{bytes}B"),
        power => {
            let unit = char::from(b"KMGTPE"[power as usize - 1]);
            format!("{:.2}{unit}", bytes as f64 / (1u64 << (10 * power)) as f64)
        }
    }
}

fn stats(turn: &Turn) -> Vec<String> {
    let process = &turn.shared.process;
    vec![
        format!("total_connections_received:{}", process.connections.load(Relaxed)),
        format!("total_commands_processed:{}", process.commands()),
        "evicted_keys:0".into(),
    ]
}

fn database(KeyCount { database, keys, expiring }: &KeyCount) -> String {
    format!("db{database}:keys={keys},expires={expiring}")
}

fn tidemark(turn: &Turn) -> Vec<String> {
    let Some(view) = turn.core.view() else { return vec!["has_view:0".into()] };
    vec![
        "has_view:1".into(),
        format!("worldline:{}", view.frontier.worldline),
        format!("shards:{}", view.settings.shards),
        format!("copies:{}", view.settings.copies),
        format!("nodes:{}", view.layout.nodes.len()),
        format!("workers:{}", view.layout.members().count()),
    ]
}

#[cfg(test)]
mod tests {
    #[test]
    fn sizes_are_written_as_redis_writes_them() {
        let sizes = [0, 1023, 1024, 3 << 19, u64::MAX].map(super::human);
        assert_eq!(sizes, ["0B", "1023B", "1.00K", "1.50M", "16.00E"]);
    }
}
