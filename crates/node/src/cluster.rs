//! A [`Config`] made ready to use: checked, its names resolved and its secrets read.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidemark_coordinator::SealingKey;
use tidemark_dpr::NodeId;
use tidemark_gateway::{Port, Ports};
use tidemark_proto::{WorkerId, Zone};
use tidemark_runtime::{Security, TextFile};

use super::config::{Config, FIRST_WORKER_PORT_OFFSET, NodeConfig, RELAY_PORT_OFFSET, require};
use super::{NodeError, Role};
use crate::admin::roll_call::Roll;
use crate::data_dir::{Claimant, DataDir, LockId, Mount};
use crate::drivers::gateway::ports_of;
use crate::names::{Lookup, look_up_all};

/// It holds secrets, so it has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cluster {
    pub config: Config,
    /// Lacks any node whose name did not resolve. At least one runs a coordinator.
    pub machines: BTreeMap<NodeId, Machine>,
    /// Every node is on this machine, under one supervisor.
    pub is_local: bool,
    /// Whether it begins without `tidemark init`, if it is all blank.
    pub founds_unasked: bool,
    /// Known only to an operator's command.
    #[serde(skip)]
    pub(crate) roll: Roll,
    /// Known only to the supervisor of `tidemark node`.
    #[serde(skip)]
    pub(crate) config_file: Option<PathBuf>,
    peer_secret: Option<String>,
    password: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Machine {
    pub ip: IpAddr,
    pub listen_ip: IpAddr,
    pub port: u16,
    pub gateway_ports: Ports,
    pub workers: u16,
    pub dir: PathBuf,
    pub data_dir: PathBuf,
    pub runs_coordinator: bool,
    pub runs_archiver: bool,
    pub zone: Option<Zone>,
    /// Names this run of the node, whose workers share the lock on `data_dir`.
    pub(super) lock: LockId,
    /// Whether `data_dir` is a copy of one that ran at another address. Known only to its own node.
    pub(super) is_copy: bool,
    /// Of `data_dir`. Likewise.
    pub(super) mount: Mount,
    /// From the peer secrets with which it ran before. Likewise.
    pub(super) former_sealing_keys: Vec<SealingKey>,
}

impl Machine {
    pub(crate) fn resolve(
        config: &Config,
        node: &NodeConfig,
        runs_coordinator: bool,
        look_up: impl Fn(&str) -> Lookup,
    ) -> Result<Machine, NodeError> {
        // IPv4 comes first, so that every node picks the same address for a name that has both kinds.
        let resolve = |host: &str| match look_up(host) {
            Ok(ips) => Ok(ips.into_iter().min().expect("there is at least one")),
            Err(error) => Err(NodeError::Resolve { host: host.into(), error }),
        };
        let ip = resolve(&node.address)?;
        require(
            !ip.is_unspecified(),
            format!("others cannot reach node {} at {ip}; that belongs in `listen`", node.id),
        )?;
        let dir = node.dir.clone().unwrap_or(config.dir.clone());
        Ok(Machine {
            ip,
            listen_ip: node.listen.as_deref().map_or(Ok(ip), resolve)?,
            port: node.port.unwrap_or(config.port),
            gateway_ports: config.gateway_ports(node),
            workers: node.workers.unwrap_or(config.workers),
            data_dir: node.data_dir.clone().unwrap_or(dir.join(format!("node-{}", node.id))),
            dir,
            runs_coordinator,
            runs_archiver: config.archive.is_some(),
            zone: node.zone.clone(),
            lock: LockId::random(),
            is_copy: false,
            mount: Mount::default(),
            former_sealing_keys: Vec::new(),
        })
    }

    /// What its supervisor runs.
    pub fn roles(&self) -> impl Iterator<Item = Role> + use<> {
        let coordinator = self.runs_coordinator.then_some(Role::Coordinator);
        let others =
            [Role::Gateway].into_iter().chain(self.runs_archiver.then_some(Role::Archiver));
        coordinator.into_iter().chain((0..self.workers).map(Role::Worker)).chain(others)
    }

    pub fn address(&self, role: Role) -> SocketAddr {
        let offset = match role {
            Role::Gateway => 0,
            Role::Coordinator => 1,
            Role::Supervisor => 2,
            Role::Worker(index) => FIRST_WORKER_PORT_OFFSET + index,
            Role::Archiver => return SocketAddr::new(self.ip, 0),
        };
        SocketAddr::new(self.ip, self.port + offset)
    }

    /// Of the relay, a thread of its first worker.
    fn relay_port(&self) -> u16 {
        self.port + RELAY_PORT_OFFSET
    }

    pub fn listen(&self, role: Role) -> SocketAddr {
        SocketAddr::new(self.listen_ip, self.address(role).port())
    }

