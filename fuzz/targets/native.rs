//! Any frames from a client to a worker: it answers in well-formed frames, and still serves others.

#![no_main]

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use tidemark_dpr::{
    Attempt, ClientId, ClusterId, Edge, SessionId, ShardId, Stamp, Version, WorldLine,
};
use tidemark_fuzz::{CLIENT_ID, Cluster, command_from};
use tidemark_proto::trunk::{Channel, Trunks, split};
use tidemark_proto::{
    ClientToWorker, Event, Frames, Message, ReplyLimit, Request, TokenClaim, Trust,
};

#[derive(Arbitrary, Debug)]
enum Act<'a> {
    Reconnect,
    Wait(u8),
    /// Makes the link a trunk, and says hello on a channel of it.
    Channel(u8),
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
        asks_last_change: attempt >= 128,
        versions_waited: 0,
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

fn hear(cluster: &mut Cluster, trunks: &mut Trunks, event: Event) {
    let mut events = vec![event];
    trunks.receive(cluster.worker.links(), &mut events);
    cluster.worker.handle_events(cluster.now, &events);
    trunks.send(cluster.worker.links());
}

fuzz_target!(|acts: Vec<Act>| {
    let (mut cluster, mut open) = (Cluster::serving(), None);
    let mut trunks = Trunks::default();
    for act in acts {
        let mut out = Vec::new();
        let link = *open.get_or_insert_with(|| {
            let link = cluster.worker.links().accept();
            hear(&mut cluster, &mut trunks, Event::Accepted(link, Trust::Client));
            ClientToWorker::Hello { client: ClientId(1), cluster: None }.encode(&mut out);
            link
        });
        match act {
            Act::Reconnect if cluster.worker.links().forget(link) => {
                hear(&mut cluster, &mut trunks, Event::Closed(link));
            }
            Act::Reconnect => {}
            Act::Wait(ms) => cluster.wait_ms(ms.into()),
            Act::Channel(number) => {
                let mut hello = Vec::new();
                ClientToWorker::Hello { client: ClientId(number.into()), cluster: None }
                    .encode(&mut hello);
                out.clear();
                Channel((number % 4).into()).carry(&hello, &mut out);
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
        hear(&mut cluster, &mut trunks, Event::Received(link, out.into()));
        cluster.settle();
        open.take_if(|link| !cluster.worker.links().is_open(*link));
    }
    cluster.assert_healthy();
    for carried in split(&cluster.overheard, &mut Channel::default()) {
        assert!(Frames(carried.frames).all(|frame| frame.is_ok()));
    }
});
