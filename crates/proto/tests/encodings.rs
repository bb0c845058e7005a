//! What is encoded comes back the same, and no bytes make a decoder panic.

use std::time::Duration;

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tidemark_dpr::{
    Attempt, ClientId, ClusterId, Edge, NodeId, Now, Session, SessionId, ShardId, Stamp, Time,
    Version, WallTime, WorldLine,
};
use tidemark_proto::{
    BadToken, Basis, Change, Clocks, ClusterClock, ClusterTime, EraId, Feed, Frame, FrameError,
    Frames, Message, Outcome, Point, Release, Reply, ReplyLimit, Request, Revision, Step, Token,
    TokenClaim, TokenKey, WallClocks, whole_frames,
};

const KEY: TokenKey = TokenKey([7; 32]);
const TTL: Duration = Duration::from_secs(60);
const STAMP: Stamp = Stamp(1 << 40);
const NOW: Now = Now { time: Time(5_000_000_000), wall: WallTime(1_800_000_000_000) };

fn edge() -> impl Strategy<Value = Edge> {
    (any::<u16>(), 1..1u64 << 48).prop_map(|(s, v)| Edge { shard: ShardId(s), version: Version(v) })
}

prop_compose! {
    fn request()(
        (worldline, shard, serial, stamp) in any::<(u32, u16, u64, u64)>(),
        slot in 0..tidemark_dpr::MAX_SLOTS as u16,
        after in option::of(edge()),
        attempt in select(&[Attempt::First, Attempt::Again, Attempt::Retry][..]),
        (asks_last_change, versions_waited) in (any::<bool>(), 0..=Request::MAX_VERSIONS_WAITED),
        reply_limit in any::<u32>().prop_map(|it| ReplyLimit::at_least(1 << (it % 32))),
        claim in option::of(any::<(u128, u64, u32)>()),
        commands in vec(any::<u8>(), 0..80),
    ) -> Request<'static> {
        let token = claim.map(|(id, number, made_in)| TokenClaim { session: SessionId(id), number, made_in: WorldLine(made_in) });
        let (worldline, shard, stamp) = (WorldLine(worldline), ShardId(shard), Stamp(stamp));
        let commands = commands.leak();
        Request { worldline, shard, slot, serial, after, stamp, attempt, asks_last_change, versions_waited, reply_limit, token, commands }
    }
}

fn outcome() -> impl Strategy<Value = Outcome> {
    let refusals = &[
        Outcome::Busy,
        Outcome::Deferred,
        Outcome::OutOfMemory,
        Outcome::Refused,
        Outcome::Doubted,
        Outcome::Stale,
        Outcome::Invalid,
    ][..];
    prop_oneof![
        select(refusals),
        any::<u32>().prop_map(Outcome::TooLong),
        any::<u64>().prop_map(|version| Outcome::Ran(Version(version)))
    ]
}

fn message() -> impl Strategy<Value = Message> {
    let step = |(revision, cut): (u64, Vec<u64>)| {
        let changes = vec![Change::Cut(cut.into_iter().map(Version).collect())];
        let step = Step { revision: Revision(revision), changes, fenced: WorldLine(1) };
        Message::Feed(Feed::Step(step))
    };
    let release = |(worldline, shard, id, number)| {
        let (worldline, shard, session) = (WorldLine(worldline), ShardId(shard), SessionId(id));
        Release { worldline, shard, session, number }
    };
    prop_oneof![
        any::<(u128, Option<u128>)>().prop_map(|(client, cluster)| Message::Hello {
            client: ClientId(client),
            cluster: cluster.map(ClusterId)
        }),
        any::<u64>().prop_map(Message::Confirm),
        any::<String>().prop_map(Message::Refused),
        (any::<u64>(), vec(prop_oneof![0..3u64, any::<u64>()], 0..40)).prop_map(step),
        vec(any::<(u32, u16, u128, u64)>().prop_map(release), 0..4).prop_map(Message::Release),
    ]
}

fn frame() -> impl Strategy<Value = Vec<u8>> {
    fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let mut out = Vec::new();
        write(&mut out);
        out
    }
    prop_oneof![
        request().prop_map(|request| written(|out| request.encode(out))),
        (request(), outcome()).prop_map(|(to, outcome)| written(|out| to.reply(out, |_| outcome))),
        message().prop_map(|message| written(|out| message.encode(out))),
    ]
}

