//! The last client of a run: it commits a write on each shard, and then reads every key.

use std::collections::VecDeque;

use tidemark_client::{Call, Completion, Core, Failure, Mode};
use tidemark_dpr::{ClientId, Session, ShardId, Time};

use super::native::next_reply;
use crate::history::{Ask, FinalRead, Key, OpId, Outcome, SessionKind, SessionLog};
use crate::sim::env::Env;
use crate::sim::network::Me;
use crate::sim::process::{Inbox, Program, Wires};

pub struct Auditor {
    core: Core<(Time, Task)>,
    wires: Wires,
    tasks: VecDeque<Task>,
    log: usize,
}

enum Task {
    Write(OpId),
    Commit,
    Read(Vec<Key>),
    /// A read that the history does not record.
    #[cfg(test)]
    Look(ShardId),
}

impl Auditor {
    /// With `reads`, nothing else may be able to land any more.
    pub fn new(env: &mut Env, me: Me, reads: bool) -> Auditor {
        let (shards, workload) = (env.shape.settings.shards, &env.history.workload);
        let writes = ShardId::all(shards).map(|shard| Task::Write(workload.draw_write(shard)));
        let mut tasks: VecDeque<_> = writes.chain([Task::Commit]).collect();
        let keys = if reads { workload.keys() } else { Vec::new() };
        tasks.extend(keys.chunk_by(|a, b| a.shard == b.shard).map(|keys| Task::Read(keys.into())));
        env.history.read_between = (env.now, env.now);
        Auditor::with_tasks(env, me, tasks)
    }

    /// Only shows that every shard answers a read.
    #[cfg(test)]
    pub fn reader(env: &mut Env, me: Me) -> Auditor {
        let looks = ShardId::all(env.shape.settings.shards).map(Task::Look).collect();
        Auditor::with_tasks(env, me, looks)
    }

    fn with_tasks(env: &mut Env, me: Me, tasks: VecDeque<Task>) -> Auditor {
        env.history.sessions.push(SessionLog::new(SessionKind::Native));
        let (core, log) =
            (Core::new(ClientId(env.dice.wide_bits()), env.seeds()), env.history.sessions.len());
        let mut auditor = Auditor { core, wires: Wires::default(), tasks, log: log - 1 };
        let session = auditor.core.new_session();
        auditor.submit(env, me, session);
        auditor
    }

    fn submit(&mut self, env: &mut Env, me: Me, session: Session) {
        let Some(task) = self.tasks.pop_front() else { return };
        let (now, workload, mut commands) = (env.clock(me), &env.history.workload, Vec::new());
        let (shard, operations) = match &task {
            Task::Commit => return self.core.wait_committed(now, session, None, (env.now, task)),
            Task::Write(op) => {
                workload.command(*op).encode(&mut commands);
                (op.shard, 1)
            }
            Task::Read(keys) => {
                keys.iter().for_each(|&key| workload.final_read(key).encode(&mut commands));
                (keys[0].shard, keys.len() as u32)
            }
            #[cfg(test)]
            Task::Look(shard) => {
                tidemark_command::encode_command(&mut commands, &[b"DBSIZE"]);
                (*shard, 1)
            }
        };
        let call =
            Call { shard, commands: &commands, operations, mode: Mode::Native, deadline: None };
        self.core.submit(now, session, call, (env.now, task));
    }
}

impl Program for Auditor {
    fn is_done(&self) -> bool {
        self.tasks.is_empty() && self.core.pending() == 0
    }

    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let now = env.clock(me);
        for event in self.wires.events(self.core.links(), inbox) {
            self.core.handle_event(now, event);
        }
        self.core.tick(now);
        while let Some(Completion { session, tag: (sent, task), result }) =
            self.core.poll_completion()
        {
            let answer = result.unwrap_or_else(|failure: Failure| {
                panic!("a healthy cluster with no faults failed a request: {failure}")
            });
            let workload = &env.history.workload;
            let (log, replies) = (&mut env.history.sessions[self.log], &mut &answer.replies[..]);
            match task {
                Task::Write(op) => {
                    let outcome = Outcome::Value(workload.value(op, &next_reply(replies)));
                    log.record(sent, env.now, Ask::Do(op), outcome);
                }
                Task::Commit => {
                    let outcome =
                        Outcome::Progress { committed: session.committed(), issued: None };
                    log.record(sent, env.now, Ask::Info, outcome);
                }
                Task::Read(keys) => {
                    for key in keys {
                        let reply = next_reply(replies);
                        let reply = workload.untwin(key, &reply).unwrap_or_else(|| {
                            panic!("twins differ: {} -> {reply:?}", workload.final_read(key))
                        });
                        env.history.final_reads.push(FinalRead::new(key, reply));
                    }
                    env.history.read_between.1 = env.now;
                }
                #[cfg(test)]
                Task::Look(_) => {}
            }
            self.submit(env, me, session);
        }
        self.wires.flush(self.core.links(), env, me);
        env.true_time(me, self.core.next_deadline())
    }
}
