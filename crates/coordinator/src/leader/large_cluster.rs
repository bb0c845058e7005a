//! What keeps a leader of a thousand workers from drowning its own leases.
//!
//! The layout grows with the cluster, and so does its audience. Anything that sends the one to the
//! other grows with the square, and grants queue behind it. So a worker that joins gets an outline,
//! whole views and changes of layout go out at a bounded pace, and supervisors hear about health in
//! turns. And since its cost is in packets, a busy worker and it trade one each way for a version.
//! A ragged cut grows with the cluster too, so a large cluster gets level ones unless a shard is stalling.
//! Relays take most of the packets and the copying, but nothing here depends on there being any.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidemark_dpr::{Cut, NodeId, Time, Version, WorldLine};
use tidemark_proto::{Change, CoordinatorToNode, Feed, Link, Message, Revision, View};

/// It leaves room on a gigabit link for the witnesses' record. A cluster of 32 workers can change every
/// shard at once within it.
const BYTES_PER_WINDOW: usize = 7_500_000;
/// About what one node or one placement takes.
const CHANGE_BYTES: usize = 25;
const WINDOW: Duration = Duration::from_millis(100);
/// Judging health takes a look at every shard, so it is done once in this many gathering times.
const GATHERINGS_PER_TURN: u32 = 10;
/// Spaces out cuts, so that workers are sent at most 40,000 a second in all. A thousand workers'
/// gap must be well under a version's time, or level cuts would queue.
const CUT_GAP_PER_WORKER: Duration = Duration::from_micros(25);
/// And no machine sends over 20 MB a second, at about two bytes for each run of shards.
const CUT_GAP_PER_RUN_SENT: Duration = Duration::from_nanos(100);
/// How long a version may wait for the slowest shard before the others commit without it.
const LEVEL_TIMEOUT: Duration = Duration::from_millis(200);

/// How long after this cut a large cluster may be sent a level one, and how long a ragged one. The leader
/// sends a copy on each of its `connections`, and a relay one to each of its workers.
pub(super) fn gaps_after(cut: &Cut, workers: usize, connections: usize) -> [Duration; 2] {
    let copies = connections.max(workers / connections.max(1));
    [CUT_GAP_PER_WORKER * workers as u32, CUT_GAP_PER_RUN_SENT * (cut.runs() * copies) as u32]
}

/// Tells when the level has fallen so far behind that ragged cuts are worth their bytes.
#[derive(Default)]
pub(super) struct LevelWatch {
    /// A version that the level has yet to reach, and since when it has been waited for.
    awaited: Option<(Version, Time)>,
}

impl LevelWatch {
    /// `sealed` is the highest version that any shard can have reported.
    pub fn is_stalled(&mut self, now: Time, level: Version, sealed: Version) -> bool {
        self.awaited.take_if(|(version, _)| level >= sealed.min(*version));
        level < sealed && now - self.awaited.get_or_insert((sealed, now)).1 >= LEVEL_TIMEOUT
    }
}

/// The frames that begin a feed, each encoded once for everyone who joins at one revision.
#[derive(Default)]
pub(super) struct Greetings {
    outline: Encoded,
    whole: Encoded,
}

#[derive(Default)]
struct Encoded {
    of: Option<(Revision, WorldLine)>,
    frame: Bytes,
}

impl Greetings {
    pub fn outline(&mut self, view: &View) -> &Bytes {
        self.outline.get(view, || CoordinatorToNode::Outline(view.outline()))
    }

    pub fn whole(&mut self, view: &View) -> &Bytes {
        self.whole.get(view, || CoordinatorToNode::Feed(Feed::Whole(Box::new(view.clone()))))
    }
}

impl Encoded {
    fn get(&mut self, view: &View, message: impl FnOnce() -> CoordinatorToNode) -> &Bytes {
        let of = (view.revision, view.frontier.fenced);
        if self.of.replace(of) != Some(of) {
            self.frame = message().to_frame();
        }
        &self.frame
    }
}

/// How much of the layout may still be sent for now. A rollback spends it, but never waits for it.
#[derive(Default)]
pub(super) struct Allowance {
    renew_at: Time,
    spent_bytes: usize,
}

impl Allowance {
    pub fn renew(&mut self, now: Time) {
        if now >= self.renew_at {
            *self = Allowance { renew_at: now + WINDOW, spent_bytes: 0 };
        }
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent_bytes += bytes;
    }

    pub fn spend_on(&mut self, change: &Change, workers: usize) {
        if let Change::Node(..) | Change::Shard(..) = change {
            self.spend(CHANGE_BYTES * workers);
        }
    }

    pub fn is_spent(&self) -> bool {
        self.spent_bytes >= BYTES_PER_WINDOW
    }
}

/// Supervisors that wait for the next turn. A turn's answers follow a swap, as a status does.
#[derive(Default)]
pub(super) struct HealthAskers {
    waiting: BTreeMap<Link, NodeId>,
    turn_at: Time,
}

impl HealthAskers {
    pub fn add(&mut self, link: Link, node: NodeId) {
        self.waiting.insert(link, node);
    }

    pub fn next_turn(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.turn_at)
    }

    pub fn take_due(&mut self, now: Time, gathering_time: Duration) -> BTreeMap<Link, NodeId> {
        if self.next_turn().is_none_or(|turn| now < turn) {
            return BTreeMap::new();
        }
        self.turn_at = now + gathering_time * GATHERINGS_PER_TURN;
        std::mem::take(&mut self.waiting)
    }
}
