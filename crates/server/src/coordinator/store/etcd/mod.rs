//! The store that several coordinators share: keys under one prefix of an etcd.
//!
//! ```text
//! PREFIX/head                          "revision generation nonce"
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

mod api;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};
use std::{fmt, io};

use serde_json::{Value, json};
use tidemark_wire::Revision;
use tidemark_wire::net::TlsFiles;

use self::api::Members;
pub(crate) use self::api::parse_url;
use super::{Contents, CoordinatorStore, StoreReply, StoreRequest, Swap};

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
    /// For `https` URLs. With [`TlsFiles::trusting`], no certificate is shown to etcd.
    pub tls: Option<TlsFiles>,
}

#[derive(Debug, thiserror::Error)]
pub enum EtcdError {
    #[error("`{0}` is not an etcd URL; give one like http://10.0.0.1:2379")]
    Url(String),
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
}

impl fmt::Display for Head {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.revision.0, self.generation, self.nonce)
    }
}

impl Head {
    fn parse(value: &[u8]) -> Option<Head> {
        let mut words = str::from_utf8(value).ok()?.split(' ').map(|word| word.parse().ok());
        let (revision, generation, nonce) = (words.next()??, words.next()??, words.next()??);
        Some(Head { revision: Revision(revision), generation, nonce })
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
        self.head = match pairs.iter().find(|(name, _)| *name == key) {
            Some((_, value)) => Head::parse(value).ok_or(format!("{key} in etcd is damaged"))?,
            None => Head::default(),
        };
        Ok(self.head.revision)
    }

    fn read_revision(&mut self) -> Result<Revision, String> {
        let answer = self.members.call("range", &api::key(&self.head_key()))?;
        self.note_head(&api::pairs(&answer.body)?)
    }

    fn read(&mut self) -> Result<Contents, String> {
        let everything = api::range(&format!("{}/", self.prefix), &format!("{}0", self.prefix));
        let pairs = api::pairs(&self.members.call("range", &everything)?.body)?;
        let mut contents = Contents { revision: self.note_head(&pairs)?, ..Contents::default() };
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
        if (is_idle || self.head.revision != swap.expected)
            && self.read_revision()? != swap.expected
        {
            return Ok(StoreReply::Conflict);
        }
        if is_idle {
            return Ok(StoreReply::Swapped);
        }
        let next =
            Head { revision: swap.next, nonce: rand::random_range(1..=u64::MAX), ..self.head };
        let deletes = swap.deletes.iter().map(|name| (name, None));
        let puts = swap.puts.iter().map(|(name, value)| (name, Some(value.as_slice())));
        // etcd refuses a transaction that touches a key twice.
        let last_words: BTreeMap<_, _> = deletes.chain(puts).collect();
        let changes: Vec<_> = last_words
            .into_iter()
            .flat_map(|(name, value)| self.changes(next.generation, name, value))
            .collect();
        if fitting(&changes) == changes.len() {
            self.commit(changes, next)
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
        self.commit(others.map(|operation| Change { operation, bytes: 0 }).into(), next)
    }

    fn commit(&mut self, mut changes: Vec<Change>, next: Head) -> Result<StoreReply, String> {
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
