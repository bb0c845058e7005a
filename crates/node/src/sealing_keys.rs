//! Remembering the last few keys that sealed the key for tokens, so that tokens outlive a change of
//! the peer secret. The file is as private as the secret, and does not give it away.

use std::fs;

use tidemark_coordinator::SealingKey;
use tidemark_dpr::NodeId;

use super::Cluster;
use super::up::save;

/// A few starts with a wrong secret must not push the right one out.
const MAX_KEYS: usize = 8;

/// Notes the present key, and tells the node's coordinator of the former ones. A node that has no
/// coordinator notes it too, since it may have one at its next start.
pub(super) fn remember(cluster: &mut Cluster, node: NodeId) {
    let key = cluster.sealing_key();
    let Some(machine) = cluster.machines.get_mut(&node) else { return };
    let path = machine.dir.join(format!("run/node-{node}.keys"));
    let text = fs::read_to_string(&path).unwrap_or_default();
    let noted = text.lines().filter_map(|line| blake3::Hash::from_hex(line).ok());
    let former = noted.map(|it| SealingKey(it.into())).filter(|it| *it != key);
    machine.former_sealing_keys = former.take(MAX_KEYS - 1).collect();
    let keys = [&key].into_iter().chain(&machine.former_sealing_keys);
    let text: String = keys.map(|key| format!("{}\n", blake3::Hash::from(key.0))).collect();
    if let Err(error) = save(&path, &text, 0o600) {
        tracing::warn!("{error}");
    }
}
