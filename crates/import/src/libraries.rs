//! Libraries of functions. Scripts are only a cache, which clients fill again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;

use crate::server::{Server, Words, words};
use crate::{Pass, WRITTEN_BY_ANOTHER};

pub struct Libraries {
    may_overwrite: bool,
    /// The code that this run has put in the target.
    loaded: BTreeMap<String, Vec<u8>>,
    /// All that the target has been seen to have.
    seen: BTreeSet<String>,
}

impl Libraries {
    pub fn new(may_overwrite: bool) -> Libraries {
        Libraries { may_overwrite, loaded: BTreeMap::new(), seen: BTreeSet::new() }
    }

    /// Loads those that differ, or none if that would replace one unasked.
    pub fn copy(
        &mut self,
        masters: &mut [Server],
        target: &mut Server,
        pass: &mut Pass,
    ) -> anyhow::Result<()> {
        let (mut differing, copies) = (originals(masters, pass)?, target.libraries()?);
        differing.retain(|library, code| copies.get(library) != Some(code));
        self.seen.extend(copies.keys().chain(self.loaded.keys()).cloned());
        for library in self.seen.iter().filter(|_| !self.may_overwrite) {
            let is_replaced = |code| self.loaded.get(library).is_some_and(|own| own != code);
            if copies.get(library).is_none_or(is_replaced) && differing.remove(library).is_some() {
                pass.note_failure(format!("library {library}"), WRITTEN_BY_ANOTHER);
            }
        }
        for library in differing.keys().filter(|it| copies.contains_key(*it)) {
            ensure!(
                self.may_overwrite || self.loaded.contains_key(library),
                "the target has another library named {library}. Rename one of them, or to replace \
                 the target's, add --overwrite"
            );
        }
        for (library, code) in differing {
            let load = match copies.contains_key(&library) {
                true => words![b"FUNCTION", b"LOAD", b"REPLACE", code],
                false => words![b"FUNCTION", b"LOAD", code],
            };
            match target.call::<String>(load) {
                Ok(_) => {
                    pass.note_change(format!("library {library}"));
                    self.loaded.insert(library, code);
                }
                Err(error) => pass.note_failure(format!("library {library}"), error),
            }
        }
        Ok(())
    }
}

/// Redis Cluster does not spread a library, so each master may have its own.
fn originals(masters: &mut [Server], pass: &mut Pass) -> anyhow::Result<BTreeMap<String, Vec<u8>>> {
    let mut versions = BTreeMap::<String, BTreeSet<Vec<u8>>>::new();
    for master in masters {
        for (library, code) in master.libraries()? {
            versions.entry(library).or_default().insert(code);
        }
    }
    let mut agreed = BTreeMap::new();
    for (library, mut codes) in versions {
        if codes.len() > 1 {
            let why =
                "the source's masters have different code for it. Load one version on them all";
            pass.note_failure(format!("library {library}"), why);
        } else {
            agreed.extend(codes.pop_first().map(|code| (library, code)));
        }
    }
    Ok(agreed)
}
