//! Threads for the state machines of `tidemark_membership`.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use std::{io, thread};

use tidemark_dpr::Time;
use tidemark_membership::{Heartbeats, Relay};
use tidemark_proto::{Event, Trust};
use tidemark_runtime::{Clock, Hub, Security};

/// Whole views pass through now and then, and leave large buffers behind.
const SHRINK_EVERY: Duration = Duration::from_secs(1);
const KEPT_BYTES_PER_LINK: usize = 8 << 10;

/// Runs a relay on a thread of its own, for as long as the process lives. Returns its address.
pub fn spawn_relay(
    mut relay: Relay,
    listen: SocketAddr,
    advertised_ip: IpAddr,
    source_ip: Option<IpAddr>,
    security: &Security,
) -> io::Result<SocketAddr> {
    let mut hub = Hub::new(source_ip, security, Trust::Peer)?;
    let address = hub.listen(listen)?;
    hub.advertise(advertised_ip);
    let (clock, mut events, mut shrink_at) = (Clock::new(), Vec::new(), Time::default());
    let run = move || loop {
        let now = clock.now().time;
        events.drain(..).for_each(|event| relay.handle_event(now, event));
        relay.tick(now);
        hub.flush(relay.links());
        if now >= shrink_at {
            relay.links().shrink_to(KEPT_BYTES_PER_LINK);
            shrink_at = now + SHRINK_EVERY;
        }
        let timeout = relay.next_deadline().map(|deadline| deadline - now);
        if let Err(error) = hub.poll(relay.links(), timeout, &mut events) {
            return tracing::error!("this node's relay has stopped; workers use others: {error}");
        }
    };
    thread::Builder::new().name("relay".to_owned()).spawn(run).map(|_| address)
}

/// Runs a heartbeat on a thread of its own, for as long as the process lives. That thread mostly
/// sleeps, so a crowded machine's scheduler serves it long before a busy event loop.
pub(crate) fn spawn_heartbeats(
    mut heartbeats: Heartbeats,
    source_ip: Option<IpAddr>,
    security: &Security,
) -> io::Result<()> {
    let mut hub = Hub::new(source_ip, security, Trust::Peer)?;
    let (clock, mut events) = (Clock::new(), Vec::new());
    let run = move || loop {
        let now = clock.now().time;
        heartbeats.tick(now);
        hub.flush(heartbeats.links());
        let timeout = heartbeats.next_deadline() - now;
        if let Err(error) = hub.poll(heartbeats.links(), Some(timeout), &mut events) {
            return tracing::error!(
                "only the event loop now shows that this worker lives: {error}"
            );
        }
        let now = clock.now().time;
        for event in events.drain(..) {
            if let Event::Received(link, _) = event
                && let Some(count) = hub.retransmissions(link)
            {
                heartbeats.handle_retransmissions(link, count);
            }
            heartbeats.handle_event(now, &event);
        }
    };
    thread::Builder::new().name("heartbeat".to_owned()).spawn(run).map(drop)
}
