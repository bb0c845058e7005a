//! Keeps a run from overwriting a cluster's real data, whose keys may well have the same names.
//!
//! A run that finds the cluster empty leaves a marker. Later runs accept a marked cluster for as
//! long as every key in it has a name that the generator could have given.

use anyhow::{Context, Result, bail};
use tidemark_command::reply::Item;
use tidemark_dpr::ShardId;

use crate::bulk::Bulk;
use crate::keys::is_generated;
use crate::model::Replies;
use crate::random::Stripe;
use crate::target::Target;

const OWN_PREFIX: &[u8] = b"bench:";
const MARKER: &[u8] = b"bench:marker";

/// Looks through this stripe of the shards, and fails at the first key that is someone else's.
pub fn refuse_other_data(target: &impl Target, stripe: Stripe) -> Result<()> {
    let is_marked = ask_about_marker(target, &[b"EXISTS", MARKER])? == Some(1);
    let (mut link, shards) = (target.connect()?, target.topology().shards());
    let start = |shard| (ShardId(shard as u16), b"0".to_vec());
    let mut cursors: Vec<_> = stripe.iter(shards as u32).map(start).collect();
    while !cursors.is_empty() {
        let asked = std::mem::take(&mut cursors);
        let mut bulk = Bulk::new(&mut link, shards, |shard, reply: &[u8]| {
            let (cursor, keys) = read_page(reply).context("the cluster's keys cannot be listed")?;
            let is_own =
                |key: &[u8]| key.starts_with(OWN_PREFIX) || (is_marked && is_generated(key));
            if let Some(key) = keys.into_iter().find(|key| !is_own(key)) {
                bail!(
                    "this cluster holds other data, such as the key \"{}\", and a run overwrites keys \
                     named gold:, inv:, state:, board: and queue:; use an empty cluster, or --overwrite",
                    key[..key.len().min(80)].escape_ascii()
                );
            }
            cursors.extend((cursor != b"0").then(|| (shard, cursor.to_vec())));
            Ok(())
        });
        for (shard, cursor) in asked {
            bulk.push(shard, shard, &[b"SCAN", &cursor, b"COUNT", b"20000"])?;
        }
        bulk.finish()?;
    }
    Ok(())
}

pub fn leave_marker(target: &impl Target) -> Result<()> {
    ask_about_marker(target, &[b"SETNX", MARKER, b"written by `tidemark bench`"]).map(drop)
}

/// Gives the command's integer reply, once that is committed.
fn ask_about_marker(target: &impl Target, command: &[&[u8]]) -> Result<Option<i64>> {
    let (mut link, topology, mut answer) = (target.connect()?, target.topology(), None);
    loop {
        let mut bulk = Bulk::new(&mut link, topology.shards(), |(), reply: &[u8]| {
            answer = Replies::new(reply).int();
            Ok(())
        });
        bulk.push(topology.shard_of(MARKER), (), command)?;
        if bulk.finish()? {
            return Ok(answer);
        }
    }
}

fn read_page(reply: &[u8]) -> Option<(&[u8], Vec<&[u8]>)> {
    let mut reply = Replies::new(reply);
    let (Item::Array(2), Item::Bulk(cursor), Item::Array(count)) =
        (reply.item()?, reply.item()?, reply.item()?)
    else {
        return None;
    };
    Some((cursor, (0..count).map(|_| reply.bulk()).collect::<Option<_>>()?))
}