prop_compose! {
    fn session()(id in any::<u128>(), runs in vec((edge(), 1..1000u64, 0..900u64), 0..8)) -> Session {
        let mut session = Session::new(SessionId(id));
        for (at, operations, age_ms) in runs {
            session.record(at, operations, Time(NOW.time.0 - age_ms * 1_000_000));
        }
        session
    }
}

proptest! {
    #[test]
    fn a_request_and_its_reply_come_back_as_they_were_sent(
        request in request(), outcome in outcome(), body in vec(any::<u8>(), 0..80),
    ) {
        let mut bytes = Vec::new();
        request.encode(&mut bytes);
        request.reply(&mut bytes, |out| {
            out.extend_from_slice(&body);
            outcome
        });
        let Request { worldline, shard, slot, serial, .. } = request;
        let reply = Reply { worldline, shard, slot, serial, outcome, body: &body };
        let frames: Vec<_> = Frames(&bytes).map(Result::unwrap).collect();
        let is_same = matches!(frames[..], [Frame::Request(a), Frame::Reply(b)] if a == request && b == reply);
        prop_assert!(is_same, "{frames:?}");
    }

    #[test]
    fn a_message_comes_back_as_it_was_sent(message in message()) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        let Some(Ok(Frame::Message(decoded))) = Frames(&bytes).next() else { panic!("not a message") };
        prop_assert_eq!(format!("{decoded:?}"), format!("{message:?}"));
    }

    #[test]
    fn a_stream_cut_anywhere_yields_exactly_its_whole_frames(frames in vec(frame(), 1..6), at: Index) {
        let bytes = frames.concat();
        let cut = at.index(bytes.len() + 1);
        let ends = (0..=frames.len()).map(|count| frames[..count].concat().len());
        prop_assert_eq!(whole_frames(&bytes[..cut], 4096).ok(), ends.filter(|&end| end <= cut).max());
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_length_alone(length in 4093..=u32::MAX) {
        let verdict = whole_frames(&length.to_le_bytes(), 4096);
        prop_assert!(matches!(verdict, Err(FrameError::Oversized(_))));
    }

    #[test]
    fn a_frame_of_any_kind_and_body_decodes_or_is_an_error(kind in 0..5u8, body in vec(prop_oneof![0..20u8, any::<u8>()], 0..120)) {
        let bytes = [&(body.len() as u32 + 1).to_le_bytes()[..], &[kind], &body].concat();
        prop_assert_eq!(Frames(&bytes).count(), 1);
    }

    #[test]
    fn decoding_damaged_frames_ends_at_the_first_error(
        frames in vec(frame(), 1..4), damage in vec(any::<(Index, u8)>(), 1..4),
    ) {
        let mut bytes = frames.concat();
        damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
        prop_assert!(Frames(&bytes).skip_while(Result::is_ok).count() <= 1);
    }

    #[test]
    fn a_token_gives_back_its_session(session in session(), receipt in option::of(any::<(u16, u64)>()), era: u32, progress: u64) {
        let receipt = receipt.map(|(shard, number)| (ShardId(shard), number));
        let point = Point { era: EraId(era), progress };
        let mut basis = Basis::default();
        basis.point = point;
        let text = Token::encode(&session, receipt, STAMP, basis, &KEY, NOW);
        prop_assert!(text.bytes().all(|byte| byte.is_ascii_graphic()));
        let token = Token::decode(text.as_bytes(), &KEY, TTL, NOW);
        prop_assert_eq!(token.map(|it| (it.session, it.stamp, it.receipt, it.basis.point)), Ok((session, STAMP, receipt, point)));
    }

    #[test]
    fn a_token_that_is_changed_cut_short_or_foreign_is_refused(session in session(), at: Index, flip in 1..=255u8) {
        let text = Token::encode(&session, None, STAMP, Basis::default(), &KEY, NOW).into_bytes();
        let mut changed = text.clone();
        *at.get_mut(&mut changed) ^= flip;
        let short = &text[..at.index(text.len())];
        for (text, key) in [(&changed[..], KEY), (short, KEY), (&text[..], TokenKey([8; 32]))] {
            prop_assert_eq!(Token::decode(text, &key, TTL, NOW), Err(BadToken::Invalid));
        }
    }
}

