//! Disks and stores that come back empty, old or damaged.
//!
//! A cluster survives the loss of one disk at a time. So no other is harmed until the status shows
//! that the last has been made good.

use std::sync::Arc;
use std::time::Duration;

use tidemark_coordinator::Contents;
use tidemark_dpr::Incarnation;
use tidemark_dpr::probe::reached;
use tidemark_worker::MarkFile;

use super::Nemesis;
use super::actions::{Cure, power_off};
use crate::sim::network::Host;
use crate::sim::world::World;

/// With no other fault in the way, the status shows meddling after this long.
const NOTICED_WITHIN: Duration = Duration::from_secs(3);

impl Nemesis {
    /// The last change may never have been announced, and then need not be missed. So two go at least.
    pub(super) fn put_old_store(&mut self, world: &mut World) -> Option<Cure> {
        let env = &mut world.env;
        let changes = env.dice.pick(&[Some(2), Some(2), Some(3), Some(8), None]);
        // With no store, a lone node's old disk is a snapshot of the whole cluster, which is served.
        let is_lone = self.own_disk.is_some() && env.shape.founders.len() == 1;
        if changes.is_none() && is_lone && !env.has_blank_lone_node {
            return None;
        }
        env.store.go_back(env.now, changes)?;
        if env.dice.chance(0.6)
            && let Cure::Boot(hosts) = power_off(world, 0..world.env.nodes)
        {
            hosts.into_iter().for_each(|host| world.boot(host));
        }
        Some(Cure::Nothing)
    }

    /// With one copy, a node that has data runs for a while on an empty disk, or one from an earlier start.
    pub(super) fn lend_wrong_disk(&mut self, world: &mut World, host: Host) -> Option<Cure> {
        let env = &world.env;
        let (_, status) =
            env.status.as_ref().filter(|(asked, it)| it.healthy && *asked > self.calm_at)?;
        let its = status.shards.iter().filter(|it| usize::from(it.worker.node.0) == host);
        its.flat_map(|it| &it.state)
            .find(|state| state.keys > 0 && state.uncommitted_bytes == 0)?;
        (env.draining.is_none() && !env.network.powered_off.contains(&host)).then_some(())?;
        reached("disk: is the wrong one for a while");
        world.power_off(host);
        let disk = &world.env.machines[host].disk;
        let stamp = || MarkFile::new(Arc::new(disk.clone()), 0, Incarnation(0)).disk().stamp;
        let own = stamp();
        self.own_disk = Some(disk.image());
        self.backups.get(&host).inspect(|(old, _)| disk.restore(old.clone()));
        if stamp() == own || stamp().is_none() {
            disk.wipe();
            world.env.has_blank_lone_node = world.env.shape.founders.len() == 1;
        }
        world.boot(host);
        Some(Cure::ReturnDisk(host))
    }

    /// The node loses power, and comes back with an empty, old or damaged disk. An embedded store is on
    /// that disk. A shared one may go back with it, as when a member of etcd votes with an old disk.
    pub(super) fn harm_disk(&mut self, world: &mut World, host: Host) -> Option<Cure> {
        let env = &world.env;
        let is_off = env.network.powered_off.contains(&host);
        if env.shape.settings.copies < 2 || self.harmed.is_some() || is_off {
            return None;
        }
        self.harmed = Some(host);
        let cure = power_off(world, host..host + 1);
        let env = &mut world.env;
        let has_only_store = host == 0 && env.shape.coordinators == 1;
        let is_founded = env.status.is_some();
        if is_founded && env.has_spare_node() && !has_only_store && env.dice.chance(0.25) {
            reached("node: never comes back");
            env.lost = Some(host);
        }
        let has_store = has_only_store || (env.shape.coordinators > 1 && env.dice.chance(0.5));
        let (disk, dice) = (&world.env.machines[host].disk, &mut world.env.dice);
        let mut store = Contents::default();
        match (dice.within(0..3), self.backups.get(&host)) {
            (0, Some((backup, then))) => {
                store = then.clone();
                reached("disk: comes back old");
                disk.restore(backup.clone());
                disk.power_loss(dice.bits());
            }
            (1, _) => {
                reached("disk: comes back damaged");
                for _ in 0..dice.within(1..6) {
                    let bits = dice.bits();
                    disk.damage(bits);
                    // Half the time a sector also becomes unreadable.
                    disk.break_sector(bits >> 1, |_, _| bits % 2 == 1);
                }
            }
            _ => {
                reached("disk: comes back empty");
                // It may only have been taken out, and come back in the place of its replacement.
                self.backups.insert(host, (disk.image(), world.env.store.copy()));
                disk.wipe();
            }
        }
        if has_store && is_founded {
            reached("store: goes back with a node's disk");
            world.env.store.put(world.env.now, store);
        }
        Some(cure)
    }

    /// An operator would go by `healthy`, once the status shows that the node has come back.
    pub(super) fn note_recovery(&mut self, world: &World) -> bool {
        let Some((host, (asked, status))) = self.harmed.zip(world.env.status.as_ref()) else {
            return false;
        };
        if self.is_harm_silent && *asked < self.calm_at + NOTICED_WITHIN {
            return false;
        }
        let on_host = world.processes().filter(|process| process.me.host == host);
        let known = on_host.filter(|process| {
            status.workers.iter().any(|worker| worker.member.incarnation == process.incarnation)
        });
        if status.healthy && known.count() == usize::from(world.env.machines[host].workers) {
            reached("disk: healthy again after a bad one, while faults go on");
            (self.harmed, self.is_harm_silent) = (None, false);
        }
        self.harmed.is_none()
    }
}
