//! A [`Bucket`] on a store that loses requests and replies, or ignores conditions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures_util::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tidemark_archive::{Bucket, Url};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// A write is called a conflict, and is not done.
    Conflict,
    LostRequest,
    LostReply,
    IgnoredCondition,
}

/// Every second write has the fault, and every second read is lost.
#[derive(Debug)]
struct Flaky {
    store: InMemory,
    fault: Fault,
    calls: [AtomicU32; 2],
}

impl Flaky {
    fn is_due(&self, kind: usize) -> bool {
        self.calls[kind].fetch_add(1, Ordering::Relaxed).is_multiple_of(2)
    }
}

impl std::fmt::Display for Flaky {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("flaky")
    }
}

fn lost<T>() -> Result<T> {
    Err(Error::Generic { store: "flaky", source: "timed out".into() })
}

#[async_trait::async_trait]
impl ObjectStore for Flaky {
    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        match self.fault {
            Fault::IgnoredCondition => {
                self.store.put_opts(path, bytes, PutMode::Overwrite.into()).await
            }
            _ if !self.is_due(0) => self.store.put_opts(path, bytes, options).await,
            Fault::Conflict => {
                Err(Error::AlreadyExists { path: path.to_string(), source: "409".into() })
            }
            Fault::LostRequest => lost(),
            Fault::LostReply => self.store.put_opts(path, bytes, options).await.and(lost()),
        }
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if self.is_due(1) { lost() } else { self.store.get_opts(path, options).await }
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.store.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}

/// It has answered once, so it is not taken for misnamed.
fn bucket(fault: Fault) -> Bucket {
    let url = Url::S3 { bucket: "game".into(), prefix: "eu".into() };
    let store = Flaky { store: InMemory::new(), fault, calls: Default::default() };
    let bucket = Bucket::over(&url, Arc::new(store)).unwrap();
    bucket.list("").unwrap();
    bucket
}

#[test]
fn a_conditional_write_says_whose_the_object_is_whatever_was_lost() {
    for fault in [Fault::Conflict, Fault::LostRequest, Fault::LostReply] {
        let bucket = bucket(fault);
        assert!(bucket.put_new("mark", "mine".into()).unwrap(), "{fault:?}");
        assert!(!bucket.put_new("mark", "yours".into()).unwrap(), "{fault:?}");
        let read = bucket.get_many([("mark".into(), None)]).next().unwrap();
        assert_eq!(read.unwrap().unwrap(), "mine");
    }
}

#[test]
fn a_file_whose_upload_fails_is_sent_again() {
    let (bucket, file) = (bucket(Fault::LostRequest), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, "keys").unwrap();
    bucket.upload(file.path(), "shard-0").unwrap();
    assert_eq!(bucket.get("shard-0").unwrap().unwrap(), "keys");
}

#[test]
fn a_store_that_ignores_conditions_is_refused() {
    let bucket = bucket(Fault::IgnoredCondition);
    bucket.put("cluster", "1".into()).unwrap();
    let refusal = bucket.require_conditional_writes(&["absent", "cluster"]).unwrap_err();
    assert!(refusal.to_string().contains("If-None-Match"));
}