#[test]
fn a_token_ages_while_it_is_idle_and_then_expires() {
    let mut session = Session::new(SessionId(1));
    session.record(Edge { shard: ShardId(0), version: Version(1) }, 1, NOW.time);
    let text = Token::encode(&session, None, STAMP, Basis::default(), &KEY, NOW);
    let elsewhere = |idle_ms| {
        let now = Now { time: Time(0), wall: WallTime(NOW.wall.0 + idle_ms) };
        let token = Token::decode(text.as_bytes(), &KEY, TTL, now);
        token.map(|token| token.session.may_send(now.time, Duration::from_millis(900)))
    };
    assert_eq!([899, 900, 60_001].map(elsewhere), [Ok(true), Ok(false), Err(BadToken::Expired)]);
}

#[test]
fn a_reply_ages_truly_whichever_clock_ticks_while_each_command_runs() {
    // The wall clock ticks half a millisecond after the monotonic one.
    let at = |micros: u64| Now {
        time: Time(micros * 1000),
        wall: WallTime(NOW.wall.0 + (micros + 500) / 1000),
    };
    for phase in (0..1000).step_by(50) {
        let mut session = Session::new(SessionId(1));
        session.record(Edge { shard: ShardId(0), version: Version(1) }, 1, at(0).time);
        let mut text = Token::encode(&session, None, STAMP, Basis::default(), &KEY, at(0));
        for ms in 0..900 {
            let [begun, ended] = [0, 100].map(|micros| at(ms * 1000 + phase + micros));
            let Token { session, basis, .. } =
                Token::decode(text.as_bytes(), &KEY, TTL, begun).unwrap();
            let (.., age) = session.spans(begun.time).next().unwrap();
            assert!(ms.abs_diff(age.as_millis() as u64) <= 2, "{age:?} after {ms} ms");
            text = Token::encode(&session, None, STAMP, basis, &KEY, ended);
        }
    }
}

/// A gateway's clocks, `after` the start, if its wall clock is ahead by `error` TTLs. The cluster's
/// clock was started at `began`, by a leader whose wall clock was right.
fn clocks(began: Duration, after: Duration, error: i64) -> Clocks {
    let wall = |after: Duration| NOW.wall.0 + after.as_millis() as u64;
    let own = wall(after).saturating_add_signed(error * TTL.as_millis() as i64);
    let elapsed_ms = (after - began).as_millis() as u64;
    let cluster = Some(ClusterTime {
        began: WallTime(wall(began)),
        elapsed_ms,
        ahead_ms: 0,
        spread_ms: Some(0),
    });
    Clocks { own: Now { time: NOW.time + after, wall: WallTime(own) }, cluster }
}

fn is_good(made: Clocks, used: Clocks) -> bool {
    let text =
        Token::encode(&Session::new(SessionId(1)), None, STAMP, Basis::default(), &KEY, made);
    let token = Token::decode(text.as_bytes(), &KEY, TTL, used);
    token.inspect_err(|error| assert_eq!(*error, BadToken::Expired)).is_ok()
}

#[test]
fn a_token_lives_for_its_ttl_whatever_the_gateways_clocks_say() {
    let (start, too_long) = (Duration::ZERO, TTL + Duration::from_millis(1));
    for (makers, users) in [(0, 0), (-2, 0), (2, 0), (0, -2), (0, 2), (-2, 2)] {
        let made = clocks(start, start, makers);
        let outcomes = [start, TTL, too_long].map(|idle| is_good(made, clocks(start, idle, users)));
        assert_eq!(outcomes, [true, true, false], "{makers} {users}");
    }
}

#[test]
fn the_time_for_which_the_whole_cluster_was_stopped_ages_a_token() {
    for error in [0, -2] {
        let made = clocks(Duration::ZERO, Duration::ZERO, error);
        let outcomes = [TTL / 2, TTL * 2].map(|stop| is_good(made, clocks(stop, stop, 0)));
        assert_eq!(outcomes, [true, false], "{error}");
    }
}

#[test]
fn one_slow_wall_clock_does_not_keep_a_token_alive_after_a_stop() {
    let (made, stop) = (clocks(Duration::ZERO, Duration::ZERO, 0), TTL * 2);
    assert!(!is_good(made, clocks(stop, stop, -2)), "an expired token is taken");
}

#[test]
fn one_fast_wall_clock_does_not_end_a_token_after_a_stop() {
    let (made, stop) = (clocks(Duration::ZERO, Duration::ZERO, -2), TTL / 2);
    assert!(is_good(made, clocks(stop, stop, 2)));
}

