"""The operations guide's remedies, followed step by step under load: new addresses, a store that moves, is lost or is old, and full memory."""

import shutil
import time
from contextlib import ExitStack, contextmanager

import apps
import pools
from audit import Audit
from check import Checker
from cluster import Etcd, host, kill, sh, until
from guide import SECRETS, configure, start_node
from letter import A, B, rule, same, tidemark
from record import Load, read_lists, tags_of
from resp import code
from upkeep import rewrite

WITH_ETCD = f"{SECRETS}etcd = {Etcd.URLS.split(',')}\n"


@contextmanager
def recorded(machines, with_apps=True):
    """Clients run throughout. The body may give them another `cluster`, and says from when nothing may be lost."""
    machines.wait_healthy()
    kinds = [pools.clients] + [apps.clients] * with_apps
    load = Load(machines, 1, more=lambda load: [client for kind in kinds for client in kind(load)])
    load.lossless_from = time.monotonic()
    try:
        time.sleep(2)
        yield load
        load.cluster.wait_healthy()
        time.sleep(2)
    finally:
        load.stop()
    if with_apps:
        apps.settle(load)
    state = with_apps and dict(load.apps, state=apps.read_state(load.cluster, load.tags), backups=[])
    checker = Checker(dict(sessions=load.sessions, lists=read_lists(load.cluster, tags=load.tags + apps.NUMBERED * with_apps), apps=state,
                           statuses=load.statuses, backups=[], max_loss_s=1, op_timeout_s=3, calm=[], lossless_from=load.lossless_from))
    if with_apps:
        Audit(checker)
    checker.report()
    assert not checker.violations and checker.counts["operations survived"]


def start_etcd(stack, root):
    etcd = Etcd(root)
    for member in range(3):
        stack.callback(etcd.stop, member)
    return etcd


def stop(*nodes):
    for node in nodes:
        node.terminate()
    same([node.wait(60) for node in nodes], [0] * len(nodes))


def wait_for_node(machines, node):
    until(lambda: any(shard["node"] == node for shard in machines.wait_healthy()["shards"]), 30, f"node {node} to serve")


@rule()
def a_dead_machine_is_replaced_at_a_new_address_and_another_moves_with_its_disk(cluster):
    cluster.stop()
    old, first, then, last = (configure(cluster, name, 3, WITH_ETCD) for name in ("old", "first", "then", "last"))
    first = rewrite(first, f'"{host(1)}"\n', f'"{host(5)}"\ncoordinator = false\n')
    then = rewrite(then, host(1), host(5))
    last = rewrite(rewrite(last, host(1), host(5)), host(2), host(6))
    with ExitStack() as stack:
        start_etcd(stack, f"{cluster.dir}-old")
        nodes = [start_node(stack, old, node) for node in range(3)]
        with recorded(old) as load:
            kill([nodes[1].pid, *(p["pid"] for p in old.status()["processes"] if p["node"] == 1)])
            shutil.rmtree(f"{cluster.dir}-data/node-1")
            time.sleep(2)
            nodes[1], load.cluster = start_node(stack, first, 1), first
            wait_for_node(first, 1)
            load.lossless_from = time.monotonic()
            for node, config in [(0, then), (2, then), (1, then), (2, last), (0, last), (1, last)]:
                stop(nodes[node])
                nodes[node], load.cluster = start_node(stack, config, node), config
                wait_for_node(config, node)


@rule()
def the_only_coordinator_is_moved_and_its_old_store_is_refused(cluster):
    cluster.stop()
    old, new = (configure(cluster, name, 3) for name in ("old", "new"))
    for node in range(3):
        home = f'id = {node}\ndir = "{cluster.dir}-{node}"\n'
        rewrite(old, f"id = {node}\n", home)
        rewrite(new, f"id = {node}\n", f"{home}coordinator = {str(node == 1).lower()}\n")
    with ExitStack() as stack:
        nodes = [start_node(stack, old, node) for node in range(3)]
        with recorded(old) as load:
            stop(*nodes)
            sh("cp", "-a", f"{cluster.dir}-0/coordinator", f"{cluster.dir}-1")
            nodes, load.cluster = [start_node(stack, new, node) for node in range(3)], new
            same(new.wait_healthy()["leader"], 1)
        stop(*nodes)
        nodes = [start_node(stack, old, node) for node in range(3)]
        until(lambda: "old copy" in open(f"{old.path}.log").read(), 30, "the store that was left behind to be refused")
        assert not old.status()["shards"]


