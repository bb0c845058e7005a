//! Checks that no cut has an *orphan*: an operation without one that it depends on. Nor may a cut have an
//! operation that had not run when it was made.
//!
//! Clients see an orphan only if a failure comes before the next cut has mended it. This sees every one
//! in a cut that reaches a worker. It needs a build with debug assertions, as planted bugs do.

use std::collections::BTreeMap;

use tidemark_dpr::probe::Dependency;
use tidemark_dpr::{Frontier, RanAt, WorldLine};

/// The dependencies of one worker's operations that are neither committed nor lost.
#[derive(Default)]
pub struct OpenDependencies {
    open: BTreeMap<WorldLine, Vec<Dependency>>,
    /// The world-line and the progress of the cut that they were last held against.
    checked: Option<(WorldLine, u64)>,
}

impl OpenDependencies {
    /// Takes the operations that have just run. `newest` is the furthest frontier that any worker had before.
    pub fn add(
        &mut self,
        worldline: WorldLine,
        mut dependencies: Vec<Dependency>,
        newest: Option<&Frontier>,
    ) {
        if let Some(cut) = newest.and_then(|it| it.cut_of(worldline)) {
            let early = dependencies.iter().find(|it| it.of.is_in(cut));
            assert!(early.is_none(), "Premature: world-line {worldline} had committed {early:?}");
        }
        dependencies.retain(|it| it.on.is_some());
        self.checked.take_if(|_| !dependencies.is_empty());
        self.open.entry(worldline).or_default().extend(dependencies);
    }

    /// Panics at an orphan, and forgets the operations that `frontier` decides.
    pub fn check(&mut self, frontier: &Frontier) {
        let newest = (frontier.worldline, frontier.cut.progress());
        if self.checked.replace(newest) == Some(newest) {
            return;
        }
        self.open.retain(|&worldline, open| {
            let Some(cut) = frontier.cut_of(worldline) else { return false };
            for Dependency { of, on } in open.extract_if(.., |it| it.of.is_in(cut)) {
                assert!(
                    on.is_none_or(|on| RanAt::from(on).is_in(cut)),
                    "Orphan: a cut of world-line {worldline} has {of:?} and lacks {on:?}"
                );
            }
            worldline == frontier.worldline
        });
    }
}
