//! The objects under one [`Url`], behind calls that block.
//!
//! An object appears whole or not at all, and is durable once its write has returned. S3's address
//! and credentials come from the usual `AWS_` variables, or else from the machine's role.
//!
//! The store may be far, slow or flaky, and this is the one place that knows. Every call may be
//! repeated, and is, so a lost reply, a conflict or a silent connection costs only time.

mod directory;
mod s3;

use std::collections::VecDeque;
use std::fs::{DirBuilder, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{Error, GetOptions, ListResult, ObjectStore, ObjectStoreExt, PutMode};
use tidemark_dpr::WallTime;
use tokio::io::AsyncWriteExt;
use tokio::runtime::{Builder, Runtime};

use crate::error::Result;
use crate::{ArchiveError, Object, Url};

/// A command repeats a call to S3 for this long after its first failure, and at least so many times.
const REPEAT_FOR: Duration = Duration::from_secs(60);
const MIN_TRIES: u32 = 3;
const REPEAT_AFTER: Duration = Duration::from_millis(250);
/// A store that has never answered is more likely misnamed, unless a call has been silent for this long.
const SILENT_FOR: Duration = Duration::from_secs(25);
/// How often a name may be called taken and then be found free, as when two writes of it overlap.
const MAX_CONFLICTS: u32 = 8;
/// Bounds on what [`Bucket::get_many`] has asked for and not yet given.
const READ_AHEAD_REQUESTS: usize = 32;
const READ_AHEAD_BYTES: u64 = 64 << 20;
/// A file is copied in parts of this size. S3 takes 10,000 of them.
const PART_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub struct Bucket {
    url: Url,
    store: Arc<dyn ObjectStore>,
    runtime: Arc<Runtime>,
    /// Where its files are, if it is a directory.
    root: Option<std::path::PathBuf>,
    calls: Calls,
    honours_conditions: Arc<AtomicBool>,
}

/// Repeats the calls that fail for a reason that may pass.
#[derive(Clone, Default)]
struct Calls {
    are_repeated: bool,
    has_answered: Arc<AtomicBool>,
}

impl Calls {
    async fn make<T, F: Future<Output = object_store::Result<T>>>(
        self,
        mut call: impl FnMut() -> F,
    ) -> object_store::Result<T> {
        let (began, mut failed_at, mut tries) = (Instant::now(), None, 0);
        loop {
            let error = match call().await {
                Err(error) => error,
                answer => {
                    self.has_answered.store(true, Ordering::Relaxed);
                    return answer;
                }
            };
            tries += 1;
            let has_time = match self.has_answered.load(Ordering::Relaxed) {
                true => {
                    tries < MIN_TRIES
                        || failed_at.get_or_insert_with(Instant::now).elapsed() < REPEAT_FOR
                }
                false => tries == 1 && began.elapsed() > SILENT_FOR,
            };
            let is_lasting = matches!(
                error,
                Error::PermissionDenied { .. }
                    | Error::Unauthenticated { .. }
                    | Error::NotSupported { .. }
            );
            if !self.are_repeated || !has_time || is_lasting {
                return Err(error);
            }
            tokio::time::sleep(REPEAT_AFTER).await;
        }
    }
}

pub struct Listed {
    /// In full, as [`Bucket::get`] takes it.
    pub name: String,
    pub bytes: u64,
    /// By the store's clock.
    pub written_at: WallTime,
}

impl Bucket {
    /// Makes a directory that is absent. It will hold every key, so only its owner may read it.
    pub fn create(url: &Url) -> Result<Bucket> {
        if let Url::Directory(path) = url {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
            made.map_err(|error| unusable(url, &error))?;
        }
        Bucket::open(url)
    }

    /// Sends no request.
    pub fn open(url: &Url) -> Result<Bucket> {
        let store = match url {
            Url::Directory(path) => {
                std::fs::read_dir(path).map_err(|error| unusable(url, &error))?;
                directory::open(path)
            }
            Url::S3 { bucket, prefix } => {
                let variables = std::env::vars_os()
                    .map(|(name, value)| [name, value].map(|it| it.to_string_lossy().into_owned()));
                let refuse = |why| ArchiveError::Store { place: url.to_string(), why };
                s3::check_variables(variables).map_err(refuse)?;
                s3::open(bucket, prefix)
            }
        };
        let mut bucket = Bucket::over(url, store.map_err(|error| unusable(url, &error))?)?;
        if let Url::Directory(path) = url {
            bucket.root = Some(path.clone());
        }
        Ok(bucket)
    }

    /// For a caller that never gives up, and must say meanwhile what is wrong.
    pub fn reporting_failures(mut self) -> Bucket {
        self.calls.are_repeated = false;
        self
    }

    /// Over any store, such as one in memory. `url` is for messages, and says what kind it is.
    pub fn over(url: &Url, store: Arc<dyn ObjectStore>) -> Result<Bucket> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("archive-io")
            .enable_all()
            .build();
        let runtime = Arc::new(runtime.map_err(|error| unusable(url, &error))?);
        let calls = Calls { are_repeated: matches!(url, Url::S3 { .. }), ..Calls::default() };
        let (root, honours_conditions) = Default::default();
        Ok(Bucket { url: url.clone(), store, runtime, root, calls, honours_conditions })
    }

    pub fn url(&self) -> &Url {
        &self.url
    }

    /// An object's name for messages.
    pub fn place(&self, name: &str) -> String {
        format!("{}/{name}", self.url)
    }

    pub fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let path = name.into();
        self.call(name, || self.store.put(&path, bytes.clone().into())).map(drop)
    }

    pub fn put_object(&self, object: Object) -> Result<()> {
        self.put(&object.id().to_string(), object.into_bytes())
    }

    /// Writes only if the name is free, and says whether the object now has these bytes. No answer of
    /// the store but a plain yes is believed, so the object is then read, even if writes are refused.
    pub fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool> {
        for _ in 0..MAX_CONFLICTS {
            let was_free = self.put_if_free(name, &bytes);
            if let Ok(true) = was_free {
                return Ok(true);
            }
            match (self.get(name), was_free) {
                (Ok(Some(found)), Ok(_)) => return Ok(found == bytes),
                // A directory's may have failed to reach the disk.
                (Ok(Some(found)), _) if found != bytes || self.root.is_none() => {
                    return Ok(found == bytes);
                }
                (_, Err(error)) | (Err(error), _) => return Err(error),
                (Ok(_), Ok(_)) => std::thread::sleep(REPEAT_AFTER),
            }
        }
        Err(ArchiveError::Store {
            place: self.place(name),
            why: "it is called taken, but is not there".into(),
        })
    }

    fn put_if_free(&self, name: &str, bytes: &Bytes) -> Result<bool> {
        if let Some(root) = &self.root {
            return directory::put_new(root, name, bytes)
                .map_err(|error| unusable(self.place(name), &error));
        }
        self.call(name, || async {
            match self
                .store
                .put_opts(&name.into(), bytes.clone().into(), PutMode::Create.into())
                .await
            {
                Err(Error::AlreadyExists { .. }) => Ok(false),
                other => other.map(|_| true),
            }
        })
    }

    /// Fails unless [`put_new`](Self::put_new) is allowed, and its condition is honoured. It tries that
    /// once, on the first of these objects that exists, with the bytes that it has.
    pub fn require_conditional_writes(&self, names: &[&str]) -> Result<()> {
        for name in names.iter().take_while(|_| !self.honours_conditions.load(Ordering::Relaxed)) {
            let Some(bytes) = self.get(name)? else { continue };
            if self.put_if_free(name, &bytes)? {
                let why = "the store ignores `If-None-Match`, so two clusters could serve after a \
                           promotion; use one that supports conditional writes";
                return Err(ArchiveError::Store { place: self.url.to_string(), why: why.into() });
            }
            self.honours_conditions.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Copies a file of any size to an object.
    pub fn upload(&self, file: &std::path::Path, name: &str) -> Result<()> {
        self.call(name, || async {
            let mut writer = BufWriter::with_capacity(self.store.clone(), name.into(), PART_BYTES);
            let copied: io::Result<()> = async {
                let (mut file, mut part) = (File::open(file)?, vec![0; PART_BYTES]);
                while let length @ 1.. = file.read(&mut part)? {
                    writer.write_all(&part[..length]).await?;
                }
                Ok(())
            }
            .await;
            let ended = match copied {
                Ok(()) => writer.shutdown().await,
                // Parts that are left behind are in no listing, and only cost room.
                Err(error) => {
                    let _ = writer.abort().await;
                    Err(error)
                }
            };
            ended.map_err(|error| {
                error.downcast().unwrap_or_else(|error| Error::Generic {
                    store: "upload",
                    source: Box::new(error),
                })
            })
        })
    }

    /// Copies a listed object of any size to a file.
    pub fn download(&self, object: &Listed, file: &std::path::Path) -> Result<()> {
        let Listed { name, bytes, .. } = object;
        let failed = |error| unusable(file.display(), &error);
        let mut out = File::create(file).map_err(failed)?;
        let part = |at: u64| (name.clone(), Some(at..(at + PART_BYTES as u64).min(*bytes)));
        self.get_many((0..*bytes).step_by(PART_BYTES).map(part)).try_for_each(|part| {
            let part = part?.ok_or_else(|| ArchiveError::Missing { place: self.place(name) })?;
            out.write_all(&part).map_err(failed)
        })
    }

    pub fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.call(name, || read(self.store.clone(), name.into(), None))
    }

    /// Reads objects, or ranges of them, several at once. Gives them in order, with `None` for one
    /// that is absent.
    pub fn get_many(
        &self,
        wanted: impl IntoIterator<Item = (String, Option<Range<u64>>)>,
    ) -> impl Iterator<Item = Result<Option<Bytes>>> {
        let (mut wanted, mut asked, mut asked_bytes) = (wanted.into_iter(), VecDeque::new(), 0);
        std::iter::from_fn(move || {
            while asked.len() < READ_AHEAD_REQUESTS && asked_bytes < READ_AHEAD_BYTES {
                let Some((name, range)) = wanted.next() else { break };
                let bytes = range.as_ref().map_or(0, |range| range.end - range.start);
                let (store, path) = (self.store.clone(), Path::from(&name[..]));
                let call = move || read(store.clone(), path.clone(), range.clone());
                let task = self.runtime.spawn(self.calls.clone().make(call));
                asked.push_back((name, bytes, task));
                asked_bytes += bytes;
            }
            let (name, bytes, task) = asked.pop_front()?;
            asked_bytes -= bytes;
            Some(self.wait(&name, async { task.await? }))
        })
    }

    /// The objects directly in a folder, in the order of their names. The top folder is `""`.
    pub fn list(&self, folder: &str) -> Result<Vec<Listed>> {
        // Consoles make an empty object with the folder's own name.
        let objects =
            self.listing(folder)?.objects.into_iter().filter(|it| it.location.as_ref() != folder);
        let mut objects = Vec::from_iter(objects.map(|it| Listed {
            name: it.location.into(),
            bytes: it.size,
            written_at: WallTime(it.last_modified.timestamp_millis().max(0) as u64),
        }));
        objects.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(objects)
    }

    /// The full names of the folders directly in a folder, in order. Some may be empty.
    pub fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let listing = self.listing(folder)?;
        let mut folders = Vec::from_iter(listing.common_prefixes.into_iter().map(String::from));
        folders.sort_unstable();
        Ok(folders)
    }

    /// In no certain order. An object that is already gone is no error.
    pub fn delete(&self, names: impl IntoIterator<Item = String>) -> Result<()> {
        let paths = Vec::from_iter(names.into_iter().map(Path::from));
        self.call("", || {
            let results = self.store.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
            let results = results.map(|it| match it {
                Ok(_) | Err(Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            });
            results.try_collect()
        })
    }

    fn listing(&self, folder: &str) -> Result<ListResult> {
        let path = folder.into();
        self.call(folder, || self.store.list_with_delimiter(Some(&path)))
    }

    fn call<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        name: &str,
        call: impl FnMut() -> F,
    ) -> Result<T> {
        self.wait(name, self.calls.clone().make(call))
    }

    fn wait<T>(
        &self,
        name: &str,
        work: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        self.runtime.block_on(work).map_err(|error| unusable(self.place(name), &error))
    }
}

