//! The last commit in a record of format 6, which 0.2.0 wrote, and which names none as [`Announced`].

use serde::de::DeserializeOwned;
use tidemark_dpr::{ClusterId, Frontier, WorldLine};

use crate::{Announced, Eras, Kept, Settings, TokenKey};

/// If that commit is the record's last change, it may never have been announced. Nothing tells, so it
/// counts as if it had been, and at worst an operator is asked.
pub(crate) fn last_commit(kept: &Kept) -> Option<Announced> {
    let (format, _, _, _, worldline): (u32, ClusterId, TokenKey, Settings, WorldLine) =
        start_of(kept, "head")?;
    if format != Announced::INFERRED_IN_FORMAT {
        return None;
    }
    // The base and each of its deltas begin with a whole cut.
    let deltas = (0..).map_while(|index| start_of(kept, &format!("cut/{index}")));
    let cut = deltas.last().or_else(|| start_of(kept, "cut"))?;
    let frontier = Frontier { worldline, cut, recoveries: Default::default(), fenced: worldline };
    let point = start_of::<Eras>(kept, "eras")?.last_progress(&frontier);
    let lineage = Announced::lineage_of(&start_of::<Vec<u64>>(kept, "lineage")?);
    Some(Announced { point, edition: kept.edition, lineage })
}

fn start_of<T: DeserializeOwned>(kept: &Kept, name: &str) -> Option<T> {
    postcard::from_bytes(kept.entry(name)?).ok()
}
