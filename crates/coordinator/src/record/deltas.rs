//! The record's three large parts, each kept as a *base* and the *deltas* that came after it.
//!
//! The cut's positions, the layout and the mirrors' streams grow with the cluster, and most changes touch little of them. So
//! a change adds an entry, `cut/0`, `cut/1` and so on, with only the shards that it touched. Once those
//! would be about as heavy as the base, or are many, the base is written again and they are deleted. A change then
//! costs two or three times its own size, and never more than the base. Every claim writes the bases.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Cut, MirrorStream, NodeId, Position, ShardId};
use tidemark_proto::{Change, Layout, Node, Placement, View};

use super::entries::{CUT, LAYOUT, STREAMS, entry, read, read_if_any};
use crate::{Contents, Swap};

/// So that a swap which deletes those of every part still fits in one of etcd's transactions.
const MAX_DELTAS: usize = 28;

/// The cut, and each position that has moved: how many shards were skipped before it, and the position
/// with its offset counted from the last one.
type CutDelta = (Cut, Vec<(usize, Position)>);
type Streams = BTreeMap<ShardId, MirrorStream>;
type LayoutDelta = (Vec<(NodeId, Node)>, Vec<(ShardId, Placement)>);

/// What one part's entries weigh.
struct Part {
    name: &'static str,
    /// The deltas may weigh this many percent of the base.
    share_percent: usize,
    base_bytes: usize,
    deltas: usize,
    delta_bytes: usize,
}

impl Part {
    fn new(name: &'static str, share_percent: usize, base: &impl Serialize) -> Part {
        Part {
            name,
            share_percent,
            base_bytes: entry(name, base).1.len(),
            deltas: 0,
            delta_bytes: 0,
        }
    }

    /// Writes `delta`, or else the `whole` that it leads to.
    fn write(&mut self, swap: &mut Swap, delta: &impl Serialize, whole: &impl Serialize) {
        let (name, value) = entry(&delta_name(self.name, self.deltas), delta);
        self.delta_bytes += name.len() + value.len();
        if self.deltas < MAX_DELTAS && 100 * self.delta_bytes < self.share_percent * self.base_bytes
        {
            reached("coordinator: records only what changed");
            self.deltas += 1;
            return swap.puts.push((name, value));
        }
        self.write_base(swap, whole);
    }

    fn write_base(&mut self, swap: &mut Swap, whole: &impl Serialize) {
        let (name, value) = entry(self.name, whole);
        let stale = if planted("deltas outlive their base") { 0..0 } else { 0..self.deltas };
        swap.deletes.extend(stale.map(|index| delta_name(self.name, index)));
        (self.base_bytes, self.deltas, self.delta_bytes) = (value.len(), 0, 0);
        swap.puts.push((name, value));
    }
}

/// A leader's knowledge of what its record holds of those parts.
pub(crate) struct Deltas {
    cut: Part,
    layout: Part,
    streams: Part,
    positions: Vec<Position>,
    last_layout: Layout,
}

impl Deltas {
    /// For a record that has just been claimed.
    pub fn new(view: &View, positions: &[Position]) -> Deltas {
        Deltas {
            cut: Part::new(CUT, 100, &(&view.frontier.cut, positions)),
            // It is the larger, and a witness that joins is sent the whole record.
            layout: Part::new(LAYOUT, 50, &view.layout),
            streams: Part::new(STREAMS, 100, &view.streams),
            positions: positions.to_vec(),
            last_layout: view.layout.clone(),
        }
    }

    pub(super) fn write_cut(&mut self, swap: &mut Swap, cut: &Cut, positions: &[Position]) {
        let (mut moved, mut skipped) = (Vec::new(), 0);
        for (old, &new) in self.positions.iter_mut().zip(positions) {
            if *old == new {
                skipped += 1;
            } else {
                let offset = new.offset.wrapping_sub(std::mem::replace(old, new).offset);
                moved.push((std::mem::take(&mut skipped), Position { offset, ..new }));
            }
        }
        let delta: CutDelta = (cut.clone(), moved);
        self.cut.write(swap, &delta, &(cut, positions));
    }

    pub(super) fn write_streams(&mut self, swap: &mut Swap, changes: &[Change], all: &Streams) {
        let mut delta = Streams::new();
        for change in changes {
            if let Change::Streams(streams) = change {
                delta.extend(streams.iter().copied());
            }
        }
        if !delta.is_empty() {
            self.streams.write(swap, &delta, all);
        }
    }

    pub(super) fn write_layout(&mut self, swap: &mut Swap, layout: &Layout) {
        let last = &mut self.last_layout;
        let nodes = layout.nodes.iter().filter(|&(id, node)| last.nodes.get(id) != Some(node));
        let shards = ShardId::all(layout.shards.len()).zip(&layout.shards);
        let shards = shards.filter(|&(id, placement)| last.shards[id.index()] != *placement);
        let delta: LayoutDelta = (
            nodes.map(|(&id, node)| (id, node.clone())).collect(),
            shards.map(|(id, placement)| (id, placement.clone())).collect(),
        );
        apply(last, delta.clone()).expect("they are its own shards");
        // A delta has only nodes and shards.
        if last != layout {
            last.clone_from(layout);
            self.layout.write_base(swap, layout);
        } else if delta != LayoutDelta::default() {
            self.layout.write(swap, &delta, layout);
        }
    }
}

