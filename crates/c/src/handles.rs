//! Handles are numbers in a table, not pointers, so a wrong one is only a failed look-up.
//!
//! No number is used twice. A forked child begins a table of its own, because another thread may
//! have held a lock in the parent's, and it knows the parent's handles by their lower numbers.

use std::any::Any;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hashbrown::HashMap;

use crate::status::tidemark_status::{TIDEMARK_BAD_HANDLE, TIDEMARK_ENDED};
use crate::status::{Checked, fail, tidemark_status};

/// A handle is a count times this, so that a stray small number is not someone's handle.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
const UNSPREAD: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(SPREAD.wrapping_mul(UNSPREAD) == 1);
/// Every call looks up its queue. With this many parts, other threads seldom take that one's lock.
const PARTS: usize = 1024;

static NEXT: AtomicU64 = AtomicU64::new(1);
static TABLE: AtomicPtr<Table> = AtomicPtr::new(std::ptr::null_mut());

type Objects = HashMap<u64, Arc<dyn Any + Send + Sync>>;

struct Table {
    /// The count of this process's first handle.
    first: u64,
    parts: Box<[Part]>,
}

#[derive(Default)]
#[repr(align(128))]
struct Part(Mutex<Objects>);

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn insert(object: Arc<dyn Any + Send + Sync>) -> u64 {
    let table = table();
    let id = NEXT.fetch_add(1, AcqRel).wrapping_mul(SPREAD);
    table.part(id).insert(id, object);
    id
}

#[inline]
pub fn get<T: Any + Send + Sync>(id: u64) -> Checked<Arc<T>> {
    let found = table().part(id).get(&id).cloned();
    found.and_then(|object| object.downcast().ok()).ok_or_else(|| not_found(id))
}

/// The object lives on until any call that is using it has ended.
pub fn remove<T: Any + Send + Sync>(id: u64) -> Checked {
    let _object = get::<T>(id)?;
    let removed = table().part(id).remove(&id);
    removed.map(drop).ok_or_else(|| not_found(id))
}

fn not_found(id: u64) -> tidemark_status {
    if (1..table().first).contains(&id.wrapping_mul(UNSPREAD)) {
        return fail(
            TIDEMARK_ENDED,
            "the handle is the parent process's; connect again after fork",
        );
    }
    fail(TIDEMARK_BAD_HANDLE, "the handle has been freed, or is not one of this kind")
}

impl Table {
    #[inline]
    fn part(&self, id: u64) -> MutexGuard<'_, Objects> {
        lock(&self.parts[id as usize % PARTS].0)
    }
}

#[inline]
fn table() -> &'static Table {
    loop {
        // SAFETY: a table that has been published is never freed.
        match unsafe { TABLE.load(Acquire).as_ref() } {
            Some(table) => return table,
            None => begin_table(),
        }
    }
}

#[cold]
fn begin_table() {
    extern "C" fn forget_table() {
        TABLE.store(std::ptr::null_mut(), Relaxed);
    }
    // Threads that race here each add the handler, which does no harm.
    static HAS_HANDLER: AtomicBool = AtomicBool::new(false);
    if !HAS_HANDLER.load(Acquire) {
        // SAFETY: the handler only stores to an atomic, which a new child may do.
        unsafe { libc::pthread_atfork(None, None, Some(forget_table)) };
        HAS_HANDLER.store(true, Release);
    }
    let parts = (0..PARTS).map(|_| Part::default()).collect();
    let table = Box::into_raw(Box::new(Table { first: NEXT.load(Acquire), parts }));
    if TABLE.compare_exchange(std::ptr::null_mut(), table, AcqRel, Acquire).is_err() {
        // SAFETY: it was boxed above, and has not been published.
        drop(unsafe { Box::from_raw(table) });
    }
}
