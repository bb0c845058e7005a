//! Reads a [`Config`] from its file.
//!
//! An error goes to the node's log, and a slip may have put a secret anywhere in the file. So an error
//! names a line and a setting, and quotes no value.

use std::path::Path;

use tidemark_runtime::TextFile;

use crate::config::require;
use crate::{Config, NodeError};

/// Refuses what was not meant as a path. The file system would take `s3://bucket` for a directory named
/// `s3:`, and `~/data` for one named `~`.
pub fn require_local_path(path: &Path) -> Result<(), NodeError> {
    let is_scheme = |it: &str| {
        it.starts_with(|c: char| c.is_ascii_alphabetic())
            && it.chars().all(|c| c.is_ascii_alphanumeric() || "+-.".contains(c))
    };
    let text = path.to_string_lossy();
    require(
        !text.split_once("://").is_some_and(|(scheme, _)| is_scheme(scheme)),
        "URLs are not supported here; give a path on this machine",
    )?;
    require(
        !text.starts_with(['~', '$']),
        "`~` and variables are not expanded in a path; write it in full, or begin it with ./ if \
         that is its name",
    )?;
    require(
        !text.contains('\n') && !text.contains("-----BEGIN"),
        "give the path of a file, and not its contents",
    )
}

impl Config {
    pub fn load(path: &Path) -> Result<Config, NodeError> {
        let whole = std::path::absolute(path).map_err(NodeError::file("find", path))?;
        Config::load_from(path, whole.parent().unwrap_or(&whole))
    }

    /// Its relative paths start from `base`.
    pub(crate) fn load_from(path: &Path, base: &Path) -> Result<Config, NodeError> {
        let text = TextFile::read(path).map_err(NodeError::file("read", path))?;
        let mut config =
            parse(&text).map_err(|why| NodeError::Invalid(format!("{}: {why}", path.display())))?;
        config.anchor_at(base);
        Ok(config)
    }
}

fn parse(text: &str) -> Result<Config, String> {
    let place = |error: &toml::de::Error| line_at(text, error.span().map_or(0, |it| it.start));
    if let Err(error) = text.parse::<toml::Table>() {
        return Err(format!("line {} is not valid TOML: {}", place(&error).0, error.message()));
    }
    let mut config: Config = toml::from_str(text).map_err(|error| {
        let message = error.message();
        let quotes_value = ["invalid ", "unknown variant"].iter().any(|it| message.starts_with(it));
        let why = match message.rsplit_once(", expected ").filter(|_| quotes_value) {
            Some((_, expected)) => format!("expected {expected}"),
            None => message.to_owned(),
        };
        format!("{}: {why}", name(place(&error)))
    })?;
    for path in config.paths() {
        // It would otherwise mean the config's own directory.
        if path.as_os_str().is_empty() {
            return Err("it has an empty path; fill it in, or leave its line out".into());
        }
        require_local_path(path).map_err(|error| match text.find(&*path.to_string_lossy()) {
            Some(at) => format!("{}: {error}", name(line_at(text, at))),
            None => error.to_string(),
        })?;
    }
    Ok(config)
}

/// Its number, and its text up to that offset.
fn line_at(text: &str, offset: usize) -> (usize, &str) {
    let before = text.get(..offset).unwrap_or_default();
    (before.matches('\n').count() + 1, before.rsplit('\n').next().unwrap_or_default())
}

fn name((number, start): (usize, &str)) -> String {
    let key = start.split_once('=').map(|(key, _)| key.trim());
    match key.filter(|key| key.chars().all(|c| c.is_ascii_lowercase() || "_.".contains(c))) {
        Some(key) => format!("line {number}, `{key}`"),
        None => format!("line {number}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cluster;

    fn refusal(line: &str) -> String {
        let text = format!("name = 'a'\n{line}\n[[node]]\nid = 0\naddress = '127.0.0.1'");
        let cluster = parse(&text).and_then(|it| Cluster::new(it).map_err(|it| it.to_string()));
        cluster.err().unwrap_or_else(|| panic!("{line} was taken"))
    }

    #[test]
    fn no_slip_is_refused_in_words_that_hold_its_secret() {
        for (line, says) in [
            ("archive = 's3://key:sesame@game'", "line 2, `archive`"),
            ("password = 'sesame'", "unknown field `password`"),
            ("password_file = sesame", "line 2"),
            ("sesame==", "line 2"),
            ("port = 'sesame'", "`port`: expected u16"),
            ("tls = 'sesame'", "`tls`"),
            ("archive_keep = 'sesame'", "`archive_keep`"),
            ("tuning.on_crash = 'sesame'", "`recover`"),
            ("tuning.max_memory = 'sesame'", "max_memory"),
            ("dir = 'nfs://me:sesame@host/a'", "`dir`: URLs are not supported"),
            ("password_file = 'sesame'", "`password_file`"),
            ("peer_secret_file = 'open/sesame'", "`peer_secret_file`"),
            ("tls = { ca = 'a', cert = 'b', key = \"-----BEGIN\\nsesame\" }", "not its contents"),
            ("etcd = ['http://root:sesame@etcd:2379']", "no user or password"),
            ("etcd = ['root:sesame@etcd']", "no user or password"),
            ("[[node]]\nid = 1\naddress = 'redis://:sesame@host'", "not a URL"),
        ] {
            let why = refusal(line);
            assert!(why.contains(says) && !why.contains("sesame"), "{line}: {why}");
        }
    }

    #[test]
    fn a_path_that_only_a_shell_would_expand_is_refused() {
        for line in ["archive = '~/a'", "dir = '~'", "acl_file = '$HOME/users'"] {
            assert!(refusal(line).contains("not expanded"), "{line}");
        }
        assert!(parse("archive = './~/a'").is_ok());
    }
}
