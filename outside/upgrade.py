"""An upgrade under load from the build that `OLD_TIDEMARK` names, one node at a time, as the operations guide says."""

import os
import time
from contextlib import ExitStack

import apps
import pools
from audit import Audit
from check import Checker
from cluster import drop, host, kill, until
from faults import EVERYONE
from guide import SECRETS, configure, start_node
from letter import rule, same
from machines import Machines
from procedures import recorded, stop
from record import Load, read_lists
from resp import code


def upgrade_each_node(cluster, copies):
    cluster.stop()
    new = configure(cluster, "upgrade", 3, f"copies = {copies}\n{SECRETS}")
    old = Machines(os.environ["OLD_TIDEMARK"], new.path)
    with ExitStack() as stack:
        nodes = [start_node(stack, old, node) for node in range(3)]
        before = old.wait_healthy()
        started, load = time.monotonic(), Load(new, copies, more=pools.clients)
        stack.callback(load.stopping.set)
        # Node 1 goes back once, which is allowed until the last has the new build.
        for node, build in [(1, new), (0, new), (1, old), (2, new), (1, new)]:
            time.sleep(2)
            same(new.wait_healthy()["format"], before["format"])
            for gateway in range(3):
                assert code(new.connect(gateway).call("XADD", "early", "*", "n", 1)), "a new command ran at the old format"
            nodes[node].terminate()
            same(nodes[node].wait(60), 0)
            nodes[node] = start_node(stack, build, node)
            new.wait_healthy()
        time.sleep(2)
        # The new commands then work, beside sessions and tokens that the old build began.
        for client in (later := apps.clients(load)):
            client.start()
        load.threads += later
        time.sleep(5)
        load.stop()
        apps.settle(load)
        same(new.wait_healthy()["worldline"], before["worldline"])
        read = lambda: (read_lists(new, tags=load.tags + apps.NUMBERED), apps.read_state(new, load.tags))
        lists, state = read()
        for process in nodes:
            process.kill()
            process.wait()
        nodes = [start_node(stack, new, node) for node in range(3)]
        new.wait_healthy()
        assert read() == (lists, state), "a restart changed an upgraded cluster"
    checker = Checker(dict(sessions=load.sessions, lists=lists, statuses=load.statuses, backups=[], max_loss_s=1, op_timeout_s=3,
                           calm=[(started, time.monotonic())], lossless_from=started, apps=dict(load.apps, state=state, backups=[])))
    Audit(checker)
    checker.report()
    assert not checker.violations and checker.counts["chains that ran"]


@rule()
def an_upgrade_loses_nothing_with_one_copy(cluster):
    upgrade_each_node(cluster, 1)


@rule()
def an_upgrade_loses_nothing_with_two_copies(cluster):
    upgrade_each_node(cluster, 2)


@rule()
def the_promises_hold_through_faults_while_the_builds_are_mixed(cluster):
    """First the coordinator has the old build, and then the new. Last, a crash is what ends the old build's last run."""
    cluster.stop()
    new = configure(cluster, "mixed", 3)
    old, builds = Machines(os.environ["OLD_TIDEMARK"], new.path), {}
    with ExitStack() as stack:
        nodes = [start_node(stack, old, node) for node in range(3)]

        def crash(node, build):
            kill([nodes[node].pid, *(p["pid"] for p in new.wait_healthy()["processes"] if p["node"] == node)])
            nodes[node] = start_node(stack, build, node)

        with recorded(new, with_apps=False) as load:
            for upgraded in (1, 0):
                stop(nodes[upgraded])
                nodes[upgraded], builds[upgraded] = start_node(stack, new, upgraded), new
                for node in range(3):
                    kill([p["pid"] for p in new.wait_healthy()["processes"] if p["node"] == node and p["role"] == "worker"])
                    time.sleep(1.5)
                    drop(([host(node)], EVERYONE), (EVERYONE, [host(node)]))
                    time.sleep(1.5)
                    drop()
                    crash(node, builds.get(node, old))
                    time.sleep(1.5)
            before = new.wait_healthy()["format"]
            crash(2, new)
            until(lambda: new.wait_healthy()["format"] > before, 30, "the format to be raised")
            time.sleep(2)
            load.lossless_from = time.monotonic()
