//! Lets an event loop say that its turn will be long, so that it is not taken for one that spins.
//!
//! Code whose time grows with the data calls [`expect`] before it does the work, or as it goes. The
//! unit is that of the store's limits, about a nanosecond, and a rough guess will do. All of this acts
//! on one thread only, and does nothing on a thread that has not called [`announce_next`].

use std::cell::Cell;

/// A turn with this much work is long. It is a twenty-fifth of the time that any turn is allowed.
pub const LONG_WORK: usize = 20_000_000;

thread_local! {
    static WORK: Cell<usize> = const { Cell::new(0) };
    static ANNOUNCE: Cell<Option<fn()>> = const { Cell::new(None) };
}

/// Has `announce` called once, as soon as a turn is known to be long. It must not allocate.
pub fn announce_next(announce: fn()) {
    ANNOUNCE.set(Some(announce));
}

#[inline]
pub fn begin_turn() {
    WORK.set(0);
}

#[inline]
pub fn expect(work: usize) {
    let total = WORK.get().saturating_add(work);
    WORK.set(total);
    if total >= LONG_WORK
        && let Some(announce) = ANNOUNCE.take()
    {
        announce();
    }
}

/// Comes before so many bytes are parsed or rearranged, which takes longer than copying them.
#[inline]
pub fn expect_bytes(bytes: usize) {
    expect(bytes.saturating_mul(4));
}
