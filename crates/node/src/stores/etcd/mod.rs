//! The store that several coordinators share: keys under one prefix of an etcd.
//!
//! ```text
//! PREFIX/head                          "revision generation nonce checksum"
//! PREFIX/data/GENERATION/NAME/CHUNK    a piece of one entry
//! ```
//!
//! Every write is a transaction that compares the head, and a swap puts a fresh nonce there. So a
//! swap can be sent to one member after another until one answers: at most one attempt takes
//! effect, and if the head then bears its nonce, one did.
//!
//! etcd limits the size of a transaction. A swap that is too big for one writes the whole of the
//! new contents as a new generation, which nobody reads until a last transaction points the head
//! at it and deletes every other.
//!
//! A member gives whatever is on its own disk, unverified. So the head has a checksum of itself and
//! the entries, and a member that fails it is passed over. If they all do, the store counts as empty,
//! and is written again from the witnesses' record.

mod api;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};
use std::{fmt, io};

use serde_json::{Value, json};
use tidemark_coordinator::{Contents, CoordinatorStore, StoreReply, StoreRequest, Swap};
use tidemark_proto::Revision;
use tidemark_runtime::TlsFiles;
use xxhash_rust::xxh3::xxh3_64;

use self::api::Members;
pub(crate) use self::api::parse_url;
use super::checksum;

/// etcd's default limits are 128 operations and 1.5 MiB.
const MAX_TRANSACTION_CHANGES: usize = 120;
const MAX_TRANSACTION_BYTES: usize = 1 << 20;
const CHUNK_BYTES: usize = 512 << 10;

/// History is dropped after this long or this many bytes, whichever comes first.
const COMPACT_EVERY: Duration = Duration::from_secs(60);
const COMPACT_EVERY_BYTES: usize = 16 << 20;

#[derive(Clone, Debug)]
pub struct EtcdOptions {
    pub urls: Vec<String>,
    /// Keeps apart the clusters that share an etcd.
    pub cluster_name: String,
    pub source_ip: Option<IpAddr>,
    // This is off unless the config has `etcd_tls` or `tls`. `Config` in node/config.rs says what
    // they gain, why they are off and when to set them (journal/18-links-over-tcp.md).
    /// For `https` URLs. With [`TlsFiles::trusting`], no certificate is shown to etcd.
    pub tls: Option<TlsFiles>,
}

#[derive(Debug, thiserror::Error)]
pub enum EtcdError {
    /// It is not quoted, since it may hold a password.
    #[error(
        "a member's address is not an etcd URL; give one like http://10.0.0.1:2379, with no user or \
         password. To log in to etcd, give `etcd_tls` a certificate"
    )]
    Url,
    #[error("etcd at {0} needs TLS; name its authority in `etcd_tls`, or give `up` the TLS flags")]
    NoTlsFiles(String),
    #[error("cannot load the TLS files for etcd: {0}")]
    Tls(Box<dyn std::error::Error + Send + Sync>),
    #[error("cannot start the etcd client: {0}")]
    Io(io::Error),
}

/// The default stands for an absent head, which is an empty store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Head {
    revision: Revision,
    generation: u64,
    nonce: u64,
    /// An earlier release wrote none.
    checksum: Option<u64>,
}

/// Each entry's checksum, by its name.
type Checksums = BTreeMap<String, u64>;

fn checksums(contents: &Contents) -> Checksums {
    contents.entries.iter().map(|(name, value)| (name.clone(), checksum(name, value))).collect()
}

impl fmt::Display for Head {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.revision.0, self.generation, self.nonce)?;
        self.checksum.map_or(Ok(()), |checksum| write!(f, " {checksum}"))
    }
}

impl Head {
    fn parse(value: &[u8]) -> Option<Head> {
        let mut words = str::from_utf8(value).ok()?.split(' ').map(|word| word.parse().ok());
        let (revision, generation, nonce) = (words.next()??, words.next()??, words.next()??);
        let checksum = words.next().map_or(Some(None), |word| word.map(Some))?;
        Some(Head { revision: Revision(revision), generation, nonce, checksum })
    }