fn apply(layout: &mut Layout, (nodes, shards): LayoutDelta) -> Result<(), String> {
    layout.nodes.extend(nodes);
    for (id, placement) in shards {
        *layout.shards.get_mut(id.index()).ok_or_else(|| no_such_shard(LAYOUT))? = placement;
    }
    Ok(())
}

pub(super) fn read_cut(contents: &Contents) -> Result<(Cut, Vec<Position>), String> {
    let (mut cut, mut positions): (Cut, Vec<Position>) = read(contents, CUT)?;
    for (later, moved) in read_deltas::<CutDelta>(contents, CUT)? {
        let mut rest = positions.iter_mut();
        for (skipped, by) in moved {
            let position = rest.nth(skipped).ok_or_else(|| no_such_shard(CUT))?;
            *position = Position { offset: position.offset.wrapping_add(by.offset), ..by };
        }
        cut = later;
    }
    Ok((cut, positions))
}

pub(super) fn read_layout(contents: &Contents) -> Result<Layout, String> {
    let mut layout: Layout = read(contents, LAYOUT)?;
    for delta in read_deltas(contents, LAYOUT)? {
        apply(&mut layout, delta)?;
    }
    Ok(layout)
}

pub(super) fn read_streams(contents: &Contents) -> Result<Streams, String> {
    let mut streams: Streams = read_if_any(contents, STREAMS)?.unwrap_or_default();
    streams.extend(read_deltas::<Streams>(contents, STREAMS)?.into_iter().flatten());
    Ok(streams)
}

pub(super) fn is_delta(name: &str) -> bool {
    [CUT, LAYOUT, STREAMS].into_iter().any(|part| is_delta_of(part, name))
}

fn is_delta_of(part: &str, name: &str) -> bool {
    name.split_once('/').is_some_and(|(of, _)| of == part)
}

/// Oldest first. A gap among them is an error.
fn read_deltas<T: DeserializeOwned>(contents: &Contents, part: &str) -> Result<Vec<T>, String> {
    let count = contents.entries.keys().filter(|name| is_delta_of(part, name)).count();
    (0..count).map(|index| read(contents, &delta_name(part, index))).collect()
}

fn delta_name(part: &str, index: usize) -> String {
    format!("{part}/{index}")
}

fn no_such_shard(part: &str) -> String {
    format!("a change to `{part}` names a shard that it lacks")
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{Epoch, Incarnation, Version, WorldLine};

    use super::*;
    use crate::record::{self, Record};
    use crate::standby::tests::config;
    use crate::{CoordinatorStore, StoreRequest};

    #[test]
    fn a_record_reads_back_whole_after_every_change_and_a_small_change_costs_little() {
        let mut config = config();
        config.settings.shards = 1000;
        let (mut own, mut store) = (Record::found(&config), Contents::default());
        store.call(StoreRequest::Swap(own.replace(&store)));
        let (mut deltas, mut bytes, mut stream_bytes) =
            (Deltas::new(&own.view, &own.positions), 0, 0);
        for step in 1..=300 {
            // Every hundredth change touches every shard.
            let touched = (step * 7 % 100..1000).step_by(if step % 100 == 0 { 1 } else { 331 });
            let mut changes = vec![Change::Cut(vec![Version(step); 1000].into_iter().collect())];
            for shard in touched.map(|it| ShardId(it as u16)) {
                // An offset may go down, as a repaired log's does.
                own.positions[shard.index()] = Position { offset: step % 70, checksum: !step };
                let at = own.view.layout.shards[shard.index()].clone();
                changes.push(Change::Shard(shard, Placement { epoch: Epoch(step as u32), ..at }));
                let (worldline, epoch, mirror) = (WorldLine(1), Epoch(1), Incarnation(!step));
                let stream = MirrorStream { worldline, epoch, number: step, mirror };
                changes.push(Change::Streams(vec![(shard, stream)]));
            }
            changes.iter().for_each(|change| own.view.apply(change));
            let mut swap = store.swap_to(&store);
            let Record { view, positions, leader, marking, .. } = &own;
            record::write(&mut swap, &mut deltas, (view, positions), *leader, marking, &changes);
            for (name, value) in &swap.puts {
                *(if name.starts_with(STREAMS) { &mut stream_bytes } else { &mut bytes }) +=
                    value.len();
            }
            store.call(StoreRequest::Swap(swap));
            let read = Record::decode(&store).unwrap();
            assert_eq!((&read.positions, &read.view.layout), (positions, &view.layout));
            assert_eq!((&read.view.frontier, &read.view.streams), (&view.frontier, &view.streams));
        }
        assert!(bytes < 300 * 1500, "{bytes} bytes, where the bases weigh 20,000");
        assert!(stream_bytes < 300 * 1000, "{stream_bytes} bytes, where the base weighs 15,000");

        let delta = delta_name(CUT, 1);
        store.entries.insert(delta, entry("", &(&own.view.frontier.cut, 0)).1);
        assert_eq!(Record::decode(&store).err().unwrap(), "`cut/0` is missing");
        store.call(StoreRequest::Swap(own.replace(&store)));
        assert!(!store.entries.keys().any(|name| is_delta(name)));
    }
}
