//! What is encoded comes back the same, and no bytes make a decoder panic.

use std::time::Duration;

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tidemark_dpr::{
    Attempt, ClientId, ClusterId, Edge, Now, Session, SessionId, ShardId, Stamp, Time, Version,
    WallTime, WorldLine,
};
use tidemark_proto::{
    BadToken, Basis, Busy, Change, ClientToWorker, Date, EraId, Feed, Frame, FrameError, Frames,
    Made, Message, OperatorToCoordinator, Outcome, Point, Release, Reply, ReplyLimit, Request,
    Revision, Settings, Step, Token, TokenClaim, TokenKey, TrustedToWorker, Uptime, WorkerToClient,
    whole_frames,
};

const KEY: TokenKey = TokenKey([7; 32]);
const TTL: Duration = Duration::from_secs(60);
const DATE: Date = Date(77_000);
const STAMP: Stamp = Stamp(1 << 40);
const NOW: Now = Now { time: Time(5_000_000_000), wall: WallTime(1_800_000_000_000) };

fn edge() -> impl Strategy<Value = Edge> {
    (any::<u16>(), 1..1u64 << 48).prop_map(|(s, v)| Edge { shard: ShardId(s), version: Version(v) })
}

prop_compose! {
    fn request()(
        (worldline, shard, serial, stamp, is_plain) in any::<(u32, u16, u64, u64, bool)>(),
        slot in 0..tidemark_dpr::MAX_SLOTS as u16,
        after in option::of(edge()),
        attempt in select(&[Attempt::First, Attempt::Again, Attempt::Retry][..]),
        (asks_last_change, is_near_deadline, versions_waited) in (any::<bool>(), any::<bool>(), 0..=Request::MAX_VERSIONS_WAITED),
        reply_limit in any::<u32>().prop_map(|it| ReplyLimit::at_least(1 << (it % 32))),
        start_by in any::<u64>().prop_map(|it| tidemark_proto::StartBy::at(tidemark_proto::Moment(it >> 16))),
        claim in option::of(any::<(u128, u64, u32)>()),
        commands in vec(any::<u8>(), 0..80),
    ) -> Request<'static> {
        let token = claim.map(|(id, number, made_in)| TokenClaim { session: SessionId(id), number, made_in: WorldLine(made_in) });
        let (worldline, shard, stamp) = (WorldLine(worldline), ShardId(shard), Stamp(stamp));
        let commands = commands.leak();
        Request { worldline, shard, slot, serial, after, stamp, attempt, start_by, asks_last_change, versions_waited, is_near_deadline, is_plain: is_plain && token.is_none(), reply_limit, token, commands }
    }
}

fn outcome() -> impl Strategy<Value = Outcome> {
    let refusals = &[
        Outcome::Busy(Busy::NotServing),
        Outcome::Deferred,
        Outcome::OutOfMemory,
        Outcome::Refused,
        Outcome::Doubted,
        Outcome::Stale,
        Outcome::Invalid,
        Outcome::Cancelled,
        Outcome::Late { now: tidemark_proto::Moment(7), is_kept: false },
        Outcome::Late { now: tidemark_proto::Moment(1 << 40), is_kept: true },
    ][..];
    prop_oneof![
        select(refusals),
        any::<u32>().prop_map(Outcome::TooLong),
        any::<u64>().prop_map(|version| Outcome::Ran(Version(version)))
    ]
}

fn to_client() -> impl Strategy<Value = WorkerToClient> {
    let step = |(revision, cut): (u64, Vec<u64>)| {
        let changes = vec![Change::Cut(cut.into_iter().map(Version).collect())];
        let step = Step { revision: Revision(revision), changes, fenced: WorldLine(1) };
        WorkerToClient::Feed(Feed::Step(step))
    };
    prop_oneof![
        any::<String>().prop_map(WorkerToClient::Refused),
        (any::<u64>(), vec(prop_oneof![0..3u64, any::<u64>()], 0..40)).prop_map(step),
    ]
}

fn from_trusted() -> impl Strategy<Value = TrustedToWorker> {
    let release = |(worldline, shard, id, number)| {
        let (worldline, shard, session) = (WorldLine(worldline), ShardId(shard), SessionId(id));
        Release { worldline, shard, session, number }
    };
    vec(any::<(u32, u16, u128, u64)>().prop_map(release), 0..4).prop_map(TrustedToWorker::Release)
}

fn assert_comes_back<M: Message + std::fmt::Debug>(message: &M) {
    let frame = message.to_frame();
    let decoded: M = Frames(&frame).next_message().expect("it is of this kind");
    assert_eq!(format!("{decoded:?}"), format!("{message:?}"));
    assert!(Frames(&frame).next_message::<OperatorToCoordinator>().is_none());
}