    /// How the machine reaches itself. Its advertised address may be a router's.
    pub fn own_address(&self, role: Role) -> SocketAddr {
        let ip = self.source_ip().unwrap_or(Ipv4Addr::LOCALHOST.into());
        SocketAddr::new(ip, self.address(role).port())
    }

    pub fn source_ip(&self) -> Option<IpAddr> {
        Some(self.listen_ip).filter(|ip| !ip.is_unspecified())
    }

    pub fn store_dir(&self) -> PathBuf {
        self.dir.join("coordinator")
    }
}

impl Cluster {
    pub fn load(config_file: &Path) -> Result<Cluster, NodeError> {
        Cluster::new(Config::load(config_file)?)
    }

    pub fn new(config: Config) -> Result<Cluster, NodeError> {
        config.validate()?;
        let (mut machines, mut unresolved_coordinator) = (BTreeMap::new(), None);
        let coordinators = config.coordinators();
        let hosts = config.nodes.iter().flat_map(|it| it.listen.iter().chain([&it.address]));
        let found = look_up_all(hosts.map(String::as_str))?;
        for node in &config.nodes {
            let runs_coordinator = coordinators.contains(&node.id);
            match Machine::resolve(&config, node, runs_coordinator, |host| found[host].clone()) {
                Ok(machine) => drop(machines.insert(node.id, machine)),
                // A dead machine's name may be gone, and must not keep the others from starting.
                // Coordinators go on looking for each other.
                Err(error @ NodeError::Resolve { .. }) => {
                    tracing::warn!("node {}: {error}", node.id);
                    if runs_coordinator {
                        unresolved_coordinator = Some(error);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        if !machines.values().any(|machine| machine.runs_coordinator) {
            unresolved_coordinator.map_or(Ok(()), Err)?;
        }
        check_reachable(&machines)?;
        let peer_secret = config.peer_secret_file.as_deref().map(read_secret).transpose();
        let peer_secret = peer_secret.map_err(unquoted("peer_secret_file"))?;
        let password = config.password_file.as_deref().map(read_password).transpose();
        let password = password.map_err(unquoted("password_file"))?;
        for (id, Machine { listen_ip, .. }) in &machines {
            require(
                listen_ip.is_loopback() || (peer_secret.is_some() && password.is_some()),
                format!(
                    "node {id} would listen on {listen_ip}, open to anyone who can reach it; \
                     set both `peer_secret_file` and `password_file`"
                ),
            )?;
        }
        require(
            password
                .as_ref()
                .is_none_or(|it| peer_secret.as_ref().is_some_and(|secret| !reveals(it, secret))),
            "a client that knows the password could pose as a node; \
             set `peer_secret_file`, to a secret other than the password",
        )?;
        Ok(Cluster {
            config,
            machines,
            is_local: false,
            founds_unasked: false,
            roll: Roll::default(),
            config_file: None,
            peer_secret,
            password,
        })
    }

    pub fn machine(&self, node: NodeId) -> Result<&Machine, NodeError> {
        let missing = || format!("the config has no node {node}, or its address does not resolve");
        self.machines.get(&node).ok_or_else(|| NodeError::Invalid(missing()))
    }

    /// Does no I/O.
    pub(crate) fn data_dir(&self, node: NodeId) -> DataDir {
        let machine = &self.machines[&node];
        let (address, lock) = (machine.address(Role::Gateway), machine.lock);
        DataDir::new(
            machine.data_dir.clone(),
            Claimant { node, address, lock },
            machine.mount.clone(),
            machine.runs_archiver,
        )
    }

    pub fn security(&self) -> Security {
        Security {
            peer_secret: self.peer_secret.clone(),
            password: self.password.clone(),
            tls: self.config.tls.as_ref().map(Into::into),
        }
    }

    /// Where the named users are kept, if there can be any.
    pub(crate) fn acl_file(&self) -> Option<PathBuf> {
        self.config.acl_file.clone().or(self.is_local.then(|| self.config.dir.join("users.acl")))
    }

    pub(super) fn sealing_key(&self) -> SealingKey {
        SealingKey::of(self.peer_secret.as_deref().unwrap_or_default())
    }

    /// Lets its bearer read metrics and do nothing else, since it travels in the clear.
    pub fn metrics_token(&self) -> String {
        blake3::Hash::from(self.derived_key("tidemark metrics token")).to_hex()[..32].into()
    }

    /// Lets its bearer also see the names of hot keys on the web page.
    pub fn key_names_token(&self) -> String {
        blake3::Hash::from(self.derived_key("tidemark key names token")).to_hex()[..32].into()
    }

    /// Only the holders of the peer secret can work it out.
    pub(crate) fn derived_key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, self.peer_secret.as_deref().unwrap_or_default().as_bytes())
    }

    pub fn coordinators(&self) -> Vec<SocketAddr> {
        let machines = self.machines.values().filter(|machine| machine.runs_coordinator);
        machines.map(|machine| machine.address(Role::Coordinator)).collect()
    }

    /// The nodes whose relays workers use. A small cluster has none. Every node chooses the same,
    /// whichever names it could resolve.
    fn relay_nodes(&self) -> Vec<NodeId> {
        let Config { nodes, workers, tuning, .. } = &self.config;
        let workers = nodes.iter().map(|it| usize::from(it.workers.unwrap_or(*workers))).sum();
        if workers <= tuning.relay_above {
            return Vec::new();
        }
        // They are chosen at even steps, which in this order gives each zone its share.
        let by_zone = BTreeSet::from_iter(nodes.iter().map(|it| (&it.zone, it.id)));
        let nodes = Vec::from_iter(by_zone.into_iter().map(|(_, id)| id));
        let coordinators = self.config.coordinators();
        tidemark_membership::choose_nodes(&nodes, |node| coordinators.contains(&node), workers)
    }

    /// The relays, in the order in which `worker` tries them.
    pub fn relays_for(&self, worker: WorkerId) -> Vec<SocketAddr> {
        let relay = |node| {
            let machine = self.machines.get(&node)?;
            Some((node, SocketAddr::new(machine.ip, machine.relay_port())))
        };
        let relays = self.relay_nodes().into_iter().filter_map(relay).collect();
        tidemark_membership::order_for(worker, &relays, &self.config.zones())
    }

    /// Every worker's address, starting with those of `near`. The config of a copied node may still
    /// name the original's neighbours, so that one learns of others only from its own workers.
    pub fn seeds(&self, near: NodeId) -> Vec<SocketAddr> {
        let machines = self.machines.range(near..).chain(self.machines.range(..near));
        let is_copy = self.machines.get(&near).is_some_and(|machine| machine.is_copy);
        let workers =
            machines.filter(|(id, _)| **id == near || !is_copy).flat_map(|(_, machine)| {
                (0..machine.workers).map(|index| machine.address(Role::Worker(index)))
            });
        workers.collect()
    }

    /// Everything that one process listens on.
    pub fn listeners(&self, node: NodeId, role: Role) -> Vec<SocketAddr> {
        let machine = &self.machines[&node];
        if role == Role::Archiver {
            return Vec::new();
        }
        if role != Role::Gateway {
            let for_cluster_clients = Port::PLAIN.map(|port| port.at_worker(machine.listen(role)));
            return [machine.listen(role)]
                .into_iter()
                .chain(for_cluster_clients.into_iter().filter(|_| matches!(role, Role::Worker(_))))
                .chain(self.relay_listener(node, role))
                .collect();
        }
        let ports = |ip| ports_of(machine.gateway_ports).map(move |it| SocketAddr::new(ip, it.0));
        self.gateway_ips(node).into_iter().flat_map(ports).collect()
    }

    /// Where a node's gateway listens. The last is the one to tell people.
    pub fn gateway_ips(&self, node: NodeId) -> Vec<IpAddr> {
        let front = (self.is_local && node == NodeId(0)).then_some(Ipv4Addr::LOCALHOST.into());
        [self.machines[&node].listen_ip].into_iter().chain(front).collect()
    }

    /// Where this process's relay listens, if it has one. If there are relays at all, every node's
    /// first worker is ready to be one, since a node whose config lists more may choose differently.
    pub(super) fn relay_listener(&self, node: NodeId, role: Role) -> Option<SocketAddr> {
        let machine = &self.machines[&node];
        (role == Role::Worker(0) && !self.relay_nodes().is_empty())
            .then(|| SocketAddr::new(machine.listen_ip, machine.relay_port()))
    }
}

/// Another machine that dialled a loopback address would reach only itself.
fn check_reachable(machines: &BTreeMap<NodeId, Machine>) -> Result<(), NodeError> {
    let Some((id, Machine { ip, .. })) = machines.iter().find(|(_, it)| it.ip.is_loopback()) else {
        return Ok(());
    };
    let is_here = |it: &Machine| it.ip.is_loopback() || UdpSocket::bind((it.ip, 0)).is_ok();
    require(
        machines.values().all(is_here),
        format!(
            "other machines cannot reach node {id} at {ip}. Give it its real `address`, or take \
             its name off the line for {ip} in /etc/hosts"
        ),
    )
}

/// A path that leads to no file may be the secret itself.
fn unquoted(setting: &str) -> impl FnOnce(NodeError) -> NodeError {
    move |error| match error {
        NodeError::File { path, error, .. } if !path.exists() => NodeError::Invalid(format!(
            "cannot read the file that `{setting}` names: {error}. Give it the path of a file that \
             holds the secret"
        )),
        error => error,
    }
}

/// The password in a file, as an editor shows it.
pub fn read_password(path: &Path) -> Result<String, NodeError> {
    password_in(read_secret(path)?, path)
}

pub(crate) fn password_in(written: String, path: &Path) -> Result<String, NodeError> {
    TextFile(written).password().map_err(NodeError::file("use the password in", path))
}

/// A file's exact text, without the end of its line. Stored data is sealed with a key that is derived
/// from the peer secret, so not even a byte-order mark may be dropped.
pub(crate) fn read_secret(path: &Path) -> Result<String, NodeError> {
    let TextFile(text) =
        TextFile::read_exact(path).map_err(NodeError::file("read the secret in", path))?;
    let secret = text.trim_end_matches(['\r', '\n']);
    require(!secret.is_empty(), format!("{} is empty; put a secret in it", path.display()))?;
    Ok(secret.into())
}

/// Whether they differ only in what an editor does not show.
pub(crate) fn reveals(password: &str, peer_secret: &str) -> bool {
    password == peer_secret
        || TextFile(peer_secret.into()).password().is_ok_and(|it| it == password)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A name with an empty label fails to resolve without a query.
    fn with_names_gone(gone: &[u16]) -> Result<Cluster, NodeError> {
        let mut text = "dir = 'data'\nshards = 3\netcd = ['http://127.0.0.1:2379']\n".to_owned();
        for id in 0..4 {
            let address = if gone.contains(&id) {
                format!("gone..{id}")
            } else {
                format!("127.0.0.{}", id + 1)
            };
            text += &format!("[[node]]\nid = {id}\naddress = '{address}'\n");
        }
        Cluster::new(toml::from_str(&text).unwrap())
    }

    fn in_zones(zones: &[&str]) -> Result<Cluster, NodeError> {
        let mut text = "dir = 'data'\netcd = ['http://127.0.0.1:2379']\n".to_owned();
        for (id, zone) in zones.iter().enumerate() {
            text += &format!("[[node]]\nid = {id}\naddress = '127.0.0.{}'\n{zone}\n", id + 1);
        }
        Cluster::new(toml::from_str(&text).unwrap())
    }

    #[test]
    fn coordinators_and_each_workers_first_relays_are_in_different_zones() {
        let names = ["zone = 'a'", "zone = 7", "zone = 'c'"];
        for zone_of in [|id| id % 3, |id| id / 48] as [fn(usize) -> usize; 2] {
            let cluster = in_zones(&Vec::from_iter((0..144).map(|id| names[zone_of(id)]))).unwrap();
            let count_zones = |addresses: &[SocketAddr]| {
                let at = |ip| cluster.machines.values().find(|it| it.ip == ip).unwrap();
                BTreeMap::from_iter(addresses.iter().map(|it| (&at(it.ip()).zone, ()))).len()
            };
            assert_eq!(
                (cluster.coordinators().len(), count_zones(&cluster.coordinators())),
                (3, 3)
            );
            for &node in cluster.machines.keys() {
                assert_eq!(count_zones(&cluster.relays_for(WorkerId { node, index: 0 })[..3]), 3);
            }
        }
    }

    #[test]
    fn a_zone_is_a_short_plain_name_that_every_node_has() {
        let long = format!("zone = '{}'", "z".repeat(65));
        for bad in ["", "zone = ''", "zone = 'a b'", &long] {
            let refusal = in_zones(&["zone = 'a'", bad]).err().unwrap().to_string();
            assert!(refusal.contains("node 1") && refusal.contains("zone"), "{refusal}");
        }
    }

    #[test]
    fn a_config_can_be_used_while_the_name_of_any_coordinator_resolves() {
        assert_eq!(with_names_gone(&[2]).unwrap().coordinators().len(), 2);
        assert!(matches!(with_names_gone(&[0, 1, 2]), Err(NodeError::Resolve { .. })));
    }

    #[test]
    fn the_choice_of_relays_does_not_depend_on_which_names_resolve() {
        let [whole, partial] = [&[][..], &[1, 2]].map(|gone| {
            let mut cluster = with_names_gone(gone).unwrap();
            cluster.config.tuning.relay_above = 3 * usize::from(cluster.config.workers);
            cluster.relay_nodes()
        });
        assert!(!whole.is_empty());
        assert_eq!(partial, whole);
    }

    #[test]
    fn a_loopback_address_is_refused_beside_another_machines() {
        let text = "dir = 'data'\n[[node]]\nid = 0\naddress = '127.0.1.1'\n\
                    [[node]]\nid = 1\naddress = '192.0.2.1'\n";
        let refusal = Cluster::new(toml::from_str(text).unwrap()).err().unwrap().to_string();
        assert!(refusal.contains("cannot reach node 0 at 127.0.1.1"), "{refusal}");
    }
}
