//! Exhaustive checks of small configurations. The models drive the production types, and supply
//! only what this crate leaves to its callers: messages, disks, and the order of events.
//!
//! Each model can be run with one rule removed, and must then find a counterexample.

mod cut;
mod mirror;
mod retry;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

trait Plain: Clone + Debug + PartialEq + Send + Sync {}
impl<T: Clone + Debug + PartialEq + Send + Sync> Plain for T {}

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

/// Visits every state. Each `always` property must hold, and each `sometimes` one be reached.
fn prove(model: impl Model<State: Plain + Hash, Action: Plain> + Send + Sync + 'static) {
    let finish = HasDiscoveries::AnyFailures;
    let checker = model.checker().threads(threads()).finish_when(finish).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

/// Finds a short run that breaks `property`.
fn refute(
    model: impl Model<State: Plain + Hash, Action: Plain> + Send + Sync + 'static,
    property: &'static str,
) {
    refute_any(model, &[property]);
}

fn refute_any(
    model: impl Model<State: Plain + Hash, Action: Plain> + Send + Sync + 'static,
    properties: &[&'static str],
) {
    let finish = HasDiscoveries::AnyOf(properties.iter().copied().collect());
    let checker = model.checker().finish_when(finish).spawn_bfs().join();
    let found = properties.iter().find_map(|it| Some((it, checker.discovery(it)?)));
    let (property, path) = found.expect("the model should need this rule");
    println!("{property}: broken by {:?}", path.into_actions());
}
