//! When a session's reply leaves an owner that has a mirror, and whether it is marked.

use tidemark_dpr::{MirrorStream, Part, Seq};
use tidemark_proto::{Mirrored, Pieces, ToMirror};

use super::*;

/// The rig also plays the mirror, on another node.
struct Owner {
    rig: Rig,
    mirror: Link,
    stream: MirrorStream,
}

fn at_ms(ms: u64) -> Now {
    Now { time: Time(0) + Duration::from_millis(ms), ..Now::default() }
}

impl Owner {
    /// Its stream is acknowledged and on record, by 1 ms.
    fn new() -> Owner {
        let mut rig = Rig::without_a_view(usize::MAX);
        rig.worker.cx.config.tuning.mirrors = true;
        rig.serve();
        rig.tell(rig.visitor, ClientToWorker::Hello { client: ClientId(1), cluster: None });
        let address = SocketAddr::from(([127, 0, 0, 2], 1));
        let workers = vec![Some(Member { address, incarnation: Incarnation(2) })];
        rig.view.layout.nodes.insert(NodeId(1), Node { workers, is_draining: false });
        rig.view.settings.copies = 2;
        rig.announce();
        rig.worker.tick(at_ms(1));
        let mut actions = std::iter::from_fn(|| rig.worker.links().poll_action());
        let Some(Action::Connect(mirror, _)) =
            actions.find(|it| matches!(it, Action::Connect(_, to) if *to == address))
        else {
            panic!("it greets no mirror")
        };
        rig.worker.links().out(mirror).clear();
        rig.tell(mirror, FromMirror::Received(Vec::new()));
        rig.worker.tick(at_ms(1));
        let sent = std::mem::take(rig.worker.links().out(mirror));
        let Some(ToMirror::Begin(_, stream, _)) = Frames(&sent).find_map(|it| it.ok()?.message())
        else {
            panic!("it begins no stream")
        };
        rig.view.streams.insert(SHARD, stream);
        rig.announce();
        Owner { rig, mirror, stream }
    }

    fn write(&mut self, ms: u64, number: u64) {
        self.write_as(ms, number, false);
    }

    fn write_as(&mut self, ms: u64, number: u64, is_plain: bool) {
        let (frame, mut bytes) = (self.rig.request(number, "incr gold"), Vec::new());
        let request = RequestFrame::split(&frame).unwrap().0.decode();
        Request { is_plain, ..request }.encode(&mut bytes);
        self.rig.worker.handle_event(at_ms(ms), Event::Received(self.rig.visitor, bytes.into()));
    }

    fn seq(&self, part: u32) -> Seq {
        Seq { version: self.rig.worker.cx.highest, part: Part(part) }
    }

    fn acknowledge(&mut self, ms: u64, part: u32) {
        let answer = FromMirror::Received(vec![(SHARD, self.stream.number, self.seq(part))]);
        self.rig.worker.handle_event(at_ms(ms), Event::Received(self.mirror, answer.to_frame()));
    }

    /// Whether each reply that has left is marked.
    fn marks(&mut self) -> Vec<bool> {
        let is_marked = |frame| match frame {
            Ok(Frame::Reply(reply)) => Some(matches!(reply.outcome, Outcome::Ran(_))),
            _ => None,
        };
        Frames(&self.rig.heard()).filter_map(is_marked).collect()
    }

    fn frames_fed(&mut self) -> usize {
        let sent = std::mem::take(self.rig.worker.links().out(self.mirror));
        Frames(&sent)
            .filter(|it| matches!(it, Ok(Frame::Message(it)) if Pieces::of(*it).is_some()))
            .count()
    }
}

#[test]
fn each_reply_leaves_marked_once_its_own_part_is_mirrored() {
    let mut owner = Owner::new();
    for number in 1..=3 {
        owner.write(2, number);
        assert_eq!((owner.frames_fed(), owner.marks()), (1, vec![]));
    }
    owner.acknowledge(3, 1);
    assert_eq!(owner.marks(), [true]);
    owner.acknowledge(3, 3);
    assert_eq!(owner.marks(), [true, true]);
}

#[test]
fn a_request_with_no_token_is_answered_at_once_and_only_a_sessions_link_is_told_later() {
    for is_plain in [false, true] {
        let mut owner = Owner::new();
        owner.rig.has_token = false;
        owner.write_as(2, 1, is_plain);
        assert_eq!(owner.marks(), [false]);
        owner.acknowledge(3, 1);
        let heard = owner.rig.heard();
        assert_eq!(Mirrored::take(&mut Frames(&heard)).is_some(), !is_plain);
    }
}

