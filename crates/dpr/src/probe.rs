//! Hooks for the simulator. It counts the rare paths that a run reaches, hears what each operation
//! depends on, and plants bugs to show that it would notice them. All act on one thread only, so that
//! runs can go side by side.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use crate::{Edge, RanAt};

/// How often each rare path has been reached.
pub type Paths = BTreeMap<&'static str, u64>;

/// An operation, and any that its request named.
#[derive(Clone, Copy, Debug)]
pub struct Dependency {
    pub of: RanAt,
    pub on: Option<Edge>,
}

thread_local! {
    static DEPENDENCIES: RefCell<Option<Vec<Dependency>>> = const { RefCell::new(None) };
    static STARTS: RefCell<Option<Vec<Vec<u8>>>> = const { RefCell::new(None) };
    static REACHED: RefCell<Option<Paths>> = const { RefCell::new(None) };
    // A planted bug shows that the simulator can fail: the rarest of the first 22 showed in one
    // seed of 470 (journal/30-the-simulator.md). None is on by default, since each breaks a
    // promise. Turn one on only in a test, or with `sim --plant`.
    static PLANTED: Cell<&'static str> = const { Cell::new("") };
}

/// Marks a rare path. Outside the simulator it does nothing.
#[cold]
pub fn reached(path: &'static str) {
    REACHED
        .with_borrow_mut(|paths| paths.as_mut().map(|paths| *paths.entry(path).or_default() += 1));
}

/// Whether the simulator runs this thread, so that a slow check is worth making.
pub fn is_observed() -> bool {
    REACHED.with_borrow(Option::is_some)
}

/// How often a path has been reached so far in this run.
pub fn times_reached(path: &str) -> u64 {
    REACHED
        .with_borrow(|paths| paths.as_ref().and_then(|paths| paths.get(path).copied()))
        .unwrap_or(0)
}

/// Tells the simulator of an operation that has run. In a release build it does nothing.
#[inline(always)]
pub fn note_dependency(dependency: impl FnOnce() -> Dependency) {
    if cfg!(debug_assertions) {
        DEPENDENCIES.with_borrow_mut(|all| all.as_mut().map(|all| all.push(dependency())));
    }
}

/// Calls `run`, and returns with its result the dependencies of the operations that it ran.
pub fn with_dependencies<T>(run: impl FnOnce() -> T) -> (T, Vec<Dependency>) {
    DEPENDENCIES.set(Some(Vec::new()));
    let result = run();
    (result, DEPENDENCIES.take().unwrap_or_default())
}

/// Tells the simulator that a write has run, or a chain has begun. In a release build it does nothing.
#[inline(always)]
pub fn note_start(commands: &[u8]) {
    if cfg!(debug_assertions) {
        STARTS.with_borrow_mut(|all| all.as_mut().map(|all| all.push(commands.to_vec())));
    }
}

/// Calls `run`, and returns with its result the commands of the writes that it started, if they are wanted.
pub fn with_starts<T>(are_wanted: bool, run: impl FnOnce() -> T) -> (T, Vec<Vec<u8>>) {
    STARTS.set(are_wanted.then(Vec::new));
    let result = run();
    (result, STARTS.take().unwrap_or_default())
}

/// Whether the named bug has been planted. In a release build this is the constant `false`.
#[inline(always)]
pub fn planted(bug: &'static str) -> bool {
    cfg!(debug_assertions) && PLANTED.get() == bug
}

/// Calls `run` with `bug` planted, and returns with its result the paths that it reached.
pub fn observe<T>(bug: Option<&'static str>, run: impl FnOnce() -> T) -> (T, Paths) {
    PLANTED.set(bug.unwrap_or_default());
    REACHED.set(Some(Paths::new()));
    let result = run();
    PLANTED.set("");
    (result, REACHED.take().unwrap_or_default())
}
