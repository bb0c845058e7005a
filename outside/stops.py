"""Nodes are stopped cleanly under load, in every order and at any interval. Whatever was answered is committed first."""

import itertools
import random
import time
from contextlib import ExitStack

import pools
from check import Checker
from fleet import Fleet, recorded
from guide import SECRETS, configure, start_node
from letter import rule, same
from record import Load, read_lists


def stop_in_every_order(cluster, copies):
    cluster.stop()
    machines, dice = configure(cluster, "stops", 3, f"copies = {copies}\n{SECRETS}"), random.Random(copies)
    with ExitStack() as stack:
        nodes = [start_node(stack, machines, node) for node in range(3)]
        machines.wait_healthy()
        started, load = time.monotonic(), Load(machines, copies, more=pools.clients)
        stack.callback(load.stopping.set)
        for order in [*itertools.permutations(range(3))] * 2:
            time.sleep(1.5)
            for node in order:
                nodes[node].terminate()
                time.sleep(dice.choice([0, 0.02, 0.3, 1.5]))
            same([process.wait(60) for process in nodes], [0, 0, 0])
            nodes = [start_node(stack, machines, node) for node in range(3)]
            machines.wait_healthy()
        time.sleep(2)
        load.stop()
        checker = Checker(dict(sessions=load.sessions, lists=read_lists(machines), statuses=load.statuses, backups=[], max_loss_s=1,
                               calm=[(started, time.monotonic())], lossless_from=started, op_timeout_s=3))
    checker.report()
    assert not checker.violations and checker.counts["operations survived"]


@rule()
def clean_stops_lose_nothing_with_one_copy(cluster):
    stop_in_every_order(cluster, 1)


@rule()
def clean_stops_lose_nothing_with_two_copies(cluster):
    stop_in_every_order(cluster, 2)


def stop_many(cluster, nodes, etcd):
    """With more nodes than copies, some nodes share no log with the one that stops."""
    cluster.stop()
    dice = random.Random(nodes)
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", nodes, etcd, copies=2, shards=16) as fleet:
        with recorded(fleet.start(), nodes, is_lossless=True):
            for count, gaps in [(nodes, [0]), (2, [0]), (nodes, [0.02, 0.3]), (nodes - 1, [0, 0.3]), (nodes, [0, 0.3, 1.5])]:
                fleet.stop(*(order := dice.sample(range(nodes), count)), apart=lambda: dice.choice(gaps))
                time.sleep(dice.choice([0, 2]))
                fleet.start(*order).wait_healthy()
                time.sleep(1.5)


@rule()
def clean_stops_of_four_nodes_lose_nothing(cluster):
    stop_many(cluster, 4, etcd=False)


@rule()
def clean_stops_of_five_nodes_with_etcd_lose_nothing(cluster):
    stop_many(cluster, 5, etcd=True)


@rule()
def clean_stops_of_six_nodes_lose_nothing(cluster):
    stop_many(cluster, 6, etcd=False)


@rule()
def clean_stops_of_eight_nodes_with_etcd_lose_nothing(cluster):
    stop_many(cluster, 8, etcd=True)
