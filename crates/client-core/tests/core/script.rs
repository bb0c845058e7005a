//! A core whose network, clock and workers are all played by the test.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client_core::{Call, Completion, Core, Failure, Mode};
use tidemark_dpr::{ClientId, Now, Recovery, Session, ShardId, Time, Version, WallTime, WorldLine};
use tidemark_proto::{
    Action, Change, ClientToWorker, Event, Feed, Frame, Frames, Link, Message, Outcome, Placement,
    Request, Revision, Step, TrustedToWorker, View, WorkerToClient,
};

use crate::common::view_of;

/// Shard `i` is on worker `i`, which has a machine to itself.
pub fn worker(index: u8) -> SocketAddr {
    ([10, 0, 0, index], 7000).into()
}

#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub link: Link,
    pub to: SocketAddr,
    pub request: Request<'static>,
}

pub struct Script {
    pub core: Core<u32>,
    pub now: Now,
    pub view: View,
    /// The newest link that asked for the feed.
    pub feed: Option<Link>,
    pub addresses: BTreeMap<Link, SocketAddr>,
    pub messages: Vec<(Link, ClientToWorker)>,
    pub trusted_messages: Vec<TrustedToWorker>,
    requests: Vec<Sent>,
}

impl Script {
    /// The core has subscribed to its first seed, and heard nothing.
    pub fn unfed(seeds: &[SocketAddr]) -> Script {
        let mut script = Script {
            core: Core::new(ClientId(0xc11e47), seeds.to_vec()),
            now: Now { time: Time(1_000_000_000), wall: WallTime(1_800_000_000_000) },
            view: view_of(&[0, 1, 2].map(worker), 3),
            feed: None,
            addresses: BTreeMap::new(),
            messages: Vec::new(),
            trusted_messages: Vec::new(),
            requests: Vec::new(),
        };
        script.pass_silently(0);
        script
    }

    pub fn new() -> Script {
        let mut script = Script::unfed(&[worker(0)]);
        script.feed_whole();
        script
    }

    /// Takes in what the core has written.
    pub fn drain(&mut self) {
        while let Some(action) = self.core.links().poll_action() {
            if let Action::Connect(link, to) = action {
                self.addresses.insert(link, to);
            }
        }
        self.addresses.extend(std::iter::from_fn(|| self.core.links().poll_carried_connect()));
        while let Some((link, out)) = self.core.links().poll_output() {
            let bytes = std::mem::take(out).leak();
            self.hear(link, bytes);
        }
        while let Some((link, out, _)) = self.core.links().poll_carried() {
            let bytes = std::mem::take(out).leak();
            self.hear(link, bytes);
        }
    }

    fn hear(&mut self, link: Link, bytes: &'static [u8]) {
        for frame in Frames(bytes) {
            match frame.unwrap() {
                Frame::Request(request) => {
                    self.requests.push(Sent { link, to: self.addresses[&link], request });
                }
                Frame::Message(encoded) => {
                    let Some(message) = encoded.decode() else {
                        self.trusted_messages.push(encoded.decode().unwrap());
                        continue;
                    };
                    if matches!(message, ClientToWorker::Subscribe) {
                        self.feed = Some(link);
                    }
                    self.messages.push((link, message));
                }
                Frame::Reply(_) => panic!("a client does not reply"),
            }
        }
    }

    pub fn sent(&mut self) -> Vec<Sent> {
        self.drain();
        std::mem::take(&mut self.requests)
    }

    #[track_caller]
    pub fn one_sent(&mut self) -> Sent {
        let sent = self.sent();
        assert_eq!(sent.len(), 1, "{sent:?}");
        sent[0]
    }

    #[track_caller]
    pub fn assert_quiet(&mut self) {
        assert_eq!(self.sent().len(), 0, "it sent a request");
        assert_eq!(self.core.poll_completion().map(|done| done.result), None);
    }

    #[track_caller]
    pub fn done(&mut self) -> Completion<u32> {
        self.core.poll_completion().expect("nothing has completed")
    }

    #[track_caller]
    pub fn failure(&mut self) -> Failure {
        self.done().result.unwrap_err()
    }

    pub fn in_ms(&self, ms: u64) -> Option<Time> {
        Some(self.now.time + Duration::from_millis(ms))
    }

