"""TLS and the secrets, as someone on the path sees them."""

import socket
import threading
import time
from contextlib import ExitStack, contextmanager

from cluster import certify
from guide import PASSWORD, PEER_SECRET, SECRETS, configure, start_node
from letter import rule, same, tidemark
from record import tags_of
from resp import Connection, code

EVERY_PROTOCOL, SO_RCVBUFFORCE = 3, 33
VALUE = "a value that must not be overheard"


@contextmanager
def overhearing():
    """Collects every packet of this network namespace."""
    heard, done = bytearray(), threading.Event()

    def listen():
        while True:
            try:
                heard.extend(tap.recv(1 << 17))
            except TimeoutError:
                if done.is_set():
                    return

    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(EVERY_PROTOCOL)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        tap.settimeout(0.2)
        (listener := threading.Thread(target=listen, daemon=True)).start()
        try:
            yield heard
        finally:
            done.set()
            listener.join(10)


def with_tls(cluster, name):
    ca, cert, key = certify(f"{cluster.dir}-{name}-keys").values()
    return f'{SECRETS}tls = {{ ca = "{ca}", cert = "{cert}", key = "{key}" }}\n'


def overheard_in_a_life(cluster, settings):
    """Which of a value and the two secrets cross the network, from founding through writes, a drain and a backup."""
    machines = configure(cluster, "three", 3, settings)
    with overhearing() as heard, ExitStack() as stack:
        for node in range(3):
            start_node(stack, machines, node)
        machines.wait_healthy()
        c = machines.connect()
        same([c.call("SET", tag, VALUE) for tag in tags_of(machines)] + [c.call("SESSION", "WAIT", 5000)], ["OK"] * 8 + [8])
        same(tidemark(cluster, "drain", 1, "--config", machines.path).returncode, 0)
        same(tidemark(cluster, "backup", f"{cluster.dir}-backup", "--config", machines.path).returncode, 0)
        same(machines.connect(2).call("GET", tags_of(machines)[0]), VALUE)
    return {text: heard.count(text.encode()) for text in (VALUE, PASSWORD, PEER_SECRET)}


@rule()
def with_tls_no_value_or_secret_can_be_overheard(cluster):
    cluster.stop()
    same(overheard_in_a_life(cluster, with_tls(cluster, "real")), {VALUE: 0, PASSWORD: 0, PEER_SECRET: 0})


@rule()
def without_tls_the_peer_secret_is_still_never_sent(cluster):
    """It also shows that the rule above listens in the right place."""
    cluster.stop()
    heard = overheard_in_a_life(cluster, SECRETS)
    assert heard[VALUE] > 8 and heard[PASSWORD] and not heard[PEER_SECRET], heard


def is_refused(address, **options):
    try:
        return bool(code(Connection(address, timeout=2, password=PASSWORD, **options).call("INCR", "intruder")))
    except (OSError, ValueError):
        return True


@rule()
def with_tls_plain_clients_and_another_authority_get_nowhere(cluster):
    machines = configure(cluster, "real", 3, with_tls(cluster, "real"))
    stranger = configure(cluster, "stranger", 4, with_tls(cluster, "stranger"))
    with ExitStack() as stack:
        for node in range(3):
            start_node(stack, machines, node)
        pids = {process["pid"] for process in machines.wait_healthy()["processes"]}
        assert is_refused(machines.addresses[0]) and is_refused(machines.addresses[0], tls=stranger.tls)
        start_node(stack, stranger, 3)
        assert tidemark(cluster, "drain", 1, "--config", stranger.path).returncode > 0
        time.sleep(2)
        status = machines.wait_healthy()
        same((stranger.status()["shards"], {shard["node"] for shard in status["shards"]}), ([], {0, 1, 2}))
        same((status["worldline"], {process["pid"] for process in status["processes"]}), (1, pids))
        same(machines.connect().call("GET", "intruder"), None)