async fn read(
    store: Arc<dyn ObjectStore>,
    path: Path,
    range: Option<Range<u64>>,
) -> object_store::Result<Option<Bytes>> {
    match store.get_opts(&path, GetOptions::new().with_range(range)).await {
        Ok(found) => found.bytes().await.map(Some),
        Err(Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

fn unusable(place: impl ToString, error: &dyn std::error::Error) -> ArchiveError {
    let mut why = without_details(&error.to_string());
    let cause = std::iter::successors(error.source(), |it| it.source()).last();
    if let Some(cause) = cause.map(|it| without_details(&it.to_string()))
        && !why.contains(&cause)
    {
        why = format!("{why}: {cause}");
    }
    ArchiveError::Store { place: place.to_string(), why }
}

/// Keeps only the code of a refusal by S3. The rest of its XML may quote the request's headers, with
/// the key's id and the session's token.
fn without_details(message: &str) -> String {
    let Some((before, xml)) = message.split_once('<') else { return message.into() };
    let code = xml.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
    format!("{before}{}", code.map_or("", |(code, _)| code))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_refusal_that_quotes_credentials_is_cut_down_to_its_code() {
        let said = "403 Forbidden: <?xml?><Error><Code>SignatureDoesNotMatch</Code>\
                    <CanonicalRequest>x-amz-security-token:secret</CanonicalRequest></Error>";
        assert_eq!(super::without_details(said), "403 Forbidden: SignatureDoesNotMatch");
    }
}
