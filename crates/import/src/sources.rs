//! The servers that are copied, and the checks that they have all of the data between them.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use redis::{ConnectionAddr, ConnectionInfo};
use tidemark_command::slot_of;

use crate::connection::ClientCertificate;
use crate::server::{Server, Words, words};
use crate::sibling::{self, HostAndPort};

const SLOTS: u16 = 16384;
/// A replica has half a minute to catch up. It is counted in steps, so that a pause takes only one.
const CATCH_UP_STEPS: u32 = 300;
const CATCH_UP_STEP: Duration = Duration::from_millis(100);
/// Through a forwarded port, the address of a replica's master may lead back to the replica.
const MAX_CHAINED_REPLICAS: usize = 8;

/// One server, or every master of a cluster.
pub struct Sources {
    pub masters: Vec<Server>,
    /// What each of them said as the first pass began.
    histories: Vec<Replication>,
    /// The last slot of each range, and the master that has it.
    slots: BTreeMap<u16, usize>,
    is_cluster: bool,
}

impl Sources {
    pub fn connect(
        address: &ConnectionInfo,
        certificate: Option<&ClientCertificate>,
    ) -> anyhow::Result<Sources> {
        let mut first = Server::connect_to_read(address, certificate)?;
        let Some(ranges) = first.cluster_slots()? else {
            return Ok(Sources {
                masters: vec![first],
                histories: Vec::new(),
                slots: BTreeMap::from([(u16::MAX, 0)]),
                is_cluster: false,
            });
        };
        ensure!(
            !ranges.is_empty(),
            "{} knows of no slots; name a master of the cluster",
            address.addr
        );
        require_tls_ports(&mut first, &ranges[0].1)?;
        let is_local = matches!(address.addr, ConnectionAddr::Unix(_));
        let is_plain = is_local && first.is_off("tls-cluster");
        let (mut places, mut masters, mut slots) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (last_slot, place) in ranges {
            if !places.contains(&place) {
                masters.push(first.connect_to_sibling(&place, is_plain)?);
                places.push(place.clone());
            }
            slots.extend(places.iter().position(|it| *it == place).map(|at| (last_slot, at)));
        }
        Ok(Sources { masters, histories: Vec::new(), slots, is_cluster: true })
    }

    /// The databases that have keys, and how many.
    pub fn key_counts(&mut self) -> anyhow::Result<BTreeMap<u32, u64>> {
        let mut counts = BTreeMap::new();
        for master in &mut self.masters {
            for (database, keys) in master.key_counts()? {
                *counts.entry(database).or_default() += keys;
            }
        }
        Ok(counts)
    }

    /// Fails unless these servers have all of the source's data.
    pub fn require_current(&mut self) -> anyhow::Result<()> {
        if self.histories.is_empty() {
            self.histories =
                self.masters.iter_mut().map(Replication::of).collect::<Result<_, _>>()?;
        }
        if self.is_cluster { self.require_agreed_slots() } else { catch_up(&mut self.masters[0]) }?;
        (0..self.masters.len()).try_for_each(|master| self.require_same_history(master))
    }

    /// Call it between reading from a server and acting on that. Replication can replace a server's
    /// data with no restart of its own, and the target may then have the only copy.
    pub fn require_same_history(&mut self, master: usize) -> anyhow::Result<()> {
        let server = &mut self.masters[master];
        let mut now = Replication::of(server)?;
        for _ in 0..CATCH_UP_STEPS {
            if now.master.is_none() || now.is_linked {
                break;
            }
            std::thread::sleep(CATCH_UP_STEP);
            now = Replication::of(server)?;
        }
        ensure!(
            now.continues(&self.histories[master]),
            "{} has lost or changed its master, or that has restarted, so it may have lost keys. \
             Check that the master has its data, and import from that",
            server.address()
        );
        Ok(())
    }

    /// The masters were listed by one node, which may be out of date. And while a slot moves, some of its
    /// keys may be on a node that owns no slot, which is not listed.
    fn require_agreed_slots(&mut self) -> anyhow::Result<()> {
        let ask = |master: &mut Server| master.call(words![b"CLUSTER", b"NODES"]);
        let answers: Vec<String> = self.masters.iter_mut().map(ask).collect::<Result<_, _>>()?;
        let mut ids = Vec::new();
        for (master, answer) in self.masters.iter().zip(&answers) {
            let view = ClusterView::parse(answer)?;
            if let Some(slot) = view.moving_slot {
                bail!(
                    "{} has a move of slot {slot} under way. Finish it, as with `redis-cli --cluster fix`, and run this again",
                    master.address()
                );
            }
            ids.push(view.own_id);
        }
        for (master, answer) in self.masters.iter().zip(&answers) {
            let owners = ClusterView::parse(answer)?.owners;
            for slot in 0..SLOTS {
                let advice =
                    "Check the cluster with `redis-cli --cluster check`, and run this again";
                let address = master.address();
                let Some(&owner) = owners.get(&slot) else {
                    bail!(
                        "{address} knows no master of slot {slot}, so keys may be missed. {advice}"
                    );
                };
                ensure!(
                    owner == ids[self.master_of_slot(slot)],
                    "{address} and the node that you named disagree on the master of slot {slot}. {advice}"
                );
            }
        }
        Ok(())
    }

    pub fn master_of(&self, key: &[u8]) -> usize {
        self.master_of_slot(slot_of(key))
    }

    fn master_of_slot(&self, slot: u16) -> usize {
        self.slots.range(slot..).next().map_or(0, |(_, &master)| master)
    }
}

