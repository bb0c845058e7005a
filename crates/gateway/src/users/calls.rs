//! Commands as a user's rules name them: by name, by subcommand, and by category.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use tidemark_command::{Access, Keys, Spec};

use crate::command::Verb;

/// Those that follow from what a command does.
const DERIVED: [&str; 10] = [
    "all",
    "read",
    "write",
    "admin",
    "dangerous",
    "connection",
    "transaction",
    "blocking",
    "pubsub",
    "scripting",
];

/// The other categories. Each line has one's name, and its commands as Valkey 9.1 lists them, with ours.
static LISTED: LazyLock<BTreeMap<&str, BTreeSet<&str>>> = LazyLock::new(|| {
    let lines = include_str!("listed-categories.txt").lines().filter_map(|it| it.split_once(' '));
    lines.map(|(category, commands)| (category, commands.split(' ').collect())).collect()
});

/// Valkey's commands that do not exist here. A rule about one is no misspelling, and has no effect.
const ABSENT: &str = "bgrewriteaof bgsave clusterscan commandlog debug dump failover lastsave lolwut migrate \
    module move pfdebug pfselftest psync replconf replicaof restore restore-asking role save \
    shutdown slaveof swapdb sync wait";

pub fn categories() -> impl Iterator<Item = &'static str> {
    DERIVED.into_iter().chain(LISTED.keys().copied())
}

pub fn is_absent(command: &str) -> bool {
    ABSENT.split(' ').any(|it| it == command)
}

/// Those that a rule may name: ours, and also Valkey's, so that its files of users can be read.
pub fn subcommands(command: &str) -> impl Iterator<Item = &'static str> + use<> {
    let names = match command {
        "acl" => "cat deluser dryrun genpass getuser help list load log save setuser users whoami",
        "client" => {
            "caching capa getname getredir help id import-source info kill list no-evict no-touch \
             pause reply setinfo setname tracking trackinginfo unblock unpause"
        }
        "cluster" => {
            "addslots addslotsrange bumpepoch cancelslotmigrations count-failure-reports \
             countkeysinslot delslots delslotsrange failover flushslot flushslots forget \
             getkeysinslot getslotmigrations help info keyslot links meet migrateslots myid \
             myshardid nodes replicas replicate reset saveconfig set-config-epoch setslot shards \
             slaves slot-stats slots syncslots"
        }
        "command" => "count docs getkeys getkeysandflags help info list",
        "commandstats" => "reset",
        "config" => "get help resetstat rewrite set",
        "function" => "delete dump flush help kill list load restore stats",
        "latency" => "doctor graph help histogram history latest reset",
        "memory" => "doctor help malloc-stats purge stats usage",
        "multi" => "chain",
        "object" => "encoding freq help idletime refcount",
        "pubsub" => "channels help numpat numsub shardchannels shardnumsub",
        "script" => "debug exists flush help kill load show",
        "session" => "ack begin do info new reset retry wait",
        "slowlog" => "get help len reset",
        "tidemark" => "redirect seeds slots",
        "xgroup" => "create createconsumer delconsumer destroy help setid",
        "xinfo" => "consumers groups help stream",
        _ => "",
    };
    names.split_whitespace()
}

/// Whether a command can be sent without logging in, so that no user can be kept from it.
pub fn needs_no_login(name: &str) -> bool {
    matches!(name, "auth" | "hello" | "quit" | "reset")
}

/// A command, as the rules see it.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    /// As our tables spell it.
    pub name: &'a str,
    /// Its first argument, in any case.
    pub subcommand: &'a [u8],
    pub spec: Option<&'static Spec>,
}

