//! Copies a running Redis, or Redis Cluster, into Tidemark.
//!
//! Both ends speak the Redis protocol, so one reader serves for both. A *pass* reads every key at
//! both ends, and rewrites those that differ. The first pass therefore copies, and a pass that finds
//! nothing to do has verified the copy. Tidemark is reached by its durable port, so all that a pass
//! read there is committed.

mod clocks;
mod connection;
mod contents;
mod libraries;
mod own_keys;
mod server;
mod sibling;
mod sources;
mod stream;
mod writing;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::mpsc;
use std::{slice, thread};

use anyhow::{Context, anyhow, ensure};
pub use redis::ConnectionInfo;
use tidemark_command::Database;

use self::clocks::Clock;
pub use self::connection::ClientCertificate;
use self::contents::{Contents, DEADLINE_TOLERANCE_MS, read};
use self::libraries::Libraries;
use self::own_keys::OwnKeys;
use self::server::{Server, Words, parse, words};
use self::sources::Sources;
use self::writing::Outcome;

const WRITTEN_BY_ANOTHER: &str =
    "something else has written it in the target. To give that up, add --overwrite";

pub struct Options {
    pub source: ConnectionInfo,
    /// For the source, and for the servers that it names.
    pub source_certificate: Option<ClientCertificate>,
    /// A gateway's durable port.
    pub target: ConnectionInfo,
    /// Where the source's database 0 goes. The others keep their numbers.
    pub database: u8,
    /// Whether the target may hold keys already. Those that the source lacks are deleted.
    pub may_overwrite: bool,
    /// The target's databases whose keys came from elsewhere.
    pub unrelated: Vec<u32>,
    pub max_passes: usize,
}

/// What one pass did, or has done so far.
#[derive(Default)]
pub struct Pass {
    /// Counts from 1.
    pub number: usize,
    pub expected_keys: u64,
    pub seen_keys: u64,
    /// Keys and libraries that differed, and were written or deleted.
    pub changed: u64,
    /// The first few of them.
    pub examples: Vec<String>,
    /// What could not be copied, and why.
    pub failures: BTreeMap<String, String>,
}

impl Pass {
    const MAX_EXAMPLES: usize = 10;

    fn note_change(&mut self, name: String) {
        self.changed += 1;
        self.examples.extend((self.examples.len() < Self::MAX_EXAMPLES).then_some(name));
    }

    fn note_failure(&mut self, name: String, why: impl Display) {
        self.failures.insert(name, format!("{why:#}"));
    }
}

