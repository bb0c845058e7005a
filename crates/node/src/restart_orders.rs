//! A node's side of `tidemark restart`: who may order it, and how the supervisor starts again.
//!
//! The order comes over plain HTTP. Its proof is a MAC, under the peer secret, of the processes that it
//! is to end and of a number that is good once. So someone who overhears it can order nothing else, nor the same again.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use rustix::fs::{Access, access};
use signal_hook::flag;
use tidemark_dpr::NodeId;

use crate::{Cluster, NodeError, Process, ProcessList, Role, preflight};

/// The header that has the [`proof`].
pub(crate) const PROOF: &str = "tidemark-proof";

/// `processes` are the node's. Each process draws an incarnation as it starts.
pub(crate) fn proof(cluster: &Cluster, node: NodeId, processes: &[Process]) -> String {
    let number = rand::random();
    format!("{number} {}", mac(cluster, node, processes, number))
}

fn mac(cluster: &Cluster, node: NodeId, processes: &[Process], number: u64) -> blake3::Hash {
    let gateway = processes.iter().find(|it| it.role == Role::Gateway);
    let order = format!("{node} {number} {:?}", gateway.map(|it| it.incarnation));
    blake3::keyed_hash(&cluster.derived_key("tidemark restart order"), order.as_bytes())
}

pub(crate) struct RestartOrders {
    nodes: Mutex<BTreeSet<NodeId>>,
    /// The numbers of the proofs so far. An order that was refused must not be good later.
    used: Mutex<BTreeSet<u64>>,
    wake_supervisor: Box<dyn Fn() + Send + Sync>,
}

impl RestartOrders {
    pub fn new(wake_supervisor: impl Fn() + Send + Sync + 'static) -> RestartOrders {
        let (nodes, used) = Default::default();
        RestartOrders { nodes, used, wake_supervisor: Box::new(wake_supervisor) }
    }

    /// Whether a [`proof`] is good. It never is again.
    pub fn redeem(
        &self,
        proof: &str,
        cluster: &Cluster,
        node: NodeId,
        processes: &[Process],
    ) -> bool {
        let parts = proof.split_once(' ');
        let parts = parts
            .and_then(|(number, mac)| number.parse().ok().zip(blake3::Hash::from_hex(mac).ok()));
        parts.is_some_and(|(number, given)| {
            given == mac(cluster, node, processes, number)
                && self.used.lock().expect("nobody panics with it").insert(number)
        })
    }

    /// Refuses if the node could be seen not to start again, since it is better left running.
    pub fn give(&self, cluster: &Cluster, node: NodeId) -> Result<(), NodeError> {
        if let Some(file) = &cluster.config_file {
            preflight::check_successor(cluster, &Cluster::load(file)?, node)?;
            let program = std::path::PathBuf::from(program());
            if program.components().count() > 1 {
                access(&program, Access::EXEC_OK)
                    .map_err(|error| NodeError::file("run", &program)(error.into()))?;
            }
        }
        self.nodes.lock().expect("nobody panics with it").insert(node);
        (self.wake_supervisor)();
        Ok(())
    }

    pub fn take(&self) -> Option<NodeId> {
        self.nodes.lock().expect("nobody panics with it").pop_first()
    }
}

/// As this process was called, so that a binary or a link that has been replaced since takes effect.
fn program() -> OsString {
    std::env::args_os().next().unwrap_or_default()
}

/// Starts this process's command again, under the same pid, unless a signal has told it to stop.
pub(crate) struct Relauncher {
    has_had_signal: Arc<AtomicBool>,
    is_signal_fatal: Arc<AtomicBool>,
}

impl Relauncher {
    pub fn new(stop_signals: impl Iterator<Item = i32>) -> io::Result<Relauncher> {
        let (has_had_signal, is_signal_fatal) = <(Arc<_>, Arc<_>)>::default();
        for signal in stop_signals {
            flag::register(signal, Arc::clone(&has_had_signal))?;
            flag::register_conditional_default(signal, Arc::clone(&is_signal_fatal))?;
        }
        Ok(Relauncher { has_had_signal, is_signal_fatal })
    }

    pub fn has_had_signal(&self) -> bool {
        self.has_had_signal.load(Ordering::SeqCst)
    }

    /// Call it once every child has ended.
    pub fn relaunch(self, list: &ProcessList) -> Result<(), NodeError> {
        // In this order, no signal is lost between the test and the new program.
        self.is_signal_fatal.store(true, Ordering::SeqCst);
        if self.has_had_signal() {
            return Ok(());
        }
        list.unlock_on_exec()?;
        let error = Command::new(program()).args(std::env::args_os().skip(1)).exec();
        Err(NodeError::file("run", program().as_ref())(error))
    }
}