impl Call<'_> {
    /// Whether a rule about a command, a `command|subcommand` or a `@category` is about this.
    pub fn fits(self, target: &str) -> bool {
        match (target.strip_prefix('@'), target.split_once('|')) {
            (Some(category), _) => self.is_in(category),
            (None, Some((name, subcommand))) => name == self.name && self.has(subcommand),
            (None, None) => target == self.name,
        }
    }

    /// Whether it changes or shows the keys of every database.
    pub fn spans_databases(self) -> bool {
        matches!(self.name, "flushall" | "hotkeys" | "slowlog")
    }

    /// Whether its subcommand is one of these.
    fn has(self, subcommands: &str) -> bool {
        subcommands.split(' ').any(|it| it.as_bytes().eq_ignore_ascii_case(self.subcommand))
    }

    fn is_in(self, category: &str) -> bool {
        let is_any_of = |names: &str| names.split(' ').any(|name| name == self.name);
        let is_about_data = || {
            let is_else = ["pubsub", "scripting", "transaction", "connection", "admin"]
                .map(|it| self.is_in(it));
            self.spec.filter(|spec| spec.keys != Keys::None && !is_else.contains(&true))
        };
        match category {
            "all" => true,
            "connection" => {
                needs_no_login(self.name)
                    || is_any_of("ping echo select client command wait waitaof")
                    || is_any_of("asking readonly readwrite")
            }
            "scripting" => {
                is_any_of("script function") || self.spec.is_some_and(|it| it.keys == Keys::Script)
            }
            _ if !DERIVED.contains(&category) => LISTED.get(category).is_some_and(|listed| {
                match subcommands(self.name).find(|it| self.name != "multi" && self.has(it)) {
                    Some(part) => listed.contains(&*format!("{}|{part}", self.name)),
                    None => listed.contains(self.name),
                }
            }),
            _ if self.has("help") && subcommands(self.name).any(|it| it == "help") => false,
            "read" if self.name == "memory" => self.has("usage"),
            "read" => is_about_data().is_some_and(|spec| spec.access == Access::Read),
            "write" if self.name == "function" => self.has("load delete flush restore"),
            "write" => is_about_data().is_some_and(|spec| spec.access != Access::Read),
            "admin" => match self.name {
                "acl" => !self.has("whoami cat genpass"),
                "client" => self.has("list kill unblock no-evict pause unpause"),
                _ => is_any_of("config slowlog hotkeys commandstats monitor latency"),
            },
            "dangerous" => {
                let is_flush = is_any_of("script function") && self.has("flush");
                is_flush
                    || is_any_of("flushall flushdb keys sort sort_ro info")
                    || self.is_in("admin")
            }
            "transaction" => is_any_of("multi exec discard watch unwatch"),
            "blocking" => matches!(
                Verb::named(self.name.as_bytes()),
                Verb::Blocking | Verb::Wait | Verb::WaitAof
            ),
            "pubsub" => self.name.ends_with("subscribe") || is_any_of("publish spublish pubsub"),
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_command::SPECS;

    use super::*;
    use crate::command::command_names;

    /// A line for each category: its name, and what Valkey 9.1's `ACL CAT` lists of our commands.
    const VALKEY: &str = include_str!("valkey-categories.txt");
    const ONLY_OURS: [&str; 4] = ["debit", "hdebit", "hotkeys", "commandstats"];

    #[test]
    fn every_command_is_in_the_categories_that_valkey_has_it_in() {
        let mut differences = Vec::new();
        for line in VALKEY.lines() {
            let (category, listed) = line.split_once(' ').unwrap();
            // None of the subcommands of `CLUSTER` that Valkey has in a category exists here.
            for name in command_names().filter(|it| !ONLY_OURS.contains(it) && *it != "cluster") {
                let spec = SPECS.iter().find(|spec| spec.name == name);
                let mut rows: Vec<_> = subcommands(name).filter(|_| name != "multi").collect();
                rows.extend(rows.is_empty().then_some(""));
                for subcommand in rows {
                    let row = format!("{name}|{subcommand}");
                    let is_listed = listed.split(' ').any(|it| it == row.trim_end_matches('|'));
                    let call = Call { name, subcommand: subcommand.as_bytes(), spec };
                    if call.is_in(category) != is_listed {
                        differences.push(format!("@{category} {row}"));
                    }
                }
            }
        }
        assert_eq!(VALKEY.lines().count(), DERIVED.len() - 1);
        // Here these remove what has been committed.
        assert_eq!(differences, ["@dangerous script|flush", "@dangerous function|flush"]);
    }

    #[test]
    fn every_data_command_is_listed_as_fast_or_slow_and_none_as_absent() {
        for spec in SPECS {
            let subcommand = subcommands(spec.name).next().unwrap_or_default().as_bytes();
            let call = Call { name: spec.name, subcommand, spec: Some(spec) };
            assert_ne!(call.is_in("fast"), call.is_in("slow"), "{}", spec.name);
        }
        assert!(!command_names().any(is_absent));
    }
}
