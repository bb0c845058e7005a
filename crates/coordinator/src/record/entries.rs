//! The record as the store's named entries, in this format and every earlier one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, Frontier, Position, Recovery, ShardId, WorldLine};
use tidemark_proto::{
    Announced, Change, Edition, EraId, Eras, Kept, Mark, Restore, Settings, Term, TokenKey, Uptime,
    View,
};

use super::deltas::{self, Deltas};
use super::{CoordinatorId, Lineage, Record, Watched};
use crate::disputes::Disputes;
use crate::leader::MAX_HELD_COMMITS;
use crate::lost::LostOperations;
use crate::rewind::Rewound;
use crate::witnesses::{Marking, Nodes};
use crate::{Contents, Swap};

/// It is also raised when the nodes' files change, so that an older release stops before it reads them.
const FORMAT: u32 = 8;
const OLDEST_FORMAT: u32 = 2;
const HEAD: &str = "head";
pub(super) const CUT: &str = "cut";
pub(super) const LAYOUT: &str = "layout";
/// A store from before there were marks may lack these two.
const RESTORE: &str = "restore";
const MARK: &str = "mark";
/// A store of format 3 or earlier lacks this.
const RESTORED: &str = "restored";
/// One from before there were eras lacks this.
const ERAS: &str = "eras";
/// Only one that has had many eras has this.
const DATED_ERA: &str = "era-date";
/// Only a store that has been rewound, and not claimed since, may have this.
const UNCHECKED: &str = "unchecked";
/// Likewise. It has a [`Source`].
const SOURCE: &str = "rewound-from";
/// Likewise. It has the shards that the operator has agreed to do without.
const WITHOUT: &str = "rewound-without";
/// An earlier release had the key in the head, in the clear.
const TOKEN_KEY: &str = "token-key";
/// One from before there were terms lacks these two.
const TERM: &str = "term";
const LINEAGE: &str = "lineage";
/// A store of format 5 or earlier lacks this.
const DISKS: &str = "disks";
/// Only a store that has been rewound has this, and not one that an earlier release rewound.
const REWOUND: &str = "rewound";
/// The eras that its rewinds gave up.
const REWOUND_ERAS: &str = "rewound-eras";
/// 0.2.0 and 0.3.0 had some of those here, after a list of nodes and a lineage.
const GIVEN_UP: &str = "given-up";
/// A store of format 6 or earlier lacks these three.
const WITNESSES_SINCE: &str = "witnesses-since";
const STOPPED: &str = "stopped-nodes";
const DISPUTES: &str = "disputes";
/// Only a store that was upgraded from before there were terms has this.
const UPGRADED_AT: &str = "upgraded-at";
/// Only a leader that keeps a recovery cut writes this.
const WATCHED: &str = "watched-since";
/// A store of format 5 or earlier lacks this.
const UPTIME: &str = "uptime";
/// Such a store may have these, which are dated by clocks. Its cuts and eras are dated anew.
const CLOCK_DATED: [&str; 2] = ["watched", "dated-era"];
/// Only one that has heard of lost operations writes this.
const LOST: &str = "lost-operations";
/// Only one whose workers have had mirrors has this.
pub(super) const STREAMS: &str = "streams";
/// Only a shared store has this. It names its coordinator too, since an earlier release leaves it behind.
const LEADER_ADDRESS: &str = "leader-address";
/// Only a shared store has this, while it lacks commits that the witnesses have.
const AHEAD: &str = "witnesses-ahead";
/// A store from before there were zones lacks this.
const ZONES: &str = "zones";
/// A store from before 0.3.0 lacks these two.
const MASTERS: &str = "masters";
const IN_ONE_ZONE: &str = "in-one-zone";
/// Only one whose cluster has had an archive has this.
const ARCHIVES: &str = "archives";
/// Only earlier releases wrote these, and a claim deletes them.
const RETIRED: [&str; 5] =
    ["store-node", "passed-over", "alone-since", "inherited-changes", GIVEN_UP];
const RECOVERY_PREFIX: &str = "recovery/";
const NO_KEY: TokenKey = TokenKey([0; 32]);

#[derive(Serialize, Deserialize)]
struct Head {
    format: u32,
    cluster: ClusterId,
    /// All zeros, unless an earlier release wrote it.
    token_key: TokenKey,
    settings: Settings,
    worldline: WorldLine,
    fenced: WorldLine,
    leader: CoordinatorId,
}