/// The first of these durable ports to get an answer from every shard of the cluster with this id. A
/// paused node still accepts connections, and so does one that is cut off, or has passed to another cluster.
pub fn first_to_serve(
    gateways: Vec<ConnectionInfo>,
    cluster_id: &str,
) -> anyhow::Result<ConnectionInfo> {
    let (sender, answers) = mpsc::channel();
    for gateway in gateways {
        let (sender, cluster_id) = (sender.clone(), cluster_id.to_owned());
        let ask = move || {
            let mut server = Server::connect(&gateway, None)?;
            server.call::<u64>(words![b"DBSIZE"])?;
            let is_ours = server.info("tidemark_cluster_id")? == Some(cluster_id);
            ensure!(is_ours, "{} belongs to another cluster", gateway.addr);
            Ok(gateway)
        };
        thread::spawn(move || sender.send(ask()).ok());
    }
    drop(sender);
    let mut last_error = anyhow!("it has none");
    for answer in answers {
        match answer {
            Ok(gateway) => return Ok(gateway),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Makes passes until one changes nothing, or there have been enough. Returns the last.
pub fn import(options: &Options, mut progress: impl FnMut(&Pass)) -> anyhow::Result<Pass> {
    let (from, to) = (options.source.redis.db, options.target.redis.db);
    ensure!(
        from == 0,
        "the source's URL names database {from}, but every database is copied. Leave out /{from}"
    );
    ensure!(
        to == 0,
        "the target's URL names database {to}, but every database is copied. Leave out /{to}, and to \
         put the source's database 0 there, add --database {to}"
    );
    let mut target = Server::connect(&options.target, None).context("cannot reach Tidemark")?;
    let port = target.setting("durable-port")?.context("the target is not a Tidemark gateway")?;
    let is_durable = options.target.addr.to_string().ends_with(&format!(":{port}"));
    ensure!(is_durable, "the target must be a gateway's durable port, which is {port}");
    let mut sources = Sources::connect(&options.source, options.source_certificate.as_ref())
        .context("cannot read the source")?;
    ensure!(
        sources.masters[0].info("tidemark_version")?.is_none(),
        "the source is a Tidemark cluster; use `tidemark backup` and `tidemark restore`"
    );
    for field in ["redis_mode", "server_mode"] {
        ensure!(
            sources.masters[0].info(field)?.is_none_or(|mode| mode != "sentinel"),
            "the source is a Sentinel, which has no keys; give the address of its master"
        );
    }
    target.clock = Clock::of(&mut target)?;
    for master in &mut sources.masters {
        master.clock = Clock::of(master)?.set_against(target.clock);
    }
    let (databases, libraries) = (BTreeSet::new(), Libraries::new(options.may_overwrite));
    let mut import = Import {
        sources,
        target,
        databases,
        libraries,
        own_keys: OwnKeys::default(),
        options,
        progress: &mut progress,
    };
    for number in 1.. {
        let pass = import.pass(number)?;
        if pass.changed == 0 || number >= options.max_passes {
            return Ok(pass);
        }
    }
    unreachable!("the passes are bounded")
}

struct Import<'a> {
    sources: Sources,
    target: Server,
    /// The source's databases that have had keys in any pass.
    databases: BTreeSet<u32>,
    libraries: Libraries,
    own_keys: OwnKeys,
    options: &'a Options,
    progress: &'a mut dyn FnMut(&Pass),
}

impl Import<'_> {
    fn destination(&self, database: u32) -> Option<u32> {
        let moved_to = u32::from(self.options.database);
        let is_free = database != moved_to && database < u32::from(Database::COUNT);
        if database == 0 { Some(moved_to) } else { is_free.then_some(database) }
    }

    fn target_has_keys(&mut self, database: u32) -> anyhow::Result<bool> {
        self.target.select(database)?;
        Ok(self.target.call::<u64>(words![b"DBSIZE"])? > 0)
    }

    /// A database may get its first key during any pass.
    fn include(&mut self, database: u32) -> anyhow::Result<()> {
        let is_new = self.databases.insert(database);
        let Some(to) = self.destination(database).filter(|_| is_new) else { return Ok(()) };
        ensure!(
            !self.options.unrelated.contains(&to),
            "database {to} of the target is said to be unrelated, but the source's keys belong there"
        );
        ensure!(
            self.options.may_overwrite || !self.target_has_keys(to)?,
            "database {to} of the target has keys. To make it the same as the source, and delete \
             whatever the source lacks, add --overwrite"
        );
        Ok(())
    }

    /// Keys in a database that is empty at the source may be left from an earlier import, or belong
    /// to another application. Only the operator knows, so they are neither deleted nor overlooked.
    fn note_leftovers(&mut self, pass: &mut Pass) -> anyhow::Result<()> {
        for database in 0..u32::from(Database::COUNT) {
            if let Some(to) = self.destination(database)
                && !self.databases.contains(&database)
                && !self.options.unrelated.contains(&to)
                && self.target_has_keys(to)?
            {
                let why = format!(
                    "it is empty at the source, but database {to} of the target has keys. Empty \
                     that with FLUSHDB if they are from this source, or else add --unrelated {to}"
                );
                pass.note_failure(format!("database {database}"), why);
            }
        }
        Ok(())
    }

    fn pass(&mut self, number: usize) -> anyhow::Result<Pass> {
        self.sources.require_current()?;
        let counts = self.sources.key_counts()?;
        let mut pass = Pass { number, expected_keys: counts.values().sum(), ..Pass::default() };
        counts.keys().try_for_each(|&database| self.include(database))?;
        self.libraries.copy(&mut self.sources.masters, &mut self.target, &mut pass)?;
        for database in self.databases.clone() {
            let Some(to) = self.destination(database) else {
                let why = "Tidemark has no free database of that number";
                pass.note_failure(format!("database {database}"), why);
                continue;
            };
            self.target.select(to)?;
            self.sources.masters.iter_mut().try_for_each(|master| master.select(database))?;
            self.delete_strays(database, &mut pass)?;
            for master in 0..self.sources.masters.len() {
                let mut cursor = Some(0);
                while let Some(keys) = self.sources.masters[master].scan(&mut cursor)? {
                    for keys in self.sources.masters[master].batches(&keys)? {
                        self.copy(database, master, keys, &mut pass)?;
                        pass.seen_keys += keys.len() as u64;
                        (self.progress)(&pass);
                    }
                }
            }
        }
        self.sources.require_current()?;
        for server in self.sources.masters.iter_mut().chain([&mut self.target]) {
            server.clock.require_steady(server)?;
        }
        if self.options.may_overwrite {
            self.note_leftovers(&mut pass)?;
        }
        Ok(pass)
    }

    /// Deletes the target's keys that the source no longer has.
    fn delete_strays(&mut self, database: u32, pass: &mut Pass) -> anyhow::Result<()> {
        let mut cursor = Some(0);
        while let Some(keys) = self.target.scan(&mut cursor)? {
            let mut by_master = BTreeMap::<usize, Vec<_>>::new();
            for key in keys {
                by_master.entry(self.sources.master_of(&key)).or_default().push(key);
            }
            for (master, keys) in by_master {
                let mut strays = Vec::new();
                let questions = keys.iter().map(|key| words![b"EXISTS", key]);
                let answers = self.sources.masters[master].pipeline(questions)?;
                for (key, answer) in keys.into_iter().zip(answers) {
                    match parse::<bool>(answer) {
                        Ok(true) => {}
                        Ok(false) => strays.push(key),
                        Err(error) => pass.note_failure(name(database, &key), error),
                    }
                }
                for strays in self.target.batches(&strays)? {
                    self.copy(database, master, strays, pass)?;
                }
            }
        }
        Ok(())
    }

    fn copy(
        &mut self,
        database: u32,
        master: usize,
        keys: &[Vec<u8>],
        pass: &mut Pass,
    ) -> anyhow::Result<()> {
        let clock = self.target.clock;
        let soon_ms = clock.now_ms() + DEADLINE_TOLERANCE_MS;
        let originals = read(&mut self.sources.masters[master], keys, soon_ms)?;
        self.sources.require_same_history(master)?;
        let copies = read(&mut self.target, keys, soon_ms)?;
        let may_overwrite = self.options.may_overwrite;
        let (mut batch, mut batched, mut done) = (Vec::new(), Vec::new(), Vec::new());
        for ((key, original), copy) in keys.iter().zip(originals).zip(copies) {
            let original = match original {
                Ok(original) if copy.as_ref().is_ok_and(|it| original.matches(it)) => continue,
                Ok(original) => original,
                Err(error) => {
                    pass.note_failure(name(database, key), error);
                    continue;
                }
            };
            let is_change =
                !copy.as_ref().is_ok_and(|it| original.matches_but_for_expiry(it, clock.now_ms()));
            // The target's clock may be ahead. That is no reason to bring back what is soon gone.
            let slack_ms = if is_change { DEADLINE_TOLERANCE_MS } else { 0 };
            let is_own = |copy: &anyhow::Result<Contents>| {
                let due_ms = clock.now_ms() + slack_ms;
                copy.as_ref()
                    .is_ok_and(|it| self.own_keys.is_untouched((database, key), it, due_ms))
            };
            if !may_overwrite && !is_own(&copy) {
                if is_change {
                    pass.note_failure(name(database, key), WRITTEN_BY_ANOTHER);
                }
                continue;
            }
            let write = (key, is_change, (!may_overwrite).then(|| self.own_keys.digest(&original)));
            if may_overwrite
                || copy.is_ok_and(|it| it.is_empty() && writing::is_small(key, &original))
            {
                batch.push((&key[..], original));
                batched.push(write);
            } else {
                let is_still_own =
                    |target: &mut _| Ok(is_own(&read(target, slice::from_ref(key), soon_ms)?[0]));
                done.push((
                    write,
                    writing::replace(&mut self.target, key, original, is_still_own)?,
                ));
            }
        }
        let write_batch = if may_overwrite { writing::overwrite } else { writing::create };
        done.extend(batched.into_iter().zip(write_batch(&mut self.target, batch)?));
        for ((key, is_change, digest), outcome) in done {
            match (&outcome, digest) {
                (Outcome::Written, Some(it)) => self.own_keys.note_written((database, key), it),
                (Outcome::Disturbed, _) => self.own_keys.note_disturbed((database, key)),
                (Outcome::Removed(_), _) => self.own_keys.note_deleted((database, key)),
                _ => {}
            }
            if let Outcome::Refused(why) | Outcome::Removed(why) = outcome {
                pass.note_failure(name(database, key), why);
            } else if is_change {
                pass.note_change(name(database, key));
            }
        }
        Ok(())
    }
}

fn name(database: u32, key: &[u8]) -> String {
    format!("\"{}\" in database {database}", key.escape_ascii())
}
