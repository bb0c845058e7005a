//! Two hooks for the simulator: it counts the rare paths that a run reaches, and it plants bugs to
//! show that it would notice them. Both act on one thread only, so that runs can go side by side.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

/// How often each rare path has been reached.
pub type Paths = BTreeMap<&'static str, u64>;

thread_local! {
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

/// How often a path has been reached so far in this run.
pub fn times_reached(path: &str) -> u64 {
    REACHED
        .with_borrow(|paths| paths.as_ref().and_then(|paths| paths.get(path).copied()))
        .unwrap_or(0)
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