impl Record {
    pub fn decode(contents: &Contents) -> Result<Record, String> {
        let format: u32 = read(contents, HEAD)?;
        if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
            return Err(format!(
                "its format is {format}, and this version reads {OLDEST_FORMAT} to {FORMAT}"
            ));
        }
        let Head { cluster, token_key, settings, worldline, fenced, leader, .. } =
            read(contents, HEAD)?;
        let ((cut, positions), layout) =
            (deltas::read_cut(contents)?, deltas::read_layout(contents)?);
        if [cut.shards(), positions.len(), layout.shards.len()] != [settings.shards; 3] {
            return Err("its parts disagree about the number of shards".to_owned());
        }
        let mut frontier = Frontier { worldline, cut, recoveries: Default::default(), fenced };
        for name in contents.entries.keys() {
            if let Some(Ok(ended)) = name.strip_prefix(RECOVERY_PREFIX).map(str::parse) {
                frontier
                    .recoveries
                    .insert(WorldLine(ended), Arc::new(read_recovery(contents, name)?));
            }
        }
        let has_restore = contents.entries.contains_key(RESTORE);
        let restore = if has_restore { read_restore(contents)? } else { None };
        let has_restored = contents.entries.contains_key(RESTORED);
        let restored = if has_restored { read(contents, RESTORED)? } else { None };
        let has_eras = contents.entries.contains_key(ERAS);
        let eras = if has_eras { read(contents, ERAS)? } else { Eras::default() };
        let has_uptime = contents.entries.contains_key(UPTIME);
        let uptime = if has_uptime { read(contents, UPTIME)? } else { Uptime::default() };
        let streams = deltas::read_streams(contents)?;
        let has_zones = contents.entries.contains_key(ZONES);
        let zones = if has_zones { read(contents, ZONES)? } else { Default::default() };
        let revision = contents.revision;
        let view = View {
            revision,
            cluster,
            token_key,
            settings,
            layout,
            frontier,
            restore,
            restored,
            eras,
            uptime,
            streams,
            zones,
            masters: read(contents, MASTERS).unwrap_or_default(),
            in_one_zone: read(contents, IN_ONE_ZONE).unwrap_or_default(),
            archives: read_if_any(contents, ARCHIVES)?.unwrap_or_default(),
        };
        let has_mark = contents.entries.contains_key(MARK);
        let mut marking = if has_mark { read(contents, MARK)? } else { Marking::first(&view) };
        let has_term = contents.entries.contains_key(TERM);
        let mut lineage = Lineage::default();
        if has_term {
            (marking.term, lineage) = (read(contents, TERM)?, read(contents, LINEAGE)?);
        }
        if contents.entries.contains_key(DISKS) {
            marking.disks = read(contents, DISKS)?;
        }
        marking.since = read_if_any(contents, WITNESSES_SINCE)?.unwrap_or(marking.edition());
        marking.stopped = read_if_any(contents, STOPPED)?.unwrap_or_default();
        marking.announced = read_if_any(contents, Announced::ENTRY)?;
        if format == Announced::INFERRED_IN_FORMAT {
            let (point, edition) = (view.eras.last_progress(&view.frontier), marking.edition());
            marking.announced = Some(Announced { point, edition, lineage: lineage.id() });
        }
        let is_sealed = contents.entries.contains_key(TOKEN_KEY);
        if !is_sealed && view.token_key == NO_KEY {
            return Err(format!("`{TOKEN_KEY}` is missing"));
        }
        let sealed_key = is_sealed.then(|| read(contents, TOKEN_KEY)).transpose()?;
        let watched = read(contents, WATCHED).unwrap_or_default();
        let lost = read(contents, LOST).unwrap_or_default();
        let rewound = read_rewound(contents)?;
        let disputes = read_if_any(contents, DISPUTES)?.unwrap_or_default();
        let is_upgraded = contents.entries.contains_key(UPGRADED_AT);
        let upgraded_at = match marking.term == Term::default() {
            true => Some(marking.mark),
            false => is_upgraded.then(|| read(contents, UPGRADED_AT)).transpose()?,
        };
        let named: Option<(CoordinatorId, SocketAddr)> = read(contents, LEADER_ADDRESS).ok();
        let leader_address = named.filter(|(of, _)| *of == leader).map(|(_, address)| address);
        Ok(Record {
            view,
            positions,
            leader,
            leader_address,
            marking,
            sealed_key,
            lineage,
            rewound,
            disputes,
            dated_era: read(contents, DATED_ERA).ok(),
            upgraded_at,
            watched,
            lost,
        })
    }

    pub fn decode_kept(kept: &Kept) -> Result<Record, String> {
        Record::decode(&contents_of(kept))
    }

    /// The swap that puts this record, at its own revision, in the place of `found`. What only leaders
    /// count stays as it is there.
    pub fn replace(&self, found: &Contents) -> Swap {
        let Record {
            view,
            positions,
            leader,
            leader_address,
            marking,
            sealed_key,
            lineage,
            rewound,
            disputes,
            dated_era,
            upgraded_at,
            ..
        } = self;
        let mut entries = BTreeMap::from([
            head(view, *leader),
            entry(CUT, &(&view.frontier.cut, positions)),
            entry(LAYOUT, &view.layout),
            entry(RESTORE, &view.restore),
            entry(RESTORED, &view.restored),
            entry(MARK, marking),
            entry(ERAS, &view.eras),
            entry(UPTIME, &view.uptime),
            entry(ZONES, &view.zones),
            entry(MASTERS, &view.masters),
            entry(IN_ONE_ZONE, &view.in_one_zone),
            entry(TOKEN_KEY, sealed_key.as_ref().expect("a key is sealed before it is written")),
            entry(TERM, &marking.term),
            entry(DISKS, &marking.disks),
            entry(LINEAGE, lineage),
            entry(WITNESSES_SINCE, &marking.since),
            entry(DISPUTES, disputes),
        ]);
        entries.extend((!view.streams.is_empty()).then(|| entry(STREAMS, &view.streams)));
        entries.extend((!view.archives.is_empty()).then(|| entry(ARCHIVES, &view.archives)));
        entries.extend((!marking.stopped.is_empty()).then(|| entry(STOPPED, &marking.stopped)));
        if let Some(Rewound { mark, eras }) = rewound {
            entries.extend([entry(REWOUND, mark), entry(REWOUND_ERAS, eras)]);
        }
        entries.extend(marking.announced.iter().map(|it| entry(Announced::ENTRY, it)));
        entries.extend(dated_era.iter().map(|it| entry(DATED_ERA, it)));
        entries.extend(upgraded_at.iter().map(|it| entry(UPGRADED_AT, it)));
        entries.extend(leader_address.map(|address| entry(LEADER_ADDRESS, &(leader, address))));
        let recoveries = view.frontier.recoveries.iter();
        entries.extend(recoveries.map(|(ended, it)| entry(&recovery_name(ended), it)));
        let is_stale = |name: &&String| {
            ([UNCHECKED, SOURCE, WITHOUT, Announced::ENTRY, DATED_ERA, UPGRADED_AT, STREAMS]
                .contains(&name.as_str())
                || CLOCK_DATED.contains(&name.as_str())
                || RETIRED.contains(&name.as_str())
                || [AHEAD, ARCHIVES].contains(&name.as_str())
                || deltas::is_delta(name)
                || name.starts_with(RECOVERY_PREFIX))
                && !entries.contains_key(name.as_str())
        };
        let deletes = found.entries.keys().filter(is_stale).cloned().collect();
        entries.retain(|name, value| found.entries.get(name) != Some(value));
        let puts = entries.into_iter().collect();
        Swap { expected: found.revision, next: view.revision, puts, deletes }
    }
}

