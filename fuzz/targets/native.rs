//! Any frames from a client to a worker: it answers in well-formed frames, and still serves others.

#![no_main]

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use tidemark_dpr::{
    Attempt, ClientId, ClusterId, Edge, Incarnation, SessionId, ShardId, Stamp, Version, WorldLine,
};
use tidemark_fuzz::{CLIENT_ID, Cluster, command_from};
use tidemark_proto::channels::{Channels, Role};
use tidemark_proto::{
    ClientToWorker, Event, Frames, Links, Message, ReplyLimit, Request, TokenClaim, Trust,
};

/// The low bits of the kind of a trunk's frame. The others are zero if it carries data.
const ENVELOPE: u8 = 4;

#[derive(Arbitrary, Debug)]
enum Act<'a> {
    Reconnect,
    Wait(u8),
    /// Makes the link a trunk, and says hello on a channel of it, which may be for another process.
    Channel(u8, Option<u8>),
    Bytes(&'a [u8]),
    /// Bytes with the right length in front.
    Frame(&'a [u8]),
    Request(Fields, &'a [u8]),
    /// Takes another id, which may be the gateway's, and may name another cluster.
    Hello(Option<u8>, Option<u8>),
    Received(u8, u16, u64),
}

#[derive(Arbitrary, Debug)]
struct Fields {
    shard: u8,
    slot: u16,
    serial: u64,
    after: Option<(u16, u64)>,
    /// Either any number, or a little above the first stamp.
    stamp: Result<u64, u16>,
    attempt: u8,
    reply_bytes: Option<u16>,
    token: Option<(u8, u64)>,
}

fn encode(fields: Fields, lines: &[u8], out: &mut Vec<u8>) {
    let Fields { shard, slot, serial, after, stamp, attempt, reply_bytes, token } = fields;
    let commands: Vec<u8> = lines.split(|&byte| byte == b'\n').flat_map(command_from).collect();
    let request = Request {
        worldline: WorldLine(1),
        shard: ShardId((shard % 3).into()),
        slot,
        serial,
        after: after.map(|(on, version)| Edge { shard: ShardId(on), version: Version(version) }),
        stamp: Stamp(stamp.unwrap_or_else(|ahead| (1 << 32) + u64::from(ahead))),
        attempt: [Attempt::First, Attempt::Again, Attempt::Retry][usize::from(attempt % 3)],
        start_by: match attempt & 24 {
            8 => tidemark_proto::StartBy::PASSED,
            24 => tidemark_proto::StartBy::CANCELLED,
            _ => tidemark_proto::StartBy::JUDGED,
        },
        asks_last_change: attempt >= 128,
        versions_waited: 0,
        is_plain: token.is_none() && attempt & 32 != 0,
        is_near_deadline: attempt & 64 != 0,
        reply_limit: reply_bytes.map_or(ReplyLimit::NONE, |it| ReplyLimit::at_least(it.into())),
        token: token.map(|(id, number)| TokenClaim {
            session: SessionId(id.into()),
            number,
            made_in: WorldLine(1),
        }),
        commands: &commands,
    };
    request.encode(out);
}

fn hear(cluster: &mut Cluster, event: Event) {
    cluster.worker.handle_event(cluster.now, event);
}

/// What a new trunk begins with, if it has one channel.
fn trunk_with(frames: &[u8], to: Option<Incarnation>) -> Vec<u8> {
    let mut links = Links::default();
    let channel = links.connect_through(([127, 0, 0, 1], 1).into(), to);
    links.out(channel).extend(frames);
    Channels::new(Role::Multiplexer).send(&mut links);
    std::mem::take(links.poll_output().expect("it has dialled").1)
}

fuzz_target!(|acts: Vec<Act>| {
    let (mut cluster, mut open) = (Cluster::serving(), None);
    for act in acts {
        let mut out = Vec::new();
        let link = *open.get_or_insert_with(|| {
            let link = cluster.worker.links().accept();
            hear(&mut cluster, Event::Accepted(link, Trust::Client));
            ClientToWorker::Hello { client: ClientId(1), cluster: None }.encode(&mut out);
            link
        });
        match act {
            Act::Reconnect if cluster.worker.links().forget(link) => {
                hear(&mut cluster, Event::Closed(link));
            }
            Act::Reconnect => {}
            Act::Wait(ms) => cluster.wait_ms(ms.into()),
            Act::Channel(number, to) => {
                let mut hello = Vec::new();
                ClientToWorker::Hello { client: ClientId(number.into()), cluster: None }
                    .encode(&mut hello);
                out = trunk_with(&hello, to.map(|it| Incarnation(it.into())));
            }
            Act::Bytes(bytes) => out.extend(bytes),
            Act::Frame(body) => out.extend((body.len() as u32).to_le_bytes().iter().chain(body)),
            Act::Request(fields, lines) => encode(fields, lines, &mut out),
            Act::Hello(client, cluster) => {
                let client = client.map_or(CLIENT_ID, |it| ClientId(it.into()));
                let cluster = cluster.map(|it| ClusterId(it.into()));
                ClientToWorker::Hello { client, cluster }.encode(&mut out);
            }
            Act::Received(shard, slot, serial) => {
                ClientToWorker::Received { shard: ShardId(shard.into()), slot, serial }
                    .encode(&mut out);
            }
        }
        hear(&mut cluster, Event::Received(link, out.into()));
        cluster.settle();
        open.take_if(|link| !cluster.worker.links().is_open(*link));
    }
    cluster.assert_healthy();
    let mut unread = &cluster.overheard[..];
    while let Some(length) = unread.first_chunk().map(|it| 4 + u32::from_le_bytes(*it) as usize) {
        let frame = unread.split_off(..length).expect("frames are whole");
        let is_envelope = frame[4] & 7 == ENVELOPE;
        let is_data = frame[4] == ENVELOPE;
        let frames = if is_data { &frame[7..] } else { frame };
        assert!((is_envelope && !is_data) || Frames(frames).all(|frame| frame.is_ok()));
    }
});
