//! The store against a model made of standard maps, with a clock. The model knows one command for
//! each way that the structures can be changed or searched; Redis is the model for the rest.

use std::collections::{BTreeMap, VecDeque};

use proptest::prelude::{ProptestConfig, any, proptest};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidemark_command::Reply;

use super::generate::{Generator, templates};
use super::{Shard, bulk, encode, load};

const KNOWN: &str = "\
!set K V; !get K; !append K V; !incrby K I; !debit K I; !del K; !pexpire K T; !pttl K; !persist K
!hset K M V; !hset K M V; !hget K M; !hdel K M; !hlen K; !rpush K M; !lpush K M; !lpop K
!lrange K 0 -1; !zincrby K I M; !zincrby K I M; !zincrby K I M; !zincrby K 0 M; !zrem K M
!zrevrank K M; !zpopmin K; !zrevrange K 0 -1; !zcount K I I";

enum Value {
    String(String),
    Hash(BTreeMap<String, String>),
    List(VecDeque<String>),
    Zset(BTreeMap<String, i64>),
}

#[derive(Default)]
struct Model {
    keys: BTreeMap<String, (Value, Option<i64>)>,
}

fn count(n: usize) -> Reply {
    Reply::Int(n as i64)
}

fn in_order(zset: &BTreeMap<String, i64>) -> Vec<(i64, String)> {
    let mut all: Vec<_> = zset.iter().map(|(member, &score)| (score, member.clone())).collect();
    all.sort();
    all
}

impl Model {
    /// `None` for an error.
    fn run(&mut self, args: &[String], now_ms: i64) -> Option<Reply> {
        self.keys.retain(|_, (_, deadline)| deadline.is_none_or(|at| at > now_ms));
        let (name, args) = (args[0].as_str(), &args[1..]);
        match (name, args.first().and_then(|key| self.keys.get_mut(key))) {
            ("flushall" | "flushdb", _) => self.keys.clear(),
            ("set", _) => {
                _ = self.keys.insert(args[0].clone(), (Value::String(args[1].clone()), None))
            }
            ("del", _) => return Some(count(self.keys.remove(&args[0]).iter().len())),
            ("pttl", None) => return Some(Reply::Int(-2)),
            ("pttl", Some((_, at))) => return Some(Reply::Int(at.map_or(-1, |at| at - now_ms))),
            ("pexpire" | "persist" | "debit", None) if name != "debit" || args[1] == "0" => {
                return Some(count(0));
            }
            ("persist", Some((_, at))) => return Some(count(at.take().iter().len())),
            ("pexpire", Some((_, at))) => {
                *at = Some(now_ms + args[1].parse::<i64>().ok()?);
                return Some(count(1));
            }
            ("get", None) => return Some(Reply::Nil),
            ("debit", None) => return None,
            _ => return self.run_typed(name, &args[0], &args[1..]),
        }
        Some(Reply::Status("OK".into()))
    }

    fn run_typed(&mut self, name: &str, key: &str, args: &[String]) -> Option<Reply> {
        let empty = match name.as_bytes()[0] {
            b'h' => Value::Hash(BTreeMap::new()),
            b'l' | b'r' => Value::List(VecDeque::new()),
            b'z' => Value::Zset(BTreeMap::new()),
            _ => Value::String(if name == "append" { "" } else { "0" }.into()),
        };
        let (reply, is_empty) = match &mut self.keys.entry(key.into()).or_insert((empty, None)).0 {
            Value::String(text) => (Self::string(text, name, args), false),
            Value::Hash(hash) => (Self::hash(hash, name, args), hash.is_empty()),
            Value::List(list) => (Self::list(list, name, args), list.is_empty()),
            Value::Zset(zset) => (Self::zset(zset, name, args), zset.is_empty()),
        };
        if is_empty {
            self.keys.remove(key);
        }
        reply
    }