/// Whether they move only the cut, the uptime and the mirrors' streams.
pub(crate) fn is_commit(changes: &[Change]) -> bool {
    changes.iter().all(|it| matches!(it, Change::Cut(_) | Change::Uptime(_) | Change::Streams(_)))
}

/// Fills `swap` with the parts of the record that `changes` touched. `view` has had them applied.
pub(crate) fn write(
    swap: &mut Swap,
    deltas: &mut Deltas,
    (view, positions): (&View, &[Position]),
    leader: CoordinatorId,
    marking: &Marking,
    changes: &[Change],
) {
    swap.puts.extend([head(view, leader), entry(MARK, marking)]);
    if changes.iter().any(|change| matches!(change, Change::Cut(_))) {
        deltas.write_cut(swap, &view.frontier.cut, positions);
    }
    if !is_commit(changes) {
        deltas.write_layout(swap, &view.layout);
    }
    if changes
        .iter()
        .any(|change| matches!(change, Change::Restore(_) | Change::Restored(_) | Change::Reopened))
    {
        swap.puts.extend([entry(RESTORE, &view.restore), entry(RESTORED, &view.restored)]);
    }
    deltas.write_streams(swap, changes, &view.streams);
    if changes.iter().any(|change| matches!(change, Change::Zone(..))) {
        swap.puts.push(entry(ZONES, &view.zones));
    }
    if changes.iter().any(|change| matches!(change, Change::InOneZone(..))) {
        swap.puts.push(entry(IN_ONE_ZONE, &view.in_one_zone));
    }
    if changes.iter().any(|change| matches!(change, Change::Archive(_))) {
        swap.puts.push(entry(ARCHIVES, &view.archives));
    }
    for change in changes {
        match change {
            Change::RolledBack(ended, recovery) => {
                swap.puts.push(entry(&recovery_name(ended), recovery))
            }
            Change::Masters => swap.puts.push(entry(MASTERS, &view.masters)),
            Change::Era(..) => swap.puts.push(entry(ERAS, &view.eras)),
            Change::Uptime(uptime) => swap.puts.push(entry(UPTIME, uptime)),
            Change::Forget(ended) => swap.deletes.push(recovery_name(ended)),
            Change::Cut(_)
            | Change::Node(..)
            | Change::Shard(..)
            | Change::Streams(_)
            | Change::Zone(..)
            | Change::InOneZone(..)
            | Change::Archive(_)
            | Change::Restore(_)
            | Change::Restored(_)
            | Change::Reopened => {}
        }
    }
}

