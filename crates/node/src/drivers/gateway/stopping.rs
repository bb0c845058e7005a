//! How the gateway's process stops. Its ports close at once, and it exits when every serving thread
//! has delivered what it owes.

use std::net::{Shutdown, TcpListener};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Instant;
use std::{io, thread};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use socket2::SockRef;
use tidemark_gateway::STOP_TIMEOUT;

use super::Door;

/// What the main thread waits for.
pub enum Event {
    Signal,
    ThreadEnded(io::Result<()>),
}

pub fn forward_signals(events: Sender<Event>) -> io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let forward = move || signals.forever().try_for_each(|_| events.send(Event::Signal));
    thread::Builder::new().name("signals".into()).spawn(forward).map(drop)
}

/// A second signal changes nothing, since the supervisor repeats one that was sent to every process.
pub fn stop_on_signal<'a>(
    events: &Receiver<Event>,
    listeners: impl Iterator<Item = &'a TcpListener>,
    doors: &[Door],
) -> io::Result<()> {
    if let Ok(Event::ThreadEnded(result)) = events.recv() {
        return result;
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for door in doors {
        door.is_stopping.store(true, Relaxed);
        door.waker.wake()?;
    }
    for listener in listeners {
        SockRef::from(listener).shutdown(Shutdown::Read)?;
    }
    let mut serving = doors.len();
    while serving > 0 {
        match events.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(Event::Signal) => {}
            Ok(Event::ThreadEnded(result)) => {
                result?;
                serving -= 1;
            }
            Err(_) => {
                tracing::warn!("stopped after {STOP_TIMEOUT:?}, with replies still undelivered");
                break;
            }
        }
    }
    Ok(())
}
