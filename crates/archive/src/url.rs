//! Where an archive or a backup is.

use std::fmt;
use std::path::{Component, Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidemark_proto::ArchiveId;

/// A directory, with or without `file://`, or `s3://bucket/prefix`. It never holds credentials, so
/// it may be logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Url {
    Directory(PathBuf),
    S3 { bucket: String, prefix: String },
}

impl Url {
    /// It is stored, so its hash must never change. It does not depend on what is mounted, nor on where
    /// a command was run.
    pub fn id(&self) -> ArchiveId {
        let text = match self {
            Url::Directory(path) => plain(path).display().to_string(),
            Url::S3 { .. } => self.to_string(),
        };
        ArchiveId(xxhash_rust::xxh3::xxh3_64(text.as_bytes()))
    }
}

/// From the root, with no `.` or `..`.
fn plain(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for part in std::path::absolute(path).as_deref().unwrap_or(path).components() {
        match part {
            Component::ParentDir => _ = plain.pop(),
            _ => plain.push(part),
        }
    }
    plain
}

impl FromStr for Url {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Url, Self::Err> {
        const HOW: &str = "other URLs are not supported; give a directory, or s3://bucket/prefix";
        // Other tools spell a bucket so, and a URL that has passed for a path loses a slash.
        let means_s3 = ["s3:", "arn:"].iter().any(|start| text.to_lowercase().starts_with(start));
        match text.split_once("://") {
            None if means_s3 => Err("write s3://bucket/prefix, or begin a directory with ./"),
            None if !text.is_empty() => Ok(Url::Directory(text.into())),
            Some(("file", path)) if path.starts_with('/') => Ok(Url::Directory(path.into())),
            Some(("s3", rest)) if rest.contains(['@', '?']) => Err(
                "an s3:// URL has only a bucket and a prefix; put the rest in AWS_ACCESS_KEY_ID, \
                 AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL",
            ),
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
                if !bucket.starts_with(char::is_alphanumeric) || !bucket.chars().all(is_plain) {
                    return Err("a bucket's name has letters, digits, dots and hyphens");
                }
                let prefix = object_store::path::Path::parse(prefix)
                    .map_err(|_| "a prefix cannot have //, . or .. as a part")?;
                Ok(Url::S3 { bucket: bucket.into(), prefix: prefix.into() })
            }
            _ => Err(HOW),
        }
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Url::Directory(path) => path.display().fmt(f),
            Url::S3 { bucket, prefix } if prefix.is_empty() => write!(f, "s3://{bucket}"),
            Url::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

impl TryFrom<String> for Url {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Url, Self::Error> {
        text.parse()
    }
}

impl From<Url> for String {
    fn from(url: Url) -> String {
        url.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_has_one_id_however_its_path_is_written() {
        let id = |text: &str| text.parse::<Url>().unwrap().id();
        let here = std::env::current_dir().unwrap().display().to_string();
        assert_eq!(id("./a/"), id(&format!("file://{here}/b/..//a")));
        assert_ne!(id("/a"), id("/b"));
    }

    #[test]
    fn a_url_is_a_directory_or_a_bucket_and_holds_no_credentials() {
        let shown = |text: &str| text.parse::<Url>().map(String::from);
        assert_eq!(shown("a/b"), Ok("a/b".into()));
        assert_eq!(shown("file:///a/b"), Ok("/a/b".into()));
        assert_eq!(shown("s3://game/eu/1/"), Ok("s3://game/eu/1".into()));
        assert_eq!(shown("s3://game/"), Ok("s3://game".into()));
        for bad in ["", "gs://a", "file://a", "s3://", "s3://../a", "s3://a/b//c", "s3://k:s@a/b"] {
            assert!(shown(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn another_spelling_of_a_bucket_is_not_taken_for_a_directory() {
        for bucket in ["s3:/game/eu", "s3:game/eu", "S3:game", "arn:aws:s3:::game"] {
            assert!(bucket.parse::<Url>().is_err(), "{bucket}");
        }
        for directory in ["./s3:/game", "s3", "2027-01-10T12:00"] {
            assert_eq!(directory.parse(), Ok(Url::Directory(directory.into())));
        }
    }
}
