//! The *catalog*: every library of functions, as one value with a version. This is on disk.
//!
//! Every shard has a copy, and `ADOPT`s another only if that has a higher version. A gateway first has
//! every shard `EXPORT` its own, and gives shard 0 the newest, since that shard may have lost its data.
//! It makes the change there, which orders all changes, and has the other shards adopt the result. So
//! they end alike however changes race. If the gateway dies, the workers finish the job.
//!
//! It is encoded as a command's words are: the version, and then four words for each [`Library`].

use crate::{CommandWriter, Sha, words_of};

/// Up to 0.2.0 a version was a time, and no clock gives a higher one. It was forged,
/// and counts as the oldest, so that any change removes it.
const MAX_VERSION: u64 = 1 << 46;

#[derive(Clone, Copy)]
pub struct Catalog<'a>(pub &'a [u8]);

#[derive(Clone, Copy)]
pub struct Library<'a> {
    pub name: &'a [u8],
    /// The names of its functions, with spaces between them.
    pub functions: &'a [u8],
    pub sha: Sha,
    pub code: &'a [u8],
}

impl Library<'_> {
    pub fn has_function(self, name: &[u8]) -> bool {
        self.functions.split(|&byte| byte == b' ').any(|it| it.eq_ignore_ascii_case(name))
    }
}

impl<'a> Catalog<'a> {
    pub fn version(self) -> u64 {
        let word = words_of(self.0).next().and_then(|word| word.try_into().ok());
        word.map(u64::from_le_bytes).filter(|&version| version <= MAX_VERSION).unwrap_or(0)
    }

    /// In the order of their names.
    pub fn libraries(self) -> impl Iterator<Item = Library<'a>> {
        let mut words = words_of(self.0).skip(1);
        std::iter::from_fn(move || {
            let (name, functions) = (words.next()?, words.next()?);
            Some(Library {
                name,
                functions,
                sha: Sha(words.next()?.try_into().ok()?),
                code: words.next()?,
            })
        })
    }

    pub fn without(self, name: &[u8]) -> Vec<Library<'a>> {
        self.libraries().filter(|library| library.name != name).collect()
    }

    /// The catalog that follows this one.
    pub fn next(self, mut libraries: Vec<Library>) -> Vec<u8> {
        libraries.sort_by_key(|library| library.name);
        let mut encoded = Vec::new();
        let mut writer = CommandWriter::new(&mut encoded);
        writer.push(&(self.version() + 1).to_le_bytes());
        for Library { name, functions, sha, code } in libraries {
            [name, functions, &sha.0, code].into_iter().for_each(|word| writer.push(word));
        }
        writer.finish();
        encoded
    }
}