/// With `tls-cluster no`, Redis 7.0 lists only plain ports, even over TLS. They would never answer a handshake,
/// and the data must not go in the clear unless the operator asks for that.
fn require_tls_ports(named: &mut Server, (host, port): &HostAndPort) -> anyhow::Result<()> {
    let ConnectionAddr::TcpTls { host: named_host, .. } = named.address() else { return Ok(()) };
    let listed =
        ConnectionAddr::Tcp(if host.is_empty() { named_host } else { host }.clone(), *port);
    ensure!(
        !(named.is_off("tls-cluster") && sibling::is_plain(&listed).is_ok_and(|it| it)),
        "this cluster lists only its plain ports. Set `tls-cluster yes` there, or name \
         redis://{listed} to copy it without TLS"
    );
    Ok(())
}

/// What one node says in `CLUSTER NODES`.
#[derive(Default)]
struct ClusterView<'a> {
    own_id: &'a str,
    /// The id of each slot's master.
    owners: HashMap<u16, &'a str>,
    /// One that this node is taking or giving up.
    moving_slot: Option<&'a str>,
}

impl ClusterView<'_> {
    fn parse(nodes: &str) -> anyhow::Result<ClusterView<'_>> {
        let mut view = ClusterView::default();
        for line in nodes.lines() {
            let words: Vec<_> = line.split_whitespace().collect();
            let [id, _, flags, _, _, _, _, _, ref ranges @ ..] = words[..] else { continue };
            if flags.contains("myself") {
                view.own_id = id;
            }
            for range in ranges {
                let (first, last) = range.split_once('-').unwrap_or((range, range));
                match first.strip_prefix('[') {
                    Some(slot) => view.moving_slot = Some(slot),
                    None => view
                        .owners
                        .extend((first.parse::<u16>()?..=last.parse()?).map(|it| (it, id))),
                }
            }
        }
        Ok(view)
    }
}

/// What one server says in `INFO replication`.
struct Replication {
    /// `None` unless it is a replica.
    master: Option<(String, u16)>,
    is_linked: bool,
    /// Names the stream of writes, which is the same all along a chain of replicas.
    id: Option<String>,
    /// The stream that it had before it was last promoted.
    former_id: Option<String>,
    offset: Option<u64>,
}

impl Replication {
    fn of(server: &mut Server) -> anyhow::Result<Replication> {
        let mut info = server.info_section("replication")?;
        let port = info.remove("master_port").map(|it| it.parse()).transpose()?;
        Ok(Replication {
            master: info.remove("master_host").zip(port),
            is_linked: info.remove("master_link_status").is_some_and(|it| it == "up"),
            id: info.remove("master_replid"),
            former_id: info.remove("master_replid2").filter(|it| it.contains(|c| c != '0')),
            offset: info.remove("master_repl_offset").and_then(|it| it.parse().ok()),
        })
    }

    /// A master draws a new id when it gets its first replica, which changes none of its data. A
    /// replica keeps its old id while it loads other data, but its link is down then.
    fn continues(&self, earlier: &Replication) -> bool {
        match (&earlier.master, &self.master) {
            (None, None) => self.former_id.is_none() || self.former_id == earlier.former_id,
            (Some(_), Some(_)) => self.is_linked && self.id == earlier.id,
            _ => false,
        }
    }
}

/// If the server is a replica, waits until it has every write that its master has now. Its own word is
/// not enough: it calls a link up while it lags, and for a minute after a silent cut.
fn catch_up(server: &mut Server) -> anyhow::Result<()> {
    let replica = Replication::of(server)?;
    let Some(master) = replica.master else { return Ok(()) };
    let refusal = format!(
        "{} is a replica, and may lack writes. Import from its master, {}:{}",
        server.address(),
        master.0,
        master.1
    );
    let mut wait = || {
        ensure!(replica.is_linked, "the link between them is down");
        let (mut head, goal) = head_of_chain(server, master.clone())?;
        server.clock.require_same_as(&mut head)?;
        for _ in 0..CATCH_UP_STEPS {
            let now = Replication::of(server)?;
            if now.id == goal.id && goal.offset.is_some() && now.offset >= goal.offset {
                return Ok(());
            }
            std::thread::sleep(CATCH_UP_STEP);
        }
        bail!("it did not catch up within {:?}", CATCH_UP_STEP * CATCH_UP_STEPS)
    };
    wait().context(refusal)
}

fn head_of_chain(
    replica: &mut Server,
    mut master: (String, u16),
) -> anyhow::Result<(Server, Replication)> {
    let mut is_plain = replica.is_off("tls-replication");
    for _ in 0..MAX_CHAINED_REPLICAS {
        let mut server = replica.connect_to_sibling(&master, is_plain)?;
        match Replication::of(&mut server)? {
            Replication { master: Some(next), .. } => master = next,
            head => return Ok((server, head)),
        }
        is_plain = server.is_off("tls-replication");
    }
    bail!("from here, that address leads only to replicas")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_has_every_masters_ranges_and_single_slots() {
        let nodes = "a :1@2 master - 0 0 1 connected 0-2 7\n\
                     b :3@4 myself,master - 0 0 2 connected 4 [5-<-a]\n\
                     c :5@6 slave a 0 0 1 connected\n";
        let view = ClusterView::parse(nodes).unwrap();
        assert_eq!((view.own_id, view.moving_slot), ("b", Some("5")));
        assert_eq!(view.owners, [(0, "a"), (1, "a"), (2, "a"), (4, "b"), (7, "a")].into());
    }
}
