//! The `CLUSTER` command. Each worker is a master with no replica.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use tidemark_command::SLOTS;
use tidemark_dpr::ShardId;
use tidemark_proto::{Phase, View, WorkerId};

use crate::command::{Address, Keyword, Port, Refusal, Start};
use crate::conversation::Conversation;
use crate::conversation::dispatch::Step;
use crate::resp::Writer;
use crate::thread::{Touch, Turn};

const SEED_ID: &str = "0000000000000000000000000000000000000000";

struct Master {
    id: String,
    address: SocketAddr,
    slots: Vec<RangeInclusive<usize>>,
}

/// Forty hexadecimal digits, which stay the same when the worker restarts.
fn id_of(view: &View, worker: WorkerId) -> String {
    let name = format!("{:?} {worker}", view.cluster);
    blake3::hash(name.as_bytes()).to_hex()[..40].to_owned()
}

fn slots_of(view: &View, shard: ShardId) -> RangeInclusive<usize> {
    let first_slot = |index: usize| (index * SLOTS).div_ceil(view.settings.shards);
    first_slot(shard.index())..=first_slot(shard.index() + 1) - 1
}

fn masters(view: &View, port: Port) -> BTreeMap<WorkerId, Master> {
    let mut masters: BTreeMap<_, _> = (view.layout.members())
        .map(|(worker, member)| {
            let (id, address) = (id_of(view, worker), port.at_worker(member.address));
            (worker, Master { id, address, slots: Vec::new() })
        })
        .collect();
    for shard in ShardId::all(view.settings.shards) {
        let Some(master) = masters.get_mut(&view.layout.owner(shard)) else { continue };
        let (start, end) = slots_of(view, shard).into_inner();
        let joined = master.slots.pop_if(|last| last.end() + 1 == start);
        let start = joined.map_or(start, |last| *last.start());
        master.slots.push(start..=end);
    }
    // A node that has been drained may be gone, and some clients connect to every master.
    masters.retain(|worker, master| {
        !master.slots.is_empty() || !view.layout.nodes[&worker.node].is_draining
    });
    masters
}

impl Conversation {
    pub fn cluster_command(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        turn.need_view(|| Refusal::CannotKnow)?;
        if turn.gaps.touch != Touch::Out && args[0].eq_ignore_ascii_case(b"SLOTS") {
            self.note_listing(turn);
        }
        let (view, me) = (turn.view(), turn.home.map(|home| home.worker));
        let (is_lost, is_cluster) = (turn.gaps.touch == Touch::Out, self.cluster_client.is_some());
        let called = self.cluster_client.as_ref().and_then(|client| client.called);
        let (port, mut reply) = (self.port, self.reply());
        match (Keyword::of(args[0]).bytes(), &args[1..]) {
            (b"SLOTS", []) if is_lost && !is_cluster => return Err(Refusal::CannotKnow.into()),
            (b"SLOTS" | b"SHARDS" | b"NODES", []) if is_lost => {
                return Err(Refusal::OutOfTouch.into());
            }
            (b"SLOTS", []) => write_slots(&mut reply, &masters(view, port)),
            (b"SHARDS", []) => write_shards(&mut reply, &masters(view, port)),
            (b"NODES", []) => {
                let seed = called.filter(|_| me.is_none()).map(|address| seed(view, address));
                reply.text(&(nodes(view, &masters(view, port), me) + &seed.unwrap_or_default()));
            }
            (b"INFO", []) => _ = reply.text(&info(view, &masters(view, port), me, is_lost)),
            (b"MYID", []) => {
                reply.bulk(me.map_or_else(|| SEED_ID.to_owned(), |worker| id_of(view, worker)));
            }
            _ => return Err(Refusal::subcommand("CLUSTER", args[0]).into()),
        }
        Ok(Step::Taken)
    }

    /// The first and last slot of each shard that is out of service. A client that shares connections
    /// keeps the calls for those apart, or all others would wait behind them.
    pub fn list_down_slots(&mut self, turn: &Turn) -> Start<Step> {
        if turn.core.view().is_none() || turn.gaps.touch == Touch::Out {
            return Err(Refusal::CannotKnow.into());
        }
        let shards = ShardId::all(turn.view().settings.shards);
        let down = Vec::from_iter(shards.filter(|&shard| turn.core.server_of(shard).is_none()));
        let mut reply = self.reply();
        reply.array(2 * down.len());
        for shard in down {
            let (first, last) = slots_of(turn.view(), shard).into_inner();
            reply.int(first).int(last);
        }
        Ok(Step::Taken)
    }
}

