//! An executor for one thread, as a game server with a thread for each core would have.
//!
//! A task's memory and its waker are used again by the next, so starting one allocates nothing.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use tidemark_dpr::cache::{prefetch, prefetch_bytes};

/// The memory of this many woken tasks is fetched at a time.
const BATCH: usize = 8;

thread_local! {
    /// The executor that is polling on this thread, and the tasks of it that have been woken here.
    static POLLING: Cell<*const Remote> = const { Cell::new(std::ptr::null()) };
    static WOKEN_HERE: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) };
}

pub struct Executor<F> {
    tasks: Vec<Task<F>>,
    vacant: Vec<usize>,
    woken: Vec<usize>,
    /// Tasks that woke themselves, and so wait for the next run.
    yielded: Vec<usize>,
    remote: Arc<Remote>,
}

struct Task<F> {
    future: Pin<Box<Option<F>>>,
    waker: Waker,
    /// The addresses of what else the future will touch when it is woken.
    owned: Range<usize>,
}

/// How other threads wake the tasks.
#[derive(Default)]
struct Remote {
    has_woken: AtomicBool,
    /// With the thread to unpark, if it is parked.
    woken: Mutex<(Vec<usize>, Option<Thread>)>,
}

struct TaskWaker(usize, Arc<Remote>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    #[inline]
    fn wake_by_ref(self: &Arc<Self>) {
        let TaskWaker(index, remote) = &**self;
        if POLLING.get() == Arc::as_ptr(remote) {
            return WOKEN_HERE.with_borrow_mut(|woken| woken.push(*index));
        }
        let (woken, parked) = &mut *remote.woken.lock().expect("no holder panics");
        woken.push(*index);
        remote.has_woken.store(true, Release);
        parked.take().inspect(Thread::unpark);
    }
}

impl<F: Future> Executor<F> {
    pub fn new() -> Self {
        let (tasks, vacant, woken, yielded, remote) = Default::default();
        Executor { tasks, vacant, woken, yielded, remote }
    }

    /// Polls the future at once, while what it owns is in the cache.
    #[inline(always)]
    pub fn spawn(&mut self, future: F, owned: Range<usize>, finish: impl FnMut(F::Output)) {
        let index = self.vacant.pop().unwrap_or_else(|| self.grow());
        if let Some(&next) = self.vacant.last() {
            prefetch(&*self.tasks[next].future);
        }
        self.tasks[index].owned = owned;
        self.tasks[index].future.set(Some(future));
        self.poll(index, finish);
    }

    #[cold]
    fn grow(&mut self) -> usize {
        let waker = Arc::new(TaskWaker(self.tasks.len(), self.remote.clone())).into();
        self.tasks.push(Task { future: Box::pin(None), waker, owned: 0..0 });
        self.tasks.len() - 1
    }

    /// Polls the tasks that have been woken, and those that they wake.
    pub fn run(&mut self, mut finish: impl FnMut(F::Output)) {
        self.woken.append(&mut self.yielded);
        if self.remote.has_woken.load(Acquire) {
            let (woken, _) = &mut *self.remote.woken.lock().expect("no holder panics");
            self.woken.append(woken);
            self.remote.has_woken.store(false, Release);
        }
        let (mut at, mut fetched) = (0, 0);
        while let Some(&index) = self.woken.get(at) {
            if at + BATCH / 2 >= fetched {
                for &ahead in self.woken[fetched..].iter().take(BATCH) {
                    let Task { future, owned, .. } = &self.tasks[ahead];
                    prefetch(&**future);
                    prefetch_bytes(std::ptr::without_provenance::<u8>(owned.start), owned.len());
                    fetched += 1;
                }
            }
            self.poll(index, &mut finish);
            at += 1;
        }
        self.woken.clear();
    }

    /// Waits until a task is woken, for at most `timeout`.
    pub fn park(&mut self, timeout: Duration) {
        if !self.woken.is_empty() || !self.yielded.is_empty() {
            return;
        }
        let mut remote = self.remote.woken.lock().expect("no holder panics");
        if remote.0.is_empty() {
            remote.1 = Some(thread::current());
            drop(remote);
            thread::park_timeout(timeout);
        }
    }

    #[inline(always)]
    fn poll(&mut self, index: usize, mut finish: impl FnMut(F::Output)) {
        let Task { future: place, waker, .. } = &mut self.tasks[index];
        let Some(future) = place.as_mut().as_pin_mut() else { return };
        POLLING.set(Arc::as_ptr(&self.remote));
        if let Poll::Ready(output) = future.poll(&mut Context::from_waker(waker)) {
            finish(output);
            place.set(None);
            self.vacant.push(index);
        }
        POLLING.set(std::ptr::null());
        WOKEN_HERE.with_borrow_mut(|woken| {
            for &other in woken.iter() {
                if other == index { &mut self.yielded } else { &mut self.woken }.push(other);
            }
            woken.clear();
        });
    }
}
