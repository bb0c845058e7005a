//! Faults that need only signals and the operator's commands.

use std::slice::from_ref;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;

use super::Injector;
use crate::chaos::cluster::{Cluster, ETCD_MEMBERS, HEAL_TIMEOUT, Process};
use crate::chaos::host::{self, Daemon, Disk};
use crate::chaos::skip;

impl Injector<'_> {
    pub(super) fn kill(&mut self, role: &str, may_roll_back: bool) -> Result<()> {
        let process = self.any_process(role)?;
        self.outage(role == "gateway", |this| {
            this.on_processes(from_ref(&process)).fault(
                format!("kill {}", name(&process)),
                may_roll_back,
                |_| {
                    host::signal(&[process.pid()], Signal::KILL);
                    Ok(())
                },
            )
        })
    }

    /// One worker, some, or all at once.
    pub(super) fn kill_workers(&mut self) -> Result<()> {
        let (first, share) = (self.any_process("worker")?, self.rng.random_range(-1.0..1.5));
        let mut victims = self.cluster.processes();
        victims.retain(|it| {
            *it == first || (it.role.starts_with("worker") && self.rng.random::<f64>() < share)
        });
        let names: Vec<_> = victims.iter().map(name).collect();
        self.on_processes(&victims).fault(format!("kill {}", names.join(", ")), false, |_| {
            host::signal(&victims.iter().map(Process::pid).collect::<Vec<_>>(), Signal::KILL);
            Ok(())
        })
    }

    pub(super) fn pause(
        &mut self,
        whom: &str,
        processes: &[Process],
        may_roll_back: bool,
    ) -> Result<()> {
        let pids: Vec<_> = processes.iter().map(Process::pid).collect();
        let has_gateway = processes.iter().any(|process| process.role == "gateway");
        self.outage(has_gateway, |this| {
            this.on_processes(processes).fault(format!("pause {whom}"), may_roll_back, |this| {
                host::signal(&pids, Signal::STOP);
                this.sleep(200..1500);
                if may_roll_back && this.rng.random_bool(0.3) {
                    this.kill("worker", true)?;
                }
                this.sleep(0..2000);
                // One that was killed meanwhile has given up its pid.
                let mut paused = this.cluster.processes();
                paused.retain(|process| processes.contains(process));
                host::signal(&paused.iter().map(Process::pid).collect::<Vec<_>>(), Signal::CONT);
                Ok(())
            })
        })
    }

    pub(super) fn pause_any(&mut self, role: &str, may_roll_back: bool) -> Result<()> {
        let process = self.any_process(role)?;
        self.pause(&name(&process), &[process], may_roll_back)
    }

    /// To the rest of the cluster this is a long command, or a loop starved of the processor.
    pub(super) fn hold_event_loop(&mut self) -> Result<()> {
        let worker = self.any_process("worker")?;
        let span = Duration::from_millis(self.rng.random_range(2200..3500));
        self.on_processes(from_ref(&worker)).fault(
            format!("hold the event loop of {}", name(&worker)),
            false,
            |_| {
                host::hold_first_thread(worker.pid(), span)
                    .or_else(|why| skip(format!("that: {why:#}")))
            },
        )
    }

    pub(super) fn disturb(&mut self, role: &str) -> Result<()> {
        if self.rng.random_bool(0.5) { self.kill(role, false) } else { self.pause_any(role, false) }
    }

    pub(super) fn disturb_etcd(&mut self) -> Result<()> {
        let (member, is_kill) = (self.rng.random_range(0..ETCD_MEMBERS), self.rng.random_bool(0.5));
        let what = format!("{} etcd member {member}", if is_kill { "kill" } else { "pause" });
        self.fault(what, false, |this| {
            host::signal(&this.cluster.etcd_member(member), Signal::STOP);
            if is_kill {
                this.cluster.kill_etcd_member(member);
            }
            this.sleep(1000..4000);
            host::signal(&this.cluster.etcd_member(member), Signal::CONT);
            this.cluster.start_everything()
        })
    }

    pub(super) fn pause_quorum(&mut self) -> Result<()> {
        let spared = self.rng.random_range(0..ETCD_MEMBERS);
        let members = (0..ETCD_MEMBERS).filter(|&member| member != spared);
        let pids: Vec<_> = members.flat_map(|member| self.cluster.etcd_member(member)).collect();
        self.fault(format!("pause every etcd member but {spared}"), true, |this| {
            host::signal(&pids, Signal::STOP);
            this.maybe_crash(0.5, 0..1000)?;
            this.sleep(500..3000);
            host::signal(&pids, Signal::CONT);
            Ok(())
        })
    }

    pub(super) fn stop_everything(&mut self) -> Result<()> {
        self.on_every_node().fault("stop everything".into(), true, |this| {
            this.cluster.stop_supervisor()?;
            this.cluster.start_everything()?;
            this.any_process("gateway").map(drop)
        })
    }

    pub(super) fn terminate_worker(&mut self) -> Result<()> {
        let worker = self.any_process("worker")?;
        self.on_processes(from_ref(&worker)).fault(format!("stop {}", name(&worker)), false, |_| {
            host::halt(&[worker.pid()], Signal::TERM)
        })
    }

    pub(super) fn restart_everything(&mut self, what: &str, loses_power: bool) -> Result<()> {
        self.outage(true, |this| {
            this.on_every_node().fault(what.into(), true, |this| {
                let each_disk = |cluster: &Cluster, action: fn(&Disk) -> Result<()>| {
                    cluster.disks.iter().filter(|_| loses_power).try_for_each(action)
                };
                this.cluster.kill_everything(|cluster| each_disk(cluster, Disk::fail))?;
                each_disk(this.cluster, Disk::remount)?;
                this.sleep(0..1000);
                this.cluster.start_everything()?;
                // Until it has a supervisor with children, there is nothing for a fault to hit.
                this.any_process("gateway").map(drop)
            })
        })
    }

    pub(super) fn drain(&mut self, node: usize, with_crash: bool) -> Result<()> {
        self.cluster.wait_until_healthy(Duration::ZERO)?;
        self.on_nodes([node]).fault(format!("drain node {node}"), false, |this| {
            let (mut command, log) =
                (this.cluster.tidemark("drain")?, this.cluster.log_path("drain"));
            let _drain = Daemon::start(command.arg(node.to_string()), &log)?;
            this.maybe_crash(f64::from(with_crash), 30..400)?;
            host::persist(HEAL_TIMEOUT, || {
                // The crash may have come before the order was recorded.
                let mut drain = Daemon::start(&mut command, &log)?;
                host::persist(HEAL_TIMEOUT, || {
                    drain.has_exited().then_some(()).context("the drain is stuck")
                })?;
                let status = this.cluster.status()?;
                let is_empty = status.shards.iter().all(|shard| shard.node != node);
                ensure!(status.healthy && is_empty, "node {node} was not drained");
                Ok(())
            })?;
            host::persist(HEAL_TIMEOUT, || {
                host::run(this.cluster.tidemark("drain")?.args([&node.to_string(), "--undo"]))
            })?;
            this.maybe_crash(f64::from(with_crash), 30..400)
        })
    }

    /// `role` may also be `leader`.
    pub(super) fn any_process(&mut self, role: &str) -> Result<Process> {
        let leader = if role == "leader" { self.cluster.status()?.leader } else { None };
        let fits = |process: &Process| match leader {
            Some(node) => process.role == "coordinator" && process.node == node,
            None => process.role.starts_with(role),
        };
        let candidates = host::persist(HEAL_TIMEOUT, || {
            let candidates: Vec<_> = self.cluster.processes().into_iter().filter(fits).collect();
            ensure!(!candidates.is_empty(), "no {role} is running");
            Ok(candidates)
        })?;
        Ok(candidates.choose(&mut self.rng).expect("there is one").clone())
    }
}

fn name(process: &Process) -> String {
    format!("{} of node {}", process.role, process.node)
}