@rule()
def an_etcd_that_comes_back_empty_or_old_is_written_again(cluster):
    cluster.stop()
    machines, root = configure(cluster, "etcd", 3, WITH_ETCD), f"{cluster.dir}-etcd"

    def restart_etcd(change):
        for member in range(3):
            etcd.stop(member)
        for member in range(3):
            change(f"{root}/etcd-{member}")
            etcd.start(member)
        time.sleep(3)
        machines.wait_healthy()

    with ExitStack() as stack:
        etcd, nodes = start_etcd(stack, root), [start_node(stack, machines, node) for node in range(3)]
        with recorded(machines) as load:
            restart_etcd(lambda data: shutil.copytree(data, f"{data}.old"))
            restart_etcd(lambda data: (shutil.rmtree(data), shutil.move(f"{data}.old", data)))
            restart_etcd(shutil.rmtree)
            stop(*nodes)
            nodes = [start_node(stack, machines, node) for node in range(3)]


@rule(nodes=3, workers=3, copies=2)
def a_rewind_goes_back_to_one_cut_and_refuses_every_token(cluster):
    c, store = cluster.connect(), f"{cluster.dir}/coordinator"
    same([c.call("SET", A, 100), c.call("DEBIT", A, 1), c.call("INCR", B), cluster.stop()], ["OK", 99, 1, 0])
    sh("cp", "-a", store, f"{cluster.dir}-store")
    c = cluster.start().connect()
    token, _ = c.call("SESSION", "RETRY", c.call("SESSION", "NEW"), "DEBIT", A, 1)
    same([c.call("INCR", B), cluster.stop()], [2, 0])
    shutil.rmtree(store)
    shutil.move(f"{cluster.dir}-store", store)
    same(tidemark(cluster, "rewind", "--dir", cluster.dir, "--yes").returncode, 0)
    for _ in range(2):
        c = cluster.start().connect()
        same([c.call("GET", A), c.call("GET", B), code(c.call("SESSION", "INFO", token))], ["99", "1", "BADTOKEN"])
        assert cluster.wait_healthy()["worldline"] > 1_000_000
        cluster.destroy()


@rule(nodes=3, workers=3, copies=2, max_memory="16MiB")
def chains_stay_whole_while_memory_fills_and_workers_die(cluster):
    """Each chain takes memory on two shards. The gold is counted, and each chain's name is in both lists or in neither."""
    tags, ran, refused = tags_of(cluster), set(), set()
    c = cluster.connect(offset=pools.PORTS["durable"])
    same([c.call("SET", tag, 1000) for tag in tags], ["OK"] * len(tags))
    for count in range(400):
        name, payer, payee = f"{count:<200000}", tags[count % 4], tags[(count + 1 + count // 4 % 3) % 4]
        steps = [("DEBIT", payer, 1), ("RPUSH", f"{payer}paid", name), ("INCR", payee), ("RPUSH", f"{payee}got", name)]
        c.send(("MULTI", "CHAIN"), *steps, ("EXEC",))
        if count % 40 == 39:
            kill(cluster.pids(role="worker", node=count % 3))
        reply = [c.read() for _ in range(6)][-1]
        assert code(reply) in ("OOM", "TRYAGAIN", "INDOUBT") or not any(map(code, reply)), reply
        if code(reply) != "INDOUBT":
            (refused if code(reply) else ran).add(count)
    until(lambda: cluster.wait_healthy()["chains"]["unfinished"] == 0, 10, "every chain to end")
    paid, got = (sorted(int(name) for tag in tags for name in c.call("LRANGE", tag + end, 0, -1)) for end in ("paid", "got"))
    same((paid, sum(int(c.call("GET", tag)) for tag in tags)), (got, 4000))
    assert len(refused) > 100 and ran and ran <= set(paid) and refused.isdisjoint(paid) and len(set(paid)) == len(paid)
