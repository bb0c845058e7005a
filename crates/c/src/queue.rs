//! A completion queue: an executor for one thread, whose tasks are sessions' calls.
//!
//! The client's futures do their own I/O, so the thread that polls the queue sends the requests and
//! reads the replies. Between frames, the client's own thread does.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use crate::handles::{self, lock};
use crate::session::{Call, Lease, Outcome, Slot};
use crate::status::tidemark_status::TIDEMARK_BUSY;
use crate::status::{Checked, fail};

/// The first round does the I/O, and the second finishes the calls that it woke.
const MIN_ROUNDS: usize = 2;

pub struct Finished {
    pub tag: u64,
    /// Held until it is collected, so that nothing follows a command whose outcome nobody has seen.
    pub lease: Lease,
    pub outcome: Outcome,
}

struct Task {
    call: Option<Pin<Box<dyn Future<Output = Finished> + Send>>>,
    waker: Waker,
}

#[derive(Default)]
pub struct Queue {
    tasks: Vec<Task>,
    vacant: Vec<usize>,
    alarm: Arc<Alarm>,
    due: Vec<usize>,
    finished: VecDeque<Finished>,
    /// Owns the last collected reply, even if its session's handle has been freed.
    collected: Option<Arc<Slot>>,
}

#[derive(Default)]
struct Alarm {
    woken: Mutex<Woken>,
    bell: Condvar,
}

#[derive(Default)]
struct Woken {
    tasks: Vec<usize>,
    is_awaited: bool,
}

struct TaskWaker(usize, Arc<Alarm>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut woken = lock(&self.1.woken);
        woken.tasks.push(self.0);
        if std::mem::take(&mut woken.is_awaited) {
            self.1.bell.notify_one();
        }
    }
}

pub fn with_queue<T>(id: u64, work: impl FnOnce(&mut Queue) -> Checked<T>) -> Checked<T> {
    let queue = handles::get::<Mutex<Queue>>(id)?;
    let queue = queue.try_lock();
    work(&mut *queue.map_err(|_| fail(TIDEMARK_BUSY, "another thread is using the queue"))?)
}

impl Queue {
    pub fn start(&mut self, mut lease: Lease, call: Call, tag: u64) {
        let index = self.vacant.pop().unwrap_or_else(|| {
            let waker = Arc::new(TaskWaker(self.tasks.len(), self.alarm.clone())).into();
            self.tasks.push(Task { call: None, waker });
            self.tasks.len() - 1
        });
        self.tasks[index].call = Some(Box::pin(async move {
            let outcome = lease.perform(call).await;
            Finished { tag, lease, outcome }
        }));
        self.advance(index);
    }

    /// Returns how many calls can be collected. It waits only if there are none, and some are running.
    pub fn poll(&mut self, timeout: Duration) -> usize {
        let deadline = Instant::now() + timeout;
        for round in 1.. {
            let mut due = std::mem::take(&mut self.due);
            std::mem::swap(&mut due, &mut lock(&self.alarm.woken).tasks);
            due.drain(..).for_each(|index| self.advance(index));
            self.due = due;
            if round < MIN_ROUNDS {
                continue;
            }
            let left = deadline.saturating_duration_since(Instant::now());
            if !self.finished.is_empty() || left.is_zero() || self.vacant.len() == self.tasks.len()
            {
                break;
            }
            let mut woken = lock(&self.alarm.woken);
            if woken.tasks.is_empty() {
                woken.is_awaited = true;
                let waited = self.alarm.bell.wait_timeout(woken, left);
                waited.unwrap_or_else(PoisonError::into_inner).0.is_awaited = false;
            }
        }
        self.finished.len()
    }

    pub fn collect(&mut self) -> Option<Finished> {
        let finished = self.finished.pop_front()?;
        self.collected = Some(finished.lease.slot.clone());
        Some(finished)
    }

    fn advance(&mut self, index: usize) {
        let Task { call: place, waker } = &mut self.tasks[index];
        let Some(call) = place else { return };
        if let Poll::Ready(finished) = call.as_mut().poll(&mut Context::from_waker(waker)) {
            *place = None;
            self.vacant.push(index);
            self.finished.push_back(finished);
        }
    }
}

/// A command that was running, or that may have run and was not collected, is left for a resolve.
/// An action whose end was not collected is abandoned.
impl Drop for Queue {
    fn drop(&mut self) {
        for Finished { mut lease, outcome, .. } in self.finished.drain(..) {
            if outcome.is_told_once() {
                lease.unseen = Some(outcome);
            } else if let Outcome::Again = outcome {
                lease.action = None;
            }
        }
    }
}
