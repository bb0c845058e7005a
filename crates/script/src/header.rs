//! A script's optional first line, such as `#!lua flags=no-writes`.

use tidemark_command::{SHOWN_BYTES, shown};

/// What a script or a function declares about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flags(u8);

impl Flags {
    /// Only the first changes anything here. The others are about replicas, Redis Cluster and
    /// Redis's memory limit.
    const NAMES: [&str; 5] =
        ["no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"];

    pub fn is_read_only(self) -> bool {
        self.0 & 1 != 0
    }

    pub fn names(self) -> impl Iterator<Item = &'static str> {
        (0..Self::NAMES.len()).filter(move |bit| self.0 >> bit & 1 != 0).map(|bit| Self::NAMES[bit])
    }

    pub(crate) fn with(self, name: &[u8]) -> Option<Flags> {
        let bit = Self::NAMES.iter().position(|known| known.as_bytes() == name)?;
        Some(Flags(self.0 | 1 << bit))
    }
}

/// The first line if it is a header, and the code. That keeps the line's end, so that lines are
/// numbered as their author sees them.
pub fn split(source: &[u8]) -> Result<(Option<&[u8]>, &[u8]), String> {
    if !source.starts_with(b"#!") {
        return Ok((None, source));
    }
    let end = memchr::memchr(b'\n', source).ok_or("ERR Invalid script shebang")?;
    Ok((Some(&source[..end]), &source[end..]))
}

fn words(header: &[u8]) -> impl Iterator<Item = &[u8]> {
    header.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty())
}

fn error(text: &str, word: &[u8]) -> String {
    format!("ERR {text}: {}", shown(word, SHOWN_BYTES))
}

pub fn script_flags(header: &[u8]) -> Result<Flags, String> {
    let (mut words, mut flags) = (words(header), Flags::default());
    if let Some(engine) = words.next().filter(|&engine| engine != b"#!lua") {
        return Err(error("Unexpected engine in script shebang", engine));
    }
    for word in words {
        let names = word.strip_prefix(b"flags=");
        let names = names.ok_or_else(|| error("Unknown lua shebang option", word))?;
        for name in names.split(|&byte| byte == b',').filter(|name| !name.is_empty()) {
            let unknown = || error("Unexpected flag in script shebang", name);
            flags = flags.with(name).ok_or_else(unknown)?;
        }
    }
    Ok(flags)
}

/// The name in the first line of a library of functions, or the error for it.
pub fn library_name(source: &[u8]) -> Result<&[u8], String> {
    let (header, _) = split(source).map_err(|_| "ERR Invalid library metadata")?;
    let (mut words, mut name) = (words(header.ok_or("ERR Missing library metadata")?), None);
    let engine = words.next().map_or(&[][..], |word| &word[2..]);
    for word in words {
        let given = word.strip_prefix(b"name=");
        let given = given.ok_or_else(|| error("Invalid metadata value given", word))?;
        if name.replace(given).is_some() {
            return Err("ERR Invalid metadata value, name argument was given multiple times".into());
        }
    }
    let name = name.ok_or("ERR Library name was not given")?;
    check_name("Library", name)?;
    if !engine.eq_ignore_ascii_case(b"lua") {
        return Err(format!("ERR Engine '{}' not found", shown(engine, SHOWN_BYTES)));
    }
    Ok(name)
}

pub fn check_name(kind: &str, name: &[u8]) -> Result<(), String> {
    if name.is_empty() || !name.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'_') {
        return Err(format!(
            "ERR {kind} names can only contain letters, numbers, or underscores(_) and must be at \
             least one character long"
        ));
    }
    Ok(())
}