    /// With the checksum that it must have if these are the entries.
    fn sealed(self, entries: &Checksums) -> Head {
        let own = xxh3_64(Head { checksum: None, ..self }.to_string().as_bytes());
        Head { checksum: Some(entries.values().fold(own, |sum, entry| sum ^ entry)), ..self }
    }
}

/// One operation of a transaction, and about how much of the size limit it takes.
struct Change {
    operation: Value,
    bytes: usize,
}

pub struct EtcdStore {
    members: Members,
    prefix: String,
    /// As last seen. Only a guess at what to compare with.
    head: Head,
    /// The last head whose entries were read intact or were written here, with their checksums.
    known: Option<(Head, Checksums)>,
    /// A head whose entries no member could give intact.
    damaged: Option<Head>,
    history: History,
}

/// What has been written since etcd's history was last compacted.
struct History {
    since: Instant,
    bytes: usize,
    /// etcd's own revision at that time, up to which the next compaction goes.
    mark: Option<Value>,
}

impl EtcdStore {
    /// Checks the options. It connects only when it is first called.
    pub fn new(options: &EtcdOptions) -> Result<EtcdStore, EtcdError> {
        Ok(EtcdStore {
            members: Members::new(options)?,
            prefix: format!("/tidemark/{}", options.cluster_name),
            head: Head::default(),
            known: None,
            damaged: None,
            history: History { since: Instant::now(), bytes: 0, mark: None },
        })
    }

    fn head_key(&self) -> String {
        format!("{}/head", self.prefix)
    }

    /// Keys under this lie from it followed by `/` to it followed by `0`, the next character.
    fn generation_key(&self, generation: u64) -> String {
        format!("{}/data/{generation:016x}", self.prefix)
    }

    fn note_head(&mut self, pairs: &[(String, Vec<u8>)]) -> Result<Revision, String> {
        let key = self.head_key();
        let found = pairs.iter().find(|(name, _)| *name == key);
        let Some(head) = found.map_or(Some(Head::default()), |(_, value)| Head::parse(value))
        else {
            self.members.pass_over();
            return Err(format!("{key} in etcd is damaged"));
        };
        self.head = head;
        Ok(self.revision())
    }

    fn is_damaged(&self) -> bool {
        self.damaged == Some(self.head)
    }

    fn revision(&self) -> Revision {
        if self.is_damaged() { Revision::default() } else { self.head.revision }
    }

    fn read_revision(&mut self) -> Result<Revision, String> {
        let answer = self.members.call("range", &api::key(&self.head_key()))?;
        self.note_head(&api::pairs(&answer.body)?)
    }

    /// No head is ever this word. But any transaction with a put goes through etcd's log, and needs space.
    fn try_write(&mut self) -> Result<StoreReply, String> {
        let put = api::put(&format!("{}/trial", self.prefix), b"");
        self.members.call("txn", &api::transaction(&self.head_key(), Some("trial"), &[put]))?;
        Ok(StoreReply::Conflict)
    }

    fn read(&mut self) -> Result<Contents, String> {
        let mut tries_left = self.members.count();
        loop {
            let contents = self.read_member()?;
            let entries = checksums(&contents);
            let is_damaged =
                self.head.checksum.is_some() && self.head != self.head.sealed(&entries);
            // Entries with no head are an empty store, unless it is only this member that lacks it.
            let is_headless = self.head == Head::default() && !entries.is_empty();
            tries_left -= 1;
            if (is_damaged || is_headless) && tries_left > 0 {
                let url = self.members.pass_over();
                if is_damaged && !self.is_damaged() {
                    tracing::warn!("the store is damaged on the member of etcd at {url}");
                }
            } else if is_damaged {
                (self.known, self.damaged) = (None, Some(self.head));
                return Ok(Contents::default());
            } else {
                (self.known, self.damaged) = (Some((self.head, entries)), None);
                return Ok(contents);
            }
        }
    }