#[test]
fn a_reply_leaves_unmarked_after_ten_milliseconds_and_nothing_is_held_until_the_mirror_answers() {
    let mut owner = Owner::new();
    owner.write(2, 1);
    assert_eq!(owner.marks(), []);
    owner.rig.worker.tick(at_ms(11));
    assert_eq!(owner.marks(), []);
    assert!(owner.rig.worker.next_deadline() <= Some(at_ms(12).time));
    owner.rig.worker.tick(at_ms(12));
    assert_eq!(owner.marks(), [false]);
    owner.write(13, 2);
    assert_eq!(owner.marks(), [false]);

    owner.acknowledge(14, 1);
    let told = Mirrored::take(&mut Frames(&owner.rig.heard())).expect("the link is told unasked");
    assert_eq!(told.through, owner.seq(1));
    owner.write(14, 3);
    assert_eq!(owner.marks(), []);
}

#[test]
fn a_mirror_that_has_stalled_is_still_sent_its_pieces_once_a_millisecond() {
    let (mut owner, mut numbers) = (Owner::new(), 1..);
    let mut packets_in = |ms| {
        let mut packets = 0;
        for number in numbers.by_ref().take(20) {
            owner.write(ms, number);
            while let Some((link, out)) = owner.rig.worker.links().poll_output() {
                packets += usize::from(link == owner.mirror);
                out.clear();
            }
        }
        packets
    };
    assert_eq!([2, 3, 4].map(&mut packets_in), [16, 1, 1]);
}

#[test]
fn replies_that_were_made_together_leave_together() {
    let mut owner = Owner::new();
    owner.write(2, 1);
    owner.marks();
    owner.acknowledge(2, 1);
    assert_eq!(owner.marks(), [true]);
    // The read names the part that is mirrored.
    let frames = [owner.rig.request(2, "get gold"), owner.rig.request(3, "incr gold")];
    for frame in frames {
        owner.rig.worker.handle_event(at_ms(3), Event::Received(owner.rig.visitor, frame.into()));
    }
    assert_eq!(owner.marks(), []);
    owner.acknowledge(3, 2);
    assert_eq!(owner.marks(), [true, true]);
}

#[test]
fn under_a_gap_any_sessions_reply_is_held_longer_and_the_mirror_is_fed_four_times_in_it() {
    let mut owner = Owner::new();
    owner.rig.worker.cx.grants.set_gap(Duration::from_millis(16));
    owner.rig.has_token = false;
    let frames = [4, 5, 6, 7].map(|ms| {
        owner.write(ms, ms);
        owner.frames_fed()
    });
    assert_eq!(frames, [1, 0, 0, 0]);
    assert!(owner.rig.worker.cx.timers.get(Timer::Mirror) == Some(at_ms(8).time));
    owner.rig.worker.tick(at_ms(8));
    assert_eq!(owner.frames_fed(), 1);
    owner.rig.worker.tick(at_ms(25));
    assert_eq!(owner.marks(), []);
    owner.rig.worker.tick(at_ms(26));
    assert_eq!(owner.marks(), [false; 4]);
}

#[test]
fn a_reply_leaves_unmarked_as_soon_as_its_stream_ends() {
    let mut owner = Owner::new();
    owner.write(2, 1);
    assert_eq!(owner.marks(), []);
    owner.rig.tell(owner.mirror, FromMirror::Ended(SHARD, owner.stream.number));
    assert_eq!(owner.marks(), [false]);
}

#[test]
fn a_reply_is_not_marked_by_a_later_world_line_that_has_committed_the_same_version() {
    let mut owner = Owner::new();
    owner.write(2, 1);
    assert_eq!(owner.marks(), []);
    let (version, view) = (owner.seq(1).version, &mut owner.rig.view);
    let recovery = Recovery::new(view.frontier.cut.clone(), Now::default().wall);
    view.frontier.recoveries.insert(WorldLine(1), recovery.into());
    (view.frontier.worldline, view.frontier.cut) = (WorldLine(2), [version].into_iter().collect());
    view.layout.shards[0] = Placement::new([NodeId(1)].into_iter().collect(), Phase::Serving);
    owner.rig.announce();
    assert_eq!(owner.marks(), [false]);
}
