//! How supervisors ask each other for their [`Ledger`]s.
//!
//! That port is plain HTTP, so a ledger is sealed under the peer secret. A request carries nothing but
//! who asks, and at most has the other node ask back. So one that is overheard, or that a paused node
//! reads late, brings no old change.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use hyper::{Method, Request, header};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use tidemark_dpr::NodeId;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::ledger::Ledger;
use crate::http::{self, Endpoint};
use crate::{Cluster, Machine, Role};

/// The header with the asker's id and address.
const ASKER: &str = "tidemark-asker";
/// The header that shows that a node wrote that one, and not just anyone who may read metrics.
const PROOF: &str = "tidemark-proof";
/// A node that the config lacks counts for this long after it has last asked.
const UNLISTED_TIMEOUT: Duration = Duration::from_secs(600);
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// It leaves time to answer the command, within a gateway's usual timeout.
const TAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// Each may ask back, and a supervisor takes only twice as many connections.
const MAX_ASKED_AT_ONCE: usize = 32;

pub enum Answer {
    Offer(Ledger),
    /// It lets nobody in, and will ask for what it has missed before it does.
    Stopped,
    Failed(String),
}

pub struct Peers {
    own: Arc<Cluster>,
    node: NodeId,
    /// The other nodes, as the config's file last had them. `None` for one whose name did not resolve.
    others: Mutex<BTreeMap<NodeId, Option<Machine>>>,
    /// Nodes that have joined before the config's file has them, and when each last asked.
    unlisted: Mutex<BTreeMap<NodeId, (SocketAddr, Instant)>>,
}

impl Peers {
    pub fn new(own: Arc<Cluster>, node: NodeId) -> Peers {
        Peers { others: others_in(&own, node).into(), unlisted: Mutex::default(), own, node }
    }

    /// Nodes are added and removed with no restart of the others.
    pub fn refresh(&self) {
        if let Some(Ok(now)) = self.own.config_file.as_deref().map(Cluster::load) {
            *self.others.lock().expect("nobody panics with it") = others_in(&now, self.node);
        }
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        let others = self.others.lock().expect("nobody panics with it");
        let mut unlisted = self.unlisted.lock().expect("nobody panics with it");
        unlisted.retain(|id, (_, at)| !others.contains_key(id) && at.elapsed() < UNLISTED_TIMEOUT);
        others.keys().chain(unlisted.keys()).copied().collect()
    }

    fn machine(&self, node: NodeId) -> Option<Machine> {
        self.others.lock().expect("nobody panics with it").get(&node).cloned().flatten()
    }

    /// Refuses a copy of a node, whose config may still name the original's neighbours.
    pub fn asker_of(&self, request: &Request<()>) -> Result<NodeId, String> {
        let header = |name: &str| request.headers().get(name)?.to_str().ok();
        let parse = || {
            let (node, address) = header(ASKER)?.split_once(' ')?;
            Some((NodeId(node.parse().ok()?), address.parse::<SocketAddr>().ok()?))
        };
        let (node, address) = parse().ok_or("only another node may ask for this")?;
        let listed = || self.machine(node).map(|it| it.address(Role::Supervisor));
        if listed() != Some(address) {
            self.refresh();
        }
        if node == self.node || listed().is_some_and(|it| it != address) {
            return Err(format!("its config has node {node} at another address"));
        }
        let proof = header(PROOF).and_then(|it| blake3::Hash::from_hex(it).ok());
        let is_listed = self.others.lock().expect("nobody panics with it").contains_key(&node);
        if !is_listed && proof == Some(self.proof(node, address)) {
            let mut unlisted = self.unlisted.lock().expect("nobody panics with it");
            unlisted.insert(node, (address, Instant::now()));
        }
        Ok(node)
    }

    fn proof(&self, node: NodeId, address: SocketAddr) -> blake3::Hash {
        let claim = format!("{} {node} {address}", self.own.config.name);
        blake3::keyed_hash(&self.own.derived_key("tidemark users asker"), claim.as_bytes())
    }