    fn read_member(&mut self) -> Result<Contents, String> {
        let everything = api::range(&format!("{}/", self.prefix), &format!("{}0", self.prefix));
        let pairs = api::pairs(&self.members.call("range", &everything)?.body)?;
        self.note_head(&pairs)?;
        let mut contents = Contents { revision: self.head.revision, ..Contents::default() };
        let live = format!("{}/", self.generation_key(self.head.generation));
        for (key, chunk) in &pairs {
            if let Some((name, _)) = key.strip_prefix(&live).and_then(|key| key.split_once('/')) {
                contents.entries.entry(unescape(name)).or_default().extend_from_slice(chunk);
            }
        }
        Ok(contents)
    }

    fn swap(&mut self, swap: Swap) -> Result<StoreReply, String> {
        let is_idle = swap.next == swap.expected && swap.puts.is_empty() && swap.deletes.is_empty();
        if (is_idle || self.revision() != swap.expected) && self.read_revision()? != swap.expected {
            return Ok(StoreReply::Conflict);
        }
        if is_idle {
            return Ok(StoreReply::Swapped);
        }
        let is_known = self.known.as_ref().is_some_and(|(head, _)| *head == self.head);
        if !is_known && self.read()?.revision != swap.expected {
            return Ok(StoreReply::Conflict);
        }
        let next =
            Head { revision: swap.next, nonce: rand::random_range(1..=u64::MAX), ..self.head };
        let Some((_, mut entries)) = self.known.clone() else {
            return self.swap_generations(swap, next);
        };
        entries.retain(|name, _| !swap.deletes.contains(name));
        entries.extend(swap.puts.iter().map(|(name, value)| (name.clone(), checksum(name, value))));
        let deletes = swap.deletes.iter().map(|name| (name, None));
        let puts = swap.puts.iter().map(|(name, value)| (name, Some(value.as_slice())));
        // etcd refuses a transaction that touches a key twice.
        let last_words: BTreeMap<_, _> = deletes.chain(puts).collect();
        let changes: Vec<_> = last_words
            .into_iter()
            .flat_map(|(name, value)| self.changes(next.generation, name, value))
            .collect();
        if fitting(&changes) == changes.len() {
            self.commit(changes, next, entries)
        } else {
            self.swap_generations(swap, next)
        }
    }

    /// Sets or deletes one entry: its chunks, and then the removal of any that it had beyond them.
    fn changes(&self, generation: u64, name: &str, value: Option<&[u8]>) -> Vec<Change> {
        let entry = format!("{}/{}", self.generation_key(generation), escape(name));
        let chunks: Vec<&[u8]> = match value {
            None => Vec::new(),
            Some([]) => vec![&[]],
            Some(value) => value.chunks(CHUNK_BYTES).collect(),
        };
        let key = |index: usize| format!("{entry}/{index:06}");
        let puts = chunks.iter().enumerate().map(|(index, chunk)| Change {
            operation: api::put(&key(index), chunk),
            bytes: entry.len() + chunk.len(),
        });
        let operation = api::delete(&key(chunks.len()), &format!("{entry}0"));
        puts.chain([Change { operation, bytes: 2 * entry.len() }]).collect()
    }

    fn swap_generations(&mut self, swap: Swap, next: Head) -> Result<StoreReply, String> {
        let next = Head { generation: next.nonce, ..next };
        let mut contents = self.read()?;
        if contents.call(StoreRequest::Swap(swap)) == StoreReply::Conflict {
            return Ok(StoreReply::Conflict);
        }
        let entries = contents.entries.iter();
        let mut changes: Vec<_> = entries
            .flat_map(|(name, value)| self.changes(next.generation, name, Some(value)))
            .collect();
        while !changes.is_empty() {
            let batch = changes.drain(..fitting(&changes)).collect();
            if self.transact(batch)?.body["succeeded"] != true {
                return Ok(StoreReply::Conflict);
            }
        }
        let (all, kept) = (format!("{}/data", self.prefix), self.generation_key(next.generation));
        let others = [
            api::delete(&format!("{all}/"), &format!("{kept}/")),
            api::delete(&format!("{kept}0"), &format!("{all}0")),
        ];
        let changes = others.map(|operation| Change { operation, bytes: 0 });
        self.commit(changes.into(), next, checksums(&contents))
    }

