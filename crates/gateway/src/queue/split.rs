//! Commands for several shards: the part that each runs, and how their replies make one.

use std::ops::Range;

use tidemark_command::reply::{Item, Malformed, Reader};
use tidemark_command::{Command, CrossSlot, encode_command, shard_of, slot_of};
use tidemark_dpr::ShardId;
use tidemark_dpr::probe::planted;

use super::sweep::Sweep;
use crate::command::Refusal;
use crate::thread::MAX_BACKLOG_BYTES;

pub struct Split {
    pub join: Join,
    /// Each part's shard, and where it is in `commands`.
    pub parts: Vec<(ShardId, Range<usize>)>,
    pub commands: Vec<u8>,
}

pub struct Join {
    parts: usize,
    rule: Rule,
}

enum Rule {
    Sum,
    /// Every part gives the same status.
    Any,
    /// By key, the part that has its value.
    Values(Vec<u16>),
    ClusterWide(Sweep),
}

impl Split {
    /// Every shard's part is a copy of the command, and they are all made at once.
    pub fn cluster_wide(sweep: Sweep) -> Result<Split, Refusal> {
        let max_bytes = MAX_BACKLOG_BYTES / sweep.shards().count();
        if sweep.command().len() > max_bytes {
            let why = format!("a cluster-wide command may have at most {max_bytes} bytes here");
            return Err(Refusal::Other(why + "; use a shorter pattern"));
        }
        let commands = sweep.command().to_vec();
        let parts: Vec<_> = sweep.shards().map(|shard| (shard, 0..commands.len())).collect();
        let join = Join { parts: parts.len(), rule: Rule::ClusterWide(sweep) };
        Ok(Split { join, parts, commands })
    }

    /// Each shard gets the same command with its own keys, in the order given.
    pub fn by_key(command: Command, shards: usize) -> Result<Split, Refusal> {
        let name = command.spec().name;
        let args: Vec<_> = command.args().collect();
        let (mut rule, step) = match name {
            "del" | "unlink" | "exists" | "touch" => (Rule::Sum, 1),
            "mget" => (Rule::Values(vec![0; args.len()]), 1),
            "mset" if args.len().is_multiple_of(2) => (Rule::Any, 2),
            "mset" => return Err(Refusal::arity(name)),
            _ => return Err(CrossSlot.into()),
        };
        let owner = |at: usize| (shard_of(slot_of(args[at]), shards), at);
        let mut keys: Vec<_> = (0..args.len()).step_by(step).map(owner).collect();
        keys.sort_unstable();
        let (mut parts, mut commands, mut words) = (Vec::new(), Vec::new(), vec![name.as_bytes()]);
        for group in keys.chunk_by(|a, b| a.0 == b.0) {
            words.truncate(1);
            for &(_, at) in group {
                words.extend_from_slice(&args[at..at + step]);
                if let Rule::Values(owners) = &mut rule {
                    owners[at] = parts.len() as u16;
                }
            }
            let start = commands.len();
            encode_command(&mut commands, &words);
            parts.push((group[0].0, start..commands.len()));
        }
        Ok(Split { join: Join { parts: parts.len(), rule }, parts, commands })
    }
}

impl Join {
    #[inline]
    pub fn parts(&self) -> usize {
        self.parts
    }

    pub fn is_cluster_wide(&self) -> bool {
        matches!(self.rule, Rule::ClusterWide(_))
    }

    /// The whole command's reply, encoded as a shard would, or why it has none.
    pub fn combine(
        self,
        outcomes: &[Result<&[u8], &Refusal>],
        is_write: bool,
    ) -> Result<Result<Vec<u8>, Refusal>, Malformed> {
        let is_error = |reply| matches!(Reader::new(reply).next(), Ok(Item::Error(_)));
        let results = outcomes.iter().filter_map(|outcome| outcome.ok());
        let results: Vec<_> = results.filter(|reply| !is_error(reply)).collect();
        let Some(&failure) = outcomes.iter().find(|outcome| outcome.ok().is_none_or(is_error))
        else {
            return self.rule.combine(&results).map(Ok);
        };
        let may_have_run = !results.is_empty() || outcomes.contains(&Err(&Refusal::InDoubt));
        Ok(match failure {
            _ if is_write && may_have_run && !planted("refuse a write that ran in part") => {
                Err(Refusal::InDoubt)
            }
            Ok(own_error) => Ok(own_error.to_vec()),
            Err(refusal) => Err(refusal.clone()),
        })
    }
}

impl Rule {
    fn combine(self, replies: &[&[u8]]) -> Result<Vec<u8>, Malformed> {
        let (mut whole, readers) = (Vec::new(), replies.iter().map(|reply| Reader::new(reply)));
        match self {
            Rule::Any => whole.extend_from_slice(replies[0]),
            Rule::Sum => {
                let count = |mut reader: Reader| match reader.next()? {
                    Item::Int(count) => Ok(count),
                    _ => Err(Malformed),
                };
                Item::Int(readers.map(count).sum::<Result<_, _>>()?).encode(&mut whole);
            }
            Rule::Values(owners) => {
                let mut readers: Vec<_> = readers.collect();
                readers.iter_mut().try_for_each(|reader| reader.next().map(drop))?;
                Item::Array(owners.len()).encode(&mut whole);
                for owner in owners {
                    whole.extend_from_slice(readers[usize::from(owner)].skip_value()?);
                }
            }
            Rule::ClusterWide(mut sweep) => {
                let mut steps = replies.iter().map(|reply| sweep.absorb(reply));
                whole = steps.find_map(Result::transpose).ok_or(Malformed)??;
            }
        }
        Ok(whole)
    }
}