/// The clocks of node `gateway` once a leader on node 0 has started a clock and heard every node.
/// Each node's wall clock is ahead by its number of TTLs.
fn started(after: Duration, errors: &[i64], gateway: usize) -> Clocks {
    let nows: Vec<_> = errors.iter().map(|&error| clocks(after, after, error).own).collect();
    let (time, mut walls) =
        (ClusterClock::start(nows[0]).read(nows[0].time), WallClocks::default());
    (0..)
        .zip(&nows)
        .for_each(|(node, now)| walls.note(now.time, NodeId(node), time.compare(now.wall)));
    Clocks {
        own: nows[gateway],
        cluster: walls.correct(nows[0].time, time, || false).or(Some(time)),
    }
}

/// Whether it is served, and whether it is refused. If neither, it waits.
fn verdict(made: Clocks, used: Clocks) -> (bool, bool) {
    let text =
        Token::encode(&Session::new(SessionId(1)), None, STAMP, Basis::default(), &KEY, made);
    (is_good(made, used), Token::has_expired(text.as_bytes(), &KEY, TTL, used))
}

#[test]
fn one_wrong_wall_clock_of_three_decides_nothing_before_a_stop_or_after_it() {
    let mut cases = vec![([0; 3], 0)];
    for (node, error, gateway) in (0..18).map(|n| (n % 3, [-3, 3][n / 3 % 2], n / 6)) {
        cases.push((std::array::from_fn(|it| if it == node { error } else { 0 }), gateway));
    }
    for (before, maker) in &cases {
        for (after, user) in &cases {
            let made = started(Duration::ZERO, before, *maker);
            let verdicts = [TTL, TTL + Duration::from_millis(1)]
                .map(|stop| verdict(made, started(stop, after, *user)));
            assert_eq!(verdicts, [(true, false), (false, true)], "{before:?} {after:?}");
        }
    }
}

#[test]
fn a_token_waits_while_too_few_wall_clocks_are_heard_to_judge_it() {
    let made = started(Duration::ZERO, &[0; 3], 0);
    let (served, refused, waits) = ((true, false), (false, true), (false, false));
    for (errors, expected) in [
        (&[0][..], [waits, waits]),
        (&[0, 0], [served, refused]),
        (&[0, 3], [waits, refused]),
        (&[0, -2], [served, waits]),
        // This one is before the token was made.
        (&[0, -3], [served, refused]),
    ] {
        for gateway in 0..errors.len() {
            let stops = [TTL / 2, TTL * 5 / 2];
            let verdicts = stops.map(|stop| verdict(made, started(stop, errors, gateway)));
            assert_eq!(verdicts, expected, "{errors:?}");
        }
    }
}

/// The token is written just then, for a command that was under way.
#[test]
fn a_wall_clock_that_dated_a_token_too_late_does_not_end_it_by_going_further_ahead() {
    let made = started(Duration::ZERO, &[0, 1], 0);
    for gateway in 0..2 {
        assert_eq!(verdict(made, started(TTL / 2, &[0, 3], gateway)), (false, false));
    }
}

#[test]
fn a_new_leader_whose_wall_clock_is_behind_dates_no_token_before_it_has_heard_the_nodes() {
    let (right, slow) = (started(Duration::ZERO, &[0; 3], 0), started(Duration::ZERO, &[-3], 0));
    let (now, told) = (right.own.time, slow.cluster.unwrap());
    let copy = right.cluster.map(|time| ClusterClock::showing(time, now));
    for (own, copy) in [(right.own, None), (slow.own, copy)] {
        let made = Clocks { own, cluster: Some(ClusterClock::follow(copy, told, now).read(now)) };
        let outcomes = [TTL, TTL * 2].map(|idle| is_good(made, clocks(Duration::ZERO, idle, 0)));
        assert_eq!(outcomes, [true, false]);
    }
}

#[test]
fn a_token_from_before_the_cluster_had_a_clock_goes_by_the_middle_wall_clock_too() {
    for error in [-3, 0, 3] {
        let verdicts =
            [TTL / 2, TTL * 2].map(|it| verdict(NOW.into(), started(it, &[error, 0, 0], 0)));
        assert_eq!(verdicts, [(true, false), (false, true)], "{error}");
    }
}
