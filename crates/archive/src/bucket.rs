//! The objects under one [`Url`], behind calls that block.
//!
//! An object appears whole or not at all, and is durable once its write has returned. S3's address
//! and credentials come from the usual `AWS_` variables, or else from the machine's role.

use std::collections::VecDeque;
use std::fs::{DirBuilder, File};
use std::io::{Read, Write};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tidemark_dpr::WallTime;
use tokio::io::AsyncWriteExt;
use tokio::runtime::{Builder, Runtime};

use crate::error::Result;
use crate::{ArchiveError, Object, Url};

/// A request that fails is sent again for this long.
const RETRY_FOR: Duration = Duration::from_secs(10);
/// Bounds on what [`Bucket::get_many`] has asked for and not yet given.
const READ_AHEAD_REQUESTS: usize = 32;
const READ_AHEAD_BYTES: u64 = 64 << 20;
/// One of these must say where a bucket is. Nothing is sent to a server that was only guessed.
const S3_LOCATORS: [&str; 5] =
    ["AWS_REGION", "AWS_DEFAULT_REGION", "AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"];
/// A file is copied in parts of this size. S3 takes 10,000 of them.
const PART_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub struct Bucket {
    url: Url,
    store: Arc<dyn ObjectStore>,
    runtime: Arc<Runtime>,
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
                open_directory(path)
            }
            Url::S3 { .. } if S3_LOCATORS.iter().all(|it| std::env::var_os(it).is_none()) => {
                let why = "set AWS_REGION, or AWS_ENDPOINT_URL for a server other than Amazon's";
                return Err(ArchiveError::Store { place: url.to_string(), why: why.into() });
            }
            Url::S3 { bucket, prefix } => open_s3(bucket, prefix),
        };
        Bucket::over(url, store.map_err(|error| unusable(url, &error))?)
    }

    /// Over any store, such as one in memory. `url` is only for messages.
    pub fn over(url: &Url, store: Arc<dyn ObjectStore>) -> Result<Bucket> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("archive-io")
            .enable_all()
            .build();
        let runtime = Arc::new(runtime.map_err(|error| unusable(url, &error))?);
        Ok(Bucket { url: url.clone(), store, runtime })
    }

    pub fn url(&self) -> &Url {
        &self.url
    }

    /// An object's name for messages.
    pub fn place(&self, name: &str) -> String {
        format!("{}/{name}", self.url)
    }

    pub fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.wait(name, self.store.put(&name.into(), bytes.into())).map(drop)
    }

    pub fn put_object(&self, object: Object) -> Result<()> {
        self.put(&object.id().to_string(), object.into_bytes())
    }

    /// Writes only if the name is free, and says whether it was. A request that is sent twice may
    /// find its own write there.
    pub fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool> {
        self.wait(name, async {
            match self.store.put_opts(&name.into(), bytes.into(), PutMode::Create.into()).await {
                Err(Error::AlreadyExists { .. }) => Ok(false),
                other => other.map(|_| true),
            }
        })
    }

    /// Copies a file of any size to an object.
    pub fn upload(&self, file: &std::path::Path, name: &str) -> Result<()> {
        let mut writer = BufWriter::with_capacity(self.store.clone(), name.into(), PART_BYTES);
        let copied = self.runtime.block_on(async {
            let (mut file, mut part) = (File::open(file)?, vec![0; PART_BYTES]);
            while let length @ 1.. = file.read(&mut part)? {
                writer.write_all(&part[..length]).await?;
            }
            writer.shutdown().await
        });
        copied.map_err(|error| unusable(self.place(name), &error))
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
        self.wait(name, read(self.store.clone(), name.into(), None))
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
                let task = self.runtime.spawn(read(self.store.clone(), name[..].into(), range));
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
        let listing = self.wait(folder, self.store.list_with_delimiter(Some(&folder.into())))?;
        let mut objects = Vec::from_iter(listing.objects.into_iter().map(|it| Listed {
            name: it.location.into(),
            bytes: it.size,
            written_at: WallTime(it.last_modified.timestamp_millis().max(0) as u64),
        }));
        objects.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(objects)
    }

    /// The full names of the folders directly in a folder, in order. Some may be empty.
    pub fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let listing = self.wait(folder, self.store.list_with_delimiter(Some(&folder.into())))?;
        let mut folders = Vec::from_iter(listing.common_prefixes.into_iter().map(String::from));
        folders.sort_unstable();
        Ok(folders)
    }

    /// In no certain order. An object that is already gone is no error.
    pub fn delete(&self, names: impl IntoIterator<Item = String>) -> Result<()> {
        let paths = Vec::from_iter(names.into_iter().map(|name| Ok(Path::from(name))));
        let results = self.store.delete_stream(stream::iter(paths).boxed()).map(|it| match it {
            Ok(_) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error),
        });
        self.wait("", results.try_collect())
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

fn open_directory(path: &std::path::Path) -> object_store::Result<Arc<dyn ObjectStore>> {
    let store = LocalFileSystem::new_with_prefix(path)?;
    Ok(Arc::new(store.with_fsync(true).with_automatic_cleanup(true)))
}

#[allow(deprecated, reason = "ring is the provider that Tidemark builds")]
fn open_s3(bucket: &str, prefix: &str) -> object_store::Result<Arc<dyn ObjectStore>> {
    // It fails only if one is installed already.
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry = RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() };
    // Plain HTTP is used only for an endpoint that says `http://`.
    let builder = AmazonS3Builder::from_env().with_allow_http(true).with_retry(retry);
    let store = builder.with_bucket_name(bucket).build()?;
    Ok(Arc::new(PrefixStore::new(store, Path::parse(prefix)?)))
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
