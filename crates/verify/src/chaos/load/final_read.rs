//! The end of a run: a write to every shard, to show that it commits, and a read of every key.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidemark_client::{Answer, Call, Completion, Failure, Mode, Reactor};
use tidemark_dpr::ShardId;

use super::native::{record, replies};
use super::{SETTLE_TIMEOUT, Shared, Target};
use crate::history::{Ask, FinalRead, Key, Outcome, SessionKind, SessionLog, Words, Workload};

const KEYS_PER_REQUEST: usize = 64;
/// Once every shard serves, any chain that takes longer is read half done, and breaks promise 8.
const TIME_TO_END_CHAINS: Duration = Duration::from_secs(2);

pub fn run(shared: &Shared) -> Result<(Vec<SessionLog>, Vec<FinalRead>)> {
    let mut reader =
        Reader { reactor: shared.target.connect()?, deadline: Instant::now() + SETTLE_TIMEOUT };
    let probes = reader.probe(shared)?;
    if shared.workload.has_chains() {
        std::thread::sleep(TIME_TO_END_CHAINS);
    }
    // An attempt that nobody waits for may still be on its way. If two passes agree, there was a
    // moment between them at which every key had these values.
    let keys = shared.workload.keys();
    let mut previous = None;
    loop {
        let pass = reader.read(&shared.workload, &keys)?;
        if let Some(reads) = previous.filter(|reads| Some(reads) == pass.as_ref()) {
            return Ok((probes, reads));
        }
        previous = pass;
    }
}

/// Reads a run's keys from a cluster of any shape that nobody writes to.
pub fn read_restored(target: &Target, workload: &Workload) -> Result<Vec<FinalRead>> {
    let mut reader =
        Reader { reactor: target.connect()?, deadline: Instant::now() + SETTLE_TIMEOUT };
    reader.read(workload, &workload.keys())?.context("the restored cluster rolled back")
}

struct Reader {
    /// A request's tag is its index, and whether it is now waiting to be committed.
    reactor: Reactor<(usize, bool)>,
    deadline: Instant,
}

/// A request's result, and then, if it was answered, that of waiting for it to be committed.
type Fate = (Result<Answer, Failure>, Option<Result<Answer, Failure>>);

impl Reader {
    fn probe(&mut self, shared: &Shared) -> Result<Vec<SessionLog>> {
        let workload = &shared.workload;
        let (mut logs, mut shards) =
            (Vec::new(), ShardId::all(workload.shards()).collect::<Vec<_>>());
        while !shards.is_empty() {
            let ops: Vec<_> = shards.drain(..).map(|shard| workload.draw_write(shard)).collect();
            let sent = shared.now();
            let fates =
                self.commit(ops.iter().map(|&op| (op.shard, vec![workload.command(op)])))?;
            let now = shared.now();
            for (op, (result, wait)) in ops.into_iter().zip(fates) {
                let mut log = SessionLog::new(SessionKind::Native);
                record(&shared.workload, &mut log, sent, now, &[op], &result);
                if let Some(Ok(_)) = wait {
                    log.record(
                        sent,
                        now,
                        Ask::Info,
                        Outcome::Progress { committed: 1, issued: Some(1) },
                    );
                } else {
                    wait.inspect(|wait| record(&shared.workload, &mut log, sent, now, &[], wait));
                    shards.push(op.shard);
                }
                logs.push(log);
            }
        }
        Ok(logs)
    }

    /// `None` if a rollback took some of it.
    fn read(&mut self, workload: &Workload, keys: &[Key]) -> Result<Option<Vec<FinalRead>>> {
        let of_shards = keys.chunk_by(|a, b| a.shard == b.shard);
        let chunks = of_shards.flat_map(|keys| keys.chunks(KEYS_PER_REQUEST));
        let commands = |keys: &[Key]| keys.iter().map(|&key| workload.final_read(key)).collect();
        let shards = self.reactor.core().view().expect("it connected with one").settings.shards;
        let request = |keys: &[Key]| (workload.shard_among(keys[0], shards), commands(keys));
        let fates = self.commit(chunks.clone().map(request))?;
        let mut reads = Vec::new();
        for (keys, fate) in chunks.zip(fates) {
            let (Ok(answer), Some(Ok(_))) = fate else { return Ok(None) };
            reads.extend(
                keys.iter().zip(replies(&answer)).map(|(&key, reply)| FinalRead::new(key, &reply)),
            );
        }
        Ok(Some(reads))
    }

    /// Runs each request in a session of its own.
    fn commit(
        &mut self,
        requests: impl Iterator<Item = (ShardId, Vec<Words>)>,
    ) -> Result<Vec<Fate>> {
        let mut fates: Vec<Fate> = Vec::new();
        for (shard, words) in requests {
            let mut commands = Vec::new();
            words.iter().for_each(|words| words.encode(&mut commands));
            let operations = words.len() as u32;
            let call =
                Call { shard, commands: &commands, operations, mode: Mode::Native, deadline: None };
            let (now, session) = (self.reactor.now(), self.reactor.core().new_session());
            self.reactor.core().submit(now, session, call, (fates.len(), false));
            fates.push((Err(Failure::InDoubt), None));
        }
        let mut open = fates.len();
        while open > 0 {
            ensure!(Instant::now() < self.deadline, "{open} requests were not committed in time");
            self.reactor.turn(Some(SETTLE_TIMEOUT / 1000))?;
            while let Some(Completion { session, tag, result }) =
                self.reactor.core().poll_completion()
            {
                let (index, was_wait) = tag;
                if !was_wait && result.is_ok() {
                    let now = self.reactor.now();
                    self.reactor.core().wait_committed(now, session, None, (index, true));
                } else {
                    open -= 1;
                }
                if was_wait { fates[index].1 = Some(result) } else { fates[index].0 = result }
            }
        }
        Ok(fates)
    }
}