fn write_slots(reply: &mut Writer, masters: &BTreeMap<WorkerId, Master>) {
    let ranges = masters.values().flat_map(|it| it.slots.iter().map(move |slots| (slots, it)));
    let mut ranges: Vec<_> = ranges.collect();
    ranges.sort_by_key(|(slots, _)| slots.start());
    reply.array(ranges.len());
    for (slots, Master { id, address, .. }) in ranges {
        reply.array(3).int(*slots.start()).int(*slots.end());
        reply.array(4).bulk(address.ip().to_string()).int(address.port()).bulk(id).map(0);
    }
}

fn write_shards(reply: &mut Writer, masters: &BTreeMap<WorkerId, Master>) {
    reply.array(masters.len());
    for Master { id, address, slots } in masters.values() {
        reply.map(2).bulk("slots").array(2 * slots.len());
        slots.iter().for_each(|slots| _ = reply.int(*slots.start()).int(*slots.end()));
        let ip = address.ip().to_string();
        reply.bulk("nodes").array(1).map(7).bulk("id").bulk(id).bulk("port").int(address.port());
        reply.bulk("ip").bulk(&ip).bulk("endpoint").bulk(&ip).bulk("role").bulk("master");
        reply.bulk("replication-offset").int(0).bulk("health").bulk("online");
    }
}

/// GLIDE scans a master again if this has changed meanwhile, as it must if that has become the oldest master.
fn epoch_of(view: &View, worker: Option<WorkerId>) -> u8 {
    1 + u8::from(worker == Some(view.oldest_master()))
}

fn nodes(view: &View, masters: &BTreeMap<WorkerId, Master>, me: Option<WorkerId>) -> String {
    let mut text = String::new();
    for (&worker, Master { id, address, slots }) in masters {
        let (address, myself) =
            (Address(*address), if me == Some(worker) { "myself," } else { "" });
        let epoch = epoch_of(view, Some(worker));
        let _ = write!(text, "{id} {address}@0 {myself}master - 0 0 {epoch} connected");
        slots.iter().for_each(|slots| _ = write!(text, " {}-{}", slots.start(), slots.end()));
        text.push('\n');
    }
    text
}

/// Tools expect a line for the node that they ask. A seed answers for the whole cluster, as the oldest master
/// does, so it calls itself that one's replica. Clients then do not add the two up.
fn seed(view: &View, address: SocketAddr) -> String {
    let (address, oldest) = (Address(address), view.oldest_master());
    let (master, epoch) = (id_of(view, oldest), epoch_of(view, Some(oldest)));
    format!("{SEED_ID} {address}@0 myself,slave {master} 0 0 {epoch} connected\n")
}

fn info(
    view: &View,
    masters: &BTreeMap<WorkerId, Master>,
    me: Option<WorkerId>,
    is_lost: bool,
) -> String {
    let ranges = masters.values().flat_map(|master| master.slots.iter().cloned());
    let assigned: usize = ranges.map(Iterator::count).sum();
    let is_out =
        |&shard: &ShardId| matches!(view.layout.shards[shard.index()].phase, Phase::Loading(_));
    let out = ShardId::all(view.settings.shards).filter(is_out);
    let failed: usize = out.map(|shard| slots_of(view, shard).count()).sum();
    let ok = assigned.saturating_sub(failed);
    let state = if assigned == SLOTS && !is_lost { "ok" } else { "fail" };
    let (highest, epoch) = (epoch_of(view, Some(view.oldest_master())), epoch_of(view, me));
    let (known, size) = (masters.len(), masters.values().filter(|it| !it.slots.is_empty()).count());
    format!(
        "cluster_state:{state}\r\ncluster_slots_assigned:{assigned}\r\ncluster_slots_ok:{ok}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:{failed}\r\ncluster_known_nodes:{known}\r\n\
         cluster_size:{size}\r\ncluster_current_epoch:{highest}\r\ncluster_my_epoch:{epoch}\r\n"
    )
}
