//! Holding a rewound store back until the logs are known to reach back to it.
//!
//! `tidemark rewind` reads only the logs on its own machine, and lists the other shards in the store.
//! Once that store is claimed, the witnesses refuse every newer one and the shards drop their newer
//! files. So the standby is not shown it until some node has read each listed shard's log. If none
//! can, nothing on the nodes has changed, and a newer store can still be put back.
//!
//! A shard whose only disk has come back empty is passed over, since no store would bring it back.
//! So is one that the operator has named, with `--without`. Neither is if another node has its files,
//! and the cluster went on after that record, since the shard may have moved there.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::{NodeId, ShardId};
use tidemark_proto::{CoordinatorToNode, Join, Link, Links, LogCheck, LogFault, Placement};

use super::record::{self, Record};
use super::{Contents, CoordinatorConfig};

pub(super) enum Obstacle {
    Wait(String),
    Refuse(String),
}

/// Whether a node has a newer record. The store may then be an old copy, from before it was first claimed.
pub(super) fn is_overtaken(contents: &Contents, visitors: &BTreeMap<Link, Option<Join>>) -> bool {
    let mut marks = visitors.values().flatten().filter_map(|join| join.mark);
    Record::decode(contents)
        .is_ok_and(|record| marks.any(|it| it.refutes(&record.marking.edition())))
}

#[derive(Default)]
pub(super) struct LogChecks {
    asked: BTreeSet<(Link, LogCheck)>,
    answers: BTreeMap<(NodeId, LogCheck), Result<(), LogFault>>,
}

impl LogChecks {
    /// Why the store may not be claimed, if it may not. Asks whoever has yet to be asked.
    pub fn review(
        &mut self,
        contents: &Contents,
        config: &CoordinatorConfig,
        visitors: &BTreeMap<Link, Option<Join>>,
        links: &mut Links,
    ) -> Option<Obstacle> {
        let unchecked = Some(record::unchecked(contents)).filter(|it| !it.is_empty())?;
        let Record { view, positions, .. } = Record::decode(contents).ok()?;
        let joined = visitors.iter().rev().filter_map(|(&link, it)| Some((it.as_ref()?, link)));
        let empty = joined.clone().filter(|(it, _)| it.is_blank && it.mark.is_none());
        let empty: BTreeSet<_> = empty.map(|(it, _)| it.worker.node).collect();
        let is_lost = |at: &Placement| {
            view.settings.copies == 1 && at.copies.iter().all(|node| empty.contains(node))
        };
        let is_any_left = !view.layout.shards.iter().all(is_lost);
        let source = record::source(contents);
        let has_one_history = source.is_some_and(|it| !it.is_one_of_two_histories);
        let is_later = |(join, _): (&Join, Link)| {
            join.mark.zip(source).is_some_and(|(own, source)| own.mark.refutes(&source.mark))
        };
        let may_have_moved = !has_one_history || joined.clone().any(is_later);
        let mut without = record::without(contents);
        let node_links: BTreeMap<_, _> = joined.map(|(it, link)| (it.worker.node, link)).collect();
        let mut awaited: Option<(ShardId, NodeId)> = None;
        let mut shortfall = None;
        for shard in unchecked {
            let (cluster, position) = (view.cluster, *positions.get(shard.index())?);
            let check = LogCheck { cluster, shard, position };
            let placement = &view.layout.shards[shard.index()];
            let (copies, others): (Vec<NodeId>, Vec<NodeId>) =
                config.nodes.iter().partition(|node| placement.copies.contains(node));
            let answer = |node: &NodeId| self.answers.get(&(*node, check));
            let fault = |node: &NodeId| answer(node)?.as_ref().err();
            if copies.iter().any(|node| answer(node).is_some_and(Result::is_ok)) {
                continue;
            }
            let has_files = |node: &&NodeId| {
                answer(node).is_some() && fault(node).is_none_or(|it| it.has_files)
            };
            if let Some(node) = others.iter().find(has_files).filter(|_| may_have_moved) {
                return Some(refusal(&format!(
                    "shard {shard}: node {node} has files of it, so it may since have moved there"
                )));
            }
            let why = copies.iter().find_map(fault);
            let may_be_passed_over =
                without.contains(&shard) || (is_any_left && is_lost(placement));
            let mut silent = if may_be_passed_over { others } else { copies };
            silent.retain(|node| answer(node).is_none());
            let Some(&first) = silent.first() else {
                if !may_be_passed_over {
                    let none = || format!("shard {shard}: none of its nodes is in the config");
                    shortfall.get_or_insert_with(|| why.map_or_else(none, |it| it.reason.clone()));
                    without.insert(shard);
                }
                continue;
            };
            awaited.get_or_insert((shard, first));
            for &link in silent.iter().filter_map(|node| node_links.get(node)) {
                if self.asked.insert((link, check)) {
                    links.send(link, &CoordinatorToNode::CheckLog(check));
                }
            }
        }
        // The advice waits for every answer, so that it names all the shards.
        let Some((shard, node)) = awaited else {
            let without = Vec::from_iter(without);
            let advice = advise_doing_without("tidemark rewind", &without, positions.len());
            return Some(refusal(&format!("{}{advice}", shortfall?)));
        };
        let mut words =
            format!("it was rewound, and waits for node {node} to read its log of shard {shard}");
        words.extend(shortfall.map(|why| format!(". Another log falls short: {why}")));
        Some(Obstacle::Wait(words))
    }

    pub fn handle_answer(&mut self, node: NodeId, check: LogCheck, outcome: Result<(), LogFault>) {
        self.answers.insert((node, check), outcome);
    }
}

/// The end of a refusal: how `command` can do without these `shards`, unless they are all `count` of them.
pub fn advise_doing_without(command: &str, shards: &[ShardId], count: usize) -> String {
    if shards.len() == count {
        return String::new();
    }
    let shards = Vec::from_iter(shards.iter().map(ShardId::to_string)).join(",");
    format!(
        ". Only if there is no newer store, and those logs are damaged or gone for good, stop every \
         node and run `{command} --without {shards}`. Those shards then stay out of service, and the \
         rest serve"
    )
}

fn refusal(why: &str) -> Obstacle {
    Obstacle::Refuse(format!(
        "the store was rewound, but the logs no longer reach back to it. Nothing on the nodes has \
         been changed, so put a newer store in its place, or restore a backup to a new cluster. {why}"
    ))
}