    /// With `POST`, each first takes this node's changes.
    pub fn ask(&self, nodes: &[NodeId], method: Method) -> Vec<(NodeId, Answer)> {
        let runtime = match http::runtime() {
            Ok(runtime) => runtime,
            Err(error) => {
                return nodes.iter().map(|&it| (it, Answer::Failed(error.to_string()))).collect();
            }
        };
        let room = Arc::new(Semaphore::new(MAX_ASKED_AT_ONCE));
        let ask =
            |&node: &NodeId| (node, runtime.spawn(self.call(node, method.clone(), room.clone())));
        let finish = |(node, asking)| {
            let body: Result<io::Result<Option<Bytes>>, tokio::task::JoinError> =
                runtime.block_on(asking);
            let answer = match body.unwrap_or_else(|error| Err(error.into())) {
                Ok(Some(body)) => self.open(node, &body).map_or_else(
                    || Answer::Failed("it has another name or peer secret".into()),
                    Answer::Offer,
                ),
                Ok(None) => Answer::Stopped,
                Err(error) => Answer::Failed(error.to_string()),
            };
            (node, answer)
        };
        Vec::from_iter(nodes.iter().map(ask)).into_iter().map(finish).collect()
    }

    /// Gives `None` if the node's machine says that neither its supervisor nor its gateway runs.
    fn call(
        &self,
        node: NodeId,
        method: Method,
        room: Arc<Semaphore>,
    ) -> impl Future<Output = io::Result<Option<Bytes>>> + use<> {
        let (own, machine) = (&self.own.machines[&self.node], self.machine(node));
        let unlisted = self.unlisted.lock().expect("nobody panics with it").get(&node).copied();
        let listed = machine.as_ref().map(|it| it.address(Role::Supervisor));
        let address = listed.or(unlisted.map(|(address, _)| address));
        let limit = if method == Method::POST { TAKE_TIMEOUT } else { READ_TIMEOUT };
        let request = (Request::builder().method(method).uri("/users"))
            .header(ASKER, format!("{} {}", self.node, own.address(Role::Supervisor)))
            .header(PROOF, self.proof(self.node, own.address(Role::Supervisor)).to_string())
            .header(header::AUTHORIZATION, format!("Bearer {}", self.own.metrics_token()));
        let source_ip = own.source_ip();
        let is_refusal = |error: &io::Error| error.kind() == ErrorKind::ConnectionRefused;
        let exchange = async move {
            let address = address.ok_or(io::Error::other("its address is not known here"))?;
            let url = format!("http://{address}");
            let mut endpoint =
                Endpoint::new(url.parse().map_err(io::Error::other)?, source_ip, None);
            match endpoint.send(request.body("".into()).map_err(io::Error::other)?).await {
                Err(error) if is_refusal(&error) => {
                    let Some(machine) = machine else { return Ok(None) };
                    let gateway = endpoint.dial(machine.address(Role::Gateway)).await;
                    if gateway.is_err_and(|it| is_refusal(&it)) { Ok(None) } else { Err(error) }
                }
                body => body.map(Some),
            }
        };
        async move {
            let _place = room.acquire().await;
            timeout(limit, exchange)
                .await
                .unwrap_or_else(|_| Err(io::Error::other("it does not answer")))
        }
    }

    pub fn seal(&self, ledger: &Ledger) -> String {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut text = serde_json::to_vec(ledger).expect("plain data");
        let (unique, about) = (Nonce::assume_unique_for_key(nonce), self.about(self.node));
        self.key().seal_in_place_append_tag(unique, about, &mut text).expect("it is short enough");
        BASE64.encode([&nonce[..], &text].concat())
    }

    fn open(&self, from: NodeId, sealed: &[u8]) -> Option<Ledger> {
        let mut bytes = BASE64.decode(sealed).ok()?;
        let (nonce, text) = bytes.split_first_chunk_mut()?;
        let text =
            self.key().open_in_place(Nonce::assume_unique_for_key(*nonce), self.about(from), text);
        serde_json::from_slice(text.ok()?).ok()
    }

    fn key(&self) -> LessSafeKey {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &self.own.derived_key("tidemark users"));
        LessSafeKey::new(key.expect("it has the right length"))
    }

    /// Another cluster may have the same secret, and one of these addresses.
    fn about(&self, node: NodeId) -> Aad<String> {
        Aad::from(format!("{} {node}", self.own.config.name))
    }
}

/// All nodes of `up` have one supervisor, and one file.
fn others_in(cluster: &Cluster, own: NodeId) -> BTreeMap<NodeId, Option<Machine>> {
    let ids =
        cluster.config.nodes.iter().map(|it| it.id).filter(|&id| id != own && !cluster.is_local);
    ids.map(|id| (id, cluster.machines.get(&id).cloned())).collect()
}
