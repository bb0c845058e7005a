//! Keeps relays from delaying commits. A relay adds two crossings of its machine to every report and every cut.
//!
//! So workers leave one that is slow. Each relay says how long its echoes take. Only the leader can compare those, and a
//! delay of its own is in all of them. A relay that recovers gets those who next leave another.
//!
//! And the witnesses use none, since each commit waits for their round trip, and their records would hold up the others' cuts.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::{planted, reached};
use tidemark_proto::{CoordinatorToNode, Link, Links};

use super::context::Context;
use super::health::median;
use super::marks::Marks;

/// A relay is slow if it takes this long beside the median one, and longer than a hop between zones explains.
const SLOW_PERCENT: u32 = 150;
const MARGIN: Duration = Duration::from_millis(3);
const ROUND_TRIP_LASTS: Duration = Duration::from_secs(5);
/// With fewer, the witnesses would bring the leader much of the traffic that the relays are there to save.
const WORKERS_FOR_EACH_DIRECT: usize = 4;
const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Relays {
    /// By the relay's link, with when it last spoke.
    round_trips: BTreeMap<Link, (Time, Duration)>,
    ask_at: Time,
}

impl Relays {
    pub fn handle_round_trip(
        &mut self,
        cx: &Context,
        now: Time,
        relay: Link,
        took: Duration,
        links: &mut Links,
    ) {
        self.round_trips.insert(relay, (now, took));
        let usual = median(self.round_trips.values().map(|&(_, took)| took));
        if took > usual * SLOW_PERCENT / 100 + MARGIN && !planted("keep to a slow relay") {
            let trunk = links.connection_of(relay);
            let carried = cx.roster.links().filter(|&link| links.connection_of(link) == trunk);
            let carried: Vec<_> = carried
                .inspect(|_| reached("coordinator: has a worker leave a slow relay"))
                .collect();
            links.broadcast(carried, &CoordinatorToNode::LeaveRelay);
        }
    }

    pub fn review(&mut self, cx: &Context, marks: &Marks, now: Time, links: &mut Links) {
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_EVERY;
        self.round_trips.retain(|_, (at, _)| now - *at < ROUND_TRIP_LASTS);
        let witnesses = &marks.stored().witnesses;
        if !self.round_trips.is_empty()
            && cx.roster.workers.len() >= WORKERS_FOR_EACH_DIRECT * witnesses.len()
            && !planted("witnesses use relays")
        {
            let writers = witnesses.iter().filter_map(|&node| marks.witnesses.writer_of(node));
            links.broadcast(writers, &CoordinatorToNode::GoDirect);
        }
    }
}
