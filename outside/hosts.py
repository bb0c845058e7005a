"""Whole machines: a disk that goes back with the store and etcd's member on it, and addresses that pass to other machines."""

import contextlib
import time

from cluster import drop, host, until
from fleet import Fleet, recorded
from letter import rule, same
from record import tags_of
from relays import FIRST_WORKER
from resp import code


def confirms(fleet, node, value=1, tags=None):
    """Whether that node's durable port confirms a write to every shard."""
    try:
        connection, tags = fleet.connect(node, offset=5), tags or tags_of(fleet, "probe")
        connection.send(*(("SET", tag, value) for tag in tags))
        return not any([code(connection.read()) for _ in tags])
    except OSError:
        return False


def mend(fleet):
    """A member of etcd that has gone back may wreck etcd, which then needs an operator. Nothing else may."""
    if fleet.etcd:
        with contextlib.suppress(AssertionError):
            return fleet.wait_healthy(15)
        fleet.empty_etcd()
    fleet.wait_healthy()


def outvote(cluster, etcd):
    """The old disk and a machine that missed the same commits are a majority, while the one that has them is away."""
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 3, etcd, copies=2) as fleet, recorded(fleet.start(), "outvote"):
        fleet.power_off(1)
        until(lambda: confirms(fleet, 0), 30, "commits without node 1")
        put_back = fleet.snapshot(0)
        until(lambda: confirms(fleet, 0), 30, "commits after the snapshot")
        time.sleep(1)
        fleet.power_off(0, 2)
        put_back()
        fleet.start(0, 1)
        time.sleep(10)
        mend(fleet.start(2))


@rule()
def an_old_disk_that_holds_the_store_outvotes_nobody(cluster):
    outvote(cluster, etcd=False)


@rule()
def an_old_disk_that_holds_a_member_of_etcd_outvotes_nobody(cluster):
    outvote(cluster, etcd=True)


@rule()
def each_machines_disk_may_go_back_or_be_emptied_in_turn(cluster):
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 3, copies=2) as fleet, recorded(fleet.start(), "in turn"):
        for node in range(3):
            put_back = fleet.snapshot(node)
            time.sleep(1)
            for harm in (put_back, lambda: fleet.empty(node)):
                fleet.power_off(node)
                harm()
                fleet.start(node)
                until(lambda: confirms(fleet, node), 30, "commits")
                fleet.wait_healthy()


@rule()
def machines_may_exchange_addresses(cluster):
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 3, copies=2) as fleet, recorded(fleet.start(), "exchange"):
        for leave in (fleet.stop, fleet.power_off):
            leave(1, 2)
            fleet.hosts[1], fleet.hosts[2] = fleet.hosts[2], fleet.hosts[1]
            fleet.configure()
            fleet.start(1, 2)
            until(lambda: confirms(fleet, 1), 30, "commits")
            fleet.wait_healthy()


@rule()
def a_machine_at_an_absent_ones_address_is_not_counted_twice(cluster):
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 3, copies=2) as fleet:
        fleet.start().wait_healthy()
        tags = tags_of(fleet, "probe")
        fleet.stop(2)
        # The leader needs this long to do without node 2 as a witness. Otherwise the next start would wait for it.
        time.sleep(4)
        assert confirms(fleet, 0, "old")
        fleet.stop()
        fleet.hosts.update({1: host(2), 2: host(1)})
        fleet.configure()
        fleet.start(0, 1)
        until(lambda: confirms(fleet, 0, "old"), 60, "two nodes to serve")
        tag = next(tags[shard["id"]] for shard in fleet.status()["shards"] if shard["node"] == 1)
        drop(([host(2)], [host(0)]), port=fleet.settings["port"] + FIRST_WORKER)
        is_confirmed = confirms(fleet, 0, "new", [tag])
        fleet.power_off(1)
        drop()
        fleet.empty(1)
        assert not is_confirmed, "a write was confirmed while only one disk could take it"
        fleet.start(1, 2).wait_healthy()
        assert fleet.connect(offset=5).call("GET", tag) in ("old", "new")


@rule()
def a_cluster_at_anothers_former_address_keeps_its_files(cluster):
    """The two have the same secrets. The first has the longer history, so its numbers are the higher."""
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-first", 3, copies=2, shards=3, name="first") as first:
        for _ in range(3):
            first.start().wait_healthy()
            assert confirms(first, 0, "first" * 500_000)
            first.stop()
        first.start().wait_healthy()
        first.run("drain", 2)
        first.stop(2)
        del first.hosts[2]
        first.configure()
        first.stop()
        with Fleet(cluster.binary, f"{cluster.dir}-second", 1, hosts=[host(2)], shards=3, name="second") as second:
            second.start().wait_healthy()
            assert confirms(second, 0, value := "second" * 20_000)
            first.start()
            time.sleep(6)
            first.kill()
            second.power_off()
            second.start().wait_healthy()
            same([second.connect().call("GET", tag) == value for tag in tags_of(second, "probe")], [True] * 3)