    fn commit(
        &mut self,
        mut changes: Vec<Change>,
        next: Head,
        entries: Checksums,
    ) -> Result<StoreReply, String> {
        let next = next.sealed(&entries);
        let head = next.to_string();
        let operation = api::put(&self.head_key(), head.as_bytes());
        changes.push(Change { operation, bytes: head.len() });
        let expected = self.head.revision;
        let answer = self.transact(changes)?;
        if answer.body["succeeded"] == true {
            self.head = next;
        } else {
            self.note_head(&api::pairs(&answer.body["responses"][0]["response_range"])?)?;
        }
        if self.head == next {
            self.known = Some((next, entries));
            self.compact(&answer.body["header"]["revision"]);
            Ok(StoreReply::Swapped)
        } else if answer.is_repeat || self.head.revision == expected {
            Err("another coordinator wrote to etcd while this swap was in doubt".into())
        } else {
            Ok(StoreReply::Conflict)
        }
    }

    fn transact(&mut self, changes: Vec<Change>) -> Result<api::Answer, String> {
        self.history.bytes += changes.iter().map(|change| change.bytes).sum::<usize>();
        let operations: Vec<_> = changes.into_iter().map(|change| change.operation).collect();
        let expected = (self.head != Head::default()).then(|| self.head.to_string());
        let transaction = api::transaction(&self.head_key(), expected.as_deref(), &operations);
        self.members.call("txn", &transaction)
    }

    /// etcd keeps every old value until told otherwise, and stops at its quota. Compaction covers
    /// the whole of etcd, so one period of history is left for whoever else uses it.
    fn compact(&mut self, now_at: &Value) {
        let History { since, bytes, mark } = &mut self.history;
        let mark = mark.get_or_insert_with(|| now_at.clone());
        if since.elapsed() < COMPACT_EVERY && *bytes < COMPACT_EVERY_BYTES {
            return;
        }
        let request = json!({"revision": mark}).to_string();
        // It fails if another has compacted further. If for any other reason, the next will do.
        if let Err(error) = self.members.attempt("compaction", request.into()) {
            tracing::debug!("etcd did not compact: {error}");
        }
        self.history = History { since: Instant::now(), bytes: 0, mark: Some(now_at.clone()) };
    }
}

impl CoordinatorStore for EtcdStore {
    fn call(&mut self, request: StoreRequest) -> StoreReply {
        let reply = match request {
            StoreRequest::Read => self.read().map(StoreReply::Contents),
            StoreRequest::ReadRevision => self.read_revision().map(StoreReply::Revision),
            StoreRequest::Swap(swap) => self.swap(swap),
            StoreRequest::TryWrite => self.try_write(),
        };
        reply.unwrap_or_else(StoreReply::Failed)
    }
}

/// How many of the first changes fit in one transaction.
fn fitting(changes: &[Change]) -> usize {
    let mut bytes = 0;
    let fits = |change: &&Change| {
        bytes += change.bytes;
        bytes <= MAX_TRANSACTION_BYTES
    };
    changes.iter().take(MAX_TRANSACTION_CHANGES).take_while(fits).count()
}

/// Keeps one entry's keys from lying among another's.
fn escape(name: &str) -> String {
    name.replace('%', "%25").replace('/', "%2F")
}

fn unescape(name: &str) -> String {
    name.replace("%2F", "/").replace("%25", "%")
}