    /// Lets time pass, and ticks only when the core has asked to be ticked.
    pub fn pass_silently(&mut self, ms: u64) {
        let end = self.in_ms(ms).unwrap();
        while let Some(due) = self.core.next_deadline().filter(|&due| due <= end) {
            self.now.time = self.now.time.max(due);
            self.core.tick(self.now);
        }
        (self.now.time, self.now.wall.0) = (end, self.now.wall.0 + ms);
        self.drain();
    }

    /// The same, with the feed kept alive.
    pub fn pass(&mut self, ms: u64) {
        for _ in 0..ms {
            self.tell_feed(&WorkerToClient::Confirmed(0));
            self.pass_silently(1);
        }
    }

    pub fn submit_as(&mut self, session: Session, shard: u16, mode: Mode, deadline: Option<Time>) {
        let call = Call { shard: ShardId(shard), commands: b"op", operations: 1, mode, deadline };
        self.core.submit(self.now, session, call, 0);
    }

    pub fn submit(&mut self, session: Session, shard: u16) {
        self.submit_as(session, shard, Mode::Native, None);
    }

    /// Submits for a new session.
    pub fn start(&mut self, shard: u16, mode: Mode, deadline: Option<Time>) {
        let session = self.core.new_session();
        self.submit_as(session, shard, mode, deadline);
    }

    /// A new session whose operations ran at these `(shard, version)`s.
    pub fn session_after(&mut self, operations: &[(u16, u64)]) -> Session {
        operations.iter().fold(self.core.new_session(), |session, &(shard, version)| {
            self.submit(session, shard);
            let sent = self.one_sent();
            self.answer(sent, ran(version));
            self.done().session
        })
    }

    pub fn answer(&mut self, sent: Sent, outcome: Outcome) {
        self.answer_with(sent, outcome, b"reply");
    }

    pub fn answer_with(&mut self, sent: Sent, outcome: Outcome, replies: &[u8]) {
        let mut frame = Vec::new();
        sent.request.reply(&mut frame, |body| {
            body.extend_from_slice(replies);
            outcome
        });
        self.core.handle_event(self.now, Event::Received(sent.link, frame.into()));
    }

    pub fn cut_link(&mut self, link: Link) {
        assert!(self.core.links().forget(link));
        self.core.handle_event(self.now, Event::Closed(link));
    }

    pub fn tell(&mut self, link: Link, message: &WorkerToClient) {
        self.core.handle_event(self.now, Event::Received(link, message.to_frame()));
    }

    pub fn tell_feed(&mut self, message: &WorkerToClient) {
        self.tell(self.feed.unwrap(), message);
    }

    pub fn feed_whole(&mut self) {
        self.tell_feed(&WorkerToClient::Feed(Feed::Whole(self.view.clone().into())));
    }

    fn step(&mut self, changes: Vec<Change>, fenced: WorldLine) {
        let feed =
            Feed::Step(Step { revision: Revision(self.view.revision.0 + 1), changes, fenced });
        self.view.follow(&feed);
        self.tell_feed(&WorkerToClient::Feed(feed));
    }

    pub fn change(&mut self, change: Change) {
        self.step(vec![change], self.view.frontier.fenced);
    }

    pub fn place(&mut self, shard: u16, edit: impl FnOnce(&mut Placement)) {
        let mut placement = self.view.layout.shards[usize::from(shard)].clone();
        edit(&mut placement);
        self.change(Change::Shard(ShardId(shard), placement));
    }

    pub fn commit(&mut self, cut: [u64; 3]) {
        self.change(Change::Cut(cut.into_iter().map(Version).collect()));
    }

    /// Ends the world-line at `cut`, without fencing it.
    pub fn roll_back(&mut self, cut: [u64; 3]) {
        let recovery = Recovery::new(cut.into_iter().map(Version).collect(), self.now.wall);
        let cut = Change::Cut(recovery.cut.clone());
        let ended = Change::RolledBack(self.view.frontier.worldline, Arc::new(recovery));
        self.step(vec![cut, ended], self.view.frontier.fenced);
    }

    pub fn fence(&mut self) {
        self.step(Vec::new(), self.view.frontier.worldline);
    }
}

pub fn ran(version: u64) -> Outcome {
    Outcome::Ran(Version(version))
}
