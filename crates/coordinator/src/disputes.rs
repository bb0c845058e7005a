//! Evidence of later commits is never destroyed.
//!
//! The [witnesses](crate::witnesses) keep every commit while one disk fails at a time. If more go back
//! together, an old record may be claimed. Each record therefore names the last commit that its writer
//! knew to be [`Announced`], and each node shows its own as it joins. If the record that is led or
//! claimed lacks that commit, there is a *dispute*:
//!
//! - The node is not admitted, so nothing on its disk changes. A leader steps down.
//! - No record is claimed that lacks a commit which the store or a node shows.
//! - The commit is noted in the store, so the refusal outlasts that node and this process.
//!
//! It ends when a record with the commit is claimed, when the node is back on the disk that the store
//! names for it, or when an operator gives the commit up. A change that was written and never announced
//! is no evidence, since a leader's death may leave one on any disk.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tidemark_dpr::NodeId;
use tidemark_dpr::probe::planted;
use tidemark_proto::{Announced, Point, View};

use crate::record::Lineage;

/// A disk of a history that was given up before so many others is asked about again.
const MAX_GIVEN_UP: usize = 256;

/// The part of the record that deals with other histories.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Disputes {
    /// The commits that nodes have shown, and that the store's record lacks. A claim leaves none.
    pub open: BTreeMap<NodeId, Announced>,
    /// An operator has given up each of these eras from that point on.
    given_up: Vec<Point>,
}

impl Disputes {
    pub fn is_given_up(&self, commit: &Announced) -> bool {
        let Point { era, progress } = commit.point;
        self.given_up.iter().any(|from| from.era == era && from.progress <= progress)
    }

    pub fn gives_up_more_than(&self, other: &Disputes) -> bool {
        self.given_up.iter().any(|from| !other.given_up.contains(from))
    }

    /// Gives up the open ones, and all else of their eras that `view` lacks.
    pub fn give_up(&mut self, view: &View) {
        for Announced { point, .. } in std::mem::take(&mut self.open).into_values() {
            let kept = view.eras.end_of(point.era, &view.frontier);
            self.add(Point { progress: kept.map_or(0, |it| it.progress + 1), ..point });
        }
    }

    /// For a claim, with what it `found` in the store.
    pub fn settle(&mut self, found: &Disputes) {
        self.open.clear();
        found.given_up.iter().for_each(|&from| self.add(from));
    }

    fn add(&mut self, from: Point) {
        if !self.given_up.contains(&from) {
            self.given_up.push(from);
            self.given_up.drain(..self.given_up.len().saturating_sub(MAX_GIVEN_UP));
        }
    }
}

/// Whether the history that has led to `view` lacks `commit`. Another cluster's does not count, and
/// [rewinds](crate::rewind) and copies have rules of their own.
pub(super) fn lacks(view: &View, lineage: &Lineage, commit: &Announced) -> bool {
    commit.edition.mark.cluster == view.cluster
        && (view.eras.lack(commit.point) || commit.point.progress > view.point().progress)
        && commit.lineage == lineage.id()
        && !planted("later commits are no evidence")
}

/// For an operator.
pub(super) fn describe(commit: &Announced) -> String {
    let mark = commit.edition.mark;
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(mark.at.0));
    format!("version {} (change {}, made at {time})", mark.highest, mark.count)
}