/// The shards whose logs are not known to reach back to a store that has been rewound.
pub(crate) fn unchecked(contents: &Contents) -> Vec<ShardId> {
    read(contents, UNCHECKED).unwrap_or_default()
}

/// The shards that a rewound store may be claimed without.
pub(crate) fn without(contents: &Contents) -> BTreeSet<ShardId> {
    read(contents, WITHOUT).unwrap_or_default()
}

fn read_rewound(contents: &Contents) -> Result<Option<Rewound>, String> {
    let Some(mark) = read_if_any(contents, REWOUND)? else { return Ok(None) };
    let mut eras: BTreeSet<EraId> = read_if_any(contents, REWOUND_ERAS)?.unwrap_or_default();
    let noted: Option<(Nodes, Lineage, Eras)> = read_if_any(contents, GIVEN_UP)?;
    eras.extend(noted.iter().flat_map(|(.., eras)| eras.ids()));
    Ok(Some(Rewound { mark, eras }))
}

/// The record that a rewind began with.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Source {
    pub mark: Mark,
    /// The other history may have the logs that this one lacks.
    pub is_one_of_two_histories: bool,
}

pub(crate) fn source(contents: &Contents) -> Option<Source> {
    read(contents, SOURCE).ok()
}

pub(crate) fn write_unchecked(
    swap: &mut Swap,
    shards: &[ShardId],
    without: &BTreeSet<ShardId>,
    source: Source,
) {
    // A store that is rewound twice has them already.
    swap.deletes.retain(|name| ![SOURCE, UNCHECKED, WITHOUT].contains(&name.as_str()));
    swap.puts.push(entry(SOURCE, &source));
    swap.puts.push(entry(WITHOUT, without));
    swap.puts.push(entry(UNCHECKED, &shards));
}

/// A change that the witnesses have accepted, and that the store's own record lacks.
pub(crate) fn ahead(contents: &Contents) -> Result<Option<Edition>, String> {
    read_if_any(contents, AHEAD)
}

/// Whether the store notes that the witnesses have got as far as `edition`.
pub(crate) fn is_noted_ahead(contents: &Contents, edition: Edition) -> bool {
    ahead(contents).is_ok_and(|noted| noted.is_some_and(|it| !edition.refutes(&it)))
}

/// The same change as a commit. Every later record has it, since most witnesses did. A note of 0.4.0 names none.
pub(crate) fn commit_ahead(contents: &Contents) -> Option<Announced> {
    let (edition, point, lineage) = read(contents, AHEAD).ok()?;
    Some(Announced { point, edition, lineage })
}

pub(crate) fn write_ahead(swap: &mut Swap, commit: Option<Announced>) {
    match commit {
        Some(it) => swap.puts.push(entry(AHEAD, &(it.edition, it.point, it.lineage))),
        None => swap.deletes.push(AHEAD.to_owned()),
    }
}