    fn string(text: &mut String, name: &str, args: &[String]) -> Option<Reply> {
        let old = text.parse::<i64>().ok().filter(|n| n.to_string() == *text);
        let amount = args.first().and_then(|amount| amount.parse::<i64>().ok());
        let new = match name {
            "get" => return Some(bulk(text)),
            "append" => {
                text.push_str(&args[0]);
                return Some(count(text.len()));
            }
            "incrby" => old?.checked_add(amount?)?,
            "debit" if (0..=old?).contains(&amount?) => old? - amount?,
            _ => return None,
        };
        *text = new.to_string();
        Some(Reply::Int(new))
    }

    fn hash(hash: &mut BTreeMap<String, String>, name: &str, args: &[String]) -> Option<Reply> {
        Some(match name {
            "hset" => count(1 - hash.insert(args[0].clone(), args[1].clone()).iter().len()),
            "hget" => hash.get(&args[0]).map_or(Reply::Nil, bulk),
            "hdel" => count(hash.remove(&args[0]).iter().len()),
            "hlen" => count(hash.len()),
            _ => return None,
        })
    }

    fn list(list: &mut VecDeque<String>, name: &str, args: &[String]) -> Option<Reply> {
        match name {
            "rpush" => list.push_back(args[0].clone()),
            "lpush" => list.push_front(args[0].clone()),
            "lpop" => return Some(list.pop_front().map_or(Reply::Nil, bulk)),
            "lrange" => return Some(Reply::Array(list.iter().map(bulk).collect())),
            _ => return None,
        }
        Some(count(list.len()))
    }

    fn zset(zset: &mut BTreeMap<String, i64>, name: &str, args: &[String]) -> Option<Reply> {
        let number = |at: usize| args[at].parse::<i64>().unwrap();
        let mut order = in_order(zset).into_iter();
        Some(match name {
            "zincrby" => {
                let score = zset.entry(args[1].clone()).or_default();
                *score += number(0);
                Reply::Double(*score as f64)
            }
            "zrem" => count(zset.remove(&args[0]).iter().len()),
            "zrevrank" => order.rev().position(|(_, m)| m == args[0]).map_or(Reply::Nil, count),
            "zrevrange" => Reply::Array(order.rev().map(|(_, member)| bulk(member)).collect()),
            "zcount" => count(order.filter(|(s, _)| (number(0)..=number(1)).contains(s)).count()),
            "zpopmin" => Reply::Array(order.next().map_or(vec![], |(score, member)| {
                zset.remove(&member);
                vec![bulk(member), Reply::Double(score as f64)]
            })),
            _ => return None,
        })
    }
}

/// Swaps the store for one that was loaded from its snapshot, under another seed.
fn reload(shard: &mut Shard, seed: u64) {
    let (mut cursor, mut snapshot) = (shard.begin_snapshot(), Vec::new());
    while !shard.store.snapshot_step(&mut cursor, &mut snapshot, 50) {}
    shard.store = load(seed, &[&snapshot]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(60))]

    #[test]
    fn replies_follow_the_model_through_expiry_undo_replay_and_reload(seed in any::<u64>()) {
        let mut rng = StdRng::seed_from_u64(seed);
        let (keys, members) = [(1, 300), (3, 20), (40, 5)][rng.random_range(0..3)];
        let time = |rng: &mut dyn rand::RngCore| rng.random_range(0..400);
        let generator = Generator { keys, members, time, templates: templates(KNOWN) };
        let (mut shard, mut model) = (Shard::new(seed), Model::default());
        for _ in 0..5000 {
            shard.now_ms += rng.random_range(0..2);
            let args = generator.command(&mut rng);
            let reply = Some(shard.execute(&encode(&args))).filter(|r| !matches!(r, Reply::Error(_)));
            assert_eq!(reply, model.run(&args, shard.now_ms as i64), "{args:?}");
            let (redo, undo) = shard.changes.seal();
            match rng.random_range(0..500) {
                0 => reload(&mut shard, rng.random()),
                1..20 => _ = shard.expire(3),
                20..100 => {
                    shard.store.undo(undo);
                    shard.store.apply(&redo).unwrap();
                }
                _ => {}
            }
        }
    }
}