fn from_client() -> impl Strategy<Value = ClientToWorker> {
    prop_oneof![
        any::<(u128, Option<u128>)>().prop_map(|(client, cluster)| ClientToWorker::Hello {
            client: ClientId(client),
            cluster: cluster.map(ClusterId)
        }),
        any::<u64>().prop_map(ClientToWorker::Confirm),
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
        from_client().prop_map(|message| written(|out| message.encode(out))),
        from_trusted().prop_map(|message| written(|out| message.encode(out))),
        to_client().prop_map(|message| written(|out| message.encode(out))),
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
    fn a_message_comes_back_as_it_was_sent(a in from_client(), b in from_trusted(), c in to_client()) {
        assert_comes_back(&a);
        assert_comes_back(&b);
        assert_comes_back(&c);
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
        let text = Token::encode(&session, receipt, (STAMP, DATE), basis, &KEY, NOW);
        prop_assert!(text.bytes().all(|byte| byte.is_ascii_graphic()));
        let token = Token::decode(text.as_bytes(), &KEY, NOW);
        prop_assert_eq!(token.map(|it| (it.session, it.stamp, it.made, it.receipt, it.basis.point)), Ok((session, STAMP, Made::At(DATE), receipt, point)));
    }

    #[test]
    fn a_token_that_is_changed_cut_short_or_foreign_is_refused(session in session(), at: Index, flip in 1..=255u8) {
        let text = Token::encode(&session, None, (STAMP, DATE), Basis::default(), &KEY, NOW).into_bytes();
        let mut changed = text.clone();
        *at.get_mut(&mut changed) ^= flip;
        let short = &text[..at.index(text.len())];
        for (text, key) in [(&changed[..], KEY), (short, KEY), (&text[..], TokenKey([8; 32]))] {
            prop_assert_eq!(Token::decode(text, &key, NOW), Err(BadToken::Invalid));
        }
    }
}

#[test]
fn a_tokens_replies_age_while_it_is_idle() {
    let mut session = Session::new(SessionId(1));
    session.record(Edge { shard: ShardId(0), version: Version(1) }, 1, NOW.time);
    let text = Token::encode(&session, None, (STAMP, DATE), Basis::default(), &KEY, NOW);
    let elsewhere = |idle_ms| {
        let now = Now { time: Time(0), wall: WallTime(NOW.wall.0 + idle_ms) };
        let token = Token::decode(text.as_bytes(), &KEY, now);
        token.map(|token| token.session.may_send(now.time, Duration::from_millis(900)))
    };
    assert_eq!([899, 900, 60_001].map(elsewhere), [Ok(true), Ok(false), Ok(false)]);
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
        let mut text = Token::encode(&session, None, (STAMP, DATE), Basis::default(), &KEY, at(0));
        for ms in 0..900 {
            let [begun, ended] = [0, 100].map(|micros| at(ms * 1000 + phase + micros));
            let Token { session, basis, .. } = Token::decode(text.as_bytes(), &KEY, begun).unwrap();
            let (.., age) = session.spans(begun.time).next().unwrap();
            assert!(ms.abs_diff(age.as_millis() as u64) <= 2, "{age:?} after {ms} ms");
            text = Token::encode(&session, None, (STAMP, DATE), basis, &KEY, ended);
        }
    }
}

fn settings(session_ttl: Duration) -> Settings {
    Settings { shards: 1, copies: 1, max_loss: TTL, session_ttl, lease: TTL }
}

#[test]
fn raising_the_ttl_brings_no_token_back() {
    let uptime = Uptime::default().advanced_by(3 * TTL, &settings(TTL));
    assert!(uptime.horizon > Date(0) + TTL);
    assert_eq!(uptime.advanced_by(TTL, &settings(10 * TTL)).horizon, uptime.horizon);
}

#[test]
fn an_earlier_releases_token_keeps_its_age_through_the_upgrade_and_one_fast_clock_does_not_end_it()
{
    // In quarters of the TTL: its age by the coordinator's clock and by the reader's, and the uptime since.
    let is_good = |coordinators: u32, readers: u32, served: u32| {
        let wall = |quarters: u32| WallTime(NOW.wall.0 + (TTL / 4 * quarters).as_millis() as u64);
        let mut uptime = Uptime::default();
        uptime.begin(wall(coordinators), &settings(TTL));
        uptime.begin(wall(1000), &settings(TTL));
        if served > 0 {
            uptime = uptime.advanced_by(TTL / 4 * served, &settings(TTL));
        }
        uptime.date_of(Made::Earlier(NOW.wall), wall(readers)) >= uptime.horizon
    };
    assert_eq!([is_good(4, 4, 0), is_good(5, 5, 0)], [true, false]);
    assert_eq!([is_good(2, 4, 2), is_good(2, 5, 3)], [true, false]);
    assert_eq!([is_good(99, 2, 0), is_good(2, 99, 0)], [true, true]);
    assert!(!is_good(0, 0, 5), "slow clocks keep it for one TTL at most");
}

proptest! {
    /// The token is dated as late as its view allows, and is judged by a view that lacks the last step.
    #[test]
    fn a_token_is_refused_before_its_receipt_may_be_dropped(
        ttl_s in prop_oneof![1..100u64, 1..366 * 86_400u64],
        served_ms in 0..1u64 << 40,
    ) {
        let settings = settings(Duration::from_secs(ttl_s));
        let stamped = Uptime::default().advanced_by(Duration::from_millis(served_ms), &settings);
        let date = stamped.now + settings.max_view_lag();
        let judged = stamped.advanced_by(settings.retention() - settings.uptime_step(), &settings);
        prop_assert!(date < judged.horizon);
    }
}