/// Whether a sound store may be this far behind a witness's record, since commits do not wait for it. It must know
/// the last commit that the record names as `announced`.
pub(crate) fn may_trail(contents: &Contents, newer: Edition, announced: Option<Announced>) -> bool {
    let own = || Some((read(contents, TERM).ok()?, read::<Marking>(contents, MARK).ok()?.mark));
    let known = ahead(contents).ok().flatten().map(|it| (it.term, it.mark)).or_else(own);
    known.is_some_and(|(term, mark)| {
        let knows_announced = announced.is_some_and(|it| it.edition.mark.count <= mark.count);
        let most = if knows_announced { MAX_HELD_COMMITS } else { 1 };
        term == newer.term && newer.mark.count <= mark.count + most as u64
    })
}

pub(crate) fn contents_of(Kept { entries, revision, .. }: &Kept) -> Contents {
    let entries = entries.iter().map(|(name, value)| (name.clone(), value.to_vec())).collect();
    Contents { revision: *revision, entries }
}

pub(crate) fn write_watched(swap: &mut Swap, watched: Watched) {
    swap.puts.push(entry(WATCHED, &watched));
}

/// Adds those parts of `marking` that have entries of their own, if they differ from the `last`.
pub(crate) fn write_marking(swap: &mut Swap, marking: &Marking, last: &Marking) {
    let Marking { disks, since, announced, stopped, .. } = marking;
    swap.puts.extend((*stopped != last.stopped).then(|| entry(STOPPED, stopped)));
    swap.puts.extend((*disks != last.disks).then(|| entry(DISKS, disks)));
    swap.puts.extend((*since != last.since).then(|| entry(WITNESSES_SINCE, since)));
    let announced = announced.filter(|_| *announced != last.announced);
    swap.puts.extend(announced.map(|it| entry(Announced::ENTRY, &it)));
}

pub(crate) fn write_disputes(swap: &mut Swap, disputes: &Disputes) {
    swap.puts.retain(|(name, _)| name != DISPUTES);
    swap.puts.push(entry(DISPUTES, disputes));
}

pub(crate) fn write_lost(swap: &mut Swap, lost: &LostOperations) {
    swap.puts.push(entry(LOST, lost));
}

fn recovery_name(ended: &WorldLine) -> String {
    format!("{RECOVERY_PREFIX}{ended}")
}

fn head(view: &View, leader: CoordinatorId) -> (String, Vec<u8>) {
    let Frontier { worldline, fenced, .. } = view.frontier;
    let (cluster, token_key, settings) = (view.cluster, NO_KEY, view.settings.clone());
    entry(HEAD, &Head { format: FORMAT, cluster, token_key, settings, worldline, fenced, leader })
}

pub(super) fn entry(name: &str, value: &impl Serialize) -> (String, Vec<u8>) {
    (name.to_owned(), postcard::to_stdvec(value).expect("a vector takes any write"))
}

/// An earlier release's entry ends before the failed shards.
fn read_recovery(contents: &Contents, name: &str) -> Result<Recovery, String> {
    read(contents, name).or_else(|_| read(contents, name).map(|(cut, at)| Recovery::new(cut, at)))
}

/// An earlier release's entry ends before the shards.
fn read_restore(contents: &Contents) -> Result<Option<Restore>, String> {
    let whole = |(id, is_filling)| Restore { id, is_filling, shards: Vec::new() };
    read(contents, RESTORE).or_else(|_| read(contents, RESTORE).map(|it: Option<_>| it.map(whole)))
}

pub(super) fn read_if_any<T: DeserializeOwned>(
    contents: &Contents,
    name: &str,
) -> Result<Option<T>, String> {
    contents.entries.contains_key(name).then(|| read(contents, name)).transpose()
}

pub(super) fn read<T: DeserializeOwned>(contents: &Contents, name: &str) -> Result<T, String> {
    let bytes = contents.entries.get(name).ok_or_else(|| format!("`{name}` is missing"))?;
    postcard::from_bytes(bytes).map_err(|error| format!("`{name}` is unreadable: {error}"))
}

#[cfg(test)]
mod tests {
    use tidemark_proto::RestoreId;

    use super::*;

    #[test]
    fn an_unfinished_restore_is_read_with_its_shards_or_as_an_earlier_release_wrote_it() {
        let read =
            |entry| read_restore(&Contents { entries: [entry].into(), ..Contents::default() });
        let (id, is_filling) = (RestoreId(7), true);
        let of = |shards| Some(Restore { id, is_filling, shards });
        assert_eq!(read(entry(RESTORE, &None::<Restore>)), Ok(None));
        assert_eq!(read(entry(RESTORE, &Some((id, is_filling)))), Ok(of(Vec::new())));
        assert_eq!(read(entry(RESTORE, &of(vec![ShardId(3)]))), Ok(of(vec![ShardId(3)])));
    }
}
